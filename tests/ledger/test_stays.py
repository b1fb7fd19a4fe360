"""A stay's counts, from its entries."""

import numpy as np

from beamloop.ledger.judging.hash_order import sample_keys
from beamloop.ledger.queries.stays import stay_of, with_outcomes
from beamloop.model.entries import ENTRY, Mark
from beamloop.model.records import Status
from beamloop.model.trials import Stay
from beamloop.verdicts.counts.tally import TALLY


def test_hits_that_were_sent_count_as_sampled_and_frames_without_a_jet_as_nothing():
    entries = np.zeros(100, ENTRY)
    entries["marks"][:60] = Mark.INCLUDED | Mark.USABLE
    entries["marks"][60:80] = Mark.INCLUDED | Mark.NO_JET
    entries["marks"][:10] |= Mark.HIT.value
    indexed, lost_with_a_ledger, failed, pending, *_ = np.argsort(sample_keys(1, 500, 10)).tolist()
    entries["status"][[indexed, failed]] = Status.INDEXED, Status.FAILED
    entries["resolution_a"][indexed] = 2.5
    assert entries["status"][lost_with_a_ledger] == Status.NONE
    stay = stay_of(1, {500: entries}, lambda frame: frame == 500 + pending)
    assert stay == Stay(
        100, 80, 1.25, 60, hits=10, sampled=4, answered=2, indexed=1, resolution_a=2.5, no_jet=20
    )


def test_the_hutch_s_outcomes_replace_all_of_the_centre_s():
    tallies = np.zeros(2, TALLY)
    tallies["answered"], tallies["indexed"], tallies["measured"] = 20, (10, 0), (10, 0)
    stay = Stay(100, 100, 0.0, 100, hits=60, sampled=50, answered=30, indexed=30, resolution_a=2.5)
    assert with_outcomes(stay, tallies) == Stay(100, 100, 0.0, 100, 60, 40, 40, 10, 1.0)
    assert with_outcomes(stay, tallies[:0]) == Stay(100, 100, 0.0, 100, 60, 0, 0, 0, None)


def test_frames_that_are_missing_one_by_one_are_told_from_a_block():
    entries = np.zeros(500, ENTRY)
    entries["marks"] = Mark.INCLUDED | Mark.USABLE
    entries["marks"][[7, 90, 131, 402]] = 0
    entries["marks"][200:300] = 0
    assert 4 <= stay_of(1, {0: entries}, lambda _: False).scattered <= 6
