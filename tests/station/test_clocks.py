"""Which clock a port server goes by, and the names that it gives."""

from types import SimpleNamespace

import pytest

from harness.sites import random_site
from harness.station.port import ROUND, answer, connect, port_server_for, report, tell
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.protocol.hostlink import HostToStation, StationToHost
from oddspan.protocol.names import FIRST_CLOCK, RoundName
from oddspan.protocol.wire import Ask
from oddspan.settings.limits import MAX_ROUNDS
from oddspan.sim.host.paced import PacedHost
from oddspan.station.clock import GATHER_S, REGATHER_S
from oddspan.station.peers import LogView
from oddspan.station.port_server import PortServer

DAY_S = 86_400


@pytest.fixture
def site(tmp_path):
    return random_site(tmp_path, "star", 8, gateways=2, rounds=5000)


@pytest.fixture
def wired(site):
    port_server = PortServer(
        Cluster("", (Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")), gateways=2), site
    )
    port_server.log_view = LogView("log", 0, DAY_S)
    port_server.lead(3, 0)
    return port_server


def test_two_programs_on_one_row_make_rounds_while_the_other_row_is_empty(wired):
    decided = []
    for now_s in range(100):
        wired.peer_down(0)
        decided += report(wired, 0, now_s, 100 * now_s)[1]
    assert decided


def start(port_server, now_s):
    report(port_server, 1, now_s, 0, running=False)
    return report(port_server, 0, now_s, 0, running=False)[0]


def test_gateways_start_at_the_expected_number_without_a_wait_for_an_absent_station(wired):
    wired.follow_log(3, 5, True)
    assert start(wired, 0).clock == 5 * ROUND


def test_a_clock_that_has_stopped_is_never_resumed(wired):
    ids = [FIRST_CLOCK]
    for now_s in range(3):
        ids.append(start(wired, now_s).clock_id)
        for gateway in 0, 1:
            report(wired, gateway, now_s, 0, clock_id=ids[-1])
        for gateway in 0, 1:
            wired.peer_down(gateway)
    assert len(set(ids)) == 4


def test_a_gateway_that_restarts_joins_the_running_clock_as_it_stands_now(wired):
    report(wired, 0, 0, 300, clock_id=7)
    report(wired, 0, 90, 400, clock_id=7)  # It has waited through a pause of the station.
    reply, _ = report(wired, 1, 90, 0, running=False)
    assert (reply.clock_id, reply.clock) == (7, 3 * ROUND + 300)


def test_a_verdict_has_what_its_gateways_knew_and_not_what_the_station_knows_by_now(wired):
    for gateway, name in enumerate([RoundName(5, 9), RoundName(6, 2)]):
        report(wired, gateway, 0, 300, clock_id=7, told=[answer(gateway, 0)], after={0: (name,)})
    wired.log_view = wired.log_view._replace(names=(RoundName(5, 20),))
    reply, (decision,) = report(wired, 0, 30, ROUND, clock_id=7)
    assert (decision.name, decision.after) == ((7, 0), ((5, 9), (6, 2)))
    assert set(reply.names) == {(5, 20), (7, 0)}


def test_a_round_without_answers_comes_only_after_what_a_gateway_knew_during_it(wired):
    """Otherwise its refusal could lead the log from a later clock back to the older verdicts of this one."""
    for gateway in 0, 1:
        report(wired, gateway, 0, 0, clock_id=7, known=(RoundName(5, 9),))
    wired.log_view = wired.log_view._replace(names=(RoundName(5, 20),))
    (refusal,) = report(wired, 0, 30, ROUND, clock_id=7, known=(RoundName(5, 15),))[1]
    assert (refusal.name, refusal.after) == ((7, 0), ((5, 9),))


def test_the_last_answers_of_a_clock_are_judged_under_its_name(wired):
    for gateway in 0, 1:
        report(wired, gateway, 0, 300, clock_id=7, told=[answer(gateway, 0)])
    wired.peer_down(1)
    assert [each.name for each in report(wired, 0, 1, 9 * ROUND + 5, clock_id=8)[1]] == [(7, 0)]


def test_a_station_whose_clock_has_lost_its_last_gateway_takes_the_commonest(tmp_path):
    cluster = Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=4)
    port_server = PortServer(cluster, random_site(tmp_path, "star", 12, gateways=4))
    told = [
        report(port_server, gateway, 0, 300, clock_id=each)[0] for gateway, each in enumerate([5, 6, 7, 7])
    ]
    assert {reply.clock_id for reply in told} == {5}
    port_server.peer_down(0)
    assert report(port_server, 1, 1, 400, clock_id=6)[0].clock_id == 7


@pytest.mark.parametrize("flapping", [[1], [1, 2]])
@pytest.mark.parametrize(("first", "wait_s"), [(5, REGATHER_S), (0, 2 * GATHER_S)])
def test_gateways_that_return_by_turns_hold_up_no_sound_one(tmp_path, flapping, first, wait_s):
    cluster = Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=3)
    port_server, told = PortServer(cluster, random_site(tmp_path, "star", 9, gateways=3)), []
    port_server.lead(3, 0)
    port_server.follow_log(first, first, True)
    for now_s in range(int(wait_s) + 2):
        for gateway in flapping:
            if (now_s + 25 * gateway) % 50 < 10:
                report(port_server, gateway, now_s, 0, running=False)
            else:
                port_server.peer_down(gateway)
        told.append(report(port_server, 0, now_s, 0, running=False)[0].clock)
    assert first * ROUND in told


