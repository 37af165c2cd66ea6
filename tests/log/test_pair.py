"""Named faults, on whole stations with fake disks and a fake network."""

import random
from dataclasses import replace
from itertools import permutations

import msgspec
import pytest

from harness.log.disk import Image
from harness.log.stations import Stations, idle, settles, statuses
from harness.log.workload import SENSORS, Rounds, exact
from oddspan.errors import UserError
from oddspan.log.database import StoreError
from oddspan.log.decision import Decision, refused
from oddspan.log.late import is_late
from oddspan.log.messages import CHUNK_RECORDS, MESSAGE_BYTES, Chunk, Message
from oddspan.log.notes import Barred
from oddspan.log.numbering import NOBODY_DECIDED
from oddspan.log.record import MAX_NOTE_BYTES, Identity, LogHead
from oddspan.net.transport import SILENT_BEATS


def saving(names="abc", round_s=1.0):
    stations = Stations(names=names)
    rounds = Rounds(stations, round_s)
    stations.run(4, rounds)
    assert stations.leader() == "a"
    return stations, rounds


def saves_again(stations, rounds, limit_s):
    goal = rounds.due + 1
    return stations.run_until(lambda: len(stations.rounds) >= goal, limit_s, rounds) is not None


LOSSES = {
    "killed": lambda stations, name: stations.kill(name),
    "paused": lambda stations, name: setattr(stations.machines[name], "paused", True),
    "cut off": lambda stations, name: stations.isolate(name),
    "deaf": lambda stations, name: stations.cuts.update((other, name) for other in stations.names),
    "mute": lambda stations, name: stations.cuts.update((name, other) for other in stations.names),
    "disk full": lambda stations, name: setattr(stations.machines[name].disk, "full", True),
    "emptied": lambda stations, name: stations.restore(name),
}


@pytest.mark.parametrize("name", "abc")
@pytest.mark.parametrize("loss", LOSSES)
def test_saving_resumes_after_losing_any_one_station_and_it_rejoins(loss, name):
    stations, rounds = saving(round_s=2.0)
    LOSSES[loss](stations, name)
    assert saves_again(stations, rounds, 4)
    stations.run(6, rounds)
    leader, term = stations.leader(), stations.status(stations.leader()).term
    assert name not in stations.status(leader).pair
    stations.heal()
    assert settles(stations, rounds)
    assert stations.status(leader).term == term, "the station that came back unseated the leader"
    assert len(stations.rounds) - statuses(stations).count("complete") <= 1


@pytest.mark.parametrize("name", "abc")
@pytest.mark.parametrize("loss", LOSSES)
def test_a_station_that_fell_behind_learns_how_far_the_log_reaches_and_saves_no_note(loss, name):
    stations, rounds = saving()
    LOSSES[loss](stations, name)
    stations.run(8, rounds)
    stations.start(name)
    saved, bound = len(stations.rounds), stations.machines[name].replica_node.most_saved()
    assert stations.status(name).rounds < saved or loss == "mute"
    stations.run(0.5)
    stations.heal()
    assert stations.run_until(bound.done, 5) is not None
    assert settles(stations)
    assert saved <= bound.result() <= len(stations.rounds)
    assert all(map(is_late, stations.notes))


def test_a_beat_from_before_a_poll_does_not_answer_it():
    stations = idle()
    replica_node = stations.machines["a"].replica_node
    assert stations.run_until(replica_node.most_saved().done, 1) is not None
    LOSSES["mute"](stations, "a")
    assert stations.run_until(replica_node.most_saved().done, 5) is None


def test_a_round_that_only_a_lost_leader_knows_to_be_saved_counts_in_a_poll():
    stations = idle()
    stations.cuts.add(("a", "c"))
    stations.decide("a", exact(0))
    assert stations.run_until(lambda: stations.rounds, 5) is not None
    stations.isolate("a")
    stations.kill("a")
    assert stations.status("b").rounds == 0
    bound = stations.machines["c"].replica_node.most_saved()
    assert stations.run_until(bound.done, 1) is not None
    assert bound.result() == 1


def test_one_of_a_fixed_pair_needs_no_answer_to_a_poll():
    stations = idle("ab")
    stations.kill("b")
    bound = stations.machines["a"].replica_node.most_saved()
    stations.step()
    assert bound.result(0) == 0


