"""Start `oddspan up` on this machine, record its clients, throw faults at its processes, and check it all.

Everything goes into one folder: a copy of the site, the cluster's data, its logs,
`record.jsonl.gz` and `faults.jsonl`.
"""

import argparse
import json
import os
import random
import resource
import select
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from itertools import product
from pathlib import Path

import httpx
import numpy as np

from harness.promises import check, pier, reviser
from harness.promises.history import History
from harness.promises.outages import REJOIN_ROUNDS
from harness.promises.wires import Wires
from oddspan.launch.ports import Ports
from oddspan.site.load import load_site

ODDSPAN = [sys.executable, "-m", "oddspan"]
OUTAGE_S = 8.0
CALM_S = 4.0
RECOVERY_S = 60.0
SECTOR = 4096
LEAVE_OUT_S = 60.0
"""The cluster file's default, with which every scenario runs."""
STANDSTILL_S = 28.0
"""It pages after 15 s, and an absence after ten fed rounds."""


def host_faults(site_folder, hosts):
    """For each host, the fields that tell the checker what its loss takes away."""
    site = load_site(site_folder)
    owner = site.owner(hosts, np.arange(site.sensors + site.gateways))
    own = np.flatnonzero(~site.is_fed(np.arange(site.sensors)))
    whole = bool((owner[own] == owner[site.sensors + site.home[own]]).all())
    shares = (own[owner[own] == host].tolist() for host in range(hosts))
    return [{"sensors": share, "whole_meshes": whole} for share in shares]


def wait(failure, condition, within_s=RECOVERY_S):
    until_s = time.monotonic() + within_s
    while time.monotonic() < until_s:
        with suppress(httpx.HTTPError):
            if condition():
                return
        time.sleep(0.2)
    raise TimeoutError(f"{failure} within {within_s:g} s")


