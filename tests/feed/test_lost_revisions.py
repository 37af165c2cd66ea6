"""Revisions that a restore has lost come back whole or not at all. Until then the feed only spools."""

import os
import time
from contextlib import closing

import pytest

from harness.feeds import Bench, Fed, Logger, append, readings, wired_site
from harness.known import known_issue, symptom
from harness.processes import oddspan, until
from harness.sites import random_site
from harness.two_sides import PierLogger, add_fed_channel
from oddspan.feed.recovery import Loss
from oddspan.feed.spool import visit
from oddspan.log.values import values_of
from oddspan.protocol.kept import KeptRevisions
from oddspan.site.history import History
from oddspan.site.load import load_site


class Pier:
    """A logger's records, each judged as it comes, under zeros that change."""

    def __init__(self, bench, logger, path, folder):
        self.bench, self.logger, self._path, self._folder, self._records = bench, logger, path, folder, 0
        append(path, logger.header)

    def record(self):
        append(self._path, self.logger.lines([self._records]))
        self._records += 1
        verdicts = self.bench.run(15)
        self.bench.save()
        self.bench.now_s += 15
        return verdicts

    def revise(self, zero, more="", dated=True, sensors=8):
        """A second before the next record. The same terms give the same files."""
        site = wired_site(self._folder / "revised", sensors, more=more, columns={"zero": zero})
        self.bench.now_s -= 1
        self.bench.revise(site, dated=dated)
        self.bench.now_s += 1

    @property
    def zeros(self):
        """Those of the log's verdicts, once the feed has done all that it can."""
        self.bench.run(0)
        self.bench.save()
        verdicts = (each for each, _ in self.bench.saved)
        return [self.logger.values(each.tick)[0] - values_of(each)[0].value for each in verdicts]


@pytest.fixture
def pier(begin, path, tmp_path):
    return Pier(*begin(), path, tmp_path)


@pytest.fixture
def restored(pier):
    """The log has record 0. It has lost records 1 and 2, and their zeros of 100 and 200."""
    pier.record()
    backup = pier.bench.backup()
    for zero in 100, 200:
        pier.revise(zero)
        pier.record()
    pier.bench.restore(backup)
    return pier


def test_a_feed_judges_nothing_and_says_so_while_the_log_lacks_its_revisions(restored, path):
    for _ in range(2):
        assert restored.record() == []
        assert "lacks the site's revisions 1 to 2" in restored.bench.feed.standstill
        restored.bench.restart()
    path.unlink()
    times = [each.saved_ms for each in restored.bench.recover()]
    assert restored.zeros == [0, 100, 200, 200, 200] and not restored.bench.feed.standstill
    assert [each / 1000 - restored.logger.start_s for each in times] == [29, 59]


def test_recovered_revisions_date_a_backlog_though_the_feed_s_folder_is_then_lost(restored):
    restored.bench.recover()
    restored.bench.lose_folder()
    assert restored.zeros == [0, 100, 200]


def test_discarded_revisions_leave_their_rounds_to_the_log_s(restored):
    restored.bench.recover(discard=True)
    restored.record()
    assert restored.zeros == [0, 0, 0, 0]


def test_a_discard_does_not_count_for_the_next_restore(restored):
    backup = restored.bench.backup()
    restored.bench.recover(discard=True)
    restored.revise(300)
    restored.record()
    restored.bench.restore(backup)
    assert restored.record() == [] and restored.bench.lacks_revisions


@pytest.mark.parametrize("loses_folder", [False, True])
@pytest.mark.parametrize(
    ("newer", "choice", "zeros"),
    [
        (200, {}, [0, 100, 200, 200]),
        (300, {"keep_newer": True}, [0, 100, 200, 300]),
        (300, {"keep_newer": False}, [0, 100, 200, 200]),
        (300, {"discard": True}, [0, 0, 0, 300]),
    ],
)
def test_a_revision_from_after_the_restore_frees_no_record_and_does_not_reach_back(
    restored, newer, choice, zeros, loses_folder
):
    restored.revise(newer)
    assert restored.record() == []
    restored.bench.recover(**choice)
    if loses_folder:
        restored.bench.lose_folder()
    assert restored.zeros == zeros


@pytest.mark.parametrize("has_newer", [False, True])
@pytest.mark.parametrize("saved", [1, 2])
def test_a_recovery_that_is_cut_short_goes_on_where_it_stopped(restored, has_newer, saved):
    bench = restored.bench
    if has_newer:
        restored.revise(300)
    count = len(bench.history.revisions)
    revisions = bench.recover()
    bench.history = bench.history.first(count + saved)
    assert bool(restored.record()) == (saved == len(revisions))
    assert bench.recover() == revisions[saved:]
    assert restored.zeros == [0, 100, 200, 300 if has_newer else 200]


def test_a_gauge_can_go_back_to_the_earlier_of_two_lost_zeros(restored):
    restored.bench.recover()
    restored.revise(100)
    restored.record()
    assert restored.zeros == [0, 100, 200, 100]


