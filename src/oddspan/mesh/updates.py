"""What a parcel can tell a sensor, and its form on the air."""

from collections.abc import Callable
from itertools import accumulate, pairwise
from typing import Final, NamedTuple, TypeVar

from oddspan.detect.bits import Reader, Writer
from oddspan.errors import DecodeError
from oddspan.mesh.collect.reports import Question, read_question, write_question
from oddspan.mesh.downlink import Heading, Parcel
from oddspan.mesh.routes import (
    Backup,
    Branch,
    CensusLinks,
    Detour,
    Fallback,
    Family,
    Neighbour,
    Route,
    ScheduleId,
    Seat,
    TrunkRole,
    Way,
    read_cluster,
    read_schedule,
    write_cluster,
    write_schedule,
)
from oddspan.mesh.timetable import TRAIN_LANES, USUAL_SWEEPS

T = TypeVar("T")
_PLAN_EPOCH: Final = 2**31
"""Stands for the present round in a plan's name, since an update may be opened in any."""
BUNDLE_LEVELS: Final = 3
"""Each may take a round, as a child need not listen later than its parent."""


class Invite(NamedTuple):
    """The gateway's request for trains: in so many rounds, each `period` after the last."""

    lane: int
    period: int
    rounds: int
    spread: bool
    knock: Neighbour | None = None
    """The sensor that they are for, with its depth, if the gateway wants to know whether it answers."""
    local: bool = False
    """It is a parent's own, which does not know whether a gateway is there."""


class Update(NamedTuple):
    route: Route | None = None
    fallback: Fallback | None = None
    invite: Invite | None = None
    mend: Route | None = None
    """Another route in the schedule that serves. A cluster without members stands for the one that it has."""
    plan: Question | None = None
    """For one that is about to become an aggregator, so that its first round needs no call."""
    links: CensusLinks | None = None
    letter: bytes | None = None
    census: int | None = None
    """The first round of one that the gateway orders."""
    bundle: "tuple[NestedUpdate, ...]" = ()
    """Updates for its children in `route`, in the order of their seats. It hands them on."""
    polite: bool = False
    """The mend is a deputy's, and is refused by a sensor that its own gateway still serves."""
    recast: bool = False
    """The mend gives only a role, and the rest of the route stays. It then takes a quarter of the bytes."""
    fetch: tuple[int, ...] = ()
    """The codes of the spans of its history that it is to send. A nested update has none."""
    receipt: bytes | None = None
    """For `route`, if its parent's receipt stands for this one. It sends its own only if that differs."""
    all_heard: bool = False
    """The gateway hears all its children, so it need not invite those that are silent."""

    def encode(self, node: int) -> bytes:
        out = Writer()
        _write_update(out, self, node, None)
        if self.fetch:
            _write_nodes(out, self.fetch, 0, 14)
        return out.to_bytes()

    @staticmethod
    def decode(data: bytes, heading: Heading, node: int) -> "Update":
        update = _read_update(source := Reader(data), heading, node, None, BUNDLE_LEVELS)
        return update._replace(fetch=_read_nodes(source, 0, 14)) if source.bits_left() >= 8 else update

    def parcels(self, depth: int) -> list[Parcel]:
        """Those that the bundle makes, at a sensor of this depth."""
        return [
            Parcel(Neighbour(node, depth + deeper), update.encode(node), [])
            for node, deeper, update in self.bundle
        ]


class NestedUpdate(NamedTuple):
    """A child's update inside its parent's. Its seat then takes two bits, in place of thirty."""

    node: int
    deeper: int
    """Its depth, less its parent's."""
    update: Update


class _Nest(NamedTuple):
    """What a nested update's route is written against."""

    parent: int
    route: Route
    before: Seat | None
    """Of the last nested update."""

    def free(self, family: Family) -> int:
        before = self.before
        return before.first + before.cells if before and before.family == family else 0


def _write_update(out: Writer, update: Update, node: int, nest: _Nest | None) -> None:
    _write_if(out, update.route, lambda route: _write_route(out, route, node, nest))
    _write_if(out, update.fallback, lambda fallback: _write_fallback(out, fallback, node))
    _write_if(out, update.receipt, lambda receipt: out.fixed(receipt[0], 8))
    plain = Update(update.route, update.fallback, bundle=update.bundle, receipt=update.receipt)
    out.flag(more := update != plain)
    if more:
        _write_if(out, update.invite, lambda invite: _write_invite(out, invite, node))
        _write_if(out, update.mend, lambda mend: _write_mend(out, mend, node))
        out.flag(update.polite)
        out.flag(update.recast)
        out.flag(update.all_heard)
        _write_if(out, update.plan, lambda plan: write_question(out, plan, _PLAN_EPOCH))
        _write_if(out, update.links, lambda links: _write_links(out, links, node))
        _write_if(out, update.letter, out.blob)
        _write_if(out, update.census, lambda number: out.number(number, 10))
    if update.route and update.route.families:
        out.number(len(update.bundle), 1)
        before = None
        for child, deeper, own in update.bundle:
            out.signed(child - node, 8)
            out.signed(deeper, 6)
            _write_update(out, own, child, _Nest(node, update.route, before))
            before = own.route.seat if own.route else before


