"""A real-time run of the generated bridge on any number of machines, timed and checked. Linux only.

    python -m benchmarks.scale prepare PLAN --spans 1000 --stations m0:7400 m1:7400 m2:7400 \\
        --hosts 'm{0..999}:7410'
    python -m benchmarks.scale station PLAN --name a --data DATA --out OUT    # likewise b and c
    python -m benchmarks.scale host PLAN --index 0 --data DATA --out OUT      # likewise every other host
    python -m benchmarks.scale check PLAN OUT...
    python -m benchmarks.timing.cluster PLAN OUT...                           # where the time went

Each sensor reboots about once a month. One host in a hundred is killed in round 8, and the leading station in
round 12. Each of those processes kills itself, so nobody need reach a machine during the run. With
--back-round those hosts start again, and with --revise-round the site gets a new threshold and a new top.

Every machine gets a copy of PLAN. `station` runs a real station, follows its stream, and records when each
round arrived. Round r is taken to start r round lengths after slot 0 of the first host's wall clock, so a
cluster that falls behind shows as late. Each station times that by its own clock.
"""

import argparse
import gc
import gzip
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import zlib
from collections import Counter, defaultdict
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from statistics import median

import httpx
import msgspec
import numpy as np
import tomlkit

from benchmarks.oracle import Oracle
from benchmarks.tables import print_table
from benchmarks.timing.probe import probe_host, probe_station
from oddspan.api.models import RangedRound
from oddspan.client import follow
from oddspan.log.record import Identity
from oddspan.log.store import initialise
from oddspan.net.config import Cluster, Hosts, Station, host_name, load_cluster
from oddspan.net.keys import make_keys
from oddspan.readings.writing import write_csv
from oddspan.settings.schema import SLOTS_PER_SECOND, Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

NAMES = "abc"
MONTH_S = 30 * 86400
REBOOT_S = 1
KILL_ROUNDS = 8, 12
KILL_S = 5
"""How far into its round a process is killed: as the gateways' first Answers arrive."""


class Kills(msgspec.Struct):
    hosts: list[int]
    hosts_round: int
    leader_round: int
    back_round: int | None = None
    revise_round: int | None = None

    def is_dead(self, index, number):
        return index in self.hosts and self.hosts_round <= number < (self.back_round or number + 1)

    @classmethod
    def of(cls, plan):
        return msgspec.json.decode((plan / "kills.json").read_bytes(), type=cls)


class Sighting(msgspec.Struct):
    """A round as one station served it, and that station's state just after."""

    round: RangedRound
    at_s: float
    cpu_s: float
    megabytes: float
    leader: str | None


