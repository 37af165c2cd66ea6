"""Saved values by round, and by sensor from columns that are filed as the log grows."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import Final

from oddspan.api.backend import Backend
from oddspan.api.columns import ValueColumns
from oddspan.api.following import follow_log
from oddspan.api.models import SensorValue
from oddspan.api.readings import SavedReadings
from oddspan.api.trends import saved_entries
from oddspan.api.views import Views
from oddspan.api.watch import StatusWatch
from oddspan.history.histories import VALUE_BLOCK
from oddspan.web.rendered import PAGE_BYTES
from oddspan.web.turns import in_turn, lull

FILE: Final = "values.sqlite"
MOST_BLOCKS: Final = 40
"""A page that has any values ends once so many blocks have been read for it."""
_ROUNDS_IN_A_TURN: Final = 32


class SensorValues:
    """A page holds whole rounds, as the next one is asked for by its last round."""

    def __init__(
        self, backend: Backend, watch: StatusWatch, views: Views, readings: SavedReadings, folder: Path
    ) -> None:
        self._watch, self._views, self._readings = watch, views, readings
        self._entries = partial(saved_entries, backend)
        self._columns = ValueColumns(folder / FILE, VALUE_BLOCK, self._entries, readings)
        self._blocks = 0
        """How many had ended when it last filed."""

    @property
    def rounds(self) -> int:
        """Those with which values are served."""
        return self._watch.rounds or int(bool(self._watch.status.fed))

    async def take_late(self) -> None:
        """Call this before asking for any values."""
        rounds, late = self._watch.rounds, self._watch.status.late + self._watch.status.fed
        while await in_turn(self._readings.advance, rounds, late):
            pass

    def own(self, round: int) -> bytes:
        """The `RoundValues` of that round without any late verdict. For any thread."""
        (entry,) = self._entries(range(round, round + 1))
        return self._views.values(self._readings.of_round(entry, ()))[0]

    async def of_rounds(self, rounds: range) -> list[bytes]:
        """For each of the first of these rounds, the JSON of its `RoundValues`, with commas between."""
        page: list[bytes] = []
        while (rest := rounds[len(page) :]) and (room := PAGE_BYTES - sum(map(len, page))) > 0:
            page += await in_turn(self._render, rest[:_ROUNDS_IN_A_TURN], room)
        return page

    async def page(
        self,
        sensor: int,
        valued: Iterable[range],
        wanted: Sequence[range],
        span_ms: tuple[int, int],
        limit: int,
    ) -> list[SensorValue]:
        """About the first `limit` of that time in the `wanted` rounds, whose own values lie in `valued`."""
        late = await in_turn(self._readings.rounds_with_late)
        blocks = {each.start // VALUE_BLOCK for each in valued}
        blocks.update(*(range(first // VALUE_BLOCK, -(-stop // VALUE_BLOCK)) for first, stop in late))
        stretches = (
            range(max(block * VALUE_BLOCK, each.start), min((block + 1) * VALUE_BLOCK, each.stop))
            for block in sorted(blocks)
            for each in wanted
        )
        found: list[SensorValue] = []
        for read, stretch in enumerate(filter(None, stretches)):
            if len(found) >= limit or (found and read >= MOST_BLOCKS):
                break
            found += await in_turn(self._read, sensor, stretch, span_ms)
        return [each for each in found if each.round <= found[:limit][-1].round]

    async def run(self, may_begin: Callable[[], bool]) -> None:
        """After a restore this is long work, which waits for `may_begin` so that the alarms come first."""
        await follow_log(self._watch, "file the values", self._file, lambda: self._blocks > 0 or may_begin())

    async def _file(self) -> None:
        """At the end of each block it files all that are missing."""
        if self._blocks == (rounds := self._watch.rounds) // VALUE_BLOCK:
            return
        await self.take_late()
        for block in range(await in_turn(self._columns.filed, rounds), rounds // VALUE_BLOCK):
            await lull()
            if not await in_turn(self._columns.file, block):
                break
        self._blocks = rounds // VALUE_BLOCK

    def _render(self, rounds: range, room: int) -> list[bytes]:
        bodies = []
        for entry in self._entries(rounds):
            bodies.append(b",".join(self._views.values(self._readings.of_round(entry))))
            if (room := room - len(bodies[-1])) <= 0:
                break
        return bodies

    def _read(self, sensor: int, stretch: range, span_ms: tuple[int, int]) -> list[SensorValue]:
        found = self._columns.samples(sensor, stretch)
        return [self._views.sensor_value(*each) for each in found if span_ms[0] <= each.time_ms < span_ms[1]]
