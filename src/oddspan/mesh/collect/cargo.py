"""All that a node has to pass on towards the gateway. Each thing in it is named, so a copy does no harm."""

from collections.abc import Mapping
from enum import IntEnum
from itertools import cycle, islice
from typing import Final

from oddspan.detect.bits import Reader, Writer
from oddspan.mesh.collect import values
from oddspan.mesh.collect.reports import Report, read_report, write_report
from oddspan.mesh.collect.values import Values
from oddspan.mesh.routes import Family

MOST_VALUES: Final = 900
MOST_NOTE_BYTES: Final = 5500
"""A load is at most half of either. A sensor that holds more than that takes no more by the fallback."""
_VALUE_BYTES: Final = 4
NO_TRAIL: Final = frozenset[int]()
PROPOSED_TRIES: Final = 3
_NO_PROPOSALS: Final[Mapping[int, Family]] = {}


class Topic(IntEnum):
    """Of a note, which is a sensor's news for the gateway."""

    RECEIPT = 0
    """For a route and the fallback held with it. Its one byte tells those from other recent ones."""
    CHARGE = 1
    TROUBLE = 2
    CENSUS = 3
    CLUSTER = 4
    MENDED = 5
    BLOCKED = 6
    METER = 7
    DETOURED = 8
    """Its last standing report was not acknowledged by its parent, and went by a detour."""
    PLANNED = 9
    """A receipt for the standing plan of its coming route."""
    ORDERED = 10
    """A receipt for the order of a census."""
    LINE = 11
    """What it has learned, after a byte that tells in which period."""
    LIFELINES = 12
    """The neighbours that serve it in place of its parent."""
    ANSWERED = 13
    """The neighbours that have answered its knocks."""
    MEDIANS = 14
    UNDELIVERED = 15
    """The sensors of a bundle that lack what was sent for them."""


Notes = dict[tuple[int, int], bytes]
"""By topic and sensor."""


