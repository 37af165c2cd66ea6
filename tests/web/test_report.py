"""The owner's report, read in a browser."""

import re
import subprocess
import sys

import numpy as np
import pytest
from playwright.sync_api import expect

import oddspan
from harness.overloads import Overloads
from harness.sites import edit_site, write_site
from harness.web import dashboard
from harness.web.fake import START, decide, served
from harness.web.helpers import answered, http, small_site, without
from harness.web.reports import act, save_from, stopped
from oddspan.api.downloads import note_of
from oddspan.api.models import Download
from oddspan.api.times import unix_ms
from oddspan.client import StationSource
from oddspan.log.values import Value
from oddspan.protocol.battery import PARTS
from oddspan.remote import Remote
from oddspan.report import page as report_page
from oddspan.report.page import report
from oddspan.site.load import load_site
from oddspan.web import service

cluster = pytest.fixture(dashboard.one_station)
MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture
def read(cluster, visit, tmp_path):
    def read(start=None, end=None, source=None):
        path = tmp_path / "report.html"
        path.write_text(report(oddspan.Results(source or cluster.urls[0]), start, end), "utf-8")
        return visit(path.as_uri(), width=390)

    return read


def rows(page, table):
    return [row.locator("td").all_inner_texts() for row in page.locator(f"{table} tr:has(td)").all()]


def figures(page):
    return page.locator(".figures b").all_inner_texts()


def test_refusals_doubts_and_standstills_are_gaps_and_count_against_coverage_too(cluster, read):
    save_from(cluster, 0, 40)
    save_from(cluster, 20, 4, status="refused")
    save_from(cluster, 52, 2, status="refused")
    save_from(cluster, 53, 4, status="incomplete")
    save_from(cluster, 55, 8, unreached=[(4, 6)], no_reading=[(9, 10)])
    save_from(cluster, 59, 2, unreached=[(4, 5)])
    page = read()
    assert rows(page, "#gaps") == [
        ["2027-03-02 08:50:00", "2027-03-02 08:52:00", "2 min", "40–43", "No verdict: no station was up"],
        ["2027-03-02 08:52:00", "2027-03-02 09:22:00", "30 min", "", "No rounds were made"],
        ["2027-03-02 09:22:00", "2027-03-02 09:23:00", "60 s", "44–45", "No verdict: no station was up"],
        [
            "2027-03-02 09:23:00",
            "2027-03-02 09:25:00",
            "2 min",
            "46–49",
            "Some outliers may be missing: the deadline came first",
        ],
    ]
    assert figures(page)[1:3] == ["41.66%", "41.12%"]
    assert rows(page, "#absences") == [["S4", "10", "80.00%"], ["S5", "8", "84.00%"], ["S9", "8", "84.00%"]]


def test_a_standstill_over_a_periods_ends_counts_and_the_records_own_ends_are_told(cluster, read):
    for minute in 0, 60, 120:
        save_from(cluster, minute, 20)
    page = read("2027-03-02T09:20", "2027-03-02T10:00")
    assert (figures(page)[1], [row[2] for row in rows(page, "#gaps")]) == ("25.00%", ["10 min", "20 min"])
    expect(page.locator("p.warning")).to_have_count(0)
    expect(read("2027-03-01", "2027-03-31").locator("p.warning")).to_contain_text(
        ["begins later", "ends earlier"]
    )


def test_rounds_in_which_nothing_could_be_judged_are_not_monitored(tmp_path, read):
    readings = np.tile(np.arange(11.0), (40, 1))
    readings[10:30] = np.nan
    site = write_site(tmp_path / "blind", readings, [(sensor, 11) for sensor in range(11)])
    page = read(source=oddspan.run(site.folder, tmp_path / "out", hosts=1).folder)
    assert figures(page)[1:3] == ["50.00%", "50.00%"]
    assert [row[2:] for row in rows(page, "#gaps")] == [
        ["10 min", "10–29", "Too few readings to judge: strain"]
    ]
    expect(page.locator("#opening")).to_contain_text("monitored for 50.00% of the time")


