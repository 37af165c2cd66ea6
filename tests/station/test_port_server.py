"""A station's side of paced hosts, on a made-up clock."""

import numpy as np
import pytest
from msgspec import structs

from harness.sites import random_site
from harness.station.port import ROUND, answer, connect, port_server_for, tell
from oddspan.errors import DecodeError
from oddspan.log.status import ReplicaStatus
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.net.transport import HOSTS_PER_S, beats_of
from oddspan.protocol.downloads import Waiting
from oddspan.protocol.health import Gauge
from oddspan.protocol.hostlink import HostToStation, Outage
from oddspan.settings.schema import Bridge
from oddspan.sim.host.paced import next_turn_s
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.station.clock import GATHER_S, REGATHER_S
from oddspan.station.conductor import REFUSAL_CALL


@pytest.fixture
def port_server(tmp_path):
    return port_server_for(random_site(tmp_path, "star", 8, gateways=2, rounds=100), 2)


@pytest.fixture
def cut(tmp_path):
    """The port server of one mesh on two running hosts, the host with the gateway, and the other."""
    site = random_site(tmp_path, "chain", 8, rounds=100)
    port_server, (home,) = port_server_for(site, 2), site.owner(2, [site.sensors]).tolist()
    connect(port_server, 0)
    return port_server, home, 1 - home


def test_no_round_is_new_that_had_begun_before_the_port_server_was_made(port_server):
    assert port_server.first_new > 100
    tell(port_server, 0, 0, 7 * ROUND - 5)
    assert tell(port_server, 1, 0, 7 * ROUND + 5)[1][0].round == 0 and port_server.first_new == 8
    port_server.peer_down(1)
    tell(port_server, 0, 60, 9 * ROUND)
    tell(port_server, 1, 90, 12 * ROUND)
    assert port_server.first_new == 8


@pytest.mark.parametrize(("slot", "first_new"), [(4 * ROUND + 5, 3), (9 * ROUND + 5, 10)])
def test_a_host_that_is_first_heard_late_makes_rounds_old_only_if_it_is_far_ahead(
    port_server, slot, first_new
):
    tell(port_server, 0, 0, 2 * ROUND + 5)
    tell(port_server, 0, 60, 4 * ROUND - 5)
    tell(port_server, 1, 60, slot)
    assert port_server.first_new == first_new


def test_no_round_on_the_disk_is_new_though_the_hosts_have_forgotten_their_clocks(port_server):
    port_server.lead(0, 20)
    for host in 0, 1:
        tell(port_server, host, 0, 0, running=False)
    connect(port_server, 20 * ROUND)
    connect(port_server, 21 * ROUND)
    assert port_server.first_new == 20


def test_round_zero_starts_for_all_hosts_at_once(port_server):
    assert tell(port_server, 0, 0, 0, running=False)[0][0].clock is None
    replies, _ = tell(port_server, 1, GATHER_S - 1, 0, running=False)
    assert [replies[host].clock for host in (0, 1)] == [0, 0]


@pytest.mark.parametrize(("slot", "connected"), [(0, 1), (ROUND, 2)])
def test_a_host_that_never_comes_is_not_awaited_for_ever(port_server, slot, connected):
    port_server.peers.connected = connected
    tell(port_server, 0, 0, slot, running=False)
    assert tell(port_server, 0, GATHER_S - 0.1, slot, running=False)[0][0].clock is None
    assert tell(port_server, 0, GATHER_S + 0.1, slot, running=False)[0][0].clock == slot


def test_a_host_that_stays_down_after_a_standstill_holds_up_the_others_for_three_seconds(port_server):
    tell(port_server, 0, 0, ROUND, running=False)
    assert tell(port_server, 0, REGATHER_S + 0.1, ROUND, running=False)[0][0].clock == ROUND


def test_a_host_that_has_got_ready_has_three_seconds_to_connect_again(port_server):
    port_server.peers.connected = 2
    assert [tell(port_server, 0, now_s, ROUND, running=False)[0][0].clock for now_s in (0, 10)] == [
        None,
        None,
    ]
    port_server.peers.connected = 1
    assert tell(port_server, 0, 10 + REGATHER_S - 0.1, ROUND, running=False)[0][0].clock is None
    assert tell(port_server, 0, 10 + REGATHER_S + 0.1, ROUND, running=False)[0][0].clock == ROUND


