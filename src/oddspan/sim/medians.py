"""The host's part in the archive: the sensors' calendar, and their notes made into batches.

A real sensor's slot clock tells it the date. Here rounds are dated by a file, or stand still while no host
runs, so the medium tells a sensor that has the slot clock in which block its round lies.

The host reads a sensor's flash out by cable where the radios get no time for it: when the readings end, when
an installer retires or rewrites it, and after each day of a file whose records are slower than the rounds.
Such a file plays a day in minutes. The radios still carry a day's medians in each day of their own time,
so the meters show a real mesh's cost.

A file's dates can also jump, with a new download or time zone. A sensor keeps its medians in order, so the
host reads it out before the dates go back. A block that a jump has *cut* keeps its median only until a round
falls in it again, and is a gap from then on.
"""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from datetime import UTC, datetime
from typing import Final

import numpy as np
from msgspec import DecodeError, Struct, msgpack, structs

from oddspan.api.times import readings_ms, unix_ms
from oddspan.log.calendar import Dated
from oddspan.medians.outbox import MedianOutbox
from oddspan.medians.rule import ALL_READINGS, CELSIUS_STEP, gap_rank, in_unit, median_rank
from oddspan.mesh.config.versions import revisions_made
from oddspan.mesh.median_notes import DAY_BLOCKS, KEPT_BLOCKS, MedianRun, SensorMedian
from oddspan.mesh.medians import MedianKeeper, OpenBlock
from oddspan.mesh.routes import Flash
from oddspan.mesh.sensor import Sensor
from oddspan.protocol.medians import BLOCK_MS, MedianBatch, MedianGap, MedianRow, RoundBlocks, in_batches
from oddspan.protocol.radio import Firmware
from oddspan.protocol.wire import Answer
from oddspan.site.history import History
from oddspan.site.model import Site

START_TIME: Final = datetime(2027, 1, 1, tzinfo=UTC)
"""Of a run whose readings have no times. Fixed, so that a repeated run repeats its files byte for byte."""
BATCH_ROUNDS: Final = 40
"""A batch costs the stations a write to disk, so rows wait for so long at most."""
_LONG_AGO: Final = -(2**40)
_NOT_YET: Final = 2**40
_KEPT_CUTS: Final = 1000
_OVERRULING_RANK: Final = median_rank(ALL_READINGS, 0) + 1
"""Above a median that its sensor gave for whole."""


class KeptMedians(Struct, frozen=True):
    """In a host's checkpoint, beside the gateways' ledgers that count these as handed on."""

    batches: list[MedianBatch] = []
    begun: list[int] = []
    open: dict[int, OpenBlock] = {}
    """By sensor, only once the file is played or the host is stopped in good order. Each takes 1 KB."""
    last: RoundBlocks | None = None
    digests: tuple[bytes, ...] = ()
    """Of the revisions that its rows and the sensors' flash go by."""
    last_ms: int | None = None
    cut: dict[int, int] = {}


class HostMedians:
    """What outlasts a revision."""

    def __init__(self) -> None:
        self.dated: Dated | None = Dated(0, unix_ms(START_TIME))
        """A round and its time, for readings that have none."""
        self.restore(KeptMedians())

    def restore(self, kept: KeptMedians) -> None:
        self.outbox, self.rows = MedianOutbox(kept.batches), list[MedianRow]()
        self.begun = [*kept.begun]
        """By revision, the block in which it came into force."""
        self.open = {**kept.open}
        self.last = kept.last
        """Of the last round that it has played. After a pause, the next one's date says nothing of that."""
        self.last_ms = kept.last_ms
        """That round's time, if a file gave it."""
        self.cut = {**kept.cut}
        """By block, the round whose jump has cut it."""

    def kept(self, digests: tuple[bytes, ...]) -> KeptMedians:
        batches = [*self.outbox.batches.values(), *in_batches(self.rows)]
        return KeptMedians(
            batches, [*self.begun], {**self.open}, self.last, digests, self.last_ms, {**self.cut}
        )

    def cut_batches(self) -> None:
        self.outbox.add(in_batches(self.rows))
        self.rows = []


