"""Filing, serving, exporting and reporting exceedances, on a short and a long log of 6,000 sensors.

    python -m benchmarks.exceedances --days 1 30

Five members stay beyond `low` throughout. Each day has 20 overloads of three rounds, each of which takes
200 scattered sensors beyond `high`. With `--hovering N`, each of so many sensors also passes `high` in one
round of 20, as under a limit that is too tight.
"""

import argparse
import random
import time
from contextlib import closing, contextmanager
from datetime import timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import structs

from harness.overloads import limited_site, time_ms
from harness.processes import oddspan as command
from harness.web.fake import START, FakeBackend, Log, decide, indexed, served
from harness.web.helpers import answered
from oddspan.api.times import Times
from oddspan.api.views import Views
from oddspan.detect.limits import StepBreach
from oddspan.exceedances.from_log import LogExceedances
from oddspan.exceedances.register import FILE, Register
from oddspan.history import snapshot
from oddspan.log.decision import ranges
from oddspan.log.record import Identity, LogHead
from oddspan.log.replica import State
from oddspan.log.store import Store, Write

SENSORS, DAY_ROUNDS, OVERLOAD_ROUNDS = 6000, 2880, 144


@contextmanager
def timed(what):
    began_s = time.perf_counter()
    yield
    print(f"  {what}: {time.perf_counter() - began_s:.3f} s", flush=True)


def fill(log, days, hovering):
    draw, strain, quiet = random.Random(0), range(0, SENSORS, 2), decide(log.site, 0)

    def breach(limit, sensors, value):
        furthest = [(sensor, value + draw.randrange(9)) for sensor in sensors[:8]]
        return [StepBreach(limit, ranges(sensors), furthest)] if sensors else []

    for number in range(days * DAY_ROUNDS):
        high = draw.sample(strain[5:], 200) if number % OVERLOAD_ROUNDS in (50, 51, 52) else []
        high += draw.sample(strain[5 : 5 + hovering], hovering // 20)
        beyond = *breach("low", strain[:5], -70), *breach("high", list(dict.fromkeys(high)), 50)
        channels = [quiet.channels[0]._replace(beyond=beyond), quiet.channels[1]]
        log.save(structs.replace(quiet, round=number, channels=channels, time_ms=time_ms(number)))


def measure(folder, days, hovering):
    site = limited_site(folder, SENSORS)
    log, identity = Log(site), Identity("log", int(START.timestamp()), site.fingerprint, ("a", "b"))
    log.tip = LogHead.origin(identity)
    log.note_start()
    fill(log, days, hovering)
    print(f"{days} days, {log.tip.rounds:,} rounds")
    (station := folder / "station-a").mkdir()
    indexed(log).save(station / snapshot.FILE)
    with closing(Store(station)) as store:
        store.open()
        store.write(Write(identity, State(saved=log.tip), [*log.entries, *log.notes]))

    def run(what, verb, name, *options):
        with timed(what):
            done = command(verb, station, "--site", site.folder, "--out", folder / name, *options)
            assert done.returncode == 0, done.stderr

    last_day = "--from", (START + timedelta(days - 1)).isoformat()
    run("export, without the register", "export", "all.csv", "--table", "exceedances")
    times = Times(backend := FakeBackend(log), lambda: log.tip.rounds)
    filer = LogExceedances(backend, backend.history, times, Views(site, times, backend.history))
    with closing(Register.on_disk(station / FILE)) as register, timed("filing all"):
        while not filer.advance(register, log.tip.rounds, log.tip.notes):
            pass
    with timed("opening the register"), closing(Register.on_disk(station / FILE)):
        print(f"  its file: {(station / FILE).stat().st_size / 1e6:.1f} MB")
    run("export", "export", "all.csv", "--table", "exceedances")
    run("export of the last day", "export", "day.csv", "--table", "exceedances", *last_day)
    run("report of the last day", "report", "day.html", *last_day)
    run("report of all", "report", "all.html")
    with served(site, folder) as cluster:
        cluster.entries, cluster.notes, cluster.tip = log.entries, log.notes, log.tip
        cluster.wake()
        answered(url := f"{cluster.urls[0]}/api/exceedances")
        with timed("the dashboard's page"):
            answered(url, limit=50, members=12)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, nargs="+", default=[1, 30])
    parser.add_argument("--hovering", type=int, default=0)
    options = parser.parse_args()
    for days in options.days:
        with TemporaryDirectory() as scratch:
            measure(Path(scratch), days, options.hovering)


if __name__ == "__main__":
    main()
