"""A sensor's whole state, packed, at its peak within a round."""

import tomllib
from collections import deque
from enum import Enum
from functools import lru_cache
from types import FunctionType, GeneratorType, MethodType

import numpy as np
import pytest

from harness.patches import booted
from harness.scenes import event, played, routes_of, subtree, wrong_survey
from harness.sites import edit_site
from oddspan.detect.bits import Writer
from oddspan.mesh.collect import messages, values
from oddspan.mesh.planned.timetable import Timetable
from oddspan.mesh.radio import SEND
from oddspan.mesh.timeline import Timeline
from oddspan.sim.local import play
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated, write_tables

LIMIT_BYTES = 16 * 1024
_FEW_VALUES = 50


@lru_cache(maxsize=4096)
def _set_bytes(members):
    out = Writer()
    messages._write_set(out, members, min(members))
    return len(out.to_bytes())


def packed_bytes(thing, seen):
    """All that it refers to, the variables of its unfinished steps included, and each object once.

    Values and sets are packed as on the air. Code and the timeline are constant, and take no RAM.
    """
    if thing is None or isinstance(thing, int | float):
        return 1 + thing.bit_length() // 8 if isinstance(thing, int) else 4 * (thing is not None)
    if id(thing) in seen or isinstance(thing, FunctionType | MethodType | type | Enum | Timeline | Timetable):
        return 0
    seen[id(thing)] = thing
    if isinstance(thing, bytes | bytearray):
        return 2 + len(thing)
    if isinstance(thing, set | frozenset) and thing and all(type(each) is int for each in thing):
        return _set_bytes(frozenset(thing))
    if isinstance(thing, dict) and thing and all(type(each) is int for each in (*thing, *thing.values())):
        return 2 + len(values.encode(thing, min(thing)))
    return 1 + sum(packed_bytes(part, seen) for part in _parts(thing))


def _parts(thing):
    if isinstance(thing, GeneratorType):
        return [*thing.gi_frame.f_locals.values(), thing.gi_yieldfrom] if thing.gi_frame else []
    if isinstance(thing, dict):
        return [*thing, *thing.values()]
    if isinstance(thing, list | tuple | set | frozenset | deque):
        return thing
    slots = [name for kind in type(thing).__mro__ for name in getattr(kind, "__slots__", ())]
    fields = [value for name, value in getattr(thing, "__dict__", {}).items() if not name.endswith("_")]
    return [*fields, *(getattr(thing, name, None) for name in slots)]


class Measured:
    """What a sensor hears stays until its next frame is sent, so that is when its state is measured."""

    def __init__(self, sensor, sizes):
        self.sensor, self.sizes, self.flash = sensor, sizes, sensor.flash

    def run(self, slot):
        steps, result, relay = self.sensor.run(slot), None, self.sensor.relay
        while True:
            step = steps.send(result)
            if step[0] == SEND and (relay.reports or len(relay.named) + len(relay.kept) > _FEW_VALUES):
                self.sizes.append(packed_bytes([self.sensor, steps], {}))
            result = yield step


def peak_bytes(site, *events, rounds):
    sizes = []
    with booted(lambda sensor: Measured(sensor, sizes)):
        decisions = played(site, *events, rounds=rounds).decisions
    assert decisions[-1].covered > 0.95 * site.sensors
    return max(sizes)


def bridge(folder, edit=lambda settings: settings):
    write_generated(folder, Bridge(spans=1, rounds=8, seed=3))
    (folder / "site.toml").write_text(edit((folder / "site.toml").read_text()))
    return load_site(folder)


def test_the_measure_finds_what_only_an_unfinished_step_holds():
    def inner(held):
        yield held[0]

    def outer():
        yield from inner([bytes(5000), {key: 1 << 20 for key in range(1000)}])

    next(steps := outer())
    assert 5000 + 1000 * 22 // 8 < packed_bytes(steps, {}) < 8000


def test_a_sensors_state_fits_while_the_busiest_relays_reboot(tmp_path):
    site = bridge(tmp_path / "site")
    routes = routes_of(site)
    busiest = sorted(range(site.sensors), key=lambda node: -len(subtree(routes, node)))[:12]
    events = [event(site, 3, 0, "link_loss", -1, -1, 0.3), event(site, 4, 0, "link_loss", -1, -1, 0.05)]
    for place, node in enumerate(busiest):
        number, second = 1 + place % 3, 2 * (place // 3)
        events += [
            event(site, number, second, "sensor_off", node),
            event(site, number + 1, 9, "sensor_on", node),
        ]
    assert 2000 < peak_bytes(site, *events, rounds=6) < LIMIT_BYTES


def test_a_sensors_state_fits_on_poor_links_that_the_survey_got_wrong(tmp_path):
    site = bridge(tmp_path / "site")
    events = wrong_survey(site)
    assert 2000 < peak_bytes(site, *events, rounds=4) < LIMIT_BYTES


@pytest.mark.parametrize("steps", [1, 3])
def test_a_sensors_state_fits_with_a_very_low_threshold(tmp_path, steps):
    def lowered(settings):
        lines = []
        for line in settings.splitlines():
            if not line.startswith("threshold"):
                lines.append(line)
            if line.startswith("resolution"):
                lines.append(f"threshold = {steps * tomllib.loads(line)['resolution']:.6g}")
        return "\n".join(lines)

    site = bridge(tmp_path / "site", lowered)
    assert {channel.threshold_steps for channel in site.channels} == {steps}
    assert 2000 < peak_bytes(site, rounds=4) < LIMIT_BYTES


def test_a_sensors_state_fits_while_every_sensor_gets_a_new_zero(tmp_path):
    folder, rng, sizes = tmp_path / "site", np.random.default_rng(0), []
    write_tables(folder, Bridge(spans=1, rounds=6, seed=3))
    edit_site(
        folder, folder / "revisions/2", sensors=lambda rows: [row | {"zero": rng.random()} for row in rows]
    )
    with booted(lambda sensor: Measured(sensor, sizes)):
        covered = [decision.covered for decision in play(load_site(folder)).decisions]
    assert covered[2] == 0 and covered[-1] > 2000
    assert max(sizes) < LIMIT_BYTES
