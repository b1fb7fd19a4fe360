"""Processes that need one kernel wait for the one that compiles it."""

import fcntl
import threading
import time

from beamloop.science.compile import kernel_cache
from beamloop.science.compile.kernel_cache import NOTES_VARIABLE, progress_in, turn_to_compile


def test_a_compilation_that_outlasts_the_patience_is_waited_for(tmp_path, monkeypatch):
    monkeypatch.setattr(kernel_cache, "TURN_PATIENCE_S", 1.5)
    order = []

    def second():
        with turn_to_compile(tmp_path, "kernel"):
            order.append("second")

    with turn_to_compile(tmp_path, "kernel"):
        (thread := threading.Thread(target=second)).start()
        time.sleep(2.5)
        order.append("first")
    thread.join()
    assert order == ["first", "second"]


def test_a_holder_that_gives_no_sign_of_life_is_not_waited_for(tmp_path, monkeypatch):
    monkeypatch.setattr(kernel_cache, "TURN_PATIENCE_S", 0.2)
    with (tmp_path / "kernel.lock").open("ab") as paused:
        fcntl.flock(paused, fcntl.LOCK_EX)
        began = time.monotonic()
        with turn_to_compile(tmp_path, "kernel"):
            assert 0.2 <= time.monotonic() - began < 10


def test_the_user_is_told_what_is_being_compiled(tmp_path, monkeypatch):
    monkeypatch.setenv(NOTES_VARIABLE, str(notes := tmp_path / "notes"))
    (folder := tmp_path / "finder-cpu-digest").mkdir()
    assert progress_in(notes) == ""
    with turn_to_compile(folder, "kernel"):
        assert progress_in(notes) == "Kernels compiled: 0, and now finder. "
    with turn_to_compile(folder, "kernel"):  # Another process, which then finds it in the cache.
        assert progress_in(notes) == "Kernels compiled: 1. "
