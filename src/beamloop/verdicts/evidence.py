"""All that verdicts need of one epoch, in some kilobytes.

Evidence is a function of the epoch's tallies, its unanswered hits, the steps of the jet that were found in it before,
and what earlier epochs taught about the noise. So a verdict is withdrawn as soon as the data stop supporting it, and
any ledger that holds the same records agrees.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
import zstandard

from beamloop.model.records import Table
from beamloop.model.results import Interval
from beamloop.verdicts.counts.dropouts import PER_FRAME, Dropouts, times_factor
from beamloop.verdicts.counts.empty_end import EmptyEnd
from beamloop.verdicts.counts.outcomes import RESOLUTION_WANDER, agreement_of, dispersion_of
from beamloop.verdicts.counts.rates import hit_counts, yield_from
from beamloop.verdicts.counts.stoppage import Stoppage
from beamloop.verdicts.counts.strata import Profile, bias_between, learn_profile
from beamloop.verdicts.estimate import ANY_VARIANCE, Standard
from beamloop.verdicts.jet.levels import Levels, Noise, Stretch
from beamloop.verdicts.jet.moves import Memory, priors, remember
from beamloop.verdicts.jet.reversals import (
    JUMP_DEVIATIONS,
    SETTLED_S,
    Jump,
    Unreturned,
    find_jumps,
    followed_up,
)
from beamloop.verdicts.jet.steps import PRIOR_STEPS, PRIOR_WATCHED_S
from beamloop.verdicts.jet.upset import SETTLING_S, UNSETTLED_S, shapes, wait_for
from beamloop.verdicts.jet.wander import CRYSTALS, JET
from beamloop.verdicts.mixture import Errors, Floats
from beamloop.verdicts.ratios import STANDARDS, ratios_between
from beamloop.verdicts.risk import GAP_RISK
from beamloop.verdicts.shift.knob_memory import PROMPT_S

FIT_SLICES = (
    1200  # Only this many slices at each end of a long epoch are fitted, which bounds the cost of an update.
)
# A step stands once it is this old. Until then it may turn out to be a burst, or to lie a little later.
CONFIRM_S = 1.5
MEASURE_S = 10.0  # A step's factor is worked out again until the step is this old.
KEPT_STEPS = 32  # Of one epoch: the first, and the newest.
KEPT_SIZES = 16  # Of the shift's steps.

# The filters have found the step already. This only asks which metric made it.
_OF_A_STEP = Standard(odds=6.0, effect=0.7)

_Packed = TypeVar("_Packed")


class Step(NamedTuple):
    """A jump within an epoch. It has no metric if it is not sure, or if missing frames could explain it."""

    place: int  # The first slice after it.
    metric: Literal["hit_rate", "yield"] | None = None
    factor: Interval | None = None


@dataclass(frozen=True, slots=True)
class Lessons:
    """What the shift has taught, up to the end of one epoch."""

    jet: Memory = field(default_factory=lambda: Memory(JET.first_belief))
    index_rate: Floats = field(default_factory=lambda: CRYSTALS.first_belief)
    resolution: Floats = field(default_factory=lambda: CRYSTALS.first_belief)
    repeat: float = 0.5  # The chance that a frame shows the same crystal, or the same gap, as the one before.
    profile: Profile = field(default_factory=Profile)
    steps: int = 0
    watched_s: float = 0.0  # The time in which those steps were seen.
    log_values: dict[str, float] = field(default_factory=dict)  # Of each metric, at the end of the epoch.
    # Of the newest steps, on the log scale. 0 if one is unsure, or may be the end of an upset.
    step_sizes: tuple[float, ...] = ()
    agreement: float = 0.0  # The chance that two hits close together show the same crystal.
    unreturned: Unreturned | None = None

    def __post_init__(self) -> None:
        for name in "index_rate", "resolution":  # Checkpoints of earlier releases lack the roughest wander.
            if lacking := len(CRYSTALS.first_belief) - len(belief := getattr(self, name)):
                object.__setattr__(self, name, np.pad(belief, (0, lacking)))


@dataclass(frozen=True, slots=True, eq=False)
class Evidence:
    """One epoch's levels on average, just after the move that began it, and just before the next."""

    lessons: Lessons = field(default_factory=Lessons)
    mean: Levels = field(default_factory=Levels)
    start: Levels = field(default_factory=Levels)
    end: Levels = field(default_factory=Levels)
    steps: tuple[Step, ...] = ()
    jumps: tuple[Jump, ...] = ()  # That the move made.
    wait_s: float = UNSETTLED_S  # How long the stay must last to say anything of its level.
    # What `mean.seconds` does not count: slices that were lost whole, and the middle of a very long stay.
    left_out_s: float = 0.0
    hidden_s: float = 0.0  # For this long an upset hid the level that `start` gives.
    stoppage: Stoppage = field(default_factory=Stoppage)
    empty_end: EmptyEnd = field(default_factory=EmptyEnd)

    @property
    def seconds(self) -> float:
        """The length of the stay, without the times that are known to have lacked beam or jet."""
        return float(self.mean.seconds + self.left_out_s)

    @property
    def has_settled(self) -> bool:
        return self.seconds >= self.wait_s

    @property
    def has_two_levels(self) -> bool:
        """Whether the yield differs by more than its error between the start of a wait and its end."""
        level = self.start.estimates.get("yield") if self.wait_s > UNSETTLED_S else None
        return level is not None and max(level.below.unknown, level.above.unknown) ** 2 > level.variance

    def with_dropouts(self, whole: Dropouts, end: Dropouts) -> "Evidence":
        """A clog takes time to form, so the move that began the stay answers for the drop-outs of all of it."""
        mean, start = (replace(levels, dropouts=whole) for levels in (self.mean, self.start))
        return replace(self, mean=mean, start=start, end=replace(self.end, dropouts=end))

    def interval(self, metric: str) -> Interval | None:
        """The epoch's figure for a metric. Recurring drop-outs count as frames without a crystal."""
        if (estimate := self.mean.estimates.get(metric)) is None:
            return None
        if metric in PER_FRAME and (lost := self.mean.dropouts).off_s:
            estimate = times_factor(estimate, lost.log_factor, lost.variance)
        interval = STANDARDS[metric].interval(estimate)
        if metric == "resolution":
            return interval
        if estimate.none_seen:
            return Interval(0.0, 0.0, min(interval.high, 1.0))
        return Interval(*(min(share, 1.0) for share in (interval.value, interval.low, interval.high)))


