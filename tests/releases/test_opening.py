"""A folder that a release wrote must open whole. Each archive here is one, and is never written again.

It holds a stopped cluster: its file, control store, edge logs, ledger checkpoint and archive. `expected.json` is what
that release gave for it: every result, every command with its reply, and a digest of each exported hit.

That of 0.2.0 also has indexes and parity, a calibration file, and missing frames with the ledger's expiry records of
them. That of 0.2.2 has open segments, and a checkpoint that lacks the last epochs. That of 0.3.0 has an identity, a
manual knob, and epochs that were indexed again with a corrected cell. That of 0.4.0 is a drill's, with two ledgers, a
mask, signed batches and missing frames in every epoch. That of 0.5.0 has pixel format 2, several segments in each log,
a tune and a stretch that is left out. That of 0.6.0 has a register of runs, the agents' notes of halts, `data.uses` and
a turn by hand. That of 0.7.0, from write_folder.py, has near misses, values of each shot, a logbook, and so many epochs
that the oldest are packed in the store, and have their results only in the log and in the ledger's file.
"""

import asyncio
import hashlib
import json
import math
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import h5py
import httpx
import pytest
from msgspec.structs import replace

import beamloop
from beamloop.config.file import read_cluster, write_cluster
from beamloop.deploy.layout import free_addresses
from beamloop.deploy.supervisor import Supervisor
from beamloop.storage.offline import read_folder
from tests.api.support import wait_until

RELEASES = sorted(Path(__file__).parent.glob("*.tar.xz"))
# The tests of exporting leave out the folder with hundreds of epochs. It is slow to export, and has no hits in epoch 0.
in_short_folders = pytest.mark.parametrize(
    "folder", [it for it in RELEASES if "0.7.0" not in it.name], ids=lambda path: path.name, indirect=True
)


