"""Stops a plan's moves as soon as the plan is aborted.

Bluesky runs an aborted plan's cleanup before it stops any device, so a cleanup that moves a knob would wait for the
aborted move to run to its end. The RunEngine's `state_hook` hears of the abort before the cleanup. Bluesky does not
tell a device which engine drives it, so the engine is found among the callers of the device's `set`.
"""

import logging
import threading
import traceback
from typing import Any

from beamloop.adapters.scans.moves import Moves
from beamloop.errors import BeamloopError

log = logging.getLogger(__name__)

_ENDING_EARLY = ("aborting", "stopping", "halting")


class AbortWatch:
    """Hooks into each RunEngine that moves a knob, until its plan ends. The engine's own hook is still called."""

    def __init__(self, moves: Moves) -> None:
        self._moves = moves
        self._moved: dict[object, set[str]] = {}  # By engine: the knobs that its present plan has moved.
        self._tunes: dict[object, threading.Event] = {}  # By engine: what ends its plan's newest tune.

    def note_move(self, knob: str) -> None:
        """If a RunEngine is asking for this knob's move, an abort of its plan will stop the knob."""
        if (engine := _calling_engine()) is not None:
            if engine not in self._moved:
                self._hook_into(engine)
            self._moved[engine].add(knob)

    def note_tune(self, unwanted: threading.Event) -> None:
        """If a RunEngine is asking for a tune, an abort of its plan will set this event."""
        if (engine := _calling_engine()) is not None:
            if engine not in self._moved:
                self._hook_into(engine)
            self._tunes[engine] = unwanted

    def _hook_into(self, engine: Any) -> None:
        own_hook, self._moved[engine] = engine.state_hook, set()

        def hook(state: str, former_state: str) -> None:
            if state in _ENDING_EARLY:
                if unwanted := self._tunes.get(engine):
                    unwanted.set()
                self._stop(self._moved.get(engine, set()))
            elif state == "idle":
                self._moved.pop(engine, None)
                self._tunes.pop(engine, None)
                if engine.state_hook is hook:
                    engine.state_hook = own_hook
            if own_hook:
                own_hook(state, former_state)

        engine.state_hook = hook

    def _stop(self, knobs: set[str]) -> None:
        """A failed move would end the cleanup too, and an exception here would prevent the abort."""
        for knob in knobs:
            try:
                self._moves.stop(knob, excused=True)
            except BeamloopError as error:
                log.error("The aborted move of %s could not be stopped. %s", knob, error)


def _calling_engine() -> object | None:
    frames = (frame for frame, _ in traceback.walk_stack(None))
    engines = (
        it.f_locals.get("self") for it in frames if it.f_globals.get("__name__") == "bluesky.run_engine"
    )
    return next((it for it in engines if hasattr(it, "state_hook")), None)
