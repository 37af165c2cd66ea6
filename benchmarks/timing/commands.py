"""Every command and route, timed on a small and a large input. Linux only.

    python -m benchmarks.timing.commands FOLDER [--sizes small large] [--scenes sites live ...] [--prepare]

The long logs are made once, and kept in FOLDER. The large ones need 6 GB and about 15 minutes. A command's
figures are its wall time and its CPU time. A route's are its first request and the median of five more.
"""

import argparse
import multiprocessing
import os
import resource
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from datetime import datetime, timedelta
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import NamedTuple

import httpx
import numpy as np

from benchmarks.archive_years import stopped_pair
from benchmarks.tables import print_table
from benchmarks.year_report import write_store
from harness.deployment import Deployment
from harness.processes import ODDSPAN, Processes, until
from harness.web.fake import START, Log
from harness.web.helpers import bridge
from oddspan.launch.ports import Ports
from oddspan.net.config import load_cluster
from oddspan.site.load import load_site

PATIENCE_S = 3600
REPEATS = 5
FAILED = "failed"
LOGGER_COLUMNS = 200
LOGGER_START = datetime(2020, 1, 1)
PAST_ROUTES = """status site intervals layout absences period timeline rounds rounds/{round}
    rounds/{round}/view values outlines late late/values late/rounds fed fed/values pending pending/alarms
    alarms events exceedances sensor?name={sensor} sensor/values?name={sensor} sensor/trend?name={sensor}
    watched pins works revisions revisions/0/site.toml snapshots histories?name={sensor} me users"""
LIVE_ROUTES = """health links links.csv routes missing batteries batteries.csv snapshots/{round}
    snapshots/{round}/csv"""
ROUND_TABLES = "flags", "rounds", "missing", "values"
OTHER_TABLES = "events", "alarms", "revisions", "exceedances", "members"


class Size(NamedTuple):
    sensors: int
    reading_rounds: int
    logger_records: int
    round_days: int
    median_days: int
    """These two are always of 6,000 sensors."""


SIZES = {"small": Size(200, 120, 1000, 1, 31), "large": Size(6000, 2880, 100_000, 31, 7305)}


class Stopwatch:
    def __init__(self, scratch, processes):
        self.scratch, self.processes, self.figures = scratch, processes, {}

    def note(self, what, figures):
        self.figures[what] = figures
        print(f"  {what}: {figures}", flush=True)

    def command(self, what, *arguments):
        """`what` begins with the command's name."""
        before, began_s = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
        line = [*ODDSPAN, what.split()[0].rstrip(",:"), *map(str, arguments)]
        done = subprocess.run(line, capture_output=True, text=True, cwd=self.scratch, input="")
        wall_s, after = time.monotonic() - began_s, resource.getrusage(resource.RUSAGE_CHILDREN)
        figures = f"{wall_s:.2f} s ({sum(after[:2]) - sum(before[:2]):.2f})"
        self.note(what, f"{FAILED}: {done.stderr[-200:]!r}" if done.returncode else figures)

    def wait(self, what, condition):
        began_s = time.monotonic()
        until(condition, PATIENCE_S)
        self.note(what, f"{time.monotonic() - began_s:.2f} s")

    def route(self, url, path, what=None, body=None):
        times_ms = []
        for _ in range(1 + REPEATS):
            began_s = time.monotonic()
            method = "POST" if body else "GET"
            answer = self.processes.http.request(method, url + path, json=body, timeout=PATIENCE_S)
            if not answer.is_success:
                return self.note(what or path, f"{FAILED}: {answer.text[:200]}")
            times_ms.append(1000 * (time.monotonic() - began_s))
        return self.note(what or path, f"{times_ms[0]:,.0f} ms, then {median(times_ms[1:]):,.0f}")


def write_logger_file(path, names, records):
    head = '"TOA5","deck","CR1000X","1","CR1000X.Std.06","CPU:deck.CR1X","1","Strain"'
    columns = (
        ["TIMESTAMP", "RECORD", *names],
        ["TS", "RN", *[""] * len(names)],
        ["", "", *["Smp"] * len(names)],
    )
    values = np.random.default_rng(0).normal(500, 20, (records, len(names))).round(2)
    with path.open("w") as out:
        print(head, *(",".join(f'"{cell}"' for cell in row) for row in columns), sep="\n", file=out)
        for number, row in enumerate(values.tolist()):
            print(f'"{LOGGER_START + timedelta(seconds=30 * number):%F %T}"', number, *row, sep=",", file=out)


