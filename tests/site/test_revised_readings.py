"""Every revision reads the file on the same rounds, with its own `[readings]`, and with every check."""

import re
from datetime import timedelta
from unittest.mock import patch

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from harness.sites import edit_site, write_site
from oddspan.alarms.notes import ActionStamp
from oddspan.errors import UserError
from oddspan.legacy.works import LegacySchedule
from oddspan.readings import recording
from oddspan.readings.cache import NoScratchError
from oddspan.site.history import AT_A_START, History, SiteRevision
from oddspan.site.load import load_site

NEW, NUMBER = {"sensor": "N", "channel": "strain", "x": 9, "y": 0, "z": 0, "zero": 0}, 5
HOURS = range(6)


def hourly(folder):
    """Each sensor reads the minutes since midnight. N does so every ten."""
    rows = [(60 * hour, f"S{sensor}", 60 * hour) for hour in HOURS for sensor in range(4)]
    rows += [(minutes, "N", minutes) for minutes in range(0, 400, 10)]
    lines = [
        f"2027-03-02T{at // 60:02}:{at % 60:02}:00Z,{name},{value}\n" for at, name, value in sorted(rows)
    ]
    (folder / "readings.csv").write_text("time,sensor,value\n" + "".join(lines))


@pytest.fixture
def folder(tmp_path):
    chain = [(4, 0), (0, 1), (1, 2), (2, 3)]
    site = write_site(tmp_path / "site", [[0] * 4], chain, channels={"strain": {"k": 1, "threshold": 40}})
    hourly(site.folder)
    return site.folder


def added(folder, to):
    return edit_site(folder, to, sensors=lambda rows: [*rows, NEW])


def stating(folder, to, line):
    with (edit_site(folder, to) / "site.toml").open("a") as file:
        file.write(f"\n[readings]\n{line}\n")
    return to


def files_of(folder):
    return load_site(folder, need_readings=False).files


def assert_hourly(site):
    assert (site.interval_s, [site.time_of(hour).hour for hour in HOURS]) == (3600, list(HOURS))
    for hour in HOURS:
        assert_array_equal(site.readings([0, 3, NUMBER])(hour), [60 * hour] * 3)


def test_a_sensor_with_a_faster_logger_joins_the_rounds_that_there_are(folder):
    added(folder, folder / "revisions/2")
    assert_hourly(History.played(load_site(folder)).site)


def test_the_rounds_outlast_a_start_from_the_edited_folder(folder):
    history = History.begin(load_site(folder, lenient=True))
    history = history.then(history.draft(files_of(added(folder, folder))))
    assert_hourly(history.site)
    first, second = history.revisions
    assert_hourly(History.begin(load_site(folder, lenient=True), first).then(second).site)


@pytest.mark.parametrize(("cell", "complaint"), [(-9999, "-9999 may mark no value"), ("ERR", "ERR")])
def test_an_added_sensors_readings_are_checked_before_it_is_saved_or_played(
    folder, tmp_path, cell, complaint
):
    (folder / "readings.csv").write_text(f"round,S0,S1,S2,S3,N\n1,1,1,1,1,1\n2,120,2,2,2,{cell}\n")
    history, files = History.begin(load_site(folder, lenient=True)), files_of(added(folder, tmp_path / "new"))
    with pytest.raises(UserError, match=complaint):
        history.draft(files)
    saved = history.then(SiteRevision(1, files)).site
    assert_array_equal(saved.readings([0, NUMBER])(2), [120, np.nan])
    added(folder, folder / "revisions/2")
    with pytest.raises(UserError, match=complaint):
        History.played(load_site(folder))
    stating(folder, folder / "revisions/3", f"missing = [{cell!r}]")
    (folder / "revisions/2/sensors.csv").replace(folder / "revisions/3/sensors.csv")
    assert_array_equal(History.played(load_site(folder)).site.readings([0, NUMBER])(2), [120, np.nan])


def test_each_revision_reads_by_its_own_settings(folder, tmp_path):
    history = History.begin(load_site(folder, lenient=True))
    history = history.then(history.draft(files_of(stating(folder, tmp_path / "new", "missing = [120]"))))
    history = history.then(history.draft(history.revisions[0].files))
    assert_array_equal([site.readings([0])(2)[0] for site in history.sites], [120, np.nan, 120])


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ("interval_seconds = 600", "interval_seconds cannot become 600"),
        ("first_row = 14", "6 rounds of 3600 s in place of 7"),
    ],
)
def test_settings_that_need_other_rounds_are_refused(folder, tmp_path, line, complaint):
    with pytest.raises(UserError, match=complaint):
        History.begin(load_site(folder, lenient=True)).draft(
            files_of(stating(folder, tmp_path / "new", line))
        )


