"""Times the page of a live overload behind a backlog, on real processes, and the backlog itself.

python -m benchmarks.feed_backlog [--sensors 6000] [--gauges 8] [--days 4] [--behind other|own|down]

A live logger has all sensors but the last `--gauges`, whose logger delivers so many days at once. The
overload comes `--after` one second. It is the live logger's if it is behind the `other` one, and else follows
the backlog in its `own` file. With `down`, both loggers have written those days while the feed was stopped.
Unless it is told `--page-only`, it then waits until the log has as many verdicts as the backlog has rounds.
"""

import argparse
import json
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from harness.feeds import FEED, Fed, append, wired_site
from harness.processes import Processes, until

ROUND_S = 30


def lines(times, count, overload=False):
    rows = [",".join(map(str, np.random.default_rng(n).integers(580, 620, count))) for n in range(37)]
    rows = [f"5000{each[3:]}" for each in rows] if overload else rows
    return "".join(f"{at_s},{rows[at_s // ROUND_S % 37]}\n" for at_s in times)


def used(member):
    """CPU seconds, and the peak of its memory in MB."""
    fields = Path(f"/proc/{member['pid']}/stat").read_text().rpartition(")")[2].split()
    peak_kb = Path(f"/proc/{member['pid']}/status").read_text().partition("VmHWM:")[2].split()[0]
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(peak_kb) // 1024


def webhook(processes, pages):
    """Its URL. It notes when each limit alarm comes."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            changes = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["changes"]
            pages.extend(time.monotonic() for each in changes if each.get("kind") == "limit")
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    server = processes.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/"


def measure(options, folder, processes):
    site, inbox = wired_site(folder / "site", options.sensors, more="high_high = 2000"), folder / "in"
    names, live = site.names[: site.sensors], options.sensors - options.gauges
    now_s, is_down = int(time.time()) // ROUND_S * ROUND_S, options.behind == "down"
    past = range(now_s - round(options.days * 2880) * ROUND_S, now_s - 2 * ROUND_S, ROUND_S)
    firsts = range(past[0] - 3 * ROUND_S, past[0], ROUND_S) if is_down else past[-3:]
    inbox.mkdir()
    append(inbox / "live.csv", f"time,{','.join(names[:live])}\n{lines(firsts, live)}")
    append(folder / "pier.csv", f"time,{','.join(names[live:])}\n{lines(past, options.gauges)}")
    fed = Fed(processes, site, "--feed", inbox, "--webhook", webhook(processes, pages := []))
    until(lambda: (fed.status.get("last_saved") or 0) >= 2)
    if is_down:
        fed.kill(FEED)
        append(inbox / "live.csv", lines(past, live))
    sizes = [each.stat().st_size for each in (folder / "pier.csv", *[inbox / "live.csv"] * is_down)]
    (folder / "pier.csv").rename(inbox / "pier.csv")
    if is_down:
        fed.start(FEED)
    began_s, spool_bytes = time.monotonic(), 0
    time.sleep(options.after)
    name, count = ("pier.csv", options.gauges) if options.behind == "own" else ("live.csv", live)
    append(inbox / name, lines([int(time.time()) // ROUND_S * ROUND_S], count, overload=True))
    struck_s = time.monotonic()

    def wait(what, is_over):
        nonlocal spool_bytes
        while not is_over():
            spool_bytes = max(spool_bytes, sum(x.stat().st_size for x in fed.data.glob("*/feed.sqlite*")))
            time.sleep(0.2)
        usage = ", ".join("{} {:.0f} s and {} MB".format(x, *used(fed.members[x])) for x in (FEED, "a", "b"))
        print(f"{what}; spool {spool_bytes / 1e6:.0f} MB; CPU and memory: {usage}", flush=True)

    def verdicts():
        return (status := fed.status).get("late", 0) + (status.get("last_saved") or 0)

    print(f"a backlog of {len(past):,} rounds, {sum(sizes) / 1e6:.1f} MB")
    wait("paged", lambda: pages)
    print(f"the overload was paged after {pages[0] - struck_s:.1f} s")
    if not options.page_only:
        wait("all saved", lambda: verdicts() >= len(past))
        print(f"the backlog was saved after {time.monotonic() - began_s:.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in ("sensors", 6000), ("gauges", 8), ("days", 4.0), ("after", 1.0):
        parser.add_argument(f"--{option}", type=type(default), default=default)
    parser.add_argument("--behind", choices=["other", "own", "down"], default="other")
    parser.add_argument("--page-only", action="store_true")
    with TemporaryDirectory() as scratch, Processes(scratch) as running:
        measure(parser.parse_args(), Path(scratch), running)
