"""A simulated time series: every third shot is dark, and the others have one of sixteen delays, with jitter."""

import gemmi
import numpy as np

from beamloop.config.tags import TagsConfig
from beamloop.sim.scenario import Sample, Scenario
from tests.shots.rig import Rig

DELAYS, D_MIN_A = 16, 3.5
STATES = ("dark", *(f"after_{n}" for n in range(DELAYS)))  # Each has structure factors of its own.
CHANGES = np.linspace(0.0, 0.6, DELAYS)  # Their rms. Nothing has happened yet at the first delay.
BINS = f"-0.5:{DELAYS - 0.5}:{DELAYS}"


def time_series_rig(folder, **counts):
    changes = dict(zip(STATES[1:], CHANGES.tolist(), strict=True))
    sample = Sample(
        hit_prob=1, index_ok=(1, 1), all_reflections=True, d_min_a=D_MIN_A, tag_difference=changes
    )
    scenario = Scenario(sample=sample, tags=TagsConfig(STATES, "sender"))
    declared = {"pulse_id": "int", "delay_ps": "float"}
    return Rig(folder, scenario, declared, tags=TagsConfig(("off", "on"), "sender"), **counts)


def take_series(rig, n_frames):
    """The pipeline is told whether the laser fired, and afterwards what the timing tool measured."""
    frames, chance = rig.truth.frames(0, n_frames), np.random.default_rng(5)
    is_lit, delays = frames["frame"] % 3 > 0, chance.integers(DELAYS, size=n_frames)
    frames["tag"] = is_lit * (1 + delays)
    rig.send(frames, {"pulse_id": 1000 + frames["frame"]}, tags=is_lit)
    rig.client.add_values(
        {"pulse_id": 1000 + frames["frame"], "delay_ps": delays + chance.uniform(-0.4, 0.4, n_frames)}
    )
    return rig.settled()


def compared_with_truth(rig, folder):
    """For each delay: the correlations of its measured difference with every delay's true one, and its scale."""

    def read(name):
        mtz = gemmi.read_mtz_file(str(folder / f"{name}.mtz"))
        columns = (mtz.column_with_label(label).array for label in ("IMEAN", "N"))
        rows = zip(map(tuple, mtz.make_miller_array().tolist()), *columns, mtz.make_1_d2_array(), strict=True)
        return {
            hkl: (intensity, square)
            for hkl, intensity, count, square in rows
            if count >= 3 and square < D_MIN_A**-2
        }

    dark, correlations, scales = read("dark"), [], []
    for delay in range(DELAYS):
        lit = read(f"delay_ps_{delay}")
        hkl = sorted(dark.keys() & lit.keys())
        (off, squares), (on, _) = (np.array([its[it] for it in hkl]).T for its in (dark, lit))
        truths = np.array([rig.camera.intensities(np.array(hkl), tag) for tag in range(len(STATES))])
        shells = np.argsort(np.argsort(squares)) * 8 // len(hkl)
        means = (np.bincount(shells, off) / np.bincount(shells, truths[0]))[shells]
        changes = truths[2:] - truths[0]
        correlations.append([0.0, *np.corrcoef((on - off) / means, changes)[0, 1:]])
        strong = np.minimum(truths[0], truths[1 + delay]) > 0.5
        scales.append(np.median((on * truths[0])[strong] / (off * truths[1 + delay])[strong]))
    return np.array(correlations), np.array(scales)
