"""Times a feed in one process, without stations.

python -m benchmarks.feed_reading [--sensors 6000] [--forms wide,comma,long,flat,chirpstack,live,fast,beyond]

It prints the CPU time of each form, and checks the values of its last round. The first five are backlogs,
from bytes to records. The last three go from bytes to verdicts, a line at a time, on a site with limits.
`live` has a line a round. `fast` has one a second from a sixtieth of the sensors, as has `beyond`, in which
one of them is overloaded.
"""

import argparse
import json
import logging
import time
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.feeds import Bench, Logger, append, readings, wired_site

START_S = 1_805_961_600
CELLS = {"wide": 1_200_000, "comma": 600_000, "long": 180_000, "flat": 30_000, "chirpstack": 30_000}
LINES = {"live": 100, "fast": 901, "beyond": 901}
DECLARED = '[sources.a]\ntopic = "mqtt://broker/#"\nformat = "chirpstack"\nvalue_column = "strain"'


def deliver(form, bench, logger, path, rounds):
    cells = (
        (logger.stamp(n), name, value + 0.25)
        for n in range(rounds)
        for name, value in zip(logger.names, logger.values(n), strict=True)
    )
    if form == "long":
        append(path, "time,sensor,value\n" + "".join(f"{x},{y},{z}\n" for x, y, z in cells))
    elif form == "flat":
        bench.hear(*((f"a/{y}", json.dumps({"value": z, "time": x})) for x, y, z in cells))
    elif form == "chirpstack":
        from harness.made_servers import chirpstack

        bench.hear(*(("a/up", json.dumps(chirpstack(y, x, {"strain": z}))) for x, y, z in cells))
    else:
        lines = (",".join([logger.stamp(n), *(f"{x}.25" for x in logger.values(n))]) for n in range(rounds))
        text = logger.header + "".join(f"{each}\n" for each in lines)
        append(path, text.replace(",", ";").replace(".", ",") if form == "comma" else text)


def measure(form, sensors, folder):
    own = {"connects": False} if form == "chirpstack" else {}
    site, path = wired_site(folder / "site", sensors, more=DECLARED * bool(own)), folder / "pier.csv"
    logger, rounds = Logger(site, START_S), min(CELLS[form] // sensors, 2000)
    with closing(Bench(folder / "feed", site, path, now_s=START_S + 30 * rounds, **own)) as bench:
        bench.run()
        deliver(form, bench, logger, path, rounds)
        began_s = time.process_time()
        while bench.feed.gather(bench.now_s, at_once=True) | bench.feed.read(bench.now_s):
            pass
        used_s = time.process_time() - began_s
        assert readings(bench.run(60)[rounds - 1]) == logger.values(rounds - 1), bench.warning
    return used_s, rounds * sensors


def measure_live(form, sensors, folder):
    sensors, per_round = (sensors, 1) if form == "live" else (max(sensors // 60, 8), 30)
    site, path = wired_site(folder / "site", sensors, more="low = 400\nhigh = 800"), folder / "pier.csv"
    logger, used_s = Logger(site, START_S, range(10**6) if form == "beyond" else ()), 0
    logger.step_s /= per_round
    with closing(Bench(folder / "feed", site, path, now_s=START_S)) as bench:
        append(path, logger.header)
        for line in range(LINES[form]):
            append(path, logger.lines([line]))
            bench.now_s, began_s = START_S + line * logger.step_s, time.process_time()
            bench.run()
            used_s += time.process_time() - began_s
        bench.run(60)
        bench.save()
        assert readings(bench.rounds[line // per_round]) == logger.values(line), bench.warning
    return used_s, LINES[form] * sensors


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=6000)
    parser.add_argument("--forms", default=",".join(CELLS | LINES))
    options = parser.parse_args()
    logging.disable()
    for form in options.forms.split(","):
        with TemporaryDirectory() as scratch:
            used_s, records = (measure if form in CELLS else measure_live)(
                form, options.sensors, Path(scratch)
            )
        print(f"{form}: {records:,} records in {used_s:.2f} s, or {1e6 * used_s / records:.2f} µs each")
