"""The real firmware for a medium. Apart from world.py, as it brings in the routing and SciPy."""

import hashlib
from functools import cache
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.install import Kit
from oddspan.mesh.radio import Firmware
from oddspan.mesh.settings import Settings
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

    def boot(self, node: int, flash: bytes) -> Firmware:
        if node >= self._site.sensors:
            return self.kit.boot_gateway(self.survey(node - self._site.sensors), flash)
        return self.kit.boot_sensor(node, self._channel[node], flash)
