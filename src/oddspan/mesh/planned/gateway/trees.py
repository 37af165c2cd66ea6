"""What a gateway knows of the clusters, and so whose readings a label means."""

from collections.abc import Iterable
from typing import Final

from oddspan.mesh.collect.values import SENSOR_MASK
from oddspan.mesh.gateway.files import Contributors
from oddspan.mesh.planned.collect.reports import Label, Report
from oddspan.mesh.planned.notes import Roster
from oddspan.mesh.planned.routes import Cluster, Route, ScheduleId

_KEPT_SCHEDULES: Final = 6


class Aggregators:
    def __init__(self) -> None:
        self._rosters: dict[ScheduleId, dict[int, tuple[int, Cluster]]] = {}
        """By schedule and number: each cluster, with its aggregator."""
        self._current: ScheduleId | None = None

    def serve(self, name: ScheduleId, routes: dict[int, Route]) -> None:
        """Its own schedule, from now on."""
        self._current = name
        self.expect(name, routes)

    def expect(self, name: ScheduleId, routes: dict[int, Route]) -> None:
        """Be able to read this schedule's labels."""
        for node, route in routes.items():
            if route.cluster:
                self.learn(node, Roster(name, route.cluster))

    def learn(self, node: int, roster: Roster) -> None:
        known = self._rosters[roster.schedule] = self._rosters.pop(roster.schedule, {})
        known[roster.cluster.number] = node, roster.cluster
        if len(self._rosters) > _KEPT_SCHEDULES:
            del self._rosters[next(each for each in self._rosters if each != self._current)]

    def unread(self, label: Label) -> frozenset[int]:
        """The clusters that it does not know."""
        return label.clusters.difference(self._rosters.get(label.schedule, ()))

    def contributors(self, label: Label) -> Contributors | None:
        """None if it does not know one of the clusters."""
        if self.unread(label):
            return None
        known = self._rosters.get(label.schedule, {})
        clusters = [known[number][1] for number in label.clusters]
        heard = frozenset[int]().union(*(each.members for each in clusters)) - label.missing
        sensors = heard - label.withheld
        listed = (mark for each in clusters for mark in each.marks)
        marks = {mark & SENSOR_MASK: mark for mark in (*listed, *label.marks)}
        stamped = (mark for sensor, mark in marks.items() if mark != sensor and sensor in heard)
        return Contributors(sensors, label.blank & sensors, frozenset(stamped))

    def of(self, reports: Iterable[Report]) -> set[int]:
        """Those that these reports come from."""
        found = set[int]()
        for label in (each.label for each in reports):
            known = self._rosters.get(label.schedule, {})
            found.update(known[each][0] for each in label.clusters & known.keys())
        return found

    def unheard(self, reports: Iterable[Report]) -> set[int]:
        own = self._rosters.get(self._current, {}) if self._current else {}
        return {node for node, _ in own.values()} - self.of(reports)
