"""The store's entries in an SQLite file, with a write-ahead log that is synced at every commit.

A damaged file is set aside. The store then starts empty, and is rebuilt from the control log.
"""

import logging
import sqlite3
import threading
from contextlib import suppress
from pathlib import Path

import xxhash

from beamloop.control.store.protocol import Writes
from beamloop.errors import InputError

log = logging.getLogger(__name__)

FORMAT_VERSION = 1  # A later one must differ from it in two bits or more, or it is taken for a flipped bit.
_DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_WRITE_VERSION = slice(18, 19)  # Of the file's header. Above 2, SQLite takes the file for read-only.


def _checksum(key: str, value: bytes) -> bytes:
    return xxhash.xxh3_64_digest(key.encode() + b"\0" + value)


class SqliteFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._writing = threading.Lock()

    def load(self) -> dict[str, bytes]:
        self.close()
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with suppress(FileNotFoundError), self._path.open("rb") as file:
            if file.read(100)[_WRITE_VERSION] > b"\x02":
                return self._begin_again("its header is wrong")
        try:
            self._connection = connection = sqlite3.connect(self._path, timeout=0, check_same_thread=False)
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            version = connection.execute("PRAGMA user_version").fetchone()[0]
            if version > FORMAT_VERSION and (version ^ FORMAT_VERSION).bit_count() > 1:
                raise InputError(f"{self._path} has the later format {version}. Upgrade beamloop.")
            connection.executescript(
                f"""
                PRAGMA journal_mode = WAL;
                PRAGMA synchronous = FULL;
                PRAGMA user_version = {FORMAT_VERSION};
                CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB, checksum BLOB);
                """
            )
            rows = connection.execute("SELECT key, value, checksum FROM entries").fetchall()
            if connection.execute("PRAGMA integrity_check").fetchone() != ("ok",) or any(
                not isinstance(value, bytes) or _checksum(str(key), value) != checksum
                for key, value, checksum in rows
            ):
                return self._begin_again("it fails its checksums")
            return {key: value for key, value, _ in rows}
        except UnicodeDecodeError:  # SQLite's complaint quotes the damaged schema.
            return self._begin_again("its schema is unreadable")
        except sqlite3.Error as error:
            if getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF in _DAMAGE:
                return self._begin_again(str(error))
            raise OSError(f"{self._path}: {error}") from error

    def close(self) -> None:
        with self._writing:
            if self._connection is not None:
                self._connection.close()

    def write(self, writes: Writes) -> None:
        if (connection := self._connection) is None:
            raise RuntimeError("The file is written before it was loaded.")
        try:
            with self._writing, connection:
                for key, value in writes.items():
                    if value is None:
                        connection.execute("DELETE FROM entries WHERE key = ?", (key,))
                    else:
                        connection.execute(
                            "REPLACE INTO entries VALUES (?, ?, ?)", (key, value, _checksum(key, value))
                        )
        except sqlite3.Error as error:
            raise OSError(f"{self._path}: {error}") from error

    def _begin_again(self, damage: str) -> dict[str, bytes]:
        self.close()
        log.error("%s is damaged (%s). It is kept as .damaged, and the store is rebuilt.", self._path, damage)
        for suffix in ("-wal", ""):
            with suppress(FileNotFoundError):
                Path(f"{self._path}{suffix}").replace(f"{self._path}.damaged{suffix}")
        return self.load()
