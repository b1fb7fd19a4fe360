"""Each series gets one run of its own while some nodes are still of release 0.5."""

import asyncio

from beamloop.control.agent.state import HEAD_KEY, decode_head
from beamloop.control.instrument import CounterReading, ReadCounter
from beamloop.net.calls import Caller
from tests.control.bench import Bench
from tests.control.test_runs_without_agents import arm, bring_back, take_away


def test_a_series_gets_its_run_without_the_store_while_the_edge_nodes_keep_no_register(monkeypatch):
    monkeypatch.setattr("beamloop.control.log.watermarks.RunReplica", lambda *_: None)
    bench = Bench()

    async def story():
        await take_away(bench, ["store0"])
        await arm(bench, each_s=2)
        assert bench.instrument.armings[-1].run
        await bring_back(bench, ["store0"])

    bench.run(story)


def test_an_agent_without_the_store_leaves_the_runs_to_an_older_one_that_reads_the_counter_too():
    bench = Bench(agents=1)
    bench.check = lambda: None  # The store stays away.

    async def story():
        await take_away(bench, ["store0", "edge2"])
        older, names = Caller(bench.world.host("older agent"), "instrument:1"), set()
        for reading in range(40):
            names.add((await older.call(ReadCounter(("0",)), CounterReading, timeout_s=1)).numbering.counter)
            if reading == 10:
                bench.instrument.restart()
            await asyncio.sleep(0.05)
        assert (len(names), bench.instrument.armings[-1].run) == (1, None)

    bench.run(story)


def test_an_older_successor_is_told_that_runs_may_have_been_given_since_the_last_commit():
    """It leaves runs out only after a counter with a name, from that one's run and time on."""
    bench = Bench()

    async def story():
        await arm(bench, 3)
        stored = decode_head(await bench.store.get(HEAD_KEY)).counter
        assert stored.name and stored.next_run >= 4
        assert stored.unix_s > bench.world.host("client").unix_time() - 2

    bench.run(story)
