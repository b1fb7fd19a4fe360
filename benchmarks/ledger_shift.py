"""A whole shift through a real ledger, faster than real time: memory, restart time, and the age of an epoch.

    python benchmarks/ledger_shift.py --rows 432000000 --epochs 1400 --hits 0.02

Two stand-in edge logs make each batch from its id, so the rows need no disk. Epochs have uneven lengths, a batch in
twenty comes twice, and each hit's outcome follows two seconds of frames later. At the end the ledger is killed and
started again, a standby joins with an empty disk and takes over,
and every epoch's counts are checked against the truth.
"""

import argparse
import asyncio
import multiprocessing
import random
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import uvloop
from ledger_rig import Truth, Watcher, cpu_s, helpers, make_cluster, memory_mb, until

from beamloop.control.epoch_map import map_writes
from beamloop.control.store import open_store
from beamloop.deploy.supervisor import Supervisor
from beamloop.ledger import queries
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import BatchId
from beamloop.net.access import folder_of, host_in
from beamloop.net.calls import Caller, Router
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import AskHoldings, Followed, FollowLog, Holdings

RATE_HZ = 10_000
BLOCK_FRAMES = 2000
FRAMES, AGAIN, OUTCOMES = 11, 12, 13  # Streams.
AGAIN_ONE_IN = 20
OUTCOME_DELAY_BLOCKS = 10
AHEAD_FRAMES = 300_000  # The detector stays this far ahead of the published result.


