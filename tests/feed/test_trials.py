"""Seeded trials. `python -m benchmarks.feed_trials` plays thousands."""

import pytest

from harness.feed_damage import damage
from harness.feed_tails import play_tails
from harness.feed_trials import Trial, trial_of
from harness.known import known_issue, symptom
from harness.limit_trials import LimitTrial
from harness.slices import small_slices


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


@pytest.mark.parametrize("seed", [387, 7000509, 7401197])
def test_a_new_folder_repeats_no_verdict_on_a_fast_logger_s_first_round(tmp_path, seed):
    Trial(seed, tmp_path, works=True, setbacks=seed % 3 > 0, declared=True).play()


def test_an_old_folder_repeats_no_verdict_after_a_restore(tmp_path):
    Trial(3501905, tmp_path, works=True, setbacks=True).play()


@pytest.mark.parametrize("seed", [13, 4800442, 4801160, 4800730])
def test_no_restore_gives_a_reading_another_round_s_zero_or_leaves_it_waiting(tmp_path, seed):
    Trial(seed, tmp_path, works=seed % 4 > 0, setbacks=seed % 3 > 0).play()


@pytest.mark.parametrize("seed", [*range(40), 7000452])
def test_no_damaged_file_or_message_ends_the_feed_or_costs_a_later_record(tmp_path, seed):
    damage(seed, tmp_path)


@pytest.mark.parametrize("seed", [4, 13, 33, 8000363, 9000493, *range(200, 216)])
def test_each_record_of_declared_and_fast_loggers_is_judged_once_or_held(tmp_path, seed):
    Trial(seed, tmp_path, works=seed % 4 > 0, setbacks=seed % 3 > 0, declared=True).play()


@pytest.mark.parametrize("seed", [7100277, 7100493, 7100534])
def test_a_logger_keeps_its_hour_of_autumn_through_two_revisions_that_mend_held_lines(tmp_path, seed):
    Trial(seed, tmp_path, works=seed % 4 > 0, setbacks=seed % 3 > 0, declared=True).play()


def test_a_headless_file_keeps_the_head_of_a_copy_from_before_its_source_was_declared(tmp_path):
    Trial(7100437, tmp_path, works=True, setbacks=True, declared=True).play()


@pytest.mark.parametrize("seed", [7300013, 7300244, 7601058, *range(300, 308)])
def test_each_record_is_read_under_its_own_head_though_the_columns_move(tmp_path, seed):
    Trial(seed, tmp_path, works=seed % 4 > 0, setbacks=seed % 3 > 0, declared=seed % 5 > 1, turns=True).play()


def test_a_file_that_was_seen_with_only_its_head_is_not_taken_for_a_later_one(tmp_path):
    Trial(79190085, tmp_path, works=True, turns=True).play()


@pytest.mark.parametrize("seed", [505, 509, 513, 517, 528])
def test_each_record_of_loggers_whose_files_have_one_name_is_judged_once_or_held(tmp_path, seed):
    Trial(seed, tmp_path, turns=True, namesakes=True).play()


@pytest.mark.parametrize(
    "seed", [19, 22, 29, 41, 58, 68, 69, 118, 292, 8082, 310000054, 310000432, 310000614]
)
def test_each_record_is_judged_once_or_held_though_every_backlog_takes_many_slices(tmp_path, seed):
    with small_slices(seed):
        trial_of(seed, tmp_path).play()


@known_issue("its verdict has the digest of its own peak, so the log takes it for a repeat")
def test_a_lone_second_record_is_judged_though_its_peak_was_saved_first(tmp_path):
    with small_slices(seed := 310000386), symptom(AssertionError, "^1 records were not judged"):
        trial_of(seed, tmp_path).play()


@pytest.mark.parametrize("seed", [2, 15, 69])
def test_each_overload_is_listed_in_time_though_every_delivery_takes_many_slices(tmp_path, seed):
    with small_slices(seed):
        LimitTrial(seed, tmp_path).play()


@pytest.mark.parametrize("seed", [*range(4), 98, 111])
def test_a_backlog_gives_the_same_readings_with_its_end_first_though_its_headers_change(tmp_path, seed):
    play_tails(seed, tmp_path)
