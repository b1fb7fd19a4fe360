"""The sums of a running merge."""

from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from beamloop.errors import Corrupt, InputError
from beamloop.model.records import Table
from beamloop.science.compile.jit import kernel
from beamloop.science.integration.intensities import Intensities
from beamloop.science.merging.groups import GROUPS, groups_of
from beamloop.science.merging.identity import FrameSet
from beamloop.science.merging.reference import Reference
from beamloop.science.merging.scaling import OBSERVATION, Curves, Floats, agreement, observe, scale
from beamloop.science.merging.unique import Integers, Lookup, number_of

COUNT, WEIGHT, FIRST, SECOND = range(4)  # The sums of 1, weight, weight * relative and weight * relative^2.
# The last three are in units of 1 / ONE. That leaves room for 100 million observations of the brightest reflection.
ONE = 2.0**24
_VERSION = 2
# A tally has the crystals merged, those rejected, and then those merged by their resolution, in steps up to 100 Å.
_RESOLUTION_STEP_A, _TALLY_SIZE = 0.01, 10_003

# What was made of a crystal. `scale` is 0 if it was rejected, and NaN if its frame was in the merge already.
FIT = np.dtype([("labelling", "u1"), ("scale", "<f4"), ("b_a2", "<f4")])


class Merged(NamedTuple):
    """A value for each unique reflection, relative to the reference's curve. All are 0 where `counts` is."""

    counts: Integers
    weights: Floats
    relative: Floats
    sigmas: Floats

    @classmethod
    def of(cls, sums: Integers) -> "Merged":
        """`sums` is (unique reflections, 4)."""
        counts, weights = sums[:, COUNT], sums[:, WEIGHT] / ONE
        per_weight = np.divide(1, weights, out=np.zeros(len(sums)), where=counts > 0)
        relative = sums[:, FIRST] / ONE * per_weight
        # From the spread of the observations. The model's own estimate counts as one more, for those with few.
        spread = (np.maximum(sums[:, SECOND] / ONE - weights * relative**2, 0) + 1) / np.maximum(counts, 1)
        return cls(counts, weights, relative, np.sqrt(spread * per_weight))


def median_resolution_a(tally: Integers) -> float:
    """Of a tally's crystals. 0 if it has none."""
    counts = tally[2:].cumsum()
    return round(int(np.searchsorted(counts, counts[-1] / 2)) * _RESOLUTION_STEP_A, 2)


class _Stored(msgspec.Struct, array_like=True):
    version: int
    reference: int
    frames: list[tuple[int, int, bytes]]
    tags: list[tuple[int, bytes, bytes]]  # Its number, tally and sums.


