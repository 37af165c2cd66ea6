"""What every node is told at installation."""

from typing import Literal

from msgspec import Struct

from oddspan.mesh.radio import BATTERY_UC

Protocol = Literal["detector", "planned", "classic", "packed", "raw"]
"""`detector` runs on the mesh that suits the survey, and `planned` on the planned one whatever the survey."""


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
