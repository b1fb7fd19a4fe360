"""The writer's end of the epoch map.

Epochs tile each run's frames. The watermark only rises, never passes the counter, and every boundary is put at it.
"""

import math
import re
from collections.abc import Iterable, Mapping

import msgspec

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.counter.dating import Dating, Ended
from beamloop.control.agent.evidence import Counts, Span
from beamloop.control.agent.headers import HeaderCheck
from beamloop.control.agent.waits import handed_on
from beamloop.control.instrument import Setting
from beamloop.control.readable import GEOMETRY_KNOBS
from beamloop.model.epochs import LEAST_SCREENING, SCREENING, Epoch, Wait, Watermark
from beamloop.model.header import DetectorHeader

MAX_WARNINGS = 8
MAX_WARNING_CHARS = 400
_OF_ONE_SERIES = (
    "detector: ",
    "series: ",
    "reduction: ",
)  # The counter repeats those of these warnings that hold for the next one too.

# Each term's beats start above those of all earlier terms, even if the store has forgotten the latest.
_BEATS_PER_TERM = 1 << 28


def beat_before(term: int, mark: Watermark | None) -> int:
    """The beat above which an agent of this term goes on from this watermark."""
    return max(mark.beat if mark else 0, term * _BEATS_PER_TERM)


def continued(epoch: Epoch) -> Epoch:
    """The epoch that goes on from this one without any motion. A turn by hand is news only once."""
    if epoch.kind != "steady":
        return epoch
    turns = tuple(f"readback: {knob} was changed to " for knob in epoch.by_hand)
    warnings = tuple(it for it in epoch.warnings if not it.startswith(turns))
    return msgspec.structs.replace(epoch, cause="restart", by_hand=(), warnings=warnings)


