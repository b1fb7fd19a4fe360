"""Real edge nodes, store and ledgers in virtual time, fed by a scripted detector, map and broker.

A watcher checks at every commit that nothing steps backwards, and `check` compares the last results with the truth.
"""

import asyncio
from contextlib import aclosing, suppress
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.archive import node as archive
from beamloop.config.cluster import Cluster, Node
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig
from beamloop.control.epoch_map import map_writes
from beamloop.control.lease import Holder
from beamloop.control.store import Update, open_store
from beamloop.edge import node as edge
from beamloop.errors import Unreachable
from beamloop.ledger import node as ledger
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.publishing.published import HEAD_KEY, PREFIX, Published
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.records import CRYSTAL, PEAK, ROW, Kind, Reason, Records, RowFlag
from beamloop.net.calls import Caller, keep_trying, receive_within, session
from beamloop.refine import protocol
from beamloop.science.cell import Cell
from beamloop.science.geometry import tiled_geometry
from beamloop.sim.store import run_store
from beamloop.sim.virtual import World
from beamloop.storage.client import LogClient

RATE_HZ = 400
BLOCK = 20
GEOMETRY = tiled_geometry((256, 256), 0.4, 100.0, 9537.0)
CELL = Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212").text()
READER = FrameClassifier(GEOMETRY, CELL, DetectorConfig("", RATE_HZ))


def is_hit(frames):
    return np.asarray(frames) * 2654435761 % 1009 < 300


def is_indexable(frames):
    return np.asarray(frames) % 3 != 0


def n_peaks_of(frames):
    return 12 + np.asarray(frames) % 5


def frame_records(frames, run=1, hit=None):
    rows = np.zeros(len(frames), ROW)
    rows["frame"] = frames
    hit = is_hit(frames) if hit is None else np.broadcast_to(hit, len(rows))
    rows["time_s"], rows["monitor"], rows["photon_ev"] = rows["frame"] / RATE_HZ, 1, np.nan
    rows["background"], rows["solvent"] = 0.5, 2.0
    rows["flags"], rows["n_peaks"] = hit * RowFlag.HIT.value, hit * n_peaks_of(frames)
    rows["n_found"] = rows["n_peaks"]
    peaks = np.zeros(rows["n_peaks"].sum(), PEAK)
    owner = np.repeat(rows["frame"], rows["n_peaks"])
    place = np.arange(len(peaks)) - np.repeat(np.cumsum(rows["n_peaks"]) - rows["n_peaks"], rows["n_peaks"])
    radius, angle = 20 + 6 * place + owner * 0.618 % 6, owner * 0.37 + place * 2.4
    peaks["fs"], peaks["ss"] = 128 + radius * np.cos(angle), 128 + radius * np.sin(angle)
    peaks["intensity"] = 50
    return Records(Kind.FRAMES, run, rows, peaks)


def answer_for(frame, edges=(79.1, 79.1, 38.0)):
    crystals = np.zeros(int(is_indexable(frame)), CRYSTAL)
    crystals["basis"], crystals["resolution_a"] = np.diag(edges), 2.0
    return protocol.Answer(frame, Reason.NONE if len(crystals) else Reason.NO_LATTICE, crystals, 0.001)


def outcome_records(frames, run=1, **crystal):
    done, rows, details = protocol.pack_answers(run, [answer_for(int(frame), **crystal) for frame in frames])
    return protocol.unpack_outcomes(done, rows.tobytes() + details)


