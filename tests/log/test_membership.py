"""Stations that are left out, taken in, added and removed, and copies; on fake disks and a fake network."""

import asyncio
import time
from dataclasses import replace

import pytest
from msgspec import structs

from harness.known import known_issue, symptom
from harness.log import replacements
from harness.log.disk import RealDisk
from harness.log.replacements import lose
from harness.log.stations import Machine, Stations, Weather, settles, statuses
from harness.log.stores import execute
from harness.log.workload import Rounds, exact
from oddspan.errors import LastingError, UserError
from oddspan.log.disks import Disks
from oddspan.log.membership import MEMBERSHIP, last_membership
from oddspan.log.messages import Fetch, Heartbeat
from oddspan.log.node import ReplicaNode
from oddspan.log.reader import StoreReader
from oddspan.log.record import Identity, LogHead
from oddspan.log.replica import Replica, ReplicaReport, Role, State
from oddspan.log.seating import LEAVE_OUT_S
from oddspan.log.tools import backup, promote
from oddspan.log.transfer import LEAST_CHUNK_BYTES, MOST_RETRY_S
from oddspan.log.trust import Trust
from oddspan.net.config import Cluster, Station
from oddspan.net.edits import LINGER_S, Contacts

cluster = replacements.cluster


def saving(names="abc", round_s=1.0, **options):
    stations = Stations(names=names, **options)
    stations.run(4, rounds := Rounds(stations, round_s))
    return stations, rounds


def left_out(name="c", **options):
    stations, rounds = saving(leave_out_s=5, **options)
    stations.kill(name)
    stations.run(9, rounds)
    assert stations.members.left_out == name
    return stations, rounds


def saves_again(stations, rounds, limit_s=5):
    goal = rounds.due + 1
    return stations.run_until(lambda: len(stations.rounds) >= goal, limit_s, rounds) is not None


def changes(stations):
    return sum(note.id.startswith(MEMBERSHIP) for note in stations.notes)


def reboot(stations, rounds, names, off_s=3):
    stations.kill(*names)
    stations.run(off_s, rounds)
    for name in names:
        stations.start(name)


def order(stations, at, gone):
    given = stations.machines[at].replica_node.go_on_without(gone)
    stations.step()
    return given.result(0)


@pytest.mark.parametrize("dead", "abc")
@pytest.mark.parametrize("restarted", [[0], [1], [0, 1]], ids=str)
def test_two_minutes_after_a_death_either_survivor_or_both_can_restart(dead, restarted):
    stations, rounds = saving(round_s=30.0, tick_s=0.1)
    stations.run(40, rounds)
    stations.kill(dead)
    stations.run(120, rounds)
    names = ["abc".replace(dead, "")[each] for each in restarted]
    reboot(stations, rounds, names, off_s=200)
    goal = rounds.due
    assert stations.run_until(lambda: len(stations.rounds) >= goal, 5, rounds) is not None
    stations.start(dead)
    assert settles(stations, rounds)
    assert (stations.members.voters, changes(stations)) == ({*"abc"}, 2)


def test_a_station_that_is_back_within_a_minute_is_never_left_out():
    stations, rounds = saving(tick_s=0.1)
    for name in "cc":
        reboot(stations, rounds, name, LEAVE_OUT_S - 2)
        assert settles(stations, rounds)
    assert not changes(stations)


@pytest.mark.parametrize("how", ["cut from the leader alone", "disk full", "the others paused"])
def test_a_station_that_can_still_answer_a_start_is_not_left_out(how):
    stations, rounds = saving(leave_out_s=5)
    stations.cuts = {("a", "c"), ("c", "a")} if how.startswith("cut") else set()
    stations.machines["c"].disk.full = how == "disk full"
    for name in "ab":
        stations.machines[name].paused = how == "the others paused"
    stations.run(20, rounds)
    stations.heal()
    assert settles(stations, rounds) and not changes(stations)


@pytest.mark.parametrize("second", "ab")
def test_a_station_that_was_left_out_can_stand_in_for_either_as_soon_as_it_serves(second):
    stations, rounds = left_out()
    stations.start("c")
    assert stations.run_until(lambda: stations.status("c").serving, 5, rounds) is not None
    stations.kill(second)
    assert saves_again(stations, rounds)


