"""An estimate of the rate that a machine with edge nodes can save for good, which `up` prints.

The disk is timed. The processor's costs were measured on Zen 3 with every core busy, and scale with the size of a
frame (journal/the-lane-at-the-limit.md).
"""

import math
import os
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from beamloop.config.cluster import Cluster, Node
from beamloop.deploy.edge_disks import nearest_existing
from beamloop.errors import InputError
from beamloop.net.access import folder_of
from beamloop.net.hanging_disks import look_at
from beamloop.science.geometry import geometry_for

FASTEST_FRAME_S = 1e-4  # However small a frame is, its row takes a core about so long.
# For each megapixel, in a lane and two edge nodes together.
FRAME_CPU_S, HIT_EXTRA_CPU_S, HIT_BYTES = 0.8e-3, 3.45e-3, 0.27e6
NODE_BYTES_PER_S = 0.9e9  # Of its own hits. One node's process takes no more, however many cores there are.
USABLE_SHARE = 0.8  # Of cores or disk. The rest allows for uneven lanes, and for the archive catching up.
HIT_RATES = 0.02, 0.6
PROBE_S, PROBE_STEP_BYTES, MOST_PROBE_STEPS = 0.2, 8 << 20, 8


class Rate(NamedTuple):
    frames_per_s: float
    limit: str


def rate_held(
    megapixels: float, hit_rate: float, cores: int, disk_bytes_per_s: float, nodes: int = 1
) -> Rate:
    """The disk takes as many second copies as first ones."""
    by_cores = cores / (FASTEST_FRAME_S + megapixels * (FRAME_CPU_S + hit_rate * HIT_EXTRA_CPU_S))
    frame_bytes = megapixels * hit_rate * HIT_BYTES
    return min(
        Rate(USABLE_SHARE * by_cores, "cores"),
        Rate(USABLE_SHARE * disk_bytes_per_s / (2 * frame_bytes), "disk"),
        Rate(nodes * NODE_BYTES_PER_S / frame_bytes, "number of edge nodes"),
    )


def rate_held_here(cluster: Cluster, nodes_here: list[Node]) -> str:
    """Of the disks that work. Empty without any, or if the geometry cannot be used. The node then says why."""
    own = (folder_of(cluster, node.name) for node in nodes_here if node.role == "edge")
    folders = look_at(own, lambda folder: ((near := nearest_existing(folder)).stat().st_dev, near)).values()
    if not folders:
        return ""
    try:
        rows, columns = geometry_for(cluster).shape
    except InputError:
        return ""
    if not (bytes_per_s := sum(look_at(dict(folders).values(), write_speed).values())):
        return ""
    cores = len(os.sched_getaffinity(0))
    rates = {
        share: rate_held(rows * columns / 1e6, share, cores, bytes_per_s, len(folders)) for share in HIT_RATES
    }
    held = ", and ".join(
        f"{_two_digits(rate.frames_per_s):,.0f} frames/s at {share:.0%} hits (limited by its {rate.limit})"
        for share, rate in rates.items()
    )
    return (
        f"This machine has {cores} cores, and its disk writes {bytes_per_s / 1e6:,.0f} MB/s. With its lanes on it, it "
        f"should hold at most about {held}, for frames of {rows} x {columns}."
    )


def write_speed(folder: Path) -> float:
    """The bytes a second that a nameless file there takes, with its syncs."""
    data, began, steps = os.urandom(PROBE_STEP_BYTES), time.monotonic(), 0
    with tempfile.TemporaryFile(dir=folder) as file:
        while steps < MOST_PROBE_STEPS and time.monotonic() < began + PROBE_S:
            file.write(data)
            os.fdatasync(file)
            steps += 1
        return max(steps, 1) * len(data) / (time.monotonic() - began)


def _two_digits(number: float) -> float:
    return round(number, 1 - math.floor(math.log10(number)))
