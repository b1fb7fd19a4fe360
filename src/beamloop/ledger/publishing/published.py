"""What the active ledger commits to the control store, and how to read it back.

One commit writes the head and the results and windows that changed, together. Viewers are shown nothing else.
A result's `version` is that of the commit that last wrote it, and its `age_s` is as of just before that commit.
Commits are made one at a time, so each was computed after the one before it had landed.
"""

from collections import defaultdict

import msgspec

from beamloop.control.store.protocol import RESULTS_HEAD_KEY
from beamloop.model.results import Result, Window
from beamloop.model.writer_times import WriterTimes

PREFIX = "results/"
HEAD_KEY = RESULTS_HEAD_KEY
WINDOWS_A_KEY = 16

RESULTS_PREFIX = PREFIX + "epoch/"
_WINDOWS = PREFIX + "windows/"


class Head(msgspec.Struct, frozen=True):
    version: int
    current: Result  # The newest epoch's result. Every commit rewrites it, also under its own key.
    ledger: str  # The address of the active ledger, for `ledger.queries.messages`.
    old_before: int = 0  # The store may lack keys of the epochs before this one. The ledger has those.
    old_version: int = 0  # No result that has left the store has a higher one.
    times: WriterTimes | None = None  # The ages in `current` were worked out after these were taken.


decode_head = msgspec.msgpack.Decoder(Head).decode
decode_result = msgspec.msgpack.Decoder(Result).decode
decode_windows = msgspec.msgpack.Decoder(list[Window]).decode


def result_key(epoch: int) -> str:
    return f"{RESULTS_PREFIX}{epoch:07d}"


def windows_prefix(epoch: int) -> str:
    return f"{_WINDOWS}{epoch:07d}/"


def windows_key(epoch: int, page: int) -> str:
    return f"{windows_prefix(epoch)}{page:06d}"


def epoch_of(key: str) -> int:
    """Of a result or a page of windows."""
    return int(key.split("/")[2])


def page_of(key: str) -> int:
    return int(key.split("/")[3])


class Published:
    """A copy of the keys under `PREFIX`. Feed it a scan, then every change, a whole commit at a time."""

    def __init__(self) -> None:
        self.head: Head | None = None
        self.results: dict[int, Result] = {}
        self.window_pages: defaultdict[int, dict[int, bytes]] = defaultdict(
            dict
        )  # Decoded only when asked for.

    def apply(self, key: str, value: bytes | None) -> Result | None:
        """Returns the result that this key holds, if it holds one. What the store removes stays here."""
        if value is None:
            return None
        if key == HEAD_KEY:
            self.head = decode_head(value)
        elif key.startswith(_WINDOWS):
            self.window_pages[epoch_of(key)][page_of(key)] = value
        elif key.startswith(RESULTS_PREFIX):
            result = decode_result(value)
            self.results[result.epoch] = result
            return result
        return None

    @property
    def current(self) -> Result | None:
        return self.head.current if self.head else None

    def window_page(self, epoch: int, page: int) -> list[Window]:
        value = self.window_pages.get(epoch, {}).get(page)
        return decode_windows(value) if value else []

    def windows(self, epoch: int) -> list[Window]:
        pages = sorted(self.window_pages.get(epoch, {}))
        return [window for page in pages for window in self.window_page(epoch, page)]