def test_a_revision_is_refused_if_the_file_now_lies_wholly_outside_the_rounds(folder, tmp_path):
    history = History.begin(load_site(folder, lenient=True))
    history.site.readings([0])
    (folder / "readings.csv").write_text((folder / "readings.csv").read_text().replace("03-02", "04-02"))
    with pytest.raises(UserError, match="fall outside the log's rounds"):
        history.draft(files_of(added(folder, tmp_path / "new")))


def revised_by(history, folder):
    return history.then(history.draft(files_of(folder)))


@pytest.mark.parametrize("zone", [2, -2])
@pytest.mark.parametrize("in_the_folder", [False, True])
def test_a_revised_time_zone_dates_the_same_records_anew(folder, tmp_path, zone, in_the_folder):
    (folder / "readings.csv").write_text((folder / "readings.csv").read_text().replace("Z", ""))
    first = History.begin(load_site(folder, lenient=True)).revisions[0]
    new = stating(folder, folder if in_the_folder else tmp_path / "new", f'time_zone = "{zone:+03}:00"')
    site = revised_by(History.begin(load_site(folder, lenient=True), first), new).site
    assert [site.readings([0])(hour)[0] for hour in HOURS] == [60 * hour for hour in HOURS]
    assert [site.time_of(hour).hour for hour in HOURS] == [(hour - zone) % 24 for hour in HOURS]


def test_a_zone_that_moves_only_the_summer_s_records_is_refused_while_rounds_are_played(folder, tmp_path):
    rows = "".join(f"2027-{month:02}-01 0{hour}:00,{hour}\n" for month in (3, 7, 11) for hour in HOURS)
    (folder / "readings.csv").write_text(f"time,S0\n{rows}")
    history = History.begin(load_site(folder))
    files = files_of(stating(folder, tmp_path / "new", 'time_zone = "Europe/London"'))
    with pytest.raises(UserError, match="and start again"):
        history.draft(files)
    assert history.draft(files, AT_A_START).changes


def test_the_folder_says_how_to_read_its_file_until_a_revision_does(folder, tmp_path):
    """Up to version 0.2.0 only the folder did, so a log may lack what is needed."""
    first = History.begin(load_site(folder, lenient=True)).revisions[0]
    other = stating(folder, tmp_path / "new", "missing = [60]")
    history = History.begin(load_site(stating(folder, folder, "missing = [120]"), lenient=True), first)
    values = [[site.readings([0])(hour)[0] for hour in (1, 2)] for site in revised_by(history, other).sites]
    assert_array_equal(values, [[60, np.nan], [np.nan, 120]])


@pytest.mark.parametrize("running", [True, False])
def test_a_gauge_that_cannot_be_read_costs_the_others_nothing_under_revised_settings(
    folder, tmp_path, running
):
    (folder / "readings.csv").write_text("round,S0,S1,S2,S3,N\n1,1,1,1,1,1\n2,120,2,2,2,ERR\n")
    new = stating(folder, tmp_path / "new", "missing = [1]")
    history = History.begin(load_site(folder, lenient=True)).then(SiteRevision(1, files_of(new)))
    if running:
        history.site.readings([0])
    site = history.then(SiteRevision(2, files_of(added(new, new)))).site
    assert_array_equal([site.readings([0, NUMBER])(each) for each in (1, 2)], [[np.nan] * 2, [120, np.nan]])


def test_records_that_came_too_late_for_the_rounds_are_noted(folder, tmp_path):
    history = History.begin(load_site(folder, lenient=True))
    history.site.readings([0])
    with (folder / "readings.csv").open("a") as file:
        file.write("2027-03-03T00:00:00Z,N,1\n")
    history = revised_by(history, added(folder, tmp_path / "new"))
    assert "outside the log's rounds: 1" in "".join(history.check_readings())


