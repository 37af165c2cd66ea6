"""The dashboard while stations die, hang, fall behind or want a token."""

import re
import threading
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect

from harness.web import dashboard
from harness.web.dashboard import (
    ALARM_ROUNDS,
    alarms,
    expect_round,
    expect_station,
    figure,
    send_note,
    served,
)
from harness.web.fake import decide
from harness.web.helpers import eventually, http, self_signed
from oddspan.log.record import LogHead

TOKEN = "a+long/enough=token"


@pytest.fixture
def cluster(tmp_path):
    with served(dashboard.small_site(tmp_path), tmp_path, stations=2) as cluster:
        cluster.save(outliers=[3], times=ALARM_ROUNDS)
        yield cluster


def test_any_stations_warning_is_shown_for_as_long_as_it_lasts(cluster, visit):
    page = visit(cluster.urls[1])
    cluster.backends[0].warning = "the stations' [alarms] differ"
    expect(page.locator("#banners")).to_contain_text("Trouble at station a. The stations' [alarms] differ.")
    cluster.backends[0].warning = None
    expect(page.locator("#banners")).not_to_contain_text("Trouble")


@contextmanager
def dead(cluster):
    cluster.stop(0)
    yield


@contextmanager
def hung(cluster):
    """Its connections stay open, and nothing comes down them."""
    release = threading.Event()
    status = cluster.backends[0].status
    cluster.backends[0].status = lambda: release.wait() and status()
    try:
        yield
    finally:
        release.set()


@contextmanager
def recovering(cluster):
    cluster.backends[0].serving = False
    yield


@contextmanager
def cut_off(cluster):
    cluster.backends[0].frozen = cluster.tip
    yield


@contextmanager
def behind_unawares(cluster):
    status = cluster.backends[0].status()
    cluster.backends[0].status = lambda: status
    yield


@contextmanager
def alarms_stalled(cluster):
    dashboard.amend_status(cluster.backends[0], stalls={"alarms": "its alarms are behind its log"})
    yield


@pytest.mark.parametrize("fault", [dead, hung, recovering, cut_off, behind_unawares, alarms_stalled])
def test_the_page_carries_on_at_another_station(cluster, visit, fault):
    page = visit(cluster.urls[0])
    expect_round(page, 2)
    expect(page.locator("#stations li")).to_have_text(["a leader", "b pair"])
    with fault(cluster):
        cluster.save(outliers=[3, 9], times=ALARM_ROUNDS)
        expect_round(page, 5)
        expect_station(page, "b")
        send_note(page, "Acknowledge S9", "At the other station")
        expect(alarms(page, "standing")).to_contain_text("At the other station")


@pytest.mark.parametrize("https", [False, True])
def test_the_page_moves_between_stations_at_separate_addresses(tmp_path, visit, https):
    options = {"apart": True, "token": TOKEN} | (self_signed(tmp_path) if https else {})
    with served(dashboard.small_site(tmp_path), tmp_path, stations=2, **options) as cluster:
        assert cluster.urls[1].startswith(f"{'https' if https else 'http'}://127.0.0.2:")
        cluster.save(outliers=[3], times=ALARM_ROUNDS)
        page = visit(f"{cluster.urls[0]}/#token={TOKEN}", ignore_https_errors=True)
        expect_round(page, 2)
        cluster.stop(0)
        cluster.save(outliers=[3])
        expect_round(page, 3)
        send_note(page, "Acknowledge S3", "From afar")
        expect(alarms(page, "standing")).to_contain_text("From afar")


def test_a_page_that_is_opened_while_no_station_has_caught_up_shows_what_is_saved_as_stale(cluster, visit):
    eventually(lambda: http.get(f"{cluster.urls[0]}/api/alarms").json().get("alarms"))
    for backend in cluster.backends:
        dashboard.amend_status(
            backend, serving=False, saving=False, stale=True, pair=[], reason="c is silent"
        )
    page = visit(cluster.urls[0])
    expect_round(page, 2)
    expect(alarms(page, "new")).to_contain_text("S3")
    expect(page.locator("#banners")).to_contain_text("No station has caught up.")
    expect(page).to_have_title(re.compile("stale"))


def test_with_every_station_down_the_page_says_so_and_then_recovers(cluster, visit):
    page = visit(cluster.urls[0].replace("127.0.0.1", "localhost"))
    expect_round(page, 2)
    cluster.stop(1)
    cluster.stop(0)
    expect(page.locator("#banners")).to_contain_text(
        "No station answers. Still trying. The page stops at round 2"
    )
    cluster.save(times=5)
    cluster.start(1)
    expect_round(page, 7)
    expect(page.locator("#banners")).to_be_empty()


def test_answers_that_are_marked_as_stale_get_a_banner_until_fresh_ones_have_come(cluster, visit):
    """The station still believes that it has a pair."""

    async def unanswered():
        raise TimeoutError

    cluster.backends[0].most_saved = unanswered
    page = visit(cluster.urls[0])
    expect(page.locator("#banners")).to_contain_text("Stale. This station could not catch up")
    del cluster.backends[0].most_saved
    expect(page.locator("#banners")).to_be_empty()


