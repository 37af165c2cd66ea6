"""Putting the firmware on nodes: their first flash, and each boot from flash."""

from collections.abc import Set
from functools import lru_cache
from typing import TypeVar

import msgspec
import numpy as np

from oddspan.errors import DecodeError
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.planned.collect.reports import Counts
from oddspan.mesh.planned.gateway.gateway import Gateway
from oddspan.mesh.planned.gateway.shifts import Ledger, Schedule
from oddspan.mesh.planned.mac.hopping import draw
from oddspan.mesh.planned.planner import schedule
from oddspan.mesh.planned.planner.estimates import Estimates
from oddspan.mesh.planned.planner.graph import Graph
from oddspan.mesh.planned.planner.trunk import Traffic
from oddspan.mesh.planned.planner.wear import Wear
from oddspan.mesh.planned.routes import Flash
from oddspan.mesh.planned.sensor import Sensor
from oddspan.mesh.planned.timetable import Timetable
from oddspan.mesh.post.editions import Edition, Editions
from oddspan.mesh.radio import Firmware, Steps
from oddspan.mesh.settings import Settings
from oddspan.site.survey import Extent

T = TypeVar("T")


class Kit:
    """All that is the same for every node of a site."""

    def __init__(self, settings: Settings, extent: Extent) -> None:
        self.settings, self.timetable = settings, Timetable.of(settings.round_slots, extent)
        self._kinds = Kinds(settings.channels)
        self._digest = Counts(self._kinds)

    def commission(self, edition: Edition, row: int, only: Set[int] | None = None) -> dict[int, bytes]:
        """What the installer writes to a gateway and its own sensors, or to `only` some of them."""
        graph = Graph(edition.layout.survey(row), self.timetable)
        everyone = np.ones(graph.size, bool)
        givens = schedule.Givens(Estimates(graph).tries(), everyone, ~everyone, Traffic(), {}, lambda members: frozenset(), 0, False)
        draft = schedule.finish(schedule.draft(graph, Wear(graph), givens))
        first = Schedule.of(draft, (row, -1 - edition.revision), 0)
        held: dict[int, Flash | Ledger] = {graph.addresses[graph.root]: Ledger(first, draft.fallbacks)}
        for at, node in enumerate(graph.addresses[:-1]):
            turn, fallback = draw(graph.report_rounds, node), draft.fallbacks[node]
            held[node] = Flash(row, fallback.rank, graph.neighbours(at), turn, fallback, first.routes[node])
        return {node: msgspec.msgpack.encode(flash) for node, flash in held.items() if only is None or node in only}

    def boot_sensor(self, node: int, channel: int, flash: bytes) -> Firmware:
        if not flash:
            return _Unrouted()
        return Sensor(node, channel, _read(flash, Flash), self.timetable, self._kinds, self._digest, self.settings)

    def boot_gateway(self, editions: Editions, row: int, flash: bytes) -> Firmware:
        graph = Graph(editions.current.layout.survey(row), self.timetable)
        return Gateway(graph, _read(flash, Ledger), self._kinds, self.settings.first_plan)


def _read(flash: bytes, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(flash, type=kind)
    except msgspec.DecodeError as error:
        raise DecodeError(f"damaged flash: {error}") from error


class _Unrouted:
    """A sensor to which the survey found no path. Links are never created, so its radio stays off."""

    def run(self, slot: int | None) -> Steps[None]:
        yield from ()

    def flash(self) -> bytes:
        return b""
