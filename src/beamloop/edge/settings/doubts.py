"""Which settings may have been in force when a late frame was captured. No I/O.

A change applies from the count at which it was made, and a stream that is late is counted late. So a frame beyond that
count can be older than the change. It is no older than the last frame that came in time, so any settings that a lane
has followed since then may be its own. It keeps its pixels if it is a hit under any of them.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable
from typing import Any, NamedTuple

from beamloop.config.detector import Thresholds
from beamloop.edge.protocol import Replaced
from beamloop.edge.settings.succession import Position

_SPANS_KEPT = (
    256  # Each is one spell of lateness. Its frames are reduced long before so many more have passed.
)
LONGEST_DOUBT_S = 3600.0  # No queue holds a frame longer. A stream that cannot be dated is never punctual.
MOST_UNSEARCHED = 10_000  # Frames that keep their pixels for want of one reducer. A socket queues 1,000.


class Settings(NamedTuple):
    digest: int
    knob_ev: float  # 0: the geometry's.


class _Span(NamedTuple):
    first: Position
    last: Position
    possible: set[Settings]


class Doubts:
    """The lane says what it follows, and whoever feeds it says which frames were late."""

    def __init__(self, now: Callable[[], float]) -> None:
        self.told_of_lateness = False  # Whether the lane's feeder can tell which frames are late.
        self._now = now
        self._ended_at: dict[
            Settings, float
        ] = {}  # Of those that were replaced since the last punctual frame.
        self._latest: set[Settings] = set()
        self._since_punctual: set[Settings] = set()
        self._at_first = self._since_punctual
        self._spans = deque[_Span](maxlen=_SPANS_KEPT)

    @property
    def several(self) -> bool:
        """Whether several settings are possible for the lane's first frames, or for one that comes late now."""
        return self.told_of_lateness and len(self._at_first | self._since_punctual) > 1

    def follow(self, settings: Settings) -> None:
        self._ended_at |= dict.fromkeys(self._latest - {settings}, self._now())
        self._latest = {settings}
        self._since_punctual.add(settings)

    def inherit(self, settings: Settings) -> None:
        """Note settings that a node has replaced. They are possible until the lane's first punctual frame."""
        if self._since_punctual is self._at_first:
            self._ended_at.setdefault(settings, self._now())
        self._at_first.add(settings)

    def on_arrival(self, *, punctual: bool) -> set[Settings] | None:
        """What to `mark` the frames with that have just come, if anything. `punctual` is said of the newest.

        The set grows with each change until a frame is punctual again.
        """
        possible = self._since_punctual
        since = self._now() - LONGEST_DOUBT_S
        recent = {it: at for it, at in self._ended_at.items() if at > since and not punctual}
        if punctual or len(recent) < len(self._ended_at):
            self._ended_at, self._since_punctual = recent, self._latest | recent.keys()
        return None if punctual and len(possible) == 1 else possible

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


class Searches:
    """Covers any number of settings with one search for each geometry, mask and calibration: by the loosest of them."""

    def __init__(self) -> None:
        self._made_of: dict[int, tuple[int, Thresholds]] = {}  # By digest: that of the files, and the rest.
        self._told: dict[int, tuple[int, Thresholds]] = {}  # By digest: another with its files, and the rest.
        self._unsearched = Counter[int]()

    def remember(self, reducer: Any) -> None:
        """Note a reducer's thresholds, so that another one with the same files can stand in for it."""
        if hasattr(reducer, "doubting"):
            self._made_of[reducer.digest] = reducer.files_digest, reducer.thresholds
            del self._unsearched[reducer.files_digest]

    def inherit(self, replaced: Replaced, in_force: int) -> None:
        """Note settings whose reducer the lane may never have had, as a node with the digest `in_force` tells them."""
        self._told[replaced.digest] = (
            in_force if replaced.same_files else replaced.digest,
            replaced.thresholds,
        )

    def doubting(
        self, reducer: Any, possible: Collection[Settings], at_hand: Iterable[Any], n_frames: int
    ) -> Any:
        """The reducer for the next `n_frames`, made to keep the pixels of hits under any `possible` settings."""
        if not possible or not hasattr(reducer, "doubting"):
            return reducer
        by_files, others = {it.files_digest: it for it in at_hand}, list[Any]()
        groups = defaultdict[int, list[tuple[Thresholds, float]]](list)
        for digest, knob_ev in possible:
            alike, thresholds = self._told.get(digest, (digest, reducer.thresholds))
            files, thresholds = self._made_of.get(digest) or (
                self._made_of.get(alike, (alike,))[0],
                thresholds,
            )
            groups[files].append((thresholds, knob_ev))
        for files, group in groups.items():
            if other := by_files.get(files):
                _, lowest_ev = min((ev or other.geometry.photon_ev or 0.0, ev) for _, ev in group)
                others.append(other.loosened([it for it, _ in group]).following((((0, 0), lowest_ev),)))
            elif self._unsearched[files] < MOST_UNSEARCHED:
                self._unsearched[files] += n_frames
                others.append(None)
        return reducer.doubting(others)
