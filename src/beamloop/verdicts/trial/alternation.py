"""The decisions of a trial: which setting comes next and for how long, what the stays show, and who has won. No I/O.

The times of a pair's two stays are fixed before its coin is tossed. So when the coin asks for no move, the trial
still waits for as long as a move takes.

Yield is tested twice: on the frames with jet, and on all frames with beam. The coins make both tests valid whatever the
jet does. If drop-outs recur, the second decides once it has a direction or their shares surely differ. Otherwise the
first does, with limits that reach to what the recurring drop-outs would make of it.

Which setting gave more during the trial is a statement of its own, with a risk of its own. It rests on the second test.

An upset that follows the moves in one direction only looks like a change in every short stay. So where one is feared,
the answer of the short stays is withheld, and *late* pairs follow, which wait out the upset, until they bear it out.
"""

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
from beamloop.verdicts.jet.upset import wait_for
from beamloop.verdicts.shift.knob_memory import PRESUMED_UPSET_S
from beamloop.verdicts.trial.randomisation import RatioTest, Reading

YIELD_RISK, WITH_DROPOUTS_RISK, RESOLUTION_RISK = 0.035, 0.01, 0.005
GAVE_MORE_RISK = 0.05
SHORTEST_STAY_S, LONGEST_STAY_S = 0.3, 10.0
SHORTEST_LATE_STAY_S = 1.5
UNDECLARED_WAIT_S = wait_for(
    PRESUMED_UPSET_S
)  # As for the verdict on a single move of a knob that declares no `upset_s`.
ENOUGH_INDEXED = 100  # A stay is lengthened until it is likely to have this many.
FEWEST_STAYS = 50  # But not so far that fewer would fit in the time allowed.
FEWEST_PAIRS = 6  # Fewer coins could all fall one way by chance.
ENOUGH_SAMPLED = 100
LEAST_USABLE_SHARE = 0.1  # A test leaves a pair out if it takes in less of a stay.
NOTABLE_SHARE = 0.1
COMPLETE_WITHIN_S = 2.0
READ_WITHIN_S = 8.0  # After this, a stay is taken as it is, and what is unknown about it widens the interval.
_WITHHELD = "Longer stays have not borne out the short ones, which may show only an upset from the moves."
_SIDES: dict[int, Side | None] = {-1: "old", 0: None, 1: "new"}


class Turn(NamedTuple):
    is_new: bool
    stay_s: float
    is_late: bool = False
    wait_s: float = 0.0  # Between the move and the stay.


