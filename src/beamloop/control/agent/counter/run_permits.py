"""Lets the frame counter number its series, so that saving never waits for the agents or the store. Pure.

One counter has the permit at a time. It assigns at most `RUNS_A_SECOND` by itself. So when another answers in its
place, the runs that the time would have allowed are left out, and two series never share one.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import PermittedCounter
from beamloop.control.instrument import RUNS_A_SECOND, Numbering, RunPermit
from beamloop.control.log.other_pasts import highest_possible_run


def permit_of(sequencer: Sequencer) -> RunPermit | None:
    """The permit to send with a reading. None unless a successor would know all that it says."""
    permitted, timeline = sequencer.head.counter, sequencer.timeline
    if sequencer.changes.uncommitted or not permitted.name or timeline.next_run > permitted.next_run:
        return None
    return RunPermit(permitted.name, timeline.next_run, timeline.run if timeline.epoch else 0)


@contextmanager
def noting(
    sequencer: Sequencer, numbering: Numbering | None, sent_unix_s: float, now: float
) -> Iterator[None]:
    """Keeps `AgentState.counter` true around the counting of a reading that was asked for at `sent_unix_s`."""
    head, timeline = sequencer.head, sequencer.timeline
    name, next_run = (numbering.counter, numbering.next_run) if numbering else ("", 0)
    if is_another := name != (before := head.counter).name:
        used = _highest_run_of(before, timeline.unix_time()) if before.name else 0
        run_floor = max(before.run_floor, used, next_run)
        head.counter = PermittedCounter(name, run_floor + 1, sent_unix_s, run_floor)
        timeline.run_floor = max(timeline.run_floor, run_floor)
    yield
    known = max(head.counter.next_run, next_run)
    head.counter = PermittedCounter(name, max(known, timeline.next_run), sent_unix_s, head.counter.run_floor)
    if is_another or (name and timeline.next_run > known):
        sequencer.write(now)


def _highest_run_of(counter: PermittedCounter, unix_s: float) -> int:
    """The highest run that this counter can have assigned by now."""
    return highest_possible_run(counter.next_run, min(counter.unix_s, unix_s - 1 / RUNS_A_SECOND), unix_s)
