"""When a paced host goes on and when it waits, on a made-up clock; and what it keeps across a restart."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from harness.rigs import ROUND_SLOTS, Script, run, world_of
from oddspan.protocol.radio import LISTEN, WAIT
from oddspan.sim.border import Border, Crossing
from oddspan.sim.host.checkpoint import Checkpoint, Checkpoints
from oddspan.sim.host.pace import LEAST_PATIENCE_S, Pace
from oddspan.sim.medium import Medium

SLOTS_PER_S = 1000


class Rig:
    """One gateway, whose only radio neighbour is node 1 on host 1."""

    def __init__(self, *steps, round_slots=ROUND_SLOTS):
        self.script = Script(*steps)
        world = replace(world_of([self.script], [(0, 1, 0)], gateways=1, rounds=500), nodes=[0])
        world = replace(world, round_slots=round_slots)
        self.medium = Medium(world, Border({1: 1}, lambda host, crossing: None))
        self.neighbour = self.medium.border.neighbours[1]
        self.pace, self.now_s = Pace(self.medium, SLOTS_PER_S, 0), 0

    def pass_time(self, seconds, grant=0):
        for _ in range(round(seconds / 0.01)):
            self.now_s += 0.01
            self.pace.update(self.now_s, grant)
            self.medium.advance(self.pace.target)
        return self.medium.now

    def hear(self, slot, *frames):
        in_step = [(*frame, 0.0) for frame in frames]
        self.medium.border.receive(1, Crossing(2 * slot, frames=in_step), self.medium.now)
        self.pace.hear_neighbour(self.neighbour)


def listen(slot):
    return LISTEN, slot, (0,)


def frame(slot):
    return slot, 0, 1, 0, b"x", False


def test_a_host_that_is_told_to_wait_for_the_others_stands_and_makes_up_no_time_afterwards():
    rig = Rig()
    held = rig.pass_time(1)
    rig.pace.ahead = True
    assert rig.pass_time(20) == held
    rig.pace.ahead = False
    assert rig.pass_time(1) == pytest.approx(held + SLOTS_PER_S, abs=1)


def test_an_idle_host_keeps_to_the_wall_clock():
    assert Rig().pass_time(2) == pytest.approx(2000, abs=1)


def test_a_neighbour_that_lags_the_wall_clock_by_many_rounds_is_still_awaited_and_heard():
    rig = Rig(listen(10))
    assert rig.pass_time(LEAST_PATIENCE_S - 1) == 10
    rig.hear(11, frame(10))
    rig.pass_time(0.01)
    assert rig.script.results == [(10, 1, 0, b"x")]


def test_above_real_time_a_slow_neighbour_that_keeps_going_gets_the_patience_of_real_time():
    rig = Rig(*map(listen, range(10, 40)), round_slots=3000)
    silent = []
    for slot in range(11, 25):
        rig.pass_time(0.95)
        silent.append(rig.neighbour.silent)
        rig.hear(slot)
    assert silent[:13] == [False] * 12 + [True]


def test_a_neighbour_whose_clock_is_a_little_behind_is_never_given_up():
    rig = Rig(*map(listen, range(10, 30_000, 10)), round_slots=3000)
    for _ in range(2000):
        rig.pass_time(0.01)
        rig.hear(rig.pace.target - 20)
        assert rig.medium.awaited or rig.now_s < 0.02
        assert not rig.neighbour.silent


def test_a_stuck_neighbour_becomes_silence_and_its_stale_frames_are_never_heard():
    rig = Rig(listen(10), listen(150), listen(90_000))
    assert rig.pass_time(LEAST_PATIENCE_S + 1) > 1000
    rig.pace.turn_round()
    rig.hear(200, frame(10), frame(150))
    assert (rig.neighbour.silent, rig.medium.border.frames, rig.script.results) == (True, {}, [None, None])
    rig.hear(rig.medium.now - 5)
    assert not rig.neighbour.silent


def test_a_paused_host_blames_nobody_and_makes_up_one_round_unless_others_went_on():
    rig = Rig(listen(10))
    rig.pass_time(0.1)
    rig.now_s += 3600
    rig.pass_time(0.01)
    assert (rig.neighbour.silent, rig.pace.target) == (False, 10 + ROUND_SLOTS)
    rig.hear(10**6)
    rig.pace.hear(9000)
    assert rig.pass_time(0.5) >= 9000


def test_a_lag_of_many_rounds_but_few_seconds_is_no_cause_for_a_reboot():
    pace = Pace(Rig().medium, 100 * ROUND_SLOTS, 0)
    assert [pace.left_behind(rounds * ROUND_SLOTS) for rounds in (400, 600)] == [False, True]


def test_a_long_round_goes_in_strides_but_a_call_is_met_in_its_slot():
    rig = Rig((WAIT, 0, 90_000), round_slots=3000)
    rig.pace.update(0.0475, grant=None)
    assert [rig.pace.limit(call) for call in (0, 33, 45, 48)] == [40, 40, 45, 40]


def test_a_wait_for_a_slow_station_passes_at_real_time_but_not_for_ever():
    rig = Rig((WAIT, 0, 90_000))
    rig.hear(10**6)
    assert rig.pass_time(0.5) == pytest.approx(50, abs=3)
    assert rig.pass_time(LEAST_PATIENCE_S + 1) > 1300


@pytest.mark.parametrize("grant", [None, 5000])
def test_a_wait_is_not_held_within_the_grant_or_without_a_station(grant):
    rig = Rig((WAIT, 0, 90_000))
    rig.hear(10**6)
    assert rig.pass_time(1, grant) == pytest.approx(1000, abs=1)


@pytest.fixture
def checkpoint():
    world = world_of([Script(listen(3)), Script()], [], rounds=2)
    medium = Medium(world)
    medium.advance(ROUND_SLOTS + 1)
    return Checkpoint.of(medium, digests=[b"site"])


def checkpoints_of(folder, digest=b"site"):
    return Checkpoints(
        folder, SimpleNamespace(digests=[digest], sites=[SimpleNamespace(fingerprint="")]), "raw"
    )


def test_meters_and_flash_come_back_from_a_checkpoint(tmp_path, checkpoint):
    checkpoints_of(tmp_path).save(checkpoint)
    loaded, world = checkpoints_of(tmp_path).load(), world_of([Script(listen(3)), Script()], [])
    loaded.restore(world)
    assert (loaded.slot, loaded.flash) == (ROUND_SLOTS + 1, {0: b"1 results", 1: b"0 results"})
    part = run(world)
    assert (part.rounds, part.radio_uc.tolist()) == (2, [44, 0])


def test_a_checkpoint_that_is_missing_damaged_or_anothers_is_not_used(tmp_path, checkpoint):
    checkpoints, path = checkpoints_of(tmp_path), tmp_path / "checkpoint"
    assert checkpoints.load() is None
    checkpoints.save(checkpoint)
    assert checkpoints_of(tmp_path, b"other").load() is None
    whole = path.read_bytes()
    for at in range(len(whole)):
        for damaged in whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]:
            path.write_bytes(damaged)
            assert checkpoints.load() is None


def test_a_full_disk_is_reported_once_and_keeps_the_last_checkpoint(
    tmp_path, checkpoint, monkeypatch, caplog
):
    def full(path, content):
        raise OSError(28, "No space left on device")

    checkpoints = checkpoints_of(tmp_path)
    checkpoints.save(checkpoint)
    monkeypatch.setattr("oddspan.sim.host.checkpoint.write_whole", full)
    checkpoints.save(checkpoint)
    checkpoints.save(checkpoint)
    assert (caplog.text.count("No space left"), checkpoints.load()) == (1, checkpoint)
