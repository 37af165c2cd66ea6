"""Radios without an index of cells: a LISTEN leaves nothing behind, and each sender asks all its neighbours.

For timing only (journal/simulator-speed.md): it does not check the order of a LISTEN's cells.
"""

from collections import defaultdict

from oddspan.mesh.radio import LISTEN
from oddspan.sim import radios


class Radios(radios.Radios):
    def _tune(self, node):
        _, base, cells = node.step
        node.tuned = len(cells)
        return base + (cells[-1] >> 4)

    def hear(self, slot, frames):
        nodes, self._listeners = self._nodes, defaultdict(set)
        for _, frequency, sender, *_ in frames:
            cell = slot << 4 | frequency
            for peer in self._links.peers[sender]:
                step = nodes[peer].step
                if step[0] == LISTEN and cell - (step[1] << 4) in step[2]:
                    self._listeners[cell % self._round_cells].add(peer)
        return super().hear(slot, frames)
