"""Finding one's way in the dashboard: by search, by link, by keyboard and on a phone."""

import re

import pytest
from playwright.sync_api import expect

from harness.web import dashboard
from harness.web.dashboard import (
    ALARM_ROUNDS,
    SENSORS,
    alarms,
    expect_round,
    figure,
    hold,
    next_held,
    painted,
    served,
)
from harness.web.helpers import http, without

cluster = pytest.fixture(dashboard.one_station)


def expect_sensor(page, name):
    expect(page.locator("#sensor-title .name")).to_have_text(name)


def test_a_part_of_several_names_offers_them_all_and_keeps_what_was_typed(cluster, visit):
    cluster.save()
    page = visit(cluster.urls[0])
    page.fill("#find", "7")
    page.press("#find", "Enter")
    expect(page.locator("#find-matches a")).to_have_text(["S7", "S17", "S27", "S37"])
    expect(page.locator("#find")).to_have_value("7")
    for key in "Tab", "Enter":
        page.keyboard.press(key)
    expect_sensor(page, "S17")
    expect(page.locator("#find-matches")).to_be_empty()

    page.fill("#find", "S77")
    page.press("#find", "Enter")
    expect(page.locator("#why")).to_have_text("No sensor is called S77.")
    expect(page.locator("#find")).to_have_value("S77")


def test_the_matches_follow_a_revision(cluster, visit):
    cluster.save()
    page = visit(cluster.urls[0])
    expect_round(page, 0)
    page.fill("#find", "7")
    expect(page.locator("#find-matches a")).to_have_count(4)
    cluster.edit(**without("S17"))
    cluster.save()
    expect(page.locator("#find-matches a")).to_have_text(["S7", "S27", "S37", "S17"])


def test_search_and_the_logs_filter_forgive_case_and_spaces_and_say_when_nothing_matches(tmp_path, visit):
    with served(dashboard.bridge(tmp_path), tmp_path) as cluster:
        cluster.save(outliers=[cluster.site.number("S1-hanger-0403")], times=ALARM_ROUNDS)
        page = visit(f"{cluster.urls[0]}/#tab=log&sensor=S1-deck-0001")
        expect_round(page, 2)
        page.fill("#find", "hangar")
        expect(page.locator("#find-matches")).to_have_text("No sensor matches.")
        page.fill("#find", " s1 Hanger  0403")
        page.press("#find", "Enter")
        expect_sensor(page, "S1-hanger-0403")

        for typed, shown in [
            ("s1 DECK 0001", "No events match the filter."),
            ("s1 hanger 0403", "S1-hanger-0403Raised"),
            ("hangar", "No sensor is called hangar."),
            ("hanger 040", "Several sensors match"),
        ]:
            page.fill("#log-about", typed)
            page.press("#log-about", "Enter")
            expect(page.locator("#list")).to_contain_text(shown)
        page.locator("#list").get_by_role("link", name="S1-hanger-0403").click()
        expect(page.locator("#list")).to_contain_text("S1-hanger-0403Raised")


def test_a_held_rounds_link_shows_a_colleague_the_same_sensor_and_tab(cluster, visit):
    cluster.save(outliers={9: (400, 50)}, times=ALARM_ROUNDS - 1)
    cluster.save(outliers={9: (400, 50), 3: (900, 500)})
    page = visit(cluster.urls[0])
    expect(alarms(page, "new")).to_have_count(1)
    expect_sensor(page, "S9")
    page.get_by_role("tab", name="Flagged").click()
    page.click("#go-live")
    expect(page).to_have_url(re.compile("round=2&sensor=S9"))
    colleague = visit(page.url)
    expect_sensor(colleague, "S9")
    expect(colleague.get_by_role("tabpanel", name="Flagged")).to_be_visible()


def test_absent_sensors_are_listed_with_their_place_the_longest_absent_first(cluster, visit):
    cluster.save(unreached=[(30, 31)], times=10)
    cluster.save(unreached=[(4, 6), (30, 31)], times=4)
    cluster.save(unreached=[(2, 3), (4, 5), (30, 31)])
    page = visit(f"{cluster.urls[0]}/#tab=absent")
    rows = page.locator("#list tbody tr")
    expect(rows).to_have_text(
        ["S30strain300 m10 m7.5 min", "S4strain40 m16 m2.5 min", "S2strain20 m18 m30 s"]
    )
    page.keyboard.press("[")
    expect(rows.locator("td:last-child")).to_have_text(["7 min", "2 min", "2 min"])


