"""Verdicts that wait at one station are saved, or else kept apart: never thrown away."""

import logging

import pytest
from msgspec import structs

from harness.known import known_issue
from harness.log.outages import Gateway, simulate
from harness.log.stations import START_TIME, BrokenPromise, Stations
from harness.log.workload import exact
from oddspan.cli import store as commands
from oddspan.log.calendar import Calendar, Sighting
from oddspan.log.decision import Decision, refused
from oddspan.log.election import Election
from oddspan.log.node import ReplicaNode
from oddspan.log.patience import GRACE_S, LEAST_WAIT_S
from tests.log.test_pair import idle, settles, statuses
from tests.log.test_store import real_stations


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


def kept(stations, name):
    return [Decision.decode(body).round for body in stations.machines[name].replica_node.reader.kept_apart()]


@pytest.mark.parametrize("holder", "ac")
@pytest.mark.parametrize("later_s", [0.7, 10, LEAST_WAIT_S - 2])
def test_an_outage_s_verdicts_are_saved_though_the_gateway_is_back_before_their_holder(holder, later_s):
    stations, gateway = outage(14, holder)
    stations.run(later_s, gateway)
    stations.heal()
    assert all_saved(stations, gateway)


def test_a_single_verdict_is_awaited_too():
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
    outage_s, wait_s, caplog, monkeypatch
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
    with caplog.at_level(logging.ERROR):
        assert settles(stations, gateway)
    assert kept(stations, "a") == [number for number in held if statuses(stations)[number] == "refused"]
    stations.run(3, gateway)
    assert stations.status("a").late == len(kept(stations, "a")) >= outage_s - 1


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


def judge(stations, name, number, began_s, decision=None):
    sighting = Sighting(number, round(1000 * (START_TIME.timestamp() + began_s)))
    stations.machines[name].replica_node.sighted = sighting, sighting
    stations.decide(name, decision or exact(number))
    stations.run(0.5)


@pytest.mark.parametrize("saved_meanwhile", [True, False])
def test_readings_stay_in_order_if_a_restarted_gateway_was_given_numbers_that_were_taken(saved_meanwhile):
    stations = idle()
    judge(stations, "a", 0, 0)
    for name in "a" if saved_meanwhile else "abc":
        stations.isolate(name)
    stations.run(4)
    for number in range(1, 9):
        judge(stations, "a", number, 30 * number)
    for number in range(1, 4):
        judge(stations, "b", number, 600 + 30 * number)
    stations.heal()
    assert settles(stations)
    if saved_meanwhile:
        assert (times_s(stations), kept(stations, "a")) == ([0, 630, 660, 690], list(range(1, 9)))
        assert stations.duty(stations.leader()).next_round == 4
    else:
        assert (times_s(stations), kept(stations, "b")) == ([30 * number for number in range(9)], [1, 2, 3])


def two_backlogs(holder, other, earlier):
    """Nothing is saved while one station decides these, and the other later judges rounds 1 to 3."""
    stations = idle()
    judge(stations, "a", 0, 0)
    for name in "abc":
        stations.isolate(name)
    stations.run(4)
    for decision in earlier:
        judge(stations, holder, decision.round, 30 * decision.round, decision)
    for number in range(1, 4):
        judge(stations, other, number, 600 + 30 * number)
    stations.heal()
    assert settles(stations)
    return stations


@pytest.mark.parametrize(("holder", "other"), ["ab", "ca"])
@pytest.mark.parametrize("first", [[exact(1, covered=5)], [refused(1, "unheard")], []])
def test_one_better_record_of_later_readings_makes_no_backlog_late(holder, other, first):
    stations = two_backlogs(holder, other, [*first, *map(exact, range(2, 9))])
    assert (times_s(stations), kept(stations, other)) == ([30 * number for number in range(9)], [1, 2, 3])
    assert (statuses(stations)[2:], kept(stations, holder)) == (["complete"] * 7, [])


def test_nor_do_earlier_refusals_and_one_verdict_make_three_late():
    stations = two_backlogs("a", "b", [refused(1, "unheard"), refused(2, "unheard"), exact(3)])
    assert (times_s(stations), kept(stations, "a")) == ([0, 630, 660, 690], [3])


