"""A ledger that starts from its checkpoint while the control store does not answer."""

import asyncio

from beamloop.ledger.recovery.catch_up import CatchUp
from tests.ledger.test_hutch_indexing import Engine, without_centre


def test_nothing_is_indexed_before_the_map_has_come(monkeypatch):
    hutch, plan = without_centre(Engine(cost_s=0.5), ledgers=1), CatchUp.plan

    async def plan_and_pause(history, store):
        await plan(history, store)
        hutch.world.pause("store0")

    async def story():
        await asyncio.sleep(7)
        hutch.world.kill("ledger0")
        monkeypatch.setattr(CatchUp, "plan", plan_and_pause)
        calls = hutch.engine.calls
        hutch.world.start("ledger0")
        await asyncio.sleep(4)
        assert hutch.engine.calls == calls
        hutch.world.resume("store0")
        await hutch.until(lambda: hutch.engine.calls > calls)

    hutch.run(story)
