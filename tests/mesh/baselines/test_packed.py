from collections import defaultdict
from types import SimpleNamespace

import numpy as np
import pytest

from harness.scenes import event, played, power, schedule_of, unreached
from harness.sites import random_readings, random_site
from oddspan.mesh.baselines.packed import firmware
from oddspan.mesh.baselines.packed.blocks import Chain
from oddspan.mesh.baselines.packed.firmware import Unpacker
from oddspan.mesh.gateway import shifts
from oddspan.mesh.planner import repairs, spines
from oddspan.mesh.planner.estimates import Estimates
from oddspan.mesh.planner.graph import Graph
from oddspan.mesh.planner.schedule import PlannerInputs, draft, finish
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import Wear
from oddspan.mesh.timetable import Timetable
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site


@pytest.fixture
def seen(monkeypatch):
    """By round: the blocks that reached a gateway, and its queries by radio."""
    record = SimpleNamespace(blocks=defaultdict(list), queries=defaultdict(int))
    unpack, on_air = Chain.unpack, Unpacker.on_air

    def unpacked(chain, block, number, kinds):
        record.blocks[number].append(block)
        return unpack(chain, block, number, kinds)

    def asked(files, queries):
        record.queries[files._number] += 1
        return on_air(files, queries)

    monkeypatch.setattr(Chain, "unpack", unpacked)
    monkeypatch.setattr(Unpacker, "on_air", asked)
    return record


def strip(folder, rounds, **more):
    return random_site(folder, "strip", 400, rounds=rounds, degree=12, **more)


def statuses(result):
    return {decision.status for decision in result.decisions}


def forget_references(monkeypatch, lost):
    begin = Unpacker.__init__

    def forgetful(files, link, kinds, references):
        if link.round == lost:
            references.chains.clear()
        begin(files, link, kinds, references)

    monkeypatch.setattr(Unpacker, "__init__", forgetful)


def counted(routes, node):
    route = routes[node]
    return len(route.cluster.members) + sum(counted(routes, each.node) for each in route.role.children)


def test_after_its_first_round_a_healthy_mesh_sends_only_changes_and_is_never_asked(tmp_path, seen):
    assert statuses(played(strip(tmp_path, 6), protocol="packed")) == {"complete"}
    assert {block.base for block in seen.blocks[0]} == {None}
    assert {block.base for number in range(1, 6) for block in seen.blocks[number]} == {0}
    assert not any(seen.queries.values())


def test_missing_and_extreme_readings_arrive_as_they_are(tmp_path):
    readings, rng = random_readings(400, 6), np.random.default_rng(0)
    for odd in np.nan, -(2**31), 2**31 - 1:
        readings[rng.random(readings.shape) < 0.05] = odd
    result = played(strip(tmp_path, 6, readings=readings), protocol="packed")
    assert [decision.covered for decision in result.decisions] == (~np.isnan(readings)).sum(axis=1).tolist()


@pytest.mark.parametrize("lost", [3, 5])
def test_a_gateway_that_has_lost_its_references_asks_again_within_the_round(
    tmp_path, monkeypatch, seen, lost
):
    forget_references(monkeypatch, lost)
    assert statuses(played(strip(tmp_path, lost + 3), protocol="packed")) == {"complete"}
    assert [seen.queries[number] for number in range(lost + 3)] == [0] * lost + [1, 0, 0]
    assert {block.base for block in seen.blocks[lost]} == {0, None}
    assert None not in {block.base for block in seen.blocks[lost + 1]}


def test_a_gateways_reboot_costs_no_more_than_its_own_round(tmp_path):
    site = strip(tmp_path, 6)
    reboot = power(site, [site.sensors], 3, 1, "off") + power(site, [site.sensors], 3, 20, "on")
    result = played(site, *reboot, protocol="packed")
    assert [decision.round for decision in result.decisions if decision.status != "complete"] == [3]


def test_blocks_that_do_not_fit_a_report_come_with_later_passes(tmp_path, monkeypatch, seen):
    monkeypatch.setattr(firmware, "MOST_BLOCK_BYTES", 450)
    assert statuses(played(strip(tmp_path, 3), protocol="packed")) == {"complete"}
    assert [bool(seen.queries[number]) for number in range(3)] == [True, False, False]


def test_the_branch_of_a_dead_aggregator_is_covered_again(tmp_path):
    site = strip(tmp_path, 8)
    routes = schedule_of(site, "packed")
    victim = routes[routes[site.sensors].role.children[0].node].role.children[0].node
    result = played(site, *power(site, [victim], 2, 0, "off"), protocol="packed")
    assert [unreached(decision) for decision in result.decisions[4:]] == [{victim}] * 4


def test_changes_of_shift_lose_under_one_reading_in_a_thousand(tmp_path, monkeypatch):
    monkeypatch.setattr(shifts, "SHIFT_ROUNDS", 96)
    result = played(strip(tmp_path, 2 * 96 + 4), protocol="packed")
    assert np.mean([decision.covered for decision in result.decisions]) > 0.999 * 400


