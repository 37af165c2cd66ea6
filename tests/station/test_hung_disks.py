"""A station whose disk hangs goes on judging, but no gateway obeys it while another conducts."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from harness.log.disk import FakeDisk
from harness.log.stations import Stations
from harness.log.wired import wired
from harness.log.workload import exact
from harness.sites import random_site
from oddspan.log.database import DamagedRecordError
from oddspan.log.messages import Heartbeat
from oddspan.log.record import Identity
from oddspan.log.replica import ReplicaReport, Role, State
from oddspan.net.config import Cluster, Station
from oddspan.station import revisions
from oddspan.station.replica_thread import HUNG_S, ReplicaThread
from oddspan.station.unqueued import UnqueuedVerdicts


def with_hung_leader(cluster):
    cluster.run(12)
    hung = cluster.stations.leader()
    cluster.stations.machines[hung].busy_until_s = cluster.stations.now_s + 1000
    cluster.run(12)
    return hung


def test_a_leader_whose_disk_hangs_ceases_to_tell_the_gateways_that_it_leads(tmp_path):
    with wired(tmp_path, 1) as cluster:
        hung = with_hung_leader(cluster)
        assert not cluster.ports[0]._client.replies[hung].leads


def test_a_restarted_gateway_obeys_a_sound_station_without_a_pair_and_not_a_hung_leader(tmp_path):
    with wired(tmp_path, 1) as cluster:
        hung = with_hung_leader(cluster)
        cluster.stations.kill(leader := cluster.stations.leader())
        cluster.start(0)
        cluster.run(20)
        assert {cluster.ports[0]._client.voice} == set("abc") - {hung, leader}


def test_what_a_hung_leader_alone_has_judged_is_saved_once_its_disk_answers(tmp_path):
    with wired(tmp_path, 1) as cluster:
        cluster.run(12)
        cluster.reach[0] = {hung := cluster.stations.leader()}
        cluster.run(5)
        cluster.stations.machines[hung].busy_until_s = cluster.stations.now_s + 40
        cluster.run(60)
        saved = {each.name for each in cluster.stations.decisions() if each.status == "complete"}
        assert saved >= {name for _, name, _ in cluster.taken[:-1]}


@pytest.mark.parametrize("has_led", [True, False])
def test_a_lone_station_has_its_verdicts_ready_for_paging_though_its_disk_hangs(tmp_path, has_led):
    with wired(tmp_path, 1) as cluster:
        cluster.run(12)
        stations, leader = cluster.stations, cluster.stations.leader()
        left = leader if has_led else min(set("abc") - {leader})
        machine = stations.machines[left]
        machine.busy_until_s = stations.now_s + 90
        cluster.run(2)
        stations.kill(*set("abc") - {left})
        cluster.run(80)
        shown = machine.replica_node.pending(0, 99, cluster.port_servers[left].unqueued.queue)
        verdicts = [(each.round, each.name, each.channels) for each in shown if each.status == "complete"]
        assert {name for _, name, _ in verdicts} >= {name for _, name, _ in cluster.taken[-10:-1]}
        cluster.run(20)
        assert cluster.port_servers[left].unqueued.queue is None
        queued = [*stations.decisions(), *machine.replica_node.pending(0, 99)]
        assert all(each in [(own.round, own.name, own.channels) for own in queued] for each in verdicts)


def started_node():
    (stations := Stations()).run(2)
    return stations, stations.machines["a"].replica_node


def test_the_verdicts_of_both_sides_are_ready_for_paging_while_the_disk_hangs():
    (_, node), unqueued = started_node(), UnqueuedVerdicts()
    node.decide(exact(0))
    node.receipts.offer(replace(exact(0), clock=7, time_ms=1, fed=True, in_turn=True))
    unqueued.follow(node, True, [])
    assert (len(unqueued.queue.forecast), len(unqueued.queue.late)) == (1, 1)


def test_no_verdict_is_passed_over_when_a_stalled_node_takes_a_step_between_two_looks():
    (stations, node), unqueued = started_node(), UnqueuedVerdicts()
    for tick in range(4):
        stations.decide("a", exact(tick))
        if tick == 2:
            stations.run(0.1)
        unqueued.follow(node, True, [exact(tick)])
    assert [each.number for each in unqueued.queue.forecast] == [0, 1, 2, 3]


@pytest.mark.parametrize(
    ("peer", "gateways", "is_alone"), [("b", 1, False), ("b", 0, True), ("copy", 0, True)]
)
def test_a_station_that_hears_none_with_a_gateway_is_alone(tmp_path, peer, gateways, is_alone):
    site, names = random_site(tmp_path / "site", sensors=10), ("a", "b")
    cluster = Cluster("", tuple(Station(name, f"{name}:1") for name in names), gateways=1)
    thread = ReplicaThread(cluster, "a", tmp_path / "a", site)
    with closing(thread.replica_node):
        thread._heard_s -= 2 * HUNG_S
        report = ReplicaReport(State(), Role.RECOVERING, 1, None)
        identity = Identity("log", 0, site.fingerprint, names)
        thread._receive(peer, Heartbeat(identity, report, reach=gateways, listed=names))
        assert (thread.alone_s > HUNG_S) == is_alone


def test_a_lone_station_on_an_empty_disk_judges_for_a_gateway_that_has_restarted_too(tmp_path):
    with wired(tmp_path, 1) as cluster:
        cluster.run(12)
        cluster.stations.kill(*"abc")
        cluster.stations.machines["b"].disk = FakeDisk()
        cluster.stations.start("b")
        cluster.start(0)
        cluster.run(40)
        queue = cluster.port_servers["b"].unqueued.queue
        assert queue and [each for each in queue.drafts.values() if each.is_verdict]


def test_a_lone_station_judges_though_it_cannot_read_its_first_revision(tmp_path, monkeypatch):
    def damaged(*_):
        raise DamagedRecordError("note", 0)

    with wired(tmp_path, 1) as cluster:
        cluster.run(12)
        cluster.stations.kill(*"abc")
        monkeypatch.setattr(revisions, "read_revisions", damaged)
        cluster.stations.start("b")
        cluster.run(45)
        pending = cluster.stations.machines["b"].replica_node.pending(0, 99)
        assert cluster.taken[-2][1] in [each.name for each in pending if each.status == "complete"]


@pytest.mark.parametrize("has_gateway", [False, True])
def test_beside_a_pair_without_gateways_a_station_is_alone_only_if_it_has_one(tmp_path, has_gateway):
    """While the mesh is down, the pair still saves a feed's rounds, and pages for them."""
    site, names = random_site(tmp_path / "site", sensors=10), ("a", "b", "c")
    cluster = Cluster("", tuple(Station(name, f"{name}:1") for name in names), gateways=1)
    thread = ReplicaThread(cluster, "a", tmp_path / "a", site)
    with closing(thread.replica_node):
        thread.replica_node.set_gateways(int(has_gateway))
        thread._heard_s -= 2 * HUNG_S
        report = ReplicaReport(State(), Role.RECOVERING, 1, None)
        identity = Identity("log", 0, site.fingerprint, names)
        thread._receive("b", Heartbeat(identity, report, pair=(1, 2), listed=names))
        assert (thread.alone_s > HUNG_S) == has_gateway
