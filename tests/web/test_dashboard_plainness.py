"""The dashboard gives no false comfort, and works as its words and a browser's habits suggest."""

import re
from itertools import pairwise

import numpy as np
import pytest
from playwright.sync_api import expect

from harness.web import dashboard
from harness.web.dashboard import CHANNELS, SENSORS, expect_round, figure, served, small_site
from harness.web.fake import decide_exactly
from harness.web.helpers import eventually, http, with_sensor, without
from harness.web.reports import save_from
from oddspan.protocol.health import Gauge

cluster = pytest.fixture(dashboard.one_station)


def test_a_banner_stands_for_as_long_as_the_site_cannot_alarm(cluster, visit):
    cluster.edit(toml={"threshold = 4.0": "# none"})
    cluster.save()
    page = visit(cluster.urls[0])
    expect(page.locator("#banners")).to_contain_text("This site (channel strain) cannot alarm")
    expect(figure(page, "New alarms")).to_contain_text("not every channel can alarm")
    cluster.edit(toml={"# none": "high = 900"})
    expect(page.locator("#banners")).to_be_empty()


def test_a_channel_with_only_limits_is_judged_and_its_readings_beyond_them_are_shown(tmp_path, visit):
    site = small_site(tmp_path, channels=CHANNELS | {"tilt": {"k": SENSORS, "top": 1, "high": 100}})
    with served(site, tmp_path) as cluster:
        cluster.save(decide_exactly(site, 0, [0, 150] + [0] * (SENSORS - 2)))
        page = visit(f"{cluster.urls[0]}/#sensor=S1")
        expect(figure(page, "Beyond a limit").locator(".value")).to_have_text("1")
        expect(page.locator("#why")).to_contain_text("it read 150, beyond the limit high = 100")
        expect(page.locator("#banners")).to_be_empty()
        assert dashboard.painted(page, "warning")["x"] < 0.2
        cluster.save(unreached=[(2, SENSORS)])
        expect(figure(page, "Beyond a limit")).to_contain_text("0among only 2 readings")


def test_a_dead_battery_is_called_dead(cluster, visit):
    cluster.save(charges=[(3, 9400)])
    cluster.save(unreached=[(3, 4)])
    page = visit(f"{cluster.urls[0]}/#sensor=S3")
    expect(figure(page, "Dead batteries").locator(".value")).to_have_text("1")
    expect(page.locator("#history")).to_contain_text("Battery: dead")


def test_the_charge_of_a_sensor_that_fell_silent_before_it_was_low_has_its_date(cluster, visit):
    cluster.save(charges=[(3, 8000)])
    cluster.save(unreached=[(3, 4)])
    page = visit(f"{cluster.urls[0]}/#sensor=S3")
    for part in figure(page, "Least charge left"), page.locator("#history"):
        expect(part).to_contain_text(re.compile("reported 2027-03-02.*; unreached since 2027-03-02 08:30:30"))
    expect(figure(page, "Least charge left")).to_contain_class("warning")
    expect(page.locator("#batteries")).to_contain_text("unreached")


def test_a_life_that_fair_turns_cannot_mend_is_a_warning_once_the_record_supports_it(cluster, visit):
    sensors, radio_uc = np.arange(SENSORS), np.full(SENSORS, 4000.0)
    gauge = Gauge(0, sensors, sensors[:0], np.ones(SENSORS, int), shift_rounds=96)
    cluster.health = [gauge.report(number, 90, 1000, radio_uc, radio_uc + 100) for number in range(500)][-1:]
    cluster.save()
    expect(figure(visit(cluster.urls[0]), "battery life")).to_contain_class("warning")
    assert "oddspan_life_too_short 1.0" in http.get(f"{cluster.urls[0]}/metrics").text


def test_a_trend_draws_no_line_across_a_standstill(cluster, visit):
    for minute in 0, 100:
        save_from(cluster, minute, 10, outliers=[3])
    page = visit(f"{cluster.urls[0]}/#sensor=S3")
    expect(page.locator("#trend-notes li").first).to_contain_text("402.6")
    inked = """async ([from, to]) => {
        const { colour } = await import(new URL("canvas.js", document.querySelector("script[src]").src));
        const chart = document.querySelector("#trend-chart canvas, canvas#trend-chart");
        const pen = chart.getContext("2d");
        pen.fillStyle = colour("ink");
        const { width, height } = chart;
        const { data } = pen.getImageData(from * width, 20, (to - from) * width, height / 2);
        const ink = [1, 3, 5].map((at) => parseInt(pen.fillStyle.slice(at, at + 2), 16));
        return data.some((_, at) => at % 4 === 0 && ink.every((each, part) => data[at + part] === each));
    }"""
    eventually(lambda: page.evaluate(inked, [0.9, 1]))
    assert not page.evaluate(inked, [0.5, 0.7])


def test_an_old_value_has_its_time_and_a_length_is_not_rounded_to_hours(cluster, visit):
    cluster.save(outliers=[3])
    cluster.save(no_reading=[(3, 4)], times=192)
    page = visit(f"{cluster.urls[0]}/#sensor=S3")
    expect(page.locator("#trend-notes li").first).to_have_text("S3 402.6 as of 2027-03-02 08:30:00 UTC")
    expect(page.locator("#history-rows")).to_contain_text("96 min")
    expect(figure(page, "Verdict")).to_contain_text("All were heard; 1 had no reading")


