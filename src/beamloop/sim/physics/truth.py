"""What is in each frame, without its pixels.

The truth is a function of the scenario and of the phases, which say what the sample and the knobs were from when. A
phase must be added before anyone asks about a frame that it covers; then every process gets the same answers, in any
order and in any pieces.
"""

import bisect
from typing import Self

import msgspec
import numpy as np
import numpy.typing as npt

from beamloop.model.records import FRAME_INFO, Table
from beamloop.sim.physics.chance import Chance, Floats
from beamloop.sim.physics.jet import JET_STEP_S, LEAST_OVERLAP, Jet
from beamloop.sim.physics.timing import Integers, Timing
from beamloop.sim.scenario import Sample, Scenario, Setting
from beamloop.sim.trace import read_trace

MAX_HIT_PROB = 0.98
MOVING = -1
# Backgrounds come from pools, so the ring has only these heights. Two neighbours take turns to give the right mean.
RING_SHARES = np.geomspace(1, LEAST_OVERLAP, 17)

FRAME_TRUTH = np.dtype(
    [
        ("tick", "<i8"),
        ("series", "<u2"),
        ("frame", "<i8"),
        ("t", "<f8"),
        ("slot", "<u2"),
        ("lane", "<u2"),
        ("tag", "u1"),  # Its place among the scenario's names.
        ("phase", "<i4"),
        ("setting", "<i4"),  # Its place in the scenario, or MOVING.
        ("beam", "?"),
        ("jet", "?"),
        ("overlap", "<f4"),  # The factor on hits and ring that the jet's place gives.
        ("ring", "u1"),  # Its place in `RING_SHARES`.
        ("hit_prob", "<f4"),  # The chance that this frame had of a crystal.
        ("crystals", "u1"),
        ("indexable", "?"),
        ("second_cell", "?"),
        ("crystal", "<i8"),  # Frames that show the same crystal share this number.
    ]
)


class Phase(msgspec.Struct, frozen=True):
    start_s: float
    sample: Sample
    distance_mm: float  # As the knob reads.
    jet_um: float = 0.0

    @property
    def true_distance_mm(self) -> float:
        return self.distance_mm * (1 + self.sample.distance_error)


