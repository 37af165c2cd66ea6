"""Real gateways, after a partition or a power cut has put them on a second clock."""

from dataclasses import replace
from itertools import pairwise

import pytest
from msgspec import structs

from harness.log.wired import wired
from oddspan.station.clock import ClockState

ROUND_S = 2
EVERY = set("abc")


def cut_off(cluster):
    """Station c judges 20 rounds with every gateway."""
    cluster.run(4 * ROUND_S)
    cluster.stations.isolate("c")
    cluster.reach = {row: {"c"} for row in cluster.reach}
    cluster.run(20 * ROUND_S)


def renumber(cluster, row):
    """This gateway restarts beside the pair, who give up on c and save their own rounds."""
    cut_off(cluster)
    cluster.reach[row], goal = {"a", "b"}, len(cluster.stations.rounds) + 4
    cluster.start(row)
    assert cluster.stations.run_until(lambda: len(cluster.stations.rounds) >= goal, 60, cluster)


def healed(cluster):
    """The log, once it has gone on for three rounds after all is mended."""
    stations, goal_s = cluster.stations, cluster.stations.now_s + 3 * ROUND_S
    stations.heal()
    cluster.reach = dict.fromkeys(cluster.reach, EVERY)

    def gone_on():
        moments = cluster.moments(stations.decisions()[-1])
        return len(moments) == len(cluster.reach) and min(moments.values()) >= goal_s

    assert stations.run_until(gone_on, 30, cluster)
    return stations.decisions()


def late(cluster):
    return [*map(cluster.moments, cluster.stations.late())]


def made_up(log):
    """The rounds that are dated too close to the one before to have taken place."""
    pairs = pairwise(log)
    return [each.round for last, each in pairs if not each.covered and each.time_ms - last.time_ms < 1500]


@pytest.mark.parametrize("seed", range(4))
def test_a_stand_in_starts_no_restarted_gateway_at_its_old_numbers(tmp_path, seed):
    with wired(tmp_path, 1, ROUND_S, seed) as cluster:
        renumber(cluster, 0)
        cluster.reach[0] = EVERY
        cluster.run(ROUND_S)
        cluster.start(0)
        cluster.run(3 * ROUND_S)
        assert all(each.status == "complete" for each in healed(cluster))


def test_a_stand_in_on_an_old_clock_makes_up_no_round_during_a_failover(tmp_path):
    with wired(tmp_path, 1, ROUND_S) as cluster:
        renumber(cluster, 0)
        cluster.reach[0] = EVERY
        cluster.run(ROUND_S)
        leader = cluster.stations.leader()
        cluster.stations.kill(leader)
        cluster.run(ROUND_S)
        assert made_up(healed(cluster)) == []


def test_a_station_that_restarts_on_rounds_that_are_late_does_not_follow_their_clock(tmp_path):
    with wired(tmp_path, 2, ROUND_S) as cluster:
        renumber(cluster, 1)
        stations, cluster.reach[0] = cluster.stations, set()
        stations.kill("c")
        stations.heal()
        assert stations.run_until(lambda: stations.status("c").late, 30, cluster)
        cluster.reach = {0: {"c"}, 1: set()}
        cluster.run(0.5)
        cluster.reach[1] = {"c"}
        cluster.run(5 * ROUND_S)
        assert made_up(healed(cluster)) == []


def test_what_a_stand_in_goes_on_to_judge_under_its_old_numbers_is_saved(tmp_path):
    with wired(tmp_path, 1, ROUND_S) as cluster:
        renumber(cluster, 0)
        cluster.reach[0], before = {"c"}, len(cluster.judged)
        cluster.run(8 * ROUND_S)
        judged = [cluster.moments(each) for _, each in cluster.judged[before:]]
        saved = [*map(cluster.moments, healed(cluster))]
        assert len(judged) > 5 and all(each in saved for each in judged)


@pytest.mark.parametrize("rounds", [8, 1])
def test_what_a_stand_in_judged_with_another_gateway_after_the_pair_s_last_round_is_saved(tmp_path, rounds):
    with wired(tmp_path, 2, ROUND_S) as cluster:
        renumber(cluster, 0)
        cluster.reach[0], last_s = set(), cluster.moments(cluster.stations.decisions()[-1])[0]

        def later():
            judged = (cluster.moments(each) for _, each in cluster.judged)
            return [each for each in judged if each.get(1, 0) > last_s]

        assert cluster.stations.run_until(later, 2 * ROUND_S, cluster) is not None
        cluster.reach[0] = {"c"}
        cluster.run(rounds * ROUND_S)
        judged = later()
        saved = [*map(cluster.moments, healed(cluster))]
        # The first was taken before any of c's gateways knew of the pair's rounds.
        assert judged[0] in saved + late(cluster)
        assert [each for each in judged[1:] if each not in saved] == []


