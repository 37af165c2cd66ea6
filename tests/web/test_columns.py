"""The file of values by sensor is only a cache: whatever happens to it, the log's values are given."""

import random
from types import SimpleNamespace

import pytest

from harness.web.fake import START, Log
from harness.web.helpers import small_site
from oddspan.api import columns
from oddspan.api.columns import ValueColumns
from oddspan.api.readings import SavedReadings
from oddspan.api.times import Times
from oddspan.log.values import Value

BLOCK = 8


def log_of(folder, offset=0):
    log = Log(small_site(folder))
    for number in range(3 * BLOCK):
        log.save(values=[Value(sensor, offset + sensor * number, None) for sensor in range(40)])
    return log


def opened(path, log):
    dates = SimpleNamespace(site=log.site, start_time=lambda: START, time_ms=lambda number: None)
    readings = SavedReadings(log, Times(dates, lambda: len(log.entries)), list)
    return ValueColumns(path, BLOCK, lambda rounds: log.entries[rounds.start : rounds.stop], readings)


def values(cache, sensor):
    blocks = (range(first, first + BLOCK) for first in range(0, 3 * BLOCK, BLOCK))
    return [each.value.value for block in blocks for part in cache.samples(sensor, block) for each in part]


def test_damage_anywhere_changes_no_value_and_is_mended(tmp_path):
    path, rng = tmp_path / "values.sqlite", random.Random(0)
    cache = opened(path, log_of(tmp_path))
    values(cache, 0)
    sound = path.read_bytes()
    for start in range(0, len(sound), 256):
        path.write_bytes(sound[:start] + rng.randbytes(16) + sound[start + 16 :])
        for sensor in range(40):
            assert values(cache, sensor) == [sensor * number for number in range(3 * BLOCK)]
        assert cache.filed(3 * BLOCK) == 3


def test_the_file_of_another_log_is_not_believed(tmp_path):
    values(opened(tmp_path / "values.sqlite", log_of(tmp_path / "old")), 0)
    cache = opened(tmp_path / "values.sqlite", log_of(tmp_path / "new", offset=5))
    assert cache.filed(3 * BLOCK) == 0
    assert values(cache, 0) == [5] * 3 * BLOCK


@pytest.mark.parametrize("folder", [".", "gone/too"])
def test_without_room_nothing_is_filed_and_values_are_still_given(tmp_path, monkeypatch, folder):
    monkeypatch.setattr(columns, "lacks_room", lambda _: folder == ".")
    cache = opened(tmp_path / folder / "values.sqlite", log_of(tmp_path))
    assert values(cache, 1) == list(range(3 * BLOCK))
    assert cache.filed(3 * BLOCK) == 0
