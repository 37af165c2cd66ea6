import itertools
import sys
import tracemalloc
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from harness.rigs import ROUND_SLOTS, STAR, Script, listen, rows_of, run, run_hosts, send, world_of
from oddspan.protocol.hostlink import Outage
from oddspan.protocol.radio import CHARGE, LISTEN, SAMPLE, SCAN, TELL, WAIT
from oddspan.settings.schema import BatterySettings
from oddspan.sim.host.checkpoint import Checkpoint
from oddspan.sim.links import LossyLinks
from oddspan.sim.medium import Medium
from oddspan.sim.meter import Meters
from oddspan.sim.node import FirmwareError
from oddspan.site.model import FaultEvent

SCANNING_MAH = 70 * ROUND_SLOTS / 3.6e6
"""What a round of scanning costs."""


def test_an_acknowledged_frame_costs_what_the_meter_table_says():
    nodes = [Script(listen(4, 5, 6, 7)), Script(send(6))]
    part = run(world_of(nodes, STAR[:1]))
    assert [node.results for node in nodes] == [[(6, 1, 0, b"hello")], [True]]
    assert part.radio_uc.tolist() == pytest.approx([2 * 22 + 22 + 0.26 * 22 + 16, 14 + 0.4 * 22 + 20])
    assert (part.total_uc - part.radio_uc).tolist() == pytest.approx([100, 100])
    assert part.airtime[0].air_bytes == 28 + 25


@pytest.mark.parametrize(("frequency", "loss", "heard"), [(3, 0, False), (3, 1, False), (4, 0, True)])
def test_two_neighbours_on_one_frequency_collide_even_if_one_is_too_weak_to_hear(frequency, loss, heard):
    nodes = [Script(listen(6)), Script(send(6)), Script(send(6, frequency=frequency))]
    run(world_of(nodes, [(0, 1, 0), (0, 2, loss)]))
    assert bool(nodes[0].results[0]) == nodes[1].results[0] == heard


def test_a_sender_without_a_link_is_neither_heard_nor_in_the_way():
    nodes = [Script(listen(6)), Script(send(6)), Script(send(6))]
    run(world_of(nodes, STAR[:1]))
    assert [node.results for node in nodes] == [[(6, 1, 0, b"hello")], [True], [False]]


def test_neither_a_scan_nor_an_eavesdropper_acknowledges():
    nodes = [Script(send(6, to=1)), Script((SCAN, 2, 50, 3)), Script(listen(6))]
    part = run(world_of(nodes, STAR))
    assert [node.results for node in nodes] == [[False], [(4, 0, 1, b"hello")], [(6, 0, 1, b"hello")]]
    assert part.radio_uc[1] == 5 * 70


def test_each_listener_and_each_acknowledgement_draws_its_own_loss():
    slots = range(4000)
    nodes = [Script(*(send(s, to=1) for s in slots)), *(Script(*map(listen, slots)) for _ in "ab")]
    run(world_of(nodes, [(0, 1, 0.3), (0, 2, 0.3)], rounds=20))
    acked, first, second = (np.array([bool(result) for result in node.results]) for node in nodes)
    shares = [each.mean() for each in (first, second, first & second, acked)]
    assert shares == pytest.approx([0.7, 0.7, 0.49, 0.49], abs=0.03)


@pytest.mark.parametrize(("loss", "burst_slots"), [(0.05, 0), (0.05, 20), (0.3, 8), (0.3, 1.5)])
def test_bursts_have_the_stated_length_and_the_same_mean_loss(loss, burst_slots):
    links = LossyLinks(np.zeros(20, int), np.arange(1, 21), np.full(20, loss), 7, burst_slots)
    lost = [not links.spares(0, peer, slot, 0) for peer in range(1, 21) for slot in range(8000)]
    spells = [len(list(spell)) for bad, spell in itertools.groupby(lost) if bad]
    assert np.mean(lost) == pytest.approx(loss, rel=0.12)
    assert np.mean(spells) == pytest.approx(burst_slots or 1 / (1 - loss), rel=0.1)


def test_a_node_with_hundreds_of_links_is_heard_over_just_those():
    nodes = [Script(send(5)), *(Script(listen(5)) for _ in range(601))]
    run(world_of(nodes, [(0, peer, 0) for peer in range(2, 602, 2)]))
    assert [number for number, node in enumerate(nodes) if node.results[0]] == list(range(2, 602, 2))


