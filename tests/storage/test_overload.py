"""Which gives way, a repair of last copies or new frames, in virtual time."""

import asyncio

import pytest

from beamloop.edge.sending.send_order import SendOrder
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.storage.log import Log
from tests.storage.site import Site


@pytest.mark.parametrize("overloaded", [False, True])
def test_a_repair_goes_before_new_frames_only_while_frames_are_being_lost_anyway(monkeypatch, overloaded):
    site, choose, answers = Site(edges=2), Log.choose, []

    async def choose_one(log, wanted, **limits):
        segment, entries = await choose(log, wanted, **limits)
        return segment, entries[:1]

    async def watch():
        caller = Caller(site.world.host("operator"), site.edges[0].address)
        for _ in range(40):
            await asyncio.sleep(0.1)
            answers.append(await caller.call(HealthRequest(), Health, timeout_s=1))

    async def story():
        await site.start()
        await site.beam(3)
        monkeypatch.setattr(Log, "choose", choose_one)
        monkeypatch.setattr(SendOrder, "overloaded", lambda *_: overloaded)
        site.world.wipe("edge1")
        site.world.disks["edge1"].sync_s = 0.02
        site.world.start("edge1")
        await asyncio.gather(site.beam(4), watch())
        await site.flush()

    site.world.run(story())
    # The alarm's count is exact. The gauge lags by one question to the partner.
    left = [(one, alarm.split()[1]) for one in answers for alarm in one.alarms if "until repair" in alarm]
    repairing = [one.ready for one, count in left if int(count) > 16]
    assert len(repairing) > 3 and set(repairing) == {not overloaded}
    assert answers[-1].ready
    assert site.saved_at.keys() == site.offered_at.keys()
    assert site.fewest_copies() == 2
