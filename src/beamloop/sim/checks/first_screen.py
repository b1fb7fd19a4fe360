"""The first screen is never green for long while frames are lost, and in the end it tells the whole loss."""

import re
from collections.abc import Iterator
from itertools import groupby
from operator import attrgetter

import numpy as np

from beamloop.sim.checks.check import Check, breaches, not_run
from beamloop.sim.checks.record import Record
from beamloop.sim.record import Screen

GREEN_FOR_S = 2.0
LOOK_EVERY_S = 0.2  # For those who record the screen.
TOLD_WITHIN_S = 10.0  # Of the results being final.


def check_first_screen(record: Record, *, loss_told: bool) -> Iterator[Check]:
    """With `loss_told`, the screens were recorded for `TOLD_WITHIN_S` after the end."""
    if not (screens := record.screens):
        return
    by_api = [list(its) for _, its in groupby(sorted(screens, key=attrgetter("api")), attrgetter("api"))]
    # A frame that was acknowledged, and then lost beyond the promise, was not lost when it was captured.
    lost_t = np.sort(record.times[(record.stored["row_copies"] == 0) & np.isnan(record.truth["acked_t"])])
    yield breaches(
        f"The first screen is never green for over {GREEN_FOR_S:g} s after a frame is lost",
        (breach for its in by_api for breach in _green_after_loss(its, lost_t)),
        f"{len(lost_t)} frames were lost, and {sum(it.saving == 'ok' for it in screens)} of {len(screens)} looks "
        "were green",
    )
    if not loss_told:
        return
    name, last = "The first screen tells the whole loss", [its[-1] for its in by_api if its[-1].saving]
    if not last or any(result["state"] != "final" for result in record.final):
        yield not_run(name, "it was not seen with final results")
        return
    frames = sum(result["edge"]["missing"] for result in record.final if not result["leap"])
    hits = sum(result["edge"]["pixels"]["lost"] for result in record.final)
    wrong = (
        f"{it.api} says {it.aftermath!r}, and {frames} frames are missing and {hits} hits have no pixels"
        for it in last
        if (_figure("frames of", it.aftermath), _figure("hits have", it.aftermath)) != (frames, hits)
    )
    yield breaches(name, wrong, f"{frames} frames and the pixels of {hits} hits")


def _green_after_loss(screens: list[Screen], lost_t: np.ndarray) -> Iterator[str]:
    for is_green, stretch in groupby(screens, lambda it: it.saving == "ok"):
        first, *_, last = [*stretch] * 2
        place = np.searchsorted(lost_t, first.t)
        if is_green and place < len(lost_t) and lost_t[place] + GREEN_FOR_S < last.t:
            yield f"{first.api} stayed green from a loss at {lost_t[place]:.2f} s until {last.t:.2f} s"


def _figure(words: str, text: str) -> int:
    """As a person reads it."""
    return int(found[1].replace(",", "")) if (found := re.search(rf"([\d,]+) {words}", text)) else 0
