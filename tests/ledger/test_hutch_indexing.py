"""Real ledgers that index a sample themselves, in virtual time, while the centre takes no work."""

import asyncio

import numpy as np
import pytest
import uvloop

from beamloop.errors import InputError
from beamloop.ledger.indexing.hutch_indexing import BUSY_SHARE, builtin_in_a_child
from beamloop.ledger.queries.messages import CompareAnswer, CompareQuery
from beamloop.net.calls import Caller
from beamloop.net.health import Health, HealthRequest
from beamloop.refine.engine import IndexerCrashed
from beamloop.refine.protocol import Hit
from tests.ledger.hutch import CELL, Hutch, answer_for


class Engine:
    """From `worse_from` on, it fails on four in five of the hits that it would have indexed."""

    def __init__(self, cost_s=0.001):
        self.cost_s, self.worse_from, self.calls, self.error = cost_s, 10**9, 0, None

    async def prepare(self):
        pass

    async def index(self, hit):
        self.calls += 1
        await asyncio.sleep(self.cost_s)
        if self.error:
            raise self.error
        return answer_for(hit.frame).crystals[: hit.frame < self.worse_from or hit.frame % 5 == 0]


def without_centre(engine, **options):
    hutch = Hutch(engine=engine, **options)
    hutch.indexing = False
    return hutch


async def worsen(hutch):
    await asyncio.sleep(8)
    hutch.change()
    hutch.engine.worse_from = hutch.epochs[-1].first_frame
    await hutch.until(lambda: hutch.seen.current.verdict.yield_ == "worse", within_s=5)


def test_the_hutch_gives_the_verdict_and_the_centre_refines_it():
    hutch = without_centre(Engine())

    async def story():
        await worsen(hutch)
        result = hutch.seen.current
        assert result.indexer == result.verdict.indexer == "hutch"
        assert result.figures.yield_.value < hutch.seen.results[0].figures.yield_.low
        assert (result.remote.coverage.included, result.remote.hits_refined, result.remote.yield_) == (
            0,
            0,
            None,
        )
        assert result.remote.hits_shed == result.edge.hits
        compared = (await hutch.ask(CompareQuery(0, 1), CompareAnswer)).verdict
        assert (compared.indexer, compared.yield_) == ("hutch", "better")
        hutch.indexing = True
        await hutch.until(lambda: hutch.seen.current.indexer == "centre")
        assert hutch.seen.current.verdict.yield_ in ("same", "undecided")
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("error", [IndexerCrashed("It died."), TimeoutError()])
def test_hits_on_which_the_indexer_gives_no_answer_are_not_taken_for_failures(error):
    class Failing(Engine):
        async def index(self, hit):
            if hit.frame >= self.worse_from and hit.frame % 5:
                raise error
            return await super().index(hit)

    hutch = without_centre(Failing())

    async def story():
        await asyncio.sleep(8)
        hutch.change()
        hutch.engine.worse_from = hutch.epochs[-1].first_frame
        await asyncio.sleep(8)
        assert "worse" not in {head.current.verdict.yield_ for _, head in hutch.commits}
        index_rate = hutch.seen.current.hutch.index_rate
        assert index_rate.low < 2 / 3 < index_rate.high

    hutch.run(story)


@pytest.mark.parametrize("ledgers", [1, 2])
def test_the_verdict_outlasts_its_ledger(ledgers):
    hutch = without_centre(Engine(), ledgers=ledgers)

    async def story():
        await worsen(hutch)
        await asyncio.sleep(6 * (ledgers == 1))  # Until there is a checkpoint.
        hutch.world.kill(name := hutch.active())
        if ledgers == 1:
            hutch.world.start(name)
        seen = len(hutch.commits)
        await hutch.until(lambda: len(hutch.commits) > seen + 40)
        verdicts = {
            (head.current.verdict.indexer, head.current.verdict.yield_) for _, head in hutch.commits[seen:]
        }
        assert verdicts == {("hutch", "worse")}

    hutch.run(story)


def test_a_costly_sample_gets_no_more_than_its_share_of_the_time():
    hutch = without_centre(Engine(cost_s=0.05), ledgers=1)

    async def story():
        await asyncio.sleep(2)
        calls, began = hutch.engine.calls, hutch.world.now()
        await asyncio.sleep(10)
        assert 0.8 * BUSY_SHARE < (hutch.engine.calls - calls) * 0.05 / 10 < 1.05 * BUSY_SHARE
        assert hutch.longest_stale_s(began) <= 0

    hutch.run(story)


def test_an_indexer_that_cannot_start_raises_an_alarm_and_leaves_yield_to_the_centre():
    hutch = Hutch(engine=Engine(), ledgers=1)
    hutch.engine.error = InputError("It cannot start.")

    async def alarms():
        return (await Caller(hutch.host, "ledger0:1").call(HealthRequest(), Health, timeout_s=1)).alarms

    async def story():
        await asyncio.sleep(3)
        assert hutch.seen.current.indexer == "centre"
        assert hutch.seen.current.figures.yield_
        assert [alarm.split(":")[0] for alarm in await alarms()] == ["hutch"]
        hutch.engine.error = None
        await asyncio.sleep(6)
        assert not await alarms()
        hutch.engine.error = IndexerCrashed("Every hit kills it.")
        await hutch.finish()

    hutch.run(story)


def test_a_round_is_one_request_and_a_crash_costs_only_the_hit_that_caused_it():
    class InRounds(Engine):
        rounds = 0

        async def index(self, hit):
            if hit.frame >= self.worse_from and hit.frame % 7 == 0:
                crashed.add(hit.frame)
                raise IndexerCrashed("It died.")
            return await super().index(hit)

        async def index_all(self, hits):
            self.rounds += 1
            await asyncio.sleep(0.06)  # As if the ledger's loop were busy.
            return [await self.index(hit) for hit in hits]

    hutch, crashed = without_centre(engine := InRounds(), ledgers=1), set()

    async def story():
        await asyncio.sleep(4)
        assert hutch.seen.current.hutch.hits_sampled > 2 * engine.rounds > 0
        hutch.change()
        engine.worse_from = hutch.epochs[-1].first_frame
        await asyncio.sleep(4)
        assert hutch.seen.current.hutch.hits_sampled > 4 * len(crashed) > 0

    hutch.run(story)


@pytest.mark.system
def test_the_child_indexes_with_the_cell_of_the_hit():
    hkl = np.random.default_rng(0).integers(-9, 9, (40, 3))

    async def index():
        async with builtin_in_a_child(Hutch().cluster) as engine:
            hit = Hit(1, 0, CELL, (hkl / [79.1, 79.1, 38.0]).astype(np.float32))
            alone, together = (
                await engine.index(hit),
                await engine.index_all([hit._replace(q=hit.q[:2]), hit]),
            )
            assert [it.tobytes() for it in together] == [b"", alone.tobytes()]
            return alone

    [crystal] = uvloop.run(index())
    assert np.sort(np.linalg.norm(crystal["basis"], axis=1)) == pytest.approx([38.0, 79.1, 79.1], rel=0.01)
