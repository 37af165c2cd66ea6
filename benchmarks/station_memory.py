"""A station's resident memory over many rounds, while a client polls it as the dashboard does."""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from harness.processes import Processes
from oddspan.site.load import load_site
from oddspan.site.settings import Bridge
from oddspan.site.write import write_generated

WHOLE = (
    "alarms",
    "health",
    "timeline",
    "watched",
    "works",
    "absences",
    "revisions",
    "sensor",
    "sensor/trend",
)
PAGED = ("rounds", "values", "sensor/values")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=20_000)
    parser.add_argument("--speed", type=int, default=900)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, Processes(scratch) as processes:
        write_generated(Path(scratch, "site"), Bridge(sensors_per_span=100))
        site = load_site(Path(scratch, "site"))
        station = processes.up(site, Path(scratch, "data"), "--speed", options.speed)[1]["a"]
        url, name, seen, due = station["url"], site.names[0], -1, 500
        processes.rounds(url, at_least=1)
        processes.http.post(f"{url}/api/sensor/pin", json={"name": name})
        while seen < options.rounds:
            last = processes.status(url)["last_saved"]
            for path in WHOLE:
                processes.http.get(f"{url}/api/{path}", params={"name": name})
            for path in PAGED:
                processes.http.get(f"{url}/api/{path}", params={"name": name, "after": seen})
            for number in range(seen + 1, last + 1):
                processes.http.get(f"{url}/api/rounds/{number}/view")
            if (seen := last) >= due:
                resident_kib = int(subprocess.check_output(["ps", "-o", "rss=", "-p", str(station["pid"])]))
                print(f"{due:7,} rounds: {resident_kib / 1024:.0f} MiB", flush=True)
                due += min(due, 4000)
            time.sleep(0.5)


if __name__ == "__main__":
    main()
