"""Radios without an index for a LISTEN of several cells: each sender asks all its neighbours.

For timing only (journal/simulator-speed.md): it does not check the order of a LISTEN's cells.
"""

from oddspan.mesh.radio import LISTEN
from oddspan.sim import radios


class Radios(radios.Radios):
    def _tune(self, node):
        _, base, cells = node.step
        node.tuned = len(cells)
        return base + (cells[-1] >> 4)

    def hear(self, slot, frames):
        nodes, listeners = self._nodes, self._listeners[slot]
        for _, frequency, sender, *_ in frames:
            for peer in self._links.peers[sender]:
                step = nodes[peer].step
                if step[0] == LISTEN and (slot - step[1] << 4) + frequency in step[2]:
                    listeners[peer] = frequency
        return super().hear(slot, frames)
