"""Shortages that still cost more than they must, in virtual time."""

import asyncio
import math

import numpy as np
import pytest

from beamloop.edge.node import BEAT_S
from tests.edge.hutch import Hutch
from tests.edge.overload import Overload
from tests.edge.test_faults_in_a_surge import STRIKES_S, struck
from tests.edge.test_shared_machine import CORES, SharedMachine


def short(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    "speed", [1.5, short(0.95, "A lane compresses hits while other frames wait to be searched.")]
)
def test_a_lane_that_has_time_to_search_every_frame_counts_them_all(speed):
    """The busiest lane needs a speed of 1.2, or 0.92 for the search alone."""
    run = Overload("lanes", lambda _: speed, 6, block_frames=64, window_s=1.0)
    assert (run.counted_s < math.inf).mean() > 0.999


@pytest.mark.parametrize(
    "waits", [0, short(0.41, "Lanes drop the frames that they have no processor time for.")]
)
def test_every_frame_is_saved_while_the_cores_wait_for_their_host(waits):
    run = Overload("lanes", lambda _: 1.4 / (1 + waits), 8, block_frames=64, window_s=1.0)
    assert not run.lost.any()


class CrowdedNodes(SharedMachine):
    """The nodes share the lanes' cores, and saving a record costs twice as much as making it."""

    def __init__(self, speed, seconds):
        options = {"block_frames": 64, "threads": CORES, "rows_after_s": math.inf}
        super().__init__("lanes", lambda t: speed if t < seconds else 100, seconds, **options)

    def _prepare(self, node):
        async def save(frames):
            await asyncio.sleep(2 * self._processor_s(self.hit[frames]))

        super()._prepare(node)
        self._slow_intake(node.second_address, self._counted(save))
        self.world.hosts[node.name].processor_times_s = self._times_reader()

    def _at_first_frame(self):
        super()._at_first_frame()
        for lane in self.lanes:  # Their calls take no virtual time, so they cannot measure that.
            lane._threads._waiting = 0.5

    def _times_reader(self):
        """A thread waits for a core while more threads are busy than there are cores."""
        times_s = np.zeros(2)

        def read():
            running = min(CORES / max(self._busy, 1), 1)
            times_s[:] += BEAT_S * np.array([running, 1 - running])
            return tuple(times_s)

        return read


@pytest.mark.parametrize(("load", "seconds"), [(1, 5), (3, 5), (10, 15)])
def test_a_machine_saves_no_less_under_more_load(load, seconds):
    assert CrowdedNodes(3.3 / load, seconds).saved_share(2, seconds) * load > 0.9


class NarrowWayToNodes(Overload):
    """The lanes have cores to spare, and need three quarters of one thread. The nodes say that they lack processors."""

    def _prepare(self, node):
        self._slow_intake(node.second_address, lambda frames: asyncio.sleep(0.1))
        self.world.hosts[node.name].processor_times_s = lambda: (0.0, self.world.now())


def test_a_lane_whose_threads_never_wait_for_a_core_does_not_hold_them_back_for_a_slow_node():
    run = NarrowWayToNodes("lanes", lambda _: 1.6, 6, block_frames=64, window_s=1.0)
    assert run.reduced.all()


class NarrowWayOnABusyMachine(NarrowWayToNodes):
    def _at_first_frame(self):
        super()._at_first_frame()
        for lane in self.lanes:
            lane._threads._waiting = 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A lane does not ask why its records are late.")
def test_a_lane_whose_threads_sometimes_wait_for_a_core_does_not_hold_them_back_for_a_narrow_path():
    run = NarrowWayOnABusyMachine("lanes", lambda _: 1.6, 6, block_frames=64, window_s=1.0)
    assert run.reduced.all()


def test_every_link_carries_second_copies_soon_after_a_restart(monkeypatch):
    hutch = struck(monkeypatch, away_s=1, restart=True)
    assert hutch.hits_saved_per_s(STRIKES_S + 4, 9) > 0.8 * 1500 / 7


class OneDisk(Hutch):
    """Every sync waits for all that any node has written before it."""

    def __init__(self, links):
        self._links, self._free_at = links, 0.0
        super().__init__(times=7, surge_s=1, calm_s=4, end_s=4, hit_bytes=10_000, prepare=OneDisk._share)

    def _share(self):
        for number in range(4):
            self._slow(self.world.disks[f"edge{number}"])

    def _slow(self, disk):
        append, sync = disk.append, disk.sync

        def queued(name, *parts):
            takes_s = sum(memoryview(it).nbytes for it in parts) / self._links / self.links.bytes_per_s[0]
            self._free_at = max(self._free_at, self.world.now()) + takes_s
            append(name, *parts)

        def waiting(name):
            disk.busy_s += max(self._free_at - self.world.now(), 0)
            sync(name)

        disk.append, disk.sync = queued, waiting


@pytest.mark.parametrize("links", [400, short(20, "First copies take the disk that second copies need.")])
def test_nodes_that_share_a_disk_fill_a_narrower_network_with_pixels(links):
    """The disk is as fast as so many links. Eight would do for both copies of all that the network carries."""
    assert OneDisk(links).hits_saved_per_s(2, 4) > 0.8 * 1500 / 7
