"""Re-sorted gateways, a host that is cut off across the first revision, and a restore to before one."""

from collections import Counter
from unittest.mock import patch

import numpy as np
import pytest

from harness.log.stations import BrokenPromise
from harness.soak.revisions import Plan
from harness.soak.simulation import simulate
from harness.soak.upsets import EVERYTHING, KINDS
from oddspan.sim.host.marks import Marks
from oddspan.site.history import History

SMALL = {"stormy_rounds": 24, "speed": 10, "round_seconds": 30, "sensors": 30, "hosts": 2, "revisions": 2}
CALM = SMALL | {"mesh_faults": 0, "process_faults": 0, "gateways": 1, "upsets": KINDS}
CALM |= {"revision_kinds": ["new_season"], "wrong_survey": 0, "capacity_mah": None}
WRONG = "miscounted|wrong|outside|without a reading"


def test_upsets_among_other_faults_break_no_promise():
    faults = sum((simulate(seed, **SMALL | EVERYTHING).faults for seed in range(8)), Counter())
    assert min(faults[kind] for kind in (*KINDS, "sort_gateways")) >= 3


def test_a_cut_off_host_that_holds_a_lost_revision_is_never_judged_by_it():
    assert sum(simulate(seed, **CALM).faults["restore"] for seed in range(6)) >= 4


@pytest.mark.parametrize(
    "bug",
    [
        patch.object(Marks, "admit", lambda *_: []),
        patch.object(History, "has", lambda history, revision, digest: revision < len(history.digests)),
    ],
    ids=["hosts hear any neighbour", "revisions go by number"],
)
def test_the_upsets_find_a_planted_bug(bug):
    """A lost revision's number in a refusal is this bug too, but a verdict must show it."""
    with bug, pytest.raises(BrokenPromise, match=WRONG + "|not complete"):
        for seed in range(40):
            try:
                simulate(seed, **CALM)
            except BrokenPromise as broken:
                if "came early" not in str(broken):
                    raise


def test_a_cut_off_host_is_not_heard_while_it_reads_by_other_settings():
    """The revision makes a marker of what one sensor on each host reads."""
    write, steps = Plan.write, Plan.steps

    def marking(plan, folder, settings):
        write(plan, folder, settings.replace("missing = []", "missing = [7]"))

    def blanked(plan, values):
        return steps(plan, values + [float("nan") if plan.kinds and each == 7 else 0 for each in values])

    def sevens(scenario):
        return np.tile(np.arange(scenario.sensors) % 2 * 7.0, (scenario.rounds, 1))

    fixed = CALM | {"upsets": ["cut_off_host"], "revisions": 1, "revision_kinds": ["new_query"]}
    with patch.multiple(Plan, write=marking, steps=blanked), patch("harness.soak.scenario._readings", sevens):
        assert sum(simulate(seed, **fixed).faults["cut_off_host"] for seed in range(4)) == 4
        with patch.object(Marks, "admit", lambda *_: []), pytest.raises(BrokenPromise, match=WRONG):
            for seed in range(4):
                simulate(seed, **fixed)


def test_every_sensor_is_back_after_a_resurvey_among_faults():
    assert simulate(710138, revisions=3, **EVERYTHING).statuses["complete"]


def test_a_refusal_never_names_a_revision_that_was_not_yet_due():
    assert simulate(710318, revisions=3, **EVERYTHING).statuses["complete"]


def test_every_sensor_is_back_though_a_parent_has_a_wrong_slot_for_its_letters():
    assert simulate(710069, revisions=3, process_faults=0, **EVERYTHING).statuses["complete"]


def test_a_cut_off_host_is_not_heard_while_its_sensors_have_other_ranges():
    """The revision moves sensors between channels, and the letters reach them by radio."""

    def two_ranges(scenario):
        query = {"k": 3, "threshold": 40, "top": 5}
        scenario.channels = {"low": query | {"range": [-(10**9), 0]}, "high": query | {"range": [1, 10**9]}}

    fixed = CALM | {"upsets": ["cut_off_host"], "revisions": 1, "revision_kinds": ["other_channels"]}
    with patch("harness.soak.shapes.draw_ranges", two_ranges):
        assert sum(simulate(seed, ranges=True, **fixed).faults["cut_off_host"] for seed in range(4)) == 4
