"""Warnings, plots and summaries, from records alone."""

import asyncio
import re
from dataclasses import replace

import numpy as np
import pytest

from beamloop.config.instrument import InstrumentConfig
from beamloop.config.verdicts import VerdictConfig
from beamloop.ledger.counting import plots
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.page_cache import PLOTS_PAGE
from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.publishing.warnings import warnings_of
from beamloop.ledger.queries import messages
from beamloop.ledger.queries.summary import beam_time_needed_s, summary_of
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import PEAK, BatchId, Reason, RowFlag
from tests.ledger.hutch import GEOMETRY, READER, Hutch, frame_records, is_hit, is_indexable, outcome_records

FRAMES = np.arange(4000)
HITS = FRAMES[is_hit(FRAMES)]
INSTRUMENT = InstrumentConfig("counter:1")


def counted(*batches, frames=4000, closed=True):
    join = EpochJoin(Grid.at(1000), READER)
    judge = Judge(join, VerdictConfig())
    join.apply_map(
        [Epoch(0, "steady", 1, 0, frames if closed else None, {})], Watermark(1, frames, frames, 0, 0)
    )
    for sequence, records in enumerate(batches):
        join.take(BatchId(1, sequence), records)
    join.expire(Place(1, frames))
    judge.note(join.fold())
    return join.entries_by_epoch[0], join, judge


def warnings(*batches, **options):
    return dict(warning.split(": ", 1) for warning in warnings_of(counted(*batches, **options)[0]))


def summary(*batches, target=10_000):
    epoch_entries, join, judge = counted(*batches)
    return summary_of(epoch_entries, epoch_entries.page(PLOTS_PAGE), join, judge, INSTRUMENT, target)


def crystals(frames, spread=0.003, second_share=0.0, seed=0):
    random, records = np.random.default_rng(seed), outcome_records(frames)
    details = records.details.copy()
    details["basis"] *= 1 + spread * random.normal(size=(len(details), 3, 1))
    details["basis"][random.random(len(details)) < second_share, 2] *= 1.02
    return replace(records, details=details)


def test_a_clean_epoch_has_no_warnings():
    assert warnings(frame_records(FRAMES), crystals(HITS)) == {}


@pytest.mark.parametrize("clients", [2, 5])
def test_a_second_client_that_takes_its_turn_of_the_images_is_named(clients):
    records = frame_records(FRAMES[FRAMES % clients != 0])
    epoch_entries = counted(records)[0]
    assert (epoch_entries.totals["included"], epoch_entries.missing) == (
        4000 - 4000 // clients,
        4000 // clients,
    )
    assert f"one frame in {clients} " in warnings(records)["coverage"]
    assert "second client" in warnings(records)["coverage"]


