"""What the firmware may cost, and what it must survive."""

import random

import msgspec
import numpy as np
import pytest

from oddspan.detect.summary import encode_summary
from oddspan.mesh import install
from oddspan.mesh.radio import LISTEN, SEND
from oddspan.mesh.sensor import Sensor
from oddspan.sim.local import play
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated
from tests.mesh.scenes import played
from tests.sites import random_site

ROUNDS, WARMUP = 14, 6


def packed_bytes(sensor):
    names = [name for cls in type(sensor).__mro__ for name in getattr(cls, "__slots__", ())]
    state = {name: getattr(sensor, name) for name in names if name not in ("limbs", "incoming", "settings")}
    answers = sum(len(encode_summary(*answer)) for own in sensor.limbs.values() for answer in own.items())
    call = sensor.incoming.body() if sensor.incoming else None
    return len(msgspec.msgpack.encode(state)) + answers + len(call or b"")


@pytest.fixture(scope="module")
def bridge(tmp_path_factory):
    """The built-in bridge: its rounds, and the most state that any sensor held at the end of one."""
    folder = tmp_path_factory.mktemp("bridge") / "site"
    write_generated(folder, Bridge(spans=1, rounds=ROUNDS, seed=3))
    sizes, run = [], Sensor._open

    def measured(sensor, base):
        if sensor.route.trunk:
            sizes.append(packed_bytes(sensor))
        run(sensor, base)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Sensor, "_open", measured)
        return played(load_site(folder), warmup=WARMUP), max(sizes)


def test_every_round_stays_under_a_fifth_of_raw_and_the_run_under_a_tenth(bridge):
    result, _ = bridge
    assert [decision.status for decision in result.decisions] == ["complete"] * ROUNDS
    shares = np.array([row.air_bytes / row.raw_bytes for row in result.radio])
    assert shares.max() < 0.2
    assert shares[WARMUP:].mean() < 0.1


def test_the_worst_off_sensor_lasts_six_years(bridge):
    meters = bridge[0].meters
    assert (meters.total_uc / meters.rounds).max() < 2283 / 2


def test_a_sensors_state_fits_16_kib(bridge):
    assert 500 < bridge[1] < 16 * 1024


class Garbled:
    """Firmware whose radio hands it a damaged or random payload now and then, as if checksums had failed."""

    def __init__(self, firmware, rng):
        self.firmware, self.rng, self.flash = firmware, rng, firmware.flash

    @property
    def time_sources(self):
        return self.firmware.time_sources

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


@pytest.mark.parametrize("seed", range(6))
def test_damaged_frames_crash_no_node(tmp_path, monkeypatch, seed):
    """The integrity code keeps such frames from real firmware, so the verdicts are not checked here."""
    rng = random.Random(seed)
    for name in ("boot_sensor", "boot_gateway"):
        boot = getattr(install, name)
        monkeypatch.setattr(install, name, lambda *args, boot=boot: Garbled(boot(*args), rng))
    site = random_site(tmp_path, "strip", 200, rounds=12, degree=12, seed=seed)
    assert len(play(site, "classic" if seed % 2 else "detector", seed).decisions) == 12