def pack(evidence: object) -> bytes:
    """Evidence, or a dataclass that holds some, in a fraction of the room."""
    # Copied, because zstandard keeps the room that the worst case would have needed.
    return bytes(memoryview(zstandard.compress(msgspec.msgpack.encode(evidence, enc_hook=_plain), 1)))


def unpack(packed: bytes, kind: type[_Packed]) -> _Packed:
    def floats(_: type, buffer: Any) -> Floats:
        return np.frombuffer(buffer, np.float64).copy()

    return msgspec.msgpack.decode(zstandard.decompress(packed), type=kind, dec_hook=floats)


def weigh(
    tallies: Table,
    sent: Table,
    earlier: Lessons,
    steps: Sequence[Step],
    slice_s: float,
    *,
    steady: bool = True,
    upset_s: float = 0.0,
) -> Evidence:
    """The evidence of one epoch, whose move may have upset the jet for `upset_s`.

    `earlier` is what the steady epochs before have taught. `steps` are those that this epoch has shown so far.
    """
    if not tallies["frames"].any():
        return Evidence(earlier, wait_s=wait_for(upset_s))
    hits, repeat = hit_counts(tallies, earlier.repeat)
    with_data = np.flatnonzero(hits.trials)
    first, end, size = int(with_data[0]), int(with_data[-1]) + 1, len(tallies)
    agreement = agreement_of(tallies, earlier.agreement)
    dispersion = max(hits.dispersion, dispersion_of(tallies, agreement))
    ages_s = (np.arange(size) - first + 0.5) * slice_s
    whole = Stretch(tallies, sent, hits, shapes(ages_s), slice_s, dispersion)
    profile = learn_profile(tallies[-FIT_SLICES:], earlier.profile)
    before = priors(earlier.jet, earlier.index_rate, earlier.resolution)
    places = {step.place for step in steps if step.place < size}

    def learn(low: int, high: int) -> Noise:
        known = [place - low for place in places if low < place < high]
        noise, found = whole.between(low, high).learn(before, profile, known)
        places.update(place + low for place in found)
        return noise

    newest = learn(max(end - FIT_SLICES, first), end)
    mean = _allow_for_absent_strata(whole.mean(newest), profile)
    if not steady:
        return Evidence(earlier, mean)
    oldest = learn(first, first + FIT_SLICES) if end - first > FIT_SLICES else newest
    bounds = [0, *sorted(places), size]
    found = _measure_steps(whole, bounds, {step.place: step for step in steps}, newest, profile)
    start = whole.between(0, bounds[1]).at_start(oldest, may_grow=not found)
    last = whole.between(bounds[-2], size).at_end(newest)
    step_s = (bounds[1] - first) * slice_s if places else math.inf
    stay, cuts, wait_s = (
        whole.between(first, end),
        [place - first for place in bounds[1:-1]],
        wait_for(upset_s),
    )
    jumps_from = partial(
        find_jumps,
        stay,
        cuts,
        beliefs={
            "hit_rate": earlier.jet.belief,
            "index_rate": earlier.index_rate,
            "resolution": earlier.resolution,
        },
        start=start,
        learn=lambda part: part.learn(before, profile, [])[0],
    )
    jumps, unreturned = followed_up(earlier.log_values, earlier.unreturned, size * slice_s, jumps_from)
    sizes = [math.log(step.factor.value) if step.factor else 0.0 for step in found]
    if sizes and jumps and step_s < max(PROMPT_S, wait_s):
        sizes[0] = 0.0
    start, hidden_s = replace(start, ends_at_step=bool(found)), 0.0
    # An upset wears off whether or not its frames arrive.
    lost_s = np.count_nonzero(stay.tallies["blocked"] == 1) * slice_s
    if UNSETTLED_S < wait_s <= mean.seconds + lost_s:
        start, hidden_s = _once_settled(start, stay, cuts, oldest, earlier, upset_s)
    elif step_s < SETTLING_S:
        start = _reaching_to(start, _log_values(whole.between(*bounds[1:3]).at_start(oldest, may_grow=False)))
    lessons = Lessons(
        remember(earlier.jet, newest.jet.beliefs, [each.beliefs for each in oldest]),
        newest.index_rate.beliefs.wander,
        newest.resolution.beliefs.wander,
        repeat,
        profile,
        earlier.steps + len(found),
        earlier.watched_s + mean.seconds,
        _log_values(last),
        (*earlier.step_sizes, *sizes)[-KEPT_SIZES:],
        agreement,
        unreturned,
    )
    if places and (end - bounds[-2]) * slice_s < CONFIRM_S:
        # The last step may be a burst that was about to end, so the next call must also hold without it.
        last = _reaching_to(last, _log_values(whole.between(*bounds[-3:-1]).at_end(newest)))
    if wait_s > UNSETTLED_S and mean.seconds + lost_s < wait_s:
        # The stay may end while it is still upset, so the next call must also hold against the level before it.
        last = _reaching_to(last, earlier.log_values)
    kept = (*found[:1], *found[1:][1 - KEPT_STEPS :])
    return Evidence(lessons, mean, start, last, kept, jumps, wait_s, lost_s, hidden_s)


