"""What the dashboard shows, in a real browser, over the real HTTP interface."""

import csv
import re

import httpx
import numpy as np
import pytest
from playwright.sync_api import expect

from harness.web import dashboard
from harness.web.dashboard import (
    ALARM_ROUNDS,
    SENSORS,
    alarms,
    expect_round,
    figure,
    painted,
    send_note,
    served,
)
from oddspan.log.decision import Band, Explanation, Pass
from oddspan.protocol.health import Gauge
from oddspan.site.load import load_site

cluster = pytest.fixture(dashboard.one_station)


def test_rounds_appear_as_they_are_saved_with_their_status_and_coverage(cluster, visit):
    page = visit(cluster.urls[0])
    banners = page.locator("#banners")
    expect(banners).to_contain_text("Waiting for the first round")

    cluster.save(outliers=[3])
    expect(figure(page, "Verdict")).to_contain_text("Complete")
    expect(figure(page, "Coverage")).to_contain_text("100%")
    expect(banners).to_be_empty()

    cluster.save(outliers=[3, 9], unreached=[(30, 33)], no_reading=[(1, 2)])
    expect(figure(page, "Verdict")).to_contain_text("Partial")
    expect(figure(page, "Coverage")).to_contain_text("90.00%36 of 40 · 3 unreached · 1 no reading")
    expect(figure(page, "Outliers")).to_contain_text("21 new since the round before")
    page.get_by_role("tab", name="Absent").click()
    expect(page.locator("#list a")).to_have_text(["S30", "S31", "S32", "S1"])

    cluster.save(outliers=[3], status="incomplete")
    expect(banners).to_contain_text("Round 2 is not exact. The deadline came first.")
    expect(figure(page, "Outliers")).to_contain_text("≥ 1")

    cluster.save(status="refused")
    expect(banners).to_contain_text("Round 3 has no verdict. No station was up.")
    expect(figure(page, "Outliers").locator(".value")).to_have_text("–")


def test_an_outlier_that_was_only_unreached_a_round_ago_is_not_called_new(cluster, visit):
    cluster.save(unreached=[(3, 4)])
    cluster.save(outliers=[3, 9])
    page = visit(cluster.urls[0])
    page.get_by_role("tab", name="Flagged").click()
    expect(page.locator("#list tbody td:nth-child(2)")).to_have_text(["Outlier", "New outlier"])


def test_the_elevation_marks_alarms_and_unreached_sensors_where_they_are(cluster, visit):
    cluster.save(outliers=[4], unreached=[(21, 22)], times=ALARM_ROUNDS)
    page = visit(f"{cluster.urls[0]}/#sensor=S39")
    expect_round(page, 2)
    expect(alarms(page, "new")).to_have_count(1)
    alarm, absent = painted(page, "alarm"), painted(page, "absent")
    assert alarm["x"] == pytest.approx(4 / 39, abs=0.05)
    assert absent["x"] == pytest.approx(21 / 39, abs=0.05)
    assert alarm["y"] < 0.4 < 0.7 < absent["y"]

    box = page.locator("#elevation").bounding_box()
    spot = {"x": alarm["x"] * box["width"], "y": alarm["y"] * box["height"]}
    page.hover("#elevation", position=spot)
    expect(page.locator("#tip")).to_have_text("S4New alarm · 402.6 microstrain · x 40, y 0, z 16 m")
    page.click("#elevation", position=spot)
    expect(page.locator("#sensor-title .name")).to_have_text("S4")

    send_note(page, "Acknowledge S4", "")
    expect(alarms(page, "standing")).to_have_count(1)
    assert painted(page, "alarm") is None


