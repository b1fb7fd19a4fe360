"""A folder that release 0.3.0 wrote, and could not start on again. It is never written again.

Its gateway read "unknown" for the distance, gave the sample `b` a cell with a line missing, listed a series under the
run 2^63, and gave the sample `d` a whole PDB file as its cell. That last change is in the control log, and in no store.
"""

import asyncio
import json
import tarfile
from pathlib import Path

import httpx
import pytest
from msgspec.structs import replace

from beamloop.config.file import read_cluster, write_cluster
from beamloop.control.old_records.epochs import UNKNOWN_CELL, UNKNOWN_DISTANCE
from beamloop.deploy.layout import free_addresses
from beamloop.deploy.supervisor import Supervisor
from tests.api.support import wait_until
from tests.releases.test_opening import exported_hits, run

pytestmark = pytest.mark.system


def test_it_opens_and_only_the_epochs_at_fault_lack_anything(tmp_path):
    with tarfile.open(Path(__file__).with_name("poisoned") / "0.3.0.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    cluster, addresses = read_cluster(tmp_path / "cluster.toml"), free_addresses()
    nodes = tuple(replace(node, address=next(addresses)) for node in cluster.node)
    instrument = replace(cluster.instrument, counter=(absent := next(addresses)), motors=absent)
    write_cluster(replace(cluster, node=nodes, instrument=instrument), tmp_path / "cluster.toml")

    def check(http):
        def served():
            reply = http.get("epochs")
            return reply.json() if reply.is_success else []

        wait_until(lambda: sum(it["edge"]["coverage"]["included"] for it in served()) == expected["frames"])
        results = served()
        steady = {it["setting"]["sample"]: it for it in results if it["kind"] == "steady"}
        assert [it["cell"] and it["cell"]["a"] for it in steady.values()] == [79.1, None, 79.1, 58.5]
        assert UNKNOWN_CELL in steady["b"]["warnings"] and steady["d"]["run"] == 2
        unknown = [it for it in results if it["setting"]["distance_mm"] == "unknown"]
        assert unknown and all(
            it["kind"] == "transition" and UNKNOWN_DISTANCE in it["warnings"] for it in unknown
        )
        run(tmp_path, "audit")
        run(tmp_path, "export")
        exported = exported_hits(tmp_path / "export") | exported_hits(tmp_path / "export/transitions")
        assert len(exported) == expected["hits"]

    async def serve():
        async with Supervisor(tmp_path / "cluster.toml") as supervisor:
            supervisor.start_all(supervisor.cluster.node)
            await supervisor.wait_ready()
            address = supervisor.cluster.nodes("api")[0].address
            with httpx.Client(base_url=f"http://{address}/api/v1/", timeout=60) as http:
                await asyncio.to_thread(check, http)
            assert not supervisor.crashes

    asyncio.run(serve())
