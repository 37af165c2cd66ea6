"""A gateway's care of its tree: whom to blame for a gap, and when to change the tree.

The highest missing node on a path is the suspect. If it is blamed, its children are hung elsewhere and it is
then absent (absence.py). Every change becomes orders (orders.py), which travel as mail in a later call.
When a whole region is out (outage.py) nobody is blamed: the old tree is the best one for its return.
"""

from collections.abc import Iterable
from typing import Final

from msgspec.structs import replace

from oddspan.mesh import messages
from oddspan.mesh.absence import Absence
from oddspan.mesh.census import Coverage
from oddspan.mesh.cramp import Cramp
from oddspan.mesh.loans import Loans
from oddspan.mesh.messages import Mail, Note
from oddspan.mesh.orders import Orders, Path
from oddspan.mesh.outage import LARGE_GAP, is_region, is_wide, tops_of
from oddspan.mesh.route import Route
from oddspan.mesh.routing.router import Router
from oddspan.mesh.wire import Finish
from oddspan.site.survey import Survey

_STORM_SUSPECTS: Final = 12
_CALM_ROUNDS: Final = 8
"""In an outage and for this long after it, orders wait for the last call, and so risk no verdict."""
_ALARM_DECAY: Final = 0.85
_NOISY_ALARMS: Final = 12
"""Suspects that were back a round later, summed with that decay: about two a round."""
_MAX_SUSPECTS: Final = 24
"""Blamed in one round."""
_GRACE_ROUNDS: Final = 3
"""After the gateway's own reboot, sensors that rebooted with it get this long to find the clock."""
_RESTART_ROUNDS: Final = 16
"""For this long after that, or after an outage, any absent sensor may have lost the clock."""
_OVERDUE_ROUNDS: Final = 6
_IMPROVE_ROUNDS: Final = 16
_CRAMPED_IMPROVE_ROUNDS: Final = 240
_IMPROVE_ORDERS: Final = 40
_REPLANT_ROUNDS: Final = 6
"""A new tree's orders get this long to arrive before anyone is blamed."""


