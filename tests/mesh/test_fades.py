"""Rules 13 and 14 of docs/mesh.md. The site says that links fade, and the tests say which do, and when."""

from unittest.mock import patch

import pytest

from harness.meshes import ON_BOTH_MESHES, grown_only
from harness.patches import booted, rewritten, watched
from harness.scenes import event, played, power, routes_of, subtree, unreached
from harness.sites import random_site
from oddspan.mesh.collect import relay, sweeps
from oddspan.mesh.collect.relay import Relay
from oddspan.mesh.collect.sweeps import Sweeps
from oddspan.mesh.gateway.absence import Absence
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.detours import Detours
from oddspan.mesh.mac.link import Link
from oddspan.mesh.routing import growth
from oddspan.mesh.routing.offers import Neighbourhood, Request
from oddspan.mesh.timeline import Timeline
from oddspan.station.setup import settings_for

pytestmark = ON_BOTH_MESHES

SENSORS = 400
FADES = {"degree": 14, "burst_slots": 500}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("site"), "strip", SENSORS, rounds=3, loss=0, **FADES)


@pytest.fixture(scope="module")
def routes(site, which_mesh):
    return routes_of(site)


@pytest.fixture(scope="module")
def branch(routes):
    """The largest of a forwarder, nearest first."""
    branches = [subtree(routes, node) for node in range(SENSORS) if not routes[node].spine]
    found = max((each for each in branches if len(each) <= relay.MOST_FORWARDED), key=len)
    assert len(found) > 10
    return found


def timeline_of(site):
    return Timeline.of(settings_for(site, "detector"), site.extent)


def fade(site, sender, listener, start, stop):
    """Between these seconds of round 2."""
    return [
        event(site, 2, second, "one_way_loss", sender, listener, loss)
        for second, loss in ((start, 1.0), (stop, 0.0))
    ]


def lost(site, *events):
    """Without rescue, which would hide what the rules do."""
    with patch.object(Absence, "offers", lambda *_: []):
        return [unreached(decision) for decision in played(site, *events).decisions]


@grown_only
def test_13_a_value_that_waits_for_a_link_holds_up_no_other(site, routes, branch):
    head, leaf = branch[0], branch[-1]
    events = fade(site, leaf, routes[leaf].parent, 0, 25) + fade(site, head, routes[head].parent, 5, 25)
    assert lost(site, *events)[2] == {leaf}
    with rewritten(Sweeps._frame, "{} if keeps else", "{} if keeps or self._pending else"):
        assert lost(site, *events)[2] == set(branch)


@grown_only
def test_13_values_outlast_two_spells_in_a_row(site, routes, branch):
    head = branch[0]
    events = fade(site, head, routes[head].parent, 0, 10) + fade(site, routes[head].parent, head, 0, 10)
    assert not lost(site, *events)[2]
    with rewritten(Sweeps.run, "range(sweeps)", "range(6)"):
        assert lost(site, *events)[2] == set(branch)


@grown_only
def test_13_a_report_is_repeated_though_the_parent_is_not_heard(site, routes, branch):
    leaf, parent = branch[-1], routes[branch[-1]].parent
    events = fade(site, leaf, parent, 0, 4) + fade(site, parent, leaf, 0, 25)
    assert not lost(site, *events)[2]
    with patch.object(sweeps, "_UNASKED_SWEEPS", 99):
        assert lost(site, *events)[2] == {leaf}


@grown_only
def test_13_a_child_is_heard_though_its_cell_falls_on_its_parents_in_every_sweep(site):
    usual, sweep = Timeline.child_slot, timeline_of(site).sweep

    def a_sweep_earlier(timeline, parent_slot, port, on_spine):
        clashes = on_spine and port == 7 and parent_slot >= sweep
        return parent_slot - sweep if clashes else usual(timeline, parent_slot, port, on_spine)

    with patch.object(Timeline, "child_slot", a_sweep_earlier):
        routes = routes_of(site)
        sharing = [node for node in range(SENSORS) if routes[node].parent_slot - routes[node].slot == sweep]
        node = max(sharing, key=lambda node: len(subtree(routes, node)))
        events = fade(site, node, routes[node].parent, 0, 4)
        assert not lost(site, *events)[2]
        with rewritten(Sweeps.run, "cell + sweep % 2", "cell"):
            assert node in lost(site, *events)[2]


