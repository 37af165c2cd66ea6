"""A quick day: shifts are a twelfth as long, and wear counts twelvefold.

Firmware, medium and planner are the real ones. Census reports and schedules arrive by fiat, so they cost
nothing. It ranks ideas well, but some that won here collapsed in a real day.
"""

import sys
from unittest.mock import patch

from msgspec.structs import replace

from oddspan.mesh.planned.gateway.shifts import Shifts
from oddspan.mesh.planned.planner import schedule, wear
from oddspan.mesh.planned.planner.trunk import Traffic
from oddspan.mesh.planned.timetable import CENSUS_ROUNDS

SPEED = 12
SHIFT_ROUNDS = wear.SHIFT_ROUNDS // SPEED
WARMUP_ROUNDS, ROUNDS = SHIFT_ROUNDS, 9 * SHIFT_ROUNDS
FREE = "scans", "beacons"
"""Left out, as one reboot would weigh twelvefold."""


def patches():
    yield patch.object(Shifts, "work", lambda *_: None)
    for path, module in sys.modules.items():
        for name in "SHIFT_ROUNDS", "HORIZON_ROUNDS", "METER_ROUNDS":
            if path.startswith("oddspan.mesh.planned") and hasattr(module, name):
                yield patch.object(module, name, getattr(module, name) // SPEED)


def turn(number, gateway, sensors, fading):
    """Call this before round `number`. `sensors` are the gateway's own."""
    shifts, collector = gateway.shifts, gateway.collector
    ledger, shifts._lead = shifts.ledger, 0
    if number == CENSUS_ROUNDS:
        for each in *sensors, gateway:
            if each._census:
                shifts.note_census(each.link.node, each._census.report())
                each._report_round = -1
        collector.traffic = Traffic(breaks=float(fading))
    if number == CENSUS_ROUNDS or not (number + 1) % SHIFT_ROUNDS:
        draft = schedule.finish(shifts._plan(number, dict(gateway.absences.since), collector.traffic))
        shifts._issue(draft, number, gateway._post.edition)
        ledger.coming.start, ledger.owed, ledger.owed_fallback = number + 1, set(), set()
    elif number == CENSUS_ROUNDS + 1 or not number % SHIFT_ROUNDS:
        for each in sensors:
            route = shifts.latest.routes[each.link.node]
            each.held.coming, each.held.fallback = (
                replace(route, start=number),
                ledger.fallbacks[each.link.node],
            )
            if route.cluster:
                each._next_plan = gateway._plan
