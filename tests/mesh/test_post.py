"""Revisions on the air: stamps, letters, and what the mesh does with each kind of change."""

from itertools import product
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from harness.known import cases, known_issue, symptom
from harness.log.stations import BrokenPromise
from harness.mesh.revisions import AT_THE_STATIONS, BY_LETTER, revised, touched
from harness.patches import watched
from harness.scenes import event, power, unreached
from harness.sites import edit_site, random_mesh, random_readings, write_site
from oddspan.mesh.collect import cargo, values
from oddspan.mesh.collect.reports import Label, Report
from oddspan.mesh.config.letters import Calibration, Letter
from oddspan.mesh.gateway.absences import AbsenceTracker
from oddspan.mesh.gateway.config_delivery import ConfigDelivery
from oddspan.mesh.gateway.contributions import Contributions
from oddspan.sim.local import play
from oddspan.sim.share import Share, Staging
from oddspan.site.history import History
from oddspan.site.load import load_site

PROMISED_ROUNDS = 10


@pytest.mark.parametrize(
    ("kind", "seed"),
    cases(
        product([*AT_THE_STATIONS, *BY_LETTER, "add_sensors", "add_gateway"], [1, 2]),
        known_issue("a graft that arrives in part leaves a cluster to no gateway"),
        ("add_gateway", 2),
    ),
)
def test_a_revision_takes_effect_in_time_and_costs_no_sensor_that_it_does_not_touch(tmp_path, kind, seed):
    scenario, _, decisions = revised(tmp_path, kind, seed)
    assert unreached(decisions[0]) == touched(scenario)
    for each in decisions:
        assert each.status in ("complete", "partial") if each.covered else "its letter" in each.reason
    assert {each.status for each in decisions[PROMISED_ROUNDS:]} == {"complete"}
    with symptom():
        assert all(unreached(each) <= touched(scenario) for each in decisions)


@pytest.mark.parametrize(
    "kind", ["retire_sensors", "replace_sensor", "move_sensor", "new_survey", "retire_gateway"]
)
def test_the_mesh_is_whole_again_soon_after_links_are_taken_away(tmp_path, kind):
    _, _, decisions = revised(tmp_path, kind, fixed={"gateways": 2, "shape": "disc"})
    assert "refused" not in {each.status for each in decisions}
    assert {each.status for each in decisions[PROMISED_ROUNDS:]} == {"complete"}


def test_the_checks_would_see_an_outdated_reading_that_was_judged(tmp_path):
    with patch.object(Contributions, "outdate", lambda *_: None), pytest.raises(BrokenPromise):
        revised(tmp_path, "new_zeros")


def test_a_sensor_that_was_away_gets_its_letter_from_a_gateway_that_has_rebooted(tmp_path):
    def events(site, scenario):
        first, away = scenario.script.plans[1].round, sorted(touched(scenario))[:1]
        gone = power(site, away, first, 0, "off") + power(site, away, first + 3, 0, "on")
        return (
            gone
            + power(site, [site.sensors], first + 2, 28, "off")
            + power(site, [site.sensors], first + 3, 0, "on")
        )

    scenario, _, decisions = revised(tmp_path, "new_zeros", events=events)
    assert min(touched(scenario)) in unreached(decisions[3]) and decisions[-1].status == "complete"


def letters():
    """Yields the round in which each is sent."""
    return watched(ConfigDelivery, "letter", lambda post, sensor, number: number)


def test_a_reboot_keeps_the_letter(tmp_path):
    def events(site, scenario):
        number, sensor = scenario.script.plans[1].round + 4, min(touched(scenario))
        return [event(site, number, 25, "sensor_off", sensor), event(site, number, 26, "sensor_on", sensor)]

    with letters() as posted:
        _, _, decisions = revised(tmp_path, "new_zeros", events=events)
    assert decisions[0].round + 3 >= posted[0] and posted[-1] < decisions[4].round
    assert decisions[-1].status == "complete"


@pytest.mark.parametrize("kind", AT_THE_STATIONS)
def test_a_change_at_the_stations_sends_no_letter(tmp_path, kind):
    with letters() as posted:
        revised(tmp_path, kind)
    assert not posted


@pytest.mark.parametrize("kind", ["add_sensors", "move_sensor", "add_gateway"])
def test_the_number_of_hosts_changes_nothing(tmp_path, kind):
    one, three = (revised(tmp_path / str(hosts), kind, hosts=hosts, cut_across=True)[1] for hosts in (1, 3))
    assert one.decisions == three.decisions and one.radio == three.radio
    assert np.array_equal(one.meters.total_uc, three.meters.total_uc)


