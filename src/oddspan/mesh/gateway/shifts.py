"""A gateway's schedules: when to make the next, and who has yet to get it.

A schedule is sent while the last still serves. Once nearly every sensor has sent a receipt, the gateway
announces its start. A sensor that lacks it then finds no parent and uses the fallback, which costs bytes
and no readings, until its route arrives.
"""

from collections import deque
from collections.abc import Container, Generator, Iterable, Mapping, Set
from typing import Final

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace
from numpy.typing import NDArray

from oddspan.mesh import census
from oddspan.mesh.config.versions import MeshConfig
from oddspan.mesh.gateway.cuts import Cuts
from oddspan.mesh.gateway.dropouts import Dropouts
from oddspan.mesh.gateway.logbook import Logbook
from oddspan.mesh.gateway.median_collector import MedianLedger
from oddspan.mesh.gateway.penalties import BLOCKED_HOPS, Penalties
from oddspan.mesh.notes import SeatTrouble, receipt_for
from oddspan.mesh.planner import fallback, schedule
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.graph import Floats, Graph, Ints
from oddspan.mesh.planner.schedule import PlannerInputs, ScheduleDraft
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import SHIFT_ROUNDS, Wear
from oddspan.mesh.routes import (
    NO_SCHEDULE,
    UNDECIDED,
    Fallback,
    Route,
    ScheduleId,
    ScheduleNotice,
    TrunkRole,
    author,
    notice_of,
    row_of,
)
from oddspan.mesh.timetable import CENSUS_ROUNDS, RECOUNT_PERIOD

_PLANNING_STEPS: Final = 24
"""In one round: about half a second, for 6,000 sensors."""
UPDATES_A_ROUND: Final = 350
"""What the downlink can be relied on to deliver. A schedule is made so long before it is due."""
_LEAST_SHIFT_ROUNDS: Final = 120
"""However hard it works the worst off. In bad weather the next schedule would do the same."""
_TAIL_ROUNDS: Final = 8
"""More for the last few, which are sent twice."""
_NOTICE_ROUNDS: Final = 12
"""From the decision to the start. The notice goes down a cluster by one level in each."""
_DEPOSIT_ROUNDS: Final = 2
"""Of those, so many may pass without a word from the stations."""
LEAD_ROUNDS: Final = 4
"""The graft of an announced schedule is made so far ahead of its start."""
_COUNTED_PART: Final = 4
"""A first schedule needs the census of one sensor in so many."""
_WITNESS_PART: Final = 4
"""The reports of one sensor in so many show on which schedule the mesh is."""
_ORDER_ROUNDS: Final = 24
"""A census is ordered so long ahead, and more in a large mesh. The orders must first find their ways."""
_BEARABLE_PART: Final = 3
"""A schedule starts once those that lack it would cut off one sensor for every so many that now do badly."""
_OVERDUE_PART: Final = 6000
"""And one more sensor in so many for each round that it is overdue."""
_HOSTING_ROUNDS: Final = 40
"""For so long a schedule waits for guests to leave. Two gateways may be waiting for each other."""
AWAY_ROUNDS: Final = 8
"""No schedule waits for a sensor that has been missing for so long."""
_DEAD_ROUNDS: Final = 12
"""A sensor that has been missing for so long gets no seat, unless it may only be cut off."""
_SPARE_SEATS: Final = 32
"""So many of those keep theirs all the same, the latest heard first, as they may only have poor links.
Every report names each empty seat, so seats for all the dead would drain the trunk."""
_DYING_PART: Final = 100
"""If one sensor in so many has lately gone, more are likely to."""
_FLAKY_LAPSES: Final = 6
_LAPSE_MEMORY: Final = 0.99
"""A sensor that has gone missing alone so often in about 100 rounds is given no work for others, and no
schedule waits for it."""
_STRAINED_PART: Final = 50
_STRAINED_ROUNDS: Final = 30
"""A shift ends early once one sensor in so many has been without its seat or its trunk for so long.
Most links that fail are back sooner."""
_BROKEN_PART: Final = 10
_FEW_STRAINED: Final = 2
"""With one in so many, and those few, it measures first. New routes would else meet more dead links."""
_FADING_STRAINED_PART: Final = 4
"""Where links fade, many always are, and no schedule would cure that."""


