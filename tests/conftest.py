import gc

import pytest

from harness.processes import Processes, keeping_launchers_off
from oddspan.launch.cluster import STATIONS
from oddspan.launch.up import USUAL_PORT

pytest.register_assert_rewrite("harness.log.stores", "harness.station", "harness.wired_example")


def pytest_configure(config):
    """Keeps `up` off its usual ports. A test that goes on after its `up` would share them with the next."""
    for index in range(len(STATIONS)):
        config.add_cleanup(keeping_launchers_off(USUAL_PORT + index).close)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """A failure's report parses source. Python 3.11 cannot do that while a finalizer parses some too."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return (yield)
    finally:
        if was_enabled:
            gc.enable()


@pytest.fixture
def processes(tmp_path):
    with Processes(tmp_path) as processes:
        yield processes
