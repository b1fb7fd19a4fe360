"""Tells an edge node whether its folder is the one that it last wrote, or a copy, such as a backup that was put back.

The system stamps a file with the time of its last change, and no program can give a copy the same one. So the node
writes a marker file, and notes that time in a second file. Nothing is compared with a clock.

A new owner or a hard link changes that time too. So it also makes an empty folder, which cannot be linked, and notes
when that was made. Either time shows the original.

It writes a new marker every few seconds, because a restore with `rsync` leaves alone the files that have not changed
since the backup. It uses two names in turn, so that after a loss of power the note still fits the marker that it names.
"""

import asyncio
from contextlib import suppress
from typing import NoReturn

import msgspec

from beamloop.net.checked_file import decode_file, encode_line
from beamloop.net.host import Host

NOTE_FILE = "origin"
MARKER_FILES = "origin-marker-0", "origin-marker-1"
MARKER_FOLDER = "origin-marker-folder"
RENEW_EVERY_S = 5.0


class _Note(msgspec.Struct, frozen=True):
    marker: str = ""  # Empty if there is no note, or a damaged one.
    changed_ns: int = 0
    born_ns: int | None = None  # Of `MARKER_FOLDER`.


class FolderOrigin:
    def __init__(self, host: Host) -> None:
        # None for a folder without a note: an empty one, or that of a release before 0.7.
        self.is_copy: bool | None = None
        self._host = host
        self._note = _Note()
        self._is_own = asyncio.Event()

    async def load(self) -> None:
        self.is_copy = await self._host.offload(self._read)
        if self.is_copy is False:
            self._is_own.set()

    def adopt(self) -> None:
        """An agent goes on from this folder, so it no longer matters where it came from."""
        self.is_copy = False
        self._is_own.set()

    async def keep_marked(self) -> NoReturn:
        """A copy stays one until it is adopted, however often its node starts."""
        await self._is_own.wait()
        while True:
            with suppress(OSError):  # The last note still holds.
                await self._host.offload(self.mark)
            await asyncio.sleep(RENEW_EVERY_S)

    def _read(self) -> bool | None:
        disk = self._host.disk
        with suppress(FileNotFoundError):
            self._note = decode_file(disk.read(NOTE_FILE), _Note())
            if self._note.born_ns and self._note.born_ns == disk.born_ns(MARKER_FOLDER):
                return False
            if self._note.marker:
                return disk.changed_ns(self._note.marker) != self._note.changed_ns
        return True if self._note.marker else None

    def mark(self) -> None:
        """Write a new marker, and then its note. It blocks."""
        disk = self._host.disk
        marker = next(name for name in MARKER_FILES if name != self._note.marker)
        disk.replace(marker, b"%d\n" % self._note.changed_ns)  # So its content differs from a backup's too.
        disk.renew_folder(MARKER_FOLDER)
        note = _Note(marker, disk.changed_ns(marker), disk.born_ns(MARKER_FOLDER))
        disk.replace(NOTE_FILE, encode_line(note))
        self._note = note
