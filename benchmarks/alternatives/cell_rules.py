"""The ledger of a mesh whose cells lack one of their rules. journal/mesh-cells.md has the figures.

python -m benchmarks.alternatives.cell_rules RULE SITE [the ledger's options]
"""

import sys
from contextlib import ExitStack
from unittest.mock import patch

from benchmarks.ledger.__main__ import Ledger, options_of
from harness.patches import overridden
from oddspan.mesh import timetable
from oddspan.mesh.collect import parent, seats
from oddspan.mesh.collect.child import Child


def always_confirming():
    """Every family gets a broadcast, as a large one does."""
    return patch.object(parent, "LARGE_CELLS", 1)


def one_sweep():
    """It has no echo either, as a child in doubt could not ask later."""
    return patch.object(timetable, "_LEAST_CELL_SLOTS", sys.maxsize)


def no_adoption():
    return patch.object(seats, "_ORPHAN_ROUNDS", sys.maxsize)


def hopping():
    """First tries take another frequency in every round. Their echoes are then always confirmed as well."""
    open_seat, note = Child.open, parent._Roll.note_first_tries

    def opening(child, seat):
        child._failed = child._failed_before = True
        return open_seat(child, seat)

    def noting(roll, link, family):
        note(roll, link, family)
        slots = range(family.start, family.confirmation(0))
        roll.first_tries = [parent.first_try(link, link.node, slot, link.round) for slot in slots]

    stack = ExitStack()
    stack.enter_context(overridden(Child, open=opening))
    stack.enter_context(overridden(parent._Roll, note_first_tries=noting))
    return stack


WITHOUT = {"echo": always_confirming, "sweep": one_sweep, "adoption": no_adoption, "frequency": hopping}

if __name__ == "__main__":
    with WITHOUT[sys.argv[1]]():
        options = options_of(sys.argv[2:])
        Ledger(options.site, options).play()
