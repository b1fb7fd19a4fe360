"""A pytest plug-in that fails a test which leaks an asyncio task, and blames no test for another's garbage.

`asyncio.run` and `World` cancel whatever is left when they end, which would hide a leak. So a task has leaked if:

- it still runs `GRACE_S` after the coroutine given to `asyncio.run` or `uvloop.run` has ended;
- a virtual process has stopped in order, and has not cancelled a task that it made itself; or
- it outlives its `World`, because it ignores cancellation.
"""

import asyncio
import gc
import sys
from pathlib import Path
from weakref import WeakSet

import pytest

from beamloop.sim.virtual.loop import CURRENT
from beamloop.sim.virtual.world import VirtualHost, World

GRACE_S = (
    5.0  # Only a leak waits this long. It lets a handler see that its peer has gone, on a busy machine too.
)
_OURS = tuple(str(Path(__file__).parents[1] / folder) for folder in ("src", "tests", "audit", "benchmarks"))
_leaked: list[str] = []


def _note(tasks):
    for code in (task.get_coro().cr_code for task in tasks):
        _leaked.append(f"{code.co_qualname} ({code.co_filename}:{code.co_firstlineno})")


def _ours(tasks):
    """Libraries' tasks are left out: when they end is not up to a test."""
    codes = {task: getattr(task.get_coro(), "cr_code", None) for task in tasks if not task.done()}
    return [task for task, code in codes.items() if code and code.co_filename.startswith(_OURS)]


@pytest.fixture(scope="session", autouse=True)
def _watch_tasks():
    leave, spawn, stop, end = asyncio.Runner.__exit__, VirtualHost.spawn, World.stop, World._end
    from_outside = WeakSet()  # Such as a simulated viewer, which a story runs within an API process.

    def noted_spawn(host, coroutine):
        task = spawn(host, coroutine)
        if CURRENT.get(None) is not host.process:
            from_outside.add(task)
        return task

    def checked_leave(runner, *exception):
        try:
            if left := _ours(asyncio.all_tasks(runner.get_loop())):
                _note(runner.run(asyncio.wait(left, timeout=GRACE_S))[1])
        finally:
            leave(runner, *exception)

    async def checked_stop(world, name):
        program, host = world._running[name], world.hosts.get(name)

        def check(_):
            if host and host.process.alive:
                _note(
                    it for it in _ours(host.process.tasks) if not it.cancelling() and it not in from_outside
                )

        program.add_done_callback(check)
        await stop(world, name)

    def checked_end(world):
        end(world)
        _note(_ours(asyncio.all_tasks(world.loop)))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(asyncio.Runner, "__exit__", checked_leave)
        patch.setattr(VirtualHost, "spawn", noted_spawn)
        patch.setattr(World, "stop", checked_stop)
        patch.setattr(World, "_end", checked_end)
        yield


@pytest.fixture(autouse=True)
def _no_task_leaks(request):
    yield
    leaked, _leaked[:] = sorted(set(_leaked)), []
    if leaked and not request.node.get_closest_marker("leaks_tasks"):
        pytest.fail(f"These tasks were left running: {', '.join(leaked)}", pytrace=False)


@pytest.hookimpl(trylast=True)
def pytest_configure():
    """Only print what finalizers raise while cycles are collected, since that may be during any later test.

    An object outside a cycle is finalized by the test that drops it. So a missing `await` still fails.
    """
    failing = sys.unraisablehook

    def choose_hook(phase, _):
        sys.unraisablehook = sys.__unraisablehook__ if phase == "start" else failing

    gc.callbacks.append(choose_hook)
