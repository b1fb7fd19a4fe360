"""Turns a stretch of an epoch's slices into estimates: of its mean, or of the level at its start or its end.

A move shows best in the seconds on either side of it. So the level at a move is an average whose weights fade with the
distance from the move: quickly if the jet drifts and hits are plentiful, and hardly at all if it holds still. The
filters only learn the noise. Every estimate is a weighted ratio of counts.
"""

from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from beamloop.model.records import Table
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.loss import Delivery
from beamloop.verdicts.moves import MOVES, Beliefs, Memory
from beamloop.verdicts.outcomes import RESOLUTION_WANDER, Outcomes
from beamloop.verdicts.rates import hit_rate
from beamloop.verdicts.steps import Counts, fit_share
from beamloop.verdicts.strata import Profile, exposures, mix_of
from beamloop.verdicts.wander import CRYSTALS, JET, Errors, Floats, WanderModel, effective_count, posterior

# The level at a move rests on no more than this time, unless it takes longer to find this many hits.
HORIZON_S, HORIZON_HITS = 30.0, 1000
USUAL_SPREAD = 0.1  # Of the crystals' resolutions. It only steers how fast their weights fade.


class Noise(NamedTuple):
    """What the filters learned from a stretch of slices."""

    jet: Beliefs
    index_rate: Floats
    resolution: Floats
    steps: list[int]

    def without_fear(self) -> "Noise":
        """For a moment at which nothing was moved that could have made the jet rough."""
        return self._replace(jet=_alike(self.jet.expected))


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


@dataclass(frozen=True)
class Stretch:
    """Consecutive slices of one epoch."""

    tallies: Table
    sent: Table
    hits: Counts
    slice_s: float

    def __len__(self) -> int:
        return len(self.tallies)

    def between(self, first: int, end: int) -> "Stretch":
        if first == 0 and end >= len(self):
            return self
        sent = self.sent.compress((first <= self.sent["slice"]) & (self.sent["slice"] < end))
        sent["slice"] -= first
        events, trials, dispersion = self.hits
        hits = Counts(events[first:end], trials[first:end], dispersion)
        return Stretch(self.tallies[first:end], sent, hits, self.slice_s)

    def learn(
        self, memory: Memory, priors: tuple[Floats, Floats], profile: Profile, steps: list[int]
    ) -> Noise:
        """`priors` are for the indexing rate and the resolution. `steps` are known already."""
        slice_s, (hits, frames, dispersion) = self.slice_s, self.hits
        counts = Counts(hits, exposures(self.tallies, profile) * (frames > 0), dispersion)
        likelihood, steps = fit_share(JET, MOVES.prior(memory), counts, steps, slice_s)
        jet = MOVES.beliefs(
            memory, likelihood, float(hits.sum()), float(frames.sum()), effective_count(frames) * slice_s
        )
        index_rate, resolution = priors
        if (outcomes := self._outcomes).has_answers:
            counts = outcomes.index_counts()
            likelihood, steps = fit_share(CRYSTALS, index_rate, counts, steps, slice_s)
            series = outcomes.resolution_series()
            jumps = np.zeros(len(self))
            for place in steps:
                jumps[place] = 1.0
            fit = CRYSTALS.log_likelihood(series, jumps, slice_s)
            index_rate, resolution = (
                posterior(index_rate, likelihood),
                posterior(resolution, np.exp(fit - fit.max())),
            )
        return Noise(jet, index_rate, resolution, steps)

    def mean(self, noise: Noise) -> Levels:
        return self._levels(noise, _Mean(self.slice_s))

    def at_start(self, noise: Noise, *, may_grow: bool) -> Levels:
        """`may_grow`: further slices would be added to this stretch."""
        reach = self._horizon(self.hits.events, self.hits.trials)
        weighting = _AtMove(self.slice_s, 1, may_grow=may_grow and reach >= len(self))
        return self.between(0, reach)._levels(noise, weighting)

    def at_end(self, noise: Noise) -> Levels:
        reach = self._horizon(self.hits.events[::-1], self.hits.trials[::-1])
        weighting = _AtMove(self.slice_s, -1, may_grow=False)
        return self.between(max(len(self) - reach, 0), len(self))._levels(noise.without_fear(), weighting)

    def _horizon(self, hits: Floats, frames: Floats) -> int:
        if len(self) * self.slice_s <= HORIZON_S:
            return len(self)
        with_data = np.cumsum(frames > 0) * self.slice_s
        return 1 + int(
            max(np.searchsorted(with_data, HORIZON_S), np.searchsorted(hits.cumsum(), HORIZON_HITS))
        )

    @cached_property
    def _outcomes(self) -> Outcomes:
        return Outcomes(self.tallies, self.sent, self.hits.dispersion)

    def _levels(self, noise: Noise, weighting: "_Mean | _AtMove") -> Levels:
        hits, frames, dispersion = self.hits
        if not (n_frames := int(frames.sum())):
            return Levels()
        guess = (float(hits.sum()) + 0.5) / (n_frames + 1)
        factors, least = weighting.factors(JET, noise.jet.expected, frames, dispersion * (1 / guess - 1))
        errors = weighting.errors(JET, noise.jet, factors * frames)
        rate, delivery = hit_rate(self.tallies, self.hits, factors, errors)
        estimates, mixes, spread = (
            {"hit_rate": _reducible_to(rate, least)},
            [mix_of(self.tallies, factors)],
            0.0,
        )
        if (outcomes := self._outcomes).has_answers:
            belief, variance = noise.index_rate, outcomes.sample_dispersion * (1 / outcomes.rate_guess - 1)
            factors, least = weighting.factors(CRYSTALS, belief, outcomes.sampled, variance)
            indexed = outcomes.index_rate(
                factors,
                delivery.hidden_hits,
                lambda weights: weighting.errors(CRYSTALS, _alike(belief), weights),
            )
            # Hits that are still to be indexed can help even when no more frames will.
            least = min(least, indexed.variance * float(outcomes.sampled.sum()) / max(outcomes.hits, 1))
            estimates["index_rate"] = _reducible_to(indexed, least)
            estimates["yield"] = estimates["hit_rate"].times(estimates["index_rate"])
            mixes.append(mix_of(self.tallies, factors))
            variance = (USUAL_SPREAD / RESOLUTION_WANDER) ** 2 / outcomes.rate_guess
            factors, _ = weighting.factors(CRYSTALS, noise.resolution, outcomes.sampled, variance)
            if resolution := outcomes.resolution(
                factors,
                delivery.hidden_hits,
                lambda weights: weighting.errors(
                    CRYSTALS, _alike(noise.resolution), weights, RESOLUTION_WANDER
                ),
            ):
                estimates["resolution"], spread = resolution
        elif rate.none_seen:
            estimates["yield"] = estimates["hit_rate"]  # No yield can exceed the hit rate.
        seconds = np.count_nonzero(frames) * self.slice_s
        return Levels(estimates, delivery, tuple(mixes), spread, n_frames, seconds)


