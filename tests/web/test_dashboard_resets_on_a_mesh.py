"""Resets on a real cluster, whose mesh is too large for its rounds to save every value."""

import numpy as np
from playwright.sync_api import expect

from harness.processes import oddspan, until
from harness.sites import edit_site, random_site
from harness.web.helpers import http

SENSORS, ROUNDS = 800, 2000
FURTHER, MENDED, MOVED = 100, 300, 500
APART = range(20, 59)


def readings():
    """Hangers read 600 and the deck 150. Forty sound sensors lie 12 from each other, which is over d = 8."""
    values = np.where(np.arange(SENSORS) % 2, 150, 600) + np.random.default_rng(1).integers(
        -1, 2, (ROUNDS, SENSORS)
    )
    values[:, [*APART, MOVED]] = 1000 + 12 * np.arange(len(APART) + 1)
    values[20:, MOVED] += 25
    # Within the hour in which those forty have spent their share of the budget for histories.
    values[30:, FURTHER], values[45:, FURTHER] = 510, 152
    values[30:45, MENDED] = 700
    return values


def test_the_dialog_and_the_command_end_only_the_alarms_whose_values_are_back(processes, tmp_path, visit):
    channels = {"strain": {"k": 1, "threshold": 8}}
    site = random_site(tmp_path / "site", sensors=SENSORS, readings=readings(), channels=channels, loss=0)
    url = processes.up(site, tmp_path / "data", "--speed", 100)[1]["a"]["url"]

    def backs():
        answer = http.get(f"{url}/api/alarms?resettable=true")
        return {a["place"]["number"]: a["back"] for a in answer.json()["alarms"]} if answer.is_success else {}

    until(lambda: backs() == {FURTHER: "not back", MENDED: "back"}, 300)
    raised = edit_site(site.folder, tmp_path / "raised", toml={"threshold = 8": "threshold = 60"})
    assert oddspan("revise", raised, "--to", url, "--yes").returncode == 0
    damaged = dict.fromkeys((FURTHER, MOVED), "not back")
    until(lambda: backs() == dict.fromkeys(APART, "unknown") | {MENDED: "back"} | damaged, 300)

    assert oddspan("reset", url, f"S{MENDED}", "--yes").returncode == 0
    page = visit(url)
    page.get_by_role("button", name="Review and reset").click()
    page.fill("#note-operator", "day shift")
    expect(page.locator("#note-review .not-back")).to_have_count(41)
    page.get_by_role("button", name="Choose the 39 unknown").click()
    page.click("#note-send")
    until(lambda: backs() == damaged)
    assert oddspan("reset", url, "--all", "--unknown", "--yes").returncode == 2
    assert backs() == damaged
