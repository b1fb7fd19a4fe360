"""An edge node's time to start, and its memory, with an empty disk and after a whole shift.

    python -m benchmarks.edge.edge_restart

A shift leaves one of 16 nodes about 9 million batches: its own and its partner's, frames and outcomes. A start reads
only the indexes and the segment that was open, so those are real, and the other segments are sparse files.
"""

import asyncio
import random
import time
from pathlib import Path

import numpy as np

from beamloop.model.records import Kind
from beamloop.net.access import folder_of
from beamloop.net.disk import FolderDisk
from beamloop.storage.segment import ENTRY, INDEX_SUFFIX, segment_name, write_index
from beamloop.storage.streams import new_stream
from benchmarks.storage.storage_rig import fill, parse_options, storage_rig

BATCH_BYTES = 4000


def write_shift(folder, options):
    disk, each = FolderDisk(folder), options.batches // options.segments
    streams = np.array([new_stream(random.Random(), Kind.FRAMES, place) for place in range(4)])
    entries, places = np.zeros(each, ENTRY), np.arange(each)
    entries["stream"], entries["offset"], entries["table_end"] = (
        streams[places % 4],
        places * BATCH_BYTES,
        BATCH_BYTES,
    )
    for number in range(options.segments):
        entries["sequence"] = number * -(-each // 4) + places // 4
        with (folder / (name := segment_name(number + 1, number))).open("wb") as file:
            file.truncate(each * BATCH_BYTES)
        write_index(disk, name, entries.tobytes())
    return each * options.segments


async def time_start(rig, node):
    began, answered_s = time.monotonic(), None
    rig.start(node.name, rig.command(node))
    while not ((health := await rig.health(node)) and health.ready):
        answered_s = answered_s or (health and time.monotonic() - began)
        await asyncio.sleep(0.02)
    ready_s = time.monotonic() - began
    resident_mb = int(Path(f"/proc/{rig.processes[node.name].pid}/statm").read_text().split()[1]) * 4096 / 1e6
    await rig.stop(node.name, kill=True)
    batches = health.gauges["stored_batches"]
    times = f"serves its log after {answered_s or ready_s:.2f} s, frames after {ready_s:.2f} s"
    print(f"{batches:.0f} batches: {times}, {resident_mb:.0f} MB")
    return batches


async def main(options):
    async with storage_rig(options, edges=2) as rig:
        node, partner = rig.cluster.nodes("edge")
        rig.start_all([partner])
        await time_start(rig, node)
        await time_start(rig, node)
        written = len(fill(rig.cluster, [node.name], 0, 1, 450_000))
        for index in folder_of(rig.cluster, node.name).glob(f"*{INDEX_SUFFIX}"):
            index.unlink()
        written += write_shift(folder_of(rig.cluster, node.name), options)
        assert await time_start(rig, node) >= written


if __name__ == "__main__":
    asyncio.run(main(parse_options(__doc__, batches=9_000_000, segments=1000)))
