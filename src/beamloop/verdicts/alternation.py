"""The decisions of a trial: which setting comes next and for how long, what the stays show, and who has won. No I/O.

The times of a pair's two stays are fixed before its coin is tossed. So when the coin asks for no move, the trial
still waits for as long as a move takes.
"""

from random import Random
from typing import Literal, NamedTuple

from beamloop.config.verdicts import VerdictConfig
from beamloop.model.results import Call, Interval, Verdict
from beamloop.model.trials import Stay, TrialRequest
from beamloop.verdicts.headline import headline
from beamloop.verdicts.randomisation import RatioTest, Reading

YIELD_RISK, RESOLUTION_RISK = 0.04, 0.01
SHORTEST_STAY_S, LONGEST_STAY_S = 0.3, 10.0
ENOUGH_INDEXED = 100  # A stay is lengthened until it is likely to have this many.
FEWEST_STAYS = 50  # But not so far that fewer would fit in the time allowed.
FEWEST_PAIRS = 6  # Fewer coins could all fall one way by chance.
ENOUGH_SAMPLED = 100
LEAST_USABLE_SHARE = 0.1  # A pair is left out if a stay has less beam and jet.
NOTABLE_SHARE = 0.1
COMPLETE_WITHIN_S = 2.0
READ_WITHIN_S = 8.0  # After this, a stay is taken as it is, and what is unknown about it widens the interval.


class Turn(NamedTuple):
    is_new: bool
    stay_s: float


class Alternation:
    """Plans the turns of one trial, in pairs, and judges the stays that they give."""

    def __init__(self, request: TrialRequest, config: VerdictConfig, random: Random) -> None:
        self._request, self._config, self._random = request, config, random
        self._yields = RatioTest(YIELD_RISK, usual_error=0.1)
        self._resolutions = RatioTest(RESOLUTION_RISK, usual_error=0.02)
        self._second: Turn | None = None
        self._indexed, self._seconds, self._move_s = 1.0, 0.0, 0.0
        self._stays: tuple[list[Stay], list[Stay]] = [], []  # Old, new.
        self.pairs = 0  # Those that the verdict rests on.
        self.verdict = Verdict(request.epoch)

    def next_turn(self, elapsed_s: float, moves: int, move_s: float) -> Turn | None:
        """None once another pair and a last move, or any answer, may not fit in the limits.

        `move_s` is how long a move takes.
        """
        if second := self._second:
            self._second = None
            return second
        limit_s, self._move_s = self._request.max_seconds, move_s
        wanted_s = max(ENOUGH_INDEXED * self._seconds / self._indexed, move_s / 2, elapsed_s / FEWEST_STAYS)
        stay_s = max(SHORTEST_STAY_S, min(wanted_s, limit_s / FEWEST_STAYS, LONGEST_STAY_S))
        needed_s = max(elapsed_s + 2 * stay_s + 3 * move_s, least_time_s(move_s))
        if moves + 3 > self._request.max_moves or needed_s > limit_s:
            return None
        new_first = self._random.random() < 0.5
        self._second = Turn(not new_first, stay_s)
        return Turn(new_first, stay_s)

    def record(self, turn: Turn, stay: Stay) -> None:
        """Give the stays in the order of their turns."""
        self._stays[turn.is_new].append(stay)
        self._indexed += stay.hits * stay.indexed / max(stay.answered, 1)
        self._seconds += turn.stay_s
        if len(self._stays[False]) != len(self._stays[True]):
            return
        old, new = self._stays[False][-1], self._stays[True][-1]
        if _counts(old) and _counts(new):
            pair_s = 2 * (turn.stay_s + self._move_s)
            shared = min(it.scattered / it.captured for it in (old, new))
            self._yields.add(yield_of(old, shared), yield_of(new, shared), pair_s)
            if (before := resolution_of(old)) and (after := resolution_of(new)):
                self._resolutions.add(before, after, pair_s)
            self.pairs += 1
        self._judge()

    def _judge(self) -> None:
        yields, resolutions = self._yields.interval(), self._resolutions.interval()
        yield_ = _call(yields, self._config.rate_margin, ("worse", "better"))
        resolution = _call(resolutions, self._config.resolution_margin, ("better", "worse"))
        self.verdict = Verdict(
            self._request.epoch,
            yield_=yield_,
            resolution=resolution,
            headline=headline("undecided", yield_, resolution),
            change={name: it for name, it in (("yield", yields), ("resolution", resolutions)) if it},
            detail=self._doubts(),
            frames=sum(each.usable for each in self._stays[True]),
        )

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
            captured, included, scattered, usable, hits = (
                sum(each[field] for each in stays)
                for field in ("captured", "included", "scattered", "usable", "hits")
            )
            if (dark := 1 - usable / max(included, 1)) > NOTABLE_SHARE:
                doubts.append(
                    f"At the {name} setting, {dark:.0%} of the frames had no beam or jet, and were left out."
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


def winner_of(verdict: Verdict) -> Literal["old", "new"] | None:
    """By yield, or with the same yield by resolution. Where the two disagree, the choice is a person's."""
    calls = {verdict.yield_, verdict.resolution} & {"better", "worse"}
    if verdict.yield_ == "undecided" or len(calls) != 1:
        return None
    return "new" if "better" in calls else "old"


def yield_of(stay: Stay, shared_loss: float = 0.0) -> Reading:
    """An unanswered hit may be indexed or not, and so may scattered loss beyond the share that both stays suffered."""
    unanswered = stay.sampled - stay.answered
    least, most = 0.0, 1.0
    if stay.sampled:
        least, most = stay.indexed / stay.sampled, (stay.indexed + unanswered) / stay.sampled
    suspects = max(stay.scattered - shared_loss * stay.captured, 0.0)
    frames = stay.usable + suspects
    value = max(stay.hits * (least + most) / 2, 0.5) / stay.usable
    return Reading(value, stay.hits * least / frames, (stay.hits * most + suspects) / frames)


def resolution_of(stay: Stay) -> Reading | None:
    """None also while many hits are unanswered, since the crystals that index first may be the best."""
    if stay.resolution_a is None or stay.answered < 0.9 * stay.sampled:
        return None
    return Reading(stay.resolution_a, stay.resolution_a, stay.resolution_a)


def is_ready(stay: Stay, age_s: float) -> bool:
    """Whether to stop waiting for the frames and outcomes of a stay that ended this long ago."""
    complete = stay.included == stay.captured and stay.sampled >= min(stay.hits, ENOUGH_SAMPLED)
    answered = stay.answered >= max(0.99 * stay.sampled, min(stay.hits, 1))
    return age_s >= READ_WITHIN_S or (answered and (complete or age_s >= COMPLETE_WITHIN_S))


def _counts(stay: Stay) -> bool:
    """Whether it had beam, jet and a turn at the indexer. None of these depends on what its hits would have given."""
    return stay.usable > LEAST_USABLE_SHARE * stay.captured and stay.sampled >= min(stay.hits, 1)


def _call(ratio: Interval | None, margin: float, directions: tuple[Call, Call]) -> Call:
    if ratio is None:
        return "undecided"
    if ratio.high < 1 or ratio.low > 1:
        return directions[ratio.low > 1]
    return "same" if 1 - margin <= ratio.low and ratio.high <= 1 + margin else "undecided"
