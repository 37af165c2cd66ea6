"""The work of reading a file grows only in proportion to its readings."""

import tracemalloc
from datetime import UTC, datetime, timedelta

from oddspan.site.formats import sources, table


def test_a_time_for_each_reading_takes_little_memory(site_with, monkeypatch):
    monkeypatch.setattr(sources, "RECENT_TIMES", 500, raising=False)
    monkeypatch.setattr(table, "BATCH_CELLS", 1500)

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
