"""Says how long a call has held, or else what a comparison knows so far and whether waiting can help."""

import math
from typing import Literal, NamedTuple

from beamloop.model.results import Call, Interval
from beamloop.verdicts.counts import dropouts
from beamloop.verdicts.estimate import Estimate
from beamloop.verdicts.evidence import Evidence
from beamloop.verdicts.headline import CANNOT_TELL, TOO_EARLY, headline
from beamloop.verdicts.jet.upset import BRIEF_S
from beamloop.verdicts.shift.knob_memory import PRESUMED_UPSET

EARLY_S = 5.0  # Until then a move may have upset the jet or made it rough, and waiting always helps.
WORTH_WAITING = 0.3  # The share of a ratio's variance that more data must be able to remove.
LEARNING_S = 60.0  # Until a stay is this long, it may still show that the jet wanders less than was feared.
CALLED_DEVIATIONS = 2.5  # Hardly any change is called that is fewer standard errors than this.
SHORT_STAY_S = 3.0
LONG_MOVE_S = 1.5
FEW_INDEXED = 0.1  # Of the hits.
TRY_ADVICE = "`beamloop try` can settle it by alternating the two settings."
COMPARE_ADVICE = "`beamloop compare` can judge this setting against one that was kept for longer."


class Question(NamedTuple):
    """One comparison, with all that went into it."""

    calls: dict[str, Call]
    limits: dict[str, Interval]  # 0 and infinity where one side had none.
    ratios: dict[str, Estimate]
    earlier: Evidence
    later: Evidence
    gap_s: float
    gap_variance: float  # Of what the jet may have done in the gap.
    least_gap_variance: float  # What that could come down to, if the jet went on to hold steady.
    is_open: bool  # The later epoch is still taking frames.
    in_doubt: bool = False  # As in `Pair`.

    @property
    def called(self) -> set[str]:
        """The metrics that have a direction."""
        return {metric for metric, call in self.calls.items() if call in ("better", "worse")}

    @property
    def went_back_s(self) -> float:
        """When a jump that a call rests on had gone back. 0 if none has."""
        metrics = self.called | ({"hit_rate", "index_rate"} if "yield" in self.called else set())
        # A call that was made past an upset does not rest on that upset's jump.
        after_s = self.later.wait_s if self.later.hidden_s else 0.0
        returns_s = (it.held_s for it in self.later.jumps if it.held_s > after_s and it.metric in metrics)
        return min(returns_s, default=0.0)

    @property
    def held_s(self) -> float:
        """For how long the level that the move left has been seen, or was until it went back."""
        return (self.went_back_s or self.later.seconds) - self.later.hidden_s


class Words(NamedTuple):
    headline: str
    detail: str  # A few sentences to go under it.
    settled_by: Literal["waiting", "trial", "see_detail"] | None = (
        None  # What would settle an undecided yield.
    )


def explain(question: Question) -> Words:
    short, detail, settled_by = _on_the_rates(question)
    later, earlier = question.later.start.dropouts, question.earlier.end.dropouts
    shares = {"later": later.share, "earlier": earlier.share}
    on_dropouts = dropouts.sentence(shares, counted=dropouts.surely_differ(later, earlier))
    return Words(short, " ".join(filter(None, [_on_holding(question), on_dropouts, detail])), settled_by)


def _on_holding(question: Question) -> str:
    if question.went_back_s:
        return f"The change held for {question.held_s:.0f} s, and then went back."
    return f"The change has held for {question.held_s:.0f} s." if question.called else ""


def _on_the_rates(question: Question) -> Words:
    calls, limits = question.calls, question.limits.get("yield")
    short = headline(calls["hit_rate"], calls["yield"], calls["resolution"])
    if limits is None:
        is_coming = bool(
            question.earlier.end.estimates and (question.is_open or question.later.start.estimates)
        )
        return Words(short, _nothing_to_compare(question), "waiting" if is_coming else "see_detail")
    if limits.value == limits.low == 0 and math.isinf(limits.high):
        short = "No yield at either setting" if short == TOO_EARLY else short
        return Words(short, "Nothing was indexed at either setting.", "see_detail")
    if calls["yield"] != "undecided":
        return Words(short, _zero_on_one_side(limits))
    if question.in_doubt:
        detail = f"Waiting will not help: {_left_too_soon('earlier', question.earlier)} {COMPARE_ADVICE}"
        return Words(CANNOT_TELL, detail, "see_detail")
    known, helps, wait_s = _known(limits), _waiting_helps(question), question.later.wait_s
    if question.is_open and not question.later.has_settled and wait_s > BRIEF_S:
        detail = f"This move may upset the jet, so no verdict comes in its first {wait_s:.1f} s."
        if wait_s >= PRESUMED_UPSET.wait_s:
            detail += (
                " To shorten that, run `beamloop commission KNOB`, or give the knob its `kind` or `upset_s`."
            )
        return Words(short, detail, "waiting")
    if short == TOO_EARLY and not helps:
        short = CANNOT_TELL
    if helps:
        advice = "Waiting will narrow that." if known else "Waiting will help."
    elif _may_yet_be_called(question):
        advice = f"Waiting may help if the jet holds steady. For now, {_cause(question)}"
    else:
        advice = f"Waiting will not help: {_cause(question)}"
    detail = f"{known}. {advice}" if known else advice
    return Words(short, detail, "waiting" if helps else "trial" if TRY_ADVICE in advice else "see_detail")


