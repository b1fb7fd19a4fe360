"""What the exported files hold, and which geometry they fit."""

import csv
import json
import re
from collections import Counter

import h5py
import hdf5plugin  # noqa: F401 (registers the filters that exported files use)
import numpy as np

from audit.patterns import AXES, DISTANCE_MM, PHOTON_EV, PIXEL_MM, SIDE


def _hits_in(path):
    with h5py.File(path) as file:
        return len(file["/entry_1/data_1/data"])


def read_counts(folder):
    """By file name: how many hits were exported, how many apart as disputed, and the frames without pixels."""
    disputed = set(folder.glob("disputed/**/*.cxi"))
    return {
        "exported": {path.stem: _hits_in(path) for path in set(folder.rglob("*.cxi")) - disputed},
        "exported_disputed": {path.stem: _hits_in(path) for path in disputed},
        "exported_without_pixels": {
            path.stem: [int(row["frame"]) for row in csv.DictReader(path.read_text().splitlines())]
            for path in folder.glob("without_pixels/*.csv")
        },
    }


def read_crystals(folder):
    """For each steady epoch's stream: its crystals, and the frames that have any."""
    found = {}
    for path in folder.glob("epoch_*.stream"):
        counts = [chunk.count("--- Begin crystal") for chunk in path.read_text().split("----- Begin chunk")]
        found[path.stem] = {"crystals": sum(counts), "frames": sum(map(bool, counts))}
    return found


def read_data_sets(folder):
    found = {}
    for path in folder.glob("data_sets/*"):
        hits, facts = (path / "hits.lst").read_text().splitlines(), (path / "data_set.json").read_text()
        found[path.name] = {
            "epochs": json.loads(facts)["epochs"],
            "listed": len(hits),
            "distinct": len({*hits}),
        }
    return found


def _named_geometry(text):
    """The one whose columns run as those of this geometry file do."""
    terms = re.findall(r"([-+]?[\d.]+)([xy])", re.search(r"/fs\s*=(.*)", text)[1])
    fs = tuple(sum(round(float(size)) for size, along in terms if along == axis) for axis in "xy")
    return next((name for name, axes in AXES.items() if axes[0] == fs), str(fs))


def _fitting_geometry(chunk):
    """Under which geometry the chunk's first lattice explains its peaks."""
    basis = [re.search(rf"{axis}star = (\S+) (\S+) (\S+)", chunk).groups() for axis in "abc"]
    lines = chunk.split("Peaks from peak search\n")[1].split("End of peak list")[0].splitlines()[1:]
    peaks = np.array([line.split()[:2] for line in lines], float) - SIDE / 2
    errors = {}
    for name, axes in AXES.items():
        ray = np.column_stack([peaks @ np.array(axes) * PIXEL_MM, np.full(len(peaks), DISTANCE_MM)])
        q_nm = (ray / np.linalg.norm(ray, axis=1)[:, None] - [0, 0, 1]) * PHOTON_EV / 1239.842
        indices = q_nm @ np.linalg.inv(np.array(basis, float))
        errors[name] = np.median(np.abs(indices - indices.round()).max(axis=1))
    return min(errors, key=errors.get) if min(errors.values()) < 0.15 else "none"


def read_geometries(folder):
    """For each steady epoch with a stream: the geometry of its file, and how many lattices fit each geometry."""
    found = {}
    for path in folder.glob("epoch_*.stream"):
        chunks = [chunk for chunk in path.read_text().split("----- Begin chunk")[1:] if "astar" in chunk]
        found[path.stem] = {
            "file": _named_geometry(path.with_suffix(".geom").read_text()),
            "lattices": Counter(map(_fitting_geometry, chunks)),
        }
    return found
