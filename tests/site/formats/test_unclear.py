"""Files whose bytes could be those of a sound file, and that are still misread without a setting."""

from contextlib import suppress

import numpy as np
import pytest

from harness.known import known_issue
from oddspan.errors import UserError


@known_issue("nothing in the file tells it from a sound one")
@pytest.mark.parametrize(
    ("text", "meant"),
    [
        pytest.param("round;007\n0;1,250\n1;1,234\n", 1234, id="commas between thousands"),
        pytest.param("round,007,V4\n0,9.5,1\n1,10.\n2,9.5,1\n", np.nan, id="a cut that leaves a long cell"),
        pytest.param("round,007\n0,600\n1,9999\n", np.nan, id="a positive marker"),
        pytest.param("round,007\n0,998\n1,1.002\n", 1002, id="points between thousands, between commas"),
        pytest.param("round,007,V4\n0,-9950,-10020\n1,-9999,-10020\n", np.nan, id="a marker among its like"),
    ],
)
def test_an_unclear_value_is_read_as_meant_or_refused(load, text, meant):
    with suppress(UserError):
        site = load(text)
        np.testing.assert_equal(site.readings([site.number("007")])(1)[0] / 1000, meant)
