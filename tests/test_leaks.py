"""The suite's own strictness: each planted fault fails the test that has it, and no other."""

import re
import subprocess
import sys
from pathlib import Path

CHECKOUT = Path(__file__).parents[1]
PLANTED = """
import asyncio, gc, warnings
import uvloop
from beamloop.sim.virtual.world import World
from tests import leaks

leaks.GRACE_S, leaks._OURS = 0.01, __file__

async def forever():
    await asyncio.sleep(1e6)

async def leaky(*_, for_s=0):
    asyncio.create_task(forever())
    await asyncio.sleep(for_s)

def test_bad_warning():
    warnings.warn("planted")

def test_bad_missing_await():
    forever()

def test_bad_asyncio():
    asyncio.run(leaky())

def test_bad_uvloop():
    uvloop.run(leaky())

def test_bad_virtual_stop():
    async def story():
        world.start("node", lambda host: leaky(for_s=10))
        await asyncio.sleep(1)
        await world.stop("node")
    (world := World()).run(story())

def test_bad_deaf_to_cancellation():
    async def deaf():
        while True:
            try:
                await forever()
            except asyncio.CancelledError:
                pass
    async def story():
        asyncio.create_task(deaf())
        await asyncio.sleep(1)
    World().run(story())

def test_good_cancelled():
    async def tidy():
        asyncio.create_task(forever()).cancel()
    asyncio.run(tidy())

def test_good_leaves_a_cycle():
    cycle = [forever()]
    cycle.append(cycle)

def test_good_collects_it():
    gc.collect()
"""


def test_warnings_and_leaked_tasks_fail_their_own_test_only(tmp_path):
    (planted := tmp_path / "test_planted.py").write_text(PLANTED)
    options = "-q", "-rA", "--tb=no", "-c", "pyproject.toml", "-p", "tests.leaks", "-p", "no:cacheprovider"
    command = [
        sys.executable,
        "-m",
        "pytest",
        *options,
        "--rootdir",
        CHECKOUT,
        "--confcutdir",
        tmp_path,
        planted,
    ]
    said = subprocess.run(command, cwd=CHECKOUT, capture_output=True, text=True).stdout
    failed = set(re.findall(r"^(?:FAILED|ERROR) .*::(\w+)", said, re.MULTILINE))
    passed = set(re.findall(r"^PASSED .*::(\w+)", said, re.MULTILINE)) - failed
    assert failed == set(re.findall(r"test_bad\w+", PLANTED)), said
    assert passed == set(re.findall(r"test_good\w+", PLANTED)), said