@pytest.mark.parametrize("disk", ["from before the note", "from after the note"])
def test_one_of_the_pair_catches_up_from_the_other_alone(disk):
    stations, rounds = saving(leave_out_s=5)
    images = {"from before the note": stations.machines["b"].disk.synced}
    stations.kill("c")
    stations.run(9, rounds)
    images["from after the note"] = stations.machines["b"].disk.synced
    stations.run(3, rounds)
    stations.restore("b", images[disk])
    stations.start("b")
    assert saves_again(stations, rounds, 6)


def test_one_of_the_pair_on_an_empty_disk_catches_up_once_it_has_heard_the_third_too():
    stations, rounds = left_out()
    stations.restore("b")
    stations.start("b")
    assert not saves_again(stations, rounds, 20)
    assert stations.status("b").awaiting == ("c",) and "replace-station" in stations.status("b").reason
    stations.start("c")
    assert saves_again(stations, rounds, 6)


def recalled(stations, rounds, gone, back):
    """One of the pair dies, and an operator lets the other go on with the station that was left out."""
    stations.kill(gone)
    stations.start(back)
    stations.run(5, rounds)
    order(stations, back, gone)
    stations.lost.add(gone)
    stations.run(10, rounds)
    stations.lost.remove(gone)
    assert stations.members.left_out == gone


@pytest.mark.parametrize("disk", ["empty", "a backup"])
def test_a_lost_disk_beside_the_station_that_was_called_gone_loses_nothing(disk):
    stations, rounds = left_out()
    image = stations.machines["a"].disk.synced
    recalled(stations, rounds, "b", "c")
    stations.kill("c")
    backup = replace(image, state=structs.replace(image.state, lost=True))
    stations.restore("a", backup if disk == "a backup" else None)
    stations.start("a"), stations.start("b")
    stations.run(20, rounds)
    assert not (stations.status("a").serving or stations.status("b").serving)
    stations.start("c")
    assert settles(stations, rounds)


def test_a_second_order_cannot_recall_a_station_that_has_lost_what_the_first_let_it_save():
    stations, rounds = left_out()
    recalled(stations, rounds, "b", "c")
    stations.kill("a")
    stations.restore("c")
    stations.start("b"), stations.start("c")
    stations.run(6, rounds)
    with pytest.raises(UserError, match="c has lost data too"):
        order(stations, "b", "a")


def test_a_disk_from_the_time_as_a_pair_waits_for_the_third_that_has_voted_since():
    stations, rounds = left_out()
    old = stations.machines["b"].disk.synced
    stations.start("c")
    assert settles(stations, rounds)
    stations.isolate("a")
    stations.run(4, rounds)
    stations.kill("c")
    stations.restore("b", old)
    stations.cuts = set()
    stations.start("b")
    assert not saves_again(stations, rounds, 20)
    assert stations.status("b").awaiting == ("c",)
    stations.start("c")
    assert settles(stations, rounds)


def test_the_station_that_was_left_out_makes_no_pair_until_an_operator_says_that_the_other_is_gone():
    stations, rounds = left_out()
    stations.kill("b")
    stations.start("c")
    assert not saves_again(stations, rounds, 20)
    assert stations.status("a").reason == "no pair: b is silent"
    assert order(stations, "c", "b").recalled == "c"
    stations.lost.add("b")
    assert saves_again(stations, rounds)
    assert stations.members.voters == {*"ac"}
    stations.start("b")
    assert settles(stations, rounds)


@pytest.mark.parametrize("at", "ab")
def test_after_a_power_cut_one_order_lets_two_go_on_at_once_and_through_the_next(at):
    stations, rounds = saving()
    stations.kill("c")
    reboot(stations, rounds, "ab", off_s=100)
    assert not saves_again(stations, rounds, 2 * LEAVE_OUT_S)
    order(stations, at, "c")
    assert saves_again(stations, rounds, 2)
    reboot(stations, rounds, "ab")
    assert saves_again(stations, rounds)


@pytest.mark.parametrize(
    ("fault", "gone", "cause"),
    [
        (lambda stations: None, "x", "no station 'x'"),
        (lambda stations: None, "a", "a is running"),
        (lambda stations: None, "b", "b is running"),
        (lambda stations: stations.kill("b"), "c", "b is silent"),
        (lambda stations: (stations.restore("b"), stations.start("b")), "c", "b has lost data too"),
    ],
)
def test_an_order_that_could_not_help_is_refused(fault, gone, cause):
    stations, rounds = saving()
    stations.kill("c")
    reboot(stations, rounds, "ab")
    fault(stations)
    stations.run(6, rounds)
    with pytest.raises(UserError, match=cause):
        order(stations, "a", gone)


