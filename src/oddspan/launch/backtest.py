"""`oddspan run --no-radio`: the verdicts and alarms that a site would have if every sensor were heard.

The rounds go into a scratch log, so the stations' own code raises the alarms and writes the files.
"""

import math
import sqlite3
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final, TypeVar

import msgspec
import numpy as np
from msgspec import structs

from oddspan.api.models import Event
from oddspan.api.times import readings_ms, unix_ms
from oddspan.api.trends import with_histograms
from oddspan.archive.drift import DriftEnd, DriftRule, due_days
from oddspan.archive.notes import check_id, medians_body, medians_id
from oddspan.archive.store import ArchiveStore
from oddspan.errors import UserError
from oddspan.exports.sources import write_run
from oddspan.exports.stored import StoreSource
from oddspan.feed.judge import CentralJudge, Floats
from oddspan.history.index import AlarmIndex
from oddspan.launch.run import publish
from oddspan.launch.summary import summarize
from oddspan.log.database import StoreError
from oddspan.log.decision import Decision, members
from oddspan.log.late import id_of, late_body, verdict_digest
from oddspan.log.record import Identity, LogHead, LogRecord, Note, RoundRecord
from oddspan.log.replica import State
from oddspan.log.revisions import notes_of
from oddspan.log.store import Store, Write
from oddspan.medians.book import MedianBook
from oddspan.protocol.medians import BLOCK_MS
from oddspan.runtime.files import exclusive
from oddspan.sim.medians import START_TIME
from oddspan.site.history import History
from oddspan.site.model import Site
from oddspan.site.wired import WiredSensors

BLOCK_READINGS: Final = 2**18
BLOCK_ROUNDS: Final = 512
WATCH_ROUNDS: Final = 10
"""How often the list of watched sensors is made anew while no alarm changes."""

Record = TypeVar("Record", RoundRecord, Note)


def backtest(site: Site, out: Path, rounds: int, progress: Callable[[int], None]) -> str:
    """Returns the summary. `progress` is told how many rounds are judged."""
    history = History.played(site)
    history.require_sound_k()
    with exclusive(out), TemporaryDirectory(prefix=".backtest-", dir=out) as scratch:
        results = Path(scratch, "results")
        summary, source = _played(history, rounds, Path(scratch), progress)
        write_run(source, results)
        source.write_archive(results)
        publish(results, out)
    return summary


def alarmed_sensors(history: History, rounds: int) -> dict[str, "SensorsInAlarm"]:
    """For each kind of alarm that rises in a backtest, the sensors of its rises."""
    found: dict[str, SensorsInAlarm] = defaultdict(SensorsInAlarm)
    with TemporaryDirectory(prefix="oddspan-backtest-") as scratch:
        for line in _played(history, rounds, Path(scratch), lambda _: None)[1].events():
            if (event := msgspec.json.decode(line, type=Event)).change == "raised":
                found[event.kind].numbers.update(members(event.sensors.ranges))
                found[event.kind].exact &= event.sensors.exact
    return found


@dataclass
class SensorsInAlarm:
    numbers: set[int] = field(default_factory=set)
    exact: bool = True
    """Otherwise there are more, as an event holds only a sample of very many."""


def _played(
    history: History, rounds: int, scratch: Path, progress: Callable[[int], None]
) -> tuple[str, StoreSource]:
    history = history.first(bisect_right([*history.local.script], rounds - 1) + 1)
    try:
        with closing(Store(scratch / "log")) as store, closing(sqlite3.connect(scratch / "medians")) as db:
            log = _Log(store, history, MedianBook(db, kept_bytes=0))
            summary = summarize(history, log.play(rounds, progress))
    except (StoreError, sqlite3.OperationalError) as error:
        raise UserError(f"cannot write in {scratch.parent}: {error}") from None
    return summary, StoreSource(scratch / "log", history.local, log.index)


