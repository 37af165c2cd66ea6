"""A gateway's schedules: when to make the next, and who has yet to get it.

A schedule is sent while the last still serves. Once nearly every sensor has sent a receipt, the gateway
announces its start. A sensor that lacks it then finds no parent and uses the fallback, which costs bytes and no
readings, until its route arrives.
"""

from collections.abc import Callable, Generator, Set
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from oddspan.errors import DecodeError
from oddspan.mesh.planned import census
from oddspan.mesh.planned.notes import Trouble
from oddspan.mesh.planned.planner import schedule
from oddspan.mesh.planned.planner.estimates import Estimates
from oddspan.mesh.planned.planner.graph import Graph
from oddspan.mesh.planned.planner.schedule import SHIFT_ROUNDS, Draft, Givens
from oddspan.mesh.planned.planner.trunk import Traffic
from oddspan.mesh.planned.planner.wear import Wear
from oddspan.mesh.planned.routes import UNDECIDED, Fallback, Route, ScheduleId
from oddspan.mesh.planned.timetable import CENSUS_ROUNDS

_PLANNING_STEPS: Final = 24
"""In one round: about half a second, for 6,000 sensors."""
_UPDATES_A_ROUND: Final = 200
"""What the downlink can be relied on to deliver. A schedule is made so long before it is due."""
_NOTICE_ROUNDS: Final = 6
"""From the announcement to the start. Each is another chance to hear it."""
_OWING_PART: Final = 400
"""One sensor in so many may still lack a schedule that starts, and as many more for each further round of waiting."""
_PATIENCE_ROUNDS: Final = 8
AWAY_ROUNDS: Final = 8
"""No schedule waits for a sensor that has been missing for so long."""
_DEAD_ROUNDS: Final = 20
"""A sensor that has been missing for so long gets no seat."""
_STRAINED_PART: Final = 50
_STRAINED_ROUNDS: Final = 40
"""A shift ends early once one sensor in so many has been without its seat or its trunk for so long.
Most links that fail are back sooner."""


class Schedule(Struct, array_like=True):
    name: ScheduleId
    start: int
    routes: dict[int, Route]
    load_uc: list[float]

    @staticmethod
    def of(draft: Draft, name: ScheduleId, start: int) -> "Schedule":
        routes = {node: replace(route, schedule=name, start=start) for node, route in draft.routes.items()}
        return Schedule(name, start, routes, draft.load_uc.round().tolist())


class Ledger(Struct, array_like=True):
    """A gateway's flash."""

    current: Schedule
    fallbacks: dict[int, Fallback]
    coming: Schedule | None = None
    owed: set[int] = set()
    """The sensors that have sent no receipt for the latest schedule."""
    owed_fallback: set[int] = set()
    measured: bool = False
    """Whether a schedule has been made since the first census."""
    estimates: bytes = b""
    wear: bytes = b""


