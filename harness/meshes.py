"""A pytest plugin that marks the tests which planned_gaps.py lists."""

from harness.known import known_issue
from harness.planned_gaps import GAPS


def pytest_collection_modifyitems(items):
    causes = {name: cause for cause, names in GAPS.items() for name in names}
    for item in items:
        if cause := causes.get(item.name.removeprefix("test_")):
            item.add_marker(known_issue(cause))
