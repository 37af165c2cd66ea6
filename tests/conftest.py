import gc
import logging
import os

import pytest

from harness.processes import Processes, keeping_launchers_off
from oddspan.launch.cluster import STATIONS
from oddspan.launch.up import USUAL_PORT

pytest.register_assert_rewrite("harness.log.stores", "harness.station", "harness.wired_example")


def pytest_configure(config):
    _keep_off_usual_ports(config)
    _leave_nothing_to_chance(config)


def _keep_off_usual_ports(config):
    """A test that goes on after its `up` would share them with the next."""
    for index in range(len(STATIONS)):
        config.add_cleanup(keeping_launchers_off(USUAL_PORT + index).close)


def _leave_nothing_to_chance(config):
    """Seeds the workers' sets and Hypothesis. The processes that tests start keep their random hashes."""
    if hasattr(config, "workerinput"):
        os.environ.pop("PYTHONHASHSEED", None)
    elif config.getoption("numprocesses", None):
        os.environ.setdefault("PYTHONHASHSEED", "0")
    if config.getoption("--hypothesis-profile", "not installed") is None:
        from hypothesis import settings

        settings.load_profile("ci")  # It also has no deadline, which a busy machine would miss.


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: not item.get_closest_marker("longest"))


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


@pytest.fixture(autouse=True)
def _process_settings():
    """A command that runs in a test changes these, and later tests count messages and weigh memory."""
    thresholds = gc.get_threshold()
    yield
    gc.set_threshold(*thresholds)
    logging.getLogger("oddspan").setLevel(logging.NOTSET)


@pytest.fixture
def processes(tmp_path):
    with Processes(tmp_path) as processes:
        yield processes
