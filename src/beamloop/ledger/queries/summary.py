"""An epoch's summary: lost time, lattices, and how far its data set is from a target number of indexed frames."""

import math

import numpy as np

from beamloop.config.instrument import InstrumentConfig
from beamloop.ledger.counting import plots
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.data_set_index import epochs_with
from beamloop.ledger.data_sets import kept_share, mergeable
from beamloop.ledger.judging.hutch_review import ENOUGH_HITS
from beamloop.ledger.judging.judge import Judge
from beamloop.ledger.publishing.warnings import knows_its_setting
from beamloop.ledger.queries.latest_rate import SPANS_S, latest_over_mean
from beamloop.model.insights import Summary
from beamloop.model.records import Table
from beamloop.model.results import Interval

_COUNTS = np.dtype(
    [("refined", "<u4"), ("indexed", "<u4"), ("with_pixels", "<u4"), ("shed", "<f4"), ("recoverable", "<f4")]
)


def summary_of(
    epoch_entries: EpochEntries,
    drawn: Table,
    join: EpochJoin,
    judge: Judge,
    instrument: InstrumentConfig,
    target_indexed: int,
) -> Summary:
    totals, rate_hz = epoch_entries.totals, epoch_entries.rate_hz
    indexed, expected = data_set_so_far(epoch_entries, join, judge, instrument)
    return Summary(
        epoch=epoch_entries.epoch.number,
        beam_s=(epoch_entries.included if epoch_entries.sparse else epoch_entries.captured) / rate_hz,
        no_beam_s=totals["no_beam"] / rate_hz,
        no_jet_s=totals["no_jet"] / rate_hz,
        multi_lattice_share=totals["multiple"] / totals["indexed"] if totals["indexed"] else None,
        cell=plots.cell_of(drawn, plots.axes_of(join.reader, epoch_entries.epoch))
        if knows_its_setting(epoch_entries)
        else {},
        second_form_share=plots.second_form_share(drawn) if knows_its_setting(epoch_entries) else 0.0,
        best_epoch=judge.best.up_to(epoch_entries),
        indexed_so_far=indexed,
        indexed_expected=round(expected),
        target_indexed=target_indexed,
        beam_time_needed_s=beam_time_needed_s(epoch_entries, judge, target_indexed - expected),
    )


def data_set_so_far(
    epoch_entries: EpochEntries, join: EpochJoin, judge: Judge, instrument: InstrumentConfig
) -> tuple[int, float]:
    """`indexed_and_expected` of an epoch's data set, up to that epoch."""
    numbers = epochs_with(epoch_entries, join, instrument)
    return indexed_and_expected(numbers[numbers <= epoch_entries.epoch.number], judge)


def indexed_and_expected(numbers: Table, judge: Judge) -> tuple[int, float]:
    """The indexed frames with saved pixels of these epochs now, and once the shed hits have been indexed too."""
    counts = judge.columns.of(_counts, _COUNTS).take(numbers)
    refined, indexed, with_pixels, shed, recoverable = (counts[name] for name in _COUNTS.names or ())
    tried, good = refined.copy(), indexed.copy()
    # While the centre has few outcomes of an epoch, the hutch's sample tells more, or else the other epochs.
    if judge.hutch and len(few := np.flatnonzero((shed != 0) & (refined < ENOUGH_HITS))):
        sampled, found = judge.hutch.counts(numbers[few]).T
        has_more = (sampled > tried[few]) | ((sampled == tried[few]) & (found > good[few]))
        tried[few[has_more]], good[few[has_more]] = sampled[has_more], found[has_more]
    rates = np.where(tried > 0, good / np.maximum(tried, 1), indexed.sum() / max(refined.sum(), 1))
    return int(with_pixels.sum()), float((with_pixels + shed * rates + recoverable).sum())


def _counts(epoch_entries: EpochEntries) -> tuple[float, ...]:
    """Its refined and indexed hits. Then, of those with pixels: the indexed, the shed, and those a recheck may find."""
    totals = epoch_entries.totals
    # An epoch that is being indexed again counts as before, until the new version has caught up.
    is_current = totals["refined"] >= epoch_entries.findings.earlier[0]
    refined, indexed = (
        (totals["refined"], totals["indexed"]) if is_current else epoch_entries.findings.earlier
    )
    saved_share = (1 - totals["without_pixels"] / max(totals["hits"], 1)) * kept_share(epoch_entries)
    recoverable = 0.0
    if totals["rechecked"] and is_current:
        unchecked = (totals["to_recheck"] - totals["rechecked"]) * saved_share
        recoverable = unchecked * totals["recovered_refined"] / totals["rechecked"]
    with_pixels = mergeable(epoch_entries) if is_current else round(indexed * saved_share)
    whole = (min(count, 2**32 - 1) for count in (refined, indexed, with_pixels))
    return *whole, (totals["hits"] - refined) * saved_share, recoverable


def beam_time_needed_s(epoch_entries: EpochEntries, judge: Judge, more_indexed: float) -> Interval | None:
    """The time that so many more indexed frames take, at this epoch's latest rate. None while that may be zero."""
    if more_indexed <= 0:
        return Interval(0.0, 0.0, 0.0)
    if (rate_hz := _latest_indexed_hz(epoch_entries, judge)) is None or not rate_hz.low:
        return None
    return Interval(*(more_indexed / each for each in (rate_hz.value, rate_hz.high, rate_hz.low)))


def _latest_indexed_hz(epoch_entries: EpochEntries, judge: Judge) -> Interval | None:
    """The epoch's mean, times what its hits a second and its indexing rate have done lately."""
    shown, totals = judge.show(epoch_entries), epoch_entries.totals
    hutch = shown.hutch if shown.verdict.indexer == "hutch" else None
    yield_, hit_rate = (hutch or shown.remote).yield_, shown.hit_rate
    if not (yield_ and hit_rate and hit_rate.value):
        return None
    # Frames that are lost or go missing now will be in future too.
    frames = max(1, totals["included"] + epoch_entries.missing)
    first = max(epoch_entries.slice_count - math.ceil(SPANS_S[-1] / epoch_entries.slice_s), 0)
    slices = epoch_entries.slices[first:]
    has_expired = np.arange(first, epoch_entries.slice_count) < epoch_entries.expired_slices
    due = np.where(has_expired, slices["captured"], slices["included"])
    # The hit rate leaves out the hits that only a lattice has made, which lag behind the others.
    hits = totals["hits"] - totals["recovered"]
    of_hits = latest_over_mean(
        slices["hits"] - slices["recovered"], due, epoch_entries.slice_s, hits / frames
    )
    if hutch and judge.hutch:
        tallies = judge.hutch.tallies(epoch_entries.epoch.number, first, epoch_entries.slice_count)
        outcomes, mean = (tallies["indexed"], tallies["answered"]), hutch.indexed / max(hutch.hits_sampled, 1)
    else:
        outcomes, mean = (slices["indexed"], slices["refined"]), totals["indexed"] / max(totals["refined"], 1)
    of_indexing = latest_over_mean(*outcomes, epoch_entries.slice_s, mean)
    # The rates leave some frames out, but the hits among those are indexed too.
    frames_hz = epoch_entries.rate_hz * hits / frames / hit_rate.value
    # Hits add to the data set only with their pixels, which may follow within the resend window.
    older = slices[has_expired]
    frames_hz *= 1 - int(older["without_pixels"].sum()) / max(int(older["hits"].sum()), 1)
    return Interval(
        *(frames_hz * yield_[it] * of_hits[it] * of_indexing[it] for it in ("value", "low", "high"))
    )
