"""What the estimates need to know of each slice. Only usable frames enter a tally.

A tally is a pure function of the slice's entries and of which hits are in the sample (see `refine.sample`).
"""

import numpy as np
import numpy.typing as npt

from beamloop.model.entries import Mark
from beamloop.model.records import Status, Table
from beamloop.science.jit import kernel

KEPT_RESOLUTIONS = 32
SHORT_GAP_FRAMES = 3
LONGEST_PERIOD = 128  # Of a pattern of loss, in frames. Dealing frames to lanes in turn gives one.

TALLY = np.dtype(
    [
        ("frames", "<i4"),
        ("hits", "<i4"),
        ("followed", "<i4"),  # Hits whose next frame is usable too.
        ("repeats", "<i4"),  # Hits whose next frame is a hit too.
        ("blocked", "<f4"),  # Share of the slice that is missing in blocks or in a regular pattern.
        ("scattered", "<f4"),  # Share that is missing in short, irregular gaps.
        ("unanswered", "<i4"),  # Of the hits in the sample.
        ("answered", "<i4"),
        ("indexed", "<i4"),
        ("measured", "<i4"),  # Indexed, with a resolution.
        ("log_resolution", "<f4"),  # Mean over those.
        ("resolutions", "<u2", (KEPT_RESOLUTIONS,)),  # Codes of an evenly spaced choice of those, then zeros.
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
def count_slice(tallies: Table, index: int, entries: Table, sampled: npt.NDArray[np.bool_]) -> None:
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
    tally["blocked"], tally["scattered"] = _missing_shares(entries)


@kernel()
def _missing_shares(entries: Table) -> tuple[float, float]:
    """Crystals arrive at random, so loss that picks hits leaves single frames missing, in no pattern."""
    absent = np.zeros(len(entries), np.bool_)
    missing = scattered = gaps = singles = gap = 0
    for row in range(len(entries)):
        absent[row] = entries[row]["marks"] & _INCLUDED == 0
        if absent[row]:
            missing += 1
            gap += 1
        elif gap:
            if gap <= SHORT_GAP_FRAMES and gap < row:
                scattered += gap
                gaps += 1
                singles += gap == 1
            gap = 0
    if gaps >= 6 and (singles == 0 or _is_periodic(absent, missing)):
        scattered = 0
    size = max(len(entries), 1)
    return (missing - scattered) / size, scattered / size


@kernel()
def _is_periodic(absent: npt.NDArray[np.bool_], missing: int) -> bool:
    """A few misfits are let pass, for lanes that stop or start within the slice."""
    allowed = min(missing, len(absent) - missing) // 4
    for period in range(2, min(LONGEST_PERIOD, len(absent) // 3) + 1):
        misfits, row = 0, period
        while row < len(absent) and misfits <= allowed:
            misfits += absent[row] != absent[row - period]
            row += 1
        if misfits <= allowed:
            return True
    return False
