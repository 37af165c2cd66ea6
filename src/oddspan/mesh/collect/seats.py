"""A sensor's part in the cells, and how an *orphan*, whose seat has stopped working, gets another.

An orphan's cargo reaches some neighbour by the backups or the fallback, and with it goes a proposal: a family
of its own, in slots after those of its children. The neighbour *adopts* it by listening there from the next
round on. Its confirmation is the only answer, so nothing can be half agreed. An orphan that hears none
proposes other slots.

Values ride in the foster parent's frame if the slots come before its seat. An orphan with children can seldom
be so early. It proposes the pause between the two sweeps, and its values ride on in the second. If they ever
come round to it again, it gives that seat up.

An orphan goes on listening for its planned parent, and returns once that is back.
"""

from typing import Final

from msgspec.structs import replace

from oddspan.mesh.collect.cargo import PROPOSED_TRIES, Cargo
from oddspan.mesh.collect.cell_frames import CELL_VALUES, LACKING, MORE, MOST_CELLS
from oddspan.mesh.collect.child import CellReceipt, Child
from oddspan.mesh.collect.parent import Parent
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.mac.hopping import draw
from oddspan.mesh.mac.link import Link
from oddspan.mesh.routes import Family, Route, ScheduleNotice, Seat
from oddspan.mesh.states import CONFIRMING, SensorState
from oddspan.protocol.radio import Steps

_ORPHAN_ROUNDS: Final = 2
"""It proposes once its seat has failed in so many running. One failure is mostly a fade."""
_EARLY_SLOTS: Final = 16
"""An early proposal begins within so many. The earlier, the more neighbours can adopt."""
_MOST_ADOPTED: Final = 8


