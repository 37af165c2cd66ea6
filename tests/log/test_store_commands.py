"""`verify`, `backup` and `replace-station`."""

import asyncio
import shutil
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

import msgspec
import pytest
import typer

from harness.log.stores import IDENTITY, all_sound, execute, fill, real_stations
from harness.sites import random_site
from oddspan.cli import store as commands
from oddspan.errors import UserError
from oddspan.launch.ports import Ports
from oddspan.log.database import FILE
from oddspan.log.messages import Chunk, Heartbeat, Message
from oddspan.log.reader import StoreReader
from oddspan.log.record import Identity, LogHead
from oddspan.log.replica import ReplicaReport, Role, State
from oddspan.log.tools import backup, next_steps, prepare_replacement, unproved, verify
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.net.keys import make_keys
from oddspan.net.transport import Endpoint, Handler
from oddspan.results import Results


@pytest.fixture
def running(tmp_path):
    stations, rounds = real_stations(tmp_path)
    yield stations, rounds
    stations.kill(*"abc")


def replace(stations, folder, name, accept_loss=False):
    beats = {other: stations.machines[other].replica_node._beat(name) for other in stations.running()}
    return prepare_replacement(folder / name, name, beats, accept_loss)


def test_verify_prints_the_last_digest_or_exits_with_1(tmp_path, capsys):
    last = fill(tmp_path, 5)[-1]
    commands.verify(tmp_path)
    assert f"5 rounds and 1 notes; round 4 has the digest {last.digest.hex()}" in capsys.readouterr().out
    execute(tmp_path, "UPDATE notes SET id = 'other'")
    with pytest.raises(typer.Exit) as stop:
        commands.verify(tmp_path)
    assert stop.value.exit_code == 1
    assert "note 0 is damaged" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("number", "fault"), [(2, "round 3 does not continue"), (4, "the last round is not")]
)
def test_verify_finds_a_round_that_was_rewritten_with_a_digest_of_its_own(tmp_path, number, fault):
    fill(tmp_path, 5)
    forged = LogHead(number, StoreReader(tmp_path).rounds(number, 1)[0].previous).next_round(b"forged")
    execute(
        tmp_path,
        "UPDATE rounds SET body = ?, digest = ? WHERE number = ?",
        forged.body,
        forged.digest,
        number,
    )
    assert fault in verify(tmp_path).faults[0]


def test_verify_and_backup_refuse_a_folder_without_a_store_and_make_nothing(tmp_path):
    for command in verify, lambda folder: backup(folder, tmp_path / "copy"):
        with pytest.raises(UserError, match=f"no {FILE}"):
            command(tmp_path)
    assert not any(tmp_path.iterdir())


def test_a_command_that_is_given_a_whole_clusters_folder_names_a_stations(tmp_path):
    (tmp_path / "a").mkdir()
    (tmp_path / "a" / FILE).touch()
    for command in verify, Results, lambda folder: backup(folder, tmp_path / "copy"):
        with pytest.raises(UserError, match=r"name one station's folder, such as .*/a$"):
            command(tmp_path)
    with pytest.raises(UserError, match="URL begins with http://"):
        Results("127.0.0.1:8400")


def test_backup_overwrites_nothing_and_refuses_a_damaged_store(tmp_path):
    fill(tmp_path / "a", 5)
    with pytest.raises(UserError, match="not an empty folder"):
        backup(tmp_path / "a", tmp_path / "a")
    execute(tmp_path / "a", "DELETE FROM rounds WHERE number = 1")
    with pytest.raises(UserError, match="round 1 is damaged"):
        backup(tmp_path / "a", tmp_path / "copy")
    assert not any((tmp_path / "copy").iterdir())


STOPPED_BACKUP = """
import os, pathlib, sys
from oddspan.cli.store import backup
from oddspan.log import tools
tools.verify = lambda *_: os.kill(os.getpid(), int(sys.argv[1]))
backup(*map(pathlib.Path, sys.argv[2:]))
"""


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_backup_that_was_ended_can_be_repeated(tmp_path, how):
    fill(tmp_path / "a", 5)
    copy = tmp_path / "copy"
    assert subprocess.call([sys.executable, "-c", STOPPED_BACKUP, str(how.value), tmp_path / "a", copy])
    assert any(copy.iterdir()) == (how == signal.SIGKILL)
    assert backup(tmp_path / "a", copy).rounds == 5
    assert [path.name for path in copy.iterdir()] == [FILE]