class Driver:
    """Stations and hosts go by their place in cluster.json: stations first, and any feed last."""

    def __init__(self, options, log, webhook, logger=None):
        self.pier = logger
        self.folder, self.log, self.webhook, self.clients = options.out, log, webhook, options.clients
        self.recorder = self.faults = self.wires = None
        self.dice = random.Random(options.seed)
        self.site = load_site(options.site)
        self.pace_s = self.site.round_seconds / options.speed
        self.processes = json.loads((self.folder / "data/cluster.json").read_text())["processes"]
        self.urls = [each["url"] for each in self.processes if each["role"] == "station"]
        self.stations = list(range(len(self.urls)))
        self.hosts = [at for at, each in enumerate(self.processes) if each["role"] == "host"]
        self.feeds = [at for at, each in enumerate(self.processes) if each["role"] == "feed"]
        self.shares = dict(zip(self.hosts, host_faults(self.folder / "site", len(self.hosts)), strict=True))
        self.restarted = {}
        self.reviser = reviser.Reviser(self.folder / "site", self.folder / "drafts", self.urls, self.dice)

    def record(self, folder):
        """Starts a recorder, and a list of faults beside its record."""
        folder.mkdir(exist_ok=True)
        self.faults = folder / "faults.jsonl"
        self.faults.touch()
        argv = [sys.executable, "-m", "harness.promises.record", *self.urls, "--webhook", self.webhook]
        argv += ["--out", folder / "record.jsonl.gz", "--clients", self.clients, "--seconds", 86400]
        argv += ["--fed"] * len(self.feeds)
        self.recorder = subprocess.Popen([str(word) for word in argv], stdout=self.log, stderr=self.log)

    def end_record(self):
        if self.recorder:
            self.recorder.terminate()
            self.recorder.wait()

    def lay_wires(self):
        """Starts every process again, so that it reaches the stations through proxies."""
        self.wires, everything = Wires(self.processes), self.stations + self.hosts + self.feeds
        for target in everything:
            self.stop(target)
            self.wires.lay(target)
        self.start(*everything)

    def signal(self, number, *targets):
        for target in targets:
            os.kill(self.processes[target]["pid"], number)

    def kill(self, *targets):
        self.signal(signal.SIGKILL, *targets)
        for target in targets:
            if child := self.restarted.pop(target, None):
                child.wait()

    def stop(self, target):
        """A station that is asked to stop leaves all its data in its two main files."""
        with open(os.pidfd_open(self.processes[target]["pid"])) as ended:
            self.signal(signal.SIGTERM, target)
            if not select.select([ended], [], [], RECOVERY_S)[0]:
                raise TimeoutError(f"a process did not stop within {RECOVERY_S:g} s")

    def start(self, *targets):
        for target in targets:
            child = subprocess.Popen(self.processes[target]["argv"], stdout=self.log, stderr=self.log)
            self.restarted[target], self.processes[target]["pid"] = child, child.pid

    def close(self):
        self.end_record()
        self.kill(*self.restarted)
        if self.wires:
            self.wires.close()

    def disk(self, station):
        return Path(self.processes[station]["data"])

    def get(self, station, path):
        return httpx.get(f"{self.urls[station]}/api/{path}", trust_env=False).raise_for_status().json()

    def statuses(self):
        return [self.get(station, "status") for station in self.stations]

    def settle(self, rounds=0):
        """Waits until all stations save, and some more, so that faults fall anywhere in a round."""
        wait("the stations did not all save again", self.all_save)
        time.sleep(CALM_S + rounds * self.pace_s + self.dice.uniform(0, min(self.pace_s, 10)))
        if crashed := [
            self.processes[at]["name"] for at, child in self.restarted.items() if child.poll() == 1
        ]:
            raise RuntimeError(f"{', '.join(crashed)} crashed after a restart; see driver.log")

    def all_save(self):
        return all(status["saving"] and status["serving"] for status in self.statuses())

    def says(self, station, words):
        return words in (self.get(station, "status")["reason"] or "")

    def is_whole(self, station):
        """Whether it serves all its rounds and events, and knows of no damage."""
        for path, key, after in ("rounds", "round", -1), ("events", "number", 0):
            while page := self.get(station, f"{path}?limit=1000&after={after}"):
                after = page[-1][key]
        return not self.get(station, "status")["stalls"]

    def roles(self):
        status, names = self.statuses()[0], [each["name"] for each in self.processes]
        ranked = sorted(
            self.stations, key=lambda s: (names[s] != status["leader"], names[s] not in status["pair"])
        )
        return dict(zip(("leader", "partner", "spare"), ranked, strict=False))

    @contextmanager
    def fault(self, what, targets, **fields):
        stations = [target for target in targets if target in self.stations]
        hosts = [target - len(self.stations) for target in targets if target in self.hosts]
        if len(targets) == len(hosts) == 1:
            fields |= self.shares[targets[0]]
        if {*targets} & {*self.feeds}:
            fields["feed"] = True
        print(time.strftime("%X"), what, flush=True)
        start = time.time()
        yield
        entry = {"what": what, "start": start, "end": time.time(), "stations": stations, "hosts": hosts}
        with self.faults.open("a") as out:
            print(json.dumps(entry | fields), file=out)

    def crash(self, what, targets, seconds=OUTAGE_S, meanwhile=None, **fields):
        with self.fault(what, targets, restart=True, **fields):
            self.kill(*targets)
            time.sleep(seconds)
            if meanwhile:
                meanwhile(targets[0])
        self.start(*targets)

    def lose_disk(self, what, station, damage):
        self.crash(what, [station], meanwhile=damage, damaged=[station])

    def pause(self, what, targets, seconds=OUTAGE_S):
        with self.fault(what, targets):
            self.signal(signal.SIGSTOP, *targets)
            try:
                time.sleep(seconds)
            finally:
                self.signal(signal.SIGCONT, *targets)

    def cut(self, what, lost, ways, seconds=OUTAGE_S, **fields):
        with self.fault(what, lost, **fields), self.wires.cut(ways):
            time.sleep(seconds)

    def forbid_writes(self, what, station):
        pid, unlimited = self.processes[station]["pid"], resource.RLIM_INFINITY
        with self.fault(what, [station]):
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, unlimited))
            time.sleep(OUTAGE_S)
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))

    def keep_copy(self, station):
        shutil.copytree(self.disk(station), self.folder / f"old-{station}")

    def old(self, station, copy="old"):
        shutil.rmtree(self.disk(station))
        shutil.copytree(self.folder / f"{copy}-{station}", self.disk(station))

    def empty(self, station):
        shutil.rmtree(self.disk(station))

    def replace(self, station):
        self.empty(station)
        self.replace_station(station)

    def replace_station(self, station, *options):
        command = "replace-station", self.processes[station]["name"], *options
        subprocess.run([*ODDSPAN, *command, "--cluster", self.folder / "data/cluster.toml"], check=True)

    def feed_says(self, station, words):
        return words in (self.get(station, "status")["feed_standstill"] or "")

    def accept_loss(self, restored):
        """Goes on from the backup of that station, while the others are empty."""
        for station in sorted(self.stations, key=lambda station: station != restored)[:-1]:
            wait("the station did not say that data is lost", partial(self.says, station, "have lost data"))
            self.kill(station)
            self.replace_station(station, "--accept-loss")
            self.start(station)
        wait("the stations did not all save again", self.all_save)

    def corrupt(self, station):
        """Noise in ten places of every file."""
        for path in sorted(self.disk(station).iterdir()):
            if path.is_file() and (size := path.stat().st_size):
                with path.open("r+b") as file:
                    for _ in range(10):
                        file.seek(self.dice.randrange(size))
                        file.write(self.dice.randbytes(64))

    def zero_sector(self, path, holding=b""):
        data = path.read_bytes()
        at = data.index(holding) if holding else self.dice.randrange(len(data))
        with path.open("r+b") as file:
            file.seek(at - at % SECTOR)
            file.write(bytes(SECTOR))
        print(f"    sector {at // SECTOR} of {len(data) // SECTOR} in {path.name}", flush=True)