@grown_only
def test_13_a_forwarder_that_becomes_an_aggregator_keeps_nothing_that_it_has_passed_on(site, branch):
    with patch.object(relay, "MOST_FORWARDED", len(branch) - 1), booted() as sensors:
        assert not any(lost(site))
    assert sensors[branch[0]].relay.kept


@pytest.mark.parametrize("ring", [1, 2, 3])
@grown_only
def test_14_reports_and_calls_go_round_a_dead_link_of_the_spine(site, routes, ring):
    node = next(node for node in range(SENSORS) if routes[node].spine and routes[node].ring == ring)
    link = node, routes[node].parent
    dead = event(site, 0, 5, "link_loss", *link, 1.0)
    with watched(Detours, "send", lambda detours, to, _: (detours._node, to)) as sent, booted() as sensors:
        assert not any(lost(site, dead))
    assert {link, link[::-1]} <= set(sent)
    assert sensors[node].link.route.parent == routes[node].parent
    with patch.object(Detours, "send", lambda *_: False):
        assert node in lost(site, dead)[2]


@grown_only
def test_14_a_call_that_a_later_one_has_overtaken_is_dropped():
    tags = [frames.CALL | frames.called_pass(number) for number in range(1, 12)]
    for at in range(3, 9):
        later = [frames.is_later(tag, tags[at]) for tag in tags[at - 3 : at + 3]]
        assert later == [False, False, False, False, True, True]
    assert frames.is_later(tags[3], 0)
    assert not any(frames.is_later(frames.BRIEFING, tag) for tag in tags)


@grown_only
def test_14_a_new_spines_briefing_goes_round_a_dead_link(tmp_path):
    site = random_site(tmp_path, "strip", SENSORS, rounds=40, loss=0, **FADES)
    first = next(filter(timeline_of(site).opens_shift, range(site.rounds)))
    with booted() as sensors:
        played(site, rounds=first + 1)
    link = next(each.link for each in sensors.values() if each.link.route.spine and each.link.route.ring == 3)

    def briefed():
        with watched(Relay, "brief", lambda relay, _: (relay.link.round, relay.link.node)) as briefings:
            played(
                site, event(site, first, 0, "link_loss", link.node, link.route.parent, 1.0), rounds=first + 1
            )
        return (first, link.node) in briefings

    assert briefed()
    with rewritten(Link.open_detours, "timeline.opens_shift(self.round)", "False"):
        assert not briefed()


@grown_only
def test_14_the_spine_takes_a_slightly_shorter_stride_that_has_ways_round_it():
    requests = {1: Request(0, 0, 100, (40,)), 2: Request(1, 0, 100, (44,)), 3: Request(2, 0, 100, (60,))}

    def successor(ways):
        around = Neighbourhood(0, b"", b"", 3, 1, 4, (50,), ways=ways)
        return growth.successor(frozenset({0}), around, 4, requests)[0]

    assert successor({}) == 1
    assert successor({1: [(3, 7, 8)], 2: [(3, 7), (1,)], 3: []}) == 2


@pytest.mark.parametrize("protocol", ["detector", "packed"])
def test_spells_of_five_seconds_cost_little_coverage_through_a_change_of_shift(tmp_path, protocol):
    site = random_site(tmp_path, "strip", SENSORS, rounds=40, **FADES)
    decisions = played(site, protocol=protocol).decisions
    assert {decision.status for decision in decisions} <= {"complete", "partial"}
    assert sum(len(unreached(decision)) for decision in decisions) <= 0.002 * SENSORS * site.rounds


def test_the_mesh_heals_after_an_aggregator_dies_where_links_fade(tmp_path):
    site = random_site(tmp_path, "strip", SENSORS, rounds=10, **FADES)
    node = next(node for node, route in routes_of(site).items() if route.spine and route.ring == 2)
    decisions = played(site, *power(site, [node], 3, 0, "off")).decisions
    assert all(len(unreached(decision)) < 0.05 * SENSORS for decision in decisions[6:])
