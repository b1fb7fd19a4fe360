"""Functions that misbehave, in real child processes."""

import asyncio
import os
import subprocess
import sys
import textwrap

import numpy as np
import pytest

from beamloop.config.metrics import MetricConfig
from beamloop.errors import InputError
from beamloop.model.records import PEAK, ROW, Kind, Records
from beamloop.user_metrics.runner import FunctionChanged, Runner

WAYWARD = """
import ctypes, os, sys, time
import numpy as np
print("imported")
kept = []

def metric(row, peaks):
    match row["frame"]:
        case 1: raise KeyError("energy")
        case 2: return float("nan")
        case 3: return peaks["intensity"]
        case 4: return "7"
        case 5: return 10**400
        case 6: return None
        case 7: sys.exit(3)
        case 8: ctypes.string_at(0)
        case 9: os._exit(4)
        case 10: time.sleep(1000)
        case 11: kept.append(np.ones(20 << 20, np.uint8))
        case 12: print("x" * 200_000); sys.stdin.read()
        case 13: return np.ma.masked
        case 14: return np.array(2.5)
        case 15: return peaks["intensity"].sum() > 1
    return peaks["intensity"].sum()
"""


def frame(number):
    rows, peaks = np.zeros(1, ROW), np.zeros(2, PEAK)
    rows["frame"], rows["n_peaks"], peaks["intensity"] = number, 2, (3, 4)
    return Records(Kind.FRAMES, 1, rows, peaks)


def with_runner(folder, source, story, function="mine:metric", **settings):
    async def run():
        runner = Runner(MetricConfig(function, **settings), folder, os.SCHED_BATCH)
        try:
            await runner.load()
            await story(runner)
        finally:
            await runner.close()

    (folder / "mine.py").write_text(textwrap.dedent(source))
    asyncio.run(run())


def test_each_failure_is_named_and_costs_only_its_own_frame(tmp_path):
    expected = {
        1: ("raised", "KeyError: 'energy' (mine.py, line 9)"),
        2: ("not a number", "returned nan"),
        3: ("not a number", "returned array("),
        4: ("not a number", "returned '7'"),
        5: ("not a number", "returned 1000"),
        6: ("not a number", "returned None"),
        7: ("raised", "SystemExit: 3"),
        8: ("crashed", "Segmentation fault"),
        9: ("crashed", "status 4"),
        10: ("hung", "timeout_s = 3"),
        13: ("not a number", "returned masked"),
    }

    async def story(runner):
        for number, (cause, words) in expected.items():
            failure = await runner.call(frame(number), (2, 2))
            assert failure.cause == cause
            assert words in failure.message
            assert await runner.call(frame(0), (2, 2)) == 7
        assert [await runner.call(frame(number), (2, 2)) for number in (12, 14, 15)] == [7, 2.5, 1]

    with_runner(tmp_path, WAYWARD, story, timeout_s=3)


STARVED = """
import os, threading, time
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])

def work():
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    until = time.monotonic() + 3
    while time.monotonic() < until: pass

def metric(row, peaks):
    if row["frame"]:
        (thread := threading.Thread(target=work)).start()
        thread.join()
    else:
        work()
    return 7
"""


@pytest.mark.parametrize("in_a_thread", [0, 1])
def test_a_function_that_waits_for_a_core_is_not_hung(tmp_path, in_a_thread):
    async def story(runner):
        with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as rival:
            try:
                os.sched_setaffinity(rival.pid, [max(os.sched_getaffinity(0))])
                assert await runner.call(frame(in_a_thread), (2, 2)) == 7
            finally:
                rival.kill()

    with_runner(tmp_path, STARVED, story, timeout_s=2)


def test_a_function_that_computes_for_ever_is_hung(tmp_path):
    async def story(runner):
        assert (await runner.call(frame(0), (2, 2))).cause == "hung"

    with_runner(tmp_path, "def metric(row, peaks):\n while True: pass", story, timeout_s=0.5)


