import pytest

from harness.processes import Processes
from oddspan.launch.cluster import LOOPBACK, STATIONS
from oddspan.launch.ports import Ports
from oddspan.launch.up import USUAL_PORT


def pytest_configure(config):
    """Keeps `up` off its usual ports. A test that goes on after its `up` would share them with the next."""
    config.add_cleanup((ports := Ports()).close)
    for index in range(len(STATIONS)):
        ports.prefer(LOOPBACK, USUAL_PORT + index)


@pytest.fixture
def processes(tmp_path):
    with Processes(tmp_path) as processes:
        yield processes
