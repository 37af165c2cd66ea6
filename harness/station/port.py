"""A station's side of the gateway port, driven by hand."""

from harness.sites import edit_site
from oddspan.mesh.wire import Answer
from oddspan.net.config import Cluster, Hosts, Station
from oddspan.port.hostlink import HostToStation
from oddspan.port.messages import GatewayToStation
from oddspan.station.desk import Desk

ROUND = 3000


def desk_for(site, hosts):
    stations = Station("a", "127.0.0.1:1"), Station("b", "127.0.0.1:2")
    desk = Desk(Cluster("", stations, Hosts((f"sim{{1..{hosts}}}:3",)), speed=10), site)
    desk.lead(3, 0)
    return desk


def connect(desk, slot):
    for host in 0, 1:
        tell(desk, host, 0, slot)


def tell(desk, host, now_s, slot, **report):
    desk.receive(host, HostToStation(slot, **report), now_s)
    replies, decisions = desk.drain(now_s)
    return dict(replies), decisions


def answer(gateway, round, slot=300):
    return Answer(gateway, round, slot, [], [], [], [], [], 0, 0)


def report(desk, gateway, now_s, slot, **fields):
    desk.receive(gateway, GatewayToStation(slot, **fields), now_s)
    replies, decisions = desk.drain(now_s)
    return dict(replies).get(gateway), decisions


STATIONS = tuple(Station(name, f"{name}:1") for name in "abc")


def wired(history, term=3):
    desk = Desk(Cluster("", STATIONS, gateways=2), history.sites[0])
    desk.follow(history, history.site.revision)
    desk.lead(term, 0)
    return desk


def revised(history, folder, toml):
    edited = edit_site(history.sites[0].folder, folder, toml=toml)
    return history.then(history.draft(history.site.files.replacing({"site.toml": edited / "site.toml"})))
