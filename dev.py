#!/usr/bin/env python3
"""Set up .venv from the lock file, then run a task in it. Needs only Python 3.11 or later.

For a read-only checkout it is set up in ~/.cache/oddspan.

python3 dev.py demo [OPTIONS]    the built-in bridge, with its dashboard
python3 dev.py test [OPTIONS]    the tests; options go to pytest
python3 dev.py oldest            the main job, on the lowest versions that pyproject.toml allows
python3 dev.py lint              ruff, mypy and the import contracts
python3 dev.py lock              rewrite requirements-dev.txt from pyproject.toml
"""

import hashlib
import importlib.util
import os
import runpy
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent
WRITABLE = os.access(ROOT, os.W_OK)
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "oddspan")
VENV = ROOT / ".venv" if WRITABLE else CACHE / f"venv-{hashlib.sha256(bytes(ROOT)).hexdigest()[:12]}"
PYTHON = VENV / "bin" / "python"
LOCK = "requirements-dev.txt"
TEST_TOOLS = ("pytest", "pytest-timeout", "pytest-xdist")
MAIN_JOB = ("tests/launch/test_main_job.py",)


def call(*command):
    """Run `command` in the checkout, and stop if it fails."""
    if status := subprocess.run(command, cwd=ROOT).returncode:
        sys.exit(status)


def install(target):
    """Install `target` at the locked versions, unless that was done since the lock last changed.

    An install also compiles the hot modules, so a change to those sources calls for one too.
    """
    wanted = hashlib.sha256((ROOT / LOCK).read_bytes() + (ROOT / "pyproject.toml").read_bytes()).hexdigest()
    wanted += runpy.run_path(str(ROOT / "src/oddspan/compiled.py"))["folder"]().name
    if not WRITABLE:  # then the install is a copy
        wanted += str(max(path.stat().st_mtime for path in (ROOT / "src").rglob("*")))
    done = f"{ROOT} {wanted} {target}\n"
    record = VENV / "installed.txt"
    if PYTHON.exists() and record.exists() and record.read_text() in (done, f"{ROOT} {wanted} .[dev]\n"):
        return
    print(f"Installing into {VENV} ...", flush=True)
    if not (PYTHON.exists() and (VENV / "bin" / "pip").exists()):
        if importlib.util.find_spec("ensurepip") is None:
            sys.exit("This Python cannot make virtual environments. On Debian: apt install python3-venv")
        call(sys.executable, "-m", "venv", VENV)
    call(
        PYTHON,
        "-m",
        "pip",
        "install",
        "-q",
        "--disable-pip-version-check",
        "-c",
        LOCK,
        *["-e"] * WRITABLE,
        target,
    )
    record.write_text(done)


def demo(options):
    install(".")
    os.execv(PYTHON, [PYTHON, "-m", "oddspan", "demo", *options])


def test(options):
    install(".[dev]")
    os.chdir(ROOT)
    if WRITABLE:  # Where Python keeps no bytecode, each process of each test would compile the source again.
        call(PYTHON, "-m", "compileall", "-q", "src")
    # A test of the cluster runs several processes, but they mostly wait, so each core gets a worker.
    # The slow tests stand side by side, so one process would be dealt them all.
    spread = "-n", "auto", "--maxprocesses", "32", "--dist", "worksteal"
    os.execv(PYTHON, [PYTHON, "-m", "pytest", *spread, *options])


def oldest(options):
    import tomllib

    declared = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    pins = [requirement.replace(">=", "==") for requirement in declared]
    with tempfile.TemporaryDirectory(prefix="oddspan-oldest-") as venv:
        python = Path(venv, "bin", "python")
        call(sys.executable, "-m", "venv", venv)
        call(python, "-m", "pip", "install", "-q", "--disable-pip-version-check", ".", *pins, *TEST_TOOLS)
        call(python, "-m", "pytest", "-n", "auto", "--maxprocesses", "4", *MAIN_JOB, *options)


def lint(options):
    install(".[dev]")
    call(PYTHON, "-m", "ruff", "check", *options)
    call(PYTHON, "-m", "ruff", "format", "--check")
    call(PYTHON, "-m", "mypy")
    call(VENV / "bin" / "lint-imports")


def lock(options):
    install(".[dev]")
    flags = ["--universal", "--python-version", "3.11", "--extra", "dev", "--no-header", "--no-annotate"]
    call(PYTHON, "-m", "uv", "pip", "compile", "-q", "pyproject.toml", "-o", LOCK, *flags, *options)


TASKS = {task.__name__: task for task in (demo, test, oldest, lint, lock)}

if __name__ == "__main__":
    if sys.version_info < (3, 11):  # noqa: UP036
        sys.exit("oddspan needs Python 3.11 or later.")
    if len(sys.argv) < 2 or sys.argv[1] not in TASKS:
        sys.exit(__doc__)
    TASKS[sys.argv[1]](sys.argv[2:])
