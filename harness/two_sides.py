"""A site with a logger's channel beside its mesh, and that logger."""

import csv
import threading
import time
from contextlib import contextmanager

from harness.feeds import THRESHOLD, TOP, K, Logger, append
from harness.sites import random_site
from oddspan.site.load import load_site

HANGERS = [f"H{n}" for n in range(1, 9)]
SOURCE = '[sources.pier]\npaths = ["pier.csv"]\nlate_seconds = 1\n'


def add_fed_channel(folder, more="", hangers=HANGERS):
    """The channel `hangers`. Its sensors are spread among the mesh's, so that neither side is one range."""
    query = f"resolution = 1\nk = {K}\nthreshold = {THRESHOLD}\ntop = {TOP}\nhigh = 1500\n"
    append(folder / "site.toml", f"[channels.hangers]\nfed = true\n{query}{SOURCE}{more}")
    with (folder / "sensors.csv").open(newline="") as file:
        header, *rows = csv.reader(file)
    for at, name in enumerate(hangers):
        cells = {"sensor": name, "channel": "hangers", "x": at, "y": 0, "z": 0}
        rows.insert(3 * at, [cells.get(heading, "") for heading in header])
    with (folder / "sensors.csv").open("w", newline="") as file:
        csv.writer(file).writerows([header, *rows])


def two_sided_site(folder, sensors=30, rounds=600, round_seconds=2, more="", **options):
    random_site(folder, "disc", sensors, rounds=rounds, round_seconds=round_seconds, **options)
    add_fed_channel(folder, more)
    return load_site(folder)


class PierLogger(Logger):
    channel = "hangers"

    def __init__(self, site, start_s, overloads=()):
        super().__init__(site.side(True), start_s, overloads)
        self.names, self.header = HANGERS, f"time,{','.join(HANGERS)}\n"
        self.path, self.written = site.folder / "pier.csv", 0

    def catch_up(self):
        due = int((time.time() - self.start_s) // self.step_s) + 1
        append(self.path, self.header * (not self.path.exists()) + self.lines(range(self.written, due)))
        self.written = due

    @contextmanager
    def running(self):
        over = threading.Event()

        def write():
            while not over.wait(0.1):
                self.catch_up()

        (thread := threading.Thread(target=write)).start()
        try:
            yield self
        finally:
            over.set()
            thread.join()
