"""A ledger that starts empty, while both holders of some published records are silent, takes nothing back."""

import asyncio
from itertools import combinations

import pytest
from msgspec.structs import replace

from beamloop.errors import Refused, Unreachable
from beamloop.ledger.leading.result_saver import ResultSaver
from beamloop.ledger.queries.messages import CompareAnswer, CompareQuery
from beamloop.ledger.recovery import catch_up
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.model.records import Kind
from tests.ledger.hutch import Hutch
from tests.ledger.test_old_epochs import (
    EPOCHS,
    RECENT,
    check_viewers,
    few_recent_epochs,  # noqa: F401
    grow_old,
    new_feed,
    raise_format,
    until_put_away,
)

pytestmark = pytest.mark.slow


async def start_empty_without_the_holders_of(hutch, kind):
    """Returns the two edge nodes that it has paused."""
    held = {name: of_kind(it.batches, kind) for name, it in (await hutch.log.holdings()).items()}
    pair = max(combinations(held, 2), key=lambda names: len(held[names[0]] & held[names[1]]))
    hutch.world.wipe("ledger0")
    for name in pair:
        hutch.world.pause(name)
    hutch.world.start("ledger0")
    return pair


def figures(result):
    edge, remote = (replace(it, age_s=0, stale=False) for it in (result.edge, result.remote))
    return result.state, edge, remote, result.verdict, result.warnings


async def check_unchanged(hutch, before, for_s):
    for _ in range(round(for_s / 0.05)):
        await asyncio.sleep(0.05)
        for number, result in before.items():
            assert figures(hutch.seen.results[number]) == figures(result)


@pytest.mark.parametrize("kind", [Kind.FRAMES, Kind.OUTCOMES])
def test_final_epochs_keep_their_figures_and_new_epochs_get_theirs(kind):
    hutch = Hutch(edges=4, ledgers=1)

    async def story():
        for _ in range(3):
            await asyncio.sleep(3)
            hutch.change()
        await hutch.until(lambda: hutch.seen.results[2].state == "final")
        before = {number: hutch.seen.results[number] for number in range(3)}
        pair = await start_empty_without_the_holders_of(hutch, kind)
        await check_unchanged(hutch, before, 8)
        if kind == Kind.FRAMES:
            with pytest.raises(Refused, match="not known yet"):
                await hutch.ask(CompareQuery(2, 1), CompareAnswer)
        hutch.change()
        await check_unchanged(hutch, before, 4)
        assert (current := hutch.seen.current).epoch == 4 and not current.edge.stale
        assert current.edge.hit_rate and current.verdict.against == 3
        for name in pair:
            hutch.world.resume(name)
        await check_unchanged(hutch, before, 5)
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("are_lost", [False, True])
def test_many_final_epochs_keep_their_figures_when_the_nodes_are_back(are_lost):
    """Their rows then wait their turn, or are gone with both disks."""
    hutch = Hutch(edges=4, ledgers=1)

    def judged(result):
        return (result.edge.hit_rate, result.verdict) if are_lost else figures(result)

    async def story():
        for _ in range(24):
            await asyncio.sleep(0.15)
            hutch.change()
        await hutch.until(
            lambda: all(
                hutch.seen.results.get(n) and hutch.seen.results[n].state == "final" for n in range(24)
            )
        )
        await asyncio.sleep(1)
        before = [judged(hutch.seen.results[number]) for number in range(24)]
        pair = await start_empty_without_the_holders_of(hutch, Kind.FRAMES)
        await asyncio.sleep(4)
        for name in pair:
            if are_lost:
                hutch.world.wipe(name)
            hutch.world.start(name) if are_lost else hutch.world.resume(name)
        for _ in range(600 if are_lost else 200):
            await asyncio.sleep(0.025)
            assert [judged(hutch.seen.results[number]) for number in range(24)] == before

    hutch.run(story)


@pytest.mark.parametrize("long_history", [False, True])
def test_nothing_is_published_of_old_epochs_whose_saved_results_are_out_of_reach(monkeypatch, long_history):
    hutch = Hutch(edges=4, ledgers=1)
    if long_history:
        monkeypatch.setattr(catch_up, "LEAST_BATCHES", 50)
        monkeypatch.setattr(catch_up, "PATIENCE_S", 2.0)

    async def story():
        await grow_old(hutch)
        before = {number: hutch.seen.results[number] for number in range(EPOCHS - RECENT)}
        pair = await start_empty_without_the_holders_of(hutch, Kind.CONTROL_LOG)
        await check_unchanged(hutch, before, 20)
        assert not hutch.seen.current.edge.stale and hutch.commits[-1][0] > hutch.world.now() - 1
        await (feed := new_feed(hutch)).current()
        with pytest.raises(Unreachable, match="not known yet"):
            await feed.epoch(0)
        for name in pair:
            hutch.world.resume(name)
        raise_format(hutch)
        await check_unchanged(hutch, before, 5)
        await until_put_away(hutch)
        await check_viewers(hutch, feed)
        await hutch.finish()

    hutch.run(story)


def test_a_final_epoch_stays_final_when_only_the_centres_coverage_rises(monkeypatch):
    """Without a cell, it does while the rows that have come back are counted."""
    hutch, savers, may_show = Hutch(ledgers=1), [], ResultSaver.may_show
    monkeypatch.setattr(ResultSaver, "may_show", lambda it, *both: savers.append(it) or may_show(it, *both))

    def with_one_more(tier):
        return replace(tier, coverage=replace(tier.coverage, included=tier.coverage.included + 1))

    async def story():
        hutch.change()
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        old = hutch.seen.results[0]
        assert may_show(savers[-1], replace(old, remote=with_one_more(old.remote)), old)
        assert not may_show(savers[-1], replace(old, edge=with_one_more(old.edge)), old)

    hutch.run(story)