def test_one_blind_channel_is_a_gap_but_one_that_never_had_enough_sensors_is_only_named(tmp_path, read):
    with served(small_site(tmp_path / "two"), tmp_path / "two") as two:
        two.edit(toml={"k = 3\nthreshold = 0.5": "k = 20\nthreshold = 0.5"})
        two.save(too_few=[1], times=6)
        two.save(too_few=[1], unreached=[(1, 2)], times=2)
        page = read(source=two.urls[0])
        assert figures(page)[1] == "100%"
        expect(page.locator("p.warning")).to_contain_text("Channel vibration cannot alarm")
        two.edit(toml={"top = 5": "top = 6"})
        two.save(too_few=[0], unreached=[(0, 36)], times=2)
        assert figures(read(source=two.urls[0]))[1] == "80.00%"


def test_an_outage_that_has_not_ended_counts_up_to_the_true_time_and_no_further(tmp_path, read, monkeypatch):
    monkeypatch.setattr(service, "wall_s", lambda: START.timestamp() + 3600)
    with served(small_site(tmp_path / "live"), tmp_path / "live", real_time=True) as live:
        save_from(live, 0, 30)
        for end, share in (None, "25.00%"), ("2030-01-01", "25.00%"), ("2027-03-02T09:00", "50.00%"):
            page = read(end=end, source=live.urls[0])
            assert figures(page)[1:3] == [share, share]
            expect(page.locator("#opening")).to_contain_text("had not resumed by the end, having stopped on")


def test_at_any_speed_a_cluster_that_is_not_saving_is_in_an_outage(cluster, read):
    cluster.save(times=6)
    cluster.saving, cluster.pending = False, [decide(cluster.site, number) for number in (6, 7)]
    page = read()
    assert figures(page)[1] == "75.00%"
    expect(page.locator("#opening")).to_contain_text("stopped on 2027-03-02 08:33:00: waiting to hear from b")


def test_the_future_is_no_outage_though_rounds_are_saved_while_the_report_is_made(cluster, read, monkeypatch):
    cluster.save(times=5)
    saved = StationSource.saved
    monkeypatch.setattr(StationSource, "saved", lambda source: (saved(source), cluster.save())[0])
    page = read(end="2030-01-01")
    assert figures(page)[1:3] == ["100%", "100%"]
    expect(page.locator("p.warning")).to_contain_text("ends earlier")


def test_the_report_opens_in_plain_words_and_says_where_each_alarm_is(cluster, read):
    cluster.save(times=2)
    expect(read().locator("#opening p")).to_have_text(
        ["There was no alarm in this period.", "The structure was monitored all the time."]
    )
    cluster.save(outliers=[10], unreached=[(30, 33)], times=10)
    page = read()
    expect(page.locator("#opening p").first).to_have_text(
        "At the end of this period, 2 alarms were active. 2 had not been acknowledged. "
        "The gravest is S10, at x 100, y 0, z 10 m, in alarm since 2027-03-02 08:32:00. "
        "It last lay 40.8 times the threshold from the other readings."
    )
    expect(page.locator("#opening")).to_contain_text(
        "93.75% of the readings that were due were judged. "
        "The last exact verdict, on 2027-03-02 08:35:30, lacked 3 sensors."
    )
    expect(page.locator(".case h3")).to_contain_text("at x 100, y 0, z 10 m")
    expect(page.locator("td", has_text="3 sensors unreached")).to_contain_text(
        "at x 300 to 320, y 0, z 10 to 12 m"
    )