def test_a_flag_is_explained_by_its_distance_and_the_buckets(cluster, visit):
    bands = [
        Band(0, 99, 30, True, "pruned"),
        Band(100, 149, 6, False, "refined"),
        Band(400, 400, 1, False, "pulled"),
    ]
    explanation = Explanation([bands], [Pass(9, 30), Pass(9, 4)])
    outlier, ranked = {7: (400, 260)}, {8: (140, 20)}
    cluster.save(
        outliers=outlier, top=outlier | ranked, unreached=[(0, 3)], certain=False, explanation=explanation
    )
    page = visit(cluster.urls[0])
    why = page.locator("#why")
    expect(why).to_contain_text(
        "The 3rd nearest other strain reading is 26.0 microstrain away. That is at least d"
    )
    expect(why).to_contain_text("not proved to stay one")
    expect(figure(page, "Against d = 4.0")).to_contain_text("6.5 × d")
    expect(page.locator("#why-charts")).to_contain_text(
        re.compile(
            r"≥ 37 readings.*2 radio passes.*Pruned.*\(≥ 30\).*Refined.*\(6\).*Pulled.*\(1\)", re.DOTALL
        )
    )
    for name, words in [
        ("S8", "rank only"),
        ("S2", "Unreached in round 0"),
        ("S9", "not flagged"),
        ("X", "No sensor"),
    ]:
        page.fill("#find", name)
        page.press("#find", "Enter")
        expect(why).to_contain_text(words)


def test_past_rounds_have_links_and_stay_put_while_new_ones_arrive(cluster, visit):
    cluster.save(times=2)
    cluster.save(outliers=[5], times=2)
    cluster.save(unreached=[(5, 6)])
    cluster.save(times=130)
    page = visit(f"{cluster.urls[0]}/#round=3&sensor=S5")
    expect(page.locator("#why")).to_contain_text("this is an outlier")
    expect(page.locator("#timeline")).to_contain_text("rounds 0–119")
    history = page.locator("#history tbody tr")
    expect(history.filter(has_text="Outlier")).to_contain_text("2–3")
    cluster.save()
    expect(page.locator("#banners")).to_contain_text("Held at round 3. The newest is 132 rounds later")
    expect_round(page, 3)

    history.filter(has_text="Unreached").get_by_role("link").click()
    expect(page.locator("#why")).to_contain_text("Unreached in round 4")
    page.go_back()
    expect_round(page, 3)
    for key, number in [("[", 2), ("]", 3), ("l", 135)]:
        page.keyboard.press(key)
        expect_round(page, number)

    page.fill("#round-number", "136")
    page.press("#round-number", "Enter")
    expect(page.locator("#banners")).to_contain_text("Round 136 has not been saved")
    cluster.save()
    expect_round(page, 136)


def test_a_long_history_is_paged(cluster, visit):
    for _ in range(60):
        cluster.save(no_reading=[(5, 6)])
        cluster.save()
    page = visit(f"{cluster.urls[0]}/#sensor=S5")
    rounds = page.locator("#history tbody td:nth-child(2)")
    expect(rounds).to_have_text([str(number) for number in range(118, 18, -2)])
    page.get_by_role("button", name="Older").click()
    expect(rounds).to_have_text([str(number) for number in range(18, -2, -2)])


def test_alarms_are_acknowledged_and_shelved_for_every_operator(cluster, visit):
    cluster.save(outliers=[3, 9, 12, 13], unreached=[(20, 30)], times=10)
    page, colleague = visit(cluster.urls[0]), visit(cluster.urls[0])
    expect(alarms(page, "new")).to_have_count(5)
    expect(page).to_have_title("(5 new) Test site · oddspan")

    send_note(page, "Acknowledge S3", "Inspection booked")
    expect(alarms(colleague, "standing")).to_contain_text("Acknowledged by day shift: Inspection booked")

    send_note(page, "Shelve 10 sensors unreached", "Painting")
    expect(alarms(colleague, "shelved")).to_contain_text(
        "Shelved until 2027-03-02 16:34:30 UTC by day shift: Painting"
    )
    send_note(page, "Acknowledge all 3", "")
    expect(figure(colleague, "New alarms")).to_contain_text("04 standing · 1 shelved")
    send_note(page, "Unshelve 10 sensors unreached", "")
    expect(alarms(colleague, "new")).to_contain_text("S20, S21, S22 and 7 more")


def test_a_note_that_was_not_saved_says_so_and_keeps_its_comment(cluster, visit):
    cluster.save(outliers=[3], times=ALARM_ROUNDS)
    page = visit(cluster.urls[0])
    cluster.saving = False
    cluster.wake()
    expect(page.locator("#banners")).to_contain_text("not being saved")
    send_note(page, "Acknowledge S3", "Seen")
    expect(page.locator("#note-error")).to_contain_text("Not confirmed as saved")
    cluster.saving = True
    cluster.wake()
    expect(page.locator("#banners")).to_be_empty()
    page.click("#note-send")
    expect(alarms(page, "standing")).to_contain_text("Seen")


