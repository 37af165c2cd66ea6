"""What a feed of any size costs real stations: as it comes, as it is read, and after the loss of a disk.

Each line gives a phase's time, and each station's CPU time and least and most memory in it.
"""

import argparse
import shutil
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

from harness.feeds import Fed, Logger, wired_site
from harness.processes import Processes, oddspan
from harness.web.pagers import Manager

KINDS_OF_LINE, BATCH_CELLS = 97, 3_000_000


class Readings:
    """Some are missing at random. The first `moving` sensors lie far apart, and each goes on moving."""

    def __init__(self, site, options):
        step_s, moving = options.round_seconds, options.moving
        start_s = (int(time.time()) // step_s - options.rounds - 600) * step_s
        self.logger, self._moving = Logger(site, start_s), moving
        rng, self._calm = np.random.default_rng(0), []
        for values in rng.integers(580, 620, (KINDS_OF_LINE, site.sensors - moving)).astype(str):
            self._calm.append(",".join(np.where(rng.random(len(values)) < options.missing, "", values)))

    def line(self, record):
        moved = "".join(f"{1000 * n + record * (300 + n % 7)}," for n in range(2, self._moving + 2))
        return f"{self.logger.stamp(record)},{moved}{self._calm[record % KINDS_OF_LINE]}\n"


class Trial:
    def __init__(self, processes, folder, options):
        more = f'[feed]\nlate_seconds = 1\n[sources.logger]\npaths = ["{folder}/in/*.csv"]\n'
        self.site = wired_site(folder / "site", options.sensors, options.round_seconds, more)
        (folder / "in").mkdir()
        self.manager = Manager(processes, folder) if options.alertmanager else None
        if self.manager:
            (folder / "manager.yml").write_text("{route: {receiver: nobody}, receivers: [{name: nobody}]}")
            self.manager.start()
        paging = ("--alertmanager", self.manager.url) if self.manager else ()
        self.processes, self.folder, self.fed = processes, folder, Fed(processes, self.site, *paging)
        self.readings, self.written = Readings(self.site, options), 0
        self.fed.kill("c")

    def figure(self, name, file, place):
        with suppress(OSError):
            return int(Path(f"/proc/{self.fed.members[name]['pid']}/{file}").read_text().split()[place])
        return 0

    @contextmanager
    def phase(self, title):
        def cpu_s(name):
            return (self.figure(name, "stat", 13) + self.figure(name, "stat", 14)) / 100

        def sample():
            while not ended.is_set():
                for name, own in sizes_mb.items():
                    own.append(self.figure(name, "statm", 1) * 4096 / 1e6)
                ended.wait(0.05)

        def breaks():
            return (self.fed.data / "logs" / "a.log").read_text().count("no pair")

        sizes_mb, ended, began_s, broken = {"a": [], "b": []}, threading.Event(), time.monotonic(), breaks()
        before_s = {name: cpu_s(name) for name in sizes_mb}
        (sampler := threading.Thread(target=sample)).start()
        try:
            yield
        finally:
            ended.set()
            sampler.join()
        each = (
            f"{n}: {cpu_s(n) - before_s[n]:5.1f} CPU-s, {min(own):4.0f} to {max(own):4.0f} MB"
            for n, own in sizes_mb.items()
        )
        took_s, lost = time.monotonic() - began_s, breaks() - broken
        print(f"{title:32} {took_s:6.1f} s  {'  '.join(each)}  pair lost: {lost}", flush=True)

    def verdicts(self, name):
        status = self.processes.status(self.fed.members[name]["url"])
        return (status["last_saved"] or 0) + 1 + status["late"] if status.get("serving") else 0

    def write(self, records):
        """In files of a batch each, while a client polls. Feed and alarms are never far behind."""
        size = max(BATCH_CELLS // self.site.sensors, 1)
        for batch in (records[at : at + size] for at in range(0, len(records), size)):
            draft = self.folder / "draft"
            draft.write_text(self.readings.logger.header + "".join(map(self.readings.line, batch)))
            draft.rename(self.folder / "in" / f"{self.written:08}.csv")
            self.written += len(batch)
            self.await_verdicts("a", self.written - 2 * size)
            if len(records) > 4 * size:
                self.read("alarms")
            for old in sorted((self.folder / "in").iterdir())[:-4]:
                old.unlink()
        self.await_verdicts("a", self.written - 1)

    def await_verdicts(self, name, count):
        url = self.fed.members[name]["url"]
        while self.verdicts(name) < count:
            with suppress(Exception):
                for path in "alarms", "timeline", "sensor/trend?name=H1":
                    self.processes.http.get(f"{url}/api/{path}")
            time.sleep(1)

    def read(self, path, name="a"):
        url = f"{self.fed.members[name]['url']}/api/{path}"
        while True:
            with self.processes.http.stream("GET", url, timeout=None) as answer:
                if answer.status_code != 503:
                    return sum(map(len, answer.raise_for_status().iter_bytes()))
            time.sleep(0.5)

    def await_rest(self):
        """Until the stations have filed all that they have."""
        before = None
        while (now := self.figure("a", "stat", 13) + self.figure("b", "stat", 13)) - (before or -99) > 40:
            before = now
            time.sleep(3)

    def restart(self, name, *lost):
        self.fed.kill(name)
        for path in (self.fed.data / name / each for each in lost):
            shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)
        self.fed.start(name)


def play(trial, options):
    with trial.phase("the first 5 rounds"):
        trial.write(range(5))
    if options.late:
        with trial.phase(f"{options.late:,} late verdicts"):
            trial.write(range(-options.late, 0))
    for first in range(5, options.rounds, options.every):
        with trial.phase(f"to round {(stop := min(first + options.every, options.rounds)):,}"):
            trial.write(range(first, stop))
    with trial.phase("until the alarms are served"):
        trial.read("alarms")
    if trial.manager:
        with trial.phase("until each has just one alert"):
            while sum("sensor" in each["labels"] for each in trial.manager.firing()) != options.moving:
                time.sleep(3)
    with trial.phase("filing"):
        trial.await_rest()
    for path in "values?limit=1000", "sensor/values?name=H1", "sensor/trend?name=H1", "archive?format=csv":
        with trial.phase(path):
            trial.read(path)
    with trial.phase("an export of six rounds' values"):
        period = "--from", trial.readings.logger.stamp(0), "--to", trial.readings.logger.stamp(5)
        done = oddspan(
            "export", trial.fed.url, "--table", "values", "--out", trial.folder / "out.csv", *period
        )
        assert done.returncode == 0, done.stderr
    for at, (title, lost) in enumerate({"archive.sqlite": ["archive.sqlite"], "its disk": [""]}.items()):
        trial.restart("b", *lost)
        if at:
            trial.fed.start("c")
        with trial.phase(f"b lacks {title}; 50 rounds"):
            trial.write(range(options.rounds + 50 * at, options.rounds + 50 * at + 50))
            trial.await_verdicts("b", trial.written - 1)
            for path in "alarms", "archive?sensor=H1", "sensor/values?name=H1":
                trial.read(path, "b")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=6000)
    parser.add_argument("--rounds", type=int, default=600)
    parser.add_argument("--round-seconds", type=int, default=30)
    parser.add_argument("--missing", type=float, default=0.04, help="the share of readings")
    parser.add_argument("--late", type=int, default=0, help="verdicts from before the first round")
    parser.add_argument("--moving", type=int, default=0, help="outliers that keep moving")
    parser.add_argument("--alertmanager", action="store_true", help="page a real one")
    parser.add_argument("--every", type=int, default=5000, help="rounds between two lines")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, Processes(scratch) as processes:
        play(Trial(processes, Path(scratch), options), options)


if __name__ == "__main__":
    main()
