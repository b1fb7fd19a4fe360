"""The frames of a replay as a lane's blocks, in order. Several files are read at once, each a little ahead."""

import asyncio
import itertools
import os
import time
from collections import deque
from collections.abc import AsyncGenerator, Iterator, Sequence

import numpy as np

from beamloop.adapters.files import FrameFile
from beamloop.errors import InputError
from beamloop.model.records import FRAME_INFO, Table
from beamloop.model.values import Values
from beamloop.science.reduction.photons import Array

_BLOCK_BYTES = 2 << 20
_BLOCK_FRAMES = 256
_FILES_AT_ONCE = 3, 16  # One for each core, within these.


async def blocks_of(
    files: Sequence[FrameFile], shape: tuple[int, int]
) -> AsyncGenerator[tuple[Table, list[Array], Values], None]:
    at_once = int(np.clip(len(os.sched_getaffinity(0)), *_FILES_AT_ONCE))
    unopened = (_Reader(file, shape) for file in files)
    readers, first, began_s = deque(itertools.islice(unopened, at_once)), 0, time.monotonic()
    try:
        while readers:
            reader, done = readers[0], 0
            while pixels := await reader.take():
                info = np.zeros(len(pixels), FRAME_INFO)
                info["frame"] = first + np.arange(len(pixels))
                file, own = reader.file, slice(done, done + len(pixels))
                info["time_s"] = time.monotonic() - began_s
                info["monitor"] = np.broadcast_to(file.monitor, len(file))[own]
                info["photon_ev"], info["slot"] = file.photon_ev[own], file.slots[own]
                first, done = first + len(pixels), done + len(pixels)
                yield info, pixels, {name: column[own] for name, column in file.values.items()}
            readers.popleft()
            readers += itertools.islice(unopened, 1)
    finally:
        await asyncio.gather(*(reader.ahead for reader in readers), return_exceptions=True)


class _Reader:
    def __init__(self, file: FrameFile, shape: tuple[int, int]) -> None:
        self.file, self._shape = file, shape
        self._frames: Iterator[Array] = file.frames()
        self.ahead = asyncio.create_task(asyncio.to_thread(self._read))

    async def take(self) -> list[Array]:
        """Empty at the end."""
        if pixels := await self.ahead:
            self.ahead = asyncio.create_task(asyncio.to_thread(self._read))
        return pixels

    def _read(self) -> list[Array]:
        if (frame := next(self._frames, None)) is None:
            return []
        if frame.shape != self._shape:
            raise InputError(
                f"The frames of {self.file.path} are {frame.shape[0]} x {frame.shape[1]} pixels, but the geometry "
                f"describes {self._shape[0]} x {self._shape[1]}. Use this detector's geometry."
            )
        return [frame, *itertools.islice(self._frames, min(_BLOCK_BYTES // frame.nbytes, _BLOCK_FRAMES - 1))]
