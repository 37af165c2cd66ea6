"""A sensor's neighbours in space, against which its trend is read."""

from functools import lru_cache
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.site.model import Site

_WHOLE_ROSTER: Final = 20_000
"""In a longer roster, a sensor's neighbours are sought only in its own mesh and those beside it."""


@lru_cache(4096)
def nearest(site: Site, sensor: int) -> tuple[int, ...]:
    """The `watched_neighbours` sensors of its channel that stand nearest to it, the nearest first."""
    home = int(site.home_of([sensor])[0]) if site.sensors > _WHOLE_ROSTER else -1
    alike, positions = _candidates(site, home, int(site.channels_of([sensor])[0]))
    order = np.argsort(((positions - site.positions([sensor])) ** 2).sum(axis=1), kind="stable")
    wanted = site.alarms.watched_neighbours
    return tuple(each for each in alike[order[: wanted + 1]].tolist() if each != sensor)[:wanted]


@lru_cache(16)
def _candidates(site: Site, home: int, channel: int) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
    """A channel's sensors in and around one mesh, or in the whole site for -1, and their positions."""
    if home < 0:
        sensors = np.arange(site.sensors)
    else:
        sensors = np.concatenate(
            [site.members(row) for row in sorted([home, *site.neighbour_gateways(home)])]
        )
    sensors = sensors[(site.channels_of(sensors) == channel) & site.in_use(sensors)]
    return sensors, site.positions(sensors)