def first_acknowledgement(d):
    """Faults are timed by acknowledgements, and the recorder can send none until an alarm has risen."""
    newest = partial(d.get, 0, f"events?before={2**53}")
    wait("no alarm was acknowledged", lambda: any(each["change"] == "acknowledged" for each in newest()))


def failover(d):
    """Each way of losing one station, in each role."""
    for role in ("leader", "leader", *d.roles()):
        d.crash(f"kill the {role}", [d.roles()[role]])
        d.settle()
        d.pause(f"pause the {role}", [d.roles()[role]])
        d.settle()
    for role in ("leader", "partner"):
        d.forbid_writes(f"fail the {role}'s writes", d.roles()[role])
        d.settle()


def disks(d):
    """Stations come back with old, empty and corrupt disks, also while the only other holder is down."""
    for station in d.stations:
        d.crash("kill a station", [station], meanwhile=d.keep_copy)
        d.settle()
    for damage in (d.old, d.empty, d.corrupt):
        for role in ("leader", "partner"):
            d.lose_disk(f"kill the {role}; {damage.__name__} disk", d.roles()[role], damage)
            d.settle()
        leader, partner, *spare = d.roles().values()
        with d.fault(f"only the dead leader holds the last rounds; {damage.__name__} disk", [], free=True):
            d.kill(*spare)
            time.sleep(CALM_S + 2 * d.pace_s)
            with d.fault("kill the pair", [leader, partner], restart=True, free=True, damaged=[partner]):
                d.kill(leader, partner)
                time.sleep(0.5)
                damage(partner)
            d.start(partner, *spare)
            time.sleep(OUTAGE_S)
            d.start(leader)
        d.settle()


def sectors(d):
    """A stopped station loses a 4 KiB sector of each file: one with a saved round, or any."""
    for role, with_a_round in product(("leader", "leader", "partner"), (True, False)):
        station = d.roles()[role]
        digest = bytes.fromhex(d.dice.choice(d.get(station, "rounds"))["digest"])
        with d.fault(f"stop the {role}; zero sectors", [station], restart=True, damaged=[station]):
            d.stop(station)
            d.zero_sector(d.disk(station) / "log.sqlite", digest if with_a_round else b"")
            d.zero_sector(d.disk(station) / "derived.sqlite")
            time.sleep(CALM_S)
        d.start(station)
        wait("the station did not serve everything again", partial(d.is_whole, station))
        d.settle()


def standstill(d):
    """Time stands still twice: everything is dead, and then every host is paused. For real time."""
    d.crash("kill everything", d.stations + d.hosts, 2.3 * d.pace_s)
    d.settle(4)
    d.pause("pause every host", d.hosts, 1.6 * d.pace_s)
    d.settle(3)


