"""How many frames a second a broker's child can take and merge, through real pipes and onto a real disk.

    python -m benchmarks.centre.merge_intake --frames 300000 --d-min-a 2

Workers' answers come as fast as the child takes them, or at `--rate-hz`. Figures are asked for as a broker does.
The parent's processor time includes the making of those answers.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np

from beamloop.model.completeness import Aim
from beamloop.net.background import Background
from beamloop.refine.quality.archive_reader import HITS_A_JOB
from beamloop.refine.quality.merge_child import MergeChild
from beamloop.refine.quality.protocol import ASK_EVERY_S, LISTED, Question
from beamloop.refine.quality.worker_pool import MAX_JOBS
from beamloop.science.integration import Intensities
from benchmarks.ledger.ledger_rig import CELL
from tests.science import stills

QUESTION = Question(Aim(), None, False)


async def measure(options, pool, child):
    room, delays_s = asyncio.Semaphore(MAX_JOBS), []

    async def give(first):
        listed, parts = np.zeros(HITS_A_JOB, LISTED), []
        listed["frame"] = first + np.arange(HITS_A_JOB)
        for frame in listed["frame"].tolist():
            (still := pool[frame % len(pool)]).crystals["frame"] = frame
            parts.append(Intensities(still.crystals, still.reflections).to_bytes())
        await child.add(0, first // 6000, 1, listed, msgspec.msgpack.encode(parts))
        room.release()

    async def feed(tasks):
        for first in range(0, options.frames, HITS_A_JOB):
            await asyncio.sleep(max(began + first / options.rate_hz - time.monotonic(), 0))
            await room.acquire()
            tasks.create_task(give(first))

    async def keep_merging():
        while True:
            await asyncio.sleep(ASK_EVERY_S / 10 if await child.catch_up() else ASK_EVERY_S)

    await give(0)
    await child.figures(CELL, QUESTION)  # It loads the kernels.
    await child.drop([0])
    began, cpu_s, merged = time.monotonic(), time.process_time(), 0
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(feed(tasks))
        merging = tasks.create_task(keep_merging())
        while merged < options.frames:
            await asyncio.sleep(ASK_EVERY_S)
            before, merged = merged, (await child.figures(CELL, QUESTION)).integrated
            delays_s.append(time.monotonic() - began - before / options.rate_hz)
        merging.cancel()
    took_s = time.monotonic() - began
    print(
        f"{np.mean([len(still.reflections) for still in pool]):.0f} reflections a crystal: {merged:,} frames at "
        f"{merged / took_s:,.0f} a second. Oldest frame not in the figures: median {np.median(delays_s):.1f} s, worst "
        f"{max(delays_s):.1f} s. The parent {(time.process_time() - cpu_s) / took_s:.2f} cores."
    )


async def main(options):
    with patch.dict(stills.CELLS, P43212=(79.1, 79.1, 38.0, 90, 90, 90)):
        pool = stills.Sample("P43212", options.d_min_a).stills(500)[0]
    with tempfile.TemporaryDirectory() as folder:
        async with Background() as child:
            await measure(
                options, [pool.take(np.array([n])) for n in range(500)], MergeChild(child, Path(folder))
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--frames", type=int, default=300_000)
    parser.add_argument("--rate-hz", type=float, default=float("inf"))
    parser.add_argument("--d-min-a", type=float, default=2.0)
    asyncio.run(main(parser.parse_args()))