def test_a_note_that_an_order_has_begun_is_saved_though_the_order_ends_with_a_power_cut():
    stations, rounds = left_out()
    stations.kill("b")
    stations.start("c")
    stations.run(5, rounds)
    order(stations, "a", "b")
    stations.lost.add("b")
    disk = stations.machines["a"].disk

    def is_proposed():
        return disk.synced.state.proposal and last_membership(disk.synced.state.proposal.records)

    assert stations.run_until(is_proposed, 5) is not None
    stations.kill(*"abc")
    stations.heal()
    assert settles(stations, rounds)


def test_an_order_does_not_vouch_for_a_later_start():
    stations, rounds = saving()
    stations.kill("c")
    reboot(stations, rounds, "ab")
    stations.run(2, rounds)
    stations.machines["b"].paused = True
    order(stations, "a", "c")
    reboot(stations, rounds, "b")
    assert not saves_again(stations, rounds, 10)


def test_the_rounds_that_a_left_out_station_judged_alone_are_saved_though_its_links_return_last():
    stations, rounds = left_out()
    stations.kill("a", "b")
    stations.start("c")
    stations.run(3, rounds)
    first = rounds.due
    stations.run(20, rounds)
    last = rounds.due
    stations.isolate("c")
    stations.start("a"), stations.start("b")
    stations.run(1, rounds)
    stations.heal()
    assert settles(stations, rounds)
    assert {*statuses(stations)[first:last]} == {"complete"}


def test_a_poll_of_the_pair_needs_no_answer_but_one_of_the_third_does():
    stations, rounds = saving(leave_out_s=5)
    stations.isolate("c")
    stations.run(9, rounds)
    stations.kill("b")
    polls = [stations.machines[name].replica_node.most_saved() for name in "ac"]
    stations.run(3)
    assert [poll.done() for poll in polls] == [True, False]


class Earlier(ReplicaNode):
    """Says no more than a release that knows of no membership."""

    def _beat(self, peer):
        beat = super()._beat(peer)
        return structs.replace(beat, listed=(), disks=structs.replace(beat.disks, upgraded=()))


def test_a_station_of_an_earlier_release_is_left_out_only_by_an_order_and_must_then_be_upgraded():
    def node(store, name, *given, **named):
        return (Earlier if name in earlier else ReplicaNode)(store, name, *given, **named)

    earlier = "c"
    stations, rounds = saving(leave_out_s=5, replica_node=node)
    stations.kill("c")
    stations.run(20, rounds)
    assert not changes(stations)
    reboot(stations, rounds, "b")
    stations.run(1, rounds)
    order(stations, "a", "c")
    assert saves_again(stations, rounds)
    stations.start("c")
    stations.run(10, rounds)
    assert (stations.members.left_out, stations.status("c").serving) == ("c", False)
    assert "must be upgraded" in stations.status("a").left_out_for
    earlier = ""
    reboot(stations, rounds, "c")
    assert settles(stations, rounds)


def test_a_station_whose_store_has_forgotten_the_membership_takes_it_from_the_others():
    stations, rounds = left_out()
    image = stations.machines["b"].disk.synced
    stations.restore("b", replace(image, state=structs.replace(image.state, members=None)))
    stations.start("b")
    assert saves_again(stations, rounds)


def test_no_membership_is_taken_from_a_station_with_another_past():
    stations, rounds = saving()
    other, _ = left_out("b")
    for number in range(len(other.notes) + 1):
        assert stations.run_until(stations.submit("a", str(number)).done, 5, rounds) is not None
    stations.restore("c", other.machines["c"].disk.synced)
    stations.start("c")
    stations.run(3, rounds)
    assert stations.status("a").members.voters == {*"abc"} and saves_again(stations, rounds)


@pytest.mark.parametrize(("first", "then"), [("ab", "abc"), ("ab", "cab"), ("abc", "ab"), ("abc", "abd")])
def test_stations_are_added_removed_and_exchanged_under_one_leader_and_no_round_is_missed(first, then):
    stations, rounds = saving(first)
    term = stations.status("a").term
    for name in {*first} - {*then}:
        stations.retire(name)
    stations.edit_files(then)
    stations.heal()
    stations.run(5, rounds)
    assert settles(stations, rounds)
    assert stations.members.voters == {*stations.members.stations} == {*then}
    assert (stations.status("a").term, {*statuses(stations)}) == (term, {"complete"})


