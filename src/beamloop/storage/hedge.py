"""Asking several nodes for one thing, without waiting long for any of them."""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from beamloop.errors import BeamloopError, Unreachable

T = TypeVar("T")


async def first_success(
    names: Sequence[str],
    attempt: Callable[[str], Coroutine[Any, Any, T]],
    patience_s: float,
    failure: str,
) -> tuple[str, T]:
    """Try each name in turn: the next starts when one fails or `patience_s` has passed, and slow ones keep running.

    The patience doubles for each that is still running, since the delay is then more likely to be the caller's own.

    Raises `Unreachable` with `failure` and every node's reason once all have failed.
    """
    untried = list(reversed(names))
    running: dict[asyncio.Task[T], str] = {}
    reasons = []
    try:
        while untried or running:
            if untried:
                name = untried.pop()
                running[asyncio.create_task(attempt(name))] = name
            wait_s = patience_s * 2 ** (len(running) - 1)
            await asyncio.wait(
                running, timeout=wait_s if untried else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in [task for task in running if task.done()]:
                name = running.pop(task)
                try:
                    return name, task.result()
                except BeamloopError as error:
                    reasons.append(f"{name}: {error}")
    finally:
        for task in running:
            abandon(task)
    raise Unreachable(f"{failure}. {'; '.join(reasons) or 'There is no node to ask.'}")


def abandon(task: asyncio.Task[Any]) -> None:
    """Cancel a task whose result, or error, no longer matters."""
    task.cancel()
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
