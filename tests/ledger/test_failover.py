"""Ledgers, their disks and the store fail. `Hutch` checks that no commit steps backwards, then the final counts."""

import asyncio
import operator
import sqlite3
from contextlib import closing
from unittest.mock import ANY

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.ledger.leading.result_saver import ResultSaver
from beamloop.ledger.queries.messages import FrameAnswer, FrameListAnswer, FrameListQuery, FrameQuery
from beamloop.ledger.upkeep.loss_rescan import LossRescan, of_kind
from beamloop.model.epochs import Epoch
from beamloop.model.records import Kind
from beamloop.model.results import Coverage
from beamloop.net.calls import Caller
from beamloop.net.epoch_store import FILE_NAME
from beamloop.net.health import Health, HealthRequest
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient
from tests.ledger.hutch import RATE_HZ, Hutch, frame_records, is_hit

EDGES = ["edge0", "edge1", "edge2"]


async def health(hutch, name):
    return await Caller(hutch.host, f"{name}:1").call(HealthRequest(), Health, timeout_s=1)


async def some_epochs(hutch, count, each_s):
    for _ in range(count):
        await asyncio.sleep(each_s)
        hutch.change()


async def listed(hutch, epoch, which):
    ranges = (await hutch.ask(FrameListQuery(epoch, which), FrameListAnswer)).frames.ranges
    return {frame for span in ranges for frame in range(*span)}


