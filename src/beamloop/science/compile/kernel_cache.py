"""Where compiled kernels are kept, and how the processes that share that place take turns.

numba watches only a kernel's own file, so it would keep running an old copy of what the kernel calls. It also keeps one
index for all kinds of CPU, which two machines can overwrite for each other. So each module's kernels get a folder of
their own, named by the CPU and by all that they were compiled from.
"""

import fcntl
import os
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from enum import EnumMeta
from functools import cache
from pathlib import Path
from typing import Any

import numba
import numpy as np
import xxhash
from llvmlite import binding

TURN_PATIENCE_S = 30.0  # Without a sign of life from the process whose turn it is, which may be paused.
NOTES_VARIABLE = "BEAMLOOP_COMPILE_NOTES"  # It names a file in which processes note what they compile.

_KEEP_OUTDATED_S = 24 * 3600  # A process that was started before an upgrade may still use such a folder.
_digests: dict[str, str] = {}
_folders: dict[str, Path] = {}


def source_digest(namespace: Mapping[str, Any]) -> str:
    """Of the module with these globals: its text, and the kernels, operations and constants that it has imported."""
    name = namespace["__name__"]
    if name not in _digests:
        parts = set()
        for key, value in namespace.items():
            if isinstance(value, EnumMeta):
                parts.add(f"{key} {value.__members__}")
            elif isinstance(value, int | float | np.number | np.dtype):
                parts.add(f"{key} {value!r}")
            elif callable(value) and not isinstance(value, type):
                parts.add(_digests.get(getattr(value, "__module__", ""), ""))
        _digests[name] = _short(Path(namespace["__file__"]).read_bytes(), sorted(parts - {""}))
    return _digests[name]


def folder_for(function: Callable[..., Any]) -> Path:
    """It lies within the folder that numba would choose: NUMBA_CACHE_DIR, `__pycache__`, or the user's own cache."""
    module = function.__module__
    if module not in _folders:
        parent = Path(numba.njit(cache=True)(function).stats.cache_path)
        stem = f"{Path(function.__code__.co_filename).stem}-{_machine()}"
        folder = _folders[module] = parent / f"{stem}-{source_digest(function.__globals__)}"
        if not folder.exists():
            for outdated in parent.glob(f"{stem}-*"):
                with suppress(OSError):
                    if outdated.stat().st_mtime < time.time() - _KEEP_OUTDATED_S:
                        shutil.rmtree(outdated)
    return _folders[module]


@cache
def _machine() -> str:
    """The user is part of it, since one user cannot write in another's folder."""
    cpu = numba.config.CPU_NAME or binding.get_host_cpu_name()
    features = (
        binding.get_host_cpu_features().flatten(),
        numba.config.CPU_FEATURES,
        bool(numba.config.ENABLE_AVX),
    )
    return f"{cpu}-{_short(features, numba.__version__, sys.implementation.cache_tag, os.getuid())}"


def _short(*parts: object) -> str:
    return xxhash.xxh3_64_hexdigest(repr(parts).encode())


@contextmanager
def turn_to_compile(folder: Path, name: str) -> Iterator[None]:
    """The lock is for all of a kernel's signatures, because they share an index."""
    with ExitStack() as turn:
        with suppress(OSError):  # Without a lock, compiling only takes longer.
            if _wait_for(lock := turn.enter_context((folder / f"{name}.lock").open("ab")).fileno()):
                turn.enter_context(_showing_life(lock))
        module = folder.name.partition("-")[0]
        _note(f"began {module} {name}")
        turn.callback(_note, f"ended {module} {name}")
        yield


def _note(line: str) -> None:
    if path := os.environ.get(NOTES_VARIABLE):
        with suppress(OSError), Path(path).open("a") as notes:
            print(line, file=notes)


def progress_in(notes: Path) -> str:
    """Words for the user on the kernels that these notes name. Empty if nothing had to be compiled."""
    lines = notes.read_text().splitlines() if notes.exists() else []
    ended = {line.removeprefix("ended ") for line in lines if line.startswith("ended ")}
    begun = {line.removeprefix("began ") for line in lines if line.startswith("began ")}
    under_way = ", ".join(sorted({kernel.split()[0] for kernel in begun - ended}))
    return f"Kernels compiled: {len(ended)}{f', and now {under_way}' * bool(under_way)}. " * bool(begun)


def _wait_for(lock: int) -> bool:
    """However long a busy machine takes, as long as the holder keeps touching the file. Returns whether it is held."""
    touched_ns, deadline_s = None, 0.0
    while True:
        with suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        if touched_ns != (touched_ns := os.fstat(lock).st_mtime_ns):
            deadline_s = time.monotonic() + TURN_PATIENCE_S
        if time.monotonic() > deadline_s:
            return False
        time.sleep(0.05)


@contextmanager
def _showing_life(lock: int) -> Iterator[None]:
    def touch() -> None:
        with suppress(OSError):
            os.utime(lock)
            while not done.wait(TURN_PATIENCE_S / 10):
                os.utime(lock)

    done = threading.Event()
    (thread := threading.Thread(target=touch, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()
