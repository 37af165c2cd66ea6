"""A feed's medians, from records that come in any order and through restarts."""

import random
import re
import sqlite3
import time
from contextlib import closing
from datetime import UTC, datetime
from statistics import median

import numpy as np
import pytest

from harness.feeds import FEED, Bench, Fed, Logger, append, wired_site
from harness.known import known_issue, symptom
from harness.medians import FOUR_HOURS_S, Truth, rows_in, standing, weather
from harness.processes import until
from harness.sites import edit_site, with_cells
from oddspan import Results
from oddspan.medians import book
from oddspan.medians.outbox import MedianOutbox
from oddspan.medians.rule import passed_on
from oddspan.protocol.medians import MedianGap, MedianRow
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
    receipts, bench.spool.medians.batches._outbox = [], MedianOutbox()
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

    bench.log, bench.path = log, path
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


def true_medians(bench, records):
    return [median(column) for column in zip(*map(bench.logger.values, records), strict=True)]


def served(archive, block):
    """By sensor, the value or the reason for the gap."""
    rows = sorted(row for row in standing(archive).values() if row.block == block)
    return [row.gap.name if row.gap else row.value for row in rows]


def revise(bench, folder, threshold):
    site = edit_site(bench.history.sites[0].folder, folder, toml={"threshold = ": f"threshold = {threshold}"})
    bench.revise(load_site(site, live=True))


@pytest.mark.parametrize("how", ["again", "discard", "keep_newer"])
@pytest.mark.parametrize("has_waited", [False, True])
def test_the_medians_of_a_lost_revision_come_back_however_it_is_settled(bench, tmp_path, how, has_waited):
    backup = bench.backup()
    revise(bench, tmp_path / "lost", 1)
    bench.log(0, 30)
    deliver(bench, [])
    bench.log(30, 60)
    bench.restore(backup)
    archive = []
    if how == "keep_newer":
        revise(bench, tmp_path / "newer", 2)
    if has_waited:
        bench.run(70)
        deliver(bench, archive)
    bench.recover(discard=how == "discard")
    bench.run(70)
    bench.save()
    deliver(bench, archive)
    for block in 0, 1:
        assert served(archive, bench.first + block) == true_medians(bench, range(24 * block, 24 * block + 24))


@pytest.mark.parametrize("discard", [False, True])
def test_a_lost_revisions_medians_come_back_though_their_readings_are_forgotten(bench, tmp_path, discard):
    bench.spool.medians._kept_bytes, backup, site = 0, bench.backup(), bench.history.site
    bench.revise(
        load_site(edit_site(site.folder, tmp_path / "lost", sensors=with_cells("zero", H2=40)), live=True)
    )
    bench.log(0, 80)
    deliver(bench, [])
    with bench.spool.transaction():
        bench.spool.db.execute("UPDATE rounds SET cells = NULL WHERE cells IS NOT NULL")
    bench.restore(backup)
    revise(bench, tmp_path / "newer", 2)
    bench.recover(discard=discard)
    bench.run(70)
    deliver(bench, archive := [])
    wanted = true_medians(bench, range(24))
    assert served(archive, bench.first) == [wanted[0], "REVISED" if discard else wanted[1], *wanted[2:]]


@pytest.mark.parametrize("restarts", [False, True])
def test_medians_come_back_though_the_loss_is_heard_of_before_the_logs_revisions(bench, tmp_path, restarts):
    backup, site = bench.backup(), bench.history.site
    bench.revise(
        load_site(edit_site(site.folder, tmp_path / "lost", sensors=with_cells("zero", H2=40)), live=True)
    )
    bench.log(0, 30)
    deliver(bench, [])
    bench.losses += 1
    deliver(bench, [])
    bench.saved, bench.history = backup
    if restarts:
        bench.restart()
    bench.recover(discard=True)
    bench.run(70)
    bench.save()
    deliver(bench, archive := [])
    assert served(archive, bench.first) == true_medians(bench, range(24))


def test_late_records_for_a_forgotten_block_make_a_gap_though_the_thermometer_is_dead(bench, tmp_path):
    bench.spool.medians._kept_bytes, site = 0, bench.history.site
    warm = edit_site(site.folder, tmp_path / "warm", sensors=with_cells("per_kelvin", H1=2))
    bench.revise(load_site(warm, live=True))
    bench.log(0, 4)
    bench.log(24, 100)
    deliver(bench, archive := [])
    append(bench.path, bench.logger.lines(range(4, 24)))
    bench.run(70)
    deliver(bench, archive)
    first, *others = served(archive, bench.first)
    assert others == ["NO_ROOM"] * 7
    assert first == "NO_ROOM"


@pytest.mark.parametrize("is_touched", [False, True])
def test_an_exchange_makes_only_a_slice_of_a_block_s_rows(bench, monkeypatch, is_touched):
    monkeypatch.setattr(book, "_CHUNK_CELLS", 50)
    monkeypatch.setattr(book, "STEP_CELLS", 1)
    bench.log(0, 20)
    bench.log(24, 30)
    archive = []
    deliver(bench, archive, hears_receipts=False)
    assert 0 < len(archive) < 4
    append(bench.path, bench.logger.lines(range(20, 24)) * is_touched)
    for _ in range(12):
        bench.run(70)
        deliver(bench, archive)
    assert served(archive, bench.first) == true_medians(bench, range(24 if is_touched else 20))


def test_a_block_too_large_to_keep_still_takes_the_rest_of_its_backlog(bench):
    bench.spool.medians._kept_bytes = 1500
    bench.log(0, 14)
    bench.run(2 * FOUR_HOURS_S)
    deliver(bench, archive := [])
    append(bench.path, bench.logger.lines(range(14, 24)))
    bench.run(70)
    deliver(bench, archive)
    assert served(archive, bench.first) == true_medians(bench, range(24))


