"""Says why the newest frames are hits or not: the beam, the jet, the threshold or the sample."""

import numpy as np

from beamloop.config.detector import Thresholds
from beamloop.model.live import DARK_PHOTONS, State
from beamloop.model.records import RowFlag, Table, are_near_misses

MOST = 0.9  # Of the frames. A pulse pattern may leave many without beam, and droplets many without a ring.
LEAST_SPOTS = 4  # Above five times `false_peaks`. Noise gives that many in under one frame in a million.
LEAST_NEAR_MISSES = 3
NEAR_MISSES_A_HIT = 10  # Every sample has some weak patterns.


def diagnose(
    recent: Table, newest: Table, min_peaks: int, false_peaks: float, *, sees_ring: bool, has_jet: bool = True
) -> tuple[State, str]:
    """The state and its sentences. `recent` has the last seconds' rows with beam, and `newest` all of the last one.

    `sees_ring` is whether the solvent ring falls on the detector.
    """
    lit = newest[~(newest["monitor"] <= 0)]
    if len(lit) <= (1 - MOST) * len(newest):
        if np.mean(newest["monitor"] < 0) > MOST:
            return "no_beam", (
                "The monitor is negative, which counts as no beam, so there is no hit rate. If its pulses are "
                "negative, turn its sign in the source."
            )
        return "no_beam", "No beam: the monitor reads zero. The shutter is closed, or the source is down."
    if not (lit["n_found"] >= min_peaks).any() and (fault := _fault(lit, sees_ring and has_jet)):
        return fault
    found = recent["n_found"]
    hits, of = int((found >= min_peaks).sum()), f"of the last {len(recent):,} frames with beam"
    near = found[(found < min_peaks) & (found >= LEAST_SPOTS + 5 * false_peaks)]
    if len(near) >= max(LEAST_NEAR_MISSES, NEAR_MISSES_A_HIT * hits):
        return "threshold", (
            f"The threshold may be too high: {len(near):,} {of} have spots, about {np.median(near):.0f} each, but "
            f"min_peaks is {min_peaks}, which {hits:,} reach. The others keep their pixels only if they have "
            f"{Thresholds().min_peaks} peaks or more, as near misses."
        )
    rejected = np.count_nonzero(are_near_misses(recent) & (recent["flags"] & RowFlag.DEFAULT_HIT.value != 0))
    if rejected >= max(LEAST_NEAR_MISSES, NEAR_MISSES_A_HIT * hits):
        return "threshold", (
            f"The mask or the thresholds may be wrong: they reject {rejected:,} {of} that the default settings take "
            f"for hits, and accept {hits:,}."
        )
    if hits:
        return (
            "hits",
            f"Hits are coming: {hits:,} {of} have {min_peaks} peaks or more, ice and salt included.",
        )
    ring = (
        f"the solvent ring is {lit['solvent'].mean():.2g} photons a pixel high"
        if sees_ring
        else "the solvent ring lies beyond the detector, so the jet cannot be seen"
    )
    return "no_crystals", f"No crystals seen: there is beam, and {ring}, but none {of} is a hit."


def _fault(lit: Table, sees_ring: bool) -> tuple[State, str] | None:
    if np.mean(lit["background"] < DARK_PHOTONS) > MOST and lit["n_found"].max() <= LEAST_SPOTS:
        behind = " behind the beam monitor" * bool((lit["monitor"] > 0).any())
        return "dark", (
            f"The detector is dark: a shutter{behind} is closed, or the detector is covered. In vacuum, a beam that "
            "misses the jet can look the same."
        )
    absent = lit["flags"][lit["flags"] & RowFlag.NO_SOLVENT.value != 0]
    if not sees_ring or 2 * len(absent) <= len(lit):
        return None
    if 2 * np.count_nonzero(absent & RowFlag.JET_UNKNOWN.value) <= len(absent):
        return (
            "no_jet",
            "No jet: there is beam, but the solvent ring has gone. The jet misses the beam, or has stopped.",
        )
    if lit["n_found"].max() > LEAST_SPOTS:  # A dry sample, whose patterns lie under the threshold.
        return None
    return "jet_unknown", (
        "Perhaps no jet: there is beam, but neither hits nor a clear solvent ring. The jet misses the beam, or the "
        "sample is dry and has no crystals."
    )
