from harness.processes import keeping_launchers_off
from harness.sites import random_site
from harness.web.fake import served
from oddspan.launch.cluster import LOOPBACK
from oddspan.launch.ports import Ports


def test_launchers_stay_off_a_port_until_the_last_of_two_test_runs_has_ended():
    with keeping_launchers_off(0) as first:
        port = first.getsockname()[1]
        with keeping_launchers_off(port), Ports() as ports:
            first.close()
            assert ports.prefer(LOOPBACK, port).port != port


def test_launchers_stay_off_the_port_of_a_fake_station_while_it_is_stopped(tmp_path):
    with served(random_site(tmp_path / "site", sensors=20, rounds=2), tmp_path) as cluster, Ports() as ports:
        port = cluster.options[0].port
        cluster.stop(0)
        assert ports.prefer(LOOPBACK, port).port != port
