"""Live readings go first, and the work of a step is bounded by its readings. These tests time nothing."""

import sqlite3
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest

from harness.archives import FIRST_BLOCK
from harness.feeds import Bench, wired_site
from oddspan.feed import process
from oddspan.medians.book import MedianBook
from oddspan.protocol.medians import BLOCK_MS
from oddspan.site.history import History

START_S = 1_800_000_000


def stored_bytes(db):
    return db.execute("PRAGMA page_count").fetchone()[0] * db.execute("PRAGMA page_size").fetchone()[0]


def test_a_feed_judges_between_the_slices_of_a_backlog():
    judged = []
    feed = SimpleNamespace(gather=lambda _: True, follow=lambda *_: True, read=lambda _: True)
    feed.judge, feed.is_behind = lambda *_: judged.append(True), False
    feed.standstill, feed.notices, feed.recalls, feed.pins = None, SimpleNamespace(summary=None), None, None
    link = SimpleNamespace(voice=SimpleNamespace(receipt=None), history=None, room=9, known=())
    link.deliver = lambda *_: None
    assert all(process._step(feed, link) for _ in range(20))
    assert judged


@pytest.mark.parametrize("first", [0, 1992])
def test_a_small_loggers_backlog_takes_under_twenty_times_its_size_in_the_spool(tmp_path, first):
    site, path = wired_site(tmp_path / "site", sensors=2000), tmp_path / "pier.csv"
    lines = (f"{START_S + 30 * n}{',600.0' * 8}\n" for n in range(400))
    path.write_text(f"time,{','.join(site.names[first : first + 8])}\n{''.join(lines)}")
    with closing(Bench(tmp_path / "feed", site, path, now_s=START_S + 86_400)) as bench:
        empty_bytes = stored_bytes(bench.spool.db)
        assert len(bench.run(600)) >= 400
        added_bytes = stored_bytes(bench.spool.db) - empty_bytes
    assert added_bytes < 20 * path.stat().st_size


def test_a_few_fast_gauges_beside_many_slow_ones_cost_the_medians_only_their_readings(tmp_path):
    site, first_ms = wired_site(tmp_path, sensors=2000), FIRST_BLOCK * BLOCK_MS
    digest, readings = History.begin(site).digests[0], 0
    with closing(sqlite3.connect(":memory:")) as db:
        book = MedianBook(db)
        empty_bytes = stored_bytes(db)
        for second in range(300):
            values = np.where(np.arange(2000) < (8 if second else 2000), 600.0, np.nan)
            own = book.columns.readings(site, np.arange(2000), values, values * np.nan)
            book.take(first_ms + 1000 * second, digest, own, 0)
            readings += np.isfinite(values).sum()
        added_bytes = stored_bytes(db) - empty_bytes
    assert added_bytes < 200 * readings
