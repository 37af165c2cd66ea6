"""What the dashboard tells of an alarm's course: actions, shelves, severity, unsaved alarms and the log."""

import re

import pytest
from playwright.sync_api import expect

from harness.sites import with_cells
from harness.web import dashboard
from harness.web.dashboard import ALARM_ROUNDS, SENSORS, alarms, figure, send_note, served
from harness.web.fake import decide
from harness.web.helpers import get, http
from oddspan.log.values import Value
from oddspan.remote import Remote

CLEAR_ROUNDS = 10
MILD, BAD = {3: (1000, 50)}, {3: (5000, 900)}


cluster = pytest.fixture(dashboard.one_station)


def act(cluster, verb, operator, comment, **more):
    """On the first alarm in the list."""
    url = f"{cluster.urls[0]}/api/alarms"
    body = {"alarms": [get(url)["alarms"][0]["id"]], "operator": operator, "comment": comment, **more}
    http.post(f"{url}/{verb}", json=body).raise_for_status()


def log_column(page, name):
    return page.locator(f"#list td.{name}")


def test_two_acknowledgements_of_one_alarm_are_both_shown(cluster, visit):
    cluster.save(outliers=[3], times=ALARM_ROUNDS)
    page = visit(cluster.urls[0])
    page.get_by_role("button", name="Acknowledge S3").click()
    cluster.save(outliers=[3])
    act(cluster, "acknowledge", "night shift", "Loose gauge")
    page.fill("#note-operator", "day shift")
    page.fill("#note-comment", "Crack")
    page.click("#note-send")
    both = [
        "2027-03-02 08:31:30 UTC Acknowledged by night shift: Loose gauge",
        "2027-03-02 08:31:30 UTC Acknowledged by day shift: Crack",
    ]
    expect(alarms(page, "standing").locator(".remark")).to_have_text(both)
    expect(page.locator("#history .remark")).to_have_text(both)


def test_a_shelf_stays_listed_while_its_sensor_is_back_and_can_be_ended(cluster, visit):
    cluster.save(outliers=[3], times=ALARM_ROUNDS)
    act(cluster, "acknowledge", "day shift", "Seen")
    act(cluster, "shelve", "day shift", "Painting", seconds=7 * 86_400)
    cluster.save(times=CLEAR_ROUNDS)
    page = visit(cluster.urls[0])
    expect(alarms(page, "shelved")).to_contain_text(re.compile("S3.*Shelved until 2027-03-09"))
    cluster.save(outliers=[3], times=ALARM_ROUNDS)
    expect(alarms(page, "shelved").filter(has_text="Latest")).to_contain_text("by day shift: Painting")
    page.get_by_role("button", name="Unshelve S3").first.click()
    page.fill("#note-operator", "night shift")
    page.click("#note-send")
    expect(alarms(page, "new")).to_have_count(1)
    expect(alarms(page, "shelved")).to_have_count(0)


