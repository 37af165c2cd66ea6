"""Every link between the project's pages leads to a file, and to a heading if it names one."""

import re
from pathlib import Path

FOLDERS = ("docs", "journal", "harness", "benchmarks", "tests", "examples")


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text("utf-8"), flags=re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page: Path, link: str) -> bool:
    file, _, anchor = link.partition("#")
    target = page.parent / file if file else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_no_page_has_a_broken_link(pytestconfig):
    root = pytestconfig.rootpath
    pages = [*root.glob("*.md"), *(page for folder in FOLDERS for page in (root / folder).rglob("*.md"))]
    links = [(page, link) for page in pages for link in re.findall(r"\]\(([^):\s]+)\)", prose(page))]
    assert links
    assert [f"{page}: {link}" for page, link in links if not leads_somewhere(page, link)] == []
