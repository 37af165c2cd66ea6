"""Deciding on resets at the dashboard."""

import re

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from harness.sites import random_site, with_cells
from harness.web import dashboard
from harness.web.dashboard import alarms, send_note, served
from harness.web.fake import as_watched, decide_exactly
from harness.web.helpers import small_site
from oddspan.log.values import Value
from oddspan.site.load import load_site

cluster = pytest.fixture(dashboard.one_station, name="cluster")


def mend_one_of_two(cluster):
    """S4 is back at its old value. S6 has only stopped being an outlier."""
    cluster.save(values=[Value(4, 3000, 1)])
    cluster.save(outliers={4: (4000, 100), 6: (5000, 100)}, times=3)
    cluster.save(values=[Value(4, 3002, 1), Value(6, 5001, 1)], outliers=[30], times=10)


def review(page):
    page.get_by_role("button", name="Review and reset").click()
    page.fill("#note-operator", "day shift")
    return page.locator("#note-review tbody tr")


def test_a_resettable_row_shows_its_values_and_is_gone_once_it_is_reset(cluster, visit):
    mend_one_of_two(cluster)
    page = visit(f"{cluster.urls[0]}/#sensor=S4")
    values = "Latest 300.2 microstrain · just now.*Raised at 400.0.*5 min ago.*Before 300.0.*6.5 min ago"
    expect(alarms(page, "new").filter(has_text="S4")).to_contain_text(re.compile(values))
    expect(page.get_by_role("button", name="Reset S30")).to_have_count(0)
    send_note(page, "Reset S4", "Inspected")
    expect(page.locator("#history")).to_contain_text("Reset by day shift: Inspected")
    expect(page.get_by_role("button", name="Reset S4")).to_have_count(0)
    expect(alarms(page, "new")).to_have_count(2)


def test_the_review_sets_the_mended_beside_the_hidden_and_resets_only_those_chosen(cluster, visit):
    mend_one_of_two(cluster)
    page = visit(cluster.urls[0])
    rows = [
        r"S6It lay apart, and no value shows that it has left there.not saved500.0.*500.1.*\+0.1",
        r"S4It is back at its value from before.300.0.*08:30:00400.0.*08:31:30300.2.*08:36:30\u221299.8",
    ]
    expect(review(page)).to_have_text([*map(re.compile, rows)])
    page.click("#note-send")
    expect(page.locator("#note-error")).to_have_text("Choose at least one alarm.")
    page.get_by_role("checkbox", name="S4").check()
    expect(page.locator("#note-error")).to_be_empty()
    page.click("#note-send")
    expect(alarms(page, "new").locator(".name")).to_have_text(["S30", "S6"])


def test_choosing_all_leaves_out_those_whose_values_have_not_come_back(cluster, visit):
    cluster.save(values=[Value(sensor, 3000, 1) for sensor in (4, 5, 6)])
    cluster.save(outliers=dict.fromkeys((4, 5, 6), (2000, 100)), times=3)
    cluster.save(values=[Value(4, 3002, 1), Value(5, 2001, 1), Value(6, 500, 1)], times=10)
    page = visit(cluster.urls[0])
    expect(review(page)).to_contain_text(["S6Its value has not", "S5Its value has not", "S4It is back"])
    page.get_by_role("button", name="Choose the 1 back").click()
    page.click("#note-send")
    expect(alarms(page, "new").locator(".name")).to_have_count(2)
    expect(alarms(page, "new").filter(has_text="S4")).to_have_count(0)


def test_a_phone_shows_every_value_of_the_review(cluster, visit):
    mend_one_of_two(cluster)
    cells = review(visit(cluster.urls[0], width=360, height=740)).first.locator("td")
    expect(cells).to_have_count(5)
    assert all(box["x"] + box["width"] <= 360 for box in (cell.bounding_box() for cell in cells.all()))


def test_the_review_opens_on_its_first_page(tmp_path, visit):
    with served(small_site(tmp_path, 300), tmp_path) as cluster:
        cluster.save(outliers=range(150), times=3)
        cluster.save(times=10)
        review(page := visit(cluster.urls[0]))
        page.locator("#note-review").get_by_role("button", name="Next").click()
        page.click("#note-cancel")
        review(page)
        expect(page.locator("#note-review")).to_contain_text("1\u2013100 of 150")


def test_a_new_zero_is_shown_and_is_no_move(cluster, visit):
    cluster.save(outliers={4: (4000, 100)}, times=3)
    cluster.edit(sensors=with_cells("zero", S4="100"))
    cluster.save(values=[Value(4, 3000, 1)], times=10)
    row = review(visit(cluster.urls[0]))
    expect(row).to_contain_text("300.0 microstrain with zero 100, not 0")
    expect(row.locator("td").last).to_have_text("0.0 microstrain")


def test_a_flood_is_reset_in_one_action_which_leaves_those_that_were_listed_meanwhile(tmp_path, visit):
    with served(small_site(tmp_path, 1500), tmp_path) as cluster:
        cluster.save(outliers=range(1500), times=3)
        cluster.edit(toml={"threshold = 4.0": "threshold = 400", "threshold = 0.5": "threshold = 50"})
        cluster.save(outliers=[999], times=10)
        page = visit(cluster.urls[0])
        expect(alarms(page, "new").locator(".name").first).to_have_text("S999")
        expect(review(page)).to_contain_text(["10 rounds old"] * 100)
        page.locator("#note-review").get_by_role("button", name="Next").click()
        page.get_by_role("button", name="Choose the 1,499 unknown").click()
        cluster.save(outliers=[7])
        page.click("#note-send")
        expect(alarms(page, "new").locator(".name")).to_have_text(["S7", "S999"])
        expect(page.locator("#left-notes")).to_contain_text(
            "1 alarm could no longer be reset, and stayed active: S7."
        )
        assert len(cluster.actions) == 1