@pytest.mark.parametrize(
    ("ends", "heard"), [((1, 0), [False, True]), ((0, -1), [False, False]), ((-1, -1), [False, False])]
)
def test_link_loss_changes_the_links_it_names_from_its_slot_on(ends, heard):
    nodes = [Script(send(4), send(5)), Script(listen(4), listen(5)), Script(listen(4), listen(5))]
    run(world_of(nodes, STAR, events=[(5, "link_loss", *ends, 1.0)]))
    assert all(node.results[0] for node in nodes[1:])
    assert [bool(node.results[1]) for node in nodes[1:]] == heard


def test_link_loss_never_creates_a_link():
    nodes = [Script(), Script(listen(5)), Script(send(5, to=1))]
    run(world_of(nodes, STAR, events=[(0, "link_loss", 1, 2, 0.0)]))
    assert nodes[1].results == [None]


@pytest.mark.parametrize(("ends", "heard"), [((1, 0), False), ((0, 1), True)])
def test_one_way_loss_takes_frames_one_way_and_acknowledgements_the_other(ends, heard):
    nodes = [Script(listen(4), listen(5)), Script(send(4), send(5))]
    run(world_of(nodes, STAR[:1], events=[(0, "one_way_loss", *ends, 1.0), (5, "link_loss", 0, 1, 0.0)]))
    assert (bool(nodes[0].results[0]), nodes[1].results) == (heard, [False, True])


@pytest.mark.parametrize("burst_slots", [0, 5])
@pytest.mark.parametrize(("ends", "bad_peers"), [((1, 0), {1}), ((0, -1), {1, 2}), ((-1, -1), {1, 2})])
def test_a_frame_loses_the_greater_of_its_frequencys_loss_and_its_directions(ends, bad_peers, burst_slots):
    links = world_of([], STAR, burst_slots=burst_slots).links
    for event in [
        ("frequency_loss", *ends, 0.9, (3, 4, 15)),
        ("frequency_loss", *ends, 0.5, (3,)),
        ("frequency_loss", *ends, 0.1, (4,)),
        ("link_loss", -1, -1, 0.2),
        ("one_way_loss", 1, 0, 0.7),
    ]:
        links.apply(FaultEvent(0, *event))
    for sender, listener, loss in (0, 1, 0.2), (1, 0, 0.7), (0, 2, 0.2), (2, 0, 0.2):
        for frequency, floor in (2, 0), (3, 0.5), (4, 0.1), (15, 0.9):
            lost = np.mean([not links.spares(sender, listener, slot, frequency) for slot in range(6000)])
            assert lost == pytest.approx(max(loss, floor * (sender + listener in bad_peers)), abs=0.04)


def test_an_acknowledgement_is_lost_on_the_frequency_of_its_frame():
    slots = range(800)
    nodes = [Script(*map(listen, slots)), Script(*map(send, slots))]
    run(world_of(nodes, STAR[:1], gateways=2, rounds=5, events=[(0, "frequency_loss", 0, 1, 0.5, (3,))]))
    assert [np.mean(list(map(bool, node.results))) for node in nodes] == pytest.approx([0.5, 0.25], abs=0.05)


def test_a_spell_takes_all_frequencies_at_once():
    links = world_of([], [(0, 1, 0.2)], burst_slots=50).links
    links.apply(FaultEvent(0, "frequency_loss", 0, 1, 0.5, (3,)))
    good, other, bad = ({slot for slot in range(4000) if not links.spares(0, 1, slot, f)} for f in (1, 2, 3))
    assert set() < good == other < bad