def usage(pid):
    """CPU seconds, and peak resident megabytes."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    peak_kb = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[:1] or [0]
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(peak_kb[0]) * 1024 / 1e6


def write_reboots(folder, months, rng):
    site = load_site(folder)
    run_s = site.rounds * site.round_seconds
    count = rng.poisson(site.sensors * run_s / (months * MONTH_S))
    reboots = zip(
        rng.integers(site.sensors, size=count), rng.uniform(0, run_s - REBOOT_S, count), strict=True
    )
    rows = [
        (int(at_s // site.round_seconds), f"{at_s % site.round_seconds:.2f}", action, site.names[sensor])
        for sensor, off_s in reboots
        for at_s, action in ((off_s, "sensor_off"), (off_s + REBOOT_S, "sensor_on"))
    ]
    if rows:
        write_csv(folder / "events.csv", ["round", "second", "action", "a"], rows)
    return count


def write_revised(site, folder):
    file = shutil.copytree(site, folder, dirs_exist_ok=True) / "site.toml"
    settings = tomlkit.parse(file.read_text())
    settings["channels"]["strain"]["threshold"] *= 0.8
    settings["channels"]["vibration"]["top"] += 3
    file.write_text(tomlkit.dumps(settings))


def prepare(
    plan,
    spans,
    stations,
    hosts,
    rounds,
    seed,
    kill_rounds,
    sensors_per_span=6000,
    http_port=8400,
    cut_across=False,
    months=1,
    back_round=None,
    revise_round=None,
):
    rng = np.random.default_rng(seed)
    write_generated(plan / "site", Bridge(spans, sensors_per_span, rounds, seed))
    reboots = write_reboots(plan / "site", months, rng)
    write_revised(plan / "site", plan / "revised")
    named = [
        Station(NAMES[row], address, f"127.0.0.1:{http_port + row}") for row, address in enumerate(stations)
    ]
    cluster = Cluster("site", tuple(named), Hosts(tuple(hosts), cut_across), seed=seed)
    (plan / "cluster.toml").write_bytes(msgspec.toml.encode(cluster))
    cluster = load_cluster(plan / "cluster.toml")
    make_keys(Path(cluster.keys), cluster.addresses)
    count = len(cluster.host_addresses)
    killed = sorted(rng.permutation(count)[: -(-count // 100)].tolist())
    kills = Kills(killed, *kill_rounds, back_round, revise_round)
    (plan / "kills.json").write_bytes(msgspec.json.encode(kills))
    print(f"{spans * sensors_per_span:,} sensors on {count:,} hosts, with {reboots:,} reboots")


def host(plan, index, data, out):
    """`oddspan host`, but it prints its use of the machine after each round, and ends after the last."""
    kills = Kills.of(plan)
    is_doomed = index in kills.hosts
    if is_doomed and kills.back_round:
        first_life = multiprocessing.Process(target=_live, args=(plan, index, data, out, True), daemon=True)
        first_life.start()
        first_life.join()
        time.sleep((kills.back_round - kills.hosts_round) * load_site(plan / "site").round_seconds)
    _live(plan, index, data, out, is_doomed and not kills.back_round)


def _live(plan, index, data, out, is_doomed):
    from oddspan.cli.host import host
    from oddspan.sim.host.paced import PacedHost

    kills, step, closed = Kills.of(plan), PacedHost._step, 0

    def watched(paced):
        nonlocal closed
        idle_s, medium = step(paced), paced._medium
        number, slot = divmod(medium.now, medium.world.round_slots)
        if number > closed:
            closed = number
            print(
                "host {}, after {} rounds: {:.1f} CPU-s, {:.0f} MB".format(index, number, *usage("self")),
                flush=True,
            )
        if is_doomed and (number, slot) >= (kills.hosts_round, KILL_S * SLOTS_PER_SECOND):
            signal.raise_signal(signal.SIGKILL)
        if medium.finished:
            signal.raise_signal(signal.SIGTERM)
        return idle_s

    PacedHost._step = watched
    out.mkdir(parents=True, exist_ok=True)
    probe_host(out / f"{host_name(index)}.probe")
    host(plan / "cluster.toml", index, data)


def serve(plan, name, data, out):
    """`oddspan station`, but for noting when the hosts' clocks were at slot 0, and when each Answer came.

    It kills itself if it leads when the leader is to be killed.
    """
    from oddspan.protocol.wire import Answer
    from oddspan.station.port_server import PortServer
    from oddspan.station.process import run_station

    note, receive = out / f"{name}.start", PortServer.receive
    earliest_s = float(note.read_text()) if (restarted := note.exists()) else float("inf")
    kill_slot = Kills.of(plan).leader_round * load_site(plan / "site").round_slots + KILL_S * SLOTS_PER_SECOND

    def timed(port_server, host, report, now_s):
        nonlocal earliest_s, kill_slot
        if report.slot >= kill_slot:
            kill_slot = float("inf")
            if port_server.clock.term is not None and not restarted:
                answers.flush()
                signal.raise_signal(signal.SIGKILL)
        arrived_s = time.time() - (time.monotonic() - now_s)
        start_s = arrived_s - report.pace / SLOTS_PER_SECOND
        if report.running and start_s < earliest_s - 0.01:
            note.write_text(repr(earliest_s := start_s))
        for a in report.told:
            if isinstance(a, Answer):
                row = a.round, a.gateway, a.slot, len(a.queries), len(a.missing), len(a.guests)
                plan_crc = zlib.crc32(b"".join(a.queries[:1]))
                print(*row, a.mending, a.last, plan_crc, f"{arrived_s:.2f}", sep=",", file=answers)
        return receive(port_server, host, report, now_s)

    def note_pause(phase, collection):
        nonlocal collecting_s
        if phase == "start":
            collecting_s = time.monotonic()
        elif (pause_s := time.monotonic() - collecting_s) > 0.25:
            print(f"a collection of generation {collection['generation']} took {pause_s:.2f} s", flush=True)

    PortServer.receive, collecting_s = timed, 0
    gc.callbacks.append(note_pause)
    probe_station(out / f"{name}.probe")
    with (out / f"{name}.answers.csv").open("a", buffering=1) as answers:
        print("round,gateway,slot,queries,missing,guests,mending,last,plan,arrived_s", file=answers)
        run_station(load_cluster(plan / "cluster.toml"), name, data, None)


def station(plan, name, data, out):
    """Ends when its station does. That one's process id is in OUT/NAME.pid."""
    cluster = load_cluster(plan / "cluster.toml")
    out.mkdir(parents=True, exist_ok=True)
    data.mkdir(parents=True, exist_ok=True)
    if name == NAMES[0] and not (out / f"{name}.pid").exists():
        identity = Identity.new(load_site(cluster.site).fingerprint, cluster.station_names, datetime.now(UTC))
        initialise(data, identity)
    options = ["--name", name, "--data", data, "--out", out]
    child = subprocess.Popen([sys.executable, "-m", "benchmarks.scale", "serve", plan, *options])
    (out / f"{name}.pid").write_text(str(child.pid))
    signal.signal(signal.SIGTERM, lambda *_: child.terminate())
    revise_round = Kills.of(plan).revise_round if name == NAMES[0] else None
    arguments = cluster.station(name).local_url, child.pid, out / f"{name}.jsonl.gz", plan, revise_round
    threading.Thread(target=record, args=arguments, daemon=True).start()
    sys.exit(child.wait())