def test_a_backup_of_a_running_station_is_one_file_from_which_a_station_catches_up(running, tmp_path):
    stations, rounds = running
    assert backup(tmp_path / "a", tmp_path / "copy").rounds == stations.status("a").rounds
    assert [path.name for path in (tmp_path / "copy").iterdir()] == [FILE]
    stations.run(1, rounds)
    stations.kill("b")
    shutil.rmtree(tmp_path / "b")
    shutil.copytree(tmp_path / "copy", tmp_path / "b")
    stations.start("b")
    assert all_sound(stations, rounds, tmp_path)


def test_one_lost_station_is_replaced_without_loss(running, tmp_path):
    stations, rounds = running
    stations.kill("a")
    with pytest.raises(UserError, match="a station's own log"):
        replace(stations, tmp_path, "a")
    shutil.rmtree(tmp_path / "a")
    assert replace(stations, tmp_path, "a") == []
    stations.start("a")
    assert all_sound(stations, rounds, tmp_path)


def test_a_survivor_that_has_restarted_since_is_named_and_no_loss_need_be_accepted(running, tmp_path):
    stations, rounds = running
    stations.kill("a", "b")
    shutil.rmtree(tmp_path / "a")
    stations.start("b")
    stations.run(1, rounds)
    assert unproved({name: stations.machines[name].replica_node._beat("a") for name in "bc"}) == ["b"]
    assert replace(stations, tmp_path, "a") == []
    assert StoreReader(tmp_path / "a").head()[1].lost, "a second loss must still stop the cluster"
    stations.start("a")
    assert all_sound(stations, rounds, tmp_path)


def test_a_cluster_comes_back_from_one_backup_only_once_the_loss_is_accepted(running, tmp_path):
    stations, rounds = running
    saved = backup(tmp_path / "a", tmp_path / "copy").rounds
    stations.kill(*"abc")
    for name in "abc":
        shutil.rmtree(tmp_path / name)
    shutil.copytree(tmp_path / "copy", tmp_path / "a")
    for name in "ab":
        stations.heal()
        stations.run(2, rounds)
        assert not any(stations.status(each).serving for each in "abc")
        stations.kill(name)
        with pytest.raises(UserError, match="c has lost data too"):
            replace(stations, tmp_path, name)
        assert replace(stations, tmp_path, name, accept_loss=True)
    stations.heal()
    assert all_sound(stations, rounds, tmp_path)
    assert len(stations.rounds) > saved


def spoil_header(folder):
    with (folder / FILE).open("r+b") as file:
        file.write(b"\xff" * 512)


@pytest.mark.parametrize(("spoilt", "emptied", "needed"), [("a", "bc", 2), ("bc", "", 1), ("abc", "", 2)])
@pytest.mark.parametrize("order", ["abc", "cba"])
def test_replacing_those_that_have_lost_data_until_one_is_left_saves_again(
    running, tmp_path, spoilt, emptied, needed, order
):
    stations, rounds = running
    assert all_sound(stations, rounds, tmp_path)
    stations.kill(*"abc")
    for name in spoilt:
        spoil_header(tmp_path / name)
    for name in emptied:
        shutil.rmtree(tmp_path / name)
    for name in [each for each in order if each in spoilt + emptied][:needed]:
        stations.heal()
        stations.run(5)
        assert not any(stations.status(each).saving for each in "abc")
        stations.kill(name)
        assert replace(stations, tmp_path, name, accept_loss=True)
    stations.heal()
    rounds.limit += 5
    assert all_sound(stations, rounds, tmp_path)


def test_a_damaged_store_is_not_replaced_before_its_station_has_kept_what_is_sound(tmp_path):
    fill(tmp_path, 10)
    spoil_header(tmp_path)
    with pytest.raises(UserError, match="Start its station once, which keeps"):
        prepare_replacement(tmp_path, "a", {}, accept_loss=True)


