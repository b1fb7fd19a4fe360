"""Estimates of the indexing rate and the resolution, from a sample that is not all answered.

Failures may take far longer than successes, or the reverse, so what has finished is not a fair sample. What was
*sent* is. So every estimate rests on a prefix of the order of sending, and its unanswered hits count as failures for
the lower limit and as successes for the upper one. Each limit takes the prefix that serves it best: the test allows
for looking often. A hit that was given up, as for hanging the indexer, is a success for the upper limit too.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from beamloop.model.records import Status, Table
from beamloop.science.compile.jit import kernel
from beamloop.verdicts.counts.rates import EARLIER_HITS, counting_limit, log_share, variance_out_to
from beamloop.verdicts.counts.tally import CODE_ORIGIN, CODE_STEP, CODES, as_hits
from beamloop.verdicts.estimate import TYPICAL_DEVIATIONS, Estimate, Side
from beamloop.verdicts.jet.steps import Counts
from beamloop.verdicts.jet.wander import Series, effective_count
from beamloop.verdicts.mixture import Errors, Floats

# Hits in the order of sending, from the first that is unanswered. Their outcomes are not in the tallies.
# `usable` is 0 for one that counts for nothing here, and otherwise one more than its tag. It has `SCREENED`
# added for a frame that screening took for salt or ice.
SCREENED = 128
SENT = np.dtype([("slice", "<i4"), ("status", "u1"), ("usable", "u1"), ("resolution", "<u2")], align=True)
GIVEN_UP = 255  # A `status` in place of `Status.FAILED`.

MIN_PREFIX = 40  # A shorter one would be chosen only for a lucky run of quick outcomes.
MIN_CRYSTALS = 8  # Fewer have no median worth showing.
RESOLUTION_WANDER = 0.15  # Resolution wanders on the same grid as the indexing rate, scaled by this.
LEAST_SPREAD = 0.005  # Of the crystals' resolutions, relative to their mean.
# Neighbouring hits that agree less often than this may only follow the indexing rate, which the filters see.
LEAST_AGREEMENT = 0.4
BLOCK_SLICES = 400
FORGETTING_HITS = (
    200  # The first seconds of an epoch may hold one crystal, and must not undo what earlier ones showed.
)

_INDEXED, _NONE = Status.INDEXED.value, Status.NONE.value
_WEIGHT, _UNANSWERED, _SAMPLED, _SUCCESSES, _GIVEN_UP = range(5)  # The rows of a prefix's counts.


class Prefix(NamedTuple):
    """The tallied hits and the first of those sent since, weighted by each slice's count of hits."""

    weights: Floats  # For each slice: the hits that one sampled hit stands for.
    stands_for: Floats  # For each slice: the hits that its whole sample stands for.
    indexed: float
    unanswered: float
    given_up: float
    trials: float  # The number of independent hits that would tell as much.
    slices: float  # The number of slices of equal weight that would.


class Crystals(NamedTuple):
    """The resolutions in a sample."""

    weights: Floats  # For each code.
    squares: float  # The sum of the squares of the crystals' weights.
    unknown: float = 0.0  # The weight that unanswered frames may add.

    def times(self, factor: float) -> "Crystals":
        return Crystals(self.weights * factor, self.squares * factor**2, self.unknown * factor)


# Gives the errors that wander leaves in an average with these weights for the slices.
ErrorsOf = Callable[[Floats], Errors]


def agreement_of(tallies: Table, earlier: float) -> float:
    """The chance that two hits close together show the same crystal, by how seldom their outcomes differ.

    A crystal that crosses the beam slowly need not give a run of hits, but it gives a run of outcomes. So does a step
    of the indexing rate, so only many runs count.
    """
    _, _, answered, indexed, _ = _columns(tallies)
    agreeing, by_chance = _agreeing(answered, indexed)
    chance = max((agreeing + hits * earlier) / (by_chance + hits) for hits in (EARLIER_HITS, FORGETTING_HITS))
    return min(float(chance), 0.999) if chance > LEAST_AGREEMENT else 0.0