class Timeline:
    def __init__(
        self,
        config: InstrumentConfig,
        term: int,
        epoch: Epoch | None,
        mark: Watermark | None,
        dating: Dating,
        headers: HeaderCheck,
    ) -> None:
        self.epoch = epoch
        self.run = mark.run if mark else 0
        self.highest_used_run = (
            0  # Runs up to this one may have been used in a past that the hutch has forgotten.
        )
        self.frame = mark.frame if mark else 0
        self.counts = Counts(config, mark.captured if mark else 0)
        self.inherited_unsaved_from = mark.unsaved_from if mark else None
        self._config = config
        self.dating = dating
        dating.rate.measured_hz = epoch.rate_hz if epoch else None
        self.unix_time = dating.unix_time
        self._headers = headers
        self._count_ago_s = 0.0  # The age of the newest counted frame at the latest reading.
        self._count_at_end: tuple[int, int] | None = None  # With its run. The closed epoch has dated so many.
        self._beat = beat_before(term, mark)
        self._unwritten: dict[int, Epoch] = {}

    @property
    def open(self) -> bool:
        return self.epoch is not None and self.epoch.end_frame is None

    @property
    def next_run(self) -> int:
        return max(self.run, self.highest_used_run) + 1

    def count_age_s(self) -> float:
        """Since the counter last rose, by the epoch's clock times. They are all that a predecessor leaves of that."""
        return self.dating.age_s(self.epoch, self.counts.captured) if self.epoch else 0.0

    def advance(self, frame: int | None) -> None:
        if frame is not None:
            self.frame = max(self.frame, frame)

    def begin(self, like: Epoch, waits: Mapping[str, Wait] | None = None) -> None:
        """End the open epoch at the watermark, and begin one there, with the `waits` of a move that has just ended.

        `like`'s place, waits and screening rules are ignored.
        """
        is_dated = self.open or self._count_at_end == (self.run, self.counts.captured)
        times = self.dating.taking_over(self.epoch if is_dated else None, self.frame, self.counts.captured)
        if self.epoch is None and self.frame < self.counts.captured:
            times = self.dating.starting_at(self.frame, self.counts.captured, self._count_ago_s)
        self.end()
        self.dating.begin_epoch()
        number = self.epoch.number + 1 if self.epoch else 0
        earlier = handed_on(self.epoch, self.dating.rate.declared_hz) if self.epoch else {}
        new_run = self.epoch is not None and self.epoch.run != self.run
        placed = msgspec.structs.replace(
            like,
            warnings=tuple(it for it in like.warnings if not (new_run and it.startswith(_OF_ONE_SERIES))),
            number=number,
            run=self.run,
            first_frame=self.frame,
            end_frame=None,
            frame_times=times,
            leap=False,
            screening=max(self.epoch.screening_rules, LEAST_SCREENING) if self.epoch else SCREENING,
            rate_hz=self.dating.rate.measured_hz,
            waits={**earlier, **(waits or {})} or msgspec.UNSET,
        )
        self.epoch = self._unwritten[number] = self._headers.opened(placed, self.epoch)

    def backdate(self, unread_s: float) -> None:
        """The epoch that has just begun was dated by a count that is so old."""
        if (epoch := self.epoch) and len(epoch.frame_times) == 1:
            times = min(
                epoch.frame_times, self.dating.starting_at(self.frame, self.counts.captured, unread_s)
            )
            self.epoch = self._unwritten[epoch.number] = msgspec.structs.replace(epoch, frame_times=times)

    def enter_run(self, run: int, first_frame: int, *, end_seen: bool) -> None:
        """The open epoch takes the rest of its run. `begin` must follow before the next write."""
        self.advance(self.counts.captured)
        if self.epoch and self.open and self.epoch.kind == "transition" and not end_seen:
            self.epoch = msgspec.structs.replace(self.epoch, open_ended=True)
        self.end()
        self.run, self.frame, self.counts = run, first_frame, Counts(self._config, first_frame)

    def add_out_of_turn(self, late: Epoch) -> None:
        """The newest epoch ends, and goes on as a new one after this."""
        if (epoch := self.epoch) is None:
            return
        was_open = self.open
        self.begin(continued(epoch))
        number = epoch.number + 1
        self.epoch = self._unwritten[number + 1] = msgspec.structs.replace(
            self._unwritten[number], number=number + 1
        )
        self._unwritten[number] = msgspec.structs.replace(late, number=number, out_of_turn=True)
        if not was_open:
            self.end()

    def leap(self, span: Span, captured: int) -> None:
        """The open transition takes every number up to this reading. It must be new, or hold a leap already."""
        if (epoch := self.epoch) is not None:
            self.counts.add_late(span, captured, 0.0)
            self.advance(captured)
            times = self.dating.after_leap(epoch, captured)
            self.epoch = self._unwritten[epoch.number] = msgspec.structs.replace(
                epoch, leap=True, frame_times=times
            )

    def take_unread(self, captured: int, now: float, *, is_leap: bool) -> None:
        """The transition that has just begun takes frames that no reading has counted or seen the knobs of."""
        if (epoch := self.epoch) is not None:
            self.counts.add_late(Span(-math.inf, now), captured, 0.0)
            self.advance(captured)
            self.epoch = self._unwritten[epoch.number] = msgspec.structs.replace(epoch, leap=is_leap)
            if GEOMETRY_KNOBS.intersection(self._config.knobs):
                self.doubt_distance()

    def warn(self, warnings: Iterable[str]) -> bool:
        """Add them to the open epoch, unless it has one that differs only in its numbers. True if any was added."""
        if (epoch := self.epoch) is None or not self.open:
            return False
        kept: dict[str, str] = {}
        for warning in (*epoch.warnings, *(text[:MAX_WARNING_CHARS] for text in warnings)):
            kept.setdefault(re.sub(r"[0-9.,]+", "", warning), warning)
        if len(merged := tuple(kept.values())[:MAX_WARNINGS]) <= len(epoch.warnings):
            return False
        self.epoch = self._unwritten[epoch.number] = msgspec.structs.replace(epoch, warnings=merged)
        return True

    def note_header(self, header: DetectorHeader | None) -> bool:
        """Note the header of the current run's series. True if the open epoch had none yet."""
        if header is None or (header := header.plausible()) is None:
            return False
        self._headers.seen = self.run, header
        if (epoch := self.epoch) is None or not self.open or epoch.header:
            return False
        epoch = msgspec.structs.replace(epoch, header=header)
        self.epoch = self._unwritten[epoch.number] = self._headers.checked(epoch)
        return True

    def date(self, captured_before: int, ended: Ended) -> bool:
        """After a reading of the counter. True if the open epoch's clock times or rate no longer held."""
        self._count_ago_s = ended.least_s
        if (epoch := self.epoch) is None or not self.open or self.counts.captured <= captured_before:
            return False
        rated = self.dating.rated(epoch, self.counts.captured, ended)
        times = self.dating.corrected(rated, captured_before, self.counts.captured, ended)
        if (times, rated.rate_hz) == (epoch.frame_times, epoch.rate_hz):
            return self.dating.has_other_rate(epoch)
        self.epoch = self._unwritten[epoch.number] = msgspec.structs.replace(rated, frame_times=times)
        return True

    def make_room_for_dates(self) -> None:
        """An epoch whose list of clock times is full, or whose rate has changed, goes on as a new one."""
        if (epoch := self.epoch) and (times := self.dating.overflow(epoch, self.frame)):
            self.begin(continued(epoch))
            self.epoch = self._unwritten[epoch.number + 1] = msgspec.structs.replace(
                self.epoch, frame_times=times
            )

    def doubt_distance(self) -> bool:
        """Note that the open transition's frames may be from another distance than its own. True if that is news."""
        epoch = self.epoch
        if epoch is None or not self.open or epoch.kind == "steady" or epoch.distance_unknown:
            return False
        self.epoch = self._unwritten[epoch.number] = msgspec.structs.replace(epoch, distance_unknown=True)
        return True

    def take_unwritten(self) -> list[Epoch]:
        epochs, self._unwritten = list(self._unwritten.values()), {}
        return epochs

    def next_watermark(self, lag_s: float, readback: Setting) -> Watermark | None:
        if self.epoch is None:
            return None
        self._beat += 1
        return Watermark(self.run, self.frame, self.counts.captured, lag_s, self._beat, readback)

    def end(self) -> None:
        if self.epoch is not None and self.epoch.end_frame is None:
            self.epoch = msgspec.structs.replace(self.epoch, end_frame=self.frame)
            self._unwritten[self.epoch.number] = self.epoch
            self._count_at_end = self.run, self.counts.captured
