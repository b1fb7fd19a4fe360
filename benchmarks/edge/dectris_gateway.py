"""A DECTRIS stream through one `beamloop gateway` and a whole cluster on this machine, with every frame checked.

    python -m benchmarks.edge.dectris_gateway [--rate 4000] [--seconds 15] [--side 2048] [--dtype u2] [--hits 0.02]

The detector waits when the gateway is behind, so a rate that is too high shows the highest. Each frame must be counted
in the results and stored on two edge nodes, with the row, peaks and pixels of the image that was sent under its number.
The data go to TMPDIR.
"""

import argparse
import asyncio
import os
import sys
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import zmq

from beamloop.api.client.client import connect
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import Unreachable
from beamloop.model.records import Kind, RowFlag
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.science.pixels import decompress
from beamloop.science.reducer import Reducer
from beamloop.storage.offline import read_folder
from benchmarks.edge.dectris_mock import CELL, N_BLANKS, PHOTON_EV, MockDetector
from benchmarks.edge.gateway_costs import print_costs, seconds_so_far
from tests.adapters.simplon import serving_time
from tests.adapters.stream2 import end, start
from tests.science.frames import numbered

WARM_UP_HZ, WARM_UP_S = 50, 10
FINAL_WITHIN_S = 60


def crashes_of(supervisor):
    """The last words of each process that has crashed, with the last traceback in its log."""
    logs = ((*it, supervisor.log_of(it[0]).read_text()) for it in supervisor.crashes)
    return "\n".join(f"{name}: {words}\n{log.rpartition('Traceback')[2][:4000]}" for name, words, log in logs)


def counted(cluster):
    """Frames included and captured, hits and indexed hits. None until every epoch is final."""
    with connect(f"http://{cluster.nodes('api')[0].address}") as client:
        results = client.epochs()
    counts = [
        (it.edge.coverage.included, it.edge.coverage.captured, it.edge.hits, it.remote.indexed)
        for it in results
    ]
    return np.sum(counts, 0).tolist() if all(it.state == "final" for it in results) else None


async def measure(path, socket, detector, simplon, options):
    async def all_saved():
        while True:
            with suppress(Unreachable):
                gauges = (await caller.call(HealthRequest(), Health, timeout_s=5)).gauges
                if gauges["frames_lost_total"] or supervisor.crashes:
                    raise SystemExit(f"frames were lost: {gauges} {crashes_of(supervisor)}")
                if gauges["frames_saved_total"] == len(detector.sent):
                    return time.monotonic(), seconds_so_far(supervisor, [os.getpid()]), len(detector.sent)
            await asyncio.sleep(0.02)

    async with Supervisor(path) as supervisor:
        cluster, stream = supervisor.cluster, socket.last_endpoint.decode()
        supervisor.start_all()
        await supervisor.wait_ready(with_results=False)
        gateway = ["gateway", stream, str(path), "--simplon", simplon]
        supervisor.start("gateway", [sys.executable, "-m", "beamloop", *gateway])
        with closing(Caller(host_in(cluster, "benchmark"), cluster.instrument.counter)) as caller:
            await asyncio.to_thread(socket.send, start(incident_energy=PHOTON_EV))
            await asyncio.to_thread(detector.send, socket, WARM_UP_HZ, WARM_UP_S)
            before = await all_saved()
            waited_s = await asyncio.to_thread(detector.send, socket, options.rate, options.seconds)
            seconds, used, frames = (now - then for now, then in zip(await all_saved(), before, strict=True))
        print_costs(used, frames, seconds)
        print(
            f"{frames / seconds:.0f} frames/s of {len(detector.messages[0]) / 1e6:.2f} MB; the detector held an "
            f"image for {waited_s:.2f} s at most."
        )
        await asyncio.to_thread(socket.send, end())
        hits = sum(place >= N_BLANKS for place in detector.sent)
        expected, deadline = [len(detector.sent)] * 2 + [hits], time.monotonic() + FINAL_WITHIN_S
        while (counts := await asyncio.to_thread(counted, cluster) or [])[:3] != expected:
            if time.monotonic() > deadline:
                raise SystemExit(f"the results count {counts}, not {expected}")
            await asyncio.sleep(0.5)
        print("The results count {} of {} frames and {} hits, with {} indexed.".format(*counts))


def check_stored(cluster, detector):
    reducer, sent = Reducer(detector.geometry), np.array(detector.sent)
    peaks = [reducer.find_peaks(frame[None])[0] for frame in detector.frames]
    backgrounds = np.array(
        [reducer.reduce(1, it[None], numbered(1)).rows["background"][0] for it in detector.frames]
    )
    copies, good_pixels = np.zeros(len(sent), int), {}
    for node in cluster.nodes("edge"):
        held = np.zeros(len(sent), bool)
        for stored in read_folder(folder_of(cluster, node.name), [Kind.FRAMES]):
            records, peak_at, byte_at = stored.records, 0, 0
            rows, places = records.rows, sent[records.rows["frame"]]
            right = np.array_equal(rows["background"], backgrounds[places])
            right &= np.array_equal(rows["flags"] & RowFlag.HIT.value > 0, places >= N_BLANKS)
            for row in np.flatnonzero(rows["pixel_bytes"] | (places >= N_BLANKS)):
                place, n_peaks, n_bytes = (
                    places[row],
                    int(rows["n_peaks"][row]),
                    int(rows["pixel_bytes"][row]),
                )
                if place >= N_BLANKS:
                    right &= np.array_equal(records.details[peak_at : peak_at + n_peaks], peaks[place])
                if (blob := bytes(records.bulk[byte_at : byte_at + n_bytes])) != good_pixels.get(place):
                    right &= np.array_equal(decompress(blob, detector.geometry.shape), detector.frames[place])
                peak_at, byte_at, good_pixels[place] = peak_at + n_peaks, byte_at + n_bytes, blob
            if not right:
                raise SystemExit(f"{node.name} holds a wrong record among frames {rows['frame']}")
            held[rows["frame"]] = True
        copies += held
    if (copies < 2).any():
        raise SystemExit(f"{(copies < 2).sum()} frames are not on two edge nodes")
    print(f"All {len(sent)} frames are right on two edge nodes.")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    defaults = {"rate": 4000.0, "seconds": 15.0, "side": 2048, "dtype": "u2", "hits": 0.02, "edges": 4}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options, addresses = parser.parse_args(), free_addresses()
    detector = MockDetector(options.side, options.dtype, options.hits)
    instrument = InstrumentConfig(next(addresses), counter_lag_s=0.25)
    nodes = local_nodes({"edge": options.edges}, addresses, slots=2, threads=4)
    with (
        tempfile.TemporaryDirectory() as folder,
        zmq.Context(8) as context,
        context.socket(zmq.PUSH) as socket,
        serving_time() as simplon,
    ):
        socket.linger, socket.sndhwm = 0, 16
        socket.bind(f"tcp://{next(addresses)}")
        Path(folder, "a.geom").write_text(detector.geometry.text())
        Path(folder, "a.cell").write_text(CELL.text())
        path = Path(folder, "cluster.toml")
        write_cluster(
            Cluster(DetectorConfig("a.geom", options.rate), instrument, IndexingConfig("a.cell"), nodes), path
        )
        asyncio.run(measure(path, socket, detector, simplon, options))
        check_stored(read_cluster(path), detector)


if __name__ == "__main__":
    main()