class Truth:
    def __init__(self, scenario: Scenario) -> None:
        """The starting setting lasts until `add` and `label` say otherwise."""
        self.scenario = scenario
        self.chance = Chance(scenario.seed)
        self.timing = Timing(scenario)
        self.phases = [
            Phase(0.0, scenario.samples()[0], scenario.instrument.distance_mm, scenario.instrument.jet_um)
        ]
        self.labels = [(0.0, 0)]
        self._jet = Jet(self.chance, lambda t: self.phases[self.phase_at(t)].sample)

    @classmethod
    def scripted(cls, scenario: Scenario) -> Self:
        """The truth if every setting is carried out at exactly its time."""
        truth = cls(scenario)
        for place, (setting, sample) in list(
            enumerate(zip(scenario.setting, scenario.samples(), strict=True))
        )[1:]:
            settled_s = setting.at_s + setting.move_s + setting.lag_s
            truth.label(setting.at_s, MOVING)
            truth.label(settled_s, place)
            knobs = (
                _after(setting, knob, getattr(truth.phases[-1], knob)) for knob in ("distance_mm", "jet_um")
            )
            truth.add(Phase(settled_s, sample, *knobs))
        return truth

    def add(self, phase: Phase) -> None:
        self.phases.append(phase)

    def label(self, start_s: float, setting: int) -> None:
        """From this time, frames belong to this setting. Labels change nothing in the frames."""
        self.labels = [*(label for label in self.labels if label[0] < start_s), (start_s, setting)]

    def phase_at(self, t: float) -> int:
        return max(bisect.bisect_right(self.phases, t, key=lambda phase: phase.start_s) - 1, 0)

    def frames(self, first_tick: int, end_tick: int) -> Table:
        """A `FRAME_TRUTH` row for each frame that these ticks make."""
        parts = [np.empty(0, FRAME_TRUTH)]
        for number, series in enumerate(self.timing.series):
            ticks = np.arange(max(first_tick, series.first_tick), min(end_tick, series.end_tick))
            if not len(ticks):
                continue
            rows = np.zeros(len(ticks), FRAME_TRUTH)
            rows["tick"], rows["series"], rows["slot"] = ticks, number, self.timing.slots(ticks)
            rows["frame"] = ticks - series.first_tick + series.first_frame
            rows["t"] = t = self.timing.capture_s(ticks)
            rows["lane"] = self.timing.lanes(ticks, rows["frame"])
            rows["tag"] = self._tags(rows)
            starts, settings = zip(*self.labels, strict=True)
            rows["setting"] = np.array(settings)[np.searchsorted(starts, t, "right") - 1]
            first, last = self.phase_at(t[0]), self.phase_at(t[-1])
            cuts = np.searchsorted(t, [phase.start_s for phase in self.phases[first + 1 : last + 1]])
            for place, part in enumerate(np.split(rows, cuts), first):
                if len(part):
                    part["phase"] = place
                    self._fill(part, place)
            parts.append(rows)
        return parts[-1] if len(parts) == 2 else np.concatenate(parts)

    def during(self, t: Floats, kind: str) -> npt.NDArray[np.bool_]:
        inside = np.zeros(len(t), bool)
        for event in self.scenario.events(kind):
            inside |= (event.at_s <= t) & (t < event.until_s)
        return inside

    def _tags(self, rows: Table) -> Integers | int:
        """A sender gives its frames the tags in turn."""
        tags = self.scenario.tags
        if not tags.names:
            return 0
        cycle = np.array([tags.names.index(name) for name in tags.pattern or tags.names])
        return np.asarray(cycle[rows["slot" if tags.by == "slot" else "frame"] % len(cycle)])

    def _fill(self, rows: Table, phase: int) -> None:
        t, chance, sample = rows["t"], self.chance, self.phases[phase].sample
        jet_factor, jet_runs = self._jet.at(t, sample)
        rows["beam"] = ~self.during(t, "beam_off")
        rows["jet"] = jet_runs & ~self.during(t, "jet_off")
        slot_factors = np.array(self.scenario.detector.slot_hit_factor)
        hit_prob = sample.hit_prob * jet_factor
        rows["overlap"] = 1
        if sample.jet_width_um:
            rows["overlap"] = overlap = self._jet.overlap(t, sample, self.phases[phase].jet_um)
            turn = (t // JET_STEP_S * 0.618034) % 1  # Multiples of the golden ratio spread evenly.
            rows["ring"] = np.interp(-overlap, -RING_SHARES, np.arange(len(RING_SHARES))) + turn
            hit_prob *= overlap
        if sample.upset and phase:  # No move led to the first phase.
            hit_prob *= np.exp(sample.upset * np.exp((self.phases[phase].start_s - t) / sample.upset_tau_s))
        if sample.trace:
            trace = read_trace(sample.trace)
            hit_prob *= trace[rows["frame"] % len(trace)]
        hit_prob *= slot_factors[rows["frame"] % len(slot_factors)]
        if factors := sample.tag_hit_factor:
            hit_prob *= np.array([factors.get(name, 1.0) for name in self.scenario.tags.names])[rows["tag"]]
        for event in self.scenario.events("settling"):
            progress = (t - event.at_s) / min(event.for_s, self.scenario.duration_s)
            hit_prob *= np.where((progress >= 0) & (progress < 1), 1 + (event.hit_factor - 1) * progress, 1)
        rows["hit_prob"] = hit_prob = np.minimum(hit_prob, MAX_HIT_PROB) * (rows["beam"] & rows["jet"])
        rows["crystal"] = crystal = self._crystal_numbers(rows["tick"], sample.repeat_frames)
        hits = np.flatnonzero(chance.uniform("hit", crystal) < hit_prob)
        crystal = crystal[hits]
        several = chance.happens("several", crystal, sample.multi_lattice_frac)
        rows["crystals"][hits] = 1 + several + (several & chance.happens("three", crystal, 0.3))
        single_ok, several_ok = sample.index_ok
        rows["indexable"][hits] = chance.uniform("indexable", crystal) < np.where(
            several, several_ok, single_ok
        )
        rows["second_cell"][hits] = chance.happens("second cell", crystal, sample.second_cell_frac)

    def _crystal_numbers(self, ticks: Integers, repeat_frames: float) -> Integers:
        """The first tick of the run that each tick is in."""
        if repeat_frames == 1:
            return ticks
        # A run longer than this has a chance of e^-40.
        earlier = np.arange(max(ticks[0] - int(40 * repeat_frames), 0), ticks[-1] + 1)
        begins = self.chance.happens("new crystal", earlier, 1 / repeat_frames)
        return np.maximum.accumulate(np.where(begins, earlier, 0))[-len(ticks) :]


def frame_info(frames: Table) -> Table:
    """The part of the truth that the pipeline is told."""
    info = np.zeros(len(frames), FRAME_INFO)
    info["frame"], info["time_s"], info["slot"] = frames["frame"], frames["t"], frames["slot"]
    info["lane"], info["monitor"], info["photon_ev"] = frames["lane"], frames["beam"], np.nan
    return info


def _after(setting: Setting, knob: str, value: float) -> float:
    if setting.knob != knob:
        return value
    if setting.stalls_at is not None:
        return setting.stalls_at
    return float(setting.value or 0.0) + (value if setting.relative else 0.0)
