"""Reads one item that a user's generator yields. A value that cannot be used costs only itself, and is named."""

import math
import operator
from collections.abc import Callable, Mapping
from datetime import datetime
from typing import Any, NamedTuple, TypeVar

import numpy as np
import numpy.typing as npt

from beamloop.config.cluster import Cluster
from beamloop.errors import InputError
from beamloop.model.records import NO_TAG

T = TypeVar("T")

_FORM = "The source must yield (frame number, pixels) or (frame number, pixels, values)"
_OWN_KEYS = "time_s", "monitor", "photon_ev", "slot", "tag"
_UNIX_EPOCH = np.datetime64(0, "s")


class Shot(NamedTuple):
    number: int
    time_s: float  # NaN if it has none.
    names_time: bool  # Its dict has the key, if perhaps no value.
    pixels: npt.NDArray[Any] | InputError
    slot: int
    monitor: float
    photon_ev: float
    tag: int
    values: dict[str, float]
    warnings: tuple[str, ...]


class ShotReader:
    def __init__(self, cluster: Cluster) -> None:
        self._declared = cluster.values
        self._known_keys = {*_OWN_KEYS, *cluster.values}
        self._tags = {tag: place for place, tag in enumerate(cluster.tags.names)}
        self._needs_slot = bool(cluster.detector.calibration or cluster.tags.by == "slot")
        self._sentences: dict[str, str] = {}  # The first of each kind, so that warnings stay few.

    def read(self, yielded: Any) -> Shot:
        """Raises `InputError` for an item of another form, or without a number. It copies the pixels."""
        try:
            number, pixels, given = yielded if len(yielded) == 3 else (*yielded, None)
            number, given = _whole(_scalar(number)), {} if given is None else given
            if not isinstance(given, Mapping):
                raise TypeError(f"the values are of the type {type(given).__name__}")
        except (TypeError, ValueError, OverflowError) as error:
            raise InputError(f"{_FORM}, with a whole number and a dict: {error}.") from None
        warnings: list[str] = []

        def warn(kind: str, sentence: str) -> None:
            warnings.append(self._sentences.setdefault(kind, f"detector: {sentence}"))

        def value(name: str, convert: Callable[[Any], T], kind: str, missing: T) -> T:
            try:
                return missing if (it := _scalar(given.get(name))) is None else convert(it)
            except (TypeError, ValueError, OverflowError, KeyError):
                warn(
                    name, f"the source gives a {name} that is no {kind}: {given[name]!r:.40}. It is left out."
                )
                return missing

        if unknown := given.keys() - self._known_keys:
            names = ", ".join(sorted(f"{it!r:.40}" for it in unknown)[:5])
            warn("", f"the source gives values that are not saved: {names}. Declare them under [values].")
        own = {
            name: value(name, float if of_type == "float" else _whole, of_type, None)
            for name, of_type in self._declared.items()
        }
        slot = value("slot", _slot, "number from 0 to 65,535", None)
        try:
            if slot is None and "slot" in given and self._needs_slot:
                raise ValueError("it has no usable slot, on which its calibration or its tag depends.")
            frame: npt.NDArray[Any] | InputError = _copied(pixels)
        except (TypeError, ValueError) as error:
            frame = InputError(f"Frame {number} of the source cannot be used: {error}")
            warn("pixels ", f"frames are refused. {frame}")
        return Shot(
            number,
            value("time_s", _unix_time, "Unix time", math.nan),
            "time_s" in given,
            frame,
            slot or 0,
            value("monitor", float, "number", math.nan),
            value("photon_ev", float, "number", math.nan),
            value("tag", self._tag, "name under [tags]", NO_TAG),
            {name: it for name, it in own.items() if it is not None},
            tuple(warnings),
        )

    def _tag(self, name: Any) -> int:
        return self._tags[name.decode() if isinstance(name, bytes) else name]


def _scalar(value: Any) -> Any:
    """The element of an array that has only one. None if that is masked."""
    if isinstance(value, np.ndarray):
        return None if np.ma.is_masked(value) else value.reshape(())[()]
    return value


def _whole(value: Any) -> int:
    """Some facilities keep ids as doubles, which are exact below 2**53."""
    if isinstance(value, float) and value.is_integer() and abs(value) < 2**53:
        return int(value)
    return int(np.int64(operator.index(value)))


def _slot(value: Any) -> int:
    if not 0 <= (slot := _whole(value)) < 1 << 16:
        raise ValueError
    return slot


def _unix_time(value: Any) -> float:
    if isinstance(value, np.datetime64):
        return float((value - _UNIX_EPOCH) / np.timedelta64(1, "s"))
    return value.timestamp() if isinstance(value, datetime) else float(value)


def _copied(pixels: Any) -> npt.NDArray[Any]:
    """Masked pixels get a value that marks them as invalid."""
    frame = np.asarray(pixels)
    if frame.ndim < 2 or not frame.size or frame.dtype.kind not in "iuf":
        raise ValueError(f"its pixels are {frame.dtype} of shape {frame.shape}, and no image.")
    is_float = frame.dtype.kind == "f"
    frame = np.array(frame, np.float32 if is_float else frame.dtype.newbyteorder("="), order="C")
    if np.ma.is_masked(pixels):
        frame[np.ma.getmaskarray(pixels)] = np.nan if is_float else np.iinfo(frame.dtype).max
    return frame.reshape(-1, frame.shape[-1])