@kernel(nogil=False)
def _agreeing(answered: Floats, indexed: Floats) -> tuple[float, float]:
    """By how many fewer neighbouring outcomes differ than by chance, and how many would. Each block may step twice."""
    agreeing = by_chance = 0.0
    blocks = max(round(len(answered) / BLOCK_SLICES), 1)
    for block in range(blocks):
        low, high = block * len(answered) // blocks, (block + 1) * len(answered) // blocks
        cut = _best_cut(answered, indexed, low, high)[0]
        before, after = _best_cut(answered, indexed, low, cut), _best_cut(answered, indexed, cut, high)
        first, second = (before[0], cut) if before[1] > after[1] else (cut, after[0])
        # A step may lie within either slice beside a cut.
        for start, stop in (low, first - 1), (first + 1, second - 1), (second + 1, high):
            hits = successes = differing = 0.0
            last = -1.0
            for index in range(start, stop):
                if answered[index]:
                    rate = indexed[index] / answered[index]
                    hits, successes = hits + answered[index], successes + indexed[index]
                    differing += 2 * indexed[index] * (1 - rate) + (last >= 0) * (
                        last + rate - 2 * last * rate
                    )
                    last = rate
            expected = 2 * successes * (1 - successes / max(hits, 1.0))
            agreeing, by_chance = agreeing + expected - differing, by_chance + expected
    return agreeing, by_chance


@kernel(nogil=False)
def _best_cut(answered: Floats, indexed: Floats, low: int, high: int) -> tuple[int, float]:
    """Where two rates best explain these slices, and by how much they lower the sum of squares."""
    total, best, most, before, excess = answered[low:high].sum(), low, 0.0, 0.0, 0.0
    rate = indexed[low:high].sum() / max(total, 1.0)
    for index in range(low, high):
        before, excess = before + answered[index], excess + indexed[index] - rate * answered[index]
        gain = excess**2 * total / max(before * (total - before), 1.0)
        if gain > most:
            best, most = index + 1, gain
    return best, most


def dispersion_of(tallies: Table, agreement: float) -> float:
    """Of the outcomes. Two hits of one slice lie a third of its hits apart, on average."""
    answered = tallies["answered"]
    repeat = agreement ** (1 / max((answered.sum() / max(np.count_nonzero(answered), 1) + 1) / 3, 1))
    return float((1 + repeat) / (1 - repeat))


