import random

import pytest

from oddspan.errors import DecodeError
from oddspan.mesh.radio import FREQUENCIES
from oddspan.mesh.routing.router import Router
from tests.mesh.routing import meshes
from tests.mesh.routing.meshes import check, routes_of, settings_for, subtree_sizes

PROTOCOLS = ["detector", "packed", "classic"]
SHAPES = {
    "bridge": lambda: meshes.bridge(900, seed=1),
    "lossy bridge with neighbours": lambda: meshes.bridge(900, seed=2, loss=(0, 0.4), foreign_beyond_m=500),
    "sparse disc": lambda: meshes.disc(600, 7, seed=3),
    "dense disc": lambda: meshes.disc(400, 120, seed=4),
    "chain": lambda: meshes.chain(30),
    "thick chain": lambda: meshes.chain(250, reach=6, loss=(0, 0.3)),
    "star": lambda: meshes.star(60),
    "three sensors": lambda: meshes.chain(3, reach=2),
    "no links": lambda: meshes.survey_of([(0, 0)], 3),
}


def routed(survey, protocol="detector"):
    return Router(survey, settings_for(survey, protocol))


def ancestors(router, node):
    while node in router.parent:
        node = router.parent[node]
        yield node


def worst_uc(router):
    return max(map(router.predicted_uc, router.own))


def steady_round(router, survey, passes=1, bulk=1.0):
    sizes = subtree_sizes(router, survey.gateway)
    limbs = router.route(survey.gateway).limbs
    return passes, {limb: round(bulk * (25 + 5 * sizes[limb] ** 0.5)) for limb in limbs}


@pytest.fixture(scope="module")
def span():
    survey = meshes.bridge(6000, seed=11)
    return survey, routed(survey).save()


@pytest.fixture
def reference(span):
    survey, saved = span
    return survey, Router(survey, settings_for(survey), saved)


