"""The page says no more than its rounds and alarms show."""

import json
import re
from unittest.mock import patch

import pytest
from playwright.sync_api import expect

from harness.web import dashboard
from harness.web.dashboard import alarms, expect_round, report_health, send_note, send_plan
from harness.web.fake import START
from harness.web.helpers import eventually, http, with_sensor, without
from harness.web.reports import save_from
from harness.web.requests import get, post
from oddspan.log.values import Value
from oddspan.protocol.battery import LOW_PARTS
from oddspan.web import service

cluster = pytest.fixture(dashboard.one_station)


def test_a_hidden_alarm_is_not_said_to_be_about_to_clear(cluster, visit):
    cluster.save(outliers={4: (4000, 100)}, times=3)
    cluster.save(values=[Value(4, 5000, 1), Value(6, 5001, 1)], times=12)
    why = visit(f"{cluster.urls[0]}/#sensor=S4").locator("#why")
    expect(why).to_contain_text(re.compile("Its alarm stands.*reset the alarm"))
    expect(why).not_to_contain_text("clears")


def test_an_incomplete_round_does_not_say_that_nothing_is_flagged(cluster, visit):
    cluster.save(status="incomplete")
    page = visit(f"{cluster.urls[0]}/#tab=flagged")
    expect(page.locator("#list")).to_contain_text("may have outliers")
    expect(page.locator("#list")).not_to_contain_text("Nothing is flagged")


@pytest.mark.parametrize("first_is_saved", ["before", "after"])
def test_a_corrected_plan_takes_the_place_of_one_that_was_not_confirmed(cluster, visit, first_is_saved):
    def save_first():
        headers = {"Idempotency-Key": lost[0].headers["idempotency-key"]}
        http.post(lost[0].url, json=json.loads(lost[0].post_data), headers=headers)

    def lose(route):
        if route.request.method == "GET":
            return route.continue_()
        lost.append(route.request)
        route.abort()

    def visit_losing(url):
        (page := visit(url)).route("**/api/works", lose)
        return page

    lost = []
    page = send_plan(cluster, visit_losing, {"sensors": "S30", "end": "2027-03-16T12:00"})
    expect(page.locator("#note-error")).to_contain_text("Not confirmed")
    page.unroute("**/api/works")
    if first_is_saved == "before":
        save_first()
    page.fill("#works-end", "2027-03-02T12:00")
    page.click("#note-send")
    expect(page.locator("#note-dialog")).to_be_hidden()
    save_first()
    live = [each["end"] for each in get(cluster, "works").json() if each["state"] != "over"]
    assert live == ["2027-03-02T12:00:00Z"]


def test_works_that_ended_early_or_were_called_off_show_what_they_lasted(cluster, visit):
    cluster.save()
    post(cluster, "works", sensors=["S1"], end="2027-03-09")
    post(cluster, "works", sensors=["S2"], start="2027-03-08", end="2027-03-09")
    cluster.save(times=10)
    post(cluster, "works/end", id=1)
    page = visit(f"{cluster.urls[0]}/#tab=works")
    send_note(page, "Call off works 2", "Rain")
    expect(page.locator("#note-title")).to_have_text("Call off works 2")
    expect(page.locator(".works.over li")).to_contain_text(["Called off", "until 2027-03-02 08:35:00 UTC"])


def test_the_log_of_a_day_has_the_works_that_ran_on_it(cluster, visit):
    cluster.save()
    post(cluster, "works", sensors=["S1"], end="2027-03-09")
    post(cluster, "works", sensors=["S2"], end="2027-03-03")
    page = visit(f"{cluster.urls[0]}/#tab=log&from=2027-03-05&to=2027-03-05")
    expect(page.locator("#list .works li")).to_contain_text(["Works 1: 1 sensor"])
    expect(page.locator("#list .works li")).to_have_count(1)


def test_works_run_out_on_the_page_in_a_standstill(tmp_path, visit, monkeypatch):
    monkeypatch.setattr(service, "wall_s", lambda: START.timestamp() + 30)
    with dashboard.served(dashboard.small_site(tmp_path), tmp_path, real_time=True) as live:
        save_from(live, 0, 1)
        post(live, "works", sensors=["S1"], seconds=600).raise_for_status()
        page = visit(f"{live.urls[0]}/#tab=works")
        expect(page.locator(".works.active li")).to_have_count(1)
        monkeypatch.setattr(service, "wall_s", lambda: START.timestamp() + 3600)
        expect(page.locator(".works.over li")).to_have_count(1)


def test_a_returned_absence_alarm_tells_its_two_times_apart(cluster, visit):
    cluster.save(unreached=[(3, 6)], times=30)
    cluster.save(times=14)
    expect(alarms(visit(cluster.urls[0]), "returned")).to_contain_text(
        re.compile("Raised 17 min ago · cleared 2 min ago")
    )


