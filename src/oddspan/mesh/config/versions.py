"""What each sensor's flash should hold under a revision, and since which revision.

All of it follows from the revisions alone. So every gateway works out the same, and none need remember what
it has sent.
"""

from bisect import bisect_right
from collections.abc import Iterable, Set
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.config.layouts import MeshLayout, MeshLayouts
from oddspan.mesh.config.letters import Calibration, Letter
from oddspan.mesh.marks import SENSOR_BITS, SENSOR_MASK
from oddspan.settings.schema import UC_PER_MAH
from oddspan.site.model import Site


class Expected(NamedTuple):
    calibration: Calibration
    valid_from: int
    """A reading that carries an earlier version was taken under an outdated `Site.gauging`."""


def _rewrites(before: Site, site: Site, sensors: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Whose flash this revision changes."""
    changed: NDArray[np.bool_] = site.learning(sensors) != before.learning(sensors)
    changed |= site.regauged(sensors)
    return np.asarray(changed | (site.capacities_mah(sensors) != before.capacities_mah(sensors)))


def revisions_made(site: Site, sensors: list[int]) -> dict[int, list[int]]:
    """For each sensor, the revision that made each of its versions."""
    nodes = np.array([each for each in sensors if each < site.sensors], np.int64)
    made = {sensor: [0] for sensor in nodes.tolist()}
    for before, each in pairwise(site.lineage()):
        for sensor in nodes[_rewrites(before, each, nodes)].tolist():
            made[sensor].append(each.revision)
    return made


class MeshConfig:
    def __init__(self, site: Site, layout: MeshLayout) -> None:
        self.revision, self.lanes, self.layout = site.revision, site.lane_count, layout
        self._site = site
        self._expected: dict[int, Expected | None] = {}

    def expected(self, sensors: Iterable[int]) -> dict[int, Expected | None]:
        """Has at least these sensors. None for one that is not in the roster."""
        if unknown := sorted(set(sensors).difference(self._expected)):
            nodes = np.array([sensor for sensor in unknown if 0 <= sensor < self._site.sensors], np.int64)
            self._expected |= dict.fromkeys(unknown) | self._work_out(nodes[self._site.side().in_use(nodes)])
        return self._expected

    def screen(self, sensors: Set[int], marks: Iterable[int]) -> tuple[list[int], dict[int, int]]:
        """Those whose readings are outdated; and those that need a letter, with their versions."""
        versions = {mark & SENSOR_MASK: mark >> SENSOR_BITS for mark in marks}
        expected, outdated, behind = self.expected(sensors), [], {}
        for sensor in sensors:
            want, held = expected[sensor], versions.get(sensor, 0)
            # A later version than it expects comes from a gateway that has learnt of one sooner.
            if want is None or not want.valid_from <= held <= want.calibration.version:
                outdated.append(sensor)
            if want and held < want.calibration.version:
                behind[sensor] = held
        return outdated, behind

    def calibration(self, sensor: int) -> Calibration | None:
        """None where it reads as it was installed."""
        want = self.expected([sensor])[sensor] if self.revision else None
        return want.calibration if want and want.calibration.version else None

    def learning(self, sensor: int) -> int:
        """Its `Site.learning_changes`. Revision 0 may open a period, which the installer then tells it of."""
        want = self.expected([sensor])[sensor] if self.revision or self._site.settings.learning else None
        return want.calibration.learning if want else 0

    def marks(self, sensors: Set[int]) -> frozenset[int]:
        """Those that their values should bear."""
        self.expected(sensors if self.revision else ())
        return frozenset(
            own.version << SENSOR_BITS | each for each in sensors if (own := self.calibration(each))
        )

    def letter(self, sensor: int) -> bytes:
        expected = self._expected[sensor]
        assert expected
        return Letter(expected.calibration).encode()

    def revisions(self, sensors: list[int]) -> dict[int, list[int]]:
        return revisions_made(self._site, sensors)

    def resolutions(self, sensors: Iterable[int]) -> dict[int, float]:
        """Of those that measure."""
        nodes = np.fromiter(sensors, np.int64)
        nodes = nodes[self._site.measures(nodes)]
        return dict(zip(nodes.tolist(), self._site.resolutions(nodes).tolist(), strict=True))

    def own_capacity_uc(self, sensor: int) -> float:
        """0 if it has the site's battery."""
        return self._site.own_mah.get(sensor, 0) * UC_PER_MAH

    def _work_out(self, sensors: NDArray[np.int64]) -> dict[int, Expected]:
        """A version counts the sensor's own changes, so a mesh has few however many revisions it has had."""
        site = self._site
        versions, valid_from = np.zeros((2, len(sensors)), np.int64)
        capacities_uc = np.zeros(len(sensors))
        for before, each in pairwise(site.lineage()):
            regauged = each.regauged(sensors)
            now, was = each.capacities_mah(sensors), before.capacities_mah(sensors)
            capacities_uc[now != was] = now[now != was] * UC_PER_MAH
            versions += _rewrites(before, each, sensors)
            valid_from[regauged] = versions[regauged]
        gauges = site.lanes_of(sensors), site.zeros(sensors), site.resolutions(sensors)
        columns = [column.tolist() for column in (versions, *gauges)]
        later = site.per_kelvin(sensors).tolist(), site.learning_changes(sensors).tolist()
        calibrations = map(Calibration, *columns, capacities_uc.tolist(), *later)
        return dict(zip(sensors.tolist(), map(Expected, calibrations, valid_from.tolist()), strict=True))


class MeshConfigs:
    """The gateways of one process share this. Whoever learns of revisions sets `current`, between rounds."""

    def __init__(self, site: Site) -> None:
        self._layouts, self._seen = MeshLayouts(), 0
        self.current = self.of(site)
        self.life = 0
        """That of the process, as in `routes.author`."""

    def of(self, site: Site) -> MeshConfig:
        later, surveys = site.lineage()[self._seen :], self._layouts.sites
        surveys += [each for each in later if each.resurveyed]
        self._seen += len(later)
        index = bisect_right(surveys, site.revision, key=lambda each: each.revision) - 1
        return MeshConfig(site, self._layouts.at(index))
