"""A real-time run of the generated bridge on any number of machines, timed and checked. Linux only.

    python -m benchmarks.scale prepare PLAN --spans 166 --stations m0:7400 m1:7400 m2:7400 \\
        --hosts 'm{3..31}:7410' --cut-across
    python -m benchmarks.scale station PLAN --name a --data DATA --out OUT    # likewise b and c
    oddspan host --cluster PLAN/cluster.toml --index 0 --data DATA            # likewise every other host
    python -m benchmarks.scale check PLAN OUT...

Every machine gets a copy of PLAN. `station` runs a real station, follows its stream, and records when each
round arrived. Round r is taken to start r round lengths after slot 0 of the first host's wall clock, so a
cluster that falls behind shows as late. Each station times that by its own clock.
"""

import argparse
import gzip
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from statistics import median

import httpx
import msgspec

from benchmarks.oracle import Oracle
from benchmarks.tables import print_table
from oddspan.api.models import Round
from oddspan.client import follow
from oddspan.log.record import Identity
from oddspan.log.store import initialise
from oddspan.net.config import Cluster, Hosts, Station, load_cluster
from oddspan.net.keys import make_keys
from oddspan.site.load import load_site
from oddspan.site.settings import SLOTS_PER_SECOND, Bridge
from oddspan.site.write import write_generated

NAMES = "abc"


class Sighting(msgspec.Struct):
    """A round as one station served it, and that station's state just after."""

    round: Round
    at_s: float
    cpu_s: float
    megabytes: float
    leader: str | None


def usage(pid):
    """CPU seconds, and peak resident megabytes."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    peak_kb = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[:1] or [0]
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(peak_kb[0]) * 1024 / 1e6


def prepare(plan, spans, sensors_per_span, rounds, seed, stations, http_port, hosts, cut_across):
    write_generated(plan / "site", Bridge(spans, sensors_per_span, rounds, seed))
    named = [
        Station(NAMES[row], address, f"127.0.0.1:{http_port + row}") for row, address in enumerate(stations)
    ]
    cluster = Cluster("site", tuple(named), Hosts(tuple(hosts), cut_across), seed=seed)
    (plan / "cluster.toml").write_bytes(msgspec.toml.encode(cluster))
    cluster = load_cluster(plan / "cluster.toml")
    make_keys(Path(cluster.keys), cluster.addresses)
    print(f"{spans * sensors_per_span:,} sensors on {len(cluster.host_addresses):,} hosts, in {plan}")


def serve(plan, name, data, out):
    """`oddspan station`, but for noting when the hosts' clocks were at slot 0, and when each Answer came."""
    from oddspan.mesh.wire import Answer
    from oddspan.station.pacing import PacedDesk
    from oddspan.station.process import run_station

    note, receive = out / f"{name}.start", PacedDesk.receive
    earliest_s = float(note.read_text()) if note.exists() else float("inf")

    def timed(desk, host, report, now_s):
        nonlocal earliest_s
        arrived_s = time.time() - (time.monotonic() - now_s)
        start_s = arrived_s - report.pace / SLOTS_PER_SECOND
        if report.running and start_s < earliest_s - 0.01:
            note.write_text(repr(earliest_s := start_s))
        for a in report.told:
            if isinstance(a, Answer):
                row = a.round, a.gateway, a.slot, len(a.queries), len(a.missing), a.mending, a.last
                print(*row, f"{arrived_s:.2f}", sep=",", file=answers)
        receive(desk, host, report, now_s)

    PacedDesk.receive = timed
    with (out / f"{name}.answers.csv").open("a", buffering=1) as answers:
        print("round,gateway,slot,queries,missing,mending,last,arrived_s", file=answers)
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
    arguments = cluster.station(name).local_url, child.pid, out / f"{name}.jsonl.gz"
    threading.Thread(target=record, args=arguments, daemon=True).start()
    sys.exit(child.wait())


def record(url, pid, path):
    with httpx.Client(trust_env=False) as client:
        for round in follow(url):
            at_s, leader = time.time(), None
            with suppress(httpx.HTTPError):
                leader = client.get(f"{url}/api/status").json()["leader"]
            line = msgspec.json.encode(Sighting(round, at_s, *usage(pid), leader)) + b"\n"
            with path.open("ab") as file:
                file.write(gzip.compress(line, 1))
            print(
                f"round {round.round}: {round.status}, {round.covered:,} covered, led by {leader}", flush=True
            )


def _fault(number):
    return _oracle.round_fault(_rounds[number])


def check(plan, outs, jobs):
    """A round counts as saved when the first station serves it. CPU is the busiest station's."""
    global _oracle, _rounds  # Inherited by the forked workers.
    cluster = load_cluster(plan / "cluster.toml")
    site = load_site(cluster.site)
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
    numbers, _oracle = sorted(_rounds), Oracle(site)
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        wrong |= {n: fault for n, fault in zip(numbers, pool.map(_fault, numbers, 1), strict=True) if fault}
    for number in numbers:
        saved_s[number], leaders[number] = min(saved_s[number])
    print_table(
        [
            {
                "round": number,
                "status": round.status,
                "covered": f"{round.covered:,}",
                "decided after, s": round.decided_after_s,
                "saved after, s": f"{saved_s[number]:.1f}",
                "leader": leaders[number],
                "station CPU-s": f"{max(cpu_s[number]):.1f}" if cpu_s[number] else "-",
                "verdict": wrong.get(number, round.reason or "right"),
            }
            for number, round in sorted(_rounds.items())
        ]
    )
    worst, statuses = max(numbers, key=saved_s.get), Counter(round.status for round in _rounds.values())
    coverage = [round.covered / site.sensors for round in _rounds.values()]
    busy_s = [max(each) for each in cpu_s.values() if each] or [float("nan")]
    summary = {
        "sensors": f"{site.sensors:,}",
        "hosts": f"{len(cluster.host_addresses):,}" + ", cut across" * cluster.hosts.cut_across,
        "rounds": f"{len(numbers)} of {site.rounds}",
        "status": ", ".join(f"{count} {status}" for status, count in statuses.items()),
        "coverage, mean / least": f"{sum(coverage) / len(coverage):.5f} / {min(coverage):.5f}",
        "saved after, median": f"{median(saved_s.values()):.1f} s",
        "worst round": f"{saved_s[worst]:.1f} s (round {worst})",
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
    option("--rounds", type=int, default=12)
    option("--seed", type=int, default=0)
    option("--stations", nargs=3, required=True, metavar="MACHINE:PORT")
    option("--http-port", type=int, default=8400, help="on loopback; b and c take the next two")
    option("--hosts", nargs="+", required=True, metavar="PATTERN")
    option("--cut-across", action="store_true")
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
