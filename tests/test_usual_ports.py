from harness.processes import keeping_launchers_off
from oddspan.launch.cluster import LOOPBACK
from oddspan.launch.ports import Ports


def test_launchers_stay_off_a_port_until_the_last_of_two_test_runs_has_ended():
    with keeping_launchers_off(0) as first:
        port = first.getsockname()[1]
        with keeping_launchers_off(port), Ports() as ports:
            first.close()
            assert ports.prefer(LOOPBACK, port).port != port
