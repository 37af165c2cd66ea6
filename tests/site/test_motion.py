"""A gauge that was lively and stands still is stuck, and one that was never lively is not."""

import numpy as np
import pytest

from oddspan.site.motion import Motion, Motions


def changes(steps, forget_at=None):
    """Each change of a gauge's motion, with its round."""
    motions, found, in_flash = Motions(), [], False
    for number, row in enumerate(np.atleast_2d(steps.T).T):
        if number == forget_at:
            motions.forget(0)
        if motions.take(row / 10, np.full(len(row), 0.1)).any():
            found.append((number, Motion(motions.of(0))))
        in_flash = motions.recall(0, in_flash)
    return found


def noisy(rounds):
    return np.random.default_rng(0).normal(5000, 5, rounds)


def test_a_gauge_is_stuck_after_thirty_readings_and_again_after_it_has_moved():
    steps = noisy(900)
    steps[300:500], steps[540:] = 4000, 4100
    steps[310:320], steps[400] = np.nan, 4001
    _, *found = changes(steps)
    assert [motion for _, motion in found] == [Motion.STUCK, Motion.MOVING, Motion.STUCK]
    assert [number for number, _ in found][::2] == [340, 570] and 509 <= found[1][0] <= 512


def test_a_reboot_does_not_make_a_stuck_gauge_pass_for_a_moving_one():
    steps = noisy(900)
    steps[300:] = 4000
    assert [motion for _, motion in changes(steps, forget_at=400)] == [Motion.MOVING, *[Motion.STUCK] * 2]


def test_no_sound_gauge_is_stuck_however_quiet_coarse_or_loaded():
    rng, rounds = np.random.default_rng(1), np.arange(2880)[:, None]
    sigma, swing = (10 ** rng.uniform(low, high, 2000) for low, high in ((-2, 1), (-1, 2.5)))
    steps = swing * np.sin(2 * np.pi * rounds / 2880) + sigma * rng.normal(size=(2880, 2000))
    steps += 200 * (rng.random(steps.shape) < 0.05)
    motions, everyone = Motions(), np.ones(2000, bool)
    for row in steps:
        motions.take(row, np.ones(2000))
        assert not any(stuck for _, stuck in motions.reports(everyone))


@pytest.mark.parametrize("forget_at", [None, 400], ids=["the start", "a reboot"])
def test_a_gauge_that_sticks_twenty_lively_readings_after_its_start_is_stuck(forget_at):
    steps, sticks = noisy(900), (forget_at or 0) + 20
    steps[sticks:] = 4000
    assert changes(steps, forget_at)[-1] == (sticks + 30, Motion.STUCK)


def test_a_gauge_that_sticks_just_before_a_reboot_is_stuck():
    steps = noisy(900)
    steps[390:] = 4000
    found = changes(steps, forget_at=400)
    assert found[-1][1] == Motion.STUCK


def test_a_quiet_gauge_that_stands_still_after_a_reboot_is_not_stuck():
    steps = 5000.0 + np.minimum(np.arange(900), 390) // 5
    assert Motion.STUCK not in [motion for _, motion in changes(steps, forget_at=400)]
