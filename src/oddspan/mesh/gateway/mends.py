"""Mending the schedule that serves: a break in the trunk, or a dead aggregator.

A *mend* is a new route for one sensor, which uses it as soon as it comes. Mends arrive in any order, and some
may take very long. So no mend of the trunk relies on another that has no receipt:

- A parent goes on awaiting a child that has been moved, until that has sent its receipt.
- A hop that still works, if only by a detour, is moved once all on the new way have sent theirs.

Only a hop that is cut is moved at once, since it has nothing to lose. Its cargo goes by the fallback
meanwhile.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Set
from math import inf
from typing import Final

import numpy as np
from msgspec.structs import replace

from oddspan.mesh.collect.reports import Report
from oddspan.mesh.gateway import strays
from oddspan.mesh.gateway.shifts import AWAY_ROUNDS, Shifts
from oddspan.mesh.gateway.trees import Aggregators
from oddspan.mesh.notes import receipt_for
from oddspan.mesh.planner import escorts, heirs, repairs
from oddspan.mesh.planner.schedule import finish
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.routes import Branch, Route, TrunkRole

_SETTLING_ROUNDS: Final = 6
"""A mend gets so long to arrive before the next is tried."""
_BREAK_ROUNDS: Final = 2
"""A break in the trunk is mended once it has lasted so long."""
_FADE_ROUNDS: Final = 4
"""The same on measured links. Most of their breaks are fades or reboots, and detours serve meanwhile."""
_MOURNING_ROUNDS: Final = 3
"""An aggregator gets an heir once it has been missing for so long, while its members came by name."""
_DYING_PART: Final = 100
_DYING_ROUNDS: Final = 120
_PATIENT_ROUNDS: Final = 11
"""Unless one sensor in so many has gone within so many rounds, it waits this long. Most only reboot."""
_WITNESS_PART: Final = 2
"""One member in so many must have. With fewer, the aggregator may hold their values and only be cut off."""
_GRAFT_ROUNDS: Final = 20
"""A calm graft gets its detours once it has served so long. They cost as much as the graft, and as much again
to undo, and a gateway that only restarts is back sooner."""


class Mends:
    """Of the schedule in force."""

    def __init__(self, shifts: Shifts, aggregators: Aggregators) -> None:
        self._shifts, self._aggregators = shifts, aggregators
        self._routes, self._gateway = shifts.ledger.current.routes, shifts.graph.addresses[-1]
        self._round = 0
        self._broken: dict[int, int] = {}
        """The trunk nodes whose reports do not get through, and since which round."""
        self._cut: set[int] = set()
        """Those of them whose last reports came by no detour either."""
        self._moves: dict[int, TrunkRole] = {}
        """The roles that wait for the receipts from their new ways."""
        self._issued: dict[int, int] = {}
        """The round of each one's last mend."""
        self._superseded = False
        """The mesh runs on a later schedule, which the gateway has lost. Nobody would take a mend."""
        as_planned = not any(route.mended for route in self._routes.values() if route.watches)
        self._guarded: object = self._roles(), set(), False, False, True
        """All that the detours depend on, as it was when they were last chosen."""
        settled = shifts.ledger.since + _GRAFT_ROUNDS if shifts.ledger.adopted_meshes else 0
        self._outdated = inf if as_planned else settled
        """From this round they are chosen anew anyway. They may be for another trunk, or for past fades."""

    def review(
        self,
        number: int,
        reports: list[Report],
        detoured: Set[int],
        skipping: Set[int],
        absent: Mapping[int, int],
        traffic: Traffic,
    ) -> None:
        """`reports` are of the standing pass, and `absent` says since when each missing sensor has been.

        The reports of the `skipping` come as strays, like those that the fallback brings, but by detours.
        """
        self._round = number
        if any(self._shifts.has_lost(each.label.schedule) for each in reports):
            self._superseded = True
        if self._superseded:
            return
        roles = self._roles()
        through = self._aggregators.of(each for each in reports if each.stray is None)
        sound = set(repairs.tidy(roles, [self._gateway, *through]))
        dead = self._dead_aggregators(roles, absent)
        self._mend_breaks(reports, detoured, skipping, sound, self._unexplained(absent))
        for node in dead:
            self._replace(node, sound, absent)
        self._advance(absent)
        self._guard(absent, traffic)

    def note_receipts(self, receipts: Mapping[int, bytes]) -> None:
        for node in receipts.keys() & self._shifts.ledger.unmended:
            if receipts[node] == receipt_for(self._routes[node]):
                self._shifts.ledger.unmended.remove(node)
                self._aggregators.expect({node: self._routes[node]})

    def _roles(self) -> dict[int, TrunkRole]:
        return {node: route.role for node, route in self._routes.items() if route.role}

    def _has_arrived(self, node: int) -> bool:
        return self._shifts.ledger.unmended.isdisjoint([node, *self._way_up(node)])

    def _is_settled(self, node: int) -> bool:
        patience = _SETTLING_ROUNDS if self._has_arrived(node) else 2 * _SETTLING_ROUNDS
        return node not in self._issued or self._round - self._issued[node] >= patience

    def _awaits_its_role(self, node: int) -> bool:
        way = self._shifts.ledger.unmended.intersection([node, *self._way_up(node)])
        return any(self._round < self._routes[each].issued + _SETTLING_ROUNDS for each in way)

    def _unexplained(self, absent: Mapping[int, int]) -> dict[int, int]:
        """Without those that are missing only because their aggregator's report is. They may be relays."""
        left = dict(absent)
        for node in absent.keys() & self._routes.keys():
            if cluster := self._routes[node].cluster:
                for member in cluster.members & absent.keys() - {node}:
                    if absent[member] >= absent[node]:
                        left.pop(member, None)  # After a handover, two clusters can list it.
        return left

    def _way_up(self, node: int) -> list[int]:
        """The relays above it, and then the aggregator to which they lead.

        A graft may lead through a new sensor. The way ends below that one, as it has no route yet.
        """
        way = [node]
        while (role := self._routes[way[-1]].role) and role.parent in self._routes and role.parent not in way:
            way.append(role.parent)
            if self._routes[role.parent].cluster:
                break
        return way[1:] or way

    def _blame(self, node: int, parent: int) -> None:
        shifts, positions = self._shifts, self._shifts.graph.positions
        if node in positions and parent in positions:
            shifts.estimates.note_trouble(positions[node], positions[parent], 0.9)
            shifts.tries = shifts.estimates.tries()

    def _issue(self, node: int, route: Route) -> None:
        if route == self._routes.get(node, route):
            return
        self._routes[node] = replace(route, mended=self._round - route.schedule[1])
        if node != self._gateway and node in self._shifts.graph.positions:
            self._shifts.ledger.unmended.add(node)

    def _gone(self, absent: Mapping[int, int]) -> set[int]:
        return {node for node, since in absent.items() if self._round - since >= AWAY_ROUNDS}

    def _recast(self, changed: dict[int, TrunkRole]) -> None:
        """Issue these roles, and all that follows for the rest of the trunk."""
        before, spare = self._roles(), defaultdict[int, set[Branch]](set)
        roles, moves = before | changed, self._moves
        self._moves = {node: role for node, role in moves.items() if node in roles and node not in changed}
        for node, role in self._moves.items():
            spare[role.parent].add(Branch(node, role.gap))
        unsure = (self._shifts.ledger.unmended | changed.keys()) & roles.keys()
        for parent, role in before.items():
            for child in role.children:
                if child.node in unsure and roles[child.node].parent != parent:
                    spare[parent].add(child)
        needed = [node for node in roles if self._routes[node].cluster]
        after = repairs.tidy(roles, [self._gateway, *needed], spare)
        for node in before | after:
            self._issue(node, replace(self._routes[node], role=after.get(node)))
        self._issued |= dict.fromkeys(changed, self._round)

    def _advance(self, absent: Mapping[int, int]) -> None:
        """Make the moves whose ways are ready, give up those whose ways have died, and drop former hops."""
        gone, unmended, ready = self._gone(absent), self._shifts.ledger.unmended, dict[int, TrunkRole]()
        for node, role in list(self._moves.items()):
            way = [role.parent, *([] if self._routes[role.parent].cluster else self._way_up(role.parent))]
            if not gone.isdisjoint(way):
                del self._moves[node]
            elif unmended.isdisjoint(way) and self._routes[node].role:
                ready[node] = role
        roles = self._roles()
        hops = {(node, role.parent) for node, role in roles.items()}
        if any((child.node, node) not in hops for node, role in roles.items() for child in role.children):
            self._recast(ready)

    def _reattach(
        self, node: int, role: TrunkRole, sound: Set[int], absent: Mapping[int, int]
    ) -> dict[int, TrunkRole]:
        shifts, roles = self._shifts, self._roles() | {node: role}
        unusable = (absent.keys() | (shifts.graph.positions.keys() - self._routes.keys())) - {node}
        return repairs.reattach(
            shifts.graph, shifts.tries, shifts.wear.outlook(), roles, node, sound & roles.keys(), unusable
        )

    def _mend_breaks(
        self,
        reports: list[Report],
        detoured: Set[int],
        skipping: Set[int],
        sound: Set[int],
        absent: Mapping[int, int],
    ) -> None:
        shifts, roles, positions = self._shifts, self._roles(), self._shifts.graph.positions
        off_trunk = {each.stray for each in reports if each.stray is not None} - sound
        strayed = off_trunk | detoured
        # Of a branch that has not been heard at all, its top is the likeliest to have no way on.
        unheard = self._aggregators.unheard(reports) & roles.keys()
        silent = {node for node in unheard if self._way_up(node)[-1] not in unheard - self._broken.keys()}
        silent.difference_update(strays.left(shifts))
        silent = {node for node in silent if not self._awaits_its_role(node)}
        if not shifts.ledger.coming:  # One that has yet to take its place is no sign of a bad link.
            start = shifts.ledger.current.start
            silent -= {node for node in shifts.ledger.owed if absent.get(node, start) <= start}
        self._broken = {
            node: self._broken.get(node, self._round) for node in (strayed | silent) & roles.keys()
        }
        # Many hops seem to break in a storm, which is when the downlink can least bear their mends.
        issued = (self._routes[node].issued for node in shifts.ledger.unmended & roles.keys() - absent.keys())
        is_free = all(each + 2 * _SETTLING_ROUNDS <= self._round for each in issued)
        wayless = off_trunk - skipping | silent
        cut, self._cut = self._cut & wayless, wayless
        for node in sorted(self._broken.keys() & positions.keys() - self._aggregators.mourned.keys()):
            lasted, role = self._round + 1 - self._broken[node], self._routes[node].role
            patience = _FADE_ROUNDS if shifts.ledger.measured else _BREAK_ROUNDS
            if node not in cut:  # Where most links take several tries, a sound hop often needs its detours.
                patience *= int(np.median(shifts.tries))
            hopeful = node in strayed or lasted <= 3 * _SETTLING_ROUNDS
            if not (role and hopeful and lasted >= patience + (node in silent)):
                continue
            if node in self._moves:
                if node in cut:
                    self._recast({node: self._moves[node]})
            elif self._is_settled(node) and (node in cut or (is_free and self._has_arrived(node))):
                if node in strayed:
                    self._blame(node, role.parent)
                self._issued[node], way = self._round, self._reattach(node, role, sound, absent)
                if way and node not in cut and way[node].parent != self._gateway:
                    self._moves[node] = way.pop(node)
                self._recast(way)

    def _guard(self, absent: Mapping[int, int], traffic: Traffic) -> None:
        shifts, routes = self._shifts, self._routes
        gone = self._gone(absent)
        lost = {node for node in gone & routes.keys() if routes[node].watches}
        lost |= {node for node in gone & routes.keys() if routes[node].role and not routes[node].detours}
        state = self._roles(), lost, traffic.calling, traffic.fading, traffic.calm
        if (state != self._guarded or self._round >= self._outdated) and 4 * len(absent) < len(routes):
            guarding = escorts.guard(shifts.graph, shifts.tries, shifts.wear.outlook(), routes, gone, traffic)
            for node, route in finish(guarding).items():
                self._issue(node, route)
            if coming := shifts.ledger.coming:
                self._guard_coming(coming.routes, gone, traffic.afresh())
            self._guarded, self._outdated = state, inf

    def _guard_coming(self, routes: dict[int, Route], gone: Set[int], traffic: Traffic) -> None:
        """A schedule may have been made before links were known to fade. Its changes are sent again."""
        shifts = self._shifts
        if traffic.fading:
            changed = finish(
                escorts.guard(shifts.graph, shifts.tries, shifts.wear.outlook(), routes, gone, traffic)
            )
            routes |= {node: replace(route, mended=route.mended + 1) for node, route in changed.items()}
            shifts.ledger.owed |= changed.keys() - {self._gateway}

    def _dead_aggregators(self, roles: dict[int, TrunkRole], absent: Mapping[int, int]) -> list[int]:
        mourned = Counter[int]()
        gone = sum(AWAY_ROUNDS <= self._round - since < _DYING_ROUNDS for since in absent.values())
        for node in roles.keys() & absent.keys():
            cluster = self._routes[node].cluster
            if cluster and len(cluster.members - absent.keys()) * _WITNESS_PART >= len(cluster.members) - 1:
                mourned[node] = self._aggregators.mourned[node] + 1
            else:  # Its members may only have had a bad round.
                mourned[node] = self._aggregators.mourned[node] // 2
        self._aggregators.mourned = +mourned
        patience = _MOURNING_ROUNDS if gone * _DYING_PART > len(self._routes) else _PATIENT_ROUNDS
        return sorted(node for node in mourned if mourned[node] >= patience and self._is_settled(node))

    def _replace(self, dead: int, sound: Set[int], absent: Mapping[int, int]) -> None:
        """Its cluster keeps its number and its members, and one of them becomes its aggregator."""
        shifts, routes, role = self._shifts, self._routes, self._routes[dead].role
        assert role
        self._issued[dead] = self._round
        succession = heirs.ClusterRepair(shifts.graph, shifts.tries, routes, dead, absent)
        for heir in succession.heirs():
            relay = routes[heir].role
            way = {heir: relay} if relay else self._reattach(heir, role._replace(parent=dead), sound, absent)
            if way:
                for node, route in succession.ways_to(heir).items():
                    self._issue(node, route)
                shifts.ledger.heirs.add(heir)
                self._recast(way)
                return
