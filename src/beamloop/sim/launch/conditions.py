"""What the rig tells its processes. It travels in files, so a fault outlasts a restart, as a real one would."""

import os
import time
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

T = TypeVar("T")
POLL_S = 0.01


class Conditions(msgspec.Struct, frozen=True):
    cut_in: bool = False  # Nothing reaches the node, except from the detector.
    cut_out: bool = False  # Nothing leaves it, except for the detector.
    disk_full: bool = False
    disk_error: bool = False
    sync_ms: float = 0.0
    mbit_s: float | None = None  # These two are read only when the node starts.
    disk_mb_s: float | None = None
    clock_offset_s: float = 0.0
    clock_drift_ppm: float = 0.0


class Routes(msgspec.Struct, frozen=True):
    """Each real address, and the link's door to it."""

    to_hutch: dict[str, str] = {}
    to_centre: dict[str, str] = {}


def tell(path: Path, value: object) -> None:
    partial = path.with_suffix(".partial")
    partial.write_bytes(msgspec.json.encode(value))
    partial.replace(path)


class Told(Generic[T]):
    """Call it for what `tell` wrote last."""

    def __init__(self, path: Path, kind: type[T]) -> None:
        self._path, self._decode = os.fspath(path), msgspec.json.Decoder(kind).decode
        self._read()

    def __call__(self) -> T:
        if time.monotonic() > self._read_at + POLL_S:
            self._read()
        return self._value

    def _read(self) -> None:
        self._read_at = time.monotonic()
        # Every process does this a hundred times a second, and a file object would cost several times as much.
        descriptor = os.open(self._path, os.O_RDONLY)
        try:
            self._value = self._decode(os.read(descriptor, os.fstat(descriptor).st_size))
        finally:
            os.close(descriptor)
