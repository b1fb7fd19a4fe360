"""Bluesky plans that steer by verdicts."""

from collections.abc import Generator, Iterable
from typing import Any

from beamloop.adapters.scans.devices import NO_EPOCH, Knob, Verdicts
from beamloop.api.wording import intervals
from beamloop.errors import InputError, Refused, require
from beamloop.model.results import Result


def find_best(verdicts: Verdicts, knob: Knob, positions: Iterable[float]) -> Generator[Any, Any, float]:
    """Visit each position, judge it against the best so far, then move to the best and return it.

    A clearly worse position is left as soon as its verdict is in, so the beam time goes to the close calls.
    A position takes the lead only with the verdict `better`: a tie stays with the earlier one.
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
        earlier, verdicts.against = verdicts.against, NO_EPOCH
        first: Result | None = None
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
                if result is None or intervals(result)[metric := verdicts.metric_of(result)] is None:
                    continue  # Nothing was measured here, such as with the jet out of the beam.
                if verdicts.against == NO_EPOCH or result.verdict[metric] == "better":
                    best, verdicts.against = place, result.epoch
            if verdicts.against == NO_EPOCH:
                raise Refused(
                    f"There is no {verdicts.metric} at any position of {knob.name}, so none is best."
                )
        finally:
            verdicts.against = earlier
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
