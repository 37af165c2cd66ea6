"""Verdicts that wait at one station are saved, as rounds or as late: never thrown away."""

import pytest
from msgspec import structs

from harness.log.earlier import keep_apart, keep_pending
from harness.log.outages import REACHED_S, Gateway, Holdings, simulate
from harness.log.stations import START_TIME, BrokenPromise, Stations, idle, settles, statuses
from harness.log.stores import real_stations
from harness.log.workload import exact, sighted
from oddspan.cli import store as commands
from oddspan.log.decision import refused
from oddspan.log.election import Election
from oddspan.log.late import verdict_of
from oddspan.log.node import ReplicaNode
from oddspan.log.patience import GRACE_S, LEAST_WAIT_S
from oddspan.log.reader import StoreReader
from oddspan.station.dating import ClockCalendar


def judging():
    stations = Stations()
    gateway = Gateway(stations)
    stations.run(4, gateway)
    assert stations.leader() == "a"
    return stations, gateway


def outage(seconds, holder="a"):
    """The holder and the gateway are cut off from the others, and then the gateway alone is back."""
    stations, gateway = judging()
    stations.isolate(holder)
    gateway.reach = {holder}
    stations.run(seconds, gateway)
    assert stations.leader() not in (None, holder)
    gateway.reach = set("abc")
    return stations, gateway


def all_saved(stations, gateway):
    assert settles(stations, gateway)
    saved = statuses(stations)
    return len(gateway.verdicts) > 10 and {saved[number] for number in gateway.verdicts} == {"complete"}


def late(stations):
    return [each.tick for each in stations.late()]


@pytest.mark.parametrize("holder", "ac")
@pytest.mark.parametrize("later_s", [0.7, 10, LEAST_WAIT_S - 2])
def test_an_outage_s_verdicts_are_saved_though_the_gateway_is_back_before_their_holder(holder, later_s):
    stations, gateway = outage(14, holder)
    stations.run(later_s, gateway)
    stations.heal()
    assert all_saved(stations, gateway)


def cut_short():
    """Station c has the gateway to itself from the middle of round 1 on, and finishes that round."""
    stations = idle()
    stations.isolate("c")
    stations.decide("a", exact(0))
    stations.decide("c", exact(1))
    stations.run(10)
    stations.decide("a", structs.replace(exact(1), status="incomplete", reason="in doubt"))
    stations.run(LEAST_WAIT_S)
    return stations


def test_a_round_that_a_partition_cut_short_is_saved_as_the_station_with_the_gateway_finished_it():
    stations = cut_short()
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete", "complete"]
    assert [each.status for each in stations.late()] == ["incomplete"]


def test_a_round_that_was_cut_short_is_pending_only_until_a_gateway_is_back():
    stations = cut_short()
    assert (statuses(stations), stations.status("a").pending) == (["complete"], 1)
    stations.machines["a"].replica_node.set_gateways(1)
    stations.run(GRACE_S + 1)
    assert statuses(stations) == ["complete", "incomplete"]


def test_the_leader_awaits_even_a_single_exact_verdict_of_a_station_that_is_cut_off():
    stations = idle()
    stations.isolate("c")
    stations.run(30)
    stations.decide("c", exact(0))
    stations.decide("a", refused(0, "unheard"))
    stations.run(GRACE_S - 1)
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete"]


def test_a_holder_that_is_lost_again_while_it_hands_over_is_awaited():
    stations, gateway = outage(300)
    stations.run(1, gateway)
    stations.heal()
    assert stations.run_until(lambda: len(stations.rounds) > 100, 2, gateway)
    stations.isolate("a")
    stations.run(10, gateway)
    stations.heal()
    assert all_saved(stations, gateway)


def test_a_leader_that_was_paused_takes_no_old_beat_for_news():
    stations, gateway = judging()
    stations.machines["a"].paused = True
    stations.kill("c")
    stations.run(15, gateway)
    stations.isolate("b")
    stations.machines["a"].paused = False
    stations.run(1, gateway)
    stations.heal()
    assert all_saved(stations, gateway)


def test_verdicts_reach_the_leader_through_the_third_station():
    stations, gateway = outage(14)
    stations.cuts = {("a", "b"), ("b", "a")}
    assert all_saved(stations, gateway)
    assert stations.leader() == "b"


