"""One share of the stream: it tells the book what it sees, and offers each image to its lane once the run is known.

The detector cannot send an image again. So the receiver never drops one to make room: with `buffer_bytes` unsaved it
stops reading, and the detector's own buffer takes up the rest.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from itertools import groupby
from typing import Any, NamedTuple, NoReturn

import numpy as np

from beamloop.adapters.dectris.messages import End, Image, Start, parse_message
from beamloop.adapters.dectris.series import ReportSightings, SeriesKnown, Sighting
from beamloop.config.cluster import Node
from beamloop.edge.lane import Lane
from beamloop.edge.protocol import CompressedFrame
from beamloop.errors import InputError, Unreachable
from beamloop.model.records import FRAME_INFO, Table
from beamloop.net.host import Host

log = logging.getLogger(__name__)

_BLOCK_BYTES = 8 << 20  # Of expanded pixels, unless one frame is larger.
_BLOCK_FRAMES = 256
_PAUSE_S = 0.02
_TROUBLE_SHOWN_S = 30.0

Fetch = Callable[[], Awaitable[list[bytes]]]
"""The next few messages of the stream, or none after a short wait."""

Report = Callable[[ReportSightings], Awaitable[SeriesKnown]]


class _Block(NamedTuple):
    series_id: str
    images: list[Image]


class Receiver:
    def __init__(
        self,
        host: Host,
        edge_nodes: Sequence[Node],
        number: int,
        fetch: Fetch,
        report: Report,
        *,
        buffer_bytes: int,
        channel: str | None = None,
    ) -> None:
        self.received = self.saved = self.lost = self.unsaved_bytes = 0
        self._host = host
        self._number = number
        self._fetch, self._report = fetch, report
        self._buffer_bytes = buffer_bytes
        self._channel = channel
        self._lane = Lane(
            host,
            edge_nodes,
            number,
            math.inf,
            max_bytes=1 << 62,
            on_saved=self._on_saved,
            on_lost=self._on_lost,
        )
        self._held: deque[_Block] = deque()  # Waiting for their run.
        self._offered_bytes: dict[int, int] = {}  # By the identity of the block's info.
        self._trouble, self._troubled_at = "", -math.inf

    @property
    def full(self) -> bool:
        return self.unsaved_bytes >= self._buffer_bytes

    @property
    def alarms(self) -> list[str]:
        recent = [self._trouble] if self._host.now() < self._troubled_at + _TROUBLE_SHOWN_S else []
        return (
            recent + ["Frames are not being saved fast enough, so they pile up in the detector."] * self.full
        )

    def stop_reading(self) -> None:
        self._buffer_bytes = 0

    async def run(self) -> NoReturn:
        async with self._lane:
            await self._take([], drained=False)
            while True:
                if self.full:
                    await asyncio.sleep(_PAUSE_S)
                    await self._take([], drained=False)
                else:
                    batch = await self._fetch()
                    await self._take(batch, drained=not batch)

    async def _take(self, batch: list[bytes], drained: bool) -> None:
        groups = [list(group) for _, group in groupby(self._parsed(batch), _kind)]
        self.unsaved_bytes += sum(_size(it) for group in groups for it in group if isinstance(it, Image))
        known = await self._tell(ReportSightings(self._number, list(map(self._sighting, groups)), drained))
        for series_id, group in zip(known.ids, groups, strict=True):
            self._hold(series_id, [it for it in group if isinstance(it, Image)])
        for _ in range(len(self._held)):
            block = self._held.popleft()
            if block.series_id in known.ready:
                self._offer(block.images, *known.ready[block.series_id])
            elif block.series_id in known.waiting:
                self._held.append(block)
            else:
                self._give_up(block.images, "Their series was over before the agent had given it a run.")

    def _parsed(self, batch: list[bytes]) -> Iterator[Start | Image | End]:
        for raw in batch:
            try:
                yield parse_message(raw, self._channel)
            except InputError as error:
                self._complain(str(error))

    def _sighting(self, group: list[Start | Image | End]) -> Sighting:
        if isinstance(first := group[0], Start):
            start = self._host.random.getrandbits(62) + 1
            return Sighting(first.key, start, first.incident_energy, not first.pixel_mask_enabled)
        if isinstance(first, End):
            return Sighting(first.key, end=True)
        numbers, times_s = zip(
            *((it.number, it.time_s) for it in group if isinstance(it, Image)), strict=True
        )
        return Sighting(
            first.key,
            images=len(group),
            numbers=(min(numbers), max(numbers)),
            times_s=(min(times_s), max(times_s)),
        )

    async def _tell(self, report: ReportSightings) -> SeriesKnown:
        while True:
            try:
                return await self._report(report)
            except Unreachable as error:
                self._complain(f"The first gateway, which serves the counter, does not answer. {error}")
                await asyncio.sleep(_PAUSE_S)

    def _hold(self, series_id: str, images: list[Image]) -> None:
        self.received += len(images)
        if not images:
            return
        if isinstance(pixels := images[0].pixels, InputError):
            self._give_up(images, str(pixels))
            return
        frame_bytes = math.prod(pixels.shape) * np.dtype(pixels.dtype).itemsize
        step = min(max(_BLOCK_BYTES // frame_bytes, 1), _BLOCK_FRAMES)
        self._held += (_Block(series_id, images[at : at + step]) for at in range(0, len(images), step))

    def _offer(self, images: list[Image], run: int, photon_ev: float) -> None:
        info = np.array(
            [(it.number, it.time_s, np.nan, photon_ev, 0, self._number) for it in images], FRAME_INFO
        )
        frames: list[Any] = [image.pixels for image in images]
        self._offered_bytes[id(info)] = sum(map(_size, images))
        try:
            self._lane.offer(run, info, frames)
        except InputError as error:
            self._on_lost(run, info, str(error))

    def _on_saved(self, _: int, info: Table) -> None:
        self.saved += len(info)
        self.unsaved_bytes -= self._offered_bytes.pop(id(info))

    def _on_lost(self, _: int, info: Table, reason: str) -> None:
        self.lost += len(info)
        self.unsaved_bytes -= self._offered_bytes.pop(id(info))
        self._complain(f"Frames were lost. {reason}")

    def _give_up(self, images: list[Image], reason: str) -> None:
        self.lost += len(images)
        self.unsaved_bytes -= sum(map(_size, images))
        self._complain(f"Frames were lost. {reason}")

    def _complain(self, trouble: str) -> None:
        if self._host.now() > self._troubled_at + 1:
            log.warning("%s", trouble)
            self._trouble, self._troubled_at = trouble, self._host.now()


def _kind(message: Start | Image | End) -> object:
    """Equal for images that can share a block."""
    if not isinstance(message, Image):
        return object()
    if isinstance(pixels := message.pixels, InputError):
        return message.key
    return message.key, getattr(pixels, "encoding", ""), pixels.shape, str(pixels.dtype)


def _size(image: Image) -> int:
    pixels = image.pixels
    return len(pixels.data) if isinstance(pixels, CompressedFrame) else getattr(pixels, "nbytes", 0)