class Merge:
    """The merge of a set of frames against one reference. One thread at a time may use it.

    Its state is a function of that set: no frame is in it twice, and all sums are whole numbers. It takes 128 bytes
    for each unique reflection and tag, and one bit a frame.
    """

    def __init__(self, reference: Reference) -> None:
        self.reference, self.frames = reference, FrameSet()
        self.sums: dict[int, Integers] = {}  # By tag: (GROUPS, unique reflections, 4).
        self.tallies: dict[int, Integers] = {}  # By tag.

    def add(self, intensities: Intensities) -> Table:
        """Merges the frames that it lacks, and returns a FIT for each crystal.

        All crystals of a frame must come in one call, since any that come later count as repeats.
        """
        crystals, reference = intensities.crystals, self.reference
        identities = list(
            zip(*(crystals[name].tolist() for name in ("run", "frame", "lattice")), strict=True)
        )
        firsts = {identity: place for place, identity in reversed(list(enumerate(identities)))}
        new = np.array(
            [place for identity, place in firsts.items() if identity[:2] not in self.frames], np.int64
        )
        fits, groups = (
            np.zeros(len(crystals), FIT),
            groups_of(crystals, reference.symmetry, reference.uniques),
        )
        fits["scale"], tags = np.nan, crystals["tag"][new]
        batch = crystals, intensities.reflections, intensities.starts, groups
        for tag in np.unique(tags).tolist():
            own, sums = new[tags == tag], self._sums_of(tag)
            _add(batch, own, reference.curves, reference.uniques.lookup, reference.expected, sums, fits)
            limits_a = crystals["resolution_a"][own[fits["scale"][own] != 0]]
            self.tallies[tag][:2] += len(limits_a), len(own) - len(limits_a)
            steps = np.rint(limits_a[limits_a > 0] / _RESOLUTION_STEP_A).clip(max=_TALLY_SIZE - 3)
            np.add.at(self.tallies[tag][2:], steps.astype(np.intp), 1)
        for run, frame, _ in firsts:
            self.frames.add(run, frame)
        return fits

    def absorb(self, other: "Merge") -> None:
        """Adds another machine's merge. Raises `InputError`, and changes nothing, unless the two can be combined."""
        if other.reference.digest != self.reference.digest:
            raise InputError(
                "These merges have different references. Merge one's crystals again with the other's."
            )
        if shared := self.frames.shared_with(other.frames):
            raise InputError(
                f"{shared} frames are in both merges, and would count twice. Give each frame to one."
            )
        self.frames.update(other.frames)
        for tag, sums in other.sums.items():
            self._sums_of(tag)[:] += sums
            self.tallies[tag] += other.tallies[tag]

    def total(self, tag: int | None = None) -> tuple[Integers, Integers]:
        """The sums and the tally of one tag, or of all."""
        sums, tally = (
            np.zeros((GROUPS, len(self.reference.uniques), 4), np.int64),
            np.zeros(_TALLY_SIZE, np.int64),
        )
        for each in self.sums if tag is None else self.sums.keys() & {tag}:
            sums += self.sums[each]
            tally += self.tallies[each]
        return sums, tally

    def to_bytes(self) -> bytes:
        """Equal merges give equal bytes. The reference is named, but not included."""
        tags = [
            (
                tag,
                self.tallies[tag].astype("<i8", copy=False).tobytes(),
                sums.astype("<i8", copy=False).tobytes(),
            )
            for tag, sums in sorted(self.sums.items())
        ]
        stored = _Stored(_VERSION, self.reference.digest, list(self.frames.pages()), tags)
        return zstandard.ZstdCompressor(-1, write_checksum=True).compress(msgspec.msgpack.encode(stored))

    @classmethod
    def from_bytes(cls, data: bytes | memoryview, reference: Reference) -> "Merge":
        """Raises `Corrupt` if it is damaged, and `InputError` if it was made with another reference."""
        try:
            stored = msgspec.msgpack.decode(zstandard.decompress(data), type=_Stored)
        except (zstandard.ZstdError, msgspec.DecodeError, MemoryError) as error:
            raise Corrupt(f"A stored merge is damaged: {error}") from None
        if stored.version != _VERSION:
            raise Corrupt(f"This merge is in format {stored.version}, which this release cannot read.")
        if stored.reference != reference.digest:
            raise InputError("This merge was made with another reference. Merge its crystals again.")
        merge = cls(reference)
        merge.frames = FrameSet(stored.frames)
        for tag, tally, sums in stored.tags:
            if len(sums) != (own := merge._sums_of(tag)).nbytes:
                raise Corrupt("A stored merge's sums do not fit its reference.")
            own[:], merge.tallies[tag][:] = (
                np.frombuffer(sums, "<i8").reshape(own.shape),
                np.frombuffer(tally, "<i8"),
            )
        return merge

    def _sums_of(self, tag: int) -> Integers:
        if tag not in self.sums:
            self.sums[tag] = np.zeros((GROUPS, len(self.reference.uniques), 4), np.int64)
            self.tallies[tag] = np.zeros(_TALLY_SIZE, np.int64)
        return self.sums[tag]


@kernel()
def _add(
    batch: tuple[Table, Table, Integers, Integers],
    places: Integers,
    curves: Curves,
    lookup: Lookup,
    expected: Table,
    sums: Integers,
    fits: Table,
) -> None:
    crystals, all_reflections, starts, groups = batch
    for place in places:
        reflections, fit, own_expected = (
            all_reflections[starts[place] : starts[place + 1]],
            fits[place],
            expected[groups[place] % 2],
        )
        observations = np.empty(len(reflections), OBSERVATION)
        observe(crystals[place], reflections, curves, observations)
        if len(lookup.labellings) > 1:
            scale(observations, curves.error)
            fit.labelling = _best_labelling(reflections, observations, lookup, own_expected)
        numbers = np.empty(len(reflections), np.int64)
        for i in range(len(reflections)):
            numbers[i] = number_of(reflections[i].hkl, fit.labelling, lookup)
            if numbers[i] >= 0:
                observations[i].expected = own_expected[numbers[i]]
            else:
                observations[i].bin = -1
        size, fall = scale(observations, curves.error)
        fit.scale, fit.b_a2 = max(size, 1e-30) if size > 0 else 0.0, 2 * fall * curves.resolution_a**2
        for i in range(len(reflections)):
            weight, relative = np.rint(observations[i].weight * ONE), observations[i].relative
            if weight >= 1:
                own = sums[groups[place], numbers[i]]
                own[COUNT] += 1
                own[WEIGHT] += np.int64(weight)
                own[FIRST] += np.int64(np.rint(weight * relative))
                own[SECOND] += np.int64(np.rint(weight * relative**2))


@kernel()
def _best_labelling(reflections: Table, observations: Table, lookup: Lookup, expected: Table) -> int:
    best, most = 0, -np.inf
    for labelling in range(len(lookup.labellings)):
        score = 0.0
        for i in range(len(reflections)):
            if observations[i].weight > 0:
                number = number_of(reflections[i].hkl, labelling, lookup)
                if number >= 0:
                    score += agreement(observations[i].relative, observations[i].weight, expected[number])
        if score > most:
            best, most = labelling, score
    return best
