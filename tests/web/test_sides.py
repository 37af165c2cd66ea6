"""What the interface, the report and the dashboard say of a site with fed channels beside its mesh."""

from datetime import timedelta

import numpy as np
import polars as pl
import pytest
from playwright.sync_api import expect

import oddspan
from harness.side_trials import START_MS, two_sided, verdict
from harness.web.dashboard import figure, served
from harness.web.fake import START
from harness.web.helpers import answered, http
from harness.web.reports import words
from oddspan.cli.client import TableName, export
from oddspan.client import StationSource
from oddspan.exports.sources import write_run
from oddspan.log.notes import KEEPS_PLACES, OPENING
from oddspan.report.facts import gather

SOUND, DAMAGED = np.full(9, 600.0), np.array([400.0, *[600] * 8])


@pytest.fixture
def cluster(tmp_path):
    with served(two_sided(tmp_path / "site"), tmp_path) as cluster:
        yield cluster


def save(cluster, fed, ticks, values=SOUND, **more):
    for tick in ticks:
        (cluster.save_late if fed else cluster.save)(verdict(cluster.site, fed, tick, values, **more))


def minute(number):
    return START + timedelta(minutes=number)


def test_a_refused_round_of_either_side_lacks_only_that_sides_sensors(cluster):
    save(cluster, False, [0], None)
    save(cluster, True, [0], None)
    results = oddspan.Results(cluster.urls[0])
    (mesh,), (fed,) = results.rounds(), results.fed()
    assert (mesh.fed, mesh.unreached, [*mesh.channels]) == (
        False,
        [f"S{n}" for n in range(0, 18, 2)],
        ["mesh"],
    )
    assert (fed.fed, fed.unreached, [*fed.channels]) == (True, [f"S{n}" for n in range(1, 18, 2)], ["pier"])
    assert [*results.late()] == []


def test_fed_rounds_are_found_by_their_times_and_no_page_parts_those_of_one_time(cluster):
    save(cluster, True, [5, 6, 0, 1])
    save(cluster, True, [1], unreached=[3])
    page = http.get(f"{cluster.urls[0]}/api/fed", params={"since_ms": START_MS + 1, "limit": 1}).json()
    assert [each["tick"] for each in page] == [1, 1]
    results = oddspan.Results(cluster.urls[0])
    assert [each.tick for each in results.fed(end=minute(10))] == [0, 1, 1, 5]
    assert [each.covered for each in results.fullest_fed()] == [9] * 4


def test_the_report_counts_a_fed_time_that_has_only_a_late_verdict(cluster):
    save(cluster, False, range(40))
    save(cluster, True, [0, 1, 8, 9])
    save(cluster, True, range(2, 8), in_turn=False)
    *_, fed = gather(oddspan.Results(cluster.urls[0]), None, None).sides
    assert fed.service.statuses.total() == 10 and not fed.service.gaps


def test_a_fed_sensors_values_and_trend_go_on_while_the_mesh_is_down(cluster):
    save(cluster, False, range(8))
    save(cluster, True, range(30), DAMAGED)
    assert [each.value for each in oddspan.Results(cluster.urls[0]).values("S1")] == [400] * 30
    assert answered(f"{cluster.urls[0]}/api/sensor/trend?name=S1")["series"][0]["values"] == [400] * 30


def test_the_report_counts_the_time_in_which_only_one_side_had_rounds_against_the_other(cluster):
    save(cluster, False, range(60))
    save(cluster, True, range(20))
    save(cluster, True, range(20, 30), unreached=[0, 1, 2])
    save(cluster, True, range(20, 25), in_turn=False)
    text = words(cluster)
    assert "Coverage of the mesh 50.00%" in text and "Coverage of the fed channels 94.44%" in text
    save(cluster, False, range(60, 240))
    text = words(cluster)
    assert "Coverage of the mesh 100%" in text and "Coverage of the fed channels 47.22%" in text
    text = words(cluster, minute(70), minute(100))
    assert "Coverage of the mesh 100%" in text and "Coverage of the fed channels 0.00%" in text


def test_a_report_within_an_outage_of_the_mesh_has_the_fed_alarms_of_its_own_time(cluster):
    save(cluster, False, range(4))
    save(cluster, True, range(20))
    save(cluster, True, range(20, 40), DAMAGED)
    assert "There was no alarm in this period" in words(cluster, minute(0), minute(30))
    assert "The gravest is S1" in words(cluster, minute(0), minute(60))


