"""Notices that the solvent ring has gone, which means that the jet is off.

Flagged frames are left out of rates, so the flag must not depend on whether a frame is a hit. A hit's spots, or the
liquor around its crystal, can give it a ring that the blanks lack. Therefore only earlier frames decide about a frame,
never its own pixels, and they decide alike for a hit and a blank. A reducer that has just started flags nothing.

A ring is judged against its recent height for as long as crystals keep coming. That height follows a jet that drifts
out of the beam all the way down. So once the crystals have stopped too, the ring is judged against its greatest height.
"""

import math

import numpy as np

from beamloop.model.records import RowFlag, Table
from beamloop.science.jit import kernel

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
        ("highest_solvent", "<f8"),  # The greatest usual height since a steady ring was last learned anew.
        ("highest_background", "<f8"),  # At that moment.
    ],
    align=True,
)
_MOST_AVERAGED = 64
_STEADY_AFTER, _OFF_AFTER = 8, 2
_HITS_THAT_PROVE_SAMPLE = 10
_HITS_THAT_REPLACE_BLANKS = 64
_BLANKS_THAT_END_SAMPLE = 1000  # In a row. Hits that are rarer than this prove nothing.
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
        if state["blanks_in_a_row"] >= _BLANKS_THAT_END_SAMPLE and state["highest_solvent"]:
            state["blanks_in_a_row"] = 0
            state["solvent"], state["background"] = state["highest_solvent"], state["highest_background"]
            state["steady"], state["averaged"], state["hits_flagged"] = True, _MOST_AVERAGED, 0
        state["blanks_in_a_row"] = 0 if hit else state["blanks_in_a_row"] + 1
        if state["steady"] and state["absent_in_a_row"] >= _OFF_AFTER:
            row["flags"] |= RowFlag.NO_SOLVENT.value
            # Crystals show that the sample is still there, so now it comes without a ring.
            state["hits_flagged"] += hit
            if state["hits_flagged"] >= _HITS_THAT_PROVE_SAMPLE:
                state["steady"] = False
                state["averaged"] = state["present_in_a_row"] = state["hits_flagged"] = 0
        state["hits_in_a_row"] = state["hits_in_a_row"] + 1 if hit else 0
        # Hits are heard only where there are no blanks, and only if their spots cannot have made the ring.
        if not hit or (
            state["hits_in_a_row"] > _HITS_THAT_REPLACE_BLANKS
            and row["signal"] < row["solvent"] * shell_pixels
        ):
            _observe(row["solvent"], row["background"], states)


@kernel(nogil=False)
def _observe(solvent: float, background: float, states: Table) -> None:
    state = states[0]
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
    # The height of a ring that is not there comes out at up to a fifth of this noise.
    clear = state["solvent"] > 0.5 * math.sqrt(abs(state["background"]))
    lasting = state["present_in_a_row"] >= _STEADY_AFTER
    state["steady"] = clear and (lasting or state["steady"])
    if lasting:
        state["hits_flagged"] = 0
    is_learned = state["steady"] and state["averaged"] == _MOST_AVERAGED
    if is_learned and (is_new or state["solvent"] > state["highest_solvent"]):
        state["highest_solvent"], state["highest_background"] = state["solvent"], state["background"]
