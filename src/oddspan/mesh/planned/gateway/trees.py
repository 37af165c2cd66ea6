"""What a gateway knows of aggregators: whose readings a label means, and the tree along which to call them."""

from collections.abc import Iterable
from typing import Final

from oddspan.mesh.collect.messages import Contributors
from oddspan.mesh.planned.collect.reports import Label, Report, marks_among
from oddspan.mesh.planned.collect.trunk import Fork
from oddspan.mesh.planned.notes import Roster
from oddspan.mesh.planned.routes import Branch, Role, Route, ScheduleId

_KEPT_SCHEDULES: Final = 6
ClusterId = tuple[ScheduleId, int]


class Aggregators:
    def __init__(self, gateway: int, gap: int) -> None:
        """`gap` is for a hop that no schedule has timed."""
        self._gateway, self._gap = gateway, gap
        self._rosters: dict[ScheduleId, dict[int, tuple[int, Roster]]] = {}
        """By schedule and cluster: the aggregator, and its roster."""
        self._roles: dict[int, Role] = {}
        self._current: ScheduleId | None = None

    def serve(self, name: ScheduleId, routes: dict[int, Route]) -> None:
        """Its own schedule, from now on."""
        self._current, self._roles = name, {}
        for node, route in routes.items():
            if cluster := route.cluster:
                self._roles[node] = cluster.role
                if node != self._gateway:
                    self.learn(node, Roster(name, cluster.number, cluster.role.parent, cluster.members, cluster.marks))

    def learn(self, node: int, roster: Roster) -> None:
        known = self._rosters[roster.schedule] = self._rosters.pop(roster.schedule, {})
        known[roster.cluster] = node, roster
        if len(self._rosters) > _KEPT_SCHEDULES:
            del self._rosters[next(each for each in self._rosters if each != self._current)]

    def contributors(self, label: Label) -> Contributors | None:
        """None if it does not know one of the clusters."""
        known = self._rosters.get(label.schedule, {})
        if not label.clusters <= known.keys():
            return None
        rosters = [known[cluster][1] for cluster in label.clusters]
        sensors = frozenset[int]().union(*(each.members for each in rosters)) - label.missing
        marks = marks_among(frozenset[int]().union(*(each.marks for each in rosters)), sensors)
        return Contributors(sensors, label.blank, marks ^ label.marks)

    def forks(self, reports: Iterable[Report], unheard: bool) -> tuple[Fork, ...]:
        """A tree to the aggregators of these reports, and with `unheard` to the rest of its own.

        Where a report has left the trunk, the call goes back along its trail.
        """
        parents, upward = dict[int, int](), dict[int, int]()
        for report in reports:
            for parent, node in zip((self._gateway, *report.trail[::-1]), report.trail[::-1], strict=False):
                parents.setdefault(node, parent)
            known = self._rosters.get(report.label.schedule, {})
            upward |= {known[each][0]: known[each][1].parent for each in report.label.clusters & known.keys()}
        if unheard:
            upward = {node: role.parent for node, role in self._roles.items() if node != self._gateway} | upward
        children: dict[int, list[int]] = {}
        for node, parent in (upward | parents).items():
            children.setdefault(parent, []).append(node)
        order = [self._gateway]
        for node in order:
            order += children.get(node, ())
        below: dict[int, tuple[Fork, ...] | None] = {}
        for node in reversed(order):
            own, role = children.get(node, []), self._roles.get(node)
            planned = dict(role.children) if role else {}
            slots, forks = max(planned.values(), default=0), []
            for child in own:
                slots += self._gap * (child not in planned)
                forks.append(Fork(Branch(child, planned.get(child, slots)), below[child]))
            as_planned = role and planned.keys() == set(own) and all(each.children is None for each in forks)
            below[node] = None if as_planned and node != self._gateway else tuple(forks)
        return below[self._gateway] or ()

    def span(self, forks: Iterable[Fork]) -> int:
        """The greatest lead in this tree."""
        longest, pending = 0, [(0, each) for each in forks]
        while pending:
            lead, ((node, gap), children) = pending.pop()
            longest = max(longest, lead + gap)
            below = map(Fork, self._roles[node].children) if children is None else children
            pending += [(lead + gap, each) for each in below]
        return longest
