"""A sensor's whole state, packed, at its peak within a round."""

import tomllib
from collections import deque
from enum import Enum
from functools import lru_cache
from types import FunctionType, GeneratorType, MethodType, SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest

from harness.chance import rated, usually
from harness.known import known_issue, symptom
from harness.mesh.trunks import long_strip
from harness.scenes import event, played, power, schedule_of, wrong_survey
from harness.sites import edit_site, random_site, site_with_hubs
from harness.workloads import WORKLOADS
from oddspan.detect.bits import Writer
from oddspan.mesh.collect import cargo as cargoes
from oddspan.mesh.collect import values
from oddspan.mesh.collect.cargo import Cargo, Topic
from oddspan.mesh.collect.members import MOST_ANSWER_BYTES, Members
from oddspan.mesh.collect.reports import FIRST_PLAN, Label, Report
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.link import Link, Message, Outgoing
from oddspan.mesh.memory import HISTORY_BYTES, POOL_BYTES, STATE_BYTES
from oddspan.mesh.sensor import Sensor
from oddspan.mesh.timetable import Timetable
from oddspan.protocol.radio import SEND
from oddspan.settings.schema import Bridge
from oddspan.sim.local import play
from oddspan.site.bridge.write import write_generated, write_tables
from oddspan.site.load import load_site

LIMIT_BYTES = STATE_BYTES - HISTORY_BYTES


@lru_cache(maxsize=4096)
def _set_bytes(members):
    out = Writer()
    out.rising(members, min(members))
    return len(out.to_bytes())


def packed_bytes(thing, seen):
    """All that it refers to, the variables of its unfinished steps included, and each object once.

    Values, sets and notes are packed as on the air. Code and the timetable are constant, and take no RAM.
    A firmware cuts frames from its cargo as it sends them, so those are not counted again.
    """
    if thing is None or isinstance(thing, int | float):
        return 1 + thing.bit_length() // 8 if isinstance(thing, int) else 4 * (thing is not None)
    if id(thing) in seen or isinstance(thing, FunctionType | MethodType | type | Enum | Timetable | Outgoing):
        return 0
    seen[id(thing)] = thing
    if isinstance(thing, bytes | bytearray):
        return 2 + len(thing)
    if isinstance(thing, set | frozenset) and thing and all(type(each) is int for each in thing):
        return _set_bytes(frozenset(thing))
    if isinstance(thing, dict) and thing and all(type(each) is int for each in (*thing, *thing.values())):
        return 2 + len(values.encode(thing, min(thing)))
    if (
        isinstance(thing, dict)
        and thing
        and all(type(each) is tuple and type(thing[each]) is bytes for each in thing)
    ):
        return sum(3 + packed_bytes(body, seen) - 2 * bool(body) for body in thing.values())
    return 1 + sum(packed_bytes(part, seen) for part in _parts(thing))


def _parts(thing):
    if isinstance(thing, GeneratorType):
        held = [*thing.gi_frame.f_locals.values(), thing.gi_yieldfrom] if thing.gi_frame else []
        return [each for each in held if not _is_a_view(each)]
    if isinstance(thing, dict):
        return [*thing, *thing.values()]
    if isinstance(thing, list | tuple | set | frozenset | deque):
        return thing
    slots = [name for kind in type(thing).__mro__ for name in getattr(kind, "__slots__", ())]
    fields = [value for name, value in getattr(thing, "__dict__", {}).items() if not name.endswith("_")]
    return [*fields, *(getattr(thing, name, None) for name in slots)]


def _is_a_view(variable):
    """The frames into which a step has cut what the sensor holds, or the messages that it has unpacked."""
    parts = variable if isinstance(variable, list | tuple) else [variable]
    return any(isinstance(each, Message | deque) for each in parts)


def _carried_bytes(link):
    """Of the messages that it offers beside its cargo."""
    tasks = (payload for task in link.tasks for each in task.outgoing for payload in each.unacknowledged)
    return sum(map(len, tasks))


def unchecked(site, *events, protocol, **options):
    """`played` knows nothing of revisions."""
    return play(site, protocol, events=events, **options)


