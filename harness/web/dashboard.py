"""What the dashboard's tests share: a small site, and pages that must end without a script's error."""

import os
from contextlib import contextmanager
from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest
from msgspec import structs
from playwright.sync_api import expect

from harness.sites import write_site
from harness.web import fake
from harness.web.browser import CHROMIUM, chromium
from harness.web.helpers import eventually
from oddspan.api.watch import StatusWatch
from oddspan.protocol.health import Gauge
from oddspan.site.load import load_site

SENSORS = 40
ALARM_ROUNDS = 3
UNHURRIED_S = 3600
CHANNELS = {"strain": {"unit": "microstrain", "resolution": 0.1, "k": 3, "threshold": 4.0, "top": 5}}

# Generous, so that a slow machine fails nothing. No test here measures time.
expect.set_options(timeout=40_000)

SLOW_PAGES = int(os.environ.get("SLOW_PAGES", 0))
"""To look for races in the tests: each request waits up to so many ms each way, on a slow processor."""
DELAY_REQUESTS = f"""{{
  const [ask, lag] = [fetch, () => new Promise((go) => setTimeout(go, Math.random() ** 2 * {SLOW_PAGES}))];
  fetch = (...request) => lag().then(() => ask(...request)).finally(lag);
}}"""


def small_site(folder, **more):
    """Sensor n is at x = 10 n, and higher the further it is from the middle."""
    positions = [(10 * node, 0, abs(node - 20)) for node in range(SENSORS)] + [(195, 0, 5)]
    links = [(sensor, SENSORS) for sensor in range(SENSORS)]
    settings = {"channels": CHANNELS, "positions": positions, **more}
    return write_site(folder / "site", np.zeros((1, SENSORS)), links, **settings)


@contextmanager
def served(*args, **options):
    """Stations that are up before any round is saved, so that they know how old the newest is.

    They give the cluster's `pace_s` as their own. Rounds that a test saves in a burst would set a pace at
    which the page turns stale after 10 s, whenever the machine is slow.
    """
    timed = StatusWatch.timed_status
    with (
        patch.object(StatusWatch, "timed_status", lambda watch: replace(timed(watch), pace_s=cluster.pace_s)),
        fake.served(*args, **options) as cluster,
    ):
        cluster.pace_s = UNHURRIED_S
        eventually(lambda: len(cluster.listeners) >= len(cluster.backends))
        yield cluster


def expect_fresh_again(cluster, page):
    """At a quick pace a round keeps the page fresh for only 10 s, so rounds come until that has been seen."""
    eventually(lambda: cluster.save() or page.wait_for_timeout(200) or not page.inner_text("#banners"))


def one_station(tmp_path):
    """A fixture's body."""
    with served(small_site(tmp_path), tmp_path) as cluster:
        yield cluster


def save_late(cluster, tick, **made_up):
    time_ms = 1000 * (int(fake.START.timestamp()) + 30 * tick)
    cluster.save_late(structs.replace(fake.decide(cluster.site, tick, **made_up), clock=77, time_ms=time_ms))


def amend_status(backend, **fields):
    backend.status = lambda: replace(type(backend).status(backend), **fields)


def bridge(folder, spans=1):
    query = "resolution = 1\nk = 3\nthreshold = 9\n"
    channels = f"[channels.strain]\n{query}[channels.vibration]\n{query}"
    (folder / "site.toml").write_text(f"{channels}[bridge]\nspans = {spans}\n")
    return load_site(folder)


def report_health(cluster):
    """S39 works 40 times as hard as the rest, and S6 has a single parent."""
    radio_uc = np.r_[[100.0] * (SENSORS - 1), 4000]
    cluster.health = [
        Gauge(0, np.arange(SENSORS), np.array([6])).report(0, 90, 1000, radio_uc, radio_uc + 100)
    ]


def launch():
    """A fixture's body."""
    if CHROMIUM is None:
        pytest.skip("the dashboard's tests need chromium on PATH")
    with chromium() as browser:
        yield browser


def pages(browser):
    """A fixture's body. It yields a function that opens a URL in a browser context of its own."""
    faults = []

    def note_breach(message):
        if "Content Security Policy" in message.text:
            faults.append(message.text)

    def visit(url, width=1280, height=900, **options):
        page = browser.new_page(viewport={"width": width, "height": height}, **options)
        page.on("pageerror", lambda error: faults.append(error.stack))
        page.on("console", note_breach)
        if SLOW_PAGES:
            page.add_init_script(DELAY_REQUESTS)
            page.context.new_cdp_session(page).send("Emulation.setCPUThrottlingRate", {"rate": 4})
        page.goto(url)
        return page

    yield visit
    for context in browser.contexts:
        context.close()
    assert faults == []


def hold(page, url):
    """The requests, as they come. Each waits to be let through or cut off."""
    held = []
    page.route(url, lambda route: held.append(route))
    return held


def next_held(page, held):
    while not held:
        page.wait_for_timeout(20)
    return held.pop(0)


def figure(page, label):
    return page.locator(".figure", has=page.locator(".label", has_text=label))


def expect_round(page, number):
    expect(page.locator("#summary .label").last).to_have_text(f"Round {number}")


def expect_station(page, name):
    expect(page.locator("#stations [aria-current] strong")).to_have_text(name)


def alarms(page, state):
    return page.locator(f".group.{state} li")


def send_note(page, button, comment, operator="day shift"):
    page.get_by_role("button", name=button, exact=True).click()
    page.fill("#note-operator", operator)
    page.fill("#note-comment", comment)
    page.click("#note-send")


def painted(page, colour):
    """The mean place of the elevation's marks of this colour, as shares of its size. None without any."""
    return page.evaluate(
        """(name) => {
          const canvas = document.getElementById("marks");
          const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
          const hex = getComputedStyle(canvas).getPropertyValue(`--${name}`).trim();
          const wanted = [1, 3, 5].map((at) => parseInt(hex.slice(at, at + 2), 16));
          let [x, y, found] = [0, 0, 0];
          for (let at = 0; at < data.length / 4; at++) {
            if (wanted.some((level, part) => data[4 * at + part] !== level)) continue;
            [x, y, found] = [x + (at % canvas.width), y + Math.floor(at / canvas.width), found + 1];
          }
          return found ? { x: x / found / canvas.width, y: y / found / canvas.height } : null;
        }""",
        colour,
    )


def send_plan(cluster, visit, fields):
    cluster.save()
    page = visit(f"{cluster.urls[0]}/#tab=works")
    page.get_by_role("button", name="Plan works").click()
    for name, typed in fields.items():
        page.fill(f"#works-{name}", typed)
    page.fill("#note-operator", "crew")
    page.click("#note-send")
    return page