def sites(watch, size, _):
    watch.command("--version")
    watch.command("new", "site", "--sensors", size.sensors, "--rounds", size.reading_rounds)
    watch.command("check --quick, the first time", "site", "--quick")
    watch.command("check --quick", "site", "--quick")
    watch.command("check", "site")
    watch.command("advise", "site")
    watch.command("calibrate", "site", "--out", "calibrated")
    watch.command("tune", "site")
    watch.command("run, 20 rounds", "site", "--out", "run", "--rounds", 20)
    watch.command("run --no-radio, 120 rounds", "site", "--out", "backtest", "--rounds", 120, "--no-radio")
    write_logger_file(
        watch.scratch / "deck.dat", [f"G{n}" for n in range(LOGGER_COLUMNS)], size.logger_records
    )
    watch.command("import-toa5", "logged", "deck.dat", "--time-zone", "UTC")
    watch.command("add-source", "deck.dat", "--site", "logged", "--set", "time_zone=UTC", "--yes")


def live(watch, size, _):
    folder, processes = watch.scratch / "live", watch.processes
    subprocess.run(
        [*ODDSPAN, "new", folder, "--sensors", str(size.sensors), "--rounds", "400"],
        check=True,
        capture_output=True,
    )
    site = load_site(folder)
    cluster = Deployment(watch.scratch, processes, site, speed=10)
    url, sensor = cluster.url(), site.names[7]
    watch.wait(
        "station and host, until round 0 is saved", lambda: cluster.status().get("last_saved") is not None
    )
    until(lambda: cluster.status()["last_saved"] >= 12, PATIENCE_S)
    watch.command("watch, one round", url, "--count", 1)
    for name in "links", "routes", "missing", "batteries", "works", "users":
        watch.command(name, url)
    watch.command("snapshot, with rounds of 3 s", "--from", url, "--out", "snapshot.csv", "--round", 12)
    for path in *(f"/api/{each}" for each in LIVE_ROUTES.split()), "/metrics", "/":
        watch.route(url, path.format(round=12), path)
    watch.route(url, "/api/sensor/pin", "POST /api/sensor/pin", {"name": sensor})
    watch.command("plan-works", url, sensor, "--hours", 1, "--operator", "ann")
    number = processes.http.get(f"{url}/api/works").json()[0]["id"]
    watch.command("end-works", url, number, "--operator", "ann")
    watch.command("reset", url)
    token = "--token", (watch.scratch / "keys/token").read_text()
    watch.command("add-user", url, "ann", *token)
    watch.command("revoke-user", url, "ann", *token)
    settings = folder / "site.toml"
    text = settings.read_text()
    shutil.copytree(folder, revised := watch.scratch / "revised")
    (revised / settings.name).write_text(text.replace("\ntop = ", "\ntop = 1", 1))
    watch.command("revise", revised, "--to", url, "--yes", *token)
    cluster.lose("c")
    watch.command("replace-station", "c", "--cluster", cluster.file)
    cluster.start("c")
    until(lambda: cluster.status("c").get("serving"))
    cluster.kill(*cluster.running)
    cluster.start("a", "b")
    until(lambda: cluster.status().get("stale"))
    watch.command("go-on-without", url, "c", "--yes", *token)
    cluster.kill("a", "b")
    cluster.edit("de")
    watch.command("keys", "--cluster", cluster.file)
    shutil.copytree(cluster.folder("a"), cluster.folder("d"))
    watch.command("promote", "d", "--cluster", cluster.file, "--yes")
    watch.command("init", "--cluster", cluster.file, "--name", "e", "--data", "fresh")


def start_pair(processes, folder):
    """Returns the first station's URL and folder."""
    ports, file = processes.enter_context(Ports()), folder / "cluster.toml"
    host, *addresses = (f'"{ports.prefer("127.0.0.1")}"' for _ in range(5))
    entries = (f'{{name = "{n}", address = {addresses.pop()}, http = {addresses.pop()}}}' for n in "ab")
    file.write_text(f'site = "bridge"\nhosts.addresses = [{host}]\nstations = [{", ".join(entries)}]\n')
    subprocess.run([*ODDSPAN, "keys", "--cluster", file], check=True, capture_output=True)
    for name in "ab":
        processes.start("station", "--name", name, "--cluster", file)
    cluster = load_cluster(file)
    return cluster.station("a").local_url, cluster.folder("a")


