"""A station's side of the gateway port, driven by hand."""

from harness.sites import edit_site
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.protocol.hostlink import HostToStation
from oddspan.protocol.messages import GatewayToStation
from oddspan.protocol.wire import Answer
from oddspan.station.port_server import PortServer

ROUND = 3000


def port_server_for(site, hosts):
    stations = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
    port_server = PortServer(Cluster("", stations, Hosts((f"sim{{1..{hosts}}}:3",)), speed=10), site)
    port_server.lead(3, 0)
    return port_server


def connect(port_server, slot):
    for host in 0, 1:
        tell(port_server, host, 0, slot)


def tell(port_server, host, now_s, slot, **report):
    port_server.receive(host, HostToStation(slot, **report), now_s)
    replies, decisions = port_server.drain(now_s)
    return dict(replies), decisions


def answer(gateway, round, slot=300):
    return Answer(gateway, round, slot, [], [], [], [], [], 0, 0)


def report(port_server, gateway, now_s, slot, **fields):
    port_server.receive(gateway, GatewayToStation(slot, **fields), now_s)
    replies, decisions = port_server.drain(now_s)
    return dict(replies).get(gateway), decisions


STATIONS = tuple(Station(name, f"{name}:1") for name in "abc")


def wired(history, term=3):
    port_server = PortServer(Cluster("", STATIONS, gateways=2), history.sites[0])
    port_server.follow(history, history.site.revision)
    port_server.lead(term, 0)
    return port_server


def revised(history, folder, toml):
    edited = edit_site(history.sites[0].folder, folder, toml=toml)
    return history.then(history.draft(history.site.files.replacing({"site.toml": edited / "site.toml"})))
