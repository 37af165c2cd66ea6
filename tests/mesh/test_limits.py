"""What the firmware may cost, and what it must survive."""

import random
from contextlib import suppress

import numpy as np
import pytest

from harness.known import cases, known_issue, symptom
from harness.mesh.radio_cost import THREE_YEARS_UC
from harness.patches import booted
from harness.scenes import event, played, routes_of, unreached
from harness.sites import random_site
from oddspan.errors import DecodeError
from oddspan.mesh.config.layouts import homes_of
from oddspan.mesh.downlink import Heading
from oddspan.mesh.install import Kit
from oddspan.mesh.planner.wear import SHIFT_ROUNDS
from oddspan.mesh.timetable import CENSUS_ROUNDS, TRAIN_LANES, Timetable
from oddspan.mesh.updates import Invite, Update
from oddspan.protocol.radio import CHARGE, FRAME_BYTES, FREQUENCIES, LISTEN, SAMPLE, SEND
from oddspan.settings.schema import Bridge
from oddspan.sim.local import play
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site
from oddspan.site.survey import Extent


def test_every_round_less_its_probes_stays_under_a_fifth_of_raw_and_the_run_under_twelve_percent(tmp_path):
    """The run takes in the census, and the change of shift."""
    rounds, warmup = 36, 6
    write_generated(tmp_path / "site", Bridge(spans=1, rounds=rounds, seed=3))
    result = played(load_site(tmp_path / "site"))
    assert [decision.status for decision in result.decisions] == ["complete"] * rounds
    shares = np.array([row.air_bytes / row.raw_bytes for row in result.radio])
    probe_bytes = result.site.sensors * FRAME_BYTES * FREQUENCIES / CENSUS_ROUNDS
    shares[:CENSUS_ROUNDS] -= probe_bytes / result.radio[0].raw_bytes
    assert shares.max() < 0.2 and shares[warmup:].mean() < 0.12


def test_the_worst_off_sensor_lasts_six_years_over_two_shifts(tmp_path):
    write_generated(tmp_path / "site", Bridge(spans=1, sensors_per_span=600, rounds=2880, seed=3))
    site = load_site(tmp_path / "site")
    routes = routes_of(site)
    assert any(route.spine for route in routes.values())
    meters = played(site, rounds=2 * SHIFT_ROUNDS, warmup=0).meters
    assert (meters.total_uc / meters.rounds).max() < THREE_YEARS_UC / 2


def test_the_bridges_first_rounds_stay_under_a_tenth_of_raw(tmp_path):
    write_generated(tmp_path / "site", Bridge(spans=1, rounds=14, seed=3))
    radio = played(load_site(tmp_path / "site")).radio[6:]
    assert np.mean([row.air_bytes / row.raw_bytes for row in radio]) < 0.1


FIRST_CALLS = known_issue("the first plans need calls, which cost the trunk more than its summaries save")


@pytest.mark.parametrize(("sensors", "most"), cases([(200, 1.15), (600, 1.02)], FIRST_CALLS, (600, 1.02)))
def test_a_small_bridge_lasts_about_as_long_as_under_packed(tmp_path, sensors, most):
    """The readings of 200 sensors are no longer than their summary, and need no plans or calls."""
    write_generated(tmp_path / "site", Bridge(1, sensors, 20, 5))
    site = load_site(tmp_path / "site")
    ours, rival = (played(site, protocol=each, warmup=4).meters.total_uc for each in ("detector", "packed"))
    assert ours.max() < 1.15 * rival.max()
    with symptom():
        assert ours.max() < most * rival.max()


def reboot(site, node, slot, seconds=2):
    off, on = slot / 100, slot / 100 + seconds
    return event(site, 0, off, "sensor_off", node), event(site, 0, on, "sensor_on", node)


class Metered:
    """Notes what a sensor spends from a boot without the clock to its first reading."""

    def __init__(self, firmware, costs):
        self.firmware, self.costs, self.flash = firmware, costs, firmware.flash

    def run(self, slot):
        steps, result = self.firmware.run(slot), None
        before = (yield (CHARGE,)) if slot is None else None
        while True:
            step = steps.send(result)
            if step[0] == SAMPLE and before is not None:
                self.costs.append((yield (CHARGE,)) - before)
                before = None
            result = yield step


def scattered_reboots(folder, rounds):
    """Each is off for up to eight rounds. Beacons come only once a round has missed it."""
    site, rng = random_site(folder, "strip", 700, rounds=rounds, degree=14), np.random.default_rng(0)
    nodes = rng.choice(site.sensors, 60, replace=False).tolist()
    slots = rng.integers(2 * site.round_slots, 22 * site.round_slots, len(nodes)).tolist()
    reboots = [reboot(site, node, slot, rng.uniform(3, 240)) for node, slot in zip(nodes, slots, strict=True)]
    return site, nodes, reboots