def test_alarms_values_and_a_report_need_no_round_of_the_mesh(cluster, tmp_path):
    def exported(table):
        export(cluster.urls[0], tmp_path / "out.csv", table=TableName(table))
        return pl.read_csv(tmp_path / "out.csv")

    save(cluster, True, range(10))
    save(cluster, True, range(10, 20), DAMAGED)
    for has_mesh in False, True:
        assert exported("alarms")["sensor"].to_list() == exported("events")["sensor"].to_list() == ["S1"]
        values = [600] * 10 + [400] * 10
        assert exported("values").filter(sensor="S1")["value"].to_list() == values
        assert [each.value for each in oddspan.Results(cluster.urls[0]).values("S1")] == values
        assert answered(f"{cluster.urls[0]}/api/sensor/trend?name=S1")["series"][0]["values"] == values
        text = words(cluster, minute(0), minute(38))
        assert "The gravest is S1" in text and "Coverage of the fed channels 100%" in text
        assert ("Coverage of the mesh 0.00%" in text) != has_mesh and "S1 600 → 400" in text
        save(cluster, False, range(90, 92))


def test_a_report_has_a_revision_that_only_the_fed_side_has_reached(cluster):
    save(cluster, False, range(4))
    save(cluster, True, range(5))
    cluster.edit(toml={"threshold = 50": "threshold = 70"})
    save(cluster, True, range(5, 10))
    assert "1 2027-03-02 08:40:00" in (text := words(cluster)) and "pier raw 70 70" in text


def test_a_late_fed_alarms_event_bears_the_time_of_the_fed_sides_last_round(cluster):
    save(cluster, False, range(2))
    save(cluster, True, range(20), unreached=[0])
    save(cluster, True, range(15, 20), DAMAGED, in_turn=False)
    events = answered(f"{cluster.urls[0]}/api/events")
    assert [each["time"] for each in events if each["kind"] == "outlier"] == ["2027-03-02T09:08:00Z"]


@pytest.mark.parametrize(
    ("rounds", "minutes"),
    [(10, (0, 20)), (25, (0, 20)), (25, (25, 40))],
    ids=["of all its readings", "of its first readings", "before it was saved"],
)
def test_a_report_has_the_alarm_of_a_backlog_from_its_own_date_on(cluster, rounds, minutes):
    save(cluster, False, range(100))
    save(cluster, True, range(rounds), DAMAGED)
    text = words(cluster, *map(minute, minutes))
    assert "The gravest is S1" in text and "after its end" not in text


def test_a_report_lacks_the_alarm_of_a_backlog_before_its_date(cluster):
    save(cluster, False, range(100))
    save(cluster, True, range(10))
    save(cluster, True, range(10, 20), DAMAGED)
    assert "There was no alarm in this period" in words(cluster, minute(0), minute(15))


def test_a_report_lacks_a_later_fed_alarm_that_was_saved_amid_a_dated_meshs_rounds(cluster):
    save(cluster, False, range(2))
    save(cluster, True, range(20))
    save(cluster, True, range(20, 30), DAMAGED)
    save(cluster, False, range(2, 8))
    assert "There was no alarm in this period" in words(cluster, minute(0), minute(30))
    assert "The gravest is S1" in words(cluster, minute(0), minute(60))


def test_a_report_from_before_the_mesh_began_holds_nothing_against_it(cluster):
    save(cluster, True, range(20), DAMAGED)
    save(cluster, False, range(90, 92))
    text = words(cluster, minute(0), minute(38))
    assert "The gravest is S1" in text and "This side was monitored all the time" in text
    assert not [each for each in ("gone unseen", "had not resumed", "after its end") if each in text]


def test_a_fed_alarms_age_and_latest_reading_go_by_its_own_side_while_the_mesh_is_behind(cluster, visit):
    save(cluster, False, range(2))
    save(cluster, True, range(8), DAMAGED)
    page = visit(f"{cluster.urls[0]}/#sensor=S1")
    expect(page.locator("#list")).to_contain_text("Latest 400, distance 200")
    expect(page.locator("#list")).to_contain_text("10 min ago")
    expect(page.locator("#batteries")).to_contain_text("0 of 9 sensors have reported")
    expect(page.get_by_text("raised in the fed round of 2027-03-02 08:34:00")).to_be_visible()


def test_the_dashboard_shows_the_fed_channels_before_the_mesh_has_a_round_and_then_both(cluster, visit):
    save(cluster, True, range(3), DAMAGED, unreached=[8])
    page = visit(f"{cluster.urls[0]}/#tab=flagged&sensor=S1")
    expect(figure(page, "Coverage, fed")).to_contain_text("8 of 9")
    expect(figure(page, "New alarms")).to_contain_text("1")
    expect(page.locator("#why")).to_contain_text("so this is an outlier")
    expect(figure(page, "The mesh")).to_contain_text("No round yet")

    save(cluster, False, [0], DAMAGED)
    expect(figure(page, "Coverage, mesh")).to_contain_text("9 of 9")
    expect(page.locator("#list a")).to_have_text(["S0", "S1"])
    page.get_by_role("tab", name="Absent").click()
    expect(page.locator("#list a")).to_have_text(["S17"])

    cluster.feed_standstill = "no feed reaches this station"
    expect(page.locator("#banners")).to_contain_text("The fed channels have no rounds")
    expect(figure(page, "Coverage, fed")).to_contain_text("Unknown")
    expect(figure(page, "Coverage, mesh")).to_contain_text("100%")


