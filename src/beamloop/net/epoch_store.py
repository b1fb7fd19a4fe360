"""What one process keeps of every epoch, in containers whose memory hardly grows with the experiment.

A mapping keeps its values in an SQLite file, behind a cache of fixed size. Sets and columns take a few bytes an epoch,
and stay in memory. `EpochStore.save` commits all containers as they were at one instant.

A value that is not in the cache is read on the caller's thread, in about 30 microseconds from the system's cache.
A disk that hangs then holds up the whole process, so a caller that can wait should first `read_ahead`.
"""

import asyncio
import operator
from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping, MutableMapping, MutableSet, Sequence
from typing import Any, Generic, TypeVar, overload

import msgspec
import numpy as np
import xxhash
from numpy.typing import DTypeLike

from beamloop.model.records import Table
from beamloop.net.database import CheckpointDamaged, Database, sealed
from beamloop.net.host import Disk, Host
from beamloop.net.wire import Buffer

T = TypeVar("T")

FILE_NAME = "epochs.sqlite"
CACHED_VALUES = 600  # Of each mapping. When full, the one that was used longest ago goes.
CHUNK_BYTES = 64 << 10  # A set or a column is saved in such chunks, and only those that have changed.
BLOCK_ROWS, CACHED_BLOCKS = 128, 96  # Of a paged column.
READ_AHEAD_VALUES = 256  # Of each mapping. When full, the one that was read first goes.
_LOOK_EVERY_S = 0.01
_HEADER = "header", 0


class _Header(msgspec.Struct):
    meaning: str
    sizes: dict[str, tuple[int, int]]  # The bytes of each set and column: in one row, and in all.


