"""An epoch's summary: lost time, lattices, and how far its sample is from a target number of indexed frames."""

from collections.abc import Sequence

from beamloop.ledger import plots
from beamloop.ledger.best_setting import of_same_sample
from beamloop.ledger.book import Book
from beamloop.ledger.judging import Judge
from beamloop.ledger.tally import Tally
from beamloop.ledger.warnings import knows_its_setting
from beamloop.model.insights import Summary
from beamloop.model.records import Table
from beamloop.model.results import Interval
from beamloop.refine.hutch_review import ENOUGH_HITS


def summary_of(book: Book, drawn: Table, tally: Tally, judge: Judge, target_indexed: int) -> Summary:
    totals, rate_hz = book.totals, book.rate_hz
    books = of_same_sample(tally.books[: book.epoch.number + 1], book)
    indexed, expected = indexed_and_expected(books, judge)
    return Summary(
        epoch=book.epoch.number,
        beam_s=(book.included if book.sparse else book.captured) / rate_hz,
        no_beam_s=totals["no_beam"] / rate_hz,
        no_jet_s=totals["no_jet"] / rate_hz,
        multi_lattice_share=totals["multiple"] / totals["indexed"] if totals["indexed"] else None,
        cell=plots.cell_of(drawn, plots.axes_of(tally.reader, book.epoch)) if knows_its_setting(book) else {},
        second_form_share=plots.second_form_share(drawn) if knows_its_setting(book) else 0.0,
        best_epoch=judge.best.among(each.epoch.number for each in books),
        indexed_so_far=indexed,
        indexed_expected=round(expected),
        target_indexed=target_indexed,
        beam_time_needed_s=beam_time_needed_s(book, judge, target_indexed - expected),
    )


def indexed_and_expected(books: Sequence[Book], judge: Judge) -> tuple[int, float]:
    """The indexed frames now, and once the shed hits have been indexed too."""
    # An epoch that is being indexed again counts as before, until the new version has caught up.
    counts = [
        max((it.totals["refined"], it.totals["indexed"]), it.findings.earlier, key=lambda pair: pair[0])
        for it in books
    ]
    all_refined, indexed = (sum(each[place] for each in counts) for place in (0, 1))
    expected = 0.0
    for book, (refined, its) in zip(books, counts, strict=True):
        if shed := book.totals["hits"] - refined:
            # While the centre has few outcomes of an epoch, the hutch's sample tells more, or else the other epochs.
            found = judge.hutch.findings(book.epoch.number) if judge.hutch and refined < ENOUGH_HITS else None
            sampled = (found.result.hits_sampled, found.result.indexed) if found else (0, 0)
            tried, good = max((refined, its), sampled)
            expected += shed * (good / tried if tried else indexed / max(all_refined, 1))
    return indexed, indexed + expected


def beam_time_needed_s(book: Book, judge: Judge, more_indexed: float) -> Interval | None:
    """At this epoch's yield. None while that may be zero."""
    left, totals, rate_hz = max(0.0, more_indexed), book.totals, book.rate_hz
    # Frames that are lost or go missing now will be in future too.
    usable_hz = rate_hz * totals["usable"] / max(1, totals["included"] + book.missing)
    shown = judge.show(book)
    yield_ = (shown.hutch if shown.hutch and shown.verdict.indexer == "hutch" else shown.remote).yield_
    needed_s = None if left else Interval(0.0, 0.0, 0.0)
    if left and yield_ and yield_.low * usable_hz > 0:
        needed_s = Interval(*(left / (usable_hz * each) for each in (yield_.value, yield_.high, yield_.low)))
    return needed_s
