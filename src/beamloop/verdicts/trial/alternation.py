"""The decisions of a trial: which setting comes next and for how long, what the stays show, and who has won. No I/O.

The times of a pair's two stays are fixed before its coin is tossed. So when the coin asks for no move, the trial
still waits for as long as a move takes.

Yield is tested twice: on the frames with jet, and on all frames with beam. The coins make both tests valid whatever the
jet does. If drop-outs recur, the second decides once it has a direction or their shares surely differ. Otherwise the
first does, with limits that reach to what the recurring drop-outs would make of it.

Which setting gave more during the trial is a statement of its own, with a risk of its own. It rests on the second test.

An upset that follows the moves in one direction only would look like a change. So a stay begins only after a *wait*
that outlasts a brief one. A slow one is ruled out by *confirming* turns: once the coins have an answer, the trial stays
for long at each setting, until the difference has shown that it does not fade. Those turns can never make an answer.
They rule out a brief upset too, so a knob that touches the jet gets them even if it declares that it needs no wait.
"""

import math
from operator import add
from random import Random
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.entries import SLICE
from beamloop.model.results import Call, Interval, Verdict
from beamloop.model.trials import Side, Stay, TrialRequest
from beamloop.verdicts.counts import dropouts
from beamloop.verdicts.headline import headline
from beamloop.verdicts.mixture import Floats
from beamloop.verdicts.trial.fading import LONG_STAY_S, Fading, Moment
from beamloop.verdicts.trial.randomisation import LOG_RATIOS, RatioTest, Reading

YIELD_RISK, WITH_DROPOUTS_RISK, RESOLUTION_RISK = 0.035, 0.01, 0.005  # Together, `risk.ALLOWED`.
GAVE_MORE_RISK = 0.05
SHORTEST_STAY_S, LONGEST_STAY_S = 0.3, 10.0
# A stay is lengthened until it is likely to have this many. With 50 or 200, a quick trial of 20% took 9.9 or 12.3 s,
# against 11.1 s: journal/quick-trials.md.
ENOUGH_INDEXED = 100
FEWEST_STAYS = 50  # But not so far that fewer would fit in the time allowed.
# While one setting wins every pair, only more pairs can help. Stays of this share leave time for the confirming turns.
ONE_SIDED_SHARE = 0.25
# A bet multiplies wealth by at most 1.95, and the lowest bar is 2 / 0.05 = 40. Five bets reach 28, and six 55.
FEWEST_PAIRS = 6
CONFIRMING_TURN_S = 2.0  # With its wait and move. Shorter ones tell no more, and each costs a fit.
ENOUGH_SAMPLED = 100
LEAST_USABLE_SHARE = 0.1  # A test leaves a pair out if it takes in less of a stay.
NOTABLE_SHARE = 0.1
COMPLETE_WITHIN_S = 2.0
READ_WITHIN_S = 8.0  # After this, a stay is taken as it is, and what is unknown about it widens the interval.
_WITHHELD = "The difference may be only an upset from the moves. It takes more time to show whether it lasts."
_SIDES: dict[int, Side | None] = {-1: "old", 0: None, 1: "new"}


class Turn(NamedTuple):
    is_new: bool
    stay_s: float
    confirms: bool = False  # No coin has chosen it.


class _Readings(NamedTuple):
    """What each test takes of a pair, old and new. None if it leaves the pair out."""

    yields: tuple[Reading, Reading] | None = None
    resolutions: tuple[Reading, Reading] | None = None
    yields_with_dropouts: tuple[Reading, Reading] | None = None


