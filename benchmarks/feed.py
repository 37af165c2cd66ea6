"""Times `oddspan up --feed`: a backlog, and then live records from their writing to their saved round.

python -m benchmarks.feed [--sensors N] [--backlog N] [--live N] [--form wide|long|mqtt] [--unsaved-values]

Every verdict is checked against a centralized one.
"""

import argparse
import json
import os
import time
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from harness.feeds import Logger, Mosquitto, append, wired_site
from harness.processes import Processes


def cpu_s(process):
    fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_mb(process):
    return int(Path(f"/proc/{process['pid']}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024


def measure(options, folder, processes):
    more = "[feed]\nsave_values = false" * options.unsaved_values
    site, total = wired_site(folder / "site", options.sensors, more=more), options.backlog + options.live
    logger, source = Logger(site, int(time.time()) - 30 * total), folder / "pier.csv"
    if options.form == "mqtt":
        broker = Mosquitto(processes, folder, saves=False)
        source = f"mqtt://127.0.0.1:{broker.port}/bridge/#"
    else:
        append(source, logger.header if options.form == "wide" else "time,sensor,value\n")

    def written(records):
        if options.form == "wide":
            return logger.lines(records)
        stamps = {record: logger.stamp(record) for record in records}
        cells = (
            (stamps[n], *each) for n in records for each in zip(logger.names, logger.values(n), strict=True)
        )
        if options.form == "long":
            return "".join(f"{stamp},{name},{value}\n" for stamp, name, value in cells)
        return [
            (f"bridge/{name}", json.dumps({"value": value, "time": stamp})) for stamp, name, value in cells
        ]

    def timed(records):
        content, before_s, began_s = written(records), cpu_s(feed), time.monotonic()
        broker.publish(content) if options.form == "mqtt" else append(source, content)
        while processes.status(url)["last_saved"] != records[-1]:
            time.sleep(0.01 if len(records) == 1 else 0.1)
        return time.monotonic() - began_s, cpu_s(feed) - before_s

    _, members = processes.up(site, folder / "data", "--feed", source)
    url, feed = members["a"]["url"], members["gateway_0"]
    if options.form == "mqtt":
        broker.await_subscription()
    wall_s, used_s = timed(range(options.backlog))
    print(
        f"backlog: {wall_s:.1f} s; CPU of the feed {used_s:.1f} s, of station a {cpu_s(members['a']):.1f} s"
    )
    walls_s, used = zip(*(timed([record]) for record in range(options.backlog, total)), strict=True)
    print(
        f"live: median {median(walls_s):.2f} s, worst {max(walls_s):.2f} s; CPU {sum(used) / len(used):.3f} s"
    )
    before_s = cpu_s(feed)
    time.sleep(5)
    print(f"idle: {(cpu_s(feed) - before_s) / 5:.1%} of a core; peak memory {peak_mb(feed)} MB")
    print(
        f"log: {sum(each.stat().st_size for each in folder.glob('data/a/log.sqlite')) // total:,} B a round"
    )
    covered = {}
    while len(covered) < total:
        covered |= logger.covered(
            processes.http.get(f"{url}/api/rounds?after={len(covered) - 1}&limit=1000").json()
        )
    assert covered == {record: [options.sensors] for record in range(total)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("sensors", 8), ("backlog", 1000), ("live", 20):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--form", choices=["wide", "long", "mqtt"], default="wide")
    parser.add_argument("--unsaved-values", action="store_true")
    with TemporaryDirectory() as scratch, Processes(scratch) as processes:
        measure(parser.parse_args(), Path(scratch), processes)
