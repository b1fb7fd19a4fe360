"""What fools a hit rate, judged once a frame's distance is known.

A frame's findings are a pure function of its row, its peaks and its epoch, so a recount agrees. Screening only changes
what is counted: the frame's peaks and pixels stay stored. Peaks are set aside only in a frame that has far more of
them on rings, or on lines through the beam, than a crystal would put there. A crystal that lies along an axis
can mimic rings or a line. So those discount a hit only if its row says that other frames showed the like, and rings
only if its peaks lie on no lattice. Too few peaks to show rings by themselves are judged by the rings of those frames.
"""

import math
from collections.abc import Mapping
from enum import IntFlag

import numpy as np
import numpy.typing as npt

from beamloop.model.epochs import SCREENING
from beamloop.model.records import RowFlag, Table
from beamloop.science.compile.jit import kernel, step
from beamloop.science.geometry import EV_ANGSTROM, Geometry
from beamloop.science.geometry.panel import Panel
from beamloop.science.reduction.photons import Array
from beamloop.science.screening.laue import buffers_for_rows, has_rows


class Finding(IntFlag):
    NOT_A_CRYSTAL = (
        1  # A stored hit with too few peaks left, once rings, streaks and hot pixels are set aside.
    )
    NO_JET = 2
    ICE = 4
    SALT = 8
    STREAK = 16
    HOT_PIXELS = 32
    PEDESTAL_DRIFT = 64
    DARK_MODULE = 128


ICE_RINGS_A = (3.897, 3.669, 3.441, 2.671, 2.249, 2.072, 1.948, 1.918, 1.883)
# A frame of powder with no more other peaks holds no crystal. The indexer needs five, of which two may fall on a ring.
MOST_STRAYS = 2
SOLVENT_RING_A = 3.2
DRIFT_PHOTONS = 0.15

_LANES = 32  # A list of radii is padded to a multiple of this, so that all of it is compared in vector steps.
# Log likelihood ratios for a lattice. One powder in a few thousand reaches the first.
_EVIDENCE_OVER_SALT, _EVIDENCE_OVER_ICE = 19.5, 25.0
# At lower resolution a protein's own reflections have few radii, and these recur like a powder's.
_LARGEST_SALT_A = 10.0
_MOST_SEEDS, _MOST_STREAK_SEEDS = 16, 128
_INNER_PEAKS = 16
# A pixel's width at the first corner stands for the detector only if that lies at least this share as deep as the
# middle. At the near edge of a tilted one, pixels seem too coarse to show a lattice.
_LEAST_DEPTH = 0.95
_ICE_Q = 1 / np.array(ICE_RINGS_A)
# Either side of a peak, in 1/angstrom: how far to look for the density that is normal there.
NEIGHBOURHOOD_Q = 0.04