def record(url, pid, path, plan, revise_round):
    with httpx.Client(trust_env=False) as client:
        for round in follow(url, ranges=True):
            at_s, leader = time.time(), None
            with suppress(httpx.HTTPError):
                leader = client.get(f"{url}/api/status").json()["leader"]
            line = msgspec.json.encode(Sighting(round, at_s, *usage(pid), leader)) + b"\n"
            with path.open("ab") as file:
                file.write(gzip.compress(line, 1))
            print(
                f"round {round.round}: {round.status}, {round.covered:,} covered, led by {leader}", flush=True
            )
            if round.round == revise_round:
                subprocess.Popen(
                    [sys.executable, "-m", "oddspan", "revise", plan / "revised", "--to", url, "--yes"]
                )


def _examine(number):
    """The round's fault, if it has one, and how many sensors of each span are unreached."""
    round = _rounds[number]
    oracle = _oracles[round.revision]
    homes = _site.home_of(oracle.numbers(round.unreached))
    return oracle.round_fault(round), np.bincount(homes, minlength=_site.gateways)


def _lacking(cluster, kills, number, unreached):
    """The unreached sensors of each span that has no node on a host that is dead in this round."""
    hosts, live = len(cluster.host_addresses), np.ones(_site.gateways, bool)
    for index in (each for each in kills.hosts if kills.is_dead(each, number)):
        live[_site.home_of(_site.share(hosts, index, cluster.hosts.cut_across))] = False
    return unreached * live


