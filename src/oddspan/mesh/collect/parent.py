"""A parent's side of the cells, by the rules in cells.py."""

from bisect import bisect_left
from collections.abc import Mapping
from typing import Final

from oddspan.errors import DecodeError
from oddspan.mesh.collect import cell_frames
from oddspan.mesh.collect.cargo import Cargo
from oddspan.mesh.collect.cell_frames import ALL_CONFIRMED, LACKING, MORE, Confirmation
from oddspan.mesh.collect.cells import (
    ABSENT_ROUNDS,
    LARGE_CELLS,
    RETRIES,
    excess_losses,
    first_try,
    question,
    united,
)
from oddspan.mesh.collect.values import Values
from oddspan.mesh.mac.hopping import retry_frequency
from oddspan.mesh.mac.link import Link
from oddspan.mesh.routes import Family, Route, ScheduleNotice
from oddspan.protocol.radio import BROADCAST, LISTEN, SEND, Frame, Steps

_MOST_DOUBTS: Final = 2.5
_DOUBT_MEMORY: Final = 0.93
_COPY_DOUBTS: Final = 2
"""A family that is not large gets a confirmation besides the echo after so many recent questions. A copy
counts as several. With fewer, chance alone keeps many families so, for more than the questions cost."""
_STORMY_LOSSES: Final = 1.3
"""Of a family's first tries. With fewer, storms would cost fewer readings, and calm days more bytes."""
_STORMY_CONFIRMATIONS: Final = 3


class _Roll:
    """What a parent knows of one family."""

    __slots__ = (
        "absent",
        "due",
        "failed",
        "first_tries",
        "followers",
        "losses",
        "pieces",
        "promised",
        "to",
        "vacant",
    )

    def __init__(self, link: Link, family: Family, to: int) -> None:
        self.to = to
        """Of its confirmations. An adopted child is named, since another may have proposed the same slots."""
        slots = range(family.start, family.confirmation(0))
        self.first_tries = [first_try(link, link.node, slot, link.round - 1) for slot in slots]
        self.failed = set(range(family.cells))
        """The cells whose last first tries have, or that have had none."""
        self.absent: dict[int, int] = {}
        """For how many rounds before this one a cell has been vacant."""
        self.vacant: set[int] = set()
        """The cells in which nothing has come in this round."""
        self.due: set[int] = set()
        """Those in which it listens in this sweep."""
        self.promised: set[int] = set()
        """Those whose frames have said more."""
        self.followers: set[int] = set()
        """Those that are not the first of their seats."""
        self.pieces: dict[tuple[int, int], dict[int, bytes]] = {}
        """Of this sweep, by sender and form."""
        self.losses = 0.0

    def open(self) -> None:
        self.absent = {cell: self.absent.get(cell, 0) + 1 for cell in self.vacant}
        self.due = set(range(len(self.first_tries)))
        self.vacant, self.promised, self.pieces = set(self.due), set(), {}

    def reopen(self) -> None:
        self.due, self.pieces = self.promised.union(self.awaited), {}

    @property
    def awaited(self) -> list[int]:
        return [
            cell for cell in self.due if cell not in self.vacant or self.absent.get(cell, 0) < ABSENT_ROUNDS
        ]

    @property
    def is_stormy(self) -> bool:
        return self.losses > _STORMY_LOSSES

    def note_first_tries(self, link: Link, family: Family) -> None:
        if self.due or self.losses:
            lost = self.due.difference(self.absent, self.followers)
            self.losses = excess_losses(self.losses, len(lost), family.cells - len(self.followers))
        for cell in self.due & self.failed:
            self.first_tries[cell] = first_try(link, link.node, family.start + cell, link.round)
        self.failed = set(self.due)


