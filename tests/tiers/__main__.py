"""Runs tiers of tests on all the cores that this process may use: `python -m tests.tiers quick`."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from collections import Counter

from tests.tiers.check import faults_in
from tests.tiers.jobs import PYTEST, plan, run_all, run_pytest
from tests.tiers.plugin import TIERS
from tests.tiers.reports import COLLECTION, REPORTS, ROOT, Collected, Result, file_of, read

FAR_TOO_SLOW_S = 10.0


def collect():
    REPORTS.mkdir(parents=True, exist_ok=True)
    COLLECTION.unlink(missing_ok=True)
    command = [*PYTEST, "-q", "--collect-only", f"--report={COLLECTION}"]
    collecting = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True)
    if collecting.returncode:
        sys.exit(f"{collecting.stdout}\npytest could not collect the tests.")
    return read(COLLECTION, Collected)


def describe(job):
    first, *others = dict.fromkeys(file_of(test.id) for test in job.tests)
    files = f"{first} and {len(others)} more" if others else first
    return (
        f"{'FAILED' if job.exit_code else 'ok':6} {job.seconds:4.0f} s  {len(job.tests):4} tests in {files}"
    )


def suggest_new_durations(tests, results):
    quick = {test.id for test in tests if test.tier == "quick" and test.cores == 1}
    too_slow_s = [
        result.seconds for result in results if result.id in quick and result.seconds > FAR_TOO_SLOW_S
    ]
    if too_slow_s:
        print(f"{len(too_slow_s)} of the quick tests took {sum(too_slow_s):.0f} s. Run `make durations`.")


def main(tiers):
    began_s, cores = time.monotonic(), os.sched_getaffinity(0)
    for tier in tiers:
        shutil.rmtree(REPORTS / tier, ignore_errors=True)
        (REPORTS / tier).mkdir(parents=True)
    print("Collecting the tests.", flush=True)
    tests = [test for test in collect() if test.tier in tiers]
    jobs = plan(tests, len(cores))
    print(f"Running {len(tests):,} tests in {len(jobs)} jobs on {len(cores)} cores.", flush=True)
    for n_ended, job in enumerate(run_all(jobs, cores, run_pytest), 1):
        print(f"[{n_ended:3}/{len(jobs)}] {describe(job)}", flush=True)

    faults = []
    for job in jobs:
        if job.exit_code:
            print(f"\n{job.path('log')}:\n{job.path('log').read_text(errors='replace')}")
            faults.append(f"pytest @{job.path('txt').relative_to(ROOT)} ended with status {job.exit_code}.")
    results = [result for job in jobs for result in read(job.path("jsonl"), Result)]
    faults += faults_in(tests, results)
    suggest_new_durations(tests, results)
    outcomes = Counter(result.outcome for result in results)
    counts = ", ".join(f"{count:,} {outcome}" for outcome, count in outcomes.most_common())
    print(*faults, f"{counts} in {time.monotonic() - began_s:.0f} s. The logs are in {REPORTS}.", sep="\n")
    return 1 if faults else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tiers", nargs="+", choices=TIERS)
    sys.exit(main(parser.parse_args().tiers))
