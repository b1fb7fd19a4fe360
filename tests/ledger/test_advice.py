"""Advice, offers and epochs without a cell, on a whole cluster in virtual time. The analysis is a stand-in."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from beamloop.advice.question import Answer
from beamloop.advice.wording import APPLY, NO_CELL_YET
from beamloop.ledger import advisor, features, node
from beamloop.model.indexing import Reindex
from beamloop.model.records import Kind, RowFlag
from beamloop.model.results import GeometryAdvice, Measured
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from tests.ledger.corrections import OTHER_CELL, Shift


def with_analysis(monkeypatch, cpu_s=0.0):
    """Returns the questions that it is asked. It always offers a shift."""
    asked, run = [], node.Ledger.run

    async def analyse(_, question):
        asked.append(question)
        await asyncio.sleep(0.5)
        if question.standing:
            return Answer(question.standing, None, 0.0)
        offer = Reindex(shift_mm=(0.0, 1.0, 0.0), basis=question.blank.basis)
        return Answer(replace(question.blank, offer=offer, warnings=("geometry: it is off.",)), None, cpu_s)

    monkeypatch.setattr(features, "Background", lambda **_: nullcontext(SimpleNamespace(run=analyse)))
    monkeypatch.setattr(node.Ledger, "run", lambda ledger, advises: run(ledger, advises=True))
    return asked


def newest(results):
    return results[max(results)]


def test_advice_comes_without_the_link_outlasts_its_ledger_and_applies_once(monkeypatch):
    async def story(shift):
        advised = newest(await shift.until(lambda it: it and newest(it).advice))
        assert advised.warnings.count("geometry: it is off.") == 1 and not advised.remote.hits_refined
        shift.world.set_link_down(False)
        shift.world.kill(ledger := await shift.active("ledger"))
        later = await shift.until(lambda it: newest(it).edge.hits > advised.edge.hits + 50)
        assert later[advised.epoch].advice.basis == advised.advice.basis
        shift.world.start(ledger)
        assert await shift.command(reindex=advised.advice.offer)
        assert not await shift.command(reindex=advised.advice.offer)
        corrected = (await shift.until(lambda it: it[advised.epoch].indexing.version))[advised.epoch]
        assert corrected.advice is None or corrected.advice.basis != advised.advice.basis

    asked = with_analysis(monkeypatch)
    (shift := Shift(2, story)).world.set_link_down(True)
    shift.play()
    assert all(0 < len(it.q) <= advisor.FULL_SAMPLE for it in asked)


def with_a_beam_that_jumps(monkeypatch, cpu_s=0.5):
    """The beam is right until `has_jumped` is set. With `stalls`, no analysis gets any CPU time."""
    beam, run = SimpleNamespace(has_jumped=False, stalls=False, sizes=[]), node.Ledger.run
    monkeypatch.setattr(
        advisor, "FULL_SAMPLE", 40
    )  # So that the analyses are over soon, and only checks remain.

    async def analyse(_, question):
        while beam.stalls:
            await asyncio.sleep(0.5)
        blank, standing = question.blank, question.standing
        if standing:
            return Answer(standing if bool(standing.offer) == beam.has_jumped else None, None, 0.01)
        beam.sizes.append(blank.hits)
        advice = replace(blank, indexed=blank.hits, indexed_after=blank.hits, summary="It is fine.")
        if beam.has_jumped:
            offer = Reindex(shift_mm=(0.0, 1.0, 0.0), basis=blank.basis)
            advice = replace(
                advice, offer=offer, indexed=blank.hits - 1, warnings=(f"geometry: off. {APPLY}",)
            )
        return Answer(advice, None, cpu_s)

    monkeypatch.setattr(features, "Background", lambda **_: nullcontext(SimpleNamespace(run=analyse)))
    monkeypatch.setattr(node.Ledger, "run", lambda ledger, advises: run(ledger, advises=True))
    return beam


def has_full_advice(results):
    return results and newest(results).advice and newest(results).advice.hits == advisor.FULL_SAMPLE


@pytest.mark.parametrize("moves_first", [False, True])
def test_a_jump_is_advised_within_seconds_and_its_correction_leaves_its_epoch_alone(monkeypatch, moves_first):
    async def story(shift):
        before = newest(await shift.until(has_full_advice, within_s=200))
        beam.has_jumped, beam.sizes = True, []
        jumped = newest(await shift.until(lambda it: newest(it).advice.offer, within_s=15))
        assert jumped.epoch == before.epoch and beam.sizes[0] <= advisor.CHECK_SAMPLE
        assert any("applies only to later epochs" in warning for warning in jumped.warnings)
        if moves_first:
            await shift.moves(1, 2)
        assert await shift.command(reindex=jumped.advice.offer)
        assert not await shift.command(reindex=jumped.advice.offer)
        await shift.moves(1, 2)
        results = await shift.results()
        assert (results[before.epoch].indexing, results[before.epoch].geometry) == (
            before.indexing,
            before.geometry,
        )
        geometries = {
            it.geometry for it in results.values() if it.epoch > before.epoch and it.kind == "steady"
        }
        assert len(geometries) == 1 and geometries != {before.geometry}

    beam = with_a_beam_that_jumps(monkeypatch)
    Shift(2, story).play()


def test_a_jump_is_advised_within_seconds_though_the_budget_for_analyses_is_spent(monkeypatch):
    async def story(shift):
        await shift.moves(3, 4)
        assert newest(results := await shift.results()).advice.epoch < max(results)
        await asyncio.sleep(10)
        beam.has_jumped = True
        await shift.until(lambda it: newest(it).advice.offer, within_s=15)

    beam = with_a_beam_that_jumps(monkeypatch, cpu_s=0.6 * advisor.BURST_CPU_S)
    Shift(2, story).play()


def test_a_check_waits_for_enough_crystals_where_few_hits_index(monkeypatch):
    checked_hits, run = [], node.Ledger.run

    async def analyse(_, question):
        blank = question.blank
        if question.standing:
            checked_hits.append(blank.hits)
            return Answer(question.standing, None, 0.0)
        found = GeometryAdvice(*[Measured(0.0, 0.1)] * 3, False, False, 1.0, False)
        return Answer(replace(blank, indexed_after=blank.hits // 5, geometry=found), None, 0.0)

    monkeypatch.setattr(advisor, "FULL_SAMPLE", 40)
    monkeypatch.setattr(features, "Background", lambda **_: nullcontext(SimpleNamespace(run=analyse)))
    monkeypatch.setattr(node.Ledger, "run", lambda ledger, advises: run(ledger, advises=True))
    Shift(2, lambda shift: shift.until(lambda _: checked_hits, within_s=200)).play()
    assert min(checked_hits) >= 16 * 5


def test_advice_that_cannot_be_checked_says_how_old_it_is(monkeypatch):
    async def story(shift):
        await shift.until(has_full_advice, within_s=200)
        await asyncio.sleep(15)
        assert "came less than 10 s before" in newest(await shift.results()).advice.summary
        beam.stalls = True
        await shift.until(lambda it: "came over 20 s before" in newest(it).advice.summary, within_s=22)

    beam = with_a_beam_that_jumps(monkeypatch)
    Shift(2, story).play()


def test_costly_analyses_stop_when_their_budget_is_spent(monkeypatch):
    asked = with_analysis(monkeypatch, cpu_s=0.6 * advisor.BURST_CPU_S)
    Shift(2, lambda shift: shift.moves(3, 3)).play()
    assert sum(question.standing is None for question in asked) == 2


def test_epochs_without_a_cell_end_show_no_yield_and_are_indexed_once_it_is_given():
    async def story(shift):
        await shift.moves(5, 2)
        await asyncio.gather(*map(shift.faults.restart, shift.cluster.nodes("ledger")))
        await shift.until(lambda it: all(it[n].state == "final" for n in it if n < max(it)))
        assert await shift.reindex(cell=OTHER_CELL)

    shift = Shift(3, story, has_cell=False)
    without = [it for it in shift.play().seen if not it.indexing.has_cell]
    assert {
        (it.cell, it.remote.yield_, it.remote.hits_refined, it.hutch, it.best_epoch) for it in without
    } == {(None, None, 0, None, None)}
    assert any("without a cell" in it.verdict.headline for it in without)
    waiting = [it for it in without if it.kind == "steady" and it.indexing.next_version is None]
    assert {it.warnings.count(NO_CELL_YET) for it in waiting} == {1}
    assert all(it.cell and it.remote.hits_refined == it.edge.hits for it in shift.final.values())


def hits_with_pixels(shift, holder, result):
    """The frames of this result's hits that lie whole on the node's disk."""
    files = shift.world.disks[holder.name].snapshot()
    batches = (it for name in files if name.endswith(SEGMENT_SUFFIX) for _, it in intact_batches(files[name]))
    return {
        frame
        for records in (batch.records() for batch in batches if batch.header.whole)
        if (records.kind, records.run) == (Kind.FRAMES, result.run)
        for frame, flags, pixel_bytes in records.rows[["frame", "flags", "pixel_bytes"]].tolist()
        if flags & RowFlag.HIT.value and pixel_bytes and result.first_frame <= frame < result.end_frame
    }


def test_hits_without_a_cell_are_archived_twice_and_indexed_after_the_edge_has_trimmed_them(monkeypatch):
    monkeypatch.setattr("beamloop.sim.seeded.standins._PIXEL_BYTES", 40_000)

    async def story(shift):
        await shift.moves(1, 5)
        first = (await shift.until(lambda it: it[0].state == "final"))[0]
        assert first.remote.hits_shed == first.edge.hits > 20
        for archive in shift.cluster.nodes("archive"):
            assert len(hits_with_pixels(shift, archive, first)) == first.edge.hits
        at_edge = set().union(*(hits_with_pixels(shift, it, first) for it in shift.cluster.nodes("edge")))
        assert len(at_edge) < first.edge.hits / 2
        assert await shift.reindex(cell=OTHER_CELL)

    first = Shift(5, story, edge_gib=0.02, has_cell=False).play().final[0]
    assert first.remote.hits_refined == first.edge.hits and first.remote.indexed >= first.edge.hits // 3
