"""What a gateway knows of the trunk: whose readings a label means, and the tree along which to call."""

from collections.abc import Iterable, Set
from typing import Final

from oddspan.mesh.collect.values import SENSOR_MASK
from oddspan.mesh.gateway.files import Contributors
from oddspan.mesh.planned.collect.reports import Label, Report
from oddspan.mesh.planned.collect.trunk import Fork
from oddspan.mesh.planned.notes import Roster
from oddspan.mesh.planned.routes import Branch, Cluster, Role, Route, ScheduleId

_KEPT_SCHEDULES: Final = 6


class Aggregators:
    def __init__(self, gateway: int, gap: int) -> None:
        """`gap` is for a hop that no schedule has timed."""
        self._gateway, self._gap = gateway, gap
        self._rosters: dict[ScheduleId, dict[int, tuple[int, Cluster, int]]] = {}
        """By schedule and cluster: the aggregator, its cluster and its parent."""
        self._relays: dict[int, int] = {}
        """The parents of those that have said so. Another gateway's mends may have put them on its trunk."""
        self._current: ScheduleId | None = None
        self.roles: dict[int, Role] = {}
        """Those of its own schedule that their sensors are known to hold."""
        self.unsure: set[int] = set()
        """These may hold another by now."""
        self.guarded: set[int] = set()
        """A call gets round a break above these, so it needs no trail while their parents are alive."""
        self.broken: Set[int] = frozenset()
        """Those whose reports did not get through in the last round."""

    def serve(self, name: ScheduleId, routes: dict[int, Route]) -> None:
        """Its own schedule, from now on."""
        self._current, self.unsure = name, {node for node, route in routes.items() if route.mended}
        self.roles = {node: route.role for node, route in routes.items() if route.role}
        self.guarded = {node for node, route in routes.items() if route.is_guarded}
        self.expect(name, routes)

    def update(self, node: int, route: Route) -> None:
        """It is known to hold this mend."""
        self.expect(route.schedule, {node: route})
        if route.role:
            self.roles[node] = route.role
        else:
            self.roles.pop(node, None)
        self.unsure.discard(node)
        self.guarded = self.guarded | {node} if route.is_guarded else self.guarded - {node}

    def expect(self, name: ScheduleId, routes: dict[int, Route]) -> None:
        """Be able to read this schedule's labels."""
        for node, route in routes.items():
            if (cluster := route.cluster) and route.role:
                self.learn(node, Roster(name, cluster, route.role.parent))

    def learn(self, node: int, roster: Roster) -> None:
        if not roster.cluster:
            self._relays[node] = roster.parent
            return
        known = self._rosters[roster.schedule] = self._rosters.pop(roster.schedule, {})
        known[roster.cluster.number] = node, roster.cluster, roster.parent
        if len(self._rosters) > _KEPT_SCHEDULES:
            del self._rosters[next(each for each in self._rosters if each != self._current)]

    def _knows(self, label: Label) -> bool:
        return label.clusters <= self._rosters.get(label.schedule, {}).keys()

    def contributors(self, label: Label) -> Contributors | None:
        """None if it does not know one of the clusters."""
        if not self._knows(label):
            return None
        known = self._rosters.get(label.schedule, {})
        clusters = [known[number][1] for number in label.clusters]
        heard = frozenset[int]().union(*(each.members for each in clusters)) - label.missing
        sensors = heard - label.withheld
        listed = (mark for each in clusters for mark in each.marks)
        marks = {mark & SENSOR_MASK: mark for mark in (*listed, *label.marks)}
        stamped = (mark for sensor, mark in marks.items() if mark != sensor and sensor in heard)
        return Contributors(sensors, label.blank & sensors, frozenset(stamped))

    def parents(self, reports: Iterable[Report]) -> dict[int, int]:
        """The aggregators of these reports, each with its parent."""
        found = {}
        for label in (each.label for each in reports):
            known = self._rosters.get(label.schedule, {})
            for node, _, parent in (known[each] for each in label.clusters & known.keys()):
                role = self.roles.get(node) if label.schedule == self._current else None
                found[node] = role.parent if role else parent
        return found

    def unheard(self, reports: Iterable[Report]) -> set[int]:
        own = self._rosters.get(self._current, {}) if self._current else {}
        return {node for node, _, _ in own.values()} - self.parents(reports).keys()

    def forks(
        self, reports: list[Report], everyone: bool, standing: Iterable[Report] = ()
    ) -> tuple[Fork, ...]:
        """A tree to the aggregators of these reports, or to `everyone` that may be awaiting a call.

        Where a report has left the trunk, the call goes back along its trail. But none goes to the sender of
        a label that it cannot read, which then says whom it counts.
        """
        wanted, trails = self.parents(reports), dict[int, int]()
        arrived, alive = self.parents(each for each in standing if not each.trail), {*wanted, self._gateway}
        through = {
            node for node in self.guarded - self.broken if node in arrived or self.roles[node].parent in alive
        }
        readable = (each.trail for each in reports if each.trail and self._knows(each.label))
        for trail in (each[::-1] for each in readable if each[0] not in through):
            trails = dict(zip(trail, (self._gateway, *trail), strict=False)) | trails
        parents = {node: role.parent for node, role in self.roles.items()} | wanted | trails
        children: dict[int, list[int]] = {}
        linked, called = {self._gateway}, [*parents] if everyone else [*wanted, *trails]
        parents = self._relays | parents
        for node in called:
            while node not in linked and node in parents:
                linked.add(node)
                children.setdefault(parents[node], []).append(node)
                node = parents[node]
        order = [self._gateway]
        for node in order:
            order += children.get(node, ())
        below: dict[int, tuple[Fork, ...] | None] = {}
        for node in reversed(order):
            own, role = children.get(node, []), self.roles.get(node)
            planned = dict(role.children) if role else {}
            slots, forks = max(planned.values(), default=0), []
            for child in own:
                slots += self._gap * (child not in planned)
                forks.append(Fork(Branch(child, planned.get(child, slots)), below[child]))
            as_planned = role and planned.keys() == set(own) and all(each.children is None for each in forks)
            below[node] = (
                None if as_planned and node != self._gateway and node not in self.unsure else tuple(forks)
            )
        return below[self._gateway] or ()

    def span(self, forks: Iterable[Fork]) -> int:
        """The greatest lead in this tree."""
        longest, pending = 0, [(0, each) for each in forks]
        while pending:
            lead, ((node, gap), children) = pending.pop()
            longest = max(longest, lead + gap)
            below = map(Fork, self.roles[node].children) if children is None else children
            pending += [(lead + gap, each) for each in below]
        return longest
