"""The real firmware for a medium. Apart from world.py, as it brings in the routing and SciPy."""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh import install
from oddspan.mesh.radio import Firmware
from oddspan.mesh.route import Settings
from oddspan.site.model import Site


class Installer:
    """Commissions and boots the real firmware of some of a site's nodes."""

    def __init__(self, site: Site, settings: Settings, nodes: NDArray[np.int64]) -> None:
        self._site = site
        self._settings = settings
        self._nodes = nodes
        sensors = nodes[nodes < site.sensors]
        self._channel = dict(zip(sensors.tolist(), site.channels_of(sensors).tolist(), strict=True))
        self.survey = cache(site.survey)
        self.homes: list[int] = [row for row in np.unique(site.home_of(nodes)).tolist() if row >= 0]

    def commission(self) -> dict[int, bytes]:
        flash: dict[int, bytes] = {}
        for row in self.homes:
            flash |= install.commission(self.survey(row), self._settings)
        return {node: flash.get(node, b"") for node in self._nodes.tolist()}

    def boot(self, node: int, flash: bytes) -> Firmware:
        if node >= self._site.sensors:
            return install.boot_gateway(self.survey(node - self._site.sensors), flash, self._settings)
        return install.boot_sensor(node, self._channel[node], flash, self._settings)
