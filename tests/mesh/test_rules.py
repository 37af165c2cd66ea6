"""The rules of docs/mesh.md. Each test builds a rule's situation, and plays it with the rule and without."""

from collections import Counter
from unittest.mock import patch

import numpy as np
import pytest

from harness.known import known_issue
from harness.patches import booted, rewritten, watched
from harness.scenes import event, played, power, routes_of, subtree, unreached
from harness.sites import random_readings, random_site, write_site
from oddspan.mesh import timeline
from oddspan.mesh.collect.messages import FIRST_PLAN, Contributors, Report
from oddspan.mesh.collect.relay import MOST_FORWARDED, Relay
from oddspan.mesh.collect.values import Kinds
from oddspan.mesh.duty import Duty, Reach
from oddspan.mesh.gateway import gateway
from oddspan.mesh.gateway.absence import Absence
from oddspan.mesh.gateway.files import Files
from oddspan.mesh.mac import hopping, uplink
from oddspan.mesh.mac.link import Link, Route
from oddspan.mesh.radio import TAKE_TIME
from oddspan.mesh.routing import beacons, doors, growth, offers, search
from oddspan.mesh.routing.growth import Growth
from oddspan.mesh.sensor import Sensor
from oddspan.sim.local import play

SENSORS = 400


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    return random_site(tmp_path_factory.mktemp("site"), "strip", SENSORS, rounds=8, degree=14, loss=0)


@pytest.fixture(scope="module")
def routes(site):
    return routes_of(site)


@pytest.fixture(scope="module")
def forwarder(routes):
    """The one with the largest branch."""
    sizes = {node: len(subtree(routes, node)) for node in range(SENSORS) if not routes[node].spine}
    node = max((node for node in sizes if sizes[node] <= MOST_FORWARDED), key=sizes.get)
    assert sizes[node] > 10
    return node


@pytest.fixture(scope="module")
def aggregator(routes):
    """The one at the spine's end with the largest branch."""
    spine = {node for node in range(SENSORS) if routes[node].spine}
    ends = (node for node in sorted(spine) if spine.isdisjoint(routes[node].children))
    return max(ends, key=lambda node: len(subtree(routes, node)))


def lost(site, *events, **options):
    return [unreached(decision) for decision in played(site, *events, **options).decisions]


def cut(site, routes, node):
    """Its link to its parent dies as round 2 begins."""
    return event(site, 2, 0, "link_loss", node, routes[node].parent, 1.0)


def no_offers():
    return patch.object(Absence, "offers", lambda *_: [])


def test_1_every_try_hops_so_a_jammed_band_costs_nothing(tmp_path):
    jam = [(1, 0, "frequency_loss", None, None, 1, range(4))]
    site = random_site(tmp_path, "star", 16, rounds=8, loss=0, events=jam)
    with watched(uplink, "_wanted", lambda lacking, again: len(lacking)) as polled:
        assert not any(lost(site))
    assert sum(polled) > site.rounds

    hopping.cells.cache_clear()
    try:
        with rewritten(
            hopping.frequency, "_SEQUENCE[(slot + node * 1237) % _LENGTH]", "(node + 8) % FREQUENCIES"
        ):
            assert all(lost(site)[1:])
    finally:
        hopping.cells.cache_clear()


@pytest.fixture(scope="module")
def lossy(tmp_path_factory):
    """Too small for a spine, so that nothing but reports and polls is sent in its first rounds."""
    return random_site(tmp_path_factory.mktemp("lossy"), "strip", 100, rounds=3, loss=0.15)


def test_2_a_parent_polls_for_what_it_lacks(lossy):
    with no_offers():
        with watched(uplink, "_wanted", lambda lacking, again: len(lacking)) as polled:
            assert not any(lost(lossy))
        assert sum(polled) > 30
        with rewritten(uplink.gather, "head + entries", "head"):
            assert all(lost(lossy))


