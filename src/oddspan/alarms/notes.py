"""What the replicated log of notes holds: operators' actions, the time, and the webhook's progress."""

from typing import NamedTuple

import msgspec
from msgspec import Struct, structs

from oddspan.api.models import ActionKind, Region
from oddspan.errors import DecodeError
from oddspan.log.decision import Ranges


class ActionStamp(NamedTuple):
    """When an action was asked for. Those that earlier versions saved have none."""

    first_round_ms: int
    """It dates the rounds that have no time of their own."""
    now_ms: int | None
    """The true time, in a cluster that runs by it. Otherwise the site's time is that of the last round."""
    step_ms: float | None = None
    """From one round's time to the next one's. It may come from readings, which the log does not hold."""
    last_round: int | None = None
    """The last that the station had when the request came. No operator can have seen more there."""


class Act(Struct, frozen=True, array_like=True, tag=1):
    """An acknowledgement, a reset or, with `lasts_ms`, a shelving for so long. Zero ends a shelving."""

    nonce: bytes
    """Makes a note that was saved twice, or a request that was sent twice, count once."""
    alarms: tuple[str, ...]
    operator: str
    comment: str
    rounds: int | None = None
    """What earlier versions saved in place of `lasts_ms`."""
    lasts_ms: int | None = None
    seen_round: int | None = None
    """The last round of which the operator knew."""
    stamp: ActionStamp | None = None
    reset: bool = False
    seen_notes: int | None = None
    """How many notes the operator knew of."""
    partial: bool = False
    """A reset passes over the alarms for which it would be refused."""
    fed_ms: int | None = None
    """In every action, the present of a fed side. It is the true time, whatever dates the mesh has."""

    @property
    def change(self) -> ActionKind:
        if self.reset:
            return "reset"
        span = self.rounds if self.lasts_ms is None else self.lasts_ms
        return "acknowledged" if span is None else "shelved" if span else "unshelved"


class Delivered(Struct, frozen=True, array_like=True, tag=2):
    """The webhook has accepted every delivery up to this one."""

    sequence: int


class Pin(Struct, frozen=True, array_like=True, tag=8):
    """A sensor is to be watched whatever its alarms or, unless `pinned`, no longer."""

    nonce: bytes
    sensor: int
    pinned: bool
    operator: str
    comment: str
    stamp: ActionStamp | None = None
    fed_ms: int | None = None


class PlanWorks(Struct, frozen=True, array_like=True, tag=9):
    """Sensors are to be out of service. It holds the request as it was made, so that a repeat is the same."""

    nonce: bytes
    sensors: Ranges
    region: Region | None
    start_ms: int | None
    end_ms: int | None
    lasts_ms: int
    """Counts only without `end_ms`."""
    first_round_ms: int
    operator: str
    comment: str
    stamp: ActionStamp | None = None
    fed_ms: int | None = None

    def period(self, earliest_ms: int) -> tuple[int, int]:
        """Its start and its end, if it can begin no earlier than that."""
        start_ms = earliest_ms if self.start_ms is None else self.start_ms
        return max(start_ms, earliest_ms), start_ms + self.lasts_ms if self.end_ms is None else self.end_ms


class EndWorks(Struct, frozen=True, array_like=True, tag=10):
    nonce: bytes
    id: int
    operator: str
    comment: str
    stamp: ActionStamp | None = None
    fed_ms: int | None = None


class ClockNote(Struct, frozen=True, array_like=True, tag=30):
    """What the stations' clock showed. Earlier releases pass over it, and take over its events."""

    now_ms: int
    lag_ms: int
    """How far the rounds' times are behind that clock, as with a slow logger."""


class FedClockNote(ClockNote, frozen=True, tag=31):
    """The same for the fed side beside a mesh."""


Action = Act | Pin | PlanWorks | EndWorks
Content = Action | Delivered
_DECODER: msgspec.msgpack.Decoder[Content] = msgspec.msgpack.Decoder(Content)


def as_asked(action: Action) -> Action:
    """Without what may differ when its request is sent again."""
    if isinstance(action, PlanWorks):
        action = structs.replace(action, first_round_ms=0)
    elif isinstance(action, Act):
        action = structs.replace(action, seen_notes=None)
    return structs.replace(action, stamp=None, fed_ms=None)


def encode_note(note: Content) -> bytes:
    return msgspec.msgpack.encode(note)


def decode_note(data: bytes) -> Content:
    try:
        return _DECODER.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DecodeError(f"not a note: {error}") from error
