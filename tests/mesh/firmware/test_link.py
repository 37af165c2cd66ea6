"""The exchange by which a long message reaches a neighbour."""

import random
from collections import Counter
from contextlib import suppress

import pytest

from oddspan.mesh.census import probes_lost
from oddspan.mesh.mac import frames
from oddspan.mesh.mac.hopping import beats_of
from oddspan.mesh.mac.link import FRAGMENT_BYTES, Link
from oddspan.mesh.timetable import Timetable
from oddspan.protocol.radio import LISTEN, SEND
from oddspan.site.survey import Extent

BODY = random.Random(0).randbytes(12 * FRAGMENT_BYTES)
BEATS = range(0, 400, 7)


def booted(node):
    return Link(node, Timetable.of(3000, Extent(*[8] * len(Extent._fields))))


def exchange(arrives, links=None, body=BODY, until=400):
    """Returns whether the sender knows of its success, what was received, and a count of what was sent.

    `arrives` is given each frame's frequency.
    """
    sender, receiver = links or (booted(0), booted(1))
    results, sent, beats = {}, Counter(), beats_of(1, sender.timetable.beat, 0, until) if links else BEATS
    programs = [sender.send(sender.prepare(1, frames.CARGO, body, beats)), receiver.receive(beats)]
    steps = {node: next(program) for node, program in enumerate(programs)}
    for slot in range(500):
        cells = {node: step[2] for node, step in steps.items() if step[0] == LISTEN}
        answers = {node: None for node, own in cells.items() if own[-1] >> 4 == slot}
        for node, (_, _, frequency, to, payload, asks) in [
            each for each in steps.items() if each[1][:2] == (SEND, sender.base + slot)
        ]:
            heard = slot << 4 | frequency in cells.get(to, ()) and arrives(frequency)
            sent.update(frames=1, acknowledgements=heard and asks)
            answers[node] = heard and asks and arrives(frequency)
            if heard:
                answers[to] = sender.base + slot, node, to, payload
        for node, answer in answers.items():
            try:
                steps[node] = programs[node].send(answer)
            except StopIteration as done:
                results[node] = done.value
                del steps[node]
    return results[0], [each.body for each in results[1]], sent


def test_a_message_for_a_dead_neighbour_does_not_take_every_slot_of_another():
    link = booted(0)
    dead, alive = (link.prepare(to, frames.CALL, b"call", BEATS) for to in (1, 8))
    sending, heard = link.send(dead, alive), None
    with suppress(StopIteration):
        while True:
            heard = sending.send(heard)[3] == 8
    assert (dead.is_taken, alive.is_taken, alive.heard) == (False, True, BEATS[1] + 1)


def test_a_long_message_costs_one_acknowledgement_and_one_tally():
    assert exchange(lambda _: True) == (True, [BODY], {"frames": 13 + 1, "acknowledgements": 1})


@pytest.mark.parametrize(("loss", "least"), [(0.05, 198), (0.2, 195), (0.5, 160)])
def test_a_long_message_arrives_on_a_lossy_link_and_its_sender_nearly_always_knows(loss, least):
    rng = random.Random(1)
    outcomes = [exchange(lambda _: rng.random() > loss) for _ in range(200)]
    assert [received for _, received, _ in outcomes] == [[BODY]] * 200
    assert sum(known for known, _, _ in outcomes) >= least


def test_a_sender_soon_stops_sending_to_a_receiver_that_has_no_room_for_the_message():
    sender, receiver = booted(0), booted(1)
    receiver.make_room = lambda wanted: wanted < len(BODY) * 2 // 3
    known, received, sent = exchange(lambda _: True, (sender, receiver), until=7)
    assert (known, received) == (False, []) and sent["frames"] < 6 * 13


def on_the_trunk(links, number, bad, body):
    """One round's exchange, at an appointment."""
    for link in links:
        link.enter(3000 * number)
        link.keep_frequencies([1 - link.node])
        link.appoint(0, 1, 0)
    return exchange(lambda frequency: frequency not in bad, links, body)


@pytest.mark.parametrize("low", range(13))
def test_a_long_message_sends_no_run_on_a_dead_frequency(low):
    known, received, sent = exchange(lambda frequency: not low <= frequency < low + 4)
    assert (known, received, sent["acknowledgements"]) == (True, [BODY], 1)
    assert (sent["frames"] - 13 - 1) % 3 == 0  # Each start on one costs three tries.


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("size", "least"), [(10, (1, 1)), (300, (3 + 1, 0))], ids=["call", "report"])
def test_a_trunks_hop_wastes_frames_only_in_the_round_of_a_reboot_or_of_new_bad_frequencies(
    seed, size, least
):
    rng, links, bad, body = random.Random(seed), [booted(0), booted(1)], set(), BODY[:size]
    for number in range(100):
        if changes := not number or rng.random() < 0.2:
            if rng.random() < 0.5:
                bad = set(rng.sample(range(16), 8))
            else:
                links[node] = booted(node := rng.randrange(2))
        known, received, sent = on_the_trunk(links, number, bad, body)
        assert (known, received) == (True, [body])
        assert changes or (sent["frames"], sent["acknowledgements"]) == least


@pytest.mark.parametrize(
    ("lost", "counted"),
    [([], 0), ([5, 6], 2), ([5, 6, 7, 8], 2), ([0, 5, 6, 7, 8], 3), ([0, 4, 8, 12], 4), (range(16), 16)],
)
def test_a_census_discounts_only_a_band_of_bad_frequencies(lost, counted):
    assert probes_lost(0xFFFF, 0xFFFF - sum(1 << each for each in lost)) == counted
