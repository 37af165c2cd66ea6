"""Random faults for `Stations`, within the fault bound, and a whole seeded run with them."""

from collections import Counter
from itertools import permutations

from harness.log.stations import BrokenPromise, Stations, Weather
from harness.log.workload import Rounds
from oddspan.log.node import ReplicaNode

RECOVERY_S = 15.0


class Faults:
    """Call it at every step. Each seed leaves out some kinds of fault, so that the others go deeper."""

    def __init__(self, stations, mean_gap_s=1.5):
        self.stations = stations
        self.random = stations.random
        self.mean_gap_s = mean_gap_s
        self.counts = Counter()
        self._backups = {name: [] for name in stations.names}
        self._rotting = self.random.choice(stations.names)
        kinds = [
            self.kill, self.reboot, self.blackout, self.cut_power_in_a_write, self.pause, self.isolate,
            self.cut_one_way, self.storm, self.fill_disk, self.slow_disk, self.wipe, self.roll_back,
            self.corrupt, self.rot,
        ]  # fmt: skip
        chosen = self.random.sample(kinds, self.random.randint(3, len(kinds)))
        self._kinds = chosen + [self.back_up, self.mend_one] + [self.heal] * (1 + len(chosen) // 4)
        for machine in stations.machines.values():
            machine.clock_rate = self.random.uniform(0.9, 1.1)

    def __call__(self):
        stations = self.stations
        if self.random.random() < stations.tick_s / self.mean_gap_s:
            kind, name = self.random.choice(self._kinds), self.random.choice(stations.names)
            if self.random.random() < 0.3:
                name = stations.leader() or name
            if kind(name, stations.machines[name]) is not False:
                self.counts[kind.__name__] += 1

    def kill(self, name, machine):
        self.stations.kill(name)

    def reboot(self, name, machine):
        self.stations.kill(name)
        self.stations.start(name)

    def blackout(self, name, machine):
        for each in self.stations.names:
            self.reboot(each, None)

    def cut_power_in_a_write(self, name, machine):
        machine.disk.cut_power = self.random.choice(("before", "after"))

    def pause(self, name, machine):
        machine.paused = True

    def isolate(self, name, machine):
        self.stations.isolate(name)

    def cut_one_way(self, name, machine):
        self.stations.cuts.add(self.random.choice(list(permutations(self.stations.names, 2))))

    def storm(self, name, machine):
        chance = self.random.uniform
        self.stations.weather = Weather(chance(0, 0.4), chance(0, 0.3), chance(0, 0.5), chance(0, 0.2))

    def fill_disk(self, name, machine):
        machine.disk.full = True

    def slow_disk(self, name, machine):
        machine.sync_s = self.random.uniform(0, 2)

    def back_up(self, name, machine):
        self._backups[name].append(machine.disk.synced)

    def wipe(self, name, machine):
        return self._lose(name, self.stations.restore)

    def roll_back(self, name, machine):
        backups = self._backups[name]
        return bool(backups) and self._lose(name, self.stations.restore, self.random.choice(backups))

    def corrupt(self, name, machine):
        return self._lose(name, self.stations.corrupt)

    def rot(self, name, machine):
        """Damages an old row at one station, where both the others hold it."""
        if len(self.stations.names) == 2:
            return False
        disks = [each.disk for each in self.stations.machines.values()]
        chain = self.random.choice(("round", "note"))
        held = min(disk.synced.state.saved.length(chain) for disk in disks)
        if not held or self.stations.lost:
            return False
        number = self.random.randrange(held)
        self.stations.machines[self._rotting].disk.damaged.add((chain, number))

    def mend_one(self, name, machine):
        machine.paused, machine.disk.full = False, False
        self.stations.start(name)

    def heal(self, name, machine):
        self.stations.heal()

    def _lose(self, name, how, *details):
        if self.stations.lost - {name}:
            return False
        how(name, *details)
        if self.random.random() < 0.7:
            self.stations.start(name)


def simulate(seed, seconds=60, replica_node=ReplicaNode):
    """Faults for `seconds`, then none: every round and every note that was asked for must then be saved."""
    stations = Stations(seed, "abc" if seed % 4 else "ab", replica_node=replica_node)
    rounds, faults, notes = Rounds(stations, stations.random.choice((0.25, 1.0))), Faults(stations), []

    def write_notes():
        if stations.random.random() < 0.02 and stations.running():
            name, note_id = stations.random.choice(stations.running()), str(stations.random.randrange(50))
            notes.append((note_id, stations.machines[name].replica_node, stations.submit(name, note_id)))

    stations.run(seconds, rounds, faults, write_notes)
    stations.heal()
    goal = rounds.due + 2
    replica_nodes = [machine.replica_node for machine in stations.machines.values()]

    def recovered():
        notes_done = all(saved.done() for _, asked, saved in notes if asked in replica_nodes)
        return notes_done and len(stations.rounds) >= goal and stations.settled()

    recovery_s = stations.run_until(recovered, RECOVERY_S, rounds)
    if recovery_s is None:
        raise BrokenPromise(f"no recovery: {[stations.status(name) for name in stations.names]}")
    if lost := {note_id for note_id, _, saved in notes if saved.done()} - {
        note.id for note in stations.notes
    }:
        raise BrokenPromise(f"the notes {lost} were confirmed, and are not in the log")
    if (
        stations.run_until(lambda: not any(m.disk.damaged for m in stations.machines.values()), 60, rounds)
        is None
    ):
        raise BrokenPromise("damage was never repaired")
    return stations, faults.counts, recovery_s
