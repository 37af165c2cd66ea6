"""The warning of a disk that fills."""

import pytest

from oddspan.station.space import DAY_S, RESERVE_BYTES, SpaceWatch

MB = 10**6


def warned_days(free_mb, own_mb_a_day, others_mb):
    """The days on which it warns, until the disk is full, and that day. `others_mb` gives each day's use."""
    watch, warned = SpaceWatch(), []
    for hour in range(24 * 400):
        day = hour / 24
        own_bytes = 10 * MB + int(own_mb_a_day * MB * day)
        if (free_bytes := free_mb * MB - own_bytes - int(others_mb(day) * MB)) <= 0:
            return warned, day
        watch.note(day * DAY_S, free_bytes, own_bytes, day * DAY_S)
        warned += [day] * watch.space.is_low
    return warned, None


@pytest.mark.parametrize(("own_mb", "others_mb"), [(30, 0), (100, 0), (3, 100), (50, 50)])
def test_a_station_warns_from_about_four_weeks_before_its_disk_is_full(own_mb, others_mb):
    warned, full = warned_days(10_000, own_mb, lambda day: others_mb * day)
    assert 27 < full - warned[0] < 35
    assert len(warned) == round(24 * (full - warned[0]))


def test_neither_a_new_folder_nor_one_large_file_raises_a_warning():
    assert warned_days(10_000, 3, lambda day: 6000 * (day > 20)) == ([], None)


def test_a_disk_that_is_nearly_full_warns_at_once_until_space_is_freed():
    watch = SpaceWatch()
    watch.note(0, RESERVE_BYTES, MB, 0)
    assert watch.space.is_low and "full in about 0 days" in watch.space.warning
    watch.note(30, 1000 * MB, MB, 30)
    assert not watch.space.is_low
