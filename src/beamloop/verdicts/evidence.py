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
from beamloop.verdicts.counts.outcomes import agreement_of, dispersion_of
from beamloop.verdicts.counts.rates import hit_counts, yield_from
from beamloop.verdicts.counts.stoppage import Stoppage
from beamloop.verdicts.counts.strata import Profile, bias_between, learn_profile
from beamloop.verdicts.estimate import Standard
from beamloop.verdicts.jet.beliefs import priors
from beamloop.verdicts.jet.levels import Levels, Noise, Stretch
from beamloop.verdicts.jet.reversals import Jump, find_jumps, followed_up
from beamloop.verdicts.jet.steps import SHORTEST_PART_S
from beamloop.verdicts.jet.upset import BRIEF_S, NO_UPSET, UpsetBound, upset_shapes
from beamloop.verdicts.lessons import Lessons
from beamloop.verdicts.mixture import Floats
from beamloop.verdicts.ratios import STANDARDS, ratios_between
from beamloop.verdicts.risk import FIRST_UPSET_RISK, GAP_RISK, UNSHOWN_STEPS
from beamloop.verdicts.shams import with_shams
from beamloop.verdicts.shift.knob_memory import PROMPT_S

QUICK_S = 5.0  # The quick statement gives no direction later in a stay.
FIT_SLICES = (
    1200  # Only this many slices at each end of a long epoch are fitted, which bounds the cost of an update.
)
# A step stands once it is this old. Until then it may turn out to be a burst, or to lie a little later.
CONFIRM_S = 1.5
MEASURE_S = 10.0  # A step's factor is worked out again until the step is this old.
# A step this soon after any move may be the end of a burst, so the model takes it for that of an upset too.
BURST_S = 3.0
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


