"""Frames that screening takes for salt or ice are indexed too. A lattice makes one a hit, and adds to the yield."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.detector import DetectorConfig
from beamloop.control.epoch_map import revision_writes
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.counting.recount import Counts, Recount
from beamloop.ledger.indexing.scheduler import Scheduler
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.entries import Grid
from beamloop.model.epochs import SCREENING, Epoch
from beamloop.model.indexing import NO_CELL, Indexing, Revision
from beamloop.model.records import PEAK, ROW, BatchId, Kind, Reason, Records, RowFlag
from beamloop.refine import protocol
from beamloop.refine.protocol import Priority
from beamloop.science.cell import Cell
from beamloop.science.indexing import Indexer
from beamloop.science.reduction.history import Artefacts
from beamloop.science.screening.screening import Finding, Screener
from beamloop.verdicts.ratios import STANDARDS
from tests.ledger.hutch import Hutch, is_hit, is_indexable
from tests.ledger.test_audit import audit
from tests.ledger.test_history import run_epochs, wipe_ledger
from tests.science.test_screens import LARGE, plates, salt

CELL = Cell(150, 150, 100, 90, 90, 90)


def records_of(patterns):
    """The peak positions pass an edge node's memory one frame at a time."""
    rows, peaks = np.zeros(len(patterns), ROW), np.zeros(sum(map(len, patterns)), PEAK)
    rows["frame"], rows["n_peaks"] = np.arange(len(rows)), [*map(len, patterns)]
    rows["flags"], rows["monitor"], rows["photon_ev"] = RowFlag.HIT, 1, np.nan
    peaks["fs"], peaks["ss"] = np.concatenate(patterns).T
    artefacts = Artefacts(LARGE)
    for place, own in enumerate(np.split(peaks, np.cumsum(rows["n_peaks"], dtype=int)[:-1])):
        artefacts.flag_recurring(rows[place : place + 1], own, 12)
    return Records(Kind.FRAMES, 1, rows, peaks)


def counted(patterns, rules=SCREENING):
    """The totals of an epoch of these frames, once the real indexer has answered all that the scheduler gives out."""
    records, grid, indexer = records_of(patterns), Grid.at(200), Indexer(CELL)
    epoch = Epoch(0, "steady", 1, 0, len(patterns), {}, screening=rules)
    reader = FrameClassifier(LARGE, CELL.text(), DetectorConfig("", grid.rate_hz))
    join, review, recount = EpochJoin(grid, reader), VerdictState(grid), Recount(reader, [epoch])
    join.apply_map([epoch], None)
    epoch_entries, scheduler, urgent, sequence = join.entries_by_epoch[0], Scheduler(review), 0, 0
    while len(records.rows):
        join.take(batch := BatchId(1, sequence := sequence + 1), records)
        recount.add(batch, records)
        review.update(epoch_entries, join.fold()[0])
        orders = scheduler.choose(20, dict.fromkeys(Priority, 0))
        assert epoch_entries.final == (not orders)
        urgent += sum(len(it.frames) for it in orders if it.priority == Priority.URGENT)
        frames = [frame for order in orders for frame in order.frames]
        found = {it: indexer.records(LARGE.q(*patterns[it].T).astype(np.float32)) for it in frames}
        answers = [
            protocol.Answer(frame, Reason.NONE if len(its) else Reason.NO_LATTICE, its, 0.001)
            for frame, its in found.items()
        ]
        if not answers:
            break
        done, rows, details = protocol.pack_answers(1, answers)
        records = protocol.unpack_outcomes(done, rows.tobytes() + details)
    totals = epoch_entries.totals
    assert recount.counts() == [Counts(len(patterns), totals["hits"], totals["hits"], totals["indexed"])]
    sampled = review.samples[0].tallies
    assert sampled["hits"].sum() == sampled["answered"].sum() == totals["hits"] - totals["recovered"]
    assert sampled["screened"]["indexed"].sum() == totals["recovered"]
    assert urgent == sampled["hits"].sum() + totals["to_recheck"]
    return totals


def salted_plates(spots):
    rng = np.random.default_rng(2)
    patterns = [at[:spots] for _ in range(3) for at in plates(rng, LARGE)]
    return [np.concatenate([salt(rng, LARGE), at]) for at in patterns]


@pytest.mark.parametrize("spots", [25, 15])
def test_plates_with_salt_in_the_same_frame_are_hits(spots):
    totals = counted(salted_plates(spots))
    assert totals["hits"] / totals["included"] > 0.97


def test_every_weak_plate_with_salt_in_the_same_frame_is_a_hit():
    totals = counted(salted_plates(15))
    assert totals["hits"] == totals["included"]


@pytest.mark.xfail(
    strict=True, reason="A circle with five of a plate's spots is set aside with the salt's rings."
)
def test_a_weak_plate_with_full_circles_is_indexed_beside_salt():
    rng = np.random.default_rng(7)
    patterns = [np.concatenate([salt(rng, LARGE), at[:15]]) for _ in range(4) for at in plates(rng, LARGE)]
    assert Indexer(CELL).index(LARGE.q(*patterns[196].T))


