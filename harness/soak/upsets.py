"""Faults that are timed to a scenario's revisions, as random ones would seldom fall there."""

import copy
import random
from collections import Counter

from harness.soak.revisions import KINDS as REVISION_KINDS
from oddspan.log.revisions import revision_id
from oddspan.site.load import load_site

KINDS = "cut_off_host", "restore"
EVERYTHING = {"upsets": KINDS, "revision_kinds": (*REVISION_KINDS, *["sort_gateways"] * 4)}
"""For a scenario with revisions."""
_LEAD_ROUNDS = 6


class Upsets:
    """Call it at every step."""

    def __init__(self, world):
        self.counts = Counter()
        self._world, scenario = world, world.scenario
        self._random = rng = random.Random(f"upsets {scenario.seed}")
        plans = scenario.script.plans
        self._lost = rng.choice(range(1, len(plans))) if "restore" in scenario.upsets else None
        """The first revision that the backup lacks."""
        self._backup, self._restore_after = None, rng.choice([0, 1, 3, 8])
        self._host, self._cut_off = rng.choice(list(world.shelves)), range(0)
        if "cut_off_host" in scenario.upsets and scenario.hosts > 1:
            self._cut_off = range(
                max(1, plans[1].round - _LEAD_ROUNDS), plans[1].round + rng.choice([4, 8, 20])
            )

    def __call__(self):
        world, stations = self._world, self._world.stations
        if self._cut_off:
            cuts = {pair for name in stations.names for pair in ((name, self._host), (self._host, name))}
            if world.round in self._cut_off:
                world.network.cuts |= cuts
                self.counts["cut_off_host"] = 1
            elif world.round >= self._cut_off.stop:
                world.network.cuts -= cuts
                self._cut_off = range(0)
        if self._lost is None:
            return
        disks = [machine.disk for machine in stations.machines.values()]
        if not any(disk.store().has_note(revision_id(self._lost)) for disk in disks) and not self._backup:
            if stations.notes and not stations.lost and not any(disk.synced.state.proposal for disk in disks):
                self._backup = [disk.synced for disk in disks], len(stations.rounds), len(stations.notes)
        elif not self._backup:
            self._lost = None
        elif world.round >= world.scenario.script.plans[self._lost].round + self._restore_after and any(
            note.id == revision_id(self._lost) for note in stations.notes
        ):
            self._restore()

    def _restore(self):
        """The stations go back to the backup. The lost revisions come again later, with other zeros."""
        world, stations, (images, rounds, notes) = self._world, self._world.stations, self._backup
        stations.kill(*stations.names)
        for machine, image in zip(stations.machines.values(), images, strict=True):
            machine.disk.restore(image)
        stations.lost, stations._in_flight = set(), []
        del stations.rounds[rounds:], stations.notes[notes:], world.saved[rounds:]
        script = world.scenario.script = copy.copy(world.scenario.script)
        script.plans, first = copy.deepcopy(script.plans), world.round + self._random.choice([0, 0, 4, 10])
        for later, plan in enumerate(script.plans[self._lost :]):
            plan.round = max(plan.round, first + later, script.plans[self._lost + later - 1].round + 1)
            plan.zero = {sensor: zero + 700 * (sensor % 3 == 0) for sensor, zero in plan.zero.items()}
        folder = world.site.folder
        (folder / "revisions").rename(folder / "lost")
        script.write(folder)
        world.site = load_site(folder)
        stations.heal()
        self._lost, self.counts["restore"] = None, 1
