"""What a source hands to the gateway. A `key` names one arming of the detector, and ends in a slash and its number."""

import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from beamloop.edge.protocol import CompressedFrame
from beamloop.errors import InputError
from beamloop.model.header import DetectorHeader
from beamloop.model.records import NO_TAG


class Unassembled(NamedTuple):
    """A frame whose parts lie apart. One of the lane's threads puts them together, just before it reduces them."""

    shape: tuple[int, int]
    dtype: np.dtype[Any]
    assemble: Callable[[], npt.NDArray[Any]]

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * self.dtype.itemsize


Pixels = CompressedFrame | Unassembled | npt.NDArray[Any]


class Start(NamedTuple):
    key: str
    pixel_mask_enabled: bool = True
    number_of_images: float = math.inf
    saturation_value: float = math.inf  # The highest count that is no overload.
    header: DetectorHeader | None = None
    is_unique: bool = False  # No other arming has its key. So several gateways may each tell of it.
    first_frame: int = 0  # Lower numbers are no frames of this series.


class End(NamedTuple):
    key: str


class Image(NamedTuple):
    key: str
    number: int
    time_s: float  # When its exposure began, from the start of the series.
    pixels: Pixels | InputError  # The frame was captured, even if it cannot be read.
    series_date_s: float | None = None  # By the detector's own clock.
    # By this machine's clock, if its source can tell: it has lain in no queue since before then.
    published_after: float = -math.inf
    warnings: tuple[str, ...] = ()  # For the results. Each is "detector: a sentence".
    # What its modules record. With any, it waits for the lane's reducer, whose calibration must fit them.
    jungfrau_settings: frozenset[int] = frozenset()
    slot: int = 0  # Its place in a pulse train, or its storage cell.
    monitor: float = math.nan
    photon_ev: float = math.nan
    tag: int = NO_TAG  # Its place among the cluster file's `names`.
    # For pixels in the source's own memory, which it bounds itself. It is called once they are needed no more.
    give_back: Callable[[], object] | None = None
    # The shot's own, by the cluster file's names. Each fits its type: an int of 64 bits, or a float.
    values: Mapping[str, float] = {}
    first_frame: int = 0  # As in its `Start`, which another receiver may tell of later.


Parsed = Start | Image | End | InputError
"""A message, or why one could not be read."""

Fetch = Callable[[], Awaitable[Sequence[Parsed]]]
"""The next few messages of the stream, or none after a short wait."""