def test_whatever_links_are_cut_one_leader_stays_and_saves_if_any_link_works_both_ways():
    directions = list(permutations("abc", 2))
    for mask in range(1, 64):
        stations, rounds = saving()
        stations.cuts = {pair for bit, pair in enumerate(directions) if mask >> bit & 1}
        stations.run(5, rounds)
        terms = [stations.status(name).term for name in "abc"]
        linked = any({(x, y), (y, x)}.isdisjoint(stations.cuts) for x, y in directions)
        assert saves_again(stations, rounds, 5) == linked, stations.cuts
        stations.run(3, rounds)
        assert [stations.status(name).term for name in "abc"] == terms, stations.cuts
        assert any(stations.status(name).saving for name in "abc") == linked, stations.cuts


def test_a_station_cut_from_the_leader_alone_follows_and_passes_notes_through_the_third():
    stations, rounds = saving()
    stations.cuts = {("a", "c"), ("c", "a")}
    stations.run(3, rounds)
    saved = stations.submit("c", "id")
    assert settles(stations, rounds)
    assert saved.done()
    assert (stations.status("c").leader, stations.duty("c")) == ("a", None)


def test_two_leaders_at_once_save_one_record_of_a_round():
    stations = idle()
    stations.machines["a"].paused = True
    stations.run(3)
    assert stations.status("a").leader == "a" and stations.leader() == "b"
    stations.decide("a", exact(0, decided_slot=1))
    stations.decide("b", exact(0, decided_slot=2))
    stations.heal()
    assert settles(stations)
    assert len(stations.rounds) == 1


def test_a_leader_that_reaches_fewer_gateways_gives_way_once():
    stations, rounds = saving()
    for name, gateways in zip("abc", (0, 3, 3), strict=True):
        stations.machines[name].replica_node.set_gateways(gateways)
    stations.run(4, rounds)
    term = stations.status("b").term
    stations.machines["a"].replica_node.set_gateways(3)
    stations.run(8, rounds)
    assert (stations.leader(), stations.status("b").term) == ("b", term)


def test_a_leader_that_is_cut_off_from_the_gateways_gives_way_within_five_seconds():
    stations, rounds = saving()
    for machine in stations.machines.values():
        machine.replica_node.set_gateways(3)
    stations.run(1, rounds)
    for name, gateways in zip("abc", (0, 3, 3), strict=True):
        stations.machines[name].replica_node.set_gateways(gateways)
    stations.run(5 - SILENT_BEATS, rounds)  # A cut connection counts for that many beats of a second.
    assert stations.leader() in ("b", "c")


@pytest.mark.parametrize(("dropped", "later_s"), [("a", 0.7), ("abc", 2.5)])
def test_a_leader_that_a_gateway_only_dials_again_does_not_give_way(dropped, later_s):
    stations, rounds = saving()
    term = stations.status("a").term
    for without, seconds in ("", 1), (dropped, 0.1), ("a", later_s), ("", 5):
        for name, machine in stations.machines.items():
            machine.replica_node.set_gateways(int(name not in without))
        stations.run(seconds, rounds)
    assert (stations.leader(), stations.status("a").term) == ("a", term)


def test_a_leader_that_is_unfit_gives_way_once_and_no_round_is_lost():
    stations, rounds = saving()
    stations.machines["a"].replica_node.set_fit(False)
    stations.run(4, rounds)
    term = stations.status("b").term
    stations.machines["a"].replica_node.set_fit(True)
    stations.run(8, rounds)
    assert (stations.leader(), stations.status("b").term) == ("b", term)
    assert set(statuses(stations)) == {"complete"}


@pytest.mark.parametrize("others", ["unfit too", "without gateways"])
def test_an_unfit_leader_stays_if_no_other_could_do_better(others):
    stations, rounds = saving()
    term = stations.status("a").term
    for name, machine in stations.machines.items():
        machine.replica_node.set_fit(name != "a" and others != "unfit too")
        machine.replica_node.set_gateways(int(name == "a" or others != "without gateways"))
    stations.run(10, rounds)
    assert (stations.leader(), stations.status("a").term) == ("a", term)