SHORT_THREADS = """
import hashlib, threading

def metric(row, peaks):
    while True:
        thread = threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha256", b"a", b"b", 20_000))
        thread.start()
        thread.join()
"""


def test_a_function_that_computes_for_ever_in_threads_that_end_is_hung_in_time(tmp_path):
    def children_s():
        return sum(os.times()[2:4])

    async def story(runner):
        assert (await runner.call(frame(0), (2, 2))).cause == "hung"

    async def nothing(runner):
        pass

    # By processor time, which a busy machine does not stretch.
    before_s = children_s()
    with_runner(tmp_path, SHORT_THREADS, nothing)
    loaded_s = children_s()
    with_runner(tmp_path, SHORT_THREADS, story, timeout_s=2)
    assert children_s() - loaded_s < 2 * (loaded_s - before_s) + 5


def test_a_leak_is_stopped_at_the_limit(tmp_path):
    async def story(runner):
        values = [await runner.call(frame(11), (2, 2)) for _ in range(7)]
        assert values[:4] + values[5:] == [7] * 6
        assert values[4].cause == "out of memory"
        assert "memory_mib = 90" in values[4].message

    with_runner(tmp_path, WAYWARD, story, memory_mib=90)


@pytest.mark.parametrize(
    ("function", "source", "words"),
    [
        ("absent:metric", "", "no module 'absent'"),
        ("absent", "", "No installed package has a metric called 'absent'"),
        ("mine:metric", "", "has no attribute 'metric'"),
        ("mine:metric", "def metric(:", r"SyntaxError.*mine.py, line 1"),
        ("mine:metric", "\nimport absent", r"No module named 'absent' \(mine.py, line 2\)"),
        ("mine:metric", "def metric(frame): ...", r"takes \(frame\), and must take \(row, peaks\)"),
        ("mine:metric", "metric = 3", "3 is not a callable"),
        ("mine:metric", "import os; os._exit(5)", "status 5"),
    ],
)
def test_a_function_that_cannot_be_loaded_says_why(tmp_path, function, source, words):
    with pytest.raises(InputError, match=f"{function} cannot be loaded.*{words}"):
        with_runner(tmp_path, source, None, function)


def test_the_child_stays_in_the_session_in_which_its_niceness_counts(tmp_path):
    async def story(runner):
        assert await runner.call(frame(0), (2, 2)) == os.getsid(0)

    with_runner(tmp_path, "import os\ndef metric(row, peaks): return os.getsid(0)", story)


def test_an_entry_point_is_found(tmp_path):
    (info := tmp_path / "lab-1.dist-info").mkdir()
    (info / "METADATA").write_text("Name: lab\nVersion: 1\n")
    (info / "entry_points.txt").write_text("[beamloop.metrics]\nglow = mine:metric\n")

    async def story(runner):
        assert await runner.call(frame(0), (2, 2)) == 7

    with_runner(tmp_path, WAYWARD, story, "glow")


def test_an_edit_is_noticed_also_when_a_crash_brings_it_in(tmp_path):
    source = "import os\ndef metric(row, peaks): return os._exit(1) if row['frame'] else {}"

    async def story(runner):
        first = await runner.load()
        (tmp_path / "mine.py").write_text(source.format(2))
        assert await runner.call(frame(0), (2, 2)) == 1
        assert await runner.load() != first
        assert await runner.call(frame(0), (2, 2)) == 2
        (tmp_path / "mine.py").write_text(source.format(3))
        with pytest.raises(FunctionChanged):
            await runner.call(frame(1), (2, 2))

    with_runner(tmp_path, source.format(1), story)


@pytest.mark.parametrize(
    ("third", "takes_photons"), [("threshold=100", False), ("photons=None", True), ("image", True)]
)
def test_an_option_of_the_function_is_not_handed_the_image(tmp_path, third, takes_photons):
    async def story(runner):
        assert (await runner.load()).takes_photons == takes_photons

    with_runner(tmp_path, f"def metric(row, peaks, {third}): return 1", story)
