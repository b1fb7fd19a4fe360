"""Blocking work that is written as a few steps, so that an event loop can have it done without sharing the GIL.

A Python thread needs the GIL back after every system call, and a process manages only a few thousand such hand-overs
a second, however many cores it has. So the pixels' path is written as generators that yield whatever blocks:

- a compiled `Call`, which a worker thread runs without ever taking the GIL, or
- a function without arguments, which an ordinary thread runs.

Whoever calls an `in_steps` function runs all of it on their own thread, like any other function. `start` runs the
code between the yields on the event loop, so that code must not block. journal/threads-without-the-gil.md has figures.
"""

import asyncio
from collections.abc import Callable, Generator
from concurrent.futures import Executor
from contextlib import suppress
from functools import partial
from typing import Any, Concatenate, Generic, ParamSpec, TypeAlias, TypeVar, cast

from beamloop.net import compiled
from beamloop.net.scheduling import timing_device

T = TypeVar("T")
P = ParamSpec("P")
Q = ParamSpec("Q")

Steps: TypeAlias = Generator[Callable[[], Any], Any, T]
"""Each yield gives back the result of its step, or raises its error."""


class in_steps(Generic[P, T]):
    """Makes a blocking function or method from a generator. Other generators can `yield from` its `steps`."""

    def __init__(self, steps: Callable[P, Steps[T]]) -> None:
        self.steps, self.__doc__ = steps, steps.__doc__

    def __get__(
        self: "in_steps[Concatenate[Any, Q], T]", owner: object, _: object = None
    ) -> "in_steps[Q, T]":
        return in_steps(partial(self.steps, owner))

    def __call__(self, *arguments: P.args, **options: P.kwargs) -> T:
        steps = self.steps(*arguments, **options)
        try:
            step = next(steps)
            while True:
                try:
                    result = step()
                except Exception as error:
                    step = steps.throw(error)
                else:
                    step = steps.send(result)
        except StopIteration as end:
            return end.value  # type: ignore[no-any-return]


def of(function: Callable[..., T], *arguments: Any) -> Steps[T]:
    """The steps of any function. One that is not `in_steps` is a single step."""
    if isinstance(function, in_steps):
        return cast(T, (yield from function.steps(*arguments)))
    return cast(T, (yield partial(function, *arguments)))


def start(
    threads: Executor, function: Callable[..., T], *arguments: Any
) -> "asyncio.Future[tuple[T, float]]":
    """Have any function called without blocking the event loop. The work runs to its end even if nobody waits for it.

    The future gives its result, and how long it waited for a disk.
    """
    if not (isinstance(function, in_steps) and compiled.loops):
        return asyncio.get_running_loop().run_in_executor(threads, timing_device, function, *arguments)
    (run := _Run(threads, function.steps(*arguments))).resume(None)
    return run.ended


class _Run(Generic[T]):
    def __init__(self, threads: Executor, steps: Steps[T]) -> None:
        self._threads, self._steps, self._device_s = threads, steps, 0.0
        self.ended: asyncio.Future[tuple[T, float]] = asyncio.get_running_loop().create_future()

    def resume(self, result: object, error: BaseException | None = None) -> None:
        with suppress(asyncio.InvalidStateError):  # Nobody waits any more.
            try:
                self._begin(self._steps.throw(error) if error else self._steps.send(result))
            except StopIteration as end:
                self.ended.set_result((end.value, self._device_s))
            except Exception as failure:
                self.ended.set_exception(failure)

    def _begin(self, step: Callable[[], Any]) -> None:
        if compiled.loops and isinstance(step, compiled.loops.Call):
            compiled.loops.run_on_a_worker(step, self._after_call)
        else:
            start(self._threads, step).add_done_callback(self._after_function)

    def _after_call(self, call: Any) -> None:
        self._device_s += call.device_s
        self.resume(call.result)

    def _after_function(self, done: "asyncio.Future[tuple[Any, float]]") -> None:
        result, device_s = (None, 0.0) if done.exception() else done.result()
        self._device_s += device_s
        self.resume(result, done.exception())