class Screener:
    def __init__(self, geometry: Geometry) -> None:
        self._geometry = geometry
        self._pixel_mm = 1000 / min(panel.pixels_per_m for panel in geometry.panels)
        corners = [
            (column, row, number)
            for number, panel in enumerate(geometry.panels)
            for row in (panel.rows[0], panel.rows[-1])
            for column in (panel.columns[0], panel.columns[-1])
        ]
        self._fs, self._ss, self._panel = np.array(corners).T
        # The first alone would count panels that lie far behind, and the second fails for a curved detector.
        self._middle_offsets_mm = (
            float(np.median([_corner_offsets_mm(panel) for panel in geometry.panels])),
            _offset_at_beam_mm(geometry.panels[0]),
        )
        self._views: dict[tuple[float | None, int], tuple[float, bool]] = {}

    def screen(
        self, rows: Table, q: Array, distance_mm: float | None, min_peaks: int, rules: int = SCREENING
    ) -> npt.NDArray[np.uint8]:
        """`Finding` bits for each row. `q` holds the scattering vectors of the rows' stored peaks, in order.

        `rules` are the epoch's. Under 0, a pixel's width is taken at the first corner, and a lattice is looked for only
        in a frame that would be dropped, among all its peaks. Before 3, a streak must hold a quarter of the peaks.
        Before 4, a lattice is looked for even in a frame of nothing but ice.
        """
        if len(q) != rows["n_peaks"].sum():
            raise ValueError(f"The rows have {rows['n_peaks'].sum()} peaks, but there are {len(q)} vectors")
        pixel_q, sees_solvent = self.view(distance_mm, rules)
        findings = np.zeros(len(rows), np.uint8)
        _screen(
            np.require(rows, requirements=["C", "W"]),
            np.require(q, np.float32, ["C", "W"]),
            pixel_q,
            sees_solvent,
            min_peaks,
            rules,
            findings,
        )
        return findings

    def view(self, distance_mm: float | None, rules: int = SCREENING) -> tuple[float, bool]:
        """A pixel's width in 1/angstrom, and whether the solvent ring falls on the detector."""
        if (key := (distance_mm, rules)) not in self._views:
            geometry = self._geometry.supplied(distance_mm)
            first_mm = abs((geometry.distance_mm or 0) + 1000 * geometry.panels[0].offset_m)
            middle_mm = min(abs((geometry.distance_mm or 0) + it) for it in self._middle_offsets_mm)
            to_sample_mm = max(first_mm, _LEAST_DEPTH * middle_mm if rules else 0, 1)
            pixel_q = self._pixel_mm / to_sample_mm * (geometry.photon_ev or 0) / EV_ANGSTROM
            self._views = {key: (pixel_q, self.highest_q(distance_mm) > 1 / SOLVENT_RING_A)}
        return self._views[key]

    def highest_q(self, distance_mm: float | None = None) -> float:
        """In 1/angstrom, at the panels' corners."""
        q = self._geometry.q(self._fs, self._ss, distance_mm, panel=self._panel)
        return float(np.linalg.norm(q, axis=1).max())


def _corner_offsets_mm(panel: Panel) -> list[float]:
    """How far each lies behind the camera length."""
    return [
        1000 * (panel.offset_m + (across * panel.fs[2] + down * panel.ss[2]) / panel.pixels_per_m)
        for across in (0, len(panel.columns))
        for down in (0, len(panel.rows))
    ]


def _offset_at_beam_mm(panel: Panel) -> float:
    """How far behind the camera length its plane meets the beam."""
    x, y, z = map(float, np.cross(panel.fs, panel.ss))
    if not z:
        return math.inf
    return 1000 * (panel.offset_m + (x * panel.corner[0] + y * panel.corner[1]) / z / panel.pixels_per_m)


