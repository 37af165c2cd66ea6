"""Snapshots and fetched histories over HTTP, on the dashboard and in the report."""

import re

import pytest
from playwright.sync_api import expect

from harness.sites import with_cells
from harness.web import dashboard, helpers
from harness.web.dashboard import SENSORS, send_note
from harness.web.fake import decide
from harness.web.helpers import eventually, get, http
from oddspan import Remote, Results, UserError
from oddspan.history.fetches import Fetches, snapshot_request
from oddspan.log.values import Value
from oddspan.protocol.recorded import NoValue, RecordedSample, RecordedSpan, encode_samples
from oddspan.report.page import report
from oddspan.site.load import load_site

wired = pytest.fixture(dashboard.one_station)


@pytest.fixture
def cluster(wired):
    wired.backends[0].recorded, wired.backends[0].offered, wired.backends[0].wants = True, [], {}
    return wired


def answer(cluster, value_of, sensors=range(SENSORS)):
    """`value_of` gets a sensor, a round or an hour, and which of the two that is."""

    def body(span, sensor):
        places = range(span.first, span.first + span.length)
        return encode_samples([RecordedSample(value_of(sensor, place, span.hourly)) for place in places])

    wanted = eventually(lambda: cluster.backends[0].wants)[0].items()
    offer = {
        code: {each: body(RecordedSpan.of(code), each) for each in own if each in sensors}
        for code, own in wanted
    }
    cluster.backends[0].offered = [offer]


def test_a_snapshot_is_taken_followed_drawn_and_exported_on_the_dashboard(cluster, visit):
    cluster.save(unreached=[(5, 6)], times=4)
    page = visit(cluster.urls[0])
    dashboard.expect_round(page, 3)
    send_note(page, "Take a snapshot", "Ship strike")
    answer(cluster, lambda sensor, *_: 1000 + sensor, range(10))
    expect(page.locator("#snapshot-progress")).to_have_attribute("value", "10")
    answer(cluster, lambda sensor, *_: {30: 100, 31: NoValue.RESTARTED}.get(sensor, 1000 + sensor))
    notes = page.locator("#snapshot-notes")
    expect(notes).to_contain_text(re.compile("39 of 40 readings of round 3.*day shift: Ship strike"))
    expect(notes).to_contain_text(re.compile(r"1 recovered from.*1 reading gone: .*restarted.*\(S31\)"))
    expect(page.locator("#snapshot-progress")).to_be_hidden()
    expect(page.locator("#snapshot-furthest")).to_contain_text(": S30 10.0 microstrain")
    with page.expect_download() as download:
        page.click("#snapshot-export")
    lines = download.value.path().read_text().splitlines()
    assert (lines[6], lines[32]) == ('"S5",100.5,"strain",1,""', '"S31","","strain",0,"restarted"')
    box = page.locator("#snapshot-map").bounding_box()
    place = {"x": 50 + (box["width"] - 64) * 30 / 39, "y": 38 + (box["height"] - 72) / 2}
    page.click("#snapshot-map", position=place)
    expect(page).to_have_url(re.compile("sensor=S30"))


def test_an_alarms_past_is_drawn_before_it_on_the_dashboard_and_in_the_report(cluster, visit):
    cluster.save(times=360)
    cluster.save(outliers={10: (4000, 900)}, times=3)
    answer(cluster, lambda _, place, hourly: 6100 - place if hourly else 6000 if place < 360 else 4000)
    page = visit(cluster.urls[0])
    courses = (
        "Hourly medians: 610.0 → 609.8. Every reading: 600.0 → 400.0. Asked for by the alarm outlier-10-362"
    )
    expect(page.locator("#past-notes")).to_contain_text(courses)
    expect(page.locator("#past-chart")).to_be_visible()
    expect(page.locator("#trend li").first).to_have_text("S10 600.0 → 400.0")
    text = report(Results(cluster.urls[0]))
    assert "Hourly medians: 610 → 609.8" in text and "Every reading: 600 → 400" in text


def test_a_second_past_keeps_the_reason_for_a_gap_in_the_first(cluster, visit):
    cluster.save(times=100)
    page = visit(f"{cluster.urls[0]}/#sensor=S10")
    for gone in True, False:
        dashboard.expect_round(page, cluster.tip.rounds - 1)
        send_note(page, "Fetch its past", "")
        answer(cluster, lambda _, place, hourly, gone=gone: NoValue.RESTARTED if gone and place < 20 else 7)
        expect(page.locator("#past-notes")).not_to_contain_text("on the way")
        eventually(lambda: not cluster.backends[0].wants)
        cluster.save(times=5)
    expect(page.locator("#past-choice option")).to_have_count(2)
    expect(page.locator("#past-notes")).to_contain_text("20 values gone")


def test_a_snapshot_says_that_it_is_of_another_round_and_that_nothing_comes_in_an_outage(cluster, visit):
    cluster.save(times=4)
    Remote(cluster.urls[0]).take_snapshot(2)
    page = visit(f"{cluster.urls[0]}/#round=3&sensor=S5")
    expect(page.locator("#snapshot-notes")).to_contain_text("This is not round 3")
    expect(page.locator("#trend-notes")).to_contain_text("See the snapshot of round 2")
    dashboard.amend_status(cluster.backends[0], reason="the readings have ended")
    expect(page.locator("#snapshot-notes")).to_contain_text("none can while no rounds are made")


def test_a_snapshot_opens_on_the_channel_of_the_sensor_that_is_shown(tmp_path, visit):
    with dashboard.served(helpers.small_site(tmp_path), tmp_path) as cluster:
        cluster.save(values=[Value(sensor, sensor, None) for sensor in range(cluster.site.sensors)])
        Remote(cluster.urls[0]).take_snapshot(0)
        sensor = cluster.site.names[cluster.site.channel_of.tolist().index(1)]
        page = visit(f"{cluster.urls[0]}/#sensor={sensor}")
        expect(page.locator("#snapshot-channel")).to_have_value(cluster.site.channels[1].name)