def test_a_host_that_never_came_does_not_delay_the_first_query(port_server):
    tell(port_server, 0, 0, 0, running=False)
    tell(port_server, 0, GATHER_S + 1, 0, running=False)
    replies, _ = tell(port_server, 0, GATHER_S + 2, 300, told=[answer(0, 0)])
    assert [gateway for gateway, _, _ in replies[0].words] == [0]


@pytest.mark.parametrize("hosts", [3, 1000, 10_000])
def test_idle_hosts_report_in_even_turns_at_a_bounded_rate(hosts):
    stations = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
    cluster = Cluster("", stations, Hosts((f"sim{{1..{hosts}}}:7410",)))
    turns_s, end_s = [], 120
    for index in range(hosts):
        at_s = 5.4321
        while (at_s := at_s + next_turn_s(cluster, index, at_s)) < 5.4321 + end_s:
            turns_s.append(at_s)
    assert len(turns_s) / end_s <= {3: 3, 1000: 45, 10_000: HOSTS_PER_S + 10}[hosts]
    assert np.diff(sorted(turns_s)).max() <= max(1 / hosts, 0.05) + 1e-9
    waits_s = [next_turn_s(cluster, 1, 0.1)]
    for _ in range(1000):
        waits_s.append(next_turn_s(cluster, 1, 0.1 + sum(waits_s)))
    assert waits_s[1:] == pytest.approx([{3: 1, 1000: 30, 10_000: 40}[hosts]] * 1000)


@pytest.mark.parametrize("hosts", [251, 1000, 9999])
def test_ten_hosts_of_a_crowd_keep_the_usual_beat_so_that_a_cut_shows_at_once(hosts):
    stations = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
    cluster = Cluster("", stations, Hosts((f"sim{{1..{hosts}}}:7410",)))
    assert [beats_of(cluster, index) for index in range(hosts)].count(1) == 10


def test_a_station_that_does_not_conduct_starts_nobody(port_server):
    port_server.lead(None, 0)
    tell(port_server, 0, 0, 0, running=False)
    assert tell(port_server, 1, 0, 0, running=False)[0][1].clock is None


@pytest.mark.parametrize(("logged", "checkpoint", "start"), [(0, 0, 8), (20, 0, 20), (0, 30 * ROUND + 1, 31)])
def test_time_stands_still_without_hosts_and_goes_on_from_the_first_round_not_begun(
    port_server, logged, checkpoint, start
):
    connect(port_server, 7 * ROUND + 5)
    port_server.peer_down(1)
    port_server.peer_down(0)
    assert port_server.drain(1e6)[1] == []
    port_server.lead(4, logged)
    tell(port_server, 0, 1e6, checkpoint, running=False)
    assert tell(port_server, 1, 1e6, 0, running=False)[0][0].clock == start * ROUND


def stopped_in_round_7(port_server):
    """With all stations in touch, and seven rounds saved."""
    port_server.log_view = port_server.log_view._replace(saved=7, saving=True)
    port_server.lead(4, 7)
    connect(port_server, 7 * ROUND + 5)
    port_server.peer_down(1)
    port_server.peer_down(0)


def start_told(port_server, now_s, **report):
    tell(port_server, 0, now_s, 7 * ROUND + 9, running=False, **report)
    return tell(port_server, 1, now_s, 7 * ROUND + 9, running=False, **report)[0][1].clock


@pytest.mark.parametrize(("earliest", "start"), [(0, 7), (7 * ROUND, 7), (7 * ROUND + 1, 8), (None, 8)])
def test_hosts_that_can_go_back_play_again_a_round_that_got_no_verdict(port_server, earliest, start):
    stopped_in_round_7(port_server)
    assert start_told(port_server, 60, earliest=earliest) == start * ROUND


@pytest.mark.parametrize("returns", [False, True])
def test_no_round_is_played_again_that_an_absent_station_may_have_judged(port_server, returns):
    stopped_in_round_7(port_server)
    port_server.follow_log(7, 7, unsure=True)
    assert start_told(port_server, 60, earliest=0) is None
    port_server.follow_log(7, 7, unsure=not returns)
    assert start_told(port_server, 60.1 + REGATHER_S, earliest=0) == (7 if returns else 8) * ROUND


