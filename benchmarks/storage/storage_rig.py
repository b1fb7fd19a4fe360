"""What the storage benchmarks share: real edge and archive processes whose disks are filled beforehand."""

import argparse
import asyncio
import random
import tempfile
from contextlib import asynccontextmanager
from pathlib import Path

import numpy as np

from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.model.records import PEAK, ROW, BatchId, Kind, Records
from beamloop.net.access import folder_of
from beamloop.net.disk import FolderDisk
from beamloop.sim.launch import Rig
from beamloop.sim.scenario import parse_scenario
from beamloop.sim.site import Secrets, write_site
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.offline import read_folder
from beamloop.storage.segment import segment_name, write
from beamloop.storage.space import MAX_SEGMENT_BYTES
from beamloop.storage.streams import new_stream

NOISE = memoryview(random.randbytes(16 << 20))


def parse_options(description, **defaults):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name, default in {**defaults, "data": tempfile.gettempdir()}.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    return parser.parse_args()


@asynccontextmanager
async def storage_rig(options, edges, archives=0, link=None):
    addresses = free_addresses()
    nodes = local_nodes({"edge": edges, "archive": archives}, addresses)
    with tempfile.TemporaryDirectory(dir=options.data) as folder:
        cluster_file = write_site(Path(folder), Secrets(parse_scenario("")), nodes, next(addresses))
        async with Rig(cluster_file, addresses, link) as rig:
            yield rig


def records_of(pixel_bytes):
    start = random.randrange(len(NOISE) - pixel_bytes)
    return Records(
        Kind.FRAMES, 1, np.zeros(40, ROW), np.zeros(1000, PEAK), NOISE[start : start + pixel_bytes]
    )


def fill(cluster, names, place, total_bytes, batch_bytes):
    """Give these nodes one writer's batches, which range from a fifth to nine fifths of `batch_bytes`."""
    stream, written = new_stream(random.Random(), Kind.FRAMES, place), BatchSet()
    for number in range(max(1, round(total_bytes / MAX_SEGMENT_BYTES))):
        batches, size_bytes = [], 0
        while size_bytes < MAX_SEGMENT_BYTES:
            records = records_of(int(batch_bytes * random.uniform(0.2, 1.8)))
            batches.append(batch := Batch.of(BatchId(stream, len(written)), [records]))
            written.add(batch.header.id)
            size_bytes += batch.header.size_bytes
        for name in names:
            disk, file = FolderDisk(folder_of(cluster, name)), segment_name(number, random.getrandbits(64))
            write(disk, file, batches)
    return written


def intact_on(cluster, node):
    return BatchSet.of(stored.id for stored in read_folder(folder_of(cluster, node.name)) if stored.whole)


async def time_calls(call, times_s, period_s=0.01):
    """Start `call` at a steady rate, however long each takes, until cancelled."""
    clock = asyncio.get_running_loop().time

    async def timed():
        began = clock()
        await call()
        times_s.append(clock() - began)

    async with asyncio.TaskGroup() as tasks:
        while True:
            tasks.create_task(timed())
            await asyncio.sleep(period_s)


def in_ms(times_s):
    return "median {:.0f}, p99 {:.0f}, most {:.0f} ms".format(*1000 * np.percentile(times_s, [50, 99, 100]))
