"""What it costs a ledger and a broker to keep one data set merged, by the age of the experiment.

    python -m benchmarks.centre.merge_plans --epochs 2000 216000

Every other epoch is a transition, and all steady ones are in one data set. They hold no frames. Before each round the
experiment gains two epochs. A broker asks for a plan twice a second, and an API asks a question once a second.
"""

import argparse
import asyncio
import time
import tracemalloc
from collections import defaultdict
from types import SimpleNamespace

import msgspec
import numpy as np

from beamloop.config.detector import DetectorConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.quality.queries import QualityQuery
from beamloop.ledger.quality.service import QualityService
from beamloop.model.completeness import Aim
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.refine.quality import protocol
from beamloop.refine.quality.epoch_list import EpochList
from benchmarks.centre.centre_load import GEOMETRY
from benchmarks.ledger.ledger_rig import CELL

ROUNDS = 40


async def measure(count):
    join = EpochJoin(Grid.at(10), FrameClassifier(GEOMETRY, CELL, DetectorConfig("", 10)))
    members = SimpleNamespace(members=SimpleNamespace(known=SimpleNamespace(read=list)))
    service = QualityService(
        SimpleNamespace(now=lambda: 0.0, membership=members),
        SimpleNamespace(nodes=lambda _: [SimpleNamespace(name="broker")]),
        SimpleNamespace(join=join, instrument=InstrumentConfig("")),
        lambda: True,
    )
    took_s, known = defaultdict(list), EpochList()

    def add_epochs(more):
        numbers = range(len(join.entries_by_epoch), len(join.entries_by_epoch) + more)
        kinds = "steady", "transition"
        join.apply_map([Epoch(n, kinds[n % 2], 1, n, n + 1, {"jet_um": n / 7}) for n in numbers], None)

    async def timed(name, call):
        began = time.process_time()
        answer = await call
        took_s[name].append(time.process_time() - began)
        return answer

    async def one_round():
        await timed("question", service._answer(QualityQuery(0, Aim()), None))
        [plan] = (await timed("plan", service._plans(protocol.AskDataSetPlans("broker", {}), None))).plans
        began = time.process_time()
        blocks = known.outdated_blocks(plan.blocks)
        broker_s = time.process_time() - began
        _, [rows] = await timed(
            "rows", service._listing._rows(protocol.AskEpochRows(plan.key, 0, blocks), None)
        )
        began = time.process_time()
        known.replace(blocks, rows)
        assert known.extent() == plan.extent
        took_s["broker"].append(broker_s + time.process_time() - began)
        return plan

    add_epochs(count)
    await one_round()
    for _ in range(ROUNDS):
        add_epochs(2)
        plan = await one_round()
    times = ", ".join(f"{name} {1000 * np.median(each):.2f} ms" for name, each in took_s.items())
    tracemalloc.start()
    known = EpochList()
    await one_round()
    kept_mb = tracemalloc.get_traced_memory()[0] / 1e6
    tracemalloc.stop()
    size = len(msgspec.msgpack.encode(plan))
    print(f"{count:,} epochs: {times}. A plan has {size:,} bytes, and the broker keeps {kept_mb:.2f} MB.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--epochs", type=int, nargs="+", default=[2000, 216_000])
    for epochs in parser.parse_args().epochs:
        asyncio.run(measure(epochs))
