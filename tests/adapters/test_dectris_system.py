"""`beamloop gateway` between a real ZeroMQ socket and a real cluster, all on loopback."""

import asyncio
import os
import subprocess
import sys
from contextlib import suppress

import httpx
import numpy as np
import pytest
import zmq

from beamloop.adapters.dectris.stream import pull_from
from beamloop.api.client.client import connect
from beamloop.config.cluster import Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.supervisor import Supervisor
from beamloop.errors import BeamloopError
from beamloop.science.cell import Cell
from beamloop.science.geometry import EV_ANGSTROM, tiled_geometry
from tests.adapters.simplon import serving_time
from tests.adapters.stream2 import end, image, start
from tests.refine.test_plugins import needs_indexamajig
from tests.science import patterns

pytestmark = pytest.mark.system

CELL = Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212")
PHOTON_EV = EV_ANGSTROM / patterns.WAVELENGTH_A


def run_with_gateway(folder, geometry, addresses, stream, feed, expected, indexer="builtin", simplon=None):
    """Calls `feed`, and waits until each run's (included, captured, indexed) are `expected`."""
    (folder / "a.geom").write_text(geometry.text())
    (folder / "a.cell").write_text(CELL.text())
    instrument = InstrumentConfig(next(addresses), counter_lag_s=0.25)
    cluster = Cluster(
        DetectorConfig("a.geom", 10.0),
        instrument,
        IndexingConfig("a.cell", indexer),
        local_nodes({}, addresses),
    )
    write_cluster(cluster, path := folder / "cluster.toml")

    def counts():
        runs = {}
        try:
            with connect(f"http://{cluster.nodes('api')[0].address}") as client:
                results = sorted(client.epochs(), key=lambda result: result.epoch)
        except BeamloopError:
            return None
        for it in results:
            more = it.edge.coverage.included, it.edge.coverage.captured, it.remote.indexed
            runs[it.run] = np.add(runs.get(it.run, 0), more).tolist()
        return list(runs.values()) if all(result.state == "final" for result in results) else None

    async def story():
        async with Supervisor(path) as supervisor:
            supervisor.start_all()
            gateway = ["gateway", stream, str(path), "--simplon", simplon or own_simplon]
            supervisor.start("gateway", [sys.executable, "-m", "beamloop", *gateway])
            await asyncio.to_thread(feed)
            while (seen := await asyncio.to_thread(counts)) != expected:
                assert not supervisor.crashes
                print(seen)
                await asyncio.sleep(0.5)

    with serving_time() as own_simplon:
        asyncio.run(story())


@pytest.mark.parametrize("indexer", ["builtin", pytest.param("indexamajig", marks=needs_indexamajig)])
def test_series_of_three_pixel_types_and_the_recorded_images_need_no_restart(tmp_path, shared, indexer):
    # The photon energy in `start` is wrong on purpose: the crystals are indexed only with the file's.
    geometry, random = tiled_geometry((514, 1030), 0.2, 100.0, PHOTON_EV), np.random.default_rng(0)
    rows, columns = np.indices(geometry.shape)

    def crystal(dtype):
        fs, ss = geometry.pixels(patterns.crystal(random, CELL, 60, cell_error=0)[0], photon_ev=PHOTON_EV)
        spots = sum(
            60 * np.exp(-((columns - x) ** 2 + (rows - y) ** 2) / 2)
            for x, y in zip(fs, ss, strict=True)
            if x == x
        )
        return random.poisson(0.5 + spots).astype(dtype)

    messages = []
    for series, (dtype, encoding) in enumerate([("u2", "bslz4"), ("u4", "bslz4"), ("u1", None)], 5):
        messages.append(start(series, incident_energy=12000.0))
        messages += [image(number, crystal(dtype), series=series, encoding=encoding) for number in range(2)]
        messages.append(end(series))
    # These are of series 1, as after a reboot of the detector.
    recorded = ["lz4_8bit_000001", "bslz4_16bit_000001", "bslz4_16bit_000011"]
    messages += [(shared / f"data/stream2/{name}.cbor").read_bytes() for name in recorded]
    addresses = free_addresses()
    with zmq.Context() as context, context.socket(zmq.PUSH) as detector:
        detector.linger = 0
        detector.bind(f"tcp://{(stream := next(addresses))}")
        expected = [[2, 2, 2]] * 3 + [[1, 1, 0]] * 2
        run_with_gateway(
            tmp_path,
            geometry,
            addresses,
            stream,
            lambda: list(map(detector.send, messages)),
            expected,
            indexer,
        )


