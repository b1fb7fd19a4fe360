"""The ledger's part of the live view: what the newest rows say, and which of those frames have pixels.

Rows are kept only while somebody has asked lately, and are worked on only for an answer, off the event loop.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from beamloop.config.cluster import Cluster
from beamloop.ledger.counting.frame_classifier import distance_of
from beamloop.ledger.ledger_state import UNKNOWN_AGE_S, LedgerState
from beamloop.ledger.queries.live_words import diagnose
from beamloop.ledger.queries.messages import LiveAnswer, LiveQuery, Scene, StoredFrame
from beamloop.ledger.queries.spare_time import SpareTime
from beamloop.model.epochs import Epoch
from beamloop.model.live import LiveView, RecentFrames, RingHistory
from beamloop.model.records import FRAME_KINDS, ROW, Kind, RowFlag, Table
from beamloop.net.host import Host
from beamloop.science.lost_packets import INCOMPLETE
from beamloop.science.reduction.frame_sample import is_sampled, sample_limit
from beamloop.storage.batch import Lot

WATCHED_FOR_S = 30.0  # After the last question.
SHORTEST_S, LONGEST_S, ENOUGH_FRAMES = 3.0, 10.0, 20_000  # Of the recent frames.
STOPPED_AFTER_S = 3.0
POINT_S, HISTORY_S = 0.5, 300.0
RECENT_EPOCHS = 32
SAMPLED_OFFERED = 2

_COLUMNS = ("frame", "flags", "reduction", "n_found", "monitor", "background", "solvent")
_PLACE = [("run", "i8"), ("stream", "i8"), ("sequence", "i8"), ("row", "i4"), ("has_pixels", "?")]
_FRAME = np.dtype([*_PLACE, *((name, ROW[name]) for name in _COLUMNS)], align=True)


class _Point(NamedTuple):
    frames: int
    at: float  # When the last was captured, on this host's clock.
    ring: float
    background: float


class LiveFrames:
    """`last_second` gives the lots that arrived just before, so that the first question has an answer."""

    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        ledger_state: LedgerState,
        last_second: Callable[[], Iterable[Lot]],
    ) -> None:
        self._host, self._ledger_state, self._last_second = host, ledger_state, last_second
        self._detector, rate_hz = cluster.detector, cluster.detector.rate_hz
        self._most_rows = math.ceil(np.clip(ENOUGH_FRAMES, SHORTEST_S * rate_hz, LONGEST_S * rate_hz))
        self._waiting_rows = math.ceil(cluster.instrument.readback_lag_s * rate_hz)  # For their epoch.
        self._lots, self._rows = deque[Lot](), 0  # Since the last question. When full, the oldest go.
        self._frames: Table = np.empty(0, _FRAME)
        self._points: dict[tuple[int, int], _Point] = {}  # By epoch and place in it.
        self._asked_at = -math.inf
        self._turn = asyncio.Lock()

    def register(self, viewers: SpareTime) -> None:
        viewers.call(LiveQuery, self._answer)

    def note(self, lot: Lot) -> None:
        if self._host.now() > self._asked_at + WATCHED_FOR_S or lot.records.kind not in FRAME_KINDS:
            return
        self._lots.append(lot)
        self._rows += len(lot.records.rows)
        while self._rows - len(self._lots[0].records.rows) >= self._most_rows + self._waiting_rows:
            self._rows -= len(self._lots.popleft().records.rows)

    async def _answer(self, _: LiveQuery, __: memoryview) -> LiveAnswer:
        async with self._turn:
            if self._host.now() > self._asked_at + WATCHED_FOR_S:
                self._lots, self._frames = deque(self._last_second()), np.empty(0, _FRAME)
            lots, self._lots, self._rows, self._asked_at = self._lots, deque(), 0, self._host.now()
            known = self._ledger_state.map
            ends = [(epoch, known.final_end(epoch)) for epoch in known.epochs[-RECENT_EPOCHS:]]
            self._frames, parts = await self._host.offload(
                _joined, self._frames, lots, ends, self._most_rows, self._waiting_rows
            )
        if not parts:
            return LiveAnswer(
                LiveView(
                    "no_frames",
                    "No frames: none has been counted lately. Is the detector armed, and do the nodes answer?",
                )
            )
        for epoch, frames in parts:
            self._add_points(epoch, frames)
        return LiveAnswer(self._view(*parts[-1]), self._scene(*parts[-1]))

    def _age_s(self, epoch: Epoch, frame: int) -> float:
        return round(
            min(self._ledger_state.clock.age_s(epoch.run, frame + 1, self._host.now()), UNKNOWN_AGE_S), 3
        )

    def _add_points(self, epoch: Epoch, frames: Table) -> None:
        now, width = self._host.now(), math.ceil(POINT_S * (epoch.rate_hz or self._detector.rate_hz))
        places, starts = np.unique((frames["frame"] - epoch.first_frame) // width, return_index=True)
        for place, part in zip(places.tolist(), np.split(frames, starts[1:]), strict=True):
            if (point := self._points.get((epoch.number, place))) is None or len(part) > point.frames:
                means = (float(np.nan_to_num(part[name]).mean()) for name in ("solvent", "background"))
                at = now - self._age_s(epoch, int(part["frame"][-1]))
                self._points[epoch.number, place] = _Point(len(part), at, *means)

    def _history(self, newest_at: float) -> RingHistory:
        kept = sorted(self._points.items())[-round(2 * HISTORY_S / POINT_S) :]
        self._points = points = {key: it for key, it in kept if it.at > self._host.now() - HISTORY_S}
        return RingHistory(
            [round(max(newest_at - it.at, 0), 2) for it in points.values()],
            [epoch for epoch, _ in points],
            [round(it.ring, 5) for it in points.values()],
            [round(it.background, 5) for it in points.values()],
        )

    def _view(self, epoch: Epoch, frames: Table) -> LiveView:
        reader, rate_hz = self._ledger_state.join.reader, epoch.rate_hz or self._detector.rate_hz
        last, min_peaks = int(frames["frame"][-1]), reader.min_peaks_of(epoch)
        age_s, lit = self._age_s(epoch, last), frames.compress(~(frames["monitor"] <= 0))
        newest = frames[np.searchsorted(frames["frame"], last - rate_hz, "right") :]
        false_peaks = (epoch.setup or self._detector).false_peaks
        state, words = diagnose(
            lit,
            newest,
            min_peaks,
            false_peaks,
            sees_ring=reader.sees_solvent_ring(epoch),
            has_jet=self._ledger_state.instrument.delivery == "jet",
        )
        if epoch.kind != "steady":
            words = f"Before the setting had settled: {words}"
        if age_s > STOPPED_AFTER_S + (1 + self._waiting_rows) / rate_hz:
            since = f"for {age_s:.0f} s" if age_s < UNKNOWN_AGE_S else "lately"
            state, words = (
                "no_frames",
                f"No frames: none has been counted {since}. Check the detector and the nodes.",
            )
        at_least = np.bincount(lit["n_found"], minlength=1)[::-1].cumsum()[::-1].tolist()
        history, moving = self._history(self._host.now() - age_s), epoch.kind != "steady"
        recent = RecentFrames(epoch.number, moving, epoch.run, last, age_s, min_peaks, at_least, history)
        return LiveView(state, words, recent)

    def _scene(self, epoch: Epoch, frames: Table) -> Scene | None:
        def stored(it: Table) -> StoredFrame:
            frame, batch = int(it["frame"]), (int(it["stream"]), int(it["sequence"]))
            is_hit = bool(it["flags"] & RowFlag.HIT.value)
            return StoredFrame(frame, batch, int(it["row"]), is_hit, self._age_s(epoch, frame))

        steady, frames = epoch.kind == "steady", frames.compress(frames["has_pixels"])
        own = (frames["reduction"] | INCOMPLETE) == (epoch.reduction | INCOMPLETE)
        if not len(frames := frames[own | (not steady)]):
            return None
        sampled = frames[
            is_sampled(epoch.run, frames["frame"], sample_limit(self._detector.rate_hz)) & steady
        ]
        reader, thresholds = self._ledger_state.join.reader, epoch.setup or self._detector
        return Scene(
            epoch.number,
            epoch.run,
            steady,
            reader.geometry_text(epoch) or reader.geometry_of(epoch).without_maps().text(),
            distance_of(epoch),
            thresholds.false_peaks,
            thresholds.lone_pixels,
            stored(frames[-1]),
            [stored(it) for it in sampled[-SAMPLED_OFFERED:]],
        )


def _joined(
    earlier: Table, lots: Iterable[Lot], ends: list[tuple[Epoch, int]], most: int, lag_rows: int = 0
) -> tuple[Table, list[tuple[Epoch, Table]]]:
    """The frames to keep, and the newest `most` whose epoch is final: each once, in order, by epoch.

    `ends` has each recent epoch with the frame up to which it is final.
    """
    frames, parts, room = _together([earlier, _frames_of(list(lots))]), list[tuple[Epoch, Table]](), most
    runs, numbers = frames["run"].copy(), frames["frame"].copy()
    for epoch, end in reversed(ends):
        inside = np.flatnonzero((runs == epoch.run) & (numbers >= epoch.first_frame) & (numbers < end))
        if room and len(inside):
            inside = inside[np.argsort(2 * numbers[inside] + frames["has_pixels"][inside], kind="stable")]
            inside = inside[np.r_[np.diff(numbers[inside]) != 0, True]][-room:]
            parts.insert(0, (epoch, frames.take(inside)))
            room -= len(inside)
    run, end = (ends[-1][0].run, ends[-1][1]) if ends else (-1, 0)
    waiting = frames.compress((runs > run) | ((runs == run) & (numbers >= end)))[-most - lag_rows :]
    return _together([*(part for _, part in parts), waiting]), parts


def _together(tables: list[Table]) -> Table:
    """Like `np.concatenate`, which copies field by field and takes ten times as long."""
    return np.concatenate([it.view(np.uint8) for it in tables]).view(_FRAME)


def _frames_of(lots: list[Lot]) -> Table:
    rows = np.frombuffer(b"".join(lot.records.rows.tobytes() for lot in lots), ROW)
    frames, counts = np.zeros(len(rows), _FRAME), [len(lot.records.rows) for lot in lots]
    if not len(rows):
        return frames
    for name in _COLUMNS:
        frames[name] = rows[name]
    sizes = np.array([size for lot in lots for size in lot.n_rows], np.int64)
    batches = np.array([batch for lot in lots for batch in lot.batches], np.int64)
    frames["stream"], frames["sequence"] = batches.repeat(sizes, axis=0).T
    frames["row"] = np.arange(len(rows)) - (sizes.cumsum() - sizes).repeat(sizes)
    frames["run"] = np.repeat([lot.records.run for lot in lots], counts)
    whole = np.repeat([lot.records.kind == Kind.FRAMES for lot in lots], counts)
    frames["has_pixels"] = whole & (rows["pixel_bytes"] > 0)
    return frames