@pytest.mark.parametrize(("dead_share", "number"), [(0, 0), (0.15, 1)])
def test_a_bridge_is_covered_at_once_or_in_round_1_if_its_survey_has_dead_links(tmp_path, dead_share, number):
    write_generated(tmp_path, Bridge(spans=1, sensors_per_span=3000, rounds=2, seed=3))
    site = load_site(tmp_path)
    links = site.links(np.arange(site.sensors))
    dead = links.where(np.random.default_rng(0).random(len(links.a)) < dead_share)
    events = [
        event(site, 0, 0, "link_loss", a, b, 1) for a, b in zip(dead.a.tolist(), dead.b.tolist(), strict=True)
    ]
    assert played(site, *events, protocol="packed").decisions[number].covered > 0.98 * site.sensors


def test_no_way_to_the_gateway_carries_more_than_a_sensor_has_room_for(tmp_path, monkeypatch):
    monkeypatch.setattr(spines, "SPINE_BYTES", 400 * firmware.VALUE_BYTES)
    site = random_site(tmp_path, "disc", 1200, rounds=2, degree=12)
    routes = schedule_of(site, "packed")
    tops = [counted(routes, each.node) for each in routes[site.sensors].role.children]
    assert len(tops) >= 3
    assert max(tops) < 450


def test_no_plan_of_the_stations_goes_on_the_air(tmp_path, monkeypatch):
    asked, summaries = set(), firmware.Packer.summaries

    def noting(packer, kept, queries, parts):
        asked.update(queries)
        return summaries(packer, kept, queries, parts)

    monkeypatch.setattr(firmware.Packer, "summaries", noting)
    assert statuses(played(strip(tmp_path, 8), protocol="packed")) == {"complete"}
    assert len(asked) == 1


@pytest.mark.filterwarnings("error")
def test_a_trunk_is_dealt_out_though_most_sensors_are_missing(tmp_path):
    site = strip(tmp_path, 1)
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent), firmware.VALUE_BYTES)
    tries, free = Estimates(graph).tries(), np.zeros(graph.size)
    alive = graph.search(np.ones(len(tries)), graph.root)[0] <= 4
    parents = np.where(alive, graph.search(np.ones(len(tries)), graph.root)[1], -1).clip(-1)
    assert alive.mean() < 0.5
    dealt = finish(spines.spread(graph, tries, free, alive, parents, Traffic()))
    assert ((dealt >= 0) == (parents >= 0)).all()


def test_references_return_in_turns_if_a_call_has_no_time_for_all_fresh_blocks(tmp_path, monkeypatch):
    forget_references(monkeypatch, 6)
    rng = np.random.default_rng(0)
    readings = rng.integers(-(2**30), 2**30, 1200) + rng.integers(0, 8, (14, 1200))
    site = random_site(tmp_path, "strip", 1200, degree=30, readings=readings, round_seconds=10)
    covered = [decision.covered for decision in played(site, protocol="packed").decisions]
    assert covered[6] < 1000
    assert covered[5] == covered[-2] == covered[-1] == 1200


@pytest.mark.parametrize("shape", ["disc", "strip"])
def test_worn_meshes_keep_their_ways_within_room_and_time(tmp_path, monkeypatch, shape):
    monkeypatch.setattr(spines, "SPINE_BYTES", 400 * firmware.VALUE_BYTES)
    site = random_site(tmp_path, shape, 1200, degree=12)
    timetable = Timetable.of(site.round_slots, site.extent)
    graph = Graph(site.survey(0), timetable, firmware.VALUE_BYTES)
    wear, alive = Wear(graph), np.ones(graph.size, bool)
    for seed in range(6):
        made = finish(
            draft(
                graph,
                wear,
                PlannerInputs(Estimates(graph).tries(), alive, ~alive, Traffic(weight=6), {}, seed),
            )
        )
        wear.serve(made.load_uc, shifts.SHIFT_ROUNDS)
        top = made.routes[site.sensors].role
        assert max(counted(made.routes, each.node) for each in top.children) < 450
        assert top.span < timetable.trunk_end - timetable.backups.stop


def test_a_mend_does_not_load_one_way_on_to_another(tmp_path, monkeypatch):
    monkeypatch.setattr(spines, "SPINE_BYTES", 300 * firmware.VALUE_BYTES)
    site = random_site(tmp_path, "strip", 1200, degree=20)
    graph = Graph(site.survey(0), Timetable.of(site.round_slots, site.extent), firmware.VALUE_BYTES)
    roles = {node: route.role for node, route in schedule_of(site, "packed").items() if route.role}
    tries, free = Estimates(graph).tries(), np.zeros(graph.size)

    def above(node):
        return set() if node == site.sensors else {roles[node].parent} | above(roles[node].parent)

    for node in roles.keys() - {site.sensors}:
        sound = {each for each in roles if node not in {each} | above(each)}
        mend = repairs.reattach(graph, tries, free, roles, node, sound, ())
        (joined,) = {role.parent for role in mend.values()} - mend.keys()
        assert joined in above(node)