class Seats:
    __slots__ = (
        "_adopted",
        "_failed_rounds",
        "_foster",
        "_heard_rounds",
        "_kinds",
        "_link",
        "_returns",
        "child",
        "parent",
        "planned",
        "seat",
        "shunned",
    )

    def __init__(self, link: Link, kinds: Kinds) -> None:
        self._link, self._kinds = link, kinds
        self.parent, self._foster = Parent(link, kinds.count), Child(link, kinds.count, link.node)
        self.planned = self.child = Child(link, kinds.count)
        """Its side of the seat in its route, and of the one that it has used in this round."""
        self._adopted: dict[int, Family] = {}
        self.move()

    def move(self) -> None:
        """To another planned seat."""
        self.planned.move()
        self.seat: Seat | None = None
        """With the neighbour that has adopted it, or that it has asked to."""
        self.shunned: tuple[int, ...] = ()
        """The last two of those that did not serve it. The backups try them last."""
        self._failed_rounds = self._heard_rounds = 0
        """Running: those in which its seat has failed, and in which it has heard its planned parent."""
        self._returns = 0
        """It waits twice as long after each, as their link may work only one way."""

    @property
    def is_adopted(self) -> bool:
        """Whether a foster parent has confirmed it in this round."""
        return bool(self.seat and self.child is self._foster and self._foster.rounds)

    @property
    def is_stormy(self) -> bool:
        return self.child.is_stormy or self.parent.is_stormy

    def route(self, route: Route) -> Route:
        """As adoptions have changed it."""
        if not (self.seat or self._adopted):
            return route
        families = tuple(sorted((*route.families, *self._adopted.values())))
        return replace(route, seat=self.seat or route.seat, families=families)

    def run(
        self, planned: Route, cargo: Cargo, notice: ScheduleNotice | None, state: SensorState, for_time: bool
    ) -> Steps[CellReceipt]:
        """Returns what has become of its own value."""
        parent, timetable = self.parent, self._link.timetable
        if self._adopted:
            self._adopted = {node: each for node, each in self._adopted.items() if self._fits(each, planned)}
        child = self.child = self._foster if self.seat else self.planned
        route, receipt, quiet = self.route(planned), CellReceipt.UNCONFIRMED, state is SensorState.LOST
        seat, families = route.seat, route.families if state in CONFIRMING else ()
        echo, flags = child.open(seat) if seat else 0, LACKING * bool(route.families and not families)
        if families:
            parent.open(
                planned,
                self._adopted,
                notice,
                state is SensorState.RESTING,
                echo * bool(timetable.late_sweep),
            )
        for family in families:
            if seat and family.start > seat.family.start:
                flags |= MORE
            else:
                flags |= yield from parent.sweep(family, 0, cargo)
        if seat:
            watched = planned.seat if self.seat else None
            is_earlier = watched is not None and watched.family.confirmation(0) < seat.family.start
            if watched and is_earlier:
                yield from self.planned.glance(watched)
            receipt = yield from child.report(seat, 0, cargo, flags, for_time, quiet)
            if watched and not is_earlier:
                yield from self.planned.glance(watched)
            if families and (echo := child.next_try(seat)):
                parent.move_echo(echo)
        if receipt is CellReceipt.TOLD_TO_REST:
            return receipt
        for family in families:
            if seat and family.start > seat.family.start:
                yield from parent.sweep(family, 0, cargo)
        for family in families:
            if not timetable.is_last_sweep(family.start):
                yield from parent.sweep(family, timetable.late_sweep, cargo)
        if seat and child.is_due and not timetable.is_last_sweep(seat.family.start):
            late = yield from child.report(seat, timetable.late_sweep, cargo, 0, for_time, quiet)
            receipt = receipt if late is CellReceipt.UNCONFIRMED else late
        if receipt is CellReceipt.CONFIRMED and cargo.values and not child.is_in_doubt:
            cargo.trail |= {self._link.node}  # Its seat had no room or time for these, so they are no copies.
        self._review(planned, cargo, receipt is CellReceipt.CONFIRMED, state)
        return receipt

    def _review(self, planned: Route, cargo: Cargo, confirmed: bool, state: SensorState) -> None:
        if self._adopted:
            self._adopted = {
                node: each for node, each in self._adopted.items() if not self.parent.vacant(each)
            }
        works = confirmed or (planned.role and not planned.seat)
        self._failed_rounds = 0 if works else self._failed_rounds + 1
        if self.seat:
            self._heard_rounds = (
                self._heard_rounds + 1 if planned.seat and not self.planned.silent_rounds else 0
            )
            if self._heard_rounds >= 1 << self._returns:
                self.seat, self._returns = None, self._returns + 1
                self._heard_rounds, self._failed_rounds = 0, _ORPHAN_ROUNDS - 1
            elif not confirmed:
                self._leave(self.seat)
        # With one sweep, sound seats fail twice running too, and each vain proposal costs a round.
        if self._failed_rounds >= _ORPHAN_ROUNDS and state in CONFIRMING and self._link.timetable.late_sweep:
            cargo.proposal = self._propose(planned, len(cargo.values))

    def _leave(self, seat: Seat) -> None:
        self.seat, self.shunned = None, (seat.parent, *self.shunned[:1])
        self._failed_rounds = max(self._failed_rounds, _ORPHAN_ROUNDS)

    def _propose(self, planned: Route, values: int) -> Family:
        """A leaf begins with early slots, and then draws which to ask for."""
        link, pause = self._link, self._link.timetable.pause
        family = Family(0, min(1 + values // CELL_VALUES, MOST_CELLS), PROPOSED_TRIES)
        free = max((each.end for each in planned.families), default=0)
        starts = range(pause.start, pause.stop - family.end + 1)
        if not starts or not (free or (self.shunned and draw(2, link.round, link.node))):
            starts = range(free, free + _EARLY_SLOTS)
        return family._replace(start=starts[draw(len(starts), link.node, link.round)])

    def note_backup(self, cargo: Cargo) -> None:
        """Its planned parent has taken its value in the backups, so their link and their routes work."""
        self._failed_rounds = self.planned.silent_rounds = 0
        cargo.proposal = None

    def close(self, planned: Route, cargo: Cargo, taker: int | None, is_sure: bool) -> None:
        """`taker` has taken its own value, and any proposal. It adopts only if it `is_sure` of its seat."""
        is_held = self._link.node in self._kinds.sensors(cargo.values)
        if self.seat and (taker is not None or is_held):  # It was confirmed, and has come back.
            self._leave(self.seat)
        elif cargo.proposal and taker is not None and taker not in self._kinds.sensors(self.child.sent_first):
            self.seat = Seat(taker, cargo.proposal, 0, cargo.proposal.cells)
            self._foster.move()
        for node, family in cargo.proposals.items() if is_sure else ():
            if self._adopted.pop(node, None) or not self.parent.has_heard(node):
                is_free = not any(map(family.overlaps, self._adopted.values()))
                if is_free and len(self._adopted) < _MOST_ADOPTED and self._fits(family, planned):
                    self._adopted[node] = family

    def _fits(self, family: Family, planned: Route) -> bool:
        seat, pause = self.seat or planned.seat, self._link.timetable.pause
        if any(map(family.overlaps, planned.families)) or not (seat or planned.role):
            return False
        if family.start in pause and family.end <= pause.stop and not (seat and seat.family.start in pause):
            return True
        return family.end <= (seat.family.start if seat else pause.start)
