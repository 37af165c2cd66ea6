"""Which peers' clocks a desk believes."""

import pytest

from harness.sites import random_site
from oddspan.errors import DecodeError
from oddspan.log.decision import Decision
from oddspan.net.config import Cluster, Station
from oddspan.net.hostlink import HostToStation
from oddspan.net.port import GatewayToStation
from oddspan.site.limits import MAX_ROUNDS
from oddspan.station.desk import Era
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
