"""The child process that hosts one function: `python -m beamloop.user_metrics.function NAME MEMORY_MIB POLICY`."""

import inspect
import numbers
import os
import pkgutil
import reprlib
import resource
import struct
import sys
import traceback
from collections.abc import Callable, Iterator
from enum import IntEnum
from importlib import import_module
from importlib.metadata import entry_points
from importlib.util import find_spec
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from beamloop.errors import InputError
from beamloop.model.records import PEAK, ROW
from beamloop.model.user_metrics import Cause
from beamloop.net.children import Request, serve

SHAPE = struct.Struct("<II")
_LARGEST = 1e100  # Its square can still be summed.
_MAX_MESSAGE = 300


class Ask(IntEnum):
    LOAD = 0  # The reply is `Loaded`.
    HASH = 1  # The reply is the hash that the function's file has now.
    CALL = 2  # SHAPE, a ROW, its PEAKs and its stored pixels. The reply is a number or a `Failure`.


class Loaded(msgspec.Struct, frozen=True):
    hash: str
    takes_photons: bool


class Failure(msgspec.Struct, frozen=True):
    cause: Cause
    message: str


class _Function:
    """The user's function, imported, and the file that it came from."""

    def __init__(self, name: str) -> None:
        installed = {point.name: point.value for point in entry_points(group="beamloop.metrics")}
        if name not in installed and ":" not in name:
            raise InputError(
                f"No installed package has a metric called {name!r}. Install it, or name it as module:function."
            )
        target = installed.get(name, name)
        try:
            spec = find_spec(module := target.partition(":")[0])
            if spec is None or spec.origin is None:
                raise InputError(f"There is no module {module!r}, installed or beside the cluster file.")
            self._file = Path(spec.origin)
            digest = self.hash()  # Before the import, so that an edit during it is noticed afterwards.
            self._call = pkgutil.resolve_name(target)
            signature = inspect.signature(self._call)
        except InputError:
            raise
        except (Exception, SystemExit) as error:
            raise InputError(_described(error)) from None
        if not (_accepts(signature, 2) or _accepts(signature, 3)):
            raise InputError(f"It takes {signature}, and must take (row, peaks) or (row, peaks, photons).")
        self.loaded = Loaded(digest, _takes_photons(signature))
        # Imported only if it is needed, since it brings in numba, and before the limit on memory is set.
        self._pixels = import_module("beamloop.science.pixels") if self.loaded.takes_photons else None
        if self._pixels:  # On idle time alone, that could take minutes.
            self._pixels.load_kernels()

    def hash(self) -> str:
        try:
            return xxhash.xxh3_64_hexdigest(self._file.read_bytes())
        except OSError:
            return ""

    def __call__(self, content: bytes) -> float | Failure:
        row = np.frombuffer(content, ROW, 1, SHAPE.size).copy()[0]
        peaks = np.frombuffer(content, PEAK, row["n_peaks"], SHAPE.size + ROW.itemsize).copy()
        blob = content[SHAPE.size + ROW.itemsize + peaks.nbytes :]
        try:
            if self._pixels:
                counts = self._pixels.decompress(blob, SHAPE.unpack_from(content))
                value = self._call(row, peaks, np.ma.masked_equal(counts, self._pixels.MASKED, copy=False))
            else:
                value = self._call(row, peaks)
        except MemoryError as error:
            return Failure("out of memory", _described(error))
        except (Exception, SystemExit) as error:
            return Failure("raised", _described(error))
        if isinstance(value, np.ndarray) and value.shape == () and value is not np.ma.masked:
            value = value.item()
        if isinstance(value, numbers.Real | np.bool_) and -_LARGEST < (number := _as_float(value)) < _LARGEST:
            return number
        return Failure("not a number", f"It returned {reprlib.repr(value)}, which is not one finite number.")


def _as_float(value: numbers.Real | np.bool_) -> float:
    try:
        return float(value)
    except OverflowError:
        return np.inf


def _accepts(signature: inspect.Signature, count: int) -> bool:
    try:
        signature.bind(*range(count))
    except TypeError:
        return False
    return True


def _takes_photons(signature: inspect.Signature) -> bool:
    """A third parameter with a default is an option of the function's own, unless it is called `photons`."""
    if not _accepts(signature, 3):
        return False
    third = [*signature.parameters.values()][:3][-1]
    return third.default is third.empty or third.name == "photons"


def _described(error: BaseException) -> str:
    """With the outermost place that is the user's own."""
    ours = (__file__, pkgutil.__file__, inspect.__file__)
    places = [it for it in traceback.extract_tb(error.__traceback__) if it.filename not in ours]
    place = next((it for it in places if "importlib" not in it.filename), None)
    where = f" ({Path(place.filename).name}, line {place.lineno})" if place else ""
    words = f"{type(error).__name__}: {error}".removesuffix(": ")[:_MAX_MESSAGE]
    return words.encode(errors="replace").decode() + where


def _limit_memory(more_mib: int) -> None:
    data_pages = int(Path("/proc/self/statm").read_text().split()[5])
    most = data_pages * resource.getpagesize() + (more_mib << 20)
    resource.setrlimit(resource.RLIMIT_DATA, (most, resource.getrlimit(resource.RLIMIT_DATA)[1]))


def _answer(requests: Iterator[Request], reply: Callable[[bytes], None]) -> None:
    # Cached bytecode is matched by whole seconds and size, and so could hide an edit.
    sys.dont_write_bytecode = True
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    for kind, content in requests:
        if kind == Ask.LOAD:
            function = _Function(sys.argv[1])
            _limit_memory(int(sys.argv[2]))
            os.sched_setscheduler(0, int(sys.argv[3]), os.sched_param(0))
            reply(msgspec.msgpack.encode(function.loaded))
        elif kind == Ask.HASH:
            reply(function.hash().encode())
        else:
            reply(msgspec.msgpack.encode(function(content)))


if __name__ == "__main__":
    serve(_answer, own_session=False)
