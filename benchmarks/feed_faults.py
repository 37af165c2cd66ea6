"""Throws seeded faults at a real feed, its broker and its stations, while a logger records once a second.

python -m benchmarks.feed_faults [--seed 0] [--seconds 90] [--limit]

Half of the sensors write a file, in pieces and with rotations, and the others publish by MQTT. Every record
must be in the log, in exact verdicts, and no verdict may repeat another's readings and add none. The promise
check's clients use the stations meanwhile, and only the overloaded sensor may have an outlier alarm.
With `--limit` its overloads also pass `high`, so that their rounds wait for no other logger.
"""

import argparse
import os
import random
import resource
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from tempfile import mkdtemp

from harness.feeds import FEED, Fed, Logger, Mosquitto, append, wired_site
from harness.processes import Processes
from harness.promises import events, fetched
from harness.promises import history as rules

OVERLOADS = (*range(2, 6), *range(85, 89))


def record(logger, path, broker, broker_up, count, draw):
    header, unwritten, unsent = "time,sensor,value\n", "", []
    append(path, header)
    for number in range(count):
        time.sleep(max(logger.start_s + number - time.time(), 0))
        cells = [
            (logger.stamp(number), *each) for each in zip(logger.names, logger.values(number), strict=True)
        ]
        unwritten += "".join(f"{stamp},{name},{value}\n" for stamp, name, value in cells[:4])
        unsent += [("bridge", f"{name},{value},{stamp}") for stamp, name, value in cells[4:]]
        is_last = number == count - 1
        if 20 < number % 60 < 35 and not is_last:  # an outage of both loggers
            continue
        cut = len(unwritten) - draw.choice([0, 0, 2, 9]) * (not is_last)
        append(path, unwritten[:cut])
        if not (unwritten := unwritten[cut:]) and draw.random() < 0.2:
            path.rename(path.with_name(f"{path.name}.{number}"))
            append(path, header)
        if broker_up.acquire(blocking=is_last):
            broker.publish(unsent)
            unsent = []
            broker_up.release()


def upset(fed, broker, broker_up, draw):
    fault, lasts_s = draw.choice(["kill", "kill", "pause", "full disk", "broker"]), draw.uniform(0, 6)
    names = draw.sample([*"abc", FEED], draw.choice([1, 1, 2, 4]))
    pids = [fed.members[name]["pid"] for name in names]
    for begins in True, False:
        if fault == "kill":
            (fed.kill if begins else fed.start)(*names)
        elif fault == "broker":
            for step in (broker_up.acquire, broker.kill) if begins else (broker.start, broker_up.release):
                step()
        for pid in pids if fault == "pause" else ():
            os.kill(pid, signal.SIGSTOP if begins else signal.SIGCONT)
        for pid in pids if fault == "full disk" else ():
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (0 if begins else -1, -1))
        time.sleep(lasts_s if begins else draw.uniform(0, 6))
    return fault


def check_record(history, logger, count):
    found = [*rules.unchanged(history), *rules.order(history), *rules.answers(history)]
    found += [*rules.caught_up(history, ()), *rules.nothing_lost(history), *events.breaches(history)]
    assert history.confirmed and not found, found[:10]
    late = [each["verdicts"] for each in history.events["late"]]
    assert late == late[:1] * history.stations
    logger.covered(history.bodies.values())
    for event, body in fetched.reads(history, "snapshot"):
        round = history.rounds[body["round"]]
        covered, read = (covered_values(logger, each).items() for each in (round, round | {"unreached": []}))
        assert covered <= fetched.values(body).items() <= read
        assert fetched.values(body).items() == read or not event["audit"] or body["round"] >= count
    rises = [e for e in events.as_served(history).values() if e["change"] == "raised"]
    alarms = [each["alarm"].rpartition("-")[0] for each in rises if each["alarm"].startswith("outlier")]
    assert {*alarms} == {"outlier-3"}, rises
    print(f"{len(history.served):,} rounds served, {len(history.confirmed):,} actions, {len(alarms)} rises")


def covered_values(logger, round):
    read = zip(logger.names, logger.values(round["round"]), strict=True)
    return {(name, round["round"]): value for name, value in read if name not in round["unreached"]}


def check(seed, count, folder, processes, limit=False):
    more = "high = 800\n" * limit + "[feed]\nlate_seconds = 2\n[alarms]\nunreached_rounds = 4"
    site = wired_site(folder / "site", 8, 1, more)
    broker, broker_up, path = Mosquitto(processes, folder), threading.Lock(), folder / "pier.csv"
    fed = Fed(processes, site, "--feed", path, "--feed", f"mqtt://127.0.0.1:{broker.port}/bridge")
    broker.await_subscription()
    logger, draw, faults = Logger(site, int(time.time()), OVERLOADS), random.Random(seed), Counter()
    clients = [sys.executable, "-m", "harness.promises.record", *(fed.members[name]["url"] for name in "abc")]
    recorder = processes.spawn([*clients, "--out", folder / "record.gz", "--clients", 20, "--seconds", 3600])
    arguments = logger, path, broker, broker_up, count, random.Random(seed)
    (thread := threading.Thread(target=record, args=arguments, daemon=True)).start()
    while thread.is_alive():
        faults[upset(fed, broker, broker_up, draw)] += 1
    covered = fed.await_records(logger, count)
    assert all(each == sorted(set(each)) for each in covered.values()), covered
    rounds = fed.get("rounds", limit=1000)
    assert [each["time"][:19] for each in rounds] == [logger.stamp(n)[:19] for n in range(len(rounds))]
    for each in fed.get("values", limit=1000):
        own = each["channels"].get("strain", {"sensors": [], "values": []})
        saved = {(name, each["round"]): v for name, v in zip(own["sensors"], own["values"], strict=True)}
        whole = {"round": each["round"], "unreached": [] if each["round"] < count else logger.names}
        assert saved == covered_values(logger, whole)
    limits = [
        each["sensors"]["names"]
        for each in fed.get("events", limit=1000)
        if each["kind"] == "limit" and each["sensors"]
    ]
    assert {*map(tuple, limits)} == ({("H4",)} if limit else set()), limits
    recorder.terminate()
    assert recorder.wait() == 0
    check_record(rules.History.load(folder / "record.gz"), logger, count)
    print(f"seed {seed}: {dict(faults)}; {dict(Counter(each['status'] for each in rounds[:count]))}", end="")
    print(f"; {fed.status['late']} late; no record lost or repeated")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=int, default=90, choices=range(1, 800), metavar="1..799")
    parser.add_argument("--limit", action="store_true")
    options = parser.parse_args()
    print(f"A failure leaves its files in {(scratch := Path(mkdtemp()))}", flush=True)
    with Processes(scratch) as processes:
        check(options.seed, options.seconds, scratch, processes, options.limit)
    shutil.rmtree(scratch)
