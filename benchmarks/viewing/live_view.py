"""The processor time of one look of the live view, in the ledger, the API process and the child that draws.

There is at most one look a second for each API process, so a time in ms is that many thousandths of a core.
"""

import time
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np

from beamloop.api.live.drawing import draw
from beamloop.config.detector import DetectorConfig
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.queries import live_frames
from beamloop.ledger.queries.messages import Scene, StoredFrame
from beamloop.model.epochs import Epoch
from beamloop.model.live import LiveView
from beamloop.model.records import FRAME_INFO, PEAK, ROW, BatchId, Kind, Records
from beamloop.science.geometry import tiled_geometry
from beamloop.science.reducer import Reducer
from beamloop.storage.batch import Lot


def median_ms(work: Callable[[], object], times: int = 9) -> float:
    spent = []
    for _ in range(times):
        began = time.process_time()
        work()
        spent.append(time.process_time() - began)
    return 1000 * float(np.median(spent))


def pictures(side: int) -> None:
    geometry = tiled_geometry((side, side), 0.075, 120.0, 9500.0)
    frame = np.random.default_rng(0).poisson(1.0, (1, side, side)).astype(np.uint16)
    blob = bytes(Reducer(geometry).reduce(1, frame, np.zeros(1, FRAME_INFO), keep_pixels=True).bulk)
    numbers, drawn = iter(range(10**6)), []

    def look() -> None:
        *sampled, newest = frames = [StoredFrame(next(numbers), (0, 0), 0, False, 0) for _ in range(3)]
        scene = Scene(0, 1, True, geometry.text(), None, 0.05, False, newest, sampled)
        drawn.append(draw(scene, {it.frame: blob for it in frames}))

    child_ms = median_ms(look, 15)
    view = LiveView("hits", "", None, drawn[-1].previews, drawn[-1].newest, drawn[-1].mean)
    answer_ms, size = median_ms(lambda: msgspec.json.encode(view)), len(msgspec.json.encode(view))
    print(
        f"{side} x {side}: child {child_ms:.0f} ms; an answer takes {answer_ms:.2f} ms, {size / 1e3:.0f} kB"
    )


def ledger(rate_hz: int) -> None:
    detector, epoch = DetectorConfig("", rate_hz), Epoch(0, "steady", 1, 0, None, {})
    reader = FrameClassifier(tiled_geometry((8, 8), 1.0, 100.0, 9500.0), "", detector)
    stand_in: Any = SimpleNamespace(
        now=time.monotonic,
        detector=detector,
        join=SimpleNamespace(reader=reader),
        clock=SimpleNamespace(age_s=lambda *_: 0.1),
    )
    live, rows = live_frames.LiveFrames(stand_in, stand_in, stand_in, list), np.zeros(4 * rate_hz, ROW)
    rows["frame"], rows["monitor"], rows["pixel_bytes"] = (
        np.arange(len(rows)),
        1,
        np.arange(len(rows)) % 5 < 3,
    )
    lots = [
        Lot.of(BatchId(0, n), Records(Kind.FRAMES, 1, part, np.empty(0, PEAK)))
        for n, part in enumerate(np.split(rows, 2000))
    ]
    ends, most = [(epoch, len(rows))], 3 * rate_hz
    earlier, [(_, frames)] = live_frames._joined(live._frames, lots[:1500], ends, most)
    thread_ms = median_ms(lambda: live_frames._joined(earlier, lots[1500:], ends, most))
    loop_ms = median_ms(lambda: [it(epoch, frames) for it in (live._add_points, live._view, live._scene)])
    print(
        f"{rate_hz} Hz: the ledger takes {thread_ms:.1f} ms on a thread, and {loop_ms:.1f} ms on its event loop"
    )


if __name__ == "__main__":
    for size in (2048, 4096):
        pictures(size)
    for rate in (10_000, 35_000):
        ledger(rate)
