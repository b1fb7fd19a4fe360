"""What the estimates need to know of each slice. Only usable frames enter a tally.

A tally is a pure function of the slice's entries and of which hits are in the sample (see `ledger.judging.sample`).
"""

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import Mark
from beamloop.model.records import Status, Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.strata import ANSWERED, FRAMES, HITS, INDEXED, STRATA, strata_of

KEPT_RESOLUTIONS = 32
# Each frame of a short gap may have been lost for being a hit, and a longer gap for holding one. A gap that is longer
# than a block is an outage.
SHORT_GAP_FRAMES, LONGEST_BLOCK = 3, 64
LANES = 32  # Lanes whose numbers differ by this are counted together.
LONGEST_PERIOD = 128  # Of a pattern of loss, in frames. Dealing frames to lanes in turn gives one.

TALLY = np.dtype(
    [
        ("frames", "<i4"),
        ("hits", "<i4"),
        ("followed", "<i4"),  # Hits whose next frame is usable too.
        ("repeats", "<i4"),  # Hits whose next frame is a hit too.
        ("blocked", "<f4"),  # Share of the slice that is missing, whatever was in it.
        ("scattered", "<f4"),  # Share that may be missing for being hits, by the irregular gaps that it left.
        ("unanswered", "<i4"),  # Of the hits in the sample.
        ("answered", "<i4"),
        ("indexed", "<i4"),
        ("measured", "<i4"),  # Indexed, with a resolution.
        ("log_resolution", "<f4"),  # Mean over those.
        ("resolutions", "<u2", (KEPT_RESOLUTIONS,)),  # Codes of an evenly spaced choice of those, then zeros.
        # By lane: the frames that would count as scattered if all that it delivered had gone missing.
        ("lanes", "<u2", (LANES,)),
        ("strata", "<u2", (4, STRATA)),  # Frames, hits, answered hits and indexed ones, by stratum.
    ],
    align=True,
)

# Resolutions are kept as codes: steps of 0.1% from 0.5 angstrom. Code 0 means none.
CODES = 4096
CODE_STEP = 0.001
CODE_ORIGIN = float(np.log(0.5))

_INCLUDED, _HIT, _USABLE = Mark.INCLUDED.value, Mark.HIT.value, Mark.USABLE.value
_INDEXED = Status.INDEXED.value


@kernel()
def resolution_code(resolution_a: float) -> int:
    if not 0 < resolution_a < np.inf:
        return 0
    return int(min(max((np.log(resolution_a) - CODE_ORIGIN) / CODE_STEP + 0.5, 1.0), CODES - 1.0))


