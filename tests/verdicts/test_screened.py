"""Crystals in frames that screening takes for salt or ice count in every yield, and ice alone changes no rate."""

from dataclasses import replace

import numpy as np
import pytest

from beamloop.ledger.judging.hash_order import order_keys
from beamloop.ledger.queries.stays import stay_of, with_outcomes
from beamloop.model.entries import ENTRY, Fact, Mark
from beamloop.model.records import Status
from beamloop.verdicts.contrast import tag_ratios
from beamloop.verdicts.counts.outcomes import SENT
from beamloop.verdicts.counts.tally import TALLY, count_slice
from beamloop.verdicts.evidence import weigh
from beamloop.verdicts.lessons import Lessons
from beamloop.verdicts.ratios import STANDARDS
from beamloop.verdicts.trial.alternation import yield_of
from benchmarks.verdicts.centre import BUILT_IN
from benchmarks.verdicts.salt import Salted, there_and_back

CLEAN = Salted(0.1, seconds=6.0)
SALTED, ICED = replace(CLEAN, salt=True), replace(CLEAN, ice=0.4)
HUTCH_ALONE = replace(BUILT_IN, slots=0)
CENTRES = pytest.mark.parametrize("centre", [BUILT_IN, HUTCH_ALONE], ids=["centre", "hutch"])


@CENTRES
@pytest.mark.parametrize("dirty", [SALTED, ICED], ids=["salt", "ice"])
def test_a_move_that_only_brings_or_removes_salt_or_ice_gets_no_verdict(dirty, centre):
    for change in there_and_back(CLEAN, dirty, 1, 2, centre):
        assert not change.wrong and "yield_" not in change.uncovered
        assert dirty.salt or not change.uncovered


_MAY_BE_ROUGH = pytest.mark.xfail(strict=True, reason="N671: the move may have made the jet rough.")


@pytest.mark.parametrize(
    ("dirty", "centre"),
    [
        pytest.param(SALTED, BUILT_IN, id="salt-centre"),
        pytest.param(SALTED, HUTCH_ALONE, id="salt-hutch", marks=_MAY_BE_ROUGH),
        pytest.param(replace(SALTED, seconds=9.0), HUTCH_ALONE, id="salt-hutch-longer stays"),
        pytest.param(ICED, BUILT_IN, id="ice-centre"),
        pytest.param(ICED, HUTCH_ALONE, id="ice-hutch"),
    ],
)
def test_a_twofold_change_is_called_under_salt_or_ice(dirty, centre):
    for change in there_and_back(dirty, replace(dirty, hit_prob=0.2), 1, 2, centre):
        assert not change.wrong and change.time_s("yield_") < 6


def slices_of(salted_share, sampled=60, seed=0):
    """Of 500 frames each, by their first. A fifth hold a crystal, half of which index, at 2 or 3 angstrom.

    Salt hides this share of the crystals, beginning with the blurred ones. The first frames in each slice's order have
    their outcomes.
    """
    random, slices = np.random.default_rng(seed), {}
    for first in range(0, 100_000, 500):
        entries, lots = np.zeros(500, ENTRY), random.random((3, 500))
        crystal, hidden = lots[0] < 0.2, lots[1] < salted_share
        entries["marks"] = (Mark.INCLUDED | Mark.USABLE).value + (crystal & ~hidden) * Mark.HIT.value
        entries["facts"] = (crystal & hidden) * Fact.TO_RECHECK.value
        rows = np.flatnonzero(crystal)
        rows = rows[np.argsort(order_keys(1, first, entries)[rows])[:sampled]]
        entries["status"][rows] = np.where(lots[2, rows] < 0.5, Status.INDEXED, Status.FAILED)
        entries["resolution_a"] = 3 - lots[1]
        slices[first] = entries
    return slices


def tallies_of(slices):
    tallies = np.zeros(len(slices), TALLY)
    for index, (first, entries) in enumerate(slices.items()):
        count_slice(tallies, index, first, entries, entries["status"] != 0)
    return tallies


@pytest.mark.parametrize("share", [0.0, 0.5, 0.9, 1.0])
def test_an_epochs_yield_does_not_depend_on_the_share_that_salt_hides(share):
    evidence = weigh(tallies_of(slices_of(share)), np.zeros(0, SENT), Lessons(), (), 0.05)
    assert evidence.interval("yield").value == pytest.approx(0.1, rel=0.06)
    assert evidence.interval("hit_rate").value == pytest.approx(0.2 * (1 - share), abs=0.005)
    assert share == 1 or evidence.interval("resolution").value == pytest.approx(2.5, rel=0.02)


def test_screened_frames_without_any_outcome_may_all_be_crystals():
    slices = slices_of(0.5)
    for entries in slices.values():
        entries["status"][entries["facts"] != 0] = 0
    found = weigh(tallies_of(slices), np.zeros(0, SENT), Lessons(), (), 0.05).interval("yield")
    assert found.low < 0.05 and found.high > 0.15


@pytest.mark.parametrize("at_hutch", [False, True])
def test_a_trials_stay_has_the_crystals_that_salt_hides(at_hutch):
    stay = stay_of(1, slices := slices_of(0.5), lambda _: False)
    stay = with_outcomes(stay, tallies_of(slices)) if at_hutch else stay
    assert tuple(yield_of(stay)) == pytest.approx((0.1, 0.1, 0.1), rel=0.06)
    assert stay.resolution_a == pytest.approx(2.5, rel=0.02)


def test_a_tag_whose_crystals_salt_hides_does_not_differ_from_another():
    ratios = tag_ratios(tallies_of(slices_of(0.5)), tallies_of(slices_of(0.0, seed=1)))
    assert np.exp([ratios[it].log_value for it in ("yield", "resolution")]) == pytest.approx(1, abs=0.06)
    assert not any(STANDARDS[metric].differs_from_one(it) for metric, it in ratios.items())


def test_a_twofold_change_under_salt_is_not_called_wrongly_from_the_hutchs_sample():
    assert not any(
        it.wrong for it in there_and_back(SALTED, replace(SALTED, hit_prob=0.2), 1, 2, HUTCH_ALONE)
    )
