"""A feed's medians, from records that come in any order and through restarts."""

import random
import sqlite3
import time
from contextlib import closing
from datetime import UTC, datetime
from statistics import median

import pytest

from harness.feeds import FEED, Bench, Fed, Logger, append, wired_site
from harness.medians import FOUR_HOURS_S, Truth, rows_in, standing, weather
from harness.processes import until
from oddspan import Results
from oddspan.medians.outbox import MedianOutbox
from oddspan.protocol.medians import MedianGap
from oddspan.site.load import load_site

START_S, STEP_S = 1_790_000_000 // 600 * 600, 600


def lines(table, sensors, records):
    def line(n):
        cells = ("" if (each := table[n][sensor]) != each else repr(each) for sensor in sensors)
        return f"{datetime.fromtimestamp(START_S + n * STEP_S, UTC).isoformat()},{','.join(cells)}\n"

    return "".join(map(line, records))


def header(sensors):
    return f"time,{','.join(f'H{sensor + 1}' for sensor in sensors)}\n"


def deliver(bench, archive, hears_receipts=True):
    """As the feed's link does with a leader, until nothing is left."""
    receipts, bench.spool.medians._outbox = [], MedianOutbox()
    while True:
        with bench.spool.transaction():
            batches = bench.spool.medians.exchange(bench.history, bench.voice, receipts, bench.now_s)
        archive += rows_in(batches)
        if not (receipts := [each.digest for each in batches] * hears_receipts):
            return


@pytest.mark.parametrize("seed", range(8))
def test_each_median_is_of_all_its_records_however_late_they_come(tmp_path, seed):
    rng, records, loggers = random.Random(seed), 200, (range(5), range(5, 8))
    times_s = [START_S + n * STEP_S for n in range(records)]
    values, celsius = (each.tolist() for each in weather(8, times_s, seed))
    paths, warmth = [tmp_path / f"{name}.csv" for name in "ab"], tmp_path / "warmth.csv"
    for path, sensors in zip((*paths, warmth), (*loggers, range(8)), strict=True):
        path.write_text(header(sensors))
    site = wired_site(tmp_path / "site", round_seconds=STEP_S)
    bench = Bench(tmp_path / "feed", site, *paths, now_s=START_S, temperatures=(str(warmth),))
    archive, written, now = [], [0, 0], 0
    while min(written) < records:
        before, now = now, min(records, now + rng.randint(1, 30))
        bench.now_s = START_S + now * STEP_S
        append(warmth, lines(celsius, range(8), range(before, now)))
        for logger in (each for each in (0, 1) if rng.random() < (0.9, 0.3)[each]):
            append(paths[logger], lines(values, loggers[logger], range(written[logger], now)))
            written[logger] = now
        bench.run(70)
        bench.save()
        if rng.random() < 0.7:
            deliver(bench, archive, hears_receipts=rng.random() < 0.7)
        if rng.random() < 0.3:
            bench.restart()
    bench.run(FOUR_HOURS_S)
    deliver(bench, archive)
    truth, kept = Truth(values, celsius, times_s), standing(archive)
    assert kept.keys() == {(sensor, block) for sensor in range(8) for block in truth.rounds}
    for row in kept.values():
        truth.check(row, 1)
    assert len(archive) > len(kept)
    bench.close()


@pytest.fixture
def bench(tmp_path):
    site, path = wired_site(tmp_path / "site", round_seconds=STEP_S), tmp_path / "pier.csv"
    bench = Bench(tmp_path / "feed", site, path, now_s=START_S // FOUR_HOURS_S * FOUR_HOURS_S)
    bench.logger, bench.first = Logger(site, bench.now_s), int(bench.now_s // FOUR_HOURS_S)
    path.write_text(bench.logger.header)

    def log(first, stop):
        bench.now_s = bench.logger.start_s + (stop - 1) * STEP_S
        append(path, bench.logger.lines(range(first, stop)))
        bench.run(70)
        bench.save()

    bench.log = log
    yield bench
    bench.close()


def test_only_the_sensor_with_a_new_baseline_has_a_gap_for_that_block(bench, tmp_path):
    bench.log(0, 30)
    revised = wired_site(tmp_path / "revised", round_seconds=STEP_S, columns={"zero": 0})
    (table := revised.folder / "sensors.csv").write_text(table.read_text().replace("2,0,0,0", "2,0,0,40"))
    bench.revise(load_site(revised.folder, live=True), dated=True)
    bench.log(30, 80)
    deliver(bench, archive := [])
    assert len(archive) == 3 * 8
    assert [(row.sensor, row.block - bench.first, row.gap) for row in archive if row.gap] == [
        (1, 1, MedianGap.REVISED)
    ]
    assert [row.revision for row in archive if row.sensor == 1] == [0, 1, 1]


def test_medians_that_a_restore_may_have_lost_are_sent_again(bench):
    bench.log(0, 30)
    deliver(bench, archive := [])
    deliver(bench, archive)
    assert len(archive) == 8
    bench.losses += 1
    deliver(bench, archive)
    assert archive[:8] == archive[8:]


def test_a_spool_from_before_the_archive_gives_its_open_block_a_whole_median(bench):
    bench.log(0, 40)
    bench.close()
    with closing(sqlite3.connect(bench.spool.path)) as db:
        for table in "columns", "rounds", "blocks", "batches":
            db.execute(f"DROP TABLE median_{table}")
    bench._open()
    bench.log(40, 50)
    deliver(bench, archive := [])
    values = [bench.logger.values(record) for record in range(24, 48)]
    assert [(row.block, row.value) for row in archive] == [
        (bench.first + 1, median(column)) for column in zip(*values, strict=True)
    ]


def test_a_real_feeds_medians_reach_the_archive_through_kills(processes, tmp_path):
    site, path = wired_site(tmp_path / "site", round_seconds=STEP_S), tmp_path / "pier.csv"
    logger = Logger(site, (int(time.time()) // FOUR_HOURS_S - 8) * FOUR_HOURS_S)
    fed = Fed(processes, site, "--feed", path)
    append(path, logger.header + logger.lines(range(60)))
    fed.await_records(logger, 60)
    fed.kill(FEED, *"abc")
    append(path, logger.lines(range(60, 130)))
    fed.start(FEED, *"abc")
    fed.await_records(logger, 130)
    blocks = [[logger.values(n) for n in range(first, min(first + 24, 130))] for first in range(0, 130, 24)]
    wanted = [tuple(median(column) for column in zip(*block, strict=True)) for block in blocks]
    until(lambda: [row[1:] for row in Results(fed.url).archive(form="wide").rows()] == wanted)
