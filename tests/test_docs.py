"""The manual's links lead somewhere, and its two indexes are complete."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
PAGES = [
    path
    for folder in (".", "docs", "journal", "journal/bugs", "examples", "benchmarks")
    for path in sorted((ROOT / folder).glob("*.md"))
]


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def links(page):
    """Each local link's file and anchor."""
    for target in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(page)):
        name, _, anchor = target.partition("#")
        yield (page.parent / name).resolve() if name else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.+)$", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_no_link_is_dead():
    dead = [
        (page.name, path.name, anchor)
        for page in PAGES
        for path, anchor in links(page)
        if not path.exists() or (anchor and anchor not in anchors(path))
    ]
    assert not dead


@pytest.mark.parametrize(
    ("index", "folder"), [("README.md", "docs"), ("journal/README.md", "journal")]
)
def test_every_page_is_listed(index, folder):
    listed = {path for path, _ in links(ROOT / index)} | {(ROOT / index).resolve()}
    assert {path.resolve() for path in (ROOT / folder).glob("*.md")} <= listed


def test_the_known_issues_are_the_journals_open_bugs():
    bugs = ROOT / "journal" / "bugs"
    statuses = {page: re.search(r"\*\*Status.*", page.read_text()) for page in bugs.glob("*.md")}
    still_open = {page.resolve() for page, status in statuses.items() if "Open" in status[0]}
    listed = {path for path, _ in links(ROOT / "docs" / "known-issues.md")}
    assert {path for path in listed if path.parent == bugs.resolve()} == still_open
    assert f"[{len(still_open)} bugs are open]" in (ROOT / "README.md").read_text()
