"""What it costs one process to load its part of a site.

    python -m benchmarks.site_loading [--rivals]

Each figure comes from a fresh process, imports included. The first process checks the whole site and fills
the cache, as `oddspan run` does before it starts the others. With --rivals, two other ways to get a host's
readings from Parquet are timed too: holding the file whole, and scanning it for a window of rounds at a time.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SITES = [
    ("6,000 x 120, CSV", ["--rounds", "120"], 1),
    ("6,000 x 2,880, Parquet", ["--rounds", "2880"], 1),
    ("60,000 x 120, Parquet", ["--spans", "10"], 10),
    ("6,000,000 x 120, generated", ["--spans", "1000", "--rounds", "120", "--generated"], 1000),
]
WINDOW_ROUNDS = 64


def rival_readings(site, nodes, window):
    import numpy as np
    import polars as pl

    columns, held = {site.names[node]: column for column, node in enumerate(nodes)}, {}

    def in_round(number):
        start = number - number % window
        if start not in held:
            rows = pl.scan_parquet(site.folder / "readings.parquet").filter(
                pl.col("round").is_between(start, start + window - 1), pl.col("sensor").is_in(list(columns))
            )
            rows = rows.with_columns(pl.col("sensor").replace_strict(columns, default=0)).collect()
            held.clear()
            held[start] = np.full((window, len(nodes)), np.nan)
            held[start][rows["round"].to_numpy() - start, rows["sensor"].to_numpy()] = rows["value"]
        return held[start][number - start]

    return in_round


def act(role, folder, hosts):
    import numpy as np

    from oddspan.site.load import load_site

    site = load_site(folder)
    if role == "station":
        return site.fingerprint, site.home, site.channel_of, site.names[site.sensors - 1]
    if role == "first":
        return site.check()
    nodes = site.share(hosts, hosts // 2)
    held = [site.links(nodes), site.raw_bytes(nodes), site.events, site.fingerprint]
    held += [site.survey(row) for row in np.unique(site.home_of(nodes)).tolist()]
    if role == "host":
        readings = site.readings(nodes)
    else:
        readings = rival_readings(site, nodes, site.rounds if role == "host, whole" else WINDOW_ROUNDS)
    return [readings(number)[0] for number in range(site.rounds)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rivals", action="store_true")
    parser.add_argument("--act", nargs=3, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.act:
        act(args.act[0], args.act[1], int(args.act[2]))
        return
    environment = {"OPENBLAS_NUM_THREADS": "1", **os.environ}
    print("| site | process | wall s | CPU s | peak MB |\n|---|---|---|---|---|")
    for label, options, hosts in SITES:
        with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as cache:
            environment["XDG_CACHE_HOME"] = cache
            subprocess.run(
                [sys.executable, "-m", "oddspan", "new", folder, *options], check=True, capture_output=True
            )
            rivals = args.rivals and Path(folder, "readings.parquet").exists()
            for role in ["first", "station", "host"] + ["host, whole", "host, windows"] * rivals:
                start, argv = time.monotonic(), [sys.executable, __file__, "--act", role, folder, str(hosts)]
                _, status, usage = os.wait4(os.posix_spawn(sys.executable, argv, environment), 0)
                assert status == 0
                figures = f"{time.monotonic() - start:.1f} | {usage.ru_utime + usage.ru_stime:.1f}"
                print(f"| {label} | {role} | {figures} | {usage.ru_maxrss / 1024:.0f} |", flush=True)


if __name__ == "__main__":
    main()