class Cargo:
    __slots__ = (
        "call",
        "complainers",
        "eager",
        "more",
        "notes",
        "proposal",
        "proposals",
        "reports",
        "trail",
        "values",
    )

    def __init__(self, held: Values, notes: Notes, reports: list[Report]) -> None:
        self.values, self.notes, self.reports = held, notes, reports
        self.more = False
        """In a message up the trunk: its sender has more, or awaits a child that may bring more."""
        self.call = 0
        """In the same: the number of the call that it answers, as it may come long after that one's pass."""
        self.eager = False
        """In the same: its sender and all below it will listen for an early call."""
        self.proposal: Family | None = None
        """An orphan's, as in seats.py. It goes one hop, with its own value."""
        self.proposals = _NO_PROPOSALS
        """Those that have come, by sender."""
        self.complainers = NO_TRAIL
        """The sensors whose notes of trouble have come in this round, though they may have gone on."""
        self.trail = NO_TRAIL
        """The sensors at which it was stranded, in the cells or the fallback."""

    def __bool__(self) -> bool:
        return bool(self.values or self.notes or self.reports)

    def clear(self) -> None:
        self.values, self.notes, self.reports = {}, {}, []

    @property
    def note_bytes(self) -> int:
        return _note_bytes(self.notes)

    @property
    def size(self) -> int:
        """In bytes, as a sensor holds it."""
        return _VALUE_BYTES * len(self.values) + self.note_bytes + sum(map(_report_bytes, self.reports))

    def shed_notes(self, excess: int) -> bool:
        """Drop so many bytes of them, the longest first, unless all would not be enough."""
        if self.note_bytes < excess:
            return False
        for name in sorted(self.notes, key=lambda name: -len(self.notes[name])):
            if (excess := excess - len(self.notes.pop(name)) - 4) <= 0:
                break
        return True

    def is_heavy(self) -> bool:
        """Whether it might have no room for another load. Its holder then stops listening."""
        return 2 * len(self.values) > MOST_VALUES or (
            bool(self.notes) and 2 * _note_bytes(self.notes) > MOST_NOTE_BYTES
        )

    def first_load(self) -> "Cargo":
        """As much as a receiver that listens is sure to have room for. Reports go alone, as short is
        quick."""
        if self.reports:
            return Cargo({}, {}, self.reports)
        notes, size = Notes(), 0
        for name, body in self.notes.items():
            if 2 * (size := size + len(body) + 4) > MOST_NOTE_BYTES and notes:
                break
            notes[name] = body
        return Cargo(dict(islice(self.values.items(), MOST_VALUES // 2)), notes, self.reports)

    def remove(self, load: "Cargo") -> None:
        for key in load.values:
            del self.values[key]
        for name in load.notes:
            self.notes.pop(name, None)
        if load.reports:
            self.reports = [each for each in self.reports if each not in load.reports]

    def add(self, other: "Cargo", copies: bool = False) -> None:
        """A report that it already holds is left out, unless it keeps `copies`."""
        self.values.update(other.values)
        self.notes.update(other.notes)
        self.complainers |= {node for topic, node in other.notes if topic == Topic.TROUBLE}
        self.trail |= other.trail
        if other.proposals:
            self.proposals = {**self.proposals, **other.proposals}
        for report in other.reports:
            if copies or all(report[:2] != held[:2] for held in self.reports):
                self.reports.append(report)


def _note_bytes(notes: Notes) -> int:
    return sum(map(len, notes.values())) + 4 * len(notes)


def _report_bytes(report: Report) -> int:
    """A label is held as it came, since a revision can put thousands of sensors in it."""
    out = Writer()
    write_report(out, report._replace(summaries=()), 0, max(report.label.schedule[1], report.question[1]))
    return len(out.to_bytes()) + sum(map(len, report.summaries))


def write_cargo(out: Writer, cargo: Cargo, sender: int, kinds: int, number: int) -> None:
    out.flag(bool(cargo.values))
    if cargo.values:
        out.blob(values.encode(cargo.values, sender * kinds))
    out.flag(bool(cargo.notes))
    topics = sorted({topic for topic, _ in cargo.notes})
    if topics:
        out.rising(topics)
    for topic in topics:
        sensors = sorted(sensor for each, sensor in cargo.notes if each == topic)
        out.rising(sensors, sender)
        bodies = [cargo.notes[topic, sensor] for sensor in sensors]
        if len(bodies) > 1:
            out.flag(alike := len(set(bodies)) == 1)
            bodies = bodies[:1] if alike else bodies
        out.rice(list(map(len, bodies)))
        if joined := b"".join(bodies):
            out.fixed(int.from_bytes(joined), 8 * len(joined))
    out.number(len(cargo.reports))
    for report in cargo.reports:
        write_report(out, report, sender, number)


def read_cargo(source: Reader, sender: int, kinds: int, number: int) -> Cargo:
    held, notes = values.decode(source.blob(), sender * kinds) if source.flag() else {}, Notes()
    for topic in source.rising() if source.flag() else ():
        sensors = source.rising(sender)
        sizes = source.rice(1 if len(sensors) > 1 and source.flag() else len(sensors))
        bodies = cycle([source.fixed(8 * size).to_bytes(size) for size in sizes])
        notes |= {(topic, sensor): next(bodies) for sensor in sensors}
    return Cargo(held, notes, [read_report(source, sender, number) for _ in range(source.number())])


def encode(cargo: Cargo, sender: int, kinds: int, number: int) -> bytes:
    out = Writer()
    write_cargo(out, cargo, sender, kinds, number)
    out.flag(cargo.more)
    out.flag(cargo.eager)
    out.number(cargo.call)
    out.number(cargo.proposal.cells if cargo.proposal else 0)
    if cargo.proposal:
        out.number(cargo.proposal.start, 6)
    if cargo.trail:
        out.number(len(cargo.trail))
        for node in sorted(cargo.trail):
            out.signed(node - sender, 6)
    return out.to_bytes()


def decode(body: bytes, sender: int, kinds: int, number: int) -> Cargo:
    cargo = read_cargo(source := Reader(body), sender, kinds, number)
    cargo.more, cargo.eager, cargo.call = source.flag(), source.flag(), source.number()
    if cells := source.number():
        cargo.proposals = {sender: Family(source.number(6), cells, PROPOSED_TRIES)}
    if source.bits_left() >= 8:
        cargo.trail = frozenset(sender + source.signed(6) for _ in range(source.number()))
    return cargo
