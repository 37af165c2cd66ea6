"""A child's side of the cells, by the rules in cells.py."""

from bisect import bisect_left
from enum import Enum
from typing import Final

from oddspan.mesh.collect import cell_frames
from oddspan.mesh.collect.cargo import Cargo
from oddspan.mesh.collect.cell_frames import ALL_CONFIRMED, LACKING, MORE, Confirmation, is_upward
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
from oddspan.mesh.mac.hopping import draw, retry_frequency
from oddspan.mesh.mac.link import Link
from oddspan.mesh.routes import ScheduleNotice, Seat
from oddspan.protocol.radio import BROADCAST, LISTEN, SEND, Frame, Steps

_STORMY_LOSSES: Final = 2.0
"""More than a parent's, as they include the confirmations that it has missed."""
_FEW_PART: Final = 4
"""Late values go in full if they are under one in so many. As changes, they would name all the others."""
_TROUBLE_ROUNDS: Final = 120
_USUAL_FAILING: Final = 1 / 7
"""Once in so many rounds a child may report a seat whose first try fails more often."""
_SILENT_ROUNDS: Final = 2
_REMINDING_ROUNDS: Final = 8
"""It also reports when its parent has been silent for so long, and for each multiple of the latter. One that
is adopted leaves out every second."""


class CellReceipt(Enum):
    CONFIRMED = 0
    UNCONFIRMED = 1
    TOLD_TO_REST = 2


