"""Notices that the solvent ring has gone, which means that the jet is off.

Flagged frames are left out of rates, so the flag must not depend on whether a frame is a hit. A hit's spots, or the
liquor around its crystal, can give it a ring that the blanks lack. Therefore only earlier frames decide about a frame,
never its own pixels, and they decide alike for a hit and a blank. The first frames are never flagged.

A ring is judged against its usual height, which follows a jet that drifts out of the beam all the way down. So once no
trace of the ring is left, it is judged against its greatest height. Two things show that the jet runs though its ring
has fallen: crystals that keep coming, and a lower ring that lasts, unless the crystals stopped when it fell.

Two states look the same with and without a jet: a weak ring that came just as the crystals stopped, and neither ring
nor crystals since the start. Their frames are flagged too, so that they give no rate, and the blanks get `JET_UNKNOWN`.

A lane that is behind reduces new frames before old ones. So the state is kept as it was after each recent call, and a
call goes on from that of the nearest frames that were captured before its own. Frames that another thread has only just
overtaken go on from that thread's state, or the slower hits would be heard less than the blanks.
"""

import math
from typing import Any

import numpy as np

from beamloop.model.records import RowFlag, Table
from beamloop.model.ring_height import RingHeight
from beamloop.science.compile.jit import kernel, step

_STATE = np.dtype(
    [
        ("solvent", "<f8"),  # The usual height of the ring.
        ("background", "<f8"),
        ("averaged", "<i8"),  # How many frames are in those two.
        ("steady", "?"),  # The ring has been seen in many frames in a row, so its absence means something.
        ("present_in_a_row", "<i8"),
        ("absent_in_a_row", "<i8"),
        ("absent_from", "<i8"),  # The first frame of that row.
        ("hits_in_a_row", "<i8"),
        ("hits_flagged", "<i8"),
        ("hit_had_ring", "?"),  # The last flagged frame was a hit with a ring of its own.
        ("hits", "<i8"),
        ("blanks_in_a_row", "<i8"),
        ("proved_by_hits", "?"),  # Crystals keep coming without a steady ring.
        ("recent_solvent", "<f8"),  # Unlike the usual height, it takes in the frames without a ring.
        ("recent_background", "<f8"),
        ("frames_in_full_jet", "<f8"),  # Lately, while the ring had over half its greatest height.
        ("hits_in_full_jet", "<f8"),
        ("highest_solvent", "<f8"),  # The greatest usual height since a steady ring was last learned anew.
        ("highest_background", "<f8"),  # At that moment.
        ("own", "?"),  # These frames have given or overturned a height, so none is inherited any more.
    ],
    align=True,
)
_END = np.dtype(
    [("run", "<i8"), ("frame", "<i8"), ("time_s", "<f8")]
)  # The newest frame that a state has heard.
_HEIGHTS = ["solvent", "background", "highest_solvent", "highest_background"]
_MOST_AVERAGED = 64
_STEADY_AFTER, _OFF_AFTER = 8, 2
_LEAST_RING = 0.3  # Of its usual height.
_HITS_THAT_PROVE_SAMPLE = 10
_HITS_THAT_REPLACE_BLANKS = 64
# The crystals have stopped after this many blanks in a row, and this many times the full jet's gap between two hits.
_BLANKS_THAT_END_SAMPLE, _GAPS_THAT_END_SAMPLE = 1000, 30
_HITS_REMEMBERED = 16
_LOWER_RING_AFTER = 5 * _MOST_AVERAGED  # By then the recent height holds under 1% of the ring before.
_BLANKS_BEFORE_DOUBT = 100  # At a start without a ring. A dry sample mostly gives a hit by then.
# A trace is over this share of the greatest height, and of a pixel's noise. No ring gives up to a fifth of that noise.
_TRACE_OF_HIGHEST, _TRACE_OF_NOISE = 0.05, 0.25
_STATES_KEPT, _OVERTAKEN_S = 1024, 0.05
_SHELLS = 16  # The ring's height is measured on about one of so many parts of the detector.