class Alternation:
    """Plans the turns of one trial, in pairs, and judges the stays that they give.

    `wait_s` outlasts the upset that is feared. With 0 there are no late pairs.
    """

    def __init__(
        self, request: TrialRequest, config: VerdictConfig, random: Random, wait_s: float = 0.0
    ) -> None:
        self._wait_s = wait_s
        self._has_answer = False  # From the short stays. Only late pairs count from then on.
        self._request, self._config, self._random = request, config, random
        self._yields = RatioTest(YIELD_RISK, usual_error=0.1)
        self._yields_with_dropouts = RatioTest(WITH_DROPOUTS_RISK, usual_error=0.1)
        self._resolutions = RatioTest(RESOLUTION_RISK, usual_error=0.02)
        self._second: Turn | None = None
        self._last = Turn(False, 0.0)  # Of the pair before.
        self._indexed, self._seconds, self._move_s = 1.0, 0.0, 0.0
        self._stays: tuple[list[Stay], list[Stay]] = [], []  # Old, new.
        self._in_order: list[tuple[Turn, Stay]] = []
        self.pairs = 0  # Those that the verdict rests on.
        self.verdict = Verdict(request.epoch)
        self.gave_more: Side | None = None  # Withdrawn if later pairs no longer support it.

    def next_turn(self, elapsed_s: float, moves: int, move_s: float) -> Turn | None:
        """None once another pair and a last move, or any answer, may not fit in the limits.

        `move_s` is how long a move takes.
        """
        if second := self._second:
            self._second, self._last = None, second
            return second
        limit_s, self._move_s = self._request.max_seconds, move_s
        wanted_s = max(ENOUGH_INDEXED * self._seconds / self._indexed, move_s / 2, elapsed_s / FEWEST_STAYS)
        stay_s = max(SHORTEST_STAY_S, min(wanted_s, limit_s / FEWEST_STAYS, LONGEST_STAY_S))
        if wait_s := self._wait_s * self._has_answer:
            stay_s = max(stay_s, SHORTEST_LATE_STAY_S)
        first_wait_s = 0.0 if self._last.is_late else wait_s
        needed_s = max(elapsed_s + first_wait_s + wait_s + 2 * stay_s + 3 * move_s, least_time_s(move_s))
        if moves + 3 > self._request.max_moves or needed_s > limit_s:
            return None
        # A late pair begins where the knobs are, which saves a wait.
        new_first = self._last.is_new if wait_s else self._random.random() < 0.5
        self._second = Turn(not new_first, stay_s, wait_s > 0, wait_s)
        return Turn(new_first, stay_s, wait_s > 0, first_wait_s)

    def record(self, turn: Turn, stay: Stay) -> None:
        """Give the stays in the order of their turns."""
        if self._wait_s and self._has_answer and not turn.is_late:
            return
        self._stays[turn.is_new].append(stay)
        self._in_order.append((turn, stay))
        self._indexed += stay.hits * stay.indexed / max(stay.answered, 1)
        self._indexed += _indexed_range(*astuple(stay.screened))[0]
        self._seconds += turn.stay_s
        if len(self._stays[False]) != len(self._stays[True]):
            return
        old, new = self._stays[False][-1], self._stays[True][-1]
        pair_s = 2 * (turn.stay_s + self._move_s) + turn.wait_s
        shared = min(it.scattered / max(it.captured, 1) for it in (old, new))
        add_to = RatioTest.add_late if turn.is_late else RatioTest.add
        if _counts(old) and _counts(new):
            add_to(self._yields, yield_of(old, shared), yield_of(new, shared), pair_s)
            if (before := resolution_of(old)) and (after := resolution_of(new)):
                add_to(self._resolutions, before, after, pair_s)
        whole_old, whole_new = _with_dropouts(old), _with_dropouts(new)
        if (old.usable or new.usable) and _counts(whole_old) and _counts(whole_new):
            add_to(
                self._yields_with_dropouts, yield_of(whole_old, shared), yield_of(whole_new, shared), pair_s
            )
            self.pairs += 1
        self._judge()

    def _judge(self) -> None:
        (test, yields, on_dropouts), resolutions = self._yield_ratio(), self._resolutions.interval()
        yield_ = _call(yields, self._config.rate_margin, ("worse", "better"))
        resolution = _call(resolutions, self._config.resolution_margin, ("better", "worse"))
        self.gave_more = _SIDES[self._yields_with_dropouts.direction(GAVE_MORE_RISK)]
        if self.ending == "gave_more":
            yield_ = resolution = "undecided"
        self._state(yield_, resolution, yields, resolutions, on_dropouts)
        self._has_answer |= self.ending is not None
        if not self._wait_s:
            return
        found = self.gave_more, yield_
        if not self._yields_with_dropouts.is_borne_out(1):
            self.gave_more = None
        yield_, yields = _if_borne_out(yield_, yields, test, self._config.rate_margin)
        resolution, resolutions = _if_borne_out(
            resolution, resolutions, self._resolutions, self._config.resolution_margin
        )
        is_withheld = self._has_answer and found != (self.gave_more, yield_)
        self._state(
            yield_, resolution, yields, resolutions, f"{on_dropouts} {_WITHHELD * is_withheld}".strip()
        )

    def _state(
        self,
        yield_: Call,
        resolution: Call,
        yields: Interval | None,
        resolutions: Interval | None,
        detail: str,
    ) -> None:
        self.verdict = Verdict(
            self._request.epoch,
            yield_=yield_,
            resolution=resolution,
            headline=headline("undecided", yield_, resolution),
            change={name: it for name, it in (("yield", yields), ("resolution", resolutions)) if it},
            detail=f"{detail} {self._doubts()}".strip(),
            frames=sum(each.usable for each in self._stays[True]),
        )

    def _yield_ratio(self) -> tuple[RatioTest, Interval | None, str]:
        """The test that decides, new over old, and what is to be said about the drop-outs."""
        old, new = self._dropouts(is_new=False), self._dropouts(is_new=True)
        ratio = self._yields_with_dropouts.interval() if old.off_s or new.off_s else None
        counted = ratio is not None and (dropouts.surely_differ(new, old) or not ratio.low <= 1 <= ratio.high)
        if not counted and (ratio := self._yields.interval()):
            factor = (1 - new.share) / (1 - old.share)
            ratio = Interval(ratio.value * factor, ratio.low * min(factor, 1), ratio.high * max(factor, 1))
        test = self._yields_with_dropouts if counted else self._yields
        return test, ratio, dropouts.sentence({"new": new.share, "old": old.share}, counted=counted)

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


def _if_borne_out(
    call: Call, ratio: Interval | None, test: RatioTest, margin: float
) -> tuple[Call, Interval | None]:
    """Otherwise it is undecided, and the interval reaches to the ratios that the late pairs have to rule out."""
    rivals = (1 / (1 + 2 * margin), 1 + 2 * margin) if call == "same" else (1.0,)
    if ratio is None or test.is_borne_out(*rivals):
        return call, ratio
    return "undecided", Interval(ratio.value, min(ratio.low, *rivals), max(ratio.high, *rivals))


def _call(ratio: Interval | None, margin: float, directions: tuple[Call, Call]) -> Call:
    if ratio is None:
        return "undecided"
    if ratio.high < 1 or ratio.low > 1:
        return directions[ratio.low > 1]
    return "same" if 1 - margin <= ratio.low and ratio.high <= 1 + margin else "undecided"
