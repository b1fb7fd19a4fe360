"""A storage node that holds hundreds of terabytes: its time to start, its memory and the stalls of its event loop.

    python -m benchmarks.storage.storage_upkeep --data /dev/shm/old-archive --terabytes 200
    python -m benchmarks.storage.storage_upkeep --data /dev/shm/old-edge --terabytes 10 --role edge

Batches hold two to four hits of 1.15 MB, from 16 edge nodes. The folders, the names and sizes of the segments, and the
summaries are real. The segments are links to one sparse file, and the disk makes up their batches and indexes when they
are read. The node saves 100 MB/s, serves old batches from all over the log, and scrubs. As an edge node it hears that
everything is archived, so it also trims as fast as it can. A folder that is there already is used again.

With `--flat` the files lie as release 0.2.2 left them, and that release can be measured too.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import random
import resource
import time
from functools import cache, cached_property, partial
from pathlib import Path

import numpy as np
import uvloop

from beamloop.config.cluster import Node
from beamloop.deploy import process
from beamloop.deploy.layout import free_addresses
from beamloop.model.records import PEAK, ROW, BatchId, Kind, Records
from beamloop.net.calls import Caller, Done, Router
from beamloop.net.disk import FolderDisk
from beamloop.net.real import RealHost
from beamloop.storage import protocol
from beamloop.storage import segment as files
from beamloop.storage.batch import Batch, parse_all
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import AskHoldings, CopyBatches, FetchBatches, Holdings
from beamloop.storage.service import Storage
from beamloop.storage.streams import new_stream

HIT_BYTES, PEAKS_A_HIT = 1_150_000, 100
HITS = [2, 3, 4] * 6 + [3, 3]  # In each batch of a segment.
STREAMS = [new_stream(random.Random(place), Kind.FRAMES, place) for place in range(16)]
MADE_UP = "-0000000000000000"
LINKS_A_FILE = 1024


def records_of(n_hits):
    rows = np.zeros(n_hits, ROW)
    rows["pixel_bytes"], rows["n_peaks"] = HIT_BYTES, PEAKS_A_HIT
    return Records(Kind.FRAMES, 1, rows, np.zeros(n_hits * PEAKS_A_HIT, PEAK), bytes(n_hits * HIT_BYTES))


MODELS = {n_hits: Batch.of(BatchId(0, 0), [records_of(n_hits)]) for n_hits in set(HITS)}
OFFSETS = [0, *itertools.accumulate(MODELS[n_hits].header.size_bytes for n_hits in HITS)]


def id_of(number):
    return BatchId(STREAMS[number % len(STREAMS)], number // len(STREAMS))


def header_of(place, slot):
    stream, sequence = id_of(place * len(HITS) + slot)
    return MODELS[HITS[slot]].header._replace(stream=stream, sequence=sequence)


class MadeUpDisk(FolderDisk):
    def read(self, name, offset=0, size=None):
        if MADE_UP not in name or name.endswith(files.PARITY_SUFFIX):
            return super().read(name, offset, size)
        place = files.place_of(name)
        if name.endswith(files.INDEX_SUFFIX):
            segment = files.Segment(name, unindexed=bytearray())
            for slot in range(len(HITS)):
                segment.grow(header_of(place, slot))
            files.write_index(index := Catcher(), name, bytes(segment.unindexed))
            return index.data
        end, parts = OFFSETS[-1] if size is None else offset + size, []
        for slot in range(OFFSETS.index(offset), len(HITS)):
            model = MODELS[HITS[slot]]
            parts += [header_of(place, slot).pack(), model.table] * (OFFSETS[slot] < end)
            parts += [pixels.obj for pixels in model.pixels] * (OFFSETS[slot + 1] <= end)
        return b"".join(parts)  # Plain bytes are joined without the GIL, as a file is read.

    def gather(self, name, spans):
        return [self.read(name, *span) for span in spans] if MADE_UP in name else super().gather(name, spans)

    def free_bytes(self):
        return 1 << 50


class Catcher:
    def replace(self, _, *parts):
        self.data = b"".join(parts)


class MadeUpHost(RealHost):
    @cached_property
    def disk(self):
        return MadeUpDisk(self.folder)


@cache
def ranges_of(slots):
    """Of a segment whose first batch is in this stream."""
    return list(BatchSet.of(id_of(slots + slot) for slot in range(len(HITS))).ranges())


def write_volume(folder, flat, places):
    segments, first = [], None
    for place in places:
        name = files.segment_name(place, 0).rpartition("/")[2] if flat else files.segment_name(place, 0)
        if first is None:
            (first := folder / name).parent.mkdir(exist_ok=True)
            with first.open("wb") as file:
                file.truncate(OFFSETS[-1])
        else:
            os.link(first, f"{folder}/{name}")
        laps, slots = divmod(place * len(HITS), len(STREAMS))
        ids = BatchSet()
        ids.bounds = {stream: [laps + low, laps + high] for stream, low, high in ranges_of(slots)}
        segments.append(files.Segment(name, OFFSETS[-1], sum(HITS) * HIT_BYTES, ids, ids))
    if not flat and (number := files.volume_of(name)):
        from beamloop.storage.segments import summary

        disk = FolderDisk(folder)
        disk._prepared = True  # Or it would clear away the files that the other processes are writing.
        stamp = disk.stamp(files.folder_of(number))
        summary.write_summary(disk, number, stamp, {one.name: one.size_bytes for one in segments}, segments)


async def keep_log(options, nodes, spawned_at, results):
    storage = Storage(MadeUpHost(nodes[0].name, options.data), nodes[0], nodes)
    running = asyncio.create_task(storage.run())
    await storage.opened.wait()
    results.put(time.monotonic() - spawned_at)

    async def save():
        while True:
            await asyncio.gather(asyncio.sleep(0.033), storage.writer.save([records]))
            storage.gauges()

    await asyncio.sleep(1)
    records, stalls_s, cpu_s = records_of(3), [], time.process_time()
    saving, end = asyncio.create_task(save()), time.monotonic() + options.seconds
    while (began := time.monotonic()) < end:
        loop_s, queued_s = time.thread_time(), run_queue_s()
        await asyncio.sleep(0.001)
        stalls_s.append((time.monotonic() - began, time.thread_time() - loop_s, run_queue_s() - queued_s))
    assert not running.done() and not storage.log.damaged_batches
    results.put((np.array(stalls_s), time.process_time() - cpu_s, storage.gauges(), saving.done()))
    results.put(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024)
    await asyncio.sleep(600)


def run_queue_s():
    """How long this thread has waited for a core."""
    return int(os.pread(schedstat(), 100, 0).split()[1]) / 1e9


@cache
def schedstat():
    return os.open("/proc/thread-self/schedstat", os.O_RDONLY)


def run_node(options, *arguments):
    if tune_for := getattr(process, "tune_for", None):  # Release 0.2.2 can be measured too.
        tune_for(options.role)
    uvloop.run(keep_log(options, *arguments))


async def measure(options, n_batches):
    """This process stands in for the partner, which claims to hold everything, and for those who ask."""
    addresses, spawn = free_addresses(), multiprocessing.get_context("spawn")
    nodes = [Node(f"{options.role}{n}", options.role, next(addresses)) for n in range(2)]
    host, router, results, held = RealHost("partner"), Router(), spawn.Queue(), BatchSet()
    caller, fetches_s = Caller(host, nodes[0].address), []

    async def holdings(*_):
        return Holdings(nodes[1].name, held, held, BatchSet(), accepting=True)

    async def copy(*_):
        return Done()

    async def ask():
        nonlocal held
        while True:
            question = AskHoldings(held if options.role == "edge" else None, time.monotonic())
            held = (await caller.call(question, Holdings, timeout_s=30)).batches
            held = BatchSet({stream: [0, 1 << 40] for stream in held.bounds})
            began, wanted = time.monotonic(), id_of(random.randrange(n_batches))
            packet = await caller.exchange(FetchBatches([wanted], options.role != "edge"), timeout_s=30)
            assert [one.header.id for one in parse_all(packet.payload) if one.pixels_intact()] == [wanted]
            fetches_s.append(time.monotonic() - began)
            await asyncio.sleep(0.2)

    held = BatchSet({stream: [0, 1 << 40] for stream in STREAMS})
    router.call(AskHoldings, holdings)
    router.call(CopyBatches, copy)
    router.call(getattr(protocol, "CopyFromArchive", CopyBatches), copy)  # Release 0.2.2 has only the one.
    node = spawn.Process(target=run_node, args=(options, nodes, time.monotonic(), results), daemon=True)
    result = partial(asyncio.to_thread, results.get, timeout=600)
    async with host.listen(nodes[1].address, router), asyncio.TaskGroup() as tasks:
        node.start()
        start_s = await result()
        await asyncio.sleep(0.5)
        asking = tasks.create_task(ask())
        (stalls_s, cpu_s, gauges, failed), resident_bytes = await result(), await result()
        asking.cancel()
    node.kill()
    assert gauges["stored_batches"] >= n_batches
    late, working, queued = 1000 * stalls_s.T
    print(
        f"{gauges['stored_bytes'] / 1e12:.1f} TB, {gauges['stored_batches']} batches: start {start_s:.1f} s, "
        f"{resident_bytes / 1e6:.0f} MB at most, {cpu_s / options.seconds:.2f} cores, "
        f"{gauges['trimmed_bytes_total'] / 1e9:.0f} GB trimmed{', and a save failed' * failed}\n"
        f"longest turn of the loop: {late.max():.0f} ms, {(late - queued).max():.0f} ms without its wait for a core, "
        f"{working.max():.0f} ms of its own work\n"
        f"fetching an old batch: median {1000 * np.median(fetches_s):.0f} ms, at most {1000 * max(fetches_s):.0f} ms"
    )


def main(options):
    n_segments = int(options.terabytes * 1e12 / OFFSETS[-1])
    if not options.data.exists():
        options.data.mkdir(parents=True)
        volumes = [range(n_segments)[at : at + LINKS_A_FILE] for at in range(0, n_segments, LINKS_A_FILE)]
        with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
            pool.map(partial(write_volume, options.data, options.flat), volumes)
    uvloop.run(measure(options, n_segments * len(HITS)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--terabytes", type=float, default=200)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--role", choices=["archive", "edge"], default="archive")
    parser.add_argument("--flat", action="store_true")
    main(parser.parse_args())
