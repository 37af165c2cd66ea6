"""A site's radio links, what a hop costs, and the search for cheapest paths."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray


class Links(NamedTuple):
    """Each link once, with `a < b`, sorted."""

    a: NDArray[np.int64]
    b: NDArray[np.int64]
    loss: NDArray[np.float64]

    def where(self, chosen: NDArray[np.bool_]) -> "Links":
        return Links(self.a[chosen], self.b[chosen], self.loss[chosen])

    def touching(self, nodes: ArrayLike) -> "Links":
        return self.where(np.isin(self.a, nodes) | np.isin(self.b, nodes))

    def among(self, nodes: NDArray[np.int64]) -> "Links":
        """Those with both ends among these rising nodes, which then go by their indices."""
        a, b, loss = self.where(np.isin(self.a, nodes) & np.isin(self.b, nodes))
        return Links(np.searchsorted(nodes, a), np.searchsorted(nodes, b), loss)


def hop_bytes(loss: NDArray[np.float64]) -> NDArray[np.float64]:
    """The expected air bytes for raw collection to carry one reading over one link."""
    good = np.maximum(1 - loss, 1e-9)
    return np.asarray(28 / good**2 + 25 / good)


def search(links: Links, cost: NDArray[np.float64], size: int, roots: NDArray[np.int64]) -> Any:
    from scipy.sparse import csr_array
    from scipy.sparse.csgraph import dijkstra

    graph = csr_array((cost, (links.a.astype(np.int32), links.b.astype(np.int32))), (size, size))
    return dijkstra(graph, directed=False, indices=roots, min_only=True, return_predecessors=True)
