"""The times that whole stations give to rounds, whatever their clocks say."""

import pytest
from msgspec import structs

from harness.log.stations import START_TIME, Stations
from harness.log.wired import wired
from harness.log.workload import exact, sighted
from oddspan.log.calendar import Sighting, Sightings
from oddspan.log.decision import Decision, refused
from oddspan.log.node import ReplicaNode
from oddspan.protocol.names import RoundName
from oddspan.station.dating import ClockCalendar

START_S = int(START_TIME.timestamp())
YEAR_S = 365 * 86_400


def settled(names="abc", **options):
    stations = Stations(names=names, **options)
    assert stations.run_until(stations.settled, 2)
    return stations


def sight(stations, number, began_s, **errors_s):
    for name in stations.running():
        sighted(stations, name, (0, number), *(began_s + errors_s.get(each, 0) for each in (name, "host")))


def tick(number):
    return RoundName(0, number)


def play(stations, number, began_s, **errors_s):
    """A round begins `began_s` after the log was made. `errors_s` has the clocks that are wrong."""
    sight(stations, number, began_s, **errors_s)
    stations.run(3)
    stations.decide(next(name for name in stations.running() if stations.duty(name)), exact(number))
    stations.run(1)


def times_s(stations):
    return [each.time_ms and each.time_ms / 1000 - START_S for each in stations.decisions()]


@pytest.mark.parametrize("error_s", [0, -YEAR_S, -60, 60, YEAR_S])
@pytest.mark.parametrize(("names", "wrong"), [("abc", "a"), ("abc", "host"), ("ab", "a"), ("ab", "b")])
def test_a_standstill_is_a_gap_in_time_whichever_one_clock_is_wrong(names, wrong, error_s):
    stations = settled(names)
    for number, began_s in enumerate([12.4, 42.1, 73.0, 220.7, 250.2]):
        play(stations, number, began_s, **{wrong: error_s})
    assert times_s(stations) == [12, 42, 72, 220, 250]


def test_a_station_that_has_gone_over_to_a_clock_with_lower_ticks_dates_by_that_one():
    calendar = ClockCalendar(1000)
    calendar.follow(Sighting(tick(9), 9000), 0)
    for number in range(10, 50):
        calendar.take("a", Sightings(tick(number), 1000 * number, 1000 * number))
        calendar.date(tick(number))
    calendar.take("a", Sightings(name := RoundName(7, 11), 53_000, 53_000))
    assert calendar.date(name) == 53_000 and calendar.next_seen(name, 50) is None


@pytest.mark.parametrize("rounds", [3, 40])
def test_one_slow_clock_misdates_no_round_that_was_decided_while_the_leader_s_disk_hung(rounds):
    stations = settled("ab")
    play(stations, 0, 0, b=-3600)
    stations.machines["a"].busy_until_s = stations.now_s + rounds / 2
    for number in range(1, rounds + 1):
        sight(stations, number, 30 * number, b=-3600)
        stations.decide("a", exact(number))
        stations.run(0.4)
    stations.run(rounds / 10 + 5)
    assert times_s(stations) == [30 * number for number in range(rounds + 1)]


@pytest.mark.parametrize("judged", [False, True])
def test_pending_rounds_that_were_skipped_are_dated_before_the_next_that_was_seen(judged):
    stations = settled("ab")
    play(stations, 0, 0)
    stations.kill("b")
    sight(stations, 4, 30)
    for decision in [refused(number, "unheard") for number in (1, 2, 3)] + [exact(4)] * judged:
        stations.decide("a", decision)
    stations.run(3)
    node = stations.machines["a"].replica_node
    pending = node.pending(0, 9)
    times = [each.time_ms / 1000 - START_S for each in pending]
    assert len(times) == 3 + judged and times == sorted(times) and 0 < times[0] < times[-1] <= 30
    assert node.pending(2, 1) == pending[1:2]