FAULTS = {
    "kill": lambda world, name: world.kill(name),
    "power_loss": lambda world, name: world.power_loss(name),
    "pause": lambda world, name: world.pause(name),
    "cut_from_all": lambda world, name: world.partition([name], list(world.hosts)),
    "cut_from_the_edge": lambda world, name: world.partition(EDGES, [name]),
    "cut_from_one_edge_node": lambda world, name: world.partition(EDGES[:1], [name]),
    "kill_with_an_edge_node": lambda world, name: (world.kill("edge1"), world.kill(name)),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_standby_is_fresh_within_two_seconds(fault):
    hutch = Hutch(seed=len(fault))

    async def story():
        await some_epochs(hutch, 2, 1.1)
        failed, at = hutch.active(), hutch.world.now()
        FAULTS[fault](hutch.world, failed)
        await hutch.until(lambda: hutch.active() != failed and not hutch.seen.current.edge.stale)
        assert hutch.world.now() - at < 2
        await some_epochs(hutch, 1, 1.0)
        hutch.world.heal()
        hutch.world.resume(failed)
        await hutch.finish()

    hutch.run(story)


def test_a_restart_reads_its_checkpoint_and_not_the_logs():
    hutch = Hutch(ledgers=1)

    async def story():
        await some_epochs(hutch, 8, 2.6)
        page_bytes = (await health(hutch, "ledger0")).gauges["resident_bytes"]
        await some_epochs(hutch, 8, 2.6)
        assert (await health(hutch, "ledger0")).gauges["resident_bytes"] < 1.5 * page_bytes
        told = (await hutch.ask(FrameQuery(1, 77), FrameAnswer)).story
        hutch.world.power_loss("ledger0")
        hutch.world.start("ledger0")
        await asyncio.sleep(2)
        assert hutch.longest_stale_s() <= 0
        assert (await health(hutch, "ledger0")).gauges["batches_taken_total"] < 0.25 * hutch.captured / 20
        assert (await hutch.ask(FrameQuery(1, 77), FrameAnswer)).story == told
        await hutch.finish()

    hutch.run(story)


def test_late_frames_and_backfill_reach_epochs_that_are_on_disk():
    hutch = Hutch(ledgers=1)
    hutch.unsent = lambda frames: frames // 100 == 3

    async def story():
        await some_epochs(hutch, 1, 2)
        await asyncio.sleep(1)
        hutch.indexing = False
        await some_epochs(hutch, 2, 7)
        hutch.world.kill("ledger0")
        hutch.world.start("ledger0")
        await hutch.save(np.arange(300, 350))
        hutch.indexing = True
        await hutch.finish()
        assert await listed(hutch, 0, "missing") == set(range(350, 400))

    hutch.run(story)


def flipped(data):
    return bytes(byte ^ (place % 50 == 10) for place, byte in enumerate(data))


def damage(snapshot, table, statement="UPDATE rows SET value = flipped(value)"):
    """Damage the rows of the epoch store's tables whose names begin so."""
    with closing(sqlite3.connect(":memory:")) as database:
        database.deserialize(snapshot[FILE_NAME])
        database.create_function("flipped", 1, flipped)
        assert database.execute(f"{statement} WHERE name LIKE '{table}%'").rowcount
        database.commit()
        return snapshot | {FILE_NAME: database.serialize()}


DISKS = {
    "empty": lambda old, now: {},
    "old": lambda old, now: old,
    "damaged file": lambda old, now: now | {FILE_NAME: flipped(now[FILE_NAME])},
    "damaged manifest": lambda old, now: damage(now, "manifest"),
    "damaged entries": lambda old, now: damage(now, "entries"),
    "damaged evidence": lambda old, now: damage(now, "centre evidence"),
    "damaged pages": lambda old, now: damage(now, "pages"),
    "pages gone": lambda old, now: damage(now, "pages", "DELETE FROM rows"),
}


@pytest.mark.parametrize("disk", DISKS)
def test_a_lone_ledger_with_a_bad_disk_catches_up_before_it_publishes(disk):
    hutch = Hutch(ledgers=1)

    async def story():
        await some_epochs(hutch, 2, 3)
        old = hutch.world.disks["ledger0"].snapshot()
        await some_epochs(hutch, 2, 3)
        hutch.world.rollback("ledger0", DISKS[disk](old, hutch.world.disks["ledger0"].snapshot()))
        hutch.world.start("ledger0")
        await asyncio.sleep(1)
        await hutch.finish()
        assert (await hutch.ask(FrameQuery(1, 77), FrameAnswer)).story.state == "included"

    hutch.run(story)


def test_a_checkpoint_of_another_beam_time_is_not_used():
    earlier, hutch = Hutch(seed=1, ledgers=1), Hutch(seed=2, ledgers=1)
    earlier.run(lambda: asyncio.sleep(6))
    hutch.unsent = lambda frames: frames % 7 == 0
    hutch.world.disks["ledger0"].restore(earlier.world.disks["ledger0"].snapshot())

    async def story():
        await asyncio.sleep(8)
        await hutch.finish()

    hutch.run(story)


def test_counting_goes_on_while_the_disk_fails():
    hutch = Hutch(ledgers=1)

    async def story():
        hutch.world.disks["ledger0"].failing = True
        await some_epochs(hutch, 2, 4)
        assert (await health(hutch, "ledger0")).alarms[0].startswith("disk:")
        hutch.world.disks["ledger0"].failing = False
        await some_epochs(hutch, 1, 5)
        assert not (await health(hutch, "ledger0")).alarms
        assert hutch.longest_stale_s() <= 0
        hutch.world.kill("ledger0")
        hutch.world.start("ledger0")
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("loses_ledgers", [False, True])
def test_a_store_that_steps_back_gets_every_result_again(loses_ledgers):
    hutch = Hutch()

    async def story():
        await some_epochs(hutch, 1, 1)
        old = hutch.world.disks["store0"].snapshot()
        await some_epochs(hutch, 3, 1)
        hutch.world.rollback("store0", old)
        if loses_ledgers:
            for name in ("ledger0", "ledger1"):
                hutch.world.wipe(name)
                hutch.world.start(name)
        await hutch.restart_sealed_store()
        await asyncio.sleep(3)
        stored = await hutch.store.scan("results/epoch/")
        assert len(stored) == len(hutch.epochs)
        await hutch.finish()

    hutch.run(story)


def test_a_standby_that_was_cut_off_does_not_publish_its_old_counts_into_an_empty_store():
    hutch = Hutch()
    world = hutch.world

    async def story():
        active = hutch.active()
        standby = ({"ledger0", "ledger1"} - {active}).pop()
        from_store, from_edge = (world.partition([standby], others) for others in (["store0"], EDGES))
        await some_epochs(hutch, 2, 0.4)
        await asyncio.sleep(0.1)
        world.kill(active)
        world.wipe("store0")
        world.heal(from_store)
        await hutch.restart_sealed_store()
        await asyncio.sleep(1.5)
        world.heal(from_edge)
        await hutch.finish()

    hutch.run(story)


def test_a_ledger_that_lags_hands_over():
    hutch = Hutch()

    async def story():
        slow, at = hutch.active(), hutch.world.now()
        while hutch.active() == slow:
            assert hutch.world.now() - at < 4
            cuts = hutch.world.partition(EDGES, [slow])
            await asyncio.sleep(0.9)
            hutch.world.heal(cuts)
            await asyncio.sleep(0.001)
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("ledger_saw_them", [True, False])
def test_frames_that_lose_both_copies_are_reported_one_by_one(ledger_saw_them):
    hutch = Hutch(ledgers=1)
    hutch.indexing = False

    async def story():
        await some_epochs(hutch, 1, 2)
        await asyncio.sleep(0.5)
        before, frames = hutch.seen.results[0], set(range(hutch.epochs[0].end_frame))
        for name in EDGES + ["ledger0"] * (not ledger_saw_them):
            hutch.world.wipe(name)
            hutch.world.start(name)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        after = hutch.seen.results[0]
        assert (after.edge.coverage, after.edge.hits) == (before.edge.coverage, before.edge.hits)
        assert any(warning.startswith(f"lost: {len(frames)} ") for warning in after.warnings)
        which = "lost" if ledger_saw_them else "missing"
        assert await listed(hutch, 0, which) == frames
        assert (await hutch.ask(FrameQuery(1, 77), FrameAnswer)).story.state == which
        assert not hutch.seen.current.edge.stale
        hutch.indexing = True
        await asyncio.sleep(8)
        await hutch.log.save(frame_records(sorted(frames)))
        await asyncio.sleep(3)
        hutch.check(hutch.epochs[0])
        assert not hutch.seen.results[0].warnings

    hutch.run(story)


@pytest.mark.parametrize("seed", range(4))
def test_faults_drawn_from_a_seed(seed):
    hutch = Hutch(seed)
    world, random = hutch.world, hutch.world.random

    async def story():
        for _ in range(8):
            name = random.choice(["ledger0", "ledger1", hutch.active(), "store0", random.choice(EDGES)])
            faults = [world.kill, world.power_loss, world.pause] + [world.wipe] * name.startswith("ledger")
            random.choice(faults)(name)
            await some_epochs(hutch, 1, random.uniform(0.05, 2))
            world.resume(name) if name in world.hosts else world.start(name)
            await asyncio.sleep(random.uniform(0, 1))
        await asyncio.sleep(3)
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("edge_fault", ["kill", "wipe"])
def test_losing_the_store_and_every_ledger_while_a_copy_is_out_of_reach_lowers_no_count(edge_fault):
    hutch = Hutch()
    world = hutch.world

    async def story():
        await some_epochs(hutch, 3, 1)
        for name in ("store0", "ledger0", "ledger1"):
            world.wipe(name)
        getattr(world, edge_fault)("edge1")
        if edge_fault == "wipe":
            world.start("edge1")
        cuts = world.partition(EDGES[:1], EDGES[1:]) | world.partition(["edge1"], ["edge2"])  # No repair.
        world.start("ledger0")
        commits = len(hutch.commits)
        await hutch.restart_sealed_store()
        await hutch.until(lambda: len(hutch.commits) > commits + 5, within_s=4)
        world.heal(cuts)
        await asyncio.sleep(12)  # The detector's saves that failed meanwhile are repeated.
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("hit", [None, False])
def test_a_frame_is_not_listed_as_lost_while_a_duplicate_survives_that_is_as_good(hit):
    hutch = Hutch(ledgers=1)
    hutch.indexing, hutch.unsent = False, lambda frames: frames // 100 == 1

    async def story():
        await some_epochs(hutch, 1, 1)
        await asyncio.sleep(0.5)
        hutch.beam_on = False
        hutch.world.kill("edge2")
        await hutch.log.save(frame_records(range(100, 200)))
        await asyncio.sleep(0.5)
        hutch.world.kill("edge0")
        hutch.world.wipe("edge1")
        for name in EDGES[1:]:
            hutch.world.start(name)
        await hutch.until_answering(EDGES[1:])
        await hutch.log.save(frame_records(range(100, 150), hit=hit))
        await asyncio.sleep(0.5)
        hutch.world.wipe("edge0")
        hutch.world.start("edge0")
        await asyncio.sleep(14)
        only_blanks_left = {frame for frame in range(100, 150) if hit is False and is_hit(frame)}
        lost = await listed(hutch, 0, "lost") & set(range(100, 200))
        assert lost == set(range(150, 200)) | only_blanks_left

    hutch.run(story)


def test_a_frame_is_not_lost_once_its_duplicate_has_come_back_from_the_archive(monkeypatch):
    hutch = Hutch(ledgers=1)
    hutch.indexing, hutch.unsent = False, lambda frames: frames // 100 == 1
    world, archived, holdings = hutch.world, BatchSet(), LogClient.holdings

    async def holdings_with_archive(*arguments, **options):
        answers = await holdings(*arguments, **options)
        return {name: held and replace(held, archived=archived) for name, held in answers.items()}

    async def story():
        await some_epochs(hutch, 1, 1)
        await asyncio.sleep(0.5)
        hutch.beam_on, duplicate = False, frame_records(range(100, 150))
        duplicate.rows["checksum"] = 1
        await hutch.log.save(duplicate)
        await asyncio.sleep(0.5)
        archive = {name: world.disks[name].snapshot() for name in EDGES}
        archived.update(BatchSet.union(it.batches for it in (await hutch.log.holdings()).values()))
        await hutch.log.save(frame_records(range(100, 200)))
        for disks, lost in ({name: {} for name in EDGES}, range(100, 200)), (archive, range(150, 200)):
            await asyncio.sleep(0.5)
            for name in EDGES:
                world.rollback(name, disks[name])
                world.start(name)
            await asyncio.sleep(13)
            assert await listed(hutch, 0, "lost") == set(lost)

    monkeypatch.setattr(LogClient, "holdings", holdings_with_archive)
    hutch.run(story)


async def lose_a_final_epoch(hutch):
    await some_epochs(hutch, 1, 1)
    await asyncio.sleep(0.5)
    hutch.beam_on = False
    await hutch.until(lambda: hutch.seen.results[0].state == "final")
    # An outcome that is still on its way would be saved after the loss.
    hits = is_hit(np.arange(hutch.captured)).sum()
    await hutch.until(
        lambda: sum(result.remote.hits_refined for result in hutch.seen.results.values()) == hits
    )
    for name in EDGES:
        hutch.world.wipe(name)
        hutch.world.start(name)


async def stored_outcomes(hutch):
    held = BatchSet.union(it.batches for it in (await hutch.log.holdings()).values())
    batches = [await hutch.log.fetch(batch) for batch in of_kind(held, Kind.OUTCOMES)]
    return {frame for records in batches for frame in records.rows["frame"].tolist()}


@pytest.mark.parametrize("saved_again_s", [0, 16])
def test_a_lost_hit_that_is_found_again_is_indexed_again_if_its_outcome_is_gone(saved_again_s):
    hutch = Hutch(ledgers=1)
    frames = np.arange(100, 150)

    async def story():
        await lose_a_final_epoch(hutch)
        await asyncio.sleep(saved_again_s)
        await hutch.save(frames)
        await asyncio.sleep(10)
        assert await stored_outcomes(hutch) == set(frames[is_hit(frames)])

    hutch.run(story)


@pytest.mark.parametrize("all_of_them", [False, True])
def test_a_lost_hit_that_is_saved_again_during_the_survey_is_indexed_again(monkeypatch, all_of_them):
    hutch, find_duplicates = Hutch(ledgers=1), LossRescan.find_duplicates

    def frames():
        return np.arange(hutch.captured) if all_of_them else np.arange(100, 150)

    async def save_then_find(survey, skipped):
        monkeypatch.undo()
        await hutch.save(frames())
        await asyncio.sleep(0.5)
        await find_duplicates(survey, skipped)

    async def story():
        await lose_a_final_epoch(hutch)
        await asyncio.sleep(30)
        assert await stored_outcomes(hutch) == set(filter(is_hit, frames()))

    monkeypatch.setattr(LossRescan, "find_duplicates", save_then_find)
    hutch.run(story)


def test_hits_whose_outcomes_lose_both_copies_are_indexed_again():
    hutch = Hutch()
    hutch.indexing = False
    world = hutch.world

    async def story():
        await some_epochs(hutch, 1, 1)
        await asyncio.sleep(0.5)
        hutch.beam_on = False
        await asyncio.sleep(0.5)
        before_outcomes = {name: world.disks[name].snapshot() for name in EDGES}
        hutch.indexing = True
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        await asyncio.sleep(1)
        answered = await stored_outcomes(hutch)
        assert len(answered) >= hutch.seen.results[0].edge.hits
        for name in EDGES:
            world.rollback(name, before_outcomes[name])
            world.start(name)
        await asyncio.sleep(0.5)
        assert not await stored_outcomes(hutch)
        await asyncio.sleep(14)
        assert await stored_outcomes(hutch) == answered
        hutch.beam_on = True
        await hutch.finish()

    hutch.run(story)


@pytest.mark.parametrize("store_fault", ["wipe", "rollback"])
@pytest.mark.parametrize("ledger_fault", ["kill", "wipe"])
def test_nothing_shown_of_any_epoch_falls_when_nobody_remembers_it(store_fault, ledger_fault):
    hutch = Hutch()
    world = hutch.world
    hutch.unsent = lambda frames: frames % 4 == 0

    def shown():
        return [
            (
                it.version,
                it.remote.coverage.included,
                *(w.remote.included for w in hutch.seen.windows(number)),
            )
            for number, it in sorted(hutch.seen.results.items())
        ]

    async def story():
        await some_epochs(hutch, 2, 0.3)
        old = world.disks["store0"].snapshot() if store_fault == "rollback" else {}
        await some_epochs(hutch, 10, 0.3)
        await asyncio.sleep(0.5)
        # Late frames land among finished samples, and their hits stay unanswered.
        hutch.indexing = False
        await asyncio.sleep(0.3)
        await hutch.save(np.arange(hutch.captured - 600, hutch.captured, 4) // 4 * 4)
        await asyncio.sleep(0.3)
        world.rollback("store0", old)
        for name in ("ledger0", "ledger1"):
            getattr(world, ledger_fault)(name)
            world.start(name)
        before, commits = shown(), len(hutch.commits)
        await hutch.restart_sealed_store()
        await hutch.until(lambda: len(hutch.commits) > commits)
        stored = await hutch.store.scan("results/epoch/")
        assert len(stored) >= len(before)
        for then, now in zip(before, shown(), strict=False):
            assert len(now) >= len(then) and all(map(operator.ge, now, then)), (then, now)
        hutch.indexing = True
        await hutch.finish()

    hutch.run(story)


async def forget_everything(hutch):
    """The store and every ledger lose their disks. Returns at the first commit afterwards."""
    for name in ("store0", "ledger0", "ledger1"):
        hutch.world.wipe(name)
    for name in ("ledger0", "ledger1"):
        hutch.world.start(name)
    commits = len(hutch.commits)
    await hutch.restart_sealed_store()
    await hutch.until(lambda: len(hutch.commits) > commits)


@pytest.mark.parametrize("late", ["a hit in place of a blank", "a hit after its resend window"])
def test_a_late_hit_that_is_unanswered_when_nobody_remembers_lowers_no_coverage(late):
    hutch = Hutch()
    if "resend" in late:
        hutch.unsent = lambda frames: is_hit(frames) & (frames < 200)
    frames = np.flatnonzero(is_hit(np.arange(200)) == ("resend" in late))

    async def story():
        await some_epochs(hutch, 1, 1)
        await hutch.until(lambda: hutch.seen.results[0].state == "final")
        before, hutch.indexing = hutch.seen.results[0], False
        await asyncio.sleep(0.3)
        await hutch.log.save(frame_records(frames, hit=True))
        await forget_everything(hutch)
        after = hutch.seen.results[0]
        assert after.version > before.version
        assert after.remote.hits_refined + len(frames) == after.edge.hits
        assert after.remote.coverage == before.remote.coverage

    hutch.run(story)


@pytest.mark.parametrize("saved", [False, True])
def test_a_loss_between_closed_and_final_shows_final_only_if_that_result_is_saved(monkeypatch, saved):
    """Nobody can know whether a saved result was shown, so it must be. One that is not saved cannot have been."""
    hutch, save, saved_epochs, wiped = Hutch(), ResultSaver._save_due, set(), asyncio.Event()
    hutch.unsent = lambda frames: frames % 50 == 0

    async def save_in_time_or_not(finals, results):
        if not saved and results[-1].epoch:
            await wiped.wait()
        await save(finals, results)
        news = {it.epoch for it in results} - saved_epochs
        saved_epochs.update(news)
        if 1 in news:  # So that it is not shown before the loss.
            await wiped.wait()

    def shown():
        return [(hutch.seen.results[it].state, hutch.seen.results[it].edge.missing) for it in (0, 1)]

    async def story():
        await some_epochs(hutch, 3, 1)
        await hutch.until(lambda: hutch.seen.results[1].edge.missing == 8 and (1 in saved_epochs) == saved)
        assert shown() == [("final", 9), ("closed", 8)]
        await forget_everything(hutch)
        assert shown() == [("final", 9), ("final" if saved else "closed", 8)]
        wiped.set()
        await hutch.until(lambda: shown() == [("final", 9), ("final", 8)], within_s=1)

    monkeypatch.setattr(ResultSaver, "_save_due", save_in_time_or_not)
    hutch.run(story)


@pytest.mark.parametrize("indexing", [True, False])
def test_what_was_shown_as_missing_or_final_stays_so_when_nobody_remembers(indexing):
    hutch = Hutch()
    hutch.unsent, hutch.indexing = lambda frames: frames % 50 == 0, indexing

    def shown():
        return [(it.state, it.edge.missing) for _, it in sorted(hutch.seen.results.items())]

    async def story():
        await some_epochs(hutch, 3, 1)
        await hutch.until(lambda: hutch.seen.results[1].edge.missing == 8)
        await hutch.until(lambda: hutch.seen.results[1].state == ("final" if indexing else "closed"))
        before = shown()
        assert before[0][0] == ("final" if indexing else "closed")
        await forget_everything(hutch)
        assert shown()[:2] == before[:2]

    hutch.run(story)


def test_no_epoch_is_shown_before_those_that_precede_it():
    hutch = Hutch(ledgers=1)

    async def story():
        hutch.world.kill("ledger0")
        await some_epochs(hutch, 20, 0.1)
        hutch.world.start("ledger0")
        commits = len(hutch.commits)
        while len(hutch.commits) == commits:
            await asyncio.sleep(0.001)
        assert sorted(hutch.seen.results) == list(range(21))

    hutch.run(story)


@pytest.mark.parametrize("outage", ["ledgers", "map"])
def test_hundreds_of_unseen_epochs_are_published_without_a_hole(outage):
    hutch = Hutch(ledgers=1)

    async def story():
        if outage == "ledgers":
            hutch.world.kill("ledger0")
        else:
            hutch.world.partition(["ledger0"], ["store0"])
        for _ in range(350):
            hutch.change()
            await asyncio.sleep(0.06)
        if outage == "ledgers":
            hutch.world.start("ledger0")
        hutch.world.heal()
        await hutch.until(lambda: hutch.seen.current.epoch == 350)
        await hutch.finish()

    hutch.run(story)


def test_frames_that_lengthen_the_last_transition_of_a_run_lower_no_fraction():
    hutch = Hutch()

    async def story():
        hutch.change("transition")
        await asyncio.sleep(1.5)
        hutch.beam_on = False
        last = hutch.epochs[1] = replace(hutch.epochs[1], end_frame=hutch.captured, open_ended=True)
        hutch.epochs.append(Epoch(2, "steady", 2, 0, None, {}))
        await hutch.until(lambda: 1 in hutch.seen.results and hutch.seen.results[1].state == "final")
        await hutch.save(np.arange(last.end_frame + 500, last.end_frame + 520))
        await hutch.until(lambda: hutch.seen.results[1].end_frame == last.end_frame + 520)
        result = hutch.seen.results[1]
        assert result.edge.coverage == Coverage(last.end_frame - last.first_frame + 20, ANY, None)
        assert result.remote.coverage.fraction is None
        assert [window.edge.captured for window in hutch.seen.windows(1)] == [RATE_HZ] * 2

    hutch.run(story)


def test_hits_that_are_lost_before_they_have_an_outcome_are_listed_as_failed():
    hutch = Hutch(ledgers=1)
    hutch.indexing = False

    async def story():
        await some_epochs(hutch, 1, 1)
        await asyncio.sleep(0.5)
        hutch.beam_on = False
        await asyncio.sleep(0.5)
        for name in EDGES:
            hutch.world.wipe(name)
            hutch.world.start(name)
        await asyncio.sleep(14)
        hits = set(filter(is_hit, range(hutch.epochs[0].end_frame)))
        assert await listed(hutch, 0, "failed") == hits

    hutch.run(story)
