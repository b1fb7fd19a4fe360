"""How long the tests took when they were last measured. `make durations` updates the file from the last runs."""

from collections import Counter
from pathlib import Path

import msgspec

from tests.tiers.reports import COLLECTION, REPORTS, Collected, file_of, function_of, read, read_last_results

FILE = Path(__file__).with_name("durations.json")


class Durations(msgspec.Struct):
    busy_cores: dict[
        str, float
    ] = {}  # By file: the CPU time of its system tests, divided by their wall time.
    seconds: dict[str, float] = {}  # By test function, for all its cases together.


def read_durations():
    return msgspec.json.decode(FILE.read_bytes(), type=Durations)


def write_durations(durations):
    FILE.write_bytes(msgspec.json.format(msgspec.json.encode(durations), indent=1) + b"\n")


def updated(old, collection, results):
    """A test that was skipped, failed or did not run keeps its old figure. One that no longer exists is dropped."""
    system = {test.id for test in collection if test.cores > 1}
    seconds, wall_s, cpu_s = Counter(), Counter(), Counter()
    for result in results:
        if result.outcome in ("passed", "xfailed"):
            seconds[function_of(result.id)] += result.seconds
            if result.id in system:
                wall_s[file_of(result.id)] += result.seconds
                cpu_s[file_of(result.id)] += result.cpu_seconds
    busy_cores = old.busy_cores | {file: cpu_s[file] / wall_s[file] for file in wall_s}
    seconds = old.seconds | seconds
    functions = sorted({function_of(test.id) for test in collection})
    return Durations(
        {file: round(busy_cores[file], 1) for file in sorted(busy_cores.keys() & map(file_of, system))},
        {name: round(seconds[name], 2) for name in functions if name in seconds},
    )


if __name__ == "__main__":
    results = read_last_results()
    if not results:
        raise SystemExit(f"There are no results in {REPORTS}. Run some tests first, such as `make test`.")
    write_durations(updated(read_durations(), read(COLLECTION, Collected), results))
    print(f"Updated {FILE} from the results of {len(results):,} tests.")
