"""The part of the installer's survey that one gateway is given."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class Survey:
    """A gateway's own sensors and those around them. Arrays are indexed by position in `nodes`."""

    gateway: int
    """The gateway's node number."""
    nodes: NDArray[np.int64]
    """Node numbers, rising: the sensors, then this gateway as the last. No other gateway."""
    own: NDArray[np.bool_]
    """The sensors whose home this gateway is. Each has a path to it through other such sensors."""
    channel: NDArray[np.int32]
    sample_uc: NDArray[np.float64]
    starts: NDArray[np.int64]
    """Compressed rows: the links of position i are `starts[i]:starts[i + 1]`. Each link stands both ways."""
    peers: NDArray[np.int32]
    loss: NDArray[np.float64]

    def neighbours(self, node: int) -> list[int]:
        """In node numbers, over the best links first."""
        position = self.nodes.searchsorted(node)
        links = slice(self.starts[position], self.starts[position + 1])
        found: list[int] = self.nodes[self.peers[links][self.loss[links].argsort(kind="stable")]].tolist()
        return found

    def known(self, nodes: list[int]) -> list[int]:
        """Those of `nodes` that are sensors in this survey."""
        found: list[int] = np.intersect1d(self.nodes[:-1], nodes).tolist()
        return found
