"""Readings beyond a channel's limits, over a mesh without radios, against plain comparisons."""

import numpy as np
import pytest

from harness.hard_readings import CASES, draw
from harness.paper_mesh import PaperMesh
from oddspan.detect.limits import FULL_ROLL, FURTHEST, LIMIT_NAMES, Limit
from oddspan.detect.query import HIGHEST, LOWEST, ChannelQuery, Lane, Query
from oddspan.detect.summary import decode_summary, encode_summary, summarize
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision, members

LIMITS = Limit("low_low", -3000), Limit("low", -1000), Limit("high", 1000), Limit("high_high", 3000)


def compared(steps, limits):
    found = []
    for name, bound in limits:
        past = steps - bound if name.startswith("high") else bound - steps
        sensors = np.flatnonzero(past > 0).tolist()
        furthest = sorted(sensors, key=lambda sensor: -past[sensor])[:FURTHEST]
        found += [(name, sensors, [(sensor, steps[sensor]) for sensor in furthest])] * bool(sensors)
    return found


def said(decision):
    return [
        (name, list(members(sensors)), furthest) for name, sensors, furthest in decision.channels[0].beyond
    ]


def bridge(limits=LIMITS, gateways=1, sensors=4500):
    mesh = PaperMesh(
        [ChannelQuery(10, 60, None, limits)], np.zeros(sensors, int), np.arange(sensors) * gateways // sensors
    )
    steps = np.random.default_rng(0).normal(0, 150, sensors).round()
    for _ in range(3):
        mesh.play(steps)
    return mesh, steps


def busiest_bytes(mesh):
    return np.sum(mesh.gateways[0].bill.up, axis=0).max()


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize(("protocol", "branches"), [("detector", 6), ("detector", 0), ("classic", 6)])
def test_the_readings_beyond_each_limit_are_exact(case, protocol, branches):
    rng = np.random.default_rng([CASES.index(case), branches])
    query, steps = draw(case, rng)
    bounds = np.sort(rng.choice(np.nan_to_num(steps), 4)).astype(int).tolist()
    limits = tuple(map(Limit, LIMIT_NAMES, bounds))
    home = np.arange(len(steps)) % 2
    mesh = PaperMesh([query._replace(limits=limits)], 0 * home, home, branches, protocol)
    for readings in steps, steps, (-steps).clip(LOWEST, HIGHEST):
        decision = mesh.play(readings)
        assert decision.status == "complete"
        assert said(decision) == compared(readings, limits)
        assert Decision.decode(decision.encode()) == decision


def test_limits_cost_a_branch_at_most_one_byte_while_no_reading_is_beyond_them():
    assert busiest_bytes(bridge()[0]) <= busiest_bytes(bridge(())[0]) + 1


def test_a_whole_channel_beyond_a_limit_is_named_without_flooding_a_relay():
    (mesh, steps), (plain, _) = bridge(), bridge(())
    steps += 2000
    steps[7] = np.nan
    decision = mesh.play(steps, lambda gateway, ask: gateway.heard.discard(9))
    plain.play(steps, lambda gateway, ask: gateway.heard.discard(9))
    steps[9] = np.nan
    assert (decision.status, said(decision)) == ("partial", compared(steps, LIMITS))
    assert busiest_bytes(mesh) <= busiest_bytes(plain) + 40


def test_a_large_group_that_stays_beyond_a_limit_is_soon_named_in_one_pass():
    mesh, steps = bridge(gateways=2, sensors=9000)
    steps[:4000:2] += 2000
    assert said(mesh.play(steps)) == compared(steps, LIMITS)
    assert Query.decode(mesh.gateways[0].plan).lanes[0].roll == FULL_ROLL
    for _ in range(3):
        decision = mesh.play(steps)
    assert (len(decision.explanation.passes), said(decision)) == (1, compared(steps, LIMITS))


def test_a_large_group_with_no_time_to_name_it_leaves_the_round_incomplete_with_its_furthest():
    mesh = PaperMesh([ChannelQuery(1, limits=LIMITS)], np.zeros(4500, int))
    steps = np.zeros(4500)
    mesh.play(steps)
    steps[:4000] = 1001 + np.arange(4000) // 4
    decision = mesh.play(steps, lambda gateway, ask: setattr(gateway, "last_slot", 0))
    ((_, _, furthest),) = compared(steps, LIMITS)
    assert (decision.status, said(decision)) == ("incomplete", [("high", sorted(dict(furthest)), furthest)])


def test_a_plan_that_the_mesh_holds_with_other_limits_is_not_believed():
    mesh, steps = bridge(gateways=3)
    tighter = (Limit("high", 300),)
    mesh.channels = [mesh.channels[0]._replace(limits=tighter)]
    mesh.conductor = mesh.station()
    mesh.conductor.lead(2, mesh.round)
    decision = mesh.play(steps)
    assert (decision.status, said(decision)) == ("complete", compared(steps, tighter))
    assert said(decision)


def test_a_gateway_that_cannot_answer_under_new_limits_leaves_no_round_complete():
    mesh, steps = bridge(gateways=3)
    mesh.channels = [mesh.channels[0]._replace(limits=(Limit("high", 300),))]
    mesh.conductor = mesh.station()
    mesh.conductor.lead(2, mesh.round)
    decision = mesh.play(steps, lambda gateway, ask: gateway.row or setattr(gateway, "last_slot", 0))
    assert decision.status == "incomplete"


def test_a_damaged_summary_decodes_or_is_refused():
    query, rng = Query((Lane(limits=LIMITS),)), np.random.default_rng(0)
    data = encode_summary(query, summarize(query, [(sensor, 0, 40 * sensor - 4000) for sensor in range(200)]))
    refusals = 0
    for _ in range(500):
        damaged = bytearray(data)
        damaged[rng.integers(len(data))] ^= 1 << rng.integers(8)
        try:
            (summary,) = decode_summary(query, bytes(damaged))
        except DecodeError:
            refusals += 1
        else:
            assert all(
                each.sensors is None or len(each.sensors) == each.readings for each in summary.excesses
            )
    assert refusals