@pytest.mark.parametrize(("last", "rounds"), [(23, 4), (24, 4), (25, 4), (40, 41)])
def test_the_log_skips_to_an_absent_station_s_numbers_only_for_a_time_that_the_pair_lacks(last, rounds):
    """Its round 23 is of the same moment as the pair's round 3."""
    stations = idle()
    judge(stations, "a", 0, 0)
    stations.isolate("a")
    stations.run(4)
    for number in range(1, last + 1):
        judge(stations, "a", number, 30 * number)
    for number in range(1, 4):
        judge(stations, "b", number, 600 + 30 * number)
    stations.heal()
    horizons = set()
    stations.run(
        5, lambda: horizons.update(duty.next_round for name in "bc" if (duty := stations.duty(name)))
    )
    assert settles(stations)
    assert len(stations.rounds) == max(horizons) == rounds
    assert kept(stations, "a") == list(range(1, last + 1 if rounds == 4 else 23))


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


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize(("holder", "other", "third"), ["abc", "cab"])
@pytest.mark.parametrize("last", [29, 34])
def test_no_pending_round_follows_later_readings_that_were_pending_too(restarted, holder, other, third, last):
    stations = idle()
    judge(stations, holder, 0, 0)
    stations.isolate(holder)
    stations.run(4)
    for number in range(1, last + 1):
        judge(stations, holder, number, 30 * number)
    for number in range(1, 11):
        judge(stations, other, number, 600 + 30 * number)
        if number == 2:
            stations.kill(third)
    if restarted:  # It has copied the saved rounds, but has not yet seen the other's pending ones saved.
        stations.machines[other].disk.full = True
        stations.cuts = set()
        assert stations.run_until(lambda: kept(stations, holder), 5)
        stations.kill(holder)
    stations.heal()
    assert settles(stations)
    assert times_s(stations) == sorted(times_s(stations))
    assert times_s(stations)[:11] == [0, *range(630, 901, 30)]
    assert (len(stations.rounds), times_s(stations)[-1]) == ((11, 900) if last == 29 else (35, 1020))


def test_nor_does_one_whose_station_only_refused_the_saved_numbers():
    stations = idle()
    judge(stations, "a", 0, 0)
    stations.isolate("a")
    stations.run(4)
    for number in range(1, 20):
        stations.decide("a", refused(number, "unheard"))
    for number in range(20, 24):
        judge(stations, "a", number, 30 * number)
    for number in range(1, 4):
        judge(stations, "b", number, 600 + 30 * number)
    stations.heal()
    assert settles(stations)
    assert (times_s(stations), kept(stations, "a")) == ([0, 630, 660, 690], [20, 21, 22, 23])


@pytest.mark.parametrize(("holder", "other", "third"), ["abc", "cab"])
@pytest.mark.parametrize(("last", "saved"), [(23, 10), (29, 2), (34, 2)])
def test_with_hosts_such_verdicts_are_saved_with_the_time_before(holder, other, third, last, saved):
    stations = with_calendars(lambda _: Calendar(replayed=True))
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
    assert (statuses(stations), kept(stations, holder)) == (["complete"] * (last + 1), [])
    assert times_s(stations) == [0, *range(630, 901, 30), *(max(30 * n, 900) for n in range(11, last + 1))]


def test_they_get_that_time_though_their_holder_has_none_of_the_saved_rounds():
    stations = with_calendars(lambda _: Calendar(replayed=True))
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


def test_they_keep_that_time_though_their_holder_restarts_before_they_are_saved():
    stations = with_calendars(lambda _: Calendar(replayed=True))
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
        return Calendar(30_000, lambda number, _: first_ms + 30_000 * number if dated else None)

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
    assert (statuses(stations), kept(stations, lone)) == (["complete"] * 9, [])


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
    assert (statuses(stations), kept(stations, "c")) == (["complete"] * 6, [])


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


def test_a_leader_does_not_refuse_them_while_their_station_is_behind():
    stations = set_back_at_c([1030, 1060])
    stations.machines["c"].disk.full = True
    stations.cuts = set()
    stations.run(1)
    stations.decide("a", refused(3, "unheard"))
    stations.run(5)
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete"] * 9


@pytest.mark.parametrize("pair_s", [[300, 330], [1030, 300]])
def test_they_stay_late_if_the_pair_has_judged_after_them(pair_s):
    stations = set_back_at_c(pair_s)
    stations.heal()
    assert settles(stations)
    assert (times_s(stations), kept(stations, "c")) == ([1000, *pair_s], list(range(1, 9)))