def _nothing_to_compare(question: Question) -> str:
    if not question.later.start.estimates:
        return "No frame with beam and jet has been counted yet."
    if not question.earlier.end.estimates:
        return "The setting before has no frames with beam and jet to compare with."
    which = "the later setting" if "yield" not in question.later.start.estimates else "the earlier setting"
    return f"No hit of {which} has come back from indexing yet."


def _zero_on_one_side(limits: Interval) -> str:
    if math.isinf(limits.value):
        return "Nothing was indexed at the other setting, so there is no factor to give."
    return "" if limits.value else "Nothing is indexed at this setting."


def _known(limits: Interval) -> str:
    """Nothing, until a halving and a doubling are not both possible."""
    if limits.low <= 0.5 and limits.high >= 2:
        return ""
    # Rounded outwards to tens, so that the words seldom change.
    fall, rise = (10 * math.ceil(10 * min(max(it, 0), 10)) for it in (1 - limits.low, limits.high - 1))
    upper = f"+{rise}%" if rise < 1000 else "+1000% or more"
    return f"Yield changed by between -{fall}% and {upper}"


def _waiting_helps(question: Question) -> bool:
    ratio, later = question.ratios["yield"], question.later.start
    if _giving_up_hides(question):
        return False
    outcomes = question.ratios.get("index_rate")
    if outcomes and max(outcomes.below.unknown, outcomes.above.unknown) > math.sqrt(ratio.variance):
        return True  # Hits are still being indexed.
    for levels in later, question.earlier.end:
        unknown = levels.recovered.most - levels.recovered.least
        if unknown > math.exp(levels.estimates["yield"].log_value) * math.sqrt(ratio.variance):
            return True  # So are frames of salt or ice.
    if not question.is_open:
        return False
    if dropouts.may_come_to_count(later.dropouts, question.earlier.end.dropouts):
        return True
    early = later.seconds < EARLY_S and not later.ends_at_step
    return early or (ratio.reducible > WORTH_WAITING * ratio.variance and not _loss_hides(ratio))


def _may_yet_be_called(question: Question) -> bool:
    """Whether the yield would be called if the rest of the stay went as well as can be hoped."""
    ratio = question.ratios["yield"]
    side = ratio.below if ratio.log_value > 0 else ratio.above
    of_gap = max(question.gap_variance - question.least_gap_variance, 0.0)
    may_narrow = question.later.seconds < LEARNING_S or ratio.reducible > 0 or question.gap_s > LONG_MOVE_S
    size = abs(ratio.log_value) - side.unknown - side.scattered + 2 * math.sqrt(max(ratio.reducible, 0.0))
    error = math.sqrt(max(ratio.variance - ratio.reducible - of_gap, 0.0))
    return question.is_open and may_narrow and size > CALLED_DEVIATIONS * error


def _loss_hides(ratio: Estimate) -> bool:
    return max(ratio.below.scattered, ratio.above.scattered) > 2 * math.sqrt(ratio.variance)


def _giving_up_hides(question: Question) -> bool:
    share = max(question.earlier.end.given_up, question.later.start.given_up)
    return -math.log1p(-share) > math.sqrt(question.ratios["yield"].variance)


def _left_too_soon(which: str, stay: Evidence) -> str:
    return (
        f"the {which} setting was left after {stay.seconds:.1f} s, while its move may still have upset the "
        f"jet. Stay for at least {stay.wait_s:.1f} s."
    )


def _cause(question: Question) -> str:
    ratio, earlier, later = question.ratios["yield"], question.earlier.end, question.later.start
    before, after = (each.estimates["yield"].variance for each in (earlier, later))
    for which, stay in ("later", question.later), ("earlier", question.earlier):
        if not stay.has_settled and (which == "later" or stay.wait_s > BRIEF_S):
            return _left_too_soon(which, stay)
    if _giving_up_hides(question):
        return "hits that hung or killed the indexer, or were lost, may have lattices. `beamloop reindex` tries again."
    if _loss_hides(ratio):
        return "frames went missing that could have been the hits. Find the cause, then make the move again."
    if (whole := question.earlier.mean).estimates["hit_rate"].none_seen:
        return (
            f"the earlier setting had no hit in the {whole.frames:,} frames that count, so its jet may have been out. "
            "The later setting's own figures say more."
        )
    rates = [each.estimates["index_rate"] for each in (earlier, later) if "index_rate" in each.estimates]
    if any(math.exp(it.log_value) < FEW_INDEXED and it.variance > ratio.variance / 4 for it in rates):
        return "too few of the hits index. `beamloop advice` checks the geometry and the cell."
    if question.gap_s > LONG_MOVE_S and question.gap_variance > max(before, after):
        drift = 100 * math.expm1(math.sqrt(question.gap_variance))
        return (
            f"{question.gap_s:.0f} s lie between the two settings, and the jet may drift by {drift:.0f}% in that "
            f"time. A quicker move would show more, and {TRY_ADVICE}"
        )
    is_cut_short = later.ends_at_step and later.seconds < SHORT_STAY_S and after > before
    stay = question.later
    if is_cut_short or (later.ends_at_step and stay.wait_s and after > 2 * before):
        return (
            f"the yield changed soon after the move, which may be the move's doing or the jet's. {TRY_ADVICE}"
        )
    if earlier.seconds < SHORT_STAY_S and before > after:
        return (
            f"the earlier setting was seen steadily for only {earlier.seconds:.1f} s. Go back to it for longer. "
            f"{TRY_ADVICE}"
        )
    if not question.is_open:
        return f"the later setting has ended. {TRY_ADVICE}"
    return f"the jet varies as much by itself. {TRY_ADVICE}"
