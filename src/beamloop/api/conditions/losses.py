"""Puts every missing frame down to exactly one outage, and keeps each outage's loss up to date.

An outage spans a stretch of frames. A gap that lies in none, because nobody was watching or it raised no condition,
becomes an outage of its own.
"""

import logging
from bisect import bisect_right
from itertools import pairwise

from msgspec.structs import replace

from beamloop.api.conditions.answers import loss_text
from beamloop.api.conditions.catalogue import OUTAGE, OUTAGE_TITLE
from beamloop.api.conditions.documents import Event, Loss, Place, Span
from beamloop.api.conditions.gaps import Gap, Gaps, frontier
from beamloop.api.conditions.past import Joined, Past
from beamloop.model.results import Result

log = logging.getLogger(__name__)

ONE_OUTAGE_WITHIN_S = 30.0  # Gaps that are closer together are told as one.
OLD_LEAD_S = 10.0  # Release 0.7.0 put the frames of so long before an outage down to it.
_VERY_FIRST: Place = 0, 0


class Losses:
    """Call `follow` only once the past has been read."""

    def __init__(self, gaps: Gaps, past: Past) -> None:
        self._gaps, self._past = gaps, past
        self._too_old = set[Event]()  # For the results in the control store to show their frames.

    def follow(self, current: Result, unix_s: float, *, is_up_to_date: bool) -> None:
        """`is_up_to_date`: the result has every frame captured so far."""
        self._take_in(self._gaps.follow(current), unix_s)
        self._join_neighbours()
        for outage in self._past.joined:
            if span := outage.event.span:
                if span.end is None and is_up_to_date:
                    span = self._ended(span, current)
                event = replace(outage.event, span=span, loss=self._loss(span, outage.event.loss))
                if event.loss != outage.event.loss:
                    log.info("After the outage: %s", loss_text(event.loss), extra={"condition": OUTAGE})
                self._past.revise(outage, event)
            elif is_up_to_date and outage.event.loss and outage.event.loss.frames:
                self._give_span(outage)

    def _give_span(self, outage: Joined) -> None:
        """Release 0.7.0 stored only times, and its figure may hold frames that were merely late."""
        if (event := outage.event) in self._too_old:
            return
        start = self._gaps.place_at(event.since_unix_s - OLD_LEAD_S)
        if not start and self._gaps.run_at(_VERY_FIRST) is not None:
            start = _VERY_FIRST
        if start and (end := self._gaps.place_at(event.until_unix_s)):
            span = Span(start, end)
            self._past.revise(outage, replace(event, span=span, loss=self._loss(span, None)))
        else:
            self._too_old.add(event)

    def _ended(self, span: Span, current: Result) -> Span:
        """The detector's counter tells what nobody saw, but only within one run that is still going on."""
        is_one_run = span.start and self._gaps.run_at(span.start) == current.run and current.state == "open"
        end = frontier(current)
        return Span(min(span.start or end, end), end, span.unwatched and not is_one_run)

    def _loss(self, span: Span, told: Loss | None) -> Loss | None:
        start, end, gaps = span.start, span.end, self._gaps
        if not start or not end or gaps.run_at(start) is None or gaps.run_at(end) is None:
            return told
        loss = gaps.loss_in(start, end)
        loss = replace(loss, uncounted=loss.uncounted or span.unwatched)
        return loss if told or loss != Loss(0, 0) or gaps.has_all_in(start, end) else None

    def _stretches(self) -> list[tuple[Place, Place, Joined]]:
        """The outages whose frames are known, in the order of those."""
        spans = ((it.event.span or Span(), it) for it in self._past.joined)
        known = ((span.start, span.end, it) for span, it in spans if span.start and span.end)
        return sorted(known, key=lambda it: it[:2])

    def _join_neighbours(self) -> None:
        """A process that starts during a loss sees only its end, which is no outage of its own."""
        for (start, end, earlier), (next_start, next_end, later) in pairwise(self._stretches()):
            if not earlier.event.details and self._goes_on(earlier, start, end, next_start):
                span = replace(earlier.event.span or Span(), end=next_end)
                if next_start < next_end and not self._past.is_acknowledged(later):
                    self._past.revise(earlier, replace(earlier.event, span=span))

    def _take_in(self, gaps: list[Gap], unix_s: float) -> None:
        stretches = self._stretches() if gaps else []
        grown: dict[Place, Joined] = {}
        for gap in gaps:
            if not gap.frames and any(began[0] <= gap.start[0] <= ended[0] for began, ended, _ in stretches):
                continue
            place, at_s = bisect_right(stretches, gap.start, key=lambda it: it[0]), gap.unix_s or unix_s
            start, outage = gap.start, Joined(Event(OUTAGE, at_s, at_s, OUTAGE_TITLE), ())
            if place:
                began, ended, before = stretches[place - 1]
                if gap.start < ended:
                    continue
                if self._goes_on(before, began, ended, gap.start):
                    start, outage, place = began, before, place - 1
                    del stretches[place]
            event = outage.event
            span = replace(event.span or Span(), start=start, end=gap.end)
            event = replace(event, until_unix_s=max(event.until_unix_s, at_s + 1), span=span)
            grown[start] = outage._replace(event=event)
            stretches.insert(place, (start, gap.end, grown[start]))
        for outage in grown.values():
            self._past.revise(outage, outage.event)

    def _goes_on(self, outage: Joined, start: Place, end: Place, later: Place) -> bool:
        return (
            self._gaps.run_at(start) is not None
            and self._gaps.are_within(ONE_OUTAGE_WITHIN_S, end, later)
            and not self._past.is_acknowledged(outage)
        )
