"""Seeded faults for stations with real gateways, and the promises on the rounds that they save.

A history fails if one of these holds:

    lost     a verdict that some disk still held is saved neither as a round nor as late
    mixed    readings of different moments have one name, or a verdict has readings of another name
    order    a round's readings are older than those of the round before, or of one that its `after` names
    made up  more rounds are refused between two verdicts than there was time for
    stuck    without faults, rounds with every gateway are not saved again, also with a station away for good
"""

import logging
import random
import tempfile
from collections import Counter, defaultdict
from itertools import combinations
from pathlib import Path

from harness.log.stations import BrokenPromise
from harness.log.wired import wired
from oddspan.gateway import FRESH_S
from oddspan.log.decision import Decision
from oddspan.log.late import verdict_digest

ROUND_S = 2
SKEW_S = 0.3
"""Gateways that keep in touch with a station begin a round within this of each other."""
RECOVERY_S = 90
KINDS = (
    "cut cut tangle move heal mend kill start start pause pause suspend gateway gateways gateways power"
    " wrong_clock revise revise_apart hang image disk folder restore"
)


def require(condition, complaint):
    if not condition:
        raise BrokenPromise(complaint)


class History:
    def __init__(self, cluster, seed):
        self.cluster, self.stations, self.random = cluster, cluster.stations, random.Random(f"faults {seed}")
        self.counts = Counter()
        self._names, self._rows = self.stations.names, list(cluster.reach)
        self._owed = {name: set() for name in self._names}
        self._unsynced = {name: set() for name in self._names}
        self._images, self._backup = {}, None
        self._judged = 0

    def __call__(self):
        self._note_synced()
        self.cluster()
        for name, decision in self.cluster.judged[self._judged :]:
            self._unsynced[name].add(verdict_digest(decision))
        self._judged = len(self.cluster.judged)

    def _on_disk(self, name):
        return {draft.digest for draft in self.stations.machines[name].disk.synced.pending.values()}

    def _note_synced(self):
        for name, unsynced in self._unsynced.items():
            if synced := unsynced and unsynced & (self._on_disk(name) | self.stations.verdicts):
                self._owed[name] |= synced
                unsynced -= synced

    def _some(self, items, share=0.5):
        return [each for each in items if self.random.random() < share]

    def fault(self):
        kind = self.random.choice(KINDS.split())
        getattr(self, kind)(self.random.choice(self._names), self.random.choice(self._rows))
        self.counts[kind] += 1

    # The faults

    def cut(self, name, row):
        self.stations.cuts = set()
        self.stations.isolate(name)
        sides = {name}, set(self._names) - {name}
        self.cluster.reach = {row: self.random.choice(sides) for row in self._rows}

    def tangle(self, name, row):
        cut = self._some(combinations(self._names, 2))
        self.stations.cuts = {pair for one, other in cut for pair in ((one, other), (other, one))}

    def move(self, name, row):
        self.cluster.reach[row] = set(self._some(self._names))

    def heal(self, name=None, row=None):
        self.stations.cuts, self.cluster.reach = set(), dict.fromkeys(self._rows, frozenset(self._names))

    def mend(self, name, row):
        """The gateways' links return before the stations'."""
        cuts = self.stations.cuts
        self.heal()
        self.stations.cuts = cuts
        self.stations.run(2 * ROUND_S, self)
        self.heal()

    def kill(self, name, row=None):
        self._note_synced()
        self.stations.kill(name)
        self._unsynced[name].clear()

    def start(self, name=None, row=None, share=0.7):
        for name in self._some(self._names, share):
            self.stations.start(name)
            self.stations.machines[name].paused = False
        for row in self._some(self._rows, share):
            self.cluster.suspended.discard(row)
            if row not in self.cluster.ports:
                self.cluster.start(row)

    def pause(self, name, row):
        self.stations.machines[name].paused ^= True

    def hang(self, name, row):
        """The leader's port server comes to its reports only after the gateways have gone on without it."""
        name = self.stations.leader() or name
        self.cluster.hung = {name}
        self.stations.run(2 * ROUND_S, self)
        self.cluster.reach = dict.fromkeys(self._rows, set(self._names) - {name})
        for row in self._some(self._rows, 0.8):
            self.cluster.start(row)
        cuts = set(self.stations.cuts)
        self.stations.isolate(name)
        self.stations.run(4 * ROUND_S, self)
        self.stations.cuts = cuts
        self.stations.run(ROUND_S, self)
        self.cluster.hung = set()

    def suspend(self, name, row):
        self.cluster.suspended ^= {row}

    def gateway(self, name, row):
        """Its last write may not have reached the disk."""
        self.cluster.stop(row)
        if self.random.random() < 0.5:
            del self.cluster.files_of(row)["round"][-1:]

    def gateways(self, name, row):
        for row, reach in self.cluster.reach.items():
            self.gateway(name, row)
            self.cluster.reach[row] = self.random.choice([reach, set(self._names) - reach or reach])
            self.cluster.start(row)

    def power(self, name, row):
        for name in self._names:
            self.kill(name)
        for row in self._rows:
            self.gateway(name, row)
        self.stations.now_s += self.random.choice([3, 20, 50_000])
        for machine in self._some([*self._names, *self._rows], 0.2):
            self.cluster.errors_s[machine] = -self.stations.identity.start_s - self.stations.now_s
        self.start()

    def wrong_clock(self, name, row):
        machines = self.random.choice([[name], [row], [name, row], [*self._names, *self._rows]])
        error_s = self.random.choice([0, -3, 3, -20, 20, -240, 240, 365 * 86_400])
        self.cluster.errors_s |= dict.fromkeys(machines, error_s)

    def revise(self, name, row):
        if not (port_server := self.cluster.port_servers.get(self.stations.leader())):
            return
        revisions, site = port_server._pair.revisions, self.cluster.site
        base, edited = revisions.history().site.revision, site.folder / "edited.toml"
        text = (site.folder / "site.toml").read_text()
        edited.write_text(text.replace("threshold = ", f"threshold = {self.counts['revise'] + 1}"))
        if revisions.saved:
            revisions.propose(site.files.replacing({"site.toml": edited}), base, "")

    def revise_apart(self, name, row):
        """One station and one gateway miss a revision, and outlast the gateways that have it."""
        self.cut(name, row)
        self.cluster.reach = dict.fromkeys(self._rows, frozenset(self._names) - {name}) | {row: {name}}
        self.stations.run(2 * ROUND_S, self)
        self.revise(name, row)
        self.counts["revise"] += 1
        self.stations.run(4 * ROUND_S, self)
        for other in set(self._rows) - {row}:
            self.cluster.stop(other)

    def image(self, name, row):
        stations = self.stations
        self._images[name] = stations.machines[name].disk.synced
        images = {name: machine.disk.synced for name, machine in stations.machines.items()}
        if stations.settled() and not any(each.state.proposal for each in images.values()):
            self._backup = images, len(stations.rounds), len(stations.notes)

    def disk(self, name, row):
        """An old or an empty one, within the fault bound."""
        if not self.stations.lost - {name}:
            self.kill(name)
            self._owed[name] -= self._on_disk(name)
            self.stations.restore(name, self._images.get(name))
            self.stations.start(name)

    def folder(self, name, row):
        self.cluster.lose_folder(row)
        self.cluster.start(row)

    def restore(self, name, row):
        """Every station goes back, and the loss is accepted. The gateways run on."""
        if not self._backup:
            return
        self.check_rounds()
        stations, (images, rounds, notes) = self.stations, self._backup
        for name, image in images.items():
            self.kill(name)
            self._owed[name].clear()
            stations.machines[name].disk.restore(image)
            stations.start(name)
        stations.lost, stations._in_flight, self._images = set(), [], {}
        del stations.rounds[rounds:], stations.notes[notes:]

    # The checks

    def check_rounds(self):
        taken = defaultdict(list)
        for row, name, at_s in self.cluster.taken:
            taken[name].append((row, at_s))
        for name, readings in taken.items():
            require(readings[-1][1] - readings[0][1] <= ROUND_S + FRESH_S, f"mixed: {name} names {readings}")
        for _, verdict in self.cluster.judged:
            require(taken[verdict.name], f"mixed: no gateway took readings as {verdict.name}")
            for earlier in filter(taken.get, verdict.after):
                proved = taken[earlier][0][1] <= taken[verdict.name][-1][1] + SKEW_S
                require(proved, f"order: {verdict.name} claims to come after {earlier}")
        last_s, refused = None, 0
        for decision in self.stations.decisions():
            if decision.status == "refused":
                refused += 1
                continue
            known = {(row, round(at_s)) for row, at_s in taken[decision.name]}
            moments = self.cluster.moments(decision)
            require(known and known >= moments.items(), f"mixed: round {decision.round} has {moments}")
            first_s, latest_s = taken[decision.name][0][1], taken[decision.name][-1][1]
            if last_s is not None:
                require(latest_s > last_s - SKEW_S, f"order: round {decision.round} is older than the last")
                fits = refused * ROUND_S <= latest_s - last_s + SKEW_S
                require(fits, f"made up: the {refused} refusals before round {decision.round}")
            last_s, refused = first_s, 0

    def _recover(self):
        stations, since_s = self.stations, self.stations.now_s + 2 * ROUND_S
        owed = set().union(*self._owed.values(), *self._unsynced.values())
        queued = set().union(*map(self._on_disk, stations.running()))

        def drained():
            return all(queued.isdisjoint(self._on_disk(name)) for name in stations.running())

        def whole():
            moments = (
                self.cluster.moments(Decision.decode(stations.rounds[-1].body)) if stations.rounds else {}
            )
            return len(moments) == len(self._rows) and min(moments.values()) >= since_s

        stations.run_until(lambda: whole() and drained() and owed <= stations.verdicts, RECOVERY_S, self)
        require(whole(), f"stuck: {[stations.status(name) for name in self._names]}")
        require(owed <= stations.verdicts, f"lost: {len(owed - stations.verdicts)} verdicts")
        require(drained(), "stuck: a draft stays in its queue")

    def live(self):
        self.stations.run(3 * ROUND_S, self)
        for _ in range(self.random.randint(3, 14)):
            self.fault()
            self.stations.run(self.random.choice([0.05, 1, 2, 5, 9, 16]), self)
        self.heal()
        self.start(share=1)
        self.cluster.errors_s = {}
        self._recover()
        self.kill(away := self.random.choice(self._names))
        self._owed[away].clear()
        for row in self._rows:
            self.cluster.start(row)
        self._recover()
        self.check_rounds()


def simulate(seed):
    """Raises BrokenPromise. Returns how many faults of each kind, rounds and late verdicts there were."""
    logging.disable()
    try:
        with (
            tempfile.TemporaryDirectory() as folder,
            wired(Path(folder), 1 + seed % 3, ROUND_S, seed) as cluster,
        ):
            history = History(cluster, seed)
            history.live()
    finally:
        logging.disable(logging.NOTSET)
    return history.counts + Counter(rounds=len(cluster.stations.rounds), late=len(cluster.stations.late()))
