"""A battery's due date errs on the early side, and says what it rests on."""

from datetime import datetime

import numpy as np
import pytest

from harness.charts import charted, show
from harness.scenes import played
from harness.sites import random_site
from harness.web.fake import START, served
from oddspan import Remote
from oddspan.alarms.judge import ChargeReport
from oddspan.diagnostics.batteries import drain_of
from oddspan.protocol.battery import LOW_PARTS, code_of, parts_of, report_step_uc, spent_of
from oddspan.sim.meter import Meters

CAPACITY_UC, DAY = 7.2e9, 2880


def reports(drain_uc, rounds, charge=None, spent_uc=0):
    """The last one of a sensor that spends evenly in those rounds."""
    for number in rounds[:: int(report_step_uc(CAPACITY_UC) / drain_uc)]:
        parts = parts_of(spent_of(code_of(int(spent_uc + (number - rounds.start) * drain_uc))), CAPACITY_UC)
        charge = charge.then(number, parts) if charge else ChargeReport(0, number, parts)
    return charge


@pytest.mark.parametrize(("days", "most"), [(7, 2), (30, 1.2), (365, 1.02)])
@pytest.mark.parametrize("true_uc", [350, 1500])
def test_the_reported_drain_is_never_too_low_and_comes_close(true_uc, days, most):
    drain_uc, basis = drain_of(reports(true_uc, range(days * DAY)), 0, days * DAY, 245, CAPACITY_UC)
    assert basis == "reported"
    assert true_uc <= drain_uc <= most * true_uc


def test_a_new_battery_is_not_credited_with_the_years_of_the_old_one():
    charge = reports(900, range(900 * DAY, 930 * DAY), reports(900, range(900 * DAY)))
    assert 900 <= drain_of(charge, 0, 930 * DAY, 245, CAPACITY_UC)[0] <= 1000


def test_a_battery_that_came_half_empty_is_not_taken_to_have_spent_that_since():
    charge = reports(900, range(90 * DAY), spent_uc=CAPACITY_UC / 2)
    assert 900 <= drain_of(charge, 0, 90 * DAY, 245, CAPACITY_UC)[0] <= 1000


def test_a_sensor_that_has_lately_worked_harder_is_reckoned_to_go_on_so():
    assert drain_of(reports(350, range(365 * DAY)), 0, 365 * DAY, 1200, CAPACITY_UC) == (1200, "reckoned")


def due_and_low(tmp_path, rounds, seed=0):
    """By sensor: the round for which it is due in round 200, and that in which it reports to be low."""
    site = random_site(tmp_path / "site", "strip", 40, rounds=700, capacity_mah=0.06, seed=seed)
    with served(site, tmp_path) as cluster:
        show(cluster, *charted(site, rounds=200))
        found = Remote(cluster.urls[0]).batteries().batteries
    due = {each.sensor: (datetime.fromisoformat(each.due) - START).total_seconds() / 30 for each in found}
    decisions = played(site, rounds=rounds).decisions[::-1]
    low = {
        site.names[sensor]: each.round
        for each in decisions
        for sensor, parts in each.charges
        if parts >= LOW_PARTS
    }
    return due, low


def test_no_battery_of_a_played_mesh_turns_low_before_its_due_date(tmp_path):
    due, low = due_and_low(tmp_path, 700)
    assert len(low) > 20
    assert all(number / 2 < due[sensor] <= number for sensor, number in low.items())
    assert list(due.values()) == sorted(due.values())


def test_due_dates_hold_while_no_neighbour_is_left_to_run_out(tmp_path, monkeypatch):
    """If they are left, two sensors of this mesh spend eight times as much, and turn low early."""
    monkeypatch.setattr(Meters, "empty", lambda meters: np.zeros(len(meters.radio), bool))
    due, low = due_and_low(tmp_path, 350, seed=3)
    assert len(low) > 5
    assert all(due[sensor] <= number for sensor, number in low.items())
