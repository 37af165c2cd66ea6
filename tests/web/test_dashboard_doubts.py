"""The dashboard never looks better than what it knows."""

import pytest
from playwright.sync_api import expect

from harness.web import dashboard
from harness.web.dashboard import ALARM_ROUNDS, SENSORS, alarms, amend_status, expect_round, figure, served
from harness.web.helpers import eventually

NO_HOSTS = "no running host reaches this station; without any, time stands still"


@pytest.fixture
def cluster(tmp_path):
    with served(dashboard.small_site(tmp_path), tmp_path, stations=2) as cluster:
        yield cluster


def expect_values(page, outliers, verdict, coverage):
    expect(page.locator("#summary .value").nth(1)).to_have_text(outliers)
    expect(figure(page, "Verdict").locator(".value")).to_have_text(verdict)
    expect(figure(page, "Coverage").locator(".value")).to_have_text(coverage)


def next_banner_but(page, words):
    """In one look, as a slow answer may bring those words back."""
    look = (
        "(words) => (text => !text.includes(words) && [text])(document.getElementById('banners').innerText)"
    )
    return eventually(lambda: page.evaluate(look, words))[0]


def test_with_every_host_dead_the_page_gives_the_cause_and_no_verdict_for_now(cluster, visit):
    cluster.save()
    amend_status(cluster.backends[1], reason=NO_HOSTS)
    page = visit(cluster.urls[1])
    expect(page.locator("#stations li")).to_have_text(["a leader", "b pair"])
    expect_values(page, "0", "Complete", "100%")

    amend_status(cluster.backends[0], reason=NO_HOSTS)
    expect(page.locator("#banners")).to_contain_text("No rounds are being made. No running host reaches")
    expect_values(page, "Unknown", "Unknown", "Unknown")
    expect(figure(page, "Verdict")).to_contain_text("Round 0 had: Complete")
    expect(page).to_have_title("(stale) Test site · oddspan")


def test_a_stations_restart_does_not_make_an_old_round_look_fresh(tmp_path, visit):
    with served(dashboard.small_site(tmp_path, round_seconds=4), tmp_path) as cluster:
        cluster.pace_s = None
        cluster.save()
        page = visit(cluster.urls[0])
        expect(page.locator("#banners")).to_contain_text("Stale. No new round for over")
        cluster.stop(0)
        expect(page.locator("#banners")).to_contain_text("No station answers")
        amend_status(cluster.backends[0], serving=False, last_saved=None)
        cluster.start(0)
        expect(page.locator("#banners")).to_contain_text("No station has caught up")
        amend_status(cluster.backends[0])
        newcomer = visit(cluster.urls[0])
        expect_round(newcomer, 0)
        for each, words in (newcomer, "Stale."), (page, "Stale. No new round for over"):
            assert words in next_banner_but(each, "No station")
        for each in page, newcomer:
            dashboard.expect_fresh_again(cluster, each)


def test_a_round_that_covers_few_sensors_is_a_warning(cluster, visit):
    cluster.save(unreached=[(1, SENSORS)], too_few=[0])
    page = visit(cluster.urls[0])
    banners = page.locator("#banners")
    expect(banners).to_contain_text("Round 0 covers 1 of 40 sensors. Too few readings to judge strain.")
    expect_values(page, "–", "Partial", "2.50%")
    expect(figure(page, "Verdict")).not_to_contain_text("Exact")

    cluster.save(no_reading=[(10, SENSORS)])
    expect(banners).to_contain_text("Round 1 covers 10 of 40 sensors. Many readings of strain are missing")
    expect(figure(page, "Outliers")).to_contain_text("among only 10 readings")
    expect(page.locator("#summary .warning")).to_have_count(3)

    cluster.save(no_reading=[(1, 2)])
    expect(figure(page, "Verdict")).to_contain_text("All were heard; 1 had no reading")
    expect(banners).to_be_empty()


def test_a_small_channel_that_lacks_many_readings_is_a_warning(tmp_path, visit):
    channels = dashboard.CHANNELS | {"tilt": {"k": 1, "threshold": 4}}
    site = dashboard.small_site(tmp_path, channels=channels, channel_of=[1] * 4 + [0] * (SENSORS - 4))
    with served(site, tmp_path) as cluster:
        cluster.save(unreached=[(0, 1)])
        expect(visit(cluster.urls[0]).locator("#banners")).to_contain_text("readings of tilt are missing")


def test_a_site_without_a_threshold_does_not_claim_to_have_no_outliers(tmp_path, visit):
    with served(dashboard.small_site(tmp_path, channels={"strain": {"k": 3, "top": 5}}), tmp_path) as cluster:
        cluster.save(top=[3])
        expect(figure(visit(cluster.urls[0]), "Outliers")).to_contain_text("–No channel has a threshold")


def test_an_incomplete_round_proves_what_it_lists_and_clears_nothing(cluster, visit):
    cluster.save(outliers=[3, 9], times=ALARM_ROUNDS)
    cluster.save(outliers=[3], status="incomplete", times=12)
    page = visit(f"{cluster.urls[0]}/#sensor=S9")
    expect_values(page, "≥ 1", "Incomplete", "100%")
    expect(page.locator("#banners")).to_contain_text("proved over 40 readings, but there may be more")
    expect(page.locator("#why")).to_contain_text("Not proved an outlier in round 14")
    expect(alarms(page, "new")).to_have_count(2)
    expect(page.locator("#timeline .incomplete")).to_have_count(12)


def test_a_past_round_labels_the_alarms_as_those_of_now(cluster, visit):
    cluster.save()
    cluster.save(outliers=[3], times=ALARM_ROUNDS)
    page = visit(f"{cluster.urls[0]}/#round=0")
    expect(figure(page, "New alarms")).to_contain_text("New alarms now, not in this round1")
    expect(page.get_by_role("tab", name="Alarms now")).to_be_visible()


def test_an_alarm_for_absent_sensors_says_how_many_still_are(cluster, visit):
    cluster.save(unreached=[(5, 10), (20, 30)], times=10)
    page = visit(cluster.urls[0])
    title = alarms(page, "new").locator("strong")
    expect(title).to_have_text("15 sensors unreached")
    cluster.save(unreached=[(0, 6), (22, 24), (29, 33)])
    expect(title).to_have_text("4 of 15 sensors unreached")
    expect(alarms(page, "new").locator(".name")).to_have_text(["S5", "S22", "S23"])
    cluster.save()
    expect(title).to_have_text("15 sensors back after being unreached")


def test_sensors_that_record_less_often_are_no_warning_until_they_are_overdue(cluster, visit):
    slow = ", ".join(f"S{each} = 60" for each in range(2, SENSORS))
    cluster.edit(toml={"[channels": f"[readings]\ndue_seconds = {{{slow}}}\n[channels"})
    cluster.save()
    cluster.save(no_reading=[(2, SENSORS)], too_few=[0])
    page = visit(cluster.urls[0])
    expect(page.locator("#banners")).to_contain_text("38 sensors are not due in every round")
    expect(page.locator("#banners .warning, #summary .warning")).to_have_count(0)
    cluster.save(no_reading=[(2, SENSORS)], too_few=[0], times=30)
    expect(page.locator("#banners .warning")).to_contain_text("Too few readings to judge strain")
