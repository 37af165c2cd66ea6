"""What the dashboard says of times, counts and tokens is true."""

import re

import pytest
from playwright.sync_api import expect

from harness.known import cases, known_issue, symptom
from harness.web import dashboard
from harness.web.dashboard import alarms, amend_status, served
from harness.web.fake import decide_exactly
from oddspan import Remote
from oddspan.log.values import Value

cluster = pytest.fixture(dashboard.one_station, name="cluster")
TOKEN = "a-long-enough-token"


def test_in_an_outage_no_reading_is_said_to_be_of_just_now(cluster, visit):
    cluster.save(outliers=[3], times=3)
    page = visit(cluster.urls[0])
    expect(alarms(page, "new")).to_contain_text("just now")
    amend_status(cluster.backends[0], reason="no gateway is connected")
    expect(alarms(page, "new")).to_contain_text(re.compile("Latest .* · 2027-03-02 08:31:00 UTC"))
    expect(alarms(page, "new")).not_to_contain_text("just now")


def test_a_sensor_in_several_lists_is_flagged_once(tmp_path, visit):
    query = {"k": 3, "threshold": 50, "high": 100, "high_high": 200}
    site = dashboard.small_site(tmp_path, channels={"cables": query})
    with served(site, tmp_path) as cluster:
        cluster.save(decide_exactly(site, 0, [900, 110, -500, *[90] * 37]))
        expect(visit(cluster.urls[0]).get_by_role("tab", name="Flagged")).to_have_text("Flagged3")


def test_a_sampled_trend_has_the_reading_that_raised_the_alarm(cluster, visit):
    cluster.save(values=[Value(4, 100, 1)], times=1001)
    cluster.save(outliers={4: (9000, 8900)}, times=3)
    cluster.save(values=[Value(4, 100, 1)], times=700)
    page = visit(f"{cluster.urls[0]}/#sensor=S4&span=all")
    page.evaluate("""() => {
      const draw = CanvasRenderingContext2D.prototype.fillText;
      window.labels = [];
      CanvasRenderingContext2D.prototype.fillText = function (words, ...rest) {
        if (this.canvas.id === "trend-chart") labels.push(words);
        draw.call(this, words, ...rest);
      };
    }""")
    expect(page.locator("#trend-notes")).to_contain_text("One round in 8 is drawn")
    page.click("#trend-change")
    page.wait_for_function("() => labels.includes('800')")


RAISED_TWICE = {301: 900, 401: -700}


@pytest.mark.parametrize(
    "value", cases([900, 700], known_issue("a limit alarm names only its last raising's reading"), 900)
)
def test_a_sampled_trend_has_each_reading_that_raised_a_limit_alarm(tmp_path, visit, value):
    query = {"k": 3, "threshold": 5000, "low_low": -200, "high_high": 200}
    site = dashboard.small_site(tmp_path, channels={"cables": query})
    with served(site, tmp_path) as cluster:
        for number in range(600):
            cluster.save(decide_exactly(site, number, [RAISED_TWICE.get(number, 0), *[0] * 39]))
        notes = visit(f"{cluster.urls[0]}/#sensor=S0&span=all").locator("#trend-notes")
        expect(notes).to_contain_text("One round in 3 is drawn, and each reading that raised an alarm")
        with symptom(AssertionError, "expected to contain text"):
            expect(notes.locator("li").first).to_contain_text(str(value), timeout=2000)


def test_a_token_that_is_not_accepted_is_said_to_be_so_where_anyone_may_read(tmp_path, visit):
    with served(dashboard.small_site(tmp_path), tmp_path, token=TOKEN, local=True) as cluster:
        cluster.save()
        Remote(cluster.urls[0], TOKEN).add_user("chief", "administrator")
        page = visit(f"{cluster.urls[0]}/#token=mistyped")
        expect(page.locator("#caller")).to_have_text("Your token is not accepted. Sign in")


def test_the_question_for_a_token_can_be_put_off(tmp_path, visit):
    with served(dashboard.small_site(tmp_path), tmp_path, token=TOKEN) as cluster:
        cluster.save()
        page = visit(cluster.urls[0])
        page.click("#token-cancel")
        page.get_by_role("button", name="Sign in").click()
        page.fill("#token", TOKEN)
        page.press("#token", "Enter")
        dashboard.expect_round(page, 0)


def test_a_limit_alarm_is_shown_by_the_sensors_that_are_beyond_now(tmp_path, visit):
    site = dashboard.small_site(tmp_path, channels={"cables": {"k": 3, "threshold": 50, "high": 100}})
    with served(site, tmp_path) as cluster:
        for number in range(40):
            convoy, crack = 120 * (number < 5), 300 * (number >= 20)
            cluster.save(decide_exactly(site, number, [convoy] * 9 + [0] * 30 + [crack]))
        page = visit(f"{cluster.urls[0]}/#sensor=S39")
        row = alarms(page, "new").filter(has_text="S39 beyond a limit of cables")
        expect(row).to_contain_text(re.compile("Now 1 sensor above high .*furthest S39.*9 others are back"))
        expect(row).to_contain_text(
            re.compile("Raised again .* by S39. In all so far: 10 sensors above high")
        )
        expect(page.locator("#why")).to_contain_text("It also read 300, beyond the limit high = 100")
        expect(page.locator("#history")).to_contain_text(
            re.compile("in round 2 .*for this sensor in round 22")
        )
        page.goto(f"{cluster.urls[0]}/#sensor=S0")
        expect(page.locator("#sensor-title")).to_have_text("S0")
