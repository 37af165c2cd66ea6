"""Whom a gateway serves: its own sensors under the revision in force, those of its adopted meshes, and its
foreign sensors.
"""

from collections.abc import Iterable, Mapping, Set
from contextlib import suppress
from functools import partial
from typing import Final

import numpy as np
from msgspec.structs import replace

from oddspan.errors import DecodeError
from oddspan.mesh.config.layouts import MeshLayout, homes_of
from oddspan.mesh.downlink import LATEST_ROUNDS
from oddspan.mesh.gateway import handover
from oddspan.mesh.gateway.absences import AbsenceTracker
from oddspan.mesh.gateway.adopted_meshes import AdoptedMeshes
from oddspan.mesh.gateway.borders import Borders
from oddspan.mesh.gateway.deposits import Depositor
from oddspan.mesh.gateway.foreign_sensors import ForeignSensors, leavers
from oddspan.mesh.gateway.shifts import LEAD_ROUNDS, GatewayFlash, Schedule, Shifts
from oddspan.mesh.gateway.stalls import GraftWatch
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.routes import NO_SCHEDULE, UNDECIDED
from oddspan.mesh.surveys import Surveys
from oddspan.protocol.wire import Custody, Mandate

_UNINFORMED_ROUNDS: Final = 2
_RUSHED_ROUNDS: Final = 7
"""For so long a graft's mends go along the old trunk. If that has failed, it may be broken."""
_ROUSING_ROUNDS: Final = 40
"""Or for so long, while most of an adopted mesh is missing. It may be at rest, and must then be woken."""
_AWAKE_ROUNDS: Final = 2
_PATIENT_ROUNDS: Final = 240
"""For so long a deputy keeps the schedules that it has found, unless they fail. Most gateways are back by
then, and can take their own schedules back far more easily than half of a joint one."""
_GONE_ROUNDS: Final = 3
_GONE_PART: Final = 4
"""A graft avoids sensors that have been missing for so long, but not those with which one in so many is."""


def _on_a_trunk(shifts: Shifts, absent: Mapping[int, int]) -> frozenset[int]:
    """While many are missing, relays that have sent no receipts are unlikely to have their roles."""
    routes, many = shifts.ledger.current.routes, len(absent) * _GONE_PART >= shifts.graph.size
    unsure = shifts.ledger.unmended if many and shifts.ledger.adopted_meshes else ()
    return frozenset(node for node, own in routes.items() if own.role and (own.cluster or node not in unsure))


