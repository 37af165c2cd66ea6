"""Acknowledging and shelving from the dashboard: each action is saved once, and its end is always told."""

import re

import pytest
from playwright.sync_api import expect

from harness.web import dashboard
from harness.web.dashboard import ALARM_ROUNDS, alarms, expect_station, hold, next_held, send_note, served
from harness.web.helpers import http

ACTIONS = re.compile("/api/alarms/(acknowledge|shelve)")


@pytest.fixture
def cluster(tmp_path):
    with served(dashboard.small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.save(outliers=[3, 9], times=ALARM_ROUNDS)
        yield cluster


@pytest.mark.parametrize(
    "close",
    [lambda page: page.click("#note-cancel"), lambda page: page.keyboard.press("Escape")],
    ids=["button", "escape"],
)
def test_a_save_that_outlasts_its_dialog_is_followed_to_its_end(cluster, visit, close):
    page = visit(cluster.urls[0])
    held, notices = hold(page, ACTIONS), page.locator("#left-notes")
    send_note(page, "Shelve S3", "Painting")
    expect(page.locator("#note-dialog")).to_contain_text("Closing this does not stop it")
    expect(page.locator("#note-cancel")).to_have_text("Close")
    close(page)
    expect(notices).to_have_text("Still saving: Shelve S3.")

    next_held(page, held).abort()
    expect(notices).to_contain_text("Not confirmed as saved: Shelve S3.")
    notices.get_by_role("button", name="Send again").click()
    next_held(page, held).continue_()
    expect(notices).to_contain_text("Saved after the dialog was closed: Shelve S3.")
    expect(alarms(page, "shelved")).to_contain_text("Painting")
    notices.get_by_role("button", name="Dismiss").click()
    expect(notices).to_be_empty()


def test_a_waiting_action_is_sent_until_a_station_answers_for_it(cluster, visit):
    page = visit(cluster.urls[0])
    held = hold(page, ACTIONS)
    send_note(page, "Shelve S3", "Painting")
    page.click("#note-cancel")
    for _ in range(2):
        next_held(page, held).fulfill(status=503, json={"detail": "it is catching up"})
    next_held(page, held).continue_()
    expect(page.locator("#left-notes")).to_contain_text("Saved after the dialog was closed: Shelve S3.")


def test_an_action_keeps_its_key_across_tries_and_stations_and_the_next_has_another(cluster, visit):
    page = visit(cluster.urls[0])
    expect(page.locator("#stations li")).to_have_count(2)
    held, keys = hold(page, ACTIONS), []

    def next_try():
        route = next_held(page, held)
        keys.append(route.request.headers["idempotency-key"])
        return route

    send_note(page, "Acknowledge S3", "Seen")
    next_try().abort()
    expect(page.locator("#note-error")).to_contain_text("Not confirmed as saved")
    page.click("#note-send")
    next_try()
    cluster.stop(0)
    expect_station(page, "b")
    next_try().continue_()
    expect(alarms(page, "standing")).to_contain_text("Seen")

    send_note(page, "Acknowledge S9", "Seen")
    next_try().abort()
    expect(page.locator("#note-error")).to_contain_text("Not confirmed as saved")
    page.fill("#note-comment", "Seen, and booked")
    page.click("#note-send")
    next_try()
    assert [keys.index(key) for key in keys] == [0, 0, 0, 3, 4]


@pytest.mark.parametrize("status", [422, 503])
def test_after_a_try_that_got_no_answer_the_page_never_says_that_nothing_was_saved(cluster, visit, status):
    page = visit(cluster.urls[0])
    held, error = hold(page, ACTIONS), page.locator("#note-error")
    send_note(page, "Shelve S3", "Painting")
    next_held(page, held).abort()
    expect(error).to_contain_text("Not confirmed as saved")
    page.click("#note-send")
    next_held(page, held).fulfill(status=status, json={"detail": "nothing was saved, because of a cause"})
    expect(error).to_contain_text("a cause")
    page.click("#note-cancel")
    expect(page.locator("#left-notes")).to_contain_text(
        re.compile("Not confirmed as saved|may still be saved")
    )
    expect(page.locator("#left-notes")).not_to_contain_text("Nothing was")


def test_a_blank_name_is_not_sent(cluster, visit):
    page = visit(cluster.urls[0])
    send_note(page, "Acknowledge S3", "Seen", operator="  ")
    expect(page.locator("#note-operator:invalid")).to_be_focused()
    assert cluster.actions == []


def test_each_shelving_starts_from_the_usual_period(cluster, visit):
    page = visit(cluster.urls[0])
    page.get_by_role("button", name="Shelve S3").click()
    page.select_option("#note-seconds", label="30 days")
    page.click("#note-cancel")
    page.get_by_role("button", name="Shelve S9").click()
    expect(page.locator("#note-seconds :checked")).to_have_text("8 hours")


def test_a_closed_dialog_gives_the_focus_back_though_the_list_has_changed(cluster, visit):
    page = visit(cluster.urls[0])
    button = page.get_by_role("button", name="Shelve S3")
    button.press("Enter")
    cluster.save(outliers=[3, 9, 12], times=ALARM_ROUNDS)
    expect(alarms(page, "new")).to_have_count(3)
    page.keyboard.press("Escape")
    expect(button).to_be_focused()


def test_acknowledge_all_leaves_out_an_alarm_that_rose_while_the_dialog_was_open(cluster, visit):
    page = visit(cluster.urls[0])
    page.get_by_role("button", name="Acknowledge all 2").click()
    cluster.save(outliers=[3, 9, 12], times=ALARM_ROUNDS)
    expect(alarms(page, "new")).to_have_count(3)
    page.fill("#note-operator", "night shift")
    page.click("#note-send")
    expect(alarms(page, "standing").locator(".remark")).to_contain_text(["Acknowledged by night shift"] * 2)
    expect(alarms(page, "new").locator(".name")).to_have_text(["S12"])
    assert len(cluster.actions) == 1


def test_a_resettable_alarm_shows_the_reading_that_raised_it(cluster, visit):
    cluster.save(times=10)
    cluster.save(top={3: (1000, 12)})
    page = visit(cluster.urls[0])
    dashboard.expect_round(page, 13)
    expect(alarms(page, "new").first).to_contain_text(re.compile("S3.*Raised at 402.6 microstrain"))


def test_a_shelving_does_not_replace_a_shelf_that_came_while_its_dialog_was_open(cluster, visit):
    page = visit(cluster.urls[0])
    page.get_by_role("button", name="Shelve S3").click()
    colleague = {"alarms": ["outlier-3-2"], "seconds": 30 * 86_400, "comment": "A month"}
    http.post(f"{cluster.urls[1]}/api/alarms/shelve", json=colleague).raise_for_status()
    page.fill("#note-operator", "night shift")
    page.click("#note-send")
    expect(page.locator("#note-error")).to_contain_text("The alarm of S3 was shelved after you saw it")
    expect(alarms(page, "shelved")).to_contain_text("A month")


def test_an_unconfirmed_action_is_settled_once_the_outage_is_over(cluster, visit):
    page = visit(cluster.urls[0])
    expect(alarms(page, "new")).to_have_count(2)
    cluster.saving = False
    cluster.wake()
    expect(page.locator("#banners")).not_to_be_empty()
    send_note(page, "Acknowledge S3", "Seen")
    expect(page.locator("#note-error")).to_contain_text("Not confirmed as saved")
    page.click("#note-cancel")
    expect(page.locator("#left-notes")).to_contain_text("Not confirmed as saved")
    cluster.saving = True
    cluster.wake()
    expect(page.locator("#left-notes")).to_contain_text("Saved after the dialog was closed: Acknowledge S3.")
    expect(alarms(page, "standing")).to_contain_text("Seen")