def test_a_sensor_that_is_added_again_is_read_again(folder, tmp_path):
    (folder / "readings.csv").write_text("round,S0,S1,S2,S3\n0,1,1,1,\n")
    history = History.begin(load_site(folder, lenient=True))
    fewer = edit_site(folder, tmp_path / "new", sensors=lambda rows: rows[:3], links=lambda rows: rows[:3])
    history = revised_by(history, fewer)
    history.site.readings([0])
    (folder / "readings.csv").write_text("round,S0,S1,S2,S3\n0,1,1,1,900\n")
    assert history.then(SiteRevision(2, files_of(folder))).site.readings([3])(0) == [900]


def test_without_scratch_a_revision_dates_the_rounds_and_its_readings_wait(folder, tmp_path):
    (folder / "readings.csv").write_text((folder / "readings.csv").read_text().replace("Z", ""))
    history = History.begin(load_site(folder, lenient=True))
    start, new = history.site.start, stating(folder, tmp_path / "new", 'time_zone = "+02:00"')
    site = history.then(SiteRevision(1, files_of(new))).site
    with patch.object(recording, "cached", side_effect=NoScratchError("no scratch file")) as cached:
        assert (site.start, bool(site.dating), cached.call_count) == (start - timedelta(hours=2), True, 1)
        with pytest.raises(NoScratchError):
            site.readings([0])
    assert site.readings([0])(1) == [60] and site.start < start and site.dating


def test_the_folders_markers_help_to_read_under_a_saved_revision_that_lacks_one(folder, tmp_path):
    """Up to version 0.2.0 a list of markers turned off the guard, so such a revision could be saved."""
    (folder / "readings.csv").write_text("round,S0,S1,S2,S3\n0,-1,1,1,1\n1,120,2,2,2\n2,-9999,3,3,3\n")
    first = SiteRevision(0, files_of(folder))
    second = SiteRevision(1, files_of(stating(folder, tmp_path / "new", "missing = [-1]")))
    local = load_site(stating(folder, folder, "missing = [-9999]"), lenient=True)
    readings = History.begin(local, first).then(second).site.readings([0, 1])
    assert_array_equal([readings(each) for each in range(3)], [[np.nan, 1], [120, 2], [np.nan, 3]])


def test_numbered_rounds_can_be_dated_and_undated_by_revisions(folder, tmp_path):
    (folder / "readings.csv").write_text("round,S0,S1,S2,S3\n0,1,1,1,1\n1,120,2,2,2\n")
    dated = stating(folder, tmp_path / "new", "start_time = 2026-03-01 00:00:00\ninterval_seconds = 600")
    history = revised_by(revised_by(History.begin(load_site(folder, lenient=True)), dated), folder)
    found = [(bool(site.start), site.interval_s, site.readings([0])(1)[0]) for site in history.sites]
    assert found == [(False, 30, 120), (True, 600, 120), (False, 30, 120)]


def test_an_earlier_versions_action_keeps_its_step_whatever_interval_the_file_now_has(folder):
    """Those saved none. They went by the rounds' times, which numbered records did not give."""
    schedule = LegacySchedule(gaps_ms=[600_000, 600_000])
    schedule.date(0, ActionStamp(0, None), dated := load_site(folder, lenient=True))
    assert (dated.interval_s, schedule.step(dated)) == (3600, 600_000)

    (folder / "readings.csv").write_text("round,S0,S1,S2,S3\n0,1,1,1,1\n")
    numbered = load_site(stating(folder, folder, "start_time = 2026-03-01 00:00:00\ninterval_seconds = 600"))
    schedule = LegacySchedule()
    schedule.date(0, ActionStamp(0, None), numbered)
    assert (numbered.interval_s, schedule.step(numbered)) == (600, 30_000)


def listing(*names):
    return lambda rows: [*rows, *(NEW | {"sensor": name} for name in names)]


def revised_to(folder, before, after, columns):
    """Both are sensors beside S0 to S3."""
    second = edit_site(folder, folder.parent / "after", sensors=listing(*after))
    (edit_site(folder, folder, sensors=listing(*before)) / "readings.csv").write_text(
        f"round,S0,S1,S2,S3,{','.join(columns)}\n0,0,1,2,3,{','.join(map(str, columns.values()))}\n"
    )
    history = History.begin(load_site(folder))
    site = history.then(history.draft(files_of(second))).site
    return site.readings([site.number(name) for name in after])(0)


