"""Awaiting a late call on slow beats."""

import numpy as np
import pytest

from harness.mesh.trunks import long_strip
from oddspan.mesh.collect import trunk
from oddspan.mesh.mac.hopping import SLOW_BEAT
from oddspan.mesh.mac.link import Link
from oddspan.mesh.timetable import MOST_SWEEPS, USUAL_SWEEPS, Timetable


@pytest.fixture(scope="module")
def link(tmp_path_factory):
    site = long_strip(tmp_path_factory.mktemp("site"), 1)
    link = Link(0, Timetable.of(site.round_slots, site.extent))
    link.enter(9 * site.round_slots)
    return link


def test_two_ends_meet_on_every_slow_beat_whenever_each_takes_the_call_to_be_due(link):
    rng, slow = np.random.default_rng(0), SLOW_BEAT * link.timetable.beat
    for node in range(300):
        starts, leads = rng.integers(1000, 2000, 2).tolist(), rng.integers(250, size=2).tolist()
        first, second = map(trunk.call_beats, [link] * 2, [node] * 2, starts, leads, [2800] * 2)
        assert np.diff([max(first[0], second[0]), *sorted({*first} & {*second}), 2800]).max() <= slow


def test_awaiting_the_fallbacks_last_sweep_takes_half_the_listens_and_delays_no_call(link):
    beat, (first, last) = link.timetable.beat, map(link.timetable.fallback_end, (USUAL_SWEEPS, MOST_SWEEPS))
    beats, due = np.array(trunk.call_beats(link, 7, first, 100, last + 200)), trunk.call_due(last, 100)
    assert np.sum(beats < due) < 0.5 * (last - first) / beat
    assert beats[beats >= due][0] < due + beat
    assert {*np.diff(beats[beats >= due])} == {beat}
