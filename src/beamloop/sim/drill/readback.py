"""What can be read back from the nodes after a drill, each copy on its own and with every checksum verified."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.lib.recfunctions import structured_to_unstructured

from beamloop.model.records import Kind, Records, RowFlag, Table, outcome_rank, row_rank
from beamloop.science.pixels import decompress
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.sensor import Image
from beamloop.sim.record import SAVED, Copy, SampledHit
from beamloop.storage.batch import select_rows
from beamloop.storage.offline import Stored

SAMPLED_PIXELS = 16 << 20
SAMPLED_HITS = (8, 100)  # At least, and at most.

_FRAME_BITS = 44
# `value` is whether a frame is a hit, or an outcome's status. `whole` is false if pixels are missing.
_FOUND = np.dtype([("key", "<i8"), ("rank", "<u8"), ("value", "u1"), ("whole", "?"), ("node", "<u2")])


def keys_of(runs: Image | int, frames: Image) -> Image:
    """One sortable number for each (run, frame)."""
    return np.asarray(np.asarray(runs, np.int64) << _FRAME_BITS | frames)


@dataclass
class Holding:
    """What one node holds."""

    name: str
    is_archive: bool
    frames: list[Table] = field(default_factory=list)
    outcomes: list[Table] = field(default_factory=list)
    sampled_frames: dict[int, Records] = field(default_factory=dict)
    sampled_outcomes: list[tuple[int, Records]] = field(default_factory=list)

    def read(self, batches: Iterable[Stored], sampled: Collection[int]) -> "Holding":
        for _, records, whole in batches:
            rows = records.rows
            found = np.zeros(len(rows), _FOUND)
            found["key"] = keys_of(records.run, rows["frame"])
            chosen = [(place, key) for place, key in enumerate(found["key"].tolist()) if key in sampled]
            if records.kind == Kind.OUTCOMES:
                found["rank"], found["value"] = outcome_rank(rows), rows["status"]
                self.outcomes.append(found)
                self.sampled_outcomes += [(key, select_rows(records, [place])) for place, key in chosen]
                continue
            found["rank"], found["value"] = row_rank(rows), rows["flags"] & RowFlag.HIT.value
            found["whole"] = whole | (rows["pixel_bytes"] == 0)
            self.frames.append(found)
            if len(records.bulk):
                self.sampled_frames |= {key: select_rows(records, [place]) for place, key in chosen}
        return self


def saved_table(holdings: Sequence[Holding]) -> Table:
    """A `SAVED` row for each frame that some node can give back whole."""
    frames = _gathered([holding.frames for holding in holdings])
    keys, firsts, owners = np.unique(frames["key"], return_index=True, return_inverse=True)
    counts = (frames["rank"] == frames["rank"][firsts][owners]) & frames["whole"]
    pairs = np.unique(owners[counts] * len(holdings) + frames["node"][counts])
    owners, nodes = np.divmod(pairs, len(holdings))
    saved = np.zeros(len(keys), SAVED)
    saved["run"], saved["frame"] = np.divmod(keys, 1 << _FRAME_BITS)
    saved["hit"] = frames["value"][firsts]
    saved["copies"] = np.bincount(owners, minlength=len(keys))
    in_archive = np.array([holding.is_archive for holding in holdings])[nodes]
    saved["archive_copies"] = np.bincount(owners[in_archive], minlength=len(keys))
    outcomes = _gathered([holding.outcomes for holding in holdings])
    _, places, winners = np.intersect1d(keys, outcomes["key"], return_indices=True)
    saved["outcome"][places] = outcomes["value"][winners]
    return saved[saved["copies"] > 0]


def _gathered(tables: Sequence[Sequence[Table]]) -> Table:
    """Every node's rows, sorted so that the one that counts is the first of its key."""
    joined = [np.concatenate([np.empty(0, _FOUND), *parts], dtype=_FOUND) for parts in tables]
    for node, table in enumerate(joined):
        table["node"] = node
    found = np.concatenate(joined)
    return found.take(np.lexsort((found["rank"], found["key"])))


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
        winner = min(outcomes, key=lambda records: int(outcome_rank(records.rows)[0]), default=None)
        bases = winner.details["basis"] if winner else np.empty((0, 3, 3))
        truth = Copy(photons, pattern.spots)
        run, frame = int(runs[place]), int(row["frame"][0])
        indexable = bool(row["indexable"][0] and not row["second_cell"][0])
        samples.append(SampledHit(run, frame, truth, pattern.bases, bases, copies, indexable, bool(outcomes)))
    return samples
