"""Turns what a user's generator yields into the gateway's messages.

The generator runs on a thread of its own, so it may block. It is not asked for more while the lanes are full, and its
frames then wait in the facility's own software. Their timestamps show how late that makes them.
"""

import asyncio
import logging
import math
import operator
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from beamloop.adapters.gateway.messages import End, Image, Parsed, Start
from beamloop.config.cluster import Cluster
from beamloop.errors import BeamloopError, InputError
from beamloop.model.records import NO_TAG
from beamloop.net.host import Host

log = logging.getLogger(__name__)

_GATHER_S, _LOOKS = 0.012, 2  # Each batch has a cost, whatever it holds.
_ROUND_S = 0.1  # Each receiver has its turn within this. The counter takes one that is silent to be held up.
_QUEUED_BYTES, _QUEUED_MESSAGES = 256 << 20, 4096
_MOST_FRAMES = 1 << 40
_FORM = "The source must yield (frame number, pixels) or (frame number, pixels, values)"
_SKIPPED = "detector: the source leaves out frame numbers. Those frames are listed as missing."
_UNDATED = (
    "Nothing says how late the source's frames can be. Yield values with `time_s`, the Unix time of the exposure. Or "
    "under [detector], set stream_delay_s to the longest time from an exposure until the source yields its frame."
)


class Runs:
    """Sorts frames into runs. A number that does not rise begins the next."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self._detector, self._name, self._declared = cluster.detector, name, cluster.values
        self._tags = {tag: place for place, tag in enumerate(cluster.tags.names)}
        self._serial, self._first_number, self._last_number, self._first_time_s = 0, 0, math.inf, 0.0

    @property
    def _key(self) -> str:
        return f"{self._name}/{self._serial}"

    def messages(self, yielded: Any, now: float) -> Iterator[Parsed]:
        """Raises `InputError` for an item that has no usable number or time. It copies the pixels."""
        try:
            number, pixels, values = yielded if len(yielded) == 3 else (*yielded, {})
            number, time_s = operator.index(number), float(values.get("time_s", math.nan))
        except (TypeError, ValueError, AttributeError) as error:
            raise InputError(f"{_FORM}, with a whole number and a dict: {error}.") from None
        if not math.isfinite(time_s):
            if self._detector.stream_delay_s is None:
                raise InputError(_UNDATED)
            time_s = number / self._detector.rate_hz
        is_very_first, warnings = not self._serial, (_SKIPPED,) * (number > self._last_number + 1)
        if not self._last_number < number < self._first_number + _MOST_FRAMES:
            yield from self.end()
            self._serial, self._first_number, self._first_time_s = self._serial + 1, number, time_s
            yield Start(self._key)
        self._last_number = number
        image = Image(
            self._key,
            number - self._first_number,
            time_s - self._first_time_s,
            InputError(""),
            self._first_time_s,
            now
            if is_very_first
            else -math.inf,  # The source has only just been called, so nothing has queued up.
            warnings,
        )
        try:
            yield self._filled(image, pixels, values)
        except (TypeError, ValueError) as error:
            reason = f"Frame {number} of the source cannot be used: {error}"
            yield image._replace(
                pixels=InputError(reason), warnings=(f"detector: frames are refused. {reason}",)
            )

    def end(self) -> Iterator[End]:
        if self._serial:
            yield End(self._key)

    def _filled(self, image: Image, pixels: Any, values: Mapping[str, Any]) -> Image:
        frame = np.asarray(pixels)
        if frame.ndim < 2 or not frame.size or frame.dtype.kind not in "iuf":
            raise ValueError(f"its pixels are {frame.dtype} of shape {frame.shape}, and no image.")
        if (tag := values.get("tag")) is not None and tag not in self._tags:
            raise ValueError(f"its tag {tag!r} is not among the `names` under [tags].")
        if not 0 <= (slot := operator.index(values.get("slot", 0))) < 1 << 16:
            raise ValueError(f"its slot is {slot}, and must be from 0 to 65,535.")
        dtype = np.dtype(np.float32) if frame.dtype.kind == "f" else frame.dtype.newbyteorder("=")
        own, warnings = dict[str, float](), image.warnings
        for name, of_type in self._declared.items():
            try:
                if (number := values.get(name)) is not None:
                    own[name] = float(number) if of_type == "float" else int(np.int64(operator.index(number)))
            except (TypeError, ValueError, OverflowError):  # It must not cost the frame.
                warnings += (
                    f"detector: the source gives a {name} that is no {of_type}. It is saved as missing.",
                )
        return image._replace(
            values=own,
            warnings=warnings,
            pixels=np.array(frame, dtype, order="C").reshape(-1, frame.shape[-1]),
            slot=slot,
            monitor=_number(values.get("monitor")),
            photon_ev=_number(values.get("photon_ev")),
            tag=self._tags.get(tag, NO_TAG) if tag else NO_TAG,
        )


def _number(value: Any) -> float:
    return math.nan if value is None else float(value)


class GeneratorSource:
    """All receivers fetch from it. It calls `function` at the first fetch."""

    def __init__(
        self, host: Host, cluster: Cluster, function: Callable[[], Iterable[Any]], n_receivers: int
    ) -> None:
        self._host, self._function = host, function
        self._runs = Runs(cluster, f"source-{host.random.getrandbits(62):x}")
        self._thread = threading.Thread(target=self._read, name="source", daemon=True)
        self._room = threading.Condition()  # It guards the next three.
        self._queued: list[Parsed] = []
        self._queued_bytes = 0
        self._hung_up = False
        self._failure: BeamloopError | None = None
        self._turn, self._gather_s = asyncio.Lock(), min(_GATHER_S, _ROUND_S / n_receivers)

    def hang_up(self) -> None:
        """The run ends here, since the next start of the gateway begins another."""
        with self._room:
            self._queued += () if self._hung_up else self._runs.end()
            self._hung_up = True

    async def fetch(self) -> list[Parsed]:
        if self._thread.ident is None:
            self._thread.start()
        async with self._turn:  # Receivers that gathered side by side would each get a few frames only.
            for _ in range(_LOOKS):
                await asyncio.sleep(0 if self._is_full() else self._gather_s / _LOOKS)
        with self._room:
            batch, self._queued, self._queued_bytes = self._queued, [], 0
            self._room.notify()
        return batch

    async def watch(self) -> None:
        """Raises `BeamloopError` once the generator has failed. One that returns has only ended its run."""
        while self._failure is None:
            await asyncio.sleep(_GATHER_S)
        raise self._failure

    def _is_full(self) -> bool:
        return self._queued_bytes >= _QUEUED_BYTES or len(self._queued) >= _QUEUED_MESSAGES

    def _read(self) -> None:
        try:
            for yielded in self._function():
                messages = list(self._runs.messages(yielded, self._host.now()))
                with self._room:
                    if self._hung_up:
                        return
                    self._queued += messages
                    self._queued_bytes += getattr(getattr(messages[-1], "pixels", None), "nbytes", 0)
                    self._room.wait_for(lambda: not self._is_full())
            log.info("the source has ended")
        except InputError as error:
            self._failure = error
        except BaseException as error:
            log.exception("the source has failed")
            self._failure = BeamloopError(
                f"The source has failed with {error!r}. Its traceback is logged above."
            )
        self.hang_up()
