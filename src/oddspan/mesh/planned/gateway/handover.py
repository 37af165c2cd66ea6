"""Sensors change gateways without a new schedule.

Each gateway deposits its routes at the stations. Whoever is to serve those sensors next takes the deposit
over, and grafts their trunk on to its own. Clusters and seats stay as they are. It is the same whether the
last gateway is absent, retired or moved, or was only the deputy of one that is now back.
"""

import zlib
from collections.abc import Collection, Iterable, Mapping, Set
from typing import Final, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from oddspan.errors import DecodeError
from oddspan.mesh.planned.gateway.shifts import Ledger, Schedule, Shifts
from oddspan.mesh.planned.planner.graft import gather_orphans, graft
from oddspan.mesh.planned.planner.trunk import Traffic
from oddspan.mesh.planned.routes import UNDECIDED, Fallback, Route
from oddspan.mesh.wire import Custody, Deposit

T = TypeVar("T")
RETURN_ROUNDS: Final = 3
"""The mends that take a mesh back are dated so far ahead. Half of them would leave it to neither gateway."""


class _Routes(NamedTuple):
    ledger: Ledger
    absent: dict[int, int]
    unheard: list[int]
    """The wards that have never answered it."""


class _Links(NamedTuple):
    fallbacks: dict[int, Fallback]
    estimates: bytes
    wear: bytes
    census: int


def _pack(value: object) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(value), 1)


def _unpack(packed: bytes, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(zlib.decompress(packed), type=kind)
    except (zlib.error, msgspec.DecodeError) as error:
        raise DecodeError(f"damaged deposit: {error}") from error


def opened(deposit: Deposit) -> tuple[_Routes, _Links]:
    return _unpack(deposit.routes, _Routes), _unpack(deposit.links, _Links)


class Depositor:
    def __init__(self, row: int) -> None:
        self._row, self._round = row, -1
        self._routes: object = None
        self._links: object = None
        """These two tell whether either part has changed since the last deposit."""
        self._unsent: Deposit | None = None

    def forget(self) -> None:
        """The next deposit is a whole one."""
        self._routes = self._links = None

    def prepare(self, shifts: Shifts, absent: dict[int, int], unheard: list[int], number: int) -> None:
        """Call this at a round's end, so that no verdict waits for it."""
        ledger, latest = shifts.ledger, shifts.latest
        coming = ledger.coming if latest.start != UNDECIDED else None
        links = latest.name, ledger.wards, ledger.since, (book := ledger.logbook).census
        routes = links, ledger.current.name, latest.start, {*ledger.unmended}, {*absent}, unheard, book.news
        if routes != self._routes:
            bare = replace(ledger, coming=coming, fallbacks={}, estimates=b"", wear=b"", spent=b"")
            known = (
                _pack((ledger.fallbacks, shifts.save().estimates, ledger.wear, book.census))
                if links != self._links
                else b""
            )
            known = known or (self._unsent.links if self._unsent else b"")
            meshes = [self._row, *ledger.wards]
            self._unsent = Deposit(
                self._row, meshes, ledger.since, number, _pack((bare, absent, unheard)), known
            )
            self._round, self._routes, self._links = number, routes, links

    def custody(self, wants: Iterable[int]) -> Custody:
        deposit, self._unsent = self._unsent, None
        return Custody(self._round, deposit, sorted(wants))


def adopt(ledger: Ledger, deposit: Deposit, mesh: int, sensors: Set[int], number: int) -> dict[int, int]:
    """Take over what it says of these sensors of that mesh. Returns since when the missing have been."""
    (theirs, absent, unheard), (fallbacks, estimates, wear, _) = opened(deposit)
    ledger.logbook.partings |= {n: each for n, each in theirs.logbook.partings.items() if n in sensors}
    ledger.logbook.seats |= theirs.logbook.seats
    known, own = sensors & theirs.current.routes.keys(), ledger.current
    names = {theirs.current.routes[node].schedule for node in known}
    if own.name[0] == mesh and known <= own.routes.keys() and (own.name in names or mesh in unheard):
        unsure = known & theirs.unmended
        changed = {node for node in known if theirs.current.routes[node] != own.routes[node]}
        changed = changed if own.name in names else unsure
        _reinstate(ledger, theirs, changed, number + RETURN_ROUNDS * (2 * len(unsure) < len(changed)))
        return {}
    ledger.current.routes |= {node: theirs.current.routes[node] for node in sorted(known)}
    ledger.current.load_uc |= {node: theirs.current.load_uc.get(node, 0) for node in sorted(known)}
    ledger.fallbacks |= {node: fallbacks[node] for node in sorted(sensors & fallbacks.keys())}
    ledger.estimates, ledger.wear = estimates + ledger.estimates, wear + ledger.wear
    ledger.unmended = ledger.unmended - known | theirs.unmended & known
    ledger.heirs |= theirs.heirs & known
    ledger.ranked |= theirs.ranked & sensors
    ledger.measured &= theirs.current.name[1] >= 0 or bool(theirs.coming)
    for each in filter(None, (*theirs.adopted, theirs.coming)):
        routes = {node: route for node, route in each.routes.items() if node in sensors}
        ledger.adopted.append(replace(each, routes=routes, load_uc={}))
    return {node: since for node, since in absent.items() if node in sensors}


def _issue(ledger: Ledger, node: int, held: Route, route: Route, number: int) -> None:
    number = max(number, held.issued)  # Or a mend that is dated ahead would undo this one.
    ledger.current.routes[node] = route.issued_in(number)
    if route == replace(held, role=route.role, mended=route.mended) and node not in ledger.unmended:
        ledger.recast[node] = number
    else:
        ledger.recast.pop(node, None)
    ledger.unmended.add(node)


def _reinstate(ledger: Ledger, theirs: Ledger, changed: Iterable[int], number: int) -> None:
    """Its own schedule still serves, so it need only undo its deputy's mends."""
    routes = ledger.current.routes
    for node in sorted(changed):
        _issue(ledger, node, theirs.current.routes[node], routes[node], number)
        if routes[node].cluster and routes[node].cluster != theirs.current.routes[node].cluster:
            ledger.heirs.add(node)


def regraft(
    shifts: Shifts, gateways: Collection[int], absent: Mapping[int, int], traffic: Traffic, number: int
) -> None:
    """Have all its sensors' reports come to this gateway. `gateways` are all that the site has had."""
    ledger, graph = shifts.ledger, shifts.graph
    before = ledger.current.routes
    routes = before | (orphans := gather_orphans(graph, shifts.tries, before, gateways, (graph.row, number)))
    routes = {node: route for node, route in routes.items() if node in graph.positions}
    ledger.current.routes = routes
    for node, route in list(graft(graph, shifts.tries, routes, absent, traffic).items()):
        if route != before[node]:
            _issue(ledger, node, before[node], route, number)
    ledger.unmended.discard(graph.addresses[graph.root])
    ledger.unmended &= routes.keys()
    ledger.heirs |= {node for node, route in orphans.items() if route.cluster}


def is_whole(schedule: Schedule, sensors: Set[int]) -> bool:
    """Whether it serves these sensors, and depends on no others."""

    def needs(route: Route) -> Iterable[int]:
        return (
            *(route.cluster.members if route.cluster else ()),
            *([route.seat.parent] if route.seat else ()),
        )

    routes = schedule.routes
    return sensors <= routes.keys() and all(routes.keys() >= {*needs(route)} for route in routes.values())