@pytest.mark.parametrize("connected", [True, False])
@pytest.mark.parametrize(
    "fields",
    [
        {"slot": 2**62},
        {"slot": 4000 * ROUND},
        {"slot": 2**31, "running": False},
        {"slot": 0, "pace": 2**31},
        {"slot": 0, "told": [answer(0, 4000)]},
    ],
)
def test_one_huge_slot_does_not_move_the_clock(site, fields, connected):
    port_server = port_server_for(site, 2)
    if connected:
        connect(port_server, 0)
    with pytest.raises(DecodeError, match="a clock that"):
        port_server.receive(0, HostToStation(**fields), 0)
    connect(port_server, 10)
    replies, decisions = tell(port_server, 0, 1, 300)
    assert (replies[0].clock, decisions, port_server.standstill) == (300, [], None)


def test_a_leap_that_the_log_s_age_allows_counts_only_on_a_new_connection(site):
    port_server = port_server_for(site, 2)
    port_server.log_view = LogView(age_s=DAY_S)
    connect(port_server, 0)
    with pytest.raises(DecodeError, match="leaps"):
        tell(port_server, 0, 1, 4000 * ROUND)
    for host in 0, 1:
        port_server.peer_down(host)
    tell(port_server, 1, 2, 4000 * ROUND)
    assert len(tell(port_server, 0, 2, 4000 * ROUND)[1]) == 4000


def test_a_gateway_that_returns_on_another_clock_is_told_that_of_the_running_ones(wired):
    report(wired, 0, 0, 10, clock_id=7)
    reply, decisions = report(wired, 1, 1, 20 * ROUND, clock_id=8, told=[answer(1, 20)])
    assert (reply.clock_id, reply.clock, decisions) == (7, 110, [])


def test_a_host_that_returns_ahead_of_the_running_ones_waits_for_them(site):
    port_server = port_server_for(site, 2)
    connect(port_server, 0)
    port_server.peer_down(0)
    replies, decisions = tell(port_server, 0, 1, 9 * ROUND + 400, told=[answer(0, 9)])
    assert (replies[0].hold, replies[0].clock, decisions) == (True, 0, [])
    tell(port_server, 1, 2, 8 * ROUND + 300)
    assert tell(port_server, 0, 2, 9 * ROUND + 400)[0][0].hold
    replies, _ = tell(port_server, 1, 3, 9 * ROUND + 300, told=[answer(1, 9)])
    assert not replies[0].hold
    assert [word.round for host in (0, 1) for _, _, word in replies[host].words] == [9, 9]


@pytest.mark.parametrize(("rounds", "believed"), [(2000, True), (4500, False)])
def test_a_lone_gateway_is_believed_as_far_as_the_log_is_old(wired, rounds, believed):
    report(wired, 0, 0, rounds * ROUND, clock_id=7)
    reply, _ = report(wired, 0, 60, (rounds + 2) * ROUND, clock_id=7)
    assert (reply.clock_id == 7, reply.clock) == (believed, (rounds + 2) * ROUND * believed)


def test_the_clock_of_another_log_counts_for_nothing(wired):
    reply, _ = report(wired, 0, 0, 20 * ROUND, log="other")
    assert (reply.log, reply.clock, wired.gateways_up, wired.drain(10)[1]) == ("log", None, 0, [])
    assert (reply.is_of("other"), reply.leads) == (False, True)


def test_real_gateways_go_on_beyond_the_rounds_that_a_site_may_have(wired):
    wired.log_view = LogView("log", MAX_ROUNDS, DAY_S)
    wired.lead(3, MAX_ROUNDS)
    for gateway in 0, 1:
        report(wired, gateway, 0, MAX_ROUNDS * ROUND, told=[answer(gateway, MAX_ROUNDS)])
    decisions = report(wired, 0, 30, (MAX_ROUNDS + 1) * ROUND)[1]
    assert ([Decision.decode(each.encode()).round for each in decisions], wired.standstill) == (
        [MAX_ROUNDS],
        None,
    )


