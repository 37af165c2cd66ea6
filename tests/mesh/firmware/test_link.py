"""The exchange by which a long message reaches a neighbour."""

import random
from collections import Counter
from contextlib import suppress

import pytest

from oddspan.mesh.mac import frames
from oddspan.mesh.mac.link import FRAGMENT_BYTES, Link
from oddspan.mesh.timetable import Timetable
from oddspan.protocol.radio import LISTEN, SEND
from oddspan.site.survey import Extent

BODY = random.Random(0).randbytes(12 * FRAGMENT_BYTES)
BEATS = range(0, 400, 7)


def exchange(arrives):
    """Returns whether the sender knows of its success, what was received, and a count of what was sent."""
    timetable = Timetable.of(3000, Extent(*[8] * len(Extent._fields)))
    sender, receiver, results, sent = Link(0, timetable), Link(1, timetable), {}, Counter()
    programs = [sender.send(sender.prepare(1, frames.CARGO, BODY, BEATS)), receiver.receive(BEATS)]
    steps = {node: next(program) for node, program in enumerate(programs)}
    for slot in range(3000):
        cells = {node: step[2] for node, step in steps.items() if step[0] == LISTEN}
        answers = {node: None for node, own in cells.items() if own[-1] >> 4 == slot}
        for node, (_, _, frequency, to, payload, asks) in [
            each for each in steps.items() if each[1][:2] == (SEND, slot)
        ]:
            heard = slot << 4 | frequency in cells.get(to, ()) and arrives()
            sent.update(frames=1, acknowledgements=heard and asks)
            answers[node] = heard and asks and arrives()
            if heard:
                answers[to] = slot, node, to, payload
        for node, answer in answers.items():
            try:
                steps[node] = programs[node].send(answer)
            except StopIteration as done:
                results[node] = done.value
                del steps[node]
    return results[0], [each.body for each in results[1]], sent


def test_a_message_for_a_dead_neighbour_does_not_take_every_slot_of_another():
    link = Link(0, Timetable.of(3000, Extent(*[8] * len(Extent._fields))))
    dead, alive = (link.prepare(to, frames.CALL, b"call", BEATS) for to in (1, 8))
    sending, heard = link.send(dead, alive), None
    with suppress(StopIteration):
        while True:
            heard = sending.send(heard)[3] == 8
    assert (dead.is_taken, alive.is_taken, alive.heard) == (False, True, BEATS[1] + 1)


def test_a_long_message_costs_one_acknowledgement_and_one_tally():
    assert exchange(lambda: True) == (True, [BODY], {"frames": 13 + 1, "acknowledgements": 1})


@pytest.mark.parametrize(("loss", "least"), [(0.05, 198), (0.2, 195), (0.5, 160)])
def test_a_long_message_arrives_on_a_lossy_link_and_its_sender_nearly_always_knows(loss, least):
    rng = random.Random(1)
    outcomes = [exchange(lambda: rng.random() > loss) for _ in range(200)]
    assert [received for _, received, _ in outcomes] == [[BODY]] * 200
    assert sum(known for known, _, _ in outcomes) >= least