class Outcomes:
    """The sample of some consecutive slices. Each estimate takes a factor by which each slice is to count."""

    def __init__(self, tallies: Table, sent: Table, dispersion: float, *, screened: bool = False) -> None:
        """`dispersion` is that of the outcomes, if all hits had one. With `screened`, such frames are its hits."""
        if screened:
            tallies = as_hits(tallies["screened"])
        own = sent["usable"] > SCREENED if screened else (sent["usable"] > 0) & (sent["usable"] < SCREENED)
        self._tallies, self._sent, self._dispersion = tallies, sent.compress(own), dispersion
        self._counts = _columns(tallies)
        self.hits, _, answered, indexed, _ = self._counts.sum(axis=1).tolist()
        self.has_answers = bool(answered or self._sent["status"].any())
        self.rate_guess = (indexed + 0.5) / (answered + 1)
        # Frames of one crystal share an outcome, which matters if the sample is dense enough to take several.
        self.sample_dispersion = 1 + (dispersion - 1) * min(answered / max(self.hits, 1), 1)
        self._lengths = _best_lengths(self._sent, answered, indexed, TYPICAL_DEVIATIONS)
        self._prefixes = {length: _prefix(self._counts, self._sent[:length]) for length in set(self._lengths)}
        self.sampled: Floats = self._prefixes[self._lengths[1]][_SAMPLED]  # For each slice.

    @property
    def has_crystals(self) -> bool:
        return bool(self._prefixes[self._lengths[1]][_SUCCESSES].any())

    @property
    def given_up_share(self) -> float:
        """Of the hits that may have a lattice. It is under 1."""
        counts = self._prefixes[self._lengths[1]].sum(axis=1)
        return float(counts[_GIVEN_UP] / (counts[_GIVEN_UP] + counts[_SUCCESSES] + 1))

    def index_counts(self) -> Counts:
        # What has finished in a slice that is still open says little about its rate.
        _, unanswered, answered, indexed, _ = self._counts
        settled = unanswered == 0
        return Counts(indexed * settled, answered * settled, self.sample_dispersion)

    def sampled_counts(self) -> Counts:
        """The counts that the value of `index_rate` rests on. An unanswered hit counts as `rate_guess` of a success."""
        prefix = self._prefixes[self._lengths[1]]
        indexed = prefix[_SUCCESSES] + self.rate_guess * prefix[_UNANSWERED]
        return Counts(indexed, self.sampled, self.sample_dispersion)

    def resolution_series(self) -> Series:
        """In units of `RESOLUTION_WANDER`."""
        return Series(*_resolution_series(self._tallies))

    def index_rate(self, factors: Floats, hidden_hits: float, errors_of: ErrorsOf) -> Estimate:
        by_length = {length: self._weighted(length, factors) for length in self._prefixes}
        lower, middle, upper = (by_length[length] for length in self._lengths)
        least, most = lower.indexed, min(upper.indexed + upper.unanswered + upper.given_up, 1.0)
        log_least, log_most = log_share(least, lower.trials), log_share(most, upper.trials)
        centre = log_share(middle.indexed + self.rate_guess * middle.unanswered, middle.trials)
        centre = min(max(centre, log_least), log_most)
        below = Side(
            centre - log_least,
            variance_out_to(log_least - math.log(counting_limit(least, lower.trials, upper=False))),
            -math.log1p(-hidden_hits),
        )
        above = Side(
            log_most - centre,
            variance_out_to(math.log(counting_limit(most, upper.trials, upper=True)) - log_most),
            math.log1p(hidden_hits * math.expm1(-log_most)),
        )
        narrowest = lower if lower.slices <= upper.slices else upper
        none_seen = upper.indexed + upper.unanswered == 0
        return Estimate(centre, below, above, errors_of(narrowest.stands_for), none_seen)

    def crystals(self, factors: Floats) -> Crystals:
        """The resolutions of its crystals, with weights that add up to 1, or to zero if it has none."""
        weights = self._weighted(length := self._lengths[1], factors).weights
        histogram, squares = _histogram(self._tallies, self._sent[:length], weights)
        return Crystals(histogram, squares).times(1 / max(float(histogram.sum()), 1e-100))

    def resolution(
        self, factors: Floats, hidden_hits: float, errors_of: ErrorsOf, others: Crystals | None = None
    ) -> tuple[Estimate, float] | None:
        """The median, and the spread of the crystals around it.

        Its limits are quantiles of the crystals seen, so they assume no shape of distribution. `others` are mixed in
        with its own, whose weights then add up to 1.
        """
        prefix = self._weighted(length := self._lengths[1], factors)
        histogram, squares = _histogram(self._tallies, self._sent[:length], prefix.weights)
        if others:
            own = float(histogram.sum())
            histogram, squares = histogram + own * others.weights, squares + own**2 * others.squares
        cumulative, first_code = _cumulative(histogram)
        total = float(cumulative[-1])
        crystals = total**2 / max(squares, 1e-300) / self.sample_dispersion
        if crystals < MIN_CRYSTALS:
            return None
        unknown = 0.5 * (
            (prefix.unanswered + prefix.given_up) / prefix.indexed + (others.unknown if others else 0.0)
        )
        counting = counting_limit(0.5, crystals, upper=True) - 0.5
        scattered = 0.5 * hidden_hits / (1 - hidden_hits) / prefix.indexed
        errors = errors_of(prefix.stands_for)
        spread = sum(side[0] for side in _quantiles(cumulative, first_code, (0.34,))[1:]) / 2
        # The filters follow the mean. Between two kinds of crystal, a change of mix takes the median further.
        mix = min(TYPICAL_DEVIATIONS * math.sqrt(errors.variance) / (2 * max(spread, LEAST_SPREAD)), 0.25)
        reaches = (
            unknown,
            unknown + counting,
            unknown + min(counting + mix, max(counting, 0.3)),
            unknown + scattered,
        )
        median, *sides = _quantiles(cumulative, first_code, reaches)
        below, above = (
            Side(
                unanswered,
                max(
                    variance_out_to(counted - unanswered + CODE_STEP),
                    variance_out_to(mixed - unanswered) - 2 * errors.variance,
                ),
                hidden - unanswered,
            )
            for unanswered, counted, mixed, hidden in sides
        )
        return Estimate(median, below, above, errors), spread

    def _weighted(self, length: int, factors: Floats) -> Prefix:
        return Prefix(*_weighted(self._prefixes[length], factors, self._dispersion))


