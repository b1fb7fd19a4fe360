"""The results and windows of some epochs, kept so that a question about a few does not decode the others."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

import msgspec

from beamloop.api.history import Start, starts_of
from beamloop.ledger.publishing.published import (
    RESULTS_PREFIX,
    WINDOWS_A_KEY,
    decode_result,
    decode_windows,
    epoch_of,
    page_of,
    windows_key,
)
from beamloop.ledger.publishing.published_high_water import merged
from beamloop.model.results import Result, Window
from beamloop.model.trials import trial_behind


class _Stored(NamedTuple):
    encoded: bytes  # It takes a quarter of the room, and the garbage collector need not walk it.
    version: int
    trial_cause: str  # Empty unless a trial has opened the epoch.
    starts: list[Start]


class ResultIndex(Mapping[int, Result]):
    """Results by epoch. An epoch's version never falls, even if the store is rolled back."""

    def __init__(self) -> None:
        self.current: Result | None = None  # It is given in place of the stored result of its epoch.
        self._results: dict[int, _Stored] = {}
        self._pages: dict[int, dict[int, bytes]] = {}

    def __getitem__(self, number: int) -> Result:
        return decode_result(self.encoded(number))

    def __contains__(self, number: object) -> bool:
        return number in self._results

    def __iter__(self) -> Iterator[int]:
        return iter(self._results)

    def __len__(self) -> int:
        return len(self._results)

    def encoded(self, number: int) -> bytes:
        """One result, for `decode_result`."""
        is_current = self.current and self.current.epoch == number
        return msgspec.msgpack.encode(self.current) if is_current else self._results[number].encoded

    def stored(self, number: int) -> bytes:
        """An epoch's newest result as the ledger wrote it. Empty if there is none."""
        return self._results[number].encoded if number in self._results else b""

    def take(self, key: str, value: bytes) -> None:
        """Take in a result or a page of windows, as the control store holds them."""
        if not key.startswith(RESULTS_PREFIX):
            self._pages.setdefault(epoch_of(key), {})[page_of(key)] = value
            return
        result = decode_result(value)
        cause = result.cause if trial_behind(result.cause) else ""
        self._take_result(result.epoch, _Stored(value, result.version, cause, starts_of(result)))

    def take_from(self, other: "ResultIndex", number: int) -> None:
        """Take in what the other holds of one epoch."""
        if number in other._results:
            self._take_result(number, other._results[number])
        if number in other._pages:
            own, theirs = self._pages.get(number, {}), other._pages[number]
            both = {
                page: merged(windows_key(number, page), own[page], theirs[page])
                for page in own.keys() & theirs
            }
            self._pages[number] = own | theirs | both

    def remove(self, key: str) -> None:
        if key.startswith(RESULTS_PREFIX):
            self._results.pop(epoch_of(key), None)
        elif pages := self._pages.get(number := epoch_of(key)):
            pages.pop(page_of(key), None)
            if not pages:
                del self._pages[number]

    def forget(self, number: int) -> None:
        self._results.pop(number, None)
        self._pages.pop(number, None)

    def forget_before(self, end: int) -> None:
        for number in [number for number in (*self._results, *self._pages) if number < end]:
            self.forget(number)

    def size_bytes(self, number: int) -> int:
        return len(self.stored(number)) + sum(map(len, self._pages.get(number, {}).values()))

    def above(self, version: int, among: range) -> dict[int, bytes]:
        """The results of these epochs whose versions are above this one, as `encoded` gives them."""
        found = [number for number, stored in self._results.items() if stored.version > version]
        if self.current and self.current.version > version:
            found.append(self.current.epoch)
        return {number: self.encoded(number) for number in found if number in among}

    def trial_causes(self) -> dict[int, str]:
        """Of the epochs that trials have opened."""
        return {number: stored.trial_cause for number, stored in self._results.items() if stored.trial_cause}

    def starts(self) -> list[Start]:
        return sorted(start for stored in self._results.values() for start in stored.starts)

    def windows(self, number: int, last: int | None = None) -> list[Window]:
        """With `last`, only the pages that hold so many are read."""
        pages = sorted(self._pages.get(number, ()))[0 if last is None else -2 - last // WINDOWS_A_KEY :]
        return [window for page in pages for window in self.window_page(number, page)]

    def window_page(self, number: int, page: int) -> list[Window]:
        value = self._pages.get(number, {}).get(page)
        return decode_windows(value) if value else []

    def _take_result(self, number: int, stored: _Stored) -> None:
        if number not in self._results or self._results[number].version <= stored.version:
            self._results[number] = stored
