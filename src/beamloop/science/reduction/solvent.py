"""Notices that the solvent ring has gone, which means that the jet is off.

Flagged frames are left out of rates, so the flag must not depend on whether a frame is a hit. A hit's spots, or the
liquor around its crystal, can give it a ring that the blanks lack. Therefore only earlier frames decide about a frame,
never its own pixels, and they decide alike for a hit and a blank. A reducer that has just started flags nothing.

A ring is judged against its usual height, which follows a jet that drifts out of the beam all the way down. So once no
trace of the ring is left, it is judged against its greatest height. Two things show that the jet runs though its ring
has fallen: crystals that keep coming, and a lower ring that lasts, unless the crystals stopped when it fell.
"""

import math

import numpy as np

from beamloop.model.records import RowFlag, Table
from beamloop.science.compile.jit import kernel

_STATE = np.dtype(
    [
        ("solvent", "<f8"),  # The usual height of the ring.
        ("background", "<f8"),
        ("averaged", "<i8"),  # How many frames are in those two.
        ("steady", "?"),  # The ring has been seen in many frames in a row, so its absence means something.
        ("present_in_a_row", "<i8"),
        ("absent_in_a_row", "<i8"),
        ("hits_in_a_row", "<i8"),
        ("hits_flagged", "<i8"),
        ("blanks_in_a_row", "<i8"),
        ("proved_by_hits", "?"),  # Crystals keep coming without a steady ring.
        ("recent_solvent", "<f8"),  # Unlike the usual height, it takes in the frames without a ring.
        ("recent_background", "<f8"),
        ("frames_in_full_jet", "<f8"),  # Lately, while the ring had over half its greatest height.
        ("hits_in_full_jet", "<f8"),
        ("highest_solvent", "<f8"),  # The greatest usual height since a steady ring was last learned anew.
        ("highest_background", "<f8"),  # At that moment.
    ],
    align=True,
)
_MOST_AVERAGED = 64
_STEADY_AFTER, _OFF_AFTER = 8, 2
_HITS_THAT_PROVE_SAMPLE = 10
_HITS_THAT_REPLACE_BLANKS = 64
# The crystals have stopped after this many blanks in a row, and this many times the full jet's gap between two hits.
_BLANKS_THAT_END_SAMPLE, _GAPS_THAT_END_SAMPLE = 1000, 30
_HITS_REMEMBERED = 16
_LOWER_RING_AFTER = 5 * _MOST_AVERAGED  # By then the recent height holds under 1% of the ring before.
# A trace is over this share of the greatest height, and of a pixel's noise. No ring gives up to a fifth of that noise.
_TRACE_OF_HIGHEST, _TRACE_OF_NOISE = 0.05, 0.25
_SHELLS = 16  # The ring's height is measured on about one of so many parts of the detector.


class SolventRing:
    """Remembers how high the ring has been. A sample that has no ring is never reported as absent."""

    def __init__(self, n_pixels: int) -> None:
        self._shell_pixels = n_pixels / _SHELLS
        self._state = np.zeros(1, _STATE)

    def flag_absent(self, rows: Table, min_peaks: int) -> None:
        _follow_ring(rows, min_peaks, self._shell_pixels, self._state)


@kernel(nogil=False)
def _follow_ring(rows: Table, min_peaks: int, shell_pixels: float, states: Table) -> None:
    state = states[0]
    for row in rows:
        if row["monitor"] <= 0:
            continue
        hit = row["n_found"] >= min_peaks
        if state["highest_solvent"]:
            _revise_usual_height(states)
        _count_gap(hit, states)
        if state["steady"] and state["absent_in_a_row"] >= _OFF_AFTER:
            row["flags"] |= RowFlag.NO_SOLVENT.value
            # Crystals show that the sample is still there, so now it comes without a ring.
            state["hits_flagged"] += hit
            if state["hits_flagged"] >= _HITS_THAT_PROVE_SAMPLE:
                state["proved_by_hits"] = True
                _learn_anew(states)
        state["hits_in_a_row"] = state["hits_in_a_row"] + 1 if hit else 0
        # Hits are heard only where there are no blanks, and only if their spots cannot have made the ring.
        if not hit or (
            state["hits_in_a_row"] > _HITS_THAT_REPLACE_BLANKS
            and row["signal"] < row["solvent"] * shell_pixels
        ):
            _observe(row["solvent"], row["background"], states)


