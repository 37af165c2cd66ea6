"""The notes that ask for parts of sensors' histories, and those that hold what has come.

A request's id says what it asks for, so the log saves it once however many stations offer it. These classes
are stored: add fields at the end, with defaults.
"""

import hashlib
from typing import Final

import msgspec
from msgspec import Struct

from oddspan.log.decision import Ranges
from oddspan.log.record import Note, is_placeholder
from oddspan.protocol.wire import Fetched

SNAPSHOT: Final = "snapshot-"
HISTORY: Final = "history-"
_PIECES: Final = "fetched-"
FETCHED_HISTORIES: Final = _PIECES + HISTORY
OPERATOR: Final = "operator"


def snapshot_id(round: int) -> str:
    return f"{SNAPSHOT}{round:013}"


def histories_of(sensor: int) -> str:
    """How the ids of the requests for this sensor's history begin."""
    return f"{HISTORY}{sensor:09}-"


def pieces_of(request_id: str) -> str:
    return f"{_PIECES}{request_id}-"


class Request(Struct, frozen=True, array_like=True, tag="fetch"):
    """For a snapshot of a round, or for one sensor's history up to that round."""

    id: str
    round: int
    sensors: Ranges
    spans: list[int]
    """Their codes. It has none where the sensors keep no histories."""
    asked: int
    """The newest round when it was made."""
    until: int
    """After this round the sensors have overwritten the readings, and it is given up."""
    known: Ranges = []
    """Those of its sensors that need not be asked, as the round says what they read."""
    cause: str = OPERATOR
    """Or the kind of its alarm."""
    alarm: str | None = None
    operator: str = ""
    comment: str = ""


class Pieces(Struct, frozen=True, array_like=True, tag="fetched"):
    request: str
    round: int
    """The newest when they came."""
    spans: Fetched

    @property
    def id(self) -> str:
        return pieces_of(self.request) + hashlib.sha256(msgspec.msgpack.encode(self.spans)).hexdigest()[:16]


_DECODER: Final[msgspec.msgpack.Decoder[Request | Pieces]] = msgspec.msgpack.Decoder(Request | Pieces)


def fetch_in(note: Note) -> Request | Pieces | None:
    is_one = note.id.startswith((SNAPSHOT, HISTORY, _PIECES)) and not is_placeholder(note)
    return _DECODER.decode(note.body) if is_one else None
