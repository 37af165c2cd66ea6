"""Which peers' clocks a desk believes."""

from types import SimpleNamespace

import pytest

from harness.known import known_issue
from harness.sites import random_site
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision
from oddspan.log.election import Duty
from oddspan.log.status import Status
from oddspan.mesh.wire import Ask
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.net.hostlink import HostToStation, StationToHost
from oddspan.net.port import GatewayToStation, Reached
from oddspan.sim.host.paced import PacedHost
from oddspan.site.history import History
from oddspan.site.limits import MAX_ROUNDS
from oddspan.station import desk_thread
from oddspan.station.desk import GATHER_S, Era
from oddspan.station.pacing import gateway_desk
from tests.station.test_desk import ROUND, answer, connect, desk_for, tell

DAY_S = 86_400


@pytest.fixture
def site(tmp_path):
    return random_site(tmp_path, "star", 8, gateways=2, rounds=5000)


@pytest.fixture
def wired(site):
    desk = gateway_desk(
        Cluster("", (Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")), gateways=2), site
    )
    desk.era = Era("log", 0, DAY_S)
    desk.lead(3, 0)
    return desk


def report(desk, gateway, now_s, slot, **fields):
    desk.receive(gateway, GatewayToStation(slot, **fields), now_s)
    replies, decisions = desk.drain(now_s)
    return dict(replies).get(gateway), decisions


@pytest.mark.parametrize(
    ("term", "lost", "reached", "first"),
    [
        (1, False, Reached("log", 0, 40), 40),
        (1, False, Reached("log", 0, 2), 5),
        (3, False, Reached("log", 0, 40), 5),
        (1, True, Reached("log", 0, 40), 5),
        (1, False, Reached("other", 0, 40), 5),
        (1, False, Reached("log", 7, 40), 5),
        (1, False, Reached("log", 0, 2**30), 5),
    ],
)
def test_only_a_lone_station_of_the_same_log_goes_on_from_a_kept_round(wired, term, lost, reached, first):
    wired.era = wired.era._replace(lost=lost)
    wired.lead(term, 5)
    report(wired, 1, 0, 0, running=False, reached=reached)
    assert report(wired, 0, 0, 0, running=False)[0].clock == first * ROUND


@pytest.mark.parametrize(("time_ms", "first"), [(9000, 40), (7000, 5)])
def test_but_not_from_one_whose_numbers_the_log_has_given_anew_since(wired, time_ms, first):
    wired.era = wired.era._replace(last=(4, 8000))
    wired.lead(1, 5)
    report(wired, 1, 0, 0, running=False, reached=Reached("log", 0, 40, time_ms))
    assert report(wired, 0, 0, 0, running=False)[0].clock == first * ROUND


@known_issue("each reconnection of the only peer begins the wait for the others again")
def test_two_programs_on_one_row_make_rounds_while_the_other_row_is_empty(wired):
    decided = []
    for now_s in range(100):
        wired.peer_down(0)
        decided += report(wired, 0, now_s, 100 * now_s)[1]
    assert decided


@pytest.mark.parametrize(("restarting", "clock"), [([1], 5 * ROUND), ([0, 1], None)])
def test_the_wait_for_an_absent_station_begins_again_only_if_every_gateway_has_left(wired, restarting, clock):
    wired.follow_log(5, 5, True)
    for now_s in range(int(GATHER_S) + 2):
        for gateway in () if now_s % 10 else restarting:
            wired.peer_down(gateway)
        report(wired, 1, now_s, 0, running=False)
        reply, _ = report(wired, 0, now_s, 0, running=False)
    assert reply.clock == clock


@pytest.mark.parametrize(
    "flapping", [[1], pytest.param([1, 2], marks=known_issue("each return after 30 s begins the wait again"))]
)
def test_gateways_that_return_by_turns_hold_up_no_sound_one(tmp_path, flapping):
    cluster = Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=3)
    desk = gateway_desk(cluster, random_site(tmp_path, "star", 9, gateways=3))
    desk.lead(3, 0)
    desk.follow_log(5, 5, True)
    for now_s in range(600):
        for gateway in flapping:
            if (now_s + 25 * gateway) % 50 < 10:
                report(desk, gateway, now_s, 0, running=False)
            else:
                desk.peer_down(gateway)
        reply, _ = report(desk, 0, now_s, 0, running=False)
    assert reply.clock == 5 * ROUND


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
    desk = desk_for(site, 2)
    if connected:
        connect(desk, 0)
    with pytest.raises(DecodeError, match="a clock that"):
        desk.receive(0, HostToStation(**fields), 0)
    connect(desk, 10)
    replies, decisions = tell(desk, 0, 1, 300)
    assert (replies[0].clock, decisions, desk.standstill) == (300, [], None)


def test_a_leap_that_the_log_s_age_allows_counts_only_on_a_new_connection(site):
    desk = desk_for(site, 2)
    desk.era = Era(age_s=DAY_S)
    connect(desk, 0)
    with pytest.raises(DecodeError, match="leaps"):
        tell(desk, 0, 1, 4000 * ROUND)
    desk.peer_down(0)
    assert len(tell(desk, 0, 2, 4000 * ROUND)[1]) == 4000


def test_a_gateway_that_returns_ahead_of_the_running_ones_is_started_afresh(wired):
    report(wired, 0, 0, 10)
    reply, decisions = report(wired, 1, 1, 20 * ROUND, told=[answer(1, 20)])
    assert (reply.afresh, reply.clock, decisions) == (True, 10, [])
    assert not report(wired, 1, 2, 210)[0].afresh


@pytest.mark.parametrize(("rounds", "believed"), [(2000, True), (4500, False)])
def test_a_lone_gateway_is_believed_as_far_as_the_log_is_old(wired, rounds, believed):
    assert report(wired, 0, 0, rounds * ROUND)[0].afresh != believed
    assert len(wired.drain(10)[1]) == rounds * believed


def test_the_clock_of_another_log_counts_for_nothing(wired):
    reply, _ = report(wired, 0, 0, 20 * ROUND, log="other")
    assert (reply.log, reply.clock, wired.gateways_up, wired.drain(10)[1]) == ("log", None, 0, [])
    assert (reply.is_of("other"), reply.leads(2)) == (False, True)


def test_real_gateways_go_on_beyond_the_rounds_that_a_site_may_have(wired):
    wired.era = Era("log", MAX_ROUNDS, DAY_S)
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
        reply, _ = report(wired, gateway, 760, 9 * ROUND + 100)
    assert reply.clock == 9 * ROUND + 100
    wired.lead(4, 9)
    assert report(wired, 0, 761, 9 * ROUND + 200)[1] == []
    decisions = [each for n in range(10, 27) for each in report(wired, 0, 30 * n + 490, n * ROUND)[1]]
    assert [each.round for each in decisions] == list(range(9, 26))
    assert {each.reason for each in decisions} == {"no gateway's answer reached a station in time"}


def mixes(desk, now_s, number):
    """Whether it takes gateway 0's old Answer for one to this round, which gateway 1 now answers."""
    desk.lead(4, number)
    report(desk, 1, now_s, number * ROUND + 1)
    report(desk, 1, now_s + 4, number * ROUND + 400, told=[answer(1, number)])
    return {each.gateway for each in desk._conductor._kept() if each.round == number} != {1}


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
    report(wired, 1, 124, 2 * ROUND + 300, told=[answer(1, 2)])
    assert {each.gateway for each in wired._conductor._kept()} == {0}


def test_a_follower_tells_a_host_that_was_started_anew_neither_its_old_clock_nor_its_pace(site):
    desk = desk_for(site, 1)
    desk.lead(0, 0)
    tell(desk, 0, 0, 22 * ROUND, pace=22 * ROUND)
    desk.peer_down(0)
    desk.lead(None, 0)
    reply = tell(desk, 0, 1, 5 * ROUND, pace=5 * ROUND)[0][0]
    assert (reply.clock, reply.pace) == (5 * ROUND, 5 * ROUND)


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_a_new_leader_does_not_skip_to_the_numbers_that_its_log_has_given_up(site, monkeypatch, order):
    node = SimpleNamespace(
        status=Status("a", rounds=40, duty=Duty(0, 40)),
        reader=SimpleNamespace(note=lambda _: None),
        submit=None,
        decide=(decisions := []).append,
    )
    log = History.begin(site)
    known = SimpleNamespace(tend=lambda *_: log, behind=False)
    pair = SimpleNamespace(replica_node=node, revisions=known, subscribers=[], busy_s=0, wake=lambda: None)
    cluster = Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=2)
    thread, replies = desk_thread.DeskThread(cluster, site, pair), {}

    def hear(gateway, now_s, slot):
        monkeypatch.setattr(desk_thread, "time", SimpleNamespace(monotonic=lambda: now_s))
        thread.handler.message(cluster.peer_names[gateway], GatewayToStation(slot))
        thread._step()(SimpleNamespace(send=replies.__setitem__))
        return replies.pop(cluster.peer_names[gateway])

    hear(0, 0, 41 * ROUND)
    hear(0, 5, 41 * ROUND + 500)
    assert [each.round for each in decisions] == [40]
    node.status = Status("a", pair=("a", "b"), rounds=12, duty=Duty(4, 12), recounts=1, given_up=40)
    for now_s in 6, 12:
        heard = {g: hear(g, now_s, (41, 12)[g] * ROUND + 100 * now_s) for g in order}
    assert (heard[0].afresh, heard[1].afresh, heard[1].clock) == (True, False, 12 * ROUND + 1200)
    assert (len(decisions), node.heeded) == (1, 1)


