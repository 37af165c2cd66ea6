"""A station's part in placing readings files: it keeps the notes, and holds back hosts that do not fit them.

The note `placing-N` places a file, and `placing-N-1`, `placing-N-2` and so on say that it has grown or is
read otherwise. The log saves each id once, so every station has the same. `net.downloads` has the messages.

A restored log gets back the placing that the hosts play. Any that it has lost before that one are void.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from itertools import chain, islice, takewhile
from typing import Final

import msgspec
from msgspec import structs

from oddspan.downloads.bookmarks import Bookmark
from oddspan.errors import DecodeError
from oddspan.log.database import StoreError
from oddspan.log.decision import Decision
from oddspan.log.ledger import placing_id
from oddspan.log.reader import StoreReader
from oddspan.log.record import Note, is_placeholder
from oddspan.log.status import ReplicaStatus
from oddspan.log.values import sensors_with_values
from oddspan.protocol.downloads import LogEnd, Placing, Playing, Stated, Unmarked, Waiting

GATHER_S: Final = 3.0
"""An offer waits this long for the other hosts, which may have begun later rounds."""
KEPT_BOOKMARKS: Final = 1000
SEARCHED_ROUNDS, SHOWN_ROUNDS = 2000, 32
"""In a log without bookmarks, so many of the last rounds are searched for so many that hold values."""
OTHER_FILE: Final = "its readings are not another host's; restart both on one file"


class PlacingNotes:
    """What one store holds. Its methods raise StoreError."""

    def __init__(self, reader: StoreReader) -> None:
        self._reader = reader
        self.count = 0
        self.placing: Placing | None = None
        """The last, unless it is void."""
        self._stated: Stated | None = None
        self._updates = self._placed_at = 0
        self._stretches: list[tuple[int, int]] = []
        """The rounds between two placings, until `_latest` has looked into them."""
        self._latest_found = b""

    @property
    def next_id(self) -> str:
        return placing_id(self.count + 1)

    @property
    def update_id(self) -> str:
        return f"{placing_id(self.count)}-{self._updates + 1}"

    def read(self) -> None:
        while note := self._reader.note(self.next_id):
            self.count, self._updates, self.placing = self.count + 1, 0, None
            self._stretches.append((self._placed_at, note.rounds_before))
            self._placed_at, placing = note.rounds_before, _placing_in(note)
            if (
                placing
                and placing.number == self.count
                and (placing.restored or placing.rounds == note.rounds_before)
            ):
                if placing.stated.rewind and placing.stated != self._stated:
                    self._stretches, self._latest_found = [], b""
                self.placing, self._stated = placing, placing.stated
        while self.placing and (note := self._reader.note(self.update_id)):
            self._updates += 1
            self.placing = _placing_in(note) or self.placing

    def end(self, saved: int, pending: Sequence[Decision] = ()) -> LogEnd:
        """After so many saved rounds, and those of the pending verdicts that will not be late."""
        due = [each for each in reversed(pending) if each.placing >= self.count]
        end = LogEnd(due[0].round + 1 if due else saved, self.count, self.placing, self._stated)
        # The rounds say where the first placing came, as its note may have been given up.
        unmarked = saved
        for decision in chain(due, takewhile(lambda each: each.placing, self._backwards(0, saved))):
            if decision.bookmark:
                return structs.replace(
                    end, bookmark=decision.bookmark, marked_by=decision.placing, latest=self._latest()
                )
            unmarked = min(unmarked, decision.round)
        rounds = islice(chain(() if self.count else due, self._backwards(0, unmarked)), SEARCHED_ROUNDS)
        if (last := next(rounds, None)) is None:
            return end
        valued, sample = list(filter(sensors_with_values, rounds)), self._sample()
        # A log with a sample may have played other files before its last.
        step = 1 if sample else 1 + len(valued) // SHOWN_ROUNDS
        shown = last, *valued[::step][:SHOWN_ROUNDS]
        return structs.replace(end, unmarked=Unmarked(tuple(each.encode() for each in shown), sample))

    def _latest(self) -> bytes:
        """A file's times only rise, so it is the last bookmark before some placing."""
        while self._stretches:
            rounds = takewhile(lambda each: each.placing, self._backwards(*self._stretches[-1]))
            last = next((each.bookmark for each in rounds if each.bookmark), b"")
            self._latest_found = max(self._latest_found, last, key=_date_ms)
            self._stretches.pop()
        return self._latest_found

    def _backwards(self, start: int, stop: int) -> Iterator[Decision]:
        for number in reversed(range(start, stop)):
            for entry in self._reader.rounds(number, 1):
                yield Decision.decode(entry.body, explained=False)

    def _sample(self) -> bytes:
        body, count = b"", 0
        while note := self._reader.note(f"played-{count}"):
            body, count = b"" if is_placeholder(note) else note.body, count + 1
        return body


