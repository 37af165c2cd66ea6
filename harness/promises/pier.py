"""The driver's logger, which reads the hangers of one fed channel beside the mesh. Its file is the truth."""

import csv
import random
import threading
import time
from contextlib import contextmanager
from datetime import UTC, datetime

import polars as pl

HANGERS = [f"H{n}" for n in range(1, 25)]
STEP_S, LATE_S, BLOCK_S = 2, 1, 4 * 3600
EARLIER_RECORDS = 25
"""Its file begins with so many from the block before, so that the archive gets medians at once."""
FILE = "pier.csv"
SETTINGS = f"""
[channels.pier]
fed = true
resolution = 1
k = 3
threshold = 50
top = 2

[feed]
round_seconds = {STEP_S}

[sources.pier]
paths = ["{FILE}"]
sensor_column = "sensor"
value_column = "value"
late_seconds = {LATE_S}
"""


def add_to(site):
    """The hangers are spread among the mesh's sensors, so that neither side is one range of numbers."""
    with (site / "site.toml").open("a", encoding="utf-8") as file:
        file.write(SETTINGS)
    with (site / "sensors.csv").open(encoding="utf-8", newline="") as file:
        header, *rows = csv.reader(file)
    for at, name in enumerate(HANGERS):
        cells = {"sensor": name, "channel": "pier", "x": at, "y": 0, "z": 0}
        rows.insert(3 * at, [cells.get(heading, "") for heading in header])
    with (site / "sensors.csv").open("w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows([header, *rows])


@contextmanager
def set_aside(site):
    """For edits that are meant for the mesh. The rules of fed.py know of no change to the hangers."""
    if is_there := SETTINGS in (text := (site / "site.toml").read_text(encoding="utf-8")):
        (site / "site.toml").write_text(text.replace(SETTINGS, ""), encoding="utf-8")
        roster = pl.read_csv(site / "sensors.csv", infer_schema=False)
        roster.filter(pl.col("channel") != "pier").write_csv(site / "sensors.csv")
    yield
    if is_there:
        add_to(site)


def records(site):
    """Each is a Unix time, a sensor and a value."""
    with (site / FILE).open(newline="") as file:
        rows = csv.DictReader(file)
        return [(datetime.fromisoformat(x["time"]).timestamp(), x["sensor"], float(x["value"])) for x in rows]


class Pier:
    """It keeps the records of the hangers in `behind` until they leave it, and takes none of the `silent`."""

    def __init__(self, site, seed):
        self.behind, self.silent = set(), set()
        self._path, self._dice, self._sound = site / FILE, random.Random(seed), HANGERS[:12]
        self._offsets, self._kept, self._over = {}, [], threading.Event()
        self._due_s = int(time.time()) // STEP_S * STEP_S
        self._path.write_text("time,sensor,value\n")
        began_s = (self._due_s - 120) // BLOCK_S * BLOCK_S - 600
        for number in range(EARLIER_RECORDS):
            self._record(began_s + number * STEP_S)
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def damage(self):
        """A further hanger goes slack for good, to where no other reads. Returns its name."""
        name = self._sound[len(self._offsets)]
        self._offsets[name] = 300 * (1 + len(self._offsets))
        return name

    def close(self):
        self._over.set()
        self._thread.join()

    def _run(self):
        while not self._over.wait(0.05):
            while self._due_s <= time.time():
                self._record(self._due_s)
                self._due_s += STEP_S

    def _record(self, time_s):
        stamp, behind, silent = (
            datetime.fromtimestamp(time_s, UTC).isoformat(),
            {*self.behind},
            {*self.silent},
        )
        values = {name: self._dice.randint(590, 610) + self._offsets.get(name, 0) for name in HANGERS}
        self._kept += [
            (name, f"{stamp},{name},{value}\n") for name, value in values.items() if name not in silent
        ]
        with self._path.open("a") as file:
            file.write("".join(line for name, line in self._kept if name not in behind))
        self._kept = [each for each in self._kept if each[0] in behind]
