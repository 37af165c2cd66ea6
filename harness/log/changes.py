"""A seeded run in which the membership keeps changing amid the other faults."""

from harness.log.faults import RECOVERY_S, Faults
from harness.log.stations import BrokenPromise, Stations
from harness.log.workload import Rounds
from oddspan.log.node import ReplicaNode

MACHINES, COPY = "abcd", "e"


class Changes(Faults):
    """Operators edit cluster files, one machine after another, and let two stations go on."""

    def __init__(self, stations):
        self.listed = stations.names
        stations.edit_files(MACHINES, COPY, at=COPY)
        stations.edit_files(self.listed, COPY)
        super().__init__(stations)
        self._kinds += [self.edit, self.edit, self.hand_out, self.go_on, self.go_on, self.back_up]
        self._order, self._waivers = None, []
        self._replaced = {}
        """Each station that has lost its vote by a waiver, and that waiver's `notes`."""

    def __call__(self):
        super().__call__()
        if self._order:
            self._give_order(*self._order)
        elif self._waivers and self._waivers[0].cancel():
            self._waivers = []
        for given in [each for each in self._waivers if each.done()]:
            self._waivers.remove(given)
            if not given.exception():
                self.counts["waiver"] += 1
                self._order = None
                if (waiver := given.result()).recalled:
                    self._replaced[waiver.gone] = waiver.notes
        for name, notes in list(self._replaced.items()):
            self.stations.lost.add(name)
            if (status := self.stations.status(name)) and status.serving and status.members.notes > notes:
                del self._replaced[name]

    def edit(self, name, machine):
        """One station is added, removed or exchanged."""
        kept = self.random.sample(self.listed, 2)
        third = self.random.choice(["", *(each for each in MACHINES if each not in kept)])
        self.listed = tuple(sorted([*kept, *third]))
        self.stations.edit_files(self.listed, COPY, at=self.random.sample(self.stations.names, 3))

    def hand_out(self, name, machine):
        self.stations.edit_files(self.listed, COPY)

    def go_on(self, name, machine):
        """A power cut that one station does not survive. The operator then tries for a while."""
        if self.stations.lost - {name} or self._waivers:
            return False
        self.stations.heal()
        self.hand_out(name, machine)
        self.blackout(name, machine)
        self.kill(name, machine)
        self._order = name, self.stations.now_s + 5

    def _give_order(self, gone, until_s):
        stations = self.stations
        name = self.random.choice(MACHINES)
        if stations.now_s > until_s or stations.lost - {gone}:
            self._order = None
        elif name in stations.running() and not self._waivers:
            self._waivers.append(stations.machines[name].replica_node.go_on_without(gone))

    def rot(self, name, machine):
        """A copy is one more station that could mend it, so it shows nothing new."""
        return False

    def _lose(self, name, how, *details):
        return False if self._waivers else super()._lose(name, how, *details)

    def finish(self):
        """The last edit must keep the two that vote, and reach every machine."""
        stations = self.stations
        voters = sorted(stations.members.voters)
        third = [name for name in (*self.listed, *MACHINES) if name not in voters]
        self.listed = tuple(sorted([*voters, *third][:3]))
        self.hand_out(None, None)


def simulate_changes(seed, seconds=90, replica_node=ReplicaNode):
    """Afterwards the three stations in the files must vote, and they and the copy hold every round."""
    stations = Stations(
        seed, "abc" if seed % 4 else "ab", replica_node=replica_node, leave_out_s=2 + seed % 3 * 3
    )
    rounds, faults = Rounds(stations, 1.0), Changes(stations)
    stations.run(seconds, rounds, faults)
    # No file cuts a link now, so that the membership shows before the last edit.
    for name in MACHINES:
        stations.edit_files([name], MACHINES.replace(name, "") + COPY, at=name)
    stations.heal()
    stations.run(RECOVERY_S, rounds)
    faults.finish()
    goal = rounds.due + 2

    def recovered():
        statuses = [stations.status(name) for name in (*faults.listed, COPY)]
        has_all = all(each.serving and each.saving and each.rounds >= goal for each in statuses)
        return has_all and stations.members.voters == {*faults.listed}

    if (recovery_s := stations.run_until(recovered, RECOVERY_S + 60, rounds)) is None:
        reasons = [stations.status(name).reason for name in stations.names]
        raise BrokenPromise(f"no recovery: {reasons}")
    return stations, faults.counts, recovery_s
