"""A station whose disk hangs goes on judging, but no gateway obeys it while another conducts."""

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
