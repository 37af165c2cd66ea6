"""Taking in *strays*: sensors whose gateway has been retired or moved, or has died and left no deposit.

All their ways lead to where it was. Woken, they would only hand values and the time round among themselves,
and drift off together. So they are left to rest, and are taken in down the new schedule's tree: each is
invited by the neighbour that brings its route, and uses that route at once.
"""

from collections.abc import Set
from typing import Final

from oddspan.mesh.gateway.shifts import Shifts

_DISPLACED_PART: Final = 4
"""Unless one in so many of a lost region is displaced, its old ways end near enough to serve."""
_MOST_SENDINGS: Final = 8
"""Of its route. After so many a stray is sought like any missing sensor."""
_LEVELS: Final = 4
"""Of the tree, that are sent their routes together. So a dead stray does not hold up those below it."""


def find(shifts: Shifts, lacking: Set[int], warded: Set[int], number: int) -> None:
    """`lacking` are the sensors that no gateway has covered, and `warded` those of absent gateways."""
    ledger = shifts.ledger
    if not ledger.coming:
        return
    unseated = lacking - ledger.current.routes.keys()
    if len(unseated & (shifts.displaced | warded)) * _DISPLACED_PART > len(unseated):
        ledger.strays = dict.fromkeys(sorted(unseated & ledger.owed), 0) | ledger.strays
        if len(unseated) == shifts.graph.size - 1:
            ledger.coming.start = min(ledger.coming.start, number + 1)


def left(shifts: Shifts) -> set[int]:
    return {node for node, sendings in shifts.ledger.strays.items() if sendings < _MOST_SENDINGS}


def sought(shifts: Shifts) -> set[int]:
    """Those that have been sent their routes. Until the schedule starts, only the fallback brings them."""
    return {node for node in left(shifts) if shifts.ledger.strays[node]}


def due(shifts: Shifts) -> set[int]:
    """Before its parent has its route, a stray could only crowd the fallback."""
    routes = shifts.latest.routes
    waiting = owed = left(shifts) & shifts.ledger.owed
    for _ in range(_LEVELS):
        ways = ((node, routes[node].seat or routes[node].role) for node in waiting)
        waiting = {node for node, way in ways if way and way.parent in waiting}
    return owed - waiting


def note_sent(shifts: Shifts, sensors: Set[int]) -> None:
    for node in sensors & shifts.ledger.strays.keys():
        shifts.ledger.strays[node] += 1
