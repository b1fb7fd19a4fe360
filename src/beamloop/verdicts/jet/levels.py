"""Turns a stretch of an epoch's slices into estimates: of its mean, or of the level at its start or its end.

A move shows best in the seconds on either side of it. So the level at a move is an average whose weights fade with the
distance from the move: quickly if the jet drifts and hits are plentiful, and hardly at all if it holds still. Slices
that the move has plainly upset count less. Every estimate is a weighted ratio of counts: the filters only learn the
noise, and what is left of an upset in that ratio.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from beamloop.model.records import Table
from beamloop.verdicts.counts.dropouts import Dropouts
from beamloop.verdicts.counts.loss import Delivery
from beamloop.verdicts.counts.outcomes import RESOLUTION_WANDER, Crystals, Outcomes
from beamloop.verdicts.counts.rates import hit_rate, yield_from
from beamloop.verdicts.counts.screened import Recovered
from beamloop.verdicts.counts.strata import Profile, exposures, mix_of
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.jet.moves import Beliefs
from beamloop.verdicts.jet.steps import Counts, fit_share
from beamloop.verdicts.jet.upset import SHAPE_OF, TOLERATED, Upsets
from beamloop.verdicts.jet.wander import CRYSTALS, JET, Series, WanderModel
from beamloop.verdicts.mixture import Errors, Floats

# The level at a move rests on no more than this time, unless it takes longer to find this many hits.
HORIZON_S, HORIZON_HITS = 30.0, 1000
USUAL_SPREAD = 0.1  # Of the crystals' resolutions. It only steers how fast their weights fade.


class Learned(NamedTuple):
    """What the filters learned of one metric."""

    model: WanderModel
    beliefs: Beliefs
    upsets: Upsets
    scale: float = 1.0  # Of the metric, over the model's grid.

    def errors(self, variances: Floats, shapes: Floats, weights: Floats) -> Errors:
        """The errors of an average with these weights, where each point of the grid leaves one of these variances."""
        held = ((shapes * weights).sum(axis=1) / weights.sum())[SHAPE_OF, None] * self.scale
        variances = variances * self.scale**2 + self.upsets.variances * held**2
        return Errors.of(
            *(each.ravel() for each in (*self.beliefs[:2], self.upsets.heights * held, variances))
        )

    def calmness(self, shapes: Floats) -> Floats:
        """For each slice, a factor that falls from 1 with the upset that is expected there."""
        heights = np.bincount(SHAPE_OF, (self.beliefs.expected * self.upsets.heights).sum(axis=1))
        return np.asarray(1 / (1 + ((heights[:, None] * shapes).sum(axis=0) / TOLERATED) ** 2))

    def without_fear(self) -> "Learned":
        return self._replace(beliefs=self.beliefs._replace(feared=self.beliefs.expected))


class Noise(NamedTuple):
    """What the filters learned from a stretch of slices."""

    jet: Learned
    index_rate: Learned
    resolution: Learned

    def without_fear(self) -> "Noise":
        """For a moment at which nothing was moved."""
        return Noise(*(each.without_fear() for each in self))


@dataclass(frozen=True, slots=True)
class Levels:
    """Each metric that has data, at one moment or on average."""

    estimates: dict[str, Estimate] = field(default_factory=dict)
    delivery: Delivery = field(default_factory=Delivery)
    mixes: tuple[
        Floats, ...
    ] = ()  # Of the strata behind the hit rate, and behind the indexing rate if it is known.
    resolution_spread: float = 0.0
    frames: int = 0
    seconds: float = 0.0  # With beam and jet.
    ends_at_step: bool = False
    dropouts: Dropouts = field(default_factory=Dropouts)  # The estimates leave them out.
    recovered: Recovered = field(default_factory=Recovered)  # Its yield takes them in.
    given_up: float = (
        0.0  # The share of its yield that may be lacking, since hits hung or killed the indexer.
    )

    def screening_factor(self) -> Estimate:
        """By how much the crystals in screened frames would raise its hit rate."""
        indexing = self.estimates.get("index_rate")
        hit_rate = math.exp(self.estimates["hit_rate"].log_value)
        return self.recovered.factor_on_hits(hit_rate, math.exp(indexing.log_value) if indexing else 1.0)


@dataclass(frozen=True)
class Stretch:
    """Consecutive slices of one epoch."""

    tallies: Table
    sent: Table
    hits: Counts
    shapes: Floats  # Of an upset, from the move that began the epoch.
    slice_s: float
    outcome_dispersion: float

    def __len__(self) -> int:
        return len(self.tallies)

    def between(self, first: int, end: int) -> "Stretch":
        if first == 0 and end >= len(self):
            return self
        sent = self.sent.compress((first <= self.sent["slice"]) & (self.sent["slice"] < end))
        sent["slice"] -= first
        events, trials, dispersion = self.hits
        hits = Counts(events[first:end], trials[first:end], dispersion)
        shapes = self.shapes[:, first:end].copy()
        return Stretch(self.tallies[first:end], sent, hits, shapes, self.slice_s, self.outcome_dispersion)

    def learn(self, priors: Sequence[Beliefs], profile: Profile, steps: list[int]) -> tuple[Noise, list[int]]:
        """`priors` are in the order of `Noise`. Also returns the steps: those that are known already, and any more."""
        slice_s, shapes, (hits, frames, dispersion) = self.slice_s, self.shapes, self.hits
        counts = Counts(hits, exposures(self.tallies, profile) * (frames > 0), dispersion)
        jet, steps = fit_share(JET, priors[0].feared, counts, steps, shapes, slice_s)
        if (outcomes := self._outcomes).has_answers:
            # Runs of outcomes may be steps too, so what they add to the dispersion must not hide those.
            counts = Outcomes(self.tallies, self.sent, dispersion).index_counts()
            index_rate, steps = fit_share(CRYSTALS, priors[1].feared, counts, steps, shapes, slice_s)
            jumps = np.zeros(len(self))
            jumps[steps] = 1.0
            resolution = CRYSTALS.fit(outcomes.resolution_series(), jumps, shapes, slice_s)
        else:
            index_rate = resolution = CRYSTALS.fit(
                Series(np.zeros(0), np.zeros(0)), np.zeros(0), shapes, slice_s
            )
        return Noise(
            Learned(JET, priors[0].after(jet), jet),
            Learned(CRYSTALS, priors[1].after(index_rate), index_rate),
            Learned(CRYSTALS, priors[2].after(resolution), resolution, RESOLUTION_WANDER),
        ), steps

    def series(self) -> dict[str, Series]:
        """The hit rate and the indexing rate as plain shares, and the resolution on a scale of its own, by slice."""
        return {
            "hit_rate": _shares(self.hits),
            "index_rate": _shares(self._outcomes.index_counts()),
            "resolution": self._outcomes.resolution_series(),
        }

    def mean(self, noise: Noise) -> Levels:
        return self._levels(noise, _Mean(self))

    def at_start(self, noise: Noise, *, may_grow: bool) -> Levels:
        """`may_grow`: further slices would be added to this stretch."""
        reach = self._horizon(self.hits.events, self.hits.trials)
        near = self.between(0, reach)
        return near._levels(noise, _AtMove(near, 1, may_grow=may_grow and reach >= len(self)))

    def at_end(self, noise: Noise) -> Levels:
        reach = self._horizon(self.hits.events[::-1], self.hits.trials[::-1])
        near = self.between(max(len(self) - reach, 0), len(self))
        return near._levels(noise.without_fear(), _AtMove(near, -1, may_grow=False))

    def _horizon(self, hits: Floats, frames: Floats) -> int:
        if len(self) * self.slice_s <= HORIZON_S:
            return len(self)
        with_data = np.cumsum(frames > 0) * self.slice_s
        return 1 + int(
            max(np.searchsorted(with_data, HORIZON_S), np.searchsorted(hits.cumsum(), HORIZON_HITS))
        )

    @cached_property
    def _outcomes(self) -> Outcomes:
        return Outcomes(self.tallies, self.sent, self.outcome_dispersion)

    def _levels(self, noise: Noise, weighting: "_Mean | _AtMove") -> Levels:
        hits, frames, dispersion = self.hits
        if not (n_frames := int(frames.sum())):
            return Levels()
        guess = (float(hits.sum()) + 0.5) / (n_frames + 1)
        factors, least = weighting.factors(noise.jet, frames, dispersion * (1 / guess - 1))
        rate, delivery = hit_rate(
            self.tallies, self.hits, factors, weighting.errors(noise.jet, factors * frames)
        )
        estimates = {"hit_rate": weighting.finished(rate, least)}
        mixes, spread = [mix_of(self.tallies, factors)], 0.0
        recovered, crystals = self._recovered(
            noise, weighting, factors, estimates["hit_rate"].log_value - rate.log_value
        )
        if (outcomes := self._outcomes).has_answers:
            variance = outcomes.sample_dispersion * (1 / outcomes.rate_guess - 1)
            factors, least = weighting.factors(noise.index_rate, outcomes.sampled, variance)
            errors = partial(weighting.errors, noise.index_rate)
            indexed = outcomes.index_rate(factors, delivery.hidden_hits, errors)
            # Hits that are still to be indexed can help even when no more frames will.
            least = min(least, indexed.variance * float(outcomes.sampled.sum()) / max(outcomes.hits, 1))
            estimates["index_rate"] = weighting.finished(indexed, least)
            passed = yield_from(estimates["hit_rate"], estimates["index_rate"])
            estimates["yield"] = recovered.added_to(passed)
            others = crystals and crystals.times(math.exp(-passed.log_value))
            mixes.append(mix_of(self.tallies, factors))
            variance = (USUAL_SPREAD / RESOLUTION_WANDER) ** 2 / outcomes.rate_guess
            factors, _ = weighting.factors(noise.resolution, outcomes.sampled, variance)
            errors = partial(weighting.errors, noise.resolution)
            if resolution := outcomes.resolution(factors, delivery.hidden_hits, errors, others):
                estimates["resolution"], spread = weighting.finished(resolution[0], np.inf), resolution[1]
        elif rate.none_seen:
            estimates["yield"] = recovered.added_to(
                estimates["hit_rate"]
            )  # No more hits can have been indexed.
        seconds = np.count_nonzero(frames) * self.slice_s
        return Levels(
            estimates,
            delivery,
            tuple(mixes),
            spread,
            n_frames,
            seconds,
            recovered=recovered,
            given_up=outcomes.given_up_share,
        )

    def _recovered(
        self, noise: Noise, weighting: "_Mean | _AtMove", jet_factors: Floats, log_factor: float
    ) -> tuple[Recovered, Crystals | None]:
        """Screened frames are weighted like the hits, and `log_factor` takes the same upset out of their share.

        Also returns their crystals, if there are any such frames.
        """
        _, frames, dispersion = self.hits
        screened = self.tallies["screened"]["hits"] * (frames > 0)
        if not (weighted := float((jet_factors * screened).sum())):
            return Recovered(), None
        share = weighted / float((jet_factors * frames).sum())
        variance = dispersion * (1 - share) * float((jet_factors**2 * screened).sum()) / weighted**2
        outcomes = Outcomes(self.tallies, self.sent, self.outcome_dispersion, screened=True)
        factors = np.ones(len(self))
        if outcomes.has_answers:
            of_one = outcomes.sample_dispersion * (1 / outcomes.rate_guess - 1)
            factors, _ = weighting.factors(noise.index_rate, outcomes.sampled, of_one)
        found = Recovered.of(share * math.exp(log_factor), max(variance, 0.0), outcomes, factors)
        return found, found.crystals(outcomes, factors)


def _shares(counts: Counts) -> Series:
    events, trials, dispersion = counts
    share = (events.sum() + 0.5) / (trials.sum() + 1)
    variance = dispersion * share * (1 - share)
    noise = np.divide(variance, trials, out=np.full(len(trials), np.inf), where=trials > 0)
    return Series(events / np.maximum(trials, 1), noise)


class _Mean(NamedTuple):
    """Every frame counts alike."""

    stretch: Stretch

    def factors(self, learned: Learned, trials: Floats, noise: float) -> tuple[Floats, float]:
        return np.ones(len(trials)), np.inf

    def errors(self, learned: Learned, weights: Floats) -> Errors:
        cautious = learned.beliefs.cautious
        variances = learned.model.variances_of_mean(weights, self.stretch.slice_s)
        return learned._replace(beliefs=Beliefs(cautious, cautious, cautious)).errors(
            variances, self.stretch.shapes, weights
        )

    def finished(self, estimate: Estimate, least: float) -> Estimate:
        """The value stays the plain ratio. Its limits reach to the level without the upset."""
        return estimate


class _AtMove(NamedTuple):
    """Frames count less the further they lie from the first slice, or from the last if `direction` is -1."""

    stretch: Stretch
    direction: int
    may_grow: bool

    def factors(self, learned: Learned, trials: Floats, noise: float) -> tuple[Floats, float]:
        """Also the least variance that more slices could bring."""
        calmness = learned.calmness(self.stretch.shapes)
        outwards = (trials * calmness)[:: self.direction].copy()
        factors, least = learned.model.fading(learned.beliefs.wander, outwards, noise, self.stretch.slice_s)
        return factors[:: self.direction] * calmness, least if self.may_grow else np.inf

    def errors(self, learned: Learned, weights: Floats) -> Errors:
        variances = learned.model.variances_at_move(weights[:: self.direction].copy(), self.stretch.slice_s)
        return learned.errors(variances, self.stretch.shapes, weights)

    def finished(self, estimate: Estimate, least: float) -> Estimate:
        """Without what is expected of an upset. `least` is the variance that more data could bring it down to."""
        upset, fear = estimate.errors.mean, estimate.errors.fear
        return replace(
            estimate,
            log_value=estimate.log_value - upset,
            errors=estimate.errors.less(upset),
            reducible=max(estimate.variance - least, 0.0) + fear * self.may_grow,
        )
