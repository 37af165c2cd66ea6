"""Seeds of the generator whose growth rises in time, but not as their records are delivered."""

import pytest

from harness.known import known_issue, symptom
from harness.late_alarms import LateAlarms


@known_issue("late records can hide an outlier's growth")
@pytest.mark.parametrize(
    ("seed", "sensor", "value", "tick"),
    [(4600314, 12, 5950, 182), (4600486, 0, -950, 147), (4601629, 3, 20600, 189)],
)
def test_growth_that_rises_in_time_is_shown_though_records_come_late(tmp_path, seed, sensor, value, tick):
    breaches = LateAlarms(tmp_path, seed).breaches()
    assert {*breaches} <= {f"S{sensor} grew to {value} by tick {tick}, and no rise showed as much"}
    with symptom():
        assert breaches == []
