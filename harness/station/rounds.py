"""A station's rounds on a mesh without radios."""

import numpy as np
from msgspec.structs import replace

from harness.paper_mesh import ROUND_SLOTS, PaperMesh
from oddspan.detect.plan import blind
from oddspan.detect.query import ChannelQuery, Query
from oddspan.protocol.wire import Finish

EACH = 600
STEPS = np.rint(np.random.default_rng(0).normal(0, 150, 3 * EACH))


def three_gateways(lockstep=False):
    home = np.arange(3 * EACH) // EACH
    return PaperMesh([ChannelQuery(5, 20, 10)], np.zeros(3 * EACH, int), home, lockstep=lockstep)


def paced(
    mesh,
    answers=lambda gateway, ask: True,
    before=lambda: None,
    alter=lambda answer: answer,
    early=(),
    steps=STEPS,
):
    """One round on a ticking clock. Returns its decision, and all that the station said."""
    start = mesh.round * ROUND_SLOTS
    mesh.begin(steps)
    before()
    flying = [*early, *(gateway.answer() for gateway in mesh.gateways if answers(gateway, None))]
    said, decisions = [], []
    for slot in range(0, ROUND_SLOTS, 10):
        mesh.conductor.tick(start + slot)
        for answer in [answer for answer in flying if answer.slot <= slot]:
            flying.remove(answer)
            mesh.conductor.receive(alter(answer))
        words, decided = mesh.conductor.drain()
        said += words
        decisions += decided
        for row, _, word in words:
            gateway = mesh.gateways[row]
            gateway.slot = slot
            if isinstance(word, Finish):
                gateway.finish(word.plan)
            elif answers(gateway, word):
                flying.append(gateway.answer(word))
    (decision,) = decisions
    check(mesh, steps, decision)
    return decision, said


def check(mesh, steps, decision):
    if decision.status == "refused":
        return
    (verdict,), (truth,) = decision.channels, mesh.truth(steps, decision)
    found, beyond = ([entry[:3] for entry in each.threshold] for each in (verdict, truth))
    if decision.status == "incomplete":
        assert verdict.top == truth.top[: len(verdict.top)]
        assert set(found) <= set(beyond)
    else:
        assert (verdict.top, found) == (truth.top, beyond)


def warm():
    mesh = three_gateways()
    paced(mesh)
    return mesh


def mend(mesh, lost, done_slot, breaks_off=False, answers=lambda gateway, ask: True, **more):
    """A round in which gateway 2 answers without some sensors, then with them once it has mended.

    An Ask waits for the end of the repair, unless the gateway `breaks_off` and gives those sensors up.
    """
    gateway, early = mesh.gateways[2], []

    def when_free(asked, ask):
        if ask and asked is gateway and gateway.slot < done_slot:
            gateway.heard -= set(lost) if breaks_off else set()
            gateway.slot = gateway.slot if breaks_off else done_slot
        return answers(asked, ask)

    def before():
        gateway.heard -= set(lost)
        early.append(replace(gateway.answer(), mending=True))
        gateway.heard |= set(lost)
        gateway.slot = done_slot

    return paced(mesh, when_free, before, early=early, **more)[0]


def cold(home, steps):
    """Every gateway holds the blind plan, which decides nothing."""
    mesh = PaperMesh([ChannelQuery(5, 20, 10)], np.zeros(len(steps), int), home, lockstep=False)
    for gateway in mesh.gateways:
        gateway.plan = Query((blind(mesh.channels[0]),)).encode()
    return mesh