@pytest.mark.parametrize(
    ("gateways", "restarted"),
    [
        (1, None),
        (2, None),
        (1, "c"),
        (1, 0),
    ],
)
def test_the_log_skips_no_number_for_a_stand_in_on_an_old_clock(tmp_path, gateways, restarted):
    with wired(tmp_path, gateways, ROUND_S) as cluster:
        renumber(cluster, 0)
        cluster.reach[0] = {"c"}
        if restarted == "c":
            cluster.stations.kill("c")
            cluster.stations.start("c")
        elif restarted == 0:
            cluster.start(0)
            cluster.run(30)
        cluster.run(8 * ROUND_S)
        log = healed(cluster)
        assert made_up(log) == []
        assert [each.time_ms for each in log] == sorted(each.time_ms for each in log)


@pytest.mark.parametrize("seed", range(4))
def test_after_a_long_power_cut_the_station_with_pending_rounds_starts_the_gateway(tmp_path, seed):
    with wired(tmp_path, 1, ROUND_S, seed) as cluster:
        cut_off(cluster)
        cluster.stop(0)
        cluster.run(35)
        cluster.reach[0] = EVERY
        cluster.start(0)
        cluster.run(35)
        judged = [cluster.moments(each) for _, each in cluster.judged]
        saved = [*map(cluster.moments, healed(cluster))]
        assert all(each in saved for each in judged)


@pytest.mark.parametrize("gateways", [1, 2])
@pytest.mark.parametrize("down", ["c", "bc"])
def test_after_a_power_cut_a_station_that_was_down_gives_no_number_again(tmp_path, gateways, down):
    with wired(tmp_path, gateways, ROUND_S) as cluster:
        stations = cluster.stations
        cluster.run(4 * ROUND_S)
        stations.kill(*down)
        cluster.run(6.5 * ROUND_S)
        stations.kill(*set("abc").difference(down))
        for row in cluster.reach:
            cluster.start(row)
        cluster.run(1)  # No beat is still on its way.
        stations.start("c")
        before = len(cluster.judged)
        assert stations.run_until(lambda: len(cluster.judged) >= before + 4, 60, cluster)
        assert cluster.port_servers["c"].port_server.first_new == cluster.judged[before][1].round
        judged = [cluster.moments(each) for _, each in cluster.judged]
        assert [*map(cluster.moments, healed(cluster))][: len(judged)] == judged


def unnumbered_once_it_has_judged(cluster, rounds):
    """The moments of all verdicts that are not saved as rounds after so many more, and a heal."""
    goal = len(cluster.judged) + rounds
    if not cluster.stations.run_until(lambda: len(cluster.judged) >= goal, 70, cluster):
        pytest.fail("nobody judges")
    judged = [cluster.moments(each) for _, each in cluster.judged]
    saved = [*map(cluster.moments, healed(cluster))]
    return [each for each in judged if each not in saved]


def power_cut(cluster, down="bc"):
    """These stations have missed the last six rounds before it."""
    cluster.run(4 * ROUND_S)
    cluster.stations.kill(*down)
    cluster.run(6.5 * ROUND_S)
    cluster.stations.kill(*sorted(EVERY.difference(down)))
    cluster.stop(0)
    cluster.run(1)


@pytest.mark.parametrize("down", ["c", "bc"])
def test_a_gateway_s_slow_wall_clock_makes_no_verdict_late_after_a_power_cut(tmp_path, down):
    with wired(tmp_path, 1, ROUND_S) as cluster:
        cluster.errors_s[0] = -3600
        power_cut(cluster, down)
        cluster.start(0)
        cluster.stations.start("c")
        assert unnumbered_once_it_has_judged(cluster, 4) == []


@pytest.mark.parametrize("error_s", [0, -3600])
def test_two_stations_that_judge_alone_by_turns_make_no_verdict_late(tmp_path, error_s):
    with wired(tmp_path, 1, ROUND_S) as cluster:
        cluster.errors_s[0] = error_s
        power_cut(cluster, "c")
        cluster.start(0)
        cluster.stations.start("c")
        goal = len(cluster.judged) + 4
        cluster.stations.run_until(lambda: len(cluster.judged) >= goal, 70, cluster)
        cluster.run(ROUND_S / 2)
        cluster.stations.kill("c")
        cluster.stop(0)
        cluster.run(1)
        cluster.start(0)
        cluster.stations.start("a")
        assert unnumbered_once_it_has_judged(cluster, 4) == []


@pytest.mark.parametrize("fault", ["backup", "folder"])
def test_a_lone_station_loses_no_verdict_on_a_backup_or_if_the_gateway_has_lost_its_folder(tmp_path, fault):
    with wired(tmp_path, 1, ROUND_S) as cluster:
        power_cut(cluster)
        if fault == "backup":
            image = cluster.stations.machines["c"].disk.synced
            cluster.stations.restore("c", replace(image, state=structs.replace(image.state, lost=True)))
        else:
            cluster.lose_folder(0)
        cluster.start(0)
        cluster.stations.start("c")
        unnumbered = unnumbered_once_it_has_judged(cluster, 4)
        assert unnumbered == (late(cluster)[:4] if fault == "folder" else [])


def test_a_cut_off_station_s_verdicts_are_saved_as_late_if_the_pair_has_gone_on(tmp_path):
    with wired(tmp_path, 1, ROUND_S) as cluster:
        renumber(cluster, 0)
        unnumbered = unnumbered_once_it_has_judged(cluster, 1)
        assert unnumbered == late(cluster) != []


