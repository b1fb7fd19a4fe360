"""Lets the frame counter number its series, so that saving never waits for the agents or the store. Pure.

One counter has the permit at a time. It assigns at most `RUNS_A_SECOND` by itself. So when another answers in its
place, the runs that the time would have allowed are left out, and two series never share one. A successor
knows that time only by wall clocks, so it also leaves out the runs that `forgotten_series` finds beyond those.
A gateway with rivals may wake at any time, so its whole block is left out: see `own_permit`.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from beamloop.control.agent.evidence import Span
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import PermittedCounter
from beamloop.control.instrument import (
    AGENT_WAIT_S,
    RUNS_A_BLOCK,
    RUNS_A_SECOND,
    Numbering,
    RunPermit,
    Series,
    is_among,
)
from beamloop.control.log.other_pasts import highest_possible_run

CLOCKS_AGREE_WITHIN_S = 10.0  # Those of two agents.
LEAST_LEFT_OUT = round(RUNS_A_SECOND * CLOCKS_AGREE_WITHIN_S)  # By an agent that never read the last counter.


class RunPermits:
    """Keeps `AgentState.counter` true during one tenure."""

    def __init__(self, sequencer: Sequencer, *, one_counter: bool) -> None:
        self._one_counter = one_counter
        self._none_chosen = False  # As in `RunPermit`.
        self._ended_by = math.inf  # Since its latest reading.
        self.sent_to = ""  # The counter of the latest permit.
        self._sequencer, self._head, self._timeline = sequencer, sequencer.head, sequencer.timeline
        self._timeline.run_floor = max(self._timeline.run_floor, self._head.counter.run_floor)
        self._idle_until: float | None = (
            None  # Before this, the counter assigns no run that it has not reserved yet.
        )

    def permit(self) -> RunPermit | None:
        """The permit to send with a reading. None unless a successor would know all that it says."""
        permitted, timeline = self._head.counter, self._timeline
        if (
            self._sequencer.changes.uncommitted
            or not permitted.name
            or timeline.next_run > permitted.next_run
        ):
            return None
        self.sent_to = permitted.name
        return RunPermit(
            permitted.name, timeline.next_run, timeline.run if timeline.epoch else 0, self._none_chosen
        )

    def leave_to_counter(self, listed: tuple[Series, ...]) -> None:
        """Call it inside `noting`, in place of counting the reading."""
        self._none_chosen = not any(it.run is None and is_among(it, self._head.runs) for it in listed)

    def on_not_listening(self, now: float) -> None:
        """The counter's machine has said that no process has its port."""
        if self._one_counter:
            self._ended_by = min(self._ended_by, now)

    def goes_by_clocks(self, numbering: Numbering | None) -> bool:
        """Whether `run_floor` rests on two agents' wall clocks, and so may be too low."""
        return self._idle_until is None and self._head.counter.name != (
            numbering.counter if numbering else ""
        )

    def run_floor(self, numbering: Numbering | None, now: float) -> int:
        """The highest run that any counter before the one that has just answered can have assigned."""
        name, next_run = (numbering.counter, numbering.next_run) if numbering else ("", 0)
        run_floor, is_another = self._head.counter.run_floor, name != self._head.counter.name
        return max(run_floor, self._highest_run(now), next_run) if is_another else run_floor

    def leave_out(self, run: int) -> None:
        """An earlier counter has used this run."""
        self._head.counter = replace(self._head.counter, run_floor=max(self._head.counter.run_floor, run))
        self._timeline.run_floor = max(self._timeline.run_floor, run)

    @contextmanager
    def noting(self, numbering: Numbering | None, span: Span, sent_unix_s: float) -> Iterator[None]:
        """Goes around the counting of a reading. Runs may have to be left out before it, and noted after it."""
        head, timeline = self._head, self._timeline
        name, next_run = (numbering.counter, numbering.next_run) if numbering else ("", 0)
        if is_another := name != head.counter.name:
            run_floor = self.run_floor(numbering, span.received)
            head.counter = PermittedCounter(name, run_floor + 1, sent_unix_s, run_floor)
            timeline.run_floor, self.sent_to = max(timeline.run_floor, run_floor), ""
        self._idle_until = span.sent + AGENT_WAIT_S
        self._ended_by, self._none_chosen = math.inf, False
        yield
        known = max(head.counter.next_run, next_run)
        head.counter = PermittedCounter(
            name, max(known, timeline.next_run), sent_unix_s, head.counter.run_floor
        )
        if is_another or (name and timeline.next_run > known):
            self._sequencer.write(span.received)

    def _highest_run(self, now: float) -> int:
        """The highest run that the permitted counter can have assigned by now."""
        counter, unix_s = self._head.counter, self._timeline.unix_time()
        if not counter.name:
            return 0
        block_end = max(counter.next_run, self._timeline.run + 1) + RUNS_A_BLOCK
        if self._idle_until is None:
            by_clocks = highest_possible_run(counter.next_run, counter.unix_s, unix_s + CLOCKS_AGREE_WITHIN_S)
            return max(by_clocks, counter.next_run + LEAST_LEFT_OUT, block_end - 1)
        if not self._one_counter:
            return block_end - 1
        return (
            counter.next_run
            - 1
            + math.ceil(RUNS_A_SECOND * max(min(now, self._ended_by) - self._idle_until, 0.0))
        )
