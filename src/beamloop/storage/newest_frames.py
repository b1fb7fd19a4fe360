"""The highest frame of each recent run that a log has been given, kept in memory.

The agent asks for it many times a second, and its watermark waits for the answer. Searching the index and reading the
disk would queue behind pixels. A frame's record proves that it was taken, so a slow disk is not waited for either.
"""

from collections.abc import Sequence

import numpy as np

from beamloop.model.records import FRAME_KINDS, ROW
from beamloop.storage.batch import Batch
from beamloop.storage.log import Log
from beamloop.storage.protocol import AskRange, SavedFrame

RUNS_KEPT = 8
LATELY_S = 0.25


class NewestFrames:
    def __init__(self, log: Log) -> None:
        self._now = log.host.now
        self._by_run: dict[int, tuple[int, float, float]] = {}  # The frame, its `time_s`, and when it came.
        log.on_arrival = self._note

    def lately(self, request: AskRange) -> SavedFrame | None:
        """None if it lies beyond the range, or has stopped rising: a restart may hide a higher one."""
        if request.run not in self._by_run:
            return None
        frame, time_s, came_at = self._by_run[request.run]
        ago_s = self._now() - came_at
        return (
            SavedFrame(frame, time_s, ago_s)
            if (request.run, frame) < request.end and ago_s < LATELY_S
            else None
        )

    def _note(self, batches: Sequence[Batch]) -> None:
        for header, table, *_ in batches:
            if header.kind not in FRAME_KINDS or not header.row_bytes:
                continue
            rows = np.frombuffer(table, ROW, header.row_bytes // ROW.itemsize)
            frames = rows["frame"]
            frame = frames.item(place := frames.argmax())
            if frame > self._by_run.get(header.run, (-1,))[0]:
                self._by_run[header.run] = frame, rows["time_s"].item(place), self._now()
                if len(self._by_run) > RUNS_KEPT:
                    del self._by_run[next(iter(self._by_run))]
