"""The usual way of a value: in its holder's own cell, to its parent.

A parent listens in its family's cells, and then says in one broadcast which it lacks. That costs fewer bytes
than an acknowledgement for each, and gives the children the time. Those that it lacks try again at once, so a
lost frame makes nobody late.

A link that fades or has died fails every try. So most seats have a *proxy*: a sibling that learns of the lack
from the same broadcast, overhears the second try, and repeats it as the third. That costs no idle listening.

A child that was confirmed in the last round sends only the changes since then. A parent that does not hold
that very round's values cannot read them, says that it lacks the cell, and gets the values in full. A child
has cells enough for that, and its frames say how many it is using.
"""

from bisect import bisect_left
from enum import Enum
from typing import Final

from oddspan.detect.bits import Reader, Writer, unzigzag, zigzag
from oddspan.errors import DecodeError
from oddspan.mesh.collect.cargo import Cargo, Notes, read_cargo, write_cargo
from oddspan.mesh.collect.values import Values
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import retry_frequency
from oddspan.mesh.mac.link import FRAGMENT_BYTES, Link
from oddspan.mesh.recorder import SUMMONS_BYTES
from oddspan.mesh.routes import NOTICE_BYTES, Family, ScheduleNotice, Seat
from oddspan.protocol.radio import BROADCAST, LISTEN, MAX_PAYLOAD, SEND, Frame, Steps

CELL_VALUES: Final = 30
"""So many fit a frame in full, with their names."""
MOST_CELLS: Final = 16
"""Of one child: a piece has four bits for each count."""
REPEATING_CELLS: Final = 2
"""From this size on a family is confirmed twice. That is cheaper than its children's doubts."""
_LOSSY: Final = 0.13
"""Where a cell's first try fails so often, the child is as likely to miss a confirmation, and it gets
three."""
_LOSS_LEARNING: Final = 0.06
"""The weight of the latest round in that."""
PROXY_TRIES: Final = 2, 4
"""Those of a seat that are its proxy's, from 0."""
_DOUBTFUL_TRIES: Final = 3
"""For a cell that was empty in the last round too. The last is its proxy's."""
_HOPEFUL: Final = 0.7
"""How often retries are at first taken to help."""
_RETRY_LEARNING: Final = 0.15
"""The weight of the latest round in that."""
_FUTILE: Final = 0.25
"""Retries are cut short once they help less often than this. A few tries remain, so that it can tell if
that ends."""
_TROUBLE_ROUNDS: Final = 120
_USUAL_FAILING: Final = 1 / 7
"""Once in so many rounds a child may report a seat whose first try fails more often."""
_SILENT_ROUNDS: Final = 2
_REMINDING_ROUNDS: Final = 8
"""It also reports when its parent has been silent for so long, and for each odd multiple of the latter."""
_SINCE_LAST: Final = 1
"""In a VALUES frame: it refers to the last round."""
_PIECE: Final = 2
"""In a VALUES frame: it is from a seat of several cells. Their number, and which of how many it is,
follow."""
_PROXIED: Final = frames.VALUES | 4
"""A proxy's frame: the sibling's address follows, and then its frame."""
_PROXY_BYTES: Final = 5
_REST: Final = 1
"""In a confirmation: the gateway has been silent for some rounds, so the cluster should stop and scan."""
_NOTICE: Final = 2
"""In a confirmation: a notice follows."""
_SUMMONS: Final = 16
"""In a confirmation: it ends with a snapshot's summons."""


class CellReceipt(Enum):
    CONFIRMED = 0
    UNCONFIRMED = 1
    TOLD_TO_REST = 2


