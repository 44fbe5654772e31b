"""The manual's links, the pages that source files cite, and the tests that it names all exist."""

import os
import re
from collections import Counter
from collections.abc import Iterator
from functools import cache
from itertools import filterfalse
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```$", re.DOTALL | re.MULTILINE)
CODE_SPAN = re.compile(r"`[^`\n]*`")
LINK_TARGET = re.compile(r"\]\(([^)\s]+)\)")
CITED_PATH = re.compile(r"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?")
TEST_NAME = re.compile(r"`([a-z][a-z0-9]*(?:_[a-z0-9]+)+)`")
FUNCTION_NAME = re.compile(r"\b(?:fn|def) (\w+)")
SOURCE_SUFFIXES = (".rs", ".py")
TEXT_SUFFIXES = (*SOURCE_SUFFIXES, ".md", ".toml", ".ts", ".yml")
TOP_DIRECTORIES = ("benchmarks", "clients", "crates", "deploy", "docs", "journal", "tests")
GENERATED_DIRECTORY = re.compile(r"\..*|__pycache__|build|dist|node_modules|target")


@cache
def list_project_files() -> list[Path]:
    """Returns the project's Markdown, source and configuration files, and its scripts."""
    paths = list(ROOT_DIRECTORY.glob("*.md"))
    for top_directory in TOP_DIRECTORIES:
        for directory, subdirectories, names in os.walk(ROOT_DIRECTORY / top_directory):
            subdirectories[:] = filterfalse(GENERATED_DIRECTORY.fullmatch, subdirectories)
            paths += [Path(directory, name) for name in names if name.endswith(TEXT_SUFFIXES)]
    return paths + [path for path in (ROOT_DIRECTORY / "scripts").iterdir() if path.is_file()]


def list_manual_pages() -> list[Path]:
    """Returns the Markdown files, except for the journal's entries, which describe past commits."""
    return [
        path
        for path in list_project_files()
        if path.suffix == ".md"
        and (path.name == "README.md" or not path.is_relative_to(ROOT_DIRECTORY / "journal"))
    ]


def list_anchors(markdown: str) -> Iterator[str]:
    """Yields the anchor that GitHub gives each heading."""
    counts: Counter[str] = Counter()
    for heading in re.findall(r"^#+ (.+)$", CODE_BLOCK.sub("", markdown), re.MULTILINE):
        text = LINK_TARGET.sub("", heading).lower()
        anchor = re.sub(r"[^\w -]", "", text).replace(" ", "-")
        yield f"{anchor}-{counts[anchor]}" if counts[anchor] else anchor
        counts[anchor] += 1


def is_resolvable(target: str, page: Path) -> bool:
    """Returns whether `target` exists relative to the file `page`, and has its anchor."""
    name, _, anchor = target.partition("#")
    path = page.parent / name if name else page
    return path.exists() and (not anchor or anchor in list_anchors(path.read_text()))


def list_broken_links(page: Path) -> list[str]:
    prose = CODE_SPAN.sub("", CODE_BLOCK.sub("", page.read_text()))
    targets = (target for target in LINK_TARGET.findall(prose) if "://" not in target)
    return [target for target in targets if not is_resolvable(target, page)]


def list_function_names(location: Path) -> set[str]:
    """Returns the functions in the source file or directory `location`."""
    return {
        name
        for path in list_project_files()
        if path.suffix in SOURCE_SUFFIXES and path.is_relative_to(location)
        for name in FUNCTION_NAME.findall(path.read_text())
    }


@pytest.mark.parametrize(
    ("target", "is_broken"),
    [
        ("page.md", False),
        ("#the-nodetoml-file", False),
        ("page.md#the-nodetoml-file-1", False),
        ("other.md", True),
        ("#the-nodetoml-file-2", True),
        ("#comment", True),
    ],
)
def test_broken_link_is_found(tmp_path: Path, target: str, *, is_broken: bool) -> None:
    page = tmp_path / "page.md"
    headings = "# The `node.toml` file\n" * 2
    page.write_text(f"{headings}```sh\n# comment\n```\n[`text`]({target})\n")
    assert list_broken_links(page) == ([target] if is_broken else [])


def test_every_link_resolves() -> None:
    broken_links = [
        f"{page.relative_to(ROOT_DIRECTORY)}: {target}"
        for page in list_manual_pages()
        for target in list_broken_links(page)
    ]
    assert broken_links == []


def test_index_links_every_page() -> None:
    index = ROOT_DIRECTORY / "docs/README.md"
    linked_pages = {index.parent / target for target in LINK_TARGET.findall(index.read_text())}
    pages = {page for page in list_manual_pages() if page.is_relative_to(index.parent)}
    assert pages - linked_pages == {index}


def test_every_page_that_source_files_cite_exists() -> None:
    citations = [
        (path, target)
        for path in list_project_files()
        if path.suffix != ".md"
        for target in CITED_PATH.findall(path.read_text())
    ]
    missing_pages = [
        f"{path.relative_to(ROOT_DIRECTORY)}: {target}"
        for path, target in citations
        if not is_resolvable(target, ROOT_DIRECTORY / "README.md")
    ]
    assert citations
    assert missing_pages == []


def test_every_test_of_a_known_issue_exists() -> None:
    text = (ROOT_DIRECTORY / "docs/known-issues.md").read_text()
    names = set(TEST_NAME.findall("".join(re.findall(r"^ +Tests?: .*", text, re.MULTILINE))))
    assert names
    assert names - list_function_names(ROOT_DIRECTORY) == set()


def test_every_test_of_a_guarantee_is_in_its_file() -> None:
    text = (ROOT_DIRECTORY / "docs/concepts/guarantees.md").read_text()
    rows = re.findall(r"^\| (P\d+) \| `([^`]+)` \|(.*)", text, re.MULTILINE)
    missing_tests = []
    for _, location, cell in rows:
        is_python = location.endswith(".py")
        path = ROOT_DIRECTORY / ("" if is_python else "crates") / location
        names = set(TEST_NAME.findall(cell)) - list_function_names(path)
        missing_tests += [f"{location}: {name}" for name in sorted(names)]
    assert {promise for promise, _, _ in rows} == {f"P{number}" for number in range(1, 12)}
    assert missing_tests == []