def _once_settled(
    start: Levels, stay: Stretch, steps: Sequence[int], noise: Noise, earlier: Lessons, upset_s: float
) -> tuple[Levels, float]:
    """The level that the move leaves, and for how long an upset hid it.

    Between the `start` and the level after the wait, either an upset has ended or the jet has changed by itself. So
    the limits reach from the later level towards the earlier, as far as the jet can go by itself in that time.
    """
    watched = min(len(stay), math.ceil(max(PROMPT_S, wait_for(upset_s) + SETTLED_S) / stay.slice_s))
    first = max(math.ceil(upset_s / stay.slice_s), 3 * watched // 4, *(it for it in steps if it < watched))
    end = min((it for it in steps if it > first), default=len(stay))
    settled, estimates = stay.between(first, end).at_start(noise, may_grow=False), {}
    if all(it * stay.slice_s <= wait_for(upset_s) for it in steps if it < watched) and (
        level := _past_an_upset(start, settled, _own_reach(earlier, first * stay.slice_s))
    ):
        hidden_s = max((it * stay.slice_s for it in steps if it < watched), default=upset_s)
        return replace(level, ends_at_step=end < len(stay)), hidden_s
    for metric, early in start.estimates.items():
        # The later level's own error counts as far as the two differ.
        late = settled.estimates.get(metric)
        variance = min(late.variance, (late.log_value - early.log_value) ** 2) if late else ANY_VARIANCE
        estimates[metric] = early.widened(variance=variance)
    return _reaching_to(replace(start, estimates=estimates), _log_values(settled)), 0.0


def _past_an_upset(early: Levels, late: Levels, reach: Mapping[str, float]) -> Levels | None:
    """`late`, with limits that go each metric's `reach` towards `early`. None if those explain the difference."""
    nearest, differs = {}, False
    for metric, old in early.estimates.items():
        if (new := late.estimates.get(metric)) is None:
            return None
        change = old.log_value - new.log_value
        nearest[metric] = new.log_value + math.copysign(min(abs(change), reach[metric]), change)
        differs |= abs(change) > math.hypot(
            reach[metric], JUMP_DEVIATIONS * math.sqrt(old.variance + new.variance)
        )
    return _reaching_to(late, nearest) if differs else None


def _own_reach(lessons: Lessons, seconds: float) -> dict[str, float]:
    """For each metric, the log of a factor that it exceeds by itself in this time with a chance of `GAP_RISK`."""
    sizes = lessons.step_sizes
    steps = lessons.steps * np.count_nonzero(sizes) / max(len(sizes), 1)  # Without those that ended upsets.
    chance = -math.expm1(-seconds * (steps + PRIOR_STEPS) / (lessons.watched_s + PRIOR_WATCHED_S))
    hits, indexing, resolution = (
        Errors.around_zero(belief, model.walk * seconds).bound(GAP_RISK)
        for model, belief in [
            (JET, lessons.jet.belief),
            (CRYSTALS, lessons.index_rate),
            (CRYSTALS, lessons.resolution),
        ]
    )
    if chance > GAP_RISK:
        hits = indexing = math.inf
    return {
        "hit_rate": hits,
        "index_rate": indexing,
        "yield": math.hypot(hits, indexing),
        "resolution": resolution * RESOLUTION_WANDER,
    }


def _log_values(levels: Levels) -> dict[str, float]:
    return {metric: estimate.log_value for metric, estimate in levels.estimates.items()}


def _reaching_to(levels: Levels, log_values: Mapping[str, float]) -> Levels:
    """The same estimates, with limits that take in these other values too."""
    estimates = dict(levels.estimates)
    for metric in estimates.keys() & log_values.keys():
        rise = log_values[metric] - estimates[metric].log_value
        estimates[metric] = estimates[metric].reaching(max(-rise, 0.0), max(rise, 0.0))
    return replace(levels, estimates=estimates)


def _measure_steps(
    whole: Stretch, bounds: list[int], known: dict[int, Step], noise: Noise, profile: Profile
) -> list[Step]:
    steps, calm = [], noise.without_fear()
    for first, place, end in zip(bounds, bounds[1:-1], bounds[2:], strict=False):
        step, age_s = known.get(place), (len(whole) - place) * whole.slice_s
        if step is None and age_s < CONFIRM_S:
            continue
        if step is None or age_s < MEASURE_S:
            step = step or Step(place)
            before, after = whole.between(first, place), whole.between(place, end)
            ratios = ratios_between(after.at_start(calm, may_grow=False), before.at_end(calm), profile)
            metrics: tuple[Literal["yield", "hit_rate"], ...] = "yield", "hit_rate"
            for metric in (each for each in metrics if each in ratios):
                call, factor = _OF_A_STEP.call(ratios[metric], 0.0, "undecided")
                if call != "undecided":
                    step = Step(place, metric, factor)
                    break
        steps.append(step)
    return steps


def _allow_for_absent_strata(mean: Levels, profile: Profile) -> Levels:
    """The values stay the plain ratios, and their limits reach to what the missing frames would have made of them."""
    missing = mean.delivery.blocked
    if not missing:
        return mean
    estimates = dict(mean.estimates)
    for metric, mix in zip(("hit_rate", "index_rate"), mean.mixes, strict=False):
        estimate = estimates[metric]
        if profile.full_mix.any():
            bias = bias_between(mix, profile.full_mix, profile, missing, of_indexing=metric == "index_rate")
            lower, higher, variance = max(bias.log_factor, 0), max(-bias.log_factor, 0), bias.variance
        elif metric == "hit_rate":  # Nothing says what the missing frames were like.
            lower, higher = -math.log1p(-missing), math.log1p(missing * math.expm1(-estimate.log_value))
            variance = 0.0
        else:
            continue
        estimates[metric] = estimate.reaching(lower, higher).widened(variance=variance)
    if "yield" in estimates:
        rate = estimates["hit_rate"]
        passed = yield_from(rate, estimates["index_rate"]) if "index_rate" in estimates else rate
        estimates["yield"] = mean.recovered.added_to(passed)
    return replace(mean, estimates=estimates)


def _plain(value: Any) -> Any:
    return value.tobytes() if isinstance(value, np.ndarray) else value.item()
