"""Which named verdicts the pair makes rounds of, and which it saves as late."""

import pytest
from msgspec import structs

from harness.log.stations import Stations
from harness.log.workload import exact, named, sighted
from oddspan.log.decision import LACKS_REVISION, Withheld, refused
from oddspan.log.ledger import placing_id
from oddspan.log.messages import BATCH_ROUNDS
from oddspan.log.patience import GRACE_S, MOST_CHANGE_WAIT_S
from oddspan.log.record import MAX_NOTE_BYTES
from oddspan.log.revisions import revision_id

OLD, NEW = 11, 22


def begun():
    """The log has one round, tick 0 of the old clock."""
    stations = Stations()
    assert stations.run_until(stations.settled, 5)
    decide(stations, "a", [named(OLD, 0)])
    return healed(stations)


def healed(stations):
    stations.heal()
    stations.run(0.5)
    assert stations.run_until(stations.settled, 15) is not None
    return stations


def apart(stations, names="abc"):
    for name in names:
        stations.isolate(name)
    stations.run(4)
    return stations


def decide(stations, name, decisions, wait_s=GRACE_S + 1):
    for decision in decisions:
        stations.decide(name, decision)
    stations.run(wait_s)


def backlog(clock, ticks, *after):
    return [named(clock, tick, *after) for tick in ticks]


def names(*decisions):
    return [each.name for each in decisions]


def outcome(stations):
    """The names of the rounds after the first, and of the late verdicts."""
    return names(*stations.decisions()[1:]), names(*stations.late())


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize(("holder", "other"), ["ab", "ca"])
@pytest.mark.parametrize("count", [1, 8, 3 * BATCH_ROUNDS])
def test_a_backlog_that_a_new_clock_has_passed_is_late_and_adds_no_round(holder, other, count, restarted):
    stations = apart(begun(), holder)
    decide(stations, holder, passed := backlog(OLD, range(1, count + 1)))
    decide(stations, other, saved := backlog(NEW, range(1, 4), (OLD, 0)))
    stations.kill(*[holder] * restarted)
    assert outcome(healed(stations)) == (names(*saved), names(*passed))
    assert stations.duty(stations.leader()).next_round == 4
    assert {stations.status(name).late for name in "abc"} == {count}


@pytest.mark.parametrize(("longer", "shorter"), ["ab", "ca", "bc"])
@pytest.mark.parametrize("covered", [5, 10])
def test_of_two_backlogs_without_proof_of_their_order_the_longer_becomes_rounds(longer, shorter, covered):
    stations = apart(begun())
    decide(stations, longer, saved := [named(OLD, 1, covered=covered), *backlog(OLD, range(2, 9))])
    decide(stations, shorter, passed := backlog(NEW, range(1, 4), (OLD, 0)))
    assert outcome(healed(stations)) == (names(*saved), names(*passed))


def test_refusals_do_not_make_a_queue_the_longer_one_and_are_dropped_if_late():
    stations = apart(begun())
    refusals = [structs.replace(refused(tick, "unheard"), clock=OLD) for tick in range(1, 6)]
    decide(stations, "a", [*refusals, named(OLD, 6)])
    decide(stations, "b", saved := backlog(NEW, range(1, 4), (OLD, 0)))
    assert outcome(healed(stations)) == (names(*saved), [(OLD, 6)])


@pytest.mark.parametrize(("first", "second"), ["ab", "ba", "cb"])
@pytest.mark.parametrize("count", [2, 2 * BATCH_ROUNDS + 1])
def test_a_backlog_that_is_proved_earlier_goes_first_whatever_the_wall_clocks_say(first, second, count):
    stations = apart(begun())
    earlier, later = backlog(OLD, range(1, count + 1)), backlog(NEW, range(1, count + 9), (OLD, count))
    for name, decisions, error_s in (first, earlier, 86_400), (second, later, 0):
        for each in decisions:
            sighted(stations, name, each.name, *[error_s + 30 * each.tick] * 2)
            stations.decide(name, each)
    stations.run(1)
    assert outcome(healed(stations)) == (names(*earlier, *later), [])


def test_skipped_ticks_of_one_clock_are_refused_and_a_change_of_clock_adds_no_round():
    stations = begun()
    decide(stations, "a", [named(OLD, 2), *backlog(NEW, [20_000, 20_002], (OLD, 9))])
    assert [(each.round, *each.name, each.status) for each in stations.decisions()[1:]] == [
        (1, OLD, 1, "refused"),
        (2, OLD, 2, "complete"),
        (3, NEW, 20_000, "complete"),
        (4, NEW, 20_001, "refused"),
        (5, NEW, 20_002, "complete"),
    ]


def test_of_verdicts_with_one_name_the_best_is_the_round_and_a_different_one_is_late_once():
    stations = apart(begun())
    for name, covered in zip("abc", (5, 10, 5), strict=True):
        decide(stations, name, [named(OLD, 1, covered=covered, decided_slot=ord(name))])
    healed(stations)
    assert [each.covered for each in (*stations.decisions()[1:], *stations.late())] == [10, 5]


def test_a_copy_of_a_saved_round_is_recognised_after_its_clock_has_come_and_gone():
    stations = apart(begun(), "c")
    verdicts = [
        named(NEW, 7, (OLD, 0)),
        named(OLD, 9, (NEW, 7)),
        named(NEW, 30, (OLD, 9)),
        named(3, 0, (NEW, 30)),
    ]
    for name in "ca":
        decide(stations, name, verdicts)
    stations.kill(*"abc")
    assert outcome(healed(stations)) == (names(*verdicts), [])


