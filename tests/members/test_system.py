"""The commands as an operator gives them, on real processes. Each machine has its own folder, secrets and `up`."""

import itertools
import shutil
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

import numpy as np
import pytest
import zmq
from msgspec.structs import replace

import beamloop
from beamloop.config.cluster import REMOTE_ROLES, Cluster
from beamloop.config.detector import DetectorConfig
from beamloop.config.file import read_cluster, write_cluster
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.errors import BeamloopError
from beamloop.model.records import Kind
from beamloop.net.trust.credentials import files_for, make_credentials
from beamloop.net.trust.ranks import Trust
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry
from beamloop.storage.offline import read_folder
from tests.adapters.simplon import serving_time
from tests.adapters.stream2 import date_of, detector_time, end, image, start

HUTCH, CENTRE, NEW = "127.0.0.1", "127.0.0.2", "127.0.0.3"
BEAMLOOP = [sys.executable, "-m", "beamloop"]


class Machines:
    def __init__(self, root, rate_hz):
        self.root, self.rate_hz, self.addresses, self.sent = root, rate_hz, free_addresses(), 0
        nodes = local_nodes({"archive": 2}, self.addresses, threads=1)
        self.cluster = Cluster(
            DetectorConfig("a.geom", rate_hz, resend_window_s=30.0),
            InstrumentConfig(next(self.addresses), counter_lag_s=0.25),
            IndexingConfig("a.cell", at_hutch=False),
            tuple(replace(it, machine=CENTRE if it.role in REMOTE_ROLES else HUTCH) for it in nodes),
            credentials="credentials",
        )
        make_credentials(root / HUTCH / "credentials")
        write_cluster(self.cluster, root / HUTCH / "cluster.toml")
        (root / HUTCH / "a.geom").write_text(tiled_geometry((128, 128), 0.8, 100.0, 9500.0).text())
        (root / HUTCH / "a.cell").write_text(Cell(79.1, 79.1, 38.0).text())
        shutil.copytree(root / HUTCH, root / NEW)
        for path in (shutil.copytree(root / HUTCH, root / CENTRE) / "credentials").iterdir():
            if path.name not in files_for(Trust.CENTRE):
                path.unlink()

    def run(self, machine, command):
        done = subprocess.run(
            [*BEAMLOOP, *command.split()],
            cwd=self.root / machine,
            capture_output=True,
            text=True,
            timeout=120,
        )
        return done.returncode, done.stdout + done.stderr

    @contextmanager
    def running(self, machine, *command):
        with subprocess.Popen([*BEAMLOOP, *command], cwd=self.root / machine) as process:
            try:
                yield
            finally:
                process.terminate()

    def wait_for(self, holds):
        deadline = time.monotonic() + 200
        while time.monotonic() < deadline:
            with suppress(BeamloopError), beamloop.connect(self.cluster.nodes("api")[0].address) as client:
                if holds(client):
                    return
            time.sleep(0.2)
        pytest.fail(self.run(HUTCH, f"status --url {self.cluster.nodes('api')[0].address}")[1])

    @contextmanager
    def beam(self, detector):
        random, stop = np.random.default_rng(0), threading.Event()
        blank, hit = (random.poisson(0.2, (128, 128)).astype("u2") for _ in range(2))
        for row, column in random.integers(4, 124, (30, 2)):
            hit[row : row + 2, column : column + 2] += 60

        def send():
            began, date = time.monotonic(), date_of(detector_time())
            for self.sent in itertools.count():
                if stop.wait(began + self.sent / self.rate_hz - time.monotonic()):
                    return
                frame = blank if self.sent % 10 else np.roll(hit, random.integers(hit.size))
                detector.send(image(self.sent, frame, self.sent / self.rate_hz, series_date=date))

        detector.send(start())
        (sender := threading.Thread(target=send)).start()
        try:
            yield
        finally:
            stop.set()
            sender.join()
        detector.send(end())

    def frames_on(self, machine, name):
        batches = read_folder(self.root / machine / "data" / name, [Kind.FRAMES])
        return {frame for it in batches for frame in it.records.rows["frame"].tolist()}


def included(client):
    return sum(it.edge.coverage.included for it in client.epochs())


def replace_nodes_under_load(machines):
    stream, edge, archive = (next(machines.addresses) for _ in range(3))
    with ExitStack() as stack:
        detector = stack.enter_context(stack.enter_context(zmq.Context()).socket(zmq.PUSH))
        detector.linger, detector.sndtimeo = 0, 200_000
        detector.bind(f"tcp://{stream}")
        gateway = f"{stream} --simplon {stack.enter_context(serving_time())}"
        stack.enter_context(machines.running(HUTCH, "up", "--machine", HUTCH, "--gateway", gateway))
        stack.enter_context(machines.running(CENTRE, "up", "--machine", CENTRE))
        machines.wait_for(
            lambda it: all(one["state"] == "ready" for one in it.get("nodes") if one["role"] == "edge")
        )
        with machines.beam(detector):
            machines.wait_for(included)
            assert "Add another first" in machines.run(HUTCH, "cluster retire edge0")[1]
            add_edge = f"cluster add edge2 --role edge --address {edge} --machine {NEW} --threads 1"
            assert "hutch's secret" in machines.run(CENTRE, add_edge)[1]
            assert machines.run(HUTCH, f"{add_edge} --no-wait")[0] == 0
            stack.enter_context(machines.running(NEW, "up", "--machine", NEW))
            add_archive = f"cluster add archive2 --role archive --address {archive} --machine {CENTRE}"
            for command in (add_edge, add_archive, "cluster retire edge0", "cluster retire archive0"):
                code, words = machines.run(HUTCH, command)
                assert code == 0, words
        machines.wait_for(lambda client: included(client) == machines.sent)
        # The API reuses a look at the nodes for half a second.
        machines.wait_for(lambda it: sum(one["state"] == "retired" for one in it.get("nodes")) == 2)
        status = machines.run(HUTCH, f"status --url {machines.cluster.nodes('api')[0].address}")[1]
        assert "safe to switch off: edge0, archive0." in status
        assert machines.run(CENTRE, "audit")[0] == 0
    everything = set(range(machines.sent))
    assert machines.frames_on(HUTCH, "edge1") == machines.frames_on(NEW, "edge2") == everything
    assert machines.frames_on(CENTRE, "archive0") <= machines.frames_on(CENTRE, "archive1")
    assert machines.frames_on(CENTRE, "archive0") <= machines.frames_on(CENTRE, "archive2")


@pytest.mark.system
def test_an_edge_and_an_archive_node_are_replaced_under_load_and_the_next_experiment_keeps_that(tmp_path):
    replace_nodes_under_load(machines := Machines(tmp_path, 50.0))
    assert machines.run(HUTCH, "experiment new next")[0] == 0
    following = read_cluster(tmp_path / HUTCH / "cluster.toml")
    names = [node.name for node in (*following.nodes("edge"), *following.nodes("archive"))]
    assert names == ["edge1", "edge2", "archive1", "archive2"]
