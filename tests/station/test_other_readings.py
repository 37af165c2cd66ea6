"""A host and a station that have read different downloads."""

from contextlib import nullcontext

import pytest

from harness.sites import edit_site, random_site
from oddspan.errors import DecodeError
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.net.hostlink import HostToStation
from oddspan.sim.host.paced import PacedHost
from oddspan.site.history import History, Revision
from oddspan.site.load import load_site
from oddspan.station.pacing import gateway_desk

STATIONS = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")


def download(folder, day, rounds):
    random_site(folder, "star", 8)
    rows = "".join(f"2027-03-0{day} 00:0{n}:00,1\n" for n in range(rounds))
    (folder / "readings.csv").write_text(f"time,S0\n{rows}")
    return load_site(folder)


@pytest.mark.parametrize(("day", "heard"), [(1, True), (2, False)])
def test_a_station_takes_values_only_from_a_file_with_its_own_times(tmp_path, day, heard):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3",)), speed=10, data=str(tmp_path))
    desk = gateway_desk(cluster, download(tmp_path / "a/site", 1, 5))
    desk.lead(1, 0)
    host = PacedHost(cluster, download(tmp_path / "b/site", day, 9), 0, tmp_path)
    with nullcontext() if heard else pytest.raises(DecodeError, match=r"2027-03-02.*2027-03-01"):
        desk.receive(0, host._stamped(HostToStation(0)), 0)
    assert desk.gateways_up == heard


def test_a_host_that_has_yet_to_learn_of_a_revised_time_zone_is_told_of_it(tmp_path):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3",)), speed=10, data=str(tmp_path))
    first = Revision(0, (site := download(tmp_path / "a/site", 1, 5)).files)
    with (site.folder / "site.toml").open("a") as file:
        file.write('\n[readings]\ntime_zone = "+02:00"\n')
    history = History.begin(edited := load_site(site.folder), first).then(Revision(1, edited.files))
    desk = gateway_desk(cluster, history.sites[0])
    desk.follow(history, 1)
    host = PacedHost(cluster, download(tmp_path / "b/site", 1, 5), 0, tmp_path)
    desk.receive(0, host._stamped(HostToStation(0, running=False)), 0)
    assert desk.drain(0)[0][0][1].revisions


def test_a_station_without_readings_holds_each_host_against_those_that_are_connected(tmp_path):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10, data=str(tmp_path))
    (folder := download(tmp_path / "a/site", 1, 5).folder).joinpath("readings.csv").unlink()
    desk = gateway_desk(cluster, load_site(folder, need_readings=False))

    def connect(index, day):
        host = PacedHost(cluster, download(tmp_path / f"{index}-{day}/site", day, 9), index, tmp_path)
        return desk.receive(index, host._stamped(HostToStation(0)), 0)

    assert connect(0, 1)
    with pytest.raises(DecodeError, match=r"2027-03-02.*another host's.*2027-03-01"):
        connect(1, 2)
    desk.peer_down(0)
    assert connect(1, 2) and connect(0, 2)


@pytest.mark.parametrize("day", [1, 2])
def test_a_host_that_lacks_a_revision_gets_no_clock_until_its_file_has_been_checked(tmp_path, day):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10, data=str(tmp_path))
    site = download(tmp_path / "a/site", 1, 5)
    edited = edit_site(site.folder, tmp_path / "edited", toml={"k = 3": "k = 2"})
    history = History.begin(site)
    history = history.then(history.draft(site.files.replacing({"site.toml": edited / "site.toml"})))
    desk = gateway_desk(cluster, site)
    desk.follow(history, 1)
    desk.lead(1, 0)
    desk.receive(0, HostToStation(5, revision=1, digest=history.digests[1]), 0)
    host = PacedHost(cluster, download(tmp_path / "b/site", day, 9), 1, tmp_path)

    def ask():
        desk.receive(1, host._stamped(HostToStation(0, running=False)), 0)
        return dict(desk.drain(0)[0])[1]

    replies = ask(), ask()
    assert [reply.clock for reply in replies] == [None, None]
    host._follower.take(replies[0])
    host._history = host._follower.history
    with nullcontext() if day == 1 else pytest.raises(DecodeError, match="2027-03-02"):
        assert ask().clock == 5


@pytest.mark.parametrize(("term", "clock"), [(None, None), (1, 5)])
def test_a_station_that_lacks_a_host_s_revision_starts_it_only_if_it_conducts(tmp_path, term, clock):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3", "127.0.0.1:4")), speed=10, data=str(tmp_path))
    desk = gateway_desk(cluster, download(tmp_path / "a/site", 1, 5))
    desk.lead(term, 0)
    desk.receive(0, HostToStation(5), 0)
    desk.receive(1, HostToStation(0, running=False, revision=1, digest=b"later", dated="otherwise"), 0)
    assert dict(desk.drain(0)[0])[1].clock == clock
