"""The report of a long period on the built-in bridge, from a station's folder and from its URL.

    python -m benchmarks.year_report FOLDER [--days 365]

The rounds are real decisions, repeated. A tenth of them lack a few sensors, 3 gauges are dead, and one round
in 10,000 is incomplete. Filing a year's rounds takes about 20 minutes. The station then makes its
`values.sqlite`, and is slow meanwhile.
"""

import argparse
import random
import time
from contextlib import closing
from itertools import cycle
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import structs

from benchmarks.exceedances import timed
from harness.overloads import time_ms
from harness.processes import oddspan as command
from harness.web.fake import START, Cluster, indexed
from harness.web.helpers import answered, bridge
from oddspan.history import snapshot
from oddspan.log.decision import ranges
from oddspan.log.record import Identity, LogHead
from oddspan.log.replica import State
from oddspan.log.store import Store, Write
from oddspan.sim.local import play
from oddspan.web import sensor_values


def fill(log, days):
    draw, decisions = random.Random(0), cycle(play(log.site, rounds=25).decisions[15:])
    dead = draw.sample(range(log.site.sensors), 3)
    for number, decision in zip(range(2880 * days), decisions, strict=False):
        listed = {each.sensor for channel in decision.channels for each in channel.threshold}
        missing = {
            *dead,
            *draw.sample(range(log.site.sensors), draw.randrange(1, 9) * (draw.random() < 0.1)),
        } - listed
        status = "incomplete" if draw.random() < 1e-4 else "partial"
        lacking = {"unreached": ranges(missing), "covered": log.site.sensors - len(missing)}
        log.save(structs.replace(decision, round=number, time_ms=time_ms(number), status=status, **lacking))


def write_store(log, folder, days):
    """With the index that its station would have made."""
    identity = Identity("log", int(START.timestamp()), log.site.fingerprint, ("a", "b"))
    log.tip = LogHead.origin(identity)
    log.note_start()
    fill(log, days)
    folder.mkdir()
    with timed("filing the rounds"), closing(indexed(log)) as index:
        index.save(folder / snapshot.FILE)
    with closing(Store(folder)) as store:
        store.open()
        store.write(Write(identity, State(saved=log.tip), [*log.entries, *log.notes]))


def reports(source, site, out, times=3):
    for _ in range(times):
        with timed(f"the report from {source}"):
            done = command("report", source, "--site", site.folder, "--out", out)
            assert done.returncode == 0, done.stderr


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="on the disk to measure")
    parser.add_argument("--days", type=int, default=365)
    options = parser.parse_args()
    with TemporaryDirectory(dir=options.folder) as scratch:
        site, folder = bridge(Path(scratch), 1), Path(scratch, "station-a")
        with closing(Cluster(site, scratch, 1)) as cluster:
            write_store(cluster, folder, options.days)
            reports(folder, site, Path(scratch, "report.html"))
            cluster.start(0)
            answered(f"{cluster.urls[0]}/api/sensor", name=site.names[0])
            print("while the station files its values")
            reports(cluster.urls[0], site, Path(scratch, "report.html"), 1)
            while time.time() - (folder / sensor_values.FILE).stat().st_mtime < 10:
                time.sleep(1)
            print("afterwards")
            reports(cluster.urls[0], site, Path(scratch, "report.html"))


if __name__ == "__main__":
    main()