def test_a_flood_of_alarms_does_not_push_a_shelf_out_of_the_list(tmp_path, visit):
    with served(dashboard.bridge(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=range(1100), times=ALARM_ROUNDS)
        act(cluster, "shelve", "day shift", "Painting", seconds=3600)
        expect(alarms(visit(cluster.urls[0]), "shelved")).to_contain_text("Painting")


def test_a_standing_alarm_that_gets_much_worse_is_new_again_with_its_severity(cluster, visit):
    cluster.save(outliers=MILD, times=ALARM_ROUNDS)
    page = visit(cluster.urls[0])
    send_note(page, "Acknowledge S3", "Known")
    expect(alarms(page, "standing").locator(".severity")).to_have_text("Severity 1")
    cluster.save(outliers=BAD, times=ALARM_ROUNDS)
    expect(alarms(page, "new")).to_contain_text(
        re.compile(
            r"Severity [2-9].*Raised again at 500\.0.*Raised at 100\.0.*Acknowledged by day shift: Known"
        )
    )
    expect(page.locator("#history")).to_contain_text("again in round 5")
    cluster.save(outliers=BAD | {9: (1000, 50)}, times=ALARM_ROUNDS)
    expect(alarms(page, "new").locator(".name")).to_have_text(["S3", "S9"])


def test_an_alarm_that_is_raised_again_while_its_dialog_is_open_is_not_acknowledged(cluster, visit):
    cluster.save(outliers=MILD, times=ALARM_ROUNDS)
    page = visit(cluster.urls[0])
    page.get_by_role("button", name="Acknowledge S3").click()
    cluster.save(outliers=BAD, times=ALARM_ROUNDS)
    expect(alarms(page, "new")).to_contain_text("Raised again")
    page.fill("#note-operator", "day shift")
    page.click("#note-send")
    expect(page.locator("#note-error")).to_contain_text(re.compile("Refused.*raised again"))
    page.click("#note-cancel")
    assert get(f"{cluster.urls[0]}/api/alarms")["counts"]["new"] == 1
    send_note(page, "Acknowledge S3", "Seen as it is now")
    expect(alarms(page, "standing")).to_contain_text("Seen as it is now")


def test_an_uncertain_outlier_is_marked_in_the_list_and_the_log_until_it_is_confirmed(cluster, visit):
    cluster.save(outliers=MILD, certain=False, unreached=[(4, 9)], times=ALARM_ROUNDS)
    page, log = visit(cluster.urls[0]), visit(f"{cluster.urls[0]}/#tab=log")
    for part in alarms(page, "new"), page.locator("#history"), log_column(log, "words"):
        expect(part).to_contain_text("Uncertain")
    cluster.save(outliers=MILD, times=ALARM_ROUNDS)
    expect(log_column(log, "words")).to_contain_text(["Confirmed", "Uncertain"])
    expect(alarms(page, "new")).not_to_contain_text("Uncertain")


def test_a_hidden_alarms_latest_value_has_the_unit_in_which_it_was_read(cluster, visit):
    cluster.save(outliers={4: (4000, 100)}, times=ALARM_ROUNDS)
    table = '[channels.force]\nunit = "kN"\nresolution = 0.01\nk = 3\nthreshold = 0.4\n[channels'
    moved = with_cells("channel", **{f"S{sensor}": "force" for sensor in range(20)})
    cluster.edit(toml={"[channels": table}, sensors=moved)
    cluster.save(outliers={4: (7000, 100)})
    cluster.save(values=[Value(4, 7000, 1), Value(5, 7001, 1)], times=CLEAR_ROUNDS)
    listed = alarms(visit(cluster.urls[0]), "new").filter(has_text="S4 strain")
    expect(listed).to_contain_text("Latest 70.00 kN")


def test_an_alarm_that_stands_though_it_is_no_outlier_says_why(cluster, visit):
    cluster.save(outliers={4: (4000, 100)}, times=ALARM_ROUNDS)
    cluster.save(values=[Value(4, 5000, 1), Value(6, 5001, 1)], times=CLEAR_ROUNDS)
    page, log = visit(cluster.urls[0]), visit(f"{cluster.urls[0]}/#tab=log")
    for part in alarms(page, "new"), page.locator("#history"), log_column(log, "words").first:
        expect(part).to_contain_text("Can be reset: no longer listed as an outlier")
    expect(alarms(page, "new")).to_contain_text("Latest 500.0 microstrain")
    expect(alarms(page, "new")).not_to_contain_text("revision")


def test_alarms_of_unsaved_rounds_are_counted_and_shown_apart_until_they_are_saved(cluster, visit):
    cluster.save()
    page = visit(cluster.urls[0])
    cluster.saving = False
    cluster.pending = [decide(cluster.site, 1 + number, [17]) for number in range(ALARM_ROUNDS)]
    cluster.wake()
    unsaved = page.locator(".unsaved li")
    expect(unsaved).to_contain_text(re.compile("S17 strain at 170 m.*Raised at 402.6.*Pending round 3"))
    expect(figure(page, "New alarms")).to_contain_text("11 unsaved")
    expect(page).to_have_title("(stale, 1 new) Test site · oddspan")

    cluster.saving = True
    while cluster.pending:
        cluster.save(cluster.pending.pop(0))
    expect(alarms(page, "new")).to_contain_text("S17")
    expect(unsaved).to_have_count(0)
    expect(page).to_have_title("(1 new) Test site · oddspan")


def test_a_refused_round_does_not_make_an_old_outlier_look_young(cluster, visit):
    cluster.save(outliers=[3], times=100)
    cluster.save(status="refused")
    cluster.save(outliers=[3], times=5)
    rows = visit(cluster.urls[0]).locator("#history tbody tr").filter(has_text="Outlier")
    expect(rows).to_have_text(
        ["Outlier0\u2013105, but for 1 in which it was absent2027-03-02 08:30:00 UTC53 min"]
    )


def test_the_log_tells_who_did_what_when_and_why_as_it_happens(cluster, visit):
    cluster.save(outliers=MILD, times=ALARM_ROUNDS)
    page = visit(cluster.urls[0], width=360, height=740)
    page.get_by_role("tab", name="Log").click()
    expect(log_column(page, "words")).to_have_count(1)
    act(cluster, "shelve", "day shift", "<b>Painting</b>", seconds=60)
    cluster.save(times=CLEAR_ROUNDS)
    act(cluster, "acknowledge", "night shift", "W" * 200)
    expect(page.locator("#list tbody tr")).to_have_text(
        [
            f"08:36:00S3Acknowledged by night shift: {'W' * 200}",
            "08:36:00S3Can be reset: no longer listed as an outlier;"
            " check it, and reset the alarm if it is sound",
            "08:32:00S3Its shelf ran out",
            "08:31:00S3Shelved until 2027-03-02 08:32:00 UTC by day shift: <b>Painting</b>",
            "08:31:00S3Raised at 100.0 microstrain, distance 5.0 (1.3 × d) Severity 1",
        ]
    )
    assert page.locator("#list").evaluate("(list) => list.scrollWidth === list.clientWidth")


def test_the_log_is_filtered_by_date_and_by_sensor_and_its_link_keeps_the_filter(cluster, visit):
    cluster.save(outliers=[3], times=ALARM_ROUNDS)
    cluster.save(outliers=[3], times=2000)
    cluster.save(outliers=[3, 9], unreached=[(20, 30)], times=10)
    page = visit(f"{cluster.urls[0]}/#tab=log&sensor=S25")
    subjects = log_column(page, "subject")
    expect(page.locator("#list h3")).to_have_text(["2027-03-03", "2027-03-02"])
    page.fill("#log-to", "2027-03-02")
    expect(subjects).to_have_text(["S3"])
    page.fill("#log-to", "")
    page.fill("#log-from", "2027-03-03")
    expect(subjects).to_have_text(["10 sensors unreached", "S9"])
    page.fill("#log-about", "S9")
    page.press("#log-about", "Enter")
    expect(subjects).to_have_text(["S9"])
    colleague = visit(page.url)
    expect(log_column(colleague, "subject")).to_have_text(["S9"])
    expect(colleague.locator("#log-from")).to_have_value("2027-03-03")

    page.get_by_role("link", name="Its events in the log").click()
    expect(subjects).to_have_text(["10 sensors unreached"])
    page.fill("#log-about", "S99")
    page.press("#log-about", "Enter")
    expect(page.locator("#list")).to_have_text("No sensor is called S99.")


def test_a_long_log_is_paged_without_a_gap_or_a_repeat(cluster, visit):
    for raised in 2, 15:
        cluster.save(outliers=range(SENSORS), times=ALARM_ROUNDS)
        cluster.save(times=CLEAR_ROUNDS)
        if raised == 2:
            Remote(cluster.urls[0]).reset([f"outlier-{sensor}-2" for sensor in range(SENSORS)], None)
    page, rows = visit(f"{cluster.urls[0]}/#tab=log"), []
    for size in 100, 100, 40:
        expect(log_column(page, "time")).to_have_count(size)
        expect(page.locator("#list tbody tr").first).not_to_have_text(rows[-100] if rows else "")
        rows += page.locator("#list tbody tr").all_text_contents()
        if size == 100:
            page.get_by_role("button", name="Older").click()
    assert len(set(rows)) == 6 * SENSORS
    page.get_by_role("button", name="Newer").click()
    expect(page.locator("#list tbody tr").first).to_have_text(rows[100])
