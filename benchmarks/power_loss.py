"""Whether anything saved is lost when the stations lose power amid a change of membership. Linux only.

    python -m benchmarks.power_loss prepare PLAN --stations m0:7400 m1:7400 m2:7400 m3:7400 --host m4:7410
    oddspan host --cluster PLAN/cluster.toml --index 0 --data DATA
    python -m benchmarks.power_loss station PLAN --name a --data DATA --out OUT    # likewise b, c and d
    python -m benchmarks.power_loss audit PLAN --name a --out OUT                  # last, on each member
    python -m benchmarks.power_loss check OUT...

Cut the machines' power, and run `station` again, as often as you like. OUT must keep what was written to it.
A station that is off for 5 s is left out, and is taken in once it is back. Copy PLAN/later.toml over
PLAN/cluster.toml on every machine to put d in the place of c.

A change takes milliseconds. So `--freeze` is the chance that a station stops just before or just after it
writes one, and stays so until the next cut. A witness beside it records each round that it serves and each
action that it confirms.
"""

import argparse
import hashlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
import uuid
from collections import Counter, defaultdict
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import httpx
import msgspec

from benchmarks.tables import print_table
from harness.sites import random_site
from oddspan.log.membership import last_membership
from oddspan.log.record import Identity
from oddspan.log.store import Store, initialise
from oddspan.net.config import Cluster, Hosts, Station, load_cluster
from oddspan.net.keys import make_keys
from oddspan.site.load import load_site
from oddspan.station.process import run_station

ROUNDS_PER_S = 2


def prepare(plan, stations, host, http_port):
    site = random_site(plan / "site", "disc", 100, rounds=5000)
    a, b, c, d = (
        Station("abcd"[row], address, f"127.0.0.1:{http_port + row}") for row, address in enumerate(stations)
    )
    for name, members in ("cluster.toml", (a, b, c)), ("later.toml", (a, b, d)):
        speed = float(ROUNDS_PER_S * site.round_seconds)
        cluster = Cluster("site", members, Hosts((host,)), speed=speed, leave_out_seconds=5.0)
        (plan / name).write_bytes(msgspec.toml.encode(cluster))
        make_keys(plan / "keys", load_cluster(plan / name).addresses)


def note(path, **entry):
    with path.open("a") as file:
        print(json.dumps(entry | {"at_s": time.time()}), file=file)


def serve(plan, name, data, out, freeze):
    write, record = Store.write, out / f"{name}.jsonl"

    def writing(store, change):
        if not (members := last_membership(change.records)):
            return write(store, change)
        entry = {"change": members.notes, "seats": members.seats, "left_out": members.left_out}
        frozen = random.choice(["before", "after"]) if random.random() < freeze else None
        if frozen != "before":
            write(store, change)
        note(record, **entry, frozen=frozen)
        while frozen:
            signal.raise_signal(signal.SIGSTOP)
        return None

    Store.write = writing
    run_station(load_cluster(plan / "cluster.toml"), name, data, None)


def served(client, after):
    """The digests of the next rounds, by number."""
    page = client.get("/api/rounds", params={"after": after}).raise_for_status().json()
    return {each["round"]: hashlib.sha256(json.dumps(each).encode()).hexdigest()[:16] for each in page}