@kernel(nogil=False)
def _revise_usual_height(states: Table) -> None:
    """Accept a lower ring that has lasted, or go back to the greatest height if ring and crystals have both gone."""
    state = states[0]
    usual_gap = state["frames_in_full_jet"] / (state["hits_in_full_jet"] + 1)
    if state["blanks_in_a_row"] >= max(_BLANKS_THAT_END_SAMPLE, _GAPS_THAT_END_SAMPLE * usual_gap):
        state["proved_by_hits"], state["hits_flagged"] = False, 0
    noise = math.sqrt(abs(state["recent_background"]))
    if state["recent_solvent"] > max(_TRACE_OF_HIGHEST * state["highest_solvent"], _TRACE_OF_NOISE * noise):
        # If the crystals stopped just when the ring fell, the jet has gone, and the trace may be that of a window.
        had_no_crystals = state["blanks_in_a_row"] - state["absent_in_a_row"] >= _BLANKS_THAT_END_SAMPLE
        has_crystals = state["blanks_in_a_row"] < state["absent_in_a_row"]
        if state["absent_in_a_row"] >= _LOWER_RING_AFTER and (has_crystals or had_no_crystals):
            _learn_anew(states)
    elif not state["proved_by_hits"]:
        state["solvent"], state["background"] = state["highest_solvent"], state["highest_background"]
        state["steady"], state["averaged"] = True, _MOST_AVERAGED


@kernel(nogil=False)
def _learn_anew(states: Table) -> None:
    state = states[0]
    state["steady"] = False
    state["averaged"] = state["present_in_a_row"] = state["hits_flagged"] = 0


@kernel(nogil=False)
def _count_gap(hit: bool, states: Table) -> None:
    state = states[0]
    state["blanks_in_a_row"] = 0 if hit else state["blanks_in_a_row"] + 1
    if state["recent_solvent"] > state["highest_solvent"] / 2:
        state["frames_in_full_jet"] += 1
        state["hits_in_full_jet"] += hit
        if state["hits_in_full_jet"] >= _HITS_REMEMBERED:
            state["frames_in_full_jet"] /= 2
            state["hits_in_full_jet"] /= 2


@kernel(nogil=False)
def _observe(solvent: float, background: float, states: Table) -> None:
    state = states[0]
    state["recent_solvent"] += (solvent - state["recent_solvent"]) / _MOST_AVERAGED
    state["recent_background"] += (background - state["recent_background"]) / _MOST_AVERAGED
    # A weak pulse lowers the ring and the background alike.
    dimmer = background / state["background"]
    absent = (
        state["averaged"] > 0
        and solvent < 0.3 * state["solvent"]
        and (solvent < 0.6 * dimmer * state["solvent"] or dimmer < 0.05)
    )
    state["absent_in_a_row"] = state["absent_in_a_row"] + 1 if absent else 0
    state["present_in_a_row"] = 0 if absent else state["present_in_a_row"] + 1
    if absent and state["steady"]:
        return
    is_new = state["averaged"] < _MOST_AVERAGED
    state["averaged"] = min(state["averaged"] + 1, _MOST_AVERAGED)
    state["solvent"] += (solvent - state["solvent"]) / state["averaged"]
    state["background"] += (background - state["background"]) / state["averaged"]
    clear = state["solvent"] > 2 * _TRACE_OF_NOISE * math.sqrt(abs(state["background"]))
    lasting = state["present_in_a_row"] >= _STEADY_AFTER
    state["steady"] = clear and (lasting or state["steady"])
    if lasting:
        state["hits_flagged"] = 0
    is_learned = state["steady"] and state["averaged"] == _MOST_AVERAGED
    if is_learned and is_new:
        state["proved_by_hits"] = False
    if is_learned and (is_new or state["solvent"] > state["highest_solvent"]):
        state["highest_solvent"], state["highest_background"] = state["solvent"], state["background"]
