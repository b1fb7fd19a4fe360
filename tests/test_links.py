"""The manual's pages point to each other, and to the tests, correctly."""

import ast
import re
from pathlib import Path

DOCS = Path(__file__).parents[1] / "docs"
EXPECTED_FAILURES = DOCS.parent / "journal/bugs/expected-failures.md"


def test_every_link_between_pages_leads_somewhere():
    broken = []
    for source in [
        DOCS.parent / "README.md",
        DOCS.parent / "journal/README.md",
        EXPECTED_FAILURES,
        *DOCS.rglob("*.md"),
    ]:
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


def test_the_journal_lists_every_expected_failure_and_only_tests_that_exist():
    table = EXPECTED_FAILURES.read_text().partition("| Bug | Test |")[2]
    pages = table + "".join(page.read_text() for page in DOCS.rglob("*.md"))
    named = set(re.findall(r"`(\w+/\w+::\w+)`", pages))
    tests, expected_failures = set(), set()
    for path in Path(__file__).parent.glob("*/test_*.py"):
        module = ast.parse(path.read_text()).body
        marks = xfail_marks(module)
        for test in module:
            if isinstance(test, ast.FunctionDef | ast.AsyncFunctionDef):
                name = (
                    f"{path.parent.name}/{path.stem.removeprefix('test_')}::{test.name.removeprefix('test_')}"
                )
                tests.add(name)
                if any(marks & set(re.findall(r"\w+", ast.unparse(mark))) for mark in test.decorator_list):
                    expected_failures.add(name)
    assert named - tests == set()
    assert expected_failures - named == set(), f"Add them to {EXPECTED_FAILURES.name}."


def xfail_marks(module):
    """`xfail`, and the names of the constants and helper functions that stand for it."""
    marks = {"xfail"}
    for statement in module:
        if isinstance(statement, ast.Assign) and "xfail" in ast.unparse(statement):
            marks.add(ast.unparse(statement.targets[0]))
        elif isinstance(statement, ast.FunctionDef) and "xfail" in ast.unparse(statement.body[-1]):
            marks.add(statement.name)
    return marks


def test_every_listed_bug_has_a_test():
    rows = re.findall(r"^\| .* \| (.*) \|$", EXPECTED_FAILURES.read_text(), re.MULTILINE)
    assert len(rows) > 50
    assert [row for row in rows if "::" not in row] == ["Test"]


def test_every_benchmark_that_the_manual_or_the_journal_names_exists():
    pages = [*DOCS.rglob("*.md"), *DOCS.parent.glob("journal/*.md")]
    named = {name for page in pages for name in re.findall(r"benchmarks(?:[./][a-z]\w*)+", page.read_text())}
    paths = [DOCS.parent / name.removesuffix(".py").replace(".", "/") for name in named]
    assert len(paths) > 30
    assert [path for path in paths if not path.is_dir() and not path.with_suffix(".py").exists()] == []
