"""Which reducer applies to which frames. One that has waited still gets the settings of its capture. No I/O."""

from collections.abc import Iterator
from typing import Generic, TypeVar

T = TypeVar("T")
Position = tuple[int, int]  # A run and a frame.

EARLIER_KEPT = 2  # A reducer can take hundreds of megabytes.


class Succession(Generic[T]):
    """One thread may change it while others read."""

    def __init__(self) -> None:
        self._entries: list[tuple[Position, T]] = []

    def __iter__(self) -> Iterator[T]:
        """Oldest first."""
        return (value for _, value in self._entries)

    def begin(self, since: Position, value: T) -> None:
        """It applies to this frame and all later ones."""
        earlier = [entry for entry in self._entries if entry[0] < since]
        self._entries = [*earlier[-EARLIER_KEPT:], (since, value)]

    def at(self, position: Position) -> T | None:
        """None for a frame from before all that are kept."""
        return next((value for since, value in reversed(self._entries) if since <= position), None)
