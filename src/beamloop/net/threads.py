"""Starting a thread without the risk of waiting for ever."""

import threading
from collections.abc import Callable

START_WITHIN_S = 5.0


class _Started(threading.Event):
    """`Thread.start` waits for this. A thread that finds no memory for its first frame dies without setting it."""

    def wait(self, timeout: float | None = None) -> bool:
        return super().wait(START_WITHIN_S)


def start_thread(name: str, work: Callable[[], object]) -> None:
    """A daemon thread. If this raises `RuntimeError`, as `Thread.start` may, `work` is never called."""
    first = threading.Lock()
    thread = threading.Thread(target=lambda: first.acquire(blocking=False) and work(), name=name, daemon=True)
    thread._started = started = _Started()  # type: ignore[attr-defined]
    thread.start()
    if not started.is_set() and first.acquire(blocking=False):
        raise RuntimeError(f"The thread {name} has not started. The process may be short of memory.")