def test_disks_slower_than_the_timeout_still_save_under_one_leader():
    stations, rounds = saving(round_s=10.0)
    for machine in stations.machines.values():
        machine.sync_s = 2.0
    stations.run(60, rounds)
    term = stations.status("a").term
    assert saves_again(stations, rounds, 20)
    stations.run(40, rounds)
    assert stations.status("a").term == term


def test_all_lose_power_and_the_rounds_between_are_refused():
    stations, rounds = saving()
    stations.kill(*"abc")
    stations.run(5, rounds)
    stations.heal()
    assert saves_again(stations, rounds, 2)
    assert statuses(stations)[:9] == ["complete"] * 4 + ["refused"] * 5


def test_a_started_station_names_whom_it_awaits_and_detects_meanwhile():
    stations, rounds = saving()
    stations.kill(*"abc")
    stations.start("a")
    stations.start("b")
    stations.run(6, rounds)
    status = stations.status("a")
    assert (status.serving, status.saving, status.awaiting, status.pending) == (False, False, ("c",), 6)
    assert "c is silent" in status.reason
    assert stations.duty("b") is None
    stations.start("c")
    assert settles(stations, rounds)
    assert statuses(stations)[5:10] == ["complete"] * 5


@pytest.mark.parametrize("away", "ab")
def test_without_a_spare_the_survivor_keeps_rounds_pending_and_they_are_saved_in_order(away):
    stations, rounds = saving("ab")
    survivor = "ab".replace(away, "")
    stations.kill(away)
    rounds.round_s, stations.tick_s = 1.0, 0.25
    stations.run(300, rounds)
    status = stations.status(survivor)
    assert (status.serving, status.saving, status.rounds, status.awaiting) == (True, False, 4, (away,))
    assert status.pending >= 299
    stations.tick_s = 0.05
    stations.start(away)
    assert settles(stations, rounds)
    assert len(stations.rounds) > 300 and statuses(stations).count("refused") <= 1


def test_the_best_record_of_each_round_wins_and_gaps_are_refused():
    stations = idle()
    for name in "abc":
        stations.isolate(name)
    stations.run(4)
    incomplete = Decision(0, "incomplete", "late", 0, SENSORS, [], [], [])
    held = {
        "a": [refused(0, "no"), exact(1, 9), msgspec.structs.replace(incomplete, round=2)],
        "b": [incomplete, exact(1, 7), exact(4)],
        "c": [exact(1, 8), exact(2, 1)],
    }
    for name, decisions in held.items():
        for decision in decisions:
            stations.decide(name, decision)
    stations.step()
    stations.kill(*"abc")
    stations.heal()
    assert settles(stations)
    gap = refused(3, NOBODY_DECIDED)
    assert stations.decisions() == [incomplete, exact(1, 9), exact(2, 1), gap, exact(4)]


def test_after_a_time_without_a_leader_a_late_station_may_still_bring_exact_rounds():
    stations = idle()
    for name in "abc":
        stations.isolate(name)
    stations.run(5)
    stations.decide("a", refused(0, "no gateway"))
    stations.decide("c", exact(0))
    stations.cuts -= {("a", "b"), ("b", "a")}
    stations.run(2)
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete"]


def test_a_worse_decision_does_not_replace_a_pending_one():
    stations = idle("ab")
    stations.kill("b")
    stations.run(2)
    for decision in exact(0), refused(0, "again"):
        stations.decide("a", decision)
        stations.step()
    stations.heal()
    assert settles(stations)
    assert statuses(stations) == ["complete"]


def test_a_station_without_a_pair_conducts_under_a_lower_term_than_any_leader():
    stations, rounds = saving()
    stations.isolate("c")
    stations.run(3, rounds)
    assert stations.duty("b") is None
    assert stations.duty("c").term < stations.duty("a").term


def test_a_station_with_a_full_disk_says_so_and_still_lets_another_catch_up():
    stations, rounds = saving()
    stations.machines["c"].disk.full = True
    stations.run(2, rounds)
    stations.kill("b")
    stations.start("b")
    assert saves_again(stations, rounds, 3)
    assert not stations.status("c").serving
    assert "disk is full" in stations.status("c").reason


