"""A host and a station that have read different downloads."""

import pytest

from harness.known import known_issue
from harness.sites import random_site
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.net.hostlink import HostToStation
from oddspan.sim.host.paced import PacedHost
from oddspan.site.load import load_site
from oddspan.station.pacing import gateway_desk

STATIONS = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
OTHER_DAY = pytest.param(2, False, marks=known_issue("a report does not say which readings its host has"))


def download(folder, day, rounds):
    random_site(folder, "star", 8)
    rows = "".join(f"2027-03-0{day} 00:0{n}:00,1\n" for n in range(rounds))
    (folder / "readings.csv").write_text(f"time,S0\n{rows}")
    return load_site(folder)


@pytest.mark.parametrize(("day", "heard"), [(1, True), OTHER_DAY])
def test_a_station_takes_values_only_from_a_file_with_its_own_times(tmp_path, day, heard):
    cluster = Cluster("", STATIONS, Hosts(("127.0.0.1:3",)), speed=10, data=str(tmp_path))
    desk = gateway_desk(cluster, download(tmp_path / "a/site", 1, 5))
    desk.lead(1, 0)
    host = PacedHost(cluster, download(tmp_path / "b/site", day, 9), 0, tmp_path)
    desk.receive(0, host._stamped(HostToStation(0)), 0)
    assert desk.gateways_up == heard
