"""slsReceiver's raw files in `calibrate` and `replay`, and its stream between real sockets and a real cluster."""

import asyncio
import json
import subprocess
import sys
from contextlib import ExitStack, suppress

import numpy as np
import pytest
import zmq

from beamloop.adapters.files import open_frames
from beamloop.adapters.files.sls_raw import open_sls_raw
from beamloop.adapters.replay.run import replay
from beamloop.adapters.replay.setup import Request, prepare
from beamloop.api.client.client import connect
from beamloop.cli.calibrate import calibrate
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.model.records import FRAME_INFO, Kind, reduction_version
from beamloop.net.access import folder_of
from beamloop.science.calibration import Jungfrau, read_calibration
from beamloop.science.geometry import tiled_geometry
from beamloop.science.pixels import MASKED, decompress
from beamloop.science.reducer import Reducer
from beamloop.storage.offline import read_folder
from tests.adapters.sls import Detector
from tests.adapters.test_dectris_system import CELL, PHOTON_EV
from tests.science import patterns
from tests.science.frames import add_spots

CELL_3 = 3 << 8
DETECTOR = Detector(settings=CELL_3)
GEOMETRY = tiled_geometry(DETECTOR.shape, 0.15, 100.0, PHOTON_EV, (2, 1))
PEDESTAL = np.random.default_rng(0).integers(2000, 2400, (3, *DETECTOR.shape))
GAIN = np.broadcast_to(np.array([40, -1.5, -0.1])[:, None, None], PEDESTAL.shape)
LOST = {(1, 2): [0, 30], (2, 0): None}


def rows_lost(index, lost=LOST):
    packets = np.zeros((DETECTOR.n_ports, 64), bool)
    for (_, port), own in (it for it in lost.items() if it[0][0] == index):
        packets[port, slice(None) if own is None else list(own)] = True
    return packets.ravel().repeat(4)[:, None]


@pytest.fixture
def crystals(tmp_path):
    """The photons and words of four hits, with the files that they need."""
    random, photons = np.random.default_rng(1), []
    for _ in range(4):
        q = patterns.crystal(random, CELL, 100, cell_error=0)[0]
        spots = np.transpose(GEOMETRY.pixels(q, photon_ev=PHOTON_EV))
        mean = add_spots(np.full(DETECTOR.shape, 0.3), spots[np.isfinite(spots).all(1)], 80)
        photons.append(random.poisson(mean).clip(0, 25))
    (tmp_path / "a.geom").write_text(GEOMETRY.text())
    (tmp_path / "a.cell").write_text(CELL.text())
    Jungfrau(PEDESTAL, GAIN, PHOTON_EV, storage_cell=3).save(tmp_path / "a.npz")
    return photons, np.rint(PEDESTAL[0] + np.array(photons) * 0.04 * PHOTON_EV).astype(np.uint16)


def test_ports_are_joined_by_number_across_files_and_what_was_not_caught_is_masked(tmp_path):
    frames = np.random.default_rng(0).integers(1, 9999, (7, *DETECTOR.shape), np.uint16)
    lost = {(0, 1): None, (2, 3): [5, 63], (3, 2): range(64), (4, 0): None, (4, 1): None, (4, 2): [0]}
    master = DETECTOR.write(tmp_path, "a_d1[x]", frames, lost)
    cut = tmp_path / "a_d1[x]_d3_f1_0.raw"
    cut.write_bytes(cut.read_bytes()[:-1])
    file = open_frames(master, None)
    assert file.events.tolist() == [0, 1, 2, 3, 5, 6]
    for index, frame in zip(file.events, file.frames(), strict=True):
        assert np.array_equal(frame, np.where(rows_lost(index, lost | {(6, 3): None}), 0xFFFF, frames[index]))
    assert "1 frames are left out" in file.notes[0]
    assert "4 frames lack packets" in file.notes[1]


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"Detector Type": "Eiger"}, "Only a JUNGFRAU"),
        ({"Receiver Roi": {"xmin": 0, "xmax": 9, "ymin": 0, "ymax": 9}}, "cropped"),
        ({"Geometry": 4}, "Cannot read"),
        ({"lost": {(0, 2): None, (1, 2): None}}, "no files of port 2"),
        ({"firsts": {1: 502}}, "numbers its frames differently"),
        ({"settings": [CELL_3, 4 << 8]}, "storage cell 3"),
        ({"settings": [CELL_3 | 1] * 2}, "high gain"),
    ],
)
def test_files_that_would_give_wrong_photons_are_refused(tmp_path, crystals, changes, cause):
    master = DETECTOR.write(tmp_path, "run", crystals[1][:2], **changes)
    with pytest.raises(InputError, match=cause):
        prepare(Request([master], None, tmp_path / "a.geom", calibration=tmp_path / "a.npz"), tmp_path)


