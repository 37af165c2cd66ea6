import re

import pytest


@pytest.mark.parametrize("page", ["tests/promises/README.md", "docs/known-issues.md"])
def test_the_pages_of_promises_and_known_issues_name_only_tests_that_exist(pytestconfig, page):
    root = pytestconfig.rootpath
    sources = "".join(path.read_text("utf-8") for path in root.glob("tests/**/test_*.py"))
    named = set(re.findall(r"`(test_\w+)`", (root / page).read_text("utf-8")))
    assert named
    assert named - set(re.findall(r"def (test_\w+)", sources)) == set()