class SolventRing:
    """Remembers how high the ring has been. A sample without a ring is not reported as absent after ten hits."""

    def __init__(self, n_pixels: int, *, calibrated: bool = False) -> None:
        """`n_pixels` counts those that no mask hides. A mask changes the height, which holds for one `view`."""
        self._shell_pixels, self.view = n_pixels / _SHELLS, (n_pixels, calibrated)
        self._states = np.zeros(_STATES_KEPT, _STATE)
        self._ends = np.zeros(_STATES_KEPT, _END)
        self._ends["run"] = np.iinfo(np.int64).max
        self._latest = np.zeros(1, np.int64)  # The place of the one that was made last.
        self._told: RingHeight | None = None

    def height(self) -> RingHeight | None:
        """None until its own frames have shown it. The answer stays the same while the ring hardly changes."""
        state = self._states[self._latest][0]
        if state["own"]:
            known = state["steady"] and state["averaged"] == _MOST_AVERAGED
            now = RingHeight(*self.view, *(float(state[name]) for name in _HEIGHTS if known))
            if not (self._told and self._told.is_near(now)):
                self._told = now
        return self._told

    def inherit(self, height: RingHeight) -> None:
        """Judge by the height that another process measured, unless there is one already."""
        if (height.n_pixels, height.calibrated) == self.view and height.highest_solvent > 0:
            heights = [getattr(height, name) for name in _HEIGHTS]
            fields = ["steady", "averaged", "recent_solvent", "recent_background", *_HEIGHTS]
            lacking = ~self._states["own"] & (self._states["highest_solvent"] == 0)
            # In one step, since other threads may be reducing.
            self._states[fields][lacking] = (True, _MOST_AVERAGED, *heights[:2], *heights)

    def flag_absent(self, run: int, rows: Table, min_peaks: int) -> None:
        if len(rows):
            _follow_ring(run, rows, min_peaks, self._shell_pixels, self._states, self._ends, self._latest)


@step(forceinline=True)
def _branch_off(run: int, rows: Table, states: Table, ends: Table, latest: Table) -> int:
    """The place of a new copy of the state before these frames. If none is known, it is a copy of the latest."""
    first, last = rows[0], rows[len(rows) - 1]
    before, nearest_run, nearest_frame = latest[0], -1, -1
    for age in range(_STATES_KEPT):
        place = (latest[0] + _STATES_KEPT - age) % _STATES_KEPT
        end = ends[place]
        is_before = end["run"] < run or (end["run"] == run and end["frame"] <= first["frame"])
        has_overtaken = end["run"] == run and abs(end["time_s"] - first["time_s"]) < _OVERTAKEN_S
        if (is_before or has_overtaken) and (end["run"], end["frame"]) > (nearest_run, nearest_frame):
            before, nearest_run, nearest_frame = place, end["run"], end["frame"]
    place = (latest[0] + 1) % _STATES_KEPT
    latest[0], states[place], ends[place] = place, states[before], ends[before]
    if nearest_run != run:
        states[place]["absent_from"] = 0
    if nearest_run != run or nearest_frame <= last["frame"]:
        ends[place]["run"], ends[place]["frame"], ends[place]["time_s"] = run, last["frame"], last["time_s"]
    return int(place)


@kernel(nogil=False)
def _follow_ring(
    run: int, rows: Table, min_peaks: int, shell_pixels: float, states: Table, ends: Table, latest: Table
) -> None:
    state = states[_branch_off(run, rows, states, ends, latest)]
    for row in rows:
        if row["monitor"] <= 0:
            continue
        hit = row["n_found"] >= min_peaks
        if state["highest_solvent"]:
            _revise_usual_height(state)
        has_gone = state["steady"] and state["absent_in_a_row"] >= _OFF_AFTER
        if has_gone and row["frame"] < state["absent_from"]:  # It was captured while the jet still ran.
            continue
        if has_gone or _has_shown_nothing(state):
            row["flags"] |= RowFlag.NO_SOLVENT.value
            is_blank = not row["flags"] & RowFlag.HIT.value
            if is_blank and (
                not has_gone or _is_trace(row["solvent"], row["background"], state["highest_solvent"])
            ):
                row["flags"] |= RowFlag.JET_UNKNOWN.value
        _count_gap(hit, state)
        if has_gone:
            # Crystals show that the sample is still there, so now it comes without a ring.
            state["hits_flagged"] += _shows_sample_without_ring(hit, row["solvent"], state)
            if state["hits_flagged"] >= _HITS_THAT_PROVE_SAMPLE:
                state["proved_by_hits"] = True
                _learn_anew(state)
        state["hits_in_a_row"] = state["hits_in_a_row"] + 1 if hit else 0
        # Hits are heard only where there are no blanks, and only if their spots cannot have made the ring.
        if not hit or (
            state["hits_in_a_row"] > _HITS_THAT_REPLACE_BLANKS
            and row["signal"] < row["solvent"] * shell_pixels
        ):
            _observe(row["solvent"], row["background"], state)
            if state["absent_in_a_row"] == 1:
                state["absent_from"] = row["frame"]