def test_2_a_parent_waits_for_a_child_that_says_that_it_is_late(tmp_path):
    """Each relay waits for a dead leaf, and its parent for it."""
    links = [(8, 0), (0, 1), (1, 2), (2, 3), *((node, node + 4) for node in range(4))]
    site = write_site(tmp_path, random_readings(8, 4), links)
    events = power(site, [7], 1, 0, "off")
    with no_offers(), rewritten(Relay.open, "_POLLS[child.standing]", "12 if node > 3 else 2"):
        assert lost(site, *events)[1] == {7}
        with rewritten(uplink.Feed.hear, "tag & KIND == POLL", "False"):
            assert lost(site, *events)[1] > {7}


def test_2_a_report_that_arrives_costs_no_acknowledgement(tmp_path):
    site = random_site(tmp_path, "chain", 20, rounds=2, degree=2, loss=0)

    def acks():
        return sum(each.acks for each in played(site).meters.airtime)

    assert acks() == 0
    with rewritten(uplink.report, "& 1:", "& 0:"), watched(Duty, "_seek", lambda *_: 1) as doubts:
        acks()
    assert len(doubts) >= site.rounds * site.sensors


@known_issue("a few reports ask for an acknowledgement though no frame is lost")
def test_2_no_report_of_a_strip_costs_an_acknowledgement(tmp_path):
    site = random_site(tmp_path, "strip", 100, rounds=3, loss=0)
    assert sum(each.acks for each in played(site).meters.airtime) == 0


def test_3_rounds_stay_complete_when_the_gateways_main_link_is_cut(site, routes):
    main = max(routes[SENSORS].children, key=lambda node: len(subtree(routes, node)))
    decisions = played(site, cut(site, routes, main), rounds=3).decisions
    assert [decision.status for decision in decisions] == ["complete"] * 3


def test_3_a_named_value_is_counted_only_if_no_summary_has_counted_it(tmp_path):
    """Some helpers have heard no confirmation, so they send their own values again with the rescued one.

    Every reading is an outlier, unless it is counted twice.
    """
    readings, channels = [np.arange(SENSORS) * 100] * 3, {"strain": {"k": 1, "threshold": 50}}
    site = random_site(tmp_path, "strip", SENSORS, degree=14, loss=0, readings=readings, channels=channels)
    routes = routes_of(site)
    leaf = next(node for node in range(SENSORS) if not routes[node].children and routes[node].ring > 4)
    links = site.links(np.array([leaf]))
    helpers = {*links.a.tolist(), *links.b.tolist()} - {leaf, routes[leaf].parent}
    events = [cut(site, routes, leaf)]
    for node in sorted(helpers):
        deaf = (
            event(site, 2, at, "one_way_loss", routes[node].parent, node, loss)
            for at, loss in ((0, 1), (7, 0))
        )
        events += deaf

    def both(files, file, queries):
        return len(file.contributors.sensors & files._kinds.sensors(files.named))

    def outliers():
        return len(play(site, events=events).decisions[2].channels[0].threshold)

    with watched(Files, "answer", both) as doubles:
        assert outliers() == SENSORS
    assert doubles[-1] > 0
    with rewritten(Files.answer, "key // count not in counted", "True"):
        assert outliers() < SENSORS


def report_of(sensors, summary, plan=FIRST_PLAN):
    return Report({}, Contributors(frozenset(sensors), frozenset()), [summary], plan, False, False, 0, 0)


@pytest.mark.parametrize(
    ("second", "check"),
    [
        (report_of({3, 4}, b"second"), "sensors.isdisjoint(theirs.sensors)"),
        (report_of({4, 5}, b"second", (0, 7)), "report.plan == plan"),
    ],
    ids=["a shared sensor", "another plan"],
)
def test_4_summaries_that_do_not_fit_together_are_never_merged(second, check):
    relay = Relay(Link(0, Route(0, 9, 0, 0, 1), None), Kinds(1))
    relay.plan, relay.reports = (FIRST_PLAN, b""), {2: report_of({2, 3}, b"first"), 4: second}
    report, parts = relay.merged(None)
    assert (report.contributors.sensors, parts, report.short) == ({2, 3}, [[b"first"]], True)
    with rewritten(Relay.merged, check, "True"):
        assert relay.merged(None)[1] == [[b"first"], [b"second"]]


