"""What a gateway knows of the clusters, and so whose readings a label means."""

from collections import Counter
from collections.abc import Iterable, Set
from typing import Final

from oddspan.mesh.collect.reports import Label, Report
from oddspan.mesh.gateway.contributions import Contributors
from oddspan.mesh.marks import SENSOR_MASK
from oddspan.mesh.notes import ClusterRoster
from oddspan.mesh.routes import Route, ScheduleId, SensorCluster

_KEPT_SCHEDULES: Final = 6


class Aggregators:
    def __init__(self) -> None:
        self._rosters: dict[ScheduleId, dict[int, tuple[int, SensorCluster]]] = {}
        """By schedule and number: each cluster, with its aggregator."""
        self._due: set[tuple[ScheduleId, int]] = set()
        """The clusters that report to it."""
        self.dormant: Set[int] = frozenset()
        """No report is expected of these, as they were planned for only in case they come back."""
        self.mourned = Counter[int]()
        """For how many rounds each has lately seemed dead: it was missing, and its members were heard."""

    def serve(self, routes: dict[int, Route]) -> None:
        """Those of its sensors, from now on. After a handover they are of several schedules."""
        self._due = {(each.schedule, each.cluster.number) for each in routes.values() if each.cluster}
        self.mourned.clear()
        self.expect(routes)

    def expect(self, routes: dict[int, Route]) -> None:
        """Be able to read the labels of these."""
        for node, route in routes.items():
            if route.cluster:
                self.learn(node, ClusterRoster(route.schedule, route.cluster))

    def learn(self, node: int, roster: ClusterRoster) -> None:
        known = self._rosters[roster.schedule] = self._rosters.pop(roster.schedule, {})
        known[roster.cluster.number] = node, roster.cluster
        if len(self._rosters) > _KEPT_SCHEDULES:
            serving = {name for name, _ in self._due}
            for name in [each for each in self._rosters if each not in serving][: 1 - _KEPT_SCHEDULES]:
                del self._rosters[name]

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
        return (
            {self._rosters[name][number][0] for name, number in self._due} - self.of(reports) - self.dormant
        )
