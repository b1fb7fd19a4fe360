"""The agent's head, as earlier releases left it."""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from beamloop.control.instrument import MAX_UNCOUNTED_SERIES
from beamloop.control.old_records.reasons import coded_decision, tells_of_a_stop
from beamloop.control.readable import readable_cell, short_values, shortened

if TYPE_CHECKING:
    from beamloop.control.agent.state import AgentState


def migrate(head: "AgentState") -> None:
    """Bring a head that has just been decoded up to date."""
    head.move = head.move and coded_decision(head.move)
    if tells_of_a_stop(head.trial_lock.interruption):
        head.trial_lock = replace(head.trial_lock, stopped=True)
    if head.blocked_by:  # Release 0.4.0 knew one such agent at most.
        head.blockers, head.blocked_by = (*head.blockers, head.blocked_by), ""


def make_readable(head: "AgentState") -> None:
    """Release 0.3.0 took any cell, and texts of any length."""
    head.cell, head.cell_on_file = readable_cell(head.cell), readable_cell(head.cell_on_file)
    head.cell_asked = head.cell_asked and readable_cell(head.cell_asked)
    head.stamp, head.move_stamp = shortened(head.stamp), shortened(head.move_stamp)
    head.setting, head.readback = short_values(head.setting), short_values(head.readback)
    head.runs = {shortened(series): run for series, run in head.runs.items()}


def end_permit(head: "AgentState", next_run: int) -> None:
    """Release 0.5 let one counter choose runs by itself. All that it can have chosen count as used."""
    counter = head.counter
    if counter.name not in ("", "register"):  # Release 0.6 stored that word if there was no such counter.
        highest = max(counter.next_run, next_run) + MAX_UNCOUNTED_SERIES
        head.counter = replace(counter, name="", highest_used_run=max(counter.highest_used_run, highest))