def check(plan, outs, jobs):
    """A round counts as saved when the first station serves it. CPU is the busiest station's."""
    global _site, _oracles, _rounds  # Inherited by the forked workers.
    cluster = load_cluster(plan / "cluster.toml")
    site = _site = load_site(cluster.site)
    _rounds, saved_s, cpu_s, leaders, megabytes, wrong = {}, defaultdict(list), defaultdict(list), {}, 0, {}
    for path in sorted(path for out in outs for path in out.rglob("*.jsonl.gz")):
        start_s, before = float(path.with_suffix("").with_suffix(".start").read_text()), None
        for seen in msgspec.json.Decoder(Sighting).decode_lines(gzip.decompress(path.read_bytes())):
            number = seen.round.round
            if _rounds.setdefault(number, seen.round) != seen.round:
                wrong[number] = "two stations serve different rounds"
            saved_s[number].append((seen.at_s - start_s - number * site.round_seconds, seen.leader or "-"))
            if before and before.round.round == number - 1:
                cpu_s[number].append(seen.cpu_s - before.cpu_s)
            before, megabytes = seen, max(megabytes, seen.megabytes)
    if not _rounds:
        sys.exit("no round was recorded")
    numbers, _oracles = sorted(_rounds), [Oracle(site)]
    if any(round.revision for round in _rounds.values()):
        _oracles.append(Oracle(load_site(plan / "revised")))
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        examined = dict(zip(numbers, pool.map(_examine, numbers, 1), strict=True))
    wrong |= {number: fault for number, (fault, _) in examined.items() if fault}
    lacking = {n: _lacking(cluster, Kills.of(plan), n, unreached) for n, (_, unreached) in examined.items()}
    dropped = sum(int((2 * each > site.sensors // site.gateways).sum()) for each in lacking.values())
    for number in numbers:
        saved_s[number], leaders[number] = min(saved_s[number])
    print_table(
        [
            {
                "round": number,
                "revision": round.revision,
                "status": round.status,
                "covered": f"{round.covered:,}",
                "live meshes lack, all / most": f"{lacking[number].sum():,} / {lacking[number].max():,}",
                "decided after, s": round.decided_after_s,
                "saved after, s": f"{saved_s[number]:.1f}",
                "leader": leaders[number],
                "station CPU-s": f"{max(cpu_s[number]):.1f}" if cpu_s[number] else "-",
                "verdict": wrong.get(number, round.reason or "right"),
            }
            for number, round in sorted(_rounds.items())
        ]
    )
    warm = [number for number in numbers if number > 1] or numbers
    worst, statuses = max(warm, key=saved_s.get), Counter(round.status for round in _rounds.values())
    coverage = [round.covered / site.sensors for round in _rounds.values()]
    busy_s = [max(each) for each in cpu_s.values() if each] or [float("nan")]
    summary = {
        "sensors": f"{site.sensors:,}",
        "hosts": f"{len(cluster.host_addresses):,}" + ", cut across" * cluster.hosts.cut_across,
        "rounds": f"{len(numbers)} of {site.rounds}",
        "status": ", ".join(f"{count} {status}" for status, count in statuses.items()),
        "coverage, mean / least": f"{sum(coverage) / len(coverage):.5f} / {min(coverage):.5f}",
        "live meshes that lack over half": dropped,
        "first round": f"{saved_s[numbers[0]]:.1f} s",
        "after round 1, median": f"{median(map(saved_s.get, warm)):.1f} s",
        "worst": f"{saved_s[worst]:.1f} s (round {worst})",
        "late": sum(after_s > site.round_seconds for after_s in saved_s.values()),
        "station CPU-s a round, median / most": f"{median(busy_s):.1f} / {max(busy_s):.1f}",
        "station MB": f"{megabytes:.0f}",
        "wrong": len(wrong),
    }
    print_table([summary])
    sys.exit(bool(wrong))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def command(function):
        options = commands.add_parser(function.__name__, description=function.__doc__)
        options.set_defaults(function=function)
        options.add_argument("plan", type=Path, help="the folder of the site, the cluster file and the keys")
        return options.add_argument

    option = command(prepare)
    option("--spans", type=int, required=True)
    option("--sensors-per-span", type=int, default=6000)
    option("--rounds", type=int, default=20)
    option("--seed", type=int, default=0)
    option("--stations", nargs=3, required=True, metavar="MACHINE:PORT")
    option("--http-port", type=int, default=8400, help="on loopback; b and c take the next two")
    option("--hosts", nargs="+", required=True, metavar="PATTERN")
    option("--cut-across", action="store_true")
    option("--months", type=float, default=1, help="between two reboots of a sensor")
    option("--kill-rounds", type=int, nargs=2, default=KILL_ROUNDS, metavar=("HOSTS", "LEADER"))
    option("--back-round", type=int, help="the killed hosts start again in it")
    option("--revise-round", type=int, help="the site is revised after it, which must be before LEADER")
    option = command(host)
    option("--index", type=int, required=True)
    option("--data", type=Path, required=True)
    option("--out", type=Path, required=True)
    for option in command(station), command(serve):
        option("--name", choices=NAMES, required=True)
        option("--data", type=Path, required=True)
        option("--out", type=Path, required=True)
    option = command(check)
    option("outs", type=Path, nargs="+", help="folders that hold the stations' records, at any depth")
    option("--jobs", type=int, default=min(8, os.cpu_count()))
    arguments = vars(parser.parse_args())
    arguments.pop("function")(**arguments)


if __name__ == "__main__":
    main()
