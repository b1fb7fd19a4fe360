"""The program that runs the tiers: it hides no failure, and no two jobs share a core or a port."""

import subprocess
import threading
import time
from itertools import combinations

import pytest

from tests.tiers.check import faults_in, unexpected_skips
from tests.tiers.durations import Durations, updated
from tests.tiers.jobs import PYTEST, Job, plan, run_all, shares
from tests.tiers.reports import ROOT, Collected, Result, read

PLANTED = """
import os, pytest

@pytest.fixture
def broken_teardown():
    yield
    raise OSError

def test_passes(): pass
def test_fails(): assert False
def test_skips(broken_teardown): pytest.skip("no reason")
def test_needs_a_program(): pytest.skip("etcd is not installed")
def test_needs_data(): pytest.skip("the real data is absent: there is none")
@pytest.mark.xfail(strict=True)
def test_open_bug(): assert False
@pytest.mark.xfail(strict=True)
def test_cured_bug(): pass
@pytest.mark.slow
def test_marked_slow(): pass
@pytest.mark.system
def test_ends_the_process(): os._exit(0)
"""


def test_new_tests_get_a_tier_and_every_failure_and_unexpected_skip_is_reported(tmp_path):
    (planted := tmp_path / "test_planted.py").write_text(PLANTED)
    report = tmp_path / "report.jsonl"
    options = "-c", "pyproject.toml", "--rootdir", tmp_path, "-p", "tests.tiers.plugin", f"--report={report}"
    subprocess.run([*PYTEST, *options, planted], cwd=ROOT, check=True)
    tests, results = read(report, Collected), read(report, Result)
    assert [(test.tier, test.cores) for test in tests] == [("quick", 1)] * 7 + [("slow", 1), ("system", 4)]
    faults = faults_in(tests, results) + unexpected_skips(results)
    assert [fault.partition("::")[2] for fault in faults] == [
        "test_ends_the_process ran 0 times.",
        "test_fails failed.",
        "test_skips failed.",
        "test_cured_bug failed.",
        "test_needs_a_program was skipped unexpectedly: etcd is not installed",
    ]


def test_wide_and_long_jobs_start_first_and_a_file_with_a_fixture_stays_whole():
    tests = [
        *(Collected(f"small::{number}", "slow", 1, 4) for number in range(3)),
        Collected("long::0", "slow", 1, 50),
        *(Collected(f"apart::{number}", "system", 2, 30 + number) for number in range(2)),
        *(Collected(f"whole::{number}", "system", 2, 30, file_shares_set_up=True) for number in range(2)),
        *(Collected(f"wide{number}::0", "system", 4, 1) for number in range(2)),
    ]
    assert [" ".join(test.id for test in job.tests) for job in plan(tests, 32)] == [
        "wide0::0",
        "wide1::0",
        "whole::0 whole::1",
        "apart::1",
        "apart::0",
        "long::0",
        "small::0 small::1",
        "small::2",
    ]


@pytest.mark.parametrize("n_cores", [1, 2, 3, 4, 6, 12, 32])
def test_jobs_with_no_core_in_common_have_no_port_in_common(n_cores):
    def ports(share_of):
        share, n_shares = map(int, share_of.split("/"))
        return set(range(share, 2000, n_shares))

    choices = [choice for width in (1, 2, 4, 8) for choice in shares(range(5, 5 + n_cores), width).items()]
    for (share, cores), (other_share, other_cores) in combinations(choices, 2):
        assert bool(cores & other_cores) == bool(ports(share) & ports(other_share))


def test_every_job_runs_once_on_cores_that_no_other_is_using():
    locks = {core: threading.Lock() for core in range(8)}

    def run(job, cores, _):
        assert len(cores) == job.cores
        assert all(locks[core].acquire(blocking=False) for core in cores)
        time.sleep(0.005)
        for core in cores:
            locks[core].release()
        return job

    jobs = [Job(f"{n:02}", [Collected("a::b", "system", cores, 1)]) for n, cores in enumerate([4, 1, 2] * 9)]
    assert sorted(run_all(jobs, set(locks), run), key=lambda job: job.name) == jobs


def test_durations_follow_the_tests_that_passed_and_forget_those_that_are_gone():
    old = Durations({"gone": 1.0}, {"a::skipped": 5.0, "a::faster": 5.0, "gone::test": 5.0})
    collection = [
        Collected(name, "slow", 1, 0) for name in ("a::skipped", "a::faster", "a::new[0]", "a::new[1]")
    ]
    collection.append(Collected("b::cluster", "system", 4, 0))
    results = [
        Result("a::skipped", "skipped"),
        Result("a::faster", "passed", seconds=0.01),
        Result("a::new[0]", "passed", seconds=2),
        Result("a::new[1]", "xfailed", seconds=1),
        Result("b::cluster", "passed", seconds=20, cpu_seconds=10),
    ]
    expected = Durations(
        {"b": 0.5}, {"a::faster": 0.01, "a::new": 3.0, "a::skipped": 5.0, "b::cluster": 20.0}
    )
    assert updated(old, collection, results) == expected
