"""Radios without an index of cells: a LISTEN leaves nothing behind, and each sender asks all its neighbours.

For timing only (journal/simulator-speed.md): it checks no LISTEN and serves one host.
"""

from oddspan.mesh.radio import LISTEN
from oddspan.sim import radios
from oddspan.sim.node import ENDS


class Radios(radios.Radios):
    def _tune(self, node, earliest):
        _, base, cells = node.step
        node.tuned = len(cells)
        node.queue = queue = self.agenda[base + (cells[-1] >> 4)][ENDS]
        queue[node] = None

    def cancel(self, node, slot):
        if node.step[0] != LISTEN:
            return super().cancel(node, slot)
        del node.queue[node]
        self.settle(node, slot)

    def hear(self, slot, frames):
        nodes, self._listeners = self._nodes, {}
        for _, frequency, sender, *_ in frames:
            cell = slot << 4 | frequency
            for peer in self._links.peers[sender]:
                step = nodes[peer].step
                if step[0] == LISTEN and cell - (step[1] << 4) in step[2]:
                    self._listeners.setdefault(cell, set()).add(peer)
        return super().hear(slot, frames)
