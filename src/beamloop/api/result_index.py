"""Every epoch's newest result, kept so that a question about a few epochs does not read the others."""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np

from beamloop.api.history import Start, starts_of
from beamloop.ledger.publishing.published import decode_result
from beamloop.model.results import Result
from beamloop.model.trials import passing_epochs, trial_behind
from beamloop.verdicts.shift.by_epoch import with_room

_ROW = np.dtype([("known", bool), ("steady", bool), ("version", np.int64)])


class ResultIndex(Mapping[int, Result]):
    """Results by epoch. An epoch's version never falls, even if the store is rolled back.

    They are kept encoded: that takes a quarter of the room, and the garbage collector need not walk them.
    """

    def __init__(self) -> None:
        self.current: Result | None = None  # It is given in place of the stored result of its epoch.
        self.starts: list[Start] = []  # In order.
        self._encoded: dict[int, bytes] = {}
        self._rows = np.zeros(0, _ROW)
        self._by_trials: list[tuple[int, str]] = []  # The epochs that trials have opened, and their causes.

    def __getitem__(self, number: int) -> Result:
        return decode_result(self.encoded(number))

    def __iter__(self) -> Iterator[int]:
        return iter(self._encoded)

    def __len__(self) -> int:
        return len(self._encoded)

    def encoded(self, number: int) -> bytes:
        """One result, for `decode_result`."""
        is_current = self.current and self.current.epoch == number
        return msgspec.msgpack.encode(self.current) if is_current else self._encoded[number]

    def stored(self, number: int) -> bytes:
        """An epoch's newest result as the ledger wrote it. Empty if there is none."""
        return self._encoded.get(number, b"")

    def take(self, value: bytes) -> None:
        """Take in a result from the store, unless a later one of its epoch is known."""
        number = (result := decode_result(value)).epoch
        if number in self._encoded:
            if (known := decode_result(self._encoded[number])).version > result.version:
                return
            for start in starts_of(known):
                del self.starts[bisect_left(self.starts, start)]
            if trial_behind(known.cause):
                del self._by_trials[bisect_left(self._by_trials, (number, known.cause))]
        self._encoded[number], self._rows = value, with_room(self._rows, number + 1)
        self._rows[number] = True, result.kind == "steady", result.version
        for start in starts_of(result):
            insort(self.starts, start)
        if trial_behind(result.cause):
            insort(self._by_trials, (number, result.cause))

    def numbers(self, last: int, since: int, *, steady: bool = False) -> list[int]:
        """Of the `last` epochs, those whose version is above `since`, oldest first. 0 sets no limit."""
        numbers = np.flatnonzero(self._rows["known"])[-min(last, len(self)) :]
        versions = self._rows["version"][numbers]
        if self.current:
            versions[numbers == self.current.epoch] = self.current.version
        numbers = numbers[versions > since] if since else numbers
        found: list[int] = (numbers[self._rows["steady"][numbers]] if steady else numbers).tolist()
        return found

    def passing(self, numbers: Sequence[int]) -> set[int]:
        """The epochs among these that lie within a trial."""
        causes = dict.fromkeys(numbers, "")
        for number in numbers if self._by_trials else ():
            later = bisect_right(self._by_trials, number, key=lambda it: it[0])
            causes.update(self._by_trials[max(later - 1, 0) : later + 1])
        return passing_epochs(causes).intersection(numbers)
