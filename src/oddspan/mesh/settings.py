"""What every node is told at installation."""

from typing import Literal

from msgspec import Struct

from oddspan.mesh.radio import BATTERY_UC

Protocol = Literal["detector", "planned", "classic", "packed", "raw"]
"""`planned` is the detector on the planned mesh. It is off by default until it follows revisions, shares
sensors among gateways and scores better on every kind of site: see journal/planned-mesh.md."""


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
