"""The sensors by which a line is read: all that the site has had since the line's own time.

So a retired sensor's earlier records are read whenever they come, and its column costs later lines nothing.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.site.formats.roster import Index
from oddspan.site.model import Site
from oddspan.site.recording import Gauges


class LiveRoster(NamedTuple):
    gauges: Gauges
    """With the latest settings. Only its names count, and which of them share a channel."""
    numbers: NDArray[np.int64]
    """Of its sensors."""
    needs_warmth: bool
    turns: dict[str, int]
    """By name, the earliest roster that has it. Of two that fit a column, the earlier takes it."""


class LiveRosters:
    """The latest has index 0. There is a further one for each revision that has ended the use of a column."""

    def __init__(self, sites: Sequence[Site]) -> None:
        self._lasts = [
            sites[-1],
            *[site for site, later in pairwise(sites) if _reads_more(site, later)][::-1],
        ]
        self.count = len(self._lasts)

    def of(self, revisions: NDArray[np.int64]) -> NDArray[np.int64]:
        return np.searchsorted([-site.revision for site in self._lasts], -revisions, "right") - 1

    def roster(self, index: int) -> LiveRoster:
        sites, sensors = self._lasts[: index + 1], dict[str, tuple[int, int]]()
        turns = dict[str, int]()
        for turn, site in enumerate(sites):
            assert site.gauges
            names = site.gauges.names
            numbers, listed = [*map(site.number, names)], Index(names, "sensor", "sensors.csv")
            # A later name that is only spelt anew must not take the column of the sensor of that time.
            later = {name: own for name, own in sensors.items() if listed.get(name) is None}
            own = zip(numbers, site.lanes_of(numbers).tolist(), strict=True)
            sensors = dict(zip(names, own, strict=True)) | later
            turns |= dict.fromkeys(names, turn)
        latest = sites[0].gauges
        assert latest
        (chosen, lanes), none = np.array([*sensors.values()]).T, np.zeros(len(sensors))
        roster = replace(latest.roster, names=[*sensors], channel_of=lanes, zero=none, per_kelvin=none)
        return LiveRoster(latest._replace(roster=roster), chosen, any(map(_needs_warmth, sites)), turns)


def _needs_warmth(site: Site) -> bool:
    return "compensated" in site.values_are or bool(site.settings.learning)


def _reads_more(site: Site, later: Site) -> bool:
    sensors = np.arange(site.sensors)
    return (site.in_use(sensors) > later.in_use(sensors)).any().item() or _needs_warmth(site) > _needs_warmth(
        later
    )
