"""Does the centre index and merge 6,000 hits/s? In virtual time, with every hit indexed.

    python -m benchmarks.centre.centre_merge
    python -m benchmarks.centre.centre_merge --fault archive --d-min-a 1.6

It is `centre_load` with a merge. Ledgers, brokers, the workers' sessions and the merge are real. Ledgers,
brokers and the merge's child are held up for as long as their work really takes. Stand-ins: the archive, which has each
batch `ARCHIVE_LAG_S` after the edge, without pixels; the integrator, which takes 10 ms and gives made-up intensities
to `--d-min-a`. Sockets, pipes and the merge's further threads cost almost nothing here.
The merge writes 30 bytes a reflection to a temporary file.
"""

import asyncio
import itertools
import pickle
import tempfile
import time
from collections import deque
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.errors import BeamloopError
from beamloop.ledger.quality.queries import QualityAnswer, QualityQuery
from beamloop.model.completeness import Aim
from beamloop.net.calls import Caller, Done, Router
from beamloop.refine.quality import integrating, merge_child, merger
from beamloop.refine.quality.protocol import Job
from beamloop.science.cell import parse_cell
from beamloop.science.integration import Intensities
from beamloop.science.merging import Merge, quality, reference_from
from beamloop.storage import protocol
from beamloop.storage.batch import Batch, select_rows
from beamloop.storage.batchset import BatchSet
from beamloop.storage.hits import FetchHits
from benchmarks.centre.centre_load import Surge, option_parser
from benchmarks.ledger.ledger_rig import CELL
from tests.science import stills

ARCHIVE_LAG_S, INTEGRATE_S = 0.5, 0.01


