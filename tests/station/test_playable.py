"""Whatever is confirmed is played, and whatever cannot be played is refused before it is saved."""

import asyncio
import os
import pickle
import signal
import subprocess
import sys
from unittest.mock import patch

import numpy as np
import pytest

from harness.log.stations import Stations
from harness.scenes import played, unreached
from harness.sites import edit_site, with_cells, write_site
from harness.soak.scenario import Scenario
from harness.soak.simulation import World, simulated_time
from oddspan.api.backend import Unavailable
from oddspan.errors import UserError
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.settings.limits import MAX_ROUNDS
from oddspan.settings.schema import Bridge
from oddspan.site.bridge.site import BridgeSite
from oddspan.site.bridge.write import write_generated
from oddspan.site.files import SiteFiles
from oddspan.site.history import History, SiteRevision
from oddspan.site.load import load_site
from oddspan.station.revisions import Revisions
from oddspan.station.setup import peer_of
from oddspan.web import previews

STATIONS = Station("a", "a:1"), Station("b", "b:1")


@pytest.fixture
def site(tmp_path):
    links, channels = [(4, 0), (0, 1), (5, 2), (2, 3)], {"strain": {"k": 1, "threshold": 40}}
    return write_site(tmp_path / "site", [[1, 2, 3, 4]] * 3, links, gateways=2, channels=channels)


def files_of(site, **edits):
    return load_site(edit_site(site.folder, site.folder.parent / "edit", **edits), need_readings=False).files


def renaming(**names):
    return lambda rows: [{key: names.get(cell, cell) for key, cell in row.items()} for row in rows]


def tended(site, cluster):
    stations = Stations(site=site.fingerprint)
    revisions = Revisions(stations.machines["a"].replica_node, site, cluster)
    assert stations.run_until(lambda: revisions.tend(0), 30)
    return revisions


def test_a_cluster_whose_protocol_follows_no_revisions_saves_none(site):
    revisions = tended(site, Cluster("", STATIONS, Hosts(("h:1",)), protocol="classic"))
    with pytest.raises(UserError, match="classic, which follows no revisions"):
        revisions.propose(files_of(site, toml={"= 40": "= 50"}), 0, "")


def test_hosts_whose_protocol_follows_no_revisions_play_on_if_the_log_holds_one(tmp_path):
    fixed = {
        "sensors": 10,
        "hosts": 1,
        "speed": 30,
        "round_seconds": 30,
        "mesh_faults": 0,
        "process_faults": 0,
    }
    scenario = Scenario(1, **fixed, revisions=1, revision_kinds=["new_query"], stormy_rounds=4)
    scenario.protocol = "classic"
    world = World(scenario, scenario.write(tmp_path), lambda line: None)
    with simulated_time(world.now_s):
        world.heal()
        while len(world.saved) < 12 and world.now_s() < 100:
            world.step()
        world.close()
    assert "revision-1" in [note.id for note in world.stations.notes]
    assert (world.saved[-1].round, world.saved[-1].revision) == (11, 0) and world.saved[-1].covered


def test_a_real_gateway_keeps_its_row_and_a_renamed_one_takes_over_its_own(site):
    cluster, history = Cluster("", STATIONS, gateways=2), History.begin(site)
    history = history.then(history.draft(files_of(site, gateways=renaming(G0="E"), links=renaming(G0="E"))))
    assert "gateway E, if it is a real one, runs as row 0" in history.revisions[1].changes
    assert (peer_of(cluster, history.site), history.site.gateway_in(0)) == ([0, 1, 0], 2)
    fewer = files_of(site, gateways=lambda rows: rows[1:], links=renaming(G0="G1"))
    history = history.then(history.draft(fewer))
    assert (history.site.gateway_in(0), history.site.gateway_in(1)) == (None, 1)
    assert peer_of(cluster, load_site(site.folder.parent / "edit", need_readings=False)) == [0]


@pytest.mark.parametrize("retired", [True, False])
def test_a_renamed_gateway_keeps_its_row_though_a_lower_one_is_free(site, retired):
    history = History.begin(site)
    if retired:
        files = files_of(site, gateways=lambda rows: rows[1:], links=renaming(G0="G1"))
        history = history.then(history.draft(files))
    rename = renaming(G0="E" if retired else "W", G1="E")
    files = files_of(site, gateways=lambda rows: rename(rows[retired:])[::-1], links=rename)
    revised = history.then(history.draft(files)).site
    assert revised.names[revised.sensors + revised.gateway_in(1)] == "E"


def test_a_gateway_that_is_put_back_has_its_old_row_though_a_lower_one_is_free(tmp_path):
    site = write_site(tmp_path / "site", [[1, 2, 3, 4]] * 3, [(4, 0), (0, 1), (5, 2), (6, 3)], gateways=3)
    history = History.begin(site)
    for stop, moved in (3, {}), (2, {"G2": "G1"}), (3, {}):
        files = files_of(site, gateways=lambda rows, n=stop: rows[1:n], links=renaming(G0="G1", **moved))
        history = history.then(history.draft(files))
    assert [history.site.gateway_in(row) for row in range(3)] == [None, 1, 2]


