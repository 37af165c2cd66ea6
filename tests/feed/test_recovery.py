"""Each record is judged once, and by its own time's baseline, across revisions, restores and new folders."""

import re
import shutil

import pytest
from msgspec import structs

from harness.feeds import Bench, Logger, append, readings, wired_site
from harness.known import known_issue, symptom
from oddspan.errors import UserError
from oddspan.feed import cells, reports
from oddspan.log.decision import Decision
from oddspan.log.late import verdict_digest
from oddspan.log.values import values_of
from oddspan.site.load import load_site

BATCHES = "[feed]\nlate_seconds = 3700"


def long(logger, records, sensors=range(8)):
    rows = (f"{logger.stamp(r)},H{n + 1},{logger.values(r)[n]}\n" for r in records for n in sensors)
    return "time,sensor,value\n" + "".join(rows)


def saved(bench, seconds=15):
    """The verdicts that a run adds, which the log then saves."""
    verdicts = bench.run(seconds)
    bench.save()
    return verdicts


@pytest.mark.parametrize("loses_folder", [False, True])
def test_a_backlog_is_judged_by_the_zeros_of_its_own_rounds(begin, path, tmp_path, loses_folder):
    bench, logger = begin(path.parent, at=1)
    append(path, long(logger, [0], range(4)))
    saved(bench)
    bench.revise(wired_site(tmp_path / "revised", columns={"zero": 200}))
    append(path, long(logger, [1], range(4)))
    saved(bench)
    if loses_folder:
        bench.lose_folder()
    append(path.with_name("south.csv"), long(logger, [0, 1], range(4, 8)))
    wanted = [(0, logger.values(0)), (1, [each - 200 for each in logger.values(1)])]
    assert [(each.revision, readings(each)) for each in saved(bench)] == wanted


def edited(site, pattern, text):
    table = site.folder / "sensors.csv"
    table.write_text(re.sub(pattern, text, table.read_text()))
    return load_site(site.folder, live=True)


def less(logger, record, zero):
    return [each - zero for each in logger.values(record)]


