"""Epochs that are counted out of turn."""

import asyncio

import numpy as np
import pytest

from beamloop.storage.client import LogClient
from tests.control.bench import Bench
from tests.control.test_runs_without_agents import AWAY, arm, take_away
from tests.ledger.hutch import frame_records


def test_a_late_epoch_has_a_clock_time():
    bench = Bench()
    bench.check = lambda: None  # Nobody saw the last counts.

    async def story():
        await take_away(bench, AWAY[1])
        await arm(bench)
        taken_s = bench.world.host("lane").unix_time()
        bench.world.kill("instrument")
        every_series, armings = bench.instrument.series, bench.instrument.armings
        bench.instrument.series = lambda: every_series()[2:]
        await arm(bench)
        for name in ("instrument", *AWAY[1]):
            bench.world.start(name)
        await bench.until(lambda: bench.map.current.run == armings[2].run)
        await asyncio.sleep(10)
        log = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge"))
        await log.save(frame_records(np.arange(10), run=armings[1].run))
        await asyncio.sleep(5)
        [late] = [it for it in bench.map.epochs if it.cause == "late"]
        assert late.frame_times == ((0, pytest.approx(taken_s, abs=1)),)

    bench.run(story)
