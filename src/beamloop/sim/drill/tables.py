"""The record's arrays: truth.npy from the lanes' reports, and saved.npy and samples.npz from the nodes' copies."""

import asyncio
import os
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, closing, nullcontext, suppress
from itertools import repeat
from pathlib import Path

import numpy as np
from numpy.lib.recfunctions import drop_fields

from beamloop.adapters.parts import ended_epochs
from beamloop.adapters.processes import process_pool
from beamloop.adapters.snapshot import Snapshot, read_again
from beamloop.config.cluster import Cluster, Node
from beamloop.control.epoch_map import EpochMap
from beamloop.errors import Unreachable
from beamloop.model.records import FRAME_KINDS, Kind, Table
from beamloop.net.access import folder_of, host_in
from beamloop.net.host import Host
from beamloop.sim.beamline.instrument import SimulatedInstrument
from beamloop.sim.drill.counted import Screening
from beamloop.sim.drill.readback import (
    Holding,
    choose_sample,
    holding_in_segment,
    keys_of,
    sampled_hits,
    saved_table,
)
from beamloop.sim.physics.camera import Camera
from beamloop.sim.record import TRUTH, write_samples
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import Delivery, LogClient, follow
from beamloop.storage.offline import Stored, segment_names

_KINDS = (*FRAME_KINDS, Kind.OUTCOMES)
_NODES_AT_ONCE = 4
_SEGMENTS_A_PROCESS = 16  # Fewer do not repay its start.
_SEGMENTS_A_CHUNK = 4
_MOST_PROCESSES = 32
_TRIES_IN_A_ROW = 5


async def whole_log(host: Host, node: Node) -> AsyncIterator[Delivery]:
    """Every delivery of a node's log.

    It takes up again where a full network has broken it off, or the rest would pass for missing copies.
    """
    have, failures = BatchSet(), 0
    while True:
        try:
            async with aclosing(follow(host, node, have.copy(), _KINDS)) as deliveries:
                async for delivery in deliveries:
                    have.update(BatchSet.of(batch for batch, _ in delivery.batches))
                    failures = 0
                    yield delivery
                    if delivery.caught_up:
                        return
        except Unreachable:
            if (failures := failures + 1) == _TRIES_IN_A_ROW:
                raise


class Tables:
    """Make it before the first frame. After the last, call `read_epochs`, `close`, a reader, and `write`."""

    def __init__(self, cluster: Cluster, instrument: SimulatedInstrument) -> None:
        self._cluster, self._instrument = cluster, instrument
        self._keepers = cluster.nodes("edge") + cluster.nodes("archive")
        self._sent = np.zeros(instrument.truth.timing.end_tick, bool)
        self._acked_t = np.full(len(self._sent), np.nan)
        instrument.on_delivery = self._note
        self._screening: Screening | None = None

    async def read_epochs(self) -> None:
        """While the cluster still runs. If its control store does not answer, saved.npy will lack `counted`."""
        with suppress(Unreachable):
            now = await read_again(Snapshot(host_in(self._cluster, "drill"), self._cluster, EpochMap(), {}))
            self._screening = Screening(now.cluster, now.map.geometries, ended_epochs(now.map, now.results))

    def close(self) -> None:
        self._instrument.on_delivery = lambda deliveries: None
        truth, runs = self._instrument.truth, self._instrument.runs
        self._camera, frames = Camera(truth), truth.frames(0, len(self._sent))
        self._truth = table = np.zeros(len(frames), TRUTH)
        for name in (
            "frame",
            "t",
            "setting",
            "crystals",
            "beam",
            "jet",
            "indexable",
            "lane",
            "tag",
            "overlap",
        ):
            table[name] = frames[name]
        table["run"] = np.array([*runs, 0])[np.minimum(frames["series"], len(runs))]
        table["sent"], table["acked_t"] = self._sent[frames["tick"]], self._acked_t[frames["tick"]]
        places = choose_sample(self._camera, frames, ~np.isnan(table["acked_t"]))
        self._sample, self._sample_runs = frames[places], table["run"][places]
        self._sampled = keys_of(self._sample_runs, self._sample["frame"])

    def read_folders(self) -> list[Holding]:
        """From the disks of nodes that have stopped. Every byte is checked."""
        holdings = {
            folder_of(self._cluster, it.name): Holding(it.name, it.role == "archive") for it in self._keepers
        }
        segments = [
            (folder, name) for folder in holdings if folder.exists() for name in segment_names(folder)
        ]
        folders, names = [folder for folder, _ in segments], [name for _, name in segments]
        count = min(len(os.sched_getaffinity(0)), len(segments) // _SEGMENTS_A_PROCESS, _MOST_PROCESSES)
        with (
            process_pool(count, holding_in_segment.__module__, "drill")
            if count > 1
            else nullcontext() as pool
        ):
            arguments = holding_in_segment, folders, names, repeat(self._sampled), repeat(self._screening)
            # The segments of one chunk share the work of setting up the screening.
            found = pool.map(*arguments, chunksize=_SEGMENTS_A_CHUNK) if pool else map(*arguments)
            for folder, part in zip(folders, found, strict=True):
                holdings[folder].include(part)
        return list(holdings.values())

    async def ask_nodes(self) -> list[Holding]:
        """Over the network. Only the sample's pixels are fetched, and a node that is down gives nothing."""
        room = asyncio.Semaphore(_NODES_AT_ONCE)

        async def holding_of(node: Node) -> Holding:
            holding = Holding(node.name, node.role == "archive")
            async with room:
                with suppress(Unreachable):
                    await self._ask(node, holding)
            return holding

        return list(await asyncio.gather(*map(holding_of, self._keepers)))

    def write(self, out: Path, holdings: list[Holding]) -> None:
        with ThreadPoolExecutor() as threads:
            tables = (
                threads.submit(np.save, out / "truth.npy", self._truth),
                threads.submit(lambda: np.save(out / "saved.npy", self._saved(holdings))),
            )
            samples = sampled_hits(self._camera, self._sample, self._sample_runs, holdings)
            for table in tables:
                table.result()
        write_samples(out / "samples.npz", samples)  # It is the last, and shows that the record is whole.

    def _saved(self, holdings: list[Holding]) -> Table:
        saved = saved_table(holdings)
        return saved if self._screening else np.asarray(drop_fields(saved, "counted", usemask=False))

    def _note(self, deliveries: Table) -> None:
        self._sent[deliveries["tick"]] = True
        np.fmin.at(self._acked_t, deliveries["tick"], deliveries["acked_t"])

    async def _ask(self, node: Node, holding: Holding) -> None:
        host, with_sample, sampled = host_in(self._cluster, "drill"), [], set(self._sampled.tolist())
        with closing(LogClient(host, [node])) as log:
            if (held := (await log.holdings(10.0))[node.name]) is None:
                return
            async for batches, _ in whole_log(host, node):
                stored = (Stored(*it, it[0] in held.whole) for it in batches)
                holding.read(stored, self._sampled, self._screening)
                for batch, records in batches:
                    keys = keys_of(records.run, records.rows["frame"]).tolist()
                    if records.kind == Kind.FRAMES and batch in held.whole and not sampled.isdisjoint(keys):
                        with_sample.append(batch)
            for batch in with_sample:
                with suppress(Unreachable):  # It may have been trimmed since.
                    holding.read([Stored(batch, await log.fetch(batch, pixels=True), True)], self._sampled)
