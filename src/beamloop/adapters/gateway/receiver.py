"""One share of the stream: it tells the register what it sees, and offers each image to its lane once the run is known.

The detector cannot send an image again. So an image is kept until it is reduced, and its record until it is saved. With
`buffer_bytes` unsaved the receiver stops reading, and the detector's own buffer takes up the rest. That cannot cover a
lasting overload, or disks that stay full. The receiver then reads on, so that results are fresh again, and drops some
of what it holds.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain, groupby
from typing import Any, NamedTuple, NoReturn

import numpy as np
from msgspec.structs import replace

from beamloop.adapters.gateway.lateness import UNKNOWN_DELAY_S
from beamloop.adapters.gateway.messages import End, Fetch, Image, Parsed, Pixels, Start, Unassembled
from beamloop.adapters.gateway.overload import Overload
from beamloop.adapters.gateway.protocol import PILING_UP, UNIQUE_START, ReportSightings, SeriesKnown, Sighting
from beamloop.adapters.gateway.socket_queue import SocketQueue
from beamloop.config.cluster import Node
from beamloop.edge.lane import SHED, Lane
from beamloop.edge.loans import Loan
from beamloop.edge.protocol import MAX_BLOCK_BYTES, CompressedFrame
from beamloop.edge.reduce_block import misfit_of
from beamloop.edge.sending.losses import KEPT_ONCE
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.model.records import FRAME_INFO, NO_TAG, Table
from beamloop.net.host import Host
from beamloop.science.jungfrau_settings import cell_of

log = logging.getLogger(__name__)

_BLOCK_PIXELS = 32 << 20  # Unless one frame has more. One thread reduces them in about 10 ms.
_BLOCK_FRAMES = 256
_PAUSE_S = 0.02
_TROUBLE_SHOWN_S = 30.0
_TAKEOVER_S = 1.0
_STOPPING_BUFFER_BYTES = 64 << 20

Report = Callable[[ReportSightings], Awaitable[SeriesKnown]]


class Shares(NamedTuple):
    """What each receiver takes of the gateway's memory and of the machine."""

    buffer_bytes: int
    threads: int | None = None


@dataclass
class _Held:
    """Messages whose series has no run yet."""

    sighting: Sighting
    images: list[Image]
    series_id: str = ""  # Empty until a register has named it.
    register: int = 0
    taken_after: float = -math.inf  # The earliest that its images can have been captured.


class _Offered(NamedTuple):
    series_id: str
    first_number: int
    images: list[Image]  # Empty once the lane has reduced them.
    saturation: float
    taken_after: float


