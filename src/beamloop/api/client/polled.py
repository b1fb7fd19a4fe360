"""Something that is fetched beside a live view, so that an API that hangs cannot hold up the turn to stale."""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from threading import Thread
from typing import Generic, TypeVar

from beamloop.errors import BeamloopError

T = TypeVar("T")


class Polled(Generic[T]):
    def __init__(self, fetch: Callable[[], T], every_s: float, good_for_s: float = math.inf) -> None:
        self._fetch, self._every_s, self._good_for_s = fetch, every_s, good_for_s
        self._value: T | None = None
        self._fetching: Thread | None = None
        self._due_s = self._asked_s = -math.inf

    @property
    def age_s(self) -> float:
        return time.monotonic() - self._asked_s

    def latest(self, *, hurry: bool = False) -> T | None:
        """Returns at once, and fetches a new value if one is due. None if there is none, or it is too old."""
        now_s = time.monotonic()
        if (hurry or now_s >= self._due_s) and not (self._fetching and self._fetching.is_alive()):
            self._due_s = now_s + self._every_s
            self._fetching = Thread(target=self.refresh, daemon=True)
            self._fetching.start()
        return self._value if self.age_s <= self._good_for_s else None

    def refresh(self) -> None:
        asked_s = time.monotonic()
        with suppress(BeamloopError):
            self._value, self._asked_s = self._fetch(), asked_s
