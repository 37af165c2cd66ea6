"""Which stations keep the log, and which of them vote. Each change is a note in the log.

There are three *seats*. A member keeps its seat, as that decides which terms are its own. Two or three
members vote. A third member that does not is *left out*: it follows the log, and waits to be taken in.
"""

from collections.abc import Iterable
from contextlib import suppress
from typing import Annotated, Final

import msgspec
from msgspec import Meta, Struct, structs

from oddspan.log.record import Count, LogHead, LogRecord, Note

SEATS: Final = 3
ANOTHER_CLUSTER: Final = "the log of another cluster, whose stations are"
MEMBERSHIP: Final = "membership-"
"""The id of such a note is this and its number."""


class Membership(Struct, frozen=True, array_like=True, tag="membership"):
    seats: Annotated[tuple[str, ...], Meta(max_length=SEATS)]
    """By seat, its station's name, or nothing."""
    left_out: str = ""
    notes: Count = 0
    rounds: Count = 0
    """The log's size once this was saved. A log's first membership is in its identity, and has no note."""
    is_gone: bool = False
    """An operator has said so of the station that is left out."""
    is_new: bool = False
    """The station that is left out has had no vote since it got its seat."""

    @property
    def stations(self) -> tuple[str, ...]:
        return tuple(filter(None, self.seats))

    @property
    def voters(self) -> frozenset[str]:
        return frozenset(self.seats) - {"", self.left_out}

    @property
    def eligible(self) -> frozenset[str]:
        """The voters, and a former one that a `Waiver` may recall."""
        return self.voters if self.is_new else frozenset(self.stations)

    def seat(self, name: str) -> int:
        """One that is no member ranks behind all."""
        return self.seats.index(name) if name in self.seats else SEATS

    def leaving_out(self, name: str, is_gone: bool = False) -> "Membership":
        """With no name, all vote."""
        return Membership(self.seats, name, is_gone=is_gone, is_new=self.is_new and name == self.left_out)

    def with_third(self, name: str) -> "Membership":
        """Beside two voters, which keep their seats. It is left out at first. With no name, there is none."""
        seats = tuple(each if each in self.voters else name for each in (*self.seats, "")[:SEATS])
        return Membership(seats, name, is_new=bool(name))

    def note(self, tip: LogHead) -> Note:
        saved = structs.replace(self, notes=tip.notes + 1, rounds=tip.rounds)
        return tip.next_note(f"{MEMBERSHIP}{tip.notes}", msgspec.msgpack.encode(saved))


def last_membership(records: Iterable[LogRecord]) -> Membership | None:
    found = None
    for record in records:
        if isinstance(record, Note) and record.id.startswith(MEMBERSHIP):
            with suppress(msgspec.DecodeError, UnicodeDecodeError):
                found = msgspec.msgpack.decode(record.body, type=Membership)
    return found


class Waiver(Struct, frozen=True, array_like=True):
    """An operator's word that one station is `gone`, and that no other one's disk is an old copy."""

    gone: str
    recalled: str
    """The station that was left out, and votes in place of the one that is gone."""
    notes: Count
    """It ends with the first membership that is later than so many notes."""
    starts: tuple[int, ...]
    """Of the stations for which it holds."""
