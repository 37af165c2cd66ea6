"""A slow or hanging wired gateway costs only its own sensors, however short the round."""

import numpy as np

from harness.paper_mesh import ROUND_SLOTS, PaperMesh
from oddspan.detect.query import ChannelQuery
from oddspan.log.decision import members
from tests.station.test_conductor import paced

STEPS = np.arange(12.0)


def test_the_others_are_asked_in_time_though_one_is_always_nearly_a_round_late():
    mesh = PaperMesh([ChannelQuery(1, 20, 2)], np.zeros(12, int), np.arange(12) // 6, lockstep=False)
    east, west = mesh.gateways

    def slow():
        east.branches = west.branches = 0
        east.plan, west.plan, west.slot = None, None, ROUND_SLOTS * 995 // 1000

    for _ in range(3):
        decision, said = paced(mesh, before=slow, steps=STEPS)
        assert set(members(decision.unreached)) <= set(range(6, 12)) and decision.covered
        assert min(slot for row, slot, _ in said if row == 0) % ROUND_SLOTS < 0.7 * ROUND_SLOTS
