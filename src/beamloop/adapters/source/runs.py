"""Sorts a source's shots into runs, and turns them into the gateway's messages."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from beamloop.adapters.gateway.messages import End, Image, Parsed, Start
from beamloop.adapters.source.shot import Shot, ShotReader
from beamloop.config.cluster import Cluster
from beamloop.errors import InputError

_MOST_FRAMES = 1 << 40
_SKIPPED = (
    "detector: the source leaves out frame numbers. Those frames are listed as missing. If its numbers rise in steps, "
    "as pulse ids may, divide them by the step."
)
_UNDATED = (
    "Nothing says how late the source's frames can be. Yield values with `time_s`, the Unix time of the exposure. Or "
    "under [detector], set stream_delay_s to the longest time from an exposure until the source yields its frame."
)


@dataclass
class _Run:
    key: str
    zero: int  # The source's number of frame 0.
    first_frame: int
    began_after: float  # By this machine's clock: its first frame has lain in no queue since before then.
    period_s: float  # The shortest time from one frame to the next.
    last_number: int
    last_time_s: float = 0.0  # From its first frame.
    date_s: float | None = None  # The Unix time of its first frame.


class Runs:
    """A number that does not rise begins the next run.

    A run is numbered from 0. With a pattern of tags, it begins at the place that the source's number has in that.
    """

    def __init__(self, cluster: Cluster, name: str) -> None:
        self._detector, self._name, self._reader = cluster.detector, name, ShotReader(cluster)
        self._cycle = len(cluster.tags.tagging.pattern) if cluster.tags.by == "frame" else 1
        self._serial = 0
        self._run: _Run | None = None

    def messages(self, yielded: Any, now: float) -> Iterator[Parsed]:
        """Raises `InputError` for an item without a number, and for a source that has no way of dating its frames."""
        shot, run = self._reader.read(yielded), self._run
        if not (run or shot.names_time or self._detector.stream_delay_s is not None):
            raise InputError(_UNDATED)
        skipped = run and shot.number > run.last_number + 1
        if not (run and self._continues(run, shot)):
            yield from self.end()
            self._serial += 1
            place = shot.number % self._cycle
            # When the source has only just been called, nothing has queued up.
            began_after, period_s = -math.inf if run else now, 1 / self._detector.rate_hz
            key = f"{self._name}/{self._serial}"
            run = self._run = _Run(key, shot.number - place, place, began_after, period_s, shot.number)
            yield Start(key, first_frame=place)
        time_s = _advance(run, shot)
        yield Image(
            run.key,
            shot.number - run.zero,
            time_s,
            shot.pixels,
            run.date_s,
            run.began_after + time_s,
            (*shot.warnings, _SKIPPED) if skipped else shot.warnings,
            slot=shot.slot,
            monitor=shot.monitor,
            photon_ev=shot.photon_ev,
            tag=shot.tag,
            values=shot.values,
            first_frame=run.first_frame,
        )

    def end(self) -> Iterator[End]:
        if self._run:
            yield End(self._run.key)

    def _continues(self, run: _Run, shot: Shot) -> bool:
        """The gateway dates a run by its first frame. If that had no time, the first frame with one begins another."""
        is_undated = run.date_s is None and self._detector.stream_delay_s is None
        rises = run.last_number < shot.number < run.zero + _MOST_FRAMES
        return rises and not (is_undated and math.isfinite(shot.time_s))


def _advance(run: _Run, shot: Shot) -> float:
    """The shot's time within its run. One without a time is given the earliest that it can have."""
    steps = shot.number - run.last_number
    time_s = run.last_time_s + steps * run.period_s
    if math.isfinite(shot.time_s):
        run.date_s = shot.time_s - time_s if run.date_s is None else run.date_s
        time_s = shot.time_s - run.date_s
        if steps and time_s > run.last_time_s:
            run.period_s = min(run.period_s, (time_s - run.last_time_s) / steps)
    run.last_number, run.last_time_s = shot.number, time_s
    return time_s