@pytest.mark.parametrize("meanwhile", [Bench.run, Bench.restart, Bench.lose_folder])
def test_a_revision_does_not_reach_back_to_records_that_are_yet_to_come(begin, path, tmp_path, meanwhile):
    bench, logger = begin(more=BATCHES)
    append(path, logger.header + logger.lines([0]))
    saved(bench)
    for zero in 100, 200:
        bench.now_s += 60
        bench.revise(wired_site(tmp_path / f"{zero}", more=BATCHES, columns={"zero": zero}), dated=True)
        meanwhile(bench)
    append(path, logger.lines(range(1, 7)))
    wanted = [(n // 2, less(logger, n + 1, n // 2 * 100)) for n in range(6)]
    assert [(each.revision, readings(each)) for each in saved(bench)] == wanted


def test_a_station_s_fast_clock_puts_off_no_revision(begin, path, tmp_path):
    bench, logger = begin(more=BATCHES)
    append(path, logger.header + logger.lines([0]))
    saved(bench)
    bench.now_s += 3600
    bench.revise(wired_site(tmp_path / "revised", more=BATCHES, columns={"zero": 200}), dated=True)
    bench.now_s -= 3600
    bench.run(60)
    bench.restart()
    append(path, logger.lines([1]))
    assert [each.revision for each in saved(bench)] == [1]


def test_no_round_names_an_earlier_revision_than_the_one_before(begin, path, tmp_path):
    bench, logger = begin(path.parent)
    append(path, logger.header + logger.lines([0]))
    saved(bench)
    bench.now_s += 200
    site = wired_site(tmp_path / "revised", 9, columns={"zero": 0})
    bench.revise(edited(site, r"(H[19],.*,)0", r"\g<1>200"), dated=True)
    append(path, logger.lines([1, 2, 4]))
    append(path.with_name("new.csv"), f"time,H9\n{logger.stamp(2)},800\n")
    assert [*map(readings, bench.run(15))] == [logger.values(1), logger.values(2), [], logger.values(4)]
    bench.restart()
    assert saved(bench) == []  # Of two verdicts for an unsaved round, the log would take the fuller.
    (late,) = saved(bench)
    assert [each.revision for each in bench.rounds] == [0] * 5
    assert (late.tick, late.revision, readings(late)) == (2, 1, [*logger.values(2)[1:], 600])
    assert late.unreached == [(0, 1)]
    before = [*bench.saved]
    bench.restore((before[:2], bench.history))
    assert saved(bench) and saved(bench) and bench.saved == before


def test_a_spool_that_never_knew_its_rounds_revisions_learns_them_from_the_log(begin, path, tmp_path):
    bench, logger = begin(path.parent, at=40)
    for half in range(2):
        append(path, long(logger, range(20 * half, 20 * half + 20), range(4)))
        saved(bench)
        bench.revise(wired_site(tmp_path / f"revised-{half}", columns={"zero": 200 + half}))
    with bench.spool.transaction():
        bench.spool.state.intervals, bench.spool.state.reached = [], 0  # As 0.4.0 leaves them.
    bench.restart()
    append(path.with_name("south.csv"), long(logger, [0, 39], range(4, 8)) + long(logger, [40]))
    wanted = [logger.values(0), less(logger, 39, 200), less(logger, 40, 201)]
    assert [readings(each) for each in saved(bench)] == wanted


def test_readings_of_a_sensor_that_a_restore_lost_are_judged_once_it_is_added_again(begin, path, tmp_path):
    bench, logger = begin(at=2)
    bench.run()
    backup, site = bench.backup(), wired_site(tmp_path / "revised", 9)
    bench.revise(site)
    logger = Logger(site, logger.start_s)
    append(path, long(logger, range(3), range(9)) + f"{logger.stamp(0)},H9,900\n")
    judged = [readings(each) for each in saved(bench)]
    bench.restore(backup)
    bench.recover(discard=True)
    assert {each.covered for each in saved(bench)} == {8} and "(H9)" in bench.warning
    bench.restart()
    assert saved(bench) == [] and "(H9)" in bench.warning
    bench.revise(site, dated=True)
    assert [readings(each) for each in saved(bench)] == judged and "(H9)" not in bench.warning


def test_a_restore_that_numbers_added_sensors_anew_gives_each_its_own_readings(begin, path, tmp_path):
    def roster(*added):
        folder = wired_site(tmp_path / "-".join(added)).folder
        append(folder / "sensors.csv", "".join(f"{name},strain,0,0,0\n" for name in sorted(added)))
        return load_site(folder, live=True)

    bench, logger = begin()
    bench.run()
    backup = bench.backup()
    for added in ["Z"], ["Z", "A"]:
        bench.revise(roster(*added))
    append(path, f"time,A,Z\n{logger.stamp(0)},600,400\n")
    saved(bench)
    bench.restore(backup)
    bench.revise(roster("A", "Z"))
    bench.recover()
    (verdict,) = saved(bench)
    names = bench.history.site.names
    assert {names[n]: each.value for n, each in values_of(verdict).items()} == {"A": 600, "Z": 400}


def test_a_loss_that_cost_no_verdict_has_none_judged_again(begin, path, tmp_path):
    bench, logger = begin(at=40)
    append(path, logger.header + logger.lines(range(40)))
    saved(bench)
    bench.revise(wired_site(tmp_path / "revised", columns={"zero": 200}))
    bench.restore(bench.backup())
    assert saved(bench) == []


def test_a_restore_brings_back_the_late_verdicts_on_rounds_that_it_kept(begin, path):
    bench, logger = begin(path.parent, at=4)
    append(path, long(logger, range(4), range(4)))
    saved(bench)
    backup = bench.backup()
    append(path.with_name("south.csv"), long(logger, range(4), range(4, 8)))
    append(path, f"{logger.stamp(1)},H1,900\n")
    lost = [(each.name, readings(each)) for each in saved(bench)]
    bench.restore(backup)
    assert len(lost) == 5 and [(each.name, readings(each)) for each in saved(bench)] == lost
    bench.restore(bench.backup())
    assert saved(bench) == []


def test_a_backup_without_rounds_gets_them_all(begin, path):
    bench, logger = begin(at=3)
    backup = bench.backup()
    append(path, logger.header + logger.lines(range(3)))
    saved(bench)
    bench.restore(backup)
    saved(bench)
    assert [readings(each) for each in bench.rounds] == [logger.values(n) for n in range(3)]


@pytest.mark.parametrize("since", [None, "2027-03-25T08:00:30Z"])
def test_a_new_folder_judges_just_what_the_log_lacks(begin, path, since):
    bench, logger = begin(path.parent, at=40, since=since)
    append(path, long(logger, range(40), range(6)))
    last = saved(bench)[-1]
    bench.lose_folder()
    assert saved(bench) == []
    append(path.with_name("tower.csv"), long(logger, [39, 40], [6, 7]))
    late, timely = saved(bench)
    assert (late.name, readings(late)) == (last.name, logger.values(39))
    assert (timely.clock, timely.tick, timely.covered) == (last.clock, last.tick + 1, 2)


@pytest.mark.parametrize("late", [False, True])
def test_a_gauge_that_sticks_is_reported_through_restarts_and_however_late(begin, path, late):
    bench, logger = begin(path.parent, at=200)
    append(path, long(logger, range(200), [0]) if late else "")
    bench.run(15)
    lines = [f"{logger.stamp(n)},{logger.values(n)[7] if n < 160 else 600}\n" for n in range(200)]
    for text in "time,H8\n" + "".join(lines[:170]), "".join(lines[170:]):
        append(path.with_name("south.csv"), text)
        bench.run(15)
        bench.restart()
    assert {sensor for each in bench.verdicts() for sensor, stuck in each.motions if stuck} == {7}


def test_what_is_being_learnt_outlasts_a_restart(begin, path, tmp_path):
    bench, logger = begin(at=61, more="[learning]\nall = true")
    append(path, logger.header + logger.lines(range(60)))
    bench.run()
    bench.restart()
    bench.revise(wired_site(tmp_path / "revised"))
    append(path, logger.lines([60]))
    assert [len(each.lines) for each in bench.run()] == [8]


def test_a_revision_with_an_interval_that_no_feed_could_start_with_is_refused(begin, tmp_path):
    bench, _ = begin()
    with pytest.raises(UserError, match="take interval_seconds out"):
        bench.revise(wired_site(tmp_path / "revised", more="[readings]\ninterval_seconds = 60"))


def set_back(logger, record):
    return logger.lines([record]).replace(logger.stamp(record), logger.stamp(0))


@pytest.mark.parametrize("more", ["", "[feed]\nsave_values = false"])
@pytest.mark.parametrize("loses_folder", [False, True])
def test_a_second_record_for_a_round_whose_values_are_forgotten_is_judged(
    begin, path, monkeypatch, loses_folder, more
):
    monkeypatch.setattr(cells, "KEPT_BYTES", cells.KEPT_BYTES * loses_folder)
    bench, logger = begin(at=2, more=more)
    logger = Logger(bench.history.site, logger.start_s, overloads=[2])
    for text in logger.header + logger.lines([0]), logger.lines([1]):
        append(path, text)
        assert len(saved(bench)) == 1
    if loses_folder:
        path.write_text(logger.header + logger.lines([1]))
        bench.lose_folder()
        assert saved(bench) == []
    append(path, set_back(logger, 2))
    bench.feed.gather(bench.now_s, at_once=True)
    bench.feed.read(bench.now_s)
    bench.restart()
    (late,) = saved(bench, 100)
    assert late.name == bench.rounds[0].name and values_of(late)[3].value == logger.values(2)[3]
    assert more or readings(late) == logger.values(2)
    assert late.rivals == [(0, len(logger.values(2)))]


def test_a_file_that_comes_again_gives_no_verdict_on_forgotten_rounds(begin, path, monkeypatch, tmp_path):
    monkeypatch.setattr(cells, "KEPT_BYTES", 0)
    bench, logger = begin(at=12)
    append(path, logger.header)
    for record in range(12):
        append(path, logger.lines([record]))
        assert len(saved(bench, 0)) == 1
        if record % 4 == 0:
            bench.revise(wired_site(tmp_path / f"revised-{record}", columns={"zero": 200 + record}))
    path.write_text("\n" + path.read_text())
    assert saved(bench) == [] and not bench.warning


@pytest.mark.parametrize("loses_folder", [False, True])
def test_a_second_record_for_a_forgotten_late_verdict_is_judged(begin, path, monkeypatch, loses_folder):
    monkeypatch.setattr(cells, "KEPT_BYTES", 0)
    bench, logger = begin(at=2)
    for text in logger.header + logger.lines([-1, 1]), logger.lines([0]), logger.lines([2]):
        append(path, text)
        assert saved(bench)
    if loses_folder:
        path.write_text(logger.header + logger.lines([2]))
        bench.lose_folder()
    append(path, set_back(logger, 3))
    assert logger.values(3) in [readings(each) for each in saved(bench, 100)]


def test_a_repeat_of_a_forgotten_late_verdict_s_record_gives_nothing(begin, path, monkeypatch):
    monkeypatch.setattr(cells, "KEPT_BYTES", 0)
    bench, logger = begin(at=2)
    for text in logger.header + logger.lines([-1, 1]), logger.lines([0]), logger.lines([2]):
        append(path, text)
        saved(bench)
    append(path, logger.lines([0]))
    assert saved(bench) == [] and "repeats" not in bench.warning


def test_a_second_record_is_judged_though_the_first_one_s_value_was_never_saved(begin, path, monkeypatch):
    monkeypatch.setattr(cells, "KEPT_BYTES", 0)
    bench, logger = begin(at=1, more="[feed]\nsave_values = false")
    for text in logger.header + logger.lines([0]), logger.lines([1]):
        append(path, text)
        saved(bench)
    unlisted = min({*range(8)} - values_of(bench.rounds[0]).keys())
    path.write_text(f"time,H{unlisted + 1}\n{logger.stamp(0)},900\n")
    assert 900 in [value for each in saved(bench) for value in readings(each)]


def test_a_repeat_whose_first_values_were_never_saved_adds_nothing_to_the_log(begin, path, monkeypatch):
    monkeypatch.setattr(cells, "KEPT_BYTES", 0)
    bench, logger = begin(at=2, more="[feed]\nsave_values = false")
    for text in logger.header + logger.lines([0]), logger.lines([1]), logger.lines([2]):
        append(path, text)
        saved(bench)
    path.write_text("\n" + path.read_text())
    saved(bench)
    assert (len(bench.rounds), bench.late) == (3, [])


def test_a_from_that_lies_ahead_is_told_and_ends_with_its_option(begin, path):
    bench, logger = begin(since="2028-03-25T08:00Z")
    assert bench.run() == [] and "--from passes over all records until 2028" in bench.warning
    bench.close()
    bench, _ = begin()
    append(path, logger.header + logger.lines([0]))
    assert [readings(each) for each in bench.run()] == [logger.values(0)]


def test_a_restore_brings_back_a_second_record_whose_verdict_the_spool_never_noted(begin, path):
    bench, logger = begin(at=1)
    append(path, logger.header + logger.lines(range(2)))
    saved(bench)
    backup = bench.backup()
    append(path, set_back(logger, 2))
    saved(bench)
    with bench.spool.transaction():
        bench.spool.db.execute("UPDATE rivals SET verdict = NULL")  # As 0.4.0 leaves it.
    bench.restore(backup)
    assert [readings(each) for each in saved(bench)] == [logger.values(2)]


def test_a_gauge_that_stuck_before_the_spool_kept_its_motion_is_reported(begin, path):
    bench, logger = begin(at=200)
    lines = [f"{logger.stamp(n)},{logger.values(n)[7] if n < 160 else 600}\n" for n in range(200)]
    append(path, "time,H8\n" + "".join(lines[:170]))
    bench.run(15)
    with bench.spool.transaction():
        bench.spool.db.execute("DELETE FROM memory")  # As 0.4.0 leaves it.
    bench.restart()
    append(path, "".join(lines[170:]))
    assert {sensor for each in bench.run(15) for sensor, stuck in each.motions if stuck} == {7}


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_late_record_without_any_reading_gives_one_verdict_that_says_so(begin, path, is_refused):
    bench, logger = begin(path.parent, at=2)
    append(path, long(logger, range(0, 3, 1 + is_refused), range(6)))
    saved(bench)
    append(path.with_name("south.csv"), text := f"time,H7,H8\n{logger.stamp(1)},NaN,NaN\n")
    assert [(each.tick, each.no_reading) for each in saved(bench)] == [(1, [(6, 8)])]
    append(path.with_name("again.csv"), text.replace("08:00:30", "08:00:29") + text)
    assert saved(bench) == []
    bench.lose_folder()
    saved(bench)
    assert len(bench.late) == 1


def test_a_retired_sensor_s_earlier_readings_are_judged_though_they_come_after_that(begin, path, tmp_path):
    bench, logger = begin(more=BATCHES)
    append(path, logger.header + logger.lines([0]))
    saved(bench, 100)
    bench.revise(
        wired_site(tmp_path / "revised", 7, more=f'{BATCHES}\n[readings]\nignore = ["H8"]'), dated=True
    )
    append(path, logger.lines([1]))
    (verdict,) = saved(bench, 4000)[:1]
    assert readings(verdict) == logger.values(1)


def test_a_retired_sensor_s_later_readings_wait_for_nothing(begin, path, tmp_path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([0, 2]))
    saved(bench)
    bench.revise(wired_site(tmp_path / "revised", 7), dated=True)
    assert saved(bench, 70)[-1].covered == 7 and not bench.warning


@pytest.mark.parametrize("was_alive", [False, True])
def test_a_dead_gauge_is_awaited_only_once_through_restarts_and_revisions(begin, path, tmp_path, was_alive):
    bench, logger = begin(more=BATCHES, round_seconds=3600)
    append(path, logger.header + logger.lines([-1]) * was_alive)
    revised = wired_site(tmp_path / "revised", 8, 3600, BATCHES, {"zero": 1})
    for record, upset in enumerate([bench.run, bench.run, bench.restart, lambda: bench.revise(revised)]):
        upset()
        append(path, f"{logger.stamp(record)}{',600' * 7},NaN\n")
        assert [each.covered for each in bench.run()].count(7) == (record > 0)
        bench.run(3700)


@pytest.fixture
def between_batches(begin, path):
    """Record 0 is saved, and record 1 has been taken."""
    bench, logger = begin(more=BATCHES)
    append(path, logger.header + logger.lines([0]))
    saved(bench, 40)
    return bench, logger


def test_an_added_sensor_is_not_compared_across_its_channel_s_new_zeros(between_batches, path, tmp_path):
    bench, logger = between_batches
    bench.revise(site := wired_site(tmp_path / "revised", 9, columns={"zero": 600}), dated=True)
    logger = Logger(site, logger.start_s)
    append(path, logger.header + logger.lines([1]))
    assert [readings(each) for each in saved(bench)] == [logger.values(1)[:8]]
    assert [(each.revision, readings(each)) for each in saved(bench)] == [(1, less(logger, 1, 600)[8:])]


def test_an_added_sensor_brings_no_new_limit_on_earlier_readings(between_batches, path, tmp_path):
    bench, logger = between_batches
    bench.revise(wired_site(tmp_path / "revised", 9, more="high = 100"), dated=True)
    append(path, f"{logger.header.strip()},H9\n{logger.lines([1]).strip()},5\n")
    verdicts = saved(bench) + saved(bench)
    assert [(each.covered, each.channels[0].beyond) for each in verdicts] == [(8, ()), (1, ())]


@pytest.mark.parametrize("form", ["long", "message", "a logger of its own"])
def test_a_retired_sensor_s_backlog_is_read_in_any_form(between_batches, path, tmp_path, form):
    bench, logger = between_batches
    bench.revise(wired_site(tmp_path / "revised", 7), dated=True)
    if form == "message":
        bench.hear(("pier", f"H8,{logger.values(1)[7]},{logger.stamp(1)}"))
    else:
        own = f"time,H8\n{logger.stamp(1)},{logger.values(1)[7]}\n"
        path.write_text(long(logger, [1], [7]) if form == "long" else own)
    assert [readings(each) for each in saved(bench)] == [logger.values(1)[7:]] and "kept" not in bench.warning


def test_a_retired_logger_s_backlog_is_read_under_its_last_file_s_head(begin, path, tmp_path):
    bench, logger = begin(more=BATCHES)
    append(path, f"time,H8\n{logger.stamp(0)},600\n")
    saved(bench, 3700)
    bench.revise(wired_site(tmp_path / "revised", 7), dated=True)
    path.write_text(f"{logger.stamp(1)},400\n")
    assert [readings(each) for each in saved(bench)] == [[400]]


def test_a_retired_sensor_s_column_costs_no_later_line(between_batches, path, tmp_path):
    bench, logger = between_batches
    bench.revise(wired_site(tmp_path / "revised", 7), dated=True)
    append(path, f'{logger.lines([1])}{logger.stamp(2)}{",600" * 7},"1,234"\n')
    assert [readings(each) for each in saved(bench, 40)] == [logger.values(1), [600] * 7]


def test_a_name_that_is_spelt_anew_leaves_a_backlog_to_its_own_sensor(between_batches, path, tmp_path):
    bench, logger = between_batches
    bench.revise(edited(wired_site(tmp_path / "revised"), "H8", "h8"), dated=True)
    append(path, logger.header.replace("H8", "h8") + logger.lines([1, 2]))
    assert [(each.revision, each.covered) for each in saved(bench, 40) + saved(bench)] == [(0, 8), (1, 8)]


def test_a_backlog_keeps_its_temperatures_though_the_site_needs_none_by_now(begin, path, tmp_path):
    bench, logger = begin(more=BATCHES, columns={"per_kelvin": 5})
    append(path, f"{logger.header.strip()},temperature\n{logger.lines([0]).strip()},20\n")
    saved(bench, 40)
    bench.revise(wired_site(tmp_path / "revised"), dated=True)
    append(path, f"{logger.lines([1]).strip()},20\n")
    assert [readings(each) for each in saved(bench)] == [less(logger, 1, 100)]


def test_a_backlog_does_not_call_a_retired_sensor_unreached(between_batches, path, tmp_path):
    bench, logger = between_batches
    bench.revise(wired_site(tmp_path / "revised", 7, columns={"zero": 600}), dated=True)
    append(path, logger.lines([1]))
    (verdict,) = saved(bench)
    assert not verdict.unreached and readings(verdict) == logger.values(1)


def test_a_revision_does_not_reach_back_in_a_spool_that_never_knew_any(between_batches, path, tmp_path):
    bench, logger = between_batches
    with bench.spool.transaction():
        bench.spool.state.intervals, bench.spool.state.reached = [], 0  # As 0.4.0 leaves them.
    bench.revise(wired_site(tmp_path / "revised", columns={"zero": 200}), dated=True)
    bench.restart()
    append(path, logger.lines([1, 2]))
    assert [readings(each) for each in saved(bench)] == [logger.values(1), less(logger, 2, 200)]


def test_a_slow_logger_s_record_gets_the_zero_of_the_time_that_it_bears(between_batches, path, tmp_path):
    """It has the very bytes of a late one from before the revision."""
    bench, logger = between_batches
    bench.revise(wired_site(tmp_path / "revised", columns={"zero": 200}), dated=True)
    bench.run(50)
    append(path, logger.lines([3]).replace(logger.stamp(3), logger.stamp(1)))
    (verdict,) = saved(bench)
    assert readings(verdict) == logger.values(3)


def test_a_new_range_blanks_no_reading_from_before_its_revision(between_batches, path, tmp_path):
    bench, logger = between_batches
    bench.revise(wired_site(tmp_path / "revised", more="range = [-300, 300]"), dated=True)
    append(path, logger.lines([1]))
    (verdict,) = saved(bench)
    assert readings(verdict) == logger.values(1)


def test_held_readings_that_get_their_own_channel_are_not_compared_in_the_old_one(begin, path, tmp_path):
    bench, logger = begin(path.parent)
    append(path, f"time,H1 (mV),H2 (mV),H3 (mV)\n{logger.stamp(0)},601,602,603\n")
    saved(bench)
    append(path.with_name("south.csv"), f"time,H8 (V)\n{logger.stamp(0)},1\n")
    assert saved(bench) == []
    site = wired_site(tmp_path / "revised")
    append(site.folder / "site.toml", "[channels.coarse]\nresolution = 1\nhigh = 5\n")
    bench.revise(edited(site, "H8,strain", "H8,coarse"), dated=True)
    (late,) = saved(bench)
    assert not any(channel.threshold for channel in late.channels)
    assert (late.revision, readings(late)) == (1, [601, 602, 603, 1])
    site = bench.history.site
    bench.restore((bench.saved[:1], bench.history.first(1)))
    bench.recover(discard=True)
    assert saved(bench) == [] and "a channel of their unit" in bench.warning
    bench.revise(site, dated=True)
    assert saved(bench) == [late] and "their unit" not in bench.warning


def test_a_backlog_in_two_units_goes_by_the_revision_that_has_each(begin, path, tmp_path):
    def deliver(record, unit):
        header = ",".join(f"{name} ({unit})" for name in logger.names)
        append(path.with_name(f"{record}.csv"), f"time,{header}\n{logger.lines([record])}")
        return [(each.revision, readings(each)) for each in saved(bench, 70) if each.covered]

    bench, logger = begin(path.parent, at=3, more=BATCHES)
    deliver(0, "um/m")
    bench.revise(wired_site(tmp_path / "revised", more='unit = "mm/m"'), dated=True)
    for record, unit, revision in (7, "mm/m", 1), (1, "um/m", 0), (2, "mm/m", 1):
        assert deliver(record, unit) == [(revision, logger.values(record))]
    assert deliver(8, "um/m") == [] and "compares different units" in bench.warning


def test_an_old_copy_of_the_folder_judges_no_record_again(begin, path, tmp_path):
    bench, logger = begin(at=1100)
    append(path, logger.header + logger.lines([0]))
    saved(bench, 0)
    shutil.copytree(tmp_path / "feed", tmp_path / "copy")
    path.write_text(logger.header + logger.lines([1098, 1099]))
    saved(bench)
    bench.close()
    shutil.copytree(tmp_path / "copy", tmp_path / "feed", dirs_exist_ok=True)
    bench.restart()
    append(path, logger.lines([1100]))
    assert [readings(each) for each in saved(bench)] == [logger.values(1100)] and not bench.late


def test_a_backlog_with_many_gaps_does_not_pass_for_an_old_folder(begin, path):
    bench, logger = begin(at=22_000)
    append(path, logger.header + logger.lines(range(0, 22_001, 2000)))
    bench.saved = [(bench.run(15)[0], False)]
    assert bench.feed.follow(bench.history, bench.voice, bench.now_s)


@pytest.mark.parametrize("is_late", [False, True])
def test_a_restore_brings_back_a_verdict_on_records_without_a_reading(begin, path, is_late):
    bench, logger = begin(path.parent, at=1)
    append(path, long(logger, range(1 + is_late), range(6)))
    saved(bench)
    backup = bench.backup()
    append(path.with_name("south.csv"), f"time,H7,H8\n{logger.stamp(1)},NaN,NaN\n")
    (lost,) = saved(bench)
    for _ in range(2):
        bench.restore(bench.backup())
        assert saved(bench, 0) == []
        bench.restore(backup)
        assert saved(bench, 0) == [lost]


def test_a_new_folder_reports_a_gauge_that_had_just_stuck(begin, path):
    bench, logger = begin(at=200)
    lines = [f"{logger.stamp(n)},{logger.values(n)[7] if n < 160 else 600}\n" for n in range(200)]
    append(path, "time,H8\n" + "".join(lines[:170]))
    saved(bench)
    bench.lose_folder()
    append(path, "".join(lines[170:]))
    assert {sensor for each in bench.run(15) for sensor, stuck in each.motions if stuck} == {7}


def test_from_drops_what_the_spool_knows_of_earlier_records_that_lay_ahead(begin, path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([20, 40]))
    bench.run()
    bench.close()
    bench, _ = begin(since=logger.stamp(30))
    assert bench.spool.db.execute("SELECT count(*) FROM ahead").fetchone() == (1,)


def revise(bench, tmp_path, zero=0, more=""):
    """With that zero for H8."""
    folder = tmp_path / f"revised-{bench.losses}-{len(bench.history.sites)}"
    site = wired_site(folder, more=more, columns={"zero": 0})
    bench.revise(edited(site, r"(H8,.*,)0", rf"\g<1>{zero}"), dated=True)


def zeros_of_h8(bench, logger):
    """By record, the zero of each saved verdict that has H8's reading."""
    found = [(round(x.time_ms / 1000 - logger.start_s) // 30, values_of(x).get(7)) for x, _ in bench.saved]
    return sorted((record, logger.values(record)[7] - own.value) for record, own in found if own)


def test_an_old_folder_that_has_missed_only_late_verdicts_judges_no_record_again(begin, path):
    bench, logger = begin(path.parent)
    append(path, long(logger, [0], range(4)))
    saved(bench)
    snapshot = bench.snapshot()
    bench.hear(("south", long(logger, [0], [4, 5])))
    append(path.with_name("tower.csv"), long(logger, [0], [6, 7]))
    assert len(saved(bench)) == 1
    bench.lose_folder(snapshot)
    assert saved(bench) == []


def test_a_feed_s_own_late_verdicts_do_not_make_it_read_the_log(begin, path):
    bench, logger = begin(at=2)
    for text in logger.header + logger.lines([-1, 1]), logger.lines([0]), set_back(logger, 2):
        append(path, text)
        assert saved(bench, 20)
        bench.restart()
        assert bench.feed.follow(bench.history, bench.voice, bench.now_s)


@pytest.mark.parametrize("record", [2, 99])
def test_an_old_folder_from_before_the_clock_was_set_back_judges_no_record_again(
    begin, path, tmp_path, record
):
    bench, logger = begin(at=100)
    append(path, logger.header + logger.lines([100]))
    saved(bench, 0)
    snapshot = bench.snapshot()
    bench.set_clock(-2970)
    append(path, logger.lines([0, 1]))
    assert len(saved(bench)) == 2
    bench.lose_folder(snapshot)
    bench.now_s += 30 * (record - 2)
    assert saved(bench, 0) == []
    revise(bench, tmp_path, 200)
    append(path, logger.lines([record]))
    saved(bench, 30)
    assert zeros_of_h8(bench, logger) == [(0, 0), (1, 0), (record, 200), (100, 0)]


@pytest.mark.parametrize("upset", ["restart", "revision"])
def test_a_new_folder_that_is_upset_as_it_reads_the_log_gives_a_backlog_no_new_zero(
    begin, path, tmp_path, upset
):
    bench, logger = begin(path.parent, at=19)
    for records in range(20), range(20, 22):
        append(path, long(logger, records, range(4)))
        saved(bench)
        revise(bench, tmp_path, records.stop)
    bench.lose_folder()
    for _ in range(2):
        assert not bench.feed.follow(bench.history, bench.voice, bench.now_s)
    bench.restart() if upset == "restart" else revise(bench, tmp_path, 300)
    append(path.with_name("south.csv"), long(logger, [0], [7]))
    saved(bench)
    assert zeros_of_h8(bench, logger) == [(0, 0)]


@pytest.mark.parametrize("slow_s", [200, 3600])
def test_a_feed_s_slow_clock_gives_a_backlog_no_new_zero(between_batches, path, tmp_path, slow_s):
    bench, logger = between_batches
    revise(bench, tmp_path, 200)
    bench.set_clock(-slow_s)
    bench.station_lead_s = slow_s
    append(path, logger.lines([1, 2]))
    saved(bench, 30)
    bench.set_clock(slow_s)
    bench.station_lead_s = 0
    saved(bench)
    assert zeros_of_h8(bench, logger) == [(0, 0), (1, 0), (2, 200)]


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize(("pace", "still"), [(10, 20), (1, 200)])
def test_a_lost_folder_reports_a_gauge_that_stuck_long_before(begin, path, pace, still, is_old):
    bench, logger = begin(at=1000)
    bench.run()
    snapshot, values = (
        bench.snapshot(),
        [*(logger.values(n)[7] for n in range(40)), *[600] * (still + 120 // pace)],
    )
    lines = [
        f"{logger.stamp(n)},600,{'' if n % pace else values[n // pace]}\n" for n in range(pace * len(values))
    ]
    append(path, "time,H7,H8\n" + "".join(lines[:-120]))
    saved(bench)
    bench.lose_folder(snapshot if is_old else None)
    append(path, "".join(lines[-120:]))
    assert {sensor for each in bench.run(15) for sensor, stuck in each.motions if stuck} == {7}


def test_a_new_zero_just_after_a_restore_does_not_reach_back_to_the_lost_rounds(begin, path, tmp_path):
    bench, logger = begin()
    append(path, logger.header + logger.lines([0]))
    saved(bench)
    backup = bench.backup()
    revise(bench, tmp_path, more="high = 5000")
    append(path, logger.lines([1]))
    saved(bench, 30)
    bench.restore(backup)
    revise(bench, tmp_path, 200)
    bench.recover()
    append(path, logger.lines([2]))
    saved(bench, 30)
    assert zeros_of_h8(bench, logger) == [(0, 0), (1, 0), (2, 200)]


def test_what_an_ignored_gauge_logged_is_not_judged_once_it_is_back(between_batches, path, tmp_path):
    bench, logger = between_batches
    bench.revise(wired_site(tmp_path / "retired", 7, more='[readings]\nignore = ["H8"]'), dated=True)
    append(path, logger.lines([1, 2]))
    saved(bench, 30)
    revise(bench, tmp_path)
    path.write_text("\n" + path.read_text() + logger.lines([3]))
    saved(bench, 30)
    assert zeros_of_h8(bench, logger) == [(0, 0), (1, 0), (3, 0)] and "H8" not in bench.warning


@pytest.mark.parametrize("meanwhile", [Bench.restart, Bench.lose_folder])
def test_a_late_verdict_from_before_a_standstill_has_its_round_s_name(begin, path, meanwhile):
    bench, logger = begin(path.parent, at=2000)
    append(path, long(logger, [0, 1, 2000], range(4)))
    saved(bench)
    meanwhile(bench)
    append(path.with_name("south.csv"), long(logger, [1], range(4, 8)))
    saved(bench)
    assert [each.name for each in bench.late] == [bench.rounds[1].name]


def toa5(logger):
    count = len(logger.names)
    return f"TOA5,Pier\nTIMESTAMP,{','.join(logger.names)}\nTS{',ue' * count}\n{',Smp' * count}\n"


def test_a_field_s_backlog_stays_with_its_sensor_once_another_has_its_full_name(
    between_batches, path, tmp_path
):
    bench, logger = between_batches
    path.write_text(toa5(logger) + logger.lines([0]))
    saved(bench, 0)
    bench.restart()
    bench.revise(edited(wired_site(tmp_path / "revised"), "H8", "Pier.H8"), dated=True)
    append(path, logger.lines([1, 2]))
    assert [(each.revision, each.covered) for each in saved(bench, 40) + saved(bench)] == [(0, 8), (1, 8)]


def test_an_added_logger_s_backlog_goes_to_no_earlier_namesake_of_its_fields(between_batches, path, tmp_path):
    bench, logger = between_batches
    bench.revise(edited(wired_site(tmp_path / "revised"), "H", "Pier.H"), dated=True)
    path.write_text(toa5(logger) + set_back(logger, 1))
    assert [(each.revision, readings(each)) for each in saved(bench, 100)][:1] == [(1, logger.values(1))]


@pytest.mark.parametrize("is_toa5", [False, True])
def test_the_only_logger_s_column_for_a_sensor_that_the_site_lacks_is_held(begin, path, tmp_path, is_toa5):
    name = "Tower"
    bench, logger = begin()
    backup, site = bench.backup(), edited(wired_site(tmp_path / "revised", 9), "H9", name)
    logger = Logger(site, logger.start_s)
    bench.revise(site)
    bench.run()
    bench.restore(backup)
    bench.recover(discard=True)
    append(path, (toa5(logger) if is_toa5 else logger.header) + logger.lines([0]))
    assert saved(bench)[0].covered == 8 and name in bench.warning
    bench.revise(site, dated=True)
    assert [*map(readings, saved(bench))] == [logger.values(0)] and "kept" not in bench.warning


def test_a_held_sensor_s_wide_temperatures_are_held_too(begin, path, tmp_path):
    bench, logger = begin(temperatures=(str(warmth := tmp_path / "warmth.csv"),))
    append(path, f"{long(logger, [0])}{logger.stamp(0)},H9,700\n")
    append(warmth, f"{logger.header.strip()},H9\n{logger.stamp(0)}{',20' * 9}\n")
    saved(bench)
    bench.revise(wired_site(tmp_path / "revised", 9, columns={"per_kelvin": 5}), dated=True)
    assert [*map(readings, saved(bench))] == [[600]]


@pytest.mark.parametrize("is_long", [False, True])
def test_a_new_logger_keeps_its_header_through_rotations_while_its_lines_are_held(
    begin, path, tmp_path, is_long
):
    bench, logger = begin(at=5)
    for record in range(6):
        if record == 4:
            bench.revise(wired_site(tmp_path / "revised", 9))
        header = ("time,sensor,value\n" if is_long else "time,H9\n") * (not record)
        append(path, f"{header}{logger.stamp(record)},{'H9,' * is_long}{600 + record}\n")
        saved(bench)
        path.rename(path.with_name(f"{path.name}.{record}"))
    assert [readings(each) for each, _ in bench.saved] == [[600 + n] for n in range(6)]


@pytest.mark.parametrize("header", ["time,201,202,203", "Timestamp,201,202,203"])
@pytest.mark.parametrize("begins_a_file", [False, True])
def test_a_header_of_unknown_numbers_ends_the_table_before(begin, path, tmp_path, header, begins_a_file):
    bench, logger = begin(at=1)
    append(path, f"time,H6,H7,H8\n{logger.stamp(0)},601,602,603\n")
    saved(bench)
    path.write_text(path.read_text() * (not begins_a_file) + f"{header}\n{logger.stamp(1)},701,702,703\n")
    assert saved(bench) == []
    bench.revise(edited(wired_site(tmp_path / "revised"), "H([123])", r"20\1"))
    assert [*map(readings, saved(bench))] == [[701, 702, 703]]


def test_an_old_range_blanks_no_reading_that_came_before_its_round_s_revision(begin, path, tmp_path):
    bench, logger = begin(path.parent, more="range = [0, 800]")
    append(path, f"{long(logger, [0])}{logger.stamp(1)},H8,900\n{logger.stamp(1)},H7,5000\n")
    saved(bench, 10)
    bench.restart()
    revise(bench, tmp_path, more="range = [0, 2000]")
    append(path, long(logger, [1], range(6)))
    (verdict,) = saved(bench, 40)
    assert (readings(verdict), verdict.no_reading) == ([*logger.values(1)[:6], 900], [(6, 7)])


def test_the_only_logger_s_new_column_is_judged_once_its_sensor_is_added(begin, path, tmp_path):
    bench, logger = begin()
    append(path, f"{logger.header.strip()},Tower\n{logger.lines([0]).strip()},900\n")
    assert saved(bench)[0].covered == 8
    bench.revise(edited(wired_site(tmp_path / "revised", 9), "H9", "Tower"), dated=True)
    verdicts = saved(bench)
    assert verdicts


def test_catching_up_on_the_gauges_does_not_go_through_a_whole_long_history(begin, path, monkeypatch):
    bench, logger = begin(at=300)
    append(path, logger.header + logger.lines(range(300)))
    saved(bench)
    bench.lose_folder()
    monkeypatch.setattr(reports, "UNSEEN_ROUNDS", 150, raising=False)
    taken = []
    monkeypatch.setattr(reports.GaugeReports, "_take", lambda _, this: taken.append(this.place))
    append(path, logger.lines([300]))
    assert len(saved(bench)) == 1 and len(taken) == 151


@pytest.mark.parametrize("is_shared", [False, True], ids=["its own file", "a shared one"])
def test_retiring_a_sensor_in_a_wrong_unit_ends_its_warning_and_loses_no_reading(
    begin, path, tmp_path, is_shared
):
    bench, logger = begin(path.parent)
    append(path, f"time,H1 (mV),H2 (mV),H3 (mV)\n{logger.stamp(0)},601,602,603\n")
    saved(bench)
    text = f"time,H8 (V){',H4 (mV)' * is_shared}\n{logger.stamp(0)},1{',604' * is_shared}\n"
    append(path.with_name("south.csv"), text)
    assert saved(bench) == [] and "different units" in bench.warning
    bench.revise(wired_site(tmp_path / "retired", 7), dated=True)
    for upset in bench.run, bench.restart:
        upset()
        saved(bench)
        assert "H8" not in bench.warning
    bench.revise(site := wired_site(tmp_path / "back"), dated=True)
    saved(bench)
    assert "a channel of their unit; sensors: 1 (H8)" in bench.warning and "restore" not in bench.warning
    append(site.folder / "site.toml", "[channels.coarse]\nresolution = 1\nhigh = 5\n")
    bench.revise(edited(site, "H8,strain", "H8,coarse"), dated=True)
    assert values_of(saved(bench)[0])[7].value == 1 and "H8" not in bench.warning


def test_a_second_record_is_judged_among_the_readings_that_only_the_log_still_has(begin, path):
    bench, logger = begin(at=1)
    append(path, long(logger, range(2), range(4)))
    bench.hear(("south", long(logger, range(2), range(4, 8))))
    saved(bench)
    bench.lose_folder()
    saved(bench)
    append(path, f"{logger.stamp(0)},H1,900\n")
    assert [readings(each) for each in saved(bench)] == [[900, *logger.values(0)[1:]]]


def test_a_second_record_is_saved_though_it_changes_no_list(begin, path):
    bench, logger = begin(at=3)
    for record in range(3):
        append(
            path, logger.header * (not record) + f"{logger.stamp(record)},500,700,600,600,600,600,600,600\n"
        )
        saved(bench)
    for value in 601, 602:
        append(path, f"{logger.stamp(value / 6000)},500,700,600,600,600,600,600,{value}\n")
        append(path, f"{logger.stamp(2)},500,700,600,600,600,600,600,600\n")
        bench.run(200)
        bench.save()
    assert [readings(each)[-1] for each in bench.late] == [601, 602]


@pytest.mark.parametrize("is_read_twice", [False, True])
def test_what_a_retired_sensor_has_logged_is_passed_over_though_it_is_back(
    begin, path, tmp_path, is_read_twice
):
    bench, logger = begin()
    append(path, logger.header + logger.lines([0]))
    bench.run(20)
    bench.revise(wired_site(tmp_path / "retired", 7), dated=True)
    if is_read_twice:
        append(path, logger.lines([1]))
    bench.run(30)
    bench.revise(wired_site(tmp_path / "back", 8), dated=True)
    append(path, logger.lines([1, 2]))
    for _ in range(2):
        bench.run(20)
        bench.save()
    assert [each.covered for each, _ in bench.saved] == [8, 7, 8]


@known_issue("a record gets the zero of the time that it bears, however steadily its logger lags")
def test_a_replaced_gauge_is_not_judged_under_the_old_zero_though_its_logger_s_clock_is_slow(
    begin, path, tmp_path
):
    """The clock is ten rounds slow, and record 12 is the new gauges' first."""
    bench, logger = begin(at=10, more=BATCHES)
    append(path, logger.header)
    for record in range(12):
        append(path, logger.lines([record]))
        assert [*map(readings, saved(bench))] == [logger.values(record)]
        bench.now_s += 10
        if record == 11:
            bench.revise(wired_site(tmp_path / "revised", more=BATCHES, columns={"zero": 200}), dated=True)
        bench.now_s += 5
    append(path, logger.lines([12]))
    judged = [*map(readings, saved(bench))]
    with symptom():
        assert logger.values(12) not in judged


def test_a_second_record_from_a_feed_of_0_5_0_has_that_release_s_digest(begin, path):
    bench, logger = begin(at=3)
    for value in 600, 601:
        append(path, f"time,H1\n{logger.stamp(0)},{value}\n{logger.stamp(1)},600\n")
        bench.run(200)
        bench.save()
    (late,) = bench.late
    old = Decision.decode(structs.replace(late, by_values=False).encode())
    assert old.rivals and old.values and Decision.decode(late.encode()).by_values
    assert verdict_digest(late) != verdict_digest(old) == verdict_digest(structs.replace(old, values=b""))