def test_a_reboot_costs_under_10_000_uc_in_all(tmp_path):
    site, nodes, reboots = scattered_reboots(tmp_path, 34)
    meters = played(site, *(each for pair in reboots for each in pair), warmup=0).meters
    assert (meters.total_uc - play(site, warmup=0).meters.total_uc)[nodes].mean() < 10_000


def test_a_reboot_costs_under_10_000_uc_until_its_first_reading_and_every_sensor_returns(tmp_path):
    site, nodes, reboots = scattered_reboots(tmp_path, 38)
    costs = []
    with booted(lambda firmware: Metered(firmware, costs)):
        result = played(site, *(each for pair in reboots for each in pair))
    assert len(costs) == len(nodes)
    assert np.mean(costs) < 10_000
    assert not unreached(result.decisions[-1])


COLLISIONS = known_issue("among many reboots, invites collide or run out")


@COLLISIONS
def test_a_rebooted_sensor_is_usually_covered_in_its_first_whole_round(tmp_path):
    site, _, reboots = scattered_reboots(tmp_path, 38)

    def covered(seed):
        decisions = played(site, *(each for pair in reboots for each in pair), seed=seed).decisions
        return np.mean(
            [on.a not in unreached(decisions[on.slot // site.round_slots + 1]) for _, on in reboots]
        )

    shares = list(map(covered, range(6)))
    assert min(shares) > 0.6 and np.mean(shares) > 0.68
    with symptom():
        assert min(shares) > 0.75


@pytest.mark.parametrize("seconds", [20, 70])
def test_sensors_that_brown_out_again_and_again_do_not_drain_their_neighbours(tmp_path, seconds):
    site = random_site(tmp_path, "disc", 100, rounds=200, degree=12)
    weak = list(range(0, 100, 10))
    slots = range(site.round_slots, site.rounds * site.round_slots, seconds * 100)
    events = [each for node in weak for slot in slots for each in reboot(site, node, slot + 17 * node)]
    result = played(site, *events)
    others = np.delete(result.meters.total_uc / result.meters.rounds, weak)
    assert others.max() < THREE_YEARS_UC
    assert (
        sum(len(unreached(decision) - {*weak}) for decision in result.decisions) <= 0.005 * 90 * site.rounds
    )


class Garbled:
    """Firmware whose radio hands it a damaged or random payload now and then, as if checksums had failed."""

    def __init__(self, firmware, rng):
        self.firmware, self.rng, self.flash = firmware, rng, firmware.flash

    def run(self, slot):
        steps, result = self.firmware.run(slot), None
        while True:
            step = steps.send(result)
            result = yield step
            if step[0] == LISTEN and result is not None and self.rng.random() < 0.03:
                data = bytearray(result[3] or b"\0")
                data[self.rng.randrange(len(data))] ^= 1 << self.rng.randrange(8)
                noise = self.rng.randbytes(self.rng.randrange(111))
                result = *result[:3], self.rng.choice([bytes(data), bytes(data[:-1]), noise])
            assert step[0] != SEND or len(step[4]) <= 110


@pytest.mark.parametrize(("seed", "burst_slots"), [*enumerate([None] * 6 + [500] * 2)])
def test_damaged_frames_crash_no_node(tmp_path, monkeypatch, seed, burst_slots):
    """The integrity code keeps such frames from real firmware, so the verdicts are not checked here."""
    rng = random.Random(seed)
    for name in ("boot_sensor", "boot_gateway"):
        boot = getattr(Kit, name)
        monkeypatch.setattr(Kit, name, lambda *args, boot=boot: Garbled(boot(*args), rng))
    protocol, rounds = "classic" if seed % 2 else "detector", 32
    site = random_site(tmp_path, "strip", 200, rounds=rounds, degree=12, seed=seed, burst_slots=burst_slots)
    assert len(play(site, protocol, seed).decisions) == rounds


def test_a_damaged_lane_puts_no_invite_beyond_its_round():
    body = Update(invite=Invite(5, period=1, rounds=2, spread=False)).encode(0)
    with suppress(DecodeError):
        assert Update.decode(body, Heading((0, 0), 0), 0).invite.lane < TRAIN_LANES


def test_a_damaged_address_has_no_home(tmp_path):
    site = random_site(tmp_path, "star", 5)
    assert homes_of(site, np.array([-490, -2, 4, 5])).tolist() == [-1, -1, 0, -1]


def test_a_damaged_rank_puts_no_listen_beyond_its_round():
    timetable = Timetable.of(3000, Extent(12, 16, 30, 6))
    assert timetable.notice_cell(100 * timetable.ranks) < timetable.round_slots
