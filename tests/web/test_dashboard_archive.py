"""A sensor's whole past, and a drift alarm, in the browser."""

import re

import numpy as np
from playwright.sync_api import expect

from harness.archives import FIRST_BLOCK, save_medians
from harness.creeping import creeping_site, live, sound_months
from harness.feeds import wired_site
from harness.web.dashboard import alarms, served
from oddspan.protocol.medians import MedianBatch, MedianGap, MedianRow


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


def test_a_drift_alarm_gives_the_figures_of_each_sensor_that_it_names(tmp_path, visit):
    months = sound_months(0, 24, 90)
    months.values[6 * 50 :, [2, 4, 6, 8]] += [20, 30, 40, 50]
    with served(creeping_site(tmp_path, 24), tmp_path) as cluster:
        live(cluster, months, range(90))
        listed = alarms(visit(cluster.urls[0]), "new")
        expect(listed).to_contain_text(re.compile("S8 read .*S6 read .*S4 read .*and 1 more"))
        expect(listed.get_by_text(re.compile(r"^S\d+$"))).to_have_text(["S8", "S6", "S4"])


def test_a_sensor_s_whole_past_says_why_it_has_gaps(tmp_path, visit):
    months = sound_months(0, 12, 9)
    months.values[10:13, 4] = np.nan
    reasons = {10: MedianGap.RESTARTED, 11: MedianGap.NO_READING, 12: MedianGap.NO_READING}
    with served(creeping_site(tmp_path, 12), tmp_path) as cluster:
        gaps = [MedianRow(4, FIRST_BLOCK + block, None, None, 0, gap) for block, gap in reasons.items()]
        save_medians(cluster, [MedianBatch(gaps)])
        live(cluster, months, range(9))
        expect(visit(f"{cluster.urls[0]}/#sensor=S4").locator("#archive-notes")).to_contain_text(
            "3 blocks of four hours have no median: 1 after a restart, 2 without a reading."
        )


def test_a_wired_site_offers_nothing_that_takes_a_radio(tmp_path, visit):
    with served(wired_site(tmp_path / "site"), tmp_path) as cluster:
        cluster.save()
        page = visit(f"{cluster.urls[0]}/#sensor=H4")
        expect(page.locator("#trend")).to_be_visible()
        expect(page.get_by_role("tab", name="Works")).to_be_visible()
        for name in "Links", "Batteries":
            expect(page.get_by_role("tab", name=name)).to_have_count(0)
        expect(page.get_by_text("Mesh health")).to_be_hidden()
        expect(page.get_by_text("Fetch its past")).to_be_hidden()