def test_4_contributors_go_as_changes_only_against_a_list_that_the_parent_holds(site):
    """One report never reaches the aggregator's parent, and a sensor that it left out is back in the next."""
    routes = routes_of(site)
    node = max(n for n in range(SENSORS) if routes[n].spine and routes[n].ring == 4)
    leaf = next(child for child in routes[node].children if not routes[child].children)
    parent = routes[node].parent
    events = [
        event(site, 3, 0, "one_way_loss", node, parent, 1.0),
        event(site, 3, 0, "link_loss", leaf, -1, 1.0),
    ]
    events += [event(site, 4, 0, "link_loss", node, parent, 0), event(site, 4, 0, "link_loss", leaf, -1, 0)]

    def last_status():
        with no_offers():
            return play(site, events=events, rounds=5).decisions[4].status

    with watched(
        Report, "encode", lambda _, sender, __, number, known: (sender, number, bool(known))
    ) as sent:
        assert last_status() == "complete"
    assert {(node, 3, True), (node, 4, False)} <= set(sent)
    with rewritten(Duty._report, "= report.contributors, None", "= report.contributors, report.contributors"):
        assert last_status() != "complete"


def test_4_a_new_parent_gets_the_whole_list_however_it_was_found(site, aggregator):
    """It may have been this sensor's parent before, and still hold the list of that time."""

    def sends_changes(parent):
        with booted() as sensors:
            played(site, rounds=3)
        sensor = sensors[aggregator]
        sensor.link.route.parent += parent == "new"
        with watched(Report, "encode", lambda *arguments: arguments[-1] is not None) as as_changes:
            Duty(sensor.link, sensor.relay, sensor.memory)._report([])
        return as_changes

    assert (sends_changes("same"), sends_changes("new")) == ([True], [False])


def test_5_a_sensor_sends_again_by_a_new_way_what_it_has_sent(site, routes, forwarder):
    with booted() as sensors:
        assert not any(lost(site, cut(site, routes, forwarder), rounds=3))
    assert sensors[forwarder].link.route.parent != routes[forwarder].parent
    with rewritten(Duty._reply, "if self._owed else", "if False else"):
        assert forwarder in lost(site, cut(site, routes, forwarder), rounds=3)[2]


def test_6_the_gateway_sends_errands_to_the_neighbours_of_those_that_it_lacks(site, routes, forwarder):
    branch = set(subtree(routes, forwarder))
    with watched(gateway.Gateway, "_rescue", lambda _, errands: errands) as rescues:
        assert not any(lost(site, cut(site, routes, forwarder), rounds=3))
    (errands,) = rescues
    links = site.links(np.array(sorted(branch)))
    pairs = {frozenset(pair) for pair in zip(links.a.tolist(), links.b.tolist(), strict=True)}
    for each in errands:
        assert 0 < each.named.bit_count() <= sum({each.helper, node} in pairs for node in branch)
    assert sum({each.helper, forwarder} in pairs for each in errands) > 3
    with no_offers():
        assert lost(site, cut(site, routes, forwarder), rounds=3)[2] == branch


def test_7_a_sensor_that_takes_an_offer_brings_its_children_and_keeps_its_slot(site, routes, forwarder):
    def rescues():
        with (
            booted() as sensors,
            watched(gateway.Gateway, "_rescue", lambda self, _: self.link.round) as rounds,
        ):
            played(site, cut(site, routes, forwarder), rounds=4)
        return sensors[forwarder].link.route, rounds

    (route, rounds), before = rescues(), routes[forwarder]
    assert route.parent != before.parent
    assert (route.slot, rounds) == (before.slot, [2])
    assert route.children.keys() >= before.children.keys() - {route.parent}
    with rewritten(search.follow, "route if route.children or passes_on else None", "None"):
        assert 3 in rescues()[1]


