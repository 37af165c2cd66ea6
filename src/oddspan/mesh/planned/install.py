"""Putting the firmware on nodes: their first flash, and each boot from flash."""

from collections.abc import Set

import msgspec
import numpy as np

from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.install import Unrouted, read_flash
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
from oddspan.mesh.radio import Firmware
from oddspan.mesh.settings import Settings
from oddspan.site.survey import Extent


class Kit:
    """All that is the same for every node of a site."""

    def __init__(self, settings: Settings, extent: Extent) -> None:
        self.settings, self.timetable = settings, Timetable.of(settings.round_slots, extent)
        self._kinds = Kinds(settings.channels)

    def commission(self, edition: Edition, row: int, only: Set[int] | None = None) -> dict[int, bytes]:
        """What the installer writes to a gateway and its own sensors, or to `only` some of them."""
        graph = Graph(edition.layout.survey(row), self.timetable)
        everyone = np.ones(graph.size, bool)
        givens = schedule.Givens(Estimates(graph).tries(), everyone, ~everyone, Traffic(), {}, 0, False)
        draft = schedule.finish(schedule.draft(graph, Wear(graph), givens))
        first = Schedule.of(draft, (row, -1), 0)
        held: dict[int, Flash | Ledger] = {graph.addresses[graph.root]: Ledger(first, draft.fallbacks)}
        for at, node in enumerate(graph.addresses[:-1]):
            turn, fallback = draw(graph.report_rounds, node), draft.fallbacks[node]
            held[node] = Flash(graph.neighbours(at), turn, fallback, first.routes[node])
        return {
            node: msgspec.msgpack.encode(flash)
            for node, flash in held.items()
            if only is None or node in only
        }

    def boot_sensor(self, node: int, channel: int, flash: bytes) -> Firmware:
        if not flash:
            return Unrouted()
        return Sensor(node, channel, read_flash(flash, Flash), self.timetable, self._kinds, self.settings)

    def boot_gateway(self, editions: Editions, row: int, flash: bytes) -> Firmware:
        graph = Graph(editions.current.layout.survey(row), self.timetable)
        return Gateway(graph, read_flash(flash, Ledger), self._kinds, self.settings.first_plan)
