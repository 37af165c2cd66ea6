"""`oddspan run --no-radio`: the verdicts and alarms that a site would have if every sensor were heard.

The rounds go into a scratch log, so the stations' own code raises the alarms and writes the files.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterator
from contextlib import closing
from itertools import islice
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final, TypeVar

import numpy as np
from numpy.typing import NDArray

from oddspan.alarms.index import AlarmIndex
from oddspan.api.times import readings_ms
from oddspan.api.trends import with_histograms
from oddspan.detect.exact import Outlier, Verdict, ranked
from oddspan.detect.limits import Breach, breach_of, excess_of
from oddspan.errors import UserError
from oddspan.launch.run import START_TIME, publish
from oddspan.launch.summary import summarize
from oddspan.log.decision import Band, Decision, Explanation
from oddspan.log.record import Entry, Identity, LogRecord, Note, Tip
from oddspan.log.replica import State
from oddspan.log.revisions import notes_of
from oddspan.log.store import Store, StoreError, Write
from oddspan.log.values import Value, encode_values
from oddspan.net.files import exclusive
from oddspan.site.distances import distance_table
from oddspan.site.history import History
from oddspan.site.model import Channel, Site, no_readings, ranges_of
from oddspan.site.wired import WiredSensors
from oddspan.web.sources import write_run
from oddspan.web.stored import StoreSource

BLOCK_READINGS: Final = 2**18
BLOCK_ROUNDS: Final = 512
BANDS: Final = 96
WATCH_ROUNDS: Final = 10
"""How often the list of watched sensors is made anew while no alarm changes."""

Floats = NDArray[np.float64]
Record = TypeVar("Record", Entry, Note)


def backtest(site: Site, out: Path, rounds: int, progress: Callable[[int], None]) -> str:
    """Returns the summary. `progress` is told how many rounds are judged."""
    history = History.played(site)
    history.require_sound_k()
    history = history.first(bisect_right([*site.script], rounds - 1) + 1)
    with exclusive(out), TemporaryDirectory(prefix=".backtest-", dir=out) as scratch:
        folder, results = Path(scratch, "log"), Path(scratch, "results")
        try:
            with closing(Store(folder)) as store:
                log = _Log(store, history)
                summary = summarize(history, log.play(rounds, progress))
        except StoreError as error:
            raise UserError(f"cannot write in {out}: {error}") from None
        write_run(StoreSource(folder, site, log.index), results)
        publish(results, out)
    return summary


class _Log:
    """The alarm index follows it in memory, as that says whose values the next rounds keep."""

    def __init__(self, store: Store, history: History) -> None:
        self._store, self._history = store, history
        self._identity = Identity.new(history.sites[0].fingerprint, ["backtest"], START_TIME)
        self._tip, self._unwritten = Tip.origin(self._identity), list[LogRecord]()
        self._notes: dict[str, Note] = {}
        self._entries: dict[int, Entry] = {}
        self.index = AlarmIndex(None, lambda: history)
        store.open()
        self._write()

    def rounds(self, first: int, limit: int) -> list[Entry]:
        return [self._entries[number] for number in range(first, first + limit)]

    def notes(self, first: int, limit: int) -> list[Note]:
        return [*islice(self._notes.values(), first, first + limit)]

    def play(self, rounds: int, progress: Callable[[int], None]) -> Iterator[Decision]:
        starts, watched = [each.scripted or 0 for each in self._history.revisions], tuple[int, ...]()
        wired = WiredSensors()
        for revision, site in enumerate(self._history.sites):
            for note_id, body in notes_of(self._history.revisions[revision]):
                if note_id not in self._notes:
                    self._notes[note_id] = self._append(self._tip.next_note(note_id, body))
            judge = _Judge(site, with_histograms(range(rounds)), wired)
            for number, steps, distance in judge.rows(
                range(starts[revision], [*starts, rounds][revision + 1])
            ):
                yield (decision := judge.decision(number, steps, distance, watched))
                self._entries[number] = self._append(self._tip.next_round(decision.encode()))
                if self._has_news() or number % WATCH_ROUNDS == 0:
                    watched = self.index.wanted().sensors
                if len(self._unwritten) >= BLOCK_ROUNDS:
                    progress(self._write())
        progress(self._write())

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


class _Judge:
    """The rounds of one revision."""

    def __init__(self, site: Site, explained: range, wired: WiredSensors) -> None:
        self._explained, self._wired = explained, wired
        self._sensors = sensors = np.arange(site.sensors)
        self._site, self._read, self._in_use = site, site.readings(sensors), site.in_use(sensors)
        wired.revise(site, sensors[self._in_use])
        self._raw = site.values(sensors)
        self._celsius = site.temperatures(sensors) if wired.is_learning else no_readings(site.sensors)
        self._order = sensors if site.order is None else site.order
        self._members = [sensors[self._in_use & (site.channel_of == n)] for n in range(len(site.channels))]

    def rows(self, numbers: range) -> Iterator[tuple[int, Floats, Floats]]:
        """Each round with every sensor's steps and distance."""
        size = BLOCK_READINGS // self._site.sensors + 1
        for block in (numbers[first : first + size] for first in range(0, len(numbers), size)):
            steps = np.array([self._read(number) for number in block])
            distance = np.full_like(steps, np.nan)
            for channel, members in zip(self._site.channels, self._members, strict=True):
                distance[:, members] = distance_table(steps[:, members], channel.k)
            yield from zip(block, steps, distance, strict=True)

    def decision(self, number: int, steps: Floats, distance: Floats, watched: tuple[int, ...]) -> Decision:
        site, covered = self._site, ~np.isnan(steps)
        verdicts = [
            self._verdict(channel, members[covered[members]], steps, distance)
            for channel, members in zip(site.channels, self._members, strict=True)
        ]
        listed = {entry.sensor for verdict in verdicts for entry in (*verdict.threshold, *verdict.top)}
        kept = [sensor for sensor in watched if sensor not in listed and covered[sensor]]
        gaps = [None if gap != gap else int(gap) for gap in distance[kept].tolist()]
        reports = self._wired.take(number, self._sensors, self._raw(number), self._celsius(number))
        blank = self._in_use & ~covered
        return Decision(
            number,
            "complete",
            None,
            0,
            int(np.count_nonzero(covered)),
            [],
            ranges_of(blank) if blank.any() else [],
            verdicts,
            Explanation([_bands(steps[each]) for each in self._members if number in self._explained]),
            time_ms=readings_ms(site, number),
            revision=site.revision,
            motions=reports.motions,
            lines=reports.lines,
            values=encode_values(map(Value, kept, map(int, steps[kept].tolist()), gaps)),
        )

    def _verdict(
        self, channel: Channel, sensors: NDArray[np.int64], steps: Floats, distance: Floats
    ) -> Verdict:
        values, beyond = steps[sensors].astype(np.int64), list[Breach]()
        for limit in channel.limits:
            if len(over := np.flatnonzero((values - limit.steps) * limit.sign > 0)):
                excess = excess_of(limit, zip(sensors[over].tolist(), values[over].tolist(), strict=True))
                beyond.append(breach_of(limit, excess, sensors[over]))
        if len(sensors) <= channel.k:
            return Verdict(True, [], [], tuple(beyond))
        gaps = distance[sensors].astype(np.int64)
        threshold, top = (
            list(map(Outlier, sensors[rows].tolist(), values[rows].tolist(), gaps[rows].tolist()))
            for rows in ranked(gaps, self._order[sensors], channel.threshold_steps, channel.top)
        )
        return Verdict(False, threshold, top, tuple(beyond))


def _bands(steps: Floats) -> list[Band]:
    ordered, width = np.sort(steps[~np.isnan(steps)]).astype(np.int64), 1
    while len(starts := np.unique(ordered // width, return_index=True)[1]) > BANDS:
        width *= 2
    parts = np.split(ordered, starts)[1:]
    return [Band(int(each[0]), int(each[-1]), len(each), False, "pulled") for each in parts]