@pytest.fixture(scope="module")
def middle(routes):
    """Of the spine."""
    return max(
        (node for node in range(SENSORS) if routes[node].ring == 4), key=lambda n: len(subtree(routes, n))
    )


def test_6_a_branch_that_only_a_rounds_last_pass_has_lost_is_sought_in_the_next(site, routes, middle):
    """Its link dies as round 0's query leaves, and that round gets no rescue."""
    with watched(gateway.Gateway, "_query", lambda self, _: self.link.now) as queries:
        played(site, rounds=1)
    death = event(site, 0, queries[0] / 100, "link_loss", middle, routes[middle].parent, 1.0)

    def rescues():
        with (
            rewritten(gateway.Gateway._wanted, "or self._letting_go", "or not link.round"),
            watched(gateway.Gateway, "_rescue", lambda self, _: self.link.round) as rounds,
        ):
            played(site, death, rounds=2)
        return rounds

    assert rescues() == [1]
    with patch.object(Files, "heard_in_any", lambda self: self.heard(self.latest)):
        assert not rescues()


def test_7_a_search_is_passed_on_and_only_the_sensors_on_its_way_move(site, routes, middle):
    below = subtree(routes, middle)
    with (
        booted() as sensors,
        watched(offers, "send", lambda link, _, content, *more: content.level and link.node) as passed_on,
    ):
        assert not any(lost(site, cut(site, routes, middle), rounds=4))
    moved = [each for each in below if sensors[each].link.route.parent != routes[each].parent]
    assert 1 <= len(moved) <= timeline.SEARCH_STEPS < len(below) // 4 < len(set(passed_on))
    with rewritten(search.follow, "if not (needs or requests):", "if False:"), booted() as sensors:
        played(site, cut(site, routes, middle), rounds=4)
    assert sum(sensors[each].link.route.parent != routes[each].parent for each in below) > len(below) // 4


def test_7_a_search_finds_an_aggregator_that_no_helper_hears(site, routes, middle):
    below = set(subtree(routes, middle))
    links = site.links(np.array([middle]))
    outside = {*links.a.tolist(), *links.b.tolist()} - below
    deaths = [event(site, 2, 0, "link_loss", middle, each, 1.0) for each in outside]
    assert not any(lost(site, *deaths, rounds=3))
    with rewritten(search.follow, "step < search.depth", "False"):
        assert middle in lost(site, *deaths, rounds=3)[2]


def test_7_a_sensor_asks_each_that_it_heard_until_one_acknowledges(site, routes, forwarder):
    """The one that it asks first cannot hear it."""
    links = site.links(np.array([forwarder]))
    others = sorted({*links.a.tolist(), *links.b.tolist()} - {*subtree(routes, forwarder)})
    with watched(offers, "request", lambda link, route, *_: link.node == forwarder and route.parent) as asked:
        played(site, cut(site, routes, forwarder), rounds=3)
    (first,) = set(asked) & set(others)
    events = cut(site, routes, forwarder), event(site, 2, 0, "one_way_loss", forwarder, first, 1.0)
    with booted() as sensors:
        assert not any(lost(site, *events, rounds=3))
    assert sensors[forwarder].link.route.parent in set(others) - {first, routes[forwarder].parent}
    with rewritten(offers.join_any, "key=itemgetter(0))", "key=itemgetter(0))[:1]"), booted() as sensors:
        played(site, *events, rounds=3)
    assert sensors[forwarder].link.route.parent not in set(others) - {routes[forwarder].parent}


def test_7_a_sensor_that_no_offer_reaches_knocks_at_its_neighbours_doors(site, routes, forwarder):
    with no_offers(), patch.object(beacons, "train", lambda *_, **__: iter(())):
        with watched(doors, "knock", lambda link, *_: link.node) as knocks:
            rounds = lost(site, cut(site, routes, forwarder))
        assert forwarder in knocks and forwarder in rounds[2]
        assert not rounds[-1]
        with patch.object(doors, "keep", lambda _: iter(())):
            assert forwarder in lost(site, cut(site, routes, forwarder))[-1]