def test_hosts_that_are_ahead_of_a_restored_log_are_started_only_once_they_know_of_its_loss(port_server):
    port_server.log_view = port_server.log_view._replace(saved=3, last_loss=55, earlier_losses=(0,))
    port_server.lead(4, 3)
    assert start_told(port_server, 60, last_loss=0) is None
    tell(port_server, 0, 61, 0, running=False, last_loss=55)
    assert tell(port_server, 1, 61, 0, running=False, last_loss=55)[0][1].clock == 3 * ROUND


def test_hosts_that_know_of_a_loss_which_the_backup_has_forgotten_are_outdated_too(port_server):
    port_server.log_view = port_server.log_view._replace(saved=3, last_loss=55, earlier_losses=(0,))
    port_server.lead(4, 3)
    assert start_told(port_server, 60, last_loss=77) is None
    tell(port_server, 0, 61, 0, running=False, last_loss=55)
    assert tell(port_server, 1, 61, 0, running=False, last_loss=55)[0][1].clock == 3 * ROUND


@pytest.mark.parametrize(("heard", "unbegun"), [(0, 0), (77, 0), (55, 8), (None, 8)])
def test_no_file_is_placed_behind_rounds_that_a_restore_has_undone(port_server, heard, unbegun):
    port_server.log_view = port_server.log_view._replace(saved=3, last_loss=55, earlier_losses=(0,))
    tell(port_server, 0, 60, 7 * ROUND + 9, running=False, last_loss=heard, download=Waiting())
    port_server.placer.follow(None, ReplicaStatus("a", rounds=0, notes=-1))
    assert port_server.placer.end_for(0).unbegun == unbegun


def test_a_returning_host_joins_the_running_ones_in_mid_round(port_server):
    tell(port_server, 0, 0, 5 * ROUND + 70, pace=5 * ROUND + 80)
    reply = tell(port_server, 1, 0.5, ROUND, running=False)[0][1]
    assert (reply.clock, reply.pace) == (5 * ROUND + 70, 5 * ROUND + 80 + 500)


def test_hosts_that_run_in_rounds_already_logged_are_told_the_logs_time(port_server):
    port_server.lead(4, 60)
    assert tell(port_server, 0, 0, 10)[0][0].clock == 59 * ROUND


def test_a_round_is_refused_only_once_a_gateway_has_passed_it(port_server):
    connect(port_server, 0)
    assert tell(port_server, 0, 1e6, ROUND - 1, pace=9 * ROUND)[1] == []
    assert [(each.round, each.status) for each in tell(port_server, 0, 1e6, ROUND)[1]] == [(0, "refused")]


@pytest.mark.parametrize("fault", ["lost", "dark"])
def test_with_no_gateway_up_each_round_is_refused_at_its_last_call(cut, fault):
    port_server, home, other = cut
    if fault == "lost":
        port_server.peer_down(home)
    host, dark = (other, []) if fault == "lost" else (home, [0])
    for round in range(3):
        call = tell(port_server, host, 3 * round + 1, round * ROUND + 1000, dark=dark)[0][host].call
        assert call == (round + REFUSAL_CALL) * ROUND <= (round + 1) * ROUND - 300
        assert tell(port_server, host, 3 * round + 2, call - 1, dark=dark, pace=9 * ROUND)[1] == []
        assert port_server.drain(1e6)[1] == []
        (refusal,) = tell(port_server, host, 3 * round + 3, call, dark=dark)[1]
        assert (refusal.round, refusal.status) == (round, "refused")
        assert refusal.reason.startswith("no gateway was up") and refusal.decided_slot < ROUND


def test_a_gateway_that_returns_before_the_last_call_is_still_asked(cut):
    port_server, home, other = cut
    port_server.peer_down(home)
    tell(port_server, other, 1, 2000)
    replies, decisions = tell(port_server, home, 1, 2010, told=[answer(0, 0)])
    assert (decisions, replies[home].call, len(replies[home].words)) == ([], 0, 1)


