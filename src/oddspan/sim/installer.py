"""The real firmware for a medium. Apart from world.py, as it brings in the routing and SciPy."""

import hashlib
from functools import cache
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.install import Kit
from oddspan.mesh.radio import Firmware
from oddspan.mesh.settings import Settings
from oddspan.net.health import hops_and_parents
from oddspan.net.life import MOST_HOPS
from oddspan.site.model import Site

FLASH_VERSION: Final = 2
"""Raise this when the firmware can no longer boot from earlier flash. Hosts then commission afresh."""


class Installer:
    """Commissions and boots the real firmware of some of a site's nodes."""

    def __init__(self, site: Site, settings: Settings, nodes: NDArray[np.int64]) -> None:
        self._site = site
        self.kit = Kit(settings, site.extent)
        self._nodes = nodes
        sensors = nodes[nodes < site.sensors]
        self._channel = dict(zip(sensors.tolist(), site.channels_of(sensors).tolist(), strict=True))
        self.survey = cache(site.survey)
        self.homes: list[int] = [row for row in np.unique(site.home_of(nodes)).tolist() if row >= 0]

    def fingerprint(self) -> bytes:
        """A digest of all that `commission` starts from."""
        digest = hashlib.sha256(repr((self.kit.settings, self.kit.timeline)).encode())
        for row in self.homes:
            for part in vars(self.survey(row)).values():
                digest.update(np.asarray(part, "<f8").tobytes())
        return digest.digest()

    def commission(self) -> dict[int, bytes]:
        flash: dict[int, bytes] = {}
        for row in self.homes:
            flash |= self.kit.commission(self.survey(row))
        return {node: flash.get(node, b"") for node in self._nodes.tolist()}

    @property
    def shift_rounds(self) -> int:
        """0 where the first tree serves for good."""
        timeline = self.kit.timeline
        grows = any(map(timeline.growth, range(timeline.shift_rounds)))
        return timeline.shift_rounds if grows and self.kit.settings.protocol != "raw" else 0

    def rings(self, sensors: NDArray[np.int64]) -> NDArray[np.int64]:
        """Of some of its sensors; 0 for one without a path."""
        rings, homes = np.zeros_like(sensors), self._site.home_of(sensors)
        for row in self.homes:
            survey, own = self.survey(row), homes == row
            hops = hops_and_parents(survey)[0][np.searchsorted(survey.nodes, sensors[own])]
            rings[own] = row * MOST_HOPS + hops.clip(0, MOST_HOPS - 1)
        return rings

    def boot(self, node: int, flash: bytes) -> Firmware:
        if node >= self._site.sensors:
            return self.kit.boot_gateway(self.survey(node - self._site.sensors), flash)
        return self.kit.boot_sensor(node, self._channel[node], flash)
