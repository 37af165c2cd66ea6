"""Telling the user which of the two meshes a site gets."""

from oddspan.mesh.choice import has_baselines, is_planned
from oddspan.mesh.settings import Protocol
from oddspan.site.model import Site


def firmware_note(site: Site, protocol: Protocol = "detector") -> list[str]:
    """For the user, where the site has chosen the planned mesh."""
    if protocol != "detector" or not is_planned(site, protocol):
        return []
    alone = "; there only a gateway beside a dead one stands in for it" * (site.gateways > 1)
    cause = "the site has baselines" if has_baselines(site) else "the survey's links are uneven"
    return [f"{cause}, so the sensors run the planned mesh{alone}"]