def test_every_station_is_exchanged_in_turn_and_a_disk_from_the_beginning_catches_up():
    stations, rounds = saving()
    old = stations.machines["c"].disk.synced
    for gone, names in ("a", "bcd"), ("b", "cde"):
        stations.retire(gone)
        stations.edit_files(names)
        stations.heal()
        stations.run(8, rounds)
    stations.restore("c", old)
    stations.start("c")
    assert settles(stations, rounds) and stations.members.voters == {*"cde"}


def test_the_edit_of_one_file_changes_no_membership():
    stations, rounds = saving("ab")
    stations.edit_files("abc", at="a")
    stations.start("c")
    stations.run(10, rounds)
    assert not changes(stations) and stations.status("a").saving and not stations.status("c").serving


@pytest.mark.parametrize(
    ("listed", "at"), [("ab", "b"), ("ac", "c"), ("bc", "ac"), ("ade", "abc"), ("de", "abc")]
)
@pytest.mark.parametrize("restart", [False, True])
def test_a_file_that_the_log_does_not_follow_costs_no_spare(listed, at, restart):
    stations, rounds = saving()
    stations.edit_files(listed, at=at)
    stations.run(5, rounds)
    reboot(stations, rounds, at * restart)
    assert saves_again(stations, rounds)
    stations.kill("a")
    assert saves_again(stations, rounds) and not changes(stations)


@pytest.mark.parametrize("at", ["bc", "abc"])
def test_a_leader_that_two_files_have_ceased_to_list_is_removed_and_learns_of_it(at):
    stations, rounds = saving()
    assert stations.leader() == "a"
    stations.edit_files("bc", at=at)
    stations.run(10, rounds)
    assert stations.members.stations == ("b", "c") and {*statuses(stations)} == {"complete"}
    assert stations.duty("a") is None and "no member" in stations.status("a").reason


def test_a_leader_that_the_files_make_a_copy_is_one_only_once_the_log_has_dropped_it():
    stations, rounds = saving()
    stations.edit_files("bc", copies="a", at="a")
    stations.run(5, rounds)
    assert not stations.status("a").is_copy
    stations.edit_files("bc", copies="a")
    stations.run(10, rounds)
    assert settles(stations, rounds) and stations.status("a").is_copy and not stations.duty("a")


def test_a_station_that_is_added_but_never_starts_is_not_needed():
    stations, rounds = saving("ab")
    stations.edit_files("abc")
    stations.run(3, rounds)
    reboot(stations, rounds, "ab")
    assert saves_again(stations, rounds) and stations.members.left_out == "c"


def with_copy(names="abc"):
    stations, rounds = saving(names)
    stations.edit_files(names, copies="x")
    stations.start("x")
    stations.run(4, rounds)
    assert settles(stations, rounds)
    return stations, rounds


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_empty_stations_that_have_heard_one_beat_of_a_copy_do_not_begin_the_log_again(names):
    stations, rounds = with_copy(names)
    beats = {name: stations.machines["x"].replica_node._beat(name) for name in names}
    stations.machines["x"].paused = True
    for name in names:
        stations.restore(name)
    stations.run(1)
    for name in names:
        stations.start(name)
        stations.machines[name].replica_node.receive("x", beats[name])
    stations.run(10, rounds)
    assert all("have lost data" in stations.status(name).reason for name in names)


def test_a_copy_never_votes_and_never_conducts():
    stations, rounds = with_copy("ab")
    stations.kill("b")
    assert not saves_again(stations, rounds, 10)
    stations.kill("a")
    stations.run(5, rounds)
    assert (stations.duty("x"), stations.status("x").reason) == (None, "no pair: a is silent; b is silent")
    assert not changes(stations)


@pytest.mark.parametrize("trouble", ["dead", "paused", "full", "slow"])
def test_no_trouble_of_a_copy_delays_a_save_a_failover_or_a_start(trouble):
    def timed(stations, rounds):
        stations.weather = Weather(delay_s=0)
        stations.run(10.25 - stations.now_s % 1, rounds)
        times = []
        for fault in lambda: None, lambda: stations.kill("a"), lambda: stations.start("a"):
            fault()
            times.append(stations.run_until(stations.submit("b", str(len(times))).done, 5, rounds))
        times.append(stations.run_until(lambda: stations.status("a").serving, 5, rounds))
        return times

    stations, rounds = with_copy()
    copy = stations.machines["x"]
    copy.paused, copy.disk.full, copy.sync_s = trouble == "paused", trouble == "full", 5 * (trouble == "slow")
    stations.kill(*["x"] * (trouble == "dead"))
    assert timed(stations, rounds) == pytest.approx(timed(*saving()), abs=0.21)