def test_with_all_disks_full_one_station_goes_on_judging_and_its_rounds_are_saved_afterwards():
    stations, rounds = saving()
    for machine in stations.machines.values():
        machine.disk.full = True
    stations.run(10, rounds)
    first = rounds.due
    stations.run(20, rounds)
    (conductor,) = (name for name in stations.names if stations.duty(name))
    held = [draft.round for draft in stations.machines[conductor].replica_node.pending(first, 100)]
    assert held == list(range(first, first + 20))
    stations.heal()
    assert settles(stations, rounds)
    assert {each.status for each in stations.decisions()[first : first + 20]} == {"complete"}


def test_a_station_that_starts_on_a_full_disk_lets_another_start_and_rejoins_by_itself():
    stations, rounds = saving()
    stations.kill("b", "c")
    stations.machines["c"].disk.full = True
    stations.start("c")
    stations.run(3, rounds)
    assert stations.status("a").reason == "no pair: b is silent; c cannot write to its disk"
    assert stations.status("c").reason == "it cannot write to its store: database or disk is full"
    stations.start("b")
    assert saves_again(stations, rounds, 3)
    assert (sorted(stations.status("a").pair), stations.status("c").serving) == (["a", "b"], False)
    stations.heal()
    assert settles(stations, rounds)


def test_a_full_disk_that_alone_holds_the_last_rounds_hands_them_over():
    stations, rounds = saving()
    old = stations.machines["a"].disk.synced
    stations.isolate("c")
    stations.run(5, rounds)
    stations.kill("b")
    stations.restore("a", old)
    stations.machines["b"].disk.full, stations.cuts = True, set()
    stations.start("a")
    stations.start("b")
    saved = len(stations.rounds)
    stations.run(10, rounds)
    assert len(stations.rounds) > saved and sorted(stations.status("a").pair) == ["a", "c"]
    stations.heal()
    assert settles(stations, rounds)


def test_a_store_that_cannot_even_be_read_is_named_and_is_no_answer(monkeypatch):
    def fail():
        raise StoreError("disk I/O error")

    stations, rounds = saving()
    stations.kill("b", "c")
    stations.machines["c"].disk.full = True
    stations.start("c")
    monkeypatch.setattr(stations.machines["c"].replica_node._store, "peek", fail)
    stations.start("b")
    stations.run(5, rounds)
    assert not stations.status("b").serving
    assert stations.status("b").reason.endswith(": c cannot use its store")
    stations.heal()
    assert settles(stations, rounds)


def test_an_old_disk_waits_while_the_only_other_holder_is_down():
    stations, rounds = saving()
    old = stations.machines["b"].disk.synced
    stations.isolate("c")
    stations.run(3, rounds)
    stations.kill("a")
    stations.restore("b", old)
    stations.cuts = set()
    stations.start("b")
    saved = len(stations.rounds)
    stations.run(10, rounds)
    assert (len(stations.rounds), stations.status("b").serving) == (saved, False)
    stations.start("a")
    assert settles(stations, rounds)


def test_two_empty_stations_wait_and_say_why():
    stations, rounds = saving()
    stations.restore("b")
    stations.restore("c")
    stations.heal()
    stations.run(2, rounds)
    assert not saves_again(stations, rounds, 5)
    assert "b and c have lost data" in stations.status("b").reason
    assert stations.status("a").awaiting == ("b", "c")


def test_a_station_that_starts_alone_on_a_backup_decides_rounds():
    stations, rounds = saving()
    image = stations.machines["c"].disk.synced
    for name in "ab":
        stations.kill(name)
    stations.restore("c", replace(image, state=msgspec.structs.replace(image.state, lost=True)))
    stations.run(1)  # No beat is still on its way.
    stations.start("c")
    assert stations.run_until(lambda: stations.duty("c"), 30, rounds) is not None
    assert stations.status("c").outdated


@pytest.mark.parametrize(("lost", "kept"), [(False, None), (True, None), (False, 1)])
def test_a_station_knows_whether_a_restore_may_have_lost_a_revision(lost, kept):
    stations, _ = saving()
    stations.kill(*"abc")
    image = stations.machines["c"].disk.synced
    state, disks = msgspec.structs.replace(image.state, lost=lost), image.disks.replacing("a", kept=kept)
    stations.restore("c", replace(image, state=state, disks=disks))
    stations.start("c")
    stations.run(1)
    assert (stations.status("c").lost, stations.status("c").last_loss != 0) == (lost, kept is not None)
    assert stations.status("c").earlier_losses == (() if kept is None else (0,))