def test_a_shelved_alarm_is_called_shelved_for_as_long_as_it_is(cluster, read):
    cluster.save(outliers=[10], times=3)
    act(cluster, "outlier-10-2", "Painting", "shelve", seconds=300)
    page = read()
    expect(page.locator(".case p").first).to_have_text("Still active, shelved")
    expect(page.locator(".figures div").first).to_contain_text("0 not acknowledged; 1 shelved")
    cluster.save(outliers=[10], times=12)
    expect(read().locator(".case p").first).to_have_text("Still active, not acknowledged")


def test_an_uncertain_outlier_and_a_hidden_one_say_so(cluster, read):
    cluster.save(outliers={4: (4000, 100)}, times=3)
    cluster.save(values=[Value(4, 5000, 1), Value(6, 5001, 1)], times=10)
    cluster.save(outliers=[10], certain=False, unreached=[(11, 15)], times=3)
    page = read()
    expect(page.locator(".case p:first-of-type")).to_contain_text(
        ["Uncertain", "until an engineer resets it"]
    )
    expect(page.locator("#opening")).to_contain_text(
        "1 may be due only to missing readings. The gravest is S10"
    )


def test_works_and_a_revisions_author_and_ended_alarms_are_on_record(cluster, read):
    cluster.save(charges=[(3, PARTS)], times=3)
    url, signed = f"{cluster.urls[0]}/api/works", {"operator": "crew", "comment": "New bearings"}
    http.post(url, json={"sensors": ["S1", "S2"], "seconds": 3600, **signed}).raise_for_status()
    edited = edit_site(cluster.site.folder, cluster.site.folder / "edited", **without("S3"))
    Remote(cluster.urls[0]).revise(load_site(edited, need_readings=False).files, 0, "", "Ana")
    cluster.save(times=12)
    http.post(f"{url}/end", json={"id": 1, "operator": "crew", "comment": "Done"}).raise_for_status()
    cluster.save(times=5)
    page = read()
    ((what, _, until, who),) = rows(page, "#works")
    assert ("Works 1: 2 sensors" in what, "S1, S2" in what, until[:15]) == (True, True, "2027-03-02 08:3")
    assert re.search("Planned by crew: .?New bearings.*Ended by crew: .?Done", who, re.S)
    expect(page.locator("#revisions tr").last).to_contain_text(re.compile("by Ana.*ended 1 alarm: S3", re.S))
    assert rows(read("2027-03-02T08:39"), "#works") == []


@pytest.mark.parametrize("released", [False, True])
def test_hourly_records_have_no_standstill_between_them(cluster, read, released):
    with stopped(cluster):
        cluster.save_note(note_of(Download(0, unix_ms(START), 3600.0)))
        for hour in 0, 1, 2, 3, 5:
            save_from(cluster, 60 * hour, 1, released)
    assert [row[:3] for row in rows(read(), "#gaps")] == [
        ["2027-03-02 12:30:00", "2027-03-02 13:30:00", "60 min"]
    ]


def test_an_alarm_has_its_trend_its_neighbours_and_its_comments_as_text(cluster, read):
    cluster.save(outliers=[30], times=3)
    cluster.save(times=10)
    act(cluster, "outlier-30-2", "", "reset")
    cluster.save(times=7)
    for number in range(40):
        cluster.save(outliers={10: (6000 - number, 90)}, values=[Value(9, 6400, None)])
    act(cluster, "outlier-10-22", MARKUP)
    page = read("2027-03-02T08:40")
    (case,) = page.locator(".case").all()
    for words in (
        "S10 strain Severity 2",
        "Still active",
        "Raised on 2027-03-02 08:41:00 at 599.9 microstrain",
    ):
        expect(case).to_contain_text(words)
    expect(case.locator(".remark")).to_have_text(f"2027-03-02 08:59:30 Acknowledged by day shift: {MARKUP}")
    expect(case.locator("li")).to_have_text(
        ["S10 600 → 596.1", "S9 640 → 640", "S11 no values", "S8 no values"]
    )
    own, twin = (case.locator(f".values .series-{place}").bounding_box() for place in (0, 1))
    assert twin["y"] < own["y"] and twin["height"] < own["height"] and own["width"] > 200
    assert page.locator("img, script, link, [src], [href]:not([href^='#'])").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    expect(read().locator(".case").last).to_contain_text("Cleared 2027-03-02 08:36:00")


