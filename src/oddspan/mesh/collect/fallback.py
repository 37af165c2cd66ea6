"""The last way of any cargo: straight to the gateway, by shared cells that need no schedule.

A sensor listens in its fallback cell once in each sweep, for anyone. One that holds cargo tries its ways
until one acknowledges: the best first, and then whichever listens soonest. Cells come in the order of their
ranks, so a sweep can carry cargo all the way, and only a step back costs a sweep.

Listening follows trouble. A sensor that knows of none listens only in the first two sweeps, which is enough
for most stray values. One that has had cargo, has failed in the backups, is in a storm or has seen a break in
the trunk is *alert*, and listens in all that its route has. One that has had much is *busy*, and listens
several times in every sweep. All ways meet at the gateway's neighbours, so the gateway tells those how
much it still lacks.

A neighbour of the gateway whose own link fails has few ways that lead on. Its cargo is then *stranded*, and
goes to whichever of the gateway's other neighbours, its *spares*, listens next. It bears a *trail* of those
at which it was stranded. A call comes back the way that a report got through, less its loops. That way is
*proven*, and is tried first in later rounds.
"""

from collections.abc import Callable, Iterator, Sequence
from enum import IntEnum
from itertools import chain
from typing import Final

from oddspan.mesh.collect.cargo import Cargo
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.mac.link import Link, Message
from oddspan.mesh.routes import Neighbour, Route
from oddspan.mesh.timetable import CALM_SWEEPS, MOST_SWEEPS, USUAL_SWEEPS
from oddspan.protocol.radio import BROADCAST, Steps

_BUSY_CELLS: Final = 5
"""In each sweep. A busy round costs up to 900 µC."""
_BUSY_BYTES: Final = 40
"""A message so long makes its receiver busy, as much is likely to follow."""
_BUSY_MESSAGES: Final = 3
"""So many in one round do so too."""
_DEAD_END_ROUNDS: Final = 8
"""For so long a way is tried last that has had to step back itself."""
_DEAD_END_FAILURES: Final = 4
"""Such a way counts as having failed so often. With two, cargo goes to and fro between a pair."""
_SILENT_ROUNDS: Final = 2
"""A way is taken for dead once it has failed an early try in so many rounds since it was last heard."""
_SILENT_FAILURES: Final = 8
"""It then counts as having failed so often, which puts it after a dead end that lies behind."""
_RETRY_ROUNDS: Final = 16
"""So long after its last failure it gets one try in its usual turn."""
_GATEWAY_SPREAD: Final = 8
"""A gateway listens all the time. Its neighbours wait up to so many slots, and twice as long after each
failure."""
_BACK_FAILURES: Final = 1.2
_SWEEP_FAILURES: Final = 0.6
"""The same for a step back, and for each sweep that is over at a way."""
_ESCAPE_FAILURES: Final = 0.8
"""So many are forgiven the second way once the first has failed, as it is chosen to avoid that one."""
_DRAWN_FAILURES: Final = 1.5
"""After a failure, up to so many are added to each way at random."""
_JAMMED_FAILURES: Final = 3
"""After so many in a row it takes them for collisions. It then draws its slots, which wastes many tries."""
_GATEWAY_FAILURES: Final = 3
"""So many at a gateway count as one, since they cost no sweep."""
_TRIES: Final = 2
"""In one cell. The second is for a lost acknowledgement, and a third would jam other senders."""
_MOST_FAILURES: Final = 10
"""In a row, and one more for each value. A report is never given up."""
_PROVEN_ROUNDS: Final = 8
_PROVEN_TRIES: Final = 2
_STRANDED_DRAW: Final = 0.2
"""As `_DRAWN_FAILURES`. It is small, so that one sweep has time for many spares."""
_LACK: Final = frames.CONFIRMATION | 16


class Shortfall(IntEnum):
    NOBODY = 0
    FEW = 1
    MANY = 2


def tell_lack(link: Link, lack: Shortfall) -> Steps[None]:
    return link.broadcast(link.timetable.trunk_end, bytes((_LACK | lack,)))


