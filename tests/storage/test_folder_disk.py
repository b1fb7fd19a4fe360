"""A real folder, against what Linux does and does not promise."""

import ctypes
import errno
import mmap
import os
import resource
from pathlib import Path
from random import Random

import pytest

from beamloop.net import compiled
from beamloop.net.disk import DIRECT_FROM_BYTES, FolderDisk
from beamloop.net.steps import in_steps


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


def commit(disk, name, *parts):
    compiled.load()
    in_steps(disk.commit)(name, list(map(memoryview, parts)))


def is_cached(path, offset):
    found = ctypes.c_ubyte()
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapped:
        page = ctypes.addressof(ctypes.c_char.from_buffer(mapped, offset - offset % mmap.PAGESIZE))
        assert not ctypes.CDLL(None).mincore(ctypes.c_void_p(page), 1, ctypes.byref(found))
    return bool(found.value & 1)


@pytest.mark.parametrize("refused", [False, True])
def test_large_commits_of_any_size_bypass_the_cache_unless_that_is_refused(tmp_path, refused):
    disk, random, whole = FolderDisk(tmp_path), Random(0), b""
    commit(disk, "first")
    offered = disk._direct
    if refused:  # No device takes a buffer at an odd address.
        disk._aligned.append(memoryview(disk._aligned_buffer())[1:])
    for sizes in [1 << 20], [5], [72, 0, 700_000, 1], [4000], [9_000_000, 333], [600_000], [3] * 3000:
        commit(disk, "inner/log", *(parts := [random.randbytes(size) for size in sizes]))
        whole += b"".join(parts)
        if offered and not refused and sum(sizes) >= DIRECT_FROM_BYTES:
            assert not is_cached(tmp_path / "inner/log", len(whole) - 300_000)
        assert disk.read("inner/log") == whole
    assert disk._direct == (offered and not refused)


@pytest.mark.parametrize("size_bytes", [100_000, 3_000_000])
def test_a_commit_that_is_written_only_in_part_raises_the_system_s_error(tmp_path, size_bytes):
    commit(disk := FolderDisk(tmp_path), "log", b"first")
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (16 * 4096, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            commit(disk, "log", bytes(size_bytes))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_a_commit_whose_sync_fails_raises_the_system_s_error(tmp_path):
    (tmp_path / "log").symlink_to(os.devnull)  # It takes any write, and refuses to be synced.
    with pytest.raises(OSError, match="Invalid argument"):
        commit(FolderDisk(tmp_path), "log", b"frames")


def test_appending_to_a_file_that_was_deleted_fails(tmp_path):
    disk = FolderDisk(tmp_path)
    disk.append("log", b"first")
    disk.sync("log")
    (tmp_path / "log").unlink()
    with pytest.raises(FileNotFoundError):
        disk.append("log", b"second")
    with pytest.raises(FileNotFoundError):
        commit(disk, "log", b"second")
