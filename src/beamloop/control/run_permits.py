"""How series get their runs during an upgrade, while the agent or the counter is still of release 0.5. Pure.

That release knows no register. Its agent *permits* one start of one counter to reserve the runs from some number on.
Both then give a series the reserved run, whoever is first. When another counter answers, the agent leaves out all
that the permitted one can have used.
"""

import secrets
from collections.abc import Sequence

import msgspec

RUNS_A_BLOCK = 100  # A permit gives so many to a counter that has rivals.


class RunPermit(msgspec.Struct, frozen=True):
    """All of it is committed."""

    counter: str  # As `Numbering.counter`.
    next_run: int  # No run from here on has been used, or will be by anybody else.
    counted_run: int  # The newest that the epoch map has.
    none_chosen: bool = False  # No agent has chosen a run for any series that lacks one.


class Numbering(msgspec.Struct, frozen=True):
    """With it a counter asks for a permit."""

    counter: str  # Differs whenever it may have forgotten some runs.
    next_run: int = 0  # All that it has reserved lie below. 0 until it has taken a permit.
    knows_rivals: bool = False


class Reservations:
    """The counter's end. One with rivals has a `tenure`, and needs new reservations whenever that changes."""

    def __init__(self, tenure: int | None) -> None:
        self.tenure = tenure
        self.runs: dict[str, int] = {}  # By the ids of series that have none yet.
        self._name, self._next_run, self._block_end = secrets.token_hex(8), 0, 0

    @property
    def numbering(self) -> Numbering:
        return Numbering(self._name, self._next_run, self.tenure is not None)

    def take(self, permit: RunPermit, lacking: Sequence[str], highest_listed: int) -> None:
        """The first permit waits while a series lacks a run, since an agent may have chosen one for it."""
        if permit.counter != self._name or (lacking and not (self._next_run or permit.none_chosen)):
            return
        self._block_end = max(self._block_end, permit.next_run + RUNS_A_BLOCK)
        if (next_run := max(permit.next_run, 0 if self._next_run else highest_listed + 1)) > self._next_run:
            self._next_run, self.runs = next_run, {}

    def give_up_permit(self) -> None:
        """What is reserved stays so, since the agent before may have counted it."""
        if self._next_run:
            self._name, self._next_run = secrets.token_hex(8), 0

    def reserve(self, lacking: Sequence[str]) -> None:
        self.runs = {name: self.runs[name] for name in lacking if name in self.runs}
        for name in lacking:
            has_free_run = self._next_run and (self.tenure is None or self._next_run < self._block_end)
            if has_free_run and name not in self.runs:
                self.runs[name], self._next_run = self._next_run, self._next_run + 1
