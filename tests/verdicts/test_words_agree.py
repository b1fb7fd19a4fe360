"""Whatever the jet does, a verdict's words, its factors and the figures beside them agree, or say that they do not."""

import math
import re
from dataclasses import replace

import numpy as np
import pytest

from beamloop.model.results import Interval
from beamloop.verdicts.explanation import _known
from benchmarks.verdicts.direct import DirectShift
from benchmarks.verdicts.jet import Setting
from tests.verdicts.test_drift import calm_review, level, stay

NAMES = {"yield": "yield", "resolution": "resolution", "hit_rate": "hit rate", "index_rate": "indexing rate"}
JETS = {
    "calm": Setting(0.1, seconds=6),
    "drifting": Setting(0.1, seconds=10, slow_sigma=0.5, slow_tau_s=8),
    "stepping": Setting(0.1, seconds=8, step_gap_s=6),
    "upset": Setting(0.1, seconds=6, upset_sigma=0.7),
    "dropping out": Setting(0.1, seconds=6, dropout_gap_s=2),
    "few hits": Setting(0.004, seconds=5, sigma=0.6),
}


def figures(report):
    return dict(
        zip(NAMES, (report.yield_, report.resolution_a, report.hit_rate, report.index_rate), strict=True)
    )


def check_words(verdict):
    """The headline and the detail claim nothing that the calls and the limits do not."""
    headline, change = verdict.headline, verdict.change.get("yield")
    says_more = re.search(r"\bmore\b(?! hits)", headline, re.IGNORECASE)
    says_fewer = re.search(r"\bfewer\b(?! hits)", headline, re.IGNORECASE)
    assert not says_more or verdict.yield_ == "better", verdict
    assert not says_fewer or verdict.yield_ == "worse", verdict
    assert "as many" not in headline or verdict.yield_ == "same", verdict
    assert not re.search(r"Yield (fell|rose)", verdict.detail), verdict
    if change and verdict.yield_ in ("better", "worse"):
        assert change.low >= 1 if verdict.yield_ == "better" else change.high <= 1
    if change and (said := re.search(r"between -(\d+)% and \+(\d+)%( or more)?", verdict.detail)):
        assert 1 - int(said[1]) / 100 <= change.low + 1e-9
        assert said[3] or change.high <= 1 + int(said[2]) / 100 + 1e-9


def check_figures(verdict, own, other):
    """Returns how many of the figures were said to differ from their factors."""
    said = dict(re.findall(r"(yield|resolution|hit rate|indexing rate) x([\d.]+\d)", verdict.detail))
    for metric, name in NAMES.items():
        if not (own[metric] and other[metric] and other[metric].value):
            continue
        ratio, change = own[metric].value / other[metric].value, verdict.change.get(metric)
        if name in said:
            assert float(said[name]) == pytest.approx(ratio, abs=0.0051)
            assert "rests on other frames" in verdict.detail
            continue
        if verdict[metric] in ("better", "worse"):
            rose = (verdict[metric] == "better") != (metric == "resolution")
            assert ratio >= 1 if rose else ratio <= 1, (metric, ratio, verdict)
        if change:
            assert change.value / 1.1 <= ratio <= change.value * 1.1, (metric, ratio, verdict)
            assert change.low / 1.02 <= ratio <= change.high * 1.02, (metric, ratio, verdict)
    return len(said)


@pytest.mark.parametrize("jet", JETS)
@pytest.mark.parametrize("seed", range(4))
def test_words_factors_and_figures_agree_throughout_a_shift(jet, seed):
    shift, random = DirectShift(seed, 1000), np.random.default_rng(seed)
    ended, looks = {}, 0
    for number in range(0, 12, 2):
        factor, index_prob = random.choice([1, 1, 0.8, 1.15, 0.5, 5]), random.choice([0.65, 0.65, 0.3])
        setting = replace(JETS[jet], hit_prob=JETS[jet].hit_prob * factor, index_prob=index_prob)
        for _, report in shift.run(setting):
            if (against := report.verdict.against) is not None:
                check_words(report.verdict)
                check_figures(report.verdict, figures(report), ended[against])
                looks += 1
        ended[number] = {metric: shift.review.evidence(number).interval(metric) for metric in NAMES}
    assert looks > 100
    for number in ended:  # As `compare` asks, in both directions.
        for against in ended.keys() - {number}:
            check_words(verdict := shift.review.verdict(number, against))
            check_figures(verdict, ended[number], ended[against])


def test_a_fall_long_after_the_move_is_set_beside_a_verdict_of_no_change():
    review = calm_review()
    before = stay(review, 0, level(0.2, 12)).report()
    after = stay(review, 1, np.r_[level(0.2, 12), level(0.04, 36)]).report()
    assert after.verdict.change["hit_rate"].value == pytest.approx(1, abs=0.05)
    assert re.search(r"whole epochs compare differently: .*hit rate x0\.(39|40|41)", after.verdict.detail)
    assert check_figures(after.verdict, figures(after), figures(before)) == 2


def test_figures_that_agree_with_the_verdict_get_no_remark():
    review = calm_review()
    stay(review, 0, level(0.1, 12))
    verdict = stay(review, 1, level(0.2, 12)).report().verdict
    assert verdict.yield_ == "better" and "whole epochs" not in verdict.detail


@pytest.mark.parametrize("high", [14.0, math.inf])
def test_limits_that_allow_a_large_rise_are_not_worded_as_a_fall(high):
    assert _known(Interval(5.5, 0.55, high)) == "Yield changed by between -50% and +1000% or more"
