"""Putting the firmware on nodes: their first flash, and each boot from flash."""

from collections.abc import Set
from typing import Final

import msgspec
import numpy as np

from oddspan.mesh.baselines.packed import firmware as packed
from oddspan.mesh.boot import Unrouted, read_flash
from oddspan.mesh.collect.lifelines import MOST_CONTACTS, pack_contacts
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.config.versions import MeshConfig, MeshConfigs
from oddspan.mesh.gateway.gateway import Gateway
from oddspan.mesh.gateway.median_collector import MedianLedger
from oddspan.mesh.gateway.shifts import GatewayFlash, Schedule
from oddspan.mesh.medians import MedianFlash
from oddspan.mesh.planner import fallback, schedule
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.trunk import Traffic, is_rough
from oddspan.mesh.planner.wear import Wear
from oddspan.mesh.routes import Flash, Route
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.surveys import Surveys
from oddspan.mesh.timetable import Timetable
from oddspan.protocol.radio import Firmware
from oddspan.protocol.settings import Settings
from oddspan.site.learning import Learner
from oddspan.site.survey import Extent

VALUE_BYTES: Final = {"packed": packed.VALUE_BYTES, "classic": 1.0}
"""As in a Graph. `classic` differs from the detector only in what the stations ask. Its pulls are long."""


class Kit:
    """All that is the same for every node of a site."""

    def __init__(
        self, settings: Settings, extent: Extent, surveys: Surveys, settled: Traffic | None = None
    ) -> None:
        """A trial's mesh is `settled`: installed as if it had measured its links, and this traffic."""
        self._settled = settled
        self.settings, self.timetable = settings, Timetable.of(settings.round_slots, extent)
        self._kinds, self._surveys = Kinds(settings.channels), surveys
        self._sensor: type[Sensor] = packed.PackedSensor if settings.protocol == "packed" else Sensor
        self._gateway: type[Gateway] = packed.PackedGateway if settings.protocol == "packed" else Gateway

    def commission(self, config: MeshConfig, row: int, only: Set[int] | None = None) -> dict[int, bytes]:
        """What the installer writes to a gateway and its own sensors, or to `only` some of them.

        Those that join a running mesh get no routes, since nobody would expect them in those.
        """
        if only is not None and not only:
            return {}
        graph = self._surveys.graph(config.layout, row)
        nodes, gateway = (
            graph.positions.keys() if only is None else graph.positions.keys() & only,
            graph.addresses[-1],
        )
        everyone, tries = np.ones(graph.size, bool), Estimates(graph).tries()
        if len(nodes) == graph.size:
            givens = schedule.PlannerInputs(
                tries, everyone, ~everyone, self._settled or Traffic(), {}, 0, bool(self._settled)
            )
            draft = schedule.finish(schedule.draft(graph, Wear(graph), givens))
            installed = Schedule.of(draft, graph, config, (graph.row, -1 - config.revision), 0)
            ledger = GatewayFlash(installed, draft.fallbacks)
            fallbacks, ledger.measured = ledger.fallbacks, givens.measured
        else:
            ledger = GatewayFlash(Schedule.none(gateway), {})
            fallbacks = fallback.choose(graph, tries, Wear(graph).excess(), {})
        archives = self.settings.protocol in ("detector", "planned")  # A rival pays only for its own scheme.
        ledger.medians, steps = MedianLedger() if archives else None, config.resolutions(nodes - {gateway})
        config.expected(nodes if config.revision else ())
        held: dict[int, Flash | GatewayFlash] = {gateway: ledger} if gateway in nodes else {}
        rough = is_rough(tries)  # Two failures then do not show that a link is lost.
        for node in nodes - {gateway}:
            at, route = graph.positions[node], ledger.current.routes.get(node, Route())
            held[node] = Flash(
                int(graph.depths[at]),
                graph.links(at),
                fallbacks[node],
                route,
                None,
                config.calibration(node),
                learner=Learner.after(None, config.learning(node)),
                capacity_uc=config.own_capacity_uc(node),
                spares=() if rough else fallback.spares(graph, at),
                contacts=pack_contacts(fallback.best_neighbours(graph, at, MOST_CONTACTS)),
                medians=MedianFlash(steps.get(node, 0)) if archives else None,
            )
        return {node: msgspec.msgpack.encode(flash) for node, flash in held.items()}

    def boot_sensor(self, node: int, channel: int, flash: bytes) -> Firmware:
        if not flash:
            return Unrouted()
        return self._sensor(
            node, channel, read_flash(flash, Flash), self.timetable, self._kinds, self.settings
        )

    def boot_gateway(self, configs: MeshConfigs, row: int, flash: bytes) -> Firmware:
        ledger = read_flash(flash, GatewayFlash)
        ledger.life = configs.life
        return self._gateway(configs, self._surveys, row, ledger, self._kinds, self.settings.first_plan)