class _Log:
    """The alarm index follows it in memory, as that says whose values the next rounds keep."""

    def __init__(self, store: Store, history: History, medians: MedianBook) -> None:
        self._store, self._history, self._medians = store, history, medians
        self._time_ms, self._fed_rounds, self._drift = 0, 0, DriftRule(ArchiveStore())
        self._identity = Identity.new(history.sites[0].fingerprint, ["backtest"], START_TIME)
        self._tip, self._unwritten = LogHead.origin(self._identity), list[LogRecord]()
        self._notes, self._note_ids = list[Note](), set[str]()
        self._entries: dict[int, RoundRecord] = {}
        self.index = AlarmIndex(None, lambda: history)
        store.open()
        self._write()

    def rounds(self, first: int, limit: int) -> list[RoundRecord]:
        return [self._entries[number] for number in range(first, first + limit)]

    def notes(self, first: int, limit: int) -> list[Note]:
        return self._notes[first : first + limit]

    def play(self, rounds: int, progress: Callable[[int], None]) -> Iterator[Decision]:
        wired, explained, watched = WiredSensors(), with_histograms(range(rounds)), tuple[int, ...]()
        for revision, (site, numbers) in enumerate(self._history.spells(range(rounds))):
            for note_id, body in notes_of(self._history.revisions[revision]):
                self._note(note_id, body)
            sensors = np.arange(site.sensors)
            judges = [(CentralJudge(side), side.measures(sensors)) for side in site.sides]
            wired.revise(site, sensors[site.in_use(sensors)])
            values, temperatures = site.values(sensors), site.temperatures(sensors)
            for number, steps, distance in _rows(site, CentralJudge(site), numbers):
                raw, celsius = values(number), temperatures(number)
                is_new_block = self._take_readings(site, number, raw, celsius)
                motions, lines = wired.take(number, sensors, raw, celsius)
                decision, *beside = (
                    structs.replace(
                        judge.decision(
                            number, np.where(own, steps, np.nan), distance, watched, None, number in explained
                        ),
                        time_ms=readings_ms(site, number),
                        motions=[each for each in motions if own[each[0]]],
                        lines=[each for each in lines if own[each[0]]],
                    )
                    for judge, own in judges
                )
                yield decision
                self._entries[number] = self._append(self._tip.next_round(decision.encode()))
                yield from (self._save_fed(each) for each in beside if each.covered)
                if is_new_block:
                    self._check_drift(site)
                if self._has_news() or number % WATCH_ROUNDS == 0:
                    watched = self.index.wanted().sensors
                if len(self._unwritten) >= BLOCK_ROUNDS:
                    progress(self._write())
        self._archive()
        self._check_drift(self._history.site)
        progress(self._write())

    def _save_fed(self, decision: Decision) -> Decision:
        """The fed channels have a round wherever the file has any of their readings."""
        fed = structs.replace(decision, round=self._fed_rounds, time_ms=self._time_ms, fed=True, in_turn=True)
        self._note(id_of(verdict_digest(fed), body := fed.encode()), late_body(body))
        self._fed_rounds += 1
        return fed

    def _take_readings(self, site: Site, number: int, values: Floats, celsius: Floats) -> bool:
        """Returns whether they begin a block."""
        if (time_ms := readings_ms(site, number)) is None:
            time_ms = unix_ms(START_TIME) + number * round(1000 * site.round_seconds)
        before_ms, self._time_ms = self._time_ms, time_ms
        if is_new_block := before_ms // BLOCK_MS != time_ms // BLOCK_MS:
            self._archive()
        digest = self._history.digests[site.revision]
        readings = self._medians.columns.readings(site, np.arange(site.sensors), values, celsius)
        self._medians.take(time_ms, digest, readings, 0)
        return is_new_block

    def _archive(self) -> None:
        """The block of the last round is over."""
        for batch in self._medians.new_batches(self._history, math.inf):
            self._note(medians_id(batch), medians_body(batch))

    def _check_drift(self, site: Site) -> None:
        """Nobody resets an alarm here."""
        if not site.judges_drift:
            return
        (store := self._drift.store).read_through(self, self._tip.notes)
        if days := due_days(store, site, self._time_ms):
            active = [DriftEnd.of(each, lambda _: self._time_ms) for each in self.index.drift_alarms()]
            check, note_id = self._drift.check(days, site, active), check_id(store.read.check)
            self._note(note_id, msgspec.msgpack.encode(check))
            if check.is_partial:
                self._has_news()
                self._check_drift(site)

    def _note(self, note_id: str, body: bytes) -> None:
        if note_id not in self._note_ids:
            self._note_ids.add(note_id)
            self._notes.append(self._append(self._tip.next_note(note_id, body)))

    def _append(self, record: Record) -> Record:
        self._tip = self._tip.after([record])
        self._unwritten.append(record)
        return record

    def _has_news(self) -> bool:
        events = self.index.memory.mark.events
        self.index.read_through(self, self._tip.rounds, self._tip.notes)
        self._entries = {}
        return self.index.memory.mark.events > events

    def _write(self) -> int:
        self._store.write(Write(self._identity, State(saved=self._tip), self._unwritten))
        self._unwritten = []
        return self._tip.rounds


def _rows(site: Site, judge: CentralJudge, numbers: range) -> Iterator[tuple[int, Floats, Floats]]:
    """Each round with every sensor's steps and distance."""
    read, size = site.readings(np.arange(site.sensors)), BLOCK_READINGS // site.sensors + 1
    for block in (numbers[first : first + size] for first in range(0, len(numbers), size)):
        steps = np.array([read(number) for number in block])
        yield from zip(block, steps, judge.distances(steps), strict=True)
