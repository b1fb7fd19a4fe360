"""Which of an epoch's one-second windows have summaries, and where those lie.

Normally all do, in order. An epoch that holds a leap of the counter is *sparse*: a window gets its place only when a
record or an expiry record first names it, so the gap costs nothing. Places then differ from ledger to ledger, and only
the windows' numbers may be stored or told to others.
"""

from collections.abc import Iterable


class WindowOrder:
    """The windows of a sparse epoch, in the order in which they got their places."""

    def __init__(self, numbers: Iterable[int] = ()) -> None:
        self.numbers = list(numbers)
        self.places = {number: place for place, number in enumerate(self.numbers)}

    def add(self, number: int) -> int:
        self.places[number] = len(self.numbers)
        self.numbers.append(number)
        return self.places[number]
