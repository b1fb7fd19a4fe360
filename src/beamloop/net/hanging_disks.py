"""Looks at folders whose disks may be dead or hanging. Such a disk must cost only the node that uses it."""

import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

PATIENCE_S = 3.0
_overdue: dict[Path, Future[Any]] = {}


def look_at(folders: Iterable[Path], look: Callable[[Path], T]) -> dict[Path, T]:
    """What `look` finds in each folder. A folder that fails or does not answer is left out, as not known.

    Nobody waits for a folder again until the look that it has left unanswered has returned.
    """
    asked = {it: _begin(look, it) for it in folders if not is_hanging(it)}
    wait(asked.values(), PATIENCE_S)
    found = {}
    for folder, answer in asked.items():
        if not answer.done():
            _overdue[folder] = answer
        elif not isinstance(answer.exception(), OSError):
            found[folder] = answer.result()
    return found


def is_hanging(folder: Path) -> bool:
    return folder in _overdue and not _overdue[folder].done()


def wait_for(folder: Path) -> None:
    """For the process that keeps its data there. It must not go on without knowing what the folder holds."""
    with suppress(OSError):
        any(folder.iterdir())
    if folder in _overdue:
        wait([_overdue[folder]])


def _begin(look: Callable[[Path], T], folder: Path) -> Future[T]:
    """On a daemon thread, since the threads of a pool would keep the process from ending."""
    answer = Future[T]()

    def run() -> None:
        try:
            answer.set_result(look(folder))
        except Exception as error:
            answer.set_exception(error)

    threading.Thread(target=run, name="look", daemon=True).start()
    return answer