class Archive:
    """Each batch is on two neighbouring nodes."""

    def __init__(self, world, nodes):
        self._world, self._nodes = world, nodes
        self._records, self._by_thousand = {}, {}

    def pull(self, name, records):
        if "frame" not in (records.rows.dtype.names or ()):
            return
        self._records[name] = records
        for thousand in {frame // 1000 for frame in records.rows["frame"].tolist()}:
            self._by_thousand.setdefault(thousand, []).append((self._world.now() + ARCHIVE_LAG_S, name))

    async def serve(self, host, place):
        async def in_range(ask, _):
            now, thousands = self._world.now(), range(ask.first_frame // 1000, -(-ask.end_frame // 1000))
            names = (name for it in thousands for at, name in self._by_thousand.get(it, ()) if at <= now)
            own = (name for name in names if (place - name.stream % 251) % len(self._nodes) < 2)
            return protocol.InRange(BatchSet.of(own), 0)

        async def batches(ask, _):
            found = (Batch.of(name, [self._records[name]]) for name in ask.batches)
            return protocol.Fetched(), [part for batch in found for part in batch.parts()]

        async def hits(ask, _):
            await asyncio.sleep(0.002)
            return protocol.Fetched(), Batch.of(
                ask.batch, [select_rows(self._records[ask.batch], ask.rows)]
            ).parts()

        async def probe(*_):
            return Done()

        router = Router()
        router.call(protocol.AskRange, in_range)
        router.call(protocol.FetchBatches, batches)
        router.call(FetchHits, hits)
        router.call(protocol.Probe, probe)
        async with host.listen(self._nodes[place].address, router):
            await asyncio.Future()


class StandInChild:
    """In place of `Background`. `work` returns the answer, and the seconds that it is to take."""

    has_ended = False

    def __init__(self, work):
        self._work, self._turn = work, asyncio.Lock()

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        pass

    async def run(self, function, *arguments):
        async with self._turn:
            answer, took_s = self._work(pickle.dumps((function, arguments)))
            await asyncio.sleep(took_s)
        return answer


class MergingSurge(Surge):
    def __init__(self, options):
        super().__init__(options)
        nodes = [Node(f"archive{n}", "archive", f"archive{n}:1") for n in range(options.archives)]
        self.cluster = replace(self.cluster, node=(*self.cluster.node, *nodes))
        self.world.link.remote |= {node.name for node in nodes}
        self.archive = Archive(self.world, nodes)
        self.logs.saved = self.archive.pull
        self.indexer.indexed[:] = True
        self.reports = []  # With the time of each.
        with patch.dict(stills.CELLS, P43212=(79.1, 79.1, 38.0, 90, 90, 90)):
            pool = stills.Sample("P43212", options.d_min_a).stills(500)[0]
        (merge := Merge(reference_from(pool, parse_cell(CELL)))).add(
            pool
        )  # So that nothing is compiled later.
        quality(merge)
        self.stills = [pool.take(np.array([n])) for n in range(500)]

    def integrate(self, request):
        job, parts = msgspec.msgpack.decode(pickle.loads(request)[1][0], type=Job), []
        for hit in job.hits:
            still = self.stills[hit.frame % len(self.stills)]
            (crystals := still.crystals.copy())["frame"] = hit.frame
            parts.append(Intensities(crystals, still.reflections).to_bytes())
        return parts, INTEGRATE_S * len(parts)

    def merge(self, request):
        began = time.perf_counter(), time.thread_time()
        function, arguments = pickle.loads(request)
        answer, took_s = function(*arguments), time.perf_counter() - began[0]
        self.cpu.charge_to("merge", time.thread_time() - began[1])
        return answer, took_s * self.options.slowdown

    async def ask(self, host):
        ledgers = {node.name: Caller(host, node.address) for node in self.cluster.nodes("ledger")}
        while True:
            await asyncio.sleep(0.2)
            if self.heads:
                with suppress(BeamloopError):
                    answer = await ledgers[self.leader()].call(
                        QualityQuery(0, Aim()), QualityAnswer, timeout_s=5.0
                    )
                    self.reports.append((self.world.now(), answer.report))

    async def play(self):
        for place, node in enumerate(self.cluster.nodes("archive")):
            self.world.start(node.name, partial(self.archive.serve, place=place))
        self.world.start("viewer", self.ask)
        with (
            tempfile.TemporaryDirectory() as folder,
            patch.object(merger, "folder_of", lambda *_, n=itertools.count(): Path(folder, str(next(n)))),  # noqa: B008
            patch.object(merger, "Background", partial(StandInChild, self.merge)),
            patch.object(integrating, "Background", partial(StandInChild, self.integrate)),
        ):
            await super().play()
            merge_child._merge_in.cache_clear()

    async def measure(self):
        self.reports.clear()
        await super().measure()
        waiting, delays_s = deque(), []
        for at, report in self.reports:
            waiting.append((at, report.indexed))
            while waiting and waiting[0][1] <= report.integrated:
                delays_s.append(at - waiting.popleft()[0])
        thirds = np.array_split([it.indexed - it.integrated for _, it in self.reports], 3)
        median_s, p99_s = np.quantile(delays_s or [np.nan], [0.5, 0.99])
        print(
            f"{np.mean([len(it.reflections) for it in self.stills]):.0f} reflections a crystal: "
            f"{report.integrated:,} of {report.indexed:,} frames are in the figures. Mean backlog in each third of the "
            f"time: {', '.join(f'{it.mean():,.0f}' for it in thirds)}. From indexed to the figures: median "
            f"{median_s:.1f} s, p99 {p99_s:.1f} s, and {at - waiting[0][0] if waiting else 0:.1f} s at the end. "
            f"The merge's main thread {self.cpu.cpu_s['merge'] / self.options.measure_s:.2f} cores."
        )


def merge_parser():
    parser = option_parser(__doc__)
    parser.add_argument("--archives", type=int, default=8)
    parser.add_argument("--d-min-a", type=float, default=2.0)
    parser.set_defaults(
        slots=1024, workers=64, cost_s=0.02, shed_s=0.0, settle_s=32.0, measure_s=18.0, fault_s=25.0
    )
    return parser


if __name__ == "__main__":
    surge = MergingSurge(merge_parser().parse_args())
    surge.world.run(surge.play())