@pytest.mark.parametrize(("first", "late"), [(range(20), range(20, 24)), (range(4), range(4, 24))])
def test_late_records_for_a_forgotten_block_make_a_gap_and_no_median_of_a_part(bench, first, late):
    bench.spool.medians._kept_bytes = 0
    bench.log(first.start, first.stop)
    bench.log(24, 100)
    deliver(bench, archive := [])
    assert served(archive, bench.first) == true_medians(bench, first)
    append(bench.path, bench.logger.lines(late))
    bench.run(70)
    deliver(bench, archive)
    assert served(archive, bench.first) == ["NO_ROOM"] * 8


@pytest.mark.parametrize("keeps_file", [False, True])
def test_a_new_spool_gives_a_median_only_if_it_reads_the_whole_block_again(bench, keeps_file):
    bench.log(0, 10)
    bench.lose_folder()
    if not keeps_file:
        bench.path.write_text(bench.logger.header)
    bench.log(10, 30)
    deliver(bench, archive := [])
    assert served(archive, bench.first) == (true_medians(bench, range(24)) if keeps_file else ["NO_ROOM"] * 8)


def test_a_block_whose_rounds_are_all_refused_has_gaps(bench):
    bench.log(0, 24)
    bench.log(72, 80)
    deliver(bench, archive := [])
    assert served(archive, bench.first + 1) == served(archive, bench.first + 2) == ["NO_READING"] * 8


def test_a_book_of_0_5_0_keeps_its_readings_and_makes_its_rows_again(bench):
    bench.log(0, 40)
    deliver(bench, [])
    bench.close()
    with closing(sqlite3.connect(bench.spool.path)) as db:
        db.create_function(
            "with_warmth", 1, lambda x: np.column_stack([np.frombuffer(x), [np.nan] * 8]).tobytes()
        )
        db.executescript(
            "UPDATE median_rounds SET cells = with_warmth(cells);"
            "DROP TABLE median_log; DELETE FROM median_batches; ALTER TABLE median_rounds DROP columns;"
            "ALTER TABLE median_blocks DROP gap; ALTER TABLE median_blocks DROP stranded;"
            "ALTER TABLE median_blocks DROP earlier"
        )
    bench._open()
    bench.log(40, 50)
    deliver(bench, archive := [])
    for block in 0, 1:
        assert served(archive, bench.first + block) == true_medians(bench, range(24 * block, 24 * block + 24))


@pytest.mark.parametrize("cause", ["new folder", "upgrade", "restore"])
def test_rows_that_are_made_again_of_a_part_of_a_block_displace_no_median_of_0_5_0(bench, cause):
    """Its ranks were small. The feed has only read some of the block's records again."""
    bench.log(0, 30)
    deliver(bench, archive := [])
    archive = [row._replace(rank=24) for row in archive]
    bench.path.write_text(bench.logger.header + bench.logger.lines(range(20, 30)))
    bench.lose_folder()
    bench.run(70)
    if cause == "upgrade":
        with bench.spool.transaction():
            bench.spool.db.execute("UPDATE median_blocks SET earlier = NULL")
        bench.restart()
    elif cause == "restore":
        deliver(bench, [])
        bench.losses += 1
    bench.run(70)
    deliver(bench, again := [])
    assert served(again, bench.first) == ["NO_ROOM"] * 8
    assert served(archive + again, bench.first) == true_medians(bench, range(24))


@pytest.mark.parametrize("keeps_file", [False, True])
def test_a_gauge_without_its_thermometer_has_a_gap_only_if_its_first_readings_are_lost(
    bench, tmp_path, keeps_file
):
    warm = edit_site(bench.history.site.folder, tmp_path / "warm", sensors=with_cells("per_kelvin", H1=2))
    bench.revise(load_site(warm, live=True))
    bench.log(0, 12)
    if not keeps_file:
        bench.path.write_text(bench.logger.header)
    bench.lose_folder()
    bench.log(12, 30)
    deliver(bench, archive := [])
    assert served(archive, bench.first) == (true_medians(bench, range(24)) if keeps_file else ["NO_ROOM"] * 8)


@known_issue("a round of which any record is read again counts as known")
def test_a_gauge_without_its_thermometer_has_a_gap_if_only_its_own_first_readings_are_lost(bench, tmp_path):
    warm = edit_site(bench.history.site.folder, tmp_path / "warm", sensors=with_cells("per_kelvin", H1=2))
    bench.revise(load_site(warm, live=True))
    bench.log(0, 12)
    others = re.sub(r"(?m)^([^,]+),[^,]+", r"\1,", bench.logger.lines(range(12)))
    bench.path.write_text(bench.logger.header + others)
    bench.lose_folder()
    bench.log(12, 30)
    deliver(bench, archive := [])
    first, *rest = served(archive, bench.first)
    assert rest == true_medians(bench, range(24))[1:]
    with symptom():
        assert first == "NO_ROOM"


def test_a_lost_revision_s_rows_stay_if_it_only_spelt_the_unit_otherwise_or_they_had_no_reading(tmp_path):
    lost, respelt = (
        wired_site(tmp_path / str(n), more=f'unit = "{own}"') for n, own in enumerate(["microstrain", "µm/m"])
    )
    rezeroed = load_site(
        edit_site(lost.folder, tmp_path / "zero", sensors=with_cells("zero", H2=40)), live=True
    )
    rows = [MedianRow(0, 1, 600, None, 0, rank=9), MedianRow(1, 1, None, None, 0, MedianGap.NO_READING)]
    assert passed_on(rows, lost, respelt) == passed_on(rows, lost, rezeroed) == rows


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
