"""What hosts and stations say of readings files. Only hosts can check a checksum or a bookmark.

A host with a file first reports `Waiting`, and each station answers with the `LogEnd`. If the file begins
with the one that is placed, the host plays it there. Otherwise it offers the leader a new `Placing`, or has
a question for the operator. Once the pair has saved the offer, that is the file which is placed.
"""

import zlib
from typing import Annotated, Self

from msgspec import Meta, Struct, structs

from oddspan.readings.dating import Dating, FirstRound
from oddspan.settings.limits import MAX_ROUNDS

_Count = Annotated[int, Meta(ge=0, le=2**40)]


class Stated(Struct, frozen=True, array_like=True):
    """The operator's answer in the cluster file. It counts for one placing, and then only once it changes."""

    first_round: FirstRound | None = None
    answer: _Count = 0
    rewind: bool = False
    """The later times that have been played were wrong, and are to be forgotten."""


class File(Struct, frozen=True, array_like=True):
    """A placed file. It keeps its place when it grows, and when a revision has hosts read it otherwise."""

    revision: _Count
    """That under which it was first read like this."""
    records: Annotated[int, Meta(ge=1, le=MAX_ROUNDS)]
    checksum: int
    datings: Annotated[tuple[tuple[_Count, Dating], ...], Meta(min_length=1)]
    """Each with the revision from which it holds."""

    @property
    def recency(self) -> tuple[int, int]:
        return self.revision, self.records


class Placing(Struct, frozen=True, array_like=True, tag="placing"):
    """Where a readings file joins the log."""

    number: _Count
    """From 1."""
    rounds: _Count
    """How many the log had. If it has more by the time that this is saved, this is void."""
    first_round: FirstRound
    roster: _Count
    """The revision whose sensors the checksums cover."""
    stated: Stated
    file: File
    restored: bool = False
    """A backup lacked it, and it was saved again because the hosts still played it."""
    seal: int = 0
    """The leader that saves it sets this. A log takes back a placing that it lacks only under its seal."""

    def sealed(self) -> Self:
        return structs.replace(self, seal=zlib.crc32(repr((self.place, self.roster)).encode()))

    @property
    def place(self) -> tuple[int, int, int]:
        return self.number, self.rounds, self.first_round


class Unmarked(Struct, frozen=True, array_like=True):
    """What a log without bookmarks, as of an earlier release, knows of its readings."""

    rounds: tuple[bytes, ...]
    """The last, and some that hold values."""
    sample: bytes
    """The last note that 0.3.0 saved on a file, if any."""


class LogEnd(Struct, frozen=True, array_like=True):
    rounds: _Count
    placings: _Count = 0
    placing: Placing | None = None
    """The last, unless that is void."""
    stated: Stated | None = None
    """As in the last that is not."""
    bookmark: bytes = b""
    """The last in any round."""
    marked_by: _Count = 0
    """The placing that this is of."""
    unmarked: Unmarked | None = None
    unbegun: _Count = 0
    """The first round that no host has begun. None can live a round twice."""
    leads: bool = False
    """The station leads a pair, so it has missed no placing."""
    vacant: bool = False
    """It would save a new one, as no host plays the last and no verdict is pending."""
    untallied: tuple[tuple[bytes, bool, int | None], ...] = ()
    """Only version 2 of the protocol fills this, and nothing reads it."""
    latest: bytes = b""
    """The bookmark with the latest date that any file before the last placing has played."""


class Waiting(Struct, frozen=True, array_like=True, tag="waiting"):
    misfit: _Count = 0
    """The placing that its file has turned out not to fit."""
    offer: Placing | None = None
    question: str = ""


class Playing(Struct, frozen=True, array_like=True, tag="playing"):
    placing: Placing
    bookmarks: dict[_Count, Annotated[bytes, Meta(max_length=200)]] = {}
    """Of its latest rounds."""
    lacks_temperatures: bool = False
    """It found no such file as it started."""
