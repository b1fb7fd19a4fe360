"""CI's last step: each collected test ran once in one of the tiers, and none was skipped for an unexpected reason."""

import sys
from collections import Counter

from tests.tiers.reports import COLLECTION, Collected, Result, read, read_last_results

# How the reasons begin. Chromium and etcd are not here, because CI installs them.
EXPECTED_SKIPS = (
    # Data and programs that are not part of the project.
    "the real data is absent",
    "indexamajig is not on the PATH",
    "TICKIT_PYTHON names no Python",
    # What the machine or its user cannot do.
    "Only root can give a file to another user",
    "it cannot act as another user",
    "this kernel does not tell",
    "This processor lacks those instructions",
    # Combinations of parameters that have no meaning.
    "frames never cross the link",
    "it has no threads",
)


def faults_in(tests, results):
    runs = Counter(result.id for result in results)
    faults = [f"{test.id} ran {runs[test.id]} times." for test in tests if runs[test.id] != 1]
    return faults + [f"{result.id} failed." for result in results if result.outcome == "failed"]


def unexpected_skips(results):
    return [
        f"{result.id} was skipped unexpectedly: {result.skip_reason}"
        for result in results
        if result.outcome == "skipped" and not result.skip_reason.startswith(EXPECTED_SKIPS)
    ]


if __name__ == "__main__":
    tests, results = read(COLLECTION, Collected), read_last_results()
    if not tests:
        sys.exit(f"No tests are listed in {COLLECTION}. Run `make test test-rest` first.")
    skipped_files = read(COLLECTION, Result)
    if faults := faults_in(tests, results) + unexpected_skips(skipped_files + results):
        sys.exit("\n".join(faults))
    print(f"Each of the {len(tests):,} tests ran once. None failed, and every skip was expected.")