def test_a_client_that_pages_through_the_values_gets_no_fed_reading_twice(cluster):
    def fed_times(after):
        page = answered(f"{cluster.urls[0]}/api/values", after=after)
        return [each["time"] for each in page if "S1" in each["channels"].get("pier", {}).get("sensors", ())]

    save(cluster, False, range(4))
    save(cluster, True, range(2))
    got = fed_times(-1)
    save(cluster, False, [4])
    got += fed_times(3)
    assert len(set(got)) == len(got) == 2


def test_a_late_verdict_repeats_no_reading_of_its_fed_round_though_the_mesh_has_gone_on(cluster):
    save(cluster, False, range(2))
    save(cluster, True, range(3), unreached=[0])
    save(cluster, False, range(2, 12))
    save(cluster, True, range(3), in_turn=False)
    for name in "S1", "S3":
        assert [each.round for each in oddspan.Results(cluster.urls[0]).values(name)] == [0, 1, 1]


def test_fed_values_that_0_5_0_saved_keep_their_rounds_and_later_ones_stay(cluster):
    cluster.save_note(b"", f"{OPENING}a-None")
    save(cluster, False, range(4))
    save(cluster, True, [1])
    cluster.save_note(b"", f"{OPENING}a-None{KEEPS_PLACES}")
    save(cluster, False, range(4, 8))
    save(cluster, True, [2])
    save(cluster, False, range(8, 10))
    assert [each.round for each in oddspan.Results(cluster.urls[0]).values("S1")] == [4, 7]


def test_a_run_s_folder_gives_all_values_though_fed_ones_lie_between_its_rounds(cluster, tmp_path):
    save(cluster, False, range(3))
    save(cluster, True, range(4))
    save(cluster, False, range(3, 6))
    (folder := tmp_path / "run").mkdir()
    write_run(StationSource(cluster.urls[0], patience_s=60), folder)
    for rounds in None, range(3, 5):
        found, true = ([*oddspan.Results(each).round_values(rounds)] for each in (folder, cluster.urls[0]))
        assert found == true


def test_a_period_may_end_with_the_calendar(cluster):
    save(cluster, False, range(3))
    results = oddspan.Results(cluster.urls[0])
    assert len([*results.round_values(results.select(start="0001-01-01", end="9999-12-31"))]) == 3
    assert not len(results.archive(end="9999-12-31")) and not results.exceedances(end="9999-12-31")


def test_the_values_of_a_period_are_found_though_the_mesh_came_to_it_after_the_feed(cluster):
    save(cluster, False, range(2))
    save(cluster, True, range(20))
    save(cluster, False, range(2, 80))
    results = oddspan.Results(cluster.urls[0])
    period = results.select(start=minute(20), end=minute(28))
    assert (
        len([*results.values("S1", period)]) == len(results.frame("values", period).filter(sensor="S1")) == 5
    )


def test_the_values_of_a_selected_period_are_those_of_its_time(cluster):
    save(cluster, True, range(20))
    save(cluster, False, range(90, 92))
    results = oddspan.Results(cluster.urls[0])
    found = list(results.values("S1", results.select(start=minute(0), end=minute(8))))
    assert len(found) == 5
    assert [x.time for x in results.values_between(minute(0), minute(8), range(2))] == [x.time for x in found]


def test_each_table_of_a_selected_period_is_that_of_its_export(cluster, tmp_path):
    save(cluster, True, range(30), DAMAGED)
    save(cluster, False, range(90, 92))
    results = oddspan.Results(cluster.urls[0])
    for first, last, rises in (0, 8, 1), (20, 30, 0), (45, 50, 0):
        period = {"start": minute(first).isoformat(), "end": minute(last).isoformat()}
        selected = results.select(**period)
        assert len(results.frame("alarms", selected)) == len(results.frame("events", selected)) == rises
        times = results.frame("values", selected)["time"]
        assert len(times) and minute(first) <= times.min() and times.max() <= minute(last)
        for table in "values", "events", "alarms":
            export(cluster.urls[0], out := tmp_path / "table.parquet", table=TableName[table], **period)
            assert pl.read_parquet(out).equals(results.frame(table, selected))
