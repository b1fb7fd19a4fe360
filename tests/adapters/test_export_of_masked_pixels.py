"""What an epoch's files hold of pixels that are hidden, dead or saturated."""

import asyncio
import io
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import h5py
import numpy as np
import pytest
import zstandard

from beamloop.adapters.export import cxi
from beamloop.adapters.export.epoch_files import write_files
from beamloop.adapters.export.helpers import Team
from beamloop.adapters.export.nxmx import Sensor, master_at
from beamloop.adapters.export.pixel_flags import DEAD, SATURATED
from beamloop.adapters.export.render import Subject
from beamloop.adapters.export.source import Hits
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import local_nodes
from beamloop.model.epochs import Epoch
from beamloop.model.indexing import NO_CELL
from beamloop.model.records import CRYSTAL, FRAME_INFO, PEAK
from beamloop.science.geometry import parse_geometry, tiled_geometry
from beamloop.science.reducer import Reducer

SHAPE, FLAG = (64, 64), 65535
GEOMETRY = parse_geometry(f"flag_morethan = 9000\n{tiled_geometry(SHAPE, 0.1, 100, 8000).text()}")
MASK = np.indices(SHAPE)[1] >= 48


def frames_with_a_spot(places):
    frames = np.random.default_rng(0).poisson(2, (len(places), *SHAPE)).astype(np.uint16)
    for frame, place in zip(frames, places, strict=True):
        frame[place - 1 : place + 2, place - 1 : place + 2] = 500
    return frames


def export(folder, frames, places, flags, group_size=100, helpers=1, mask_file=True):
    """Returns the CXI file. Each frame has one peak, at its place on the diagonal."""
    (folder / "a.geom").write_text(GEOMETRY.text())
    addresses = (f"127.0.0.1:{port}" for port in count(20000, 2))
    cluster = Cluster(
        DetectorConfig(str(folder / "a.geom"), 100.0),
        instrument=InstrumentConfig(counter=next(addresses)),
        indexing=IndexingConfig(),
        node=local_nodes({}, addresses),
    )
    info, peaks = np.zeros(len(frames), FRAME_INFO), np.zeros(len(frames), PEAK)
    info["frame"], info["photon_ev"], peaks["fs"], peaks["ss"] = range(len(frames)), np.nan, places, places
    reducer = Reducer(GEOMETRY, mask=MASK)

    async def groups():
        for first in range(0, len(frames), group_size):
            some = slice(first, first + group_size)
            records = reducer.reduce(1, frames[some], info[some], keep_pixels=True)
            records.rows["n_peaks"] = 1
            pixels, none = np.frombuffer(records.bulk, np.uint8), np.zeros(len(records.rows), np.int64)
            yield Hits(records.rows, peaks[some], pixels, none, np.zeros(0, CRYSTAL))

    np.save(file := io.BytesIO(), MASK)
    stored_mask = zstandard.compress(file.getvalue()) if flags and mask_file else b""
    epoch = Epoch(0, "steady", 1, 0, len(frames), {}, cell=NO_CELL)
    subject = Subject(
        cluster, epoch, None, GEOMETRY.text(), True, True, most_peaks=1, flags=flags, mask_file=stored_mask
    )
    with ThreadPoolExecutor(helpers) as pool:
        asyncio.run(write_files(subject, groups(), folder, Team(pool, helpers), id, id))
    return folder / "epoch_0000.cxi"


def faulty_frames():
    """Each has a dead pixel outside the mask and one under it, and a hot one. The first is over the limit."""
    frames = frames_with_a_spot([20, 30, 40])
    frames[:, 5, 5], frames[:, 5, 55], frames[:, 9, 55], frames[0, 20, 20] = FLAG, FLAG, 40_000, 10_000
    return frames


def test_a_cxi_file_has_every_count_and_the_mask_beside_it(tmp_path):
    frames = faulty_frames()
    with h5py.File(export(tmp_path, frames, [20, 30, 40], False)) as file:
        assert np.array_equal(file[cxi.DATA], np.where(frames == FLAG, 0, frames))
        assert np.array_equal(file[cxi.MASK], MASK | (frames > 9000))
        assert np.array_equal(file[cxi.NO_COUNT], frames == FLAG)


@pytest.mark.parametrize("mask_file", [True, False])
def test_a_master_hides_every_masked_pixel_and_has_the_counts_under_the_epochs_mask(tmp_path, mask_file):
    frames = faulty_frames()
    path = export(tmp_path, frames, [20, 30, 40], True, mask_file=mask_file)
    master = tmp_path / "a.nxs"
    master.write_bytes(master_at(master, path, np.arange(3), GEOMETRY, "sample", Sensor()))
    expected = np.where((frames == FLAG) | (MASK & (not mask_file)), DEAD, frames.astype(np.int32))
    expected[0, 20, 20] = SATURATED
    with h5py.File(master) as file:
        assert np.array_equal(file["entry/data/data"], expected)
        dead_bit, user_bit = 2 * (expected == DEAD).all(axis=0), 256 * (MASK & mask_file)
        assert np.array_equal(file["entry/instrument/detector/pixel_mask"], dead_bit | user_bit)


@pytest.mark.parametrize(("group_size", "helpers"), [(100, 1), (1, 1), (3, 4), (11, 2)])
def test_a_pixel_saturates_until_it_dies_however_the_hits_are_grouped(tmp_path, group_size, helpers):
    places = [20 if number in (3, 21, 26, 39) else 40 for number in range(40)]
    frames = frames_with_a_spot(places)
    frames[3, 20, 20] = frames[21:, 20, 20] = FLAG
    with h5py.File(export(tmp_path, frames, places, True, group_size, helpers)) as file:
        assert (
            file[cxi.DATA][:, 20, 20].tolist()
            == [*frames[:3, 20, 20], SATURATED, *frames[4:21, 20, 20]] + [DEAD] * 19
        )