@pytest.fixture(params=RELEASES, ids=lambda path: path.name)
def folder(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    cluster, addresses = read_cluster(tmp_path / "cluster.toml"), free_addresses()
    nodes = tuple(replace(node, address=node.address and next(addresses)) for node in cluster.node)
    instrument = replace(cluster.instrument, counter=(absent := next(addresses)), motors=absent)
    write_cluster(replace(cluster, node=nodes, instrument=instrument), tmp_path / "cluster.toml")
    return tmp_path


@pytest.fixture
def expected(folder):
    return json.loads((folder / "expected.json").read_text())


def facts(result):
    """Intervals may be worked out anew by a later release. Counts and bounds may not."""
    edge, remote = result["edge"], result["remote"]
    return (
        [result[name] for name in ("epoch", "kind", "state", "setting", "run", "first_frame", "end_frame")],
        [edge[name] for name in ("coverage", "missing", "hits")],
        [remote[name] for name in ("coverage", "hits_refined", "hits_pending", "hits_shed", "indexed")],
    )


def run(folder, *arguments):
    command = [sys.executable, "-m", "beamloop", *arguments]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def exported_hits(folder):
    hits = {}
    for path in folder.glob("*.cxi"):
        with h5py.File(path) as file:
            ours, image, peaks = (file[f"entry_1/{name}"] for name in ("beamloop", "data_1", "result_1"))
            for event, frame in enumerate(ours["frame"]):
                parts = [image["data"][event].astype("<i4"), image["mask"][event] != 0]
                for name in ("peakXPosRaw", "peakYPosRaw", "peakTotalIntensity"):
                    parts.append(peaks[name][event, : peaks["nPeaks"][event]].astype("<f4"))
                digest = hashlib.sha256(b"".join(part.tobytes() for part in parts)).hexdigest()
                hits[str(frame)] = [int(ours["epoch"][()]), int(ours["n_crystals"][event]), digest]
    return hits


def shots_of(client):
    """The values of the first epochs' frames. A missing one is None."""
    table = client.frames(range(10))
    delays_ps = [None if math.isnan(it) else it for it in table["delay_ps"].tolist()]
    return {"frame": table["frame"].tolist(), "pulse_id": table["pulse_id"].tolist(), "delay_ps": delays_ps}


def logbook_of(client):
    """Without what a later release may put in other words. Past conditions are not kept in the logs."""
    entries = (it for it in client.logbook(1000) if it.kind != "condition")
    return [[it.unix_s, it.kind, it.text if it.kind == "note" else it.why] for it in entries]


def test_every_log_holds_every_frame(folder, expected):
    spans = [set(range(it["first_frame"], it["end_frame"])) for it in expected["results"]]
    for name in ("edge0", "edge1", "archive0", "archive1"):
        batches = [it for it in read_folder(folder / "data" / name) if it.records.kind.name == "FRAMES"]
        assert all(batch.whole for batch in batches)
        frames = {frame for batch in batches for frame in batch.records.rows["frame"]}
        assert frames <= set().union(*spans)
        assert [len(span - frames) for span in spans] == [it["edge"]["missing"] for it in expected["results"]]


@pytest.mark.parametrize("folder", RELEASES[1:], ids=lambda path: path.name, indirect=True)
def test_stored_parity_mends_a_bad_sector(folder):
    def contents():
        return [
            (it.records.rows.tobytes(), it.records.details.tobytes(), bytes(it.records.bulk))
            for it in read_folder(folder / "data/edge0")
        ]

    whole = contents()
    segment = max(folder.glob("data/edge0/*.segment"), key=lambda path: path.stat().st_size)
    with segment.open("r+b") as file:
        file.seek(8192)
        file.write(bytes(512))
    assert contents() == whole
    segment.with_suffix(".parity").unlink()
    assert len(contents()) < len(whole)


@pytest.mark.system
@pytest.mark.parametrize("lost", [(), ("store0", "ledger0")], ids=["whole", "from the logs alone"])
def test_a_cluster_serves_recounts_and_exports_the_same(folder, expected, lost):
    for name in lost:
        shutil.rmtree(folder / "data" / name)

    def check(http):
        def served():
            reply = http.get("epochs")
            # With no instrument to ask, the agent opens one more epoch, which stays empty.
            results = reply.json() if reply.is_success else []
            return [facts(result) for result in results if result["edge"]["coverage"]["captured"]]

        wait_until(
            lambda: served() == list(map(facts, expected["results"])), 60 + len(expected["results"]) // 5
        )
        for request, reply in expected["commands"]:
            assert http.post("commands", json=request).json().items() >= reply.items()
        assert http.get("frames/1/200").json()["state"] == "included"
        left_out = run(folder, "leave-out", "--json", "--url", f"http://{http.base_url.netloc.decode()}")
        assert list(map(json.loads, left_out.splitlines())) == expected.get("left_out", [])
        audit = json.loads(run(folder, "audit", "--json"))
        recounts = [it["recount"] for it in audit["epochs"] if it["captured"]]
        assert [(it["included"], it["indexed"]) for it in recounts] == [
            (it["edge"]["coverage"]["included"], it["remote"]["indexed"]) for it in expected["results"]
        ]
        run(folder, "export", *["--near-misses"] * ("near_misses" in expected))
        assert exported_hits(folder / "export") == expected["hits"]
        assert exported_hits(folder / "export/near_misses") == expected.get("near_misses", {})
        if "shots" in expected:
            with beamloop.connect(f"http://{http.base_url.netloc.decode()}") as client:
                assert shots_of(client) == expected["shots"]
                assert logbook_of(client) == expected["logbook"]

    async def serve():
        async with Supervisor(folder / "cluster.toml") as supervisor:
            cluster = supervisor.cluster
            supervisor.start_all(node for node in cluster.node if node.role not in ("broker", "worker"))
            await supervisor.wait_ready()
            with httpx.Client(
                base_url=f"http://{cluster.nodes('api')[0].address}/api/v1/", timeout=60
            ) as http:
                await asyncio.to_thread(check, http)
            assert not supervisor.crashes

    asyncio.run(serve())


@pytest.mark.system
@in_short_folders
def test_an_export_by_several_processes_gives_the_same(folder, expected):
    script = (
        "from beamloop.adapters.export import helpers, source; from beamloop.cli.main import main\n"
        "helpers._BYTES_EACH, source._BYTES_A_GROUP, helpers.os.sched_getaffinity = 1, 1, lambda _: (0, 1)\n"
        "main(['export', '--out', 'several'])"
    )
    subprocess.run([sys.executable, "-c", script], cwd=folder, check=True)
    assert exported_hits(folder / "several") == expected["hits"]
    run(folder, "export")
    for path in (folder / "export").glob("*.stream"):
        assert path.read_text() == (folder / "several" / path.name).read_text()


@pytest.mark.system
@in_short_folders
def test_a_stream_is_never_left_beside_the_pixels_of_other_hits(folder):
    run(folder, "export", "--epoch", "0")
    run(folder, "export", "--epoch", "0", "--no-pixels")
    (folder / "export/epoch_0000.cxi").rename(folder / "export/epoch_0002.cxi")
    with pytest.raises(AssertionError, match="holds other hits"):
        run(folder, "export", "--epoch", "2", "--no-pixels")
    assert not (folder / "export/epoch_0002.stream").exists()