class ServedSensors:
    def __init__(self, surveys: Surveys, layout: MeshLayout, row: int, ledger: GatewayFlash) -> None:
        self._surveys, self._layout, self._row = surveys, layout, row
        self._adopted_meshes, self._depositor = (
            AdoptedMeshes(ledger.adopted_meshes, ledger.since),
            Depositor(row),
        )
        self._informed = -1
        self._grafted = self._dated = 0
        """The round of its last graft, and that from which a graft that was made ahead serves."""
        self._graft_due, self._rushed_until, self._waiting = False, 0, frozenset[int]()
        self._stalls, self.shunned = GraftWatch(), set[int]()
        """A graft goes round these sensors, as it has stalled at them."""
        self._unturned = 0
        """How many nodes of the trunk were missing in the last round, and lacked their mends."""
        self._waiting_next = self._waiting
        """Those that a parcel finds on a trunk once a graft's date has come."""
        self._strayed: Set[int] = frozenset()
        self._recalling = range(0)
        """The sensors to which a deputy without its deposit may have sent routes, and when those may show."""
        self._wants: dict[int, frozenset[int]] = {}
        """By their former meshes, the sensors that a revision has given it, until it has asked for those."""
        self._survey(ledger, ledger.adopted_meshes)
        if self.shifts.resurveyed:
            self._note_newcomers()

    def _survey(self, ledger: GatewayFlash, adopted_meshes: tuple[int, ...]) -> None:
        site = self._layout.site
        ledger.adopted_meshes = tuple(
            each for each in adopted_meshes if site.in_use([site.sensors + each])[0]
        )
        graph, ledger.foreign_sensors = self._graph(ledger.adopted_meshes, ledger.foreign_sensors)
        self.foreign_sensors = ForeignSensors(site)
        self.shifts, self.homes = Shifts(graph, ledger), site.home_of(graph.nodes[:-1])
        sensors = graph.nodes[:-1]
        self._meshes = {
            row: frozenset(sensors[self.homes == row].tolist()) for row in (self._row, *ledger.adopted_meshes)
        }
        self.own = self._meshes[self._row]
        self.borders = Borders(site, graph, partial(self._surveys.graph, self._layout))

    def _graph(self, adopted_meshes: tuple[int, ...], foreign_sensors: Set[int]) -> tuple[Graph, set[int]]:
        """With those of the foreign sensors that are still other meshes' sensors, and that it can reach."""
        site = self._layout.site
        sensors = np.array(sorted(foreign_sensors), np.int64)
        foreign = sensors[~np.isin(homes_of(site, sensors), [-1, self._row, *adopted_meshes])].tolist()
        graph = self._surveys.with_others(self._layout, self._row, adopted_meshes, foreign)
        return graph, graph.positions.keys() & foreign

    def _note_newcomers(self) -> None:
        if earlier := self._layout.earlier:
            sensors = self.shifts.graph.nodes[:-1]
            homes = homes_of(earlier, sensors)
            rows = set(np.unique(homes).tolist()) - {-1}
            rows -= {self._row} if self.shifts.ledger.current.name != NO_SCHEDULE else set()
            self._wants |= {row: frozenset(sensors[homes == row].tolist()) for row in rows}
        self._graft_due = True

    def follow(self, layout: MeshLayout) -> bool:
        """Returns whether it is a new survey."""
        if layout is self._layout:
            return False
        self._layout = layout
        self._survey(self.shifts.save(), self.shifts.ledger.adopted_meshes)
        self._note_newcomers()
        return True

    @property
    def leaving(self) -> frozenset[int]:
        """The sensors that their own gateway is taking back. Routes from here would undo that."""
        return self._sensors_of(self._adopted_meshes.parting)

    @property
    def warded(self) -> frozenset[int]:
        return self._sensors_of(self.shifts.ledger.adopted_meshes)

    def _sensors_of(self, rows: Iterable[int]) -> frozenset[int]:
        return frozenset[int]().union(*(self._meshes.get(row, ()) for row in rows))

    def _is_alone(self, number: int) -> bool:
        """Whether no other gateway can be at work on its sensors."""
        return self.is_informed(number) and not self._adopted_meshes.parting

    def is_informed(self, number: int) -> bool:
        """Whether it would know if it had a deputy."""
        return number < self._informed + _UNINFORMED_ROUNDS or self._layout.site.gateways == 1

    def may_mend(self, number: int) -> bool:
        """A graft that is on its way would look like so many breaks."""
        settled = number >= self.shifts.ledger.since + LEAD_ROUNDS or not self.shifts.ledger.since
        return self._is_alone(number) and settled and number >= self._dated and not self.waiting(number)

    def may_plan(self, number: int) -> bool:
        return self._is_alone(number) and (
            self.shifts.resurveyed or not self._adopted_meshes.on_trial(number)
        )

    def polite(self, number: int) -> frozenset[int]:
        """The sensors that may refuse their mends."""
        return self._sensors_of(self._adopted_meshes.polite(max(number, self._dated)))

    def waiting(self, number: int) -> frozenset[int]:
        """While a graft is on its way, the sensors that were on a trunk, and so await calls."""
        if number >= self._rushed_until or not self.shifts.ledger.unmended:
            self._waiting = self._waiting_next = frozenset()
        return self._waiting if number + 1 < self._dated else self._waiting_next

    def unturned(self, absent: Mapping[int, int]) -> set[int]:
        """The nodes of the trunk that are missing, and lack their mends."""
        ledger = self.shifts.ledger
        return {node for node in ledger.unmended & absent.keys() if ledger.current.routes[node].role}

    def delays_its_final_call(self, number: int) -> bool:
        """A trunk listens until then, and so takes a graft: this gateway's, or a returning one's."""
        return bool(self.waiting(number) or self._adopted_meshes.parting)

    def is_rousing(self, number: int) -> bool:
        """Whether a graft has had its time, so that whoever does not take it may have lost the clock."""
        return bool(self.shifts.ledger.adopted_meshes) and number >= self._grafted + _AWAKE_ROUNDS

    def note_blocked(self, node: int, silent: list[int]) -> None:
        self.shifts.penalties.note_blocked(node, silent)
        self._stalls.blocked.update(silent)

    def _finds_a_stall(self, number: int, heard: Set[int]) -> bool:
        """Not until the last graft has served. Two mends of one date would also have the same receipt."""
        shifts, ledger, age = self.shifts, self.shifts.ledger, number - self._grafted
        grafting = ledger.adopted_meshes and self.waiting(number) and age < _ROUSING_ROUNDS
        if not (grafting and self._is_alone(number) and self._dated < number):
            return False
        hops = self._stalls.find(ledger.current.routes, heard, age < _RUSHED_ROUNDS)
        for child, parent in hops:
            self.shunned.add(child)
            handover.spell_out(ledger, child)
            shifts.estimates.note_cut(shifts.graph.edges_to(parent, [child]))
            shifts.tries = shifts.estimates.tries()
        return bool(hops)

    def custody(self, number: int) -> Custody:
        retried = set(self._adopted_meshes.served(number)).difference(self.shifts.ledger.adopted_meshes)
        return self._depositor.custody(retried | self._wants.keys())

    def deposit(self, number: int, absent: Mapping[int, int]) -> None:
        if not (self._wants or self._adopted_meshes.parting):
            gone, gateways = self._gone(number, absent), self._layout.site.gateways
            self._depositor.prepare(self.shifts, gone, self._adopted_meshes.unheard(), number, gateways)

    def _gone(self, number: int, absent: Mapping[int, int]) -> dict[int, int]:
        gone = {node: since for node, since in absent.items() if number - since >= _GONE_ROUNDS}
        crowd = sorted(gone.values())[(self.shifts.graph.size - 1) // _GONE_PART :]
        return {node: since for node, since in gone.items() if not crowd or since < crowd[0]}

    def turn(self, number: int, absent: Mapping[int, int], traffic: Traffic) -> bool:
        """Call this as a round begins. Returns whether other routes serve from now on.

        A schedule that was announced before a handover starts all the same, and then needs a graft too.
        A deputy makes that a few rounds ahead.
        """
        shifts, ledger = self.shifts, self.shifts.ledger
        before, unmended, heirs = ledger.current, ledger.unmended, ledger.heirs
        turned = shifts.turn(number)
        ledger.adopted = [each for each in ledger.adopted if each.routes or each.start > number]
        if not (self._imminent(number) or (turned and shifts.resurveyed)):
            return turned
        routes = {node: new for node, new in ledger.current.routes.items() if new != before.routes.get(node)}
        ledger.current.routes = before.routes | routes
        ledger.unmended, ledger.heirs = unmended - routes.keys(), heirs - routes.keys()
        self._graft(number, absent, traffic, before.graph == shifts.graph.fingerprint())
        return True

    def _imminent(self, number: int) -> list[Schedule]:
        """The next schedules to need a graft, if it is time for that. A sensor holds one dated mend."""
        ledger, gateway = self.shifts.ledger, self.shifts.graph.addresses[-1]
        waiting = [each for each in ledger.adopted if each.routes]
        if ledger.adopted_meshes and (own := ledger.coming) and own.graph != self.shifts.graph.fingerprint():
            waiting += [own] * (ledger.current.routes[gateway].schedule != own.name)
        first = max(number, min((each.start for each in waiting), default=number))
        due = self._dated <= number and first <= number + LEAD_ROUNDS
        return [each for each in waiting if each.start <= first and due]

    def review(
        self, number: int, mandate: Mandate, heard: Set[int], absent: Mapping[int, int], traffic: Traffic
    ) -> dict[int, int] | None:
        """After each verdict. If it has grafted, it returns since when each missing sensor has been."""
        self._informed, ledger = number, self.shifts.ledger
        if mandate.lacking:
            self._depositor.forget()
        answered = {row: count for row, sensors in self._meshes.items() if (count := len(heard & sensors))}
        self._adopted_meshes.review(number, mandate.adopted_meshes, ledger.adopted_meshes, answered)
        lacks = (2 * len(heard & self._meshes[row]) < len(self._meshes[row]) for row in ledger.adopted_meshes)
        unturned = len(self.unturned(absent))
        advances, self._unturned = 0 < unturned < self._unturned, unturned
        if (advances and ledger.adopted_meshes) or (any(lacks) and number < self._grafted + _ROUSING_ROUNDS):
            self._rushed_until = max(self._rushed_until, number + _RUSHED_ROUNDS)
        if number in self._recalling:
            handover.recall(ledger, absent.keys() & self._strayed, number)
        adopted_meshes, surveyed = self._adopted_meshes.served(number), not self.shifts.resurveyed
        deposits = {
            row: each
            for row, each in mandate.deposits.items()
            if row in self._wants
            or (row in (self._row, *adopted_meshes) and each.gateway != self._row)
            or (row in adopted_meshes and row not in ledger.adopted_meshes)
        }
        own, coming = deposits.get(self._row), ledger.coming
        if own and coming and coming.start != UNDECIDED and handover.is_ahead(own, coming):
            self._dated = max(self._dated, coming.start)
            del deposits[self._row]  # The stations go on offering it.
        if not (deposits or self._graft_due or adopted_meshes != ledger.adopted_meshes):
            if not self._finds_a_stall(number, heard):
                return None
            began = self._grafted
            self._graft(number, absent, traffic, surveyed)
            self._grafted = began
            return dict(absent)
        self.shunned = set()
        self._survey(self.shifts.save(), adopted_meshes)
        self.shifts.save()
        missing = dict(absent)
        for row, deposit in sorted(deposits.items()):
            sensors = self._meshes.get(row, frozenset()) | self._wants.get(row, frozenset())
            with suppress(DecodeError):
                missing |= handover.adopt(ledger, deposit, row, sensors, number)
                if row == self._row:
                    self._strayed = handover.unknown_to(deposit, sensors)
                    self._recalling = range(number + _AWAKE_ROUNDS, number + LATEST_ROUNDS)
            ledger.since = number
        self.shifts, self._wants, self._graft_due = Shifts(self.shifts.graph, ledger), {}, False
        missing = {node: since for node, since in missing.items() if node in self.shifts.graph.positions}
        self._graft(number, missing, traffic, surveyed)
        return self._gone(number, missing)

    def review_foreign_sensors(
        self, number: int, newcomers: Set[int], absences: AbsenceTracker, traffic: Traffic
    ) -> bool:
        """After each verdict. Returns whether it serves other sensors from now on."""
        shifts, ledger = self.shifts, self.shifts.ledger
        elsewhere = {
            node: since for node, since in absences.elsewhere.items() if node in ledger.foreign_sensors
        }
        foreign_sensors = ledger.foreign_sensors.union(newcomers) - leavers(number, elsewhere)
        if (
            foreign_sensors == ledger.foreign_sensors
            or not self.may_mend(number)
            or shifts.notice
            or shifts.undeposited
        ):
            return False
        if self._graph(ledger.adopted_meshes, foreign_sensors)[1] == ledger.foreign_sensors:
            return False
        ledger.foreign_sensors, surveyed = foreign_sensors, not shifts.resurveyed
        self._survey(shifts.save(), ledger.adopted_meshes)
        self._graft(number, absences.since, traffic, surveyed)
        return True

    def _graft(self, number: int, absent: Mapping[int, int], traffic: Traffic, surveyed: bool) -> None:
        """Unless a revision has changed the survey, routes that serve all its sensors need no successor."""
        shifts, site = self.shifts, self._layout.site
        gateways = site.addresses(site.sensors + np.arange(site.gateways)).tolist()
        routes = shifts.ledger.current.routes
        self._grafted, self._waiting = number, _on_a_trunk(shifts, absent)
        self._rushed_until, self._stalls = number + _RUSHED_ROUNDS, GraftWatch()
        ledger, gateway = shifts.ledger, shifts.graph.addresses[-1]
        held, imminent = routes[gateway], self._imminent(number)
        for each in imminent:
            ledger.unmended -= each.routes.keys()
            ledger.heirs -= each.routes.keys()
            routes |= each.routes
        self._waiting_next = _on_a_trunk(shifts, absent)
        self._dated = max(self._dated, number, *(each.start for each in imminent))
        gone = self._gone(number, absent)
        handover.regraft(shifts, gateways, gone, self.shunned, traffic, number, self._dated)
        routes = ledger.current.routes
        for each in imminent:
            own = each.routes.keys() & routes.keys() if each is ledger.coming else ()
            each.routes = {
                node: routes[node] if routes[node].schedule == each.name else each.routes[node]
                for node in sorted(own)
            }
            if own:  # Its own route cannot be dated.
                routes[gateway] = replace(held, schedule=each.name)
        shifts.not_before = number + _PATIENT_ROUNDS * bool(shifts.ledger.adopted_meshes)
        current = shifts.ledger.current
        whole = surveyed and handover.is_whole(current, shifts.graph.positions.keys())
        current.graph = shifts.graph.fingerprint() if whole else -1
