"""The real firmware for a medium. Apart from world.py, as it brings in the routing and SciPy."""

import hashlib
from collections.abc import Mapping, Set
from functools import cached_property
from typing import Final

import numpy as np
from numpy.typing import NDArray

from oddspan.mesh.baselines import raw
from oddspan.mesh.config.versions import MeshConfigs
from oddspan.mesh.install import VALUE_BYTES, Kit
from oddspan.mesh.planner.graph import HUB_LINKS
from oddspan.mesh.planner.trunk import Traffic
from oddspan.mesh.planner.wear import SHIFT_ROUNDS
from oddspan.mesh.surveys import Surveys
from oddspan.mesh.upgrade import upgraded
from oddspan.protocol.health import hops_and_parents
from oddspan.protocol.life import MOST_HOPS
from oddspan.protocol.radio import Firmware
from oddspan.protocol.settings import Settings
from oddspan.site.model import Site

FLASH_VERSION: Final = 5
"""Raise this when the firmware can no longer boot from earlier flash. Hosts then install new routes, and
keep the rest as in mesh/upgrade.py."""
LASTING_VERSION: Final = 4
"""The first whose flash has its lasting fields where they are today."""


class Installer:
    """Commissions and boots the real firmware of some of a site's nodes, under one revision.

    `before` is the installer of an earlier revision, whose gateways are still running.
    `settled` is as in `Kit`.
    """

    def __init__(
        self,
        site: Site,
        settings: Settings,
        nodes: NDArray[np.int64],
        before: "Installer | None" = None,
        settled: Traffic | None = None,
    ) -> None:
        self._site, first = site, site.lineage()[0]
        self._settings, self._raw = settings, settings.protocol == "raw"
        self._surveys: Surveys = (
            before._surveys
            if before
            else Surveys(settings.round_slots, VALUE_BYTES.get(settings.protocol, 0))
        )
        kit = Kit(settings, site.timed.extent, self._surveys, settled)
        self._firmware, self.timing = raw.RawKit(settings) if self._raw else kit, kit.timetable
        """All nodes must share the timing. It is in no letter, so under another all are installed afresh."""
        self._configs: MeshConfigs = before._configs if before else MeshConfigs(site)
        self._config = self._configs.of(site) if before else self._configs.current
        self._addresses = site.addresses(nodes).tolist()
        gateways, sensors = nodes[nodes >= site.sensors], nodes[nodes < first.sensors]
        self._row = dict(
            zip(site.addresses(gateways).tolist(), (gateways - site.sensors).tolist(), strict=True)
        )
        self._channel = dict(zip(sensors.tolist(), first.channels_of(sensors).tolist(), strict=True))
        """As installed. A later sensor's is in its flash."""
        self.survey = self._config.layout.survey
        self.homes: list[int] = [row for row in np.unique(site.home_of(nodes)).tolist() if row >= 0]
        for row in self._row.values() if site.revision else ():
            # Now, and not in mid-round: its neighbours' sensors may come as guests.
            if site.in_use([site.sensors + row])[0]:
                self._config.expected(self.survey(row).nodes[:-1].tolist())

    @cached_property
    def fingerprint(self) -> bytes:
        """A digest of all that `commission` starts from."""
        digest = hashlib.sha256(repr((self._settings, self.timing)).encode())
        for row in self.homes:
            for part in vars(self.survey(row)).values():
                digest.update(np.asarray(part, "<f8").tobytes())
        return digest.digest()

    def commission(self, only: Set[int] | None = None) -> dict[int, bytes]:
        flash: dict[int, bytes] = {}
        for row in self.homes:
            flash |= self._firmware.commission(self._config, row, only)
        return {node: flash.get(node, b"") for node in self._addresses if only is None or node in only}

    def recommission(self, former: Mapping[int, bytes]) -> dict[int, bytes]:
        """New routes for all. Each node keeps the records in its `former` flash."""
        fresh, kept = self.commission(), () if self._raw else former
        return {
            node: upgraded(former[node], each, node in self._row) if node in kept else each
            for node, each in fresh.items()
        }

    def begin_life(self, life: int) -> None:
        """For each gateway that boots from now on, under this revision or a later one."""
        self._configs.life = life

    def announce(self) -> None:
        """Tell the running gateways that its revision is in force."""
        self._configs.current = self._config

    @property
    def shift_rounds(self) -> int:
        """0 where the first tree serves for good."""
        return 0 if self._raw else SHIFT_ROUNDS

    def rings(self, sensors: NDArray[np.int64]) -> NDArray[np.int64]:
        """Of some of its sensors; 0 for one without a path. Hubs take turns, so they form the last."""
        rings, homes = np.zeros_like(sensors), self._site.home_of(sensors)
        for row in self.homes:
            survey, own = self.survey(row), homes == row
            at, degrees = np.searchsorted(survey.nodes[:-1], sensors[own]), np.diff(survey.starts)
            hubs = (not self._raw) & (degrees[at] > HUB_LINKS * np.median(degrees))
            hops = np.where(hubs, MOST_HOPS, hops_and_parents(survey)[0][at])
            hops[survey.batteries[at] > 1] = 0  # Their neighbours take no turns at what these can bear.
            rings[own] = row * MOST_HOPS + hops.clip(0, MOST_HOPS - 1)
        return rings

    def boot(self, node: int, flash: bytes) -> Firmware:
        if node in self._row:
            return self._firmware.boot_gateway(self._configs, self._row[node], flash)
        return self._firmware.boot_sensor(node, self._channel.get(node, 0), flash)