def test_numbers_that_are_ahead_of_their_time_are_not_taken_for_clocks_that_were_set_back():
    """Station c follows a gateway whose clock went on through an earlier standstill."""
    stations = idle()
    judge(stations, "a", 0, 0)
    stations.isolate("c")
    stations.run(4)
    for number in range(1, 7):
        judge(stations, "a", number, 30 * number)
        judge(stations, "c", 20 + number, 30 * number)
    stations.heal()
    assert settles(stations)
    assert (times_s(stations), kept(stations, "c")) == ([*range(0, 181, 30)], [*range(21, 27)])


@pytest.mark.parametrize("restart_at", [2, 5])
def test_they_are_saved_though_their_station_restarts_once_its_clocks_have_passed_its_own_log(restart_at):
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


@known_issue("the same disks result if the station judged first, on clocks that were wrong for a while")
def test_they_are_saved_though_there_was_a_standstill_among_the_missed_rounds():
    stations = set_back_at_c([1300, 1330])
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete"] * 9


def judged_without_a_revision():
    """The pair has saved round 0 under revision 1, of which neither c nor its gateway has heard."""
    stations = idle()
    stations.isolate("c")
    stations.run(4)
    stations.decide("a", structs.replace(exact(0), revision=1))
    stations.run(1)
    stations.decide("c", exact(1))
    stations.heal()
    assert settles(stations)
    return stations


def test_a_verdict_under_a_revision_that_the_log_has_left_is_kept_apart():
    stations = judged_without_a_revision()
    assert ([each.revision for each in stations.decisions()], kept(stations, "c")) == ([1, 1], [1])


@known_issue("revisions never go back, and the readings cannot be judged again")
def test_it_is_saved_as_nothing_worse():
    assert statuses(judged_without_a_revision()) == ["complete"] * 2


def test_a_station_that_returns_ahead_campaigns_without_ordering_its_old_numbers():
    stations = idle()
    judge(stations, "a", 0, 0)
    stations.isolate("a")
    stations.run(4)
    for number in range(1, 24):
        judge(stations, "a", number, 30 * number)
    for number in range(1, 4):
        judge(stations, "b", number, 600 + 30 * number)
    stations.kill("b")
    stations.run(3)
    stations.heal()
    duties = set()
    stations.run(5, lambda: duties.add(stations.duty("a")))
    assert {duty.next_round for duty in duties if duty and duty.term >= 3} == {4}


def test_what_a_desk_decides_before_it_learns_that_its_numbers_were_given_up_is_late_too():
    stations = idle()
    node = stations.machines["a"].replica_node
    node.heeded = 0
    judge(stations, "a", 0, 0)
    stations.isolate("a")
    stations.run(4)
    for number in range(1, 9):
        judge(stations, "a", number, 30 * number)
    judge(stations, "b", 1, 270)
    stations.heal()
    assert settles(stations)
    judge(stations, "a", 9, 270)
    assert settles(stations)
    assert (len(stations.rounds), kept(stations, "a")) == (2, list(range(1, 10)))
    assert (node.status.recounts, node.status.given_up) == (1, 8)
    node.heeded = 1
    judge(stations, "a", 2, 300)
    assert settles(stations)
    assert stations.decisions()[2].time_ms / 1000 - START_TIME.timestamp() == 300


def test_a_verdict_on_a_saved_round_is_kept_if_it_is_better_and_verify_lists_it(tmp_path, capsys):
    stations, _ = real_stations(tmp_path)
    assert settles(stations)
    number = len(stations.rounds)
    stations.decide("a", refused(number, "unheard"))
    assert stations.run_until(lambda: len(stations.rounds) > number and stations.settled(), 5)
    stations.decide("a", exact(statuses(stations).index("complete"), decided_slot=77))
    stations.decide("a", exact(number))
    stations.run(1)
    assert kept(stations, "a") == [number]
    stations.kill(*"abc")
    commands.verify(tmp_path / "a")
    assert "Late verdicts among the notes: 1." in capsys.readouterr().out


@pytest.mark.parametrize("seed", range(30))
def test_random_faults_throw_no_verdict_away(seed):
    stations, _ = simulate(seed)
    assert len(stations.rounds) > 60


def test_the_check_finds_a_leader_that_hears_only_its_voters(monkeypatch):
    def present(election):
        return {peer: beat.standing for peer, beat in election.linked.items()}

    monkeypatch.setattr(Election, "present", property(present))
    monkeypatch.setattr(Election, "absent", property(lambda _: []))
    with pytest.raises(BrokenPromise, match="holds it exact"):
        for seed in range(60):
            simulate(seed)
