"""Whose values a round fetches for the peak of an exceedance."""

import pytest

from oddspan.detect.limits import StepBreach
from oddspan.log.decision import ranges
from oddspan.station.newcomers import ROUNDS_A_PASS, SAVED_PASSES, Newcomers

OFF_ROUNDS, BROKEN = 10, range(8)


def fetched(rounds, absent=()):
    """Each round lists the sensors beyond a limit, the furthest first."""
    newcomers, found = Newcomers(), []
    for sensors in rounds:
        breaches = [[StepBreach("high", ranges(sensors), [(each, 0) for each in sensors[:8]])]]
        found.append(newcomers.hidden(breaches))
        newcomers.note(breaches, ranges({*absent} - {*sensors}), OFF_ROUNDS)
    return found


def test_newcomers_behind_eight_old_sensors_are_fetched_while_they_are_new():
    assert fetched([[*BROKEN]] * 20 + [[*BROKEN, 20, 30]] * 15)[19:] == [[]] + [[20, 30]] * 10 + [[]] * 5


@pytest.mark.parametrize(
    ("rounds", "absent"), [(1, []), (15, [0])], ids=["briefly within", "without readings"]
)
def test_a_broken_gauge_that_comes_and_goes_is_no_newcomer(rounds, absent):
    for since in range(12):
        broken = [[*BROKEN]] * 20 + [[*BROKEN[1:]]] * rounds + [[*BROKEN]] * since
        assert fetched([*broken, [*BROKEN, 20]], absent) == [[]] * len(broken) + [[20]]


def test_nothing_is_fetched_if_a_newcomer_is_among_the_furthest():
    assert not any(fetched([[*BROKEN[:7]]] * 20 + [[*BROKEN[:7], *range(20, 40)]] * 5))


def test_sensors_that_hover_at_a_limit_cost_few_further_passes():
    found = fetched([*BROKEN, 20 + round] for round in range(2000))
    assert sum(map(bool, found)) <= SAVED_PASSES + 2000 // ROUNDS_A_PASS
    assert any(found[-2 * ROUNDS_A_PASS :])
