"""A seeded operator follows the runbook's procedures amid faults, on real stores and with the real tools.

Any number of disks may be emptied or restored from backups, and a step may be cut short or repeated. No
served record may ever change, unless a command has said that it gives rounds up. Even then, all that the
command had at hand must stay. Afterwards the runbook's remedies must get every station saving again.
"""

import shutil
from contextlib import suppress

from harness.log.disk import RealDisk
from harness.log.stations import BrokenPromise, Machine, Stations
from harness.log.workload import Rounds
from oddspan.errors import UserError
from oddspan.log import tools
from oddspan.log.node import ReplicaNode
from oddspan.log.reader import StoreReader

MACHINES, COPY = "abcd", "x"
LEAVE_OUT_S = 3


class Site(Stations):
    def __init__(self, seed, folder, names):
        self.folder, self.kept = folder, None
        """While a loss is being accepted, the end of what must stay."""
        self.exited = set()
        disks = {name: RealDisk(folder / name) for name in names}
        super().__init__(
            seed, names, replica_node=ReplicaNode, disks=disks, tick_s=0.1, leave_out_s=LEAVE_OUT_S
        )
        disks["a"].initialise(self.identity)
        self.machines |= {
            name: Machine(RealDisk(folder / name)) for name in MACHINES + COPY if name not in names
        }

    def _step(self, name, machine):
        try:
            super()._step(name, machine)
        except UserError:
            self.kill(name)
            self.exited.add(name)
        if name == COPY:  # It is far away, so its beats come late and seldom.
            machine.busy_until_s = self.now_s + self.random.uniform(0, 1.2)

    def _check_copies(self):
        """More disks are lost here than the fault bound allows."""

    def _check(self, name, machine):
        status = machine.replica_node.status
        for chain, served, known in ("round", status.rounds, self.rounds), ("note", status.notes, self.notes):
            first, machine.checked[chain] = machine.checked[chain], served
            for record in (
                machine.replica_node.reader.records(chain, first, served - first) if served > first else ()
            ):
                if known[record.number : record.number + 1] == [record]:
                    continue
                if record.number < len(known) and (not self.kept or record.number < self.kept.length(chain)):
                    raise BrokenPromise(f"{name} serves another {chain} {record.number} than was saved")
                known[record.number :] = [record]