@pytest.mark.parametrize(
    "terms",
    [{"more": "high = 100"}, {"more": "range = [0, 600]"}, {"sensors": 7}],
    ids=["a limit", "a range", "a retirement"],
)
def test_the_lost_rounds_come_back_as_they_were(pier, terms):
    backup = pier.bench.backup()
    pier.record()
    pier.revise(0, **terms)
    pier.record()
    before = [(each.revision, each.channels, readings(each)) for each in pier.bench.rounds]
    pier.bench.restore(backup)
    assert pier.zeros == []
    pier.bench.recover()
    pier.bench.run()
    assert [(each.revision, each.channels, readings(each)) for each in pier.bench.verdicts()] == before


@pytest.mark.parametrize("was", ["ignored", "retired"])
def test_a_sensor_whose_return_was_lost_loses_no_reading(pier, was):
    pier.record()
    pier.revise(0, '[readings]\nignore = ["H8"]' * (was == "ignored"), sensors=7)
    pier.record()
    backup = pier.bench.backup()
    pier.revise(0)
    pier.record()
    pier.bench.restore(backup)
    pier.record()
    pier.bench.recover()
    assert len(pier.zeros) == 4
    assert [readings(each) for each in pier.bench.rounds[2:]] == [pier.logger.values(n) for n in (2, 3)]


@pytest.mark.parametrize("release", ["0.4.0", "0.4.1"])
@pytest.mark.parametrize("is_lost", [False, True], ids=["its rounds", "its revision too"])
def test_a_zero_counts_though_a_restore_came_before_the_upgraded_feed_first_ran(
    pier, tmp_path, release, is_lost
):
    bench, kept = pier.bench, tmp_path / "feed" / "revisions"
    pier.record()
    saved, history = bench.backup()
    pier.record()
    pier.revise(200, dated=release == "0.4.1")
    KeptRevisions(kept.parent).keep("log", bench.history, [bench.voice])
    until(kept.exists)
    os.utime(kept, (bench.now_s - 1, bench.now_s - 1))
    pier.record()
    with bench.spool.transaction():
        bench.spool.db.execute("DELETE FROM revisions")
        if release == "0.4.0":
            bench.spool.state.intervals, bench.spool.state.reached = [], 0
    bench.restore((saved, history if is_lost else bench.history))
    bench.restart()
    assert bool(bench.recover()) == is_lost
    assert pier.zeros == [0, 0, 200]


def test_one_command_brings_back_what_a_real_restore_has_lost(processes, tmp_path, path):
    site = wired_site(tmp_path / "site", round_seconds=2)
    logger, backup = Logger(site, int(time.time()) - 4), tmp_path / "backup"
    append(path, logger.header + logger.lines([0]))
    fed = Fed(processes, site, "--feed", path)
    fed.await_records(logger, 1)
    assert oddspan("backup", fed.data / "a", backup).returncode == 0
    revised = wired_site(tmp_path / "revised", round_seconds=2, columns={"zero": 200}).folder
    assert oddspan("revise", revised, "--to", fed.url, "--yes", "--comment", "new gauges").returncode == 0
    record = int(time.time() - logger.start_s) // 2 + 2
    append(path, logger.lines([record]))
    until(lambda: [each for each in fed.verdicts() if each["covered"] and each["revision"] == 1])
    fed.kill(*"abc")
    fed.restore(backup)
    until(lambda: "recover-revisions" in fed.status.get("stalls", {}).get("rounds", ""))
    with closing(visit(fed.data)) as spool:  # The feed can stand still before it has heard a leader.
        until(lambda: spool.recall("loss", Loss))
    fed.kill("gateway_0")
    fed.start("gateway_0")
    done = oddspan("recover-revisions", fed.data, "--to", fed.url, "--yes")
    assert "(new gauges)" in done.stdout and "Saved revision 1 again" in done.stdout, done.stderr
    (verdict,) = until(lambda: [each for each in fed.verdicts() if each["covered"] and each["tick"]])
    top = verdict["channels"]["strain"]["top"][0]
    assert top["value"] == logger.values(record)[logger.names.index(top["sensor"])] - 200
    assert "knows of no lost revision" in oddspan("recover-revisions", fed.data, "--to", fed.url).stdout


def test_a_restore_from_before_the_fed_side_is_a_loss_of_revisions(tmp_path):
    mesh = History.begin(random_site(folder := tmp_path / "site", "disc", 12, rounds=3))
    add_fed_channel(folder)
    logger = PierLogger(site := load_site(folder), 1_805_961_600)
    with closing(Bench(tmp_path / "feed", site, now_s=logger.start_s)) as bench:
        bench.history = mesh.of_feed
        assert not bench.feed.follow(bench.history, bench.voice, bench.now_s) and not bench.feed.standstill
        backup, bench.history = bench.backup(), mesh.then(mesh.draft(site.files)).of_feed
        append(logger.path, logger.header + logger.lines([0]))
        assert bench.run(5)
        bench.restore(backup)
        bench.feed.follow(bench.history, bench.voice, bench.now_s)
        assert bench.lacks_revisions and bench.spool.recall("loss", Loss).lost[0].number == 1