class SiteMedians:
    """For a medium, under one revision."""

    def __init__(self, site: Site, host: HostMedians) -> None:
        self._site, self._host = site, host

    def open_round(
        self, number: int, powered: Iterable[tuple[int, Firmware]], every: Iterable[tuple[int, Firmware]]
    ) -> RoundBlocks | None:
        """None while nobody has told the host the date. `every` has those that are off too, for a jump."""
        site, begun = self._site, self._host.begun
        blocks = self._blocks(number)
        begun += [blocks.block if begun and blocks else _LONG_AGO] * (site.revision + 1 - len(begun))
        if not blocks:
            return None
        if saved := self._host.open:
            powered, self._host.open = [*powered], {}
            for sensor, keeper in _keepers(powered):
                if sensor in saved and saved[sensor].next - number in (0, 1):
                    keeper.load(saved[sensor])
        if (time_ms := readings_ms(site, number)) is not None:
            self._follow_date(blocks, time_ms, every)
        self._host.last, self._host.last_ms = blocks, time_ms
        if site.interval_s > site.round_seconds and blocks.before // DAY_BLOCKS != blocks.block // DAY_BLOCKS:
            self.read_out(powered, is_last=False)
        elif not number % BATCH_ROUNDS:
            self._host.cut_batches()
        return blocks

    def _follow_date(
        self, blocks: RoundBlocks, time_ms: int, sensors: Iterable[tuple[int, Firmware]]
    ) -> None:
        host, number, last = self._host, blocks.round, self._host.last
        if last and number <= last.round:  # Rounds that are played again take the place of the first ones.
            host.cut = {block: since for block, since in host.cut.items() if since <= number}
            return
        # Sensors close a block as soon as the next round is due in another, wherever that one then falls.
        is_open = last is not None and last.block == last.after == blocks.block
        if last and not is_open and blocks.block <= last.block:
            self._note_cut(self._rescue(sensors := [*sensors], blocks.block), number)
        if not is_open and blocks.block in host.cut:
            numbers = np.array([sensor for sensor, _ in _keepers(sensors)], np.int64)
            gap = blocks.block, None, None, self._site.revision, MedianGap.REVISED, _OVERRULING_RANK
            host.rows += [MedianRow(each, *gap) for each in numbers[self._site.measures(numbers)].tolist()]
        self._note_cut(_cut_blocks(host.last_ms, time_ms, round(1000 * self._site.interval_s)), number)

    def _rescue(self, sensors: list[tuple[int, Firmware]], block: int) -> set[int]:
        """Takes what the sensors would drop as they go back to this block. Returns which may recur."""
        known = len(self._host.rows)
        self._read_finished(sensors)
        self._read_open(sensors)
        return {row.block for row in self._host.rows[known:] if row.block >= block and not row.gap}

    def _note_cut(self, blocks: set[int], number: int) -> None:
        cut = self._host.cut
        for block in sorted(blocks):
            cut.setdefault(block, number)
        while len(cut) > _KEPT_CUTS:
            del cut[next(iter(cut))]

    def _blocks(self, number: int) -> RoundBlocks | None:
        site, dated, blocks = self._site, self._host.dated, []
        for each in number - 1, number, number + 1:
            if (time_ms := readings_ms(site, each)) is None:
                if not dated:
                    return None
                time_ms = dated.time_ms + (each - dated.round) * round(1000 * site.round_seconds)
            blocks.append(time_ms // BLOCK_MS)
        if (last := self._host.last) and last.round in (number - 1, number):
            blocks[0] = min(last.block if last.round < number else last.before, blocks[1])
        return RoundBlocks(number, *blocks)

    def take(self, message: object) -> object:
        """Takes the medians out of a gateway's message."""
        if not (isinstance(message, Answer) and message.medians):
            return message
        self.add({sensor: MedianRun.decode(body) for sensor, body in message.medians.items()})
        return structs.replace(message, medians={})

    def keep_open(self, sensors: Iterable[tuple[int, Firmware]]) -> None:
        """For the host's last checkpoint."""
        self._host.open |= {sensor: own for sensor, keeper in _keepers(sensors) if (own := keeper.dump())}

    def read_out(self, sensors: Iterable[tuple[int, Firmware]], is_last: bool) -> None:
        """A next download may add to a block that the readings' end cuts short, so that one stays open."""
        sensors = [*sensors]
        self._read_finished(sensors)
        if is_last:
            self._read_open(sensors)
            self.keep_open(sensors)
        self._host.cut_batches()

    def _read_finished(self, sensors: list[tuple[int, Firmware]]) -> None:
        self.add({sensor: keeper.read_out() for sensor, keeper in _keepers(sensors)})

    def _read_open(self, sensors: list[tuple[int, Firmware]]) -> None:
        found = {sensor: own for sensor, keeper in _keepers(sensors) if (own := keeper.so_far())}
        counts = {sensor: count for sensor, (_, count) in found.items()}
        self.add({sensor: MedianRun([median]) for sensor, (median, _) in found.items()}, counts)

    def add(self, notes: Mapping[int, MedianRun], counts: Mapping[int, int] | None = None) -> None:
        """A sensor hears of a revision late, so only the host can tell which of its blocks that has cut.

        Raw values do not depend on a baseline. So those of later blocks go by that revision whether the
        sensor has heard of it or not, unless it counts in other steps. Open blocks come with the `counts`
        of their readings.
        """
        # A host that has just started may have played no round under its latest revisions.
        begun = [*self._host.begun, *[_NOT_YET] * (self._site.revision + 1)]
        made = revisions_made(self._site, [*notes])
        sensors = np.array([*made], np.int64)
        steps = {sensor: dict[int, float]() for sensor in made}
        regaugings = {sensor: list[int]() for sensor in made}
        for site in self._site.lineage():
            own = sensors[site.measures(sensors)]
            for sensor, step in zip(own.tolist(), site.resolutions(own).tolist(), strict=True):
                steps[sensor][site.revision] = step
            for sensor in sensors[site.regauged(sensors)].tolist():
                regaugings[sensor].append(site.revision)
        for sensor, revisions in made.items():
            for median, count in _with_skipped(notes[sensor], counts[sensor] if counts else ALL_READINGS):
                spanned = revisions[median.version :][: median.letters + 1]
                if len(spanned) <= median.letters or not (step := steps[sensor].get(spanned[0])):
                    continue
                later = [each for each in regaugings[sensor] if each > spanned[0]]
                in_force = [each for each in later if begun[each] <= median.block or each <= spanned[-1]]
                if all(
                    _LONG_AGO < begun[n] < median.block and steps[sensor].get(n) == step for n in in_force
                ):
                    row = _row(sensor, median, max(in_force, default=spanned[0]), step, count)
                else:
                    row = _row(sensor, median._replace(gap=MedianGap.REVISED), spanned[0], step, count)
                self._host.rows.append(row)


def salvaged(kept: KeptMedians, flash: Mapping[int, bytes], history: History) -> list[MedianBatch]:
    """From flash that a restore has made void, and from its host. What rests on a lost revision is a gap."""
    common = sum(own == other for own, other in zip(kept.digests, history.digests, strict=False))
    if not common:
        return []
    site, host, notes = history.sites[common - 1].side(), HostMedians(), {}
    host.restore(kept)
    for sensor, body in flash.items():
        with suppress(DecodeError):
            if own := msgpack.decode(body, type=Flash).medians:
                notes[sensor] = MedianRun(own.medians)
    SiteMedians(site, host).add(notes)
    rows = [row for batch in kept.batches for row in batch.rows if row.revision < common] + host.rows
    found = {row[:2] for row in rows}
    rows += [
        MedianRow(sensor, median.block, None, None, site.revision, MedianGap.REVISED)
        for sensor, note in notes.items()
        for median in note.medians
        if sensor < site.sensors and (sensor, median.block) not in found
    ]
    return in_batches(rows)


def _cut_blocks(last_ms: int | None, time_ms: int, interval_ms: int) -> set[int]:
    """Of two successive rounds, the blocks that lack a round on the side of a jump between them."""
    if last_ms is not None and 0 <= time_ms - last_ms < 2 * interval_ms:
        return set()
    sides = (last_ms, interval_ms), (time_ms, -interval_ms)
    return {
        at_ms // BLOCK_MS
        for at_ms, step_ms in sides
        if at_ms is not None and at_ms // BLOCK_MS == (at_ms + step_ms) // BLOCK_MS
    }


def _keepers(sensors: Iterable[tuple[int, Firmware]]) -> Iterator[tuple[int, MedianKeeper]]:
    return ((number, each.medians) for number, each in sensors if isinstance(each, Sensor) and each.medians)


def _with_skipped(note: MedianRun, count: int) -> Iterator[tuple[SensorMedian, int]]:
    """A sensor that was away has a gap only for the last block of that time. It stands for a week of them."""
    since = note.since
    for median in note.medians:
        if since is not None and median.gap in (MedianGap.RESTARTED, MedianGap.NO_CLOCK):
            for skipped in range(max(since + 1, median.block - KEPT_BLOCKS), median.block):
                yield median._replace(block=skipped), 0
        since = median.block
        yield median, count


def _row(sensor: int, median: SensorMedian, revision: int, step: float, count: int) -> MedianRow:
    if median.gap:
        return MedianRow(sensor, median.block, None, None, revision, median.gap, gap_rank(count))
    celsius = None if median.celsius is None else in_unit(median.celsius, CELSIUS_STEP)
    rank = median_rank(count, 0)
    return MedianRow(sensor, median.block, in_unit(median.value, step), celsius, revision, rank=rank)