def test_a_new_gateway_gets_its_sensors_with_the_next_schedule(tmp_path):
    chain = [(sensor, other) for sensor in range(60) for other in range(sensor + 1, min(sensor + 7, 60))]
    write_site(tmp_path, random_readings(60, 80), [*chain, *((60, sensor) for sensor in range(6))])

    def far_end(rows):
        names = {row[column] for row in rows[len(chain) - 6 : len(chain)] for column in "ab"}
        return rows + [rows[-1] | {"a": "new", "b": name} for name in sorted(names)]

    edit_site(
        tmp_path,
        tmp_path / "revisions/2",
        gateways=lambda rows: [*rows, rows[0] | {"gateway": "new"}],
        links=far_end,
    )
    heard, close = {}, AbsenceTracker.close_round

    def note(absence, number, sensors, *rest):
        heard[absence.own] = len(sensors)
        close(absence, number, sensors, *rest)

    with patch.object(AbsenceTracker, "close_round", note):
        assert play(load_site(tmp_path)).decisions[-1].status == "complete"
    assert min(heard.values()) >= 15


def test_a_mesh_that_becomes_much_deeper_is_installed_afresh(tmp_path):
    chain = [(sensor, other) for sensor in range(40) for other in range(sensor + 1, min(sensor + 3, 40))]
    site = write_site(
        tmp_path, random_readings(40, 80), [*chain, *((40, sensor) for sensor in range(0, 40, 4))]
    )
    edit_site(tmp_path, tmp_path / "revisions/2", links=lambda rows: rows[: len(chain) + 1])
    result = play(load_site(site.folder))
    assert "every node is installed afresh" in result.history.revisions[1].changes[-1]
    assert {each.status for each in result.decisions[2 + PROMISED_ROUNDS :]} == {"complete"}


def test_flash_is_laid_out_for_the_timing_of_its_own_revision(tmp_path):
    """A host that has run since revision 0 must write what one writes that has just started."""
    links = random_mesh("strip", 300, degree=12)[1]
    write_site(tmp_path, random_readings(300, 4), [*links, *{(s, 300) for s in range(0, 300, 9)} - {*links}])
    edit_site(tmp_path, tmp_path / "revisions/2", links=lambda rows: rows[: len(links)])
    first, deeper = History.played(load_site(tmp_path)).sites
    assert deeper.timed is deeper
    running = Share(deeper, Staging("detector"), Share(first, Staging("detector")))
    assert running.installer.commission() == Share(deeper, Staging("detector")).installer.commission()


readings = st.none() | st.integers(-(2**31), 2**31 - 1)
stamps = st.tuples(st.integers(0, 5000), st.integers(0, 63), readings)


@given(st.integers(1, 4), st.dictionaries(st.integers(0, 70_000), stamps, min_size=1))
def test_stamped_values_keep_their_versions_channels_and_readings(channels, sensors):
    kinds, named = values.Kinds(channels), {}
    sensors = {
        s: (version, lane if version else lane % channels, x) for s, (version, lane, x) in sensors.items()
    }
    for sensor, stamp in sensors.items():
        kind, value = kinds.stamped(*stamp)
        named[sensor * kinds.count + kind] = value
    assert values.decode(values.encode(named, 9), 9) == named
    assert kinds.readings(named) == [(s, lane, x) for s, (_, lane, x) in sensors.items() if x is not None]
    assert kinds.marks(named) == {v << values.SENSOR_BITS | s for s, (v, _, _) in sensors.items() if v}


@given(st.floats(allow_nan=False, allow_infinity=False), st.floats(1e-30, 1e30))
def test_a_letter_carries_any_zero_and_resolution_exactly(zero, resolution):
    letter = Letter(Calibration(3, 1, zero, resolution))
    assert Letter.decode(letter.encode()) == letter


def test_a_letter_is_hardly_longer_than_its_zero():
    assert len(Letter(Calibration(1, 0, 1 / 7, 0.1)).encode()) <= 8 + 5


@given(st.dictionaries(st.integers(0, 300), st.sampled_from([2, 2, 7])), st.frozensets(st.integers(301, 400)))
def test_a_report_keeps_its_contributors_versions(versions, withheld):
    marks = frozenset(version << values.SENSOR_BITS | sensor for sensor, version in versions.items())
    label = Label((0, 20), frozenset({2, 3}), frozenset(), frozenset(), marks, withheld)
    reports = [Report(label, (0, 30, 0), (b"sum",))]
    assert cargo.decode(cargo.encode(cargo.Cargo({}, {}, reports), 5, 2, 40), 5, 2, 40).reports == reports


def test_the_first_letter_leaves_in_the_revisions_round(tmp_path):
    with letters() as posted:
        _, _, decisions = revised(tmp_path, "new_zeros")
    assert posted[0] == decisions[0].round


def test_outdated_readings_beside_a_dead_sensor_cost_no_other_reading(tmp_path):
    def events(site, scenario):
        return power(site, [0], scenario.script.plans[1].round, 0, "off")

    scenario, _, decisions = revised(tmp_path, "new_zeros", events=events)
    assert all(unreached(each) <= touched(scenario) | {0} for each in decisions)
    assert all(each.status == "partial" and each.covered > 80 for each in decisions)
