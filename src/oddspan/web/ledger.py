"""Alarms and sensor histories on disk: a cache of what the log implies, which can always be rebuilt.

The log puts rounds and notes in one order, and they are taken in that order, so every station works out the
same alarms and the same changes. Rounds alone raise and clear an episode; notes acknowledge and shelve it.

Each commit also stores the `Progress`, so a start costs the same however long the log is. Everything is found
by its key in a `Vault`, never by a search, because only a look-up can prove that nothing has been lost.
"""

import heapq
import zlib
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final, NamedTuple, TypeVar

from msgspec import Struct, field

from oddspan.errors import DecodeError
from oddspan.site.load import Site
from oddspan.station.alarms import AlarmId, Range, Run, Tracker
from oddspan.station.alarms_notes import Act, Delivered, decode_note
from oddspan.station.decision import Decision
from oddspan.station.record import Entry, Note
from oddspan.web.models import AlarmState, ChangeKind
from oddspan.web.runs import file_run, finished_runs
from oddspan.web.vault import Untrusted, Vault

T = TypeVar("T")

FIRST_DELIVERY_ROUNDS: Final = 2880
"""A webhook that is added to an old log starts this many rounds back."""

_VERSION: Final = 2
_LISTED_STATES: Final[tuple[AlarmState, ...]] = ("new", "standing", "shelved", "returned")
_LISTS: Final = 64
"""The listed alarms are stored in this many parts, so that a change rewrites few of them."""
_PAGE_PLACES: Final = 1024
_COMMIT_ROUNDS: Final = 16_384
_COMMIT_VALUES: Final = 20_000
_Change = tuple[ChangeKind, str, bool, int | None]
"""What happened to which alarm, whether it was shelved, and the note that did it."""
_List = dict[str, tuple[int, AlarmState]]
"""By tag: the round in which its latest alarm rose, and that alarm's state but for any shelf."""


class Origin(Struct, frozen=True, array_like=True):
    """What was known when an alarm was raised."""

    id: AlarmId
    sensors: list[Range]
    reading: tuple[int, int, bool] | None
    """Value, distance and certainty."""


class Deed(NamedTuple):
    """An act, and the last round before it in the log."""

    round: int
    act: Act


class Episode(NamedTuple):
    origin: Origin
    state: AlarmState
    cleared: int | None
    sensors: list[Range]
    acknowledged: Deed | None
    shelved: Deed | None


class Happening(NamedTuple):
    change: ChangeKind
    origin: Origin
    round: int
    shelved: bool
    deed: Deed | None


class _Record(Struct, array_like=True):
    """An episode as it is stored. `earlier` is the one before it with the same tag."""

    origin: Origin
    earlier: str | None
    cleared: int | None = None
    acknowledged: int | None = None


class Progress(Struct):
    tracker: Tracker = field(default_factory=Tracker)
    round_digest: bytes = b""
    notes: int = 0
    note_digest: bytes = b""
    delivered: int | None = None
    last_change: int = -1
    shelves: dict[str, tuple[int, int]] = field(default_factory=dict)
    """By tag: the note that shelved it, and until which round."""