def test_files_of_a_module_that_missed_a_trigger_are_refused(tmp_path):
    master = DETECTOR.write(tmp_path, "run", np.ones((5, *DETECTOR.shape), np.uint16))
    with (tmp_path / "run_d2_f1_0.raw").open("r+b") as file:
        file.seek(24)
        file.write((50_007).to_bytes(8, "little"))
    with pytest.raises(InputError, match=r"Port 2 .* numbers its frames differently"):
        open_frames(master, None)


def test_a_frame_that_lacks_packets_has_another_reduction_unless_the_mask_hides_them(crystals):
    frames = [np.where(rows_lost(index), np.uint16(0xFFFF), it) for index, it in enumerate(crystals[1])]
    for hidden, as_whole in (0, [True, False, False, True]), (2, [True, False, True, True]):
        mask = np.broadcast_to(rows_lost(hidden), DETECTOR.shape)
        reducer = Reducer(GEOMETRY, Jungfrau(PEDESTAL, GAIN, PHOTON_EV), mask)
        for given in frames, np.array(frames):
            rows = reducer.reduce(0, given, np.zeros(4, FRAME_INFO)).rows
            assert (rows["reduction"] == reduction_version(reducer.digest)).tolist() == as_whole
            assert rows["pixel_bytes"].all()


def test_raw_files_need_a_calibration(tmp_path, crystals):
    master = DETECTOR.write(tmp_path, "run", crystals[1][:1])
    with pytest.raises(InputError, match="need a calibration"):
        prepare(Request([master], None, tmp_path / "a.geom"), tmp_path)


def test_lost_packets_stay_out_of_pedestals_and_the_calibration_names_its_storage_cell(tmp_path):
    stages = np.arange(36) % 3
    darks = [(PEDESTAL[it] + (0, 0x4000, 0xC000)[it]).astype(np.uint16) for it in stages]
    for index, dark in enumerate(darks):
        dark += np.uint16(900) * rows_lost(index)
    master = DETECTOR.write(tmp_path, "dark", darks, LOST, [CELL_3 | it << 12 for it in stages.tolist()])
    np.save(tmp_path / "gain.npy", GAIN)
    calibrate(PHOTON_EV, [master], gain=[tmp_path / "gain.npy"], out=tmp_path / "made.npz")
    made = read_calibration(tmp_path / "made.npz")
    assert np.array_equal(made.pedestal, PEDESTAL)
    assert made.storage_cell == 3
    burst = DETECTOR.write(tmp_path, "burst", darks[:2], settings=[15 << 8, 0])
    with pytest.raises(InputError, match="0 dark frames in gain stage G0 of storage cell 0"):
        calibrate(PHOTON_EV, [burst], gain=[tmp_path / "gain.npy"], out=tmp_path / "made.npz")


@pytest.mark.system
def test_a_replay_indexes_raw_files(tmp_path, crystals):
    master = DETECTOR.write(tmp_path, "run", crystals[1], LOST)
    options = ["--geom", "a.geom", "--cell", "a.cell", "--calibration", "a.npz", "--json"]
    output = subprocess.check_output(
        [sys.executable, "-m", "beamloop", "replay", master, *options], cwd=tmp_path
    )
    result = json.loads(output.splitlines()[-1])
    assert result["remote"]["indexed"] == 4
    assert "reduction: left out: 2 frames" in " ".join(result["warnings"])


@pytest.mark.system
def test_a_replay_ends_if_the_calibration_has_become_that_of_another_cell(tmp_path, crystals):
    master = DETECTOR.write(tmp_path, "run", crystals[1])
    (folder := tmp_path / "replay").mkdir()
    request = Request([master], tmp_path / "a.cell", tmp_path / "a.geom", calibration=tmp_path / "a.npz")
    path, files = prepare(request, folder)
    cluster = read_cluster(path)
    Jungfrau(PEDESTAL, GAIN, PHOTON_EV, 5).save(cluster.path(cluster.detector.calibration))
    with pytest.raises(BeamloopError, match="not from storage cell 5"):
        asyncio.run(replay(path, files, lambda _: None))


