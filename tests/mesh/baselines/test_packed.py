from collections import defaultdict
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import astuple

from harness.scenes import event, played, power, routes_of, subtree, unreached
from harness.sites import random_readings, random_site
from oddspan.detect.bits import Writer, zigzag
from oddspan.mesh.baselines import rotation
from oddspan.mesh.baselines.packed import firmware
from oddspan.mesh.baselines.packed.blocks import Chain
from oddspan.mesh.baselines.packed.firmware import Packer, Unpacker
from oddspan.mesh.baselines.packed.ranges import SPREAD_UNIT
from oddspan.mesh.collect.messages import Purpose
from oddspan.mesh.mac.link import Link, Route
from oddspan.mesh.routing.growth import Appointment
from oddspan.mesh.routing.offers import Neighbourhood, Request
from oddspan.mesh.settings import Settings
from oddspan.mesh.timeline import SHIFT_ROUNDS, Timeline
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated
from tests.mesh.patches import watched


@pytest.fixture
def seen(monkeypatch):
    """By round: the blocks that reached a gateway, and its queries by radio."""
    record = SimpleNamespace(blocks=defaultdict(list), queries=defaultdict(int))
    unpack, pass_on = Chain.unpack, Unpacker.pass_on

    def unpacked(chain, block, number, kinds):
        record.blocks[number].append(block)
        return unpack(chain, block, number, kinds)

    def passed_on(relay, jobs, tag, call):
        record.queries[relay.link.round] += call.purpose == Purpose.QUERY
        return pass_on(relay, jobs, tag, call)

    monkeypatch.setattr(Chain, "unpack", unpacked)
    monkeypatch.setattr(Unpacker, "pass_on", passed_on)
    return record


def strip(folder, rounds, **more):
    return random_site(folder, "strip", 400, rounds=rounds, degree=12, **more)


def statuses(result):
    return {decision.status for decision in result.decisions}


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


def test_a_gateway_that_has_lost_its_references_asks_again_within_the_round(tmp_path, monkeypatch, seen):
    begin = Unpacker.open

    def forgetful(relay, own):
        if relay.link.round == 3:
            relay._chains.clear()
        return begin(relay, own)

    monkeypatch.setattr(Unpacker, "open", forgetful)
    assert statuses(played(strip(tmp_path, 6), protocol="packed")) == {"complete"}
    assert [seen.queries[number] for number in range(6)] == [0, 0, 0, 1, 0, 0]
    assert {block.base for block in seen.blocks[3]} == {0, None}
    assert None not in {block.base for block in seen.blocks[4]}


def test_a_gateways_reboot_costs_no_more_than_its_own_round(tmp_path):
    site = strip(tmp_path, 6)
    reboot = power(site, [site.sensors], 3, 1, "off") + power(site, [site.sensors], 3, 20, "on")
    result = played(site, *reboot, protocol="packed")
    assert [decision.round for decision in result.decisions if decision.status != "complete"] == [3]


def test_blocks_that_do_not_fit_a_report_come_with_later_passes(tmp_path, monkeypatch, seen):
    monkeypatch.setattr(firmware, "MOST_REPORT_BYTES", 450 * firmware._LEAST_PART)
    assert statuses(played(strip(tmp_path, 3), protocol="packed")) == {"complete"}
    assert [bool(seen.queries[number]) for number in range(3)] == [True, False, False]


def test_the_branch_of_a_dead_aggregator_is_covered_again(tmp_path):
    site = strip(tmp_path, 8)
    routes = routes_of(site, "packed")
    victim = next(node for node, route in routes.items() if route.spine and route.ring == 3)
    result = played(site, *power(site, [victim], 2, 0, "off"), protocol="packed")
    assert [unreached(decision) for decision in result.decisions[4:]] == [{victim}] * 4


