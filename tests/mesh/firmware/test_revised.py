"""Revisions on the mesh. Every round is held against a centralized computation under its revision."""

from itertools import product
from unittest.mock import patch

import pytest

from harness.chance import rated, usually
from harness.log.stations import BrokenPromise
from harness.mesh.revisions import AT_THE_STATIONS, BY_LETTER, CALM, grid, moved, touched, twinned
from harness.patches import watched
from harness.scenes import power, unreached
from harness.sites import edit_site, random_site, site_with_hubs
from harness.soak.checks import check_round
from harness.soak.scenario import Scenario
from oddspan.mesh.gateway.collector import Collector
from oddspan.mesh.gateway.contributions import Contributions
from oddspan.sim.local import play
from oddspan.site.load import load_site

DEEP = CALM | {"sensors": 300, "degree": 12, "loss": 0.05}
"""Enough for a trunk."""


def revised(folder, kind, seed=1, rounds=14, events=lambda site, first: [], radio_seed=0, **fixed):
    """The sensors that a revision of this kind touches, and so many rounds from it on."""
    scenario = Scenario(seed, **DEEP | fixed, revision_kinds=[kind])
    site, first = scenario.write(folder), scenario.script.plans[1].round
    assert scenario.script.plans[1].kinds
    decisions = play(site, seed=radio_seed, rounds=first + rounds, events=events(site, first)).decisions
    for decision in decisions:
        check_round(scenario, decision)
        assert decision.revision == (decision.round >= first)
    return touched(scenario), decisions[first:]


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("kind", [*AT_THE_STATIONS, *BY_LETTER, "add_sensors"])
def test_a_revision_takes_effect_within_25_rounds_and_costs_no_sensor_that_it_does_not_touch(
    tmp_path, kind, seed
):
    changed, decisions = revised(tmp_path, kind, seed, rounds=40)
    assert unreached(decisions[0]) == changed
    assert all(unreached(each) <= changed for each in decisions)
    for each in decisions:
        assert each.status in ("complete", "partial") if each.covered else "its letter" in each.reason
    assert {each.status for each in decisions[25:]} == {"complete"}


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("kind", ["retire_sensors", "replace_sensor", "move_sensor", "new_survey"])
def test_the_mesh_is_whole_again_after_its_links_have_changed(tmp_path, kind, seed):
    _, decisions = revised(tmp_path, kind, seed, rounds=60)
    assert {each.status for each in decisions[50:]} == {"complete"}


@rated(("layout", "seed"), product([1, 2], range(3)), misses=1)
def test_the_mesh_is_whole_again_after_a_gateway_has_been_added(tmp_path, layout, seed):
    _, decisions = revised(tmp_path, "add_gateway", layout, rounds=60, radio_seed=seed)
    whole = [each.status == "complete" for each in decisions[50:]]
    assert any(whole)
    with usually():
        assert sum(whole) == len(whole)


@pytest.mark.parametrize("sensors", [6, 12, 30])
def test_a_new_sensor_can_replace_the_only_relay_of_those_behind_it(tmp_path, sensors):
    def without(name):
        return lambda rows: [row for row in rows if row["sensor"] != name]

    grid(tmp_path, [*((20 * (each + 1), 0, 0) for each in range(sensors)), (40, 1, 0)], 60, (0, 0, 0))
    edit_site(tmp_path, tmp_path / "revisions/10", sensors=without("S1"))
    edit_site(tmp_path, tmp_path, sensors=without(f"S{sensors}"))
    decisions = play(load_site(tmp_path)).decisions
    assert {(each.status, each.covered) for each in decisions[50:]} == {("complete", sensors)}


@pytest.mark.parametrize("retired", [17, 22])
def test_a_power_cut_after_two_handovers_stops_no_gateway(tmp_path, retired):
    """Clusters of two gateways' schedules then list the same sensors."""
    places = [(20 * each, 0, 0) for each in range(1, 13)]
    grid(tmp_path, places, 80, (0, 0, 0), (260, 0, 0), (89, 11, 0))
    edit_site(tmp_path, tmp_path / "revisions/4")
    edit_site(tmp_path, tmp_path / f"revisions/{retired}", gateways=lambda rows: rows[1:2])
    site = load_site(edit_site(tmp_path, tmp_path, gateways=lambda rows: rows[:2]))
    events = power(site, range(12), retired + 2, 0, "off") + power(site, range(12), 36, 0, "on")
    assert play(site, events=events).decisions[-1].status == "complete"


