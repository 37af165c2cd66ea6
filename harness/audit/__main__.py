"""Plays a cluster under faults, and holds what its clients got against the promises. See README.md."""

import argparse
import shutil
import sys
from pathlib import Path

from harness.audit.judge import report
from harness.audit.play import play

parser = argparse.ArgumentParser(prog="python -m harness.audit", description=__doc__)
parser.add_argument("folder", type=Path, help="a new one, or that of a run to judge again")
parser.add_argument("--kind", choices=("both", "dated", "feed", "mesh"), default="both")
parser.add_argument("--minutes", type=float, default=30, help="of faults")
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--oddspan", default=shutil.which("oddspan"), help="the installed program")
parser.add_argument("--upgrade-from", metavar="PROGRAM", help="an installed 0.4.1, for a feed or a mesh")
parser.add_argument("--port", type=int, default=21000, help="the first of 200")
parser.add_argument("--only", nargs="+", default=(), metavar="EPISODE", help="methods of faults.py")
options = parser.parse_args()
if not (folder := options.folder.absolute()).exists():
    run = options.kind, options.seed, int(options.minutes * 60), options.oddspan, options.port
    play(folder, *run, options.upgrade_from, options.only)
sys.exit(not report(folder / "record.jsonl"))