@step(forceinline=True)
def _shows_sample_without_ring(hit: bool, solvent: float, state: Any) -> bool:
    """Hits with a ring may be those of a jet that is back. They count only once the next frame has no ring."""
    has_ring = solvent >= _LEAST_RING * state["solvent"]
    shows = hit or state["hit_had_ring"]
    state["hit_had_ring"] = hit and has_ring
    return bool(shows and (not has_ring or state["hits_in_a_row"] > _HITS_THAT_REPLACE_BLANKS))


@step(forceinline=True)
def _has_shown_nothing(state: Any) -> bool:
    """Whether there has been no ring since the start, and too few hits to prove a sample without one."""
    enough = _BLANKS_THAT_END_SAMPLE if state["hits"] else _BLANKS_BEFORE_DOUBT
    return bool(
        state["hits"] < _HITS_THAT_PROVE_SAMPLE
        and state["blanks_in_a_row"] >= enough
        and not (state["steady"] or state["highest_solvent"])
        and not _is_trace(state["recent_solvent"], state["recent_background"], 0.0)
    )


@step(forceinline=True)
def _is_trace(solvent: float, background: float, highest_solvent: float) -> bool:
    noise = math.sqrt(abs(background))
    return bool(solvent > max(_TRACE_OF_HIGHEST * highest_solvent, _TRACE_OF_NOISE * noise))


@step(forceinline=True)
def _revise_usual_height(state: Any) -> None:
    """Accept a lower ring that has lasted, or go back to the greatest height if ring and crystals have both gone."""
    usual_gap = state["frames_in_full_jet"] / (state["hits_in_full_jet"] + 1)
    if state["blanks_in_a_row"] >= max(_BLANKS_THAT_END_SAMPLE, _GAPS_THAT_END_SAMPLE * usual_gap):
        state["proved_by_hits"], state["hits_flagged"] = False, 0
    if _is_trace(state["recent_solvent"], state["recent_background"], state["highest_solvent"]):
        # If the crystals stopped just when the ring fell, the jet has gone, and the trace may be that of a window.
        had_no_crystals = state["blanks_in_a_row"] - state["absent_in_a_row"] >= _BLANKS_THAT_END_SAMPLE
        has_crystals = state["blanks_in_a_row"] < state["absent_in_a_row"]
        if state["absent_in_a_row"] >= _LOWER_RING_AFTER and (has_crystals or had_no_crystals):
            _learn_anew(state)
    elif not state["proved_by_hits"]:
        state["solvent"], state["background"] = state["highest_solvent"], state["highest_background"]
        state["steady"], state["averaged"] = True, _MOST_AVERAGED


@step(forceinline=True)
def _learn_anew(state: Any) -> None:
    state["steady"], state["own"] = False, True
    state["averaged"] = state["present_in_a_row"] = state["hits_flagged"] = 0


@step(forceinline=True)
def _count_gap(hit: bool, state: Any) -> None:
    state["hits"] += hit
    state["blanks_in_a_row"] = 0 if hit else state["blanks_in_a_row"] + 1
    if state["recent_solvent"] > state["highest_solvent"] / 2:
        state["frames_in_full_jet"] += 1
        state["hits_in_full_jet"] += hit
        if state["hits_in_full_jet"] >= _HITS_REMEMBERED:
            state["frames_in_full_jet"] /= 2
            state["hits_in_full_jet"] /= 2


@step(forceinline=True)
def _observe(solvent: float, background: float, state: Any) -> None:
    state["recent_solvent"] += (solvent - state["recent_solvent"]) / _MOST_AVERAGED
    state["recent_background"] += (background - state["recent_background"]) / _MOST_AVERAGED
    # A weak pulse lowers the ring and the background alike.
    dimmer = background / state["background"]
    absent = (
        state["averaged"] > 0
        and solvent < _LEAST_RING * state["solvent"]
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
    state["own"] |= is_learned
    if is_learned and is_new:
        state["proved_by_hits"] = False
    if is_learned and (is_new or state["solvent"] > state["highest_solvent"]):
        state["highest_solvent"], state["highest_background"] = state["solvent"], state["background"]
