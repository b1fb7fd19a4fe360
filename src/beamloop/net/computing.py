"""Threads for long computations, which the caller may give up on.

A thread cannot be stopped. So one that hangs takes no other's place, and does not keep the process from ending.
"""

import os
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

from beamloop.net.scheduling import run_in_bulk
from beamloop.net.threads import start_thread

T = TypeVar("T")

_Tasks = SimpleQueue[tuple[Future[Any], Callable[[], Any]]]

_idle: list[_Tasks] = []  # Latest last, since that thread's memory is the warmest.
os.register_at_fork(after_in_child=_idle.clear)


def compute(function: Callable[..., T], *arguments: Any) -> Future[T]:
    """Run `function` on a thread. It begins at once, so the caller must bound how many it waits for."""
    try:
        tasks = _idle.pop()
    except IndexError:
        start_thread("compute", partial(_work, tasks := _Tasks()))
    future = Future[T]()
    future.set_running_or_notify_cancel()
    tasks.put((future, partial(function, *arguments)))
    return future


def _work(tasks: _Tasks) -> None:
    run_in_bulk()
    while True:
        future, work = tasks.get()
        try:
            settle = partial(future.set_result, work())
        except BaseException as error:
            settle = partial(future.set_exception, error)
        del work  # It may hold a sender's frames.
        _idle.append(tasks)
        settle()
        del future, settle