@pytest.mark.parametrize("retired", ["P1 (b)", "p1"])
@pytest.mark.parametrize("own", [{}, {"P1": 7}])
def test_a_retired_sensor_s_column_is_not_taken_for_its_namesake_s(folder, retired, own):
    found = revised_to(folder, ["P1", retired], ["P1", "N"], own | {retired: 400})
    assert_array_equal(found, [own.get("P1", np.nan), np.nan])


def beside_a_retired_column(folder):
    """What P1 reads in a folder by itself, whose file has only the column of a former `P1 (b)`."""
    edit_site(folder, folder, sensors=listing("P1"))
    (folder / "readings.csv").write_text("round,S0,S1,S2,S3,P1 (b)\n0,1,1,1,1,400\n")
    (site := load_site(folder)).check()
    return site.readings([site.number("P1")])(0)[0]


def test_a_retired_sensor_s_column_is_not_its_namesake_s_in_a_folder_without_a_log(folder):
    with pytest.raises(UserError, match=r"may be another sensor's.*ignore_units = ..b.."):
        beside_a_retired_column(folder)
    load_site(stating(folder, folder, 'ignore_units = ["b"]')).check()


def test_a_retired_sensor_s_column_that_is_ignored_is_not_its_namesake_s(folder):
    assert np.isnan(beside_a_retired_column(stating(folder, folder, 'ignore = ["P1 (b)"]')))


@pytest.mark.parametrize("spelling", ["P1 (ue)", "p1"])
def test_a_sensor_that_is_spelt_anew_keeps_its_column(folder, spelling):
    assert_array_equal(revised_to(folder, [spelling], ["P1"], {spelling: 7}), [7])


def restarted(folder, before, after, text):
    """The history as a process has it that starts from the folder of its last revision."""
    second = edit_site(folder, folder.parent / "after", sensors=listing(*after))
    for each in edit_site(folder, folder, sensors=listing(*before)), second:
        (each / "readings.csv").write_text(text)
    history = History.begin(load_site(folder, lenient=True))
    first, revision = history.revisions[0], history.draft(files_of(second))
    return History.begin(load_site(second, lenient=True), first).then(revision)


@pytest.mark.parametrize("adding", [False, True])
@pytest.mark.parametrize(
    "clock, name",
    [("time", name) for name in ("T(2)", "Ts(1)", "T", "S3 (spare)", "S3, north", "s3")]
    + [("Timestamp", "T(2)"), ("Date", "T(2)"), ("Timestamp", "T")],
)
@pytest.mark.parametrize("unit", ["", " (ue)"])
def test_a_folder_is_read_though_only_another_revision_has_a_column_s_sensor(
    folder, clock, name, unit, adding
):
    head = ",".join([clock, *(f'"{each}{unit}"' for each in ("S0", name, "S1", "S2", "S3"))])
    rosters = ([], [name]) if adding else ([name], [])
    history = restarted(folder, *rosters, f"{head}\n2027-03-02T08:00:00Z,0,400,1,2,3\n")
    for site in history.local, *history.sites, load_site(folder, lenient=True):
        assert (site.rounds, site.start.hour) == (1, 8)
        assert_array_equal(site.readings(range(4))(0), range(4))
    assert history.unknown_names() == []


@pytest.mark.parametrize(
    "head, cause",
    [
        ("t (s),S0,t (s),S1", "could each be the time"),
        ("time,S0,Time.1,S1", "may hold other times"),
        ("time,S0,S1 (ue),S1 (mV)", "duplicate sensor"),
    ],
)
def test_a_restart_still_refuses_columns_that_nothing_tells_apart(folder, head, cause):
    (folder / "readings.csv").write_text(f"{head}\n0,1,0,2\n")
    with pytest.raises(UserError, match=cause):
        History.begin(load_site(folder, lenient=True)).unknown_names()


@pytest.mark.parametrize(
    "text, unknown",
    [
        ("round,sensor,value\n0,S0,1\n0,Old,2\n1,S-0,3\n", "S-0"),
        ("round,sensor,value\n0,S0,1\n0,old,2\n1,S0 (b),3\n", "S0 (b)"),
        ("round,S-0,S1,Old (ue)\n0,1,2,3\n", "S-0"),
        ("round,S0 (mV),S0,Old\n0,1,2,3\n", "S0 (mV)"),
    ],
)
def test_a_name_of_no_revision_is_refused_where_a_sensor_lacks_its_reading(folder, text, unknown):
    history = restarted(folder, ["Old"], [], text)
    with pytest.raises(UserError, match=re.escape(repr(unknown))):
        history.unknown_names()
    ignoring = stating(history.local.folder, history.local.folder, f"ignore = [{unknown!r}]")
    first, second = history.revisions
    assert History.begin(load_site(ignoring, lenient=True), first).then(second).unknown_names() == []


