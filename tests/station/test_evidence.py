"""Which Answers count as damaged."""

import numpy as np
import pytest

from oddspan.detect.query import NAMES, Lane, Query, Zone
from oddspan.detect.summary import encode_summary, summarize
from oddspan.protocol.wire import Answer
from oddspan.station.coverage import UNUSED, GatewayRosters
from oddspan.station.evidence import ParsedAnswer

LANES = {
    "names": lambda sensor: Lane((Zone(0, 99, NAMES),), names=4),
    "first": lambda sensor: Lane(first=2, among=((0, 99),)),
    "watched": lambda sensor: Lane(watch=((sensor, 0),)),
}


@pytest.mark.parametrize("part", LANES)
@pytest.mark.parametrize(("sensor", "sound"), [(3, True), (2, False), (4, False), (2**30, False)])
def test_a_summary_that_gives_a_sensor_outside_the_roster_is_damaged(part, sensor, sound):
    """Sensor 2 is retired, and 3 is the last."""
    roster = GatewayRosters(np.array([0, 0, 0, 1]), np.array([0, 0, UNUSED, 0]), 1, 2)
    query = Query((Lane(), LANES[part](sensor)))
    summary = encode_summary(query, summarize(query, [(sensor, 1, 50)]), wired=True)
    answer = Answer(0, 0, 0, [query.encode()], [summary], [], [], [], 1, 0)
    first = ParsedAnswer(answer, 2, roster, None)
    assert (first.summaries is not None) == sound
    assert (ParsedAnswer(answer, 2, roster, first).summaries is not None) == sound