@pytest.mark.parametrize(("outage_s", "wait_s"), [(14, LEAST_WAIT_S), (80, 80), (140, 90)])
def test_a_holder_that_stays_away_costs_a_stated_time_and_its_verdicts_are_kept(
    outage_s, wait_s, monkeypatch
):
    monkeypatch.setattr("oddspan.log.patience.MOST_WAIT_S", 90)
    stations, gateway = outage(outage_s)
    held, saved = (
        [number for number in gateway.verdicts if number >= len(stations.rounds)],
        len(stations.rounds),
    )
    stations.kill("a")
    stations.tick_s = 0.25
    stations.run(wait_s - 3, gateway)
    status = stations.status("b")
    assert (len(stations.rounds), status.saving, status.awaiting) == (saved, False, ("a",))
    assert "waiting for better records" in status.reason
    assert stations.run_until(lambda: len(stations.rounds) >= gateway.due - 1, 20, gateway)
    stations.tick_s = 0.05
    stations.heal()
    assert settles(stations, gateway)
    assert late(stations) == [number for number in held if statuses(stations)[number] == "refused"]
    assert stations.status("a").late == len(late(stations)) >= outage_s - 1


@pytest.mark.parametrize("every_s", [15, 40])
def test_the_wait_for_a_dead_station_does_not_begin_anew_with_each_leader(every_s):
    stations, gateway = outage(14)
    stations.kill("a")
    saved, began_s = len(stations.rounds), stations.now_s
    while stations.run_until(lambda: len(stations.rounds) > saved, every_s, gateway) is None:
        assert stations.now_s - began_s < 2 * LEAST_WAIT_S
        (leader,) = [stations.machines[name] for name in "bc" if stations.status(name).leader == name]
        leader.paused = True
        stations.run(2.5, gateway)
        leader.paused = False
    assert stations.now_s - began_s >= LEAST_WAIT_S - 1


def test_time_without_a_pair_is_no_part_of_the_wait():
    stations, gateway = outage(14)
    stations.run(10, gateway)
    stations.isolate("b")
    stations.run(2 * LEAST_WAIT_S, gateway)
    stations.cuts -= {("b", "c"), ("c", "b")}
    stations.run(20, gateway)
    stations.heal()
    assert all_saved(stations, gateway)


@pytest.mark.parametrize("stored", [False, True])
def test_a_station_whose_disk_stays_full_hands_over_its_verdicts(stored):
    stations, gateway = judging()
    if stored:
        stations.isolate("a")
        gateway.reach = {"a"}
        stations.run(15, gateway)
    for machine in stations.machines.values():
        machine.disk.full = True
    stations.run(30, gateway)
    stations.cuts, gateway.reach = set(), set("abc")
    for name in "bc":
        stations.machines[name].disk.full = False
    stations.run(6, gateway)
    assert len(stations.rounds) >= gateway.due - 1
    stations.heal()
    assert all_saved(stations, gateway)


@pytest.mark.parametrize("freed", "abc")
@pytest.mark.parametrize("full_s", [30, 400])
def test_the_first_disk_that_is_freed_takes_the_verdicts_so_far_and_judges_on_without_a_gap(freed, full_s):
    """Behind a gap its alarms would not know what had paged, and would page it under a second id."""
    stations, gateway = judging()
    for machine in stations.machines.values():
        machine.disk.full = True
    stations.run(10, gateway)
    first = gateway.due
    stations.run(full_s, gateway)
    stations.machines[freed].disk.full = False
    stations.run(15, gateway)
    assert [name for name in "abc" if stations.duty(name)] == [freed]
    stations.kill(*"abc")
    stations.start(freed)
    stations.run(1)
    held = stations.machines[freed].replica_node.pending(first, 1000)
    assert [each.status for each in held[: full_s + 10]] == ["complete"] * (full_s + 10)
    stations.heal()
    assert all_saved(stations, gateway)


def test_a_leader_gives_way_to_a_station_two_links_away_that_alone_has_the_gateway():
    stations, gateway = judging()
    stations.cuts, gateway.reach = {("a", "c"), ("c", "a")}, {"c"}
    stations.run(8, gateway)
    term = stations.status("c").term
    stations.run(10, gateway)
    assert (stations.leader(), stations.status("c").term) == ("c", term)
    assert all_saved(stations, gateway)


@pytest.mark.parametrize("fault", ["full disk", "no vote"])
def test_a_station_that_cannot_lead_but_alone_has_the_gateway_judges_for_the_leader(fault):
    stations, gateway = judging()
    gateway.reach = {"c"}
    if fault == "full disk":
        stations.machines["c"].disk.full = True
    else:
        stations.cuts = {("a", "c"), ("c", "a")}
        stations.kill("c")
        stations.start("c")
    stations.run(20, gateway)
    assert stations.leader() == "a"
    assert statuses(stations)[-10:] == ["complete"] * 10 and len(stations.rounds) >= gateway.due - 1


