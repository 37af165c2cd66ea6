"""The dashboard keeps each fact in sight, and gives it to the right sensor."""

import re

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from harness.sites import random_site
from harness.web import dashboard
from harness.web.dashboard import alarms, expect_station, painted, served
from harness.web.fake import decide_exactly
from harness.web.helpers import eventually, http
from oddspan.log.values import Value

cluster = pytest.fixture(dashboard.one_station, name="cluster")
CABLES = {"cables": {"unit": "kN", "high": 100, "high_high": 500}}


@pytest.fixture
def cables(tmp_path):
    with served(random_site(tmp_path / "site", sensors=60, channels=CABLES), tmp_path) as cluster:
        yield cluster


def play(cluster, loads, rounds=1):
    for _ in range(rounds):
        steps = [loads.get(sensor, 0) for sensor in range(cluster.site.sensors)]
        made = decide_exactly(cluster.site, cluster.tip.rounds, steps)
        cluster.save(replace(made, revision=cluster.site.revision))


def post(cluster, path, **body):
    eventually(lambda: http.post(f"{cluster.urls[0]}/api/{path}", json=body).is_success)


def retiring(name):
    return dict.fromkeys(("sensors", "links"), lambda rows: [row for row in rows if name not in row.values()])


def test_an_overload_that_nobody_has_seen_keeps_its_mark_and_leads_its_sensor_s_panel(cables, visit):
    play(cables, {7: 900})
    play(cables, {}, 2)
    page = visit(f"{cables.urls[0]}/#sensor=S7")
    expect(page.locator("#sensor-title")).to_contain_text("New alarm")
    expect(page.locator("#why > p:not(.note)").first).to_contain_text("Its limit alarm stands")
    assert painted(page, "alarm")


def test_a_limit_s_row_has_the_present_limit_and_counts_no_retired_sensor_as_back(cables, visit):
    play(cables, {1: 300, 2: 300, 3: 300}, 3)
    cables.edit(toml={"high = 100": "high = 200"}, **retiring("S2"))
    play(cables, {1: 300})
    row = alarms(visit(cables.urls[0]), "new")
    expect(row).to_contain_text("Now 1 sensor above high (200 kN)")
    expect(row).to_contain_text("1 other is back · 1 other is retired")


def test_flagged_names_every_sensor_that_is_beyond_a_limit(cables, visit):
    play(cables, {sensor: 101 + sensor for sensor in range(45)})
    page = visit(f"{cables.urls[0]}/#tab=flagged")
    expect(page.locator("#list tbody tr")).to_have_count(45)
    expect(page.locator("#list tbody tr").first).to_have_text("S44145")
    expect(page.locator("#list")).not_to_contain_text("/api/")


def test_a_sensor_is_not_shown_what_was_said_before_it_joined_a_shared_alarm(cables, visit):
    play(cables, {1: 300}, 3)
    post(cables, "alarms/acknowledge", alarms=["limit-2"], comment="A crane stands on S1")
    play(cables, {1: 300, 2: 900})
    first, second = (visit(f"{cables.urls[0]}/#tab=log&about={s}&sensor={s}") for s in ("S1", "S2"))
    expect(first.locator("#list")).to_contain_text("A crane")
    expect(first.locator("#history")).to_contain_text("A crane")
    expect(second.locator("#list tbody tr")).to_contain_text(["Raised again"])
    expect(second.locator("#history")).to_contain_text("for this sensor in round 3")
    for part in "#list", "#history":
        expect(second.locator(part)).not_to_contain_text("A crane")


