"""The dashboard's list of exceedances."""

import numpy as np
from playwright.sync_api import expect

from harness.overloads import limited_site, save_readings
from harness.web.dashboard import served


def test_the_list_dates_each_overload_and_names_all_its_members_on_request(tmp_path, visit):
    readings = np.zeros((40, 60))
    readings[2:, 1], readings[20, ::2] = -120, 50 + np.arange(30)
    with served(limited_site(tmp_path, 60), tmp_path) as cluster:
        save_readings(cluster, readings)
        page = visit(cluster.urls[0])
        page.get_by_role("tab", name="Exceedances").click()
        rows = page.locator("#list tbody tr")
        expect(rows).to_contain_text(["08:40:00strain above high (40)", "08:31:00tilt below low_low (−80)"])
        expect(rows.first).to_contain_text("79 by S58 at 08:40:00")
        page.get_by_role("button", name="Show all 30").click()
        expect(rows.first.locator(".names a")).to_have_count(30)
        save_readings(cluster, [[90, *[0] * 59]])
        expect(rows).to_have_count(3)
        page.fill("#log-about", "S1")
        page.press("#log-about", "Enter")
        expect(rows).to_have_count(1)


def test_older_exceedances_are_on_further_pages(tmp_path, visit):
    readings = np.zeros((120, 8))
    readings[::2, 0] = 50
    with served(limited_site(tmp_path, 8, off_rounds=1), tmp_path) as cluster:
        save_readings(cluster, readings)
        page = visit(f"{cluster.urls[0]}/#tab=exceedances")
        expect(page.locator("#list tbody tr")).to_have_count(50)
        page.locator("#list").get_by_role("button", name="Older").click()
        expect(page.locator("#list tbody tr")).to_have_count(10)
        page.locator("#list").get_by_role("button", name="Newer").click()
        expect(page.locator("#list tbody tr")).to_have_count(50)
