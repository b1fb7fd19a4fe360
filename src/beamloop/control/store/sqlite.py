"""The store's entries in an SQLite file, with a write-ahead log that is synced at every commit."""

import sqlite3
import threading
from pathlib import Path

from beamloop.control.store.protocol import Writes
from beamloop.errors import InputError

FORMAT_VERSION = 1


class SqliteFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._writing = threading.Lock()

    def load(self) -> dict[str, bytes]:
        self.close()
        self._path.parent.mkdir(parents=True, exist_ok=True)
        try:
            self._connection = connection = sqlite3.connect(self._path, timeout=0, check_same_thread=False)
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            if (version := connection.execute("PRAGMA user_version").fetchone()[0]) > FORMAT_VERSION:
                raise InputError(f"{self._path} has the later format {version}. Upgrade beamloop.")
            connection.executescript(
                f"""
                PRAGMA journal_mode = WAL;
                PRAGMA synchronous = FULL;
                PRAGMA user_version = {FORMAT_VERSION};
                CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL);
                """
            )
            return dict(connection.execute("SELECT key, value FROM entries"))
        except sqlite3.Error as error:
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
                        connection.execute("REPLACE INTO entries VALUES (?, ?)", (key, value))
        except sqlite3.Error as error:
            raise OSError(f"{self._path}: {error}") from error