def test_a_past_rounds_absences_have_the_length_that_they_had_then(cluster, visit):
    cluster.save(no_reading=[(7, 8)], times=2)
    for _ in range(6):
        cluster.save(unreached=[(7, 8)])
        cluster.save(no_reading=[(7, 8)])
    cluster.save(unreached=[(30, 31)], no_reading=[(7, 8)], times=4)
    cluster.save(unreached=[(4, 5), (30, 31)], no_reading=[(7, 8)], times=3)
    cluster.save(times=5)
    cluster.save(unreached=[(4, 5)])
    rows = visit(f"{cluster.urls[0]}/#round=19&tab=absent").locator("#list tbody tr")
    expect(rows.locator("td:first-child, td:last-child")).to_have_text(
        ["S30", "3 min", "S4", "60 s", "S7", "10 min"]
    )
    assert http.get(f"{cluster.urls[0]}/api/absences?round=99").status_code == 404


@pytest.mark.parametrize("width", [390, 1100, 1400])
def test_a_name_among_the_lowest_batteries_stays_on_one_line(tmp_path, visit, width):
    with served(dashboard.bridge(tmp_path), tmp_path) as cluster:
        cluster.save(charges=[(cluster.site.number("S1-hanger-0403"), 9)])
        dashboard.report_health(cluster)
        page = visit(cluster.urls[0], width=width)
        name = page.locator("#batteries .name")
        expect(name).to_be_visible()
        assert name.bounding_box()["height"] < 25
        assert page.locator("#batteries").evaluate("(box) => box.scrollWidth <= box.clientWidth")


@pytest.mark.parametrize(
    ("link", "panel"), [("sensor=S4", "#sensor"), ("tab=log", "[aria-label=Lists].panel")]
)
def test_on_a_phone_a_shared_link_opens_at_its_panel(cluster, visit, link, panel):
    cluster.save(outliers=[4, 9, 12], times=ALARM_ROUNDS)
    page = visit(f"{cluster.urls[0]}/#{link}", width=390, height=700)
    expect(page.locator("#history")).to_be_visible()
    expect(figure(page, "New alarms")).to_contain_text("3")
    assert abs(page.locator(panel).bounding_box()["y"]) < 50
    page.mouse.wheel(0, -5000)
    cluster.save()
    expect_round(page, 3)
    expect(page.locator("#summary")).to_be_in_viewport()


def test_a_long_list_of_absent_sensors_is_paged_to_its_end(tmp_path, visit):
    with served(dashboard.bridge(tmp_path), tmp_path) as cluster:
        cluster.save(unreached=[(0, 350)])
        page, names = visit(f"{cluster.urls[0]}/#tab=absent"), []
        for shown in "1–100", "101–200", "201–300", "301–350":
            expect(page.locator("#list")).to_contain_text(f"{shown} of 350")
            names += page.locator("#list a").all_inner_texts()
            page.get_by_role("button", name="Next").press("Enter")
        assert sorted(names) == sorted(cluster.site.names[number] for number in range(350))


def test_on_a_phone_a_tapped_mark_brings_its_explanation_into_view_with_clock_times(cluster, visit):
    cluster.save(outliers=[4], times=ALARM_ROUNDS)
    page = visit(f"{cluster.urls[0]}/#sensor=S39", width=390, height=700, has_touch=True)
    expect_round(page, 2)
    expect(alarms(page, "new")).to_have_count(1)
    mark, box = painted(page, "alarm"), page.locator("#elevation").bounding_box()
    page.tap("#elevation", position={"x": mark["x"] * box["width"], "y": mark["y"] * box["height"]})
    expect_sensor(page, "S4")
    expect(page.get_by_text("this is an outlier")).to_be_in_viewport()
    expect(page.locator("#history").get_by_text("2027-03-02 08:30:00 UTC").first).to_be_visible()
    expect(page.locator("#history")).to_contain_text("raised in round 2 (2027-03-02 08:31:00 UTC)")


def test_on_a_phone_a_chosen_sensors_panel_comes_to_the_top_before_it_has_loaded(cluster, visit):
    cluster.save(unreached=[(4, 5)])
    page = visit("about:blank", width=390, height=700)
    hold(page, "**/api/sensor?*")
    page.goto(f"{cluster.urls[0]}/#tab=absent")
    page.locator("#list").get_by_role("link", name="S4").click()
    expect(page.locator("#why")).to_have_text("Loading.")
    assert page.locator("#sensor").bounding_box()["y"] < 100


