import re


def named_in(page):
    return set(re.findall(r"`(test_\w+)`", page.read_text("utf-8")))


def sources_of_tests(root):
    """By name, each up to the next thing at the margin."""
    sources = "".join(path.read_text("utf-8") for path in root.glob("tests/**/test_*.py"))
    return dict(re.findall(r"def (test_\w+)((?:.*\n(?=[\s)]))*.*)", sources))


def test_the_page_of_promises_names_only_tests_that_exist(pytestconfig):
    named = named_in(pytestconfig.rootpath / "tests/promises/README.md")
    assert named and named - sources_of_tests(pytestconfig.rootpath).keys() == set()


def test_each_known_issue_names_a_test_with_a_symptom(pytestconfig):
    named, sources = named_in(pytestconfig.rootpath / "README.md"), sources_of_tests(pytestconfig.rootpath)
    assert named and {name for name in named if "symptom(" not in sources.get(name, "")} == set()