def test_a_sensor_that_is_moved_on_poor_links_is_back_within_an_hour(tmp_path):
    def thinned(rows):
        places = {5: {"x": 124, "y": 1}, 12: {"x": 105, "y": 14}}
        return [rows[each] | places.get(each, {}) for each in (0, 2, 4, 5, 6, 8, 10, 11, 12, 13)]

    pairs = [(20 * (each // 2 + 1), each % 2, 0) for each in range(14)]
    grid(tmp_path, pairs, 33 + 120, (0, 0, 0), (42, 16, 0), (48, 1, 0))
    poor = {"range_m = 25\nloss = 0.02": "range_m = 30\nloss = 0.3\nburst_slots = 100"}
    edit_site(tmp_path, tmp_path, toml=poor)
    edit_site(tmp_path, tmp_path / "revisions/3", gateways=lambda rows: rows[::2])
    edit_site(tmp_path, tmp_path / "revisions/15", gateways=lambda rows: rows[1:])
    edit_site(tmp_path / "revisions/15", tmp_path / "revisions/33", sensors=thinned)
    site = load_site(edit_site(tmp_path, tmp_path, gateways=lambda rows: rows[:1]))
    events = power(site, [14], 2, 22.22, "off") + power(site, [5], 6, 2.36, "off")
    events += power(site, [5], 14, 0, "on")
    decisions = play(site, seed=5048, events=events).decisions
    assert any(5 not in unreached(each) for each in decisions[33:])


def test_the_sensors_of_a_retired_gateway_are_all_taken_in_within_50_rounds(tmp_path):
    _, decisions = revised(tmp_path, "retire_gateway", rounds=51, gateways=2, shape="disc")
    assert decisions[-1].status == "complete"


def test_a_mesh_that_is_installed_afresh_at_28_hops_is_whole_within_50_rounds(tmp_path):
    _, decisions = revised(tmp_path, "retire_gateway", rounds=51, gateways=2)
    assert decisions[-1].status == "complete"


def test_a_gateway_that_is_moved_to_the_other_end_of_the_deck_is_joined_within_40_rounds(tmp_path):
    site = random_site(tmp_path, "strip", 60, rounds=48, degree=12)
    edit_site(tmp_path, tmp_path / "revisions/8", links=moved)
    assert play(load_site(site.folder)).decisions[-1].status == "complete"


def test_a_mesh_with_hubs_is_whole_within_60_rounds_of_its_gateways_move_by_half_its_length(tmp_path):
    def without(gateway):
        def kept(rows):
            return [row for row in rows if gateway not in row.values()]

        return {"gateways": kept, "links": kept}

    site_with_hubs(tmp_path, 600, 68, gateways=2)
    edit_site(tmp_path, tmp_path / "revisions/8", **without("G0"))
    edit_site(tmp_path, tmp_path, **without("G1"))
    played = play(load_site(tmp_path))
    assert played.history.site.installed == {601}
    assert played.decisions[-1].status == "complete"


def test_a_gateway_that_stands_by_takes_over_from_a_dead_one(tmp_path):
    site = random_site(tmp_path, "strip", 60, rounds=40, degree=12)
    edit_site(tmp_path, tmp_path, gateways=twinned, links=twinned)
    site = load_site(site.folder)
    assert play(site, events=power(site, [60], 8, 0, "off")).decisions[-1].status == "complete"


@pytest.mark.parametrize("sensors", [500, 700])
def test_outdated_readings_cost_a_further_pass_only_in_the_first_round(tmp_path, sensors):
    """In a deep mesh such a pass leaves no time for the letters that would end it."""
    for seed in range(8):  # On some, the letters are too quick to show much.
        with watched(
            Collector, "ask", lambda collector, *_: bool(collector.files.outdated & collector.present)
        ) as asks:
            _, decisions = revised(
                tmp_path / str(seed), "new_resolution", 2, radio_seed=seed, sensors=sensors
            )
        assert sum(asks) == 1
        if (waiting := sum(each.status == "partial" for each in decisions)) > 5:
            break
    assert waiting > 5


def test_the_checks_would_see_an_outdated_reading_that_was_judged(tmp_path):
    with patch.object(Contributions, "outdate", lambda *_: None), pytest.raises(BrokenPromise):
        revised(tmp_path, "new_zeros")


@pytest.mark.parametrize("kind", ["add_channel", "add_sensors"])
def test_a_gateway_that_was_away_follows_the_revision(tmp_path, kind):
    def away(site, first):
        return power(site, [300], first - 1, 29, "off") + power(site, [300], first + 1, 0, "on")

    _, decisions = revised(tmp_path, kind, rounds=20, events=away)
    assert {each.status for each in decisions[15:]} == {"complete"}