class Operator:
    def __init__(self, site, copies):
        self.copies, self._last_loss, self._orders = copies, 0, []
        self.site, self.random, self.rounds = site, site.random, Rounds(site)
        self.listed, self.backups, self.told, self._kinds = site.names, [], [], []
        site.edit_files(self.listed, self.copies)
        self.start(copies)

    def do(self, step, *arguments):
        self.told.append(" ".join([f"{self.site.now_s:.0f}s", step.__name__, *map(str, arguments)]))
        step(*arguments)

    def wait(self, seconds):
        self.site.run(seconds, self.rounds)

    def draw(self, only=None):
        dice, name = self.random, self.random.choice(self.listed)
        some = "".join(dice.sample(self.listed, dice.randint(1, len(self.listed))))
        steps = [
            (self.stop, dice.choice((name, *self.copies))),
            (self.pause, dice.choice((name, *self.copies))),
            (self.cut_off, dice.choice((name, *self.copies))),
            (self.start, some),
            (self.start, some),
            (self.mend,),
            (self.act, name),
            (self.back_up, name),
            (self.lose, name, dice.random() < 0.3),
            (self.lose, some, dice.random() < 0.3),
            (self.lose, "".join(self.listed), dice.random() < 0.3),
            (self.replace, name, dice.random() < 0.5, dice.choice((None, None, 0, 1))),
            (self.go_on_without, name),
            (self.recall, *dice.sample(self.listed, 2)),
            (self.edit, "".join(sorted({*dice.sample(self.listed, 2), dice.choice(MACHINES)}))),
            (self.promote, "".join(sorted(dice.sample(MACHINES, dice.randint(2, 3))))),
        ]
        steps = [each for each in steps if only in (None, each[0].__name__)]
        # Each seed leaves out some kinds of step, so that the others go deeper.
        self._kinds = self._kinds or dice.sample(
            range(len(steps)), dice.randint(min(3, len(steps)), len(steps))
        )
        step = steps[dice.choice(self._kinds)]
        for _ in range(dice.choice((1, 1, 1, 2))):
            self.do(*step)
            self.wait(dice.choice((0, 0.3, 2, 6)))
        if self.site.kept and self._is_whole():
            self.site.kept = None

    # Faults

    def stop(self, name):
        self.site.kill(name)

    def pause(self, name):
        self.site.machines[name].paused = True

    def cut_off(self, name):
        self.site.isolate(name)

    def lose(self, names, from_backup=False):
        """Each is then started on an empty folder, or the first on a backup."""
        self._empty(*names)
        if from_backup and self.backups:
            shutil.copytree(self.random.choice(self.backups), self.site.folder / names[0])
        if self.random.random() < 0.7:
            self.start(names)

    # Procedures

    def start(self, names):
        for name in names:
            self.site.exited.discard(name)
            self.site.start(name)
            self.wait(self.random.choice((0, 0, 0.2, 0.3)))

    def mend(self):
        self.site.cuts = set()
        for machine in self.site.machines.values():
            machine.paused = False
        self.start((*self.listed, *self.copies))

    def act(self, name):
        if name in self.site.running():
            self.site.submit(name, f"action {len(self.told)}")

    def back_up(self, name):
        with suppress(UserError):
            tools.backup(self.site.folder / name, target := self.site.folder / f"backup-{len(self.told)}")
            self.backups.append(target)

    def go_on_without(self, gone):
        """The station that is named may only be paused or cut off."""
        asked = (name for name in self.site.running() if name in self.listed and name != gone)
        self._orders = [self.site.machines[name].replica_node.go_on_without(gone) for name in asked]

    def recall(self, away, gone):
        """One is left out, one of the pair fails, and the first takes its place. More may then fail."""
        self.mend()
        self.wait(4)
        self.stop(away)
        self.wait(LEAVE_OUT_S + 3)
        self.do(self.random.choice((self.stop, self.stop, self.pause, self.cut_off)), gone)
        self.start(away)
        self.wait(4)
        self.go_on_without(gone)
        self.wait(4)
        if len(pair := sorted({*self.listed} - {gone})) == 2 and self.random.random() < 0.7:
            stopped, lost = self.random.sample(pair, 2)
            self.do(self.stop, stopped)
            self.do(self.lose, lost)
            self.site.cuts, self.site.machines[gone].paused = set(), False
            self.do(self.start, gone)
            self.wait(4)

    def edit(self, listed):
        """A station that goes is stopped before the edit, or a while after it."""
        going, later_s = sorted({*self.listed} - {*listed}), self.random.choice((0, 0, 0.5, 3))
        self.site.kill(*going * (not later_s))
        self._empty(*{*listed} - {*self.listed})
        self.listed = tuple(listed)
        self.site.edit_files(listed, self.copies)
        self.start(listed)
        self.wait(later_s)
        self.site.kill(*going)

    def replace(self, name, accept_loss, answers=None):
        """With `answers`, the command is cut short once it has had so many."""
        site = self.site
        site.kill(name)
        site.run(2, self.rounds)
        heard = (each for each in site.running() if each in self.listed and (each, name) not in site.cuts)
        nodes = {each: site.machines[each].replica_node for each in heard}
        beats = {each: node._beat(name) for each, node in nodes.items() if node._open}
        if len(beats) < len(self.listed) - 1 and not tools.is_enough(name, beats):
            return
        asked = []

        def ask(other, request):
            if len(asked) == answers:
                raise UserError("cut short")
            asked.append(request)
            return nodes[other]._take(name, request, 0)

        with suppress(UserError):
            if doubts := tools.prepare_replacement(site.folder / name, name, beats, accept_loss, ask):
                self._accept(name, doubts)
            elif not site.kept:
                states = (
                    StoreReader(site.folder / name).head()[1],
                    *(each.report.state for each in beats.values()),
                )
                held = max((each.proposal.end if each.proposal else each.saved).size for each in states)
                if held < len(site.rounds) + len(site.notes):
                    raise BrokenPromise(f"replacing {name} is wrongly said to lose nothing")
        self.start(name)

    def promote(self, listed):
        """The former stations stay off until they are listed again, on an empty folder."""
        if self.backups:
            self.site.kill(*MACHINES)
            self._empty(*listed)
            self.wait(1)
            self.listed = tuple(listed)
            self.site.edit_files(listed, self.copies)
            shutil.copytree(self.random.choice(self.backups), folder := self.site.folder / listed[0])
            tools.promote(folder, listed[0], listed, lambda rounds, former: None)
            self._accept(listed[0], "promoted")
            self.start(listed)

    def recover(self):
        """Each status names its remedy. Returns whether every station and the copy then serve and save."""
        for _ in range(12):
            self.mend()
            if self.site.run_until(self._is_whole, 8, self.rounds) is not None:
                return True
            self._remedy()
        return False

    def _remedy(self):
        site = self.site
        said = {name: status for name in (*self.listed, *self.copies) if (status := site.status(name))}
        told = (name for name, status in said.items() if "must be emptied" in (status.reason or ""))
        spoilt = {name for name in told if said[name].last_loss != self._last_loss}
        spoilt |= site.exited & {*self.listed, *self.copies}
        lost = [name for name in self.listed if name in said and said[name].lost]
        known = {each for status in said.values() if status.members for each in status.members.stations}
        if spoilt:
            self.do(self.lose, "".join(sorted(spoilt)))
        elif not known:
            self.do(self.lose, self.listed[0], True)
        elif known.isdisjoint(self.listed):
            self.do(self.promote, "".join(self.listed))
        elif any(status.saving for status in said.values()):
            pass
        elif lost:
            self.do(self.replace, self.random.choice(lost), True)
        elif unlisted := known - {*self.listed}:
            self.do(self.go_on_without, min(unlisted))
            self.wait(1)
            if all("replace-station" in str(order.exception(0)) for order in self._orders):
                members = (each.members for each in said.values() if each.members)
                self.do(self.edit, "".join(sorted(max(members, key=lambda each: each.notes).stations)))

    def _accept(self, name, doubts):
        self.told.append(f"{self.site.now_s:.0f}s loss_accepted {doubts}")
        held = StoreReader(self.site.folder / name)
        self._last_loss = held.disks().last_loss
        self.site.kept = kept = held.head()[1].saved
        self.site.rounds, self.site.notes = held.rounds(0, kept.rounds), held.notes(0, kept.notes)

    def _empty(self, *names):
        self.site.kill(*sorted(names))
        for name in names:
            shutil.rmtree(self.site.folder / name, ignore_errors=True)

    def _is_whole(self):
        statuses = [self.site.status(name) for name in (*self.listed, *self.copies)]
        return (
            all(
                each and each.serving and each.pair and each.members.voters == {*self.listed}
                for each in statuses
            )
            and len({each.last_loss for each in statuses}) == 1
        )


def simulate_runbook(seed, folder, steps=8, only=None):
    """`only` names the one kind of step to draw."""
    site = Site(seed, folder, "abc" if seed % 4 else "ab")
    operator = Operator(site, COPY * (seed // 4 % 2))
    try:
        operator.wait(5)
        operator.back_up("a")
        for _ in range(steps):
            operator.draw(only)
        if not operator.recover():
            reasons = {name: status.reason for name in site.names if (status := site.status(name))}
            raise BrokenPromise(f"no recovery: {reasons}")
        operator.wait(3)
    except BrokenPromise as broken:
        broken.add_note("\n".join(operator.told))
        raise
    finally:
        site.kill(*site.names)
    return operator