class _Bytes:
    """The memory of a set or a column. It is replaced when it grows, so that arrays which view it stay valid."""

    def __init__(self, row_bytes: int = 1) -> None:
        self.row_bytes = row_bytes
        self.data = bytearray()
        self.saved: dict[int, int] = {}  # The hash of each chunk on the disk.

    def make_room(self, size: int) -> None:
        if size > len(self.data):
            self.data = self.data + bytes(size + size // 64 - len(self.data))

    def chunks(self) -> Iterator[tuple[int, memoryview]]:
        view = memoryview(self.data)
        return enumerate(view[start : start + CHUNK_BYTES] for start in range(0, len(view), CHUNK_BYTES))


class Column:
    """An array with a row for each epoch, which is zero at first."""

    def __init__(self, memory: _Bytes, dtype: DTypeLike) -> None:
        self._memory, self._dtype = memory, np.dtype(dtype)

    def rows(self, count: int) -> Table:
        """The first so many rows, to read or to write. A later call for more rows may leave this view behind."""
        self._memory.make_room(max(count, 1) * self._dtype.itemsize)
        return np.frombuffer(self._memory.data, self._dtype, count)


class Numbers(MutableSet[int]):
    """A set of epochs. It iterates in rising order. `len` takes a pass over all epochs, and a test for truth too."""

    def __init__(self, memory: _Bytes | None = None) -> None:
        self._memory = memory or _Bytes()

    def __contains__(self, number: Any) -> bool:
        data = self._memory.data
        return number is not None and 0 <= number < len(data) and data[number] == 1

    def __iter__(self) -> Iterator[int]:
        number: int | None = -1
        while (number := self.after(-1 if number is None else number)) is not None:
            yield number

    def __len__(self) -> int:
        return int(np.count_nonzero(np.frombuffer(self._memory.data, np.uint8)))

    def __bool__(self) -> bool:
        return 1 in self._memory.data

    @classmethod
    def _from_iterable(cls, numbers: Iterable[Any]) -> Any:
        return set(numbers)

    def add(self, number: int) -> None:
        self._memory.make_room(number + 1)
        self._memory.data[number] = 1

    def discard(self, number: int) -> None:
        if number in self:
            self._memory.data[number] = 0

    def clear(self) -> None:
        self.mask(len(self._memory.data))[:] = False

    def before(self, number: int | None = None) -> int | None:
        """The highest member below this number, or the highest of all."""
        found = self._memory.data.rfind(1, 0, None if number is None else max(number, 0))
        return None if found < 0 else found

    def after(self, number: int) -> int | None:
        """The lowest member above this number."""
        found = self._memory.data.find(1, max(number + 1, 0))
        return None if found < 0 else found

    def mask(self, count: int) -> Table:
        """For each of the first so many epochs, whether it is a member. Writing to it changes the set."""
        return Column(self._memory, bool).rows(count)


class StoredMapping(MutableMapping[int, T]):
    """Values by epoch. A value must not be changed in place: assign a new one."""

    def __init__(self, store: "EpochStore", name: str, kind: Any, cached: int) -> None:
        self.numbers = store.numbers(f"keys of {name}")
        self.unsaved: dict[int, T] = {}
        self._store, self._name, self._cached = store, name, cached
        self._decoder = msgspec.msgpack.Decoder(kind)
        self._cache = OrderedDict[int, T]()
        self._ahead: dict[int, bytes | None] = {}  # Rows that were read ahead, or None while they are.

    def __contains__(self, number: object) -> bool:
        return number in self.numbers

    def __iter__(self) -> Iterator[int]:
        return iter(self.numbers)

    def __len__(self) -> int:
        return len(self.numbers)

    def __getitem__(self, number: int) -> T:
        if number in self.unsaved:
            return self.unsaved[number]
        if number in self._cache:
            self._cache.move_to_end(number)
            return self._cache[number]
        if number not in self.numbers:
            raise KeyError(number)
        try:
            value: T = self._decoder.decode(
                self._ahead.pop(number, None) or self._store.read(self._name, int(number))
            )
        except msgspec.DecodeError as error:
            raise CheckpointDamaged(f"{self._name!r} was written by another release: {error}") from None
        self._remember(number, value)
        return value

    def __setitem__(self, number: int, value: T) -> None:
        self.numbers.add(number)
        self._cache.pop(number, None)
        self._ahead.pop(number, None)
        self.unsaved[int(number)] = value

    def __delitem__(self, number: int) -> None:
        self.numbers.remove(number)
        self._cache.pop(number, None)
        self._ahead.pop(number, None)
        self.unsaved.pop(number, None)

    async def read_ahead(self, host: Host, numbers: Sequence[int]) -> None:
        """Read these values on another thread, so that asking for them next does not wait for the disk."""
        stored = (n for n in numbers if n in self.numbers and not self._ahead.get(n))
        if wanted := [n for n in stored if n not in self.unsaved and n not in self._cache]:
            async with self._store.turn_to_read:
                self._ahead |= dict.fromkeys(n for n in wanted if n not in self.unsaved and n in self.numbers)
                rows = await self._store.read_aside(host, self._name, [n for n in wanted if n in self._ahead])
                self._ahead |= {
                    n: row for n, row in rows.items() if n in self._ahead
                }  # Unless assigned since.
                self._ahead = dict(list(self._ahead.items())[-READ_AHEAD_VALUES:])

    def note_saved(self, values: Mapping[int, T]) -> None:
        for number, value in values.items():
            if number in self.unsaved and self.unsaved[number] is value:
                self._remember(number, self.unsaved.pop(number))

    def _remember(self, number: int, value: T) -> None:
        self._cache[number] = value
        if len(self._cache) > self._cached:
            self._cache.popitem(last=False)


class StoredSequence(Sequence[T], Generic[T]):
    """A list with a value for every epoch. A value must not be changed in place: assign a new one."""

    def __init__(self, values: StoredMapping[T]) -> None:
        self._values = values
        self._length = 0

    def __len__(self) -> int:
        while self._length in self._values:
            self._length += 1
        return self._length

    @overload
    def __getitem__(self, index: int) -> T: ...
    @overload
    def __getitem__(self, index: slice) -> list[T]: ...
    def __getitem__(self, index: int | slice) -> T | list[T]:
        if isinstance(index, slice):
            return [self._values[number] for number in range(len(self))[index]]
        return self._values[range(len(self))[index]]

    def __setitem__(self, index: int, value: T) -> None:
        self._values[range(len(self))[index]] = value

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and len(self) == len(other) and all(map(operator.eq, self, other))

    __hash__ = None  # type: ignore[assignment]

    def append(self, value: T) -> None:
        self._values[len(self)] = value


class PagedColumn:
    """Like a `Column`, for rows that are too wide to stay in memory. They lie on the disk, in blocks."""

    def __init__(self, blocks: StoredMapping[bytes], dtype: DTypeLike) -> None:
        self._blocks, self._dtype = blocks, np.dtype(dtype)

    def block(self, index: int) -> Table:
        """The `BLOCK_ROWS` rows from `index * BLOCK_ROWS` on, not to be changed."""
        return np.frombuffer(self._blocks.get(index) or bytes(BLOCK_ROWS * self._dtype.itemsize), self._dtype)

    def take(self, numbers: Table) -> Table:
        """The rows of these epochs, which are in rising order."""
        parts = (self.block(index)[places] for index, places in by_block(numbers))
        return np.concatenate([np.zeros(0, self._dtype), *parts])

    def __getitem__(self, number: int) -> Any:
        return self.block(number // BLOCK_ROWS)[number % BLOCK_ROWS]

    def backwards_before(self, end: int) -> Iterator[tuple[int, Any]]:
        """Each earlier epoch's number and row, the newest first. It reads only as far as the caller goes."""
        for first in reversed(range(0, end, BLOCK_ROWS)):
            rows = self.block(first // BLOCK_ROWS)[: end - first].tolist()
            yield from reversed(list(enumerate(rows, first)))

    def __setitem__(self, number: int, row: Any) -> None:
        index, place = divmod(number, BLOCK_ROWS)
        (block := self.block(index).copy())[place] = row
        self._blocks[index] = block.tobytes()


def by_block(numbers: Table) -> Iterator[tuple[int, Table]]:
    """For epochs in rising order: each block of a paged column, with their places in it."""
    indices, starts = np.unique(numbers // BLOCK_ROWS, return_index=True)
    return zip(indices.tolist(), np.split(numbers % BLOCK_ROWS, starts)[1:], strict=True)


class EpochStore:
    """Without a disk, all stays in memory. Containers may be made before `open` or after it, but not used before."""

    def __init__(self, disk: Disk | None = None, meaning: str = "") -> None:
        """`meaning` stands for all that the contents depend on. A file that was made under another is of no use."""
        self.meaning = meaning
        self.turn_to_read = asyncio.Lock()
        self._is_reading_aside = False
        self._database = None if disk is None else Database(disk, FILE_NAME)
        self._memories: dict[str, _Bytes] = {}
        self._mappings: dict[str, StoredMapping[Any]] = {}

    @property
    def database(self) -> Database:
        if self._database is None:
            raise RuntimeError("This store has no disk.")
        return self._database

    def mapping(self, name: str, kind: Any, cached: int = CACHED_VALUES) -> StoredMapping[Any]:
        """`kind` is the type of the values, for msgspec. One name always gives the same container."""
        if name not in self._mappings:
            self._mappings[name] = StoredMapping(self, name, kind, cached)
        return self._mappings[name]

    def sequence(self, name: str, kind: Any, cached: int = CACHED_VALUES) -> StoredSequence[Any]:
        return StoredSequence(self.mapping(name, kind, cached))

    def numbers(self, name: str) -> Numbers:
        return Numbers(self._memories.setdefault(f"set {name}", _Bytes()))

    def columns_named(self, prefix: str, dtype: DTypeLike) -> dict[str, Column]:
        """The columns whose names begin so, also those that only an earlier process has used."""
        return {
            name.removeprefix("column "): Column(memory, dtype)
            for name, memory in self._memories.items()
            if name.startswith(f"column {prefix}")
        }

    def column(self, name: str, dtype: DTypeLike) -> Column:
        return Column(self._memory(f"column {name}", np.dtype(dtype).itemsize), dtype)

    def paged_column(self, name: str, dtype: DTypeLike) -> PagedColumn:
        return PagedColumn(self.mapping(f"blocks of {name}", bytes, CACHED_BLOCKS), dtype)

    def _memory(self, name: str, row_bytes: int) -> _Bytes:
        if (memory := self._memories.setdefault(name, _Bytes(row_bytes))).row_bytes != row_bytes:
            raise CheckpointDamaged(f"{name!r} was written by another release")
        return memory

    def read(self, table: str, key: int) -> bytes:
        """One of the `rows` that `save` was given."""
        return self.database.read(table, key)

    async def read_ahead(self, host: Host, numbers: Sequence[int]) -> None:
        """As `StoredMapping.read_ahead`, for all that is stored of these epochs."""
        for mapping in list(self._mappings.values()):
            await mapping.read_ahead(host, numbers)

    async def read_aside(self, host: Host, table: str, keys: list[int]) -> dict[int, bytes]:
        """On another thread. Only one waits for a hanging disk, however many callers have given up."""

        def read() -> dict[int, bytes]:
            self._is_reading_aside = True
            try:
                return {key: self.read(table, key) for key in keys}
            finally:
                self._is_reading_aside = False

        while self._is_reading_aside:
            await asyncio.sleep(_LOOK_EVERY_S)
        return await host.offload(read)

    def open(self) -> bool:
        """Read the sets and columns, and return whether there was a file. It blocks, and may raise `Corrupt`."""
        if not self.database.exists():
            return False
        try:
            header = msgspec.msgpack.decode(self.read(*_HEADER), type=_Header)
        except msgspec.DecodeError as error:
            raise CheckpointDamaged(f"{FILE_NAME} was written by another release: {error}") from None
        if header.meaning != self.meaning:
            raise CheckpointDamaged(f"{FILE_NAME} was made by another release, or with other settings")
        unsaved = {name: (memory.row_bytes, 0) for name, memory in self._memories.items()}
        for name, (row_bytes, size) in (unsaved | header.sizes).items():
            memory = self._memory(name, row_bytes)
            memory.data = bytearray().join(self.read(name, key) for key in range(-(-size // CHUNK_BYTES)))
            memory.saved = {key: xxhash.xxh3_64_intdigest(chunk) for key, chunk in memory.chunks()}
        return True

    async def save(self, host: Host, rows: Iterable[tuple[str, int, Buffer]] = ()) -> None:
        """Commit every container as it is at this call, with these other rows, which another thread will iterate over.

        One save runs at a time. After an `OSError`, nothing is lost, and the containers' memory grows.
        """
        values = {name: dict(mapping.unsaved) for name, mapping in self._mappings.items()}
        own = [
            (name, number, msgspec.msgpack.encode(value))
            for name, by_number in values.items()
            for number, value in by_number.items()
        ]
        hashes = {}
        for name, memory in self._memories.items():
            for key, chunk in memory.chunks():
                if (digest := xxhash.xxh3_64_intdigest(chunk)) != memory.saved.get(key):
                    hashes[name, key] = digest
                    own.append((name, key, bytes(chunk)))
        sizes = {name: (memory.row_bytes, len(memory.data)) for name, memory in self._memories.items()}
        own.append((*_HEADER, msgspec.msgpack.encode(_Header(self.meaning, sizes))))

        def write() -> None:
            self.database.add([sealed(*row) for each in (own, rows) for row in each])
            self.database.commit()

        await host.offload(write)
        for name, by_number in values.items():
            self._mappings[name].note_saved(by_number)
        for (name, key), digest in hashes.items():
            self._memories[name].saved[key] = digest

    def require_sound(self) -> None:
        """Raises `Corrupt` if any read has failed. Whoever caught that may have left some work half done."""
        if self._database and self._database.fault:
            raise self._database.fault

    def erase(self) -> None:
        """Remove the file. It blocks. If this store has been opened or used, go on with a new one."""
        self.database.erase()

    def close(self) -> None:
        if self._database:
            self._database.close()
