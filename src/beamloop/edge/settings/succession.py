"""Which settings apply to which frames, as far as a lane or a node has seen them follow each other. No I/O."""

from collections.abc import Iterator
from typing import NamedTuple

Position = tuple[int, int]  # A run and a frame.

EARLIER_KEPT = 2  # A reducer can take hundreds of megabytes.


class _Entry(NamedTuple):
    order: int
    since: Position
    digest: int


class Succession:
    """The latest changes of the settings, with none missing between them. One thread may write while others read."""

    def __init__(self) -> None:
        self._entries: list[_Entry] = []

    def __iter__(self) -> Iterator[int]:
        """The digests, oldest first."""
        return (entry.digest for entry in self._entries)

    def begin(self, order: int, replaces: int, since: Position, digest: int) -> None:
        """Add a change, given by these fields of its `Reduction`. If the one before was missed, forget all others."""
        earlier = [entry for entry in self._entries if entry.order != order]
        if earlier and earlier[-1].order != replaces:
            earlier = []
        self._entries = [*earlier[-EARLIER_KEPT:], _Entry(order, since, digest)]

    def at(self, position: Position) -> int | None:
        """The digest of this frame's settings, or None for a frame from before all that are kept."""
        return next((entry.digest for entry in reversed(self._entries) if entry.since <= position), None)