def with_a_rejected_backup():
    stations, rounds = saving()
    image, replace_in = stations.machines["c"].disk.synced, msgspec.structs.replace
    stations.restore(
        "c",
        replace(
            image, identity=replace_in(image.identity, log="other"), state=replace_in(image.state, lost=True)
        ),
    )
    stations.start("c")
    return stations, rounds


def test_a_backup_that_the_others_reject_decides_nothing():
    stations, rounds = with_a_rejected_backup()
    assert stations.run_until(lambda: stations.duty("c"), 10, rounds) is None
    assert "initialised apart" in stations.status("c").reason


@pytest.mark.parametrize("full", [False, True])
def test_a_rejected_backup_decides_nothing_as_the_first_back_after_a_power_cut(full):
    stations, rounds = with_a_rejected_backup()
    stations.run_until(lambda: stations.duty("c"), 10, rounds)
    stations.kill(*"abc")
    stations.machines["c"].disk.full = full
    stations.start("c")
    assert stations.run_until(lambda: stations.duty("c"), 30, rounds) is None


def test_a_backup_decides_rounds_alone_again_once_a_station_has_accepted_it():
    stations, _ = saving()
    image, other = stations.machines["c"].disk.synced, stations.machines["a"].disk.synced
    stations.kill(*"abc")
    stations.run(1)
    stations.restore("a", replace(other, identity=msgspec.structs.replace(other.identity, log="other")))
    stations.restore("c", replace(image, state=msgspec.structs.replace(image.state, lost=True)))
    stations.start("a")
    stations.start("c")
    assert stations.run_until(lambda: stations.duty("c"), 5) is None
    stations.kill("a")
    stations.start("b")
    stations.run(2)
    stations.kill("b", "c")
    stations.start("c")
    assert stations.run_until(lambda: stations.duty("c"), 5) is not None


def test_empty_stations_never_make_a_log_of_their_own():
    stations = Stations()
    for name in "abc":
        stations.restore(name)
    stations.heal()
    stations.run(5, Rounds(stations))
    for status in map(stations.status, "abc"):
        assert (status.identity, status.serving, status.duty) == (None, False, None)
        assert "oddspan init" in status.reason


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_initialising_one_station_is_enough(names):
    stations = Stations(names=names)
    for name in names[:-1]:
        stations.restore(name)
    stations.heal()
    assert saves_again(stations, Rounds(stations), 2)
    assert stations.status("a").identity == stations.identity


def test_a_station_that_was_initialised_again_is_not_believed():
    stations, rounds = saving()
    stations.kill("a")
    stations.machines["a"].disk.initialise(msgspec.structs.replace(stations.identity, log="other"))
    stations.start("a")
    assert saves_again(stations, rounds, 4)
    assert not stations.status("a").serving
    assert "initialised apart" in stations.status("a").reason


@pytest.mark.parametrize(
    ("identity", "cause"),
    [
        (Identity("log", 0, "other", ("a", "b", "c")), "another site"),
        (Identity("log", 0, "site", ("x", "y")), "another cluster"),
    ],
)
def test_the_store_of_another_site_or_cluster_is_refused(identity, cause):
    stations = Stations()
    stations.machines["a"].disk.initialise(identity)
    with pytest.raises(UserError, match=cause):
        stations.step()


@pytest.mark.parametrize("more", [0, 3])
def test_a_station_with_another_history_is_refused_and_changes_nothing(more):
    stations, other = idle(), idle()
    other.decide("a", exact(0, 1))
    for number in range(1 + more):
        stations.decide("a", exact(number))
    assert settles(stations) and settles(other)
    stations.restore("c", other.machines["c"].disk.synced)
    stations.start("c")
    stations.run(3)
    assert not stations.status("c").serving
    assert "saved other rounds" in stations.status("c").reason