class _Mean(NamedTuple):
    """Every frame counts alike."""

    slice_s: float

    def factors(
        self, model: WanderModel, belief: Floats, trials: Floats, noise: float
    ) -> tuple[Floats, float]:
        return np.ones(len(trials)), np.inf

    def errors(self, model: WanderModel, beliefs: Beliefs, weights: Floats, scale: float = 1.0) -> Errors:
        variances = model.variances_of_mean(weights, self.slice_s) * scale**2
        return Errors.of(beliefs.cautious, beliefs.cautious, variances)


class _AtMove(NamedTuple):
    """Frames count less the further they lie from the first slice, or from the last if `direction` is -1."""

    slice_s: float
    direction: int
    may_grow: bool

    def factors(
        self, model: WanderModel, belief: Floats, trials: Floats, noise: float
    ) -> tuple[Floats, float]:
        """Also the least variance that more slices could bring."""
        factors, least = model.fading(belief, trials[:: self.direction].copy(), noise, self.slice_s)
        return factors[:: self.direction].copy(), least if self.may_grow else np.inf

    def errors(self, model: WanderModel, beliefs: Beliefs, weights: Floats, scale: float = 1.0) -> Errors:
        variances = model.variances_at_move(weights[:: self.direction].copy(), self.slice_s) * scale**2
        return Errors.of(beliefs.expected, beliefs.feared, variances)


def _alike(belief: Floats) -> Beliefs:
    return Beliefs(belief, belief, belief)


def _reducible_to(estimate: Estimate, least: float) -> Estimate:
    return replace(estimate, reducible=max(estimate.variance - least, 0.0))