def outages(d):
    """Long absences of one station, of all but one, and of all."""
    for what, how, count in (("kill", d.crash, 1), ("pause", d.pause, 1), ("kill", d.crash, 2)):
        for order in (1, -1) if count < len(d.stations) else ():
            roles = list(d.roles().items())[::order][:count]
            names, targets = zip(*roles, strict=True)
            how(f"{what} the {' and '.join(names)} for 4 rounds", list(targets), 4 * d.pace_s)
            d.settle(1)
    d.crash("kill all stations", d.stations, 5 * d.pace_s)
    d.settle(3)
    d.pause("pause all stations", d.stations, 5 * d.pace_s)
    d.settle(3)


def runbook(d):
    """The leader is backed up as it runs, and later restored. Then a leader is lost for good and replaced."""
    leader = d.roles()["leader"]
    subprocess.run([*ODDSPAN, "backup", d.disk(leader), d.folder / f"backup-{leader}"], check=True)
    d.settle(1)
    d.lose_disk("kill the leader; restore its backup", leader, partial(d.old, copy="backup"))
    d.settle()
    d.lose_disk("kill the leader; replace it", d.roles()["leader"], d.replace)
    d.settle()


def restore(d):
    """Every disk is lost, with a revision that the backup lacks, while the hosts run on. Once in a run."""
    d.reviser.propose(0, *d.reviser.draft(reviser.zeros))
    d.settle(4)
    leader, kept, backup_s = d.roles()["leader"], max(d.reviser.saved), time.time()
    subprocess.run([*ODDSPAN, "backup", d.disk(leader), d.folder / f"last-backup-{leader}"], check=True)
    d.reviser.propose(0, *d.reviser.draft(reviser.zeros, d.reviser.add_sensors))
    d.settle(6)
    d.end_record()
    # The hosts install their nodes afresh, so this costs what their loss does.
    with d.fault(
        "lose every disk; restore a backup",
        d.stations + d.hosts + d.feeds,
        free=True,
        backup=backup_s,
        damaged=d.stations,
    ):
        d.kill(*d.stations)
        for station in d.stations:
            d.old(station, "last-backup") if station == leader else d.empty(station)
        d.record(d.folder / "restored")
        d.reviser.go_back(kept, d.folder / "restored/drafts")
        d.start(*d.stations)
        d.accept_loss(leader)
        for feed in d.feeds:
            wait("the feed did not miss the lost revision", partial(d.feed_says, leader, "recover-revisions"))
            argv = [*ODDSPAN, "recover-revisions", d.disk(feed), "--to", d.urls[leader], "--discard", "--yes"]
            subprocess.run(argv, check=True)
        # The checker counts rounds from the last that was served, and the new clients start at round 0.
        time.sleep(CALM_S)
    d.settle(5)
    d.reviser.propose(0, *d.reviser.draft(reviser.threshold, d.reviser.add_sensors))
    d.settle(12)


def between(some, others):
    return [*product(some, others), *product(others, some)]


def partitions(d):
    """The leader is cut off: wholly, each way alone, from the hosts, and from one or both stations."""
    for what, in_part, ways in (
        ("off", False, lambda leader, others: between([leader], others + d.hosts)),
        (
            "off one way, so that it is deaf",
            False,
            lambda leader, others: product(others + d.hosts, [leader]),
        ),
        (
            "off one way, so that it is mute",
            False,
            lambda leader, others: product([leader], others + d.hosts),
        ),
        ("from the stations", False, lambda leader, others: between([leader], others)),
        ("from its partner", len(d.stations) > 2, lambda leader, others: between([leader], others[:1])),
        ("from the hosts", True, lambda leader, others: between([leader], d.hosts)),
    ):
        leader, *others = d.roles().values()
        d.cut(f"cut the leader {what}", [leader], ways(leader, others), in_part=in_part)
        d.settle()


def long_partitions(d):
    """For 4 rounds: no two stations meet, one has the hosts to itself, or none has them."""
    seconds = 4 * d.pace_s
    d.cut("cut all stations apart", d.stations[1:], between(d.stations, d.stations), seconds)
    d.settle(2)
    for role in "leader", "partner":
        alone = d.roles()[role]
        others = [station for station in d.stations if station != alone]
        # The others count as lost, so whatever the lone one decides must be saved.
        d.cut(
            f"leave the hosts to the {role}", others, between(others, [alone, *d.hosts]), seconds, free=True
        )
        d.settle(2)
    d.cut("cut the hosts from all stations", d.stations, between(d.stations, d.hosts), seconds, free=True)
    d.settle(3)


