"""Small NXmx masters, and a replay's set-up without its cluster."""

from contextlib import contextmanager

import h5py
import numpy as np

from beamloop.adapters.replay.setup import Request, prepare
from beamloop.science.cell import Cell
from beamloop.science.geometry import read_geometry

SHAPE = 8, 12
FLAG = 65535
# The beam meets the corner between columns 4 and 5, and rows 2 and 3.
CORNER_MM = 0.5, 0.3, 0.0
GEOMETRY = (
    "res = 10000\nadu_per_photon = 1\np/min_fs = 0\np/max_fs = 11\np/min_ss = 0\np/max_ss = 7\n"
    "p/corner_x = 5\np/corner_y = 3\np/fs = -x\np/ss = -y\n"
)


def frames(count, shape=SHAPE, dtype="u2"):
    """Every pixel of frame n holds n + 1."""
    return np.multiply.outer(np.arange(1, count + 1), np.ones(shape)).astype(dtype)


def put(group, name, value, **attributes):
    if name in group:
        del group[name]
    group[name] = value
    group[name].attrs.update(attributes)


def group_of(parent, name, nx_class):
    group = parent.require_group(name)
    group.attrs["NX_class"] = np.bytes_(nx_class)
    return group


def add_module(detector, name="module", origin=(0, 0), size=SHAPE, corner=CORNER_MM):
    module = group_of(detector, name, "NXdetector_module")
    module["data_origin"], module["data_size"] = origin, size
    along = {"transformation_type": "translation", "units": "mm"}
    put(module, "module_offset", 0.0, vector=[1, 0, 0], offset=corner, depends_on="../axes/z", **along)
    for axis, vector in ("fast", [-1, 0, 0]), ("slow", [0, -1, 0]):
        put(module, f"{axis}_pixel_direction", 0.1, vector=vector, depends_on="module_offset", **along)
    return module


def add_detector(instrument, name="detector", distance_mm=120.0):
    detector = group_of(instrument, name, "NXdetector")
    along = {"transformation_type": "translation", "units": "mm", "depends_on": "."}
    put(detector, "axes/z", distance_mm, vector=[0, 0, 1], **along)
    add_module(detector)
    return detector


@contextmanager
def master(path, data=None, names=("entry", "instrument", "detector", "beam", "data")):
    """Gives the detector's group, to be altered."""
    with h5py.File(path, "w") as file:
        entry = group_of(file, names[0], "NXentry")
        instrument = group_of(entry, names[1], "NXinstrument")
        put(group_of(instrument, names[3], "NXbeam"), "incident_wavelength", 1.0, units="angstrom")
        group_of(entry, names[4], "NXdata")
        if data is not None:
            entry[names[4]]["data"] = data
        yield add_detector(instrument, names[2])


def prepared(*paths, geometry=None, **options):
    """The geometry that the replay's cluster would get, and the files that it would be sent."""
    folder = paths[0].parent
    (folder / "a.cell").write_text(Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212").text())
    if geometry:
        (folder / "a.geom").write_text(geometry)
    _, files = prepare(Request(paths, folder / "a.cell", geometry and folder / "a.geom", **options), folder)
    return read_geometry(folder / "detector.geom"), files


def pixels(*paths, **options):
    return np.array([frame for file in prepared(*paths, **options)[1] for frame in file.frames()])


def flagged_at(frame):
    return np.argwhere(
        (frame == np.iinfo(frame.dtype).max) if frame.dtype.kind != "f" else np.isnan(frame)
    ).tolist()


def mask_at(*places, bits=2, shape=SHAPE):
    mask = np.zeros(shape, np.uint32)
    for place in places:
        mask[place] = bits
    return mask


def beam_pixel(geometry):
    return np.ravel(geometry.pixels(np.zeros((1, 3)))).round(4).tolist()
