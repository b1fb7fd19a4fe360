"""A command that is withdrawn never moves anything, and nor does a trial's after anybody else's, or after its end."""

import asyncio

import pytest

from tests.control.bench import Bench


def test_a_command_that_arrives_after_its_withdrawal_is_rejected():
    bench = Bench()

    async def story():
        withdrawn = await bench.send(id="m", withdraw=True)
        assert withdrawn.status == "rejected"
        assert await bench.send(id="m", set={"jet_um": 5.0}) == withdrawn
        assert bench.instrument.actuations == []

    bench.run(story)


def test_a_withdrawal_that_comes_too_late_gets_the_commands_reply():
    bench = Bench()

    async def story():
        accepted = await bench.send(id="m", set={"jet_um": 5.0})
        assert accepted.status == "accepted"
        assert await bench.send(id="m", withdraw=True) == accepted

    bench.run(story)


@pytest.mark.parametrize(
    "ending", [{"id": "try-t-end"}, {"id": "try-u-begin"}, {"epoch": 0, "set": {"jet_um": 9.0}}]
)
def test_a_trial_moves_nothing_after_its_end_or_a_rejected_command_whichever_agent_decides(ending):
    bench = Bench()

    async def story():
        await bench.send(id="try-t-begin")
        await bench.change(id="try-t-1", set={"jet_um": 5.0})
        reply = await bench.send(**ending)
        assert (reply.status, "has ended the trial" in reply.reason) == ("rejected", "set" in ending)
        bench.world.kill(await bench.active_agent())
        await bench.send(id="try-t-begin", epoch=0)
        assert "is not running" in (await bench.send(id="try-t-back", set={"jet_um": 0.0})).reason
        assert len(bench.instrument.actuations) == 1

    bench.run(story)


@pytest.mark.parametrize("ending", [{"id": "try-t-end"}, {"set": {"jet_um": 9.0}}])
def test_a_move_that_waits_for_the_gateway_ends_with_its_trial(ending):
    bench = Bench()

    async def story():
        await bench.send(id="try-t-begin")
        bench.world.kill("instrument")
        await asyncio.sleep(0.2)
        assert (await bench.send(id="try-t-1", set={"jet_um": 5.0})).status == "accepted"
        await bench.send(**ending)
        await asyncio.sleep(5)
        bench.world.start("instrument")
        await asyncio.sleep(3)
        assert not bench.instrument.motions
        assert (await bench.decision("try-t-1")).failure_code == "given_up"

    bench.run(story)