def test_a_clock_that_was_given_up_counts_again_once_the_log_has_gone_on_by_it(wired):
    report(wired, 0, 0, 41 * ROUND)
    wired.lead(None, 0)
    wired.give_up(40)
    assert report(wired, 0, 1, 41 * ROUND + 100)[0].afresh
    wired.era = Era("log", 41, DAY_S)
    assert not report(wired, 0, 2, 41 * ROUND + 200)[0].afresh


def test_a_desk_that_is_on_the_log_s_clock_already_keeps_the_answers_of_the_present_round(wired):
    report(wired, 0, 0, 2 * ROUND + 300, told=[answer(0, 2)])
    wired.lead(None, 0)
    report(wired, 0, 100, 2 * ROUND + 200, told=[new := answer(0, 2, 200)])
    wired.era = Era("log", 2, DAY_S)
    wired.give_up(2)
    assert wired._conductor._kept() == [new]


def test_a_running_host_takes_the_clock_only_from_the_station_that_it_obeys(site, tmp_path):
    stations = Station("a", "a:1"), Station("b", "b:1")
    host = PacedHost(Cluster("", stations, Hosts(("h:1",)), data=str(tmp_path)), site, 0, tmp_path)
    paces = []
    host._running, host._pace = True, SimpleNamespace(hear=paces.append)
    host._medium = SimpleNamespace(now=5 * ROUND)
    host._hear_station("b", StationToHost(7, clock=5 * ROUND, pace=5 * ROUND))
    host._hear_station("a", StationToHost(0, clock=22 * ROUND, pace=22 * ROUND))
    assert (host._clock(), paces) == (5 * ROUND, [5 * ROUND])


@pytest.mark.parametrize("outdated", [False, True])
def test_a_station_that_is_alone_on_a_backup_starts_no_host(site, outdated):
    desk = desk_for(site, 1)
    desk.era = Era(outdated=outdated)
    assert (tell(desk, 0, 0, 0, running=False)[0][0].clock is None) == outdated


@pytest.mark.parametrize("returns", [False, True])
def test_a_round_stays_open_a_while_for_the_last_gateway_if_that_owes_an_answer(tmp_path, returns):
    cluster = Cluster("", (Station("a", "a:1"), Station("b", "b:1")), gateways=1)
    desk = gateway_desk(cluster, random_site(tmp_path, "star", 8))
    desk.lead(3, 0)
    reply, _ = report(desk, 0, 3, 300, told=[answer(0, 0)])
    assert [type(word) for _, _, word in reply.words] == [Ask]
    desk.peer_down(0)
    assert desk.drain(7)[1] == []
    if returns:
        reply, decisions = report(desk, 0, 8, 800, told=[answer(0, 0)])
        assert ([type(word) for _, _, word in reply.words], decisions) == ([Ask], [])
    else:
        assert [each.round for each in desk.drain(14)[1]] == [0]