def test_the_keyboard_keeps_its_place_while_rounds_arrive(cluster, visit):
    cluster.save(outliers=[3], times=ALARM_ROUNDS)
    page = visit(cluster.urls[0])
    expect(alarms(page, "new")).to_have_count(1)
    expect_round(page, ALARM_ROUNDS - 1)  # Until then the alarm's row has one more link.
    page.get_by_role("tab", name="Alarms").focus()
    for key, tab in [("ArrowRight", "Flagged"), ("ArrowLeft", "Alarms")]:
        page.keyboard.press(key)
        expect(page.get_by_role("tabpanel", name=tab)).to_be_visible()
    for _ in ("list", "sensor", "round", "button"):
        page.keyboard.press("Tab")
    cluster.save(outliers=[3, 9], times=ALARM_ROUNDS)
    expect(alarms(page, "new")).to_have_count(2)
    page.keyboard.press("Enter")
    for key in [*"Lil", "Tab", *"[all well]", "Tab", "Tab", "Enter"]:
        page.keyboard.press(key)
    expect(alarms(page, "standing")).to_contain_text(re.compile(r"S3.*Acknowledged by Lil: \[all well\]"))
    expect(page.locator("#list :focus, #list:focus")).to_have_count(1)


def test_mesh_health_shows_the_meters_and_warns_of_a_short_life(cluster, visit):
    dashboard.report_health(cluster)
    cluster.save()
    page = visit(cluster.urls[0])
    expect(figure(page, "Share of raw")).to_contain_text("9.0%")
    expect(figure(page, "Share of raw")).not_to_contain_class("warning")
    expect(figure(page, "battery life")).to_contain_text("1.7 yearsS39")
    expect(figure(page, "battery life")).to_contain_class("warning")
    expect(page.locator("#relays tbody tr").first).to_contain_text("S394,000")
    expect(page.locator("#single-parents a")).to_have_text(["S6"])


def test_a_low_battery_shows_in_mesh_health_and_as_an_alarm_until_it_is_changed(cluster, visit):
    dashboard.report_health(cluster)
    cluster.save(charges=[(3, 9150), (5, 100)])
    page = visit(cluster.urls[0])
    expect(figure(page, "Least charge left")).to_contain_text("8.5%S3 · 1 low")
    expect(figure(page, "Least charge left")).to_contain_class("warning")
    expect(page.locator("#batteries")).to_contain_text("2 of 40 sensors have reported")
    expect(alarms(page, "new")).to_contain_text("1 sensor with a low battery Severity 1S3")
    cluster.save(charges=[(3, 0)])
    expect(figure(page, "Least charge left")).to_contain_text("99.0%S5")
    expect(alarms(page, "returned")).to_contain_text("1 sensor with a new battery")


def test_one_reboot_does_not_name_a_sensor_for_the_shortest_life(cluster, visit):
    gauge = Gauge(0, np.arange(SENSORS), np.array([6]))
    for round in range(40):
        radio_uc = np.r_[[213.0] * (SENSORS - 1), 900]
        radio_uc[7] = {20: 210_000, 21: 210_000, 22: 8000}.get(round, 213)
        cluster.health = [gauge.report(round, 90, 1000, radio_uc, radio_uc + 100)]
    cluster.save()
    page = visit(cluster.urls[0])
    expect(figure(page, "battery life")).to_contain_text("6.8 yearsS39")
    expect(page.locator("#health-period")).to_contain_text("over 40 rounds (20 min), without one-off costs")


def test_the_battery_that_runs_out_first_is_named_though_another_works_harder(cluster, visit):
    radio_uc, left_share = np.r_[[213.0] * (SENSORS - 1), 900], np.where(np.arange(SENSORS) == 7, 0.1, 1)
    gauge = Gauge(0, np.arange(SENSORS), np.array([6]))
    cluster.health = [gauge.report(0, 90, 1000, radio_uc, radio_uc + 100, left_share)]
    cluster.save()
    expect(figure(visit(cluster.urls[0]), "battery life")).to_contain_text(
        "2.2 yearsS7 · 21.9 years from full"
    )