def test_an_empty_station_catches_up_in_chunks_while_the_others_save():
    stations, rounds = idle(), 2 * CHUNK_RECORDS + 10
    for number in range(rounds):
        stations.decide("a", exact(number))
        if number % 1000 == 0:
            stations.submit("a", str(number))
            stations.run(1)
    assert settles(stations)
    stations.restore("c")
    stations.start("c")
    seen = set()

    def watch():
        seen.add((stations.status("c").rounds + stations.status("c").notes, stations.status("c").serving))
        stations.decide("a", exact(len(stations.rounds)))

    assert stations.run_until(lambda: stations.status("c").serving, 5, watch)
    assert {(CHUNK_RECORDS, False), (2 * CHUNK_RECORDS, False)} <= seen
    assert len(stations.rounds) > rounds


def test_a_station_that_catches_up_asks_for_the_next_chunk_before_it_writes_the_last():
    stations, stored = idle(), {}
    for number in range(CHUNK_RECORDS + 10):
        stations.decide("a", exact(number))
    assert settles(stations)
    stations.restore("c")
    stations.start("c")
    node = stations.machines["c"].replica_node
    step = node.step

    def spied(now_s, early):
        def send(peer, fetch):
            stored[fetch.after.size] = node.reader.head()[1].saved.size
            early(peer, fetch)

        return step(now_s, send)

    node.step = spied
    assert stations.run_until(lambda: stations.status("c").serving, 5)
    assert stored[CHUNK_RECORDS] == 0