def _revise_at_once(d, *edits):
    """Operators at different stations propose one edit each, on the same base."""
    drafts = [d.reviser.draft(edit) for edit in edits]
    with ThreadPoolExecutor() as pool:
        sent = zip(d.dice.sample(d.stations, len(drafts)), drafts, strict=True)
        for proposal in [pool.submit(d.reviser.propose, station, *draft) for station, draft in sent]:
            proposal.result()


def revisions(d):
    """The site is revised by command, by two operators at once, and while a host is dead."""
    d.reviser.by_command(d.roles()["partner"], *d.reviser.draft(reviser.threshold, reviser.zeros))
    d.settle(4)
    for edits in (reviser.k_and_top, reviser.order), (reviser.zeros, reviser.retire):
        _revise_at_once(d, *edits)
        d.settle(2)
    with d.fault("kill a host, and revise meanwhile", d.hosts[-1:], restart=True, free=True):
        d.kill(d.hosts[-1])
        d.reviser.propose(0, *d.reviser.draft(reviser.zeros, reviser.retire, reviser.order))
        time.sleep(3 * d.pace_s)
    d.start(d.hosts[-1])
    d.settle(5)
    d.reviser.propose(0, *d.reviser.draft(reviser.resolution))
    d.settle(12)


def growth(d):
    """Sensors are added, change channels, and are added while the leader is dead."""
    for edits in (d.reviser.add_sensors, reviser.order), (reviser.new_channel, reviser.swap_channels):
        d.reviser.propose(d.dice.choice(d.stations), *d.reviser.draft(*edits))
        d.settle(14)
    leader, partner, *spare = d.roles().values()
    draft = d.reviser.draft(d.reviser.add_sensors, reviser.retire)
    revise = partial(d.reviser.propose, partner, *draft)
    d.crash("kill the leader, and add sensors", [leader], meanwhile=lambda _: spare and revise())
    revise()
    d.settle(14)


def gateways(d):
    """A gateway is added, the order is reversed, and the one that was first is retired."""
    for edit in reviser.add_gateway, reviser.gateway_order, reviser.retire_gateway:
        d.reviser.propose(d.dice.choice(d.stations), *d.reviser.draft(edit))
        d.settle(14)


def lost_revisions(d):
    """The leader is lost in the middle of a revision, and disks are lost or damaged just after one."""
    d.reviser.propose(0, *d.reviser.draft(reviser.zeros))
    took_s = d.reviser.took_s
    for (what, how), asked in product((("kill", d.crash), ("pause", d.pause)), ("leader", "partner")):
        d.settle()
        roles, draft = d.roles(), d.reviser.draft(reviser.zeros, reviser.order, reviser.threshold)
        with ThreadPoolExecutor() as pool:
            proposal = pool.submit(d.reviser.propose, roles[asked], *draft)
            time.sleep(d.dice.uniform(0.3, 1) * took_s)
            how(f"{what} the leader as the {asked} takes a revision", [roles["leader"]])
            proposal.result()
    d.settle()
    leader = d.roles()["leader"]
    d.reviser.propose(leader, *d.reviser.draft(reviser.retire, reviser.k_and_top))
    with d.fault(
        "kill all stations after a revision; empty disk", d.stations, restart=True, damaged=[leader]
    ):
        d.kill(*d.stations)
        time.sleep(CALM_S)
        d.empty(leader)
    d.start(*d.stations)
    d.settle(1)
    leader, (base, draft) = d.roles()["leader"], d.reviser.draft(reviser.zeros)
    d.reviser.propose(leader, base, draft)
    with d.fault("stop the leader; zero a revision's sector", [leader], restart=True, damaged=[leader]):
        d.stop(leader)
        d.zero_sector(d.disk(leader) / "log.sqlite", draft.name.encode())
        time.sleep(CALM_S)
    d.start(leader)
    wait("the station did not serve everything again", partial(d.is_whole, leader))
    d.settle(5)


