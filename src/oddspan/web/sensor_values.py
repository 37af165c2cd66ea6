"""One sensor's saved values, from columns that are filed as the log grows."""

from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

from oddspan.alarms.histories import VALUE_BLOCK
from oddspan.api.backend import Backend, Unavailable
from oddspan.api.columns import ValueColumns
from oddspan.api.models import SensorValue
from oddspan.api.trends import saved_entries
from oddspan.api.views import Views
from oddspan.api.watch import StatusWatch
from oddspan.log.database import StoreError
from oddspan.web.turns import in_turn

FILE: Final = "values.sqlite"
MOST_BLOCKS: Final = 40
"""A page that has any values ends once so many blocks have been read for it."""


class SensorValues:
    def __init__(self, backend: Backend, watch: StatusWatch, views: Views, folder: Path) -> None:
        self._watch, self._views = watch, views
        self._columns = ValueColumns(folder / FILE, VALUE_BLOCK, partial(saved_entries, backend))

    async def page(self, sensor: int, stretches: Iterable[range], limit: int) -> list[SensorValue]:
        """The first `limit` within these rounds. Each stretch lies in one block."""
        found: list[SensorValue] = []
        for read, stretch in enumerate(filter(None, stretches)):
            if len(found) >= limit or (found and read >= MOST_BLOCKS):
                break
            found += await in_turn(self._read, sensor, stretch)
        return found[:limit]

    async def run(self) -> None:
        """At the end of each block it files all that are missing."""
        blocks = 0
        while True:
            if self._watch.serving and blocks != (rounds := self._watch.rounds) // VALUE_BLOCK:
                # The log's own troubles are reported, and repaired, by its replica node.
                with suppress(StoreError, Unavailable):
                    await self._catch_up(rounds)
                    blocks = rounds // VALUE_BLOCK
            await self._watch.next_round_or_tick()

    async def _catch_up(self, rounds: int) -> None:
        for block in range(await in_turn(self._columns.filed, rounds), rounds // VALUE_BLOCK):
            if not await in_turn(self._columns.file, block):
                break

    def _read(self, sensor: int, stretch: range) -> list[SensorValue]:
        return [self._views.sensor_value(*each) for each in self._columns.samples(sensor, stretch)]