@kernel()
def count_slice(
    tallies: Table, index: int, first_frame: int, entries: Table, sampled: npt.NDArray[np.bool_]
) -> None:
    """Write `tallies[index]`. Only the outcomes of the `sampled` frames count."""
    tally = tallies[index]
    codes = np.zeros(len(entries), np.uint16)
    frames = hits = followed = repeats = answered = indexed = measured = total = unanswered = 0
    after_hit = False
    for row in range(len(entries)):
        entry = entries[row]
        usable = entry["marks"] & _USABLE != 0
        hit = usable and entry["marks"] & _HIT != 0
        frames += usable
        hits += hit
        followed += after_hit and usable
        repeats += after_hit and hit
        after_hit = hit
        unanswered += hit and sampled[row] and entry["status"] == 0
        if hit and sampled[row] and entry["status"] != 0:
            answered += 1
            indexed += entry["status"] == _INDEXED
            code = resolution_code(entry["resolution_a"])
            if entry["status"] == _INDEXED and code:
                codes[measured] = code
                measured += 1
                total += code
    tally["frames"], tally["hits"], tally["followed"], tally["repeats"] = frames, hits, followed, repeats
    tally["answered"], tally["indexed"], tally["measured"] = answered, indexed, measured
    tally["unanswered"] = unanswered
    tally["log_resolution"] = CODE_ORIGIN + CODE_STEP * total / max(measured, 1)
    kept = min(measured, KEPT_RESOLUTIONS)
    for place in range(KEPT_RESOLUTIONS):
        tally["resolutions"][place] = codes[place * measured // kept] if place < kept else 0
    tally["blocked"], tally["scattered"] = missing_shares(entries)
    _count_lanes(tally["lanes"], entries)
    _count_strata(tally["strata"], first_frame, entries, sampled)


@kernel()
def _count_strata(
    counts: npt.NDArray[np.uint16], first_frame: int, entries: Table, sampled: npt.NDArray[np.bool_]
) -> None:
    counts[:] = 0
    for row in range(len(entries)):
        entry = entries[row]
        if entry["marks"] & _USABLE:
            hit = entry["marks"] & _HIT != 0
            for stratum in strata_of(int(entry["lane"]), int(entry["slot"]), first_frame + row):
                counts[FRAMES, stratum] += 1
                counts[HITS, stratum] += hit
                if hit and sampled[row]:
                    counts[ANSWERED, stratum] += entry["status"] != 0
                    counts[INDEXED, stratum] += entry["status"] == _INDEXED


@kernel()
def _count_lanes(counts: npt.NDArray[np.uint16], entries: Table) -> None:
    counts[:] = 0
    run = lane = 0
    for row in range(len(entries) + 1):
        usable = row < len(entries) and entries[row]["marks"] & _USABLE != 0
        if not usable or entries[row]["lane"] != lane:
            counts[lane % LANES] += _suspects(run)
            run = 0
        if usable:
            run, lane = run + 1, int(entries[row]["lane"])


@kernel()
def _suspects(gap: int) -> int:
    """How many hits a gap of this many frames may hide, beyond its share."""
    return gap if gap <= SHORT_GAP_FRAMES else int(gap <= LONGEST_BLOCK)


@kernel()
def missing_shares(entries: Table) -> tuple[float, float]:
    """The blocked and the scattered. Crystals arrive at random, so loss that picks hits leaves gaps in no pattern."""
    size = len(entries)
    absent = np.zeros(size, np.bool_)
    short = np.zeros(SHORT_GAP_FRAMES + 1, np.int64)  # Gaps that lie within the slice, by their length.
    missing = gaps = gap = blocks = cut = 0
    for row in range(size + 1):
        if row < size and entries[row]["marks"] & _INCLUDED == 0:
            absent[row] = True
            missing += 1
            gap += 1
        elif gap:
            gaps += 1
            if gap > SHORT_GAP_FRAMES:
                blocks += _suspects(gap)
            elif gap < row < size:
                short[gap] += 1
            else:
                cut += gap
            gap = 0
    if not missing:
        return 0.0, 0.0
    scattered = 0.0
    if gaps < 3 or not _is_periodic(absent, min(missing // 4, (size - missing) // 4, gaps // 2)):
        # Where many frames or blocks go missing, some gaps are several of them in a row.
        goes_on = min(short[2:].sum() / max(short[1:-1].sum(), 1) + 0.1, 0.8)
        frames = share = 0.0
        for length in range(1, len(short)):
            frames += length * short[length]
            share += length * goes_on ** (length - 1) * (1 - goes_on) ** 2
        singles = frames / share if short[1] else frames
        scattered = min(singles + cut + blocks * size / max(size - missing, 1), missing)
    return (missing - scattered) / size, scattered / size


@kernel()
def _is_periodic(absent: npt.NDArray[np.bool_], allowed: int) -> bool:
    """So many misfits are let pass, for lanes that stop or start within the slice."""
    for period in range(2, min(LONGEST_PERIOD, len(absent) // 3) + 1):
        misfits, row = 0, period
        while row < len(absent) and misfits <= allowed:
            misfits += absent[row] != absent[row - period]
            row += 1
        if misfits <= allowed:
            return True
    return False
