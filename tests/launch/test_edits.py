"""A site that is edited between two starts on the same data."""

import hashlib
import shutil

import msgspec
import numpy as np
import pytest

from harness.processes import assert_exact, assert_refused, oddspan
from harness.sites import random_readings, random_site, write_site
from oddspan.errors import UserError
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.sim import installer
from oddspan.sim.host.checkpoint import Checkpoint
from oddspan.sim.host.paced import PacedHost
from oddspan.site.load import load_site
from oddspan.station.zeros import FILE, fingerprint_with_zeros, record_zeros, require_same_zeros


def with_zeros(site, **zeros):
    path = site.folder / "sensors.csv"
    rows = [row.split(",")[:5] for row in path.read_text().splitlines()]
    cells = {"sensor": "zero", **zeros}
    path.write_text("".join(f"{','.join(row)},{cells.get(row[0], '')}\n" for row in rows))
    return load_site(site.folder)


def test_a_changed_zero_is_refused_and_named_until_it_is_put_back(tmp_path, processes):
    site, data = with_zeros(random_site(tmp_path / "site", "star", 10, rounds=900), S3=1.5), tmp_path / "data"
    launcher, cluster = processes.up(site, data, "--speed", 60)
    before = processes.rounds(cluster["a"]["url"], at_least=2)
    launcher.terminate()
    launcher.wait(60)

    with_zeros(site, S3=900, S4=-2)
    change = "changes the zero of S3 from 1.5 to 900.0, S4 from 0.0 to -2.0"
    assert_refused(oddspan("up", site.folder, "--data", data), change)
    assert_refused(oddspan("station", "--cluster", data / "cluster.toml", "--name", "b"), change)

    _, cluster = processes.up(with_zeros(site, S3="1.50", S4=0), data, "--speed", 60)
    assert processes.rounds(cluster["a"]["url"], at_least=len(before) + 1)[: len(before)] == before


def test_processes_with_other_zeros_disagree_and_a_damaged_record_is_written_again(tmp_path):
    plain = random_site(tmp_path / "site", "star", 10)
    one, other = with_zeros(plain, S0=1), with_zeros(plain, S0=2)
    assert len({fingerprint_with_zeros(site) for site in (plain, one, other)}) == 3
    (tmp_path / FILE).write_bytes(bytes(100))
    require_same_zeros(one, tmp_path)
    record_zeros(one, tmp_path)
    with pytest.raises(UserError, match=r"S0 from 1\.0 to 0\.0"):
        require_same_zeros(plain, tmp_path)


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
    launcher.terminate()
    launcher.wait(60)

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
    checkpoint = Checkpoint.of(host._medium, host._survey)
    checkpoint = msgspec.structs.replace(checkpoint, slot=21_000, flash=dict.fromkeys(nodes, b"used"))
    host._checkpoints.save(checkpoint)


def kept(host):
    return b"used" in host._world.flash.values(), host._world.meters.radio.tolist()


@pytest.mark.parametrize("edit", ["none", "links", "firmware"])
def test_flash_is_kept_only_for_the_same_survey_and_firmware_and_meters_always(tmp_path, monkeypatch, edit):
    leave_checkpoint(host_of(chain(tmp_path / "site", [0, 1, 2]), tmp_path))
    monkeypatch.setattr(installer, "FLASH_VERSION", installer.FLASH_VERSION + (edit == "firmware"))
    host = host_of(chain(tmp_path / "site", [2, 1, 0] if edit == "links" else [0, 1, 2]), tmp_path)
    assert kept(host) == (edit == "none", [100, 101, 102])
    assert (host._world.meters.rounds, host._saved_slot) == (7, 21_000)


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


@pytest.mark.parametrize(("other_host", "newcomers"), [("here", [103, 104]), ("elsewhere", [101, 101])])
def test_sensors_that_new_links_move_to_another_host_bring_their_meters(tmp_path, other_host, newcomers):
    site = chain(tmp_path / "site", range(6), gateways=2, cut=3)
    index = int(site.owner(2, [0])[0])
    for each in {index, 1 - index} if other_host == "here" else {index}:
        leave_checkpoint(host_of(site, tmp_path, each, hosts=2))
    site = chain(tmp_path / "site", range(6), gateways=2, cut=5)
    assert kept(host_of(site, tmp_path, index, hosts=2)) == (False, [100, 101, 102, *newcomers])