def station(plan, name, data, out, freeze):
    """Runs a station and its witness, unless the cluster file lacks that name."""
    cluster, record, last = load_cluster(plan / "cluster.toml"), out / f"{name}.jsonl", -1
    if name not in cluster.station_names:
        return
    out.mkdir(parents=True, exist_ok=True)
    data.mkdir(parents=True, exist_ok=True)
    if name == "a" and not record.exists():
        initialise(data, Identity.new(load_site(cluster.site).fingerprint, "abc", datetime.now(UTC)))
    note(record, started=name)
    options = ["--name", name, "--data", data, "--out", out, "--freeze", str(freeze)]
    child = subprocess.Popen([sys.executable, "-m", "benchmarks.power_loss", "serve", plan, *options])
    signal.signal(signal.SIGTERM, lambda *_: os.kill(child.pid, signal.SIGKILL))
    sensor = load_site(cluster.site).names["abcd".index(name)]
    with httpx.Client(base_url=cluster.station(name).local_url, trust_env=False) as client:
        while child.poll() is None:
            time.sleep(0.05)
            with suppress(httpx.HTTPError):
                if rounds := served(client, last):
                    note(record, rounds=rounds)
                    last = max(rounds)
                pin = {"name": sensor, "pinned": random.random() < 0.5, "comment": uuid.uuid4().hex}
                client.post("/api/sensor/pin", json=pin).raise_for_status()
                note(record, action=pin["comment"])


def audit(plan, name, out):
    """All that a station holds, once it serves."""
    url, rounds, actions = load_cluster(plan / "cluster.toml").station(name).local_url, {}, set()
    with httpx.Client(base_url=url, trust_env=False, timeout=60) as client:
        began_s = time.time()
        if not (status := client.get("/api/status").json())["serving"]:
            sys.exit(f"{name} does not serve: {status['reason']}")
        while page := served(client, max(rounds, default=-1)):
            rounds |= page
        for offset in itertools.count(0, 500):
            page = client.get("/api/pins", params={"offset": offset, "limit": 500}).raise_for_status().json()
            actions.update(each["comment"] for each in page)
            if not page:
                break
    note(out / f"{name}.jsonl", audit=name, began_s=began_s, held=rounds, actions=sorted(actions))


def check(outs):
    paths = sorted(path for out in outs for path in out.rglob("[abcd].jsonl"))
    entries = [json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1]]
    digests, rows = defaultdict(set), []
    for entry in entries:
        for number, digest in (entry.get("rounds") or entry.get("held") or {}).items():
            digests[number].add(digest)
    for final in (each for each in entries if "audit" in each):
        before = [each for each in entries if each["at_s"] < final["began_s"] - 1]
        rounds = {number for each in before for number in each.get("rounds", ())}
        actions = {each["action"] for each in before if "action" in each}
        rows.append(
            {
                "station": final["audit"],
                "rounds served before": len(rounds),
                "actions confirmed before": len(actions),
                "lost": len(rounds - final["held"].keys()) + len(actions.difference(final["actions"])),
            }
        )
    if not rows:
        sys.exit("no station was audited")
    print_table(rows)
    changes = [each for each in entries if "change" in each]
    starts = sum("started" in each for each in entries)
    frozen, changed = Counter(each["frozen"] for each in changes), sum(len(d) > 1 for d in digests.values())
    print(
        f"{starts} starts, and {len({each['change'] for each in changes})} changes.",
        f"A station froze {frozen['before']} times before writing one, and {frozen['after']} times after.",
        f"{changed} rounds were served in two forms.",
    )
    sys.exit(bool(changed or any(row["lost"] for row in rows)))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def command(function):
        options = commands.add_parser(function.__name__, description=function.__doc__)
        options.set_defaults(function=function)
        if function is not check:
            options.add_argument("plan", type=Path)
        if function not in (check, prepare):
            options.add_argument("--name", choices="abcd", required=True)
            options.add_argument("--out", type=Path, required=True)
        return options.add_argument

    option = command(prepare)
    option("--stations", nargs=4, required=True, metavar="MACHINE:PORT")
    option("--host", required=True, metavar="MACHINE:PORT")
    option("--http-port", type=int, default=8400, help="on loopback; the others take the next three")
    for option in command(station), command(serve):
        option("--data", type=Path, required=True)
        option("--freeze", type=float, default=0)
    command(audit)
    command(check)("outs", type=Path, nargs="+")
    arguments = vars(parser.parse_args())
    arguments.pop("function")(**arguments)


if __name__ == "__main__":
    main()