@pytest.mark.parametrize(("lost", "told"), [("", False), ("b", False), ("bc", True)])
def test_replace_station_says_if_another_must_be_replaced_before_saving_resumes(lost, told):
    beats = {
        n: Heartbeat(IDENTITY, ReplicaReport(State(lost=n in lost), Role.RECOVERING, 1, None)) for n in "bc"
    }
    assert ("stop b or c, and replace it too" in next_steps("a", beats)) == told


@pytest.mark.parametrize(
    ("identities", "cause"),
    [
        ((None, None), "no station holds a log"),
        ((IDENTITY, msgspec.structs.replace(IDENTITY, log="other")), "initialised apart"),
        ((None, msgspec.structs.replace(IDENTITY, stations=("x", "y"))), "another cluster"),
    ],
)
def test_survivors_must_hold_one_log_of_this_cluster(tmp_path, identities, cause):
    report = ReplicaReport(State(), Role.FOLLOWER, 1, None)
    beats = {name: Heartbeat(identity, report) for name, identity in zip("bc", identities, strict=True)}
    with pytest.raises(UserError, match=cause):
        prepare_replacement(tmp_path, "a", beats, True)


@pytest.mark.parametrize(
    ("answering", "hears", "refusal"),
    [("bc", False, None), ("b", False, "c did not"), ("bc", True, "a is still running")],
)
def test_replace_station_hears_every_survivor_over_the_clusters_own_links(
    tmp_path, capsys, answering, hears, refusal
):
    site = random_site(tmp_path / "site", sensors=10)
    (site.folder / "sensors.csv").write_text("half edited")  # It needs only the length of a round.
    identity = Identity("log", 0, site.fingerprint, ("a", "b", "c"))
    origin = LogHead.origin(identity)
    tip = origin.after(records := (origin.next_note("id", b"note"),))
    beat = Heartbeat(identity, ReplicaReport(State(3, tip), Role.FOLLOWER, 1, None), hears=hears)

    async def replace_beside_survivors(cluster):
        endpoints = {}

        def give(name, peer, fetch):
            endpoints[name].send(peer, Chunk(identity.log, fetch.after, records))

        for name in answering:
            handler = Handler(
                Message, partial(give, name), lambda peer, name=name: endpoints[name].send(peer, beat)
            )
            endpoints[name] = Endpoint(cluster, name, site.round_slots, {"station": handler})
            await endpoints[name].listen()
        try:
            await asyncio.to_thread(
                commands.replace_station, "a", tmp_path / "cluster.toml", wait=2 if refusal else 60
            )
        finally:
            for endpoint in endpoints.values():
                await endpoint.close()

    with Ports() as ports:
        stations = tuple(Station(name, str(ports.prefer("127.0.0.1"))) for name in "abc")
        hosts = Hosts((str(ports.prefer("127.0.0.1")),))
        cluster = Cluster("site", stations, hosts, keys=str(tmp_path / "keys"))
        make_keys(Path(cluster.keys), cluster.addresses)
        entries = "".join(f'[[stations]]\nname = "{s.name}"\naddress = "{s.address}"\n' for s in stations)
        (tmp_path / "cluster.toml").write_text(
            f'site = "site"\n{entries}[hosts]\naddresses = ["{hosts.addresses[0]}"]\n'
        )
        if refusal:
            with pytest.raises(UserError, match=refusal):
                asyncio.run(replace_beside_survivors(cluster))
        else:
            asyncio.run(replace_beside_survivors(cluster))
            assert "No saved round is lost" in capsys.readouterr().out
            held, state = StoreReader(tmp_path / "data" / "a").head()
            assert (held, state.saved) == (identity, tip)


def test_no_station_is_replaced_while_another_cannot_read_its_store(tmp_path):
    unread = Heartbeat(None, ReplicaReport(State(lost=True), Role.RECOVERING, 0, None), stalled=True)
    with pytest.raises(UserError, match="b cannot use its store"):
        prepare_replacement(tmp_path, "a", {"b": unread}, accept_loss=True)
