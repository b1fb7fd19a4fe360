"""A verdict in a few words. Yield leads, resolution stands beside it, and hit rate is only ever provisional.

An undecided yield gets no direction and no size here: its limits always take in both a fall and a rise.
"""

from beamloop.model.results import Call

TOO_EARLY, CANNOT_TELL = "Too early to tell", "Cannot tell"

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
