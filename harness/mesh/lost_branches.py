"""A seeded fault on a deep trunk, after the standing pass of a round that needs a call."""

from unittest.mock import patch

import numpy as np

from harness.scenes import event, played
from harness.sites import random_site
from oddspan.mesh.gateway.shifts import Shifts
from oddspan.mesh.timetable import Timetable

SENSORS = 600
_PLANNED_ROUNDS, ROUND = 10, 34
"""The first measured schedule is made by the one, and serves in the other."""
FAULTS = "death", "cut", "jamming"
_CHANNELS = {"strain": {"k": 5, "threshold": 30}}


def round_with_a_lost_branch(folder, seed):
    """Returns that round's decision, and the sensors that are counted through the aggregator that was hit."""
    rng, ledgers, turn = np.random.default_rng(seed), [], Shifts.turn
    readings = (rng.normal(0, 150, SENSORS) + rng.normal(0, 2, (ROUND + 1, SENSORS))).round()
    readings[ROUND] += 400  # A heavy load carries the crowd's edge out of the plan's zone of names.
    site = random_site(folder, "strip", SENSORS, degree=10, readings=readings, channels=_CHANNELS, seed=seed)

    def noted(shifts, number):
        ledgers.append(shifts.ledger)
        return turn(shifts, number)

    with patch.object(Shifts, "turn", noted):
        played(site, seed=seed, rounds=_PLANNED_ROUNDS)
    routes = ledgers[-1].coming.routes
    node = int(rng.choice([each for each, route in routes.items() if route.cluster]))
    timetable = Timetable.of(site.round_slots, site.extent)
    second = rng.uniform(timetable.trunk_end, timetable.fallback_end(routes[node].sweeps)) / 100
    fault = {
        "death": event(site, ROUND, second, "sensor_off", node),
        "cut": event(site, ROUND, second, "link_loss", node, routes[node].role.parent, 1.0),
        "jamming": event(site, ROUND, second, "link_loss", node, value=1.0),
    }[FAULTS[seed % len(FAULTS)]]
    below, branch = [node], set()
    for each in below:
        below += [child.node for child in routes[each].role.children]
        branch |= routes[each].cluster.members if routes[each].cluster else set()
    return played(site, fault, seed=seed).decisions[ROUND], branch
