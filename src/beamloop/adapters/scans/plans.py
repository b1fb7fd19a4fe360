"""Bluesky plans that steer by verdicts."""

import logging
from collections.abc import Generator, Iterable
from typing import Any

from beamloop.adapters.scans.devices import MOST_S, NO_EPOCH, Knob, Verdicts
from beamloop.api.wording.wording import intervals
from beamloop.errors import InputError, Refused, require
from beamloop.model.results import Result
from beamloop.verdicts.tune.scan import Visit, best_of

log = logging.getLogger(__name__)


def find_best(verdicts: Verdicts, knob: Knob, positions: Iterable[float]) -> Generator[Any, Any, float]:
    """Visit each position, judge it against the best so far, then move to the best and return it.

    A clearly worse position is left as soon as its verdict is in, so the beam time goes to the close calls.
    The first has nothing to be judged against. It gets as long as a close call does by default, within `most_s`.
    Where the verdict is neither better nor worse, the curve that a tune fits picks the leader. The positions that
    could not be told from the best are then logged as a warning.
    If nothing could be measured anywhere, the plan fails and the knob stays at the last position.
    """
    stubs, wrappers = (require(f"bluesky.{name}", "bluesky") for name in ("plan_stubs", "preprocessors"))
    places = [float(position) for position in positions]
    if not places:
        raise InputError("find_best needs at least one position.")
    for place in places:
        knob.check_value(place)
    best = places[0]

    def scan() -> Generator[Any, Any, None]:
        nonlocal best
        earlier, least_s = verdicts.against, verdicts.least_s
        verdicts.against = NO_EPOCH
        verdicts.least_s = max(least_s, MOST_S)
        first: Result | None = None
        seen, rivals = (
            list[Visit](),
            dict[float, int](),
        )  # The epoch of each position that no verdict has beaten.
        is_sure = True
        try:
            for place in places:
                yield from stubs.checkpoint()
                yield from stubs.mv(knob, place)
                yield from stubs.trigger_and_read([verdicts, knob])
                if result := verdicts.result:
                    first = first or result
                    if result.setting != first.setting | {knob.name: place}:
                        raise Refused(
                            f"Something else changed the setting before {knob.name} = {place:g} was measured."
                        )
                if result is None or not (merit := _merit(result, metric := verdicts.metric_of(result))):
                    continue  # Nothing was measured here, such as with the jet out of the beam.
                call = "better" if verdicts.against == NO_EPOCH else result.verdict[metric]
                seen.append(Visit(place, merit, result.edge.hits))
                if call == "better":
                    rivals, is_sure = {}, True
                if call != "worse":
                    rivals[place], is_sure = result.epoch, is_sure and call != "undecided"
                best = best_of(seen, list(rivals))
                verdicts.against, verdicts.least_s = rivals[best], least_s
            if verdicts.against == NO_EPOCH:
                raise Refused(
                    f"There is no {verdicts.metric} at any position of {knob.name}, so none is best."
                )
        finally:
            verdicts.against, verdicts.least_s = earlier, least_s
        if not is_sure and (others := ", ".join(f"{place:g}" for place in sorted({*rivals} - {best}))):
            log.warning(
                "%s = %g has the best %s, but is not surely better than %s. A trial can settle it.",
                *(knob.name, best, verdicts.metric, others),
            )
        yield from stubs.mv(knob, best)

    metadata = {
        "plan_name": "find_best",
        "detectors": [verdicts.name],
        "motors": [knob.name],
        "num_points": len(places),
        "hints": {"dimensions": [([knob.name], "primary")]},
    }
    yield from wrappers.run_wrapper(scan(), md=metadata)
    return best


def _merit(result: Result, metric: str) -> float:
    """The figure that ranks positions between which no verdict decides. Higher is better, and 0 is nothing."""
    edge, interval = result.edge, intervals(result)[metric]
    if interval is None or edge.hit_rate is None or not edge.hit_rate.value:
        return 0.0
    # A few crystals may give any resolution or indexing rate, so these two count by their worse limit.
    if metric == "resolution":
        return 1 / interval.high
    if metric == "index_rate":
        return interval.low
    return interval.value
