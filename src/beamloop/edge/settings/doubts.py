"""Which settings may have been in force when a late frame was captured. No I/O.

A change applies from the count at which it was made, and a stream that is late is counted late. So a frame beyond that
count can be older than the change. It is no older than the last frame that came in time, so any settings that a lane
has followed since then may be its own. It keeps its pixels if it is a hit under any of them.
"""

from collections import deque
from typing import NamedTuple

from beamloop.edge.settings.succession import Position

_SPANS_KEPT = (
    256  # Each is one spell of lateness. Its frames are reduced long before so many more have passed.
)


class Settings(NamedTuple):
    digest: int
    knob_ev: float  # 0: the geometry's.


class _Span(NamedTuple):
    first: Position
    last: Position
    possible: set[Settings]


class Doubts:
    """The lane says what it follows, and whoever feeds it says which frames were late."""

    def __init__(self) -> None:
        self._latest: set[Settings] = set()
        self._since_punctual: set[Settings] = set()
        self._spans = deque[_Span](maxlen=_SPANS_KEPT)

    def follow(self, settings: Settings) -> None:
        self._latest = {settings}
        self._since_punctual.add(settings)

    def on_arrival(self, *, punctual: bool) -> set[Settings] | None:
        """What to `mark` the frames with that have just come, if anything. `punctual` is said of the newest.

        The set grows with each change until a frame is punctual again.
        """
        possible = self._since_punctual
        if punctual:
            self._since_punctual = set(self._latest)
        return None if punctual and len(possible) < 2 else possible

    def mark(self, first: Position, last: Position, possible: set[Settings]) -> None:
        if self._spans and self._spans[-1].possible is possible:
            earlier = self._spans.pop()
            first, last = min(first, earlier.first), max(last, earlier.last)
        self._spans.append(_Span(first, last, possible))

    def any_from(self, first: Position) -> bool:
        """Whether several settings are possible for this frame or a later one."""
        return any(first <= it.last and len(it.possible) > 1 for it in self._spans)

    def between(self, first: Position, last: Position) -> set[Settings]:
        """All that are possible for any late frame from `first` to `last`."""
        spans = (it for it in self._spans if it.first <= last and first <= it.last)
        return {settings for span in spans for settings in span.possible}