@pytest.mark.parametrize("spines", [1, 2])
def test_as_few_neighbours_as_can_carry_the_load_take_each_shift(tmp_path, monkeypatch, spines):
    shifts, take = [], rotation.Spines.take

    def taken(growth):
        if route := take(growth):
            shifts.append({node for node, child in route.children.items() if child.aggregator})
        return route

    monkeypatch.setattr(rotation.Spines, "take", taken)
    monkeypatch.setattr(firmware, "SPINE_SENSORS", 400 // spines)
    result = played(strip(tmp_path, 2 * SHIFT_ROUNDS + 4), protocol="packed")
    assert np.mean([decision.covered for decision in result.decisions]) > 0.999 * 400
    assert [len(shift) for shift in shifts] == [spines] * 2
    assert shifts[0].isdisjoint(shifts[1])


def test_the_first_tree_has_as_many_spines_as_the_later_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(firmware, "SPINE_SENSORS", 300)
    monkeypatch.setattr(firmware, "_FURTHER_SPINE_SENSORS", 300)
    site = random_site(tmp_path, "disc", 900, rounds=2, degree=14)
    routes = routes_of(site, "packed")
    spines = [node for node in routes[site.sensors].children if routes[node].spine]
    assert len(routes) == site.sensors + 1
    assert [len(subtree(routes, node)) > site.sensors // 10 for node in spines] == [True] * 3


@pytest.mark.parametrize(("dead_share", "restarts"), [(0, False), (0.15, True)])
def test_round_0_starts_again_for_a_wrong_survey_but_not_for_blocks_that_are_yet_to_come(
    tmp_path, dead_share, restarts
):
    write_generated(tmp_path, Bridge(spans=1, sensors_per_span=3000, rounds=2, seed=3))
    site = load_site(tmp_path)
    links = site.links(np.arange(site.sensors))
    dead = links.where(np.random.default_rng(0).random(len(links.a)) < dead_share)
    events = [
        event(site, 0, 0, "link_loss", a, b, 1) for a, b in zip(dead.a.tolist(), dead.b.tolist(), strict=True)
    ]
    with watched(rotation.Spines, "root", lambda growth: growth._link.round) as rooted:
        decisions = played(site, *events, protocol="packed").decisions
    assert (0 in rooted) == restarts
    assert decisions[restarts].covered > 0.98 * site.sensors


def test_a_neighbour_that_does_not_acknowledge_leaves_its_share_to_the_next(tmp_path):
    route, timeline = (
        Route(0, -1, 0, 500, 0),
        Timeline.of(Settings("packed", 3000, 1, 400), strip(tmp_path, 1).extent),
    )
    growth = rotation.Spines(Link(400, route, timeline), Neighbourhood(0, b"", b"", 4, 1, 0, (80, 80)), 2)
    growth._link.enter(0)
    growth.root()
    steps = growth._appoint(route, 10, {node: Request(node, 400, wear=node) for node in range(1, 5)})
    shares, acknowledged = {}, None
    with suppress(StopIteration):
        while True:
            _, _, _, node, payload, _ = steps.send(acknowledged)
            shares[node], acknowledged = set(Appointment.decode(payload).landmarks), node != 2
    assert shares == {1: {0}, 2: {1}, 3: {1}}


def state_bytes(packer):
    """What an aggregator holds when every child's report is in. Its own report is made of the same blocks."""
    out, model = Writer(), packer._chain.model
    for values in packer.kept, packer.named:
        out.rising(values)
        out.numbers([*map(zigzag, values.values())])
    # A mean lies near its sensor's value, and the rest of a track near the other tracks'.
    tracks = [
        (each.mean - SPREAD_UNIT * packer.kept.get(key, 0), *astuple(each)[1:]) for key, each in model.items()
    ]
    for column in zip(*tracks, strict=True):
        out.signed(middle := int(np.median(column)))
        out.numbers([zigzag(each - middle) for each in column])
    for sensors in (
        *packer.forwarded.values(),
        *(each for listed in packer.listed.values() for each in listed),
    ):
        out.rising(sensors)
    summaries = [summary for report in packer.reports.values() if report for summary in report.summaries]
    return len(out.to_bytes()) + sum(map(len, summaries)) + len(packer._block.code if packer._block else b"")


def test_an_aggregators_state_leaves_a_quarter_of_16_kib_for_the_rest_of_the_firmware(tmp_path, monkeypatch):
    sizes, answer = [], Packer.answer

    def measured(packer, *arguments):
        sizes.append(state_bytes(packer))
        return answer(packer, *arguments)

    monkeypatch.setattr(Packer, "answer", measured)
    write_generated(tmp_path / "site", Bridge(spans=1, rounds=3, seed=3))
    assert statuses(played(load_site(tmp_path / "site"), protocol="packed")) == {"complete"}
    assert 4000 < max(sizes) < 12 * 1024
