"""What each sensor's flash should hold under a revision, and since which revision.

All of it follows from the revisions alone. So every gateway works out the same, and none need remember what
it has sent.
"""

from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import structs

from oddspan.mesh.post.layouts import Commission, Layout
from oddspan.mesh.post.letters import Calibration, Letter
from oddspan.mesh.routing.commission import Graph
from oddspan.mesh.routing.offers import Neighbourhood
from oddspan.site.model import Site


class Expected(NamedTuple):
    calibration: Calibration
    valid_from: int
    """A reading that carries an earlier version was taken under an outdated zero, channel or resolution."""
    around_since: dict[str, int]
    """The revision that last changed each field of its Neighbourhood, if any has."""


class Edition:
    def __init__(self, site: Site, layouts: list[Layout]) -> None:
        self.revision, self.lanes, self.layout = site.revision, site.lane_count, layouts[-1]
        self._site, self._layouts = site, layouts
        self._expected: dict[int, Expected | None] = {}

    def graph(self, row: int) -> Graph:
        return self.layout.graph(row)

    def resurvey(self, around: Neighbourhood) -> None:
        """Bring a gateway's own up to date, by wire."""
        new = self.layout.flash(around.home)[self.layout.survey(around.home).gateway].around
        for name, value in structs.asdict(new).items():
            setattr(around, name, value)

    def newcomers(self, row: int, after: int) -> dict[int, int]:
        """A gateway's sensors that were installed after that revision, each with its first parent."""
        flash, gateway = self.layout.flash(row), self.layout.survey(row).gateway
        fresh = flash.keys() & self._site.installed_after(after) - {gateway}
        return {sensor: flash[sensor].route.parent for sensor in sorted(fresh)}

    def expected(self, sensors: Iterable[int]) -> dict[int, Expected | None]:
        """Has at least these sensors. None for one that is not in the roster."""
        if unknown := sorted(set(sensors).difference(self._expected)):
            self._expected.update(dict.fromkeys(unknown))
            nodes = np.array([sensor for sensor in unknown if 0 <= sensor < self._site.sensors], np.int64)
            self._work_out(nodes[self._site.in_use(nodes)].tolist())
        return self._expected

    def letter(self, sensor: int, held: int) -> bytes:
        """From the version that it holds to the one that it should."""
        expected, (around,) = self._expected[sensor], self.layout.around([sensor])
        assert expected
        changed = [name for name, since in expected.around_since.items() if since > held and around]
        return Letter(expected.calibration, {name: getattr(around, name) for name in changed}).encode()

    def _work_out(self, sensors: list[int]) -> None:
        nodes, valid_from, before = np.array(sensors, np.int64), np.zeros(len(sensors), np.int64), None
        for site in self._site.lineage():
            gauges, there = np.full((3, len(nodes)), np.nan), nodes < site.sensors
            there[there] = site.in_use(nodes[there])
            some = nodes[there]
            gauges[:, there] = site.lanes_of(some), site.zeros(some), site.resolutions(some)
            if before is not None:
                valid_from[(gauges != before).any(axis=0)] = site.revision
            before = gauges
        since: list[dict[str, int]] = [{} for _ in sensors]
        for old, new in pairwise(self._layouts):
            for own, was, now in zip(since, old.around(sensors), new.around(sensors), strict=True):
                for name, value in structs.asdict(now).items() if now and now != was else ():
                    # An outdated detour costs one try, and a new one would cost thousands of letters.
                    if was is None or (value != getattr(was, name) and name != "ways"):
                        own[name] = new.site.revision
        columns = sensors, valid_from.tolist(), since, gauges.T.tolist()
        for sensor, valid, own, (lane, zero, resolution) in zip(*columns, strict=True):
            calibration = Calibration(max([valid, *own.values()]), int(lane), zero, resolution)
            self._expected[sensor] = Expected(calibration, valid, own)


class Editions:
    """The gateways of one process share this. Whoever learns of revisions sets `current`, between rounds."""

    def __init__(self, site: Site, commission: Commission) -> None:
        self._layouts: list[Layout] = []
        self._seen = 0
        self.current = self.of(site, commission)

    def of(self, site: Site, commission: Commission) -> Edition:
        for each in site.lineage()[self._seen :]:
            if each.resurveyed:
                self._layouts.append(Layout(each, commission, self._layouts.copy()))
            self._seen += 1
        return Edition(site, [layout for layout in self._layouts if layout.site.revision <= site.revision])
