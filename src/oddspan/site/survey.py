"""The part of the installer's survey that one gateway is given."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Extent(NamedTuple):
    """The size of a site's meshes, as far as their timing depends on it."""

    hops: int
    """Of the furthest sensor."""
    usual_links: int
    most_links: int
    """Of a sensor."""
    gateway_links: int
    """The most that a gateway has."""
    dependants: int = 0
    """The most children that a sensor can expect, once each of its neighbours has lost one other link."""


@dataclass(frozen=True)
class Survey:
    """A gateway's own sensors and those around them. Arrays are indexed by position in `nodes`."""

    gateway: int
    """The gateway's address."""
    nodes: NDArray[np.int64]
    """Addresses: the sensors, rising, then this gateway as the last. No other gateway."""
    own: NDArray[np.bool_]
    """The sensors whose home this gateway is. Each has a path to it through other such sensors."""
    channel: NDArray[np.int32]
    sample_uc: NDArray[np.float64]
    batteries: NDArray[np.float64]
    """As `Site.batteries`."""
    starts: NDArray[np.int64]
    """Compressed rows: the links of position i are `starts[i]:starts[i + 1]`. Each link stands both ways."""
    peers: NDArray[np.int32]
    loss: NDArray[np.float64]
    row: int
    """The gateway's."""
