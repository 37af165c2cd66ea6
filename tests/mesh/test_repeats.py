"""A long summary crosses a link once in a round, whatever else the round needs."""

import numpy as np
import pytest

from oddspan.mesh import frames
from oddspan.mesh.link import Link, LinkLayer
from oddspan.mesh.settings import Route
from tests.mesh.scenes import event, played, router_of, unreached
from tests.sites import random_site

SENSORS, ROUNDS = 700, 7
HURRIED_SECONDS = 12
"""Leaves room for one pass after the standing one, so that pass carries every query of the round."""


def even_site(folder, round_seconds):
    """Nearly every reading is close to being an outlier, so each round is a long survey and then a pull."""
    rng = np.random.default_rng(0)
    readings = np.rint(rng.uniform(0, 5 * SENSORS, SENSORS) + rng.normal(0, 20, (ROUNDS, SENSORS)))
    channels = {"strain": {"k": 10, "threshold": 60, "top": 20}}
    options = {"readings": readings, "channels": channels, "round_seconds": round_seconds}
    return random_site(folder, "strip", SENSORS, degree=14, seed=1, **options)


@pytest.fixture(scope="module")
def roomy(tmp_path_factory):
    return even_site(tmp_path_factory.mktemp("roomy"), 30)


@pytest.fixture(scope="module")
def hurried(tmp_path_factory):
    return even_site(tmp_path_factory.mktemp("hurried"), HURRIED_SECONDS)


def summary_bytes(site, *events):
    """Of the last four rounds, in which a plan stands."""
    result = played(site, *events, purpose=frames.purpose)
    assert [decision.status for decision in result.decisions[-4:]] == ["complete"] * 4
    return np.array([air.purposes["summaries"] for air in result.meters.airtime[-4:]])


def test_a_rounds_last_pass_does_not_fetch_the_earlier_answers_again(roomy, hurried):
    assert summary_bytes(hurried).sum() < 1.1 * summary_bytes(roomy).sum()


def test_mending_one_sensor_fetches_the_survey_again_only_along_its_path(roomy):
    router = router_of(roomy)
    twig = min(twig for limb in router.route(SENSORS).limbs for twig, _ in router.route(limb).twigs)
    broken = event(roomy, ROUNDS - 1, 0, "link_loss", twig, router.parent[twig], 1.0)
    assert summary_bytes(roomy, broken)[-1] < 1.3 * summary_bytes(roomy)[-1]


@pytest.mark.parametrize("second", [4.5, 5.5, 6.5])
def test_a_limb_that_dies_after_the_survey_is_taken_out_of_the_answers_that_were_held(roomy, second):
    router = router_of(roomy)
    last = max(node for node in router.parent if router.route(node).trunk and not router.route(node).limbs)
    decision = played(roomy, event(roomy, ROUNDS - 1, second, "sensor_off", last)).decisions[-1]
    assert decision.status == "partial"
    assert last in unreached(decision)


def test_a_parent_still_expects_a_long_standing_reply_after_a_short_pull():
    child, parent = 1, LinkLayer(0, Route(-1, True, 0, 0), patience=14)
    parent.end = 3000
    parts = frames.split(frames.REPLY, frames.STANDING_PASS, bytes(300))
    (pull,) = frames.split(frames.REPLY, frames.STANDING_PASS + 1, bytes(30))
    for number, reply in enumerate([parts, [pull]], frames.STANDING_PASS):
        link = Link(child, 100, 14)
        for part in reply:
            parent.take(link, number, part)
        assert parent.settle(link, lambda child, body: True)
    _, _, cells = next(parent.hear_burst(Link(child, 100, 14), frames.STANDING_PASS, 100, 8, 24))
    assert len(cells) == len(parts) == 3
