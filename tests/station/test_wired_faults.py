"""The quick part of the fault simulation with real gateways. benchmarks/wired_faults.py runs more."""

from collections import Counter

import pytest

from harness.log import wired_planted as planted
from harness.log.stations import BrokenPromise
from harness.log.wired_faults import KINDS, simulate

FOUND = {
    planted.stopped_clock_resumed: (0, "mixed"),
    planted.start_awaits_a_station: (1, "stuck"),
    planted.gateway_keeps_its_own_clock: (8, "stuck"),
    planted.answers_of_any_clock_joined: (29, "mixed"),
    planted.stations_tell_no_names: (0, "stuck"),
    planted.station_adds_what_it_knows_by_now: (19, "order"),
    planted.equal_tick_follows: (8, "next tick"),
    planted.any_tick_of_the_clock_is_proof: (29, "order|twice"),
    planted.verdict_deleted_once_the_log_has_passed_it: (11, "lost:"),
    planted.any_revision_fits: (23, "earlier revision"),
    planted.second_verdict_of_a_name_dropped: (11, "lost:"),
    planted.late_verdict_saved_again: (0, "twice"),
    planted.gaps_between_clocks_filled: (0, "made up"),
    planted.no_gap_filled: (5, "next tick"),
    planted.wait_without_end: (2, "stuck"),
}
"""For each bug, the seed at which the search begins, which only saves time, and the complaint."""


def test_random_faults_lose_no_verdict_and_keep_the_rounds_in_order():
    counts = sum(map(simulate, range(12)), Counter())
    assert set(KINDS.split()) <= counts.keys()
    assert counts["late"] >= 10


@pytest.mark.parametrize("bug", planted.BUGS)
def test_the_simulation_with_real_gateways_finds_a_planted_bug(bug):
    first, complaint = FOUND[bug]
    with bug(), pytest.raises(BrokenPromise, match=complaint):
        for seed in range(first, first + 200):
            simulate(seed)