def test_pending_rounds_are_shown_apart_until_they_are_saved(cluster, visit):
    page = visit(cluster.urls[0])
    cluster.saving, cluster.pending = False, [decide(cluster.site, 3, [3, 17])]
    cluster.wake()
    expect(page.locator("#banners")).to_contain_text(
        "Rounds are not being saved. Waiting to hear from b. 1 round pending"
    )
    page.get_by_role("tab", name="Pending").click()
    expect(page.locator("#list a")).to_have_text(["S3", "S17"])
    expect_round(page, 2)

    cluster.saving = True
    cluster.save(cluster.pending.pop())
    expect_round(page, 3)
    expect(page.get_by_role("tab", name="Pending")).to_have_count(0)
    expect(page.locator("#banners")).to_be_empty()


@pytest.mark.parametrize(("round_seconds", "pace_s"), [(4, None), (30, 1)])
def test_the_page_turns_stale_when_rounds_stop(tmp_path, visit, round_seconds, pace_s):
    with served(dashboard.small_site(tmp_path, round_seconds=round_seconds), tmp_path) as cluster:
        cluster.pace_s = pace_s
        page = visit(cluster.urls[0])
        expect(page.locator("#banners")).to_contain_text("Waiting for the first round")
        cluster.save()
        expect(page.locator("#banners")).to_contain_text(re.compile(r"Stale\. No new round for over \d0 s"))
        dashboard.expect_fresh_again(cluster, page)


def test_a_stream_that_goes_quiet_is_called_stale_and_opened_anew(cluster, visit):
    page = visit("about:blank")
    page.route("**/api/stream*", lambda route: None)
    page.goto(cluster.urls[0])
    expect(page.locator("#banners")).to_contain_text("Round 2 is saved but does not arrive")
    page.unroute("**/api/stream*")
    expect_round(page, 2)
    expect(page.locator("#banners")).to_be_empty()


@pytest.mark.parametrize("rounds", [1, 6])
def test_a_new_log_at_the_same_address_replaces_the_old_one(tmp_path, visit, rounds):
    with served(dashboard.small_site(tmp_path), tmp_path / "data") as cluster:
        cluster.save(outliers=[3], times=ALARM_ROUNDS)
        page = visit(cluster.urls[0])
        expect_round(page, 2)
        page.evaluate("window.old = true")
        cluster.stop(0)
        (tmp_path / "data").rename(tmp_path / "old")
        cluster.entries, cluster.tip = [], LogHead()
        cluster.save(times=rounds)
        cluster.start(0)
        expect_round(page, rounds - 1)
        expect(figure(page, "New alarms").locator(".value")).to_have_text("0")
        assert page.evaluate("window.old") is None


def test_a_token_is_asked_for_and_serves_at_every_station(tmp_path, visit):
    with served(dashboard.small_site(tmp_path), tmp_path, stations=2, token=TOKEN) as cluster:
        cluster.save(outliers=[3], times=ALARM_ROUNDS)
        page = visit(cluster.urls[0])
        page.fill("#token", "wrong – and not ASCII")
        page.press("#token", "Enter")
        expect(page.locator("#token-error")).to_have_text("That token was not accepted.")
        page.fill("#token", TOKEN)
        page.press("#token", "Enter")
        expect_round(page, 2)
        cluster.stop(0)
        send_note(page, "Acknowledge S3", "With the token")
        expect(alarms(page, "standing")).to_contain_text("With the token")


def test_a_token_in_the_address_is_used_and_wiped_and_nothing_comes_from_elsewhere(tmp_path, visit):
    with served(dashboard.small_site(tmp_path), tmp_path, token=TOKEN) as cluster:
        cluster.save(times=3)
        page, requested = visit("about:blank"), []
        page.on("request", lambda request: requested.append(request.url))
        page.goto(f"{cluster.urls[0]}/#round=1&token={TOKEN}")
        expect_round(page, 1)
        assert page.url == f"{cluster.urls[0]}/#round=1"
        page.reload()
        expect_round(page, 1)
        assert [url for url in requested if not url.startswith(cluster.urls[0]) or "enough" in url] == []


def test_a_browser_s_event_source_outlasts_a_station_that_is_catching_up(cluster, browser):
    with browser.new_page() as page:
        page.goto(f"{cluster.urls[0]}/api/status")
        page.evaluate("""() => {
            const source = new EventSource("/api/stream");
            const seen = document.body.dataset;
            [seen.rounds, seen.errors] = ["", ""];
            source.addEventListener("round", (event) => { seen.rounds += `${event.lastEventId} `; });
            source.onerror = () => { seen.errors += "x"; };
        }""")

        def expect_every_round():
            numbers = "".join(f"{entry.round} " for entry in cluster.entries)
            expect(page.locator("body")).to_have_attribute("data-rounds", numbers)

        expect_every_round()
        cluster.backends[0].serving = False
        # The first is the stream's end, and the second the answer to its next try.
        expect(page.locator("body")).to_have_attribute("data-errors", re.compile("xx"))
        cluster.backends[0].serving = True
        cluster.save()
        expect_every_round()