def test_a_late_verdict_may_be_larger_than_any_other_note():
    stations = begun()
    decide(stations, "c", [large := structs.replace(named(NEW, 1), values=bytes(2 * MAX_NOTE_BYTES))])
    assert healed(stations).late() == [large]


@pytest.mark.parametrize("cut", [set(), {("a", "c"), ("c", "a")}], ids=["linked", "two links away"])
def test_a_station_that_cannot_write_hands_over_more_late_verdicts_than_one_offer_holds(cut):
    stations = begun()
    stations.machines["c"].disk.full, stations.cuts = True, cut
    decide(stations, "c", passed := backlog(NEW, range(3 * BATCH_ROUNDS)))
    decide(stations, "a", [named(OLD, 1)])
    assert outcome(stations) == ([(OLD, 1)], names(*passed))


def test_a_verdict_under_a_revision_that_the_log_has_left_is_saved_whole_as_late():
    stations = apart(begun(), "c")
    stations.submit("a", revision_id(1))
    stations.run(1)
    decide(stations, "a", [structs.replace(named(OLD, 1), revision=1)])
    decide(stations, "c", [named(OLD, 2)])
    assert (len(healed(stations).rounds), stations.late()) == (2, [named(OLD, 2)])


def test_a_verdict_under_a_revision_that_the_log_lacks_is_saved_within_a_late_refusal():
    stations = begun()
    decide(stations, "a", [verdict := structs.replace(named(OLD, 1), revision=1)])
    (refusal,) = healed(stations).late()
    assert (len(stations.rounds), refusal.reason, refusal.revision) == (1, LACKS_REVISION, 0)
    assert refusal.opened() == verdict


def test_a_late_refusal_under_a_borrowed_revision_leaves_its_queue():
    stations = begun()
    held = Withheld(b"seal", structs.replace(refused(0, "unheard"), revision=1).encode())
    decide(stations, "c", [structs.replace(refused(0, LACKS_REVISION), withheld=held)])
    assert outcome(healed(stations)) == ([], [])


def test_a_returning_backlog_under_an_earlier_placing_moves_no_host_past_its_records():
    stations = apart(healed(Stations()), "c")
    decide(stations, "c", map(exact, range(20)))
    stations.submit("a", placing_id(1))
    stations.run(1)
    stations.heal()
    expected = set()
    stations.run(3, lambda: expected.add(stations.duty("a").next_round))
    assert (expected, len(stations.late())) == ({0}, 20)


def test_a_verdict_under_an_earlier_placing_is_late():
    stations = healed(Stations())
    stations.submit("a", placing_id(1))
    stations.run(1)
    decide(stations, "a", [exact(0), placed := structs.replace(exact(0), placing=1)])
    assert (stations.decisions(), stations.late()) == ([placed], [exact(0)])


@pytest.mark.parametrize(
    ("missing", "idle_s", "wait_s"), [(3, 0, GRACE_S), (1, 70, MOST_CHANGE_WAIT_S), (3, 70, 49)]
)
@pytest.mark.parametrize("returns", [False, True])
def test_a_change_of_clock_awaits_an_absent_station_for_a_bounded_time(missing, idle_s, wait_s, returns):
    stations = apart(begun(), "c")
    decide(stations, "c", earlier := backlog(OLD, range(1, missing + 1)), idle_s + 1)
    decide(stations, "a", later := backlog(NEW, [1], (OLD, missing)), wait_s - 1)
    assert len(stations.rounds) == 1
    if not returns:
        stations.run(2)
        assert len(stations.rounds) == 2
    assert outcome(healed(stations)) == (
        (names(*earlier, *later), []) if returns else (names(*later), names(*earlier))
    )


def test_pending_numbers_are_forecasts_that_follow_the_log():
    stations = apart(begun(), "c")
    node = stations.machines["c"].replica_node
    decide(stations, "c", backlog(NEW, [50, 52], (OLD, 5)))
    assert [(each.round, each.tick) for each in node.pending(0, 9)] == [(1, 50), (3, 52)]
    assert set(node.status.names) == {(OLD, 0), (NEW, 52)}
    decide(stations, "a", backlog(OLD, range(1, 6)))
    stations.kill(*"ab")
    stations.cuts = set()
    stations.start("a")
    stations.run(3)
    assert [(each.round, each.tick) for each in node.pending(0, 9)] == [(6, 50), (8, 52)]
    assert node.status.recounts == 1


def test_a_tick_that_a_lone_station_judges_again_takes_the_place_of_its_refusal():
    stations = apart(healed(Stations()))
    decide(stations, "c", [refused(0, "unheard"), exact(2), exact(0), exact(1)])
    assert stations.machines["c"].replica_node.pending(0, 9) == [exact(0), exact(1), exact(2)]
    assert (healed(stations).decisions(), stations.late()) == ([exact(0), exact(1), exact(2)], [])


@pytest.mark.parametrize("restarted", [False, True])
def test_a_lone_station_lists_the_verdicts_that_will_be_late_in_their_places(restarted):
    stations = apart(begun(), "a")
    first, second = (structs.replace(named(OLD, tick), covered=5) for tick in (0, 2))
    decide(stations, "a", [first, *backlog(OLD, range(1, 4)), second, named(OLD, 4)])
    if restarted:
        stations.kill("a")
        stations.start("a")
        stations.run(1)
    node = stations.machines["a"].replica_node
    assert [(rounds, each.tick, each.covered) for rounds, each in node.pending_late(0, 9)] == [
        (1, 0, 5),
        (4, 2, 5),
    ]
    assert healed(stations).machines["a"].replica_node.pending_late(0, 9) == []
