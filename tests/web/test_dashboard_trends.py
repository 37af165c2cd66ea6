"""Trends and pins in the dashboard."""

import re

import pytest
from playwright.sync_api import expect

from harness.web import dashboard
from harness.web.dashboard import expect_round, send_note
from harness.web.helpers import eventually, http
from oddspan.log.values import Value

cluster = pytest.fixture(dashboard.one_station)

INK_HEIGHTS = """(canvas) => {
  const pen = canvas.getContext("2d");
  const hex = getComputedStyle(canvas).getPropertyValue("--ink").trim();
  const ink = [1, 3, 5].map((at) => parseInt(hex.slice(at, at + 2), 16));
  return [0.25, 0.9].map((share) => {
    const { data } = pen.getImageData(canvas.width * share, 0, 1, canvas.height);
    const inked = (y) =>
      data[4 * y + 3] > 200 && ink.every((level, part) => Math.abs(data[4 * y + part] - level) < 9);
    const rows = [...Array(canvas.height).keys()].filter(inked);
    return [rows[0], rows.at(-1)];
  });
}"""


def save_failing_hanger(cluster, rounds):
    """It loses strain all the time. Its distance rises, and falls again as it nears the deck's readings."""
    for number in range(rounds):
        distance = 50 + 10 * min(number, rounds - number)
        cluster.save(
            outliers={10: (6000 - 10 * number, distance)}, values=[Value(9, 6400 + number % 2, None)]
        )


def test_a_trend_draws_value_and_distance_and_names_the_neighbours(cluster, visit):
    save_failing_hanger(cluster, 100)
    page = visit(cluster.urls[0])
    legend = page.locator("#trend li")
    expect(legend).to_have_text(["S10 600.0 → 501.0", "S9 640.0 → 640.1", "S11 no values", "S8 no values"])
    (early_value, early_distance), (late_value, late_distance) = page.locator("#trend-chart").evaluate(
        INK_HEIGHTS
    )
    assert early_value < late_value < early_distance < late_distance
    expect(page.locator("#trend")).to_contain_text("Watched in every round. In alarm")

    cluster.save(outliers={10: (4000, 60)})
    expect(legend.first).to_have_text("S10 600.0 → 400.0")
    legend.get_by_role("link", name="S9").click()
    expect(legend.first).to_have_text("S9 640.0 → 640.1 as of 2027-03-02 09:19:30 UTC")
    expect(page.locator("#trend")).to_contain_text("Near a sensor that is pinned or in alarm")


def test_plotted_as_change_a_small_move_is_not_flattened_by_a_neighbour_at_another_level(cluster, visit):
    for number in range(100):
        cluster.save(values=[Value(10, 6000 - number, None), Value(9, -3000, None)])
    page = visit(f"{cluster.urls[0]}/#sensor=S10")

    def fall():
        (early, _), (late, _) = page.locator("#trend-chart").evaluate(INK_HEIGHTS)
        return late - early

    expect(page.locator("#trend li")).to_have_count(4)
    assert fall() < 3
    page.check("#trend-change")
    eventually(lambda: fall() > 50)


def test_a_trends_span_ends_at_the_held_round_and_is_kept_in_its_link(cluster, visit):
    save_failing_hanger(cluster, 500)
    page = visit(f"{cluster.urls[0]}/#round=300&sensor=S10")
    expect(page.locator("#trend li").first).to_have_text("S10 539.0 → 300.0")
    page.select_option("#trend-span", label="A day")
    expect(page).to_have_url(re.compile("span=day"))
    for each in page, visit(page.url):
        expect(each.locator("#trend li").first).to_have_text("S10 600.0 → 300.0")
        expect(each.locator("#trend")).to_contain_text("One round in 2 is drawn")


def test_a_sensor_is_pinned_and_unpinned_for_every_operator(cluster, visit):
    cluster.save()
    page, colleague = visit(f"{cluster.urls[0]}/#sensor=S5"), visit(f"{cluster.urls[0]}/#tab=watched")
    expect_round(page, 0)
    expect(page.locator("#trend")).to_contain_text("No round in this span has saved its value.Not watched")
    send_note(page, "Pin S5", "New bearing")
    expect(page.get_by_role("button", name="Unpin S5")).to_be_focused()
    expect(colleague.locator("#list a")).to_have_text(["S5", "S4", "S6", "S3"])
    expect(colleague.locator("#list")).to_contain_text(
        "Pinned at 2027-03-02 08:30:00 UTC by day shift: New bearing"
    )
    send_note(colleague, "Unpin S5", "")
    expect(page.locator("#trend")).to_contain_text("Not watched")
    expect(colleague.locator("#list")).to_contain_text("No sensor is watched")


def test_a_pinned_twin_is_drawn_on_the_flagged_sensors_trend(cluster, visit):
    for number in range(5):
        cluster.save(
            outliers={10: (6000 - number, 90)}, values=[Value(20, 6001, None), Value(35, 6002, None)]
        )
    for name in "S35", "S20":
        http.post(f"{cluster.urls[0]}/api/sensor/pin", json={"name": name}).raise_for_status()
    page = visit(f"{cluster.urls[0]}/#sensor=S10")
    expect(page.locator("#trend li").last).to_have_text("S20 600.1 → 600.1")
    page.select_option("#trend-beside", "S35")
    for each in page, visit(page.url):
        expect(each.locator("#trend li").last).to_have_text("S35 600.2 → 600.2")
    page.select_option("#trend-beside", "none")
    expect(page.locator("#trend li .name")).to_have_text(["S10", "S9", "S11", "S8"])