def test_a_station_whose_gateways_were_started_afresh_by_a_leader_forgets_its_clock_and_their_answers(wired):
    wired.lead(1, 0)
    for number in range(26):
        report(wired, 1, 30 * number, number * ROUND + 300, told=[answer(1, number)])
    wired.lead(None, 0)
    for gateway in 0, 1:
        reply, _ = report(wired, gateway, 760, 9 * ROUND, clock_id=7)
    assert (reply.clock_id, reply.clock) == (7, 9 * ROUND)
    wired.lead(4, 9)
    assert report(wired, 0, 761, 9 * ROUND + 100, clock_id=7)[1] == []
    decided = (report(wired, 0, 30 * n + 490, n * ROUND, clock_id=7)[1] for n in range(10, 27))
    decisions = [each for batch in decided for each in batch]
    assert [each.name for each in decisions] == [(7, tick) for tick in range(9, 26)]
    assert {each.reason for each in decisions} == {"no gateway's answer reached a station in time"}


def mixes(port_server, now_s, number):
    """Whether it takes gateway 0's old Answer for one to this round, which gateway 1 now answers."""
    port_server.lead(4, number)
    report(port_server, 1, now_s, number * ROUND + 1, clock_id=7)
    report(port_server, 1, now_s + 4, number * ROUND + 400, clock_id=7, told=[answer(1, number)])
    return {each.gateway for each in port_server._conductor._kept() if each.round == number} != {1}


@pytest.mark.parametrize("number", [1, 2])
@pytest.mark.parametrize("term", [None, 0, 4])
def test_a_round_is_not_judged_from_the_answers_of_an_earlier_moment_with_its_number(wired, term, number):
    wired.lead(term, 0)
    for old in range(3):
        for gateway in 0, 1:
            report(wired, gateway, 30 * old + 3, old * ROUND + 300, told=[answer(gateway, old)])
    for gateway in 0, 1:
        wired.peer_down(gateway)
    assert not mixes(wired, 200, number)


def test_a_gateway_on_another_clock_adds_no_answer_to_a_round_of_the_running_ones(wired):
    wired.lead(None, 0)
    for old in range(5):
        report(wired, 0, 30 * old + 3, old * ROUND + 300, told=[answer(0, old)])
    report(wired, 1, 124, 2 * ROUND + 300, clock_id=7, told=[answer(1, 2)])
    assert {each.gateway for each in wired._conductor._kept()} == {0}


def test_a_follower_tells_a_host_that_was_started_anew_neither_its_old_clock_nor_its_pace(site):
    port_server = port_server_for(site, 1)
    port_server.lead(0, 0)
    tell(port_server, 0, 0, 22 * ROUND, pace=22 * ROUND)
    port_server.peer_down(0)
    port_server.lead(None, 0)
    reply = tell(port_server, 0, 1, 5 * ROUND, pace=5 * ROUND)[0][0]
    assert (reply.clock, reply.pace) == (5 * ROUND, 5 * ROUND)


def test_no_tick_is_refused_that_a_real_gateway_s_clock_had_passed_before_the_station_heard_it(wired):
    wired.lead(4, 12)
    decisions = []
    for now_s in 0, 30, 60:
        for gateway in 0, 1:
            decisions += report(wired, gateway, now_s, 41 * ROUND + 500 + 100 * now_s, clock_id=7)[1]
    assert [each.name for each in decisions] == [(7, 42)]


def test_a_running_host_takes_the_clock_only_from_the_station_that_it_obeys(site, tmp_path):
    stations = Station("a", "a:1"), Station("b", "b:1")
    host = PacedHost(Cluster("", stations, Hosts(("h:1",)), data=str(tmp_path)), site, 0, tmp_path)
    paces = []
    host._running, host._pace = True, SimpleNamespace(hear=paces.append)
    host._medium = SimpleNamespace(now=5 * ROUND)
    host._hear_station("b", StationToHost(7, leads=True, clock=5 * ROUND, pace=5 * ROUND))
    host._hear_station("a", StationToHost(0, clock=22 * ROUND, pace=22 * ROUND))
    assert (host._clock(), paces) == (5 * ROUND, [5 * ROUND])


@pytest.mark.parametrize("outdated", [False, True])
def test_a_station_that_is_alone_on_a_backup_starts_no_host(site, outdated):
    port_server = port_server_for(site, 1)
    port_server.log_view = LogView(outdated=outdated)
    assert (tell(port_server, 0, 0, 0, running=False)[0][0].clock is None) == outdated


@pytest.mark.parametrize("returns", [False, True])
def test_a_round_stays_open_a_while_for_the_last_gateway_if_that_owes_an_answer(tmp_path, returns):
    cluster = Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1)
    port_server = PortServer(cluster, random_site(tmp_path, "star", 8))
    port_server.lead(3, 0)
    reply, _ = report(port_server, 0, 3, 300, told=[answer(0, 0)])
    assert [type(word) for _, _, word in reply.words] == [Ask]
    port_server.peer_down(0)
    assert port_server.drain(7)[1] == []
    if returns:
        reply, decisions = report(port_server, 0, 8, 800, told=[answer(0, 0)])
        assert ([type(word) for _, _, word in reply.words], decisions) == ([Ask], [])
    else:
        assert [each.round for each in port_server.drain(14)[1]] == [0]
