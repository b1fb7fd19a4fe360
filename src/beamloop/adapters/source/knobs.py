"""Knobs that are plain functions: one to get the position, one to set it, and perhaps one to stop."""

import asyncio
import logging
import math
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from numbers import Real
from typing import Any, NamedTuple, NoReturn

from beamloop.config.instrument import InstrumentConfig, same_position
from beamloop.control.instrument import HALT_PREFIX, KnobReading, Setting
from beamloop.errors import InputError, Refused

log = logging.getLogger(__name__)

WATCH_EVERY_S, LONGEST_UNSEEN_S = 0.05, 1.0
STOPS_KEPT = 64
MOVING_FOR_S = 0.3  # After its position has changed, a knob may still be moving.


class _Functions(NamedTuple):
    get: Callable[[], Any]
    set: Callable[[Any], object]
    stop: Callable[[], object] | None = None


class PlainKnobs:
    """They are asked at each reading, and by `watch` between readings. Each `set` runs on a thread of its own.

    A knob is moving while its `set` has not returned, or if its position has changed since the reading before. Its
    stamp changes when it moves, and when it has not been seen for a while, since it may have gone and come back.
    """

    def __init__(
        self, config: InstrumentConfig, functions: Any, now: Callable[[], float] = time.monotonic
    ) -> None:
        self._configs = {name: knob for name, knob in config.knobs.items() if not (knob.pv or knob.manual)}
        if not isinstance(functions, Mapping) or functions.keys() != self._configs.keys():
            raise InputError(
                "--knobs must name a dict with an entry for each knob of the cluster file that has no `pv` and is not "
                f"`manual`. Those are: {', '.join(self._configs) or 'none'}."
            )
        for name, own in functions.items():
            if not (isinstance(own, tuple | list) and 2 <= len(own) <= 3 and all(map(callable, own))):
                raise InputError(f"The knob {name} needs the functions (get, set) or (get, set, stop).")
        self._functions = {name: _Functions(*own) for name, own in functions.items()}
        self._positions: Setting = {}  # Where each knob was last seen to have moved to.
        self._moves, self._moved_at = Counter[str](), dict.fromkeys(functions, -math.inf)
        self._setting: dict[str, threading.Thread] = {}
        # By knob: the newest stops that it has obeyed. One that another knob has failed comes again.
        self._obeyed = {name: deque[str]([], STOPS_KEPT) for name in functions}
        self._now, self._seen_at, self._has_moved = now, math.inf, False

    def read(self) -> KnobReading:
        moving = any(thread.is_alive() for thread in self._setting.values())
        values = self._look()
        moving, self._has_moved = moving or self._has_moved, False
        return KnobReading(values, moving, "", stamps={name: str(self._moves[name]) for name in values})

    async def watch(self) -> NoReturn:
        """So that the stamps hold while no agent asks. It must run on the thread that calls `read`."""
        while True:
            await asyncio.sleep(WATCH_EVERY_S)
            if not 0 <= self._now() - self._seen_at < WATCH_EVERY_S:
                with suppress(Refused):  # The agent hears of it at its own reading.
                    self._look()

    def _look(self) -> Setting:
        values = {name: self._position_of(name) for name in self._functions}
        if self._now() > self._seen_at + LONGEST_UNSEEN_S:
            self._moves.update(values.keys())
        self._seen_at = self._now()
        for name, value in values.items():
            if not same_position(
                self._positions.setdefault(name, value), value, self._configs[name].tolerance
            ):
                self._positions[name], self._has_moved = value, True
                self._moved_at[name] = self._seen_at
                self._moves[name] += 1
        return values

    def move(self, command: str, targets: Setting) -> None:
        if busy := [name for name, thread in self._setting.items() if name in targets and thread.is_alive()]:
            raise Refused(f"The function that sets {busy[0]} has not returned from an earlier move.")
        for name, target in targets.items():
            self._moves[name] += 1
            self._obeyed[name].clear()
            self._setting[name] = threading.Thread(target=self._set, args=(name, target), daemon=True)
            self._setting[name].start()

    def stop(self, command: str) -> None:
        self.stop_knobs(command, self._functions)

    def stop_knobs(self, command: str, knobs: Collection[str]) -> None:
        failures, command = [], command.removeprefix(HALT_PREFIX)
        for name in sorted(it for it in self._functions.keys() & knobs if command not in self._obeyed[it]):
            try:
                if stop := self._functions[name].stop:
                    stop()
                    self._obeyed[name].append(command)
                elif self._may_be_moving(name):
                    failures.append(
                        f"The knob {name} has no function that stops it, so it may still be moving."
                    )
            except Exception as error:  # The others must still be stopped.
                log.exception("the function that stops %s has failed", name)
                failures.append(f"The function that stops {name} has failed with {error!r}.")
        if failures:
            raise Refused(" ".join(failures))

    def _may_be_moving(self, name: str) -> bool:
        is_being_set = name in self._setting and self._setting[name].is_alive()
        return is_being_set or self._now() < self._moved_at[name] + MOVING_FOR_S

    def _position_of(self, name: str) -> float | str:
        try:
            value = self._functions[name].get()
        except Exception as error:
            raise Refused(f"The function that gets {name} has failed with {error!r}.") from None
        if not isinstance(value, Real | str):
            raise Refused(
                f"The function that gets {name} gave {value!r:.60}, which is no number and no name."
            )
        return str(value) if isinstance(value, str) else float(value)

    def _set(self, name: str, target: float | str) -> None:
        try:
            self._functions[name].set(target)
        except Exception:  # The agent then sees that the knob has missed its target.
            log.exception("the function that sets %s has failed", name)
