"""A site that is edited between two starts on the same data."""

import hashlib
import json
import shutil

import msgspec
import numpy as np
import polars as pl
import pytest

from harness.launches import grown, rounds_under
from harness.processes import assert_exact, assert_refused, kill, oddspan, until
from harness.sites import edit_site, random_readings, random_site, with_cells, write_site
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.protocol.messages import Notice, StationToGateway
from oddspan.sim import installer
from oddspan.sim.host.paced import PacedHost
from oddspan.site.history import SiteRevision
from oddspan.site.load import load_site


def stop(launcher):
    launcher.terminate()
    launcher.wait(60)


def test_up_saves_an_edited_site_as_a_revision_and_an_earlier_one_changes_nothing(tmp_path, processes):
    site, data = random_site(tmp_path / "site", "star", 10, rounds=2000), tmp_path / "data"
    first = edit_site(site.folder, tmp_path / "first")
    launcher, cluster = processes.up(site, data, "--speed", 60)
    before = processes.rounds(cluster["a"]["url"], at_least=2)
    stop(launcher)

    edit_site(first, site.folder, toml={"k = 3": "k = 2"}, sensors=with_cells("zero", S3=900))
    launcher, cluster = processes.up(site, data, "--speed", 60)
    rounds = rounds_under(processes, cluster["b"]["url"], 1)
    assert "k: from 3 to 2" in processes.log.read_text() and "S3 from 0 to 900" in processes.log.read_text()
    assert rounds[: len(before)] == before
    assert_exact(load_site(site.folder), rounds, revision=1)
    stop(launcher)

    edit_site(first, site.folder)
    _, cluster = processes.up(site, data, "--speed", 60)
    later = processes.rounds(cluster["c"]["url"], at_least=len(processes.rounds(cluster["c"]["url"])) + 3)
    assert {each["revision"] for each in later[len(rounds) :]} == {1}


def test_a_running_cluster_takes_a_revision_and_a_host_and_station_that_were_away_learn_it(
    tmp_path, processes
):
    site = random_site(tmp_path / "site", "disc", 30, gateways=2, rounds=3000)
    edited = grown(site, tmp_path / "edited")
    _, cluster = processes.up(site, tmp_path / "data", "--hosts", 2, "--speed", 60)
    rounds_under(processes, cluster["a"]["url"], 0)
    for name in "host-1", "c":
        kill(cluster[name])
    assert oddspan("revise", edited.folder, "--to", cluster["a"]["url"], "--yes").returncode == 0
    until(lambda: processes.rounds(cluster["a"]["url"])[-1]["revision"])
    for name in "host-1", "c":
        processes.spawn(cluster[name]["argv"])
    rounds = rounds_under(processes, cluster["c"]["url"], 1)
    assert rounds[-1]["channels"]["strain"]["top"][0]["sensor"] == "N"
    assert_exact(site, rounds, revision=0)
    assert_exact(edited, rounds, revision=1)


def test_run_replays_revisions_alike_on_one_host_and_on_three(tmp_path):
    site = random_site(tmp_path / "site", "disc", 30, gateways=2, rounds=16)
    edited = grown(site, tmp_path / "edited")
    edit_site(edited.folder, site.folder / "revisions/4")
    for hosts in 1, 3:
        done = oddspan("run", site.folder, "--out", tmp_path / str(hosts), "--hosts", hosts, "--trace")
        assert done.returncode == 0, done.stderr
    for name in "rounds.jsonl", "meters.csv", "radio.csv":
        assert (tmp_path / "1" / name).read_text() == (tmp_path / "3" / name).read_text()
    rounds = [json.loads(line) for line in (tmp_path / "3/rounds.jsonl").read_text().splitlines()]
    assert [each["revision"] for each in rounds] == [0] * 4 + [1] * 12
    assert (rounds[4]["unreached"], rounds[-1]["status"]) == (["N", "S20", "S3"], "complete")
    assert_exact(edited, rounds, revision=1)
    metered = dict(pl.read_csv(tmp_path / "3/meters.csv").select("sensor", "rounds").rows())
    assert (metered["S0"], metered["S1"], metered["N"]) == (4, 16, 12)
    assert set(pl.read_parquet(tmp_path / "3/trace.parquet")["node"]) == {*site.names, "N", "H"}
    assert_refused(
        oddspan("run", site.folder, "--out", tmp_path / "raw", "--protocol", "raw"), "only the detector"
    )


def test_up_refuses_another_length_of_round(tmp_path, processes):
    site, data = random_site(tmp_path / "site", "star", 10, rounds=900), tmp_path / "data"
    launcher, cluster = processes.up(site, data, "--no-spare", "--speed", 60)
    processes.rounds(cluster["a"]["url"], at_least=1)
    stop(launcher)
    edit_site(site.folder, site.folder, toml={"round_seconds = 30": "round_seconds = 20"})
    assert_refused(oddspan("up", site.folder, "--data", data), "round_seconds cannot change from 30 to 20")