def test_a_flood_is_cut_short_but_no_comment_is_left_out(cluster, read, monkeypatch):
    monkeypatch.setattr(report_page, "MOST_ROWS", 5)
    cluster.save(outliers={sensor: (0, 50) for sensor in range(35)}, unreached=[(36, 40)], times=10)
    act(cluster, "outlier-34-2", "Loose gauge")
    page = read()
    assert figures(page)[0] == "36"
    expect(page.locator(".case")).to_have_count(report_page.MOST_TRENDS)
    for words in "Loose gauge", "9 milder ones", "4 sensors unreached":
        expect(page.locator("body")).to_contain_text(words)


@pytest.mark.parametrize("width", [320, 390, 720, 1280])
def test_no_table_is_wider_than_the_screen(tmp_path, visit, width):
    story = Overloads(7, tmp_path / "story")
    with served(story.site, tmp_path / "story") as played:
        list(story.play(played))
        played.save(charges=[(3, PARTS)])
        answered(f"{played.urls[0]}/api/alarms")
        works = {"sensors": ["S1"], "seconds": 3600}
        http.post(f"{played.urls[0]}/api/works", json=works).raise_for_status()
        (path := tmp_path / "report.html").write_text(report(oddspan.Results(played.urls[0])), "utf-8")
    page = visit(path.as_uri(), width=width)
    expect(page.locator("#exceedances, #gaps, #late-verdicts, #works, #batteries")).to_have_count(5)
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")


def test_revisions_and_batteries_are_listed(cluster, read):
    cluster.save(charges=[(3, PARTS // 2), (7, PARTS)])
    path = cluster.site.folder / "site.toml"
    path.write_text(path.read_text().replace("threshold = 4.0", "threshold = 5.0"))
    cluster.revise(load_site(path.parent).files, "Winter")
    cluster.save()
    page = read()
    first, second = rows(page, "#revisions")
    assert "40 sensors. strain: k = 3, d = 4 microstrain" in first[2]
    assert second[:2] == ["1", "2027-03-02 08:30:30"] and "Winter" in second[2] and "threshold" in second[2]
    assert [row[:3] for row in rows(page, "#batteries")] == [["S7", "0.00%", "0"], ["S3", "50.00%", "1000"]]
    assert figures(page)[3] == "1"


def test_a_case_that_spans_a_change_of_unit_gives_each_reading_in_its_own(cluster, read):
    cluster.save(outliers={3: (1000, 50)}, times=3)
    cluster.edit(toml={"microstrain": "mm/m", "resolution = 0.1": "resolution = 0.0001", "4.0": "0.004"})
    cluster.save(outliers={3: (9000, 8050)}, times=4)
    case = read().locator(".case")
    expect(case).to_contain_text(re.compile("at 100 microstrain.*at 0.9 mm/m.*Value, in mm/m", re.S))
    expect(case.locator(".legend li").first).to_have_text("S3 0.9 → 0.9")


@pytest.mark.parametrize(
    ("options", "words"),
    [
        (["--from", "2030-01-01"], "no saved round lies in that period"),
        (["--to", "March"], "'March' is not a date"),
        (["--out", "report.pdf"], "must end in .html"),
    ],
)
def test_a_report_that_cannot_be_made_says_why_and_spares_the_older_one(cluster, tmp_path, options, words):
    cluster.save()
    (tmp_path / "report.html").write_text("older")
    command = [sys.executable, "-m", "oddspan", "report", cluster.urls[0], "--out", "report.html", *options]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert (done.returncode, (tmp_path / "report.html").read_text()) == (2, "older")
    assert words in done.stderr