@pytest.mark.parametrize(
    ("late_s", "dated_s"),
    [
        ([0.2, 2.5, 0.2, 0.2, 0.2, 0.2], [0, 2, 2, 2, 0, 0]),
        ([0.2, -1.7, -1.7, -1.7, -1.7], [0, 0, 0, -2, -2]),
        ([0.2, 1.8, 1.8, 1.8, 1.8], [0, 0, 0, 1, 1]),
        ([0.2, 1.9, 1.9, 0.1, -0.4, -0.4, -0.4, 1.4, 1.4, 1.4], [0] * 10),
    ],
    ids=["one is held up", "all begin earlier", "all begin later", "delays"],
)
def test_a_small_error_in_the_times_is_mended_once_it_has_lasted(late_s, dated_s):
    stations = settled()
    for number, late in enumerate(late_s):
        play(stations, number, 30 * number + late)
    assert times_s(stations) == [30 * number + dated for number, dated in enumerate(dated_s)]


def test_a_log_that_was_made_by_a_wrong_clock_still_dates_its_rounds_truly():
    stations = settled()
    for number in range(2):
        play(stations, number, 30 * number - YEAR_S, a=YEAR_S)
    assert times_s(stations) == [-YEAR_S, 30 - YEAR_S]


@pytest.mark.parametrize("errors_s", [{"a": YEAR_S}, {"a": -YEAR_S}, {"host": 500}, {"host": -500}])
def test_a_lone_station_and_a_host_that_disagree_go_by_the_log_and_pending_rounds_keep_their_times(errors_s):
    stations = settled("ab")
    play(stations, 0, 0)
    stations.kill("b")
    play(stations, 1, 30, **errors_s)
    play(stations, 2, 200, **errors_s)
    stations.run(600)
    stations.heal()
    stations.run(5)
    assert times_s(stations) == [0, 30, 200]


@pytest.mark.parametrize("last", ["sound", "damaged"])
def test_rounds_that_nobody_saw_begin_follow_the_one_before_also_after_a_restart(last):
    stations = settled()
    play(stations, 0, 100)
    play(stations, 1, 130)
    stations.kill(*"abc")
    for machine in stations.machines.values():
        machine.disk.damaged = {("round", 1)} if last == "damaged" else set()
    stations.heal()
    stations.run(2)
    for machine in stations.machines.values():
        machine.disk.damaged = set()
    stations.decide("a", refused(2, "it was cut short"))
    play(stations, 4, 1000)
    assert times_s(stations) == [100, 130, 160, 190, 1000]


def test_the_readings_own_times_overrule_every_clock_and_date_refusals_too():
    def replica_node(*arguments, **site):
        return ReplicaNode(
            *arguments, **site, calendar=ClockCalendar(30_000, lambda n, _: 1000 * (START_S + 3600 * n - 7))
        )

    stations = settled(replica_node=replica_node)
    play(stations, 1, 500)
    assert times_s(stations) == [-7, 3593]


def test_rounds_that_were_saved_without_times_keep_none_and_later_ones_get_theirs():
    stations = settled()
    stations.decide("a", structs.replace(exact(0), version=1))
    stations.decide("a", exact(1))
    play(stations, 2, 500)
    assert times_s(stations) == [None, None, 500]


@pytest.mark.parametrize("time_ms", [None, 0, -1, 1_800_000_000_123])
def test_a_decisions_time_survives_its_encoding(time_ms):
    decision = structs.replace(exact(7, 3), time_ms=time_ms)
    assert Decision.decode(decision.encode()) == decision


@pytest.mark.parametrize("skipped", [1, 8, 300])
@pytest.mark.parametrize("began_s", [-12, 1, 20, 45])
@pytest.mark.parametrize("judged", ["at once", "later"])
def test_more_rounds_than_there_was_time_for_are_not_dated_in_the_future(skipped, began_s, judged):
    """As when a gateway returns whose clock ran on through a standstill."""
    stations = settled()
    play(stations, 0, 100)
    sight(stations, skipped + 1, 100 + began_s)
    for number in range(1, skipped + 1):
        stations.decide("a", refused(number, "unheard"))
    stations.run(2 * (judged == "later"))
    stations.decide("a", exact(skipped + 1))
    stations.run(2)
    play(stations, skipped + 2, 130 + began_s)
    times = times_s(stations)
    assert len(times) == skipped + 3 and times == sorted(times)
    assert times[-2] == pytest.approx(100 + max(began_s, 0), abs=2)
    assert times[-1] == pytest.approx(130 + began_s, abs=2)