def test_the_log_has_revisions_and_pins_in_their_places(cluster, visit):
    cluster.save(outliers=[4], times=3)
    cluster.save(outliers=[4])
    post(cluster, "sensor/pin", name="S9", operator="day shift", comment="Its twin")
    cluster.edit("Too low", toml={"microstrain": "ppm"})
    cluster.save(outliers=[4])
    cluster.save(outliers=[4, 6], times=3)
    cluster.save(outliers=[4, 6])
    post(cluster, "sensor/pin", name="S9", pinned=False, operator="night shift")
    rows = visit(f"{cluster.urls[0]}/#tab=log").locator("#list tbody tr")
    pins = ["S9Unpinned by night shift", "S9Pinned by day shift"]
    expect(rows).to_contain_text([pins[0], "S6Raised", "Revision 1Saved: Too low", pins[1], "S4Raised"])
    expect(visit(f"{cluster.urls[0]}/#tab=log&about=S9").locator("#list tbody tr")).to_contain_text(pins)


def test_a_revision_names_a_sensor_of_each_alarm_that_it_ended(cluster, visit):
    cluster.save(unreached=[(5, 6)], times=10)
    cluster.edit(**retiring("S5"))
    cluster.save()
    expect(visit(f"{cluster.urls[0]}/#tab=revisions").locator("#list")).to_contain_text(
        "It ended 1 alarm: S5 (unreached)"
    )


def test_a_pinned_twin_is_drawn_unlike_the_neighbours(cluster, visit):
    cluster.save(values=[Value(sensor, 3000, 1) for sensor in range(40)], times=3)
    post(cluster, "sensor/pin", name="S30")
    strokes = visit(f"{cluster.urls[0]}/#sensor=S4").locator("#trend-notes li")
    expect(strokes.last).to_contain_text("S30")
    colours = strokes.locator(".stroke").evaluate_all("all => all.map(each => getComputedStyle(each).color)")
    assert colours[-1] not in colours[:-1]


def test_signing_out_goes_to_a_station_that_answers(tmp_path, visit):
    with served(dashboard.small_site(tmp_path), tmp_path, stations=2, token="x" * 20) as cluster:
        cluster.save()
        page = visit(f"{cluster.urls[0]}/#token={'x' * 20}")
        expect(page.locator("#stations li")).to_have_count(2)
        cluster.stop(0)
        expect_station(page, "b")
        page.get_by_role("button", name="Sign out").click()
        expect(page).to_have_url(re.compile(re.escape(cluster.urls[1])))
        expect(page.locator("#token-dialog")).to_be_visible()


def test_signing_out_holds_at_a_station_where_the_tab_had_signed_in_before(tmp_path, visit):
    with served(dashboard.small_site(tmp_path), tmp_path, stations=2, token="x" * 20) as cluster:
        cluster.save()
        page = visit(f"{cluster.urls[1]}/#token={'x' * 20}")
        expect(page.locator("#stations li")).to_have_count(2)
        page.goto(f"{cluster.urls[0]}/#token={'x' * 20}")
        expect(page.locator("#stations li")).to_have_count(2)
        cluster.stop(0)
        expect_station(page, "b")
        page.get_by_role("button", name="Sign out").click()
        expect(page).to_have_url(re.compile(re.escape(cluster.urls[1])))
        expect(page.locator("#token-dialog")).to_be_visible()


@pytest.mark.parametrize("width", [360, 1280])
def test_no_column_of_the_batteries_is_cut_off(tmp_path, visit, width):
    with served(dashboard.bridge(tmp_path), tmp_path) as cluster:
        cluster.save()
        forecast = http.get(f"{cluster.urls[0]}/api/batteries?limit=3").json()
        for each in forecast["batteries"]:
            each.update(due="2033-01-01T00:00:00Z", left_share=0.9, drain_uc=1200)
            each.update(left_basis="reported", drain_basis="reckoned")
        page = visit(cluster.urls[0], width=width)
        page.route(re.compile("/api/batteries"), lambda route: route.fulfill(json=forecast))
        page.get_by_role("tab", name="Batteries").click()
        expect(page.locator("#list tbody tr")).to_have_count(3)
        assert page.locator("#list").evaluate("list => list.scrollWidth <= list.clientWidth")