def test_8_children_take_an_aggregators_silence_for_its_death(site, routes, aggregator):
    """It dies just after confirming their reports, and before its own has got through."""
    second = (routes[aggregator].slot + 5) / 100
    events = cut(site, routes, aggregator), event(site, 2, second, "sensor_off", aggregator)
    with watched(Duty, "_seek", lambda self, *_: (self._link.node, self.reach)) as seekers:
        assert lost(site, *events, rounds=3)[2] == {aggregator}
    assert set(seekers) >= {(node, Reach.ADRIFT) for node in routes[aggregator].children}
    with rewritten(Duty._wave_of_parent, "if expected:", "if False:"):
        assert lost(site, *events, rounds=3)[2] == set(subtree(routes, aggregator))


def test_9_the_next_tree_is_grown_over_the_links_that_work(tmp_path):
    """Half of the first tree's links turn poor, though not so poor that sensors leave them."""
    site = random_site(tmp_path, "disc", 100, rounds=30, degree=12, loss=0)
    routes = routes_of(site)
    poor = {node: routes[node].parent for node in range(0, site.sensors, 2)}
    events = [event(site, 1, 0, "link_loss", node, parent, 0.4) for node, parent in poor.items()]

    def still_used():
        with booted() as sensors, no_offers():
            played(site, *events)
        return sum(sensors[node].link.route.parent == parent for node, parent in poor.items()) / len(poor)

    assert still_used() < 0.25
    with patch.object(Growth, "root", lambda _: None):
        assert still_used() > 0.75


def test_9_round_0_starts_again_if_the_survey_is_badly_wrong(tmp_path):
    site = random_site(tmp_path, "disc", SENSORS, degree=16, loss=0)
    routes = routes_of(site)
    deaths = [event(site, 0, 0, "link_loss", node, routes[node].parent, 1.0) for node in range(0, SENSORS, 2)]
    with booted() as sensors:
        assert len(lost(site, *deaths, rounds=1)[0]) <= SENSORS // 100
    assert sum(each.link.origin > 0 for each in sensors.values()) > 0.9 * SENSORS
    with patch.object(gateway, "_WRONG_SURVEY_PART", 0):
        assert play(site, events=deaths, rounds=1).decisions[0].covered < 0.9 * SENSORS


@known_issue("on a deep strip, round 0 has no time to grow a tree and start again")
def test_9_round_0_of_a_deep_strip_starts_again_too(site, routes):
    deaths = [event(site, 0, 0, "link_loss", node, routes[node].parent, 1.0) for node in range(0, SENSORS, 2)]
    assert len(lost(site, *deaths, rounds=1)[0]) <= SENSORS // 100


def test_10_the_least_worn_of_the_gateways_neighbours_has_the_shift(tmp_path):
    site = random_site(tmp_path, "disc", 130, rounds=5 * timeline.SHIFT_ROUNDS, degree=8, loss=0)

    def run():
        with watched(
            Sensor, "_move", lambda self, route: route.spine and route.ring == 1 and self.link.node
        ) as moves:
            meters = play(site, warmup=0).meters
        shifts = Counter(node for node in moves if node is not False)
        assert shifts.total() >= 5
        return max(shifts.values()), meters.total_uc.max()

    most_shifts, most_uc = run()
    assert most_shifts == 1
    with patch.object(growth, "wear_of", lambda *_: 1):
        unfair_shifts, unfair_uc = run()
    assert unfair_shifts > 1 and unfair_uc > 1.2 * most_uc


class Stubborn:
    """Firmware that keeps to its own clock."""

    def __init__(self, firmware):
        self.firmware, self.flash = firmware, firmware.flash

    def run(self, slot):
        steps, result = self.firmware.run(slot), None
        while True:
            step = steps.send(result)
            result = None if step[0] == TAKE_TIME else (yield step)