def test_an_action_at_a_copy_is_saved_by_the_pair():
    stations, rounds = with_copy()
    assert stations.run_until(stations.submit("x", "id").done, 2, rounds) is not None


@pytest.mark.parametrize("how", ["waits for the third", "disk full", "starts on a full disk"])
def test_a_station_that_does_not_serve_may_show_what_it_has_saved_as_stale(how):
    stations, rounds = saving()
    stations.machines["a"].disk.full = "full" in how
    if how != "disk full":
        stations.kill("c")
        reboot(stations, rounds, "a")
    stations.run(5, rounds)
    assert (stations.status("a").serving, stations.status("a").stale) == (False, True)
    stations.heal()
    assert settles(stations, rounds) and not stations.status("a").stale


@pytest.mark.parametrize("full", [False, True])
@pytest.mark.parametrize("disk", ["backup", "another log", "other rounds"])
def test_a_station_that_may_hold_other_rounds_shows_none(disk, full):
    stations, rounds = saving()
    other = Stations()
    other.run(1)
    other.decide("a", exact(0, covered=3))
    other.run(1)
    image = (other if disk == "other rounds" else stations).machines["c"].disk.synced
    if disk == "backup":
        image = replace(image, state=structs.replace(image.state, lost=True))
    elif disk == "another log":
        image = replace(image, identity=structs.replace(image.identity, log="other"))
    stations.kill("b")
    stations.restore("c", image)
    stations.machines["c"].disk.full = full and disk != "other rounds"
    stations.start("c")
    assert stations.run_until(lambda: stations.status("c").stale, 10, rounds) is None


def test_an_order_ends_when_the_station_that_was_gone_is_heard_again():
    stations, rounds = saving()
    stations.kill("c")
    reboot(stations, rounds, "ab")
    stations.run(2, rounds)
    stations.machines["a"].paused = True
    order(stations, "b", "c")
    reboot(stations, rounds, "a")
    stations.start("c")
    assert settles(stations, rounds)
    stations.kill("a")
    assert saves_again(stations, rounds)


def test_a_copy_asks_for_little_at_first_and_ever_more_seldom_while_no_chunk_comes():
    stations, rounds = saving()
    stations.edit_files("abc", copies="x")
    stations.start("x")
    node, asked = stations.machines["x"].replica_node, []
    for name in "abc":
        receive = stations.machines[name].replica_node.receive

        def keep_fetches(peer, message, receive=receive):
            asked.append(message) if peer == "x" and isinstance(message, Fetch) else receive(peer, message)

        stations.machines[name].replica_node.receive = keep_fetches
    stations.run(20, rounds)
    assert 2 < len(asked) < 6 and {each.most_bytes for each in asked} == {LEAST_CHUNK_BYTES}
    for name in "abc":
        del stations.machines[name].replica_node.receive
    assert stations.run_until(lambda: node.status.serving, MOST_RETRY_S, rounds) is not None


@pytest.mark.parametrize("copy", ["off", "paused"])
def test_a_copy_that_holds_rounds_whose_loss_was_accepted_changes_nothing(cluster, tmp_path, copy):
    stations, rounds = cluster("ab")
    backup(tmp_path / "a", tmp_path / "backup")
    kept = len(stations.rounds), len(stations.notes)
    stations.edit_files("ab", copies="x")
    stations.start("x")
    stations.run(10, rounds)
    stations.machines["x"].paused = True
    stations.kill(*"x" * (copy == "off"))
    lose(stations, tmp_path, "a", "b")
    stations.run(1)
    del stations.rounds[kept[0] :], stations.notes[kept[1] :]
    (tmp_path / "backup").rename(tmp_path / "a")
    promote(tmp_path / "a", "a", "ab", lambda rounds, former: None)
    stations.start("a"), stations.start("b")
    stations.run(5)
    stations.heal()
    stations.run(5)
    assert stations.duty(stations.leader()).next_round == len(stations.rounds) < rounds.due - 50
    status = stations.status("x")
    assert not (status.serving or status.stale) and "loss was accepted" in status.reason
    stations.kill(*"abx")
    stations.start("x")
    assert stations.run_until(lambda: stations.status("x").stale, 10) is None