@pytest.mark.skipif(
    "TICKIT_PYTHON" not in os.environ, reason="TICKIT_PYTHON names no Python with tickit-devices"
)
def test_two_series_from_the_eiger_of_tickit_devices(tmp_path):
    """Install tickit-devices 0.4.1 with `cbor2<6` in an environment of its own, and set TICKIT_PYTHON to its Python."""
    addresses = free_addresses()
    control, stream, legacy = (next(addresses) for _ in range(3))
    ports = [address.split(":")[1] for address in (control, legacy, stream)]
    (tmp_path / "eiger.yaml").write_text(
        "- {{type: tickit_devices.eiger.Eiger, name: eiger, inputs: {{}}, host: 127.0.0.1, stream_host: 127.0.0.1, "
        "port: {}, stream_legacy_port: {}, stream_cbor_port: {}}}".format(*ports)
    )

    def acquire():
        transport = httpx.HTTPTransport(retries=8)
        with httpx.Client(
            base_url=f"http://{control}", transport=transport, timeout=60, trust_env=False
        ) as eiger:
            eiger.put("/detector/api/1.8.0/command/initialize").raise_for_status()
            eiger.put("/stream/api/1.8.0/config/format", json={"value": "cbor"}).raise_for_status()
            for key, value in ("nimages", 5), ("trigger_mode", "ints"):
                eiger.put(f"/detector/api/1.8.0/config/{key}", json={"value": value}).raise_for_status()
            for command in ("arm", "trigger", "disarm") * 2:
                eiger.put(f"/detector/api/1.8.0/command/{command}").raise_for_status()

    with subprocess.Popen(
        [os.environ["TICKIT_PYTHON"], "-m", "tickit", "all", "eiger.yaml"], cwd=tmp_path
    ) as tickit:
        try:
            geometry = tiled_geometry((4362, 4148), 0.075, 237.0, 13500.0)
            run_with_gateway(tmp_path, geometry, addresses, stream, acquire, [[5, 5, 0]] * 2, simplon=control)
        finally:
            tickit.kill()


def test_the_stream_goes_on_after_a_message_that_is_too_large(monkeypatch):
    monkeypatch.setattr("beamloop.adapters.dectris.stream.MAX_MESSAGE_BYTES", 1000)

    async def story():
        with zmq.Context() as context, context.socket(zmq.PUSH) as detector:
            detector.linger = 0
            detector.bind(f"tcp://{(address := next(free_addresses()))}")
            with pull_from(address, 1) as (puller,):
                fetch = puller.fetch
                for _ in range(2):
                    detector.send(bytes(2000))
                    while not (batch := await fetch()):
                        with suppress(zmq.Again):
                            detector.send(b"next", zmq.NOBLOCK)
                    assert batch[0] == b"next"
                    while await fetch():
                        pass

    asyncio.run(story())


def test_a_socket_that_hangs_up_gives_what_had_arrived_and_takes_no_more():
    async def story():
        with zmq.Context() as context, context.socket(zmq.PUSH) as detector:
            detector.linger = 0
            detector.bind(f"tcp://{(address := next(free_addresses()))}")
            with pull_from(address, 1) as (puller,):
                detector.send(b"held")
                await puller._socket.poll()
                puller.hang_up()
                assert [await puller.fetch(), await puller.fetch()] == [[b"held"], []]
                while detector.poll(0, zmq.POLLOUT):
                    await asyncio.sleep(0.01)

    asyncio.run(story())
