"""What can be read back from the nodes after a drill, each copy on its own and with every checksum verified."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from pathlib import Path

import numpy as np
from numpy.lib.recfunctions import structured_to_unstructured

from beamloop.ledger.counting.rules import are_disputed, are_rows_alone, are_stored_hits, row_rank
from beamloop.model.records import PEAK, ROW_TYPE, Kind, Records, Status, Table, outcome_rank, outcome_version
from beamloop.science.pixels import decompress
from beamloop.sim.drill.counted import SCREENED, Screening
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.sensor import Image
from beamloop.sim.record import SAVED, Copy, SampledHit
from beamloop.storage.batch import select_rows
from beamloop.storage.offline import Stored, read_segment

SAMPLED_PIXELS = 16 << 20
SAMPLED_HITS = (8, 100)  # At least, and at most.

_FRAME_BITS = 44
_NO_RANK = np.iinfo(np.uint64).max
# `rank` is a `row_rank` or that of `_newest_first`. `whole` is false if pixels are missing.
_FOUND = np.dtype([("key", "<i8"), ("rank", "<u8"), ("whole", "?"), ("screened", SCREENED)])


def keys_of(runs: Image | int, frames: Image) -> Image:
    """One sortable number for each (run, frame)."""
    return np.asarray(np.asarray(runs, np.int64) << _FRAME_BITS | frames)


def _newest_first(outcomes: Table) -> Table:
    """An `outcome_rank` under which a later indexing version beats any earlier one."""
    return np.asarray(
        (255 - outcome_version(outcomes).astype(np.uint64)) << np.uint64(40) | outcome_rank(outcomes)
    )


def _status_in(ranks: Table) -> Table:
    return np.asarray(ranks >> np.uint64(32) & np.uint64(0xFF))


@dataclass
class Holding:
    """What one node holds."""

    name: str
    is_archive: bool
    frames: list[Table] = field(default_factory=list)
    outcomes: list[Table] = field(default_factory=list)
    sampled_frames: dict[int, Records] = field(default_factory=dict)
    sampled_outcomes: list[tuple[int, Records]] = field(default_factory=list)

    def read(
        self, batches: Iterable[Stored], sampled: Image, screening: Screening | None = None
    ) -> "Holding":
        """`sampled` are keys. Without `screening`, no frame will count as a hit."""
        alike = defaultdict[tuple[Kind, int], list[Stored]](list)
        for stored in batches:
            if stored.records.kind != Kind.CONTROL_LOG:
                alike[stored.records.kind, stored.records.run].append(stored)
        for (kind, run), some in alike.items():
            rows = np.frombuffer(b"".join([it.records.rows.tobytes() for it in some]), ROW_TYPE[kind])
            sizes = [len(it.records.rows) for it in some]
            found, ends = np.zeros(len(rows), _FOUND), np.cumsum(sizes)
            found["key"] = keys_of(run, rows["frame"])
            if kind == Kind.OUTCOMES:
                found["rank"] = _newest_first(rows)
                self.outcomes.append(found)
            else:
                found["rank"] = row_rank(rows, kind)
                found["whole"] = np.repeat([it.whole for it in some], sizes) | (rows["pixel_bytes"] == 0)
                found["whole"] &= kind == Kind.FRAMES
                if screening:
                    peaks = np.frombuffer(b"".join([it.records.details.tobytes() for it in some]), PEAK)
                    found["screened"] = screening.of(Records(kind, run, rows, peaks))
                self.frames.append(found)
            for place in np.flatnonzero(np.isin(found["key"], sampled)).tolist():
                number, key = int(np.searchsorted(ends, place, "right")), int(found["key"][place])
                records = select_rows(some[number].records, [place - int(ends[number]) + sizes[number]])
                if kind == Kind.OUTCOMES:
                    self.sampled_outcomes.append((key, records))
                elif len(some[number].records.bulk):
                    self.sampled_frames[key] = records
        return self

    def include(self, other: "Holding") -> None:
        self.frames += other.frames
        self.outcomes += other.outcomes
        self.sampled_frames |= other.sampled_frames
        self.sampled_outcomes += other.sampled_outcomes


def holding_in_segment(folder: Path, name: str, sampled: Image, screening: Screening | None) -> Holding:
    return Holding(folder.name, False).read(read_segment(folder, name), sampled, screening)


def saved_table(holdings: Sequence[Holding]) -> Table:
    """A `SAVED` row for each frame that some node can give back whole, or whose row was saved alone."""
    with ThreadPoolExecutor() as threads:
        own = list(threads.map(_distinct, ([table["key"] for table in it.frames] for it in holdings)))
        keys = _distinct(own)
        frames = [list(threads.map(partial(_placed, keys), it.frames)) for it in holdings]
        outcomes = list(threads.map(partial(_placed, keys), chain(*(it.outcomes for it in holdings))))
        ranks, outcome_ranks = threads.map(partial(_lowest_ranks, len(keys)), (chain(*frames), outcomes))
        helds = list(threads.map(partial(_held, ranks), frames))
    saved = np.zeros(len(keys), SAVED)
    saved["run"], saved["frame"] = np.divmod(keys, 1 << _FRAME_BITS)
    saved["hit"] = are_stored_hits(ranks)
    saved["counted"] = _counted(ranks, chain(*frames), outcomes)
    saved["outcome"] = np.where(outcome_ranks == _NO_RANK, 0, _status_in(outcome_ranks))
    for holding, held in zip(holdings, helds, strict=True):
        saved["copies"] += held
        saved["archive_copies"] += held & holding.is_archive
    for its_keys in own:
        saved["row_copies"][np.searchsorted(keys, its_keys)] += 1
    return saved.compress((saved["copies"] > 0) | are_rows_alone(ranks))


def _distinct(parts: Sequence[Image]) -> Image:
    keys = np.concatenate([np.empty(0, np.int64), *parts])
    keys.sort()
    return np.concatenate([keys[:1], keys[1:][keys[1:] != keys[:-1]]])


def _placed(keys: Image, table: Table) -> tuple[Image, Table]:
    """The rows whose keys are among the rising `keys`, and their places there."""
    places = np.searchsorted(keys, table["key"]).clip(max=len(keys) - 1)
    known = keys[places] == table["key"] if len(keys) else np.zeros(len(table), bool)
    return (places, table) if known.all() else (places[known], table.compress(known))


def _lowest_ranks(count: int, placed: Iterable[tuple[Image, Table]]) -> Image:
    ranks = np.full(count, _NO_RANK, np.uint64)
    for places, table in placed:
        np.minimum.at(ranks, places, table["rank"].copy())  # It is slow on a column that is not aligned.
    return ranks


def _held(ranks: Image, placed: Iterable[tuple[Image, Table]]) -> Image:
    """Whether these rows have each frame whole, and in its lowest rank."""
    held = np.zeros(len(ranks), bool)
    for places, table in placed:
        held[places[table["whole"] & (table["rank"] == ranks[places])]] = True
    return held


def _counted(
    ranks: Image, frames: Iterable[tuple[Image, Table]], outcomes: Iterable[tuple[Image, Table]]
) -> Image:
    """Whether each frame counts as a hit. Its record of the lowest rank decides, unless its number is disputed."""
    indexed, hit, bits = np.zeros(len(ranks), bool), np.zeros(len(ranks), bool), np.zeros_like(ranks)
    for places, table in outcomes:
        indexed[places[_status_in(table["rank"]) == Status.INDEXED]] = True
    for places, table in frames:
        screened = table["screened"]
        passes = screened["hit"] | (screened["hit_if_indexed"] & indexed[places])
        hit[places[passes & (table["rank"] == ranks[places])]] = True
        np.bitwise_or.at(bits, places, screened["trait_bits"].copy())
    return hit & ~are_disputed(bits)


def choose_sample(camera: Camera, frames: Table, acked: Image) -> Image:
    """The places in `frames` of a seeded sample of the hits that were acknowledged."""
    hits = np.flatnonzero((frames["crystals"] > 0) & acked)
    wanted = np.clip(SAMPLED_PIXELS // camera.sensor.mask.size, *SAMPLED_HITS)
    return np.sort(hits[np.argsort(camera.truth.chance.uniform("sample", frames["tick"][hits]))[:wanted]])


def sampled_hits(camera: Camera, frames: Table, runs: Image, holdings: Sequence[Holding]) -> list[SampledHit]:
    """`frames` are the sample's `FRAME_TRUTH` rows."""
    samples = []
    for place, key in enumerate(keys_of(runs, frames["frame"]).tolist()):
        row = frames[place : place + 1]
        (photons,), (pattern,) = camera.photons(row), camera.patterns(row)
        copies = {
            holding.name: Copy(
                decompress(records.bulk, camera.sensor.shape), structured_to_unstructured(records.details)
            )
            for holding in holdings
            if (records := holding.sampled_frames.get(key)) and len(records.bulk)
        }
        outcomes = [records for holding in holdings for of, records in holding.sampled_outcomes if of == key]
        winner = min(outcomes, key=lambda records: int(_newest_first(records.rows)[0]), default=None)
        bases = winner.details["basis"] if winner else np.empty((0, 3, 3))
        truth = Copy(photons, pattern.spots)
        run, frame = int(runs[place]), int(row["frame"][0])
        indexable = bool(row["indexable"][0] and not row["second_cell"][0])
        samples.append(SampledHit(run, frame, truth, pattern.bases, bases, copies, indexable, bool(outcomes)))
    return samples
