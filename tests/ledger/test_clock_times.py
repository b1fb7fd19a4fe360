"""Clock times belong to the epoch map, so every ledger publishes the same ones."""

import asyncio

from msgspec.structs import replace

from beamloop.model.results import Interval, JetStep
from tests.ledger.hutch import RATE_HZ, Hutch


def test_clock_times_survive_the_loss_of_the_ledger_and_its_disk():
    hutch, times = Hutch(ledgers=1), ((0, 1_800_000_000.0),)
    hutch.epochs[0] = replace(hutch.epochs[0], frame_times=times)

    async def story():
        await asyncio.sleep(2)
        hutch.world.kill("ledger0")
        hutch.world.wipe("ledger0")
        await asyncio.sleep(30)
        version = hutch.seen.current.version
        hutch.world.start("ledger0")
        await hutch.until(lambda: hutch.seen.current.version > version)
        assert (hutch.seen.current.began_unix_s, hutch.seen.current.frame_times) == (1_800_000_000, times)

    hutch.run(story)


def test_a_step_of_the_jet_has_the_clock_time_of_its_frame(monkeypatch):
    step = JetStep("yield", 3 * RATE_HZ, Interval(0.5, 0.4, 0.6))
    monkeypatch.setattr("beamloop.ledger.judging.verdict_state.VerdictState.jet_steps", lambda *_: (step,))
    hutch = Hutch(ledgers=1)
    hutch.epochs[0] = replace(hutch.epochs[0], frame_times=((0, 1000.0), (2 * RATE_HZ, 1060.0)))

    async def story():
        await hutch.until(lambda: hutch.seen.current.jet_steps)
        assert hutch.seen.current.jet_steps == (replace(step, unix_s=1061.0),)

    hutch.run(story)
