"""A pytest plugin that plays a module's tests on both meshes: `pytestmark = ON_BOTH_MESHES`.

The tests state what grown trees achieve, and their `known_issue` marks are of those. planned_gaps.py lists
what the planned mesh fails. Grown trees can go once it fails none that they pass.
"""

from contextlib import nullcontext
from unittest.mock import patch

import pytest

from harness.known import known_issue
from harness.planned_gaps import GAPS, NOT_PLAYED
from oddspan.sim import installer

ON_BOTH_MESHES = pytest.mark.usefixtures("which_mesh")
grown_only = pytest.mark.grown_only
"""For a test of one of their mechanisms, or one that the choice of mesh does not touch."""


@pytest.fixture(scope="module", params=["grown", "planned"])
def which_mesh(request):
    planned = patch.object(installer, "is_planned", lambda site, protocol: protocol != "raw")
    with planned if request.param == "planned" else nullcontext():
        yield request.param


def pytest_configure(config):
    config.addinivalue_line("markers", "grown_only: it is not played again on the planned mesh")


def pytest_collection_modifyitems(items):
    causes = {name: cause for cause, names in GAPS.items() for name in names}
    kept = []
    for item in items:
        params = item.callspec.params if hasattr(item, "callspec") else {}
        if params.get("which_mesh") == "planned":
            name = item.name.replace("[planned]", "").replace("[planned-", "[").removeprefix("test_")
            repeats = params.get("protocol", "detector") != "detector"
            if repeats or name in NOT_PLAYED or item.get_closest_marker("grown_only"):
                continue
            item.own_markers = [mark for mark in item.own_markers if mark.name != "xfail"]
            if name in causes:
                item.add_marker(known_issue(causes[name]))
        kept.append(item)
    items[:] = kept
