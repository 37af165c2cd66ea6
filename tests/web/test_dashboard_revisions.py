"""The dashboard across revisions of the site."""

import pytest
from playwright.sync_api import expect

from harness.sites import edit_site
from harness.web import dashboard
from harness.web.dashboard import ALARM_ROUNDS, alarms, expect_round, figure
from harness.web.helpers import with_sensor, without
from oddspan.remote import Remote
from oddspan.site.load import load_site

cluster = pytest.fixture(dashboard.one_station)


def test_an_open_page_follows_a_revision_and_shows_old_rounds_as_they_were(cluster, visit):
    cluster.save(outliers={3: (1000, 50)}, times=ALARM_ROUNDS)
    page = visit(f"{cluster.urls[0]}/#tab=flagged")
    expect(page.locator("#list h3")).to_have_text("strain k = 3, d = 4.0 microstrain")
    renamed = lambda rows: [row | {"channel": "deck"} for row in rows]  # noqa: E731
    cluster.edit(toml={'"strain"': '"deck"', "microstrain": "µε", "4.0": "4.5"}, sensors=renamed)
    cluster.edit(**with_sensor("N1", "deck"))
    cluster.save(outliers={3: (1010, 60)}, unreached=[(41, 42)])
    expect(page.locator("#list h3")).to_have_text("deck k = 3, d = 4.5 µε")
    expect(figure(page, "Coverage")).to_contain_text("40 of 41")
    page.get_by_role("tab", name="Absent").click()
    page.locator("#list").get_by_role("link", name="N1").click()
    expect(page.locator("#why")).to_contain_text("Unreached in round 3")
    page.get_by_role("tab", name="Alarms").click()
    expect(alarms(page, "new")).to_contain_text("Latest 101.0 µε")
    expect(alarms(page, "new")).to_contain_text("Raised at 100.0 microstrain")
    page.click("#earlier")
    expect_round(page, 2)
    expect(figure(page, "Coverage")).to_contain_text("40 of 40")
    expect(page.locator("#why")).to_have_text("N1 is not in this round’s roster.")


def test_an_alarm_that_a_revision_ended_says_so_in_the_list_and_the_log(cluster, visit):
    cluster.save(unreached=[(3, 4)], times=10)
    cluster.edit(**without("S3"))
    cluster.save()
    page = visit(f"{cluster.urls[0]}/#sensor=S3")
    for part in alarms(page, "returned"), page.locator("#history"):
        expect(part).to_contain_text("Ended through a revision: retired by revision 1")
    expect(page.locator("#why")).to_contain_text("is retired now")
    page.get_by_role("tab", name="Log").click()
    expect(page.locator("#list td.words").first).to_have_text("Cleared: retired by revision 1")


def test_a_revision_names_its_author_and_the_alarms_that_it_ended(cluster, visit, tmp_path):
    cluster.save(outliers=[4], unreached=[(3, 4)], times=10)
    edited = edit_site(cluster.site.folder, tmp_path / "edited", **without("S3", "S4"))
    Remote(cluster.urls[0]).revise(load_site(edited, need_readings=False).files, 0, "", "Ana")
    cluster.save()
    newest = visit(f"{cluster.urls[0]}/#tab=revisions").locator("#list .group").first
    expect(newest).to_contain_text("Saved by Ana")
    cluster.save(times=10)
    expect(newest).to_contain_text("It ended 1 alarm: ")
    expect(newest).to_contain_text("unreached")


def test_the_revisions_are_listed_as_they_are_saved_and_take_effect(cluster, visit):
    cluster.save()
    page = visit(f"{cluster.urls[0]}/#tab=revisions")
    expect(page.locator("#list .change")).to_have_text("The site as it began: 40 sensors in 1 channel")
    cluster.edit("Winter", toml={"4.0": "6.5"})
    newest = page.locator("#list .group").first
    expect(newest).to_contain_text("not yet in force")
    cluster.save()
    expect(newest.locator("h3")).to_contain_text("Revision 1 from round 1")
    expect(newest.locator("p")).to_have_text(["Winter", "channel strain, threshold: from 4 to 6.5"])