class Parent:
    __slots__ = (
        "_doubts",
        "_echo",
        "_had",
        "_is_moving",
        "_kinds",
        "_known",
        "_link",
        "_received",
        "_retries",
        "_rolls",
        "_round",
        "_told",
        "_unfinished",
        "_word",
        "summons",
    )

    def __init__(self, link: Link, kinds: int) -> None:
        self._link, self._kinds, self._round, self._retries = link, kinds, -2, RETRIES
        self._received: dict[int, Values] = {}
        """In `_round`, by sender."""
        self._unfinished: set[int] = set()
        """The senders of which that is only one load of two."""
        self._known: dict[int, Values] = {}
        """All that a sender sent in the round before."""
        self._word = ALL_CONFIRMED
        """What each confirmation of this round says, beside the cells."""
        self._echo = 0
        """As in a confirmation."""
        self._is_moving = False
        """Whether its children must be told of that."""
        self.summons = 0
        self.move()

    def move(self) -> None:
        """To other children."""
        self._rolls: dict[Family, _Roll] = {}
        self._had = 0
        self._told, self._doubts = 0, 0.0
        """The echo that they should know, and how many have lately missed it."""

    def vacant(self, family: Family) -> set[int]:
        """Its cells in which nothing came, when it last listened."""
        return self._rolls[family].vacant if family in self._rolls else set()

    def has_heard(self, node: int) -> bool:
        """In this round."""
        return self._round == self._link.round and node in self._received

    @property
    def lacks(self) -> bool:
        """Whether fewer values have come in this round than in the last."""
        return self._round == self._link.round and sum(map(len, self._received.values())) < self._had

    @property
    def is_stormy(self) -> bool:
        return any(each.is_stormy for each in self._rolls.values())

    def note_copy(self) -> None:
        """A child has sent its values again by the backups, so it has had no answer either."""
        self._told, self._doubts = 0, self._doubts + _COPY_DOUBTS

    def move_echo(self, echo: int) -> None:
        """Its own first try has failed, so its children may have missed that too."""
        self._echo, self._is_moving = self._echo and echo, True

    def collect(self, route: Route, cargo: Cargo, notice: ScheduleNotice | None) -> Steps[None]:
        """For a gateway, which has no seat between the sweeps."""
        if route.start == self._link.round:
            self.move()
        self.open(route, {}, notice)
        for shift in sorted({0, self._link.timetable.late_sweep}):
            for family in route.families:
                yield from self.sweep(family, shift, cargo)

    def open(
        self,
        route: Route,
        adopted: Mapping[int, Family],
        notice: ScheduleNotice | None,
        rest: bool = False,
        echo: int = 0,
    ) -> None:
        """Begin a round."""
        link, self._known = self._link, self._received
        self._had = sum(map(len, self._known.values())) if self._rolls else 0
        if self._round + 1 != link.round:
            self._known = {}
            self.move()
        while self._unfinished:
            self._known.pop(self._unfinished.pop(), None)
        rolls, self._rolls = self._rolls, {}
        for to, family in (*((BROADCAST, each) for each in route.families), *adopted.items()):
            roll = rolls.get(family)
            roll = self._rolls[family] = roll if roll and roll.to == to else _Roll(link, family, to)
            roll.open()
        self._received, self._round = {}, link.round
        self._retries = RETRIES - route.backup.fading if link.timetable.late_sweep else 2 * RETRIES + 1
        self._doubts *= _DOUBT_MEMORY
        self._is_moving, self._echo, self._told = echo != self._told, echo, echo
        self._word = ALL_CONFIRMED
        if rest or notice or self.summons:
            self._word = Confirmation(rest=rest, notice=notice, summons=self.summons)

    def sweep(self, family: Family, shift: int, cargo: Cargo) -> Steps[int]:
        """The one that is so many slots after the first. Returns the flags for its own frame."""
        link, roll = self._link, self._rolls[family]
        echo = self._echo * (roll.to == BROADCAST)
        is_last, is_large = link.timetable.is_last_sweep(shift + family.start), family.cells >= LARGE_CELLS
        tells = bool(shift or self._is_moving)
        # Each child gets two chances to be confirmed. The second is unasked where many would ask.
        if shift:
            roll.reopen()
            owes = bool(roll.due or self._word.rest) or family.tries < 2
            owes |= self._is_moving if echo else is_large
        else:
            owes = not echo or is_large or tells or self._word is not ALL_CONFIRMED
            owes |= self._doubts > _MOST_DOUBTS
        repeats = 0
        for attempt in range(family.tries):
            end, before = shift + family.confirmation(attempt), len(roll.due)
            if before:
                yield from self._listen(family, shift, attempt, cargo)
            if is_first := not (shift or attempt):
                roll.note_first_tries(link, family)
            came, stormy = len(roll.due) < before, roll.is_stormy
            awaits = bool(roll.due and (stormy or attempt < self._retries) and (is_first or roll.awaited))
            if owes or awaits or stormy or (came and (shift or roll.due or not echo)):
                word = self._word
                if (lacking := roll.due | roll.vacant) or stormy or (echo and tells):
                    bits = sum(1 << cell for cell in lacking)
                    word = word._replace(lacking=bits, stormy=stormy, echo=echo * tells)
                on = retry_frequency(link.node, link.base + shift + family.confirmation(0), attempt)
                if end >= link.now:
                    link.now = end + 1
                    yield SEND, link.base + end, on, roll.to, word.encode(link.round), False
                repeats = 1 if came else repeats + 1
            unasked = _STORMY_CONFIRMATIONS if stormy else 2 * (not link.timetable.late_sweep)
            if (owes := repeats < unasked) or awaits:
                continue
            if (
                not is_last
                or attempt + 1 == family.tries
                or (repeats and not (before or attempt))
                or link.now > end + 1
            ):
                break
            frame = yield LISTEN, link.base, (question(link, link.node, end),)
            link.now = end + 2
            if not (owes := bool(frame and frame[2] == link.node)):
                break
            self._doubts += 1
        if shift:
            return 0
        more = not is_last and bool(roll.promised or (roll.due and roll.awaited))
        return MORE * more | LACKING * bool(echo and (roll.due or self._word.rest))

    def _listen(self, family: Family, shift: int, attempt: int, cargo: Cargo) -> Steps[None]:
        """The whole of a seat is lacking until its message is read."""
        link, roll = self._link, self._rolls[family]
        start, due = shift + family.confirmation(attempt) - family.cells, roll.first_tries
        if shift or attempt:
            first = link.base + shift + family.start
            due = [
                start + cell << 4 | retry_frequency(link.node, first + cell, attempt)
                for cell in sorted(roll.due)
            ]
        while due := due[bisect_left(due, link.now << 4) :]:
            frame: Frame | None = yield LISTEN, link.base, due
            link.now = (frame[0] - link.base if frame else due[-1] >> 4) + 1
            if not frame or frame[2] != link.node or roll.to not in (BROADCAST, frame[1]):
                continue
            _, sender, _, body = frame
            flags, cell = cell_frames.flags_of(body), link.now - 1 - start
            body, seat = body[1:] if flags else body, range(cell, cell + 1)
            if cell_frames.is_piece(body):
                body, seat = cell_frames.join(roll.pieces.setdefault((sender, body[0]), {}), body, cell)
                roll.followers.update(seat[1:])
            is_part = bool(flags & MORE) and (not shift or sender not in self._received)
            if body and self._take(sender, body, cargo):
                if is_part:
                    self._unfinished.add(sender)
                    roll.promised.update(roll.vacant.intersection(seat))
                elif shift:
                    self._unfinished.discard(sender)
                roll.due.difference_update(seat)
                roll.vacant.difference_update(seat)
                due = due[bisect_left(due, start + seat.stop << 4) :]

    def _take(self, sender: int, body: bytes, cargo: Cargo) -> bool:
        try:
            held, notes = cell_frames.decode(body, self._known.get(sender), sender, self._kinds)
        except DecodeError:
            return False
        self._received[sender] = united(self._received.get(sender), held)
        cargo.values.update(held)
        if notes and self._link.has_room(len(body)):
            cargo.add(Cargo({}, notes, []))
        return True
