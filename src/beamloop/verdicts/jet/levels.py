"""Turns a stretch of an epoch's slices into estimates: of its mean, or of the level at its start or its end.

Every estimate begins as a weighted ratio of counts, which carries the limits for counting, for missing frames and for
unanswered hits. At a move its weights fade with the distance: quickly if the jet drifts and hits are plentiful, and
hardly at all if it holds still. `move_model` then says how far that ratio may lie from the level.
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
from beamloop.verdicts.counts.stand_ins import stand_in_factors
from beamloop.verdicts.counts.strata import Profile, exposures, mix_of
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.jet.beliefs import SHAPELESS_WEIGHT, UNTAUGHT_WEIGHT, Beliefs, Prior
from beamloop.verdicts.jet.move_model import Grid, Level, level_at_move
from beamloop.verdicts.jet.steps import STEP_VARIANCE, Counts, Linearised, fit_share, log_series
from beamloop.verdicts.jet.upset import NO_UPSET, SHAPE_OF, UpsetBound, Upsets
from beamloop.verdicts.jet.wander import CRYSTALS, JET, Series, WanderModel, mean_of
from beamloop.verdicts.mixture import Errors, Floats
from beamloop.verdicts.risk import STEP_FEAR

# The level at a move rests on no more than this time, unless it takes longer to find this many hits.
HORIZON_S, HORIZON_HITS = 30.0, 1000
USUAL_SPREAD = 0.1  # Of the crystals' resolutions. It only steers how fast their weights fade.


class Learned(NamedTuple):
    """What the filters learned of one metric."""

    metric: str
    model: WanderModel
    prior: Prior
    beliefs: Beliefs
    upsets: Upsets
    # The belief about wander that later stays start from. An upset within the wait has no part in it.
    taught: Floats
    scale: float = 1.0  # Of the metric, over the model's grid.

    @classmethod
    def of(
        cls,
        metric: str,
        model: WanderModel,
        prior: Prior,
        upsets: Upsets,
        apart: Floats | None,
        scale: float = 1.0,
    ) -> "Learned":
        """`apart` is what `WanderModel.fit_apart` gives, if any slices lie within the wait."""
        taught = prior.beliefs.after(upsets).wander
        if apart is not None:
            peak, weights = max(upsets.log_scale, float(apart.max())), prior.beliefs.expected
            beyond = weights[0] * np.exp(apart - peak)
            whole = (weights * upsets.likelihood).sum() * math.exp(upsets.log_scale - peak)
            if UNTAUGHT_WEIGHT * beyond.sum() > whole:
                taught = beyond / beyond.sum()
            upsets = upsets.with_shapeless(apart + math.log(SHAPELESS_WEIGHT))
        return cls(metric, model, prior, prior.beliefs.after(upsets), upsets, taught, scale)


class Noise(NamedTuple):
    """What the filters learned from a stretch of slices."""

    jet: Learned
    index_rate: Learned
    resolution: Learned
    profile: Profile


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
    upset_s: float = 0.0  # For this long an upset hid the level at the start.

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

    def learn(
        self, priors: Sequence[Prior], profile: Profile, steps: list[int], upset: int = 0
    ) -> tuple[Noise, list[int]]:
        """`priors` are in the order of `Noise`. The move may have done anything to the first `upset` slices.

        Also returns the steps: those that are known already, and any more.
        """
        slice_s, shapes, dispersion = self.slice_s, self.shapes, self.hits.dispersion
        counts = self._exposed_hits(profile)
        jet, steps = fit_share(JET, priors[0].beliefs.cautious, counts, steps, shapes, slice_s)
        apart: list[Floats | None] = [None] * 3
        if upset > 0:
            apart[0] = JET.fit_apart(*log_series(counts, steps, slice_s)[:2], upset, slice_s)
        if (outcomes := self._outcomes).has_answers:
            # Runs of outcomes may be steps too, so what they add to the dispersion must not hide those.
            counts = Outcomes(self.tallies, self.sent, dispersion).index_counts()
            index_rate, steps = fit_share(
                CRYSTALS, priors[1].beliefs.cautious, counts, steps, shapes, slice_s
            )
            jumps = np.zeros(len(self))
            jumps[steps] = 1.0
            resolution = CRYSTALS.fit(resolutions := outcomes.resolution_series(), jumps, shapes, slice_s)
            if upset > 0:
                apart[1] = CRYSTALS.fit_apart(*log_series(counts, steps, slice_s)[:2], upset, slice_s)
                apart[2] = CRYSTALS.fit_apart(resolutions, jumps[: len(resolutions.values)], upset, slice_s)
        else:
            index_rate = resolution = CRYSTALS.fit(
                Series(np.zeros(0), np.zeros(0)), np.zeros(0), shapes, slice_s
            )
        return Noise(
            Learned.of("hit_rate", JET, priors[0], jet, apart[0]),
            Learned.of("index_rate", CRYSTALS, priors[1], index_rate, apart[1]),
            Learned.of("resolution", CRYSTALS, priors[2], resolution, apart[2], RESOLUTION_WANDER),
            profile,
        ), steps

    def _exposed_hits(self, profile: Profile) -> Counts:
        hits, frames, dispersion = self.hits
        return Counts(hits, exposures(self.tallies, profile) * (frames > 0), dispersion)

    def log_series(self, metric: str, profile: Profile, steps: Sequence[int]) -> Linearised:
        """For the model. What still lacks an outcome gets the mean of the rest: the limits allow for that."""
        if metric == "hit_rate":
            return log_series(self._exposed_hits(profile), [*steps], self.slice_s)
        if metric == "index_rate":
            return log_series(self._outcomes.sampled_counts(), [*steps], self.slice_s)
        sampled, (values, noise) = self._outcomes.sampled, self._outcomes.resolution_series()
        usual = (USUAL_SPREAD / RESOLUTION_WANDER) ** 2 / self._outcomes.rate_guess / np.maximum(sampled, 1)
        zeros = np.zeros(len(self))
        if not len(values):
            return Linearised(Series(zeros, usual), zeros, zeros)
        seen = np.isfinite(noise)
        values = np.where(seen, values, mean_of(Series(values, noise))[0])
        return Linearised(Series(values, np.where(seen, noise, usual)), zeros, zeros)

    def series(self) -> dict[str, Series]:
        """The hit rate and the indexing rate as plain shares, and the resolution on a scale of its own, by slice."""
        return {
            "hit_rate": _shares(self.hits),
            "index_rate": _shares(self._outcomes.index_counts()),
            "resolution": self._outcomes.resolution_series(),
        }

    def mean(self, noise: Noise) -> Levels:
        return self._levels(noise, _Mean(self))

    def at_start(
        self, noise: Noise, bound: UpsetBound = NO_UPSET, steps: Sequence[int] = (), *, may_grow: bool = False
    ) -> Levels:
        """The level that a move leaves. `steps` lie within its `bound`. With `may_grow`, more slices are to come."""
        upset = math.ceil(bound.reach_s / self.slice_s)
        reach = upset + self._horizon(self.hits.events[upset:], self.hits.trials[upset:])
        near = self.between(0, reach)
        weighting = _AtMove(near, noise.profile, 1, bound, steps, may_grow=may_grow and reach >= len(self))
        return near._levels(noise, weighting)

    def at_end(self, noise: Noise) -> Levels:
        reach = self._horizon(self.hits.events[::-1], self.hits.trials[::-1])
        near = self.between(max(len(self) - reach, 0), len(self))
        return near._levels(noise, _AtMove(near, noise.profile, -1))

    def _horizon(self, hits: Floats, frames: Floats) -> int:
        if len(hits) * self.slice_s <= HORIZON_S:
            return len(hits)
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
            upset_s=weighting.upset_s,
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
            factors, _ = weighting.fading(noise.index_rate, outcomes.sampled, of_one)
        found = Recovered.of(share * math.exp(log_factor), max(variance, 0.0), outcomes, factors)
        return found, found.crystals(outcomes, factors)


def _shares(counts: Counts) -> Series:
    events, trials, dispersion = counts
    share = (events.sum() + 0.5) / (trials.sum() + 1)
    variance = dispersion * share * (1 - share)
    noise = np.divide(variance, trials, out=np.full(len(trials), np.inf), where=trials > 0)
    return Series(events / np.maximum(trials, 1), noise)


@dataclass
class _Mean:
    """Every captured frame counts alike."""

    stretch: Stretch
    upset_s: float = 0.0

    def fading(self, learned: Learned, trials: Floats, noise: float) -> tuple[Floats, float]:
        return stand_in_factors(self.stretch.tallies), np.inf

    factors = fading

    def errors(self, learned: Learned, weights: Floats) -> Errors:
        upsets, cautious = learned.upsets, learned.beliefs.cautious.ravel()
        held = (self.stretch.shapes.dot(weights) / weights.sum())[SHAPE_OF, None] * learned.scale
        variances = learned.model.variances_of_mean(weights, self.stretch.slice_s) * learned.scale**2
        variances = variances + upsets.variances * held**2
        return Errors.of(cautious, cautious, (upsets.heights * held).ravel(), variances.ravel())

    def finished(self, estimate: Estimate, least: float) -> Estimate:
        """The value stays the plain ratio. Its limits reach to the level without the upset."""
        return estimate


@dataclass
class _AtMove:
    """Frames count less the further they lie from the first slice, or from the last if `direction` is -1."""

    stretch: Stretch
    profile: Profile
    direction: int
    bound: UpsetBound = NO_UPSET
    steps: Sequence[int] = ()
    may_grow: bool = False
    _levels: dict[str, Level] = field(default_factory=dict)

    @property
    def upset_s(self) -> float:
        return max(level.upset_slices for level in self._levels.values()) * self.stretch.slice_s

    def factors(self, learned: Learned, trials: Floats, noise: float) -> tuple[Floats, float]:
        """Fits the model to a metric, and gives its `fading`."""
        slices, learnt = (
            self.stretch.log_series(learned.metric, self.profile, self.steps),
            learned.beliefs.wander,
        )
        slices = slices if self.direction > 0 else slices.reversed()
        # At a stay's end nothing has been moved yet, and all its slices have taught the noise.
        weights = learned.prior[:2] if self.direction > 0 else (learnt, learnt)
        grid, outwards = (
            Grid(learned.model, *weights, learnt, learned.prior.habits),
            trials[:: self.direction],
        )
        self._levels[learned.metric] = level_at_move(
            grid, slices, outwards, self.stretch.slice_s, self.bound, self.steps
        )
        return self.fading(learned, trials, noise)

    def fading(self, learned: Learned, trials: Floats, noise: float) -> tuple[Floats, float]:
        """The factor by which each slice counts, and the least variance that more slices could bring."""
        outwards, level = trials[:: self.direction].copy(), self._levels.get(learned.metric)
        if level and outwards[level.upset_slices :].any():
            outwards[: level.upset_slices] = 0
        factors, least = learned.model.fading(learned.beliefs.wander, outwards, noise, self.stretch.slice_s)
        factors[: np.argmax(outwards > 0)] *= 1e-6
        return factors[:: self.direction].copy(), least if self.may_grow else np.inf

    def errors(self, learned: Learned, weights: Floats) -> Errors:
        # Steps that counting noise hides are learnt as drift. So all of the drift may be such steps.
        walk = float(learned.beliefs.wander.dot(learned.model.walk)) * learned.scale**2
        step_rate = STEP_FEAR * walk / STEP_VARIANCE * self.stretch.slice_s
        return self._levels[learned.metric].errors(weights[:: self.direction], learned.scale, step_rate)

    def finished(self, estimate: Estimate, least: float) -> Estimate:
        """At the level that the model expects. `least` is the variance that more data could bring it down to."""
        upset, fear = estimate.errors.mean, estimate.errors.fear
        return replace(
            estimate,
            log_value=estimate.log_value - upset,
            errors=estimate.errors.less(upset),
            reducible=max(estimate.variance - least, 0.0) + fear * self.may_grow,
        )
