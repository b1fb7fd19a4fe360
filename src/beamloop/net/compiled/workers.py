"""Threads that run compiled calls for an event loop, and never take the GIL while they live.

The loop puts the address of a call into a worker's ring, and counts it on an eventfd. The worker counts each call that
it has finished on another eventfd, which the loop watches. Nothing else passes between them.
"""

import asyncio
import os
from array import array
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from typing import Any, TypeVar

import numpy as np

from beamloop.net import compiled
from beamloop.net.scheduling import note_device_time
from beamloop.net.threads import start_thread

RING_CALLS = 32  # A worker can be given one fewer at a time.
# The words of a call: the address of its loop, what that returned, and how long it waited for a disk. Its own follow.
LOOP, RESULT, DEVICE_NS, OWN = range(4)

C = TypeVar("C", bound="Call")


def address_of(part: Any) -> int:
    """Of flat bytes, which the caller keeps alive."""
    return int(np.frombuffer(part, np.uint8).ctypes.data)


class Call:
    """One call of a compiled loop. The loop gets the address of `words`, and may write results into them.

    After `numbers` comes the count of the `parts`, and then an address and a length for each. The call keeps the parts
    alive, and `kept` too.
    """

    def __init__(
        self, loop: Any, numbers: Iterable[int], parts: Iterable[Any] = (), kept: object = None
    ) -> None:
        arrays = [np.frombuffer(part, np.uint8) for part in parts]
        spans = [number for it in arrays for number in (it.ctypes.data, len(it))]
        self.words = array("q", [loop.address, 0, 0, *numbers, len(arrays), *spans])
        self._loop, self._kept = loop, (arrays, kept)

    def __call__(self) -> int:
        """Run it on this thread, which gives up the GIL meanwhile."""
        self.words[RESULT] = self._loop.ctypes(self.address, 0, 0, 0)
        note_device_time(self.device_s)
        return self.result

    @property
    def address(self) -> int:
        return self.words.buffer_info()[0]

    @property
    def result(self) -> int:
        return self.words[RESULT]

    @property
    def device_s(self) -> float:
        return self.words[DEVICE_NS] / 1e9


class Worker:
    """A thread that runs calls in the order given. Only one event loop may have calls with it at a time."""

    def __init__(self, name: str, at_end: Callable[[], None] = lambda: None) -> None:
        """The thread calls `at_end` once it has been stopped."""
        self._ring, self._given = array("q", [0] * RING_CALLS), 0
        self._calls: deque[tuple[Any, Callable[[Any], None]]] = deque()
        self._stopped = False
        with ExitStack() as undo:
            self._wake = os.eventfd(0, os.EFD_CLOEXEC)
            undo.callback(os.close, self._wake)
            self._done = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
            undo.callback(os.close, self._done)
            start_thread(name, lambda: self._work(at_end))
            undo.pop_all()

    def __len__(self) -> int:
        """The calls of whose end the event loop has not heard yet."""
        return len(self._calls)

    def run(self, call: C, then: Callable[[C], None]) -> None:
        """The event loop calls `then` once the call has returned."""
        if not self._calls:
            self._loop = asyncio.get_running_loop()
            self._loop.add_reader(self._done, self._hear)
        self._calls.append((call, then))
        self._give(call.address)

    def stop(self) -> None:
        """The thread ends after the calls that it has. Nobody hears of those any more."""
        if self._calls:
            self._loop.remove_reader(self._done)
        self._stopped = True
        self._give(0)

    def _give(self, address: int) -> None:
        self._ring[self._given % RING_CALLS] = address
        self._given += 1
        os.eventfd_write(self._wake, 1)

    def _hear(self) -> None:
        try:
            ended = [self._calls.popleft() for _ in range(os.eventfd_read(self._done))]
        except BlockingIOError:
            return
        if not self._calls:
            self._loop.remove_reader(self._done)
        for call, then in ended:
            if not self._stopped:
                then(call)

    def _work(self, at_end: Callable[[], None]) -> None:
        assert compiled.loops
        compiled.loops.serve.ctypes(self._ring.buffer_info()[0], RING_CALLS, self._wake, self._done)
        os.close(self._wake)
        os.close(self._done)
        self._calls.clear()
        at_end()


_idle: list[Worker] = []  # Latest last, since that thread's memory is the warmest.
os.register_at_fork(after_in_child=_idle.clear)


def run_on_a_worker(call: C, then: Callable[[C], None]) -> None:
    """The call begins at once, so the caller must bound how many it waits for."""
    try:
        worker = _idle.pop()
    except IndexError:
        worker = Worker("worker")

    def hand_back(call: C) -> None:
        _idle.append(worker)
        then(call)

    worker.run(call, hand_back)
