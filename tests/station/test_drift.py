"""Real gateways' rounds keep their pace and their times, though clocks drift and reports are delayed."""

import random

import pytest

from harness.log.stations import statuses
from harness.log.wired import wired
from harness.sites import random_site
from harness.station.port import STATIONS, report
from oddspan.net.config import Cluster
from oddspan.station.port_server import PortServer


@pytest.mark.parametrize("then", ["failover", "restarted gateway"])
@pytest.mark.parametrize("gain_s", [-20, 20])
def test_what_the_followers_clocks_have_gained_makes_up_no_round(tmp_path, gain_s, then):
    with wired(tmp_path, 2, 2) as cluster:
        cluster.run(8)
        followers = set("abc") - {leader := cluster.stations.leader()}
        for step in range(1, 101):
            cluster.gains_s = dict.fromkeys(followers, gain_s * step / 100)
            cluster.run(0.5)
        if then == "failover":
            cluster.stations.kill(leader)
        else:
            cluster.reach[1] = followers
            cluster.start(1)
            cluster.run(3)
            cluster.reach[1] = set("abc")
        cluster.run(15)
        assert "refused" not in statuses(cluster.stations) and statuses(cluster.stations)[-1] == "complete"
        assert len(cluster.stations.rounds) <= cluster.stations.now_s / 2 + 1
        assert max(map(abs, cluster.misdated_s())) <= 2


def test_a_station_never_tells_a_later_slot_than_its_gateway_has_reached(tmp_path):
    """The gateway would take it, and report it back, so the rounds would gain time with every reply."""
    port_server, draws = (
        PortServer(Cluster("", STATIONS, gateways=1), random_site(tmp_path, "star", 8)),
        random.Random(0),
    )
    for second in range(50):
        now_s = second + draws.random() / 100
        assert report(port_server, 0, now_s, int(100 * now_s), clock_id=7)[0].clock <= 100 * now_s


def test_a_congested_uplink_misdates_no_round(tmp_path):
    with wired(tmp_path, 1, 15) as cluster:
        cluster.run(20)
        for cluster.delay_s in range(1, 13):
            cluster.run(2)
        cluster.run(40)
        cluster.delay_s = 0
        cluster.run(30)
        assert len(misdated_s := cluster.misdated_s()) > 5 and max(map(abs, misdated_s)) <= 2


@pytest.mark.parametrize("gateways", [1, 3])
@pytest.mark.parametrize(("leap_s", "away_s"), [(20, 0), (150, 0), (150, 6), (1500, 6)])
def test_a_gateway_whose_steady_clock_leaps_makes_up_no_round(tmp_path, gateways, leap_s, away_s):
    """As when its machine wakes, and a wrong hardware clock says for how long it has slept."""
    with wired(tmp_path, gateways, 2) as cluster:
        cluster.run(11)
        cluster.suspended = {0}
        cluster.run(away_s)
        cluster.suspended, cluster.gains_s[0] = set(), leap_s
        cluster.run(20)
        assert statuses(cluster.stations).count("refused") <= away_s / 2 + 1
        assert statuses(cluster.stations)[-6:] == ["complete"] * 6
        assert max(map(abs, cluster.misdated_s())) <= 2


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_gateway_s_clock_that_leaps_while_every_station_is_down_makes_up_no_round(tmp_path, gateways):
    with wired(tmp_path, gateways, 2) as cluster:
        cluster.run(11)
        cluster.stations.kill(*"abc")
        cluster.gains_s[0] = 150
        cluster.run(4)
        cluster.stations.heal()
        cluster.run(20)
        assert statuses(cluster.stations)[-6:] == ["complete"] * 6
        assert len(cluster.stations.rounds) <= cluster.stations.now_s / 2 + 1


@pytest.mark.parametrize("slow", [[0], "abc"])
def test_a_slow_wall_clock_hides_no_round_that_passed_while_every_station_was_down(tmp_path, slow):
    with wired(tmp_path, 1, 2) as cluster:
        cluster.run(11)
        cluster.stations.kill(*"abc")
        cluster.errors_s = dict.fromkeys(slow, -50)
        cluster.run(60)
        cluster.stations.heal()
        cluster.run(10)
        assert len({each.clock for each in cluster.stations.decisions()}) == 1
        assert len(cluster.stations.rounds) >= cluster.stations.now_s / 2 - 3