@pytest.mark.parametrize("dark", [[], [0]])
def test_a_host_without_a_gateway_cannot_run_the_clock_away_from_one_that_has(cut, dark):
    port_server, home, other = cut
    tell(port_server, home, 1, 10, dark=dark)
    assert tell(port_server, other, 1, 9 * ROUND)[1] == []


def test_rounds_that_a_paused_host_plays_late_stay_refused(cut):
    port_server, home, other = cut
    port_server.peer_down(home)
    decisions = tell(port_server, other, 1, 4 * ROUND)[1]
    for round in range(4):
        decisions += tell(port_server, home, 2, round * ROUND + 300, told=[answer(0, round)])[1]
        decisions += tell(port_server, other, 2, 4 * ROUND + round)[1]
    assert [(each.round, each.status) for each in decisions] == [(round, "refused") for round in range(4)]


def test_a_new_station_refuses_nothing_until_the_gateways_host_has_had_time_to_connect(tmp_path):
    site = random_site(tmp_path, "chain", 8, rounds=100)
    port_server, other = port_server_for(site, 2), 1 - int(site.owner(2, [site.sensors])[0])
    for now_s, refusals in (0, 0), (REGATHER_S - 0.1, 0), (REGATHER_S, 0), (REGATHER_S, 2):
        assert len(tell(port_server, other, now_s, 2 * ROUND)[1]) == refusals


def test_the_port_server_says_when_no_host_runs(cut):
    port_server, home, other = cut
    port_server.peer_down(home)
    assert port_server.standstill is None
    port_server.peer_down(other)
    assert "time stands still" in port_server.standstill


def test_the_port_server_says_when_the_readings_have_ended(port_server):
    connect(port_server, 100 * ROUND - 1)
    assert port_server.standstill is None
    connect(port_server, 100 * ROUND)
    assert port_server.standstill == "the readings have ended"


@pytest.mark.parametrize("station", ["new", "back from a pause"])
def test_a_station_that_had_no_host_judges_no_round_on_some_of_the_gateways(port_server, station):
    """Each gateway repeats only its latest Answer, and one has just moved on to the next round."""
    if station != "new":
        connect(port_server, 0)
        port_server.peer_down(0)
        port_server.peer_down(1)
    replies, decisions = tell(port_server, 0, 9, ROUND + 310, told=[answer(0, 1)])
    assert (replies[0].words, decisions) == ([], [])
    replies, decisions = tell(port_server, 1, 9.5, ROUND + 360, told=[answer(1, 0)])
    assert [(each.round, each.reason) for each in decisions] == [
        (0, "no gateway's answer reached a station in time")
    ]
    assert not any(reply.words for reply in replies.values())
    replies, _ = tell(port_server, 1, 9.6, ROUND + 370, told=[answer(1, 1)])
    assert [word.round for host in (0, 1) for _, _, word in replies[host].words] == [1, 1]


def test_a_waiting_gateway_is_granted_time_as_the_awaited_one_moves_on(port_server):
    tell(port_server, 1, 0, 100)
    assert tell(port_server, 0, 0, 300, told=[answer(0, 0)], waiting=True)[0][0].grant == 305
    assert tell(port_server, 1, 0, 700)[0][0].grant == 705


@pytest.mark.parametrize("fault", ["lost", "dark", "far behind"])
def test_nobody_waits_for_a_gateway_that_cannot_answer(port_server, fault):
    tell(port_server, 0, 0, 0)
    tell(port_server, 1, 0, 2 * ROUND + 10 if fault != "far behind" else 10, dark=[1] * (fault == "dark"))
    if fault == "lost":
        port_server.peer_down(1)
    replies, _ = tell(port_server, 0, 0, 2 * ROUND + 300, told=[answer(0, 2)])
    assert [(gateway, word.round) for gateway, _, word in replies[0].words] == [(0, 2)]


def test_a_new_station_does_not_decide_on_the_first_host_to_connect(port_server):
    assert tell(port_server, 0, 0, 2 * ROUND + 300, told=[answer(0, 2)])[0][0].words == []