class Upkeep:
    def __init__(self, router: Router, survey: Survey, owed: Iterable[int] = ()) -> None:
        self._router, self._survey = router, survey
        self.loans = Loans(router, survey)
        self._absence = Absence(router, survey, self.loans)
        self.orders = Orders(router, survey.gateway, self._absence, owed)
        self._missing: set[int] = set()
        self._suspected: set[int] = set()
        self._streaks: dict[int, int] = {}
        """For how many rounds in a row, before this one, a node has been the highest one missing."""
        self._false_alarms, self._fresh_until = 0.0, 0
        self._round = self._blame_from = self._blamed = self._planned_round = self._mailed_round = 0
        self._calm_round = self._waking_until = 0
        self._mailless_rounds = 0
        """Since a last call had time for mail. Those that a repair made late do not count."""
        self._improve_round = _IMPROVE_ROUNDS - 1
        self._cramp = Cramp()
        self._returning: set[int] = set()

    def rebooted(self, round_: int) -> None:
        self._blame_from = self._planned_round = self._mailed_round = round_ + _GRACE_ROUNDS
        self.loans.rebooted()
        self.release(self.orders.owed.keys() - self._router.own)

    def open_round(self, round_: int) -> None:
        self._round, self._blamed = round_, 0
        self._absence.cramped = self._mailless_rounds > _OVERDUE_ROUNDS
        self._mailless_rounds += 1
        if self.orders.open_round(round_):
            self.release(self._absence.leaving)
            self._absence.leaving = set()
        self._streaks = {node: self._streaks.get(node, 0) + 1 for node in self._suspected}
        self._missing, self._suspected = set(), set()
        # While no station is up, every death looks like a loan, so a few of those make no outage.
        lending = len(self.loans.shaded) > LARGE_GAP
        if lending or len(self._absence.dark) > _STORM_SUSPECTS:
            self._calm_round = round_ + _CALM_ROUNDS
        if lending:
            self._waking_until = round_ + _RESTART_ROUNDS
        if homing := self.loans.open_round():
            # One that missed its notice is a dead relay to those below it, and is bypassed at once.
            self._absence.hosted -= homing
            self._calm_round = round_

    def replant_if_cramped(self, passless: bool) -> bool:
        """Call once a round. Returns whether the tree is new. Every sensor then gets a fresh chance."""
        absence, owed = self._absence, self.orders.owed.keys()
        share = self._cramp.note(passless, owed - absence.away() if owed else owed)
        if not (share and self._router.replant(share)):
            return False
        self._cramp = Cramp()
        for node in list(absence.nodes):
            absence.remove(node)
        self._blame_from = self._round + _REPLANT_ROUNDS
        self._missing, self._suspected, self._streaks = set(), set(), {}
        self.orders.take_changes(self._round)
        return True

    def welcome(self, coverage: Coverage) -> None:
        """Sensors that reported unasked are alive, and those that sent summaries are waiting for a call."""
        heard = coverage.heard
        self._false_alarms = self._false_alarms * _ALARM_DECAY + len(self._streaks.keys() & heard)
        self.orders.waiting = (self.orders.waiting - heard) | coverage.keepers.keys()
        absence, parent = self._absence, self._router.parent
        absence.heard(heard, self._round)
        if absence.dark and not self._is_outage(parent.keys() - heard, heard):
            for node in absence.dark - self.loans.above:
                absence.remove(node)

    def note_heard(self, heard: frozenset[int]) -> None:
        self.loans.note_heard(heard, self._absence.nodes.keys(), self.orders.owed.keys())

    def note_borders(self, finish: Finish) -> None:
        absence = self._absence
        self._dismiss(finish.returning, finish.dismiss)
        absence.offer(finish.adopt)
        self.loans.homing = frozenset(finish.homing)
        absence.hosted = self._router.own.intersection(finish.hosted, self._router.parent)
        for node in absence.dark & absence.hosted:
            absence.remove(node)
        self.loans.note_hosted(absence.hosted.difference(absence.nodes))
        for node in absence.hosted - self.loans.lent:
            absence.add([node], self._round)
            self.orders.lose_track(node)

    def hear(self, notes: list[Note]) -> set[int]:
        """Take in a pass's notes. Returns the nodes that were silent, and were not known to be absent."""
        router = self._router
        self.orders.settle({node for node, note in notes if note in (messages.SILENT, messages.UNTRIED)})
        for node, note in notes:
            if note == messages.KNOCKED:
                self._absence.knocked(node, self._round)
            elif note >= messages.LOSS_PERCENT and node in router.parent:
                router.observe(node, router.parent[node], (note - messages.LOSS_PERCENT) / 100)
        return {node for node, note in notes if note == messages.SILENT} - self._absence.nodes.keys()

    def review(self, heard: frozenset[int], silent: set[int], in_time: bool) -> None:
        """Blame and bypass whatever keeps sensors from being heard.

        If many are missing at once, or suspects keep coming back, only those that were missing in the round
        before too are blamed: changing the tree for a passing storm would outlast the storm. If the round
        cannot be mended `in_time`, those that left a call unanswered are blamed as well, but no others.
        """
        router, parent = self._router, self._router.parent
        if self._planned_round + (0 if self._absence.cramped else _OVERDUE_ROUNDS) < self._round:
            self.plan_ahead(roomy=False)
        self._missing = missing = parent.keys() - heard - self._absence.away() - self.loans.shaded
        if self._round < self._blame_from or not missing:
            return
        if self._is_outage(missing, heard):
            self._absence.darken(missing, self._round)
            self.release(missing - router.own)
            self._missing = set()
            return
        if needed := missing & self.loans.above:
            self._absence.darken(needed, self._round)
            missing -= needed
        tops = tops_of(parent, missing)
        suspects = {top for top in tops if self.orders.link_is_agreed(top) or self._streaks.get(top, 0) > 1}
        suspects.update(silent & missing)
        ranked = sorted(suspects, key=lambda node: (-len(router.subtree(node)), node))
        self._suspected |= suspects | tops
        quiet = len(suspects) <= _STORM_SUSPECTS and self._false_alarms < _NOISY_ALARMS
        blamed = [node for node in ranked if (quiet and (in_time or node in silent)) or node in self._streaks]
        del blamed[max(0, _MAX_SUSPECTS - self._blamed) :]
        spared = {below for node in suspects.difference(blamed) for below in router.subtree(node)}
        self._blame(blamed, spared)
        self._missing = (missing - spared) & parent.keys()

    def _is_outage(self, gap: set[int], heard: frozenset[int]) -> bool:
        """What an outage leaves behind looks like scattered failures, but is sensors that lost the clock."""
        parent = self._router.parent
        if is_region(self._survey, parent, gap, heard, known=bool(self._absence.dark)):
            self._waking_until = self._round + _RESTART_ROUNDS
        return self._round < self._waking_until and is_wide(parent, gap)

    def _blame(self, blamed: list[int], spared: set[int]) -> None:
        """Nothing is hung below a `spared` node, which is missing too."""
        router, absence = self._router, self._absence
        self._blamed += len(blamed)
        self._fresh_until = self._round + 2 if blamed else self._fresh_until
        if any(router.route(node).trunk for node in blamed):
            self._improve_round = min(self._improve_round, self._round + _IMPROVE_ROUNDS // 2)
        router.bypass(blamed, absence.away() | spared)
        for node in blamed:
            absence.add(router.subtree(node), self._round)
            self.orders.waiting.discard(node)
        absence.retry([node for node in blamed if node in router.own], spared)
        self.release([node for node in blamed if node not in router.own])

    def release(self, guests: Iterable[int]) -> None:
        self._router.release(guests)
        self.orders.take_changes(self._round)

    def _dismiss(self, returning: list[int], recalled: list[int]) -> None:
        """Send `recalled` guests home, with every guest below them.

        Own sensors among those are hung elsewhere. That starts once the guests' gateway is back, a round or
        more earlier, as an order and the notice would ring the same bells and drown each other.
        """
        router, absence = self._router, self._absence
        news, self._returning = set(returning) - self._returning, set(returning)
        if absence.leaving:
            return
        below = {
            node for guest in router.parent.keys() & (recalled or news) for node in router.subtree(guest)
        }
        if leaving := below - router.own:
            router.retry(
                (n for n in below - leaving if router.parent[n] in leaving), absence.away() | leaving
            )
            self.orders.take_changes(self._round)
            if recalled:
                absence.leaving = leaving
                self.orders.give_notice(leaving)

    def plan_ahead(self, roomy: bool) -> None:
        """Changes that can wait for the round's last call.

        An order that is lost can cost a subtree until a repair, so without room for repairs in a round the
        tree is improved only rarely, and takes no more guests.
        """
        absence, owed, round_ = self._absence, self.orders.owed, self._round
        self._planned_round = round_
        if hopeless := absence.hopeless_guests(round_):
            self.release(hopeless)
        absence.retry_due(round_)
        if roomy:
            absence.adopt(round_)
        stuck = {node for node, since in owed.items() if since + _IMPROVE_ROUNDS <= round_}
        settled = owed.keys() <= absence.nodes.keys() | stuck and not (self.loans.lent or absence.leaving)
        if settled and round_ >= self._improve_round + (0 if roomy else _CRAMPED_IMPROVE_ROUNDS):
            self._improve_round = round_ + _IMPROVE_ROUNDS
            self._router.improve(absence.nodes.keys() | self._missing | stuck, _IMPROVE_ORDERS)
        self.orders.take_changes(round_)

    def live_route(self, node: int) -> Route:
        """Trunk that is stranded below an absent node must not set the times of the rest."""
        route, dark = self._router.route(node), node in self._absence.nodes
        return replace(route, limbs=()) if dark and node not in self._absence.calling else route

    def _overdue(self, paths: list[Path]) -> bool:
        """Whether rounds keep ending too late for their last call to carry the mail."""
        return bool(paths) and self._mailed_round + _OVERDUE_ROUNDS < self._round

    def starved(self) -> bool:
        """Whether rounds have been too short for mail for so long that one must be given up to it."""
        return self._mailed_round + 2 * _OVERDUE_ROUNDS < self._round and bool(self.orders.paths())

    def at_stake(self) -> int:
        """How many sensors a pass with mail might bring into this round."""
        missing = self._missing
        if self._round < self._blame_from or (self._round < self._calm_round and not self._is_fresh(missing)):
            return 0
        helpful = missing and any(self.orders.is_urgent(path[-1], missing) for path in self.orders.paths())
        return len(missing) if helpful else 0

    def _is_fresh(self, gap: set[int]) -> bool:
        """Whether it is the large gap of a few dead relays, and no part of an outage."""
        parent = self._router.parent
        around = (peer for top in tops_of(parent, gap) for peer in self._survey.neighbours(top))
        return len(gap) > LARGE_GAP and not is_wide(parent, gap) and self._absence.dark.isdisjoint(around)

    def is_pressing(self) -> bool:
        """Whether a few sensors are worth a pass, which every other gateway would have to wait for."""
        return (self._round < self._fresh_until and self.at_stake() > 0) or self._overdue(self.orders.paths())

    def mail(self, final: bool) -> Mail | None:
        """The orders owed. Before the verdict, only those that it needs."""
        paths = self.orders.paths()
        self._mailless_rounds = 0 if final else max(0, self._mailless_rounds - 1)
        if final or self._overdue(paths):
            # Calls to an absent sensor come in pairs, of which the second must not wait its turn.
            if final or not (self._absence.cramped and self._absence.calling):
                self._mailed_round = self._round
        else:
            paths = [path for path in paths if self.orders.is_urgent(path[-1], self._missing)]
        after_outage = 0 < self._blame_from > self._round - _RESTART_ROUNDS
        return self.orders.mail(paths, self._missing, after_outage)
