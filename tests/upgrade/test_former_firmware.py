"""A data folder whose sensors ran 0.3.0's grown trees carries on. test_pending_data.py describes it."""

import msgspec
import numpy as np

from harness.processes import Processes, assert_exact, until
from harness.upgrade.archives import unpack
from oddspan.sim.host.checkpoint import Checkpoint
from oddspan.sim.installer import FLASH_VERSION
from oddspan.site.load import load_site


def checkpoint(folder):
    return msgspec.msgpack.decode((folder / "data/host-0/checkpoint").read_bytes()[32:], type=Checkpoint)


def test_nodes_that_ran_grown_trees_are_installed_afresh_and_keep_their_readings_and_batteries(tmp_path):
    site = load_site(unpack("91df9bd.tar.xz", tmp_path) / "site")
    old = checkpoint(tmp_path)
    assert old.flash_version < FLASH_VERSION
    first = old.slot // site.round_slots
    with Processes(tmp_path) as processes:
        url = processes.up(site, tmp_path / "data", "--speed", 30)[1]["c"]["url"]
        rounds = processes.rounds(url, at_least=first + 12)
        until(lambda: checkpoint(tmp_path).slot > old.slot)
    assert_exact(site, rounds, revision=1)
    assert {each["status"] for each in rounds[first:]} == {"complete"}
    new = checkpoint(tmp_path)
    assert new.flash_version == FLASH_VERSION and new.rounds > old.rounds
    assert (np.frombuffer(new.radio, "<i8") > np.frombuffer(old.radio, "<i8")).all()