def test_a_gateway_that_is_renamed_to_a_retired_name_keeps_its_own_row(site):
    history = History.begin(site)
    for rename in renaming(G0="G1"), renaming(G1="G0"):
        files = files_of(site, gateways=lambda rows, rename=rename: rename(rows[1:]), links=rename)
        history = history.then(history.draft(files))
    assert [history.site.gateway_in(row) for row in range(2)] == [None, 0]


def test_real_gateways_outlast_a_generated_sites_readings(tmp_path):
    write_generated(tmp_path / "site", Bridge(sensors_per_span=100, rounds=2))
    assert isinstance(site := load_site(tmp_path / "site", live=True), BridgeSite)
    assert (site.rounds, load_site(site.folder).rounds) == (MAX_ROUNDS, 2)


@pytest.mark.parametrize("loss", [0.96, 0.9999])
def test_a_nearly_dead_link_costs_only_the_sensor_behind_it(tmp_path, loss):
    links = [(21 if sensor < 4 else sensor - 4, sensor) for sensor in range(20)]
    write_site(tmp_path, np.ones((4, 21)), [*links, (19, 20)], loss=0.05)
    edit_site(tmp_path, tmp_path, links=lambda rows: [*rows[:-1], rows[-1] | {"loss": loss}])
    assert (site := load_site(tmp_path)).extent.hops == 6
    assert unreached(played(site).decisions[-1]) <= {20}


def test_a_revision_plays_the_events_as_they_were_read_whatever_its_names(site):
    events = site.folder / "events.csv"
    events.write_bytes(
        "round,second,action,a,note\n1,0,sensor_off,S0,Süd\n2,0,sensor_off,S3,\n".encode("cp1252")
    )
    first = History.begin(site).revisions[0]
    swap = renaming(S0="G0", G0="S0")
    swapped = files_of(site, sensors=swap, gateways=swap, links=swap)
    with (site.folder / "site.toml").open("a") as file:
        file.write('\n[readings]\nencoding = "windows-1252"\n')
    history = History.begin(load_site(site.folder), first)
    assert [event.a for event in history.site.events] == [0, 3]
    events.unlink()
    assert [event.a for event in history.then(SiteRevision(1, swapped)).site.events] == [3]


def test_an_edit_of_the_folder_does_not_undo_its_played_revisions(site):
    (site.folder / "revisions/1").mkdir(parents=True)
    edited = edit_site(site.folder, site.folder.parent / "edit", sensors=with_cells("zero", S0=5))
    (edited / "sensors.csv").rename(site.folder / "revisions/1/sensors.csv")
    first, second = History.played(load_site(site.folder)).revisions
    edit_site(site.folder, site.folder, toml={"= 40": "= 50"})
    history = History.begin(load_site(site.folder), first).then(second)
    assert not history.has_folder()
    revision = history.draft(history.folder_files())
    assert revision.changes == ("channel strain, threshold: from 40 to 50",)
    assert history.then(revision).has_folder()


def test_an_edit_of_a_played_revision_counts_and_one_of_the_file_that_it_replaces_is_named(site):
    (played := site.folder / "revisions/1/sensors.csv").parent.mkdir(parents=True)

    def zero(value, path):
        edit_site(site.folder, site.folder.parent / "edit", sensors=with_cells("zero", S0=value))
        (site.folder.parent / "edit/sensors.csv").replace(path)
        return load_site(site.folder)

    first, second = History.played(zero(5, played)).revisions
    history = History.begin(zero(6, played), first).then(second)
    assert not history.has_folder() and not history.overruled()
    history = History.begin(zero(7, site.folder / "sensors.csv"), first).then(second)
    assert history.overruled() == ["sensors.csv"]


def test_a_check_that_is_stopped_is_not_blamed_on_the_files(site):
    spawn = asyncio.create_subprocess_exec

    async def stopped(*arguments, **options):
        child = await spawn(*arguments, **options)
        os.kill(child.pid, signal.SIGTERM)
        return child

    with patch.object(asyncio, "create_subprocess_exec", stopped), pytest.raises(Unavailable):
        asyncio.run(previews.Previews().changes(History.begin(site), site.files))


@pytest.mark.parametrize("sent", [0, 0.5, 1])
def test_a_check_whose_station_is_killed_ends_without_a_word(site, sent):
    job = pickle.dumps(tuple(previews._Job(site.files, site.sensors, 2**32, 60)))
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-m", previews.__name__], **pipes) as child:
        child.stdout.close()
        child.stdin.write(job[: int(sent * len(job))])
        child.stdin.close()
        assert child.stderr.read() == b""


def test_a_reader_that_fails_is_not_blamed_on_memory(site, monkeypatch):
    nameless = SiteFiles("", files_of(site, toml={"= 40": "= 50"}).packed)
    assert asyncio.run(previews.Previews().changes(History.begin(site), nameless))
    monkeypatch.setattr(previews, "open_files", lambda *_, **__: 1 / 0)
    assert "ZeroDivisionError" in str(previews._read(previews._Job(nameless, 4, 0, 0)))
