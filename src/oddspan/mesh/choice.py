"""Which of the two meshes the detector runs on. It follows from revision 0, so all hosts agree."""

from typing import Final

import numpy as np

from oddspan.errors import UserError
from oddspan.mesh.settings import Protocol
from oddspan.site.excerpt import Excerpt
from oddspan.site.model import Site
from oddspan.site.settings import SiteSettings

_LOSS_SPREAD: Final = 0.1
"""Links are uneven if a fifth of them lose so much more than the median one."""
_HUB_LINKS: Final = 6
"""Or if one sensor in a hundred has so many times the median's links."""
_LARGE_SENSORS: Final = 1000
"""From so many on, grown trees on uneven links miss both the fifth of raw and the three years."""
_DEEP_HOPS: Final = 9
_DEEP_SENSORS: Final = 400
"""At that depth they also lose readings, from so many on."""
_DENSE_LINKS: Final = 200
"""Where the median sensor has more, the planned mesh covers less than grown trees do."""


def is_planned(site: Site, protocol: Protocol) -> bool:
    """Only grown trees take over from a far gateway. So with several, they serve wherever they cover."""
    if protocol != "detector":
        return protocol != "raw"
    site = (site.whole if isinstance(site, Excerpt) else site).lineage()[0]
    if has_baselines(site):
        return True
    large = site.sensors >= _LARGE_SENSORS * site.gateways
    deep = site.sensors >= _DEEP_SENSORS and site.extent.hops >= _DEEP_HOPS
    return ((large or deep) if site.gateways == 1 else (large and deep)) and _is_uneven(site)


def has_baselines(site: Site) -> bool:
    """Or is to learn them. Only the planned firmware learns, and tells of a stuck gauge."""
    first = site.lineage()[0]
    return first.settings.learning is not None or "compensated" in first.values_are


def require_learners(settings: SiteSettings, site: Site, protocol: Protocol) -> None:
    """For a revision's `settings`. A period that nobody learns in would show only at its end."""
    if settings.learning and not is_planned(site, protocol):
        raise UserError(
            "only the planned mesh learns baselines, and this site did not begin on it; begin a new data"
            " folder with [learning] in site.toml, or fit them to a file of readings with `oddspan calibrate`"
        )


def _is_uneven(site: Site) -> bool:
    nodes = site.typical_nodes()
    links = site.links(nodes)
    a, b, loss = links.where(links.loss < 1)
    if not len(loss):
        return False
    ends, degree = np.unique(np.concatenate([a, b]), return_counts=True)
    usual_loss, poor_loss = np.percentile(loss, [50, 80])
    usual, hub = np.percentile(degree[np.isin(ends, nodes[nodes < site.sensors])], [50, 99])
    return bool(
        usual <= _DENSE_LINKS and (poor_loss - usual_loss >= _LOSS_SPREAD or hub >= _HUB_LINKS * usual)
    )