class Child:
    """A sensor's side of one seat."""

    __slots__ = (
        "_confirmed",
        "_echo",
        "_failed",
        "_failed_before",
        "_first",
        "_first_tries",
        "_flags",
        "_is_whole",
        "_kinds",
        "_known",
        "_link",
        "_load",
        "_losses",
        "_round",
        "_stormy",
        "_to",
        "_told",
        "failures",
        "is_lacked",
        "notice",
        "rounds",
        "silent_rounds",
        "summons",
    )

    def __init__(self, link: Link, kinds: int, to: int = BROADCAST) -> None:
        """`to` is the destination of its confirmations."""
        self._link, self._kinds, self._to = link, kinds, to
        self.move()

    def move(self) -> None:
        """To another seat."""
        self._round = -2
        self._known: Values | None = None
        """What its parent holds of the round before `_round`."""
        self._first: Values = {}
        self._confirmed: Values = {}
        self._load: Cargo | None = None
        """Of `_round`: what it sent in the first sweep, what has been confirmed, and what has yet to be."""
        self._flags = 0
        """Of its last load."""
        self._is_whole = False
        """Whether its parent holds the same values, whichever form of a load has come."""
        self._first_tries: list[int] = []
        self._failed = self._failed_before = False
        """Whether its parent has said that they failed in `_round`, and whether they may have before."""
        self.is_lacked = False
        """Whether its parent has said so since its last try."""
        self._echo = 0
        """As its parent last gave it."""
        self._losses, self._stormy = 0.0, -1
        """Its own recent ones beyond the usual, and the last round in which its parent's make a storm."""
        self.rounds = self.failures = 0
        """In this seat, and those of them in which the first try was not confirmed."""
        self._told = _USUAL_FAILING
        """The part of them that the gateway takes to fail, at most."""
        self.notice: ScheduleNotice | None = None
        self.summons = 0
        """These two are the last that its parent gave."""
        self.silent_rounds = 0
        """In a row, without a word from the parent."""

    def tells_trouble(self, is_adopted: bool = False) -> bool:
        """Ask once in each round. A report crosses the whole trunk, so chance alone must not cause one."""
        link, rounds = self._link, self.rounds
        due = not (link.round + link.node) % _TROUBLE_ROUNDS and 2 * rounds >= _TROUBLE_ROUNDS
        # One that mostly fails may have missed a schedule, and says so until that is mended.
        if worse := due and self.failures > min(self._told, 1 / 2) * rounds + rounds**0.5 / 2:
            self._told = self.failures / rounds
        turns, rest = divmod(self.silent_rounds, _REMINDING_ROUNDS)
        reminds = not rest and bool(turns % 2 if is_adopted else turns)
        return worse or reminds or self.is_newly_silent

    @property
    def is_newly_silent(self) -> bool:
        return self.silent_rounds == _SILENT_ROUNDS

    @property
    def sent_first(self) -> Values:
        """In this round's first sweep, and so with its own value."""
        return self._first if self._round == self._link.round else {}

    @property
    def is_in_doubt(self) -> bool:
        """Whether its parent has yet to confirm its last load."""
        return self._load is not None

    @property
    def is_due(self) -> bool:
        """Whether it has a part in the next sweep."""
        return self.is_in_doubt or bool(self._flags & MORE)

    @property
    def is_stormy(self) -> bool:
        return self._losses > _STORMY_LOSSES or self._stormy >= self._link.round

    @property
    def _moves(self) -> bool:
        """To another frequency. One failure is far more often chance, and the next frequency may be bad."""
        return self._failed and self._failed_before

    def open(self, seat: Seat) -> int:
        """Begin a round. Returns its first try, as in a LISTEN."""
        link, follows = self._link, self._round + 1 == self._link.round
        # One round of silence mostly means that only the confirmation was lost.
        if self._moves or self.silent_rounds > 1 or not follows:
            first = seat.family.start + seat.first
            slots = range(first, first + seat.cells)
            self._first_tries = [first_try(link, seat.parent, slot, link.round - 1) for slot in slots]
        self._failed_before = self._failed or bool(self.silent_rounds) or not follows
        self._known = self._confirmed if follows and self._is_whole and self._load is None else None
        self._round, self._confirmed, self._load, self._flags = link.round, {}, None, MORE
        self._is_whole, self._failed, self.is_lacked = True, False, False
        self.rounds, self.silent_rounds = self.rounds + 1, self.silent_rounds + 1
        return self._first_tries[0]

    def next_try(self, seat: Seat) -> int:
        """The next round's first, if it knows that to be another than this round's."""
        link = self._link
        return self._moves and first_try(link, seat.parent, seat.family.start + seat.first, link.round)

    def glance(self, seat: Seat) -> Steps[None]:
        """In place of a round in this seat: is the parent there? It says in every round whom it lacks."""
        link, slot = self._link, seat.family.confirmation(0)
        self.rounds, self.failures = self.rounds + 1, self.failures + 1
        self.silent_rounds += 1
        if slot >= link.now:
            on = retry_frequency(seat.parent, link.base + slot, 0)
            yield from self._hear(seat.parent, [slot << 4 | on], for_time=False)

    def report(
        self, seat: Seat, shift: int, cargo: Cargo, flags: int, for_time: bool, quiet: bool
    ) -> Steps[CellReceipt]:
        """Takes out of the cargo what the parent confirms. If `quiet`, it sends only once it hears the
        parent."""
        link, (parent, family, first, _) = self._link, seat
        is_last, receipt = link.timetable.is_last_sweep(shift + family.start), CellReceipt.UNCONFIRMED
        sends = self._failed or (not quiet and (bool(self._flags & MORE) or self.is_stormy))
        load, known, payloads = self._pack(seat, shift, cargo, flags)
        count, is_sent = len(load.values), bool(shift) and not quiet
        for attempt in range(family.tries):
            end = shift + family.confirmation(attempt)
            if (start := end - family.cells + first) < link.now:
                continue
            if sends and known and attempt + bool(shift) > 1:
                payloads, known = cell_frames.fit(load, None, seat.cells, link.node, self._kinds), None
                self._is_whole &= len(load.values) == count
            for index, payload in enumerate(cell_frames.flagged(payloads, self._flags) if sends else ()):
                if shift or attempt:
                    on = retry_frequency(parent, link.base + shift + family.start + first + index, attempt)
                else:
                    on = self._first_tries[index] & 15
                yield SEND, link.base + start + index, on, parent, payload, False
                is_sent, self.is_lacked = True, False
            # Silence after a first try most likely means that the echo will confirm it.
            stays = self.is_stormy or ((is_last or self._failed) and attempt < RETRIES)
            stays |= not attempt and (family.cells >= LARGE_CELLS or self._losses > 0)
            stays &= attempt + 1 < family.tries and self.silent_rounds <= ABSENT_ROUNDS * (not quiet)
            cells = [end << 4 | retry_frequency(parent, link.base + shift + family.confirmation(0), attempt)]
            if not (stays or shift or quiet) and end < self._echo >> 4 < link.timetable.late_sweep:
                cells.append(self._echo)
            word = yield from self._hear(parent, cells, for_time)
            if word and word.rest:
                receipt = CellReceipt.TOLD_TO_REST
                break
            if word and is_sent and not word.lacking >> first & 1:
                cargo.remove(load)
                self._confirmed, self._load = united(self._confirmed, load.values), None
                receipt = CellReceipt.CONFIRMED
                break
            if word:
                sends = self.is_lacked = True
                self._failed |= not self._confirmed
            elif not stays:
                break
            else:
                sends = self.is_stormy or not link.timetable.late_sweep
                # Two that had no answer in the last round may have collided.
                yields = self.silent_rounds > 1 and draw(2, link.node, link.base + end)
                if is_last and (first or not sends) and not yields:
                    cell = question(link, parent, end)
                    yield SEND, link.base + (cell >> 4), cell & 15, parent, b"", False
        if not shift and ((is_lost := self._failed or self._load is not None) or self._losses):
            self.failures, self._losses = self.failures + is_lost, excess_losses(self._losses, is_lost, 1)
        return receipt

    def _pack(
        self, seat: Seat, shift: int, cargo: Cargo, flags: int
    ) -> tuple[Cargo, Values | None, list[bytes]]:
        """This sweep's load, the values that its frames refer to, and the frames."""
        link, doubted, known = self._link, self._load, self._known
        if doubted is not None and not self._flags & MORE:
            return doubted, known, cell_frames.fit(doubted, known, seat.cells, link.node, self._kinds)
        load = self._load = Cargo(dict(sorted(cargo.values.items())), dict(cargo.notes), [])
        if shift and known and len(load.values) * _FEW_PART < len(known):
            known = None
        payloads = cell_frames.fit(load, known, seat.cells, link.node, self._kinds)
        if shift:
            self._flags = MORE * (doubted is None)
            self._is_whole &= doubted is None or doubted.values.keys() <= load.values.keys()
        else:
            is_cut = len(load.values) < len(cargo.values) or len(load.notes) < len(cargo.notes)
            is_last = link.timetable.is_last_sweep(seat.family.start)
            self._flags = flags & ~MORE if is_last else flags | MORE * is_cut
            self._first = load.values
        return load, known, payloads

    def _hear(self, parent: int, cells: list[int], for_time: bool) -> Steps[Confirmation | None]:
        """A confirmation in the first of these cells, or the echo in the second."""
        link, first = self._link, cells[0] >> 4
        while cells:
            frame: Frame | None = yield LISTEN, link.base, cells
            link.now = (frame[0] - link.base if frame else cells[-1] >> 4) + 1
            is_echo = link.now > first + 1
            if (
                not frame
                or frame[1] != parent
                or not (is_upward(frame[3]) if is_echo else frame[2] == self._to)
            ):
                cells = cells[bisect_left(cells, link.now << 4) :]
                continue
            if is_echo:
                word = None if cell_frames.flags_of(frame[3]) & LACKING else ALL_CONFIRMED
            else:
                word = Confirmation.decode(frame[3], link.round)
            self.silent_rounds = 0
            if for_time:
                yield from link.take_time()
            if word and word is not ALL_CONFIRMED:
                self._echo, self.notice = word.echo or self._echo, word.notice or self.notice
                self.summons = word.summons or self.summons
                self._stormy = link.round + 1 if word.stormy else self._stormy
            return word
        return None