@pytest.mark.parametrize(
    "report",
    [
        {"told": [answer(1, 0)]},
        {"told": [answer(-1, 0)]},
        {"told": [answer(0, 100)]},
        {"told": [answer(0, 0, slot=-1)]},
        {"outages": [Outage(7, 0)]},
        {"dark": [1]},
    ],
)
def test_a_report_that_its_host_cannot_have_made_is_refused(port_server, report):
    with pytest.raises(DecodeError):
        port_server.receive(0, HostToStation(0, **report), 0)


def test_a_restarted_host_begins_after_the_rounds_that_another_station_has_brought(port_server):
    connect(port_server, 3 * ROUND + 5)
    port_server.peer_down(0)
    port_server.peer_down(1)
    port_server.follow_log(20, 44, unsure=False)
    tell(port_server, 0, 40, 0, running=False)
    assert tell(port_server, 1, 40, 0, running=False)[0][0].clock == 44 * ROUND


@pytest.mark.parametrize("returns", [False, True])
def test_hosts_start_without_a_wait_for_an_absent_station_and_are_moved_up_if_it_returns(
    port_server, returns
):
    connect(port_server, 3 * ROUND + 5)
    port_server.peer_down(0)
    port_server.peer_down(1)
    port_server.follow_log(3, 3, unsure=True)
    tell(port_server, 0, 3600, 0, running=False)
    assert tell(port_server, 1, 3600, 0, running=False)[0][0].clock == 4 * ROUND
    if returns:
        port_server.follow_log(3, 9, unsure=False)
    assert tell(port_server, 0, 3601, 0, running=False)[0][0].clock == (4 + 5 * returns) * ROUND


def test_a_host_that_is_gone_no_longer_counts_as_reporting(port_server):
    sensors, charge_uc = np.arange(4), np.ones(4)
    for host in 0, 1:
        tell(
            port_server,
            host,
            0,
            0,
            health=Gauge(host, sensors, sensors).report(0, 1, 10, charge_uc, charge_uc),
        )
    port_server.peer_down(0)
    assert list(port_server.peers.health) == [1]


def test_hosts_report_at_the_last_call_of_a_round_that_still_waits(cut):
    port_server, home, _ = cut
    tell(port_server, home, 3, 300, told=[structs.replace(answer(0, 0), mending=True)])
    call = tell(port_server, home, 28, 2800)[0][home].call
    assert 2800 < call < ROUND - 50
    assert [len(tell(port_server, home, 29, slot)[1]) for slot in (call - 1, call)] == [0, 1]


def test_a_host_that_keeps_restarting_does_not_prolong_the_wait_for_one_that_is_down(tmp_path):
    port_server = port_server_for(random_site(tmp_path, "star", 9, gateways=3, rounds=100), 3)
    for now_s in range(int(GATHER_S) + 2):
        if not now_s % 8:
            port_server.peer_down(1)
        tell(port_server, 1, now_s, 0, running=False)
        replies, _ = tell(port_server, 0, now_s, 0, running=False)
    assert replies[0].clock == 0


def test_hosts_that_restart_again_are_awaited_afresh_once_the_log_has_begun(port_server):
    port_server.peers.connected = 2
    tell(port_server, 0, 0, ROUND, running=False)
    port_server.peer_down(0)
    assert tell(port_server, 0, 20, ROUND, running=False)[0][0].clock is None
    assert tell(port_server, 0, 20 + GATHER_S - 0.1, ROUND, running=False)[0][0].clock is None
    assert tell(port_server, 0, 20 + GATHER_S + 0.1, ROUND, running=False)[0][0].clock == ROUND


def test_a_restarted_station_of_a_thousand_hosts_asks_soon_after_all_live_ones_are_back(tmp_path):
    write_generated(tmp_path, Bridge(1000, 100))
    port_server = port_server_for(load_site(tmp_path), 1000)
    for host in range(990):
        port_server.receive(host, HostToStation(1800, told=[answer(host, 0)]), host / HOSTS_PER_S)
    assert not any(reply.words for reply in tell(port_server, 0, 990 / HOSTS_PER_S, 1800)[0].values())
    replies, _ = tell(port_server, 0, 990 / HOSTS_PER_S + 1, 1900)
    assert any(reply.words for reply in replies.values())