def begun_anew_beside_a_copy():
    stations, _ = with_copy()
    stations.kill("x")
    for name in "abc":
        stations.restore(name)
    stations.machines["a"].disk.initialise(structs.replace(stations.identity, log="new"))
    stations.rounds, stations.notes = [], []
    stations.run(1)
    return stations


def test_a_station_that_starts_before_the_new_log_s_first_does_not_keep_an_old_copy_s_log():
    stations = begun_anew_beside_a_copy()
    stations.start("x"), stations.start("b")
    stations.run(5)
    stations.heal()
    stations.run(10)
    assert stations.status("b").identity.log == "new"


def test_empty_stations_take_a_copy_s_log_once_their_files_have_dropped_a_dead_station():
    stations, _ = with_copy()
    stations.retire("c")
    for name in "ab":
        stations.restore(name), stations.start(name)
    stations.run(5)
    assert not stations.status("a").identity
    stations.edit_files("ab", "x")
    assert (
        stations.run_until(lambda: stations.status("a").rounds == stations.status("x").rounds, 5) is not None
    )


@pytest.mark.parametrize("order", ["acx", "axc", "xca", "cax"])
def test_an_empty_station_takes_a_station_s_past_and_not_that_of_a_copy_from_an_earlier_restore(order):
    identity = Identity("log", 0, "site", (*"abc",))
    held = ReplicaReport(State(6, LogHead.origin(identity)), Role.RECOVERING, 1, None)
    beats = {name: Heartbeat(identity, held, disks=Disks().replacing(*"abc", kept=0)) for name in "ax"}
    beats["c"] = Heartbeat(None, ReplicaReport(State(lost=True), Role.RECOVERING, 1, None))
    trust = Trust(Replica("b", identity.stations, State(lost=True), 1), None, Disks(), 0)
    for name in *order, "x", "a":
        trust.admits(name, beats[name], None, 1)
    assert trust.disks.lineage == beats["a"].disks.lineage and "must be emptied" in trust.strangers["x"]


def test_a_copy_of_an_earlier_log_does_not_stop_an_empty_station_from_taking_the_new_one():
    stations = begun_anew_beside_a_copy()
    stations.heal()
    assert stations.run_until(lambda: all(stations.status(name).saving for name in "abc"), 10) is not None
    assert stations.status("b").identity.log == "new" and not stations.status("x").serving


def test_a_backup_from_before_a_promotion_to_new_names_restores_one_of_them(cluster, tmp_path):
    stations, rounds = cluster("ab")
    for name in "de":
        backup(tmp_path / "a", tmp_path / name)
        stations.machines[name] = Machine(RealDisk(tmp_path / name))
    stations.retire("a"), stations.retire("b")
    stations.edit_files("de")
    promote(tmp_path / "d", "d", "de", lambda rounds, former: None)
    forget_all_but(stations, tmp_path / "d")
    assert replacements.goes_on(stations, rounds)


def test_the_disk_of_a_station_that_the_promoted_backup_never_knew_is_shut_out_too(cluster, tmp_path):
    stations, rounds = cluster("ab")
    backup(tmp_path / "a", tmp_path / "e")
    stations.machines |= {"d": Machine(RealDisk(tmp_path / "d"))}
    stations.edit_files("abd")
    assert replacements.goes_on(stations, rounds)
    stations.retire("a"), stations.retire("b"), stations.kill("d")
    stations.machines |= {"e": Machine(RealDisk(tmp_path / "e"))}
    stations.edit_files("efd")
    promote(tmp_path / "e", "e", "ef", lambda rounds, former: None)
    forget_all_but(stations, tmp_path / "e")
    stations.lost.add("f")
    stations.start("e"), stations.start("f")
    stations.run(10, rounds)
    stations.start("d")
    stations.run(5, rounds)
    assert stations.run_until(stations.submit("e", "action").done, 5, rounds) is not None
    assert "loss was accepted, so it must be emptied" in stations.status("d").reason