@pytest.mark.parametrize("absent", [FRAMES // 16 % 4 == 0, np.random.default_rng(0).random(4000) < 0.1])
def test_other_losses_do_not_blame_a_second_client(absent):
    assert warnings(frame_records(FRAMES[~absent]))["coverage"].startswith(f"{absent.sum():,} captured")


def test_frames_that_never_arrived_are_not_called_lost():
    assert "may still hold them" in warnings(frame_records(FRAMES[FRAMES // 16 % 4 > 0]))["coverage"]


def test_ice_is_warned_of_and_kept_out_of_the_hits():
    icy = frame_records(FRAMES[:400], hit=True)
    angle = np.random.default_rng(0).uniform(0, 2 * np.pi, len(icy.details))
    radius = 1 / np.resize([3.897, 3.669, 3.441], len(angle))
    along = -(radius**2) * 1.3 / 2
    across = np.sqrt(radius**2 - along**2)
    peaks = np.zeros(len(angle), PEAK)
    peaks["fs"], peaks["ss"] = GEOMETRY.pixels(np.c_[across * np.cos(angle), across * np.sin(angle), along])
    batches = replace(icy, details=peaks), frame_records(FRAMES[400:])
    assert list(warnings(*batches)) == ["ice"]
    assert counted(*batches)[0].totals["hits"] == (HITS >= 400).sum()


def test_the_jet_is_not_called_off_where_the_frames_cannot_tell():
    records = frame_records(FRAMES, hit=False)
    records.rows["flags"] |= (RowFlag.NO_SOLVENT | RowFlag.JET_UNKNOWN).value
    assert list(warnings(records)) == ["jet unknown"]


def test_time_without_beam_or_jet_is_reported_as_lost_and_not_mixed_up():
    records = frame_records(FRAMES)
    records.rows["monitor"][:500] = 0
    records.rows["flags"][:1500] |= RowFlag.NO_SOLVENT.value
    assert sorted(warnings(records)) == ["beam off", "jet off"]
    found = summary(records)
    assert (found.beam_s, found.no_beam_s, found.no_jet_s) == (4.0, 0.5, 1.0)
    assert counted(records)[0].totals["usable"] == 2500


def test_a_fault_that_has_just_begun_shows_in_a_long_epoch():
    records = frame_records(np.arange(100_000), hit=False)
    records.rows["n_dark_modules"][-300:] = 1
    assert warnings(records, frames=100_000, closed=False)["detector"].startswith("in the last few seconds")


def spoil(rows, fault):
    if fault == "jet off":
        rows["flags"] |= RowFlag.NO_SOLVENT.value
    else:
        column, value = {
            "beam off": ("monitor", 0),
            "detector": ("n_dark_modules", 1),
            "reduction": ("reduction", 1),
        }[fault]
        rows[column] = value


@pytest.mark.parametrize("fault", ["jet off", "beam off", "detector", "reduction"])
def test_a_fault_is_warned_of_while_it_lasts_and_is_then_told_in_the_past_tense(fault):
    def warned_after(seconds, **options):
        records = frame_records(np.arange(1000 * seconds), hit=False)
        spoil(records.rows[10_000:25_000], fault)
        return warnings(records, frames=1000 * seconds, **options)

    assert list(warned_after(25, closed=False)) == [fault]
    passed = warned_after(30, closed=False)
    assert list(passed) == ["earlier"] and re.search(
        r"15(\.0 s|,000 frames).* That has passed", passed["earlier"]
    )
    assert list(warned_after(30)) == [fault]


def test_a_rare_fault_has_not_passed_just_because_the_last_seconds_lack_it(monkeypatch):
    monkeypatch.setattr("beamloop.science.screening.screening._LEAST_SHARE", 0.0005)
    records = frame_records(np.arange(60_000), hit=False)
    records.rows["n_dark_modules"][::1000] = 1
    assert list(warnings(records, frames=60_000, closed=False)) == ["detector"]


def test_seconds_without_beam_do_not_show_that_the_jet_is_back():
    records = frame_records(np.arange(30_000), hit=False)
    spoil(records.rows[10_000:], "jet off")
    spoil(records.rows[20_000:], "beam off")
    warned = warnings(records, frames=30_000, closed=False)
    assert sorted(warned) == ["beam off", "jet off"] and "with beam" in warned["jet off"]


def test_a_share_that_dips_below_the_level_of_a_warning_has_not_passed():
    records = frame_records(np.arange(30_000), hit=False)
    records.rows["n_dark_modules"][:25_000:70] = records.rows["n_dark_modules"][25_000::130] = 1
    assert list(warnings(records, frames=30_000, closed=False)) == ["detector"]


def test_rows_of_another_reduction_are_warned_of():
    records = frame_records(FRAMES)
    records.rows["reduction"][::4] = 1
    assert warnings(records)["reduction"].startswith("left out: 1,000 frames")


def test_a_second_form_shows_in_the_cell_or_among_the_failures():
    mixed = frame_records(FRAMES), crystals(HITS, second_share=0.3)
    assert "second_cell" in warnings(*mixed)
    assert summary(*mixed).second_form_share == pytest.approx(0.3, abs=0.05)
    outcomes = outcome_records(HITS)
    rows = outcomes.rows.copy()
    rows["reason"][np.flatnonzero(rows["reason"])[::20]] = Reason.OTHER_LATTICE
    assert "another lattice" in warnings(frame_records(FRAMES), replace(outcomes, rows=rows))["second_cell"]


@pytest.mark.parametrize("spread", [0.0005, 0.003, 0.015])
def test_one_form_is_never_taken_for_two(spread):
    for seed, count in enumerate([10, 30, 100, 300, 1000] * 2):
        epoch_entries = counted(frame_records(FRAMES), crystals(HITS[:count], spread, seed=seed))[0]
        assert plots.second_form_share(epoch_entries.page(PLOTS_PAGE)) == 0


def test_the_summary_gives_the_cell_and_the_beam_time_still_needed():
    found, indexed = summary(frame_records(FRAMES), crystals(HITS, 0.005)), is_indexable(HITS).sum()
    assert found.cell["c"].value == pytest.approx(38.0, abs=0.05)
    assert found.cell["a"].high - found.cell["a"].low == pytest.approx(2 * 0.005 * 79.1, rel=0.2)
    assert (found.indexed_so_far, found.multi_lattice_share, found.best_epoch) == (indexed, 0.0, 0)
    needed = found.beam_time_needed_s
    assert needed.low < needed.value == pytest.approx((10_000 - indexed) / (indexed / 4), rel=0.02)
    assert summary(frame_records(FRAMES), crystals(HITS), target=10).beam_time_needed_s.high == 0
    assert summary(frame_records(FRAMES)).beam_time_needed_s is None


@pytest.mark.parametrize("what", ["hits", "indexing"])
@pytest.mark.parametrize(("before", "after"), [(1, 0.1), (0.1, 1), (1, 0)])
def test_the_beam_time_needed_follows_the_latest_rate_and_not_the_mean(what, before, after):
    frames, random = np.arange(60_000), np.random.default_rng(1)
    good = random.random(len(frames)) < np.where(frames < 45_000, before, after)
    hit = (random.random(len(frames)) < 0.4) & (good | (what != "hits"))
    outcomes = outcome_records(frames[hit & is_indexable(frames) & good])
    failures = outcome_records(frames[hit & ~is_indexable(frames)])
    spoilt = np.resize(failures.rows, np.count_nonzero(lost := hit & is_indexable(frames) & ~good))
    spoilt["frame"] = frames[lost]
    batches = frame_records(frames[hit], hit=True), frame_records(frames[~hit], hit=False), outcomes, failures
    epoch_entries, _, judge = counted(
        *batches, *[replace(failures, rows=spoilt)] * bool(len(spoilt)), frames=60_000
    )
    needed, rate_hz = (
        beam_time_needed_s(epoch_entries, judge, 1000),
        (outcomes.rows["frame"] >= 45_000).sum() / 15,
    )
    if after:
        assert needed.low < 1000 / rate_hz < needed.high
        assert needed.value == pytest.approx(1000 / rate_hz, rel=0.15)
    else:
        assert needed is None


def test_the_ledger_serves_plots_and_the_latest_hit():
    hutch = Hutch()

    async def story():
        await asyncio.sleep(1)
        await hutch.finish()
        result = hutch.seen.results[0]
        hits = np.flatnonzero(is_hit(np.arange(result.end_frame)))
        drawn = (await hutch.ask(messages.PlotsQuery(0), messages.PlotsAnswer)).plots
        peaks = frame_records(hits).details
        assert drawn.frames_drawn == len(hits)
        assert np.sum(drawn.powder.counts) == np.sum(drawn.peakogram.counts) == len(peaks)
        inverse_d = np.linalg.norm(GEOMETRY.q(peaks["fs"], peaks["ss"]), axis=1)
        wanted = np.histogram(inverse_d, len(drawn.radial.counts), (drawn.radial.low, drawn.radial.high))[0]
        assert drawn.radial.counts == wanted.tolist()
        assert sum(drawn.cell["a"].counts) == result.remote.indexed
        hit = (await hutch.ask(messages.LatestHitQuery(0), messages.LatestHitAnswer)).hit
        assert (hit.frame, len(hit.bases)) == (hits[is_indexable(hits)][-1], 1)
        assert (await hutch.log.fetch(BatchId(*hit.batch), [hit.row])).rows["frame"] == [hit.frame]

    hutch.run(story)