def _read_update(source: Reader, heading: Heading, node: int, nest: _Nest | None, levels: int) -> Update:
    route = _read_route(source, heading.schedule, heading.start, node, nest) if source.flag() else None
    fallback = _read_fallback(source, node) if source.flag() else None
    update = Update(route, fallback, receipt=bytes([source.fixed(8)]) if source.flag() else None)
    if source.flag():
        update = update._replace(
            invite=_read_invite(source, node) if source.flag() else None,
            mend=_read_mend(source, node) if source.flag() else None,
            polite=source.flag(),
            recast=source.flag(),
            all_heard=source.flag(),
            plan=read_question(source, _PLAN_EPOCH) if source.flag() else None,
            links=_read_links(source, node) if source.flag() else None,
            letter=source.blob() if source.flag() else None,
            census=source.number(10) if source.flag() else None,
        )
    if not (route and route.families):
        return update
    bundle, before = [], None
    for _ in range(source.number(1)):
        if not levels:
            raise DecodeError("a bundle is too deep")
        child, deeper = node + source.signed(8), source.signed(6)
        own = _read_update(source, heading, child, _Nest(node, route, before), levels - 1)
        bundle.append(NestedUpdate(child, deeper, own))
        before = own.route.seat if own.route else before
    return update._replace(bundle=tuple(bundle))


def _write_if(out: Writer, value: T | None, write: Callable[[T], None]) -> None:
    out.flag(value is not None)
    if value is not None:
        write(value)


def _write_family(out: Writer, family: Family) -> None:
    out.number(family.start, 8)
    out.number(family.cells - 1, 2)
    out.fixed(family.tries - 1, 3)


def _read_family(source: Reader) -> Family:
    return Family(source.number(8), source.number(2) + 1, source.fixed(3) + 1)


def _write_seat(out: Writer, seat: Seat, node: int, nest: _Nest | None) -> None:
    if nest:
        families = nest.route.families
        if len(families) > 1:
            out.number(families.index(seat.family))
        out.number(seat.first - nest.free(seat.family))
    else:
        out.signed(seat.parent - node, 8)
        _write_family(out, seat.family)
        out.fixed(seat.first, (seat.family.cells - 1).bit_length())
    out.number(seat.cells - 1)


def _read_seat(source: Reader, node: int, nest: _Nest | None) -> Seat:
    if nest:
        families = nest.route.families
        if (row := source.number() if len(families) > 1 else 0) >= len(families):
            raise DecodeError("a seat is in no family")
        parent, family = nest.parent, families[row]
        first = nest.free(family) + source.number()
    else:
        parent, family = node + source.signed(8), _read_family(source)
        first = source.fixed((family.cells - 1).bit_length())
    return Seat(parent, family, first, source.number() + 1)


def _write_backup(out: Writer, backup: Backup, node: int, nest: _Nest | None) -> None:
    """In its parent's update, its first way is nearly always a cell of that parent."""
    out.flag(backup.fading)
    out.flag(backup.thrifty)
    out.number(len(backup.ways), 2)
    ways, cells = backup.ways, nest.route.backup.cells[::-1] if nest else range(0)
    if nest and ways:
        out.flag(nested := ways[0] in (Way(nest.parent, cell) for cell in cells))
        if nested:
            out.fixed(cells.index(ways[0].slot), (len(cells) - 1).bit_length())
            ways = ways[1:]
    for way in ways:
        out.signed(way.node - node, 8)
        out.number(way.slot, 6)
        out.flag(way.foreign)
    out.number(backup.width)
    if backup.width:
        out.number(backup.first, 6)
    if backup.width > 1:
        out.number(backup.step - 1, 1)


def _read_backup(source: Reader, node: int, nest: _Nest | None) -> Backup:
    fading, thrifty, count, ways = source.flag(), source.flag(), source.number(2), []
    if nest and count and source.flag():
        cells = nest.route.backup.cells[::-1]
        if (at := source.fixed((len(cells) - 1).bit_length())) >= len(cells):
            raise DecodeError("a backup is in no cell")
        ways.append(Way(nest.parent, cells[at]))
    while len(ways) < count:
        ways.append(Way(node + source.signed(8), source.number(6), source.flag()))
    width = source.number()
    first, step = source.number(6) if width else 0, source.number(1) + 1 if width > 1 else 1
    return Backup(first, step, width, tuple(ways), fading, thrifty)