def peak_bytes(site, *events, verdicts=played, protocol="detector", **options):
    """What a sensor hears stays until its next frame is sent, so that is when its state is measured."""

    def measured(sensor, steps):
        result = None
        while True:
            step = steps.send(result)
            if (
                step[0] == SEND
                and step[4][:1] >= bytes([frames.FRAGMENT])
                and step[4][1:2] in (b"\0", b"\x10")
            ):
                sizes.append(packed_bytes([sensor, steps], {}) + _carried_bytes(sensor.link))
            result = yield step

    sizes, run = [], Sensor.run
    with patch.object(Sensor, "run", lambda sensor, slot: measured(sensor, run(sensor, slot))):
        decisions = verdicts(site, *events, protocol=protocol, **options).decisions
    return max(sizes), decisions[-1].covered / site.sensors


def assert_fits(site, *events, **options):
    peak, coverage = peak_bytes(site, *events, **options)
    assert 2000 < peak < LIMIT_BYTES
    assert coverage > 0.95


def bridge(folder, edit=lambda settings: settings):
    write_generated(folder, Bridge(spans=1, rounds=12, seed=3))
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
    roles = {node: route.role for node, route in schedule_of(site).items() if route.cluster}
    busiest = sorted(roles.keys() - {site.sensors}, key=lambda node: roles[node].lead)[:12]
    events = [event(site, 3, 0, "link_loss", -1, -1, 0.3), event(site, 4, 0, "link_loss", -1, -1, 0.05)]
    for place, node in enumerate(busiest):
        number, second = 1 + place % 3, 2 * (place // 3)
        events += power(site, [node], number, second, "off") + power(site, [node], number + 1, 9, "on")
    assert_fits(site, *events, rounds=12)


def test_a_sensors_state_fits_on_poor_links_that_the_survey_got_wrong(tmp_path):
    site = bridge(tmp_path / "site")
    assert 2000 < peak_bytes(site, *wrong_survey(site), rounds=6)[0] < LIMIT_BYTES


def covered_by_the_sixth_round(folder, seed):
    """The installed schedule now and then loses a branch. Stricter tests show that known issue."""
    events = wrong_survey(site := bridge(folder / "site"))
    last = played(site, *events, rounds=6, seed=seed).decisions[-1]
    assert last.covered / site.sensors > 0.5
    with usually():
        assert last.covered / site.sensors > 0.95


@pytest.mark.parametrize("first", [0, 6])
@rated("seed", range(6))
def test_a_bridge_that_the_survey_got_wrong_is_covered_by_its_sixth_round(tmp_path, first, seed):
    covered_by_the_sixth_round(tmp_path, first + seed)


@pytest.mark.parametrize("first", [12, 18])
@rated("seed", range(6), misses=1)
def test_a_bridge_that_the_survey_got_wrong_is_usually_covered_by_its_sixth_round(tmp_path, first, seed):
    """With the test above, two plays of 24 may miss, as two did in 0.4.1."""
    covered_by_the_sixth_round(tmp_path, first + seed)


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
    assert_fits(site, rounds=6)


def test_a_sensors_state_fits_while_every_sensor_gets_a_new_zero(tmp_path):
    folder, rng = tmp_path / "site", np.random.default_rng(0)
    write_tables(folder, Bridge(spans=1, rounds=8, seed=3))
    edit_site(
        folder, folder / "revisions/4", sensors=lambda rows: [row | {"zero": rng.random()} for row in rows]
    )
    peak, coverage = peak_bytes(load_site(folder), verdicts=unchecked)
    assert peak < LIMIT_BYTES and 0 < coverage < 1


def test_a_hubs_state_fits_through_a_census_and_a_schedule(tmp_path):
    assert_fits(site_with_hubs(tmp_path, 1200, 16))


@pytest.mark.parametrize("seed", range(2))
def test_an_aggregators_state_fits_with_64_channels_that_are_beyond_their_limits(tmp_path, seed):
    query = {"k": 3, "threshold": 5, "top": 20, "low_low": -5, "low": 0, "high": 100, "high_high": 200}
    readings = WORKLOADS["4 modes"](np.random.default_rng(0), 6000, 34)[2][:1]
    channels = {f"c{row}": query for row in range(64)}
    site = random_site(tmp_path, "disc", 6000, degree=60, seed=seed, channels=channels, readings=readings)
    peak, _ = peak_bytes(site, verdicts=unchecked)
    assert peak < LIMIT_BYTES and MOST_ANSWER_BYTES < POOL_BYTES


def test_members_that_would_make_an_answer_too_long_give_way_and_the_verdict_stays_exact(tmp_path):
    def answering(members, *arguments, answer=Members.answer):
        reports = answer(members, *arguments)
        answers.append((bool(members.kept), sum(map(len, reports[0].summaries)) if reports else 0))
        return reports

    site, answers = long_strip(tmp_path, 6), []
    with patch.object(Members, "answer", answering):
        played(site)
        most, answers = max(size for _, size in answers) * 3 // 4, []
        with patch("oddspan.mesh.collect.members.MOST_ANSWER_BYTES", most):
            decisions = played(site).decisions
    assert max(size for is_kept, size in answers if is_kept) <= most
    assert {each.status for each in decisions} <= {"complete", "partial"}
    assert site.sensors // 2 < min(each.covered for each in decisions) < site.sensors


def test_an_aggregators_state_fits_under_packed(tmp_path):
    assert_fits(bridge(tmp_path / "site"), protocol="packed", rounds=3)


@pytest.fixture
def relay(tmp_path, firmware):
    """A sensor, and a way to hand it a neighbour's message."""
    play(random_site(tmp_path, "star", 3, rounds=1))
    sensor = firmware[0]

    def hand(sender, cargo):
        body = cargoes.encode(cargo, sender, 3, sensor.link.round)
        for payload in Link(sender, sensor.link.timetable).prepare(0, frames.CARGO, body, ()).unacknowledged:
            if message := sensor.link._assemble(sender, payload + b"\0" * (len(body) > 109)):
                sensor._carrier.unpack([message])

    return SimpleNamespace(sensor=sensor, cargo=sensor._carrier.cargo, hand=hand)


def report(cluster, size):
    return Report(Label((0, 0), frozenset([cluster]), frozenset(), frozenset()), FIRST_PLAN, (bytes(size),))


def test_two_loads_of_notes_in_one_exchange_do_not_pass_the_pool(relay):
    loads = [{(Topic.CENSUS, 2 * node + row): bytes([node]) * 46 for node in range(140)} for row in (0, 1)]
    bodies = [cargoes.encode(Cargo({}, each, []), 1, 3, 0) for each in loads]
    relay.sensor._carrier.unpack([Message(1, frames.CARGO, body) for body in bodies])
    assert POOL_BYTES // 2 < relay.cargo.size <= POOL_BYTES


def test_no_mix_of_loads_passes_the_pool_and_notes_give_way_to_reports(relay):
    notes = {(Topic.CENSUS, node): bytes([node]) * 46 for node in range(100)}
    relay.hand(1, Cargo({}, notes, []))
    assert relay.cargo.notes.keys() >= notes.keys()
    for cluster in range(2, 9):
        relay.hand(cluster, Cargo({}, {}, [report(cluster, 2000)]))
        relay.hand(
            cluster + 10, Cargo(dict.fromkeys(range(cluster * 900, cluster * 900 + 450, 3), 9), {}, [])
        )
        assert packed_bytes(relay.sensor, {}) < POOL_BYTES + 1000
    assert [min(each.label.clusters) for each in relay.cargo.reports] == [2, 3, 4]


@known_issue("letters to every sensor take a quarter of an hour of a large mesh's downlink")
def test_a_third_of_a_bridge_is_covered_by_the_fourth_round_of_new_zeros_for_all(tmp_path):
    folder, rng = tmp_path / "site", np.random.default_rng(0)
    write_tables(folder, Bridge(spans=1, rounds=6, seed=3))
    edit_site(
        folder, folder / "revisions/2", sensors=lambda rows: [row | {"zero": rng.random()} for row in rows]
    )
    decisions = play(load_site(folder)).decisions
    assert decisions[2].covered == 0
    with symptom():
        assert decisions[-1].covered > 2000
