"""Wall time and CPU a round of `oddspan run` on several numbers of hosts: host_scaling.py SITE --hosts 1 10.

Rounds are timed as they are saved, from the fifth on. The whole run includes start-up. The digest is of the
verdicts and the meters, and must be the same on every line.
"""

import argparse
import hashlib
import resource
import tempfile
import time
from pathlib import Path

from oddspan.launch.run import run_site
from oddspan.site.load import load_site

SETTLED_ROUNDS = 5


def cpu_s():
    return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))


def measure(site, hosts, rounds, seed):
    saved_s, started_s, before_s = {}, time.monotonic(), cpu_s()
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder)
        run_site(
            site,
            out,
            rounds=rounds,
            seed=seed,
            hosts=hosts,
            protocol="detector",
            warmup=0,
            trace=False,
            progress=lambda saved: saved_s.setdefault(saved, time.monotonic()),
        )
        digest = hashlib.sha256((out / "rounds.jsonl").read_bytes() + (out / "meters.csv").read_bytes())
    first = min(saved for saved in saved_s if saved >= SETTLED_ROUNDS)
    round_s = (saved_s[rounds] - saved_s[first]) / (rounds - first)
    print(
        f"{hosts:3} hosts: {round_s:.3f} s a round; whole run {time.monotonic() - started_s:.1f} s,",
        f"{cpu_s() - before_s:.1f} CPU-s; digest {digest.hexdigest()[:12]}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("--hosts", type=int, nargs="+", default=[1, 10])
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    for hosts in args.hosts:
        site = load_site(args.site)
        measure(site, hosts, min(args.rounds, site.rounds), args.seed)


if __name__ == "__main__":
    main()
