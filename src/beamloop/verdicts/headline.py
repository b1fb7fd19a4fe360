"""A verdict in a few words. Yield leads, resolution stands beside it, and hit rate is only ever provisional."""

import math

from beamloop.model.results import Call, Interval, Verdict

TOO_EARLY, CANNOT_TELL, UNDECIDED, STILL_OPEN = "Too early to tell", "Cannot tell", "Undecided", "still open"

# The likely change of an undecided yield is one of these factors. It keeps its words until it is this share of the way
# to the next, and is left out while its limits are more than this factor apart.
_LIKELY = {
    1 / 10: "a tenth as many or fewer",
    1 / 4: "about a quarter as many",
    1 / 2: "about half as many",
    0.65: "about a third fewer",
    0.8: "about 20% fewer",
    1.0: "about as many",
    1.25: "about 25% more",
    1.5: "about 50% more",
    2.0: "about twice as many",
    4.0: "about four times as many",
    10.0: "ten times as many or more",
}
STICKS_UNTIL, WIDEST_LIKELY = 0.9, 6.0
USUAL_CHANGE, LIMIT_DEVIATIONS = (
    0.5,
    3.0,
)  # The deviation of a move's log change, and how far out its limits lie.

_WITH_RESOLUTION: dict[tuple[Call, Call], str] = {
    ("better", "better"): "Better: more, and sharper",
    ("better", "worse"): "More, but less sharp",
    ("worse", "better"): "Sharper, but fewer",
    ("worse", "worse"): "Worse: fewer, and less sharp",
    ("same", "better"): "Better: sharper, and as many",
    ("same", "worse"): "Worse: as many, but less sharp",
    ("same", "same"): "No change",
    ("undecided", "better"): "Sharper; yield still open",
    ("undecided", "worse"): "Less sharp; yield still open",
}
_WITH_HIT_RATE: dict[tuple[Call, Call], str] = {
    ("better", "worse"): "Better: fewer hits, but more indexed",
    ("worse", "better"): "Worse: more hits, but fewer indexed",
    ("undecided", "better"): "More hits; yield still open",
    ("undecided", "worse"): "Fewer hits; yield still open",
}
_YIELD_ALONE: dict[Call, str] = {
    "better": "Better: more indexed",
    "worse": "Worse: fewer indexed",
    "same": "Same yield",
    "undecided": TOO_EARLY,
}


def headline(hit_rate: Call, yield_: Call, resolution: Call) -> str:
    return (
        _WITH_RESOLUTION.get((yield_, resolution))
        or _WITH_HIT_RATE.get((yield_, hit_rate))
        or _YIELD_ALONE[yield_]
    )


def with_likely_change(verdict: Verdict, last: str) -> str:
    """Its headline, which for an undecided yield then says what is likely. The `last` words stay if they can."""
    words, change = verdict.headline, verdict.change.get("yield")
    if change is None or not (words in (TOO_EARLY, CANNOT_TELL) or words.endswith(STILL_OPEN)):
        return words
    factors = list(_LIKELY)
    said = next((place for place, it in enumerate(_LIKELY.values()) if last.endswith(f"likely {it}")), None)
    if not 0 < change.high < change.low * WIDEST_LIKELY ** (1 if said is None else 2):
        return words
    logs, likely = [math.log(it) for it in factors], _likely_log(change)
    place = min(range(len(logs)), key=lambda it: abs(logs[it] - likely))
    if (
        said is not None
        and abs(place - said) == 1
        and (likely - logs[said]) / (logs[place] - logs[said]) < STICKS_UNTIL
    ):
        place = said
    return (
        f"{f'{words},' if words.endswith(STILL_OPEN) else f'{UNDECIDED}:'} likely {_LIKELY[factors[place]]}"
    )


def _likely_log(change: Interval) -> float:
    """The less sure a change is, the more of it is likely to be the jet's own doing."""
    error = math.log(change.high / change.low) / 2 / LIMIT_DEVIATIONS
    return math.log(change.value) / (1 + (error / USUAL_CHANGE) ** 2)