def test_large_rounds_go_in_bounded_messages():
    stations = idle("ab")
    stations.kill("a")
    stations.run(2)
    for number in range(12):
        stations.decide("b", refused(number, "x" * (MESSAGE_BYTES // 3)))
    stations.step()
    stations.start("a")
    largest = 0
    for _ in range(60):
        before = stations.sent_bytes
        stations.step()
        largest = max(largest, stations.sent_bytes - before)
    assert len(stations.rounds) == 12
    assert largest < 3 * MESSAGE_BYTES


def test_a_note_is_saved_once_from_any_station_and_knows_its_place():
    stations, rounds = saving()
    futures = [stations.submit(name, "same", b"body") for name in "abc"]
    stations.run(0.4, rounds)
    futures.append(stations.submit("c", "same", b"other"))
    assert settles(stations, rounds)
    assert all(future.done() for future in futures)
    assert [(note.id, note.body, note.rounds_before) for note in stations.notes] == [("same", b"body", 4)]


@pytest.mark.parametrize("name", "abc")
@pytest.mark.parametrize("cancelled", [False, True])
def test_a_note_that_waits_at_a_paused_station_is_not_saved_after_its_bar(name, cancelled):
    stations, rounds = saving()
    late = stations.submit(name, "action", bar="revocation")
    stations.submit(name, "other", bar="never saved")
    stations.cuts = set(permutations("abc", 2))
    stations.step()
    stations.cuts, stations.machines[name].paused = set(), True
    if cancelled:
        late.cancel()
    assert stations.run_until(stations.submit(stations.running()[0], "revocation").done, 10, rounds)
    stations.heal()
    stations.run(5, rounds)
    assert [note.id for note in stations.notes] == ["revocation", "other"]
    assert cancelled or isinstance(late.exception(0), Barred)


@pytest.mark.parametrize("seed", range(20))
def test_of_a_note_and_its_bar_that_race_the_note_comes_first_or_is_refused(seed):
    (stations, rounds), rng, futures = saving(), random.Random(seed), {}
    for note_id, bar in rng.sample([("action", "revocation"), ("revocation", None)], 2):
        futures[note_id] = stations.submit(rng.choice("abc"), note_id, bar=bar)
        for _ in range(rng.randrange(3)):
            stations.step()
    stations.run(3, rounds)
    expected = ["revocation"] if futures["action"].exception(0) else ["action", "revocation"]
    assert [note.id for note in stations.notes] == expected


def test_a_note_is_not_confirmed_without_a_pair_and_too_long_a_note_is_refused():
    stations = idle("ab")
    stations.kill("b")
    saved = stations.submit("a", "id")
    stations.run(5)
    assert not saved.done()
    stations.heal()
    assert settles(stations) and saved.done()
    with pytest.raises(UserError, match="a note may have"):
        stations.submit("a", "long", bytes(MAX_NOTE_BYTES + 1))


def test_notes_do_not_change_the_digests_of_rounds():
    digests = []
    for notes in 0, 2:
        stations = idle()
        for number in range(notes):
            stations.submit("b", str(number))
        stations.run(1)
        stations.decide("a", exact(0))
        assert settles(stations)
        digests.append(stations.rounds[0].digest)
    assert digests[0] == digests[1]


def test_damage_at_every_station_in_other_places_is_repaired_even_with_one_catching_up():
    stations, rounds = saving()
    stations.machines["a"].disk.damaged = {("round", 1)}
    stations.machines["b"].disk.damaged = {("round", 2), ("round", 3)}
    stations.restore("c", Image())
    stations.start("c")
    with pytest.raises(StoreError):
        stations.machines["a"].replica_node.reader.rounds(0, 4)
    assert settles(stations, rounds)
    assert not any(machine.disk.damaged for machine in stations.machines.values())


def test_damaged_messages_that_still_decode_crash_nothing():
    stations, rounds = saving()
    rng, decoder, taken = random.Random(1), msgspec.msgpack.Decoder(Message), 0
    replica_node = stations.machines["b"].replica_node
    stations.submit("a", "id")
    stations.restore("c")
    stations.start("c")
    captured = []
    stations.run(2, rounds, lambda: captured.extend(data for *_, data in stations._in_flight))
    for number in range(10_000):
        data = bytearray(rng.choice(captured))
        data[rng.randrange(len(data))] = rng.randrange(256)
        try:
            message = decoder.decode(data)
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue
        taken += 1
        replica_node.receive(rng.choice("ac"), message)
        for _, reply in replica_node.step(1e7 + number).sends:
            msgspec.msgpack.encode(reply)
    assert taken > 1000
    assert replica_node.reader.rounds(0, 4) == stations.rounds[:4]


def test_a_chunk_that_took_longer_than_the_timeout_still_counts():
    stations, _ = saving()
    stations.restore("c")
    stations.start("c")
    assert stations.run_until(lambda: stations.status("c").identity, 1) is not None
    stations.isolate("c")
    stations.run(3)
    assert stations.status("c").rounds == 0
    chunk = Chunk(stations.identity.log, LogHead.origin(stations.identity), tuple(stations.rounds))
    stations.machines["c"].replica_node.receive("b", chunk)
    stations.step()
    assert stations.status("c").rounds == 4


def test_a_round_costs_each_station_two_syncs_and_an_idle_minute_none():
    stations = idle()
    stations.run(1)
    before = [machine.disk.syncs for machine in stations.machines.values()]
    stations.decide("a", exact(0))
    stations.run(60)
    assert [machine.disk.syncs - 2 for machine in stations.machines.values()] == before


def test_a_poll_ends_only_once_the_notes_that_were_confirmed_elsewhere_have_come():
    stations = idle()
    stations.isolate("c")
    saved = stations.submit("a", "id")
    stations.run(5)
    assert saved.done()
    bound = stations.machines["c"].replica_node.most_saved()
    stations.heal()
    assert stations.run_until(bound.done, 5) is not None
    assert stations.status("c").notes == 1


@pytest.mark.parametrize("sync_s", [1.2, 2.5])
def test_a_station_whose_disk_is_slow_leaves_the_lead_to_sound_ones_also_after_a_restart(sync_s):
    stations, rounds = saving(round_s=5.0)
    stations.machines["a"].sync_s = sync_s
    stations.run(30, rounds)
    stations.kill(leader := stations.leader())
    stations.run(3, rounds)
    stations.start(leader)
    stations.run(40, rounds)
    term = stations.status("b").term
    stations.run(40, rounds)
    assert stations.leader() in ("b", "c") and stations.status("b").term == term


def test_a_leader_that_is_unfit_yields_also_to_a_station_whose_disk_is_slow():
    stations, rounds = saving(names="ab", round_s=5.0)
    stations.machines["b"].sync_s = 1.2
    stations.run(20, rounds)
    assert stations.leader() == "a"
    stations.machines["a"].replica_node.set_fit(False)
    stations.run(30, rounds)
    assert stations.leader() == "b"
