"""Hit rate and yield over one or two values, kept up to date for as long as somebody asks."""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from beamloop.errors import InputError
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.model.epochs import Epoch
from beamloop.model.records import Table
from beamloop.model.shot_documents import Axis, ShotMap
from beamloop.model.value_names import ValueType
from beamloop.shots.bins import Bins, bins_over
from beamloop.shots.edge_logs import EdgeLogs
from beamloop.shots.frames import STRETCH_FRAMES, Stretch
from beamloop.shots.joining import Columns, as_floats
from beamloop.shots.pulse_ids import PulseIdReader

MOST_FRAMES = 64 * STRETCH_FRAMES  # A map of more shows the newest.
MOST_CELLS = 250_000
WORK_FOR_S = 0.5  # Then an update begins no further stretch.
YOUNG_STRETCHES = 2  # They are read at every update, and only their new batches are.

_COUNTED = "beam", "hit", "refined", "indexed"


class Survey:
    """What a map needs of the frames of some epochs."""

    def __init__(
        self,
        names: Sequence[str],
        classifier: FrameClassifier,
        declared: Mapping[str, ValueType],
        run_ids: PulseIdReader,
    ) -> None:
        self._names, self._classifier, self._declared = names, classifier, declared
        self._run_ids = run_ids
        self._stretches: dict[
            tuple[int, int, int], Stretch
        ] = {}  # By epoch, indexing version and first frame.
        self._read_at: dict[Stretch, float] = {}
        self._epochs, self._captured, self._is_cut = (0, 0), 0, False

    async def update(self, logs: EdgeLogs, epochs: Sequence[Epoch]) -> None:
        """Each of `epochs` has its `end_frame` so far. The newest stretches go first, then the longest unread."""
        began, ends = logs.host.now(), self._plan(epochs)
        young, old = [*ends][:YOUNG_STRETCHES], [*ends][YOUNG_STRETCHES:]
        self._read_at = {it: self._read_at.get(it, -math.inf) for it in ends}
        for stretch in old:
            stretch.keep_only({*self._names, *_COUNTED})
        for stretch in young:
            await self._read(logs, stretch, ends[stretch])
        for stretch in sorted(old, key=self._read_at.__getitem__):
            await self._read(logs, stretch, ends[stretch])
            stretch.keep_only({*self._names, *_COUNTED})
            if logs.host.now() > began + WORK_FOR_S:
                break

    def map(self, bins: Sequence[int | Bins], now: float) -> ShotMap:
        """Raises `InputError` if there would be too many cells."""
        pieces = [it.columns for it in self._stretches.values() if it.columns]
        beam, hit, refined, indexed = (_joined(pieces, name, bool) for name in _COUNTED)
        values = [_joined(pieces, name, float) for name in self._names]
        known = np.logical_and.reduce([np.isfinite(it) for it in values])
        axes = [
            bins_over(numbers[known], it, with_gaps=len(bins) > 1) if isinstance(it, int) else it
            for it, numbers in zip(bins, values, strict=True)
        ]
        cells, n_cells, inside = np.zeros(len(known), np.int64), 1, known.copy()
        for axis, numbers in zip(axes, values, strict=True):
            places = axis.places(numbers)
            cells, n_cells, inside = (
                cells + places * n_cells,
                n_cells * len(axis.centres),
                inside & (places >= 0),
            )
        if n_cells > MOST_CELLS:
            raise InputError(f"A map may have {MOST_CELLS:,} cells, and these bins give {n_cells:,}.")
        frames, hits, n_refined, n_indexed = (
            np.bincount(cells[inside & beam & it], minlength=n_cells) for it in (beam, hit, refined, indexed)
        )
        with np.errstate(invalid="ignore"):
            hit_rate = hits / frames
            yields = np.where(hits > 0, hit_rate * n_indexed / n_refined, hit_rate)
        saved, n_known, age_s = len(known), int(known.sum()), now - min(self._read_at.values(), default=now)
        without_values, outside = saved - n_known, n_known - int(inside.sum())
        words = [f"{saved:,} of {'the newest ' * self._is_cut}{self._captured:,} frames are read."]
        words += [f"{without_values:,} lack {' or '.join(self._names)}."] * bool(without_values)
        words += [f"{outside:,} lie beyond the bins."] * bool(outside)
        words += [f"The yield rests on {n_refined.sum():,} of {hits.sum():,} hits."] * bool(hits.sum())
        words += [
            f"{name} has too many positions to show, so they are pooled in {len(it.centres):,} equal bins."
            for name, it in zip(self._names, axes, strict=True)
            if it.are_pooled and len(axes) > 1
        ]
        silent = sorted({name for it in self._stretches.values() for name in it.silent})
        words += [f"What only the silent nodes {', '.join(silent)} hold is left out."] * bool(silent)
        return ShotMap(
            *self._epochs,
            [
                Axis(name, it.centres.tolist(), it.edges.tolist() if len(it.centres) else [])
                for name, it in zip(self._names, axes, strict=True)
            ],
            frames.tolist(),
            hits.tolist(),
            n_refined.tolist(),
            n_indexed.tolist(),
            hit_rate.round(4).tolist(),  # NaN is encoded as null.
            yields.round(4).tolist(),
            self._captured,
            saved,
            without_values,
            outside,
            age_s if age_s < math.inf else None,
            " ".join(words),
            tuple(silent),
        )

    def _plan(self, epochs: Sequence[Epoch]) -> dict[Stretch, int]:
        """The stretches of the map, newest first, each with its end."""
        before, self._stretches, ends = self._stretches, {}, dict[Stretch, int]()
        self._epochs, self._captured, self._is_cut = (epochs[0].number, epochs[-1].number), 0, False
        for epoch in reversed(epochs):
            for first in reversed(
                range(epoch.first_frame, end_frame := epoch.end_frame or 0, STRETCH_FRAMES)
            ):
                if self._captured >= MOST_FRAMES:
                    self._epochs, self._is_cut = (min(self._stretches)[0], epochs[-1].number), True
                    return ends
                key = epoch.number, epoch.indexing.version, first
                stretch = before.get(key) or Stretch(epoch, first, self._classifier, self._declared)
                self._stretches[key], ends[stretch] = stretch, min(first + STRETCH_FRAMES, end_frame)
                self._captured += ends[stretch] - first
        return ends

    async def _read(self, logs: EdgeLogs, stretch: Stretch, end_frame: int) -> None:
        began = logs.host.now()
        await stretch.update(logs, self._run_ids, end_frame)
        self._read_at[stretch] = began


def _joined(pieces: list[Columns], name: str, kind: type) -> Table:
    columns = (
        it[name] if kind is bool else as_floats(it[name]) if name in it else np.full(len(it["hit"]), np.nan)
        for it in pieces
    )
    return np.concatenate([np.empty(0, kind), *columns], dtype=kind)
