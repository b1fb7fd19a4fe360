"""A pytest plug-in that marks each test with its tier. With `--report`, it also writes down what ran, and how long."""

import os
import time
from collections import Counter
from pathlib import Path

import pytest

from tests.tiers.durations import read_durations
from tests.tiers.reports import Collected, Result, append, file_of, function_of

TIERS = ("quick", "slow", "system")
QUICK_LIMIT_S = 0.7  # For a test function with all its cases. It decides how long `make test` takes.
# The guess for a test that was never measured. It is high, so that new tests are spread over many jobs.
GUESSED_S, GUESSED_SYSTEM_S = 5.0, 30.0
MOST_BUSY_OF_TWO_CORES = 1.5  # A file that keeps more cores busy than this gets four.
# The cluster of this fixture merges at normal priority. On four cores, such bursts have made its results stale.
FIXTURE_FOR_EIGHT_CORES = "tests/api/test_manual.py", "shift"


def pytest_addoption(parser):
    parser.addoption("--report", type=Path, help="Append each collected test, and each result, to this file.")


def pytest_configure(config):
    if report := config.getoption("report"):
        config.pluginmanager.register(Reporter(report))


_COLLECTED = pytest.StashKey[Collected]()


@pytest.hookimpl(tryfirst=True)  # Before `-m` selects by the marks.
def pytest_collection_modifyitems(items):
    durations = read_durations()
    recorded_s = Counter(durations.seconds)
    n_cases = Counter(function_of(item.nodeid) for item in items)
    # Whichever test comes first pays for a shared set-up, so the slowest of its users counts for all.
    slowest_sharer_s = Counter()
    for item in filter(_shares_set_up, items):
        file = file_of(item.nodeid)
        slowest_sharer_s[file] = max(slowest_sharer_s[file], recorded_s[function_of(item.nodeid)])
    for item in items:
        file, function = file_of(item.nodeid), function_of(item.nodeid)
        if item.get_closest_marker("system"):
            cores, expected_s = _cores_for(item, durations.busy_cores.get(file)), GUESSED_SYSTEM_S
        else:
            cores, expected_s = 1, GUESSED_S
        if function in recorded_s:
            expected_s = recorded_s[function] / n_cases[function]
        tier = _tier_of(item, slowest_sharer_s[file] if _shares_set_up(item) else recorded_s[function])
        item.add_marker(tier)
        item.stash[_COLLECTED] = Collected(item.nodeid, tier, cores, expected_s, file in slowest_sharer_s)


def _shares_set_up(item):
    """Whether it uses a fixture with the scope "module", or lies in a file that defines a cached function."""
    fixtures = item._fixtureinfo.name2fixturedefs.values()
    cached = [value for value in vars(item.module).values() if hasattr(type(value), "cache_info")]
    return any(overrides[-1].scope == "module" for overrides in fixtures) or any(
        function.__module__ == item.module.__name__ for function in cached
    )


def _tier_of(item, cost_s):
    for tier in TIERS:
        if item.get_closest_marker(tier):
            return tier
    # The tests on real data are never quick, so that `make test` is the same in every checkout.
    return "quick" if cost_s <= QUICK_LIMIT_S and "shared" not in item.fixturenames else "slow"


def _cores_for(item, busy_cores):
    """A file of system tests that has never been measured gets four."""
    file, fixture = FIXTURE_FOR_EIGHT_CORES
    if file_of(item.nodeid) == file and fixture in item.fixturenames:
        return 8
    return 4 if busy_cores is None or busy_cores > MOST_BUSY_OF_TWO_CORES else 2


class Reporter:
    def __init__(self, report):
        self._report = report
        self._phases = []

    def pytest_collectreport(self, report):
        if not report.passed:
            append(self._report, Result(report.nodeid, report.outcome, _skip_reason(report)))

    def pytest_collection_finish(self, session):
        for item in session.items:
            append(self._report, item.stash[_COLLECTED])

    def pytest_runtest_logreport(self, report):
        self._phases.append(report)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_protocol(self, item):
        self._phases = []
        began_s, began_cpu_s = time.monotonic(), _cpu_seconds()
        handled = yield
        # Of set-up, call and teardown, a failure counts first, and then a skip.
        worst = max(self._phases, key=lambda phase: (phase.failed, phase.skipped))
        outcome = "xfailed" if worst.skipped and hasattr(worst, "wasxfail") else worst.outcome
        reason = _skip_reason(worst) if outcome == "skipped" else ""
        seconds, cpu_seconds = time.monotonic() - began_s, _cpu_seconds() - began_cpu_s
        append(self._report, Result(item.nodeid, outcome, reason, seconds, cpu_seconds))
        return handled


def _skip_reason(report):
    return report.longrepr[2].removeprefix("Skipped: ") if report.skipped else ""


def _cpu_seconds():
    times = os.times()
    return times.user + times.system + times.children_user + times.children_system