def answers(processes, url, path):
    try:
        return processes.http.get(url + path, timeout=PATIENCE_S).is_success
    except httpx.TransportError:
        return False


def prepare(folder, scene, size):
    """A pair of stations that have filed their long log."""
    if (folder / "ready").exists():
        return
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    site = bridge(folder, 1)
    with Processes(folder) as processes:
        if scene is archive:
            stopped_pair(folder, processes, site, size.median_days)
        else:
            (data := folder / "data").mkdir()
            write_store(Log(site), data / "a", size.round_days)
            shutil.copytree(data / "a", data / "b")
        url, _ = start_pair(processes, folder)
        began_s, path = time.monotonic(), "archive?sensor=" if scene is archive else "sensor/trend?name="
        until(lambda: answers(processes, url, f"/api/{path}{site.names[0]}"), PATIENCE_S)
        print(f"{folder} was filed by its station in {time.monotonic() - began_s:.0f} s", flush=True)
    (folder / "ready").touch()


def past(watch, size, folder):
    url, store = start_pair(watch.processes, folder)
    watch.wait("station, until alarms are served", lambda: answers(watch.processes, url, "/api/alarms"))
    names = {"round": 1440 * size.round_days, "sensor": load_site(folder / "bridge").names[403]}
    for path in PAST_ROUTES.split():
        watch.route(url, f"/api/{path.format(**names)}", f"/api/{path}")
    for source, where in (store, "a folder"), (url, "a URL"):
        watch.command(f"report, from {where}", source, "--out", "report.html")
        for table in ROUND_TABLES:
            week = "--to", f"{START + timedelta(7):%FT%T}"
            watch.command(
                f"export a week's {table}, from {where}", source, "--table", table, "--out", "t.csv", *week
            )
        for table in OTHER_TABLES:
            watch.command(f"export {table}, from {where}", source, "--table", table, "--out", "t.csv")
    watch.command("verify", store)
    watch.command("backup", store, "backup")


def archive(watch, size, folder):
    url, store = start_pair(watch.processes, folder)
    sensor, month = load_site(folder / "bridge").names[403], "2027-01-31"
    first = f"/api/archive?sensor={sensor}&until=2027-01-02"
    watch.wait("station, until the archive answers", lambda: answers(watch.processes, url, first))
    watch.route(url, f"/api/archive?sensor={sensor}", "/api/archive, one sensor")
    watch.route(url, f"/api/archive?until={month}&format=csv", "/api/archive, a month of all")
    for source, where in (store, "a folder"), (url, "a URL"):
        for what, options in ("one sensor's", ["--sensor", sensor]), ("a month of all", ["--to", month]):
            what = f"export {what} medians, from {where}"
            watch.command(what, source, "--table", "archive", "--out", "t.csv", *options)


def main():
    scenes = {each.__name__: each for each in (sites, live, past, archive)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).absolute())
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=[*SIZES])
    parser.add_argument("--scenes", nargs="+", choices=scenes, default=[*scenes])
    parser.add_argument("--prepare", action="store_true", help="only make the long logs")
    options = parser.parse_args()
    cases = [
        (options.folder / f"{scene}-{size}", scenes[scene], size)
        for scene in options.scenes
        for size in options.sizes
    ]
    options.folder.mkdir(parents=True, exist_ok=True)
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        pool.starmap(
            prepare, [(a, scene, SIZES[size]) for a, scene, size in cases if scene in (past, archive)], 1
        )
    if options.prepare:
        return
    rows = defaultdict(lambda: dict.fromkeys(options.sizes, "-"))
    for folder, scene, size in cases:
        print(f"{scene.__name__}, {size}", flush=True)
        with TemporaryDirectory(dir=options.folder) as scratch, Processes(scratch) as processes:
            os.environ["XDG_CACHE_HOME"] = scratch
            scene(watch := Stopwatch(Path(scratch), processes), SIZES[size], folder)
        for what, figures in watch.figures.items():
            rows[what][size] = figures
    print_table([{"": what} | figures for what, figures in rows.items()])
    sys.exit(any(each.startswith(FAILED) for figures in rows.values() for each in figures.values()))


if __name__ == "__main__":
    main()