def judge(stations, name, number, began_s):
    sighted(stations, name, (0, number), began_s, began_s)
    stations.decide(name, exact(number))
    stations.run(0.5)


def with_calendars(make):
    """`make` takes a station's name."""
    stations = Stations(
        replica_node=lambda store, name, *given, **named: ReplicaNode(
            store, name, *given, calendar=make(name), **named
        )
    )
    assert settles(stations)
    return stations


def times_s(stations):
    return [each.time_ms / 1000 - START_TIME.timestamp() for each in stations.decisions()]


@pytest.mark.parametrize(("holder", "other", "third"), ["abc", "cab"])
@pytest.mark.parametrize(("last", "saved"), [(23, 10), (29, 2), (34, 2)])
def test_hosts_verdicts_from_before_the_log_s_end_are_saved_with_the_time_of_the_round_before(
    holder, other, third, last, saved
):
    stations = with_calendars(lambda _: ClockCalendar(replayed=True))
    judge(stations, holder, 0, 0)
    stations.isolate(holder)
    stations.run(4)
    for number in range(1, last + 1):
        judge(stations, holder, number, 30 * number)
    for number in range(1, 11):
        judge(stations, other, number, 600 + 30 * number)
        if number == saved:
            stations.kill(third)
    stations.heal()
    assert settles(stations)
    assert (statuses(stations), late(stations)) == (["complete"] * (last + 1), [])
    assert times_s(stations) == [0, *range(630, 901, 30), *(max(30 * n, 900) for n in range(11, last + 1))]


def test_hosts_verdicts_are_moved_up_though_their_holder_has_none_of_the_saved_rounds():
    stations = with_calendars(lambda _: ClockCalendar(replayed=True))
    judge(stations, "a", 0, 0)
    stations.isolate("a")
    stations.run(4)
    for number in range(3, 9):
        judge(stations, "a", number, 30 * number)
    for number in 1, 2:
        judge(stations, "b", number, 600 + 30 * number)
    stations.kill("a", "c")
    stations.run(3)
    stations.cuts = set()
    stations.start("a")
    assert stations.run_until(lambda: stations.status("a").rounds >= 3, 5) is not None
    stations.heal()
    assert settles(stations)
    assert (statuses(stations), times_s(stations)) == (["complete"] * 9, [0, 630, *[660] * 7])


def test_hosts_verdicts_are_moved_up_though_their_holder_restarts_before_they_are_saved():
    stations = with_calendars(lambda _: ClockCalendar(replayed=True))
    judge(stations, "a", 0, 0)
    stations.isolate("a")
    stations.run(4)
    for number in range(1, 9):
        judge(stations, "a", number, 30 * number)
    judge(stations, "b", 1, 630)
    stations.kill("a", "c")
    stations.run(3)
    stations.cuts = set()
    stations.start("a")
    assert stations.run_until(lambda: stations.status("a").rounds == 2, 5) is not None
    stations.kill("a")
    stations.run(3)
    stations.heal()
    assert settles(stations)
    assert (statuses(stations), times_s(stations)) == (["complete"] * 9, [0, *[630] * 8])


@pytest.mark.parametrize("pair_has_the_readings", [True, False])
@pytest.mark.parametrize("lone", "ac")
def test_no_verdict_is_late_for_a_time_that_the_readings_give(pair_has_the_readings, lone):
    """The pair dates them an hour later, by a revised time zone or by its clocks."""

    def calendar(name):
        first_ms = round(1000 * (START_TIME.timestamp() - 3600 * (name == lone)))
        dated = name == lone or pair_has_the_readings
        return ClockCalendar(30_000, lambda number, _: first_ms + 30_000 * number if dated else None)

    stations = with_calendars(calendar)
    stations.isolate(lone)
    stations.run(4)
    for number in range(3):
        judge(stations, "b", number, 30 * number)
        stations.decide(lone, refused(number, "unheard"))
    for number in range(3, 9):
        judge(stations, lone, number, 30 * number)
    stations.heal()
    assert settles(stations)
    assert (statuses(stations), late(stations)) == (["complete"] * 9, [])


@pytest.mark.parametrize("overheard", [False, True])
def test_verdicts_from_after_the_clocks_were_set_back_outlive_a_restart(overheard):
    """If `overheard`, another station holds the last round from before."""
    stations = idle()
    judge(stations, "a", 0, 1000)
    for name in "abc":
        stations.isolate(name)
    stations.run(4)
    if overheard:
        judge(stations, "a", 1, 1030)
    for number in range(1 + overheard, 6):
        judge(stations, "c", number, 30 * number)
    stations.kill("c")
    stations.heal()
    assert settles(stations)
    assert (statuses(stations), late(stations)) == (["complete"] * 6, [])