def test_late_verdicts_have_a_list_once_there_are_any(cluster, visit):
    cluster.save(times=30)
    page = visit(cluster.urls[0])
    expect_round(page, 29)
    expect(page.get_by_role("tab", name="Late")).to_have_count(0)
    for tick in range(25):
        dashboard.save_late(cluster, tick, outliers=[tick])
    page.get_by_role("tab", name="Late25").click()
    expect(page.locator("#list section").first).to_contain_text(re.compile("Late verdict 24.*1 outlier.*S24"))
    page.locator("#list").get_by_role("button", name="Older").click()
    expect(page.locator("#list section").last).to_contain_text("Late verdict 0")


def test_a_search_needs_no_leading_zeros_and_finds_a_retired_sensor(cluster, visit):
    for name in "S1-hanger-0050", "S1-hanger-0150", "Old (deck) 7":
        cluster.edit(**with_sensor(name))
    cluster.edit(**without("Old (deck) 7"))
    cluster.save()
    page = visit(cluster.urls[0])
    expect_round(page, 0)
    for typed, name in ("hanger 50", "S1-hanger-0050"), ("(deck", "Old (deck) 7"):
        page.fill("#find", typed)
        expect(page.locator("#find-matches a")).to_have_text([name])
    page.click("#find-matches a")
    expect(page.locator("#why")).to_contain_text("is retired now")


def test_works_take_a_name_in_any_case(cluster):
    def plan(name):
        return http.post(f"{cluster.urls[0]}/api/works", json={"sensors": [name], "seconds": 60})

    cluster.save()
    assert plan("s23").json()["sensors"]["names"] == ["S23"]
    assert (plan("s99").status_code, plan("g0").status_code) == (404, 404)


def test_on_a_phone_back_returns_from_a_sensor_to_the_list(cluster, visit):
    cluster.save(outliers=[3, 5], times=3)
    page = visit(cluster.urls[0], width=390, height=700)
    expect(page.locator("#trend-chart")).to_be_visible()
    link = page.locator("#list a.name", has_text="S5")
    link.click()
    expect(link).not_to_be_in_viewport()
    page.go_back()
    expect(link).to_be_in_viewport()


def test_choosing_no_twin_does_not_hide_one_that_is_pinned_later(cluster, visit):
    cluster.save(outliers=[3, 30])
    page = visit(f"{cluster.urls[0]}/#sensor=S3&beside=none")
    expect(page.locator("#trend-pin button")).to_be_visible()
    http.post(f"{cluster.urls[0]}/api/sensor/pin", json={"name": "S30"}).raise_for_status()
    expect(page.locator("#trend-notes li").last).to_contain_text("S30")


def test_the_labels_of_an_axis_never_run_together(cluster, visit):
    spans = visit(cluster.urls[0]).evaluate(
        """async () => {
          const { axis, begin } = await import("./static/canvas.js");
          const { pen } = begin(document.body.appendChild(document.createElement("canvas")));
          const spans = [];
          const half = (words) => pen.measureText(words).width / 2;
          pen.fillText = (words, x) => spans.push([x - half(words), x + half(words)]);
          axis(pen, [0, 1, 2, 3, 4, 5], (at) => 40 + 15 * at, (at) => String(12000 + at), 0, 200, 20);
          return spans;
        }"""
    )
    assert len(spans) > 1 and all(left[1] < right[0] for left, right in pairwise(spans))


def test_the_page_works_under_a_proxys_path(cluster, visit):
    (url,), outside = cluster.urls, []

    def proxy(route):
        if route.request.url.startswith(f"{url}/bridge/"):
            return route.continue_(url=route.request.url.replace("/bridge/", "/", 1))
        outside.append(route.request.url)
        return route.abort()

    cluster.save(times=2)
    page = visit("about:blank")
    page.route("**/*", proxy)
    page.goto(f"{url}/bridge/")
    expect_round(page, 1)
    expect(page.locator("#report-note")).to_contain_text(f"oddspan report {url}/bridge --out")
    assert outside == []


def test_the_life_shown_is_no_longer_than_the_metered_one_and_none_once_a_battery_is_empty(cluster, visit):
    """S39 has been on shift for the whole record. 4,100 µC a round empty a battery in 1.7 years."""
    sensors, radio_uc = np.arange(SENSORS), np.r_[[100.0] * (SENSORS - 1), 4000]
    gauge = Gauge(0, sensors, sensors[:0], np.ones(SENSORS, int), shift_rounds=96)
    cluster.health = [gauge.report(0, 90, 1000, radio_uc, radio_uc + 100)]
    cluster.save()
    life = figure(visit(cluster.urls[0]), "battery life")
    expect(life).to_contain_text("1.7 years1.7 years from full at its rate so far; 3 years are needed")
    expect(life).to_contain_text("too early to tell")
    expect(life).not_to_contain_class("warning")
    assert "oddspan_life_too_short 0.0" in http.get(f"{cluster.urls[0]}/metrics").text
    cluster.health = [gauge.report(1, 90, 1000, radio_uc, radio_uc + 100, 1.0 * (sensors > 1))]
    cluster.save()
    expect(life).to_contain_text("NoneBy the meters, 2 are empty")
