"""A real folder, against what Linux does and does not promise."""

import errno
import fcntl
import os
from pathlib import Path
from random import Random

import pytest

from beamloop.net.disk import FolderDisk


def fail(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


def test_half_written_files_do_not_stay_to_fill_the_disk(tmp_path, monkeypatch):
    (tmp_path / "crashed.partial").write_bytes(b"half")
    disk = FolderDisk(tmp_path)
    assert disk.sizes() == {} and [path.name for path in tmp_path.iterdir()] == ["crashed.partial"]
    disk.replace("kept", b"old")
    monkeypatch.setattr(os, "writev", fail)
    with pytest.raises(OSError, match="No space"):
        disk.replace("kept", b"new")
    assert [path.name for path in tmp_path.iterdir()] == ["kept"] and disk.read("kept") == b"old"


def test_the_first_sync_covers_the_names_of_folders_that_somebody_else_has_just_made(tmp_path, monkeypatch):
    folder, synced = tmp_path.resolve() / "data" / "edge0", []
    folder.mkdir(parents=True)
    monkeypatch.setattr(os, "fsync", lambda number: synced.append(Path(f"/proc/self/fd/{number}").resolve()))
    disk = FolderDisk(folder)
    disk.append("log", b"frames")
    disk.sync("log")
    assert {folder, folder.parent, folder.parent.parent} <= set(synced)


def test_short_writes_and_reads_are_carried_on(tmp_path, monkeypatch):
    writev, pread, disk = os.writev, os.pread, FolderDisk(tmp_path)
    monkeypatch.setattr(os, "writev", lambda number, pieces: writev(number, [b"".join(pieces)[:5]]))
    monkeypatch.setattr(os, "pread", lambda number, size, offset: pread(number, min(size, 3), offset))
    disk.append("log", b"abc", b"", b"defghijk", b"lm")
    disk.sync("log")
    assert (disk.read("log"), disk.read("log", 2, 8), disk.read("log", 10, 9)) == (
        b"abcdefghijklm",
        b"cdefghij",
        b"klm",
    )


@pytest.mark.parametrize("refused", [False, True])
def test_large_appends_of_any_size_bypass_the_cache_unless_that_is_refused(tmp_path, monkeypatch, refused):
    disk, random, write, direct, whole = FolderDisk(tmp_path), Random(0), os.write, [], b""
    disk._direct = True

    def note(number, data):
        direct.append(fcntl.fcntl(number, fcntl.F_GETFL) & os.O_DIRECT)
        if refused:
            raise OSError(errno.EINVAL, "Invalid argument")
        return write(number, data)

    monkeypatch.setattr(os, "write", note)
    for sizes in [1 << 20], [5], [72, 0, 700_000, 1], [4000], [9_000_000, 333], [600_000]:
        disk.append("inner/log", *(parts := [random.randbytes(size) for size in sizes]))
        disk.sync("inner/log")
        whole += b"".join(parts)
        assert disk.read("inner/log") == whole
    assert direct and all(direct)


def test_appending_to_a_file_that_was_deleted_fails(tmp_path):
    disk = FolderDisk(tmp_path)
    disk.append("log", b"first")
    disk.sync("log")
    (tmp_path / "log").unlink()
    with pytest.raises(FileNotFoundError):
        disk.append("log", b"second")
