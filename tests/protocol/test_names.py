from msgspec import structs

from harness.log.workload import exact
from oddspan.log.decision import Decision
from oddspan.protocol.names import CLOCK_BITS, KEPT_CLOCKS, RoundName, follows, merged


def test_on_one_clock_only_a_higher_tick_follows():
    last = RoundName(7, 5)
    assert [follows(RoundName(7, tick), (last,), last) for tick in (4, 5, 6)] == [False, False, True]


def test_a_round_of_another_clock_follows_only_if_its_after_reaches_the_name():
    name, last = RoundName(8, 99), RoundName(7, 5)
    assert [follows(name, (RoundName(7, tick),), last) for tick in (4, 5, 6)] == [False, True, True]
    assert not follows(name, (RoundName(6, 50),), last)


def test_merging_keeps_the_highest_ticks_of_the_clocks_that_were_mentioned_last():
    known = [RoundName(clock, 10) for clock in range(KEPT_CLOCKS)]
    assert merged(known, [RoundName(0, 3), RoundName(99, 1)]) == (*known[2:], (0, 10), (99, 1))


def test_a_decision_keeps_its_name_and_bookmark_under_any_number():
    clock = 2**CLOCK_BITS - 1
    decision = structs.replace(exact(9), clock=clock, after=(RoundName(3, 8),), placing=2, bookmark=b"mark")
    for number in 0, 9, 500:
        stored = Decision.decode(decision.numbered(number).encode())
        assert (stored.round, stored.name, stored.numbered(9)) == (number, (clock, 9), decision)


def test_a_round_from_before_names_is_on_clock_0_with_its_number_for_a_tick():
    stored = bytes.fromhex("05008004880100af86")
    decision = Decision.decode(stored)
    assert (decision.round, decision.name, decision.after, decision.encode()) == (9, (0, 9), (), stored)
