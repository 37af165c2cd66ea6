"""A sensor's whole past, and a drift alarm, in the browser."""

from playwright.sync_api import expect

from harness.creeping import creeping_site, live, sound_months
from harness.web.dashboard import alarms, served


def test_any_sensor_shows_its_whole_past_once_it_has_one(tmp_path, visit):
    with served(creeping_site(tmp_path, 12), tmp_path) as cluster:
        cluster.save()
        page = visit(f"{cluster.urls[0]}/#sensor=S4")
        expect(page.locator("#trend")).to_be_visible()
        expect(page.locator("#archive")).to_be_hidden()
        live(cluster, sound_months(0, 12, 90), range(90))
        expect(page.locator("#archive-notes")).to_contain_text("each day, from 2027-01-01 to 2027-03-31")
        expect(page.locator("#archive-notes li")).to_have_text(["S4", "S2", "S6", "S0"])
        expect(page.locator("#archive-chart")).to_be_visible()


def test_a_drift_alarm_says_what_it_found_and_can_be_reset(tmp_path, visit):
    months = sound_months(0, 12, 90)
    months.values[6 * 50 :, 4] += 20
    with served(creeping_site(tmp_path, 12), tmp_path) as cluster:
        live(cluster, months, range(90))
        page = visit(f"{cluster.urls[0]}/#sensor=S4")
        expect(alarms(page, "new")).to_contain_text("S4 drifting")
        expect(alarms(page, "new")).to_contain_text("µε on 2027-02-26, where its past gives")
        expect(page.locator("#why")).to_contain_text("Its drift alarm stands")
        expect(page.locator("#archive-chart")).to_be_visible()
        page.get_by_role("button", name="Reset S4 drifting").click()
        page.get_by_role("checkbox", name="S4 drifting: S4 read").check()
        page.fill("#note-operator", "day shift")
        page.fill("#note-comment", "New clamp")
        page.click("#note-send")
        expect(alarms(page, "new")).to_have_count(0)
