"""An aggregator's report, the gateway's call, and the wave that goes on from there to the forwarders."""

from collections.abc import Container
from enum import IntEnum
from typing import Final, NamedTuple

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.collect import values
from oddspan.mesh.collect.values import Values
from oddspan.mesh.gateway.files import NOBODY as NOBODY
from oddspan.mesh.gateway.files import Contributors as Contributors
from oddspan.mesh.mac.frames import WAVE
from oddspan.mesh.mac.ports import read_ports, write_ports
from oddspan.mesh.radio import MAX_PAYLOAD
from oddspan.mesh.timeline import SEARCH_STEPS, Timeline

PlanId = tuple[int, int]
"""The row of the gateway that issued a plan, and the round. A gateway issues at most one in a round."""
FIRST_PLAN: Final = (0, -1)
"""The one that the installer gives the first spine, which needs no knowledge of the readings."""
_MOST_CONTRIBUTORS: Final = 1 << 20


class Report(NamedTuple):
    named: Values
    contributors: Contributors
    summaries: list[bytes]
    """One for each query of the pass, if there are contributors."""
    plan: PlanId | None
    """The plan that the sender holds, which its summary answers in the standing pass."""
    stale: bool
    """Some aggregator below holds another plan, or none."""
    short: bool
    """Readings are kept here or below that the summaries lack. A query would bring them in."""
    span: int
    """The greatest sum of leads from here down, which says how long a pass takes."""
    slot: int
    """The sender's own. Its parent cannot be sure whether an appointment to the spine got through."""

    def encode(self, sender: int, origin: int, number: int, known: Contributors | None) -> bytes:
        """`known` are the contributors that the parent is sure to hold from the last report."""
        out = Writer()
        out.blob(values.encode(self.named, origin))
        out.flag(known is not None)
        for now, before in zip(self.contributors, known or NOBODY, strict=True):
            _write_set(out, now ^ before, sender)
        _write_plan_id(out, self.plan, number)
        out.flag(self.stale)
        out.flag(self.short)
        out.number(self.span, 6)
        out.number(self.slot, 8)
        out.number(len(self.summaries))
        for summary in self.summaries:
            out.blob(summary)
        return out.to_bytes()

    @staticmethod
    def decode(data: bytes, sender: int, origin: int, number: int, last: Contributors | None) -> "Report":
        source = Reader(data)
        named = values.decode(source.blob(), origin)
        known = last if source.flag() else NOBODY
        if known is None:
            raise DecodeError("a report refers to contributors that its parent has lost")
        sets = [before ^ change if (change := _read_set(source, sender)) else before for before in known]
        plan, stale, short = _read_plan_id(source, number), source.flag(), source.flag()
        span, slot, count = source.number(6), source.number(8), source.number()
        summaries = [source.blob() for _ in range(count)]
        return Report(named, Contributors(*sets), summaries, plan, stale, short, span, slot)


def _write_set(out: Writer, members: frozenset[int], origin: int) -> None:
    """A branch tends to hold whole stretches of the roster, and then their edges are the shorter list."""
    edges = members ^ {member + 1 for member in members}
    out.flag(len(edges) < len(members))
    out.rising(edges if len(edges) < len(members) else members, origin)


def _read_set(source: Reader, origin: int) -> set[int]:
    by_edges, listed = source.flag(), source.rising(origin)
    if not by_edges:
        return set(listed)
    if sum(listed[1::2]) - sum(listed[::2]) > _MOST_CONTRIBUTORS or len(listed) % 2:
        raise DecodeError("a list of contributors is out of range")
    return {
        member for start, stop in zip(listed[::2], listed[1::2], strict=True) for member in range(start, stop)
    }


def _write_plan_id(out: Writer, plan: PlanId | None, number: int) -> None:
    out.flag(plan is not None)
    if plan:
        out.number(plan[0])
        out.signed(number - plan[1], 4)


def _read_plan_id(source: Reader, number: int) -> PlanId | None:
    return (source.number(), number - source.signed(4)) if source.flag() else None


class Means(IntEnum):
    OFFER = 0
    """For the neighbours that it names."""
    SEARCH = 1
    """So many are missing that an aggregator is. Those who are cut off pass the offer on."""
    WIDE_SEARCH = 2
    """The same, along the whole length of a spine."""
    BEACONS = 3
    PARENTS_BEACONS = 4
    """From a missing sensor's last parent, on the frequencies that a sensor scans first."""


class Errand(NamedTuple):
    """The gateway asks `helper` to reach its missing neighbours."""

    helper: int
    means: Means
    place: int = 0
    """Which of the offer slots to use, so that one sensor's helpers do not collide."""
    named: int = 0
    """A bit for each of the helper's ports at which a sensor is missing."""


def search_depth(errands: list[Errand], timeline: Timeline) -> int:
    """The steps of the search that they begin. With 0, nothing will come back."""
    depths = {Means.OFFER: 1, Means.SEARCH: SEARCH_STEPS, Means.WIDE_SEARCH: timeline.widest_search}
    return min(timeline.widest_search, max((depths.get(errand.means, 0) for errand in errands), default=0))


