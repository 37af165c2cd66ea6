import os
import re
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

import oddspan
from harness.sites import random_site
from oddspan import compiled

PLAY = """
import hashlib, pathlib, sys
from oddspan.sim import radios
from oddspan.sim.local import play
from oddspan.site.load import load_site
from oddspan.site.model import FaultEvent

events = [FaultEvent(3100, "sensor_off", 5, -1, 0), FaultEvent(3200, "sensor_on", 5, -1, 0)]
events += [FaultEvent(6000, "frequency_loss", -1, -1, 0.6, (3, 4))]
played = play(load_site(pathlib.Path(sys.argv[1])), seed=2**63 + 5, trace=True, hosts=2, events=events)
rows = b"".join(played.meters.trace(round).tobytes() for round in range(len(played.decisions)))
print(pathlib.Path(radios.__file__).suffix)
print(hashlib.sha256(repr(played.decisions).encode() + rows).hexdigest())
"""


@pytest.mark.skipif(not compiled.folder().exists(), reason="the present sources have not been compiled")
def test_an_edited_source_runs_in_place_of_its_build_and_gives_the_same_run(tmp_path):
    site = random_site(tmp_path, "strip", 80, rounds=6, loss=0.1)
    copy = shutil.copytree(Path(oddspan.__file__).parent, tmp_path / "src" / "oddspan")

    def play():
        environment = os.environ | {"PYTHONPATH": str(copy.parent)}
        return subprocess.check_output([sys.executable, "-c", PLAY, site.folder], env=environment).split()

    built = play()
    with (copy / "sim" / "links.py").open("a") as source:
        source.write("# edited\n")
    assert [built[0], play()] == [b".so", [b".py", built[1]]]


@pytest.mark.skipif(not compiled.folder().exists(), reason="this machine has no C compiler")
def test_a_wheel_is_built_without_writing_to_the_checkout(tmp_path):
    """Of the real build's files, around one small module."""
    checkout, root = tmp_path / "checkout", Path(__file__).parents[2]
    (sim := checkout / "src/oddspan/sim").mkdir(parents=True)
    for name in ("pyproject.toml", "hatch_build.py", "README.md", "LICENSE", "src/oddspan/compiled.py"):
        shutil.copy(root / name, checkout / name)
    for path in (sim.parent / "__init__.py", sim / "__init__.py", sim / "small.py", sim / "small.pxd"):
        path.touch()
    before = sorted(checkout.rglob("*"))
    build = [sys.executable, "-B", "-m", "hatchling", "build", "-t", "wheel", "-d", tmp_path / "out"]
    subprocess.run(build, cwd=checkout, check=True)
    assert sorted(checkout.rglob("*")) == before
    with zipfile.ZipFile(next((tmp_path / "out").iterdir())) as wheel:
        assert any(re.fullmatch(r"oddspan/_compiled/\w+/sim/small\..*so", name) for name in wheel.namelist())