def _date_ms(bookmark: bytes) -> float:
    mark = msgspec.msgpack.decode(bookmark, type=Bookmark) if bookmark else None
    return mark.time_ms if mark and mark.zone is not None else -math.inf


def _placing_in(note: Note) -> Placing | None:
    return None if is_placeholder(note) else msgspec.msgpack.decode(note.body, type=Placing)


class Placer:
    """Peers go by index. Only `follow` and `tend` touch the log."""

    def __init__(self, hosts: int) -> None:
        self.placing: Placing | None = None
        """What the hosts play, or else what the log has placed."""
        self.standstill: str | None = None
        """Why the hosts wait, if they all do."""
        self.without_temperatures: set[int] = set()
        """The hosts that have said so, when they last played."""
        self._hosts = hosts
        self._notes: PlacingNotes | None = None
        self._end = LogEnd(0)
        self._followed = -1, -1
        """The log's rounds and notes, when `_end` was read."""
        self._playing: dict[int, Placing] = {}
        self._logged: set[int] = set()
        self._held: dict[int, Waiting] = {}
        self._bookmarks: dict[int, tuple[int, bytes]] = {}
        """By round, each with its placing."""
        self._unbegun = 0
        self._told = self._end, self._followed
        self._offered_s: float | None = None
        self._proposed: tuple[str, int] | None = None

    def follow(self, reader: StoreReader, status: ReplicaStatus) -> None:
        notes = self._notes = self._notes or PlacingNotes(reader)
        before = self._end
        if self._followed != (status.rounds, status.notes):
            with suppress(StoreError):  # A store that cannot be read must not stop the judging.
                if status.notes != self._followed[1]:
                    notes.read()
                # Only a host that waits needs the bookmark, and finding it can take long.
                self._end = notes.end(status.rounds) if self._held else LogEnd(0, notes.count, notes.placing)
                self._followed = status.rounds if self._held else -1, status.notes
        leads = status.leader == status.name and bool(status.pair) and self._followed[1] == status.notes
        settled = status.saving and status.duty is not None and status.duty.next_round <= status.rounds
        vacant = leads and settled and status.pending == status.pending_fed and not self._playing
        self._end = structs.replace(self._end, leads=leads, vacant=vacant)
        if (before.placings, before.placing) != (self._end.placings, self._end.placing):
            self._choose()

    def _choose(self) -> None:
        played = self._playing.values() if self._playing else [self.placing]
        known = [each for each in (self._end.placing, *played) if each]
        self.placing = max(
            filter(self._stands, known), key=lambda each: (each.number, each.file.recency), default=None
        )

    def _stands(self, placing: Placing) -> bool:
        """A host has a placing only from a log, so this one has missed it, or has lost it in a restore."""
        logged = self._end.placing is not None and placing.place == self._end.placing.place
        return logged or placing.number > self._end.placings

    def hear(self, peer: int, said: Waiting | Playing | None, unbegun: int, logged: bool = True) -> bool:
        """Returns whether the host may play. Raises DecodeError if others play another file.

        Unless its revisions are all `logged`, what it says of its file is not saved.
        """
        if isinstance(said, Playing) and said.placing.seal != said.placing.sealed().seal:
            raise DecodeError("a placing that no station has made")
        self._unbegun = max(self._unbegun, unbegun)
        if isinstance(said, Playing) and self._stands(said.placing):
            self._held.pop(peer, None)
            (self._logged.add if logged else self._logged.discard)(peer)
            lacking = self.without_temperatures
            (lacking.add if said.lacks_temperatures else lacking.discard)(peer)
            if self._playing.get(peer) != said.placing:
                changes = peer in self._playing or not self._playing or said.placing != self.placing
                self._playing[peer] = said.placing
                if changes:  # Thousands of hosts may come with the same.
                    self._choose()
            for number, bookmark in said.bookmarks.items():
                self._bookmarks[number] = said.placing.number, bookmark
            while len(self._bookmarks) > KEPT_BOOKMARKS:
                del self._bookmarks[next(iter(self._bookmarks))]
            return True
        self.drop(peer)
        if said is None:
            return True
        waiting = said if isinstance(said, Waiting) else Waiting()
        if any(each.number == waiting.misfit for each in self._playing.values()):
            raise DecodeError(OTHER_FILE)
        self._held[peer] = waiting
        return False

    def drop(self, peer: int) -> None:
        self._playing.pop(peer, None)
        self._held.pop(peer, None)

    def owed(self) -> list[int]:
        """The hosts that wait, if the log's end has changed since this was last asked."""
        told, self._told = self._told, (self._end, self._followed)
        return [] if told == self._told else list(self._held)

    def end_for(self, peer: int) -> LogEnd | None:
        if peer not in self._held or self._followed[0] < 0:
            return None
        return structs.replace(self._end, unbegun=self._unbegun)

    def marked(self, decision: Decision) -> Decision:
        """With its placing, and its bookmark if any host has played the round."""
        latest = max(self._end.placings, self.placing.number if self.placing else 0)
        placing, bookmark = self._bookmarks.get(decision.round, (latest, b""))
        return structs.replace(decision, placing=placing, bookmark=bookmark)

    def tend(self, submit: Callable[[str, bytes], object], term: int, now_s: float) -> bool:
        """Propose the note that is due. Returns whether one was."""
        self.standstill = self._why_held()
        if (due := self._due_note(now_s)) is None or self._proposed == (due[0], term):
            return False
        self._proposed = due[0], term
        submit(due[0], msgspec.msgpack.encode(due[1]))
        return True

    def _due_note(self, now_s: float) -> tuple[str, Placing] | None:
        end, notes = self._end, self._notes
        if not (notes and end.leads):
            return None
        if (played := self.placing) and played != end.placing and self._is_vouched_for(played):
            if played.number > end.placings:
                return notes.next_id, structs.replace(played, restored=True)
            return notes.update_id, played
        offers = (each.offer for each in self._held.values() if each.offer and end.vacant)
        fresh = [each for each in offers if (each.number, each.rounds) == (end.placings + 1, end.rounds)]
        if not fresh:
            self._offered_s = None
            return None
        self._offered_s = now_s if self._offered_s is None else self._offered_s
        if end.rounds and len(fresh) < self._hosts and now_s < self._offered_s + GATHER_S:
            return None
        return notes.next_id, max(fresh, key=lambda each: each.first_round).sealed()

    def _is_vouched_for(self, placing: Placing) -> bool:
        return any(self._playing.get(peer) == placing for peer in self._logged)

    def _why_held(self) -> str | None:
        if self._playing or not self._held:
            return None
        for waiting in self._held.values():
            if waiting.question:
                return f"no host may start: {waiting.question}"
        return "the hosts wait for a pair of stations to place their readings file"