def test_events_at_second_zero_come_before_the_reading():
    nodes = [Script((SAMPLE, 0), (SAMPLE, ROUND_SLOTS)) for _ in range(4)]
    events = [(ROUND_SLOTS, "sensor_off", 2), (ROUND_SLOTS + ROUND_SLOTS // 2, "sensor_off", 3)]
    part = run(world_of(nodes, [], rounds=2, events=events))
    assert [node.results for node in nodes] == [[100, 101], [None, None], [100], [100, 101]]
    assert part.total_uc.tolist() == [200, 200, 100, 170]


def test_listening_is_charged_to_the_round_it_falls_in_and_only_until_power_goes():
    last = ROUND_SLOTS - 1
    nodes = [Script(listen(*range(last - 30, last + 30))), Script((SCAN, last - 4, 100, 0))]
    events = [(ROUND_SLOTS + 3, "sensor_off", node) for node in (0, 1)]
    part = run(world_of(nodes, [], rounds=2, events=events, warmup=1))
    assert (part.rounds, part.radio_uc.tolist()) == (1, [3 * 22, 3 * 70])
    assert [len(part.trace(round)) for round in (0, 1)] == [31 + 5, 3 + 3]


def test_listening_in_silence_takes_no_more_memory_the_longer_it_lasts():
    def peak_bytes(slots):
        firmware = [Script(*(listen(slot) for slot in range(slots))) for _ in range(200)]
        medium = Medium(world_of(firmware, STAR))
        tracemalloc.start()
        medium.advance(slots)
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        return peak - sum(sys.getsizeof(each.results) for each in firmware)

    assert peak_bytes(ROUND_SLOTS - 1) < 2 * peak_bytes(20)


def test_a_reboot_keeps_the_flash_and_loses_the_clock():
    script, flashes = Script((SCAN, 0, 2, 0)), []
    world = world_of([script], [], events=[(5, "sensor_on", 0), (10, "sensor_off", 0), (20, "sensor_on", 0)])
    object.__setattr__(world, "boot", lambda node, flash: flashes.append(flash) or script)
    assert [row[0] for row in rows_of(run(world))] == [0, 1, 20, 21]
    assert (script.boots, flashes) == ([0, None], [b"", b"1 results"])


def test_a_sensor_with_an_empty_battery_cannot_be_switched_on():
    nodes = [Script(*[(SCAN, 0, 1, 0)] * 1000), Script(*((SAMPLE, r * ROUND_SLOTS) for r in range(4)))]
    events = [(3 * ROUND_SLOTS, "sensor_on", 0)]
    part = run(world_of(nodes, [], rounds=4, events=events, capacity_mah=1.5 * SCANNING_MAH))
    assert [len(node.results) for node in nodes] == [2 * ROUND_SLOTS, 4]
    assert part.total_uc[0] == 2 * (70 * ROUND_SLOTS + 100)


def scanning_world(*events, rounds=6):
    """Its one sensor empties a battery in a round and a half."""
    script = Script((SCAN, 0, 10**6, 0))
    return script, world_of([script], [], rounds=rounds, events=events, capacity_mah=1.5 * SCANNING_MAH)


@pytest.mark.parametrize(
    ("events", "boots", "scanned_slots"),
    [
        ([(90, "battery_change", 0)], [0], 400),
        ([(110, "battery_change", 0)], [0], 600),
        ([(450, "battery_change", 0)], [0, None], 400 + 350),
        ([(420, "sensor_off", 0), (450, "battery_change", 0)], [0], 400),
        ([(20, "sensor_off", 0), (450, "battery_change", 0), (600, "sensor_on", 0)], [0, None], 20 + 400),
    ],
)
def test_a_new_battery_is_full_at_its_slot_and_boots_only_a_sensor_that_ran_out(events, boots, scanned_slots):
    script, world = scanning_world(*events)
    assert (run(world).radio_uc[0], script.boots) == (70 * scanned_slots, boots)


@pytest.mark.parametrize(("change_slot", "boots"), [(90, []), (450, [None])])
def test_a_restart_applies_just_the_battery_changes_that_its_checkpoint_lacks(change_slot, boots):
    before = Medium(scanning_world((change_slot, "battery_change", 0))[1])
    before.advance(401)
    script, world = scanning_world((change_slot, "battery_change", 0))
    Checkpoint.of(before).restore(world)
    Medium(world, start=600, rebooting=True)
    assert script.boots == boots


def test_a_checkpoint_from_before_batteries_could_be_changed_opens():
    charge = (5).to_bytes(8, "little")
    old = msgspec.msgpack.encode({"slot": 9, "flash": {0: b""}, "rounds": 1, "radio": charge, "rest": charge})
    msgspec.msgpack.decode(old, type=Checkpoint).restore(world := scanning_world()[1])
    meters = world.meters
    assert (meters.radio + meters.rest - meters.earlier).tolist() == [10]


def test_sleep_is_charged_at_the_sites_own_current():
    assert run(world_of([Script()], [], sleep_ua=16)).total_uc.tolist() == [40 + 16 * 30]


@pytest.mark.parametrize(
    ("steps", "fault"),
    [
        ([send(5), send(5)], "before slot 6"),
        ([send(5), listen(5)], "before slot 6"),
        ([listen(5), (SAMPLE, 0)], "before slot 6"),
        ([(LISTEN, 0, (16, 17))], "twice in one slot"),
        ([(LISTEN, 0, ())], "no cell"),
        ([send(5, payload=bytes(111))], "out of range"),
        ([send(5, payload=(1, 2))], "out of range"),
        ([send(5, frequency=16)], "out of range"),
        ([(SCAN, -1, 5, 0)], "before slot 0"),
        ([(SCAN, 0, 0, 0)], "no slot"),
        ([(SAMPLE, 7)], "mid-round"),
        ([(TELL, 0, "secret")], "no wire"),
        ([(WAIT, 0, 5)], "no wire"),
        ([(99, 0)], "unknown"),
    ],
)
def test_firmware_that_breaks_a_rule_is_refused(steps, fault):
    with pytest.raises(FirmwareError, match=fault):
        run(world_of([Script(*steps)], []))


def test_a_sensor_reads_what_it_has_spent_from_its_present_battery():
    script = Script((SAMPLE, 0), (SCAN, 0, 10, 0), (CHARGE,), (SCAN, 0, 150, 0), (CHARGE,), send(160))
    part = run(world_of([script], [], events=[(100, "battery_change", 0)]))
    assert script.results[2::2] == [100 + 10 * 70, 60 // 2 + 60 * 70]
    assert rows_of(part)[-1][:3] == (160, 0, "send")


def test_a_waiting_gateway_stops_at_the_grant_and_wakes_when_the_message_arrives():
    gateway = Script((TELL, 10, "answer"), (WAIT, 10, 90), (WAIT, 40, 90), (WAIT, 40, 90), send(90))
    medium = Medium(world_of([gateway], [], gateways=1))
    medium.grant = 12
    medium.advance()
    assert (medium.now, medium.told, medium.waiting) == (12, ["answer"], True)
    for slot, word in (15, "ask"), (20, "finish"), (91, "late"):
        medium.deliver(0, slot, word)
    medium.advance()
    assert gateway.results == [None, (15, "ask"), (40, "finish"), (90, None), False]


def test_a_gateway_without_power_is_reported_then_and_in_each_round_and_gets_no_old_message():
    gateway = Script((WAIT, 450, 460))
    events = [(30, "gateway_off", 0), (440, "gateway_on", 0)]
    medium = Medium(world_of([gateway], [], gateways=1, rounds=3, events=events))
    medium.deliver(0, 100, "while it was off")
    medium.grant = 1000
    medium.advance()
    assert medium.told == [Outage(0, 30), Outage(0, 200), Outage(0, 400)]
    assert (gateway.boots, gateway.results) == ([0, 440], [(460, None)])


def test_a_medium_started_late_reboots_all_but_what_earlier_events_switched_off():
    nodes = [Script(), Script(), Script()]
    medium = Medium(
        world_of(nodes, [], gateways=1, rounds=3, events=[(30, "sensor_off", 0)]), start=250, rebooting=True
    )
    medium.advance()
    assert [node.boots for node in nodes] == [[], [None], [250]]
    assert [airtime.round for airtime in medium.closed] == [1, 2]


def test_a_gateway_that_has_just_begun_to_wait_promises_its_neighbours_nothing_beyond_that_slot():
    nodes = [Script(listen(50)), Script((WAIT, 10, 50), send(50))]
    worlds = [replace(world_of(nodes, STAR[:1], gateways=1), nodes=[node]) for node in (0, 1)]
    worlds[0] = replace(worlds[0], gateways={})
    worlds[1] = replace(worlds[1], meters=Meters(np.zeros(0), 30, BatterySettings()))
    run_hosts(worlds, [{1: 1}, {0: 0}])
    assert [node.results[-1] for node in nodes] == [(50, 1, 0, b"hello"), True]