def test_on_a_phone_a_change_of_tab_keeps_the_list_in_view(cluster, visit):
    cluster.save(outliers=[4])
    page = visit(f"{cluster.urls[0]}/#tab=flagged", width=390, height=400)
    expect_round(page, 0)
    page.get_by_role("tab", name="Alarms").click()
    expect(page.get_by_role("tabpanel", name="Alarms")).to_be_visible()
    assert page.evaluate("scrollY") > 0


def test_the_keyboard_goes_from_a_name_to_its_panel_and_back_and_out_of_the_search(cluster, visit):
    cluster.save(outliers=range(SENSORS), times=ALARM_ROUNDS)
    page = visit(cluster.urls[0])
    link = page.locator("#list").get_by_role("link", name="S12", exact=True)
    link.press("Enter")
    expect_sensor(page, "S12")
    expect(page.locator("#sensor-title")).to_be_focused()
    page.keyboard.press("Escape")
    expect(link).to_be_focused()

    for key in "/", "S", "Escape", "[":
        page.keyboard.press(key)
    expect_round(page, 1)
    expect(page.locator("#find")).to_have_value("")


@pytest.mark.parametrize("late", ["status", "layout", "stream"])
def test_keys_that_are_pressed_while_the_page_loads_count_from_the_newest_round(cluster, visit, late):
    cluster.save(times=6)
    page = visit("about:blank")
    held = hold(page, f"**/api/{late}*")
    page.goto(cluster.urls[0])
    next_held(page, held)
    for key in "[[[]":
        page.keyboard.press(key)
    page.unroute_all()
    expect_round(page, 3)


def test_the_round_before_the_newest_is_never_shown_as_the_newest(cluster, visit):
    cluster.save(times=6)
    page = visit("about:blank")
    held = hold(page, "**/api/stream*")
    page.goto(cluster.urls[0])
    before = http.get(f"{cluster.urls[0]}/api/rounds/4/view").text
    next_held(page, held).fulfill(body=f"data: {before}\n\n")
    next_held(page, held)
    page.click("#go-live")
    expect_round(page, 5)


def test_terms_are_explained_where_they_are_used(cluster, visit):
    dashboard.report_health(cluster)
    cluster.save(outliers=[3], top=[3, 4])
    page = visit(f"{cluster.urls[0]}/#tab=flagged")
    expect(page.locator("#list")).to_contain_text(
        "3rd nearest other reading (k). An outlier’s is at least 4.0 microstrain (d). “Rank only” is"
    )
    expect(figure(page, "Share of raw")).to_contain_text("against sending every reading")


NOTE_LABELS = """
const fillText = CanvasRenderingContext2D.prototype.fillText;
CanvasRenderingContext2D.prototype.fillText = function (words, x, y) {
  if (this.canvas.id === "marks") (window.labels ??= {})[words] = { x, y };
  fillText.call(this, words, x, y);
};"""


def test_a_sensors_label_keeps_off_another_sensors_alarm(tmp_path, visit):
    positions = [(0, 0, 0), (400, 0, 100), (200, 0, 50), (200, 0, 62)] + [(10, 0, 0)] * (SENSORS - 3)
    with served(dashboard.small_site(tmp_path, positions=positions), tmp_path) as cluster:
        cluster.save(outliers=[3], times=ALARM_ROUNDS)
        page = visit("about:blank")
        page.add_init_script(NOTE_LABELS)
        page.goto(f"{cluster.urls[0]}/#sensor=S2")
        expect_sensor(page, "S2")
        expect_round(page, 2)
        expect(alarms(page, "new")).to_have_count(1)
        label, mark = page.evaluate("labels.S2"), painted(page, "alarm")
        box = page.locator("#elevation").bounding_box()
        assert (
            max(abs(label["x"] - mark["x"] * box["width"]), abs(label["y"] - mark["y"] * box["height"])) > 18
        )


def test_the_address_and_the_search_may_change_before_the_roster_has_come(cluster, visit):
    cluster.save()
    page = visit("about:blank")
    held = hold(page, "**/api/layout*")
    page.goto(cluster.urls[0])
    layout = next_held(page, held)
    page.evaluate("new Promise((done) => { onhashchange = () => done(); location.hash = 'tab=log'; })")
    page.evaluate(
        """() => {
          const find = document.getElementById("find");
          find.value = "S4";
          find.dispatchEvent(new Event("input"));
          find.form.requestSubmit();
        }"""
    )
    layout.continue_()
    expect_sensor(page, "S4")
