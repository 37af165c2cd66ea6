"""What makes a real bridge hard, drawn several at a time. A mesh tends to fail where two of them meet."""

import random

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import minimum_spanning_tree
from scipy.spatial.distance import cdist

TRAITS = "hubs", "tower", "shallow", "poor_survey", "wandering", "dear_queries", "lorries", "crew"
CREW_BATTERIES = 300
SOUND_LOSS = 0.25
"""Every sensor has a way to a gateway on which no link is surveyed as worse."""
_WORST_LOSS = 0.8
_TOWER_PART = 10
"""One sensor in so many is in the tower."""
_TOWER_DOORS = 3


def draw_traits(seed):
    rng = random.Random(f"traits {seed}")
    return tuple(sorted(rng.sample(TRAITS, rng.randint(2, 5))))


def reshape(scenario):
    """Its size, as its traits need it. Call this before anything else is drawn from that."""
    rng = random.Random(f"bridge {scenario.seed}")
    scenario.shape = "bridge"
    scenario.sensors = rng.randint(*(CREW_BATTERIES + 20, 450) if "crew" in scenario.traits else (120, 300))
    scenario.gateways = 2 if "shallow" in scenario.traits else rng.choice([1, 1, 2])
    scenario.wrong_survey = rng.choice([0.2, 0.5]) if "poor_survey" in scenario.traits else 0
    scenario.burst_slots = rng.choice([None, None, None, 20, 300])


def mesh(scenario):
    """Positions, and each link's loss. Two radios hear each other within the product of their reaches."""
    rng, sensors, traits = np.random.default_rng([scenario.seed, 3]), scenario.sensors, scenario.traits
    length = sensors / (5 if "shallow" in traits else 1.2)
    places = np.c_[np.sort(rng.uniform(0, length, sensors)), rng.uniform(0, 20, sensors), np.zeros(sensors)]
    middles = (np.arange(scenario.gateways) + 0.5) * length / scenario.gateways
    places = np.r_[places, [(x, 10, 0) for x in middles]]
    spread = (1 + rng.pareto(4, sensors)).clip(max=4) * 0.8 if "hubs" in traits else np.ones(sensors)
    reach = (2.4 if "shallow" in traits else 3.6) * np.append(spread, [1.1] * scenario.gateways)
    inside = np.zeros(len(places), bool)
    if "tower" in traits:
        inside[[*np.argsort(abs(places[:sensors, 0] - middles[0]))[: sensors // _TOWER_PART], sensors]] = True
        places[inside, 2] = np.append(rng.uniform(0, 25, inside.sum() - 1), 25)
    strain = cdist(places, places) / np.outer(reach, reach)
    strain *= np.triu(shadow := rng.lognormal(0, 0.12, strain.shape), 1) + np.triu(shadow, 1).T
    # Steel walls let only those at the tower's foot hear the deck.
    walled = inside.copy()
    walled[np.argsort(np.where(inside, places[:, 2], np.inf))[:_TOWER_DOORS]] = False
    strain[np.outer(walled, ~inside) | np.outer(~inside, walled)] *= 100
    strain[sensors:, sensors:] = 0
    loss = 0.02 + _WORST_LOSS * np.minimum(strain, 1) ** 8
    a, b = minimum_spanning_tree(coo_array(np.triu(strain + 1, 1))).nonzero()
    loss[a, b] = loss[a, b].clip(max=SOUND_LOSS)
    a, b = np.nonzero(np.triu(loss < _WORST_LOSS, 1)[:sensors])
    pairs = zip(a.tolist(), b.tolist(), strict=True)
    return places.round(2), dict(zip(pairs, loss[a, b].round(3).tolist(), strict=True))


def dear_query(rng):
    k, threshold, top = rng.choice([(50, 200, 20), (10, 5, None), (10, 60, 200), (12, 20, 20)])
    return {"k": k, "threshold": threshold, "top": top}


def lorries(scenario):
    """What each adds to the readings near it, in every round to the end."""
    rng, x = np.random.default_rng([scenario.seed, 4]), scenario.positions[: scenario.sensors, 0]
    at = rng.uniform(x.min(), x.max(), (scenario.rounds, 1))
    load = rng.exponential(300, at.shape) * (rng.random(at.shape) < 0.5)
    return np.rint(load * np.exp(-(((x - at) / (0.1 * np.ptp(x))) ** 2)) * rng.uniform(0.3, 1, len(x)))
