"""Start stations and real gateways, record their clients, throw overlapping faults at them, and check it all.

The gateways are `logger.py`, and the rules are in `takings.py`. A seed picks the faults, but not how the
processes interleave.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from itertools import product
from pathlib import Path

from harness.promises import logger, reviser, takings
from harness.promises.drive import ODDSPAN, RECOVERY_S, Driver, between, wait
from harness.promises.wires import Wires
from harness.releases import later_release
from oddspan.launch.ports import Ports
from oddspan.log.seating import LEAVE_OUT_S

STORM_S = 25.0
MEAN_GAP_S = 2.5
FAULT_S = 0.5, 14.0
PATIENCE_S = 60.0
"""journal/round-numbers.md: after a short outage, a leader waits so long for a station that is away."""
CLOCK_ERRORS_S = -400 * 86400, -3600, -20, -4, 4, 20, 3600, 400 * 86400
SETTINGS = """\
name = "Storms"
round_seconds = {}

[channels.strain]
resolution = 0.1
k = 2
threshold = 400
top = 2

[channels.mark]
resolution = 1
k = 1
top = 20
"""


def write_site(folder, gateways, round_s):
    folder.mkdir(parents=True)
    owned = [(row, *each) for row in range(gateways) for each in logger.sensors(row).items()]
    tables = {
        "sensors.csv": ["sensor,channel,x,y,z", *(f"{s},{c},{x},0,0" for x, (_, s, c) in enumerate(owned))],
        "gateways.csv": ["gateway,x,y,z", *(f"G{row},{100 * row},1,0" for row in range(gateways))],
        "links.csv": ["a,b,loss", *(f"{sensor},G{row},0" for row, sensor, _ in owned)],
    }
    (folder / "site.toml").write_text(SETTINGS.format(round_s))
    for name, lines in tables.items():
        (folder / name).write_text("\n".join(lines) + "\n")


class WiredDriver(Driver):
    """Its `hosts` are real gateways. Every process has its own wires and its own wall clock."""

    def __init__(self, options, log, ports):
        self.options, self.folder, self.log, self.clients = options, options.out, log, options.clients
        self.dice, self.pace_s = random.Random(options.seed), options.round_seconds
        self.recorder, self.restarted, self.faults = None, {}, self.folder / "faults.jsonl"
        self.cluster = self.folder / "data/cluster.toml"
        self.webhook = ports.prefer("127.0.0.1")
        write_site(self.folder / "site", options.gateways, options.round_seconds)
        stations = [self._station(name, ports) for name in ("ab" if options.no_spare else "abc")]
        self.processes = [*stations, *map(self._gateway, range(options.gateways))]
        self.urls = [each["url"] for each in stations]
        self.everything = list(range(len(self.processes)))
        self.stations, self.hosts = self.everything[: len(stations)], self.everything[len(stations) :]
        self.reviser = reviser.Reviser(self.folder / "site", self.folder / "drafts", self.urls, self.dice)
        self.shares, self.feeds, self.pier = {gateway: {} for gateway in self.hosts}, [], None
        self._write_cluster(stations)
        self.wires = Wires(self.processes)
        for target in self.everything:
            self.wires.lay(target)
            self.set_clock(target, 0)
        self.python = options.upgrade_from or sys.executable
        self.ahead = Counter()
        """By how many releases each process has been upgraded."""

    def _station(self, name, ports):
        argv = ["-m", "oddspan", "station", "--name", name, "--cluster", str(self.cluster)]
        address, http = (str(ports.prefer("127.0.0.1")) for _ in range(2))
        return {"name": name, "role": "station", "argv": argv, "address": address, "url": f"http://{http}"}

    def _gateway(self, row):
        argv = ["-m", logger.__name__, "--row", row, "--cluster", self.cluster]
        argv += ["--lead", time.time() - time.monotonic(), "--out", self.folder / "takings.jsonl"]
        return {"name": f"gateway_{row}", "role": "gateway", "argv": [str(word) for word in argv]}

    def _write_cluster(self, stations):
        lines = ['site = "../site"', 'data = "."', f"gateways = {len(self.hosts)}"]
        lines += [f'webhook = "http://{self.webhook}/"']
        lines += [f"leave_out_seconds = {self.options.leave_out}"] * (self.options.leave_out is not None)
        for each in stations:
            lines += ["[[stations]]", f'name = "{each["name"]}"', f'address = "{each["address"]}"']
            lines += [f'http = "{each["url"].removeprefix("http://")}"']
        self.cluster.parent.mkdir()
        self.cluster.write_text("\n".join(lines) + "\n")

    def begin(self):
        for command in ["keys"], ["init", "--name", "a"]:
            argv = [self.python, "-m", "oddspan", *command, "--cluster", self.cluster]
            subprocess.run(argv, check=True, stdout=self.log, stderr=self.log)
        self.start(*self.everything)
        self.resume()

    def disk(self, target):
        return self.cluster.parent / self.processes[target]["name"]

    def names(self, targets):
        return " ".join(self.processes[target]["name"] for target in targets)

    def start(self, *targets):
        for target in targets:
            argv = [*self._faked(target), self.python, "-Xfaulthandler", *self.processes[target]["argv"]]
            if ahead := self.ahead[target]:
                argv = ["env", f"PYTHONPATH={later_release(self.folder, ahead)}", *argv]
            with self.disk(target).with_suffix(".log").open("a") as log:
                # In the driver's group, a paused process would get SIGHUP when the driver's shell ends.
                child = subprocess.Popen(argv, stdout=log, stderr=log, start_new_session=True)
            self.restarted[target], self.processes[target]["pid"] = child, child.pid

    def kill(self, *targets):
        super().kill(*targets)
        for target, left in product(targets, ("faketime_shm", "sem.faketime_sem")):
            Path(f"/dev/shm/{left}_{self.processes[target]['pid']}").unlink(missing_ok=True)

    def abort(self):
        """Tells of each process that has ended, and has the others write their stacks into their logs."""
        for target, child in self.restarted.copy().items():
            if child.poll() is not None:
                print(f"{self.names([target])} had ended with {child.returncode}", flush=True)
            child.send_signal(signal.SIGABRT)
            child.send_signal(signal.SIGCONT)
            self.restarted.pop(target).wait()

    def _faked(self, target):
        if not self.options.faketime:
            return []
        file = f"FAKETIME_TIMESTAMP_FILE={self.disk(target).with_suffix('.clock')}"
        flags = (
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
        )
        return ["env", f"LD_PRELOAD={self.options.faketime}", file, *flags, "NO_FAKE_STAT=1"]

    def set_clock(self, target, error_s):
        new = self.disk(target).with_suffix(".new")
        new.write_text(f"{error_s:+}\n")
        new.replace(new.with_suffix(".clock"))

    def keep_copy(self, target):
        shutil.rmtree(self.folder / f"old-{target}", ignore_errors=True)
        super().keep_copy(target)

    def back_up(self, station):
        shutil.rmtree(backup := self.folder / f"backup-{station}", ignore_errors=True)
        subprocess.run([*ODDSPAN, "backup", self.disk(station), backup], check=True, stdout=self.log)

    def owe(self, verdicts):
        """Rounds and pending verdicts from before the record, which the log must have in the end."""
        with (self.folder / "owed.jsonl").open("a") as out:
            out.writelines(json.dumps(each) + "\n" for each in verdicts)

    def resume(self, away=()):
        """Waits until every other station serves a complete round that was taken since now."""
        since, stations = time.time(), [each for each in self.stations if each not in away]

        def has_resumed(station):
            taken = takings.lines(self.folder / "takings.jsonl")
            last = self.get(station, f"rounds/{self.get(station, 'status')['last_saved'] or 0}")
            is_new = takings.name(last) in {takings.name(each) for each in taken if each["t"] > since}
            return is_new and last["status"] == "complete" and self.get(station, "status")["saving"]

        within_s = RECOVERY_S + PATIENCE_S * len(away)
        wait("the cluster did not resume", lambda: all(map(has_resumed, stations)), within_s)
        print(f"    {len(stations)} stations have resumed after {time.time() - since:.1f} s", flush=True)

    def judges(self, station, rounds):
        def enough():
            return sum(each["status"] == "complete" for each in self.get(station, "pending")) >= rounds

        wait("a lone station did not judge", enough)


def _pause(d, targets, seconds):
    d.pause(f"pause {d.names(targets)}", targets, seconds)


def _kill(d, targets, seconds):
    d.crash(f"kill {d.names(targets)}", targets, seconds)


def _swap_folders(d, targets, seconds, how):
    with d.fault(f"kill {d.names(targets)}; {how} folder", targets, restart=True, loses_data=True):
        d.kill(*targets)
        time.sleep(seconds)
        for target in targets:
            d.disk(target).mkdir(exist_ok=True)
            d.empty(target) if how == "empty" else d.old(target, how)
    d.start(*targets)


def _cut(d, some, others, seconds, one_way):
    ways = product(some, others) if one_way else between(some, others)
    d.cut(f"cut {d.names(some)} from {d.names(others)}{', one way' * one_way}", [], ways, seconds)


def _wrong_clock(d, target, seconds, error_s):
    with d.fault(f"set the clock of {d.names([target])} by {error_s:+} s", [], wrong_clock=True):
        d.set_clock(target, error_s)
        time.sleep(seconds)
        d.set_clock(target, 0)


def _draw(d, loser):
    """A fault, and what it needs to itself. Of the stations only `loser` may lose data: the fault bound."""
    dice, seconds = d.dice, d.dice.uniform(*FAULT_S)
    stations = dice.sample(d.stations, dice.choice((1, 1, 2)))
    gateways = dice.choice((d.hosts, dice.sample(d.hosts, 1)))
    side = dice.sample(d.stations, 1) + dice.sample(d.hosts, dice.randint(0, len(d.hosts)))
    rest, one = [each for each in d.everything if each not in side], dice.choice(d.everything)
    faults = [
        *((each, partial(how, d, each, seconds)) for how in (_pause, _kill) for each in (stations, gateways)),
        (gateways, partial(_kill, d, gateways, 0)),
        (d.everything, partial(_kill, d, d.everything, seconds / 2)),
        (gateways, partial(_swap_folders, d, gateways, seconds / 4, dice.choice(("empty", "old")))),
        ([loser], partial(_swap_folders, d, [loser], seconds / 4, dice.choice(("empty", "old", "backup")))),
        ([], partial(_cut, d, side, rest, 1.5 * seconds, False)),
        ([], partial(_cut, d, *dice.sample((side, rest), 2), seconds, dice.random() < 0.5)),
    ]
    if d.options.faketime:
        faults.append((["clock"], partial(_wrong_clock, d, one, 2 * seconds, dice.choice(CLOCK_ERRORS_S))))
    return dice.choice(faults)


def storm(d):
    """For 25 s, random faults begin whatever others are going on. Then the cluster must resume by itself."""
    loser = d.dice.choice(d.stations)
    d.back_up(loser)
    _take_snapshots(d, [loser, *d.hosts])
    _overlap(d, partial(_draw, d, loser))


def without_one(d):
    """A station with pending rounds is away through a storm, and the other two must resume without it."""

    def draw():
        """No other station restarts, as it would wait for that one."""
        needs, fault = _draw(d, away)
        restarts_a_station = fault.func is not _pause and set(needs) & set(d.stations)
        return draw() if away in needs or restarts_a_station else (needs, fault)

    away, *others = d.dice.sample(d.stations, len(d.stations))
    _take_snapshots(d, d.hosts)
    with d.fault(f"{d.names([away])} judges alone, and is then away", d.everything):
        with d.wires.cut(between([away, *d.hosts], others)):
            d.judges(away, 10)
            d.signal(signal.SIGSTOP, away)
        _overlap(d, draw)
        d.resume([away])
        d.signal(signal.SIGCONT, away)


def _outlive(d, dead, loser):
    """The two must resume without the dead one, unless one of them knows that it has lost data."""
    folders = set()

    def play(needs, fault):
        """A fault that is drawn is not played while another holds what it needs."""
        if fault.func is _swap_folders and loser in needs:
            folders.add(fault.args[-1])
        fault()

    def draw():
        needs, fault = _draw(d, loser)
        return draw() if dead in needs else (needs, partial(play, needs, fault))

    _overlap(d, draw)
    if folders <= {"old"}:
        d.resume([dead])
    d.start(dead)


def one_dead(d):
    """A station is dead through a storm, in which the others restart, and one gets an old or empty folder."""
    dead, loser, other = d.dice.sample(d.stations, len(d.stations))
    d.back_up(loser)
    _take_snapshots(d, [loser, *d.hosts])
    with d.fault(f"{d.names([dead])} is dead", d.everything):
        d.kill(dead)
        wait("nobody was left out", lambda: d.get(other, "status")["left_out"], RECOVERY_S + LEAVE_OUT_S)
        _take_snapshots(d, [loser])
        _outlive(d, dead, loser)


def power_cut(d):
    """One station does not survive a power cut. An operator lets the others go on, and a storm follows."""
    dead, loser, other = d.dice.sample(d.stations, len(d.stations))
    d.back_up(loser)
    _take_snapshots(d, [loser, *d.hosts])
    with d.fault(f"a power cut ends {d.names([dead])}", d.everything):
        d.kill(*d.everything)
        d.start(loser, other, *d.hosts)
        wait("they did not meet", lambda: d.get(other, "status")["awaiting"] == [d.names([dead])])
        order = [*ODDSPAN, "go-on-without", d.urls[other], d.names([dead]), "--yes"]
        subprocess.run(order, check=True, stdout=d.log)
        _outlive(d, dead, loser)


def _take_snapshots(d, targets):
    for target in targets:
        if d.dice.random() < 0.5 or not (d.folder / f"old-{target}").exists():
            with d.fault(f"take a snapshot of {d.names([target])}", [target]):
                d.signal(signal.SIGSTOP, target)
                d.keep_copy(target)
                d.signal(signal.SIGCONT, target)


def _overlap(d, draw):
    running, at_s = [], 0.0
    with ThreadPoolExecutor(64) as pool:
        while at_s < STORM_S:
            needs, fault = draw()
            if not any(set(needs) & set(held) for held, job in running if not job.done()):
                running.append((needs, pool.submit(fault)))
            time.sleep(gap_s := d.dice.expovariate(1 / MEAN_GAP_S))
            at_s += gap_s
    for _, job in running:
        job.result()


def by_turns(d):
    """One station judges ten rounds alone and is paused. The gateways restart under the others, who go on."""
    alone, *others = d.dice.sample(d.stations, len(d.stations))
    with d.fault(f"the gateways restart under {d.names([alone])}, and then under the others", d.everything):
        d.signal(signal.SIGSTOP, *others)
        _kill(d, d.hosts, 0)
        d.judges(alone, 10)
        d.signal(signal.SIGSTOP, alone)
        d.kill(*d.hosts)
        d.signal(signal.SIGCONT, *others)
        d.start(*d.hosts)
        time.sleep(d.dice.uniform(*FAULT_S))
        d.signal(signal.SIGCONT, alone)


def two_clocks(d):
    """A station is cut off with a gateway that restarts, so that only late verdicts show its damage."""
    side = [d.dice.choice(d.stations), d.dice.choice(d.hosts)]
    ways = between(side, [each for each in d.everything if each not in side])
    with d.fault(f"cut off {d.names(side)}", side), d.wires.cut(ways):
        _kill(d, side[1:], 0)
        wait("a lone station did not judge", lambda: d.get(side[0], "status")["pending"] >= 12)


def wrong_clocks(d):
    """With no other fault, one station's clock is wrong for a while, and then one gateway's."""
    for targets in d.stations, d.hosts:
        time.sleep(takings.AFTERMATH_S)
        _wrong_clock(d, d.dice.choice(targets), FAULT_S[1], d.dice.choice(CLOCK_ERRORS_S))


def _revise(d, station):
    d.reviser.propose(station, *d.reviser.draft(reviser.zeros, reviser.order))


def missed_revision(d):
    """A station misses a revision, and then has the gateways to itself: as they are, or on other folders."""
    alone, *others = d.dice.sample(d.stations, len(d.stations))
    with (
        d.fault(f"{d.names([alone])} misses a revision", d.everything),
        d.wires.cut(between([alone], others)),
    ):
        with d.wires.cut(between([alone], d.hosts)):
            _revise(d, others[0])
            time.sleep(d.dice.uniform(0, 6) * d.pace_s)
        with d.wires.cut(between(others, d.hosts)):
            d.dice.choice((_pause, _kill, partial(_swap_folders, how="empty")))(d, d.hosts, 0)
            d.judges(alone, 10)


def upgrade(d):
    """The earlier version is killed while a station has pending rounds."""
    alone, *others = d.dice.sample(d.stations, len(d.stations))
    with d.fault(f"upgrade while {d.names([alone])} has pending rounds", d.everything):
        d.owe(d.get(alone, "rounds"))
        d.kill(*others)
        d.judges(alone, 10)
        d.owe(d.get(alone, "pending"))
        d.kill(alone, *d.hosts)
        d.python = sys.executable
        for target in d.dice.sample(d.everything, len(d.everything)):
            d.start(target)
            time.sleep(d.dice.uniform(0, MEAN_GAP_S))


def _roll(d, target):
    d.stop(target)
    d.restarted.pop(target).wait()
    d.ahead[target] += 1
    d.start(target)


def rolling(d):
    """Each station in turn, and then each gateway, restarts on a release of the next protocol version."""
    with d.fault("upgrade the stations one by one", [], lossless=True):
        for station in d.dice.sample(d.stations, len(d.stations)):
            _roll(d, station)
            wait("the stations did not all save again", d.all_save)
    d.resume()
    for gateway in d.hosts:
        with d.fault(f"upgrade {d.names([gateway])}", [gateway]):
            _roll(d, gateway)
        d.resume()


def restore(d):
    """Every disk is lost while the gateways run on, with a revision that the backup lacks."""
    kept = d.dice.choice(d.stations)
    d.owe(d.get(kept, "rounds"))
    with d.fault("lose every disk; restore a backup", d.everything):
        d.back_up(kept)
        _revise(d, kept)
        d.settle(4)
        d.kill(*d.stations)
        for station in d.stations:
            d.old(station, "backup") if station == kept else d.empty(station)
        shutil.rmtree(d.folder / "drafts")
        d.reviser.go_back(0, d.folder / "drafts")
        d.start(*d.stations)
        d.accept_loss(kept)


SCENARIOS = {
    each.__name__: each
    for each in (
        storm,
        without_one,
        one_dead,
        power_cut,
        by_turns,
        two_clocks,
        wrong_clocks,
        missed_revision,
        rolling,
    )
}
_NEED_THREE = frozenset(("missed_revision", "without_one", "one_dead", "power_cut", "rolling"))


def _drive(d, options):
    d.begin()
    if options.upgrade_from:
        upgrade(d)
    elif options.restore:
        restore(d)
    d.record(options.out)
    d.resume()
    for scenario in options.scenarios * options.repeat:
        SCENARIOS[scenario](d)
        d.resume()
    wait("verdicts stayed pending", lambda: not any(each["pending"] for each in d.statuses()))


def play(options):
    """Leaves the record in `options.out`. Returns the stations that fail `oddspan verify`."""
    options.out.mkdir(parents=True)
    with ExitStack() as stack:
        log = stack.enter_context((options.out / "driver.log").open("a"))
        d = stack.enter_context(closing(WiredDriver(options, log, stack.enter_context(Ports()))))
        try:
            _drive(d, options)
        except TimeoutError:
            d.abort()
            raise
    verify = partial(subprocess.run, stdout=subprocess.DEVNULL)
    return [station for station in d.stations if verify([*ODDSPAN, "verify", d.disk(station)]).returncode]


def parse(arguments=None):
    scenarios = " ".join(f"{name}: {scenario.__doc__}" for name, scenario in SCENARIOS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=scenarios)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--out", type=lambda text: Path(text).absolute(), required=True, help="a new folder")
    parser.add_argument("--repeat", type=int, default=1, help="how often to play the scenarios")
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--round-seconds", type=int, default=1)
    parser.add_argument("--clients", type=int, default=5)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--leave-out", type=float, metavar="SECONDS", help="as in the cluster file")
    parser.add_argument("--no-spare", action="store_true")
    parser.add_argument("--faketime", metavar="LIBRARY", help="libfaketimeMT.so.1, which makes clocks wrong")
    opening = parser.add_mutually_exclusive_group()
    opening.add_argument("--upgrade-from", metavar="PYTHON", help=f"one that has 0.3.0. {upgrade.__doc__}")
    opening.add_argument("--restore", action="store_true", help=f"begin so: {restore.__doc__}")
    options = parser.parse_args(arguments)
    if wrong_clocks.__name__ in options.scenarios and not options.faketime:
        parser.error("wrong_clocks needs --faketime")
    if options.no_spare and (wrong := _NEED_THREE.intersection(options.scenarios)):
        parser.error(f"{min(wrong)} needs three stations")
    return options


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse()
    damaged = play(options)
    sys.exit(takings.report(options.out) or bool(damaged))


if __name__ == "__main__":
    main()
