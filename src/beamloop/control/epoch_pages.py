"""The list of an experiment's epochs, in which the old ones lie compressed. Pure.

A closed epoch never changes, so the agent packs old ones into pages, which replace their own keys in the control store.
A reader holds each page as it is stored, and unpacks it only when it is asked for one of its epochs. So an old epoch
costs about 40 bytes, in the store and in each reader, and nobody's start or takeover decodes one.
journal/packed-history.md compares this with dropping them from the store.
"""

import math
import operator
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import takewhile
from typing import overload

import msgspec
import zstandard

from beamloop.model.epochs import Epoch

EPOCHS_A_PAGE = 100  # Part of the stored format. One commit can delete so many keys.
DECODED_PAGES = 6  # When there are more, the one that was used longest ago goes.

Place = tuple[int, int]  # A run, and a frame's number.


class Page(msgspec.Struct, frozen=True, gc=False):
    """Consecutive closed epochs, with what a reader needs to know without decoding them."""

    start: Place  # Of its first epoch that is not `out_of_turn`.
    out_of_turn: dict[int, Place]  # By number.
    last_steady: dict[str, int]  # The number of each sample's last steady epoch.
    lines: bytes  # The epochs as they were stored: see `packed_lines`.


def packed_lines(lines: Iterable[bytes]) -> bytes:
    """Compress stored JSON values, which hold no line break."""
    return zstandard.ZstdCompressor(level=9, write_checksum=True).compress(b"\n".join(lines))


def unpacked_lines(packed: bytes) -> list[bytes]:
    return zstandard.decompress(packed).split(b"\n")


def page_of(stored: Sequence[bytes], epochs: Sequence[Epoch]) -> Page:
    """`epochs` are the `stored` ones, as a reader decodes them."""
    steady = (epoch for epoch in epochs if epoch.kind == "steady")
    return Page(
        start=next(epoch.place for epoch in epochs if not epoch.out_of_turn),
        out_of_turn={epoch.number: epoch.place for epoch in epochs if epoch.out_of_turn},
        last_steady={str(epoch.setting.get("sample")): epoch.number for epoch in steady},
        lines=packed_lines(stored),
    )


class _ByNumber(Sequence[Epoch]):
    """What the sequences of this module share."""

    def _at(self, index: int) -> Epoch:
        raise NotImplementedError

    @overload
    def __getitem__(self, index: int) -> Epoch: ...
    @overload
    def __getitem__(self, index: slice) -> list[Epoch]: ...
    def __getitem__(self, index: int | slice) -> Epoch | list[Epoch]:
        if isinstance(index, slice):
            return [self._at(each) for each in range(len(self))[index]]
        return self._at(range(len(self))[index])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and len(self) == len(other) and all(map(operator.eq, self, other))

    __hash__ = None  # type: ignore[assignment]


