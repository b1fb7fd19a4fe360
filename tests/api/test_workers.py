"""Workers have no port. Real brokers and workers run in virtual time, and the API's monitor lists them."""

import asyncio

import msgspec
from rich.console import Console

from beamloop.api.documents import NodeReport
from beamloop.api.metrics import _Scrape
from beamloop.api.monitor import Monitor
from beamloop.api.workers import summarised, worker_reports
from beamloop.cli._conditions import situation_lines
from beamloop.cli._nodes import node_view
from beamloop.config.cluster import Node
from beamloop.net.health import WorkerHealth
from beamloop.net.restarts import Restart
from tests.api.situations import situation_of
from tests.refine.test_brokers_and_workers import Site


async def states(site):
    monitor = Monitor(site.world.host("api"), site.cluster)
    running = asyncio.create_task(monitor.run())
    reports = await monitor.reports()
    running.cancel()
    return {report.name: report.state for report in reports if report.role == "worker"}


def text_of(nodes):
    console = Console(width=500)
    with console.capture() as captured:
        console.print(node_view(nodes), *situation_lines(situation_of(nodes)))
    return captured.get()


def test_a_worker_that_is_dead_or_paused_is_silent_until_it_is_back():
    site = Site(workers=3, brokers=2)

    async def story():
        assert await states(site) == {"worker0": "ready", "worker1": "ready", "worker2": "ready"}
        site.world.kill("worker0")
        site.world.pause("worker1")
        await asyncio.sleep(2)
        assert await states(site) == {"worker0": "silent", "worker1": "silent", "worker2": "ready"}
        site.start_worker(site.cluster.named("worker0"))
        site.world.resume("worker1")
        await asyncio.sleep(3)
        assert set((await states(site)).values()) == {"ready"}

    site.run(story)


def test_a_worker_whose_indexer_hangs_is_stuck_though_others_answer_its_hits():
    site = Site(workers=2)
    site.cost_s = lambda worker, frame: 1e6 if worker == "worker0" else 0.01

    async def story():
        site.submit(range(5000))
        await asyncio.sleep(15)
        assert await states(site) == {"worker0": "stuck", "worker1": "ready"}

    site.run(story)


def test_a_slow_indexer_and_an_idle_worker_are_not_stuck():
    site = Site(workers=2, cost_s=6.0)

    async def story():
        site.submit(range(4))
        for _ in range(20):
            await asyncio.sleep(2)
            assert set((await states(site)).values()) == {"ready"}

    site.run(story)


def test_a_worker_outside_the_cluster_file_may_leave():
    site = Site(workers=1)

    async def story():
        site.start_worker(Node("hpc7-123", "worker"))
        await asyncio.sleep(1)
        assert (await states(site))["hpc7-123"] == "ready"
        site.world.kill("hpc7-123")
        await asyncio.sleep(2)
        assert (await states(site))["hpc7-123"] == "left"

    site.run(story)


def test_a_thousand_workers_take_a_few_rows_and_those_in_trouble_are_named():
    seen = [WorkerHealth(f"w{n}", "ready", 64, 0.0) for n in range(900)]
    seen += [
        WorkerHealth("w900", "ready", 64, 0.0, (Restart(3.0, True),)),
        WorkerHealth("w901", "stuck", 64, 9),
    ]
    seen += [WorkerHealth("w0", "left", 64, 3.0), WorkerHealth("job-1", "left", 64, 3.0)]
    reports = worker_reports([f"w{n}" for n in range(1000)], seen)
    rows = summarised(reports)
    assert sum(row.count for row in rows) == 1001 and len(msgspec.json.encode(rows)) < 3000
    text = text_of(rows)
    assert "901 of 1,000 nodes are well" in text and "57,664 slots" in text
    assert "stuck on w901" in text and "No answer from w902, w903" in text and "and 7 more" in text
    assert "w900 died" in text and "ten minutes: job-1" in text
    [family] = (it for it in _Scrape(reports, None).collect() if it.name == "beamloop_workers_by_state")
    counts = {sample.labels["state"]: sample.value for sample in family.samples}
    assert counts == {"ready": 901, "stuck": 1, "silent": 98, "left": 1}


def test_a_node_with_an_alarm_is_not_called_well():
    nodes = [
        NodeReport("store0", "store", "ready", alarms=("etcd is full",)),
        NodeReport("api0", "api", "ready"),
    ]
    assert "1 of 2 nodes are well. The others are store0 (with an alarm)." in text_of(nodes)
