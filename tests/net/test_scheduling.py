"""A thread's time asleep, which stands for the time of the device that it waits for."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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


def test_a_thread_that_ends_leaves_no_file_open():
    before = set(Path("/proc/self/fd").iterdir())
    with ThreadPoolExecutor() as threads:
        threads.submit(thread_times_s).result()
    assert len(set(Path("/proc/self/fd").iterdir())) <= len(before)
