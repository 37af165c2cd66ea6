"""What every node is told at installation."""

from typing import Literal

from msgspec import Struct

from oddspan.mesh.radio import BATTERY_UC

Protocol = Literal["detector", "planned", "classic", "packed", "raw"]
"""`planned` is the detector on the planned mesh. Turn it on where links follow distance: it covers about 99%
of the sensors there or more, and the default half. It is off because it follows no revisions, and is worse on
other sites: see journal/planned-mesh.md."""


class Settings(Struct, frozen=True):
    protocol: Protocol
    round_slots: int
    channels: int
    sensors: int
    """The roster's length, which is also the first gateway's node number."""
    burst_slots: float = 0
    """The mean length of a link's bad spells, if the site gives one."""
    first_plan: bytes = b""
    """The query that round 0 answers unasked."""
    capacity_uc: float = BATTERY_UC
