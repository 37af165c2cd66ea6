"""A name means one thing, and says it without its neighbours."""

import ast
import re
from collections import defaultdict

DANGLING = re.compile(r"test_(it|its|they|their|such|so|nor|but|and)_")


def definitions(folder, kinds):
    paths = sorted(folder.rglob("*.py"))
    assert paths
    for path in paths:
        for node in ast.parse(path.read_bytes()).body:
            if isinstance(node, kinds):
                yield node.name, str(path.relative_to(folder))


def test_no_two_classes_have_the_same_name(pytestconfig):
    homes = defaultdict(list)
    for name, path in definitions(pytestconfig.rootpath / "src", ast.ClassDef):
        homes[name].append(path)
    assert {name: paths for name, paths in homes.items() if len(paths) > 1} == {}


def test_no_tests_name_goes_on_from_the_one_before(pytestconfig):
    tests = definitions(pytestconfig.rootpath / "tests", ast.FunctionDef | ast.AsyncFunctionDef)
    assert [(name, path) for name, path in tests if DANGLING.match(name)] == []
