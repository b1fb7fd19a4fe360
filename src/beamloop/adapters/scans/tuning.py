"""The Bluesky plan that runs a tune."""

import threading
from collections.abc import Generator, Mapping
from contextlib import closing
from typing import Any

from beamloop.adapters.scans.devices import Status, Verdicts
from beamloop.adapters.scans.moves import EPOCH_WITHIN_S
from beamloop.errors import Refused, Unreachable, require
from beamloop.model.trials import Trial

LOOK_EVERY_S = 0.2


def tune(
    verdicts: Verdicts, ranges: Mapping[str, tuple[float, float]], *, hold: bool = False, **limits: Any
) -> Generator[Any, Any, dict[str, float]]:
    """Find the best setting of one or two knobs within these ranges, and return it. `limits` are `Client.tune`'s.

    With `hold` it returns once the peak is found, and the cluster follows that until the next command or Stop.
    The plan fails if no peak is found, or if somebody ends the tune. A pause or an abort ends it where it is.
    """
    stubs = require("bluesky.plan_stubs", "bluesky")
    tuner = _Tuner(verdicts, {"hold": hold, **limits})
    yield from stubs.checkpoint()
    yield from stubs.abs_set(tuner, dict(ranges), wait=True)
    yield from stubs.checkpoint()  # Or resuming after a later pause would tune again.
    if not tuner.best:
        raise Refused("A pause has ended the tune, and the plan could not go back to begin it again.")
    return tuner.best


class _Tuner:
    """A device whose `set` tunes, so that the RunEngine stops it as it would a motor."""

    name, parent = "tune", None

    def __init__(self, verdicts: Verdicts, options: dict[str, Any]) -> None:
        self._verdicts, self._client, self._options = verdicts, verdicts.client, options
        self._unwanted = threading.Event()
        self._status: Status | None = None
        self.best: dict[str, float] = {}

    def set(self, ranges: Mapping[str, tuple[float, float]]) -> Status:
        self._unwanted.clear()
        self._verdicts.aborts.note_tune(self._unwanted)
        decisions = (
            self._client.count_decisions()
        )  # It may wait behind a move, and a stop may come meanwhile.
        self._status = self._verdicts.begin(lambda: self._tune(ranges, decisions))
        return self._status

    def stop(self, success: bool = True) -> None:
        """Returns once the tune has ended. A hold that has found its peak is left running."""
        self._unwanted.set()
        if self._status:
            self._status.exception(None)

    def _tune(self, ranges: Mapping[str, tuple[float, float]], decisions: int) -> None:
        client = self._client
        if self._unwanted.is_set():
            return
        client.current()
        state = client.tune(ranges, wait=False, decisions=decisions, **self._options)
        while state.state == "running" and not _holds(state):
            if self._unwanted.wait(LOOK_EVERY_S):
                client.end_tune(state)
                return
            state = client.tune_state(state)
        if not (state.tuning and (_holds(state) or (state.ending, state.kept) == ("found", "new"))):
            raise Refused(" ".join([f"{state.report[0]}.", state.report[-1]]))
        self.best = state.tuning.best
        if state.epoch is not None:  # So that the next reading is not of an earlier stay.
            with closing(client.watch(EPOCH_WITHIN_S)) as results:
                if not any(result.epoch >= state.epoch for result in results):
                    raise Unreachable("The tune has ended, but the results do not show its setting yet.")


def _holds(state: Trial) -> bool:
    return state.state == "running" and state.tuning is not None and state.tuning.phase == "holding"
