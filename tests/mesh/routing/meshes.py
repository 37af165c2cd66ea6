"""Surveys of varied shapes, and the rules that every router's output must keep."""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from oddspan.mesh.radio import FREQUENCIES
from oddspan.mesh.settings import PERIOD_SLOTS, PLANNED_FREQUENCIES, RETRY_PERIODS, Settings
from oddspan.mesh.routing.schedule import reserved_frames
from oddspan.site.survey import Survey


def settings_for(survey, protocol="detector", round_slots=3000):
    return Settings(protocol, round_slots, channels=2, sensors=survey.gateway)


def survey_of(pairs, sensors, seed=0, loss=0.05, foreign=None, dear_share=0.25):
    """The gateway is position `sensors`. Node numbers skip, so that they cannot pass for positions."""
    rng = np.random.default_rng([seed, 1])
    pairs = np.unique(np.sort(np.asarray(pairs), axis=1), axis=0)
    pairs = pairs[pairs[:, 0] != pairs[:, 1]]
    losses = rng.uniform(*loss, len(pairs)) if isinstance(loss, tuple) else np.full(len(pairs), loss)
    tails, heads = np.concatenate([pairs, pairs[:, ::-1]]).T
    order = np.lexsort((heads, tails))
    local = np.ones(sensors + 1, bool) if foreign is None else np.append(~foreign, True)
    inner = pairs[local[pairs].all(axis=1)]
    _, part = connected_components(
        coo_array((np.ones(len(inner)), inner.T), (sensors + 1,) * 2), directed=False
    )
    own = part == part[-1]
    own[-1] = False
    dear = np.append(rng.random(sensors) < dear_share, False)
    nodes = 2 * np.arange(sensors + 1) + 5
    return Survey(
        gateway=int(nodes[-1]),
        nodes=nodes,
        own=own,
        channel=dear.astype(np.int32),
        sample_uc=np.where(dear, 230.0, 40.0),
        starts=np.searchsorted(tails[order], np.arange(sensors + 2)),
        peers=heads[order].astype(np.int32),
        loss=np.tile(losses, 2)[order],
    )


def bridge(sensors, seed=0, foreign_beyond_m=None, **options):
    """A 2 km span whose sensors hear about 16 of those within 100 m. The gateway hears six."""
    rng = np.random.default_rng(seed)
    x = np.sort(rng.uniform(-1000, 1000, sensors))
    tails = np.repeat(np.arange(sensors), 8)
    heads = rng.integers(np.searchsorted(x, x - 100)[tails], np.searchsorted(x, x + 100)[tails])
    first_hop = [(node, sensors) for node in rng.choice(np.flatnonzero(abs(x) < 100), 6, replace=False)]
    foreign = None if foreign_beyond_m is None else x > foreign_beyond_m
    return survey_of(np.vstack([np.c_[tails, heads], first_hop]), sensors, seed, foreign=foreign, **options)


def disc(sensors, neighbours, seed=0, **options):
    """Everyone in range is heard. The gateway is in the middle."""
    rng = np.random.default_rng(seed)
    spots = np.append(np.sqrt(rng.random(sensors)) * np.exp(2j * np.pi * rng.random(sensors)), 0)
    pairs = KDTree(np.c_[spots.real, spots.imag]).query_pairs(
        (neighbours / sensors) ** 0.5, output_type="ndarray"
    )
    return survey_of(pairs, sensors, seed, **options)


def chain(sensors, reach=1, seed=0, **options):
    """A line with the gateway at one end. Each node hears `reach` others on either side."""
    pairs = [(a, b) for a in range(sensors) for b in range(a + 1, min(a + reach, sensors) + 1)]
    return survey_of(pairs, sensors, seed, **options)


def star(sensors, seed=0, **options):
    return survey_of([(node, sensors) for node in range(sensors)], sensors, seed, **options)


def earshot(survey):
    numbers = survey.nodes.tolist()
    return {
        node: set(survey.nodes[survey.peers[start:stop]].tolist())
        for node, start, stop in zip(numbers, survey.starts, survey.starts[1:], strict=False)
    }


def routes_of(router, survey):
    return {node: router.route(node) for node in survey.nodes.tolist()}


def subtree_sizes(router, gateway):
    """Fails unless every sensor in the tree is reached from the gateway exactly once."""
    order = [gateway]
    for node in order:
        route = router.route(node)
        order += [*(twig for twig, _ in route.twigs), *route.limbs]
        assert len(order) <= len(router.parent) + 1
    assert set(order[1:]) == router.parent.keys()
    sizes = dict.fromkeys(order, 1)
    for node in order[:0:-1]:
        sizes[router.parent[node]] += sizes[node]
    return sizes


def check(router, survey, protocol="detector"):
    """Judges only what the router publishes."""
    hears, gateway = earshot(survey), survey.gateway
    sizes = subtree_sizes(router, gateway)
    assert router.own <= router.parent.keys()
    sends, listens, height = {}, [], {gateway: 0}
    for node, size in sizes.items():
        route = router.route(node)
        frames = int(bool(route.twigs or route.limbs)) if route.trunk else reserved_frames(size)
        for frame in range(frames):
            sends.setdefault(route.cell + frame * FREQUENCIES, set()).add(node)
        assert route.cell % FREQUENCIES < PLANNED_FREQUENCIES
        assert 0 <= route.cell // FREQUENCIES < router.twig_slots - max(frames - 1, 0)
        free_from = 0
        for twig, cell in route.twigs:
            child = router.route(twig)
            assert (child.parent, child.trunk, child.cell, child.parent_cell) == (
                node,
                False,
                cell,
                route.cell,
            )
            assert cell // FREQUENCIES >= free_from
            free_from = cell // FREQUENCIES + reserved_frames(sizes[twig])
            assert route.cell // FREQUENCIES > free_from + (RETRY_PERIODS + 1) * PERIOD_SLOTS
            listens += [(node, twig, used) for used in range(cell, free_from * FREQUENCIES, FREQUENCIES)]
            listens.append((twig, node, route.cell))
        for limb in route.limbs:
            assert route.trunk
            assert (router.route(limb).parent, router.route(limb).trunk) == (node, True)
            child = router.route(limb)
            assert child.parent_cell == route.cell
            assert not (child.twigs or child.limbs) or child.cell // FREQUENCIES != route.cell // FREQUENCIES
            listens.append((limb, node, route.cell))
            height[limb] = height[node] + 1
        if node != gateway:
            assert route.parent == router.parent[node]
            assert route.parent in hears[node]
            assert route.trunk == {"packed": False, "classic": True}.get(protocol, route.trunk)
    assert router.trunk_height == max(height.values())
    for listener, sender, cell in listens:
        assert sends[cell] & hears[listener] == {sender}
