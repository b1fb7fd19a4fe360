"""Frames that may have gone missing for being hits are never taken for a worse setting."""

import numpy as np
import pytest

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.entries import ENTRY, Grid
from beamloop.verdicts.comparison import Pair, Terms, judge
from beamloop.verdicts.contrast import contrast, tag_ratios
from beamloop.verdicts.counts.outcomes import SENT
from beamloop.verdicts.counts.tag_tally import count_tag, with_own_loss
from beamloop.verdicts.counts.tally import TALLY, count_slice
from beamloop.verdicts.evidence import weigh
from beamloop.verdicts.lessons import Lessons
from tests.ledger.entries_by_epoch import BLANK, HIT


def stay(rate_hz, seconds, hit_share, seed, lost=(0.0, 0.0), block=1, dark_lanes=0):
    """Its entries, by slice. `lost` holds the chances that a block without a hit and one with a hit never arrive."""
    random, size = np.random.default_rng(seed), Grid.at(rate_hz).slice_frames
    hits = random.random((int(rate_hz * seconds) // block, block)) < hit_share
    lanes = random.integers(16, size=len(hits))
    arrived = (random.random(len(hits)) >= np.take(lost, hits.any(axis=1))) & (lanes >= dark_lanes)
    entries = np.zeros(hits.size, ENTRY)
    entries["marks"] = np.where(hits, HIT, BLANK).ravel() * arrived.repeat(block)
    entries["lane"], entries["tag"] = lanes.repeat(block), np.arange(hits.size) % 2
    return entries.reshape(-1, size)


def tallied(slices):
    tallies = np.zeros(len(slices), TALLY)
    for index, entries in enumerate(slices):
        count_slice(tallies, index, index * len(entries), entries, np.zeros(len(entries), bool))
    return tallies


def judged(before, after, rate_hz):
    earlier = weigh(before, np.zeros(0, SENT), Lessons(), (), slice_s := Grid.at(rate_hz).slice_s)
    later = weigh(after, np.zeros(0, SENT), earlier.lessons, (), slice_s)
    return judge(Pair(earlier, later, 0.3), Terms(0), VerdictConfig()).hit_rate, later.interval("hit_rate")


@pytest.mark.parametrize(
    ("rate_hz", "seconds", "hit_share", "lost", "block"),
    [
        (120, 30, 0.3, (0, 0.7), 1),
        (30, 120, 0.3, (0, 0.7), 1),
        (10, 300, 0.3, (0, 0.7), 1),
        (1000, 20, 0.06, (0, 0.6), 4),
        (1000, 20, 0.06, (0, 0.6), 2),
        (10_000, 8, 0.02, (0, 0.6), 16),
        (10_000, 8, 0.02, (0.1, 0.7), 1),
    ],
)
def test_a_loss_that_picks_hits_is_not_called_worse(rate_hz, seconds, hit_share, lost, block):
    before = tallied(stay(rate_hz, seconds, hit_share, 0, block=block))
    call, interval = judged(before, tallied(stay(rate_hz, seconds, hit_share, 1, lost, block)), rate_hz)
    assert call == "undecided"
    assert interval.value < 0.7 * hit_share < hit_share < interval.high


@pytest.mark.parametrize("block", [1, 2, 4, 16])
@pytest.mark.parametrize("dark_epoch", [0, 1])
def test_lanes_that_go_dark_or_come_back_at_the_move_leave_a_twofold_change_visible(block, dark_epoch):
    dark, whole = stay(10_000, 16, 0.01, 0, block=block, dark_lanes=2), stay(10_000, 16, 0.02, 1, block=block)
    stays = (whole, dark) if dark_epoch else (dark, whole)
    assert judged(*map(tallied, stays), 10_000)[0] == ("worse" if dark_epoch else "better")


def test_the_loss_of_one_tag_s_hits_is_neither_a_change_nor_a_contrast():
    def by_tag(slices):
        wholes, tags = tallied(slices), np.zeros((2, len(slices)), TALLY)
        for tag, index in np.ndindex(tags.shape):
            count_tag(tags[tag], index, 0, slices[index], np.zeros(slices.shape[1], bool), tag, wholes)
        return [with_own_loss(each, wholes) for each in tags]

    lossy, whole = stay(10_000, 8, 0.1, 1, (0, 0.7)), stay(10_000, 8, 0.1, 1)
    before, after = by_tag(stay(10_000, 8, 0.1, 0)), by_tag(np.where(whole["tag"] == 1, lossy, whole))
    assert judged(before[1], after[1], 10_000)[0] == "undecided"
    assert contrast("off", tag_ratios(after[1], after[0]), None, 1, VerdictConfig()).hit_rate == "undecided"