def test_a_limit_alarm_names_its_limit_and_furthest_sensor_and_can_be_reset(tmp_path, visit):
    site = dashboard.small_site(tmp_path, channels={"cables": {"unit": "kN", "high": 100}})
    with served(site, tmp_path) as cluster:
        for number in range(13):
            cluster.save(decide_exactly(site, number, [150, 300, *[0] * 38] if number < 3 else [7] * 40))
        page, log = visit(f"{cluster.urls[0]}/#sensor=S1"), visit(f"{cluster.urls[0]}/#tab=log")
        for part, words in (alarms(page, "new"), "that had been beyond"), (log.locator("#list"), "beyond"):
            expect(part).to_contain_text(f"2 sensors {words} a limit of cables")
            expect(part).to_contain_text(
                re.compile(r"2 sensors above high \(100 kN\); furthest S1 at 300 kN")
            )
        expect(page.locator("#history")).to_contain_text("Limit alarm raised in round 2")
        send_note(page, "Reset 2 sensors that had been beyond a limit of cables", "A convoy")
        expect(alarms(page, "new")).to_have_count(0)


@pytest.mark.parametrize(
    ("before", "latest", "mark"),
    [
        (True, 4001, "Its value has not come back"),
        (False, 4001, "It lay apart"),
        (False, 9000, "It has moved since it rose"),
    ],
)
def test_a_marked_alarm_is_not_ticked_though_it_is_the_only_one(cluster, visit, before, latest, mark):
    cluster.save(values=[Value(4, 3000, 1)] if before else [], times=5)
    cluster.save(outliers={4: (4000, 100)}, times=3)
    cluster.save(values=[Value(4, latest, 1)], times=10)
    row = review(visit(cluster.urls[0]))
    expect(row).to_contain_text(mark)
    expect(row.get_by_role("checkbox")).not_to_be_checked()


@pytest.mark.parametrize(
    ("edit", "latest", "mark"),
    [
        ({"sensors": with_cells("per_kelvin", S4="0.01")}, 4001, "Its value has not come back"),
        ({"sensors": with_cells("per_kelvin", S4="10")}, 3000, "Its baseline or unit has changed"),
        ({"sensors": with_cells("zero", S4="300")}, 3000, "Its baseline or unit has changed"),
        ({"toml": {"microstrain": "ppm"}}, 4001, "Its baseline or unit has changed"),
    ],
)
def test_a_revision_takes_no_mark_away_and_makes_none_untrue(tmp_path, visit, edit, latest, mark):
    folder = dashboard.small_site(tmp_path).folder
    (folder / "temperatures.csv").write_text("round,S4\n0,10\n")
    with served(load_site(folder), tmp_path) as cluster:
        cluster.save(values=[Value(4, 3000, 1)])
        cluster.save(outliers={4: (4000, 100)}, times=3)
        cluster.edit(**edit)
        cluster.save(values=[Value(4, latest, 1)], times=10)
        expect(review(visit(cluster.urls[0])).locator(".not-back")).to_contain_text(mark)


@pytest.mark.parametrize(
    ("edit", "latest", "marks"),
    [
        ({"sensors": with_cells("zero", S4="100")}, 0, ["One of its sensors has a new baseline"]),
        ({"sensors": with_cells("zero", S4="1")}, 0, []),
        ({"toml": {"high = 90": "high = 200"}}, 100, ["Its value has not come back"]),
    ],
)
def test_a_limit_alarm_is_marked_if_only_a_revision_has_put_it_within_the_limits(
    tmp_path, visit, edit, latest, marks
):
    def play(value, rounds):
        for _ in range(rounds):
            made = decide_exactly(cluster.site, cluster.tip.rounds, steps := [0] * 4 + [value] + [0] * 5)
            cluster.save(replace(as_watched(cluster.site, made, steps, {4}), revision=cluster.site.revision))

    site = random_site(tmp_path / "site", sensors=10, channels={"cables": {"high": 90}})
    with served(site, tmp_path) as cluster:
        play(100, 3)
        cluster.edit(**edit)
        play(latest, 10)
        row = review(visit(cluster.urls[0]))
        expect(row.get_by_role("checkbox")).to_be_checked(checked=not marks)
        expect(row.locator(".not-back")).to_contain_text(marks)


@pytest.mark.parametrize(
    ("edit", "latest", "marks"),
    [
        ({"sensors": with_cells("zero", S4="100")}, 0, ["One of its sensors has a new baseline"]),
        ({"sensors": with_cells("zero", S7="100")}, 0, []),
        ({"toml": {"high = 90": "high = 200"}}, 100, ["Its limits have changed"]),
    ],
)
def test_a_limit_alarm_is_marked_if_a_revision_may_hide_another_sensor_than_its_furthest(
    tmp_path, visit, edit, latest, marks
):
    def play(values, rounds):
        for _ in range(rounds):
            made = decide_exactly(cluster.site, cluster.tip.rounds, steps := [0] * 4 + values + [0] * 4)
            watched = as_watched(cluster.site, made, steps, {4, 5})
            cluster.save(replace(watched, revision=cluster.site.revision))

    site = random_site(tmp_path / "site", sensors=10, channels={"cables": {"high": 90}})
    with served(site, tmp_path) as cluster:
        play([100, 500], 3)
        cluster.edit(**edit)
        play([latest, 0], 10)
        row = review(visit(cluster.urls[0]))
        expect(row.get_by_role("checkbox")).to_be_checked(checked=not marks)
        expect(row.locator(".not-back")).to_contain_text(marks)