def _write_route(out: Writer, route: Route, node: int, nest: _Nest | None = None) -> None:
    _write_if(out, route.seat, lambda seat: _write_seat(out, seat, node, nest))
    out.number(len(route.families))
    for family in route.families:
        _write_family(out, family)
    _write_backup(out, route.backup, node, nest)
    out.flag(route.recount)
    plain = Route(
        route.schedule,
        route.start,
        route.seat,
        route.families,
        route.backup,
        _sweeps(nest),
        recount=route.recount,
    )
    out.flag(route == plain)
    if route == plain:
        return
    out.number(route.sweeps - USUAL_SWEEPS)
    out.flag(route.wants_census)
    _write_if(out, route.role, lambda role: _write_role(out, role, node))
    if route.role:
        _write_if(out, route.cluster, lambda cluster: write_cluster(out, cluster, node))
        out.number(len(route.detours))
        for way in route.detours:
            _write_nodes(out, (*way.nodes, way.neighbour), node, 8)
            out.rising(way.watches)
    out.rising(route.watches)
    out.number(route.mended)


def _sweeps(nest: _Nest | None) -> int:
    return nest.route.sweeps if nest else USUAL_SWEEPS


def _read_route(
    source: Reader, schedule: ScheduleId, start: int, node: int, nest: _Nest | None = None
) -> Route:
    seat = _read_seat(source, node, nest) if source.flag() else None
    families = tuple(_read_family(source) for _ in range(source.number()))
    backup, recount = _read_backup(source, node, nest), source.flag()
    if source.flag():
        return Route(schedule, start, seat, families, backup, _sweeps(nest), recount=recount)
    sweeps, wants_census = USUAL_SWEEPS + source.number(), source.flag()
    role = _read_role(source, node) if source.flag() else None
    cluster = read_cluster(source, node) if role and source.flag() else None
    ways = [(_read_nodes(source, node, 8), source.rising()) for _ in range(source.number() if role else 0)]
    detours = tuple(
        Detour(way[-1], way[:-1], tuple(slots)) for way, slots in ways if len(way) == len(slots) + 2
    )
    watches, mended = tuple(source.rising()), source.number()
    return Route(
        schedule,
        start,
        seat,
        families,
        backup,
        sweeps,
        role,
        cluster,
        wants_census,
        mended,
        detours,
        watches,
        recount,
    )


def _write_role(out: Writer, role: TrunkRole, node: int) -> None:
    out.signed(role.parent - node, 8)
    for slots in role.lead, role.gap, role.span:
        out.number(slots, 6)
    out.number(len(role.children))
    for child, gap in role.children:
        out.signed(child - node, 8)
        out.number(gap, 4)
    out.number(role.turn)
    out.number(role.turns - 1)


def _read_role(source: Reader, node: int) -> TrunkRole:
    parent, lead, gap, span = node + source.signed(8), source.number(6), source.number(6), source.number(6)
    children = tuple(Branch(node + source.signed(8), source.number(4)) for _ in range(source.number()))
    return TrunkRole(parent, lead, gap, span, children, source.number(), 1 + source.number())


def _write_mend(out: Writer, route: Route, node: int) -> None:
    write_schedule(out, route.schedule)
    _write_route(out, route, node)


def _read_mend(source: Reader, node: int) -> Route:
    return _read_route(source, read_schedule(source), 0, node)


def _write_nodes(out: Writer, nodes: tuple[int, ...], origin: int, bits: int) -> None:
    out.number(len(nodes))
    for before, each in pairwise((origin, *nodes)):
        out.signed(each - before, bits)


def _read_nodes(source: Reader, origin: int, bits: int) -> tuple[int, ...]:
    steps = [source.signed(bits) for _ in range(source.number())]
    return tuple(accumulate(steps, initial=origin))[1:]


def _write_links(out: Writer, links: CensusLinks, node: int) -> None:
    """A gateway comes last in a list, though a later sensor's address is higher."""
    _write_nodes(out, links.neighbours, node, 4)
    out.number(links.turn, 3)


def _read_links(source: Reader, node: int) -> CensusLinks:
    return CensusLinks(_read_nodes(source, node, 4), source.number(3))


def _write_fallback(out: Writer, fallback: Fallback, node: int) -> None:
    out.number(fallback.rank, 8)
    out.flag(fallback.wakes)
    out.number(len(fallback.ways), 2)
    for way in fallback.ways:
        out.signed(way.node - node, 8)
        out.signed(fallback.rank - way.rank - 24, 4)


def _read_fallback(source: Reader, node: int) -> Fallback:
    rank, wakes = source.number(8), source.flag()
    ways = [Neighbour(node + source.signed(8), rank - 24 - source.signed(4)) for _ in range(source.number(2))]
    return Fallback(rank, wakes, tuple(ways))


def _write_invite(out: Writer, invite: Invite, node: int) -> None:
    for number in invite.lane + TRAIN_LANES * bool(invite.knock), invite.period - 1, invite.rounds:
        out.number(number, 1)
    out.flag(invite.spread)
    if invite.knock:
        out.signed(invite.knock.node - node, 8)
        out.number(invite.knock.rank, 8)


def _read_invite(source: Reader, node: int) -> Invite:
    knocks, lane = divmod(source.number(1), TRAIN_LANES)
    invite = Invite(lane, source.number(1) + 1, source.number(1), source.flag())
    return invite._replace(knock=Neighbour(node + source.signed(8), source.number(8))) if knocks else invite
