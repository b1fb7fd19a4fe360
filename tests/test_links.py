"""The manual's pages point to each other, and to the tests, correctly."""

import ast
import re
from pathlib import Path

DOCS = Path(__file__).parents[1] / "docs"


def test_every_link_between_pages_leads_somewhere():
    broken = []
    for source in [DOCS.parent / "README.md", DOCS.parent / "journal/README.md", *DOCS.rglob("*.md")]:
        for path, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", source.read_text()):
            target = source.parent / path if path else source
            titles = (
                re.findall(r"^#+ (.*)", target.read_text(), re.MULTILINE)
                if anchor and target.exists()
                else []
            )
            anchors = [re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles]
            if not target.exists() or (anchor and anchor not in anchors):
                broken.append(f"{source.name}: {path}#{anchor}")
    assert not broken


def test_the_manual_names_every_expected_failure_and_only_tests_that_exist():
    manual = "".join(page.read_text() for page in DOCS.rglob("*.md"))
    named = set(re.findall(r"`(\w+/\w+::\w+)`", manual))
    tests, expected_failures = set(), set()
    for path in Path(__file__).parent.glob("*/test_*.py"):
        for test in ast.parse(path.read_text()).body:
            if isinstance(test, ast.FunctionDef | ast.AsyncFunctionDef):
                name = (
                    f"{path.parent.name}/{path.stem.removeprefix('test_')}::{test.name.removeprefix('test_')}"
                )
                tests.add(name)
                if any("xfail" in ast.unparse(mark) for mark in test.decorator_list):
                    expected_failures.add(name)
    assert named - tests == set()
    assert expected_failures - named == set()


def test_no_further_known_issue_lacks_a_test():
    rows = re.findall(r"^\| .* \| (.*) \|$", (DOCS / "reference/known-issues.md").read_text(), re.MULTILINE)
    untested = [it for it in rows if "::" not in it and it not in ("Test", "Named there")]
    assert len(untested) <= 1  # Lower it with each that gets one.


def test_every_benchmark_that_the_manual_or_the_journal_names_exists():
    pages = [*DOCS.rglob("*.md"), *DOCS.parent.glob("journal/*.md")]
    named = {name for page in pages for name in re.findall(r"benchmarks(?:[./][a-z]\w*)+", page.read_text())}
    paths = [DOCS.parent / name.removesuffix(".py").replace(".", "/") for name in named]
    assert len(paths) > 30
    assert [path for path in paths if not path.is_dir() and not path.with_suffix(".py").exists()] == []
