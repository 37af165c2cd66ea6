"""Planned works on the dashboard."""

import pytest
from playwright.sync_api import expect

from harness.web import dashboard
from harness.web.dashboard import expect_round, figure, send_note, send_plan

cluster = pytest.fixture(dashboard.one_station)


def test_works_are_planned_shown_with_the_absent_and_ended(cluster, visit):
    page = send_plan(cluster, visit, {"sensors": "S30\nS99", "x-high": "15", "end": "2027-03-02T12:00"})
    expect(page.locator("#note-error")).to_contain_text("No sensor is named 'S99'")
    page.fill("#works-sensors", "S30\n")
    page.click("#note-send")
    expect(page.locator(".works.active li")).to_contain_text("until 2027-03-02 12:00:00 UTC" + "S0, S1, S30")

    cluster.save(unreached=[(1, 3)], times=10)
    expect_round(page, 10)
    expect(figure(page, "Coverage")).to_contain_text("2 unreached · 1 out of service")
    page.get_by_role("tab", name="Absent").click()
    expect(page.locator("#list tbody td:first-child")).to_have_text(["S1 out of service", "S2"])

    page.get_by_role("tab", name="Works").click()
    send_note(page, "End works 1", "Done early")
    expect(page.locator(".works.over .remark").last).to_contain_text("Ended by day shift: Done early")
    cluster.save(unreached=[(1, 3)])
    expect_round(page, 11)
    expect(figure(page, "Coverage")).not_to_contain_text("out of service")
    page.get_by_role("tab", name="Log").click()
    events = page.locator("#list tr", has_text="Works 1: 3 sensors")
    expect(events).to_contain_text(["Ended by day shift: Done early", "Planned by crewOut of service from"])


def test_a_refused_plan_says_why_in_plain_words_and_leaves_no_banner(cluster, visit):
    page = send_plan(cluster, visit, {"end": "2027-03-01T12:00"})
    error = page.locator("#note-error")
    expect(error).to_have_text("Refused. You must name some sensors, or a region. Nothing was changed.")
    page.fill("#works-sensors", "S30")
    page.click("#note-send")
    expect(error).to_contain_text("Refused. The end has passed")
    page.click("#note-cancel")
    expect(page.get_by_role("button", name="Plan works")).to_be_focused()
    expect(page.locator("#left-notes")).to_be_empty()