def chain(folder, order, gateways=1, cut=0):
    """The gateway hears the first of `order`. A second gateway takes those from `cut` on."""
    links = [*zip([len(order), *order], order, strict=False)]
    if gateways == 2:
        links[cut] = len(order) + 1, order[cut]
    return write_site(folder, random_readings(len(order), 900), links, gateways=gateways)


def test_after_links_are_replaced_the_mesh_starts_from_the_new_survey(tmp_path, processes):
    site, data = random_site(tmp_path / "site", "disc", 60, rounds=900, seed=1), tmp_path / "data"
    launcher, cluster = processes.up(site, data, "--no-spare", "--speed", 60)
    processes.rounds(cluster["a"]["url"], at_least=3)
    stop(launcher)

    shutil.copy(random_site(tmp_path / "other", "disc", 60, seed=2).folder / "links.csv", site.folder)
    _, cluster = processes.up(site, data, "--no-spare", "--speed", 60)
    url = cluster["a"]["url"]
    restarted_at = len(processes.rounds(url))
    rounds = processes.rounds(url, at_least=restarted_at + 6)
    # On the old routes, a quarter of the sensors are back by then.
    assert max(each["covered"] for each in rounds[restarted_at + 1 : restarted_at + 6]) > 45
    assert_exact(site, rounds)


def host_of(site, data, index=0, hosts=1):
    stations = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
    cluster = Cluster("", stations, Hosts((f"127.0.0.1:{{3..{2 + hosts}}}",)), data=str(data))
    (data / f"host-{index}").mkdir(exist_ok=True)
    return PacedHost(cluster, site, index, data / f"host-{index}")


def leave_checkpoint(host):
    """Every node's flash says "used", and sensor n has spent 100 + n."""
    meters, nodes = host._world.meters, host._world.nodes
    meters.rounds, meters.radio[:] = 7, [100 + node for node in nodes[: len(meters.radio)]]
    checkpoint = host._snapshot()
    checkpoint = msgspec.structs.replace(checkpoint, slot=21_000, flash=dict.fromkeys(nodes, b"used"))
    host._checkpoints.save(checkpoint)


def kept(host):
    return b"used" in host._world.flash.values(), host._world.meters.radio.tolist()


@pytest.mark.parametrize("firmware", [0, 1])
def test_flash_is_kept_only_for_the_same_firmware_and_meters_always(tmp_path, monkeypatch, firmware):
    site = chain(tmp_path / "site", [0, 1, 2])
    leave_checkpoint(host_of(site, tmp_path))
    monkeypatch.setattr(installer, "FLASH_VERSION", installer.FLASH_VERSION + firmware)
    host = host_of(site, tmp_path)
    assert kept(host) == (not firmware, [100, 101, 102])
    assert (host._world.meters.rounds, host._saved_slot) == (7, 21_000)


def test_a_host_with_an_edited_folder_finds_its_checkpoint_once_it_is_told_revision_0(tmp_path):
    site = chain(tmp_path / "site", [0, 1, 2])
    leave_checkpoint(host_of(site, tmp_path))
    first = Notice(SiteRevision(0, site.files), 0)
    host = host_of(chain(tmp_path / "site", [2, 1, 0]), tmp_path)
    assert kept(host) == (False, [0, 0, 0])
    assert host._follower.take(StationToGateway(revisions=[first]))
    host._furnish(0)
    assert kept(host) == (True, [100, 101, 102])


@pytest.mark.parametrize("version", [1, 2])
def test_a_checkpoint_of_the_first_release_holds_flash_of_version_1(tmp_path, monkeypatch, version):
    site = chain(tmp_path / "site", [0, 1, 2])
    radio, nodes = np.array([100, 101, 102], "<i8").tobytes(), np.arange(4, dtype="<i8").tobytes()
    fields = {"slot": 9000, "flash": dict.fromkeys(range(4), b"used"), "rounds": 3}
    body = msgspec.msgpack.encode(fields | {"radio": radio, "rest": bytes(24)})
    seal = hashlib.sha256(b"checkpoint 1" + repr((site.fingerprint, "detector")).encode() + nodes + body)
    (tmp_path / "host-0").mkdir()
    (tmp_path / "host-0" / "checkpoint").write_bytes(seal.digest() + body)
    monkeypatch.setattr(installer, "FLASH_VERSION", version)
    assert kept(host_of(site, tmp_path)) == (version == 1, [100, 101, 102])
