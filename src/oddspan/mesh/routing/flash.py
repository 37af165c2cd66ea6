"""What survives a reboot."""

from msgspec import Struct

from oddspan.mesh.mac.link import Route
from oddspan.mesh.post.letters import Calibration
from oddspan.mesh.routing.offers import Neighbourhood


class Flash(Struct, array_like=True):
    around: Neighbourhood
    route: Route
    calibration: Calibration | None = None
    coming: Route | None = None
    """Its place in the next tree."""
    coming_shift: int = 0