def test_a_plates_own_circles_are_not_set_aside_to_fit_a_doubled_edge():
    indexer = Indexer(Cell(150, 150, 200, 90, 90, 90))
    assert sum(bool(indexer.index(LARGE.q(*at.T))) for at in plates(np.random.default_rng(2), LARGE)) <= 1


def test_an_epoch_of_earlier_rules_keeps_its_hits():
    patterns = salted_plates(15)
    earlier, now = counted(patterns, rules=1), counted(patterns)
    assert (earlier["to_recheck"], earlier["hits"]) == (0, now["hits"] - now["recovered"])
    assert earlier["hits"] < 0.7 * len(patterns)


def test_salt_alone_does_not_come_back_as_hits():
    rng = np.random.default_rng(2)
    totals = counted([salt(rng, LARGE) for _ in range(300)])
    assert totals["rechecked"] > 290 and totals["recovered"] == 0


@pytest.mark.parametrize("fault", ["none", "ledger wiped", "reindexed"])
def test_recovered_hits_are_published_and_audited_and_are_in_the_yield(monkeypatch, fault):
    def every_other_hit_is_salt(_, rows, *__):
        return ((rows["n_peaks"] > 0) * (rows["frame"] % 2) * (Finding.SALT | Finding.NOT_A_CRYSTAL)).astype(
            "u1"
        )

    monkeypatch.setattr(Screener, "screen", every_other_hit_is_salt)
    hutch = Hutch(ledgers=1)
    hutch.epochs[0] = replace(hutch.epochs[0], screening=SCREENING)

    async def story():
        await asyncio.sleep(2)
        hutch.indexing = False
        await run_epochs(hutch, 2, 1)
        if fault == "ledger wiped":
            await wipe_ledger(hutch)
        if version := int(fault == "reindexed"):
            await hutch.store.commit({}, revision_writes(1, [Revision((0,), Indexing(version=1), "")]))
            await asyncio.sleep(1)
        hutch.indexing, results = True, hutch.seen.results
        await hutch.until(lambda: (results[0].state, results[0].indexing.version) == ("final", version))
        result, frames = results[0], np.arange(hutch.epochs[0].end_frame)
        passed, indexed = is_hit(frames) & (frames % 2 == 0), is_hit(frames) & is_indexable(frames)
        assert (result.edge.hits, result.remote.indexed) == ((passed | indexed).sum(), indexed.sum())
        assert result.edge.hit_rate.value == pytest.approx(passed.mean(), rel=0.02)
        assert result.remote.yield_.value == pytest.approx(indexed.mean(), rel=0.02)
        assert (await audit(hutch)).agrees

    hutch.run(story)


@pytest.mark.parametrize(
    ("salted_epoch", "with_crystals", "call"),
    [(1, True, None), (0, True, None), (1, False, "worse"), (0, False, "better")],
)
def test_a_move_of_salt_is_called_only_if_it_changes_the_crystals(
    monkeypatch, salted_epoch, with_crystals, call
):
    hutch = Hutch(ledgers=1)
    hutch.epochs[0] = replace(hutch.epochs[0], screening=SCREENING)

    def has_salt(frames):
        is_later = np.asarray(frames) >= (hutch.epochs[0].end_frame or np.inf)
        return (is_later == salted_epoch) & (np.asarray(frames) % 5 < 2)

    def screen(_, rows, *__):
        salted = (rows["n_peaks"] > 0) & has_salt(rows["frame"])
        return (salted * (Finding.SALT | Finding.NOT_A_CRYSTAL)).astype("u1")

    def has_lattice(frame):
        return is_indexable(frame) and (with_crystals or not has_salt(frame))

    monkeypatch.setattr(Screener, "screen", screen)
    monkeypatch.setattr("tests.ledger.hutch.is_indexable", has_lattice)

    async def story():
        for stay_s in 15, 20:
            await asyncio.sleep(stay_s)
            hutch.change(screening=SCREENING)
        await hutch.until(lambda: hutch.seen.results[1].state == "final")
        verdict = hutch.seen.results[1].verdict
        shown = [head.current.verdict for _, head in hutch.commits]
        called = {it[metric] for it in shown for metric in STANDARDS} & {"better", "worse"}
        assert called == {call} - {None}
        if call:
            assert (verdict.hit_rate, verdict.yield_) == (call, call)
        else:
            assert verdict.change["yield"].value == pytest.approx(1, abs=0.1)

    hutch.run(story)


def test_without_a_cell_the_hit_rate_is_judged_under_ice_by_the_screen_alone(monkeypatch):
    hutch = Hutch(ledgers=1)
    hutch.epochs[0] = replace(hutch.epochs[0], screening=SCREENING, cell=NO_CELL)

    def screen(_, rows, *__):
        is_later = rows["frame"] >= (hutch.epochs[0].end_frame or np.inf)
        iced = (rows["n_peaks"] > 0) & (rows["frame"] % 5 < 1 + 2 * is_later)
        return (iced * (Finding.ICE | Finding.NOT_A_CRYSTAL)).astype("u1")

    monkeypatch.setattr(Screener, "screen", screen)

    async def story():
        await asyncio.sleep(15)
        hutch.change(screening=SCREENING, cell=NO_CELL)
        await hutch.until(lambda: hutch.seen.current.verdict.hit_rate == "worse")

    hutch.run(story)