def test_no_verdict_is_lost_if_the_clocks_were_set_back_among_the_missed_rounds(tmp_path):
    with wired(tmp_path, 1, ROUND_S) as cluster:
        power_cut(cluster)
        cluster.errors_s = dict.fromkeys([*EVERY, 0], -40)
        cluster.start(0)
        cluster.stations.start("c")
        assert unnumbered_once_it_has_judged(cluster, 8) == []


@pytest.mark.parametrize("ahead_s", [-3600, 3600])
def test_a_kept_round_whose_number_was_given_anew_makes_up_no_rounds(tmp_path, ahead_s):
    with wired(tmp_path, 2, ROUND_S) as cluster:
        stations, cluster.errors_s[1] = cluster.stations, ahead_s
        cut_off(cluster)
        cluster.stop(1)
        stations.heal()
        cluster.reach, goal = dict.fromkeys(cluster.reach, EVERY), len(stations.rounds) + 4
        stations.kill("c")
        cluster.start(0)
        assert stations.run_until(lambda: len(stations.rounds) >= goal, 60, cluster)
        stations.start("c")
        power_cut(cluster)
        stations.start("a")
        for row in cluster.reach:
            cluster.start(row)
        cluster.run(40)
        assert [each.round for each in healed(cluster) if each.status == "refused"] == []


@pytest.mark.parametrize(("slow", "restarted"), [("c", False), (0, False), ("c", True), (0, True)])
def test_one_slow_clock_makes_no_verdict_late_after_a_standstill(tmp_path, slow, restarted):
    with wired(tmp_path, 1, ROUND_S) as cluster:
        cluster.run(4 * ROUND_S)
        cluster.stations.isolate("c")
        cluster.run(2 * ROUND_S)
        cluster.stop(0)
        cluster.errors_s[slow] = -20
        if restarted:
            cluster.stations.kill("c")
            cluster.stations.start("c")
        cluster.run(40)
        cluster.start(0)
        cluster.run(40)
        cluster.reach[0], before = {"c"}, len(cluster.judged)
        cluster.run(15 * ROUND_S)
        judged = [cluster.moments(each) for _, each in cluster.judged[before:]]
        saved = [*map(cluster.moments, healed(cluster))]
        assert len(judged) > 10 and all(each in saved for each in judged)


@pytest.mark.parametrize("back_s", [50, 120])
def test_a_station_that_missed_rounds_keeps_its_verdicts_though_all_clocks_were_set_back(tmp_path, back_s):
    with wired(tmp_path, 1, ROUND_S) as cluster:
        stations = cluster.stations
        cluster.run(4 * ROUND_S)
        stations.kill("c")
        cluster.run(3 * ROUND_S)
        stations.kill("a", "b")
        cluster.stop(0)
        cluster.errors_s, taken = dict.fromkeys([*"abc", 0], -back_s), len(stations.rounds)
        stations.start("c")
        cluster.start(0)
        before = len(cluster.judged)
        assert stations.run_until(lambda: len(cluster.judged) >= before + 6, 60, cluster)
        judged = [cluster.moments(each) for _, each in cluster.judged[before:] if each.round >= taken]
        saved = [*map(cluster.moments, healed(cluster))]
        assert judged and all(each in saved for each in judged)


@pytest.mark.parametrize("gateways", [1, 2])
@pytest.mark.parametrize(("cut", "seconds"), [("a", 2.9), ("abc", 7)])
def test_a_short_cut_between_stations_and_gateways_costs_no_round(tmp_path, gateways, cut, seconds):
    with wired(tmp_path, gateways, 1) as cluster:
        cluster.run(8)
        assert cluster.stations.leader() == "a"
        for _ in range(3):
            cluster.reach = dict.fromkeys(cluster.reach, EVERY - set(cut))
            cluster.run(seconds)
            cluster.reach = dict.fromkeys(cluster.reach, EVERY)
            cluster.run(1.3)
        log, start_s = healed(cluster), cluster.stations.identity.start_s
        assert {each.status for each in log} == {"complete"}
        assert all(abs(each.time_ms / 1000 - start_s - cluster.moments(each)[0]) <= 2 for each in log)


def test_a_pause_does_not_make_the_first_round_after_a_standstill_late(tmp_path):
    with wired(tmp_path, 1, 10) as cluster:
        cluster.run(20)
        cluster.stations.kill("b", "c")
        cluster.stop(0)
        cluster.run(20)
        cluster.start(0)
        station, taken = cluster.stations.machines["a"], len(cluster.taken)
        assert cluster.stations.run_until(
            lambda: cluster.port_servers["a"].port_server.clock.state is ClockState.STARTING, 60, cluster
        )
        station.paused = True
        cluster.run(7)
        station.paused = False
        cluster.run(10)
        _, name, moment = cluster.taken[taken]
        (saved,) = (each for each in healed(cluster) if each.name == name)
        assert abs(saved.time_ms / 1000 - cluster.stations.identity.start_s - moment) <= 2
