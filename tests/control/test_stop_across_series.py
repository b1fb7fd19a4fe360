"""A command is not outrun by a detector that is armed again and again."""

import asyncio

import pytest

from beamloop.control.agent import rules
from tests.control.bench import Bench


@pytest.mark.parametrize(("across_series", "status"), [(True, "accepted"), (False, "rejected")])
def test_a_stop_may_be_meant_for_the_series_that_follow(across_series, status):
    bench = Bench()

    async def story():
        await bench.send(set={"jet_um": 100.0})
        await bench.until(lambda: bench.map.current.kind == "transition")
        seen = bench.map.current
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run > seen.run)
        reply = await bench.send(epoch=seen.number, stop=True, across_series=across_series)
        assert reply.status == status, reply
        if across_series:
            assert (await bench.settled(seen.number)).setting["jet_um"] < 100

    bench.run(story)


def test_it_is_outdated_by_any_move():
    bench = Bench()

    async def story():
        seen = bench.map.current
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run > seen.run and bench.map.current.kind == "steady")
        late = {"epoch": seen.number, "across_series": True}
        assert "outdated" in (await bench.send(set={"jet_um": 1.0}, epoch=seen.number)).reason
        await bench.send(set={"jet_um": 100.0})
        await bench.until(lambda: bench.map.current.kind == "transition")
        assert "outdated" in (await bench.send(stop=True, **late)).reason
        await bench.settled(bench.map.current.number)
        assert "outdated" in (await bench.send(set={"jet_um": 1.0}, **late)).reason

    bench.run(story)


@pytest.mark.parametrize("head_start_s", [0.0, 0.02, 0.05, 0.1, 0.5])
def test_a_program_that_arms_the_detector_for_each_step_has_every_step_accepted(head_start_s):
    bench = Bench()

    async def story():
        for step in range(1, 6):
            seen = bench.map.current
            bench.instrument.restart()
            await asyncio.sleep(head_start_s)
            reply = await bench.send(step={"jet_um": 1.0}, epoch=seen.number, across_series=True)
            assert reply.status == "accepted", reply
            ended = seen.number if reply.epoch is None else reply.epoch
            assert (await bench.settled(ended)).setting["jet_um"] == seen.setting["jet_um"] + 1, step
            assert bench.map.epochs[ended].setting == seen.setting
            assert bench.map.epochs[ended + 1].cause == reply.id

    bench.run(story)


def test_of_two_moves_against_one_epoch_only_one_is_carried_over():
    bench = Bench()

    async def story():
        seen = bench.map.current
        bench.instrument.restart()
        await bench.until(lambda: bench.map.current.run > seen.run and bench.map.current.kind == "steady")
        late = {"epoch": seen.number, "across_series": True}
        replies = await asyncio.gather(*(bench.send(step={"jet_um": 1.0}, **late) for _ in range(2)))
        assert sorted(reply.status for reply in replies) == ["accepted", "rejected"]

    bench.run(story)


@pytest.mark.parametrize(
    ("first", "status"), [("nothing", "accepted"), ("a turn", "rejected"), ("moves", "rejected")]
)
def test_more_armings_than_the_agent_reads_outdate_no_move_and_hide_no_change(first, status, monkeypatch):
    monkeypatch.setattr(rules, "MAX_EPOCHS_READ", 3)
    bench = Bench()

    async def story():
        seen = bench.map.current
        for jet_um in [5.0, 0.0] * (first != "nothing"):
            if first == "moves":
                await bench.change(set={"jet_um": jet_um})
            else:
                bench.instrument.turn("jet_um", jet_um)
                await bench.settled(bench.map.current.number)
        for _ in range(6):
            bench.instrument.restart()
            await asyncio.sleep(2)
        assert (await bench.send(set={"jet_um": 1.0}, epoch=seen.number, across_series=True)).status == status

    bench.run(story)