@pytest.mark.parametrize("protocol", PROTOCOLS)
@pytest.mark.parametrize("shape", SHAPES)
def test_every_rule_holds_through_random_operations(shape, protocol):
    survey, rng = SHAPES[shape](), random.Random(shape + protocol)
    router, sensors = routed(survey, protocol), survey.nodes[:-1].tolist()
    check(router, survey, protocol)
    assert router.parent.keys() == router.own
    assert not router.take_changes()
    for _ in range(25):
        before = routes_of(router, survey)
        relays = sorted(set(router.parent.values()) - {survey.gateway}) or sensors
        some = set(rng.choices(rng.choice([sensors, relays]), k=rng.choice([1, 1, 3, 40])))
        absent = set(rng.choices(sensors, k=rng.choice([0, 2, len(sensors) // 5])))
        match rng.randrange(7):
            case 0 | 1:
                router.bypass(some, absent)
            case 2:
                router.retry(some, absent | some)
            case 3:
                router.adopt(set(sensors), absent)
            case 4:
                router.release(some)
            case 5:
                for node in sorted(some & router.parent.keys()):
                    router.observe(node, router.parent[node], rng.random())
                for _ in range(16):
                    router.account(*steady_round(router, survey, 2, 3))
                router.improve(absent, 40)
            case 6:
                router = Router(survey, settings_for(survey, protocol), router.save())
                assert routes_of(router, survey) == before
        check(router, survey, protocol)
        assert router.take_changes() == {node for node in before if before[node] != router.route(node)}


def test_the_same_survey_gives_the_same_tree():
    assert routed(meshes.bridge(900)).save() == routed(meshes.bridge(900)).save()


@pytest.mark.parametrize("saved", [b"", b"\x01\x02", routed(meshes.star(4)).save()])
def test_state_that_is_damaged_or_from_another_survey_is_refused(saved):
    survey = meshes.star(5)
    with pytest.raises(DecodeError):
        Router(survey, settings_for(survey), saved)


def test_a_span_gets_a_small_low_cool_trunk_and_a_short_twig_phase(reference):
    survey, router = reference
    check(router, survey)
    sizes = subtree_sizes(router, survey.gateway)
    trunk = [router.route(node) for node in router.own if router.route(node).trunk]
    assert len(trunk) < 120
    assert max(len(route.limbs) for route in trunk) <= 3
    assert max(sum(sizes[twig] for twig, _ in route.twigs) for route in trunk) < 180
    assert router.trunk_height <= 17
    assert router.twig_slots <= 300
    assert worst_uc(router) < 720


def test_a_small_mesh_ships_its_values():
    assert routed(meshes.disc(200, 20)).trunk_height == 0


def twig_depth(router):
    depths = {}
    for node in router.parent:
        line = [node, *ancestors(router, node)]
        depths[node] = next(at for at, above in enumerate(line) if router.route(above).trunk)
    return max(depths.values())


def test_a_long_thin_mesh_gets_a_trunk_only_if_the_round_has_time_for_it():
    assert twig_depth(routed(meshes.chain(100, reach=5))) <= 8
    long = routed(meshes.chain(90))
    assert long.trunk_height == 0
    assert long.twig_slots < 3000


def test_the_trunk_follows_a_great_many_guests():
    survey = meshes.bridge(2400, seed=6, foreign_beyond_m=150)
    router = routed(survey)
    for _ in range(6):
        router.adopt(survey.nodes.tolist(), set())
    assert len(router.parent) == 2400
    assert twig_depth(router) <= 8
    sizes = subtree_sizes(router, survey.gateway)
    assert max(sum(sizes[twig] for twig, _ in router.route(node).twigs) for node in router.parent) < 250
    router.take_changes()
    for _ in range(4):
        router.improve(set(), 40)
        assert len(router.take_changes()) <= 60


def test_packed_shares_the_load_among_the_gateways_neighbours():
    survey = meshes.bridge(3000, seed=5, dear_share=0)
    router = routed(survey, "packed")
    sizes = subtree_sizes(router, survey.gateway)
    assert max(sizes[twig] for twig, _ in router.route(survey.gateway).twigs) < 1.15 * 3000 / 6


def test_a_dead_neighbour_of_the_gateway_loses_its_whole_branch(reference):
    survey, router = reference
    sizes = subtree_sizes(router, survey.gateway)
    dead = max(router.route(survey.gateway).limbs, key=sizes.get)
    assert sizes[dead] >= 1000
    router.bypass({dead}, set())
    check(router, survey)
    assert dead not in router.parent.values()
    assert (router.route(dead).parent, router.route(dead).trunk) == (survey.gateway, False)
    assert len(router.take_changes()) < 40


@pytest.mark.parametrize("seed", range(3))
def test_nothing_is_left_or_put_below_a_suspect_or_absent_node(reference, seed):
    _, router = reference
    rng, relays = random.Random(seed), set(router.parent.values()) & router.own
    suspects = set(rng.sample(sorted(relays), 60))
    absent = set(rng.sample(sorted(router.own - relays), 500))
    router.bypass(suspects, absent)
    assert not (suspects | absent) & set(router.parent.values())


def test_a_subtree_is_turned_round_when_its_top_has_no_other_way():
    ring = meshes.survey_of([(node, (node + 1) % 9) for node in range(9)], 8)
    router, (first, second, *_) = routed(ring), ring.nodes.tolist()
    assert router.parent[second] == first
    router.bypass({first}, set())
    check(router, ring)
    assert list(ancestors(router, second)) == ring.nodes[2:].tolist()


@pytest.mark.parametrize("protocol", ["detector", "classic"])
def test_the_trunk_stays_low_through_a_storm_of_repairs(protocol):
    survey, rng = meshes.disc(400, 14, seed=8), random.Random(0)
    router = routed(survey, protocol)
    for _ in range(60):
        suspects = set(rng.sample(sorted(router.own), 24))
        router.bypass(suspects, set())
        router.retry(suspects, suspects)
        assert router.trunk_height <= 20
    check(router, survey, protocol)


def test_nodes_with_no_way_out_stay():
    survey = meshes.chain(6)
    router = routed(survey)
    router.bypass({int(survey.nodes[3])}, set())
    assert not router.take_changes()


def test_an_absent_sensor_tries_every_present_neighbour_before_any_twice():
    survey = meshes.bridge(900, seed=1)
    router = routed(survey)
    node, gone = sorted(router.own - set(router.parent.values()))[:2]
    neighbours = meshes.earshot(survey)[node] - {gone}
    tried = [router.parent[node]]
    for _ in range(2 * len(neighbours)):
        router.retry({node}, {node, gone})
        tried.append(router.parent[node])
    assert set(tried[: len(neighbours)]) == set(tried[len(neighbours) :]) == neighbours


def test_a_dark_region_is_regained_wave_by_wave():
    survey = meshes.bridge(900, seed=1)
    router, dark = routed(survey), set(survey.nodes[:200].tolist())
    for _ in range(8):
        router.retry(dark, dark)
        dark = {node for node in dark if dark.intersection(ancestors(router, node))}
    assert not dark
    check(router, survey)


def test_guests_come_in_bounded_waves_and_leave_no_trace():
    survey = meshes.bridge(1500, seed=6, foreign_beyond_m=300)
    router = routed(survey)
    foreign = set(survey.nodes[:-1].tolist()) - router.own
    router.adopt(foreign, set())
    assert 0 < len(router.parent) - len(router.own) < len(foreign)
    for _ in range(4):
        router.adopt(foreign, set())
    assert foreign <= router.parent.keys()
    check(router, survey)
    router.release(foreign)
    assert router.parent.keys() == router.own
    check(router, survey)


def test_cells_at_a_border_keep_to_the_gateways_half_of_the_frequencies():
    survey = meshes.bridge(900, seed=6, foreign_beyond_m=300)
    router, hears = routed(survey), meshes.earshot(survey)
    border = [node for node in router.own if hears[node] - router.own - {survey.gateway}]
    assert {router.route(node).cell % FREQUENCIES // 4 for node in border} == {survey.gateway % 2}


def test_nearer_neighbours_lead_to_the_gateway_without_loops():
    survey = meshes.disc(400, 60, seed=2, loss=(0, 0.3))
    router, hears = routed(survey), meshes.earshot(survey)
    reached = {survey.gateway}
    for _ in router.own:
        reached |= {node for node in router.own if reached.issuperset(router.nearer(node))}
    assert reached >= router.own
    assert all(0 < len(set(router.nearer(node)) & hears[node]) <= 8 for node in router.own)


def test_a_bad_link_is_left_and_a_slightly_worse_one_is_kept(reference):
    _, router = reference
    bad, fair = sorted(router.own - set(router.parent.values()))[:2]
    before = dict(router.parent)
    for _ in range(3):
        router.observe(bad, before[bad], 0.6)
        router.observe(fair, before[fair], 0.08)
    router.improve(set(), 60)
    assert router.parent[bad] != before[bad]
    assert router.parent[fair] == before[fair]


def test_one_bad_spell_on_a_link_is_forgotten_in_time():
    survey = meshes.chain(3)
    router, leaf = routed(survey), int(survey.nodes[0])
    surveyed_uc = router.predicted_uc(leaf)
    router.observe(leaf, router.parent[leaf], 0.6)
    assert router.predicted_uc(leaf) > 1.2 * surveyed_uc
    for _ in range(150):
        router.account(1, {})
        router.improve(set(), 40)
    assert router.predicted_uc(leaf) == pytest.approx(surveyed_uc)


def test_improving_heals_a_repair_within_its_budget(reference):
    survey, router = reference
    healthy_uc = worst_uc(router)
    router.bypass(set(router.route(survey.gateway).limbs[:2]), set())
    assert worst_uc(router) > 1.1 * healthy_uc
    router.take_changes()
    for _ in range(6):
        router.improve(set(), 40)
        assert len(router.take_changes()) <= 60
    assert worst_uc(router) < 1.1 * healthy_uc


def test_rotation_lowers_the_worst_total_of_a_day_under_a_busy_trunk():
    survey = meshes.bridge(2000, seed=7)
    router, spent = routed(survey), dict.fromkeys(survey.nodes[:-1].tolist(), 0.0)
    busy = steady_round(router, survey, 2, 3)
    router.account(*busy)
    router.improve(set(), 0)
    fixed_uc = worst_uc(router)
    for _ in range(180):
        for _ in range(16):
            router.account(*busy)
        router.improve(set(), 40)
        busy = steady_round(router, survey, 2, 3)
        for node in spent:
            spent[node] += router.predicted_uc(node) / 180
    assert max(spent.values()) < 0.85 * fixed_uc
