"""The record's arrays: truth.npy from the lanes' reports, and saved.npy and samples.npz from the nodes' copies."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, closing, suppress
from pathlib import Path

import numpy as np

from beamloop.config.cluster import Cluster, Node
from beamloop.errors import Unreachable
from beamloop.model.records import Kind, Table
from beamloop.net.access import folder_of, host_in
from beamloop.sim.beamline.instrument import SimulatedInstrument
from beamloop.sim.drill.readback import Holding, choose_sample, keys_of, sampled_hits, saved_table
from beamloop.sim.physics.camera import Camera
from beamloop.sim.record import TRUTH, write_samples
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient, follow
from beamloop.storage.offline import Stored, read_folder

_KINDS = (Kind.FRAMES, Kind.OUTCOMES)
_NODES_AT_ONCE = 4


class Tables:
    """Make it before the first frame. After the last, call `close`, one of the two readers, and `write`."""

    def __init__(self, cluster: Cluster, instrument: SimulatedInstrument) -> None:
        self._cluster, self._instrument = cluster, instrument
        self._keepers = cluster.nodes("edge") + cluster.nodes("archive")
        self._sent = np.zeros(instrument.truth.timing.end_tick, bool)
        self._acked_t = np.full(len(self._sent), np.nan)
        instrument.on_delivery = self._note

    def close(self) -> None:
        self._instrument.on_delivery = lambda deliveries: None
        truth, runs = self._instrument.truth, self._instrument.runs
        self._camera, frames = Camera(truth), truth.frames(0, len(self._sent))
        self._truth = table = np.zeros(len(frames), TRUTH)
        for name in ("frame", "t", "setting", "crystals", "beam", "jet", "indexable", "lane"):
            table[name] = frames[name]
        table["run"] = np.array([*runs, 0])[np.minimum(frames["series"], len(runs))]
        table["sent"], table["acked_t"] = self._sent[frames["tick"]], self._acked_t[frames["tick"]]
        places = choose_sample(self._camera, frames, ~np.isnan(table["acked_t"]))
        self._sample, self._sample_runs = frames[places], table["run"][places]
        self._sampled = set(keys_of(self._sample_runs, self._sample["frame"]).tolist())

    def read_folders(self) -> list[Holding]:
        """From the disks of nodes that have stopped. Every byte is checked."""

        def holding_of(node: Node) -> Holding:
            folder, holding = folder_of(self._cluster, node.name), Holding(node.name, node.role == "archive")
            return holding.read(read_folder(folder, _KINDS), self._sampled) if folder.exists() else holding

        with ThreadPoolExecutor(_NODES_AT_ONCE) as threads:
            return list(threads.map(holding_of, self._keepers))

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
        np.save(out / "truth.npy", self._truth)
        np.save(out / "saved.npy", saved_table(holdings))
        write_samples(
            out / "samples.npz", sampled_hits(self._camera, self._sample, self._sample_runs, holdings)
        )

    def _note(self, deliveries: Table) -> None:
        self._sent[deliveries["tick"]] = True
        np.fmin.at(self._acked_t, deliveries["tick"], deliveries["acked_t"])

    async def _ask(self, node: Node, holding: Holding) -> None:
        host, with_sample = host_in(self._cluster, "drill"), []
        with closing(LogClient(host, [node])) as log:
            if (held := (await log.holdings(10.0))[node.name]) is None:
                return
            async with aclosing(follow(host, node, BatchSet(), _KINDS)) as deliveries:
                async for batches, caught_up in deliveries:
                    for batch, records in batches:
                        holding.read([Stored(batch, records, batch in held.whole)], self._sampled)
                        sampled = self._sampled.intersection(
                            keys_of(records.run, records.rows["frame"]).tolist()
                        )
                        if sampled and records.kind == Kind.FRAMES and batch in held.whole:
                            with_sample.append(batch)
                    if caught_up:
                        break
            for batch in with_sample:
                with suppress(Unreachable):  # It may have been trimmed since.
                    holding.read([Stored(batch, await log.fetch(batch, pixels=True), True)], self._sampled)