@pytest.mark.system
def test_the_gateway_stores_exact_photons_from_real_sockets_across_a_restart_of_the_receivers(
    tmp_path, crystals
):
    (photons, words), addresses = crystals, free_addresses()
    ports = [next(addresses) for _ in range(DETECTOR.n_ports)]
    detector = DetectorConfig("a.geom", 10.0, calibration="a.npz", stream_delay_s=0.1)
    instrument = InstrumentConfig(next(addresses), counter_lag_s=0.25)
    path = tmp_path / "cluster.toml"
    write_cluster(Cluster(detector, instrument, IndexingConfig("a.cell"), local_nodes({}, addresses)), path)
    cluster = read_cluster(path)

    def acquire(first_number):
        with zmq.Context() as context, ExitStack() as stack:
            sockets = [stack.enter_context(context.socket(zmq.XPUB)) for _ in ports]
            for socket, address in zip(sockets, ports, strict=True):
                socket.rcvtimeo = socket.linger = 60_000
                socket.bind(f"tcp://{address}")
                socket.recv()  # The subscription.
            for index, frame in enumerate(words):
                for port, pixels in enumerate(np.split(frame, len(ports))):
                    if (lost := LOST.get((index, port), ())) is not None:
                        sockets[port].send_multipart(
                            DETECTOR.message(port, first_number + index, index, 0.0, pixels, lost)
                        )

    def counts():
        results = []  # There are none until the gateway's lanes have started.
        with suppress(Unreachable), connect(f"http://{cluster.nodes('api')[0].address}") as client:
            results = client.epochs()
        return sum(it.edge.coverage.captured for it in results), sum(it.remote.indexed for it in results)

    async def story():
        async with Supervisor(path) as supervisor:
            supervisor.start_all()
            await supervisor.wait_ready(with_results=False)
            arguments = ["gateway", ",".join(ports), str(path), "--jungfrau", "4"]
            supervisor.start("gateway", [sys.executable, "-m", "beamloop", *arguments])
            for total in 4, 8:
                await asyncio.to_thread(acquire, total - 3)  # The detector's numbers run on.
                while await asyncio.to_thread(counts) != (total, total):
                    assert not supervisor.crashes
                    await asyncio.sleep(0.2)

    asyncio.run(story())
    seen = set()
    for stored in read_folder(folder_of(cluster, cluster.nodes("edge")[0].name), [Kind.FRAMES]):
        rows, bulk = stored.records.rows, bytes(stored.records.bulk)
        for row, stop in zip(rows, np.cumsum(rows["pixel_bytes"]).tolist(), strict=True):
            counted = decompress(bulk[stop - int(row["pixel_bytes"]) : stop], DETECTOR.shape)
            assert np.array_equal(counted, np.where(rows_lost(row["frame"]), MASKED, photons[row["frame"]]))
            seen.add((stored.records.run, int(row["frame"])))
    assert len(seen) == 8


def test_a_calibration_that_names_another_storage_cell_is_another_setting():
    reducers = [Reducer(GEOMETRY, Jungfrau(PEDESTAL, GAIN, PHOTON_EV, cell)) for cell in (None, 0, 3)]
    assert len({it.digest for it in reducers}) == 3


def test_rows_that_were_not_read_out_are_not_taken_for_lost_packets(tmp_path):
    unread = {(0, port): range(31, 64) if port % 2 else range(33) for port in range(4)}
    frames = [PEDESTAL[0].astype(np.uint16)]
    file = open_sls_raw(DETECTOR.write(tmp_path, "run", frames, unread, **{"Number of rows": 248}), False)
    [note] = file.notes
    assert "readnrows" in note


def test_ports_are_read_in_the_order_of_their_files_whatever_their_row_and_column(tmp_path):
    frames = [PEDESTAL[0].astype(np.uint16)] * 2
    master = DETECTOR.write(tmp_path, "run", frames, Geometry={"x": 1, "y": 4})
    assert not open_sls_raw(master, False).notes
    with (tmp_path / "run_d0_f0_0.raw").open("ab") as file:
        file.write((tmp_path / "run_d1_f0_0.raw").read_bytes())
    with pytest.raises(InputError, match="not from the JUNGFRAU port"):
        open_sls_raw(master, False)
