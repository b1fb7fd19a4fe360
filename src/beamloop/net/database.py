"""Rows of bytes in an SQLite file, each under a table's name and a number, compressed and with a checksum.

The file only holds what can be worked out again. So damage raises `CheckpointDamaged`, and is never repaired. A read
that fails for another reason raises a plain `Corrupt`, and the file may be opened again.
One thread may read while another writes. A read sees whole commits.
"""

import errno
import sqlite3
import threading
from collections.abc import Generator, Iterable, Iterator
from contextlib import closing, contextmanager

import xxhash
import zstandard

from beamloop.errors import Corrupt
from beamloop.net.host import Disk
from beamloop.net.wire import Buffer

Row = tuple[str, int, bytes]  # A table, a key, and a value as `sealed` gives it.

_SCHEMA = "CREATE TABLE IF NOT EXISTS rows (name TEXT, key INTEGER, value BLOB, PRIMARY KEY (name, key))"
_NOT_DAMAGE = {
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_PROTOCOL,
}


class CheckpointDamaged(Corrupt):
    """The file is proven to be of no use: it is damaged, or of another release or another past."""


def sealed(table: str, key: int, value: Buffer) -> Row:
    packed = zstandard.compress(value, 1)
    return table, key, _checksum(table, key, packed) + packed


def is_sound(table: str, key: int, value: bytes) -> bool:
    return value[:8] == _checksum(table, key, value[8:])


def _checksum(table: str, key: int, packed: bytes) -> bytes:
    return xxhash.xxh3_64_digest(packed, seed=xxhash.xxh3_64_intdigest(f"{table} {key}".encode()))


class Database:
    def __init__(self, disk: Disk, name: str) -> None:
        self.name = name
        self.fault: Corrupt | None = None  # Of a read. Every later commit raises it.
        self._disk = disk
        self._reader: sqlite3.Connection | None = None
        self._writer: sqlite3.Connection | None = None
        self._reading, self._writing = threading.Lock(), threading.Lock()
        self._closed = False

    def exists(self) -> bool:
        """Whether anything was ever committed. An `OSError` says that the disk has failed."""
        try:
            if self._closed or (self._reader is None and self.name not in self._disk.sizes()):
                return False
        except OSError as error:
            if error.errno not in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
                raise
            raise Corrupt(f"{self.name} cannot be looked for: {error}") from None
        with self._read():
            return bool(self._connected().execute("SELECT name FROM sqlite_master").fetchall())

    def read(self, table: str, key: int) -> bytes:
        """A row that is known to have been committed."""
        with self._read():
            query = "SELECT value FROM rows WHERE name = ? AND key = ?"
            found = self._connected().execute(query, (table, key)).fetchall()
        value = found[0][0] if found else None
        if not isinstance(value, bytes) or not is_sound(table, key, value):
            raise self._damaged(f"row {key} of {table!r} is missing, or fails its checksum")
        return zstandard.decompress(value[8:])

    def add(self, rows: Iterable[Row]) -> None:
        """Write rows that count from the next `commit` on."""
        with self._transaction() as writer:
            writer.executemany("REPLACE INTO rows VALUES (?, ?, ?)", rows)

    def clear(self) -> None:
        """The rows so far go with the next `commit`."""
        with self._transaction() as writer:
            writer.execute("DELETE FROM rows")

    def commit(self) -> None:
        """After an `OSError` from this or from `add`, the file holds the last commit."""
        with self._transaction() as writer:
            writer.commit()

    def rollback(self) -> None:
        with self._writing:
            if self._writer:
                self._writer.close()
            self._writer = None

    def all_rows(self, portion_bytes: int) -> Generator[list[Row], None, None]:
        """Every row of one commit, in portions. An `OSError` from it concerns no other reader."""
        with self._errors(), closing(self._disk.database(self.name)) as connection:
            portion, size_bytes = [], 0
            for row in connection.execute("SELECT name, key, value FROM rows"):
                if tuple(map(type, row)) != (str, int, bytes):
                    raise self._damaged("a row has the wrong types")
                portion.append(row)
                if (size_bytes := size_bytes + len(row[2])) >= portion_bytes:
                    yield portion
                    portion, size_bytes = [], 0
            yield portion

    def erase(self) -> None:
        """If the file cannot be removed, it counts as empty, and every write fails."""
        self._disconnect()
        self.fault = None
        try:
            for suffix in ("-wal", "-shm", ""):
                self._disk.remove(self.name + suffix)
        except OSError:
            self._closed = True

    def close(self) -> None:
        """It waits for a write that is under way, and no other can follow."""
        self._closed = True
        self._disconnect()

    def _disconnect(self) -> None:
        with self._reading, self._writing:
            for connection in filter(None, (self._reader, self._writer)):
                connection.close()
            self._reader = self._writer = None

    def _connected(self) -> sqlite3.Connection:
        self._reader = self._reader or self._disk.database(self.name)
        return self._reader

    @contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        if self.fault:
            raise self.fault
        try:
            with self._writing, self._errors():
                if self._closed:
                    raise OSError(f"{self.name} cannot be written")
                self._writer = writer = self._writer or self._disk.database(self.name)
                if not writer.in_transaction:
                    writer.execute("BEGIN")
                    writer.execute(_SCHEMA)
                yield writer
        except OSError:
            self.rollback()
            raise

    @contextmanager
    def _read(self) -> Iterator[None]:
        try:
            with self._reading, self._errors():
                yield
        except OSError as error:
            self.fault = self.fault or Corrupt(f"{self.name} cannot be read for now: {error}")
            raise self.fault from None

    @contextmanager
    def _errors(self) -> Iterator[None]:
        """Errors that may pass, such as a lack of room, memory or file descriptors, become an `OSError`."""
        try:
            yield
        except (sqlite3.Error, UnicodeDecodeError, MemoryError) as error:
            if isinstance(error, MemoryError) or getattr(error, "sqlite_errorcode", 0) & 0xFF in _NOT_DAMAGE:
                raise OSError(f"{self.name}: {error}") from None
            raise self._damaged(str(error)) from None

    def _damaged(self, reason: str) -> Corrupt:
        self.fault = CheckpointDamaged(f"{self.name} is damaged: {reason}")
        return self.fault
