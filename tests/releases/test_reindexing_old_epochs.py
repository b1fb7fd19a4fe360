"""The epochs in the folder of 0.2.2 are indexed again, and the ledger and the store then lose their disks."""

import asyncio
import json
import shutil
import time
from types import SimpleNamespace

import httpx
import pytest

from beamloop.control.instrument import KnobReading, Series, serve_counter, serve_knobs
from beamloop.deploy.supervisor import Supervisor
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from tests.api.support import wait_until
from tests.releases.test_opening import RELEASES, expected, exported_hits, facts, folder, run  # noqa: F401


def idle_instrument(setting):
    """A detector that counts frames and sends none, and knobs at rest."""
    router, runs, began = Router(), {}, time.monotonic()
    serve_counter(
        router,
        lambda: [Series("new", 0, int(40 * (time.monotonic() - began)), runs.get("new"))],
        runs.__setitem__,
    )
    serve_knobs(router, SimpleNamespace(read=lambda: KnobReading(setting, False, "still")))
    return router


@pytest.mark.system
@pytest.mark.parametrize("folder", RELEASES[2:3], ids=lambda path: path.name, indirect=True)
def test_a_wrong_cell_and_its_undoing_give_the_old_results_and_export(folder, expected):  # noqa: F811
    old, right = expected["results"], (folder / "sample.cell").read_text()
    (folder / "wrong.cell").write_text(right.replace("79.1", "31").replace("38 A", "23 A"))

    def results(http, version):
        reply = http.get("epochs")
        shown = reply.json()[: len(old)] if reply.is_success else []
        return [it for it in shown if (it["state"], it["indexing"]["version"]) == ("final", version)]

    def correct(http, url, version, *files):
        def steady():
            reply = http.get("epochs/current")
            return reply.is_success and (it := reply.json())["run"] > 1 and it["kind"] == "steady"

        wait_until(steady)
        run(folder, "reindex", *files, f"--url={url}")
        wait_until(lambda: len(results(http, version)) == len(old), 200)
        assert json.loads(run(folder, "audit", "--json"))["agrees"]
        run(folder, "export")
        return results(http, version)

    async def serve():
        async with Supervisor(folder / "cluster.toml") as supervisor:
            cluster, instrument = supervisor.cluster, idle_instrument(old[-1]["setting"])
            url = f"http://{cluster.nodes('api')[0].address}"
            supervisor.start_all()
            with httpx.Client(base_url=f"{url}/api/v1/", timeout=60) as http:
                async with host_in(cluster, "gateway").listen(cluster.instrument.counter, instrument):
                    await supervisor.wait_ready()
                    wrong = await asyncio.to_thread(correct, http, url, 1, "--cell=wrong.cell")
                    assert [it["remote"]["indexed"] for it in wrong] == [0] * len(old)
                    assert {crystals for _, crystals, _ in exported_hits(folder / "export").values()} == {0}
                    for name in "store0", "ledger0", "agent0":
                        await supervisor.stop(name, kill=True)
                        shutil.rmtree(folder / "data" / name, ignore_errors=True)
                    supervisor.start_all(cluster.named(name) for name in ("store0", "ledger0", "agent0"))
                    await supervisor.wait_ready()
                    again = await asyncio.to_thread(correct, http, url, 2, "--cell=sample.cell")
        assert list(map(facts, again)) == list(map(facts, old))
        assert exported_hits(folder / "export") == expected["hits"]

    asyncio.run(serve())
