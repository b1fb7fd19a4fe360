"""A cluster file that is rewritten stays readable by the user whom the nodes run as, and outlasts a loss of power."""

import os

import pytest

from beamloop.config.file import replace_file


@pytest.mark.skipif(os.geteuid() != 0, reason="Only root can give a file to another user.")
def test_a_replaced_file_keeps_its_owner_group_and_mode(tmp_path):
    path = tmp_path / "cluster.toml"
    path.write_bytes(b"old")
    os.chown(path, 1234, 5678)
    path.chmod(0o640)
    replace_file(path, b"new")
    now = path.stat()
    assert (path.read_bytes(), now.st_uid, now.st_gid, now.st_mode & 0o777) == (b"new", 1234, 5678, 0o640)


def test_the_folder_is_synced_once_the_file_has_its_name(tmp_path, monkeypatch):
    path, synced = tmp_path / "cluster.toml", []
    monkeypatch.setattr(os, "fsync", lambda it: synced.append((os.fstat(it).st_ino, path.exists())))
    replace_file(path, b"new")
    assert synced == [(path.stat().st_ino, False), (tmp_path.stat().st_ino, True)]
