"""What an agent keeps of the old entries of the control log, in place of the entries.

The entries matter only to a store that lacks them. So an agent forgets those that the store has long held, and saves
this summary, with which it does not read them at its next start either. The edge nodes keep them all. Whenever the
summary may not be enough, as for a store that has lost its past, the agent drops it and reads the whole log.
"""

import math

import msgspec

from beamloop.storage.batchset import BatchSet

FILE_NAME = "control-log-summary"

Place = tuple[int, int, int]  # An entry's opening, term and sequence number.


class Forgotten(msgspec.Struct, frozen=True):
    base: Place = (0, 0, 0)  # Of the oldest entry that is remembered. It was part of the one history.
    terms: frozenset[Place] = frozenset()  # The last forgotten entry of each term.
    set_apart: int = 0  # How many of the entries were of another past.
    highest_version_apart: int = 0
    highest_term: int = 0
    began_s: float | None = None
    # What the notes of the store's openings had said by then. It decides which entries make the one history.
    follows: dict[int, int] = {}
    applied: frozenset[Place] = frozenset()
    batches: BatchSet = msgspec.field(default_factory=BatchSet)  # Those that need not be read again.

    def includes(self, place: Place) -> bool:
        """Whether the entry with this place is one of the forgotten."""
        return any(last[:2] == place[:2] and place <= last for last in self.terms)

    @property
    def earliest_s(self) -> float:
        return math.inf if self.began_s is None else self.began_s
