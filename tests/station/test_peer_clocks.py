"""A station knows at once that its clock is wrong, so that it lengthens no shelf."""

import time

import pytest

from oddspan.log.messages import ClockSample
from oddspan.station.peer_clocks import PeerClocks

DAY_S = 86_400


@pytest.mark.parametrize(
    ("ahead_s", "error_s"),
    [
        ({"b": -DAY_S, "c": -DAY_S}, DAY_S),
        ({"b": DAY_S, "c": DAY_S}, -DAY_S),
        ({"b": -DAY_S, "c": 0}, 0),
        ({"b": DAY_S, "c": 0}, 0),
        ({"b": -DAY_S}, DAY_S),
        ({"b": DAY_S}, 0),
    ],
)
def test_the_middle_clock_of_three_counts_and_the_earlier_of_two(monkeypatch, ahead_s, error_s):
    monkeypatch.setattr("oddspan.station.peer_clocks.ASK_S", 30)
    clocks = PeerClocks("bc")
    for peer, seconds in ahead_s.items():
        clocks.receive(peer, ClockSample(time.monotonic(), time.time() + seconds))
    assert clocks.error_s() == pytest.approx(error_s, abs=30)


def test_clock_samples_that_waited_through_a_pause_outvote_no_right_clock():
    clocks = PeerClocks("bc")
    for peer in "bc":
        clocks.receive(peer, ClockSample(time.monotonic() - 20, time.time()))
    assert clocks.error_s() == 0


def test_a_slow_clock_that_the_rounds_have_shown_up_misleads_no_other(monkeypatch):
    monkeypatch.setattr("oddspan.station.peer_clocks.ASK_S", 30)
    right, slow, now_s = PeerClocks("b"), PeerClocks("a"), time.time()
    slow.shown_error_s, slow._send = lambda: -DAY_S, lambda _, sample: right.receive("b", sample)
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: now_s - DAY_S)
        slow.receive("a", ClockSample(time.monotonic()))
    assert right._answers and right.error_s() == 0