def test_11_time_comes_from_the_parent(tmp_path):
    site = random_site(tmp_path, "chain", 20, rounds=9, degree=2, loss=0)
    assert not any(lost(site))
    with booted(Stubborn):
        assert lost(site)[-1]


def test_11_a_sensor_that_missed_the_time_asks_for_an_acknowledgement(tmp_path):
    """Sensor 1 hears nothing of its parent in round 1."""
    deaf = [(1, 0, "one_way_loss", 0, 1, 1), (2, 0, "one_way_loss", 0, 1, 0)]
    site = write_site(tmp_path, random_readings(2, 3), [(2, 0), (0, 1)], events=deaf)

    def acks():
        with patch.object(Growth, "root", lambda _: None):
            return [each.acks for each in played(site).meters.airtime]

    assert acks() == [0, 0, 1]
    with rewritten(Sensor._forward, "self.misses > 0", "False"):
        assert acks() == [0, 0, 0]


def test_11_a_long_round_has_waves_that_only_carry_the_time(tmp_path):
    site = random_site(tmp_path, "star", 40, rounds=6, loss=0, round_seconds=120)
    deaf = event(site, 2, 0, "link_loss", -1, -1, 1.0), event(site, 2, 25, "link_loss", -1, -1, 0)
    with patch.object(beacons, "train", lambda *_: iter(())):
        assert list(map(len, lost(site, *deaf)[2:])) == [site.sensors, 0, 0, 0]
        with patch.object(timeline, "_TICK_SLOTS", 10**6):
            assert lost(site, *deaf)[-1]


@pytest.fixture(scope="module")
def fork(tmp_path_factory):
    """Sensor 2 hears 0 and 1, and a chain hangs from it."""
    links = [(6, 0), (6, 1), (0, 2), (1, 2), (2, 3), (3, 4), (4, 5)]
    return write_site(tmp_path_factory.mktemp("fork"), random_readings(6, 300), links)


def reboot(site, nodes):
    return power(site, nodes, 1, 0, "off") + power(site, nodes, 2, 15, "on")


def test_12_a_rebooted_sensor_has_the_clock_from_its_parent(fork):
    assert lost(fork, *reboot(fork, [5]), rounds=4)[1:] == [{5}, {5}, set()]
    with (
        patch.object(Absence, "note_silent", lambda *_: None),
        patch.object(Absence, "_helped", lambda *_: {}),
    ):
        assert lost(fork, *reboot(fork, [5]), rounds=12)[-1] == {5}


def test_12_a_helper_gives_the_clock_to_a_sensor_whose_parent_is_gone(fork):
    parent = routes_of(fork)[2].parent
    events = reboot(fork, [2]) + power(fork, [parent], 1, 0, "off")
    assert lost(fork, *events, rounds=14)[-1] == {parent}
    with patch.object(Absence, "_helped", lambda *_: {}):
        assert 2 in lost(fork, *events, rounds=14)[-1]


def test_12_a_sensor_that_finds_the_clock_passes_it_on(fork):
    chain = {2, 3, 4, 5}
    rounds = lost(fork, *reboot(fork, chain), rounds=5)
    assert (rounds[2], rounds[4]) == (chain, set())
    with rewritten(Sensor._wake, "if link.route.children:", "if False:"):
        assert 5 in lost(fork, *reboot(fork, chain), rounds=5)[4]


def test_12_no_sensor_sends_more_than_one_train_in_eight_rounds_for_long(fork):
    """A leaf is off in every other round. Its parent may use what it has saved up, which is 13 trains."""
    events = [
        each
        for number in range(1, fork.rounds - 1, 2)
        for each in power(fork, [5], number, 0, "off") + power(fork, [5], number, 20, "on")
    ]

    def trains():
        with watched(beacons, "train", lambda link, *_: link.node) as senders:
            played(fork, *events)
        return senders.count(4)

    most = fork.rounds / 8 + 14
    assert most / 2 < trains() <= most
    with patch.object(Sensor, "_may_train", lambda _: True):
        assert trains() > 2 * most