def encode(held: Values, notes: Notes, known: Values | None, sender: int, kinds: int) -> bytes:
    """The keys of `known` rise."""
    if known and not notes and held.keys() == known.keys():
        codes = [zigzag(held[key] - before) for key, before in known.items()]
        if len(codes) == 1 and codes[0] < 256:
            return bytes(codes)
        if (width := max(codes).bit_length() or 1) <= frames.DETAIL:
            word = 0
            for code in codes:
                word = word << width | code
            return bytes((frames.CHANGES | width,)) + word.to_bytes((width * len(codes) + 7) // 8)
    out = Writer()
    if known:
        out.rising(place for place, key in enumerate(known) if key not in held)
        out.rice([zigzag(held[key] - before) for key, before in known.items() if key in held])
        held = {key: value for key, value in held.items() if key not in known}
    write_cargo(out, Cargo(held, notes, []), sender, kinds, 0)
    return bytes((frames.VALUES | _SINCE_LAST * bool(known),)) + out.to_bytes()


def decode(body: bytes, known: Values | None, sender: int, kinds: int) -> tuple[Values, Notes | None]:
    if len(body) == 1 and known and len(known) == 1:
        (key,) = known
        return {key: known[key] + unzigzag(body[0])}, None
    kind, detail = (body[0] & frames.KIND, body[0] & frames.DETAIL) if len(body) > 1 else (-1, 0)
    held = {}
    if kind == frames.CHANGES and known and len(body) - 1 == (detail * len(known) + 7) // 8:
        word, mask, shift = int.from_bytes(body[1:]), (1 << detail) - 1, detail * len(known)
        for key, before in known.items():
            shift -= detail
            held[key] = before + unzigzag(word >> shift & mask)
        return held, None
    if kind != frames.VALUES or (detail and not known):
        raise DecodeError("a cell refers to values that its parent does not hold")
    source = Reader(body[1:])
    if detail and known:
        gone = set(source.rising())
        keys = [key for place, key in enumerate(known) if place not in gone]
        held = {
            key: known[key] + unzigzag(code) for key, code in zip(keys, source.rice(len(keys)), strict=True)
        }
    rest = read_cargo(source, sender, kinds, 0)
    return dict(sorted((held | rest.values).items())), rest.notes


def _pieces(body: bytes, cells: int, since_last: bool, size: int) -> list[bytes]:
    count, head = -(-len(body) // size), frames.VALUES | _PIECE | _SINCE_LAST * since_last
    heads = (bytes((head, cells - 1, index << 4 | count - 1)) for index in range(count))
    return [each + body[index * size :][:size] for index, each in enumerate(heads)]


class _Retries:
    """Whether they help. Where links fade for seconds, a retry meets the same fade and only costs bytes."""

    __slots__ = ("_helped",)

    def __init__(self) -> None:
        self._helped = _HOPEFUL
        """In what part of the recent rounds that needed them."""

    def note(self, helped: bool) -> None:
        self._helped += (helped - self._helped) * _RETRY_LEARNING

    @property
    def are_futile(self) -> bool:
        return self._helped < _FUTILE


class Parent:
    __slots__ = (
        "_kinds",
        "_link",
        "_loss",
        "_proxied",
        "_received",
        "_retries",
        "_round",
        "summons",
        "vacant",
    )

    def __init__(self, link: Link, kinds: int) -> None:
        self._link, self._kinds, self._round = link, kinds, -2
        self._retries = _Retries()
        self._received: dict[int, Values] = {}
        """In `_round`, by sender."""
        self.vacant: dict[Family, set[int]] = {}
        """The cells that it then lacked."""
        self._proxied: dict[Family, set[int]] = {}
        """Those that came from proxies."""
        self._loss: dict[tuple[Family, int], float] = {}
        """How often a cell has lately needed a retry."""
        self.summons = 0

    @property
    def received(self) -> dict[int, Values]:
        """In this round, by sender."""
        return self._received if self._round == self._link.round else {}

    def has_heard(self, seat: Seat) -> bool:
        """Whether that child's own frame has come in this round, and not its proxy's."""
        return all(seat.first not in each.get(seat.family, ()) for each in (self.vacant, self._proxied))

    def collect(
        self, families: tuple[Family, ...], cargo: Cargo, notice: ScheduleNotice | None, rest: bool = False
    ) -> Steps[None]:
        link, vacant, proxied = self._link, self.vacant, self._proxied
        told = notice.encode(link.round) if notice else b""
        known = self._received if self._round + 1 == link.round else {}
        self._received, self.vacant, self._proxied, self._round = {}, {}, {}, link.round
        self._loss = {
            cell: loss * (1 - _LOSS_LEARNING)
            for cell, loss in self._loss.items()
            if loss > _LOSS_LEARNING / 4
        }
        for family in families:
            lacking, pieces = set(range(family.cells)), dict[tuple[int, int], dict[int, bytes]]()
            repeats = 0
            for attempt in range(family.tries):
                start, before = family.confirmation(attempt) - family.cells, len(lacking)
                due = self._cells(family, attempt, lacking)
                while due:
                    frame: Frame | None = yield LISTEN, link.base, due
                    if not frame:
                        link.now = (due[-1] >> 4) + 1
                        break
                    slot, sender, to, body = frame
                    link.now, cell = slot - link.base + 1, slot - link.base - start
                    due = due[bisect_left(due, link.now << 4) :]
                    if to != link.node:
                        continue
                    if aside := len(body) > _PROXY_BYTES and body[0] == _PROXIED and set(lacking):
                        sender, body = int.from_bytes(body[1:_PROXY_BYTES]), body[_PROXY_BYTES:]
                    if len(body) > 3 and body[0] & ~_SINCE_LAST == frames.VALUES | _PIECE:
                        self._take_piece(sender, cell, body, pieces, lacking, known, cargo)
                        due = self._cells(family, attempt, lacking)
                    elif self._take(sender, body, known, cargo):
                        lacking.remove(cell)
                    if aside:
                        self._proxied.setdefault(family, set()).update(aside - lacking)
                on = retry_frequency(link.node, link.base + family.confirmation(0), attempt)
                said = _confirmation(lacking, rest, told, self.summons)
                yield from link.broadcast(start + family.cells, said, on)
                if not attempt:
                    wanted = lacking.difference(vacant.get(family, ()))
                    lost = wanted.difference(proxied.get(family, ()))
                repeats = repeats + 1 if len(lacking) == before else 1
                if self._retries.are_futile and (not lacking or attempt + 1 >= _DOUBTFUL_TRIES):
                    break
                awaited = lacking & wanted or (lacking and attempt + 1 < _DOUBTFUL_TRIES)
                if not awaited and repeats >= self._repeats(family, lost):
                    break
            if lost:
                retried = lost.difference(lacking, self._proxied.get(family, ()))
                self._retries.note(bool(retried))
                for cell in retried:
                    self._loss[family, cell] = self._loss.get((family, cell), 0) + _LOSS_LEARNING
            if lacking:
                self.vacant[family] = lacking

    def _cells(self, family: Family, attempt: int, lacking: set[int]) -> list[int]:
        """Those that are still to come in this attempt."""
        link, start = self._link, family.confirmation(attempt) - family.cells
        first = link.base + family.start
        return [
            start + cell << 4 | retry_frequency(link.node, first + cell, attempt)
            for cell in sorted(lacking)
            if start + cell >= link.now
        ]

    def _repeats(self, family: Family, lost: set[int]) -> int:
        """How often to confirm the last cell that came. A child that hears none sends copies every way."""
        if self._loss and any(loss > _LOSSY and each == family for (each, _), loss in self._loss.items()):
            return 3
        return 2 if lost or family.cells >= REPEATING_CELLS else 1

    def _take_piece(
        self,
        sender: int,
        cell: int,
        piece: bytes,
        pieces: dict[tuple[int, int], dict[int, bytes]],
        lacking: set[int],
        known: dict[int, Values],
        cargo: Cargo,
    ) -> None:
        """The whole seat is lacking until the message is read, so that a child knows nothing else."""
        index, count = piece[2] >> 4, 1 + (piece[2] & 15)
        own = pieces.setdefault((sender, piece[0]), {})
        own[index] = piece[3:]
        if len(own) == count and self._take(
            sender, b"".join(own[each] for each in sorted(own)), known, cargo
        ):
            lacking.difference_update(range(cell - index, cell - index + piece[1] + 1))

    def _take(self, sender: int, body: bytes, known: dict[int, Values], cargo: Cargo) -> bool:
        try:
            held, notes = decode(body, known.get(sender), sender, self._kinds)
        except DecodeError:
            return False
        self._received[sender] = held
        known.pop(sender, None)
        cargo.values.update(held)
        if notes and self._link.has_room(len(body)):
            cargo.add(Cargo({}, notes, []))
        return True


def _confirmation(lacking: set[int], rest: bool, notice: bytes, summons: int) -> bytes:
    if not (lacking or rest or notice or summons):
        return b""
    bits = sum(1 << cell for cell in lacking)
    head = frames.CONFIRMATION | _REST * rest | _NOTICE * bool(notice) | _SUMMONS * bool(summons)
    tail = summons.to_bytes(SUMMONS_BYTES * bool(summons))
    return bytes((head,)) + notice + bits.to_bytes(bits.bit_length() // 8 + 1) + tail


class Child:
    """A sensor's side of one seat."""

    __slots__ = (
        "_kinds",
        "_known",
        "_lacking",
        "_link",
        "_retries",
        "_round",
        "_told",
        "failures",
        "notice",
        "rounds",
        "sent",
        "silent_rounds",
        "summons",
    )

    def __init__(self, link: Link, kinds: int) -> None:
        self._link, self._kinds, self._retries = link, kinds, _Retries()
        self.move()

    def move(self) -> None:
        """To another seat."""
        self._round = -2
        self._known: Values | None = None
        """What was confirmed in `_round`."""
        self.rounds = self.failures = 0
        """In this seat, and those of them in which the first try was not confirmed."""
        self._told = _USUAL_FAILING
        """The part of them that the gateway takes to fail, at most."""
        self.notice: ScheduleNotice | None = None
        self.summons = 0
        """These two are the last that its parent gave."""
        self.silent_rounds = 0
        """In a row, without a word from the parent."""
        self._lacking = -1
        """A bit for each of the family's cells that it has not heard confirmed in `_round`."""
        self.sent: Cargo | None = None
        """What it sent then, unless it has heard that confirmed."""

    def tells_trouble(self) -> bool:
        """Ask once in each round. A report crosses the whole trunk, so chance alone must not cause one."""
        link, rounds = self._link, self.rounds
        due = not (link.round + link.node) % _TROUBLE_ROUNDS and 2 * rounds >= _TROUBLE_ROUNDS
        # One that mostly fails may have missed a schedule, and says so until that is mended.
        if worse := due and self.failures > min(self._told, 1 / 2) * rounds + rounds**0.5 / 2:
            self._told = self.failures / rounds
        reminds = self.silent_rounds % (2 * _REMINDING_ROUNDS) == _REMINDING_ROUNDS
        return worse or reminds or self.silent_rounds == _SILENT_ROUNDS

    def vouches_for(self, seat: Seat, slot: int) -> bool:
        """Whether it covers the cell in this slot, and has heard it confirmed."""
        cell = slot - seat.family.start
        return cell in seat.covers and not self._lacking >> cell & 1

    def report(self, seat: Seat, cargo: Cargo, for_time: bool, quiet: bool) -> Steps[CellReceipt]:
        """Takes out of the cargo what the parent confirms. If `quiet`, it sends only once it hears the
        parent."""
        link, (parent, family, first, _, proxied, covers) = self._link, seat
        known = self._known if self._round + 1 == link.round else None
        known_before = known is not None
        self._known, self._round, self.rounds, self._lacking = None, link.round, self.rounds + 1, -1
        load = self.sent = Cargo(dict(sorted(cargo.values.items())), dict(cargo.notes), [])
        payloads, overheard = self._fit(seat, load, known), dict[int, bytes]()
        count, heard, receipt = len(load.values), False, CellReceipt.UNCONFIRMED
        tries = min(family.tries, 2 + proxied) if self._retries.are_futile else family.tries
        failures, helped, trying = self.failures, False, True
        for attempt in range(family.tries):
            hopeless = not heard and (attempt if quiet else attempt > proxied and self.silent_rounds > 1)
            trying = trying and attempt < tries and not hopeless
            lacking = [cell for cell in covers if self._lacking >> cell & 1] if heard else []
            lacking = lacking if attempt < 2 else [cell for cell in lacking if cell in overheard]
            if not (trying or lacking):
                break
            end = family.confirmation(attempt)
            if (start := end - family.cells) + first < link.now:
                continue
            # By cell: what it sends, or nothing where it listens.
            turns = {cell: overheard.get(cell) for cell in lacking if attempt == 1 or attempt in PROXY_TRIES}
            # Silence after the first try most likely means that only the confirmation was lost.
            waits = not heard and (quiet or (attempt == 1 and not proxied))
            if trying and not (waits or (proxied and attempt in PROXY_TRIES)):
                if attempt > 1 and known:
                    payloads, known = self._fit(seat, load, None), None
                turns.update(enumerate(payloads, first))
            for cell, payload in sorted(turns.items()):
                on = retry_frequency(parent, link.base + family.start + cell, attempt)
                if payload:
                    yield SEND, link.base + start + cell, on, parent, payload, False
                    continue
                frame = yield LISTEN, link.base, (start + cell << 4 | on,)
                if frame and frame[2] == parent and len(frame[3]) + _PROXY_BYTES <= MAX_PAYLOAD:
                    overheard[cell] = bytes((_PROXIED,)) + frame[1].to_bytes(_PROXY_BYTES - 1) + frame[3]
            on = retry_frequency(parent, link.base + family.confirmation(0), attempt)
            frame = yield LISTEN, link.base, (end << 4 | on,)
            link.now = end + 1
            said = frame[3] if frame and frame[1] == parent and frame[2] == BROADCAST else None
            if said is not None and (not said or said[0] & frames.KIND == frames.CONFIRMATION):
                heard = True
                if for_time:
                    yield from link.take_time()
                if said and said[0] & _REST:
                    receipt, helped = CellReceipt.TOLD_TO_REST, True
                    break
                bits = said[1:]
                if said and said[0] & _SUMMONS:
                    bits, self.summons = bits[:-SUMMONS_BYTES], int.from_bytes(said[-SUMMONS_BYTES:])
                if len(bits) > NOTICE_BYTES and said[0] & _NOTICE:
                    self.notice, bits = ScheduleNotice.decode(bits, link.round), bits[NOTICE_BYTES:]
                self._lacking = int.from_bytes(bits)
                if receipt is CellReceipt.UNCONFIRMED and not self._lacking >> first & 1:
                    cargo.remove(load)
                    # If it has had to leave some out since its first try, the parent may hold either form.
                    self._known, self.sent = load.values if len(load.values) == count else None, None
                    receipt, trying = CellReceipt.CONFIRMED, False
                    helped = not (proxied and attempt in PROXY_TRIES)
            self.failures += trying and not attempt
        if self.failures > failures and known_before:
            self._retries.note(helped)
        self.silent_rounds = 0 if heard else self.silent_rounds + 1
        return receipt

    def _fit(self, seat: Seat, load: Cargo, known: Values | None) -> list[bytes]:
        """Takes out what its cells cannot hold, notes first. That stays in the cargo, for the backups."""
        size = (MAX_PAYLOAD if seat.cells == 1 else FRAGMENT_BYTES) - _PROXY_BYTES * seat.proxied
        room = size * seat.cells
        while len(body := encode(load.values, load.notes, known, self._link.node, self._kinds)) > room:
            for _ in range(1 + len(load.notes or load.values) // 8):
                (load.notes or load.values).popitem()
        return [body] if seat.cells == 1 else _pieces(body, seat.cells, bool(known), size)