MARKUP = "<img src=x onerror=alert(1)>"
NAMES = [MARKUP, "..", "a/b?c=1&round=0#d", "100% + \"'", "__proto__", "W" * 100]


def test_awkward_names_and_comments_stay_text_and_fit_a_phone(tmp_path, visit):
    channel = {"unit": MARKUP, "resolution": 0.1, "k": 3, "threshold": 4.0, "top": 9}
    folder = dashboard.small_site(tmp_path, channels={"__proto__": channel}).folder
    renamed = {f"S{number}": name for number, name in enumerate(NAMES)}
    for path in folder.glob("*.csv"):
        rows = [
            [renamed.get(cell, cell) for cell in row] for row in csv.reader(path.read_text().splitlines())
        ]
        with path.open("w", newline="") as out:
            csv.writer(out).writerows(rows)
    settings = folder / "site.toml"
    settings.write_text(settings.read_text().replace("Test site", MARKUP))

    with served(load_site(folder), tmp_path) as cluster:
        cluster.save(outliers=range(len(NAMES)), times=ALARM_ROUNDS)
        page = visit(cluster.urls[0], width=360, height=740)
        expect(page.locator("#site-name")).to_have_text(MARKUP)
        send_note(page, f"Acknowledge {MARKUP}", f"</q>{MARKUP}", operator=MARKUP)
        expect(alarms(page, "standing").locator(".remark")).to_have_text(
            f"2027-03-02 08:31:00 UTC Acknowledged by {MARKUP}: </q>{MARKUP}"
        )
        for tab in "Alarms", "Flagged":
            page.get_by_role("tab", name=tab).click()
            for name in NAMES:
                page.locator("#list").get_by_role("link", name=name, exact=True).click()
                expect(page.locator("#sensor-title .name")).to_have_text(name)
                expect(page.locator("#history")).to_contain_text("Outlier alarm raised in round 2")
            assert page.locator("img").count() == 0
            widths = (
                "(all) => all.filter((each) => each.scrollWidth > each.clientWidth).map((each) => each.id)"
            )
            assert page.locator("html, .panel, #list").evaluate_all(widths) == []
        assert "round" not in page.evaluate("[...new URLSearchParams(location.hash.slice(1)).keys()]")


@pytest.mark.parametrize("flood", [600, 1500])
def test_a_flood_of_alarms_is_marked_whole_or_not_at_all(tmp_path, visit, flood):
    with served(dashboard.bridge(tmp_path, spans=1), tmp_path) as cluster:
        cluster.save(outliers=range(0, 6000, 6000 // flood), times=ALARM_ROUNDS)
        page = visit(cluster.urls[0])
        expect_round(page, 2)
        expect(figure(page, "New alarms")).to_contain_text(f"{flood:,}")
        if flood > 1000:
            expect(page.locator("#elevation-note")).to_have_text("too many new alarms to mark")
            assert painted(page, "alarm") is None
            send_note(page, "Acknowledge the newest 1,000", "")
            expect(figure(page, "New alarms")).to_contain_text("5001,000 standing")
        else:
            assert painted(page, "alarm")["x"] == pytest.approx(0.5, abs=0.05)


def test_a_site_too_large_to_draw_whole_still_shows_every_outlier(tmp_path, visit):
    site = dashboard.bridge(tmp_path, spans=40)
    with served(site, tmp_path) as cluster:
        drawn = httpx.get(f"{cluster.urls[0]}/api/layout", timeout=60).json()["numbers"]
        left_out = max(set(range(site.sensors // 4)) - set(drawn))
        cluster.save(outliers=[left_out], unreached=[(site.sensors // 2, site.sensors)], times=ALARM_ROUNDS)
        page = visit(cluster.urls[0])
        expect_round(page, 2)
        expect(alarms(page, "new")).to_contain_text(site.names[left_out])
        expect(page.locator("#elevation-note")).to_contain_text("a sample of all 240,000")
        assert painted(page, "alarm")["x"] == pytest.approx(0.25, abs=0.05)
        assert painted(page, "absent")["x"] == pytest.approx(0.75, abs=0.05)