@pytest.mark.parametrize("is_fast", [False, True])
@pytest.mark.parametrize(("record_s", "revision_s"), [(46, 50), (40, 35)])
def test_a_record_across_a_revision_from_its_round_has_the_zero_of_its_own_time(
    begin, path, tmp_path, record_s, revision_s, is_fast
):
    more = "low = 100\nhigh = 1000"
    bench, logger = begin(more=more, columns={"zero": 0})
    append(path, f"time,H1\n{logger.stamp(0)},600\n")
    bench.run(revision_s)
    bench.revise(wired_site(tmp_path / "revised", more=more, columns={"zero": 2000}), dated=True)
    bench.now_s += 30
    own = 1001 if is_fast else 601  # A fast logger's further record is saved only as a peak.
    values = {at_s: 600 for at_s in range(30, 61, 3) if is_fast} | {record_s: own}
    for at_s, value in sorted(values.items()):
        append(path, f"{logger.stamp(at_s / 30)},{value + 2000 * (at_s > revision_s)}\n")
    for _ in range(12):
        bench.run(20)
        bench.save()
    assert {x for each, _ in bench.saved for x in readings(each)} == {600, own}


def test_an_added_gauge_s_first_records_keep_its_first_zero_though_its_last_was_saved_first(
    begin, path, tmp_path
):
    def revise(zero):
        bench.revise(wired_site(tmp_path / f"zero {zero}", 9, columns={"zero": zero}), dated=True)
        bench.run(60)

    bench, logger = begin(columns={"zero": 0})
    append(path, f"time,H1,H9\n{logger.stamp(0)},600,609\n")
    bench.run(20)
    bench.save()
    backup = bench.backup()
    for zero in 0, 300:
        revise(zero)
    bench.restore(backup)
    revise(300)
    bench.recover()
    bench.run(20)
    bench.save()
    assert [*map(readings, bench.late)] == [[600, 609]]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("zeros", [[100], [100, 200]])
def test_a_feed_needs_no_command_once_all_lost_revisions_have_been_saved_again(pier, zeros, restarts):
    pier.record()
    backup = pier.bench.backup()
    for zero in zeros:
        pier.revise(zero)
        pier.record()
    pier.bench.restore(backup)
    for zero in zeros:
        assert pier.record() == []
        pier.revise(zero)
        if restarts:
            pier.bench.restart()
    pier.record()
    assert pier.zeros == [0, *zeros, *[zeros[-1]] * (len(zeros) + 1)] and not pier.bench.feed.standstill
    pier.bench.lose_folder()
    assert len(pier.zeros) == 2 * len(zeros) + 2


@known_issue("a feed whose revisions the log lacks stands still until `recover-revisions` is run")
def test_live_records_are_judged_once_the_site_that_a_restore_lost_is_saved_again(restored):
    restored.revise(200)
    verdicts = [each for _ in range(3) for each in restored.record()]
    assert verdicts or restored.bench.lacks_revisions
    with symptom():
        assert any(each.tick >= 3 and each.covered == 8 for each in verdicts)


def test_a_new_zero_counts_at_once_though_an_overload_had_its_round_judged_early(begin, path, tmp_path):
    more = "high_high = 800"
    bench, logger = begin(more=more, columns={"zero": 0})
    append(path, f"time,H1\n{logger.stamp(0)},600\n")
    bench.run(17)
    append(
        path, "".join(f"{logger.stamp(at_s / 30)},{950 if at_s == 17 else 600}\n" for at_s in range(1, 18))
    )
    bench.run(3)
    bench.save()
    bench.revise(wired_site(tmp_path / "revised", more=more, columns={"zero": 2000}), dated=True)
    for at_s in range(21, 70):
        bench.run(1)
        append(path, f"{logger.stamp(at_s / 30)},2600\n")
        bench.save()
    bench.run(60)
    bench.save()
    saved = {x for each, _ in bench.saved for x in readings(each)}
    assert 950 in saved
    assert saved == {600, 950}


def test_an_overload_in_a_backlog_is_saved_though_its_gauge_has_a_new_slope(tmp_path):
    more = 'high_high = 800\n[sources.pier]\npaths = ["../pier.csv"]\ntemperature_column = "T"'
    site, path = wired_site(tmp_path / "site", more=more, columns={"per_kelvin": 0}), tmp_path / "pier.csv"
    start_s = 1_800_000_000
    append(path, f"time,H1,T\n{start_s},600,20\n")
    with closing(Bench(tmp_path / "feed", site, now_s=start_s)) as bench:
        bench.run(200)
        bench.save()
        bench.revise(wired_site(tmp_path / "site", more=more, columns={"per_kelvin": 40}), dated=True)
        lines = ((950, 20) if at_s == 65 else (600, 10 + at_s % 2 * 20) for at_s in range(1, 150))
        append(path, "".join(f"{start_s + at_s},{x},{t}\n" for at_s, (x, t) in enumerate(lines, 1)))
        for _ in range(12):
            bench.run(20)
            bench.save()
        saved = [x for each, _ in bench.saved for x in readings(each)]
    assert saved.count(600) > 3
    assert 950 in saved
