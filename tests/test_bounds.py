"""Live readings go first, and the work of a step is bounded by its readings. These tests time nothing."""

import sqlite3
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest

from harness.archives import FIRST_BLOCK
from harness.feeds import Bench, Logger, append, wired_site
from harness.known import known_issue, symptom
from oddspan.feed import cells, process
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


@known_issue("each round takes some hundred bytes in the spool, however few its records are")
def test_a_single_gauge_s_backlog_takes_under_twenty_times_its_size_in_the_spool(tmp_path):
    site, path = wired_site(tmp_path / "site"), tmp_path / "pier.csv"
    path.write_text("time,H1\n" + "".join(f"{START_S + 30 * n},600\n" for n in range(1000)))
    with closing(Bench(tmp_path / "feed", site, path, now_s=START_S + 30_000)) as bench:
        empty_bytes = stored_bytes(bench.spool.db)
        assert len(bench.run(70)) == 1000
        added_bytes = stored_bytes(bench.spool.db) - empty_bytes
    with symptom():
        assert added_bytes < 20 * path.stat().st_size


def late_logger(tmp_path, sensors):
    """A feed that has made a round, and the way to give it eight gauges' records from before that."""
    site, path = wired_site(tmp_path / "site", sensors), tmp_path / "pier.csv"
    append(path, f"time,{','.join(site.names[sensors - 8 : sensors])}\n")
    bench = Bench(tmp_path / "feed", site, path, now_s=START_S)

    def deliver(times_s):
        append(path, "".join(f"{at_s}{',600' * 8}\n" for at_s in times_s))
        bench.run(70)
        bench.save()

    deliver([START_S])
    return bench, deliver


def test_a_late_backlog_s_medians_take_little_room_for_the_sensors_that_it_lacks(tmp_path):
    bench, deliver = late_logger(tmp_path, 2000)
    with closing(bench):
        deliver(range(START_S - 20 * BLOCK_MS // 1000, START_S, BLOCK_MS // 1000))
        before_bytes, book = stored_bytes(bench.spool.db), bench.spool.medians
        book.batches.add(batches := book.new_batches(bench.history, bench.now_s), bench.history)
        rows = sum(len(each.rows) for each in batches)
        assert rows >= 40_000 and stored_bytes(bench.spool.db) - before_bytes < 4 * rows


@known_issue("the log finds a late verdict only by its digest, so the spool keeps each one's for good")
def test_the_spool_keeps_nothing_for_each_late_verdict_of_a_round_that_it_has_forgotten(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(cells, "KEPT_BYTES", 0)
    bench, deliver = late_logger(tmp_path, 8)
    with closing(bench):
        deliver(range(START_S - 3000, START_S, 30))
        deliver([START_S + 150])
        (kept,) = bench.spool.db.execute("SELECT count(*) FROM late").fetchone()
    assert len(bench.late) == 100
    with symptom():
        assert kept < 10


@known_issue("a new spool reads the whole log before it judges anything")
def test_a_live_overload_does_not_wait_until_a_new_spool_has_read_the_whole_log(tmp_path):
    site, path = wired_site(tmp_path / "site", more="high_high = 800"), tmp_path / "pier.csv"
    logger = Logger(site, START_S, overloads=[300])
    append(path, logger.header + logger.lines(range(300)))
    with closing(Bench(tmp_path / "feed", site, path, now_s=START_S + 9000)) as bench:
        bench.run()
        bench.save()
        bench.lose_folder()
        path.write_text(logger.header + logger.lines([300]))
        for _ in range(8):
            bench.step()
        at_first = bench.verdicts()
        assert [bool(each.channels[0].beyond) for each in at_first + bench.run()] == [True]
    with symptom():
        assert at_first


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
