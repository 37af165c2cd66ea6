import subprocess
import sys

import pytest

from harness.sites import site_with_hubs


def test_every_benchmark_finds_the_code_that_it_measures(pytestconfig):
    root = pytestconfig.rootpath
    modules = [
        ".".join(path.relative_to(root).with_suffix("").parts) for path in root.glob("benchmarks/**/*.py")
    ]
    assert modules
    subprocess.run([sys.executable, "-c", f"import {', '.join(modules)}"], cwd=root, check=True)


def test_the_ledger_accounts_for_all_that_the_meters_charge(pytestconfig, tmp_path):
    site_with_hubs(tmp_path, 80, 40)
    command = [
        sys.executable,
        "-m",
        "benchmarks.ledger",
        tmp_path,
        "--rounds",
        "40",
        "--warmup",
        "32",
    ]
    shown = subprocess.run(
        command, cwd=pytestconfig.rootpath, check=True, capture_output=True, text=True
    ).stdout
    rows = {cells[1].strip(): cells[2:6] for line in shown.splitlines() if (cells := line.split("|"))[1:]}
    assert list(map(float, rows["all"])) == pytest.approx(list(map(float, rows["by the meters"])), rel=0.02)


def test_every_rival_of_the_detector_still_plays(pytestconfig, tmp_path):
    site_with_hubs(tmp_path, 80, 22)
    command = [sys.executable, "-m", "benchmarks.detection", "rivals", tmp_path, "--rounds=22", "--workers=1"]
    shown = subprocess.run(command, cwd=pytestconfig.rootpath, check=True, capture_output=True, text=True)
    assert "always count, 3 buckets to D" in shown.stdout and "no regulars" in shown.stdout
