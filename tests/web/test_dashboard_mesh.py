"""The dashboard draws the mesh, and says what is known of missing sensors and of batteries."""

import pytest
from playwright.sync_api import expect

from harness.charts import DOOR, UNPOWERED, charted, show, troubled_site
from harness.sites import with_cells
from harness.web.dashboard import figure, painted, served, small_site
from harness.web.helpers import eventually

TOKEN = "t" * 16
HAS_LINES = """() => {
  const canvas = document.getElementById("lines");
  return canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.some(Boolean);
}"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("mesh")
    site, poor = troubled_site(folder / "site")
    with served(site, folder, token=TOKEN) as cluster:
        show(cluster, *charted(site))
        cluster.poor, cluster.page = poor, f"{cluster.urls[0]}/#token={TOKEN}"
        yield cluster


def test_the_links_tab_names_the_poor_links_and_draws_the_mesh_while_it_is_open(cluster, visit):
    page = visit(f"{cluster.page}&tab=links")
    expect(page.locator("#list .group", has_text="Poor links").locator("tbody tr")).to_have_count(
        len(cluster.poor)
    )
    eventually(lambda: page.evaluate(HAS_LINES))
    page.get_by_role("tab", name="Alarms").click()
    eventually(lambda: not page.evaluate(HAS_LINES))


def test_a_sensor_without_power_and_a_blocked_group_read_differently(cluster, visit):
    page = visit(f"{cluster.page}&sensor=S{UNPOWERED}")
    expect(page.locator("#sensor-mesh")).to_contain_text("is missing alone")
    page.locator("#missing a").first.click()
    expect(page.locator("#sensor-mesh")).to_contain_text(
        f"one link, from S60 to S{DOOR}, which is still heard"
    )
    expect(page.locator("#sensor-mesh")).to_contain_text("With it went S61, S62, S63, S64, S65.")


def test_the_batteries_are_exported_with_the_pages_token(cluster, visit):
    page = visit(f"{cluster.page}&tab=batteries")
    expect(page.locator("#list tbody tr")).to_have_count(66)
    expect(page.locator("#list thead")).to_contain_text("Due at the earliestLeft, at least")
    with page.expect_download() as download:
        page.get_by_role("button", name="Export batteries.csv").click()
    header, *rows = download.value.path().read_text("utf-8-sig").splitlines()
    assert (header.split(",")[:2], len(rows)) == (["sensor", "due"], 66)


def test_a_lost_relay_is_marked_and_listed_and_costs_no_coverage(tmp_path, visit):
    with served(small_site(tmp_path), tmp_path) as cluster:
        cluster.edit(sensors=with_cells("channel", S3="relay", S30="relay"))
        cluster.save(unreached=[(30, 31)], status="complete")
        page = visit(f"{cluster.urls[0]}/#tab=absent&sensor=S3")
        expect(page.locator("#why")).to_contain_text("A relay measures nothing.")
        expect(figure(page, "Coverage")).to_contain_text("38 of 38")
        page.locator("#list .group", has_text="Lost relay").get_by_role("link", name="S30").click()
        expect(page.locator("#sensor-mesh")).to_contain_text("S30 is missing alone")
        assert 0.7 < painted(page, "absent")["x"] < 0.85