@pytest.mark.parametrize(
    "text",
    [
        "round,S0,S1,S2,S3,Old,N\n0,1,1,1,1,1,1\n",
        "round,sensor,value\n0,S0,1\n0,S1,1\n0,S2,1\n0,S3,1\n0,N,1\n",
        "round,sensor,value\n0,S0,1\n0,S1,1\n0,N,1\n1,S2,1\n1,S3,1\n1,N,1\n",
    ],
)
def test_readings_for_a_sensor_that_is_yet_to_come_are_only_noted(folder, text):
    (note,) = restarted(folder, ["Old"], [], text).unknown_names()
    assert note.endswith("readings.csv: not read, as no revision has these names: 1 ('N')")


def test_a_revision_is_refused_if_its_new_sensors_column_is_misspelt(folder, tmp_path):
    (folder / "readings.csv").write_text("round,S0,S1,S2,S3,N-1\n0,1,1,1,1,1\n")
    with pytest.raises(UserError, match="column 6: sensor 'N-1' is not in"):
        History.begin(load_site(folder, lenient=True)).draft(files_of(added(folder, tmp_path / "new")))


def test_a_dead_gauge_and_a_lost_revision_s_name_do_not_keep_a_sensor_from_being_added(folder, tmp_path):
    (folder / "readings.csv").write_text("round,sensor,value\n0,S0,1\n0,S1,1\n0,S2,1\n0,Lost,1\n0,N,7\n")
    history = History.begin(load_site(folder, lenient=True))
    site = history.then(history.draft(files_of(added(folder, tmp_path / "new")))).site
    assert_array_equal(site.readings([site.number("N")])(0), [7])


def test_check_passes_over_the_names_that_a_site_ignores(folder):
    (folder / "events.csv").write_text("round,second,action,a\n0,0,sensor_off,N\n")
    with pytest.raises(UserError, match="'N' is not in"):
        load_site(folder).check()
    site = load_site(stating(folder, folder, 'ignore = ["N"]'))
    assert "'N'" not in "".join(site.check()) and (site.interval_s, site.events) == (3600, [])


def test_an_event_for_a_name_of_no_revision_is_refused(folder):
    text = "round,second,action,a,why\n0,0,sensor_off,Old,rain\n0,0,sensor_off,S-0,ice\n"
    (edit_site(folder, folder.parent / "after") / "events.csv").write_text(text)
    with pytest.raises(UserError, match=r"events\.csv: no revision has a node 'S-0'"):
        restarted(folder, ["Old"], [], "round,S0\n0,1\n").unknown_names()


@pytest.mark.parametrize("clock", ["time", "Timestamp"])
@pytest.mark.parametrize("name, own", [("S3 (spare)", "S3 (ue)"), ("Time_2", "S3")])
def test_a_retired_column_that_only_the_log_explains_stops_no_start(folder, clock, name, own):
    text = f"{clock},S0,{name},S1,S2,{own}\n2027-03-02T08:00:00Z,0,400,1,2,3\n"
    history = restarted(folder, [name], [], text)
    assert (history.local.rounds, history.unknown_names()) == (1, [])
    for site in history.sites:
        assert_array_equal(site.readings(range(4))(0), range(4))


def test_headings_let_a_folder_start_beside_such_a_column(folder):
    text = "time,S0,S3 (spare),S1,S2,S3 (ue)\n2027-03-02T08:00:00Z,0,400,1,2,3\n"
    (folder / "readings.csv").write_text(text)
    log = History.begin(load_site(edit_site(folder, folder, sensors=listing("S3 (spare)"))))
    after = edit_site(folder, folder, sensors=lambda rows: rows[:-1])
    revision = log.draft(files_of(after))
    local = load_site(stating(after, after, 'headings = {3 = ""}'), lenient=True)
    for site in local, History.begin(local, log.revisions[0]).then(revision).site:
        assert_array_equal(site.readings(range(4))(0), range(4))