def errands_for(errands: list[Errand], sensors: Container[int]) -> list[Errand]:
    return [errand for errand in errands if errand.helper in sensors]


def _write_errands(out: Writer, errands: list[Errand]) -> None:
    errands = [*{errand.helper: errand for errand in sorted(errands)}.values()]  # The code is that of a set.
    out.rising(errand.helper for errand in errands)
    for _, means, place, named in errands:
        out.number(means)
        out.number(place, 1)
        write_ports(out, named)


def _read_errands(source: Reader) -> list[Errand]:
    return [
        Errand(helper, Means(min(max(Means), source.number())), source.number(1), read_ports(source))
        for helper in source.rising()
    ]


class Purpose(IntEnum):
    QUERY = 0
    """Answer these queries."""
    RESCUE = 1
    """In this window the helpers make offers. Bring back what those who join hold."""
    HOLD = 2
    """Nothing to do yet, but the way to the gateway is open."""
    FINAL = 3
    """The round is over. Keep this plan, if there is one."""


_TIMED: Final = Purpose.QUERY, Purpose.HOLD


class Call(NamedTuple):
    purpose: Purpose
    start: int = 0
    """Of a RESCUE, the window. Otherwise the slot in which the gateway's own wait ends."""
    queries: list[bytes] = []  # noqa: RUF012
    """Those of a QUERY, or a FINAL's plan."""
    plan: PlanId | None = None
    """If the first query is the plan, and is to be kept as such."""
    forget: list[int] = []  # noqa: RUF012
    """Sensors that another gateway has counted."""
    errands: list[Errand] = []  # noqa: RUF012
    hurried: bool = False
    """Replies come with half the usual gaps. That is quicker, and costs more waiting."""
    confirms: bool = False
    """The sender has this child's latest report, so the next may list only changes to its contributors."""
    gateway: int = 0
    """The row of the one that it comes from."""
    keeps: bool = False
    """The present tree will serve the next shift too."""
    post: tuple[int, ...] = ()
    """The stretches of sensors for which letters will follow, as in post/parcels.py."""
    leads: tuple[int, int] = (0, 0)
    """Of a QUERY: by how much the receiver's reply precedes `start`, and the sender's."""

    def encode(self, number: int) -> bytes:
        out = Writer()
        out.fixed(self.purpose, 2)
        out.signed(self.start, 10 * (self.purpose in _TIMED))
        if self.purpose == Purpose.QUERY:
            out.numbers(self.leads)
        out.number(len(self.queries))
        for query in self.queries:
            out.blob(query)
        _write_plan_id(out, self.plan, number)
        _write_set(out, frozenset(self.forget), 0)
        _write_errands(out, self.errands)
        out.flag(self.hurried)
        out.flag(self.confirms)
        out.number(self.gateway)
        out.flag(self.keeps)
        out.rising(self.post)
        return out.to_bytes()

    @staticmethod
    def decode(data: bytes, number: int) -> "Call":
        source = Reader(data)
        purpose = Purpose(source.fixed(2))
        start = source.signed(10 * (purpose in _TIMED))
        own, parents = source.numbers(2) if purpose == Purpose.QUERY else (0, 0)
        queries = [source.blob() for _ in range(source.number())]
        plan, forget = _read_plan_id(source, number), sorted(_read_set(source, 0))
        errands, hurried, confirms = _read_errands(source), source.flag(), source.flag()
        gateway, keeps, post = source.number(), source.flag(), tuple(source.rising())
        return Call(
            purpose,
            start,
            queries,
            plan,
            forget,
            errands,
            hurried,
            confirms,
            gateway,
            keeps,
            post,
            (own, parents),
        )


class Way(IntEnum):
    """What a wave says of the way to a gateway."""

    OPEN = 0
    DONE = 1
    """Open, and this round has no more waves."""
    CUT = 2
    """The sender is cut off, and still has its children's values. Its whole branch listens for a search."""
    STRANDED = 3
    """The same since an earlier round, with many others. The search may then come from afar."""


class Wave(NamedTuple):
    way: Way
    errands: list[Errand] = []  # noqa: RUF012
    gateway: int = 0
    """The row of the sender's."""
    keeps: bool = False
    """As in a call. Forwarders pass such a wave on."""
    post: tuple[int, ...] = ()

    def encode(self) -> bytes:
        """Errands that do not fit one frame are left out."""
        out = Writer()
        _write_errands(out, self.errands)
        out.number(self.gateway)
        out.flag(self.keeps)
        out.rising(self.post)
        payload = bytes((WAVE | self.way,)) + (out.to_bytes() if any(self[1:]) else b"")
        return payload if len(payload) <= MAX_PAYLOAD else self._replace(errands=self.errands[:-1]).encode()

    @staticmethod
    def decode(payload: bytes) -> "Wave":
        if not payload or not WAVE <= payload[0] <= WAVE + max(Way):
            raise DecodeError("not a wave")
        way, source = Way(payload[0] & 3), Reader(payload[1:])
        if not payload[1:]:
            return Wave(way)
        return Wave(way, _read_errands(source), source.number(), source.flag(), tuple(source.rising()))