@kernel(nogil=False)
def _columns(tallies: Table) -> Floats:
    """The hits of each slice, and the unanswered, the answered, the indexed and the given-up ones of its sample."""
    counts = np.empty((5, len(tallies)))
    for index in range(len(tallies)):
        it = tallies[index]
        counts[0, index], counts[1, index] = it["hits"], it["unanswered"]
        counts[2, index], counts[3, index], counts[4, index] = it["answered"], it["indexed"], it["given_up"]
    return counts


@kernel(nogil=False)
def _prefix(counts: Floats, sent: Table) -> Floats:
    """The counts of each slice with these hits added, and in place of its hits the weight of a sampled one."""
    prefix = counts.copy()
    prefix[_SAMPLED] += counts[_UNANSWERED]
    for place in range(len(sent)):
        index, status = sent[place]["slice"], sent[place]["status"]
        prefix[_SAMPLED, index] += 1
        prefix[_UNANSWERED, index] += status == _NONE
        prefix[_SUCCESSES, index] += status == _INDEXED
        prefix[_GIVEN_UP, index] += status == GIVEN_UP
    weights, sampled = prefix[_WEIGHT], prefix[_SAMPLED]
    for index in range(len(weights)):
        weights[index] = max(weights[index] / sampled[index], 1.0) if sampled[index] else 0.0
    # A slice whose sample has only begun would otherwise let one hit outvote hundreds.
    if len(weights) and weights.max() > 2:
        ranked = np.sort(weights[sampled > 0])
        np.minimum(weights, 2 * ranked[(len(ranked) - 1) * 3 // 4], weights)
    return prefix


@kernel(nogil=False)
def _weighted(
    prefix: Floats, factors: Floats, dispersion: float
) -> tuple[Floats, Floats, float, float, float, float, float]:
    """The fields of a `Prefix`."""
    weights, sampled = prefix[_WEIGHT] * factors, prefix[_SAMPLED]
    stands_for, density = weights * sampled, sampled.sum() / (prefix[_WEIGHT] * sampled).sum()
    total = stands_for.sum()
    indexed, unanswered = (weights * prefix[_SUCCESSES]).sum(), (weights * prefix[_UNANSWERED]).sum()
    trials = total**2 / (weights * stands_for).sum() / (1 + (dispersion - 1) * density)
    slices, given_up = effective_count(stands_for), (weights * prefix[_GIVEN_UP]).sum() / total
    return (
        weights,
        stands_for,
        min(indexed / total, 1.0),
        min(unanswered / total, 1.0),
        given_up,
        trials,
        slices,
    )


@kernel(nogil=False)
def _resolution_series(tallies: Table) -> tuple[Floats, Floats]:
    values, noise = np.zeros(len(tallies)), np.full(len(tallies), np.inf)
    seen, last, squares, origin = 0, 0, 0.0, 0.0
    for index in range(len(tallies)):
        count, mean = tallies[index]["measured"], tallies[index]["log_resolution"]
        if count:
            origin = origin if seen else mean
            values[index], noise[index] = (mean - origin) / RESOLUTION_WANDER, 1 / count
            # Neighbouring slices differ by little but counting noise, which shows it even when the distribution has
            # far tails.
            squares += (values[index] - values[last]) ** 2 / (noise[index] + noise[last])
            seen, last = seen + 1, index
    if seen < 3:
        return np.zeros(0), np.zeros(0)
    return values, noise * max(squares / (seen - 1), (LEAST_SPREAD / RESOLUTION_WANDER) ** 2)


@kernel()
def _best_lengths(sent: Table, answered: float, indexed: float, deviations: float) -> tuple[int, int, int]:
    """The prefixes with the highest lower limit, the narrowest limits and the lowest upper limit.

    The choice looks at which hits are unanswered, but not at which of the answered ones were indexed.
    """
    finished, successes = answered, indexed
    for place in range(len(sent)):
        finished += sent[place]["status"] != _NONE
        successes += sent[place]["status"] == _INDEXED
    # What has finished may be all of one kind, so it is only a hint.
    rate = min(max((successes + 1) / (finished + 2), 0.25), 0.75)
    spread = deviations * np.sqrt(rate * (1 - rate))
    # What an unanswered hit costs each of the three, on the scale of one limit's counting error.
    prices = (rate, 0.5, 1 - rate)
    costs, lengths, unanswered = [np.inf, np.inf, np.inf], [0, 0, 0], 0
    for length in range(len(sent) + 1):
        unanswered += length > 0 and sent[length - 1]["status"] == _NONE
        size = answered + length
        if size > unanswered and (size >= MIN_PREFIX or length == len(sent)):
            for goal in range(3):
                cost = spread / np.sqrt(size) + (3 + prices[goal] * unanswered) / size
                if cost <= costs[goal]:
                    costs[goal], lengths[goal] = cost, length
    return lengths[0], lengths[1], lengths[2]


@kernel()
def _histogram(tallies: Table, sent: Table, weights: Floats) -> tuple[Floats, float]:
    """The weight of each resolution code, and the sum of the squares of the weights."""
    histogram, squares = np.zeros(CODES), 0.0
    for index in range(len(tallies)):
        codes, measured = tallies[index]["resolutions"], tallies[index]["measured"]
        kept = min(measured, len(codes))
        while kept and not codes[kept - 1]:  # Fewer are kept of screened frames.
            kept -= 1
        weight = weights[index] * measured / max(kept, 1)
        squares += kept * weight**2
        for place in range(kept):
            histogram[codes[place]] += weight
    for place in range(len(sent)):
        if sent[place]["status"] == _INDEXED and sent[place]["resolution"]:
            weight = weights[sent[place]["slice"]]
            histogram[sent[place]["resolution"]] += weight
            squares += weight**2
    return histogram, squares


@kernel()
def _cumulative(histogram: Floats) -> tuple[Floats, int]:
    """The weight up to each code that lies within the crystals' range, and the first of those codes."""
    first, last = 0, CODES - 1
    while last and not histogram[last]:
        last -= 1
    while first < last and not histogram[first]:
        first += 1
    return np.cumsum(histogram[first : last + 1]), first


def _quantiles(
    cumulative: Floats, first_code: int, reaches: tuple[float, ...]
) -> tuple[float, list[float], list[float]]:
    """The median's log, and how far below and above it the quantiles lie that are these shares away."""
    shares = [0.5, *(0.5 - each for each in reaches), *(0.5 + each for each in reaches)]
    places = cumulative.searchsorted(np.multiply(shares, cumulative[-1])).tolist()
    # Past the ends of the distribution, the median could be anything.
    median, *others = [
        0 if share <= 0 else CODES if share > 1 else first_code + place
        for share, place in zip(shares, places, strict=True)
    ]
    distances = [CODE_STEP * abs(code - median) for code in others]
    return CODE_ORIGIN + CODE_STEP * median, distances[: len(reaches)], distances[len(reaches) :]