class Schedule(Struct, array_like=True):
    name: ScheduleId
    start: int
    routes: dict[int, Route]
    load_uc: dict[int, float]
    graph: int
    """The fingerprint of that for which it was made."""

    @staticmethod
    def of(
        draft: ScheduleDraft,
        graph: Graph,
        config: MeshConfig,
        name: ScheduleId,
        start: int,
        uncounted: Container[int] = (),
    ) -> "Schedule":
        routes = {}
        for node, route in draft.routes.items():
            cluster = route.cluster and route.cluster._replace(marks=config.marks(route.cluster.members))
            routes[node] = replace(
                route, schedule=name, start=start, cluster=cluster, wants_census=node in uncounted
            )
        load_uc = dict(zip(graph.addresses, draft.load_uc.round().tolist(), strict=True))
        return Schedule(name, start, routes, load_uc, graph.fingerprint())

    @staticmethod
    def none(gateway: int) -> "Schedule":
        """That of a gateway which is installed in a running mesh."""
        return Schedule(NO_SCHEDULE, 0, {gateway: Route(role=TrunkRole(gateway, 0, 0, 0, ()))}, {}, -1)

    def harm(self, lacking: Iterable[int]) -> int:
        """How many sensors would have no usual way, if these lacked their routes."""
        cut_off, children = set[int](), dict[int, list[int]]()
        for node, route in self.routes.items():
            if above := route.seat or route.role:
                children.setdefault(above.parent, []).append(node)
        pending = list(lacking)
        while pending:
            cut_off.add(node := pending.pop())
            pending += children.pop(node, ())
        return len(cut_off)


class GatewayFlash(Struct, array_like=True):
    """A gateway's flash."""

    current: Schedule
    fallbacks: dict[int, Fallback]
    coming: Schedule | None = None
    owed: set[int] = set()
    """The sensors that have sent no receipt for the latest schedule."""
    owed_fallback: set[int] = set()
    owed_links: set[int] = set()
    """Those that count the probes of an earlier survey's neighbours."""
    measured: bool = False
    """Whether a schedule has been made since the first census."""
    estimates: bytes = b""
    wear: bytes = b""
    """These two are by addresses, so that they outlast a new survey."""
    ranked: set[int] = set()
    """The displaced sensors whose receipts have shown that they hold their ranks."""
    strays: dict[int, int] = {}
    """Each with how often it has been sent its route."""
    unmended: set[int] = set()
    """The sensors that have sent no receipt for a mend of the current schedule."""
    heirs: set[int] = set()
    """Those that a mend has made aggregators."""
    unplanned: set[int] = set()
    """The aggregators of an announced schedule that have sent no receipt for the standing plan."""
    census: int = 0
    """The first round of the one that it has ordered, if it lacked the reports of the first."""
    unordered: set[int] = set()
    """The sensors that have sent no receipt for that order, and so may send no probes."""
    recast: dict[int, int] = {}
    """The sensors whose mends of these rounds change only their roles."""
    adopted_meshes: tuple[int, ...] = ()
    since: int = 0
    """As in a Deposit."""
    adopted: list[Schedule] = []
    """Those that other gateways had announced for sensors which it has taken over."""
    spent: bytes = b""
    """From each battery, by address."""
    logbook: Logbook = field(default_factory=Logbook)
    foreign_sensors: set[int] = set()
    medians: MedianLedger | None = None
    life: int = 0
    """As in `author`. It is given one at each boot."""
    numbered: tuple[int, int] = (-1, 0)
    """The last round after which it has named clusters, and how many numbers those have used."""


def _record(shape: tuple[int, ...]) -> np.dtype[np.void]:
    return np.dtype([("key", "<i8"), ("row", "<f4", shape)])


def records_in(dumped: bytes, shape: tuple[int, ...]) -> NDArray[np.void]:
    """Each has a `key`, and a `row` of that shape."""
    return np.frombuffer(dumped, _record(shape))


def _dump(keys: Ints, rows: Floats) -> bytes:
    records = np.empty(len(keys), _record(rows.shape[1:]))
    records["key"], records["row"] = keys, rows
    return records.tobytes()


def _load(dumped: bytes, keys: Ints, rows: Floats) -> None:
    """Into those of the rows whose keys it has."""
    records = records_in(dumped, rows.shape[1:])
    _, now, then = np.intersect1d(keys, records["key"], return_indices=True)
    rows[now] = records["row"][then]