class Alternation:
    """Plans the turns of one trial, in pairs, and judges the stays that they give."""

    def __init__(
        self, request: TrialRequest, config: VerdictConfig, random: Random, *, touches_jet: bool = False
    ) -> None:
        """The answer on a knob that `touches_jet` needs confirming turns, even if its stays have no wait."""
        self._touches_jet = touches_jet
        self._request, self._config, self._random = request, config, random
        self._yields = RatioTest(YIELD_RISK, 0.1)
        self._yields_with_dropouts = RatioTest(WITH_DROPOUTS_RISK, 0.1)
        self._resolutions = RatioTest(RESOLUTION_RISK, 0.02)
        self._fadings = Fading(0.1), Fading(0.02), Fading(0.1)  # In the order of `_Readings`.
        self._planned: list[Turn] = []
        self._newest = Turn(False, 0.0)  # That was handed out.
        self._is_withheld = False  # Only the fear of an upset stands in the way of the next answer.
        self._wait_s = self._time_s = 0.0
        self._held_s = [0.0, 0.0]  # The longest that each setting has been kept. Old, new.
        self._moved_s: float | None = None
        self._indexed, self._seconds, self._move_s = 1.0, 0.0, 0.0
        self._stays: tuple[list[Stay], list[Stay]] = [], []  # Old, new.
        self._in_order: list[tuple[Turn, Stay]] = []
        self.pairs = 0  # Those that the verdict rests on.
        self.verdict = Verdict(request.epoch)
        self.gave_more: Side | None = None  # Withdrawn if later pairs no longer support it.

    def next_turn(self, elapsed_s: float, moves: int, move_s: float, wait_s: float = 0.0) -> Turn | None:
        """None once another pair and a last move, or any answer, may not fit in the limits.

        A move takes `move_s`, and `wait_s` passes between it and the stay.
        """
        self._move_s, self._wait_s = move_s, wait_s
        self._planned = self._planned or self._plan(elapsed_s, moves)
        if not self._planned:
            return None
        self._newest = self._planned.pop(0)
        return self._newest

    def _plan(self, elapsed_s: float, moves: int) -> list[Turn]:
        limit_s, gap_s = self._request.max_seconds, self._move_s + self._wait_s
        wanted_s = max(ENOUGH_INDEXED * self._seconds / self._indexed, gap_s / 2, elapsed_s / FEWEST_STAYS)
        if self._wait_s and self._yields.is_one_sided and not self._is_withheld:
            wanted_s *= ONE_SIDED_SHARE
        stay_s = max(SHORTEST_STAY_S, min(wanted_s, limit_s / FEWEST_STAYS, LONGEST_STAY_S))
        if self._is_withheld:
            stay_s = max(stay_s, CONFIRMING_TURN_S - gap_s)
        fitting = int((limit_s - elapsed_s - self._move_s) / (gap_s + stay_s))
        if moves + 3 > self._request.max_moves or fitting < 2 or least_time_s(gap_s) > limit_s:
            return []
        if self._is_withheld:
            each = math.ceil((LONG_STAY_S + self._move_s + stay_s / 2) / (gap_s + stay_s))
            count, here = min(fitting, 2 * each + 1), self._newest.is_new
            return [Turn(here == (turn < count // 2), stay_s, confirms=True) for turn in range(count)]
        new_first = self._random.random() < 0.5
        return [Turn(new_first, stay_s), Turn(not new_first, stay_s)]

    def record(self, turn: Turn, stay: Stay, wait: Stay | None = None) -> None:
        """Give the stays in the order of their turns, each with the counts of the wait before it, if it had one."""
        self._follow_the_fading(turn, stay, wait)
        self._in_order.append((turn, stay))
        if turn.confirms:
            self._judge()
            return
        self._stays[turn.is_new].append(stay)
        self._indexed += stay.hits * stay.indexed / max(stay.answered, 1)
        self._indexed += _indexed_range(*astuple(stay.screened))[0]
        self._seconds += turn.stay_s
        if len(self._stays[False]) != len(self._stays[True]):
            return
        tests = self._yields, self._resolutions, self._yields_with_dropouts
        stays = _readings(self._stays[False][-1], self._stays[True][-1])
        for test, of_stays in zip(tests, stays, strict=True):
            if of_stays:
                test.add(*of_stays, 2 * (turn.stay_s + self._move_s + self._wait_s))
        self.pairs += stays.yields_with_dropouts is not None
        self._judge()

    def _follow_the_fading(self, turn: Turn, stay: Stay, wait: Stay | None) -> None:
        self._time_s += self._move_s
        if turn.is_new != (bool(self._in_order) and self._in_order[-1][0].is_new):
            self._moved_s = self._time_s
        for part, length_s in (wait, self._wait_s), (stay, turn.stay_s):
            middle_s = self._time_s + length_s / 2
            # The trial does not know when the move before its first was made.
            if self._fears_upsets and part and self._moved_s is not None:
                moment = Moment(turn.is_new, middle_s, middle_s - self._moved_s, length_s)
                for fading, reading in zip(self._fadings, _readings_of_one(part), strict=True):
                    if reading:
                        fading.add(moment, reading.value)
            self._time_s += length_s
        self._held_s[turn.is_new] = max(self._held_s[turn.is_new], self._time_s - (self._moved_s or 0.0))

    @property
    def _fears_upsets(self) -> bool:
        return self._touches_jet or self._wait_s > 0

    def _judge(self) -> None:
        of_yields, of_resolutions, with_dropouts = (
            it.limits() if self._fears_upsets else None for it in self._fadings
        )
        by_coins, counted, on_dropouts = self._yield_ratio()
        sharpness = self._resolutions.interval()
        yields = _reaching(by_coins, with_dropouts if counted else of_yields)
        resolutions = _reaching(sharpness, of_resolutions)
        (yield_, resolution), unconfirmed = self._calls(yields, resolutions), self._calls(by_coins, sharpness)
        lead = self._yields_with_dropouts.direction(GAVE_MORE_RISK)
        may_fade = bool(lead and with_dropouts is not None and (lead * with_dropouts).min() <= 0)
        self.gave_more = None if may_fade else _SIDES[lead]
        self._is_withheld = (self._request.quick and may_fade) or (
            unconfirmed[0] != "undecided" and unconfirmed != (yield_, resolution)
        )
        if self.ending == "gave_more":
            yield_ = resolution = "undecided"
        on_upsets = _WITHHELD * (not self.ending and (may_fade or self._is_withheld))
        self.verdict = Verdict(
            self._request.epoch,
            yield_=yield_,
            resolution=resolution,
            headline=headline("undecided", yield_, resolution),
            change={name: it for name, it in (("yield", yields), ("resolution", resolutions)) if it},
            detail=" ".join(filter(None, (on_dropouts, on_upsets, self._doubts()))),
            frames=sum(each.usable for each in self._stays[True]),
            held_s=round(min(self._held_s), 1),
        )

    def _calls(self, yields: Interval | None, resolutions: Interval | None) -> tuple[Call, Call]:
        return (
            _call(yields, self._config.rate_margin, ("worse", "better")),
            _call(resolutions, self._config.resolution_margin, ("better", "worse")),
        )

    def _yield_ratio(self) -> tuple[Interval | None, bool, str]:
        """New over old, whether the drop-outs count in that, and what is to be said about them."""
        old, new = self._dropouts(is_new=False), self._dropouts(is_new=True)
        ratio = self._yields_with_dropouts.interval() if old.off_s or new.off_s else None
        counted = ratio is not None and (dropouts.surely_differ(new, old) or not ratio.low <= 1 <= ratio.high)
        if not counted and (ratio := self._yields.interval()):
            factor = (1 - new.share) / (1 - old.share)
            ratio = Interval(ratio.value * factor, ratio.low * min(factor, 1), ratio.high * max(factor, 1))
        return ratio, counted, dropouts.sentence({"new": new.share, "old": old.share}, counted=counted)

    def _dropouts(self, *, is_new: bool) -> dropouts.Dropouts:
        """The recurring drop-outs at one setting. Each stay takes the place of a slice."""
        slices = np.zeros(len(self._in_order), SLICE)
        # A stay at the other setting only shows whether the jet came back in between.
        slices[["usable", "no_jet", "usable_hits", "hits"]] = [
            (it.usable, it.no_jet, it.hits, it.hits + it.no_jet_hits)
            if turn.is_new == is_new
            else (min(it.usable, 1), 0, 0, 0)
            for turn, it in self._in_order
        ]
        slices["captured"] = [it.captured for _, it in self._in_order]
        return dropouts.dropouts_in(slices, max(turn.stay_s for turn, _ in self._in_order))

    @property
    def measured_ratio(self) -> float | None:
        """New over old, in indexed frames for each frame with beam."""
        return self._yields_with_dropouts.measured

    @property
    def ending(self) -> Literal["sure", "gave_more"] | None:
        """Why no more stays are needed, if that is so. A trial that ends with `gave_more` has no verdict."""
        if self._request.quick and self.gave_more:
            return "gave_more"
        return "sure" if self.is_sure else None

    @property
    def is_sure(self) -> bool:
        """Yield is called, and resolution is either called or shows no sign of changing the choice."""
        verdict, margin = self.verdict, self._config.resolution_margin
        if verdict.yield_ == "undecided":
            return False
        if verdict.resolution != "undecided" or "resolution" not in verdict.change:
            return True
        blur = verdict.change["resolution"].value - 1
        return {"better": blur, "worse": -blur, "same": abs(blur)}[verdict.yield_] <= margin

    def _doubts(self) -> str:
        """What has kept frames out of the verdict, or widened its interval."""
        doubts = []
        for name, stays in zip(("old", "new"), self._stays, strict=True):
            captured, included, scattered, usable, no_jet, hits = (
                sum(each[field] for each in stays)
                for field in ("captured", "included", "scattered", "usable", "no_jet", "hits")
            )
            if (dark := 1 - (usable + no_jet) / max(included, 1)) > NOTABLE_SHARE:
                doubts.append(
                    f"At the {name} setting, {dark:.0%} of the frames had no beam, and were left out."
                )
            if scattered > NOTABLE_SHARE * hits or included < captured / 2:
                lost = 1 - included / captured
                doubts.append(
                    f"At the {name} setting, {lost:.1%} of the frames are missing, and may have been hits."
                )
            unknown = sum(it.hits * (1 - it.answered / max(it.sampled, 1)) for it in stays)
            if unknown > NOTABLE_SHARE * hits:
                doubts.append(f"At the {name} setting, the indexer did not answer in time.")
        return " ".join(doubts)


def least_time_s(move_s: float) -> float:
    """Before this, no change can be called, however large."""
    return 2 * FEWEST_PAIRS * (move_s + SHORTEST_STAY_S)


def winner_of(verdict: Verdict) -> Side | None:
    """By yield, or with the same yield by resolution. Where the two disagree, the choice is a person's."""
    calls = {verdict.yield_, verdict.resolution} & {"better", "worse"}
    if verdict.yield_ == "undecided" or len(calls) != 1:
        return None
    return "new" if "better" in calls else "old"


def yield_of(stay: Stay, shared_loss: float = 0.0) -> Reading:
    """An unanswered hit may be indexed or not, and so may scattered loss beyond the share that both stays suffered."""
    of_hits = _indexed_range(stay.hits, stay.sampled, stay.answered, stay.indexed)
    least, most = map(add, of_hits, _indexed_range(*astuple(stay.screened)))
    suspects = max(stay.scattered - shared_loss * stay.captured, 0.0)
    frames = stay.usable + suspects
    # A sample of a few hits often has no lattice by chance. Its value is then half of what one of them stands for.
    value = max((least + most) / 2, 0.5 * max(stay.hits / max(stay.sampled, 1), 1))
    return Reading(value / stay.usable, least / frames, (most + suspects) / frames)


def _indexed_range(frames: int, sampled: int, answered: int, indexed: int) -> tuple[float, float]:
    """How many of the frames have a lattice, if all the unanswered of their sample fail, and if none does."""
    if not sampled:
        return 0.0, frames
    return frames * indexed / sampled, frames * (indexed + sampled - answered) / sampled


def resolution_of(stay: Stay) -> Reading | None:
    """None also while many hits are unanswered, since the crystals that index first may be the best."""
    if stay.resolution_a is None or stay.answered < 0.9 * stay.sampled:
        return None
    return Reading(stay.resolution_a, stay.resolution_a, stay.resolution_a)


def is_ready(stay: Stay, age_s: float) -> bool:
    """Whether to stop waiting for the frames and outcomes of a stay that ended this long ago."""
    complete = stay.included == stay.captured and stay.sampled >= min(stay.hits, ENOUGH_SAMPLED)
    sampled, screened = stay.sampled + stay.screened.sampled, stay.screened.answered
    answered = stay.answered >= max(0.99 * sampled - screened, min(stay.hits, 1))
    return age_s >= READ_WITHIN_S or (answered and (complete or age_s >= COMPLETE_WITHIN_S))


def _with_dropouts(stay: Stay) -> Stay:
    """As if all its frames with beam had had a jet."""
    return replace(stay, usable=stay.usable + stay.no_jet, hits=stay.hits + stay.no_jet_hits)


def _counts(stay: Stay) -> bool:
    """Whether it had beam, jet and a turn at the indexer. None of these depends on what its hits would have given."""
    return stay.usable > LEAST_USABLE_SHARE * stay.captured and stay.sampled >= min(stay.hits, 1)


def _readings(old: Stay, new: Stay) -> _Readings:
    shared = min(it.scattered / max(it.captured, 1) for it in (old, new))
    yields = resolutions = with_dropouts = None
    if _counts(old) and _counts(new):
        yields = yield_of(old, shared), yield_of(new, shared)
        if (before := resolution_of(old)) and (after := resolution_of(new)):
            resolutions = before, after
    whole_old, whole_new = _with_dropouts(old), _with_dropouts(new)
    if (old.usable or new.usable) and _counts(whole_old) and _counts(whole_new):
        with_dropouts = yield_of(whole_old, shared), yield_of(whole_new, shared)
    return _Readings(yields, resolutions, with_dropouts)


def _readings_of_one(stay: Stay) -> tuple[Reading | None, ...]:
    """In the order of `_Readings`."""
    whole = _with_dropouts(stay)
    with_jet = (yield_of(stay), resolution_of(stay)) if _counts(stay) else (None, None)
    return *with_jet, yield_of(whole) if _counts(whole) else None


def _reaching(ratio: Interval | None, log_ratios: Floats | None) -> Interval | None:
    if ratio is None or log_ratios is None:
        return ratio
    low, high = np.exp(log_ratios.clip(LOG_RATIOS[0], LOG_RATIOS[-1])).tolist()
    return Interval(ratio.value, min(ratio.low, low), max(ratio.high, high))


def _call(ratio: Interval | None, margin: float, directions: tuple[Call, Call]) -> Call:
    if ratio is None:
        return "undecided"
    if ratio.high < 1 or ratio.low > 1:
        return directions[ratio.low > 1]
    return "same" if 1 - margin <= ratio.low and ratio.high <= 1 + margin else "undecided"
