import numpy as np
import pytest

from harness.known import known_issue
from tests.alarms.test_proof import DECK, HANGERS, SLACK, retired_and_put_back

MISPLACED = known_issue("its home is found as if it had crept out, a threshold beyond its earlier value")


@pytest.mark.parametrize("off", [0, *(pytest.param(off, marks=MISPLACED) for off in (-150, 150))])
def test_a_hanger_that_is_put_back_within_a_threshold_of_its_old_value_raises_no_alarm(tmp_path, off):
    rows = np.tile(np.repeat([6100.0, 1500.0], [HANGERS, DECK]), (60, 1))
    rows[12:40, SLACK] -= 600
    rows[40:, SLACK] += off
    assert retired_and_put_back(tmp_path, rows).rises == [(14, SLACK)]