class Shifts:
    def __init__(self, graph: Graph, ledger: Ledger) -> None:
        self.graph, self.ledger = graph, ledger
        counts, mean = (np.frombuffer(each, np.float32).astype(float) for each in (ledger.estimates, ledger.wear))
        self.estimates = Estimates(graph, counts.reshape(4, -1) if len(counts) == 4 * len(graph.heads) else None)
        self.wear = Wear(graph, mean if len(mean) == graph.size else None)
        self.tries = self.estimates.tries()
        self._planning: Generator[None, None, Draft] | None = None
        self._strained_rounds = 0
        self._lead = graph.size // _UPDATES_A_ROUND + _NOTICE_ROUNDS + _PATIENCE_ROUNDS

    @property
    def latest(self) -> Schedule:
        return self.ledger.coming or self.ledger.current

    def flash(self) -> bytes:
        ledger = self.ledger
        ledger.estimates, ledger.wear = (each.astype(np.float32).tobytes() for each in (self.estimates.counts, self.wear.mean_uc))
        return msgspec.msgpack.encode(ledger)

    def turn(self, number: int) -> bool:
        """Call this as a round begins. Returns whether a new schedule serves from now on."""
        ledger = self.ledger
        if not ledger.coming or ledger.coming.start > number:
            return False
        ledger.current, ledger.coming, self._strained_rounds = ledger.coming, None, 0
        return True

    def note_census(self, sensor: int, body: bytes) -> bool:
        """Returns whether the sensor counts the neighbours that it should."""
        if (at := self.graph.positions.get(sensor)) is not None:
            try:
                self.estimates.note_census(at, *census.read_report(body, self.graph.neighbours(at)))
            except DecodeError:
                return False
        return True

    def note_trouble(self, sensor: int, trouble: Trouble) -> None:
        current, positions = self.ledger.current, self.graph.positions
        if trouble.schedule != current.name:
            self.ledger.owed.update({sensor} & self.latest.routes.keys())
        elif (route := current.routes.get(sensor)) and route.seat and {sensor, route.seat.parent} <= positions.keys():
            failing = trouble.failures / max(1, trouble.rounds)
            self.estimates.note_trouble(positions[sensor], positions[route.seat.parent], failing)

    def work(
        self,
        number: int,
        missing: dict[int, int],
        strained: int,
        traffic: Traffic,
        marks: Callable[[frozenset[int]], frozenset[int]],
    ) -> None:
        """Call this once in each round, after the verdict. `missing` says since when each sensor has been."""
        ledger, size = self.ledger, self.graph.size
        self._strained_rounds = self._strained_rounds + 1 if strained * _STRAINED_PART > size else 0
        if not self._planning and not ledger.coming and 2 * len(missing) < size and self._is_due(number):
            self._planning = self._plan(number, missing, traffic, marks)
        try:
            for _ in range(_PLANNING_STEPS):
                if self._planning:
                    next(self._planning)
        except StopIteration as done:
            self._planning = None
            self._issue(done.value, number)
        if (coming := ledger.coming) and coming.start == UNDECIDED:
            owing = [node for node in ledger.owed if number - missing.get(node, number) < AWAY_ROUNDS]
            overdue = max(0, number - coming.name[1] - self._lead) // _PATIENCE_ROUNDS
            if len(owing) * _OWING_PART <= size * (1 + overdue) and 2 * len(missing) < size:
                if overdue or not any(coming.routes[node].cluster for node in owing):
                    coming.start = number + _NOTICE_ROUNDS

    def _is_due(self, number: int) -> bool:
        if not self.ledger.measured:
            return number >= CENSUS_ROUNDS + self.graph.report_rounds
        over = number + self._lead >= self.ledger.current.start + SHIFT_ROUNDS
        return over or self._strained_rounds >= _STRAINED_ROUNDS

    def _plan(
        self, number: int, missing: dict[int, int], traffic: Traffic, marks: Callable[[frozenset[int]], frozenset[int]]
    ) -> Generator[None, None, Draft]:
        ledger, graph = self.ledger, self.graph
        if len(ledger.current.load_uc) == graph.size:
            self.wear.serve(np.array(ledger.current.load_uc), number + self._lead - ledger.current.start)
        self.tries = self.estimates.tries()
        self.estimates.age()
        since = np.array([missing.get(node, number + 1) for node in graph.addresses])
        # Before the first measured schedule, a sensor may be missing only because the survey was wrong.
        alive = (since > number - _DEAD_ROUNDS) | (not ledger.measured)
        givens = Givens(self.tries, alive, since <= number, traffic, ledger.fallbacks, marks, number)
        return schedule.draft(graph, self.wear, givens)

    def _issue(self, draft: Draft, number: int) -> None:
        ledger = self.ledger
        ledger.owed_fallback |= {node for node, new in draft.fallbacks.items() if new != ledger.fallbacks.get(node)}
        ledger.coming = Schedule.of(draft, (self.graph.row, number), UNDECIDED)
        ledger.fallbacks, ledger.owed, ledger.measured = draft.fallbacks, set(draft.fallbacks), True

    def note_receipts(self, sensors: Set[int]) -> None:
        self.ledger.owed -= sensors
        self.ledger.owed_fallback -= sensors
