"""A wait belongs to the move that caused it. It is stored with that move's epoch, and handed on to the next ones."""

import math
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from beamloop.config.instrument import KnobConfig
from beamloop.control.commissioned import ByKnob
from beamloop.model.epochs import Epoch, Wait

# Beyond what is declared or measured. A ledger may have learnt of longer upsets, but watches none for longer.
HANDED_ON_S = 300.0


def in_force(moved: Iterable[str], knobs: Mapping[str, KnobConfig], measured: ByKnob) -> dict[str, Wait]:
    """For a move of these knobs that has just ended. A declaration goes before a measurement."""

    def wait_of(name: str) -> Wait:
        knob, record = knobs[name], measured.get(name)
        if knob.upset_s is None and record and record.holds:
            return Wait(record.upset_after(knob.declared_lag_s), record.moves)
        return Wait(knob.upset_s)

    return {name: wait_of(name) for name in sorted(moved) if name in knobs}


def handed_on(closed: Epoch, rate_hz: float) -> dict[str, Wait]:
    """The waits of this epoch, as the next one has them. Only its frames count as time, so no wait ends too soon."""
    frames = 0 if closed.leap or closed.end_frame is None else closed.end_frame - closed.first_frame
    seconds = math.floor(100 * frames / (closed.rate_hz or rate_hz)) / 100
    return {
        name: replace(wait, ago_s=round(wait.ago_s + seconds, 2))
        for name, wait in (closed.waits or {}).items()
        if wait.ago_s + seconds < (wait.upset_s or 0.0) + HANDED_ON_S
    }
