"""Several checkouts' simulators on one site: their CPU a round, and whether they play the very same run.

    python -m benchmarks.simulator_rivals SITE CHECKOUT... [--rounds 140] [--warmup 20]

After the warm-up they take turns on one core, a round each, so that other work slows them alike. Each is one
process, without the stations' replicas. Build each checkout first, with `dev.py`. Linux only.
"""

import argparse
import os
import sys
from pathlib import Path
from subprocess import PIPE, Popen

from benchmarks.tables import print_table

RIVAL = """
import hashlib, pathlib, sys, time
from oddspan.sim.host.pages import gather_pages
from oddspan.sim.local import play
from oddspan.site.load import load_site

site, rounds, warmup = load_site(pathlib.Path(sys.argv[1])), *map(int, sys.argv[2:])

def pause(decision):
    if decision.round == 1:
        gather_pages()
    if decision.round >= warmup - 1:
        print(time.process_time(), flush=True)
        sys.stdin.readline()

played = play(site, "planned", rounds=rounds, on_decision=pause)  # By this name, 0.3.0 plays the same mesh.
run = repr((played.decisions, played.meters.airtime)).encode() + played.meters.total_uc.tobytes()
print(hashlib.sha256(run).hexdigest()[:12])
"""


def start(checkout, options):
    command = [sys.executable, "-c", RIVAL, options.site, str(options.rounds), str(options.warmup)]
    environment = os.environ | {"PYTHONPATH": str(checkout / "src")}
    return Popen(command, env=environment, stdin=PIPE, stdout=PIPE, text=True, bufsize=1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("checkouts", type=Path, nargs="+")
    parser.add_argument("--rounds", type=int, default=140)
    parser.add_argument("--warmup", type=int, default=20)
    options = parser.parse_args()
    rivals = [start(checkout, options) for checkout in options.checkouts]
    began_s, timed = [float(rival.stdout.readline()) for rival in rivals], options.rounds - options.warmup
    ended_s = list(began_s)
    for rival in rivals:
        os.sched_setaffinity(rival.pid, {max(os.sched_getaffinity(0))})
    for _ in range(timed):
        for row, rival in enumerate(rivals):
            print(file=rival.stdin)
            ended_s[row] = float(rival.stdout.readline())
    print_table(
        [
            {
                "checkout": checkout,
                "CPU-s up to the warm-up's end": f"{began:.1f}",
                "CPU-s a later round": f"{(ended - began) / timed:.3f}",
                "digest of decisions, airtime and meters": rival.communicate("\n")[0].strip(),
            }
            for checkout, rival, began, ended in zip(options.checkouts, rivals, began_s, ended_s, strict=True)
        ]
    )


if __name__ == "__main__":
    main()