class Ledger:
    """Use it from one thread. After an exception, close it and open it again."""

    def __init__(self, path: Path, site: Site) -> None:
        self._site = site
        self._vault = vault = Vault(path, f"{_VERSION} {site.fingerprint!r} {site.alarms!r}")
        try:
            self.progress = vault.get("progress", Progress) or Progress()
            self._lists = [vault.get(f"listed {part}", _List) or {} for part in range(_LISTS)]
        except BaseException:
            vault.close()
            raise
        self._committed_rounds = self.rounds

    @staticmethod
    def delete(path: Path) -> None:
        for suffix in ("-wal", "-shm", ""):
            Path(f"{path}{suffix}").unlink(missing_ok=True)

    def close(self) -> None:
        self._vault.close()

    @property
    def rounds(self) -> int:
        return self.progress.tracker.rounds

    def take(self, entries: Sequence[Entry], notes: Sequence[Note], saved_rounds: int) -> None:
        """Takes the next links of the log. No note that is left out may come before one of the rounds.

        Short of `saved_rounds` it commits seldom, as a rebuild would otherwise spend its time rewriting rows.
        """
        progress, vault = self.progress, self._vault
        waiting = deque(notes)
        for entry in (*entries, None):
            while waiting and waiting[0].rounds_before <= self.rounds:
                note = waiting.popleft()
                if note.rounds_before < self.rounds:
                    raise Untrusted("it was made from a log with the same rounds but fewer notes")
                self._take_note(note)
                progress.notes, progress.note_digest = note.number + 1, note.digest
            if entry:
                self._take_round(Decision.decode(entry.body, explained=False))
                progress.round_digest = entry.digest
        due = min(saved_rounds, self._committed_rounds + _COMMIT_ROUNDS)
        if self.rounds >= due or vault.uncommitted >= _COMMIT_VALUES:
            vault.put("progress", progress)
            vault.commit()
            self._committed_rounds = self.rounds

    def origin(self, alarm: str) -> Origin | None:
        record = self._vault.get(f"alarm {alarm}", _Record)
        return record.origin if record else None

    def has_act(self, nonce: bytes) -> bool:
        return self._vault.get(f"nonce {nonce.hex()}", int) is not None

    def next_changes(self, after: int | None) -> tuple[int, list[Happening]] | None:
        """The first link after that place in the log to change any alarm: its place, and what it did."""
        # A round's place is never below its number, which spares a scan of the older changes.
        first_round = self.rounds - FIRST_DELIVERY_ROUNDS if after is None else -1
        first = max(first_round, 0) if after is None else after + 1
        for page in range(first // _PAGE_PLACES, self.progress.last_change // _PAGE_PLACES + 1):
            for sequence, round in self._vault.get(f"places {page}", list[tuple[int, int]]) or []:
                if sequence >= first and round >= first_round:
                    changes = self._known(f"changes {sequence}", list[_Change])
                    return sequence, [
                        Happening(change, self._record(alarm).origin, round, shelved, self._deed(note))
                        for change, alarm, shelved, note in changes
                    ]
        return None

    def counts(self) -> dict[str, int]:
        counts = Counter(state for _, _, state in self._listed())
        return {state: counts[state] for state in _LISTED_STATES}

    def listed(self, state: AlarmState | None, offset: int, limit: int) -> list[Episode]:
        ranks = {each: rank for rank, each in enumerate(_LISTED_STATES) if state in (None, each)}
        order = [(ranks[each], -raised, tag) for tag, raised, each in self._listed() if each in ranks]
        page = heapq.nsmallest(offset + limit, order)[offset:]
        return self._episodes([self._record(self._known(f"latest {tag}", str)) for _, _, tag in page])

    def alarms_of(self, sensor: int, limit: int) -> list[Episode]:
        """The active alarms that it shares with others, then its own, the newest first."""
        shared = [
            self._record(str(alarm))
            for alarm, ranges in self.progress.tracker.active().items()
            if alarm.kind != "outlier" and any(start <= sensor < stop for start, stop in ranges)
        ]
        own: list[_Record] = []
        name = self._vault.get(f"latest {AlarmId('outlier', sensor, 0).tag}", str)
        while name and len(own) < limit:
            own.append(self._record(name))
            name = own[-1].earlier
        return self._episodes(shared + own)

    def runs_of(self, sensor: int, before: int, limit: int) -> tuple[list[Run], bool]:
        """About `limit` runs that began before that round, the newest first, and whether more remain."""
        runs = [run for run in self.progress.tracker.open_runs(sensor) if run.first < before]
        runs += finished_runs(self._vault, sensor, self._site.sensors, before, limit)
        runs.sort(key=lambda run: (-run.first, run.kind))
        # The next page begins at a round, so this one must not end between two runs of the same round.
        page = [run for run in runs if run.first >= runs[:limit][-1].first]
        return page, len(page) < len(runs)

    def _listed(self) -> Iterator[tuple[str, int, AlarmState]]:
        for part in self._lists:
            for tag, (raised, state) in part.items():
                yield tag, raised, "shelved" if tag in self.progress.shelves else state

    def _episodes(self, records: list[_Record]) -> list[Episode]:
        active = self.progress.tracker.active()
        episodes = []
        for record in records:
            alarm = record.origin.id
            state: AlarmState = "closed"
            shelf = self.progress.shelves.get(alarm.tag)
            listing = self._lists[_part(alarm)].get(alarm.tag)
            if listing and listing[0] == alarm.raised:
                state = "shelved" if shelf else listing[1]
            sensors = active.get(alarm, record.origin.sensors)
            deeds = self._deed(record.acknowledged), self._deed(shelf[0] if shelf else None)
            episodes.append(Episode(record.origin, state, record.cleared, sensors, *deeds))
        return episodes

    def _take_round(self, decision: Decision) -> None:
        vault, shelves = self._vault, self.progress.shelves
        step = self.progress.tracker.take(decision, self._site)
        changes: list[_Change] = []
        for tag in sorted(tag for tag, (_, until) in shelves.items() if until <= decision.round):
            del shelves[tag]
            changes.append(("unshelved", self._known(f"latest {tag}", str), False, None))
        for alarm in step.cleared:
            record = self._record(str(alarm))
            record.cleared = decision.round
            self._store(record)
            changes.append(self._change("cleared", alarm))
        readings = {o.sensor: o[1:] for channel in decision.channels for o in channel.threshold}
        for alarm, sensors in step.raised.items():
            earlier = vault.get(f"latest {alarm.tag}", str)
            vault.put(f"latest {alarm.tag}", str(alarm))
            self._store(_Record(Origin(alarm, sensors, readings.get(alarm.sensor)), earlier))
            changes.append(self._change("raised", alarm))
        for run in step.ended:
            file_run(vault, run)
        self._announce(decision.round + self.progress.notes, decision.round, changes)

    def _take_note(self, note: Note) -> None:
        try:
            content = decode_note(note.body)
        except DecodeError:
            return
        if isinstance(content, Delivered):
            self.progress.delivered = max(content.sequence, self.progress.delivered or 0)
        elif not self.has_act(content.nonce):
            self._take_act(note, content)

    def _take_act(self, note: Note, act: Act) -> None:
        round, shelves = note.rounds_before - 1, self.progress.shelves
        self._vault.put(f"act {note.number}", Deed(round, act))
        self._vault.put(f"nonce {act.nonce.hex()}", note.number)
        changes = []
        for name in act.alarms:
            # An alarm that was named under other delays may not exist under these.
            if (record := self._vault.get(f"alarm {name}", _Record)) is None:
                continue
            alarm = record.origin.id
            if act.rounds is None:
                record.acknowledged = note.number
                self._store(record)
                changes.append(self._change("acknowledged", alarm, note.number))
            elif act.rounds:
                shelves[alarm.tag] = note.number, round + act.rounds
                changes.append(self._change("shelved", alarm, note.number))
            elif shelves.pop(alarm.tag, None):
                changes.append(self._change("unshelved", alarm, note.number))
        self._announce(note.rounds_before + note.number, round, changes)

    def _store(self, record: _Record) -> None:
        """Only a tag's latest alarm is listed, and only until it has both cleared and been acknowledged."""
        alarm = record.origin.id
        self._vault.put(f"alarm {alarm}", record)
        if self._known(f"latest {alarm.tag}", str) != str(alarm):
            return
        part = self._lists[_part(alarm)]
        if record.cleared is None:
            part[alarm.tag] = alarm.raised, "new" if record.acknowledged is None else "standing"
        elif record.acknowledged is None:
            part[alarm.tag] = alarm.raised, "returned"
        else:
            part.pop(alarm.tag, None)
        self._vault.put(f"listed {_part(alarm)}", part)

    def _announce(self, sequence: int, round: int, changes: list[_Change]) -> None:
        if changes:
            self._vault.put(f"changes {sequence}", changes)
            places = self._vault.edit(f"places {sequence // _PAGE_PLACES}", list[tuple[int, int]], list)
            places.append((sequence, round))
            self.progress.last_change = sequence

    def _change(self, change: ChangeKind, alarm: AlarmId, note: int | None = None) -> _Change:
        return change, str(alarm), alarm.tag in self.progress.shelves, note

    def _deed(self, note: int | None) -> Deed | None:
        return None if note is None else self._known(f"act {note}", Deed)

    def _record(self, alarm: str) -> _Record:
        return self._known(f"alarm {alarm}", _Record)

    def _known(self, key: str, kind: type[T]) -> T:
        value = self._vault.get(key, kind)
        assert value is not None, key
        return value


def _part(alarm: AlarmId) -> int:
    return zlib.crc32(alarm.tag.encode()) % _LISTS