def hear_gateway(link: Link, gateway: int) -> Steps[int | None]:
    """How much it lacks."""
    yield from link.run_tasks(link.timetable.trunk_end)
    frame = yield from link.listen(gateway, (link.timetable.trunk_end,))
    if frame and frame[1:3] == (gateway, BROADCAST) and frame[3] and frame[3][0] & ~3 == _LACK:
        return frame[3][0] & 3
    return None


def _keys(cargo: Cargo) -> Iterator[object]:
    """In the order in which they leave."""
    return chain((report[:2] for report in cargo.reports), cargo.values)


class Sweeper:
    __slots__ = (
        "_alert",
        "_busy",
        "_dead_ends",
        "_had",
        "_link",
        "_proven",
        "_silent",
        "_takers",
        "_warned",
        "deaf_rounds",
    )

    def __init__(self, link: Link) -> None:
        self._link = link
        self._busy = self._warned = self._alert = -1
        """The last round in which it is busy, in which it listens in the most sweeps, and is alert."""
        self._had = -1, 0
        """The last round in which it had messages, and how many."""
        self._dead_ends: dict[int, int] = {}
        """Its ways that have handed cargo back to it since they last took any, and in which round."""
        self._silent: dict[int, tuple[int, int]] = {}
        """Its ways that have failed an early try since they were heard: in how many rounds, and the last."""
        self._takers: dict[int, Neighbour] = {}
        """The ways that have taken reports in its last run, if it has spares."""
        self._proven: dict[Neighbour, int] = {}
        """The last of those to have brought a call back, and in which round."""
        self.deaf_rounds = 0
        """In how many running it has listened to its gateway in vain."""

    def hear_lack(self, gateway: int, sweeps: int) -> Steps[int]:
        """Returns in how many sweeps to listen."""
        lack = yield from hear_gateway(self._link, gateway)
        self.deaf_rounds = self.deaf_rounds + 1 if lack is None else 0
        if lack is not None:
            self._busy = self._link.round if lack == Shortfall.MANY else -1
            return sweeps * (lack != Shortfall.NOBODY)
        return sweeps

    @property
    def is_busy(self) -> bool:
        """Whether it listens more than on a calm day."""
        return self._link.round <= max(self._busy, self._warned, self._alert)

    def alert(self) -> None:
        """In this round and the next."""
        self._alert = self._link.round + 1

    def sweeps(self, route: Route) -> int:
        """In how many it listens until something comes. A schedule that expects failures opens them all."""
        return route.sweeps if route.sweeps == MOST_SWEEPS or self.is_busy else CALM_SWEEPS

    def cells(self, rank: int, sweeps: int) -> range | list[int]:
        timetable = self._link.timetable
        if self._link.round > self._busy or not sweeps:
            return timetable.fallback_cells(
                rank, MOST_SWEEPS if sweeps and self._link.round <= self._warned else sweeps
            )
        return self.comb(rank)

    def comb(self, rank: int) -> list[int]:
        """All the cells in which a sender may try it."""
        timetable = self._link.timetable
        step = max(1, timetable.fallback.period // _BUSY_CELLS)
        extra = range(0, min(timetable.fallback.period, step * _BUSY_CELLS), step)
        return [cell + each for cell in timetable.fallback_cells(rank, MOST_SWEEPS) for each in extra]

    def run(
        self,
        rank: int,
        sweeps: int,
        ways: list[Neighbour],
        cargo: Cargo,
        hand_over: Callable[[int, int, int], Steps[bool]],
        unpack: Callable[[list[Message]], bool],
        spares: Sequence[Neighbour] = (),
        searches: bool = False,
    ) -> Steps[bool]:
        """Pass on the cargo and all that comes, unless `unpack` says to stop. Returns whether any was
        taken. One that `searches` tries each way as its cell comes."""
        link, failed, taken = self._link, list[Neighbour](), False
        self._dead_ends = {
            node: at for node, at in self._dead_ends.items() if link.round < at + _DEAD_END_ROUNDS
        }
        listening = sweeps if sweeps == MOST_SWEEPS else CALM_SWEEPS
        planned = {way.node for way in ways}
        every = [*ways, *(each for each in spares if each.node not in planned)]
        self._silent = {way.node: self._silent[way.node] for way in every if way.node in self._silent}
        self._takers = {}
        proven = [
            way for way, at in self._proven.items() if link.round < at + _PROVEN_ROUNDS and way in every
        ]
        busy_ways: set[Neighbour] = set()
        behind, circles = dict[object, Neighbour](), list[Neighbour]()
        """The ways that have taken its loads, by a key of each, and those whose loads came back."""
        while True:
            chance = None
            if cargo and searches and not taken:
                chance = self._soonest(ways, failed)
            elif cargo and (cargo.reports or len(failed) < _MOST_FAILURES + len(cargo.values)):
                ended = [*circles, *(way for way in every if way.node in cargo.trail)]
                stranded = every != ways and self._is_stranded(every[0], failed)
                if stranded:
                    cargo.trail |= {link.node}
                sure = [way for way in proven if self._still_leads_on(way, failed, ended)]
                chance = self._choose(rank, sure, failed, ended, busy_ways) or self._choose(
                    rank, every if stranded else ways, failed, ended, busy_ways, stranded
                )
            slots, key = () if cargo.is_heavy() else self.cells(rank, sweeps), next(_keys(cargo), None)
            may_prove = bool(cargo.reports and spares)
            if messages := (
                yield from link.receive([each for each in slots if not chance or each < chance[0]])
            ):
                self.note(messages, rank, every)
                if unpack(messages):
                    return taken
                circles += [behind.pop(each) for each in _keys(cargo) if each in behind]
            elif not chance:
                return taken
            elif chance[0] < link.now:
                continue
            elif (yield from hand_over(chance[1].node, chance[0], _TRIES)):
                # One that has had to step back listens no more, or the cargo would soon be with it again.
                sweeps *= chance[1].rank < rank or not failed
                behind[key], failed, taken = chance[1], [], True
                if may_prove:
                    self._takers[chance[1].node] = chance[1]
                if link.round <= self._busy:  # It has passed on what made it busy.
                    busy_ways.add(chance[1])
                self._silent.pop(chance[1].node, None)
                self._dead_ends.pop(chance[1].node, None)
            else:
                # Later tries often collide, or fall in cells that only a busy sensor keeps.
                is_late = chance[0] >= link.timetable.fallback_cells(chance[1].rank, listening).stop
                if len(failed) < _JAMMED_FAILURES and not (is_late and chance[1].rank):
                    rounds, last = self._silent.get(chance[1].node, (0, -1))
                    self._silent[chance[1].node] = rounds + (last != link.round), link.round
                failed.append(chance[1])

    def note(self, messages: list[Message], rank: int, ways: list[Neighbour]) -> None:
        """A parcel shows neither a dead end, nor that more is to come."""
        if not (messages := [each for each in messages if each.kind != frames.PARCEL]):
            return
        link, senders = self._link, {each.sender for each in messages}
        self.alert()
        self._had = link.round, len(messages) + self._had[1] * (self._had[0] == link.round)
        if self._had[1] >= _BUSY_MESSAGES or any(len(each.body) >= _BUSY_BYTES for each in messages):
            self._busy = self._warned = link.round + 1
        elif self._had[1] > 1 or link.now >= link.timetable.fallback_cells(rank, USUAL_SWEEPS)[-1:].start:
            self._warned = link.round + 1
        self._dead_ends |= {way.node: link.round for way in ways if way.node in senders}
        for node in senders:
            self._silent.pop(node, None)

    def note_caller(self, node: int | None) -> None:
        """The sender of this round's last call, if any has come."""
        if node in self._takers:
            self._proven = {self._takers[node]: self._link.round}
        elif self._takers and node is None:
            self._proven = {}
        self._takers = {}

    def shun(self, node: int) -> None:
        """For this round, as it has just failed to take the cargo as a parent."""
        self._dead_ends.setdefault(node, self._link.round + 1 - _DEAD_END_ROUNDS)

    def has_failed(self, way: Neighbour) -> bool:
        """In several rounds, since it last took cargo or brought any. Its link may work only one way."""
        return self._silent.get(way.node, (0, -1))[0] >= _SILENT_ROUNDS

    def _seems_dead(self, way: Neighbour) -> bool:
        """Each try costs a sweep, so a few dead ways on one path would use up all."""
        rounds, last = self._silent.get(way.node, (0, -1))
        return rounds >= _SILENT_ROUNDS and self._link.round < last + _RETRY_ROUNDS

    def _still_leads_on(self, way: Neighbour, failed: list[Neighbour], ended: list[Neighbour]) -> bool:
        has_returned = way in ended or self._dead_ends.get(way.node) == self._link.round
        return failed.count(way) < _PROVEN_TRIES and not has_returned

    def _is_stranded(self, first: Neighbour, failed: list[Neighbour]) -> bool:
        """One failure is enough where it has not heard the gateway either."""
        forgiven = 0 if self.deaf_rounds else _GATEWAY_FAILURES
        return not first.rank and (self._seems_dead(first) or failed.count(first) > forgiven)

    def _soonest(self, ways: list[Neighbour], failed: list[Neighbour]) -> tuple[int, Neighbour] | None:
        cells = ((self._next_cell(way, 0, False), way) for way in ways if failed.count(way) < CALM_SWEEPS)
        return min(((slot, way) for slot, way in cells if slot is not None), default=None)

    def _choose(
        self,
        rank: int,
        ways: list[Neighbour],
        failed: list[Neighbour],
        circles: list[Neighbour],
        busy: set[Neighbour],
        stranded: bool = False,
    ) -> tuple[int, Neighbour] | None:
        """The way that loses the fewest sweeps, now and likely later."""
        chances, timetable, jammed = [], self._link.timetable, len(failed) >= _JAMMED_FAILURES
        # A try at a gateway costs no sweep. If that is silent too, the others may only have been asleep.
        dead = [way for way in ways if way.rank and self._seems_dead(way)]
        dead = [] if all(map(self._seems_dead, ways)) else dead
        for row, way in enumerate(ways):
            failures = failed.count(way)
            if (slot := self._next_cell(way, failures if jammed or not way.rank else 0, way in busy)) is None:
                continue
            first = timetable.fallback_cells(way.rank, 1).start if way.rank else slot
            demerits = (
                failures // (1 if way.rank or stranded else _GATEWAY_FAILURES)
                + _BACK_FAILURES * (way.rank >= rank)
                - _ESCAPE_FAILURES * (row == 1 and ways[0] in failed and not stranded)
                + _DEAD_END_FAILURES * ((way.node in self._dead_ends) + circles.count(way))
                + _SILENT_FAILURES * (way in dead)
            )
            # Two with the same ways part at no cost, if each takes another.
            luck = draw(8, self._link.node, self._link.base + slot) / 8
            if stranded:
                demerits += (slot - self._link.now) / timetable.fallback.period + _STRANDED_DRAW * luck
            else:
                demerits += _SWEEP_FAILURES * ((slot - first) // timetable.fallback.period) * (not jammed)
                demerits += _DRAWN_FAILURES * luck * bool(failed)
            chances.append((demerits, slot if failed else row, slot, way))
        if not chances:
            return None
        slot, way = min(chances)[2:]
        # Two with the same ways would collide at each. A receiver that has had one's frame stays a slot.
        return slot + (jammed and way not in failed and not draw(3, self._link.node, slot)), way

    def _next_cell(self, way: Neighbour, failures: int, is_busy: bool) -> int | None:
        """After a failure it takes a cell at random, so that two senders that have collided part."""
        link, timetable = self._link, self._link.timetable
        luck = draw(720, link.node, link.base + link.now)
        if not way.rank:
            start = max(link.now, timetable.trunk_end + 1)
            spread = min(_GATEWAY_SPREAD << failures, (timetable.fallback_end(MOST_SWEEPS) - start) // 3)
            slot = start + luck % max(_GATEWAY_SPREAD, spread)
            return slot if slot < timetable.fallback_end(MOST_SWEEPS) else None
        calm = [each for each in timetable.fallback_cells(way.rank, CALM_SWEEPS) if each >= link.now]
        if calm and not is_busy:  # Only these are sure to be open.
            return calm[0]
        if failures % 2 or (is_busy and not failures):
            cells = [each for each in self.comb(way.rank) if each >= link.now][:3]
        else:
            cells = [each for each in timetable.fallback_cells(way.rank, MOST_SWEEPS) if each >= link.now]
            cells = cells[: 1 + (failures > 0)]
        return cells[luck % len(cells)] if cells else None
