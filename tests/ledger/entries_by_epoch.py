"""A ledger's epoch that a test fills by hand."""

import numpy as np

from beamloop.config.instrument import KnobConfig
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.page_cache import PageCache
from beamloop.ledger.judging.verdict_state import VerdictState
from beamloop.model.entries import Grid, Mark
from beamloop.model.epochs import Epoch
from beamloop.model.records import Status
from beamloop.storage.batchset import BatchSet
from beamloop.verdicts.shift.knob_memory import KnobMemory

GRID = Grid.at(10_000)
BLANK = (Mark.INCLUDED | Mark.USABLE).value
HIT = BLANK | (Mark.STORED_HIT | Mark.HIT).value


def calm_review(**options):
    """A review of an instrument whose one knob is declared to upset the jet for no longer than any verdict waits."""
    return VerdictState(GRID, memory=KnobMemory({"jet_um": KnobConfig(upset_s=1.2)}), **options)


class Hand:
    def __init__(self, review, number=0, first_frame=0, kind="steady", setting=None):
        self.review, self.number = review, number
        self.pages = PageCache(GRID)
        self.epoch_entries = EpochEntries(
            Epoch(number, kind, 1, first_frame, None, setting or {}), GRID, self.pages
        )
        review.update(self.epoch_entries, [])

    @property
    def sample(self):
        return self.review.samples[self.number]

    def capture(self, hits, arrived=True):
        """Add one frame for each flag, and return the frame numbers of the hits."""
        frames = self.epoch_entries.epoch.first_frame + self.epoch_entries.captured + np.arange(len(hits))
        self.epoch_entries.capture(self.epoch_entries.captured + len(hits))
        self.write(frames, marks=np.where(hits, HIT, BLANK) * arrived)
        return frames[hits]

    def answer(self, frames, indexed=True, resolution_a=2.0):
        self.write(frames, status=np.where(indexed, Status.INDEXED, Status.FAILED), resolution_a=resolution_a)

    def write(self, frames, **columns):
        pages, places = np.divmod(
            np.array(frames, np.int64) - self.epoch_entries.epoch.first_frame, GRID.window_frames
        )
        for page in np.unique(pages).tolist():
            here = pages == page
            for name, values in columns.items():
                self.epoch_entries.page(page)[name][places[here]] = np.broadcast_to(values, len(places))[here]
            self.epoch_entries.wrote(page, np.sort(places[here]))
        self.review.update(self.epoch_entries, self.epoch_entries.settle())

    def spill(self):
        """Put the entries out of reach, as if on disk, and return them."""
        spilled, self.pages.resident = self.pages.resident, {}
        self.pages.stored.update(BatchSet.of(spilled))
        return spilled

    def report(self):
        return self.review.report(self.number)


def flags(share, seconds, seed=0):
    return np.random.default_rng(seed).random(round(seconds * GRID.rate_hz)) < share


def finished(review, number, hit_share, index_share=0.6, resolution_a=2.0, seconds=4, arrived=True):
    """A steady epoch whose hits all have outcomes."""
    hand = Hand(review, number, number * 1_000_000)
    hits = hand.capture(flags(hit_share, seconds, number), arrived)
    random = np.random.default_rng([1, number])
    spread = np.exp(0.1 * random.normal(size=len(hits)))
    hand.answer(hits, random.random(len(hits)) < index_share, resolution_a * spread)
    return hand