def test_rounds_from_before_the_log_was_made_are_dated_back_from_the_first_that_was_seen():
    stations = settled()
    sight(stations, 5, 10)
    play(stations, 5, 10)
    assert times_s(stations) == [-140, -110, -80, -50, -20, 10]


@pytest.mark.parametrize("round_ms", [1000, 2000])
def test_short_rounds_that_come_early_never_turn_time_back(round_ms):
    calendar, times_ms = ClockCalendar(round_ms), []
    for number in range(60):
        calendar.sight("a", Sighting(tick(number), began_ms := number * round_ms * 7 // 10))
        times_ms.append(calendar.date(tick(number)))
        assert abs(times_ms[-1] - began_ms) <= 3000
    assert times_ms == sorted(set(times_ms) if round_ms > 1000 else times_ms)


@pytest.mark.parametrize(
    ("own_s", "host_s", "steady_s", "true_s"),
    [(180, 200, 200, 200), (200, 180, 200, 200), (900, 200, 200, 200), (50, 30, 50, 30)],
    ids=["slow station", "slow host", "fast station", "paused station"],
)
def test_the_monotonic_clock_decides_between_two_that_show_different_gaps(own_s, host_s, steady_s, true_s):
    calendar = ClockCalendar()
    for number, (own, host, steady) in enumerate([(0, 0, 0), (own_s, host_s, steady_s)]):
        calendar.take("a", Sightings(tick(number), 1000 * own, 1000 * host, 1000 * steady + 777_000))
        time_ms = calendar.date(tick(number))
    assert time_ms == 1000 * true_s


def test_a_round_that_is_decided_at_once_waits_for_a_third_clock_if_two_disagree():
    stations = settled()
    sight(stations, 0, -3600, a=3600)
    stations.decide("a", exact(0))
    stations.run(1)
    assert times_s(stations) == [-3600]


def test_a_station_knows_at_once_how_far_its_clock_was_set_and_a_pause_is_no_error(tmp_path):
    def errors_s():
        found = []
        for cluster._machine in "abc":
            found.append(round(cluster.port_servers[cluster._machine].clock_error_s()))
        return found

    with wired(tmp_path, 1, 10) as cluster:
        cluster.run(25)
        cluster.stations.machines["c"].paused = True
        cluster.run(9)
        cluster.stations.machines["c"].paused = False
        for _ in range(20):
            cluster.run(0.5)
            assert errors_s() == [0, 0, 0]
        for error_s in 86_400, -60, 0, 3600:
            cluster.errors_s["c"] = error_s
            for _ in range(4):
                assert errors_s() == [0, 0, error_s]
                cluster.run(7)
        cluster.stop(0)
        cluster.run(25)
        cluster.errors_s["a"] = 500
        assert errors_s() == [0, 0, 3600], "in a standstill, only a clock that was outvoted stays in doubt"


def test_two_stations_that_were_paused_together_do_not_outvote_the_gateway_s_clock(tmp_path):
    with wired(tmp_path, 1, 1) as cluster:
        machines = cluster.stations.machines
        cluster.run(10)
        cluster.stations.kill("c")
        machines["a"].paused = machines["b"].paused = True
        cluster.run(2)
        _, name, taken_s = cluster.taken[-1]
        cluster.stop(0)
        cluster.run(20)
        machines["a"].paused = machines["b"].paused = False
        cluster.run(1)
        time_ms = machines["a"].replica_node._calendar.date(name)
        assert time_ms / 1000 - START_S == pytest.approx(taken_s, abs=2)


@pytest.mark.parametrize("round_ms", [4000, 30_000])
def test_the_old_answers_of_a_host_that_ran_on_through_a_standstill_turn_no_time_back(round_ms):
    calendar = ClockCalendar(round_ms, replayed=True)
    calendar.follow(Sighting(tick(7), 16 * round_ms), 0)
    for witness in "abc":
        calendar.sight(witness, Sighting(tick(17), 17 * round_ms))
    times_ms = [calendar.date(tick(number), heard=True) for number in range(11, 18)]
    assert 16 * round_ms <= times_ms[0] and times_ms == sorted(times_ms)
    assert times_ms[-1] == 17 * round_ms


@pytest.mark.parametrize("error_s", [-20, 3600])
@pytest.mark.parametrize("machine", "abc")
@pytest.mark.parametrize("since", ["the start", "later"])
def test_one_machine_s_wrong_clock_is_outvoted_though_it_runs_the_gateway_too(
    tmp_path, machine, error_s, since
):
    with wired(tmp_path, 1, 4) as cluster:
        cluster.stations.weather.delay_s = 0.3
        cluster.run(13 * (since == "later"))
        cluster.errors_s = {machine: error_s, 0: error_s}
        cluster.run(24)
        for cluster._machine in "abc":
            found_s = cluster.port_servers[cluster._machine].clock_error_s()
            assert found_s == pytest.approx(cluster.errors_s.get(cluster._machine, 0), abs=1)
        cluster.errors_s = {}
        cluster.run(12)
        assert max(map(abs, cluster.misdated_s())) <= 2


@pytest.mark.parametrize("gain_s", [-0.3, 0.3])
def test_a_machine_that_runs_the_gateway_and_drifts_along_with_its_rounds_is_outvoted(gain_s):
    stations, began_s = settled(), [number * (30 - gain_s) for number in range(30)]
    for number, true_s in enumerate(began_s):
        sight(stations, number, true_s, a=number * gain_s, host=number * gain_s)
        stations.decide("a", exact(number))
        stations.run(1)
    assert times_s(stations) == pytest.approx(began_s, abs=3)


def test_two_stations_whose_clocks_leap_do_not_outvote_the_third_and_the_gateway():
    stations = settled()
    for number, error_s in enumerate([0, 600, 600]):
        play(stations, number, 30 * number, a=error_s, b=error_s)
    assert times_s(stations) == [0, 30, 60]


@pytest.mark.parametrize("wrong", ["a", 0])
@pytest.mark.parametrize(("error_s", "away_s"), [(-4, 5), (-5, 6), (-20, 21), (4, 1), (20, 9)])
def test_a_lone_station_dates_a_restarted_gateway_s_rounds_truly_though_one_clock_is_wrong(
    tmp_path, wrong, error_s, away_s
):
    """A clock that is slow by as much as the gateway was away seems to continue the log evenly."""
    with wired(tmp_path, 1, 2) as cluster:
        cluster.run(9)
        cluster.errors_s[wrong] = error_s
        cluster.stations.kill("b", "c")
        cluster.run(6)
        cluster.stop(0)
        cluster.run(away_s)
        cluster.start(0)
        cluster.run(8)
        cluster.stations.heal()
        cluster.run(8)
        assert len(misdated_s := cluster.misdated_s()) > 12 and max(map(abs, misdated_s)) < 3


@pytest.mark.parametrize("wrong", ["a", 0])
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("error_s", "paused_s"), [(-8, 15), (-15, 15), (-5, 40), (-3600, 15), (8, 15), (8, 3)]
)
def test_a_lone_station_that_was_paused_dates_rounds_truly_though_one_clock_is_wrong(
    tmp_path, wrong, restarts, error_s, paused_s
):
    with wired(tmp_path, 1, 2) as cluster:
        cluster.run(9)
        cluster.errors_s[wrong] = error_s
        cluster.stations.kill("b", "c")
        cluster.run(6)
        cluster.stations.machines["a"].paused = True
        if restarts:
            cluster.start(0)
        cluster.run(paused_s)
        cluster.stations.machines["a"].paused = False
        cluster.run(8)
        cluster.stations.heal()
        cluster.run(8)
        assert len(misdated_s := cluster.misdated_s()) > 12 and max(map(abs, misdated_s)) < 3