class Hutch:
    def __init__(self, seed=0, edges=3, ledgers=2, engine=None):
        """With an `engine`, the ledgers index a sample themselves."""
        nodes = [Node("store0", "store", "store0:1")]
        nodes += [Node(f"edge{n}", "edge", f"edge{n}:1") for n in range(edges)]
        nodes += [Node(f"ledger{n}", "ledger", f"ledger{n}:1") for n in range(ledgers)]
        detector = DetectorConfig("", RATE_HZ, resend_window_s=1.0)
        self.engine, indexing = engine, IndexingConfig("", at_hutch=engine is not None)
        self.cluster = Cluster(detector, InstrumentConfig(""), indexing, tuple(nodes))
        self.world = World(seed)
        self.epochs = [Epoch(0, "steady", 1, 0, None, {"jet_um": 0.0})]
        self.captured = 0
        self.saved = set()
        self.unsent = lambda frames: np.zeros(len(frames), bool)
        self.unsaved_from = None
        self.indexing = True
        self.beam_on = True
        self.seen = Published()
        self.commits = []  # (time, head).
        self._unshown = {}

    def run(self, story):
        async def whole():
            self._start()
            await self.until(lambda: self.seen.current and self.seen.current.edge.hits)
            await story()

        self.world.run(whole())

    async def until(self, condition, within_s=30):
        async with asyncio.timeout(within_s):
            while not condition():
                await asyncio.sleep(0.01)

    def change(self, kind="steady", **fields):
        last = self.epochs[-1] = replace(self.epochs[-1], end_frame=self.captured + 7)
        setting = {"jet_um": last.number + 1.0}
        self.epochs.append(Epoch(last.number + 1, kind, 1, last.end_frame, None, setting, **fields))

    async def restart_sealed_store(self):
        """As after an agent has restored it: the map is whole, every lease has ended, and terms have jumped."""
        cuts = self.world.partition(["store0"], [node.name for node in self.cluster.nodes("ledger")])
        self.world.start("store0")
        await asyncio.sleep(0.1)
        holder = msgspec.json.encode(Holder("nobody", 10_000, 0, 0))
        await self.store.commit({}, {"lease/ledger": holder} | map_writes(self.epochs, None))
        self.world.heal(cuts)

    async def until_answering(self, names):
        """A node that has just been started does not listen yet."""
        async with asyncio.timeout(5):
            while not all(map((await self.log.holdings(timeout_s=0.1)).get, names)):
                await asyncio.sleep(0.01)

    def active(self):
        return self.seen.head.ledger.split(":")[0]

    async def ask(self, query, answer):
        return await Caller(self.host, self.seen.head.ledger).call(query, answer, timeout_s=5)

    def longest_stale_s(self, since=0.0):
        """The longest time for which the current result was more than a second old."""
        worst, fresh_until = 0.0, None
        for time, head in self.commits:
            if time >= since and not head.current.edge.stale:
                worst = max(worst, time - (fresh_until or time))
                fresh_until = time + 1 - head.current.edge.age_s
        return max(worst, self.world.now() - fresh_until)

    async def finish(self):
        """Close the last epoch, wait until all are final, and compare them with the truth."""
        self.change("transition")
        await asyncio.sleep(0.2)
        self.beam_on = False
        closed = self.epochs[:-1]

        def done(epoch):
            result = self.seen.results.get(epoch.number)
            return (
                result and result.state == "final" and result.edge.coverage.included >= len(self._of(epoch))
            )

        await self.until(lambda: all(map(done, closed)), within_s=60)
        for epoch in closed:
            self.check(epoch)

    def check(self, epoch):
        result, frames = self.seen.results[epoch.number], self._of(epoch)
        hits, captured = frames[is_hit(frames)], epoch.end_frame - epoch.first_frame
        assert (result.first_frame, result.end_frame) == (epoch.first_frame, epoch.end_frame)
        assert (result.edge.coverage.included, result.edge.coverage.captured) == (len(frames), captured)
        assert (result.edge.missing, result.edge.hits) == (captured - len(frames), len(hits))
        assert (result.remote.hits_refined, result.remote.indexed) == (len(hits), is_indexable(hits).sum())
        assert result.remote.coverage == result.edge.coverage
        windows = self.seen.windows(epoch.number)
        assert [window.first_frame for window in windows] == list(
            range(epoch.first_frame, epoch.end_frame, RATE_HZ)
        )
        for window in windows:
            inside = (window.first_frame <= frames) & (frames < window.end_frame)
            assert window.edge.included == window.remote.included == inside.sum()

    def _of(self, epoch):
        return np.array(sorted(f for f in self.saved if epoch.first_frame <= f < epoch.end_frame), int)

    def _start(self):
        programs = {
            "store": run_store,
            "archive": archive.run,
            "edge": partial(edge.run, reducer=self),
            "ledger": partial(ledger.run, geometry=GEOMETRY, cell=CELL, engine=self.engine),
        }
        for node in self.cluster.node:
            self.world.start(node.name, partial(programs[node.role], cluster=self.cluster, node=node))
        self.host = host = self.world.host("hutch")
        self.store, self.log = open_store(host, self.cluster), LogClient(host, self.cluster.nodes("edge"))
        for task in (self._detect(), self._chart(), self._watch()):
            host.spawn(task)
        for node in self.cluster.nodes("ledger"):
            host.spawn(keep_trying(partial(self._index, node)))

    async def _detect(self):
        await asyncio.sleep(0.5)
        while True:
            await asyncio.sleep(BLOCK / RATE_HZ)
            if self.beam_on:
                frames = np.arange(self.captured, self.captured + BLOCK)
                self.captured += BLOCK
                if len(frames := frames[~self.unsent(frames)]):
                    for _ in range(1 + (self.world.random.random() < 0.1)):
                        self.host.spawn(self.save(frames))

    async def save(self, frames):
        while True:
            with suppress(Unreachable):
                await self.log.save(frame_records(frames))
                self.saved.update(map(int, frames))
                return
            await asyncio.sleep(0.1)

    async def _chart(self):
        for beat in range(10**9):
            with suppress(Unreachable):
                mark = Watermark(1, self.captured, self.captured, 0.001, beat, unsaved_from=self.unsaved_from)
                # The newest hundred, which is about what one commit holds.
                await self.store.commit({}, map_writes(self.epochs[-100:], mark))
            await asyncio.sleep(0.05)

    async def _index(self, node):
        async def offer():
            while True:
                connection.send(protocol.WorkCredit(8 * self.indexing, 0.001, 200, 1 << 20, 0.0))
                await asyncio.sleep(0.1)

        async with (
            session(self.host, node.address, protocol.OfferSlots("broker")) as connection,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(offer())
            while True:
                work, payload, _ = await receive_within(connection, 1.5)
                if isinstance(work, protocol.Work):
                    assert is_hit(work.frames).all()
                    peaks = frame_records(work.frames).details
                    sent = np.concatenate([hit.q for hit in protocol.unpack_work(work, payload)])
                    assert np.allclose(sent, GEOMETRY.q(peaks["fs"], peaks["ss"]), atol=1e-5)
                    answers = [answer_for(it)._replace(version=work.indexing.version) for it in work.frames]
                    connection.send(*protocol.pack_answers(work.run, answers))

    async def _watch(self):
        async with aclosing(self.store.watch(PREFIX)) as updates:
            written_to = None  # The process of the store in which a commit was last seen.
            async for update in updates:
                if not update.whole:
                    is_first, written_to = written_to is not (store := self.world.hosts.get("store0")), store
                    # Only the repair of a store that has restarted takes the head away, before all else.
                    if is_first and update.entries == {HEAD_KEY: None}:
                        continue
                after = Published()
                for key, value in update.entries.items():
                    after.apply(key, value)
                # What a rolled-back store still holds is no new commit, and the API does not show it.
                if after.head is None or (self.seen.head and after.head.version <= self.seen.head.version):
                    assert update.whole or after.head is None
                    self._unshown |= update.entries
                    continue
                update = Update(self._unshown | update.entries, update.whole)
                self._unshown = {}
                for key, value in update.entries.items():
                    after.apply(key, value)
                self._check_order(after)
                for key, value in update.entries.items():
                    self.seen.apply(key, value)
                self.commits.append((self.world.now(), after.head))

    def _check_order(self, after):
        assert self.seen.head is None or after.current.epoch >= self.seen.current.epoch
        assert self.seen.results.keys() | after.results.keys() == set(range(after.current.epoch + 1))
        for number, new in after.results.items():
            remote = new.remote
            assert remote.hits_refined + remote.hits_pending + remote.hits_shed == new.edge.hits
            assert remote.coverage.included <= new.edge.coverage.included <= new.edge.coverage.captured
            if old := self.seen.results.get(number):
                assert new.version >= old.version
                assert all(a >= b for a, b in zip(_counts(new), _counts(old), strict=True)), (old, new)
                for tier in ("edge", "remote"):
                    assert (new[tier].coverage.fraction or 0) >= (old[tier].coverage.fraction or 0)
        for number in after.window_pages:
            old_windows = {window.second: window for window in self.seen.windows(number)}
            for new in after.windows(number):
                if old := old_windows.get(new.second):
                    assert new.edge.captured == old.edge.captured
                    assert new.edge.fraction >= old.edge.fraction
                    assert new.remote.fraction >= old.remote.fraction


def _counts(result):
    edge, remote = result.edge, result.remote
    indexed = result.indexing.version, remote.indexed + edge.disputed  # Only a new version may index fewer.
    hits = edge.hits + edge.disputed  # Each new dispute may take back one hit.
    return (
        edge.coverage.included,
        edge.coverage.captured,
        hits,
        edge.disputed,
        remote.coverage.included,
        indexed,
    )
