"""Seeded trials. `python -m benchmarks.feed_trials` plays thousands."""

import pytest

from harness.feed_damage import damage
from harness.feed_trials import Trial
from harness.known import known_issue, symptom


@pytest.mark.parametrize(
    "seed",
    [
        *range(40),
        55,
        69,
        93,
        100,
        281,
        1061,
        1092,
        1123,
        1228,
        1281,
        10951,
        20412,
        21062,
        40312,
        300718,
        400099,
    ],
)
@pytest.mark.parametrize("dated", [True, False], ids=["dated revisions", "revisions of 0.4.0"])
def test_each_record_of_unlike_loggers_is_judged_once_or_held(tmp_path, seed, dated):
    Trial(seed, tmp_path, dated).play()


@pytest.mark.parametrize("seed", [*range(41, 81, 2), 600059, 610011, 710349, 3300297])
def test_each_reading_goes_by_one_revision_amid_new_rosters_ranges_and_channels(tmp_path, seed):
    Trial(seed, tmp_path, works=True).play()


@pytest.mark.parametrize("seed", [3200000 + n for n in (9, 30, 35, 66, 285, 317, 835, 100721)])
def test_each_reading_keeps_its_zero_amid_slow_restores_and_old_folders(tmp_path, seed):
    Trial(seed, tmp_path, works=True, setbacks=True).play()


def test_an_old_folder_repeats_no_verdict_after_a_restore(tmp_path):
    Trial(3501905, tmp_path, works=True, setbacks=True).play()


@known_issue("a reading gets the wrong zero; the cause is not traced")
@pytest.mark.parametrize(("seed", "reading"), [(4800442, "H2's 602527"), (4801160, "H5's 604799")])
def test_no_reading_is_judged_under_another_round_s_zero(tmp_path, seed, reading):
    with symptom(AssertionError, f"{reading} is under another round's zero"):
        Trial(seed, tmp_path, works=seed % 4 > 0, setbacks=seed % 3 > 0).play()


@known_issue("readings wait for a revision for good; the cause is not traced")
def test_no_reading_is_left_waiting_for_its_sensor(tmp_path):
    with symptom(AssertionError, r"5 records were not judged.*adds their sensors again; sensors: 1 \(H7\)"):
        Trial(4800730, tmp_path, works=True, setbacks=True).play()


@pytest.mark.parametrize("seed", range(40))
def test_no_damaged_file_or_message_ends_the_feed_or_costs_a_later_record(tmp_path, seed):
    damage(seed, tmp_path)
