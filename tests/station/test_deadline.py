"""A round's deadline is by the wall clock, though busy hosts simulate behind that."""

import pytest

from harness.known import known_issue, symptom
from harness.sites import random_site
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.protocol.hostlink import HostToStation
from oddspan.protocol.wire import Answer
from oddspan.station.port_server import PortServer


def decided_at_s(folder, lag_s, speed=1, phase=0):
    """Of a round of 30 s that stays in doubt. The host reports once a second, and at the station's call.

    Each report is delayed a little more than the last.
    """
    stations = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
    port_server = PortServer(
        Cluster("", stations, Hosts(("sim:3",)), speed=speed), random_site(folder, "star", 8)
    )
    port_server.lead(3, 0)
    port_server.receive(
        0, HostToStation(300, told=[Answer(0, 0, 300, [], [], [], [], [], 1, 200)]), 3 / speed
    )
    for pace in range(2500, 9000, 5):
        now_s, slot = pace / 100 / speed, pace - round(100 * lag_s)
        if (pace % 100 == phase % 100 and pace >= 2500 + phase) or slot == 2940:
            port_server.receive(0, HostToStation(slot, pace=pace - pace // 100 % 25), now_s)
        if port_server.drain(now_s)[1]:
            return pace / 100
    return None


@pytest.mark.parametrize("lag_s", [0, 0.8, 2.1, 3.4])
@pytest.mark.parametrize("phase", [0, 190])
def test_a_round_in_doubt_ends_on_time_though_the_hosts_lag_by_seconds(tmp_path, lag_s, phase):
    assert 29.3 < decided_at_s(tmp_path, lag_s, phase=phase) < 29.5


@pytest.mark.parametrize(("lag_s", "speed"), [(20, 1), (2.1, 6)])
def test_hosts_that_are_far_behind_or_above_real_time_keep_the_whole_round(tmp_path, lag_s, speed):
    assert decided_at_s(tmp_path, lag_s, speed) == pytest.approx(29.4 + lag_s)


def saved_at_s(folder, saving_s):
    """How far into it each round is saved, if all stay in doubt and their verdicts take so long to save."""
    stations = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
    port_server = PortServer(
        Cluster("", stations, Hosts(("sim:3",)), speed=1), random_site(folder, "star", 8, rounds=20)
    )
    port_server.lead(3, 0)
    saved_s = []
    for slot in range(300, 3000 * len(saving_s), 10):
        told = [Answer(0, slot // 3000, 300, [], [], [], [], [], 1, 200)] * (slot % 3000 == 300)
        port_server.receive(0, HostToStation(slot, told=told, pace=slot), now_s := slot / 100)
        port_server.log_view = port_server.log_view._replace(saved=sum(each <= now_s for each in saved_s))
        saved_s += [now_s + saving_s[each.round] for each in port_server.drain(now_s)[1]]
    assert len(saved_s) == len(saving_s)
    return [each - 30 * number for number, each in enumerate(saved_s)]


@pytest.mark.parametrize("saving_s", [0.7, 1.2, 1.9])
def test_a_station_that_is_slow_to_save_ends_its_rounds_with_a_second_to_spare(tmp_path, saving_s):
    assert all(27 < each < 29 for each in saved_at_s(tmp_path, [saving_s] * 6)[2:])


def test_one_slow_save_cuts_no_repair_short_and_two_do_so_only_for_a_while(tmp_path):
    assert saved_at_s(tmp_path / "one", [0.1, 9, 0.1, 0.1])[2:] == pytest.approx([29.5] * 2)
    assert saved_at_s(tmp_path / "two", [9, 9] + [0.1] * 10)[2:] == pytest.approx([27.1] * 9 + [29.5])


def test_a_round_in_doubt_leaves_a_station_over_half_a_second_to_serve_it(tmp_path):
    assert 30 - decided_at_s(tmp_path, 0) > 0.5


@known_issue("only two slow saves make a station end its rounds earlier")
def test_a_station_that_suddenly_turns_slow_serves_no_round_after_its_deadline(tmp_path):
    served_s = saved_at_s(tmp_path, [0.1] * 2 + [0.9] * 4)
    assert max(served_s[:2] + served_s[4:]) < 30
    with symptom():
        assert max(served_s) < 30