class EpochList(_ByNumber):
    """`epochs[n].number == n`. Going through all of them takes seconds in a long experiment."""

    def __init__(self, decode: Callable[[bytes], Epoch]) -> None:
        """`decode` gives the epoch of one line of a page."""
        self.pages: list[Page] = []
        self.recent: list[Epoch] = []  # Those after the pages.
        self.out_of_turn: dict[int, Place] = {}  # By number.
        self._decode = decode
        self._most_decoded: float = DECODED_PAGES
        # By page. A line is decoded only when its epoch is asked for, since that takes longer than unpacking it.
        self._decoded = OrderedDict[int, list[Epoch | bytes]]()

    @property
    def packed(self) -> int:
        """How many epochs lie in pages."""
        return len(self.pages) * EPOCHS_A_PAGE

    def __len__(self) -> int:
        return self.packed + len(self.recent)

    def __iter__(self) -> Iterator[Epoch]:
        first = 0
        while first < self.packed:  # More may be packed while the caller awaits.
            yield from self._epochs_of(first // EPOCHS_A_PAGE)
            first += EPOCHS_A_PAGE
        yield from list(self.recent)

    def __setitem__(self, number: int, epoch: Epoch) -> None:
        if number < self.packed:
            raise IndexError(f"Epoch {number} is packed, and cannot be replaced.")
        self.recent[number - self.packed] = epoch

    def append(self, epoch: Epoch) -> None:
        self.recent.append(epoch)
        if epoch.out_of_turn:
            self.out_of_turn[epoch.number] = epoch.place

    def add_page(self, page: Page) -> list[int]:
        """Let the next page replace its epochs. Returns the numbers of those that were missing, or still open."""
        replaced, first = self.recent[:EPOCHS_A_PAGE], self.packed
        del self.recent[:EPOCHS_A_PAGE]
        self.pages.append(page)
        self.out_of_turn |= page.out_of_turn
        were_open = [epoch.number for epoch in replaced if epoch.end_frame is None]
        return [*were_open, *range(first + len(replaced), self.packed)]

    def decode_all(self) -> Iterator[None]:
        """Decodes one page at each step, and keeps them all until `release`. Going through the epochs is then quick."""
        self._most_decoded = math.inf
        for page in range(len(self.pages)):
            if page not in self._decoded or bytes in map(type, self._decoded[page]):
                self._epochs_of(page)
                yield

    def release(self) -> None:
        self._most_decoded = DECODED_PAGES
        self._decoded.clear()

    def decode_again(self) -> None:
        """What a page decodes to has changed."""
        self._decoded.clear()

    def last_steady_of_each_sample(self) -> Iterator[Epoch]:
        """In the order of their numbers. Other steady epochs may come between them."""
        numbers = {sample: number for page in self.pages for sample, number in page.last_steady.items()}
        yield from map(self._at, sorted(numbers.values()))
        yield from (epoch for epoch in self.recent if epoch.kind == "steady")

    def backwards_through_run(self, run: int) -> Iterator[Epoch]:
        """The epochs of the newest run, or of one just before it, without those that are `out_of_turn`."""
        in_turn = (epoch for epoch in reversed(self) if not epoch.out_of_turn and epoch.run <= run)
        return takewhile(lambda epoch: epoch.run == run, in_turn)

    def last_up_to(self, place: Place) -> Epoch | None:
        """The last epoch, in the order of frames, that begins at this place or before it."""
        beyond = self._in_turn_beyond(place)
        in_turn = (number for number in range(beyond - 1, -1, -1) if number not in self.out_of_turn)
        found = [(start, number) for number, start in self.out_of_turn.items() if start <= place]
        if (last := next(in_turn, None)) is not None:
            found.append((self._at(last).place, last))
        return self._at(max(found)[1]) if found else None

    def first_from_run(self, run: int) -> Epoch:
        """The first epoch, in the order of frames, of this run or a later one. There must be one."""
        found = [(start, number) for number, start in self.out_of_turn.items() if start[0] >= run]
        first = self._in_turn_from(self._in_turn_beyond((run, -1)))
        return self._at(min([(self._at(first).place, first), *found])[1])

    def _in_turn_beyond(self, place: Place) -> int:
        """A number that parts the epochs in turn: the earlier ones begin at this place or before it."""

        def start(number: int) -> Place:
            return self._at(self._in_turn_from(number)).place

        if self.recent and start(self.packed) <= place:
            return bisect_right(range(len(self)), place, self.packed, key=start)
        pages = bisect_right(self.pages, place, key=operator.attrgetter("start"))
        low, high = max(pages - 1, 0) * EPOCHS_A_PAGE, pages * EPOCHS_A_PAGE
        return bisect_right(range(len(self)), place, low, high, key=start)

    def _in_turn_from(self, number: int) -> int:
        while number in self.out_of_turn and number + 1 < len(self):
            number += 1
        return number

    def _at(self, index: int) -> Epoch:
        if index >= self.packed:
            return self.recent[index - self.packed]
        lines, place = self._lines_of(index // EPOCHS_A_PAGE), index % EPOCHS_A_PAGE
        if isinstance(epoch := lines[place], bytes):
            epoch = lines[place] = self._decode(epoch)
        return epoch

    def _epochs_of(self, page: int) -> list[Epoch]:
        lines = self._lines_of(page)
        lines[:] = epochs = [self._decode(line) if isinstance(line, bytes) else line for line in lines]
        return epochs

    def _lines_of(self, page: int) -> list[Epoch | bytes]:
        if page not in self._decoded:
            self._decoded[page] = [*unpacked_lines(self.pages[page].lines)]
            if len(self._decoded) > self._most_decoded:
                self._decoded.popitem(last=False)
        self._decoded.move_to_end(page)
        return self._decoded[page]


class ChangedEpochs(_ByNumber):
    """Some epochs of a list, in rising order. Go by `numbers` to leave old ones undecoded."""

    def __init__(self, epochs: EpochList, numbers: Iterable[int]) -> None:
        self.numbers = sorted(numbers)
        self._epochs = epochs

    def __len__(self) -> int:
        return len(self.numbers)

    def _at(self, index: int) -> Epoch:
        return self._epochs[self.numbers[index]]
