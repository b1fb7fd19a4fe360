"""Frames that an agent saw settled while the store was away keep their setting."""

import asyncio

import pytest

from tests.control.bench import RATE_HZ, Bench


def in_transitions_s(bench):
    ends = ((it, bench.map.final_end(it)) for it in bench.map.epochs if it.kind == "transition")
    return sum(end - it.first_frame for it, end in ends) / RATE_HZ


async def outage(bench, turns):
    """Each turn takes 0.3 s."""
    await asyncio.sleep(1)
    active = await bench.active_agent()
    bench.world.power_loss("store0")
    bench.store.close()  # Its connection is dead.
    for jet_um in range(1, turns + 1):
        await asyncio.sleep(12 / turns)
        bench.instrument.turn("jet_um", float(jet_um))
    await asyncio.sleep(5)
    return active


@pytest.mark.parametrize("turns", [1, 12])
@pytest.mark.parametrize("successor", ["the same", "the other"])
def test_settled_frames_keep_their_setting(successor, turns):
    bench = Bench(seed=turns)

    async def story():
        before_s, active = in_transitions_s(bench), await outage(bench, turns)
        loser = active if successor == "the other" else {"agent0": "agent1", "agent1": "agent0"}[active]
        bench.world.partition([loser], ["store0"])
        bench.world.start("store0")
        await asyncio.sleep(5)
        assert await bench.active_agent() != loser
        steady = [it.setting["jet_um"] for it in bench.map.epochs if it.kind == "steady"]
        assert steady == list(range(turns + 1))
        assert in_transitions_s(bench) - before_s < turns * (0.3 + 0.15)

    bench.run(story)


@pytest.mark.parametrize("after_ms", range(300, 700, 25))
def test_the_store_may_be_lost_again_while_they_are_committed(after_ms):
    bench = Bench(seed=after_ms)

    async def story():
        bench.world.disks["store0"].sync_s = 0.02
        await outage(bench, 12)
        bench.world.start("store0")
        await asyncio.sleep(after_ms / 1000 - 0.3)
        bench.world.power_loss("store0")
        await asyncio.sleep(2)
        bench.world.start("store0")
        await asyncio.sleep(6)
        assert [it.setting["jet_um"] for it in bench.map.epochs if it.kind == "steady"] == list(range(13))

    bench.run(story)


def test_a_turn_that_no_agent_saw_sends_its_frames_to_a_transition():
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        active = await outage(bench, 1)
        bench.world.pause(active)
        bench.instrument.turn("jet_um", 7.0)
        await asyncio.sleep(3)
        bench.world.start("store0")
        await asyncio.sleep(3)
        bench.world.resume(active)
        await asyncio.sleep(2)
        assert bench.map.current.setting["jet_um"] == 7 and in_transitions_s(bench) > 3

    bench.run(story)


def test_frames_keep_the_setting_of_a_move_that_settles_while_the_store_is_away():
    bench = Bench()
    bench.instrument.move_s = 1.0

    async def story():
        await bench.send(id="move", set={"jet_um": 5.0})
        await asyncio.sleep(0.3)
        bench.world.kill("store0")
        await asyncio.sleep(12)
        bench.world.start("store0")
        await asyncio.sleep(5)
        settled = next(it for it in bench.map.epochs if it.kind == "steady" and it.setting["jet_um"] == 5.0)
        assert bench.times(settled)[0] < bench.instrument.motions[-1].ended + 0.2
        assert (await bench.decision("move")).state == "settled"

    bench.run(story)


@pytest.mark.parametrize("turned", [False, True])
def test_a_standby_that_is_cut_off_with_the_store_wastes_no_settled_frames(turned):
    bench = Bench()

    async def story():
        await asyncio.sleep(1)
        apart = ["store0", {"agent0": "agent1", "agent1": "agent0"}[await bench.active_agent()]]
        others = [it.name for it in bench.cluster.node if it.name not in apart]
        bench.world.partition(apart, [*others, "instrument"])
        await asyncio.sleep(6)
        if turned:
            bench.instrument.turn("jet_um", 1.0)
        await asyncio.sleep(6)
        bench.world.heal()
        await asyncio.sleep(6)
        assert bench.map.watermark.frame > 18 * RATE_HZ
        assert in_transitions_s(bench) < 0.5

    bench.run(story)


def test_the_wait_for_a_silent_rival_counts_in_the_age_of_inherited_counts():
    bench = Bench(agents=3)

    async def story():
        active = await outage(bench, 12)
        silent, successor = sorted({"agent0", "agent1", "agent2"} - {active})
        bench.world.pause(silent)
        bench.world.partition([active], ["store0"])
        bench.world.start("store0")
        lags_s, began = [], bench.instrument.armings[0].began
        while not lags_s or lags_s[-1] > 1:
            beat = bench.map.watermark.beat
            await bench.until(lambda beat=beat: bench.map.watermark.beat > beat)
            mark = bench.map.watermark
            if mark.times:  # Not one that the opening of the store has put back.
                lags_s.append(mark.lag_s)
                assert mark.lag_s + 0.05 >= bench.world.now() - began - mark.captured / RATE_HZ
        assert len(lags_s) > 2
        assert await bench.active_agent() == successor

    bench.run(story)
