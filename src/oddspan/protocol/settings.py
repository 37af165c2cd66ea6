"""What every node is told at installation."""

from typing import Literal

from msgspec import Struct

from oddspan.protocol.radio import BATTERY_UC

Protocol = Literal["detector", "planned", "classic", "packed", "raw"]
"""`planned` is another name for `detector`."""


class Settings(Struct, frozen=True):
    protocol: Protocol
    round_slots: int
    channels: int
    sensors: int
    """The roster's length, which is also the first gateway's node number."""
    first_plan: bytes = b""
    """The query that round 0 answers unasked."""
    capacity_uc: float = BATTERY_UC
