"""A series gets its run while the store or the agents are away, and two series never share one."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.control.agent.counter import forgotten_series
from beamloop.control.instrument import MAX_SERIES
from beamloop.sim.virtual.world import VirtualHost
from beamloop.storage.client import LogClient
from tests.control.bench import Bench, Instrument
from tests.ledger.hutch import frame_records

AWAY = [["store0"], ["agent0", "agent1"], ["store0", "agent0", "agent1"]]


async def arm(bench, count=1, each_s=1.0):
    for _ in range(count):
        bench.instrument.restart()
        await asyncio.sleep(each_s)


async def take_away(bench, names):
    await asyncio.sleep(0.5)
    for name in names:
        bench.world.kill(name)


async def bring_back(bench, names):
    """Returns once every series is in the map, under the run that its frames were sent with."""
    for name in names:
        bench.world.start(name)
    armings = bench.instrument.armings
    await bench.until(lambda: bench.map.current.run == armings[-1].run)
    assert sorted({epoch.run for epoch in bench.map.epochs}) == [it.run for it in armings]


@pytest.mark.parametrize("series", [1, 3 * MAX_SERIES])
@pytest.mark.parametrize("away", AWAY, ids="+".join)
def test_series_get_their_runs_in_an_outage_and_their_epochs_after_it(away, series):
    bench = Bench()

    async def story():
        await take_away(bench, away)
        await arm(bench, series, each_s=0.15)
        await asyncio.sleep(0.6)
        assert [it.run for it in bench.instrument.armings] == list(range(1, series + 2))
        await bring_back(bench, away)
        await arm(bench)
        await bring_back(bench, [])

    bench.run(story)


def test_a_counter_may_list_only_its_newest_series():
    bench = Bench()
    every_series = bench.instrument.series
    bench.instrument.series = lambda: every_series()[-1:]
    bench.check = lambda: None  # Nobody saw the last counts.

    async def story():
        await take_away(bench, AWAY[1])
        await arm(bench, 3)
        await bring_back(bench, AWAY[1])
        assert [it.open_ended for it in bench.map.epochs if it.run == 3][-1]

    bench.run(story)


@pytest.mark.parametrize("away", AWAY, ids="+".join)
def test_the_runs_of_a_counter_that_has_lost_its_memory_are_not_used_again(away):
    bench = Bench()
    bench.check = lambda: None  # The forgotten series have no epochs.

    async def story():
        await take_away(bench, away)
        await arm(bench, 40, each_s=0.1)
        bench.world.kill("instrument")
        used, forgotten = {it.run for it in bench.instrument.armings}, len(bench.instrument.armings)
        assert len(used) > 30
        every_series = bench.instrument.series
        bench.instrument.series = lambda: every_series()[forgotten:]
        bench.instrument.restart()
        for name in ("instrument", *away):
            bench.world.start(name)
        await bench.until(lambda: bench.instrument.armings[-1].run)
        assert bench.instrument.armings[-1].run > max(filter(None, used))

    bench.run(story)


async def lose_counter(bench):
    """It starts again, and knows none of the series so far."""
    bench.world.kill("instrument")
    forgotten = len(bench.instrument.armings)
    bench.instrument.series = lambda: Instrument.series(bench.instrument)[forgotten:]
    await asyncio.sleep(0.5)
    bench.world.start("instrument")


@pytest.mark.parametrize("armed_again", [False, True])
@pytest.mark.parametrize("dead", [[], ["edge1"]], ids=["all-edges", "dead-edge"])
@pytest.mark.parametrize("away", AWAY, ids="+".join)
def test_series_that_a_counter_has_forgotten_get_their_epochs_from_their_saved_frames(
    away, dead, armed_again
):
    bench = Bench()
    bench.check = lambda: None  # Nobody saw the last counts.

    async def story():
        log = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge"))
        await take_away(bench, away)
        if away == AWAY[0]:
            bench.world.partition(["instrument"], AWAY[1])
        saved = []
        for first in (0, 5000, None, 7, 0, 0, 0, 0, 0, 0, 0, 0):  # One series has no frame.
            await arm(bench, each_s=0.7)
            for block in [*range(1, 12), 0] if first is not None else []:  # The first comes last.
                frames = first + 10 * block + np.arange(10)
                await log.save(frame_records(frames, run := bench.instrument.armings[-1].run))
                saved += [(run, frame) for frame in frames.tolist()]
        bench.instrument.turn("jet_um", 9.0)
        await lose_counter(bench)
        for name in dead:
            bench.world.power_loss(name)
        if armed_again:
            bench.instrument.restart()
        bench.world.heal()
        for name in away:
            bench.world.start(name)
        await bench.until(lambda: all(bench.map.locate(*it) for it in saved[::-10]), within_s=8)
        assert {bench.map.locate(*it).kind for it in saved} == {"transition"}
        await arm(bench, each_s=3)
        assert (bench.map.current.run, bench.map.current.kind) == (bench.instrument.armings[-1].run, "steady")
        assert all([it.open_ended for it in bench.map.epochs if it.run == run][-1] for run in dict(saved))

    bench.run(story)


@pytest.mark.parametrize(
    "clock_errors_s", [(0, -39), (0, -1000), (6e8, 0), (0, 6e8), (1, 6e8, 1.2e9)], ids=str
)
def test_no_run_with_saved_frames_is_used_again_however_wrong_the_agents_clocks_are(
    clock_errors_s, monkeypatch
):
    bench, error_s = Bench(), clock_errors_s[0]
    bench.check = lambda: None
    monkeypatch.setattr(VirtualHost, "unix_time", lambda _: 1.8e9 + bench.world.now() + error_s)

    async def story():
        nonlocal error_s
        log, saved = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge")), []
        for later_error_s in clock_errors_s[1:]:
            await take_away(bench, AWAY[1])
            error_s = later_error_s
            for _ in range(150):
                await arm(bench, each_s=0.2)
                if (run := bench.instrument.armings[-4:][0].run) and run not in saved:
                    await log.save(frame_records(np.arange(5), run))
                    saved.append(run)
            await lose_counter(bench)
            bench.instrument.restart()
            for name in AWAY[1]:
                bench.world.start(name)
            await bench.until(lambda: bench.instrument.armings[-1].run)
            assert len(saved) > 140 and bench.instrument.armings[-1].run > max(saved)
        await bench.until(lambda: all(bench.map.locate(run, 4) for run in saved))

    bench.run(story)


@pytest.mark.parametrize("forgotten", [0, 3])
def test_a_stray_sender_among_the_runs_that_are_left_out_holds_up_no_series(forgotten):
    bench = Bench()
    bench.check = lambda: None

    async def story():
        log = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge"))
        await take_away(bench, AWAY[1])
        await arm(bench, forgotten)
        for run, frame in ((3, 0), (3, 10**12), (4, 1 << 62), (10**6, 0)):
            await log.save(frame_records(np.array([frame]), run, hit=False))
        await lose_counter(bench)
        bench.instrument.restart()
        for name in AWAY[1]:
            bench.world.start(name)
        await bench.until(lambda: bench.instrument.armings[-1].run, within_s=2)
        await bench.until(
            lambda: bench.map.current.kind == "steady" and bench.map.current.run == forgotten + 2, within_s=2
        )
        assert bench.map.current.run == bench.instrument.armings[-1].run < 1000
        assert all(it.leap or bench.map.final_end(it) - it.first_frame < 10**6 for it in bench.map.epochs)

    bench.run(story)


@pytest.mark.parametrize("after_ms", range(0, 60, 4))
def test_a_series_has_one_run_whenever_the_agents_are_lost(after_ms):
    bench = Bench(seed=after_ms)

    async def story():
        await asyncio.sleep(0.5)
        await arm(bench, each_s=after_ms / 1000)
        for name in AWAY[1]:
            bench.world.kill(name)
        await asyncio.sleep(1)
        assert bench.instrument.armings[-1].run == 2
        await bring_back(bench, AWAY[1])

    bench.run(story)


async def forget_series(bench, count, *, saved=True):
    """Returns the runs of series that were armed while the agents were away, by a counter that has restarted since."""
    bench.check = lambda: None  # Nobody saw the last counts.
    await take_away(bench, AWAY[1])
    await arm(bench, count, each_s=0.7)
    runs = [it.run for it in bench.instrument.armings[1:]]
    await save_frames(bench, runs * saved)
    await lose_counter(bench)
    return runs


async def save_frames(bench, runs):
    log = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge"))
    for run in runs:
        await log.save(frame_records(np.arange(5), run))


async def until_in_transitions(bench, runs, within_s=10):
    await bench.until(lambda: all(bench.map.locate(run, 4) for run in runs), within_s=within_s)
    assert {bench.map.locate(run, frame).kind for run in runs for frame in range(5)} == {"transition"}


def test_a_long_search_finds_every_forgotten_series_and_holds_up_no_saving(monkeypatch):
    bench, outermost = Bench(), forgotten_series._outermost

    async def slowly(*args, **kwargs):
        await asyncio.sleep(0.2)
        return await outermost(*args, **kwargs)

    monkeypatch.setattr(forgotten_series, "_outermost", slowly)

    async def story():
        runs = await forget_series(bench, 30)
        bench.instrument.restart()
        for name in AWAY[1]:
            bench.world.start(name)
        await bench.until(lambda: bench.instrument.armings[-1].run, within_s=4)
        await until_in_transitions(bench, runs, within_s=20)
        await bench.until(lambda: bench.map.current.run == bench.instrument.armings[-1].run)

    bench.run(story)


@pytest.mark.parametrize("armed_again", [False, True])
def test_a_forgotten_series_is_found_though_its_frames_are_saved_after_the_first_search(armed_again):
    bench = Bench()

    async def story():
        runs = await forget_series(bench, 3, saved=False)
        for name in AWAY[1]:
            bench.world.start(name)
        await asyncio.sleep(5)
        await save_frames(bench, runs)
        await arm(bench, int(armed_again))
        await until_in_transitions(bench, runs)

    bench.run(story)


def test_forgotten_series_are_found_after_everything_has_restarted():
    bench = Bench()

    async def story():
        runs = await forget_series(bench, 3)
        for name in (rest := ["store0", "edge0", "edge1", "edge2"]):
            bench.world.kill(name)
        bench.instrument.restart()
        for name in (*rest, *AWAY[1]):
            bench.world.start(name)
        await until_in_transitions(bench, runs, within_s=20)

    bench.run(story)


@pytest.mark.parametrize("away", AWAY[:2], ids="+".join)
def test_a_counter_that_restarts_in_an_outage_numbers_its_next_series(away):
    bench = Bench()

    async def story():
        await take_away(bench, [*away, "instrument"])
        bench.world.start("instrument")
        await arm(bench, each_s=5)
        assert bench.instrument.armings[-1].run
        await bring_back(bench, away)

    bench.run(story)


def test_a_forgotten_series_gets_an_epoch_though_it_is_saved_after_the_next_was_counted():
    bench = Bench()
    bench.check = lambda: None  # Nobody saw the last counts.

    async def story():
        await take_away(bench, AWAY[1])
        await arm(bench)
        bench.world.kill("instrument")
        every_series, armings = bench.instrument.series, bench.instrument.armings
        bench.instrument.series = lambda: every_series()[2:]
        await arm(bench)
        for name in ("instrument", *AWAY[1]):
            bench.world.start(name)
        await bench.until(lambda: bench.map.current.run == armings[2].run)
        log = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge"))
        await log.save(frame_records(np.arange(10), run=armings[1].run))
        await asyncio.sleep(5)
        assert armings[1].run in {it.run for it in bench.map.epochs}

    bench.run(story)


def test_a_long_forgotten_series_is_counted_whole_though_the_detector_is_not_armed_again():
    bench = Bench(lane=False)

    async def story():
        [run] = await forget_series(bench, 1, saved=False)
        log = LogClient(bench.world.host("writer"), bench.cluster.nodes("edge"))
        for name in AWAY[1]:
            bench.world.start(name)
        for frames in ([1000, 50_000], [5]):
            await asyncio.sleep(5)
            await log.save(frame_records(np.array(frames), run))
            await bench.until(
                lambda frames=frames: all(bench.map.locate(run, it) for it in frames), within_s=5
            )

    bench.run(story)


def test_a_late_series_raises_the_format_only_once_every_node_has_answered():
    bench = Bench()

    async def story():
        runs = await forget_series(bench, 1, saved=False)
        for name in AWAY[1]:
            bench.world.start(name)
        await arm(bench, each_s=4)
        bench.world.kill("edge2")
        await save_frames(bench, runs)
        await asyncio.sleep(5)
        assert bench.world.hosts["agent0"].membership.members.known.stored_format == 1
        assert not bench.map.locate(runs[0], 0)
        bench.world.start("edge2")
        await until_in_transitions(bench, runs)

    bench.run(story)


LATE_TRIGGER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is dated by its arming.")


@pytest.mark.parametrize("armed_for_s", [1, pytest.param(6, marks=LATE_TRIGGER)])
def test_a_forgotten_series_has_its_true_clock_time(armed_for_s):
    bench = Bench()
    bench.check = lambda: None  # Nobody saw the last counts.

    async def story():
        lane = bench.world.host("lane")
        await take_away(bench, AWAY[1])
        await arm(bench, each_s=armed_for_s)
        run, taken_s = bench.instrument.armings[-1].run, lane.unix_time()
        await LogClient(lane, bench.cluster.nodes("edge")).save(frame_records(np.arange(10), run))
        await lose_counter(bench)
        await asyncio.sleep(10)
        for name in AWAY[1]:
            bench.world.start(name)
        await bench.until(lambda: bench.map.locate(run, 0))
        assert bench.map.locate(run, 0).frame_times[0][1] == pytest.approx(taken_s, abs=2)

    bench.run(story)


@pytest.mark.parametrize("last_is_saved", [True, False])
def test_a_found_series_that_is_listed_again_after_a_move_puts_no_frame_under_the_new_setting(last_is_saved):
    bench = Bench()

    async def story():
        bench.instrument.end()
        await take_away(bench, AWAY[1])
        await arm(bench)
        await save_frames(bench, [2])
        await lose_counter(bench)
        if last_is_saved:
            log = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge"))
            last = bench.instrument.armings[1].captured(bench.world.now()) - 1
            await log.save(frame_records(np.array([last]), 2))
        await bring_back(bench, AWAY[1])
        await bench.until(lambda: bench.map.current.kind == "steady")
        await bench.change(set={"jet_um": 3.0})
        del bench.instrument.series
        await asyncio.sleep(5)

    bench.run(story)


@pytest.mark.parametrize("ended", [True, False])
def test_a_forgotten_series_after_one_that_is_still_listed_gets_no_later_setting(ended):
    bench = Bench()
    bench.check = lambda: None  # Nobody saw the last counts.

    async def story():
        await take_away(bench, AWAY[1])
        await arm(bench)
        await save_frames(bench, [2])
        await lose_counter(bench)
        bench.instrument.series = lambda: [
            replace(it, ended=it.ended and ended)
            for it in Instrument.series(bench.instrument)
            if it.id != "1"
        ]
        for name in AWAY[1]:
            bench.world.start(name)
        await asyncio.sleep(5)
        assert bool(bench.map.locate(2, 4)) == ended
        await bench.change(set={"jet_um": 3.0})
        await arm(bench)
        await until_in_transitions(bench, [2])

    bench.run(story)


def test_the_series_of_a_long_outage_keep_the_runs_that_their_counter_has_forgotten():
    bench = Bench(lane=False)

    async def story():
        await take_away(bench, AWAY[1])
        await arm(bench, 3 * MAX_SERIES, each_s=0.15)
        await asyncio.sleep(1)
        bench.world.kill("instrument")
        runs = [it.run for it in bench.instrument.armings]
        for arming in bench.instrument.armings:
            arming.run = None
        for name in ("instrument", *AWAY[1]):
            bench.world.start(name)
            await asyncio.sleep(3)
        assert [it.run for it in bench.instrument.armings] == runs

    bench.run(story)


async def skip_by_a_restart(bench):
    for name in (everything := ["store0", "edge0", "edge1", "edge2", *AWAY[1]]):
        bench.world.power_loss(name)
    await asyncio.sleep(5)
    for name in everything:
        bench.world.start(name)


async def skip_by_a_dead_home(bench):
    for name in ("edge2", "edge3"):
        bench.world.kill(name)


@pytest.mark.parametrize(("skip", "edges"), [(skip_by_a_restart, 3), (skip_by_a_dead_home, 4)])
def test_stray_frames_under_a_run_that_is_left_out_get_no_epoch(skip, edges):
    bench = Bench(edges=edges)
    bench.check = lambda: None  # The count of the first run is lost with the hutch.

    async def story():
        await asyncio.sleep(1)
        await save_frames(bench, [2])
        await skip(bench)
        await arm(bench, each_s=8)
        assert bench.instrument.armings[-1].run > 2
        assert {it.run for it in bench.map.epochs} == {it.run for it in bench.instrument.armings}

    bench.run(story)
