"""What `beamloop up` and an orderly stop do with the nodes of a machine."""

import asyncio
import os
import signal
import subprocess
import sys

import pytest

from beamloop.control.epoch_map import PREFIX, EpochMap
from beamloop.deploy.finishing import close_to_lanes, let_agent_finish, let_ledger_finish
from beamloop.storage.client import LogClient
from tests.api.support import make_result, writes_for
from tests.control.bench import Bench
from tests.ledger.hutch import Hutch
from tests.releases.test_opening import RELEASES, folder  # noqa: F401
from tests.storage.site import Site

WITHOUT_NAMES_AFTER_THE_START = """
from beamloop.cli.main import main
from beamloop.deploy import machine
from beamloop.deploy.supervisor import Supervisor
started, start_all, stop = [], Supervisor.start_all, Supervisor.stop
machine.is_here = lambda _: not started
Supervisor.start_all = lambda self, nodes: started.append(start_all(self, [it for it in nodes if it.role == "edge"]))
Supervisor.stop = lambda self, name: print("Stopping", name, flush=True) or stop(self, name)
main(["up"])
"""


@pytest.mark.system
@pytest.mark.parametrize("folder", [it for it in RELEASES if "0.2.2" in it.name], indirect=True)
def test_no_node_is_stopped_when_the_machines_name_no_longer_resolves(folder):  # noqa: F811
    command = [sys.executable, "-c", WITHOUT_NAMES_AFTER_THE_START]
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert next(line for line in up.stdout if line.startswith(("Ready", "Stopping"))).startswith(
                "Ready"
            )
        finally:
            up.send_signal(signal.SIGINT)
            up.communicate()


def test_an_orderly_stop_waits_for_the_result_of_an_epoch_that_has_just_opened():
    hutch, known = Hutch(ledgers=1), EpochMap()

    async def story():
        await asyncio.sleep(1)
        hutch.world.pause("ledger0")
        hutch.change()
        await let_agent_finish(hutch.host, hutch.cluster)
        known.apply(await hutch.store.scan(PREFIX), None)
        asyncio.get_running_loop().call_later(0.3, hutch.world.resume, "ledger0")
        await let_ledger_finish(hutch.host, hutch.cluster)
        hutch.world.kill("ledger0")
        await asyncio.sleep(0.1)
        assert (
            hutch.seen.results[1].edge.coverage.captured
            >= known.watermark.frame - known.current.first_frame
            > 0
        )

    hutch.run(story)


@pytest.mark.parametrize(("publishes", "least_s", "most_s"), [(True, 6, 7), (False, 3, 4)])
def test_an_orderly_stop_waits_for_a_slow_ledger_and_not_for_a_dead_one(publishes, least_s, most_s):
    bench = Bench()

    async def publish():
        for version in range(1, 7):
            await bench.store.commit({}, writes_for(make_result(version, epoch=-1)))
            await asyncio.sleep(1)
        await bench.store.commit({}, writes_for(make_result(7, epoch=99)))

    async def story():
        host = bench.world.host("supervisor")
        began_s = host.now()
        if publishes:
            host.spawn(publish())
        await let_ledger_finish(host, bench.cluster)
        assert least_s <= host.now() - began_s < most_s

    bench.run(story)


@pytest.mark.parametrize("are_its_own", [True, False])
def test_the_edge_nodes_of_a_machine_that_stops_save_no_more_frames_but_serve_the_agent(are_its_own):
    site = Site()

    async def story():
        await site.start()
        await site.beam(0.5)
        await site.flush()
        before, host = set(site.offered_at), site.world.host("supervisor")
        await close_to_lanes(host, dict.fromkeys(site.edges, os.getpid() if are_its_own else os.getppid()))
        await site.beam(1)
        await asyncio.sleep(1)
        assert site.times_stored().keys() == (before if are_its_own else site.offered_at.keys())
        assert all((await LogClient(host, site.edges).holdings()).values())

    site.world.run(story())