def test_a_shelf_says_how_far_it_reaches_and_a_colleagues_newer_one_is_spared(cluster, visit):
    cluster.save(outliers=[3], times=3)
    page = visit(cluster.urls[0])
    send_note(page, "Shelve S3", "Painting")
    expect(page.locator("#note-effect")).to_contain_text("If it gets worse meanwhile, that pages then")
    page.get_by_role("button", name="Unshelve S3").click()
    post(cluster, "alarms/shelve", alarms=["outlier-3-2"], seconds=86_400).raise_for_status()
    page.click("#note-send")
    expect(page.locator("#note-error")).to_contain_text("was shelved after you saw it")
    assert get(cluster, "alarms").json()["counts"]["shelved"] == 1


def test_a_revision_counts_and_names_the_alarms_that_it_ended(cluster, visit, monkeypatch):
    monkeypatch.setattr("oddspan.api.revisions.SHOWN_ENDINGS", 2)
    for sensor in 1, 2, 3:
        cluster.save(charges=[(sensor, LOW_PARTS)])
    cluster.edit(**without("S1", "S2", "S3"))
    cluster.save()
    page = visit(f"{cluster.urls[0]}/#tab=revisions")
    expect(page.locator("#list")).to_contain_text(re.compile("It ended 3 alarms: .*low.*low.* and more"))


def test_spans_and_durations_go_by_the_time_of_hourly_records(tmp_path, visit):
    site = dashboard.small_site(tmp_path)
    with patch.object(type(site), "interval_s", 3600), dashboard.served(site, tmp_path) as hourly:
        for hour in range(8):
            save_from(hourly, 60 * hour, 1, values=[Value(4, hour, None)], no_reading=[(5, 6)] * (hour == 7))
        page = visit(f"{hourly.urls[0]}/#sensor=S4&tab=absent")
        expect(page.locator("#trend-notes li").first).to_have_text("S4 0.6 → 0.7")
        expect(page.locator("#list tbody td").last).to_have_text("60 min")
        page.locator("#list").get_by_role("link", name="S5").click()
        expect(page.locator("#history-rows tbody td").last).to_have_text("60 min")


def test_a_search_result_keeps_the_round_that_is_shown_when_it_is_clicked(cluster, visit):
    cluster.save(times=5)
    page = visit(cluster.urls[0])
    page.fill("#find", "S3")
    page.click("#earlier")
    expect_round(page, 3)
    page.locator("#find-matches").get_by_role("link", name="S31").click()
    expect(page.locator("#sensor-title")).to_have_text("S31")
    assert "round=3" in page.url


def test_a_link_draws_the_twin_that_it_names_though_that_is_no_longer_pinned(cluster, visit):
    cluster.save(values=[Value(each, 10, None) for each in (4, 20, 30)])
    post(cluster, "sensor/pin", name="S20").raise_for_status()
    page = visit(f"{cluster.urls[0]}/#sensor=S4&beside=S30")
    expect(page.locator("#trend-beside option")).to_contain_text(["S20"])
    expect(page.locator("#trend-notes li").last).to_contain_text("S30")


def test_a_held_round_says_what_is_of_now_and_when_it_could_not_be_loaded(cluster, visit):
    cluster.save(outliers=[4], times=5)
    page = visit(f"{cluster.urls[0]}/#round=1&sensor=S4")
    expect(page.locator("#trend-notes")).to_contain_text("Now, not in the round shown: Watched")
    expect(page.locator("#history h3")).to_contain_text("up to now")
    expect_round(page, 1)
    page.route("**/api/rounds/*/view", lambda route: route.abort())
    page.keyboard.press("]")
    expect(page.locator("#banners")).to_contain_text("Round 2 has not loaded. The page still shows round 1.")


def test_a_trend_has_each_rounds_own_threshold(cluster):
    cluster.save(times=2)
    cluster.edit(toml={"threshold = 4.0": "threshold = 9.0"})
    cluster.save()
    eventually(lambda: get(cluster, "sensor/trend", name="S4").json()["thresholds"] == [4, 4, 9])


def test_a_day_that_does_not_exist_filters_nothing(cluster, visit):
    cluster.save(outliers=[4], times=3)
    expect(visit(f"{cluster.urls[0]}/#tab=log&from=2027-02-30").locator("#list")).to_contain_text("Raised")


def test_short_lives_are_told_apart_and_fit_the_narrowest_phone(cluster, visit):
    cluster.edit(toml={"[channels": "[battery]\ncapacity_mah = 10\n[channels"})
    cluster.edit(**with_sensor("S1-hanger-vib-0440"))
    cluster.save(charges=[(cluster.site.number("S1-hanger-vib-0440"), 0)])
    report_health(cluster)
    page = visit(cluster.urls[0], width=320)
    expect(page.locator("#relays tbody td").nth(3)).to_have_text("3 days")
    expect(page.locator("#batteries tbody tr")).to_have_count(1)
    for table in page.locator("#health-details table").all():
        assert table.evaluate("table => table.getBoundingClientRect().right") <= 312
