"""What the pytest processes tell the program that started them. Each writes one file, with a JSON object a line."""

from pathlib import Path

import msgspec

ROOT = Path(__file__).parents[2]
REPORTS = ROOT / "build/tests"
COLLECTION = REPORTS / "collection.jsonl"


class Collected(msgspec.Struct, tag=True):
    id: str
    tier: str
    cores: int
    expected_s: float
    file_shares_set_up: bool = False  # Such as a module's fixture.


class Result(msgspec.Struct, tag=True):
    id: str
    outcome: str  # passed, xfailed, skipped or failed
    skip_reason: str = ""
    seconds: float = 0.0
    cpu_seconds: float = 0.0  # With that of the child processes which ended during the test.


def append(report, line):
    with report.open("ab") as file:
        file.write(msgspec.json.encode(line) + b"\n")


def read(report, kind):
    """A process that died before its first test has left no report."""
    text = report.read_bytes() if report.exists() else b""
    lines = msgspec.json.Decoder(Collected | Result).decode_lines(text)
    return [line for line in lines if isinstance(line, kind)]


def read_last_results():
    """The results of the last run of each tier."""
    return [result for report in REPORTS.glob("*/*.jsonl") for result in read(report, Result)]


def function_of(test_id):
    return test_id.partition("[")[0]


def file_of(test_id):
    return test_id.partition("::")[0]
