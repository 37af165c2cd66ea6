"""Saved values by round, and by sensor from columns that are filed as the log grows."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Final

import msgspec
import numpy as np

from oddspan.api.backend import Backend
from oddspan.api.columns import ValueColumns
from oddspan.api.following import follow_log
from oddspan.api.kept_readings import KeptReadings
from oddspan.api.long import GAP, Body, Long
from oddspan.api.models import SensorValue
from oddspan.api.readings import SavedReadings, batches, own_readings
from oddspan.api.trends import saved_entries
from oddspan.api.views import Views
from oddspan.api.watch import StatusWatch
from oddspan.history.histories import VALUE_BLOCK
from oddspan.web.rendered import PAGE_BYTES
from oddspan.web.turns import in_turn, lull

FILE: Final = "values.sqlite"
PLACES: Final = "values.places"
MOST_BLOCKS: Final = 40
"""A page that has any values ends once so many blocks have been read for it."""
TURN_BYTES: Final = 32 * 1024
"""Of stored verdicts, which take at most 2 MB as JSON. A round with more late ones is *long*."""
LONG_VALUES: Final = 2048
"""So is one in which a sensor has more values."""
_ROUNDS_IN_A_TURN: Final = 32


class SensorValues:
    """A page holds whole rounds, as the next one is asked for by its last round.

    One round can have months of late readings. Such a page is worked out as its client takes it.
    """

    def __init__(
        self, backend: Backend, watch: StatusWatch, views: Views, readings: SavedReadings, folder: Path
    ) -> None:
        self._watch, self._views, self._readings = watch, views, readings
        self._entries = partial(saved_entries, backend)
        self._columns = ValueColumns(folder / FILE, VALUE_BLOCK, self._entries, readings)
        self._kept = KeptReadings(folder / PLACES, readings, self._entries)
        self._blocks = 0
        """How many had ended when it last filed."""

    @property
    def rounds(self) -> int:
        """Those with which values are served."""
        return self._watch.rounds or int(bool(self._watch.status.fed))

    async def take_late(self) -> None:
        """Call this before asking for any values."""
        rounds, late = self._watch.rounds, self._watch.status.late + self._watch.status.fed
        while await in_turn(self._kept.advance, rounds, late):
            pass

    def own(self, round: int) -> bytes:
        """The `RoundValues` of that round without any late verdict. For any thread."""
        (entry,) = self._entries(range(round, round + 1))
        return self._views.values([own_readings(entry, self._views.time_ms(round))])[0]

    async def of_rounds(
        self, wanted: Iterable[range], span_ms: tuple[int, int], limit: int
    ) -> list[bytes] | Long:
        """For each of the first of these rounds, the JSON of its `RoundValues`, with commas between.

        A long round has a page to itself.
        """
        page: list[bytes] = []
        for rounds in wanted:
            while (rounds := rounds[: limit - len(page)]) and sum(map(len, page)) < PAGE_BYTES:
                if not (more := await in_turn(self._render, rounds[:_ROUNDS_IN_A_TURN], span_ms)):
                    return page or Long(bytes(GAP), [partial(self._pieces, rounds[:1], span_ms)])
                page, rounds = page + more, rounds[len(more) :]
            if len(page) >= limit or rounds:
                break
        return page

    async def page(
        self,
        sensor: int,
        valued: Iterable[range],
        wanted: Sequence[range],
        span_ms: tuple[int, int],
        limit: int,
    ) -> Body | None:
        """About the first `limit` of that time in the `wanted` rounds, whose own values lie in `valued`."""
        late = await in_turn(self._readings.served_with, range(self.rounds))
        blocks = {each.start // VALUE_BLOCK for each in valued} | {*np.unique(late // VALUE_BLOCK).tolist()}
        found: list[SensorValue] = []
        for read, stretch in enumerate(_stretches(blocks, wanted) if limit else ()):
            if len(found) >= limit or (found and read >= MOST_BLOCKS):
                break
            parts = self._read(sensor, stretch, span_ms)
            while (part := await in_turn(next, parts, None)) is not None:
                found += part
                if len(found) > limit and found[-1].round > found[limit - 1].round:
                    break
                if len(found) > limit + LONG_VALUES:
                    return Long(bytes(GAP), [partial(_through, found[-1].round, chain([found], parts))])
        if not found:
            return None
        last_round = found[:limit][-1].round
        return msgspec.json.encode([each for each in found if each.round <= last_round])

    async def run(self, may_begin: Callable[[], bool]) -> None:
        """After a restore this is long work, which waits for `may_begin` so that the alarms come first."""
        await follow_log(self._watch, "file the values", self._file, lambda: self._blocks > 0 or may_begin())

    async def _file(self) -> None:
        """At the end of each block it files all that are missing."""
        if self._blocks == (rounds := self._watch.rounds) // VALUE_BLOCK:
            return
        await self.take_late()
        for block in range(await in_turn(self._columns.filed, rounds), rounds // VALUE_BLOCK):
            parts = self._columns.file(block)
            await lull()
            while is_taken := await in_turn(next, parts, None):
                await lull()
            if is_taken is not None:
                break
        self._blocks = rounds // VALUE_BLOCK

    def _render(self, rounds: range, span_ms: tuple[int, int]) -> list[bytes]:
        """The first of these rounds, up to one turn's work or a long round."""
        bodies, size_bytes = [], 0
        for entry in self._entries(rounds):
            late = self._readings.late_in(range(entry.round, entry.round + 1))
            late_bytes = int(late["size_bytes"].sum())
            if late_bytes > TURN_BYTES or size_bytes >= TURN_BYTES:
                break
            brought = self._readings.brought(self._readings.moments([entry], late, span_ms))
            bodies.append(b",".join(chain.from_iterable(map(self._views.values, brought))))
            size_bytes += len(entry.body) + late_bytes
        return bodies

    def _pieces(self, rounds: range, span_ms: tuple[int, int]) -> Iterator[bytes]:
        moments = self._readings.moments(self._entries(rounds), self._readings.late_in(rounds), span_ms)
        for batch in batches(moments, TURN_BYTES):
            yield b",".join(chain.from_iterable(map(self._views.values, self._readings.brought(batch))))

    def _read(self, sensor: int, stretch: range, span_ms: tuple[int, int]) -> Iterator[list[SensorValue]]:
        for part in self._columns.samples(sensor, stretch):
            yield [
                self._views.sensor_value(*each) for each in part if span_ms[0] <= each.time_ms < span_ms[1]
            ]


def _stretches(blocks: set[int], wanted: Sequence[range]) -> Iterator[range]:
    """What these rounds have of each of these blocks, in order."""
    for own in filter(None, wanted):
        for block in filter(blocks.__contains__, range(own.start // VALUE_BLOCK, own[-1] // VALUE_BLOCK + 1)):
            yield range(max(block * VALUE_BLOCK, own.start), min((block + 1) * VALUE_BLOCK, own.stop))


def _through(last_round: int, parts: Iterable[list[SensorValue]]) -> Iterator[bytes]:
    for part in parts:
        yield msgspec.json.encode([each for each in part if each.round <= last_round])[1:-1]
        if part and part[-1].round > last_round:
            return
