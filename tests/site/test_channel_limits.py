from pathlib import Path

import pytest

from oddspan.errors import UserError
from oddspan.settings.file import parse_settings


def channel(settings):
    return parse_settings(f"channels.strain = {{resolution = 0.1, {settings}}}", Path("site.toml")).channels[
        0
    ]


def test_a_reading_at_a_limit_is_within_it_and_the_next_step_is_beyond():
    limits = channel("low_low = -0.75, low = -0.3, high = 0.3, high_high = 0.75").limits
    assert dict(limits) == {"low_low": -7, "low": -3, "high": 3, "high_high": 7}
    assert [limit.overshoot(3) > 0 for limit in limits] == [False] * 4
    assert [limit.overshoot(-4) > 0 for limit in limits] == [False, True, False, False]


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ("low = 5, high = 2", "low is 5; it must be below high, which is 2"),
        ("high = 5, high_high = 5", "high is 5; it must be below high_high"),
        ("high = '5'", "high must be a number"),
        ("high = nan", "high is NaN"),
        ("high = 5, threshold = 1", "needs k"),
    ],
)
def test_limits_that_make_no_sense_are_refused(settings, message):
    with pytest.raises(UserError, match=message):
        channel(settings)
