import re


def test_the_page_of_guarantees_names_only_tests_that_exist(pytestconfig):
    root = pytestconfig.rootpath
    sources = "".join(path.read_text("utf-8") for path in root.glob("tests/**/test_*.py"))
    named = set(re.findall(r"`(test_\w+)`", (root / "tests/promises/README.md").read_text("utf-8")))
    assert named
    assert named - set(re.findall(r"def (test_\w+)", sources)) == set()
