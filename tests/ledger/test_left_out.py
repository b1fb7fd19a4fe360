"""A stretch that a person leaves out, on a whole cluster in virtual time."""

import asyncio
from contextlib import closing

import numpy as np

from beamloop.control.agent.trial_lock import TrialLock
from beamloop.control.epoch_map import PREFIX, EpochMap, exclusion_writes
from beamloop.control.steering import Steering
from beamloop.ledger.quality.queries import QualityAnswer, QualityQuery
from beamloop.ledger.queries.messages import SummaryAnswer, SummaryQuery
from beamloop.model.commands import Command
from beamloop.model.completeness import Aim
from beamloop.model.exclusions import Exclusion, LeaveOut
from tests.ledger.corrections import Shift, open_store
from tests.ledger.hutch import Hutch, is_hit, is_indexable
from tests.ledger.test_completeness import ask, at_rest, jobs, until  # noqa: F401
from tests.ledger.test_rows_ahead import AHEAD, close_an_epoch_with_rows_ahead


async def send(shift, name, **fields):
    with closing(Steering(shift.world.host("scientist"), shift.cluster)) as steering:
        while (reply := await steering.submit(Command(name, 0, **fields))).status == "unknown":
            pass
    await asyncio.sleep(0.5)
    return reply


async def crystals(shift):
    answer = await until(shift, lambda it: it.state == "current")
    summary = (await ask(shift, SummaryQuery(answer.epoch, 1), SummaryAnswer)).summary
    assert answer.predicted.crystals == answer.predicted.crystals_used == summary.indexed_so_far
    return summary.indexed_so_far


def test_it_outlasts_a_failover_and_a_lost_store_and_can_be_taken_back():
    async def story(shift):
        await shift.moves(1, 3)
        (first, second), _ = await at_rest(shift)
        shift._detector.stop = lambda: None  # A second stop would expose all frames since the first.
        for _ in range(2):  # A retry makes no second one.
            assert (await send(shift, "a", leave_out=LeaveOut((0,), "nozzle clogged"))).status == "accepted"
        assert await crystals(shift) == second.remote.indexed
        await shift.faults.restart(shift.cluster.named(await shift.active("agent")))
        await send(shift, "b", leave_out=LeaveOut((second.epoch,), "ice", (1.0, 2.0)))
        assert 0.4 * second.remote.indexed < (fewer := await crystals(shift)) < 0.9 * second.remote.indexed

        lost = (node for role in ("store", "agent", "ledger") for node in shift.cluster.nodes(role))
        async with shift.faults.stopped(*lost, kind="wipe"):
            shift.forgets = True
            await asyncio.sleep(0.3)
        await asyncio.sleep(10)
        assert await crystals(shift) == fewer
        await send(shift, "c", take_back=1)
        assert await crystals(shift) == fewer + first.remote.indexed
        for words, fields in {
            "No stretch": {"take_back": 3},
            "control character": {"leave_out": LeaveOut((0,), "\x1b[2J")},
            "not been decided": {"take_back": 2, "after": "unsent"},
            "has not begun": {"leave_out": LeaveOut((99,), "x")},
            "no steady frames": {"leave_out": LeaveOut((0,), "x", (2.0, 1.0))},
            "only one": {"leave_out": LeaveOut((0, 2), "x", (0.0, 1.0))},
            "of their own": {"take_back": 2, "set": {"jet_um": 9.0}},
        }.items():
            assert words in (await send(shift, words, **fields)).reason
        with closing(open_store(shift.world.host("scientist"), shift.cluster)) as store:
            (known := EpochMap()).apply(await store.read(prefixes=[PREFIX]), None)
        notes = [(it.note, it.taken_back) for it in known.exclusions.values()]
        assert notes == [("nozzle clogged", True), ("ice", False)]

    Shift(1, story).play()


def test_it_does_not_end_a_trial():
    trial_lock = TrialLock("t", valid=True)
    assert trial_lock.after(Command("a", 0, take_back=1), 5) == trial_lock


def test_its_frames_without_pixels_leave_the_counts_of_a_merge():
    hutch = Hutch(ledgers=1)

    async def story():
        await close_an_epoch_with_rows_ahead(hutch)
        await hutch.store.commit({}, exclusion_writes(Exclusion(1, {0: (0, 400)}, "nozzle clogged", "ben")))
        await asyncio.sleep(1)
        report = (await hutch.ask(QualityQuery(0, Aim()), QualityAnswer)).report
        rest = np.arange(400, hutch.captured)  # The next epoch is of the same data set.
        indexed = rest[is_hit(rest) & is_indexable(rest)]
        assert (report.indexed, report.without_pixels) == (len(indexed), np.isin(indexed, AHEAD).sum())

    hutch.run(story)