def test_what_cannot_be_fetched_is_refused_and_a_repeat_is_free(cluster):
    cluster.save(times=300)
    station = Remote(url := cluster.urls[0])
    for number, cause in (300, "is not saved"), (58, "the oldest that can be fetched is 59"), (-1, "round"):
        with pytest.raises(UserError, match=cause):
            station.take_snapshot(number)
    for number in range(59, 71):
        station.take_snapshot(number, operator="first")
    with pytest.raises(UserError, match="only 12 in an hour"):
        station.take_snapshot(71)
    assert (
        http.post(f"{url}/api/snapshots", json={"round": 59, "operator": "B"}).json()["operator"] == "first"
    )
    assert [each["round"] for each in get(f"{url}/api/snapshots", offset=10)] == [60, 59]
    assert http.get(f"{url}/api/snapshots/71").status_code == 404


def test_a_damaged_or_unwanted_reply_is_not_saved(cluster):
    cluster.save(times=2)
    station, sound = Remote(cluster.urls[0]), encode_samples([RecordedSample(5)])
    station.take_snapshot(1)
    unknown_revision = encode_samples([RecordedSample(5, 3)])
    cluster.backends[0].offered = [
        {RecordedSpan(1).code: {0: b"", 1: unknown_revision, 2: sound, 99: sound}, 7: {3: sound}}
    ]
    eventually(lambda: station.snapshot(1).values)
    assert [each.sensor for each in station.snapshot(1).readings if each.reason != "pending"] == ["S2"]


def test_with_real_gateways_a_snapshot_of_any_round_holds_what_that_round_saved(wired):
    wired.save(values=[Value(sensor, sensor, None) for sensor in range(38)], no_reading=[(38, 39)], times=300)
    station = Remote(wired.urls[0])
    assert station.take_snapshot(2).state == "done"
    rows = [(each.value, each.reason) for each in station.await_snapshot(2).readings]
    assert rows[37:] == [(3.7, None), (None, "no_reading"), (None, "not_saved")]
    with pytest.raises(UserError, match="keep no history"):
        station.fetch_history("S3")


def test_a_vast_sites_snapshot_is_of_the_meshes_around_a_sensor(tmp_path):
    site = helpers.bridge(tmp_path, spans=100)
    with pytest.raises(UserError, match="needs `near`"):
        snapshot_request(decide(site, 0), site, 0, None, True)
    (fetches := Fetches()).take(snapshot_request(decide(site, 0), site, 0, 50 * 6000, True))
    assert fetches.wants(site).keys() == {49, 50, 51}


def test_a_second_history_asks_only_for_what_is_new_unless_the_first_was_given_up(tmp_path):
    site, fetches = helpers.small_site(tmp_path), Fetches()

    def asked(number):
        fetches.expire(number, site)
        fetches.take(request := fetches.history_request(3, number, site, number))
        spans = [*map(RecordedSpan.of, request.spans)]
        return [sum(each.length for each in spans if each.hourly == hourly) for hourly in (False, True)]

    assert [asked(30_000), asked(30_130), asked(31_000)] == [[240, 168], [130, 1], [240, 168]]


def test_a_snapshot_gives_a_sensor_that_has_just_gone_unreached_time_to_come_back(cluster):
    cluster.save(values=[Value(sensor, 1, None) for sensor in range(39)], unreached=[(39, 40)])
    station = Remote(cluster.urls[0])
    assert station.take_snapshot().state == "fetching"
    assert eventually(lambda: cluster.backends[0].wants) == {0: {RecordedSpan(0).code: [39]}}
    cluster.save(unreached=[(39, 40)], times=10)
    assert station.await_snapshot(0).state == "waiting"
    answer(cluster, lambda *_: 7)
    eventually(lambda: station.snapshot(0).state == "done")
    assert station.snapshot(0).recovered == 1


def test_a_history_asks_again_for_what_a_chain_of_earlier_ones_has_left_to_one_that_was_given_up(tmp_path):
    site, fetches = helpers.small_site(tmp_path), Fetches()
    for number in 400, 600, 800:
        fetches.expire(number, site)
        fetches.take(request := fetches.history_request(3, number, site, number))
    assert RecordedSpan(0, 6, True).code in request.spans


def test_no_reading_under_an_outdated_calibration_does_not_blame_the_gauge(cluster):
    cluster.save()
    cluster.edit(sensors=with_cells("zero", S5="1"))
    cluster.save()
    station = Remote(cluster.urls[0])
    station.take_snapshot(1)
    answer(cluster, lambda *_: NoValue.NO_READING)
    reasons = {each.sensor: each.reason for each in station.await_snapshot(1).readings}
    assert (reasons["S5"], reasons["S6"]) == ("outdated", "no_reading")


def test_a_slow_loggers_medians_are_not_called_hourly(tmp_path, visit):
    folder = dashboard.small_site(tmp_path).folder
    with (folder / "site.toml").open("a") as settings:
        settings.write("[readings]\ninterval_seconds = 600\n")
    with dashboard.served(load_site(folder), tmp_path) as cluster:
        cluster.backends[0].recorded, cluster.backends[0].offered, cluster.backends[0].wants = True, [], {}
        cluster.save(times=360)
        cluster.save(outliers={10: (4000, 900)}, times=3)
        answer(cluster, lambda *_: 6000)
        expect(visit(cluster.urls[0]).locator("#past-notes")).to_contain_text("Medians of 20 h: 600.0")
        assert "Medians of 20 h: 600" in report(Results(cluster.urls[0]))
