"""Sensors change gateways without a new schedule.

Each gateway deposits its routes at the stations. Whoever is to serve those sensors next takes the deposit
over, and grafts their trunk on to its own. Clusters and seats stay as they are. It is the same whether the
last gateway is absent, retired or moved, or was only the deputy of one that is now back.
"""

from collections.abc import Collection, Iterable, Mapping, Set
from contextlib import suppress

from msgspec.structs import replace

from oddspan.errors import DecodeError
from oddspan.mesh.gateway.deposits import opened
from oddspan.mesh.gateway.shifts import GatewayFlash, Schedule, Shifts
from oddspan.mesh.planner.graft import gather_orphans, graft
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.routes import NO_SCHEDULE, UNDECIDED, Route, row_of
from oddspan.protocol.wire import Deposit


def is_ahead(deposit: Deposit, coming: Schedule) -> bool:
    """Whether a deputy has grafted this schedule already. That can be undone in order only once it serves."""
    with suppress(DecodeError):
        return any(each.schedule == coming.name for each in opened(deposit)[0].ledger.current.routes.values())
    return False


def unknown_to(deposit: Deposit, sensors: Set[int]) -> Set[int]:
    """Those of them whose routes its maker lacked. It may have taken any of them in as a stray."""
    return sensors - opened(deposit)[0].ledger.current.routes.keys()


def adopt(
    ledger: GatewayFlash, deposit: Deposit, mesh: int, sensors: Set[int], number: int
) -> dict[int, int]:
    """Take over what it says of these sensors of that mesh. Returns since when the missing have been."""
    (theirs, absent, unheard), (fallbacks, estimates, wear, _) = opened(deposit)
    ledger.logbook.partings |= {n: each for n, each in theirs.logbook.partings.items() if n in sensors}
    ledger.logbook.seats |= theirs.logbook.seats
    known, own = sensors & theirs.current.routes.keys(), ledger.current
    # Whoever has served them may have sent other fallbacks, also with a schedule that never started.
    altered = {node for node in sensors & fallbacks.keys() if fallbacks[node] != ledger.fallbacks.get(node)}
    ledger.ranked -= altered
    names = {theirs.current.routes[node].schedule for node in known}
    still_serves = own.name in names or mesh in unheard or (not known and own.name != NO_SCHEDULE)
    if row_of(own.name) == mesh and known <= own.routes.keys() and still_serves:
        changed = {node for node in known if theirs.current.routes[node] != own.routes[node]}
        _reinstate(ledger, theirs, changed if own.name in names else known & theirs.unmended, number)
        # A sensor holds one coming route, so the deputy's has voided any receipt for this gateway's.
        doubted = (
            sensors
            if ledger.coming and theirs.coming and theirs.coming.name != ledger.coming.name
            else altered
        )
        ledger.owed |= (ledger.coming or own).routes.keys() & ledger.fallbacks.keys() & doubted
        ledger.owed_fallback |= altered & ledger.fallbacks.keys()
        return {}
    ledger.current.routes |= {node: theirs.current.routes[node] for node in sorted(known)}
    ledger.current.load_uc |= {node: theirs.current.load_uc.get(node, 0) for node in sorted(known)}
    ledger.fallbacks |= {node: fallbacks[node] for node in sorted(sensors & fallbacks.keys())}
    ledger.estimates, ledger.wear = estimates + ledger.estimates, wear + ledger.wear
    ledger.unmended = ledger.unmended - known | theirs.unmended & known
    ledger.heirs |= theirs.heirs & known
    ledger.ranked |= theirs.ranked & sensors
    ledger.owed_fallback |= theirs.owed_fallback & sensors & fallbacks.keys()
    ledger.measured &= theirs.current.name[1] >= 0 or bool(theirs.coming)
    for each in filter(None, (*theirs.adopted, theirs.coming)):
        routes = {node: route for node, route in each.routes.items() if node in sensors}
        ledger.adopted.append(replace(each, routes=routes, load_uc={}))
    return {node: since for node, since in absent.items() if node in sensors}


def _issue(ledger: GatewayFlash, node: int, held: Route, route: Route, number: int) -> None:
    number = max(number, held.issued)  # Or a mend that is dated ahead would undo this one.
    ledger.current.routes[node] = route.issued_in(number)
    has_the_rest = node not in ledger.unmended or ledger.recast.get(node) == held.issued
    if route == replace(held, role=route.role, mended=route.mended) and has_the_rest:
        ledger.recast[node] = number
    else:
        ledger.recast.pop(node, None)
    ledger.unmended.add(node)


def _reinstate(ledger: GatewayFlash, theirs: GatewayFlash, changed: Iterable[int], number: int) -> None:
    """Its own schedule still serves, so it need only undo its deputy's mends."""
    routes, end = ledger.current.routes, ledger.coming.start if ledger.coming else UNDECIDED
    for node in sorted(changed):
        held = theirs.current.routes[node]
        _issue(ledger, node, held, routes[node], max(number, min(held.issued + 1, end - 1)))
        if routes[node].cluster and routes[node].cluster != held.cluster:
            ledger.heirs.add(node)


def recall(ledger: GatewayFlash, sensors: Set[int], number: int) -> None:
    """They may hold another gateway's routes. A mend serves at once, while a coming route must wait."""
    for node in sorted(sensors & ledger.current.routes.keys() - ledger.unmended):
        _issue(ledger, node, Route(), route := ledger.current.routes[node], max(number, route.issued))
        ledger.heirs.update([node] if route.cluster else ())


def spell_out(ledger: GatewayFlash, node: int) -> None:
    """Its mend goes whole from now on. A sensor that holds another route cannot use a part of one."""
    if node in ledger.unmended:
        ledger.recast.pop(node, None)
        ledger.heirs.update([node] if ledger.current.routes[node].cluster else ())


def regraft(
    shifts: Shifts,
    gateways: Collection[int],
    absent: Mapping[int, int],
    shunned: Set[int],
    traffic: Traffic,
    number: int,
    start: int,
) -> None:
    """Have all its sensors' reports come here from the round `start`. `gateways` are all that it has had."""
    ledger, graph = shifts.ledger, shifts.graph
    before = ledger.current.routes
    name, used = (shifts.author, number), shifts.numbers_used(number)
    orphans = gather_orphans(graph, shifts.tries, before, gateways, name, used)
    shifts.use_numbers(number, orphans.values())
    routes = before | orphans
    routes = {node: route for node, route in routes.items() if node in graph.positions}
    ledger.current.routes = routes
    for node, route in list(graft(graph, shifts.tries, routes, absent, traffic, shunned).items()):
        if route != before[node]:
            _issue(ledger, node, before[node], route, start)
    ledger.unmended.discard(root := graph.addresses[graph.root])
    # A trunk listens for calls only once its own sweeps of the fallback are over.
    sweeps = (route.sweeps for node, route in routes.items() if node != root)
    routes[root] = replace(routes[root], sweeps=max(sweeps, default=routes[root].sweeps))
    ledger.unmended &= routes.keys()
    ledger.owed &= graph.positions.keys()
    ledger.heirs |= {node for node, route in orphans.items() if route.cluster}


def is_whole(schedule: Schedule, sensors: Set[int]) -> bool:
    """Whether it serves these sensors, and depends on no others."""
    routes = schedule.routes

    def is_served(route: Route) -> bool:
        seat = route.seat
        is_heard = not seat or seat.family in routes.get(seat.parent, Route()).families
        return is_heard and (not route.cluster or route.cluster.members <= routes.keys())

    return sensors <= routes.keys() and all(map(is_served, routes.values()))