@dataclass(frozen=True, slots=True, eq=False)
class Evidence:
    """One epoch's levels on average, just after the move that began it, and just before the next."""

    lessons: Lessons = field(default_factory=Lessons)
    mean: Levels = field(default_factory=Levels)
    start: Levels = field(default_factory=Levels)
    end: Levels = field(default_factory=Levels)
    steps: tuple[Step, ...] = ()
    jumps: tuple[Jump, ...] = ()  # That the move made.
    wait_s: float = BRIEF_S  # How long the stay must last to say anything of its level.
    # What `mean.seconds` does not count: slices that were lost whole, and the middle of a very long stay.
    left_out_s: float = 0.0
    hidden_s: float = 0.0  # For this long an upset hid the level that `start` gives.
    stoppage: Stoppage = field(default_factory=Stoppage)
    empty_end: EmptyEnd = field(default_factory=EmptyEnd)
    wait_risk: float = 0.0  # That an upset outlasts a measured wait.
    # For the first `QUICK_S` of a move that may upset the jet: its `start` if it had made no upset.
    quick: Levels | None = None

    @property
    def seconds(self) -> float:
        """The length of the stay, without the times that are known to have lacked beam or jet."""
        return float(self.mean.seconds + self.left_out_s)

    @property
    def has_settled(self) -> bool:
        return self.seconds >= self.wait_s

    def with_dropouts(self, whole: Dropouts, end: Dropouts) -> "Evidence":
        """A clog takes time to form, so the move that began the stay answers for the drop-outs of all of it."""
        mean, start = (replace(levels, dropouts=whole) for levels in (self.mean, self.start))
        quick = self.quick and replace(self.quick, dropouts=whole)
        return replace(self, mean=mean, start=start, quick=quick, end=replace(self.end, dropouts=end))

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
    bound: UpsetBound = NO_UPSET,
    is_open: bool = False,
) -> Evidence:
    """The evidence of one epoch, whose move may have upset the jet within this `bound`.

    `earlier` is what the steady epochs before have taught. `steps` are those that this epoch has shown so far.
    Only the next move needs an epoch's end and its shams. So while it `is_open`, its mean stands in for that end.
    """
    if not tallies["frames"].any():
        return Evidence(earlier, wait_s=bound.wait_s)
    hits, repeat = hit_counts(tallies, earlier.repeat)
    with_data = np.flatnonzero(hits.trials)
    first, end, size = int(with_data[0]), int(with_data[-1]) + 1, len(tallies)
    agreement = agreement_of(tallies, earlier.agreement)
    dispersion = max(hits.dispersion, dispersion_of(tallies, agreement))
    ages_s = (np.arange(size) - first + 0.5) * slice_s
    whole = Stretch(tallies, sent, hits, upset_shapes(ages_s), slice_s, dispersion)
    profile = learn_profile(tallies[-FIT_SLICES:], earlier.profile)
    may_upset = bound.seconds > 0 or not earlier.watched_s  # Nothing is known of what began the first stay.
    before = priors(
        earlier.jet, earlier.index_rate, earlier.resolution, may_upset=may_upset, age_s=size * slice_s
    )
    places = {step.place for step in steps if step.place < size}

    # Until this slice the move may have done anything.
    doubted = first + math.ceil((bound.reach_s + SHORTEST_PART_S) / slice_s) * (bound.seconds > 0)

    def learn(low: int, high: int) -> Noise:
        known = [place - low for place in places if low < place < high]
        noise, found = whole.between(low, high).learn(before, profile, known, doubted - low)
        places.update(place + low for place in found)
        return noise

    newest = learn(max(end - FIT_SLICES, first), end)
    mean = _allow_for_absent_strata(whole.mean(newest), profile)
    if not steady:
        return Evidence(earlier, mean)
    oldest = learn(first, first + FIT_SLICES) if end - first > FIT_SLICES else newest
    bounds = [0, *sorted(places), size]
    found = _measure_steps(whole, bounds, {step.place: step for step in steps}, newest, profile)
    stay, cuts = whole.between(first, end), [place - first for place in bounds[1:-1]]
    # Without an upset, the level at the move rests on the slices up to the first step.
    start = quick = whole.between(0, bounds[1]).at_start(oldest, may_grow=not found)
    jumps_from = partial(
        find_jumps,
        stay,
        cuts,
        beliefs={
            "hit_rate": earlier.jet.belief,
            "index_rate": earlier.index_rate,
            "resolution": earlier.resolution,
        },
        start=quick,
        learn=lambda part: part.learn(before, profile, [])[0],
    )
    jumps, unreturned = followed_up(earlier.log_values, earlier.unreturned, size * slice_s, jumps_from)
    early_s = max(bound.reach_s + SHORTEST_PART_S, BURST_S)
    if (within := [cut for cut in cuts if cut * slice_s <= early_s]) or bound.seconds:
        last_s = max(within, default=0) * slice_s
        is_lone = len(within) == 1 and not jumps
        fitted = bound._replace(jet_may_step=_may_be_the_jets(last_s, bound, earlier, is_lone=is_lone))
        if last_s > bound.reach_s:
            fitted = fitted._replace(seconds=last_s, is_known=True)
        part = stay.between(0, [*cuts, len(stay)][len(within)])
        start = part.at_start(oldest, fitted, within, may_grow=len(part) == len(stay))
    sizes = [math.log(step.factor.value) if step.factor else 0.0 for step in found]
    if sizes and jumps and cuts[0] * slice_s < max(PROMPT_S, bound.wait_s):
        sizes[0] = 0.0
    upset_steps = sum(step.place <= doubted for step in found)
    if (
        not jumps
    ):  # The stay began at the old level, so an upset takes two steps. One that is left over is the jet's.
        upset_steps -= upset_steps % 2
    waited_s = np.count_nonzero(hits.trials[:doubted]) * slice_s if jumps else 0.0
    upset_end = min(first + round(start.upset_s / slice_s), end - 1)
    last = mean if is_open else whole.between(max(bounds[-2], upset_end), size).at_end(newest)
    lessons = Lessons(
        earlier.jet.after(oldest.jet.beliefs, newest.jet.taught, mean.seconds),
        newest.index_rate.taught,
        newest.resolution.taught,
        repeat,
        profile,
        earlier.steps + len(found) - upset_steps,
        earlier.watched_s + mean.seconds,
        _log_values(last),
        (*earlier.step_sizes, *sizes[upset_steps:])[-KEPT_SIZES:],
        agreement,
        unreturned,
        earlier.shams,
        upset_steps=earlier.upset_steps + upset_steps,
        waited_s=earlier.waited_s + waited_s,
    )
    if not is_open:
        steady_from = max(upset_end, end - FIT_SLICES)
        parts = [place - steady_from for place in bounds[1:-1] if place > steady_from]
        lessons = with_shams(lessons, tallies[steady_from:end], parts, slice_s)
        if places and (end - bounds[-2]) * slice_s < CONFIRM_S:
            # The last step may be a burst that was about to end, so the next call must also hold without it.
            last = _reaching_to(last, _log_values(whole.between(*bounds[-3:-1]).at_end(newest)))
    # An upset wears off whether or not its frames arrive.
    lost_s = np.count_nonzero(stay.tallies["blocked"] == 1) * slice_s
    if mean.seconds + lost_s < bound.wait_s:
        # The stay may end while it is still upset, so the next call must also hold against the level before it.
        lessons = replace(lessons, settled_values=earlier.settled_values or earlier.log_values)
        last = _reaching_to(last, lessons.settled_values)
    return Evidence(
        lessons,
        mean,
        replace(start, ends_at_step=bool(found)),
        last,
        (*found[:1], *found[1:][1 - KEPT_STEPS :]),
        jumps,
        bound.wait_s,
        lost_s,
        start.upset_s,
        wait_risk=bound.risk,
        quick=quick if bound.seconds and size * slice_s <= QUICK_S else None,
    )


def _may_be_the_jets(step_s: float, bound: UpsetBound, earlier: Lessons, *, is_lone: bool) -> bool:
    """Whether the last step this soon after a move may be the jet's own, and not an upset's end. 0: none was found.

    It `is_lone` if neither a jump at the move nor another step came before it.
    """
    if step_s > bound.reach_s + SHORTEST_PART_S:
        return True
    if bound.is_known:
        return earlier.chance_of_step(bound.reach_s, only_sure=True) >= GAP_RISK
    # A guessed wait is too long to rule out the steps of a usual jet, which a young shift has not shown yet.
    risk = GAP_RISK if earlier.upset_steps > earlier.steps else FIRST_UPSET_RISK
    return not step_s or is_lone or earlier.chance_of_step(step_s, unshown=UNSHOWN_STEPS) >= risk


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
    steps = []
    for first, place, end in zip(bounds, bounds[1:-1], bounds[2:], strict=False):
        step, age_s = known.get(place), (len(whole) - place) * whole.slice_s
        if step is None and age_s < CONFIRM_S:
            continue
        if step is None or age_s < MEASURE_S:
            step = step or Step(place)
            # The step may lie within either slice beside it.
            before, after = (
                whole.between(first, max(place - 1, first + 1)),
                whole.between(min(place + 1, end - 1), end),
            )
            ratios = ratios_between(after.at_start(noise), before.at_end(noise), profile)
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
