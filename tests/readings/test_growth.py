"""The work of reading a file grows only in proportion to its readings."""

import tracemalloc
from datetime import UTC, datetime, timedelta

import pytest

from oddspan.errors import UserError
from oddspan.readings import cells, sheet, sources


def test_a_time_for_each_reading_takes_little_memory(site_with, monkeypatch):
    monkeypatch.setattr(sources, "RECENT_TIMES", 500, raising=False)
    monkeypatch.setattr(sheet, "BATCH_CELLS", 1500)

    def peak(count):
        times = (datetime(2027, 3, 16, tzinfo=UTC) + timedelta(seconds=n) for n in range(count))
        site = site_with(readings_csv="time,007\n" + "".join(f"{time},1\n" for time in times))
        tracemalloc.start()
        try:
            assert site.rounds > count // 31
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    peak(10)  # imports
    assert (peak(40_000) - peak(10_000)) / 30_000 < 150


def test_a_file_sorted_by_sensor_does_not_rewrite_the_table_for_each_batch(site_with, monkeypatch):
    monkeypatch.setattr(sheet, "BATCH_CELLS", 300)
    monkeypatch.setattr(cells, "BLOCK_CELLS", 256)
    monkeypatch.setattr(cells, "REGION_CELLS", 1024, raising=False)
    counts, read = [], cells.Cells._read
    monkeypatch.setattr(cells.Cells, "_read", lambda *given: counts.append(given[-1]) or read(*given))
    roster = "sensor,channel,x,y,z\n" + "".join(f"S{n},strain,0,0,0\n" for n in range(50))
    text = "round,sensor,value\n" + "".join(f"{r},S{n},{r + n}\n" for n in range(50) for r in range(100))
    readings = site_with(sensors_csv=roster, readings_csv=text).readings(range(50))
    assert sum(counts) <= 2 * 50 * 100
    assert all(readings(r).tolist() == [10 * (r + n) for n in range(50)] for r in range(100))
    with pytest.raises(UserError, match="row 5002: duplicate reading of 'S7' for round 3"):
        site_with(sensors_csv=roster, readings_csv=text + "3,S7,0\n").readings([0])