def test_a_former_station_that_saved_beyond_the_promoted_backup_is_told_that_it_was_replaced(
    cluster, tmp_path
):
    stations, rounds = cluster("ab")
    backup(tmp_path / "a", tmp_path / "e")
    assert replacements.goes_on(stations, rounds)
    stations.kill("a"), stations.retire("b")
    stations.machines |= {"e": Machine(RealDisk(tmp_path / "e"))}
    stations.edit_files("efa")
    promote(tmp_path / "e", "e", "ef", lambda rounds, former: None)
    forget_all_but(stations, tmp_path / "e")
    stations.lost.add("f")
    stations.start("e"), stations.start("f")
    stations.run(10, rounds)
    with pytest.raises(LastingError, match="replace-station"):
        stations.start("a")
        stations.run(5, rounds)


def test_a_note_that_is_given_up_while_a_pair_saves_on_costs_no_copy_its_log(cluster, tmp_path):
    stations, _ = cluster("abc")
    lose(stations, tmp_path, "c")
    for name in "ab":
        execute(tmp_path / name, "DELETE FROM notes WHERE number = 3")
    assert replacements.replace(stations, tmp_path, "c", accept_loss=True)
    later = State(saved=LogHead(len(stations.rounds) + 1, notes=len(stations.notes)))
    disks = StoreReader(tmp_path / "c").disks()
    assert disks.last_loss and not disks.gave_up(Disks(), later, votes=False)


def test_a_round_that_was_given_up_is_taken_back_from_a_copy_that_was_away(cluster, tmp_path):
    stations, rounds = cluster("ab")
    stations.edit_files("ab", copies="x")
    assert replacements.goes_on(stations, rounds)
    stations.kill("x")
    lose(stations, tmp_path, "b")
    execute(tmp_path / "a", "DELETE FROM rounds WHERE number = 5")
    assert replacements.replace(stations, tmp_path, "b", accept_loss=True)
    true, stations.rounds[5] = stations.rounds[5], StoreReader(tmp_path / "b").rounds(5, 1)[0]
    stations.start("b")
    stations.run(5, rounds)
    stations.rounds[5] = true
    assert replacements.goes_on(stations, rounds)
    assert [StoreReader(tmp_path / name).rounds(5, 1) for name in "ab"] == [[true]] * 2


def forget_all_but(stations, folder):
    """The check of every step knows no loss, so it begins again with this log."""
    stations.rounds, stations.notes = StoreReader(folder).rounds(0, 9999), StoreReader(folder).notes(0, 9999)
    stations.members = last_membership(stations.notes)


def test_a_replacement_beside_a_silent_third_says_that_rounds_may_be_lost_and_then_goes_on(cluster, tmp_path):
    stations, rounds = cluster("abc", leave_out_s=5)
    stations.kill("c")
    stations.run(9, rounds)
    lose(stations, tmp_path, "b")
    stations.run(3)
    served = stations.rounds
    with pytest.raises(UserError, match=r"c may hold later rounds.*--accept-loss"):
        replacements.replace(stations, tmp_path, "b")
    assert replacements.replace(stations, tmp_path, "b", accept_loss=True)
    forget_all_but(stations, tmp_path / "b")
    assert stations.rounds[: len(served)] == served
    stations.start("b")
    assert stations.run_until(stations.submit("b", "action").done, 10, rounds) is not None
    lose(stations, tmp_path, "c")
    assert replacements.goes_on(stations, rounds) and stations.members.voters == {*"abc"}


@pytest.mark.parametrize("first", "abd")
def test_a_backup_from_before_an_exchange_goes_on_with_the_present_stations(cluster, tmp_path, first):
    stations, rounds = cluster("abc")
    backup(tmp_path / "a", tmp_path / "backup")
    stations.retire("c")
    stations.machines["d"] = Machine(RealDisk(tmp_path / "d"))
    stations.edit_files("abd")
    assert replacements.goes_on(stations, rounds)
    lose(stations, tmp_path, *"abd")
    (tmp_path / "backup").rename(tmp_path / "a")
    stations.heal()
    stations.run(5)
    assert "a and b have lost data" in stations.status("a").reason
    stations.kill(first)
    assert replacements.replace(stations, tmp_path, first, accept_loss=True)
    forget_all_but(stations, tmp_path / first)
    assert replacements.goes_on(stations, rounds) and stations.members.voters == {*"abd"}


def test_a_copy_that_was_off_while_every_station_was_exchanged_catches_up():
    stations, rounds = with_copy("ab")
    stations.kill("x")
    for gone, names in ("", "abc"), ("a", "bcd"), ("b", "cd"):
        if gone:
            stations.retire(gone)
        stations.edit_files(names, copies="x")
        stations.start(names[-1])
        stations.run(8, rounds)
    stations.start("x")
    assert settles(stations, rounds)


