"""A thread's time asleep, which stands for the time of the device that it waits for."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

from beamloop.net import scheduling
from beamloop.net.scheduling import thread_times_s, timing_device, waiting_for_device


def device_time_s(function, *arguments):
    return timing_device(function, *arguments)[1]


def compute_for(seconds):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass


def test_only_sleeping_in_a_marked_call_counts():
    assert device_time_s(waiting_for_device()(time.sleep), 0.05) > 0.04
    assert device_time_s(time.sleep, 0.05) == 0
    began = time.monotonic()
    assert device_time_s(waiting_for_device()(compute_for), 0.05) < time.monotonic() - began - 0.04


def test_losing_the_core_between_two_readings_is_no_time_of_the_device(monkeypatch):
    now_s, waited_s, losses_s = 0.0, 0.0, iter([0.0, 0.0, 1.0, 0.0])

    def read_clock_and_lose_the_core():
        nonlocal now_s, waited_s
        read_s, lost_s = now_s, next(losses_s, 0.0)
        now_s, waited_s = now_s + lost_s, waited_s + lost_s
        return read_s

    def sleep():
        nonlocal now_s
        now_s += 2.0

    monkeypatch.setattr(scheduling, "time", SimpleNamespace(monotonic=read_clock_and_lose_the_core))
    monkeypatch.setattr(scheduling, "thread_times_s", lambda: (0.0, waited_s))
    assert [device_time_s(waiting_for_device()(sleep)) for _ in range(3)] == pytest.approx([2.0] * 3)


def test_a_thread_that_ends_leaves_no_file_open():
    before = set(Path("/proc/self/fd").iterdir())
    with ThreadPoolExecutor() as threads:
        threads.submit(thread_times_s).result()
    assert len(set(Path("/proc/self/fd").iterdir())) <= len(before)
