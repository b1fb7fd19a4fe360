"""An event loop that jumps to its next timer instead of waiting, and knows which process each callback belongs to."""

import asyncio
import heapq
import itertools
from collections import deque
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

MAX_TURNS_WITHOUT_TIME = 1_000_000


@dataclass(eq=False)
class Process:
    alive: bool = True
    paused: bool = False
    held: list[asyncio.Handle] = field(default_factory=list)  # Callbacks that fell due during a pause.
    tasks: dict[asyncio.Task[Any], None] = field(default_factory=dict)


CURRENT: ContextVar[Process] = ContextVar("process")


class _Task(asyncio.Task[Any]):
    """Task groups keep their tasks in sets. Hashing by order of creation makes those repeat from run to run."""

    def __init__(self, loop: "VirtualLoop", coroutine: Any, **options: Any) -> None:
        self._number = next(loop.task_numbers)
        super().__init__(coroutine, loop=loop, **options)
        context = options.get("context")
        if process := context.get(CURRENT) if context else CURRENT.get(None):
            process.tasks[self] = None
            self.add_done_callback(process.tasks.pop)

    def __hash__(self) -> int:
        return self._number


class VirtualLoop(asyncio.BaseEventLoop):
    _ready: deque[Any]
    _scheduled: list[Any]

    def __init__(self) -> None:
        super().__init__()
        self.task_numbers = itertools.count()
        self._now_s = 0.0
        self._turns = 0
        self._timers: list[tuple[float, int, Any]] = []
        self._timer_numbers = itertools.count()
        self.set_task_factory(_Task)  # type: ignore[arg-type]

    def time(self) -> float:
        return self._now_s

    def release(self, process: Process) -> None:
        process.paused = False
        self._ready.extend(process.held)
        process.held.clear()

    def _write_to_self(self) -> None:
        """There is no selector to wake."""

    def _run_once(self) -> None:
        timers, ready = self._timers, self._ready
        # Tuples compare faster than timer handles do, and timers that tie keep their order.
        for timer in self._scheduled:
            if not timer._cancelled:
                heapq.heappush(timers, (timer._when, next(self._timer_numbers), timer))
        self._scheduled.clear()
        if not ready:
            if not timers:
                raise RuntimeError("Deadlock: every task waits, and no timer is set.")
            if timers[0][0] > self._now_s:
                self._now_s, self._turns = timers[0][0], 0
        self._turns += 1
        if self._turns > MAX_TURNS_WITHOUT_TIME:
            self._turns = 0
            raise RuntimeError(
                f"Livelock: time stands still at {self._now_s} s, running {ready or timers[0]}."
            )
        while timers and timers[0][0] <= self._now_s:
            ready.append(heapq.heappop(timers)[2])
        for _ in range(len(ready)):
            handle = ready.popleft()
            if handle._cancelled:
                continue
            process = handle._context.get(CURRENT)
            if process is not None and process.paused:
                process.held.append(handle)
            else:
                handle._run()