class Receiver:
    def __init__(
        self,
        host: Host,
        edge_nodes: Sequence[Node],
        number: int,
        fetch: Fetch,
        report: Report,
        shares: Shares,
    ) -> None:
        self.received = self.saved = self.lost = self._image_bytes = 0
        self._lent_bytes = 0  # Those of `_image_bytes` that lie in the source's own memory.
        self.backlog = SocketQueue(host.now())
        self._host = host
        self._number = number
        self._fetch, self._report = fetch, report
        self._buffer_bytes = shares.buffer_bytes
        self._stopping = self._hung_up = self._closed = False
        self._overload, self._may_shed = Overload(), True
        self._lane = Lane(
            host,
            edge_nodes,
            number,
            math.inf,
            max_bytes=1 << 62,
            threads=shares.threads,
            on_saved=self._on_saved,
            on_lost=self._on_lost,
            on_reduced=self._on_reduced,
        )
        self._held: list[_Held] = []
        self._ended = ""
        self._counted: dict[str, int] = {}
        self._offered: dict[int, _Offered] = {}  # By the identity of the block's info, oldest first.
        self._trouble, self._troubled_at = "", -math.inf

    @property
    def unsaved_bytes(self) -> int:
        return self._image_bytes + self._lane.record_bytes

    @property
    def full(self) -> bool:
        return self.unsaved_bytes - self._lent_bytes >= self._buffer_bytes

    @property
    def alarms(self) -> list[str]:
        recent = [self._trouble] if self._host.now() < self._troubled_at + _TROUBLE_SHOWN_S else []
        return recent + [PILING_UP] * self.full

    def read_sparingly(self) -> None:
        """From now on, take little more than is being saved. The rest is safer in the detector."""
        self._buffer_bytes = min(self._buffer_bytes, _STOPPING_BUFFER_BYTES)
        self._may_shed = False

    def stop_reading(self) -> None:
        """After one more fetch, for what the socket held when it hung up."""
        self._stopping, self._may_shed = True, False

    async def run(self) -> None:
        async with self._lane:
            try:
                await self._read()
            finally:
                self._closed = True

    async def _read(self) -> NoReturn:
        await self._tell(ReportSightings(self._number, [], drained=False, joins=True))
        while True:
            if self._stopping:
                self._stopping, self._buffer_bytes = False, 0
                await self._take(await self._fetch(), drained=False)
                self._hung_up = True
            elif self.full and not self._made_room():
                await asyncio.sleep(_PAUSE_S)
                self.backlog.doubt(self._host.now())
                await self._take([], drained=False)
            else:
                batch = await self._fetch()
                await self._take(batch, drained=not batch)

    def _made_room(self) -> bool:
        while self.full and self._may_shed and self._lane.release():
            pass
        if self.full:
            self._overload.on_full(self._host.now(), only_rows=self._lane.saves_only_rows)
        while self.full and self._may_shed and self._overload.lasting and self._lane.shed():
            pass
        return not self.full

    async def _take(self, batch: Sequence[Parsed], drained: bool) -> None:
        parsed = list(self._parsed(batch))
        if batch or drained:
            self.backlog.on_fetched(self._host.now(), images=any(isinstance(it, Image) for it in parsed))
        for _, messages in groupby(parsed, _kind):
            group = list(messages)
            if isinstance(newest := group[-1], Image):
                self._overload.on_image(newest.key, newest.time_s, self._host.now())
            self._held.append(_Held(self._sighting(group), self._readable(group)))
        unnamed = [it for it in self._held if not it.series_id]
        sightings = [it.sighting for it in unnamed]
        named = list({it.series_id: None for it in self._held if it.series_id})
        oldest = self._oldest_unsaved()
        asked_at = self._host.now()
        known = await self._tell(
            ReportSightings(
                self._number,
                sightings,
                drained,
                self._counted,
                named,
                oldest,
                hung_up=self._hung_up,
                ended=self._ended,
            )
        )
        if any(it.images for it in sightings):
            self.backlog.on_judged(self._host.now(), punctual=known.punctual)
        ages_s = known.ages_s or [UNKNOWN_DELAY_S] * len(unnamed)
        for it, series_id, age_s in zip(unnamed, known.ids, ages_s, strict=True):
            it.series_id, it.register = series_id, known.register
            it.taken_after = max(it.taken_after, asked_at - age_s)
            if it.sighting.images:
                self._counted = {series_id: it.sighting.numbers[1] + 1}
            if it.sighting.end:
                self._ended = series_id
        held, self._held = self._held, []
        for it in held:
            if it.register != known.register:
                self._held.append(
                    _Held(replace(it.sighting, retold=True), it.images, taken_after=it.taken_after)
                )
            elif it.series_id in known.ready:
                if self._lane.reducer is None and any(image.jungfrau_settings for image in it.images):
                    self._held.append(it)  # The cluster file's calibration may have been steered away.
                    continue
                run, saturation = known.ready[it.series_id]
                for block in _blocks(self._fitting(run, it.images)):
                    self._offer(
                        run, _Offered(it.series_id, block[0].number, block, saturation, it.taken_after)
                    )
            elif it.series_id in known.waiting:
                self._held.append(it)
            elif it.images:
                self._give_up(it.images, "Their series was over before the agent had given it a run.")

    def _oldest_unsaved(self) -> tuple[str, int] | None:
        offered = ((it.series_id, it.first_number) for it in self._offered.values())
        held = ((it.series_id, it.images[0].number) for it in self._held if it.series_id and it.images)
        return next(chain(offered, held), None)

    def _parsed(self, batch: Sequence[Parsed]) -> Iterator[Start | Image | End]:
        for it in batch:
            if isinstance(it, InputError):
                self._complain(str(it))
            elif isinstance(it, Image) and self._lane.reducer and (cause := _misfit(it, self._lane.reducer)):
                yield it._replace(warnings=(f"detector: frames are refused. {cause}",))
            else:
                yield it

    def _fitting(self, run: int, images: list[Image]) -> list[Image]:
        """Those that suit the settings of their capture. The rest are lost."""
        fitting = []
        for image in images:
            if image.jungfrau_settings and (
                cause := _misfit(image, self._lane.reducer_at(run, image.number))
            ):
                self._give_up([image], cause)
            else:
                fitting.append(image)
        return fitting

    def _sighting(self, group: list[Start | Image | End]) -> Sighting:
        if isinstance(first := group[0], Start):
            start = UNIQUE_START if first.is_unique else self._host.random.getrandbits(62) + 1
            saturation = first.saturation_value if first.saturation_value > 0 else math.inf
            return Sighting(
                first.key,
                start,
                not first.pixel_mask_enabled,
                saturation=saturation,
                announced=first.number_of_images,
                header=first.header,
                first_frame=first.first_frame,
            )
        if isinstance(first, End):
            return Sighting(first.key, end=True)
        images = [it for it in group if isinstance(it, Image)]
        numbers, times_s = zip(*((it.number, it.time_s) for it in images), strict=True)
        return Sighting(
            first.key,
            images=len(group),
            numbers=(min(numbers), max(numbers)),
            times_s=(min(times_s), max(times_s)),
            series_date_s=first.series_date_s,
            first_frame=first.first_frame,
            published_after=images[-1].published_after,
            warnings=tuple({warning: None for it in images for warning in it.warnings}),
        )

    async def _tell(self, report: ReportSightings) -> SeriesKnown:
        began = self._host.now()
        while True:
            try:
                return await self._report(report)
            except (Unreachable, Refused) as error:
                if self._host.now() > began + _TAKEOVER_S:
                    self._complain(f"No gateway serves the frame counter. {error}")
                await asyncio.sleep(_PAUSE_S)

    def _readable(self, group: list[Start | Image | End]) -> list[Image]:
        images = [it for it in group if isinstance(it, Image)]
        self.received += len(images)
        self._image_bytes += sum(map(_size, images))
        self._lent_bytes += sum(_size(image) for image in images if image.give_back)
        if images and isinstance(error := images[0].pixels, InputError):
            self._give_up(images, str(error))
            return []
        return images

    def _offer(self, run: int, block: _Offered) -> None:
        images, saturation = block.images, block.saturation
        info = np.array(
            [(it.number, it.time_s, it.monitor, it.photon_ev, it.slot, self._number) for it in images],
            FRAME_INFO,
        )
        frames: list[Any] = [_limited(image.pixels, saturation) for image in images]
        self._offered[id(info)], tags = block, [image.tag for image in images]
        names = {name for image in images for name in image.values}
        settings = {it for image in images for it in image.jungfrau_settings}
        try:
            self._lane.offer(
                run,
                info,
                Loan(partial(_assembled, frames) if Unassembled in map(type, frames) else frames),
                tags=tags if min(tags) < NO_TAG else None,
                values={name: [it.values.get(name) for it in images] for name in sorted(names)},
                jungfrau_settings=tuple(settings),
                taken_after=block.taken_after,
            )
        except InputError as error:
            self._on_lost(run, info, str(error))

    def _on_reduced(self, _: int, info: Table) -> None:
        block = self._offered[id(info)]
        self._let_go(block.images)
        self._offered[id(info)] = block._replace(images=[])

    def _on_saved(self, _: int, info: Table) -> None:
        self.saved += len(info)
        self._overload.on_saved(self._host.now())
        self._let_go(self._offered.pop(id(info)).images)

    def _on_lost(self, run: int, info: Table, reason: str) -> None:
        images = (block := self._offered.pop(id(info))).images
        if len(images) > 1 and not self._closed and reason != SHED:
            # One bad image must not take its neighbours with it.
            for image in images:
                self._offer(run, block._replace(first_number=image.number, images=[image]))
        elif reason != KEPT_ONCE:
            self.lost += len(info) - len(images)
            self._give_up(images, reason)

    def _give_up(self, images: list[Image], reason: str) -> None:
        self.lost += len(images)
        self._let_go(images)
        self._complain(f"Frames were lost. {reason}")

    def _let_go(self, images: list[Image]) -> None:
        for image in images:
            self._image_bytes -= _size(image)
            if image.give_back:
                self._lent_bytes -= _size(image)
                image.give_back()

    def _complain(self, trouble: str) -> None:
        if self._host.now() > self._troubled_at + 1:
            log.warning("%s", trouble)
            self._trouble, self._troubled_at = trouble, self._host.now()


