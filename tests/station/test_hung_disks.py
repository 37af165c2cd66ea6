"""A station whose disk hangs goes on judging, but no gateway obeys it while another conducts."""

import pytest

from harness.log.wired import wired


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
