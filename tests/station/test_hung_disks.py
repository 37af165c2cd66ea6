"""A station whose disk hangs goes on judging, but no gateway obeys it while another conducts."""

import pytest

from harness.known import cases, known_issue, symptom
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


HUNG = known_issue("only the thread that waits for the disk puts verdicts in the queue that pages read")


@pytest.mark.parametrize("hung_s", cases([0, 600], HUNG, 600))
def test_a_lone_station_has_its_verdicts_ready_for_paging_though_its_disk_hangs(tmp_path, hung_s):
    with wired(tmp_path, 1) as cluster:
        cluster.run(12)
        stations, left = cluster.stations, cluster.stations.leader()
        stations.kill(*set("abc") - {left})
        cluster.run(10)
        before, taken = stations.status(left).pending, len(cluster.taken)
        stations.machines[left].busy_until_s = stations.now_s + hung_s
        cluster.run(60)
        assert len(cluster.taken) > taken + 2
        with symptom():
            assert stations.status(left).pending > before + 2
