"""The record of a viewer whose process does not run for a while."""

import asyncio
from types import SimpleNamespace

import pytest

from beamloop.api.held import Held
from beamloop.model.results import STALE_AFTER_S
from beamloop.sim.drill.viewers import Recorder
from tests.ledger.hutch import Hutch


@pytest.mark.parametrize("first_on_waking", ["its timer", "a new result"])
def test_the_record_turns_stale_when_a_client_would_however_late_the_viewer_runs(first_on_waking):
    hutch, lines, starved_s = Hutch(ledgers=1), [], [0.0]

    def now_s():
        return hutch.world.now() + starved_s[0]

    async def story():
        await hutch.until(lambda: not hutch.seen.current.edge.stale)
        recorder = Recorder("steady", [], now_s, SimpleNamespace(write=lambda _, seen: lines.append(seen)))
        client.accept(result := hutch.seen.current, now_s())
        recorder._hold(result, now_s())
        starved_s[0] = 1.5
        if first_on_waking == "a new result":
            recorder._hold(result, now_s())
        await asyncio.sleep(1)

    client = Held()
    hutch.run(story)
    fresh, stale = lines[:2]
    assert (fresh.result.edge.stale, stale.result.edge.stale) == (False, True)
    assert not client.shown(stale.t - 0.01).edge.stale
    assert client.shown(stale.t + 0.01).edge.stale


def test_the_record_stays_in_order_when_the_timer_runs_early():
    """The real loop rounds its timers to milliseconds, and the checks read the record in the order of its times."""
    hutch, lines, early_s = Hutch(ledgers=1), [], [0.0]

    def now_s():
        return hutch.world.now() - early_s[0]

    async def story():
        await hutch.until(lambda: not hutch.seen.current.edge.stale)
        recorder = Recorder("steady", [], now_s, SimpleNamespace(write=lambda _, seen: lines.append(seen)))
        recorder._hold(result := hutch.seen.current, now_s())
        early_s[0] = 0.001
        await asyncio.sleep(STALE_AFTER_S - result.edge.age_s + 0.0005)
        recorder._hold(hutch.seen.current, now_s())

    hutch.run(story)
    fresh, stale, newer = lines[:3]
    assert stale.result.edge.stale
    assert fresh.result.version == stale.result.version < newer.result.version
    assert fresh.t <= stale.t <= newer.t
