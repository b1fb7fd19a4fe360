"""What the estimates need to know of each slice. Only usable frames enter a tally.

A tally is a pure function of the slice's entries and of which hits are in the sample (see `ledger.judging.sample`).
"""

from typing import Any

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import REASON_LOST, Fact, Mark
from beamloop.model.records import Reason, Status, Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.counts.strata import ANSWERED, FRAMES, HITS, INDEXED, STRATA, strata_of

KEPT_RESOLUTIONS, KEPT_SCREENED_RESOLUTIONS = 32, 8
# Each frame of a short gap may have been lost for being a hit, and a longer gap for holding one. A gap that is longer
# than a block is an outage.
SHORT_GAP_FRAMES, LONGEST_BLOCK = 3, 64
LANES = 32  # Lanes whose numbers differ by this are counted together.
LONGEST_PERIOD = 128  # Of a pattern of loss, in frames. Dealing frames to lanes in turn gives one.


def _sample_fields(kept_resolutions: int) -> list[Any]:
    return [
        ("hits", "<i4"),
        ("unanswered", "<u2"),  # Of the hits in the sample.
        # Of the answered. Release 0.5.0 reads both fields as one, and so counts such a slice again.
        ("given_up", "<u2"),
        ("answered", "<i4"),
        ("indexed", "<i4"),
        ("measured", "<i4"),  # Indexed, with a resolution.
        ("log_resolution", "<f4"),  # Mean over those.
        ("resolutions", "<u2", (kept_resolutions,)),  # Codes of an evenly spaced choice of those, then zeros.
    ]


TALLY = np.dtype(
    [
        ("frames", "<i4"),
        *_sample_fields(KEPT_RESOLUTIONS),
        # The same fields again, where the `hits` are the frames that screening took for salt or ice.
        ("screened", np.dtype(_sample_fields(KEPT_SCREENED_RESOLUTIONS), align=True)),
        ("followed", "<i4"),  # Hits whose next frame is usable too.
        ("repeats", "<i4"),  # Hits whose next frame is a hit too.
        ("blocked", "<f4"),  # Share of the slice that is missing, whatever was in it.
        ("scattered", "<f4"),  # Share that may be missing for being hits, by the irregular gaps that it left.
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
_INDEXED, _TO_RECHECK = Status.INDEXED.value, Fact.TO_RECHECK.value
GIVING_UP = Reason.HUNG.value, Reason.CRASHED.value, REASON_LOST  # A hit that failed so may have a lattice.


def with_screened(tallies: Table, field: str) -> Table:
    """For each slice, a count of its hits plus the same count of its screened frames."""
    return np.asarray(tallies[field] + tallies["screened"][field])


def as_hits(screened: Table) -> Table:
    """Tallies that hold only these counts of screened frames, in the place of their hits'."""
    tallies = np.zeros(len(screened), TALLY)
    for name in screened.dtype.names or ():
        place = tallies[name][:, :KEPT_SCREENED_RESOLUTIONS] if name == "resolutions" else tallies[name]
        place[:] = screened[name]
    return tallies


def screened_weight(tallies: Table) -> float:
    """The number of answered hits that stand for as many frames as one answered screened frame does."""
    of_screened, of_hits = (
        max(int(it["hits"].sum()), 1) / max(int(it["answered"].sum()), 1)
        for it in (tallies["screened"], tallies)
    )
    return of_screened / of_hits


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
    hits, screened = np.zeros(len(entries), np.bool_), np.zeros(len(entries), np.bool_)
    frames = followed = repeats = 0
    after_hit = False
    for row in range(len(entries)):
        entry = entries[row]
        usable = entry["marks"] & _USABLE != 0
        hit = usable and entry["marks"] & _HIT != 0
        hits[row], screened[row] = hit, usable and entry["facts"] & _TO_RECHECK != 0
        frames += usable
        followed += after_hit and usable
        repeats += after_hit and hit
        after_hit = hit
    tally["frames"], tally["followed"], tally["repeats"] = frames, followed, repeats
    _count_sample(tally, entries, hits, sampled)
    _count_sample(tally["screened"], entries, screened, sampled)
    tally["blocked"], tally["scattered"] = missing_shares(entries)
    _count_lanes(tally["lanes"], entries)
    _count_strata(tally["strata"], first_frame, entries, sampled)


@kernel(inline="always")
def _count_sample(
    tally: Table, entries: Table, chosen: npt.NDArray[np.bool_], sampled: npt.NDArray[np.bool_]
) -> None:
    """Write the `_sample_fields` of the `chosen` frames."""
    rows = np.flatnonzero(chosen)
    codes = np.zeros(len(rows), np.uint16)
    answered = indexed = measured = total = unanswered = given_up = 0
    for row in rows:
        if sampled[row]:
            status, code = entries[row]["status"], resolution_code(entries[row]["resolution_a"])
            unanswered += status == 0
            answered += status != 0
            given_up += status != 0 and entries[row]["reason"] in GIVING_UP
            indexed += status == _INDEXED
            if status == _INDEXED and code:
                codes[measured] = code
                measured += 1
                total += code
    tally["hits"], tally["unanswered"], tally["given_up"] = len(rows), unanswered, given_up
    tally["answered"], tally["indexed"], tally["measured"] = answered, indexed, measured
    tally["log_resolution"] = CODE_ORIGIN + CODE_STEP * total / max(measured, 1)
    kept = min(measured, len(tally["resolutions"]))
    for place in range(len(tally["resolutions"])):
        tally["resolutions"][place] = codes[place * measured // kept] if place < kept else 0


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