@known_issue("a station that is left out makes no pair without an operator's word")
def test_two_stations_save_on_though_one_of_them_was_cut_off_until_the_third_died():
    stations, rounds = saving(leave_out_s=5)
    stations.cuts = {(one, other) for name in "ab" for one, other in [(name, "c"), ("c", name)]}
    stations.run(9, rounds)
    assert saves_again(stations, rounds)
    stations.kill("b")
    stations.cuts = set()
    saves = saves_again(stations, rounds, 30)
    assert saves or stations.status("a").reason == "no pair: b is silent"
    with symptom():
        assert saves


def test_one_lost_disk_before_a_new_station_has_started_needs_no_operator():
    stations, rounds = saving(leave_out_s=5)
    stations.retire("c")
    stations.edit_files("abd")
    stations.run(20, rounds)
    assert {*stations.members.stations} == {*"abd"}
    stations.restore("a")
    stations.start("a"), stations.start("d")
    assert saves_again(stations, rounds, 60)


def test_a_new_station_is_not_taken_in_on_what_was_said_of_the_one_that_it_replaces():
    stations, rounds = with_copy()
    stations.kill("x")
    stations.run(3, rounds)
    stations.edit_files("abx", "c")
    stations.run(10, rounds)
    assert {*stations.members.stations} == {*"abx"} and stations.members.voters == {*"ab"}


def test_a_new_station_cannot_take_a_voters_place_before_it_has_voted():
    stations, rounds = with_copy()
    stations.retire("c"), stations.kill("x")
    stations.run(3, rounds)
    stations.edit_files("abx")
    assert stations.run_until(lambda: "x" in stations.members.stations, 20, rounds) is not None
    stations.run(1, rounds)
    stations.kill("b"), stations.start("x")
    stations.run(5)
    given = stations.machines["a"].replica_node.go_on_without("b")
    stations.run(1)
    assert "x is new, and has never voted" in str(given.exception(0))


@pytest.mark.parametrize("name", "ab")
def test_a_restart_amid_an_exchange_costs_nothing_while_the_station_that_goes_still_runs(name):
    stations, rounds = saving()
    stations.edit_files("abd")
    stations.start("d")
    reboot(stations, rounds, name)
    assert stations.run_until(lambda: stations.members.voters == {*"abd"}, 15, rounds) is not None
    stations.retire("c")
    assert saves_again(stations, rounds)


@known_issue("a station that restarts waits for every voter, and the exchange is not saved yet")
def test_the_two_that_stay_save_on_though_one_restarts_amid_an_exchange():
    stations, rounds = saving(leave_out_s=5)
    stations.retire("c")
    stations.edit_files("abd")
    stations.start("d")
    reboot(stations, rounds, "b")
    saves = saves_again(stations, rounds, 30)
    with symptom():
        assert saves


@known_issue("a promoted backup shows the former stations' log, so a host cannot tell the two apart")
def test_a_restarted_host_does_not_serve_former_stations_that_wake_after_a_promotion(cluster, tmp_path):
    """They would save its rounds in a fork of the log."""

    def listing(names):
        return Cluster("site", (*(Station(each, f"{each}:7400") for each in names),), gateways=1, file="file")

    stations, rounds = cluster("ab")
    logs = dict.fromkeys("ab", stations.status("a").identity.log)
    backup(tmp_path / "a", tmp_path / "d")
    stations.machines |= {name: Machine(RealDisk(tmp_path / name)) for name in "de"}
    stations.retire("a"), stations.retire("b")
    stations.edit_files("de")
    promote(tmp_path / "d", "d", "de", lambda rounds, former: None)
    forget_all_but(stations, tmp_path / "d")
    assert replacements.goes_on(stations, rounds)
    logs |= {name: stations.status(name).identity.log for name in "de"}

    asyncio.run(Contacts(listing("ab"), tmp_path / "host")._remember())
    contacts, started_s = Contacts(listing("de"), tmp_path / "host"), time.monotonic()
    for name, shown in logs.items():
        contacts.forsakes_former(name, shown)
    for later_s in 1, 10 * LINGER_S:
        contacts.take(listing("de"), logs, started_s + later_s)
    with symptom():
        assert contacts.cluster.station_names == [*"de"]