@pytest.mark.parametrize("missed", [0, 2])
def test_verdicts_from_after_the_clocks_were_set_back_are_saved_though_their_station_missed_rounds(missed):
    stations = idle()
    judge(stations, "a", 0, 1000)
    stations.isolate("c")
    stations.run(4)
    for number in range(1, 1 + missed):
        judge(stations, "a", number, 1000 + 30 * number)
    stations.kill("a", "b")
    for number in range(1, 9):
        judge(stations, "c", number, 30 * number)
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete"] * 9


def set_back_at_c(pair_s):
    """The pair saves rounds at these times. Station c has missed them, and its clocks are behind the log."""
    stations = idle()
    judge(stations, "a", 0, 1000)
    stations.isolate("c")
    stations.run(4)
    for number, began_s in enumerate(pair_s, 1):
        judge(stations, "a", number, began_s)
    for number in range(1, 9):
        judge(stations, "c", number, 30 * number)
    return stations


def test_a_leader_refuses_no_set_back_verdicts_while_their_station_is_behind():
    stations = set_back_at_c([1030, 1060])
    stations.machines["c"].disk.full = True
    stations.cuts = set()
    stations.run(1)
    stations.decide("a", refused(3, "unheard"))
    stations.run(5)
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete"] * 9


@pytest.mark.parametrize("restart_at", [2, 5])
def test_set_back_verdicts_outlive_a_restart_once_the_clocks_have_passed_their_station_s_log(restart_at):
    stations = idle()
    judge(stations, "a", 0, 1000)
    stations.isolate("c")
    stations.run(4)
    for number in range(1, 7):
        judge(stations, "a", number, 1000 + 30 * number)
    for number in range(1, 9):
        judge(stations, "c", number, 910 + 30 * number)
        if number == restart_at:
            stations.kill("c")
            stations.start("c")
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete"] * 9


def test_set_back_verdicts_are_saved_though_there_was_a_standstill_among_the_missed_rounds():
    stations = set_back_at_c([1300, 1330])
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete"] * 9


def test_a_verdict_on_a_saved_round_is_saved_as_late_if_it_differs_and_verify_counts_it(tmp_path, capsys):
    stations, _ = real_stations(tmp_path)
    assert settles(stations)
    number = len(stations.rounds)
    stations.decide("a", refused(number, "unheard"))
    assert stations.run_until(lambda: len(stations.rounds) > number and stations.settled(), 5)
    stations.decide("a", exact(statuses(stations).index("complete"), decided_slot=77))
    stations.decide("a", exact(number))
    stations.run(1)
    assert late(stations) == [number]
    stations.kill(*"abc")
    commands.backup(tmp_path / "b", tmp_path / "backup")
    commands.verify(tmp_path / "backup")
    assert "Late verdicts among the notes: 1." in capsys.readouterr().out
    assert [verdict_of(note) for note in StoreReader(tmp_path / "backup").late(0, 9)] == [exact(number)]


def test_what_an_earlier_release_held_as_pending_or_kept_apart_is_saved_once(tmp_path):
    stations, _ = real_stations(tmp_path)
    assert settles(stations)
    first = len(stations.rounds)
    stations.kill("c")
    keep_pending(tmp_path / "c", exact(first + 1))
    stations.expect(structs.replace(exact(first + 1), version=5))
    for number in 3, first + 50:
        keep_apart(tmp_path / "c", exact(number, covered=5))
    for _ in range(2):
        stations.kill("c")
        stations.heal()
        assert settles(stations)
        assert (statuses(stations)[first:], late(stations)) == (["refused", "complete"], [3, first + 50])
    stations.kill(*"abc")


@pytest.mark.parametrize("seed", range(30))
def test_random_faults_throw_no_verdict_away(seed):
    stations, _ = simulate(seed)
    assert len(stations.rounds) > 60


def test_the_check_finds_a_leader_that_hears_only_its_voters(monkeypatch):
    def present(election):
        return {peer: beat.standing for peer, beat in election.linked.items()}

    monkeypatch.setattr(Election, "present", property(present))
    monkeypatch.setattr(Election, "absent", property(lambda _: []))
    stations, gateway = outage(14)
    gateway.reach, holdings = {"a"}, Holdings(stations)
    stations.cuts = {("a", "b"), ("b", "a")}
    stations.run(2 * REACHED_S, holdings, gateway)
    gateway.reach = {"b"}
    with pytest.raises(BrokenPromise, match="holds it exact"):
        stations.run(5, holdings, gateway)
