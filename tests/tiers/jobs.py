"""Divides tests into jobs. Each job is a pytest process with cores, ports and a temporary folder of its own."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from tests.tiers.reports import REPORTS, ROOT, Collected, file_of

# Hypothesis's own profile for CI fixes the seeds, and sets no deadline.
PYTEST = (sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", "--hypothesis-profile=ci")
JOBS_A_CORE = 4  # More would even out the end of a run, but each takes some seconds to start.
SHORTEST_JOB_S = 10.0


@dataclass
class Job:
    name: str
    tests: list[Collected]
    exit_code: int | None = None
    seconds: float = 0.0

    @property
    def cores(self):
        return self.tests[0].cores

    @property
    def expected_s(self):
        return sum(test.expected_s for test in self.tests)

    def can_take(self, test, most_s):
        """A file whose tests share a set-up is never divided. System tests share a process only within their file."""
        last = self.tests[-1]
        if (test.tier, test.cores) != (last.tier, last.cores):
            return False
        has_room = self.expected_s + test.expected_s <= most_s
        if file_of(test.id) == file_of(last.id):
            return has_room or test.file_shares_set_up
        return has_room and test.cores == 1

    def path(self, suffix):
        return REPORTS / self.tests[0].tier / f"{self.name}.{suffix}"


def plan(tests, n_cores):
    """The jobs in the order in which to start them: first those that need most cores, and of those the longest."""
    single_core_s = sum(test.expected_s for test in tests if test.cores == 1)
    job_s = max(SHORTEST_JOB_S, single_core_s / (JOBS_A_CORE * n_cores))
    jobs = []
    for test in sorted(tests, key=lambda test: (test.tier, test.cores)):
        if not (jobs and jobs[-1].can_take(test, job_s)):
            jobs.append(Job(f"{len(jobs):03}-{Path(file_of(test.id)).stem}", []))
        jobs[-1].tests.append(test)
    return sorted(jobs, key=lambda job: (-job.cores, -job.expected_s))


def shares(cores, n_wanted):
    """The sets of `n_wanted` cores that a job may take, by the value of BEAMLOOP_PORT_SHARE that goes with each.

    Share I/N is every Nth core, as it is every Nth port. So two jobs that have no core in common have no port in
    common either. For that, every width must divide the number of cores, and any that are left over stay unused.
    """
    widest = max(width for width in (1, 2, 4, 8) if width <= len(cores))
    cores = sorted(cores)[: len(cores) - len(cores) % widest]
    n_shares = len(cores) // min(n_wanted, widest)
    return {f"{share}/{n_shares}": set(cores[share::n_shares]) for share in range(n_shares)}


def run_all(jobs, cores, run):
    """Calls `run(job, its cores, its share of the ports)` as soon as cores are free. Yields each job as it ends."""
    waiting, running = list(jobs), {}
    with ThreadPoolExecutor(len(cores)) as threads:
        while waiting or running:
            busy = set().union(*running.values())
            choices = shares(cores, waiting[0].cores) if waiting else {}
            if share := next((share for share, own in choices.items() if not own & busy), None):
                running[threads.submit(run, waiting.pop(0), choices[share], share)] = choices[share]
                continue
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                del running[ended]
                yield ended.result()


def run_pytest(job, cores, port_share):
    """The temporary folder of a job that fails is kept, with the logs of its nodes."""
    job.path("txt").write_text("".join(f"{test.id}\n" for test in job.tests))
    temporary, began_s = tempfile.mkdtemp(prefix="tests-"), time.monotonic()
    os.sched_setaffinity(0, cores)  # This pins only the calling thread, and the process that it starts.
    with job.path("log").open("w") as log:
        job.exit_code = subprocess.call(
            [*PYTEST, f"--basetemp={temporary}", f"--report={job.path('jsonl')}", f"@{job.path('txt')}"],
            cwd=ROOT,
            env=os.environ | {"BEAMLOOP_PORT_SHARE": port_share},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
        )
    job.seconds = time.monotonic() - began_s
    if job.exit_code == 0:
        shutil.rmtree(temporary)
    return job