@kernel(nogil=False)
def _screen(
    rows: Table, q: Array, pixel_q: float, sees_solvent: bool, min_peaks: int, rules: int, findings: Array
) -> None:
    first, radii, aside = 0, np.empty(len(q) + _LANES, np.float32), np.empty(len(q), np.bool_)
    room, spare = buffers_for_rows(), np.empty(len(q), np.bool_)
    for number, row in enumerate(rows):
        drifted = abs(row["offset"]) > DRIFT_PHOTONS or row["flags"] & RowFlag.MODULE_DRIFT.value != 0
        found = (
            Finding.NO_JET.value * (sees_solvent and row["flags"] & RowFlag.NO_SOLVENT.value != 0)
            + Finding.STREAK.value * (row["flags"] & RowFlag.STREAK.value != 0)
            + Finding.HOT_PIXELS.value * (row["n_hot"] > 0)
            + Finding.PEDESTAL_DRIFT.value * drifted
            + Finding.DARK_MODULE.value * (row["n_dark_modules"] > 0)
        )
        last = first + row["n_peaks"]
        if row["flags"] & RowFlag.HOT_PIXELS.value:
            found |= Finding.NOT_A_CRYSTAL.value
        elif last > first:
            on_line = _on_a_line(q[first:last], pixel_q, aside[first:last], found & Finding.STREAK.value != 0)
            full_trial = row["flags"] & RowFlag.FULL_TRIAL.value != 0
            if full_trial and 5 * on_line < 4 * (last - first):
                on_line = _on_two_lines(q[first:last], pixel_q, aside[first:last], spare) or on_line
            has_streak = rules > 2 and row["flags"] & RowFlag.STREAK.value != 0
            if has_streak:
                on_line = on_the_streak(q[first:last], pixel_q, aside[first:last], on_line)
            left = _radii(q[first:last], aside[first:last], radii)
            on_rings, on_ice, fullest = _on_rings(radii[: -(-left // _LANES) * _LANES], left, pixel_q)
            found |= Finding.STREAK.value if on_line else 0
            if on_rings:
                found |= Finding.ICE.value if 3 * on_ice >= 2 * on_rings else Finding.SALT.value
            # Some of a crystal's own peaks fall on the rings, so it may keep fewer than a hit needs. And by chance a
            # weak pattern has half of its peaks there now and then, but not nearly all.
            others, n_peaks = left - on_rings, last - first
            nearly_all = 3 * others < 2 * min_peaks and n_peaks > others + 5 and 5 * others <= n_peaks - 2
            nearly_all |= has_streak and on_line > 0 and 3 * others < 2 * min_peaks
            if row["flags"] & RowFlag.KNOWN_RINGS.value and not nearly_all:
                nearly_all = 2 * _within(radii[:left], 0.0, 1 / _LARGEST_SALT_A)[0] < left
                found |= Finding.SALT.value if nearly_all and not on_rings else 0
            # No crystal puts that many on the rings of ice, unless a circle of its own falls on one of them.
            plainly_ice = on_ice >= 9 and 5 * on_ice >= 4 * n_peaks and 3 * fullest <= 2 * on_ice
            recurs = row["flags"] & RowFlag.ARTEFACTS.value or (
                on_line and row["flags"] & RowFlag.STREAK.value
            )
            enough = _EVIDENCE_OVER_ICE if plainly_ice else _EVIDENCE_OVER_SALT
            # A row is judged by the trials that flagged it, so that a stored result still agrees with it.
            long_edges = full_trial or not row["flags"] & RowFlag.ARTEFACTS.value
            mostly = nearly_all or (rules > 0 and on_rings >= max(others, 1))
            only_ice = rules > 3 and plainly_ice and n_peaks - on_ice <= MOST_STRAYS and 2 * fullest < on_ice
            if (
                mostly
                and not (on_line or only_ice)
                and has_rows(q[first:last], pixel_q, enough, long_edges, room)
            ):
                found &= ~(Finding.ICE.value | Finding.SALT.value)
            elif nearly_all and (plainly_ice or recurs):
                # With salt in the same frame, a crystal's spots are mostly those that lie nearest the beam.
                spared = rules > 0 and long_edges and not (on_line or only_ice) and left > _INNER_PEAKS
                if spared:
                    inner = q[first:last][np.argsort(radii[:left])[:_INNER_PEAKS]]
                    spared = has_rows(inner, pixel_q, enough, long_edges, room)
                found |= 0 if spared else Finding.NOT_A_CRYSTAL.value
        if found & Finding.STREAK.value:  # Its own knots recur, and pass for stuck pixels.
            found &= ~Finding.HOT_PIXELS.value
        findings[number], first = found, last


@step(forceinline=True)
def ring_width(radius: float, pixel_q: float) -> float:
    """Either side of a ring: a centroid's error, and a little for a geometry that is not perfect."""
    return 0.4 * pixel_q + 0.003 * radius


@step()
def _on_a_line(q: Array, pixel_q: float, aside: Array, streak_seen: bool) -> int:
    """Set aside the peaks on the main line through the beam, if that holds most of them. Returns how many."""
    count, along_x, along_y = 0, 0.0, 0.0
    for width in (np.inf, 12.0, 4.0, 2.0):
        # Doubling the angles makes the two halves of a line agree.
        count, cosine, sine = 0, 0.0, 0.0
        for i in range(len(q)):
            x, y = q[i, 0], q[i, 1]
            aside[i] = abs(x * along_y - y * along_x) < width * pixel_q
            if aside[i]:
                weight = 1 / max(x * x + y * y, (8 * pixel_q) ** 2)
                count, cosine, sine = count + 1, cosine + weight * (x * x - y * y), sine + weight * 2 * x * y
        if count < 5 or count < (0.25 if streak_seen else 0.6) * len(q):
            aside[:] = False
            return 0
        angle = math.atan2(sine, cosine) / 2
        along_x, along_y = math.cos(angle), math.sin(angle)
    return count


@step()
def on_the_streak(q: Array, pixel_q: float, aside: Array, n_aside: int) -> int:
    """In a frame that shows a streak, set aside the fullest line, unless more are aside already. Returns how many are.

    Beside ice or salt, the streak's knots may be a small share of the peaks.
    """
    best, most = 0, 0
    for seed in range(0, len(q), 1 + len(q) // _MOST_STREAK_SEEDS):
        near = 0
        for i in range(len(q)):
            near += _in_line(q, seed, i, pixel_q)
        best, most = (seed, near) if near > most else (best, most)
    if most <= max(n_aside, 3):
        return n_aside
    for i in range(len(q)):
        aside[i] = _in_line(q, best, i, pixel_q)
    return most


@step()
def _on_two_lines(q: Array, pixel_q: float, aside: Array, spare: Array) -> int:
    """If two lines through the beam hold four peaks in five, set those aside and return how many. Else zero."""
    spare[: len(q)] = False
    count = 0
    for line in range(2):
        # Far from the beam, one peak gives the direction of its line. Any may be a stray, so several are tried.
        best, most = 0, 0
        for seed in range(0, len(q), 1 + len(q) // _MOST_SEEDS):
            near = 0
            for i in range(len(q)):
                near += not spare[i] and _in_line(q, seed, i, pixel_q)
            best, most = (seed, near) if near > most else (best, most)
        if most < max(5, 0.4 * len(q) * (1 - line)):
            return 0
        for i in range(len(q)):
            spare[i] |= _in_line(q, best, i, pixel_q)
        count += most
    if 5 * count < 4 * len(q):
        return 0
    for i in range(len(q)):
        aside[i] = spare[i]
    return count


@step(forceinline=True)
def _in_line(q: Array, seed: int, other: int, pixel_q: float) -> bool:
    x, y = q[seed, 0], q[seed, 1]
    return bool((x * q[other, 1] - y * q[other, 0]) ** 2 < (2 * pixel_q) ** 2 * (x * x + y * y))


@step()
def _radii(q: Array, aside: Array, radii: Array) -> int:
    """Of the peaks that are not set aside, then padding. Returns how many peaks."""
    count = 0
    for i in range(len(q)):
        radii[count] = math.sqrt(q[i, 0] ** 2 + q[i, 1] ** 2 + q[i, 2] ** 2)
        count += not aside[i]
    radii[count : count + _LANES] = np.inf
    return count


@step()
def _on_rings(radii: Array, count: int, pixel_q: float) -> tuple[int, int, int]:
    """How many peaks lie on powder rings, on those of ice, and on the fullest. Zeros if that may be chance."""
    crowded = crowded_ice = icy = fullest = 0
    icy_by_chance = 0.0
    for radius in radii[:count]:
        width = ring_width(radius, pixel_q)
        near, wide = _within(radii, radius, width)
        companions, fullest = near - 1, max(fullest, near)
        expected = max(wide - near, 0.15 * count) * width / max(NEIGHBOURHOOD_Q - width, width)
        on_ice, rings_near = False, 0
        for ring in _ICE_Q:
            on_ice |= abs(radius - ring) < width
            rings_near += abs(radius - ring) < NEIGHBOURHOOD_Q
        icy_by_chance += rings_near * width / NEIGHBOURHOOD_Q
        on_a_ring = (companions >= 2) & (companions > expected + 2.5 * math.sqrt(expected) + 0.5)
        icy, crowded, crowded_ice = icy + on_ice, crowded + on_a_ring, crowded_ice + (on_a_ring & on_ice)
    if icy >= 6 and icy > icy_by_chance + 3.5 * math.sqrt(icy_by_chance) + 1:
        others = crowded - crowded_ice
        return icy + (others if others >= 6 else 0), icy, fullest
    return (crowded, crowded_ice, fullest) if crowded >= 6 and 2 * crowded >= count else (0, 0, 0)


@step(forceinline=True)
def _within(radii: Array, centre: float, width: float) -> tuple[int, int]:
    """How many lie within `width` of `centre`, and in its neighbourhood.

    Comparing every pair has no branch to mispredict, and is quicker than sorting up to hundreds of peaks.
    """
    near = wide = np.int32(0)
    for i in range(len(radii)):
        near = np.int32(near + (abs(radii[i] - centre) <= np.float32(width)))
        wide = np.int32(wide + (abs(radii[i] - centre) <= np.float32(NEIGHBOURHOOD_Q)))
    return int(near), int(wide)


_WARNINGS = {
    Finding.ICE: (
        "ice: {of_hits} of the frames with peaks have spots on the rings of ice. Frames with no others are "
        "not counted as hits. Check the nozzle for icing."
    ),
    Finding.SALT: (
        "salt: {of_hits} of the frames with peaks have spots on powder rings, as salt or ice makes. Frames "
        "with no others are not counted as hits. Check the nozzle and the buffer."
    ),
    Finding.STREAK: (
        "streak: {share} of the frames have a bright line, as the edge of a jet makes. It is not counted as"
        " peaks. Check the jet's alignment, or mask the line."
    ),
    Finding.HOT_PIXELS: (
        "detector: hot pixels: they light up in {share} of the frames. They are not counted as peaks. `beamloop "
        "status` lists them; add them to the mask. Until then, a frame that they would make a hit is stored whole."
    ),
    Finding.PEDESTAL_DRIFT: (
        "detector: the pedestal has drifted in {share} of the frames. Take new dark frames."
    ),
    Finding.DARK_MODULE: (
        "detector: a module is missing or dark in {share} of the frames, which lowers the hit rate. Check "
        "the detector."
    ),
    Finding.NO_JET: (
        "jet off: {share} of the frames show no solvent ring. The jet may have stopped, clogged or left the beam. "
        "A lone drop-out is left out of the rates, and those that recur lower them."
    ),
}
_JET_UNKNOWN = (
    "jet unknown: {share} of the frames show neither crystals nor a clear solvent ring. The jet may be off, or the "
    "sample may be thin or dry and have no crystals. Those frames give no rate. Look at the sample."
)
_LEAST_SHARE_OF_HITS = 0.03
_LEAST_SHARE = 0.01
_LEAST_FRAMES = 5


def count_jet_unknown(flags: Array) -> int:
    """How many of the rows with these `RowFlag` bits are blanks that cannot tell whether the jet runs."""
    unknown = (RowFlag.NO_SOLVENT | RowFlag.JET_UNKNOWN).value
    return int(np.count_nonzero(flags & (unknown | RowFlag.HIT.value) == unknown))


def warnings_for(
    counts: Mapping[Finding, int], frames: int, stored_hits: int, *, jet_unknown: bool = False
) -> list[str]:
    """For an epoch in which `counts` of the `frames` have each finding. Each is "condition: a sentence".

    With `jet_unknown`, the frames with `NO_JET` would look the same if the jet ran.
    """
    warnings = []
    for finding, wording in (_WARNINGS | ({Finding.NO_JET: _JET_UNKNOWN} if jet_unknown else {})).items():
        count = counts.get(finding, 0)
        needed = _LEAST_SHARE_OF_HITS * stored_hits if "{of_hits}" in wording else _LEAST_SHARE * frames
        if count and count >= max(needed, min(_LEAST_FRAMES, frames / 2)):
            share, of_hits = (f"{count / max(whole, count):.0%}" for whole in (frames, stored_hits))
            warnings.append(wording.format(share=share, of_hits=of_hits))
    return warnings
