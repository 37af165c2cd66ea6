"""One host's share of a site, from revision to revision."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from oddspan.errors import UserError
from oddspan.protocol.settings import Protocol, Settings
from oddspan.sim.installer import Installer
from oddspan.sim.medians import HostMedians
from oddspan.sim.medium import World, WorldChange
from oddspan.sim.world import Boot, build_world, hosts_around
from oddspan.site.history import History
from oddspan.site.model import FaultEvent, Site
from oddspan.station.setup import follows_revisions, settings_for


@dataclass(frozen=True)
class Staging:
    """How a site is played. No revision changes any of it."""

    protocol: Protocol
    hosts: int = 1
    index: int = 0
    cut_across: bool = False
    seed: int = 0
    rounds: int | None = None
    warmup: int = 0
    events: Sequence[FaultEvent] = ()
    boot: Boot | None = None
    """Stands in for the real firmware."""
    medians: HostMedians | None = None


class Share:
    """Under one revision. `before` is the share under an earlier one, which is being played."""

    def __init__(self, site: Site, staging: Staging, before: "Share | None" = None) -> None:
        if site.revision and not follows_revisions(staging.protocol):
            raise UserError(
                f"only the detector follows revisions; {staging.protocol} plays a site without any"
            )
        self.site, self._staging = site, staging
        self.resurveyed = any(
            each.resurveyed for each in site.lineage()[before.site.revision + 1 if before else 0 :]
        )
        self.nodes = site.share(staging.hosts, staging.index, staging.cut_across)
        self.sensors = self.nodes[self.nodes < site.sensors]
        self.settings: Settings = before.settings if before else settings_for(site, staging.protocol)
        self.installer: Installer = Installer(
            site, self.settings, self.nodes, before.installer if before else None
        )
        self.world = build_world(
            site,
            self.settings,
            self.nodes,
            staging.boot or self.installer.boot,
            {},
            seed=staging.seed,
            rounds=staging.rounds,
            warmup=staging.warmup,
            events=staging.events,
            medians=staging.medians,
        )
        self.around = hosts_around(site, self.world, staging.hosts, staging.cut_across)

    @property
    def turns(self) -> tuple[NDArray[np.int64], int]:
        """Its sensors' rings, and the rounds of a shift."""
        return self.installer.rings(self.sensors), self.installer.shift_rounds

    def with_flash(self, flash: Mapping[int, bytes]) -> World:
        return replace(self.world, flash=flash)

    def scripted(self, history: History) -> Iterator[tuple["Share", WorldChange]]:
        """Each of the later revisions, in the round that its folder is named after."""
        share = self
        for revision, site in zip(history.revisions[1:], history.sites[1:], strict=True):
            share, change = share.revised(site, revision.scripted or 0)
            yield share, change

    def revised(self, site: Site, number: int) -> tuple["Share", WorldChange]:
        """Under a later revision, and what becomes of the medium when that round begins."""
        share = Share(site, self._staging, self)
        if share.installer.timing == self.installer.timing:
            flash = share.installer.commission(site.installed_after(self.site.revision))
        else:
            # Other hosts' nodes are installed too, so even a cut mesh gets a whole schedule.
            everyone = share.installer.commission()
            flash = {node: each for node, each in everyone.items() if node not in share.world.retired}
        world = share.with_flash(flash)
        return share, WorldChange(number, world, share.around, share.installer.announce)