def held(blocks, total):
    batches = BatchSet()
    batches.add_range(FRAMES, 0, blocks)
    batches.add_range(AGAIN, 0, blocks // AGAIN_ONE_IN)
    batches.add_range(OUTCOMES, 0, blocks if blocks == total else blocks - OUTCOME_DELAY_BLOCKS)
    return batches


def parts_of(batch, truth):
    block = batch.sequence * (AGAIN_ONE_IN if batch.stream == AGAIN else 1)
    frames = np.arange(block * BLOCK_FRAMES, (block + 1) * BLOCK_FRAMES)
    records = (
        truth.outcomes(frames[truth.draw(frames) < 1]) if batch.stream == OUTCOMES else truth.frames(frames)
    )
    return Batch.of(BatchId(*batch), [records]).parts()


def serve_log(cluster, node, options, blocks):
    truth, total = Truth(options.seed, options.hits, RATE_HZ), options.rows // BLOCK_FRAMES

    async def feed(request, connection):
        while True:
            due = sorted(held(blocks.value, total) - request.have, key=lambda batch: batch.sequence)[:40]
            connection.send(Followed(len(due) < 40), *(part for one in due for part in parts_of(one, truth)))
            request.have.update(BatchSet.of(due))
            await connection.drain()
            await asyncio.sleep(0 if due else 0.01)

    async def holdings(*_):
        batches = held(blocks.value, total)
        return Holdings(batches, batches, BatchSet(), accepting=True)

    async def serve():
        router = Router()
        router.session(FollowLog, feed)
        router.call(AskHoldings, holdings)
        async with host_in(cluster, node.name).listen(node.address, router):
            await asyncio.Future()

    uvloop.run(serve())


def draw_bounds(options):
    """A steady epoch, then a transition of half a second, and so on."""
    lengths = np.random.default_rng(options.seed).uniform(1, 3, options.epochs)
    lengths[1::2] = 0.016
    return np.r_[0, np.cumsum(lengths) / lengths.sum() * options.rows].round().astype(int).tolist()


async def detect(store, watcher, bounds, blocks):
    def epoch(number, closed):
        kind, end = ("steady", "transition")[number % 2], bounds[number + 1] if closed else None
        return Epoch(number, kind, 1, bounds[number], end, {"jet_um": float(number)})

    current = 0
    for beat in range(10**9):
        shown = watcher.current.first_frame + watcher.current.edge.coverage.included if watcher.head else 0
        blocks.value = min(bounds[-1], max(blocks.value * BLOCK_FRAMES, shown + AHEAD_FRAMES)) // BLOCK_FRAMES
        captured, closed = blocks.value * BLOCK_FRAMES, []
        while current + 1 < len(bounds) and bounds[current + 1] <= captured:
            closed.append(epoch(current, True))
            current += 1
        await store.commit(
            {}, map_writes([*closed, epoch(current, False)], Watermark(1, captured, captured, 0, beat))
        )
        await asyncio.sleep(0.02)


async def time_queries(caller, bounds, numbers):
    """The median time of each kind of question, in ms. Each epoch is asked about once, so none is in memory."""
    times = {}
    for number in numbers:
        frame = random.randrange(bounds[number], bounds[number + 1])
        for query, answer in (
            (queries.FrameQuery(1, frame), queries.FrameAnswer),
            (queries.PlotsQuery(number), queries.PlotsAnswer),
            (queries.SummaryQuery(number), queries.SummaryAnswer),
            (queries.CompareQuery(number, 0), queries.CompareAnswer),
        ):
            began = time.perf_counter()
            await caller.call(query, answer, timeout_s=10)
            times.setdefault(type(query).__name__, []).append(time.perf_counter() - began)
    return ", ".join(f"{name} {np.median(each) * 1000:.1f}" for name, each in times.items())


async def time_standby(supervisor, cluster, watcher):
    standby, began = cluster.nodes("ledger")[1], time.monotonic()
    supervisor.start_all([standby])
    while not ((health := await supervisor.health(standby)) and health.ready):
        await asyncio.sleep(0.05)
    print(f"standby with an empty disk, ready after {time.monotonic() - began:.1f} s")
    began = time.monotonic()
    await supervisor.stop("ledger0", kill=True)
    await until(lambda: watcher.head.ledger == standby.address)
    print(f"active ledger killed, first result after {time.monotonic() - began:.1f} s")


async def measure(folder, cluster, options, blocks):
    bounds, watcher, host = draw_bounds(options), Watcher(), host_in(cluster, "bench")
    async with Supervisor(folder / "cluster.toml") as supervisor:
        supervisor.start_all(cluster.nodes("ledger")[:1])
        await supervisor.wait_ready()
        pid, began = supervisor.processes["ledger0"].pid, time.monotonic()
        with closing(open_store(host, cluster)) as store:
            tasks = [*map(asyncio.create_task, (watcher.run(store), detect(store, watcher, bounds, blocks)))]
            for tenth in range(1, 11):
                number = tenth * options.epochs // 10 - 1
                await until(lambda number=number: watcher.is_final(number), within_s=3600)
                print(f"{bounds[number + 1] / 1e6:6.1f} M rows: {memory_mb(pid):.0f} MB", flush=True)
            print(
                f"{options.rows / (time.monotonic() - began) / 1e6:.2f} M rows/s, {cpu_s(pid):.0f} s of CPU, "
                f"peak {memory_mb(pid, 'VmHWM'):.0f} MB"
            )
            for _ in range(3):
                await supervisor.stop("ledger0", kill=True)
                await asyncio.sleep(0.2)
                version, began = watcher.head.version, time.monotonic()
                supervisor.start("ledger0")
                await until(lambda version=version: watcher.head.version > version)
                print(f"restart to first result: {time.monotonic() - began:.1f} s")
            await asyncio.sleep(15)
            steady = range(0, options.epochs, 2)
            with closing(Caller(host, watcher.head.ledger)) as caller:
                print("oldest epochs, ms:", await time_queries(caller, bounds, steady[:20]))
                print("newest epochs, ms:", await time_queries(caller, bounds, steady[-20:]))
            print(f"after the restart: {memory_mb(supervisor.processes['ledger0'].pid):.0f} MB")
            await time_standby(supervisor, cluster, watcher)
            for task in tasks:
                task.cancel()
        if supervisor.crashes:
            raise SystemExit(f"The ledger crashed: {supervisor.crashes}")
    disk_bytes = sum(path.stat().st_size for path in folder_of(cluster, "ledger0").iterdir())
    truth = Truth(options.seed, options.hits, RATE_HZ)
    for number in range(options.epochs):
        truth.check(watcher.results[number])
    print(f"checkpoint: {disk_bytes / 1e6:.0f} MB; all counts right")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=432_000_000)
    parser.add_argument("--epochs", type=int, default=1400)
    parser.add_argument("--hits", type=float, default=0.02)
    parser.add_argument("--folder", default=None, help="where the ledger's disk is")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    options.rows -= options.rows % BLOCK_FRAMES
    print(options)
    blocks = multiprocessing.Value("q", 0)
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        cluster = make_cluster(Path(folder), RATE_HZ, edges=2, ledgers=2)
        with helpers(
            cluster, *((serve_log, cluster, node, options, blocks) for node in cluster.nodes("edge"))
        ):
            uvloop.run(measure(Path(folder), cluster, options, blocks))


if __name__ == "__main__":
    main()