def _misfit(image: Image, reducer: Any) -> str:
    """Why this reducer cannot be trusted with the image, or nothing."""
    if not image.jungfrau_settings:
        return ""
    if not reducer:
        return "Their calibration was replaced before the gateway had it."
    if cause := misfit_of(reducer, image.jungfrau_settings):
        return cause
    if any(cell_of(settings) != image.slot for settings in image.jungfrau_settings):
        return "Their modules used different storage cells. Give all the same storagecell_start and extrastoragecells."
    return ""


def _kind(message: Start | Image | End) -> object:
    """Equal for images that can share a block."""
    if not isinstance(message, Image):
        return object()
    if isinstance(pixels := message.pixels, InputError):
        return message.key
    return message.key, getattr(pixels, "encoding", ""), pixels.shape, str(pixels.dtype)


def _blocks(images: list[Image]) -> list[list[Image]]:
    if not images or isinstance(pixels := images[0].pixels, InputError):
        return []
    # The chunks of noisy frames are a little larger than their pixels.
    most_pixels = min(_BLOCK_PIXELS, int(0.9 * MAX_BLOCK_BYTES) // np.dtype(pixels.dtype).itemsize)
    step = min(max(most_pixels // math.prod(pixels.shape), 1), _BLOCK_FRAMES)
    return [images[at : at + step] for at in range(0, len(images), step)]


def _limited(pixels: Any, saturation: float) -> Pixels:
    """With its overloads flagged, or for a chunk with word to whoever expands it."""
    if isinstance(pixels, CompressedFrame):
        return pixels._replace(saturation=saturation)
    flag = np.nan if pixels.dtype.kind == "f" else np.iinfo(pixels.dtype).max
    return np.where(pixels > saturation, flag, pixels) if saturation < math.inf else pixels


def _assembled(frames: list[Any]) -> list[Any]:
    return [frame.assemble() if isinstance(frame, Unassembled) else frame for frame in frames]


def _size(image: Image) -> int:
    pixels = image.pixels
    return len(pixels.data) if isinstance(pixels, CompressedFrame) else getattr(pixels, "nbytes", 0)
