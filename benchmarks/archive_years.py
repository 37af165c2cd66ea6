"""Real stations with years of the built-in bridge's medians: filing, start-up, memory, queries and drift.

    python -m benchmarks.archive_years FOLDER --years 1 20

Each note holds a day of 3,000 sensors. Twenty years need about 6 GB in FOLDER, and a quarter of an hour.
"""

import argparse
import time
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec import structs

import oddspan
from benchmarks.exceedances import timed
from harness.archives import FIRST_BLOCK, time_of
from harness.deployment import HOST, Deployment
from harness.processes import Processes, until
from harness.processes import oddspan as command
from harness.web.helpers import bridge, http
from oddspan.archive.drift import DriftRule
from oddspan.archive.notes import FILE, MEDIANS, columns_body
from oddspan.archive.store import FolderArchive
from oddspan.log import database
from oddspan.log.reader import StoreReader
from oddspan.log.record import Unchained
from oddspan.log.store import Store, Write
from oddspan.site.load import load_site

SENSORS, NOTE_SENSORS = 6000, 3000


def days_of_notes(days):
    """Values are multiples of 0.05, and follow the weather with noise."""
    rng = np.random.default_rng(0)
    level, slope = rng.normal(570, 25, (SENSORS, 1)), rng.normal(3, 0.4, (SENSORS, 1))
    for day in range(days):
        blocks = FIRST_BLOCK + 6 * day + np.arange(6)
        celsius = 11 + 10 * np.sin(day / 58.1) + rng.normal(0, 3) + 4 * np.sin(blocks * np.pi / 3)
        celsius = (celsius + rng.normal(0, 0.5, (SENSORS, 6))).round(1)
        values = (20 * (level + slope * celsius + rng.normal(0, 1.5, celsius.shape))).round() / 20
        notes = []
        for first in range(0, SENSORS, NOTE_SENSORS):
            own, zeros = slice(first, first + NOTE_SENSORS), [0] * 6 * NOTE_SENSORS
            columns = {
                "sensor": np.arange(SENSORS)[own].repeat(6).tolist(),
                "block": np.tile(blocks, NOTE_SENSORS).tolist(),
                "value": values[own].ravel().tolist(),
                "temperature": celsius[own].ravel().tolist(),
            } | dict.fromkeys(("revision", "gap", "rank"), zeros)
            notes.append(Unchained(columns_body(columns), f"{MEDIANS}{day}-{first}"))
        yield notes


def fill(folders, days):
    with ExitStack() as stack:
        stores = [stack.enter_context(closing(Store(folder))) for folder in folders]
        heads = [store.open() for store in stores]
        (tip,) = {state.saved for _, state in heads}
        for notes in days_of_notes(days):
            tip = tip.after(records := tip.chained(notes))
            for store, (identity, state) in zip(stores, heads, strict=True):
                store.write(Write(identity, structs.replace(state, saved=tip, proposal=None), records))


def stopped_pair(folder, processes, site, days):
    """Its logs hold so many days of medians, which it has yet to file."""
    cluster = Deployment(folder, processes, site, "ab")
    until(lambda: cluster.status().get("last_saved"))
    cluster.stop(HOST)
    time.sleep(5)
    cluster.stop("a", "b")
    fill([cluster.folder(each) for each in "ab"], days)
    return cluster


def memory_mb(process):
    lines = dict(line.split(":") for line in Path(f"/proc/{process.pid}/status").read_text().splitlines())
    return ", ".join(f"{name} {int(lines[name].split()[0]) / 1024:.0f} MB" for name in ("VmRSS", "VmHWM"))


def measure(folder, processes, years):
    site, days = bridge(folder, 1), round(365.25 * years)
    cluster, name = stopped_pair(folder, processes, site, days), site.names[403]
    url, month = cluster.url(), {"since": f"{time_of(FIRST_BLOCK + 6 * 50):%F}", "until": "2027-03-23"}

    def start(what):
        with timed(f"{what}, until alarms are served"):
            cluster.start("a", "b")
            while not cluster.status().get("serving"):
                time.sleep(0.05)
        with timed("and then until the archive answers"):
            while not http.get(
                f"{url}/api/archive", params={"sensor": name, "until": "2027-01-02"}
            ).is_success:
                pass
        print(f"  {memory_mb(cluster.running['a'])}")

    print(f"{years} years, {6 * days * SENSORS:,} medians")
    start("a start without the archive's file")
    cluster.stop("a", "b")
    start("the next start")
    print(
        " ",
        *(f"{f}: {(cluster.folder('a') / f).stat().st_size / 1e6:,.0f} MB." for f in (database.FILE, FILE)),
    )
    for _ in range(3):
        for what, query in ("one sensor", {"sensor": name}), ("a month of all", month):
            for form in {"format": "json"}, {"format": "csv"}, {"format": "csv", "form": "wide"}:
                with timed(f"{what} by HTTP, {' '.join(form.values())}"):
                    http.get(f"{url}/api/archive", params=query | form).raise_for_status()
    for source, where in (url, "URL"), (cluster.folder("a"), "folder"):
        with timed(f"one sensor in Python, from the {where}"):
            assert len(oddspan.Results(source).archive(name)) == 6 * days
        with timed(f"a month of all in Python, from the {where}"):
            assert len(oddspan.Results(source).archive(start="2027-03-01", end="2027-03-31")) == 186 * SENSORS
        for what, options in ("one sensor", ["--sensor", name]), ("a month of all", ["--to", "2027-01-31"]):
            with timed(f"{what} exported as CSV, from the {where}"):
                command(
                    "export", source, "--table", "archive", "--out", folder / "out.csv", *options
                ).check_returncode()
    print(f"  {memory_mb(cluster.running['a'])}")
    rule, last = DriftRule(FolderArchive(StoreReader(cluster.folder("a")))), FIRST_BLOCK // 6 + days
    for what in "the first check for drift after a start", "a further check":
        with timed(what):
            assert not rule.check(range(last - 1, last), load_site(site.folder), []).drifts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="on the disk to measure")
    parser.add_argument("--years", type=float, nargs="+", default=[1, 20])
    options = parser.parse_args()
    for years in options.years:
        with TemporaryDirectory(dir=options.folder) as scratch, Processes(Path(scratch)) as processes:
            measure(Path(scratch), processes, years)


if __name__ == "__main__":
    main()
