"""The same readings give the same figures, however they are told."""

import pytest

from harness.tellings.trial import Case, differences


def case(seed, features):
    return Case(seed, frozenset(features.split()))


@pytest.mark.parametrize(
    ("seed", "features"),
    [(1, "damage overloads outages shuffled restart restore recalibrate small_bounds")],
)
def test_a_mix_of_tellings_gives_the_true_figures(seed, features):
    assert [*map(str, differences(case(seed, features)))] == []