def _may_be_cut_off(graph: Graph, missing: NDArray[np.bool_], tries: Floats) -> NDArray[np.bool_]:
    """By position: whether it lies in a missing region, or on its rim.

    Nothing shows whether those are dead, and a schedule that took them to be would keep them missing. Any
    other has links to sensors that are heard, so it can come back through those, and nobody needs it.
    """
    lost, sound = (np.bincount(graph.tails, each / tries, graph.size) for each in (missing[graph.heads], 1))
    region = missing & (2 * lost > sound)
    return region | (np.bincount(graph.tails, region[graph.heads], graph.size) > 0)


class Shifts:
    def __init__(self, graph: Graph, ledger: GatewayFlash) -> None:
        self.graph, self.ledger = graph, ledger
        self.estimates, self.wear = Estimates(graph), Wear(graph)
        _load(ledger.estimates, graph.keys, self.estimates.counts.T)
        _load(ledger.wear, graph.nodes, self.wear.mean_uc)
        _load(ledger.spent, graph.nodes, self.wear.spent_uc)
        self._fingerprint = graph.fingerprint()
        if self.latest.graph != self._fingerprint and self.latest.start == UNDECIDED:
            ledger.coming, ledger.owed = None, set()
        ledger.owed &= graph.positions.keys()
        ledger.unmended &= graph.positions.keys()
        ledger.unordered &= graph.positions.keys()
        self.displaced = frozenset(graph.nodes[graph.ranks != graph.depths].tolist())
        """A revision has left these much nearer to a gateway than they were installed, or much further."""
        ledger.strays = {node: each for node, each in ledger.strays.items() if node in graph.positions}
        ledger.ranked = self._with_their_ranks(ledger.ranked)
        self.tries = self.estimates.tries()
        self._planning: Generator[None, None, ScheduleDraft] | None = None
        self.undeposited = False
        """A start is announced once the stations have finished a round more, and so can tell a deputy."""
        self._unseen: GatewayFlash | None = None
        """As it was before a start for which the gateway was off, until reports show what the mesh did."""
        self.not_before = 0
        """Until this round only strain ends a shift."""
        self._wary = False
        """Its latest schedule guards against fades or deaths. That is dear, so it ends with them."""
        self._strained_rounds, self._lapses = 0, np.zeros(graph.size)
        self._dropouts, self.penalties = Dropouts(graph), Penalties(graph)
        self.cuts = Cuts(graph)
        self.wayless: set[int] = set()
        """The sensors whose ways in the fallback were all poor when it last planned."""
        self._given_up: set[int] = set()
        self._avoided: set[int] = set()
        """The sensors that were missing when it last planned, and its own edges that were dead."""
        self._ailing = deque[int](maxlen=AWAY_ROUNDS)
        """How many sensors did badly in each of the last rounds."""
        self._load_uc = self._current_load()
        self._rested_uc = self.wear.mean_uc.copy()
        """As the shift began."""
        self._lead = graph.size // UPDATES_A_ROUND + _NOTICE_ROUNDS + _TAIL_ROUNDS

    @property
    def author(self) -> int:
        return author(self.graph.row, self.ledger.life)

    @property
    def latest(self) -> Schedule:
        return self.ledger.coming or self.ledger.current

    @property
    def notice(self) -> ScheduleNotice | None:
        """Of its own coming schedule, or else of one whose gateway may have died before it told anyone."""
        schedules = (None if self.undeposited else self.ledger.coming, *self.ledger.adopted)
        return next(filter(None, (notice_of(each.name, each.start) for each in schedules if each)), None)

    @property
    def resurveyed(self) -> bool:
        """Whether the schedule in force was made for an earlier survey."""
        return self.ledger.current.graph != self._fingerprint

    def dormant(self, missing: Mapping[int, int]) -> set[int]:
        """Those that were missing when the current schedule was made, and have yet to take their places."""
        ledger = self.ledger
        return {node for node in missing.keys() & ledger.owed if missing[node] <= ledger.current.name[1]}

    def adrift(self) -> set[int]:
        """Those that have reported seats which mostly fail, and all below them in their clusters."""
        graph, routes = self.graph, self.ledger.current.routes
        failing = self.estimates.failing()
        links = {
            *zip(*(graph.nodes[ends[failing]].tolist() for ends in (graph.tails, graph.heads)), strict=True)
        }
        seats = {node: route.seat.parent for node, route in routes.items() if route.seat}
        found = {node for node, _ in seats.items() & links}
        while below := {node for node, parent in seats.items() if parent in found} - found:
            found |= below
        return found

    def has_lost(self, schedule: ScheduleId) -> bool:
        """Whether this gateway made that schedule after the flash from which it has booted."""
        later = row_of(schedule) == self.graph.row and schedule[1] > self.latest.name[1]
        return later and all(route.schedule != schedule for route in self.ledger.current.routes.values())

    def save(self) -> GatewayFlash:
        ledger = self.ledger
        ledger.estimates = _dump(self.graph.keys, self.estimates.counts.T)
        ledger.wear = _dump(self.graph.nodes, self.wear.mean_uc)
        ledger.spent = _dump(self.graph.nodes, self.wear.spent_uc)
        return ledger

    def turn(self, number: int) -> bool:
        """Call this as a round begins. Returns whether a new schedule serves from now on."""
        ledger = self.ledger
        self.wear.serve(self._load_uc, 1)
        serving = ledger.coming if ledger.coming and ledger.coming.start <= number else ledger.current
        if not number % RECOUNT_PERIOD and any(route.recount for route in serving.routes.values()):
            ledger.census = max(ledger.census, number)
        if serving is ledger.current:
            return False
        self._unseen = replace(ledger, owed={*ledger.owed}) if serving.start < number else None
        ledger.current, ledger.coming, self._strained_rounds = serving, None, 0
        ledger.unmended, ledger.heirs, ledger.unplanned = set(), set(), set()
        self._dropouts.forget()
        self._load_uc, self._rested_uc = self._current_load(), self.wear.mean_uc.copy()
        return True

    def review_start(self, number: int, may_announce: bool) -> None:
        """A start that the stations may not have heard of is given up. A deputy would lose the mesh to it."""
        coming = self.ledger.coming
        if may_announce or not coming:
            self.undeposited = False
        elif self.undeposited and number >= coming.start - _NOTICE_ROUNDS + _DEPOSIT_ROUNDS:
            coming.start, self.undeposited, self.ledger.unplanned = UNDECIDED, False, set()

    def turn_back(self, counted: Mapping[ScheduleId, int]) -> bool:
        """`counted` are the sensors in this round's reports. Returns whether the last schedule is back.

        A gateway that was off at a start may never have announced it. It then sets another. Were it to send
        the start to the sensors one by one, each would leave a working tree for one that does not exist.
        """
        ledger, before = self.ledger, self._unseen
        if not before or max(counted.values(), default=0) * _WITNESS_PART < self.graph.size:
            return False
        self._unseen, most = None, max(counted, key=counted.__getitem__)
        if ledger.current is not before.coming or ledger.coming or most != before.current.name:
            return False
        ledger.current, ledger.coming = before.current, replace(ledger.current, start=UNDECIDED)
        ledger.unmended, ledger.heirs, ledger.owed = before.unmended, before.heirs, before.owed
        self._load_uc = self._current_load()
        return True

    def _current_load(self) -> Floats:
        return np.array([self.ledger.current.load_uc.get(node, 0) for node in self.graph.addresses])

    def note_census(self, sensor: int, body: bytes) -> None:
        if (at := self.graph.positions.get(sensor)) is None:
            return
        if counts := census.read_report(body, neighbours := self.graph.neighbours(at)):
            heard = (node for node, grade in zip(neighbours, counts[1], strict=True) if grade < census.DEAD)
            self.ledger.unordered.difference_update([sensor], heard)
            self.estimates.note_census(at, *counts)
        else:
            self.ledger.owed_links.add(sensor)

    def note_trouble(self, sensor: int, trouble: SeatTrouble) -> None:
        current, positions = self.ledger.current, self.graph.positions
        if trouble.schedule == self.latest.name != current.name:
            return  # It was a stray, and its parent has yet to begin.
        if self.has_lost(trouble.schedule):
            return  # An older route would only cut it off from its neighbours.
        is_current = trouble.schedule == (route := current.routes.get(sensor, Route())).schedule
        # A parent that it does not hear cannot tell it of a start. Until there is one, it is owed no more.
        if (self.ledger.coming or not is_current) and self.latest.start != UNDECIDED:
            self.ledger.owed.update({sensor} & self.latest.routes.keys() & positions.keys())
        if is_current and route.seat and {sensor, route.seat.parent} <= positions.keys():
            failing = trouble.failures / max(1, trouble.rounds)
            self.estimates.note_trouble(positions[sensor], positions[route.seat.parent], failing)

    def note_report(self, schedule: ScheduleId, aggregators: Set[int], sensors: Set[int]) -> None:
        """Whole clusters can miss a start. Their old seats go on working, so only their labels show it."""
        ledger, current = self.ledger, self.ledger.current
        is_own = row_of(schedule) == self.graph.row
        is_former = is_own and schedule[1] <= current.name[1] and schedule != current.name
        if is_former and not ledger.coming and not aggregators <= ledger.owed:
            known = (sensors | aggregators) & current.routes.keys() & self.graph.positions.keys()
            ledger.owed |= {node for node in known if current.routes[node].schedule == current.name}

    def note_answers(self, helper: int, sensors: list[int], number: int) -> None:
        self.cuts.note_answers(edges := self.graph.edges_to(helper, sensors), number)
        self.estimates.note_sound(edges)

    def doubt_routes(self, sensors: Set[int]) -> None:
        """They may hold routes that no gateway knows any more, so theirs are sent again."""
        self.ledger.owed |= sensors & self.latest.routes.keys()
        self.ledger.owed_fallback |= sensors & self.ledger.fallbacks.keys()

    def note_meter(self, sensor: int, mean_uc: float, number: int) -> None:
        if (at := self.graph.positions.get(sensor)) is not None:
            self.wear.note_meter(at, mean_uc, number)

    def note_charge(self, sensor: int, spent_uc: int) -> None:
        if (at := self.graph.positions.get(sensor)) is not None:
            self.wear.spent_uc[at] = spent_uc

    def work(
        self,
        number: int,
        missing: dict[int, int],
        strained: int,
        traffic: Traffic,
        config: MeshConfig,
        remarked: int = 0,
        guests: int = 0,
    ) -> None:
        """Call this once in each round, after the verdict. `missing` says since when each sensor has been.

        `remarked` sensors have other versions than their clusters list, which makes the labels long. `guests`
        are another gateway's, and need the present schedule until they have that one's.
        """
        ledger, size = self.ledger, self.graph.size
        part = _FADING_STRAINED_PART if traffic.fading else _STRAINED_PART
        too_many = strained * part > size
        # A child whose link to it is dead keeps taking it for absent, and going to rest.
        too_many |= not (traffic.fading or self._avoided.issuperset(self.estimates.dead))
        too_many |= remarked * _STRAINED_PART > size
        too_many |= self._wary and traffic.calm and not self._is_dying(number, missing)
        lapsed = np.zeros(size, bool)
        lapsed[[self.graph.positions[node] for node, since in missing.items() if since == number]] = True
        if ledger.current.name[1] >= 0:  # On the installer's links, a lapse says nothing of the sensor.
            self._lapses = _LAPSE_MEMORY * self._lapses + (lapsed & ~self.graph.in_region(lapsed))
        self._ailing.append(min(size, strained + len(missing)))
        # With most sensors missing a schedule could only do harm, unless they lack one for their survey.
        resurveyed, most_heard = self.resurveyed, 2 * len(missing) < size
        # A round that has lost the strained ones is no sign of relief.
        lost = sum(number - since < AWAY_ROUNDS for since in missing.values())
        if too_many or (most_heard and (strained + lost) * part <= size):
            self._strained_rounds = self._strained_rounds + 1 if too_many else 0
        is_measured = ledger.current.name[1] >= 0
        self.wear.is_calm = is_measured and not traffic.fading and (strained + lost) * part <= size
        if not ledger.coming and self._leaves_many_out(missing):
            self._strained_rounds = _STRAINED_ROUNDS
        if self._finds_a_cut(number, missing) or (most_heard and self._is_overtaken(number, missing)):
            ledger.coming, ledger.owed = None, set()
            self._planning = self._plan(number, missing, traffic)
        self._dropouts.close_round(missing)
        bypassed = ledger.census < self.cuts.found < ledger.current.start
        if most_heard and (bypassed or (self._is_due(number) and self._lacks_a_census)):
            self._order_census(number)
        elif traffic.fading:  # A census would only measure the weather.
            self._dropouts.forget()
        elif self._doubts_its_links(number, strained * (len(missing) * _BROKEN_PART < size), missing):
            if self._left_out(missing):  # That explains it.
                self._strained_rounds = _STRAINED_ROUNDS
            else:
                self._order_census(number)
        due = most_heard and (self._is_due(number) or self._is_bereft(number, missing))
        if not (self._planning or ledger.coming) and (resurveyed or due):
            self._planning = self._plan(number, missing, traffic)
        try:
            for _ in range(_PLANNING_STEPS if self._planning and not self.numbers_used(number) else 0):
                if self._planning:
                    next(self._planning)
        except StopIteration as done:
            self._planning = None
            self._issue(done.value, number, config)
        if (coming := ledger.coming) and coming.start == UNDECIDED:
            steady = ledger.owed.difference(self.graph.nodes[self._lapses > _FLAKY_LAPSES].tolist())
            owing = [node for node in steady if number - missing.get(node, number) < AWAY_ROUNDS]
            overdue = max(0, number - coming.name[1] - self._lead)
            bearable = min(self._ailing) / _BEARABLE_PART + overdue * size / _OVERDUE_PART
            ripe = most_heard or ((resurveyed or self.cuts.found > ledger.current.start) and overdue > 0)
            ripe |= bool(ledger.strays)  # They take their routes at once, and need the trunk.
            ripe &= guests * _STRAINED_PART <= size or not resurveyed or overdue > _HOSTING_ROUNDS
            ripe &= len(self._gone(number - AWAY_ROUNDS, missing)) * _STRAINED_PART <= size
            # All meshes' starts fall together, or so far apart that a deputy has time to graft each.
            ripe &= config.layout.site.gateways == 1 or not number % LEAD_ROUNDS
            if len(owing) <= bearable and coming.harm(owing) <= bearable and ripe:
                coming.start, self.undeposited = number + _NOTICE_ROUNDS, True
                ledger.unplanned = {node for node, route in coming.routes.items() if route.cluster}

    def _finds_a_cut(self, number: int, missing: dict[int, int]) -> bool:
        """Not while another schedule is about to start."""
        if self.notice or self.resurveyed:
            return False
        self.estimates.note_cut(edges := self.cuts.find(number, missing, self.ledger.current.start))
        return bool(edges)

    def numbers_used(self, number: int) -> int:
        """By clusters that are named after this round. A gateway can reboot and graft again in it."""
        round, used = self.ledger.numbered
        return used if round == number else 0

    def use_numbers(self, number: int, routes: Iterable[Route]) -> None:
        name = self.author, number
        ends = (each.cluster.number + 1 for each in routes if each.cluster and each.schedule == name)
        self.ledger.numbered = number, max([self.numbers_used(number), *ends])

    def _is_dying(self, number: int, missing: dict[int, int]) -> bool:
        lately = sum(number - each < SHIFT_ROUNDS // 3 for each in missing.values())
        return lately * _DYING_PART > self.graph.size

    def _is_overtaken(self, number: int, missing: dict[int, int]) -> bool:
        """Whether the schedule that is being sent is outdated by a census, or by losses or returns."""
        coming = self.ledger.coming
        if not coming or coming.start != UNDECIDED or self.resurveyed:
            return False
        if coming.name[1] < self.ledger.census <= self._reported <= number or self._leaves_many_out(missing):
            return True
        unheard = self.graph.nodes[self.graph.heads[sorted({*self.estimates.dead} - self._avoided)]].tolist()
        if any((role := coming.routes[node].role) and role.lead == role.gap for node in unheard):
            return True
        dead = self._gone(number - _DEAD_ROUNDS, missing)
        dying = len(self._gone(number, missing)) - len(dead)
        if len(dead) * _STRAINED_PART > self.graph.size >= dying * _STRAINED_PART:
            return True  # While more are dying, another would be as stale.
        return any(coming.routes[node].cluster for node in dead)

    def _left_out(self, missing: dict[int, int]) -> int:
        """How many sensors are back, to which the latest schedule gave no place."""
        return sum(
            self.latest.routes.get(node, Route()).parent is None for node in self._given_up - missing.keys()
        )

    def _leaves_many_out(self, missing: dict[int, int]) -> bool:
        return (
            not self._planning
            and (self._left_out(missing) - _FEW_STRAINED) * _STRAINED_PART > self.graph.size
        )

    def _is_bereft(self, number: int, missing: dict[int, int]) -> bool:
        """Whether an aggregator is dead, and not merely cut off with its members."""
        routes, served = self.ledger.current.routes, missing.keys() - self.dormant(missing)
        dead = (routes.get(node) for node in served if missing[node] <= number - _DEAD_ROUNDS)
        clusters = (route.cluster.members for route in dead if route and route.cluster)
        bereft = any(2 * len(each & missing.keys()) <= len(each) + 1 for each in clusters)
        return bereft and self.ledger.measured and number >= self.not_before

    def _gone(self, by: int, missing: Mapping[int, int]) -> list[int]:
        """Those that went missing after the latest schedule was made, and by that round."""
        return [
            node
            for node, since in missing.items()
            if self.latest.name[1] <= since <= by and not self.resurveyed
        ]

    @property
    def _lacks_a_census(self) -> bool:
        """As after the loss of its flash. A schedule from the survey alone could replace better routes."""
        if self.ledger.measured or self.ledger.census or self.resurveyed or self._planning:
            return False
        return (self.graph.size - len(self.estimates.uncounted())) * _COUNTED_PART < self.graph.size

    def _doubts_its_links(self, number: int, strained: int, missing: Mapping[int, int]) -> bool:
        """Not while a new schedule is about to have its chance."""
        coming = self.ledger.coming
        is_near = coming and (coming.start != UNDECIDED or number < coming.name[1] + 2 * self._lead)
        if self._planning or self.resurveyed or number <= max(self.not_before, self._reported):
            return False
        if is_near:
            return self._is_blocked(number, missing) and self._dropouts.ask_for_a_census(number, True)
        is_broken = (strained - _FEW_STRAINED) * _BROKEN_PART > self.graph.size
        is_broken &= self._strained_rounds >= _STRAINED_ROUNDS and not coming
        return self._dropouts.ask_for_a_census(number, is_broken)

    def _is_blocked(self, number: int, missing: Mapping[int, int]) -> bool:
        """Whether a schedule that should end a strain hangs many on links that take no parcels."""
        graph, ledger = self.graph, self.ledger
        if not ledger.coming or ledger.coming.start != UNDECIDED or self._strained_rounds < _STRAINED_ROUNDS:
            return False
        edges, routes = self.penalties.by_edge(ledger.current.routes) > BLOCKED_HOPS, ledger.coming.routes
        links = zip(*(graph.nodes[ends[edges]].tolist() for ends in (graph.tails, graph.heads)), strict=True)
        unreached = ledger.owed - missing.keys() if number >= ledger.coming.name[1] + _TAIL_ROUNDS else ()
        orphans = [node for parent, node in links if routes[node].parent == parent and node in unreached]
        return (
            self.cuts.found < ledger.current.start and ledger.coming.harm(orphans) * _BROKEN_PART > graph.size
        )

    @property
    def _reported(self) -> int:
        """The round by which the reports are in, of the first census or of the one that it has ordered."""
        return self.ledger.census + CENSUS_ROUNDS + self.graph.report_rounds

    def _order_census(self, number: int) -> None:
        ledger, sensors, chronic = self.ledger, self.graph.addresses[:-1], self._dropouts.chronic
        self.estimates.counts[:2, chronic[self.graph.heads] | chronic[self.graph.tails]] = 0
        if ledger.coming and ledger.coming.start == UNDECIDED:
            ledger.coming, ledger.owed = None, set()
        ledger.census = number + _ORDER_ROUNDS + len(sensors) // (2 * UPDATES_A_ROUND)
        # Nor does it know which fallback ways they hold.
        ledger.unordered, ledger.owed_fallback = set(sensors), set(sensors)

    def _close_census(self, probed: NDArray[np.bool_]) -> None:
        """It outdates all complaints. But the others may have sent no probes, so for them those count."""
        graph, counts = self.graph, self.estimates.counts
        unsuspected = self.penalties.by_edge(self.ledger.current.routes)[graph.reverse] < 1
        # Only one that took part has counted their probes as lost. Elsewhere the earlier censuses stand.
        counts[:2, ~probed[graph.tails] & probed[graph.heads] & unsuspected] = 0
        counts[2:4, (measured := probed[graph.tails] & probed[graph.heads])] = 0
        silent = measured & (counts[-1] == census.DEAD + 1)
        counts[1, silent] = counts[0, silent]  # What earlier censuses heard there is past.
        self.penalties.note_census(measured)

    def _is_due(self, number: int) -> bool:
        if number < self.not_before:
            return self._strained_rounds >= _STRAINED_ROUNDS
        if not self.ledger.measured or self.ledger.census > max(0, self.ledger.current.name[1]):
            return number >= self._reported
        rounds = number + self._lead - self.ledger.current.start
        if rounds >= SHIFT_ROUNDS or self._strained_rounds >= _STRAINED_ROUNDS:
            return True
        worn = self.wear.after(self._load_uc, self._lead)
        return rounds >= _LEAST_SHIFT_ROUNDS and worn.has_used_a_ration(self._rested_uc)

    def _plan(
        self, number: int, missing: dict[int, int], traffic: Traffic
    ) -> Generator[None, None, ScheduleDraft]:
        ledger, graph, probed = self.ledger, self.graph, np.zeros(self.graph.size, bool)
        if number >= self._reported and ledger.census > max(0, self.latest.name[1]):
            probed = ~np.isin(graph.nodes, list(ledger.unordered))
            self._close_census(probed)
        self.tries = self.estimates.tries()
        self.estimates.age()
        since = np.array([missing.get(node, number + 1) for node in graph.addresses])
        # Before the first measured schedule, a sensor may be missing only because the survey was wrong.
        lately = since > number - _DEAD_ROUNDS
        doubtful = (since <= number) & ledger.measured
        if self.resurveyed:  # Those that have only just gone, or have never had a route, may only lack one.
            doubtful &= ~lately & np.isin(graph.nodes, list(ledger.current.routes))
        alive = (
            ~doubtful
            | lately
            | probed
            | self.resurveyed
            | _may_be_cut_off(graph, doubtful & ~lately, self.tries)
        )
        seatless = np.flatnonzero(~alive)
        alive[seatless[np.argsort(-since[seatless], kind="stable")[:_SPARE_SEATS]]] = True
        # A region that has only just gone has most likely lost one report.
        doubtful &= ~(lately & graph.in_region(doubtful))
        self._given_up, self._avoided = set(graph.nodes[doubtful].tolist()), set(self.estimates.dead)
        doubtful |= (self._lapses > _FLAKY_LAPSES) & ledger.measured
        dying = self._is_dying(number, missing)
        self._wary = dying or traffic.fading
        givens = PlannerInputs(
            self.tries,
            alive,
            doubtful,
            traffic,
            ledger.fallbacks,
            number,
            True,
            dying,
            self.estimates.is_vague(),
        )
        return schedule.draft(graph, self.wear.after(self._load_uc, self._lead), givens)

    def _issue(self, draft: ScheduleDraft, number: int, config: MeshConfig) -> None:
        ledger = self.ledger
        if self.graph.keeps_ways:
            draft.fallbacks.update(
                {node: ledger.fallbacks[node] for node in ledger.fallbacks.keys() & draft.fallbacks}
            )
        ledger.owed_fallback |= {
            node for node, new in draft.fallbacks.items() if new != ledger.fallbacks.get(node)
        }
        self.wayless = fallback.outdone(self.graph, self.tries, ledger.fallbacks, draft.fallbacks)
        name, uncounted = (self.author, number), self.estimates.uncounted()
        ledger.coming = Schedule.of(draft, self.graph, config, name, UNDECIDED, uncounted)
        self.use_numbers(number, ledger.coming.routes.values())
        ledger.fallbacks, ledger.owed, ledger.measured = draft.fallbacks, set(draft.fallbacks), True

    def note_receipts(self, receipts: Mapping[int, bytes]) -> None:
        """One that does not match may be for another fallback, so the route is sent again with its own."""
        ledger, routes = self.ledger, self.latest.routes
        known = receipts.keys() & routes.keys() & ledger.fallbacks.keys()
        sensors = {
            node for node in known if receipts[node] == receipt_for(routes[node], ledger.fallbacks[node])
        }
        ledger.owed -= sensors
        ledger.owed_fallback = ledger.owed_fallback - sensors | known & ledger.owed
        ledger.owed_links -= sensors
        for node in sensors & ledger.strays.keys():
            del ledger.strays[node]
        ledger.ranked |= self._with_their_ranks(sensors)

    def _with_their_ranks(self, sensors: Set[int]) -> set[int]:
        """Those of them that are displaced, and whose fallbacks give the ranks of this survey."""
        graph, fallbacks = self.graph, self.ledger.fallbacks
        return {
            node
            for node in sensors & self.displaced
            if fallbacks[node].rank == graph.ranks[graph.positions[node]]
        }
