"""A station's resident memory over many rounds, while a client polls it as the dashboard does.

One of two hosts dies at the start, and the site is revised at intervals.
"""

import argparse
import re
import subprocess
import tempfile
import time
from pathlib import Path

from harness.processes import Processes, kill
from oddspan.remote import Remote
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.write import write_generated
from oddspan.site.load import load_site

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


def revise(site, url, number):
    edited = site.folder.parent / "site.toml"
    edited.write_text(
        re.sub(r"(?m)^top = \d+", f"top = {5 + number % 2}", site.files.content("site.toml").decode())
    )
    Remote(url).revise(site.files.replacing({"site.toml": edited}), number - 1, "", "benchmark")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=50_000)
    parser.add_argument("--speed", type=int, default=900)
    parser.add_argument("--revise-rounds", type=int, default=1000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, Processes(scratch) as processes:
        write_generated(Path(scratch, "site"), Bridge(2, sensors_per_span=100))
        site = load_site(Path(scratch, "site"))
        running = processes.up(site, Path(scratch, "data"), "--speed", options.speed, "--hosts", 2)[1]
        station, revised = running["a"], 0
        url, name, seen, due = station["url"], site.names[0], -1, 1250
        processes.rounds(url, at_least=1)
        processes.http.post(f"{url}/api/sensor/pin", json={"name": name})
        kill(running["host-1"])
        while seen < options.rounds:
            last = processes.status(url)["last_saved"]
            for path in WHOLE:
                processes.http.get(f"{url}/api/{path}", params={"name": name} if "sensor" in path else {})
            for path in PAGED:
                processes.http.get(
                    f"{url}/api/{path}", params={"after": seen} | ({"name": name} if "sensor" in path else {})
                )
            for number in range(seen + 1, last + 1):
                processes.http.get(f"{url}/api/rounds/{number}/view")
            if last // options.revise_rounds > revised:
                revised += 1
                revise(site, url, revised)
            if (seen := last) >= due:
                resident_kib = int(subprocess.check_output(["ps", "-o", "rss=", "-p", str(station["pid"])]))
                print(f"{due:7,} rounds: {resident_kib / 1024:.0f} MiB", flush=True)
                due += min(due, 5000)
            time.sleep(0.5)


if __name__ == "__main__":
    main()
