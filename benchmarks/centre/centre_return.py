"""The centre returns after 20 minutes with a move every 2 s: do results stay fresh while the backlog clears?

    python -m benchmarks.centre.centre_return --data /dev/shm

The cluster is that of `shift_rig.py`: etcd, agents, edge nodes, ledgers and the API are real. The frames of the
`--away-s` seconds are saved as fast as the ledger counts them, and get no outcomes. The shift then goes on in real
time, and stand-in brokers with 1,000 slots join, which answer each hit after 50 ms. So the backlog clears as fast as
the ledger can send it. There are no pixels and no archive. The counts of every epoch of the backlog are checked.
"""

import argparse
import asyncio
import random
import time
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
import numpy as np
import uvloop

from beamloop.config.file import read_cluster
from beamloop.model.results import Result
from beamloop.net.calls import keep_trying
from benchmarks.ledger.ledger_rig import Truth, stand_in_broker
from benchmarks.ledger.made_up_agent import MOVE_EVERY_S, patiently
from benchmarks.ledger.shift_rig import ShiftRig, running_shift, write_cluster_file

BROKERS = 2
BATCH_FRAMES = 200
EPOCHS_A_STEP, AHEAD_EPOCHS = 4, 40  # The detector stays at most so far ahead of the published results.


def serve_brokers(file, options):
    async def serve():
        cluster, truth = read_cluster(file), Truth(options.seed, options.hits, options.rate)
        sessions = (
            partial(stand_in_broker, cluster, node, truth, BROKERS) for node in cluster.nodes("ledger")
        )
        await asyncio.gather(*map(keep_trying, [*sessions] * BROKERS))

    uvloop.run(serve())


class Return(ShiftRig):
    async def save(self, first, end):
        parts = (np.arange(at, min(at + BATCH_FRAMES, end)) for at in range(first, end, BATCH_FRAMES))
        await asyncio.gather(*(patiently(self.log.save, self.truth.frames(part)) for part in parts))

    async def make_up_the_absence(self, epochs):
        await self.replace_the_agents()
        await self.make_up_epochs_until(EPOCHS_A_STEP)  # No ledger may count frames under the real epochs.
        self.start("ledger")
        await self.allow_the_newest_format(*self.cluster.nodes("ledger"))
        while (shown := self.watcher.head.current.epoch if self.watcher.head else 0) < epochs:
            if (
                self.agent.current
                < (end := min(self.agent.current + EPOCHS_A_STEP, epochs))
                <= shown + AHEAD_EPOCHS
            ):
                await self.make_up_epochs_until(end)
            else:
                await self.agent.beat()
                await asyncio.sleep(0.05)

    async def check_counts(self, epochs):
        hits = 0
        for before in range(epochs, 0, -100):
            page = await self.get(f"epochs?last=100&before={before}")
            for result in msgspec.json.decode(page, type=list[Result]):
                self.truth.check(result)
                hits += result.edge.hits
        print(f"the counts of {epochs:,} epochs with {hits:,} hits are right")


async def run(file, options):
    epochs = 2 * round(options.away_s / MOVE_EVERY_S)
    brokers = get_context("spawn").Process(target=serve_brokers, args=(file, options), daemon=True)
    async with running_shift(Return, file, options) as shift:
        began = time.monotonic()
        await shift.make_up_the_absence(epochs)
        print(
            f"seed {options.seed}: made up {epochs:,} epochs in {time.monotonic() - began:.0f} s", flush=True
        )
        await shift.go_on_in_real_time()
        await asyncio.sleep(options.settle)
        await shift.watch("the centre is away", lambda took_s: took_s > options.settle)

        def waiting():
            return len(set(range(epochs)) - shift.watcher.finals)

        brokers.start()
        try:
            await shift.watch("the backlog clears", lambda took_s: not waiting() or took_s > options.most_s)
        finally:
            brokers.kill()
        if waiting():
            raise SystemExit(f"{waiting()} of {epochs} epochs did not turn final.")
        await shift.check_counts(epochs)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {"away-s": 1200.0, "rate": 2000, "hits": 0.1, "settle": 5.0, "most-s": 600.0, "store": "etcd"}
    for name, default in (defaults | {"seed": random.randrange(10**6)}).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--data", help="The folder for the nodes' disks.")
    options = parser.parse_args()
    with TemporaryDirectory(dir=options.data) as folder:
        write_cluster_file(file := Path(folder, "cluster.toml"), options.rate, options.store)
        uvloop.run(run(file, options))


if __name__ == "__main__":
    main()