def one_host(d):
    """A pause and a death, short enough for real time."""
    d.pause("pause a host", d.hosts[:1], 3 * d.pace_s)
    d.settle(3)
    d.crash("kill a host", d.hosts[-1:], 3 * d.pace_s)
    d.settle(3)


def during_loss(d):
    """As one_host, once the first round is saved in which the site's events raise the loss on every link."""
    first = min(event.slot for event in d.site.events if event.action == "link_loss" and event.a < 0)
    while (d.statuses()[0]["last_saved"] or 0) < first // d.site.round_slots:
        time.sleep(0.2)
    one_host(d)


def hosts(d):
    """Hosts die and pause, and then everything dies at once."""
    d.pause("pause a host", d.hosts[:1], 6 * d.pace_s)
    d.settle(10)
    d.crash("kill a host", d.hosts[-1:], 6 * d.pace_s)
    d.settle(REJOIN_ROUNDS)
    d.crash("kill everything", d.stations + d.hosts)
    d.settle(REJOIN_ROUNDS)


def middle_host(d):
    """The middle host, which holds a gateway, pauses and then dies, with time to recover fully after each."""
    for what, how in (("pause", d.pause), ("kill", d.crash)):
        how(f"{what} the middle host", [d.hosts[len(d.hosts) // 2]], 6 * d.pace_s)
        d.settle(REJOIN_ROUNDS)


def _return_then_lose_a_neighbour(d, what, how, rounds):
    """While the middle host is away its neighbours adopt its border, and must not take that with them."""
    middle = len(d.hosts) // 2
    neighbour = d.dice.choice(d.hosts[middle - 1 : middle + 2 : 2])
    how(f"{what} a host for {rounds:g} rounds", [d.hosts[middle]], rounds * d.pace_s)
    later = d.dice.uniform(1, 3)
    time.sleep(later * d.pace_s)
    d.crash(f"kill its neighbour {later:.1f} rounds later", [neighbour], 3 * d.pace_s)
    d.settle(5)


def after_pause(d):
    """A host pauses for 2.5 rounds, and its neighbour dies 1 to 3 rounds after it resumes."""
    _return_then_lose_a_neighbour(d, "pause", d.pause, 2.5)


def after_long_pause(d):
    """The same, with a pause of 10 rounds."""
    _return_then_lose_a_neighbour(d, "pause", d.pause, 10)


def after_kill(d):
    """The same, but the first host is dead for 2.5 rounds."""
    _return_then_lose_a_neighbour(d, "kill", d.crash, 2.5)


def after_long_kill(d):
    """The same, but it is dead for 10 rounds."""
    _return_then_lose_a_neighbour(d, "kill", d.crash, 10)


def one_side(d):
    """With --fed: each side is down while the other alarms. Records are late, and the feed loses its disk."""
    for what, targets, side in ("hosts", d.hosts, "mesh"), ("feed", d.feeds, "fed"):
        with d.fault(f"kill the {what}", targets, restart=True, free=True, stands_still=side):
            d.kill(*targets)
            d.pier.damage()
            d.pier.silent.add(pier.HANGERS[-1])
            time.sleep(STANDSTILL_S)
            d.pier.silent.clear()
            time.sleep(STANDSTILL_S)
        d.start(*targets)
        d.settle(3)
    d.pier.behind.update([*pier.HANGERS[-4:], d.pier.damage()])
    d.crash("kill the leader while records are late", [d.roles()["leader"]])
    d.pier.behind.clear()
    d.settle()
    d.pier.damage()
    d.crash("kill the feed; empty disk", d.feeds, meanwhile=d.empty)
    d.settle(2)


def membership(d):
    """A station is away until it is left out. The two others restart in turn, and it is taken in again."""
    leader, partner, spare = d.roles().values()

    def has_left_out(name):
        return all(
            (x["left_out"], x["saving"], x["serving"]) == (name, True, True)
            for x in map(status, (leader, partner))
        )

    def status(station):
        return d.get(station, "status")

    name = d.processes[spare]["name"]
    with d.fault("kill the spare until it is left out", [spare], restart=True, free=True):
        d.kill(spare)
        wait("the spare was not left out", partial(has_left_out, name), LEAVE_OUT_S + RECOVERY_S)
        for station in partner, leader:
            if d.pier:
                d.pier.damage()
            d.crash("kill one of the two that are left", [station, *d.feeds * (station == leader)], free=True)
            wait("the two did not save again", partial(has_left_out, name))
            time.sleep(CALM_S)
    d.start(spare)
    wait("the spare was not taken in again", partial(has_left_out, None))
    d.settle(2)
    d.crash("kill the leader, once all three vote again", [d.roles()["leader"]])
    d.settle(1)


WIRED = partitions, long_partitions
SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (
        *(failover, disks, sectors, standstill, outages, runbook, one_host, during_loss, hosts, middle_host),
        *(after_pause, after_long_pause, after_kill, after_long_kill, revisions, lost_revisions),
        *(growth, gateways, partitions, long_partitions, restore, one_side, membership),
    )
}


def play(options, scenarios):
    """Leaves the record and the faults in `options.out`. Returns the stations that fail `oddspan verify`."""
    options.out.mkdir(parents=True)
    site = reviser.copy_site(options.site, options.out / "site")
    up = [
        *ODDSPAN,
        "up",
        site,
        "--data",
        options.out / "data",
        "--hosts",
        options.hosts,
    ]
    up += ["--port", options.port] if options.port else []
    up += ["--speed", options.speed, "--seed", options.seed, *["--no-spare"] * options.no_spare]
    with ExitStack() as stack:
        logger = None
        if getattr(options, "fed", False):
            pier.add_to(site)
            logger = stack.enter_context(closing(pier.Pier(site, options.seed)))
        log = stack.enter_context((options.out / "driver.log").open("a"))
        webhook = stack.enter_context(Ports()).prefer("127.0.0.1")
        up += ["--webhook", f"http://{webhook}/"]
        launcher = subprocess.Popen([str(word) for word in up], stdout=log, stderr=log)
        stack.callback(launcher.wait)
        stack.callback(launcher.terminate)
        while not (options.out / "data/cluster.json").exists():
            if launcher.poll() is not None:
                sys.exit(f"`oddspan up` ended:\n{Path(log.name).read_text()}")
            time.sleep(0.2)
        driver = stack.enter_context(closing(Driver(options, log, webhook, logger)))
        with_wires = set(WIRED) & set(scenarios)
        driver.record(options.out)
        if with_wires:
            with driver.fault(
                "restart everything behind proxies", driver.stations + driver.hosts + driver.feeds, free=True
            ):
                driver.lay_wires()
                wait("the stations did not all save again", driver.all_save)
        driver.settle(3 + 2 * bool(with_wires))
        for scenario in scenarios:
            scenario(driver)
    return [s for s in driver.stations if subprocess.run([*ODDSPAN, "verify", driver.disk(s)]).returncode]


def main():
    scenarios = " ".join(f"{name}: {scenario.__doc__}" for name, scenario in SCENARIOS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=scenarios)
    parser.add_argument("site", type=Path)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--hosts", type=int, default=3)
    parser.add_argument("--speed", type=float, default=1)
    parser.add_argument("--clients", type=int, default=50)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--port", type=int, help="as for `oddspan up`")
    parser.add_argument("--no-spare", action="store_true")
    parser.add_argument(
        "--fed", action="store_true", help="add a logger's channel beside the mesh; in real time"
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parser.parse_args()
    broken = bool(play(options, [first_acknowledgement, *map(SCENARIOS.get, options.scenarios)]))
    control = None
    if during_loss.__name__ in options.scenarios:
        run = [*ODDSPAN, "run", options.site, "--out", options.out / "control", "--seed", options.seed]
        rounds = ["--rounds", len(History.load(options.out / "record.jsonl.gz").rounds)]
        subprocess.run([str(word) for word in run + rounds], check=True, stdout=subprocess.DEVNULL)
        control = options.out / "control" / "rounds.jsonl"
    before = None
    for folder in options.out, options.out / "restored":
        if folder.exists():
            record, drafts = folder / "record.jsonl.gz", folder / "drafts"
            paths = options.out / "site", record, folder / "faults.jsonl"
            print(record)
            broken |= check.report(
                *paths, options.speed, control, drafts if drafts.exists() else None, before
            )
            before = record
    sys.exit(broken)


if __name__ == "__main__":
    main()
