"""One seed, from an empty cluster to its report."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from random import Random
from typing import Any

import numpy as np
from msgspec.structs import replace

from beamloop.config.cluster import REMOTE_ROLES, Cluster, Node, Role
from beamloop.config.detector import DetectorConfig
from beamloop.config.indexing import IndexingConfig
from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control.store import Writes
from beamloop.deploy.roles import program_of
from beamloop.edge.protocol import ROWS_AHEAD_AFTER_S
from beamloop.errors import Unreachable
from beamloop.ledger.publishing.published import RESULTS_PREFIX, decode_result
from beamloop.model.records import FRAME_KINDS, Kind, RowFlag, Table
from beamloop.model.results import STALE_AFTER_S
from beamloop.net.host import Disk, Host
from beamloop.sim import scenario
from beamloop.sim.checks import Record, Report, judge
from beamloop.sim.checks.check import breaches
from beamloop.sim.checks.first_screen import TOLD_WITHIN_S
from beamloop.sim.checks.record import Json
from beamloop.sim.seeded.beamline import Detector
from beamloop.sim.seeded.blindness import Blindness
from beamloop.sim.seeded.changes import CHANGES_FROM, Changes
from beamloop.sim.seeded.clients import Clients
from beamloop.sim.seeded.control_outages import ControlOutages
from beamloop.sim.seeded.faults import ROWS_FROM, Faults, Focus
from beamloop.sim.seeded.gateways import GATEWAY_SEEDS, GatewayFaults
from beamloop.sim.seeded.geometries import FIRST_FILE, FOLDER, Geometries
from beamloop.sim.seeded.history import Historian
from beamloop.sim.seeded.indexers import BlunterIndexer, mixtures
from beamloop.sim.seeded.machines import MACHINES_FROM, MachineDeaths, with_shared_machines
from beamloop.sim.seeded.old_epochs import OLD_EPOCH_SEEDS, OldEpochFaults, small_bounds
from beamloop.sim.seeded.outages import Outages
from beamloop.sim.seeded.sources import BadSources
from beamloop.sim.seeded.standins import CELL, ChancyIndexer
from beamloop.sim.seeded.strangers import Stranger, run_stamped
from beamloop.sim.seeded.upgrades import Upgrades
from beamloop.sim.store import VirtualFile
from beamloop.sim.virtual import World
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches

# From this seed on, whole roles are lost at once, frames may be very late, and a viewer watches past epochs.
HARSH_FROM = 1_000_000
RATE_HZ = 200.0
CLOCKS_DIFFER_S = 3, 100, 10_000
TROUBLE_S = 8.0  # Faults begin, and people steer, during this time.
RECOVERY_S = 20.0  # After the last fault, results must be fresh again within this time.
DRAIN_S = 120.0  # After the last frame, every epoch must be final and every record have two copies.
_SAVED = np.dtype(
    [("run", "i8"), ("frame", "i8"), ("hit", "?"), ("copies", "u1"), ("outcome", "u1"), ("row_copies", "u1")]
)


def run_seed(seed: int, focus: Focus | None = None) -> tuple[Report, Record]:
    """A bug that ends a node raises here."""
    with small_bounds(seed):
        return _Run(seed, focus or Focus()).report()


def _draw_cluster(random: Random, seed: int) -> Cluster:
    counts: dict[Role, int] = {"store": 1, "edge": random.choice((2, 3, 3, 4)), "api": 2, "worker": 2}
    counts |= {role: random.choice((1, 2, 2)) for role in ("agent", "ledger", "broker")}
    counts["archive"] = random.choice((0, 2))
    if seed in OLD_EPOCH_SEEDS and seed % 4:  # With fewer, no ledger leads while two are silent.
        counts["edge"] = 4
    racks = random.random() < 0.3
    nodes = tuple(
        Node(f"{role}{n}", role, f"{role}{n}:1", rack=str(n % 2) if racks else None, slots=4, threads=1)
        for role, count in counts.items()
        for n in range(count)
    )
    instrument = InstrumentConfig(
        "instrument:1",
        "instrument:1",
        {
            "jet_um": KnobConfig((-200.0, 200.0), upset_s=1.2),
            "dilution": KnobConfig((0.1, 64.0), lag_s=random.choice((0, 0.2)), upset_s=1.2),
        },
        readback_lag_s=random.choice((0, 0, 0.1)),
        counter_lag_s=random.choice((0, 0, 0.1)),
    )
    detector = DetectorConfig(FIRST_FILE, RATE_HZ, resend_window_s=random.choice((1.0, 3.0)))
    return Cluster(detector, instrument, IndexingConfig(""), nodes, folder=FOLDER)


def _copies(holders_by_tier: dict[Role, set[str]]) -> int:
    return max(map(len, holders_by_tier.values()), default=0)


class _WatchedFile(VirtualFile):
    """Notes when each version of the results was first written to the store's disk."""

    def __init__(self, disk: Disk, world: World, committed_t: dict[int, float]) -> None:
        super().__init__(disk)
        self._world, self._committed_t = world, committed_t

    def write(self, writes: Writes) -> None:
        super().write(writes)
        for key, value in writes.items():
            if value and key.startswith(RESULTS_PREFIX):
                self._committed_t.setdefault(decode_result(value).version, self._world.now())


class _Run:
    def __init__(self, seed: int, focus: Focus) -> None:
        self._world = world = World(seed)
        world.clocks_differ_s = CLOCKS_DIFFER_S[seed % len(CLOCKS_DIFFER_S)]
        self._cluster = cluster = with_shared_machines(_draw_cluster(world.random, seed), seed)
        world.data = cluster.experiment_path
        self._traffic = scenario.Traffic(
            lane_weights=tuple(world.random.uniform(0.1, 1) for _ in cluster.nodes("edge")),
            drop_prob=world.random.choice((0, 0, 0.02)),
            duplicate_prob=world.random.choice((0, 0.1)),
            late_prob=world.random.choice((0, 0.05)),
        )
        self._disasters, self._index_s = 0, 0.03
        if HARSH_FROM <= seed < MACHINES_FROM or (seed >= MACHINES_FROM and seed % 2):
            self._disasters = world.random.choice((1, 1, 2, 3))
            self._index_s = world.random.choice((0.03, 0.03, 0.3))
            self._traffic = replace(
                self._traffic,
                late_prob=world.random.choice((0.02, 0.1)),
                late_max_s=world.random.choice((1.0, 4.0, 8.0)),
            )
        self._changes = changes = Changes(world, cluster)
        world.link.remote = {node.name for node in changes.everyone.node if node.role in REMOTE_ROLES}
        # With no delay, the rows of nearly every block go ahead of its pixels.
        rows_after_s = 0.0 if seed >= ROWS_FROM and seed % 3 == 0 else ROWS_AHEAD_AFTER_S
        self._detector = Detector(
            world, cluster, self._traffic, rows_after_s, separate_gateway=seed in GATEWAY_SEEDS
        )
        self._clients = Clients(world, cluster)
        self._historian = Historian(world, self._clients.feeds)
        self._faults = Faults(world, changes.everyone, focus)
        changes.reserve(self._faults)
        self._geometries = Geometries(world, changes.everyone)
        self._sources = BadSources(world, cluster, self._detector)
        self._stranger = Stranger(world, cluster)
        self._blindness = Blindness(world, changes.everyone, self._faults.log, self._detector.gateway)
        self._outages = Outages(world, cluster, self._detector, self._program, self._faults.log)
        self._control_outages = ControlOutages(world, cluster, self._detector, self._faults)
        self._gateway = GatewayFaults(world, cluster, self._detector, self._faults)
        self._machines = MachineDeaths(world, cluster, self._detector, self._faults)
        self._upgrades = Upgrades(world, cluster, self._faults)
        self._old_epochs = OldEpochFaults(world, cluster, self._detector, self._faults, self._historian)
        self._stuck: list[str] = []
        self._committed_t: dict[int, float] = {}

    def report(self) -> tuple[Report, Record]:
        final = self._world.run(self._story())
        detector, clients, instrument = self._detector, self._clients, self._cluster.instrument
        record = Record(
            detector.truth(),
            self._sources.real(saved := self._saved()),
            clients.results,
            clients.commands,
            detector.knobs.actuations,
            self._faults.log,
            final,
            self._historian.lines,
            ends_seen=not detector.forgotten_series,
            gains=self._gateway.gains,
            leaps=detector.leaps(),
            cell_withheld=self._cluster.indexing.cell is None,
            screens=clients.screens.seen if clients.screens else [],
        )
        script = scenario.Scenario(
            duration_s=record.end_t or 1.0,
            name=f"seed {self._world.seed}",
            detector=scenario.Detector(rate_hz=RATE_HZ),
            instrument=scenario.Instrument(
                readback_lag_s=instrument.readback_lag_s, counter_lag_s=instrument.counter_lag_s
            ),
            setting=detector.knobs.settings(),
            checks=scenario.Checks(min_fresh_share=0.0, min_saved_share=0.0, loss_told=True),
        )
        early = (
            f"version {line['result']['version']} was shown at {line['t']:.3f} s"
            for line in record.results
            if self._committed_t.get(line["result"]["version"], math.inf) > line["t"]
        )
        more = [
            breaches("A result is committed before anyone sees it", early),
            breaches("Promise 3: no past epoch or window steps backwards", self._historian.breaches),
            breaches("An epoch keeps its geometry", self._geometries.breaches()),
            *self._sources.checks(saved),
            *self._changes.checks(),
            breaches(
                "Experiments never mix", self._stranger.breaches([it["result"] for it in record.results])
            ),
            breaches(
                "No result mixes two indexers", mixtures([*(it["result"] for it in record.results), *final])
            ),
            breaches("A leader that has lost a path hands over", self._blindness.breaches),
            breaches("An outage is named in time", self._outages.breaches),
            breaches(
                "An outage of the store or the agents costs no frame and no setting",
                self._control_outages.breaches,
            ),
            breaches("The death of a machine costs no frame", self._machines.breaches),
            breaches("A later build's stored fields are kept", self._upgrades.breaches),
            breaches("The cluster recovers by itself", self._stuck),
        ]
        return judge(script, record, more), record

    async def _program(self, node: Node, host: Host, cluster: Cluster | None = None) -> None:
        await self._changes.until_started(host, node)
        run, substitutes = program_of(node.role), dict[str, Any]()
        match node.role:
            case "store":
                substitutes = {"file": _WatchedFile(host.disk, self._world, self._committed_t)}
            case "api":
                run = self._clients.run_api
            case "edge":
                substitutes = {"load": partial(self._geometries.load, host.random)}
            case "ledger":
                substitutes = {"geometry": self._geometries.files[FIRST_FILE], "cell": CELL.text()}
                substitutes["engine"] = self._geometries.noting(BlunterIndexer(host.random))
            case "worker":
                substitutes = {"engine": self._geometries.noting(ChancyIndexer(host.random, self._index_s))}
        await run_stamped(self._world, run, host, cluster or self._cluster, node, **substitutes)

    async def _story(self) -> list[Json]:
        world, clients, detector = self._world, self._clients, self._detector
        for node in self._changes.everyone.node:
            world.start(node.name, partial(self._program, node))
        world.host("detector").spawn(detector.run())
        for viewer, mean_connection_s in (("steady", 30.0), ("restless", 0.3)):
            world.host("viewers").spawn(clients.view(viewer, mean_connection_s))
        if self._disasters:
            world.host("viewers").spawn(self._historian.run())
        await self._within(RECOVERY_S, "no first result", self._fresh)
        try:
            async with asyncio.timeout(TROUBLE_S + DRAIN_S), asyncio.TaskGroup() as trouble:
                trouble.create_task(self._faults.run(TROUBLE_S, self._disasters))
                trouble.create_task(self._meddle())
                trouble.create_task(self._changes.run(self._faults, TROUBLE_S))
                trouble.create_task(self._stranger.visit(self._faults, TROUBLE_S))
                trouble.create_task(self._sources.run(TROUBLE_S, self._faults.log))
                trouble.create_task(self._geometries.change(clients, self._faults, TROUBLE_S))
                trouble.create_task(self._blindness.amid_other_faults(TROUBLE_S))
                trouble.create_task(self._outages.amid_other_faults(TROUBLE_S))
                trouble.create_task(self._control_outages.amid_other_faults(TROUBLE_S))
                trouble.create_task(self._gateway.amid_other_faults(TROUBLE_S))
                trouble.create_task(self._machines.amid_other_faults(TROUBLE_S))
                trouble.create_task(self._upgrades.amid_other_faults(TROUBLE_S))
                for client in ("operator", "script"):
                    trouble.create_task(clients.steer(client, world.now() + TROUBLE_S))
        except TimeoutError:
            self._stuck.append("a command was never decided")
        await self._within(RECOVERY_S, "results stayed stale", self._fresh)
        if not self._stuck:
            await self._gateway.alone()
            await self._blindness.alone(self._fresh)
            await self._outages.alone(self._changes.keepers())
        if not self._stuck and world.seed < CHANGES_FROM:  # It goes by the nodes of the cluster file.
            await self._control_outages.alone(clients.final)
            await self._machines.alone(self._change_leaders)
        if not self._stuck:
            await self._upgrades.alone(
                partial(self._within, RECOVERY_S, "results stayed stale after an upgrade", self._fresh)
            )
        if not self._stuck:  # Last, since a ledger that has stood down is no standby for the next 30 s.
            await self._old_epochs.alone(
                partial(
                    self._within, RECOVERY_S, "results stayed stale after a fault of old epochs", self._fresh
                )
            )
        detector.stop()
        await asyncio.sleep(self._traffic.late_max_s + self._cluster.detector.resend_window_s)
        await self._within(DRAIN_S, "it never came to rest", self._at_rest)
        await self._within(DRAIN_S, "a stored mask never had two copies", self._geometries.stored_twice)
        if clients.screens:
            await asyncio.sleep(TOLD_WITHIN_S)
        with suppress(Unreachable):
            await self._sources.read_alarms()
            return await clients.final()
        return []

    async def _change_leaders(self) -> None:
        """Every agent and ledger starts afresh, and results must be fresh again."""
        for role in ("agent", "ledger"):
            async with self._faults.stopped(*self._cluster.nodes(role)):
                await asyncio.sleep(2 * STALE_AFTER_S)
        await self._within(RECOVERY_S, "results stayed stale without a machine", self._fresh)

    async def _meddle(self) -> None:
        """Changes by hand, and restarts of the detector."""
        random = self._world.random
        for _ in range(random.choice((0, 1, 2))):
            await asyncio.sleep(random.uniform(0, TROUBLE_S / 2))
            if random.random() < 0.5:
                self._detector.restart()
            else:
                self._detector.knobs.turn("jet_um", round(random.uniform(-99, 99), 1))

    async def _within(
        self, limit_s: float, problem: str, holds: Callable[[], Coroutine[Any, Any, bool]]
    ) -> None:
        """Wait until it has held at two looks in a row."""
        deadline_t, looks = self._world.now() + limit_s, 0
        while looks < 2:
            if self._world.now() > deadline_t:
                self._stuck.append(problem)
                return
            await asyncio.sleep(0.5)
            try:
                looks = looks + 1 if await holds() else 0
            except Unreachable:
                looks = 0

    async def _fresh(self) -> bool:
        current = max(await self._clients.final(), key=lambda result: result["epoch"])
        return bool(
            current["kind"] == "steady"
            and current["edge"]["coverage"]["included"]
            and not current["edge"]["stale"]
        )

    async def _at_rest(self) -> bool:
        results = await self._clients.final()
        if any(result["state"] != "final" for result in results):
            return False
        saved = self._saved()
        return bool(
            (saved["row_copies"] >= 2).all()
            and (saved["copies"] != 1).all()
            and len(self._sources.real(saved)) == sum(it["edge"]["coverage"]["included"] for it in results)
        )

    def _saved(self) -> Table:
        """Read from the disks. A frame's copies are those of the tier that has most, so two tiers do not add up."""
        holders: defaultdict[tuple[int, int], dict[Role, set[str]]] = defaultdict(lambda: defaultdict(set))
        row_holders: defaultdict[tuple[int, int], dict[Role, set[str]]] = defaultdict(
            lambda: defaultdict(set)
        )
        hits: set[tuple[int, int]] = set()
        outcomes: dict[tuple[int, int], int] = {}
        for node in self._changes.keepers():
            segments = [
                data
                for name, data in self._world.disks[node.name].snapshot().items()
                if name.endswith(SEGMENT_SUFFIX)
            ]
            for _, batch in (found for data in segments for found in intact_batches(data)):
                records = batch.records()
                if records.kind == Kind.OUTCOMES:
                    for frame, status in records.rows[["frame", "status"]].tolist():
                        outcomes[records.run, frame] = min(status, outcomes.get((records.run, frame), status))
                elif records.kind in FRAME_KINDS and batch.header.whole:
                    for frame, flags in records.rows[["frame", "flags"]].tolist():
                        row_holders[records.run, frame][node.role].add(node.name)
                        if records.kind == Kind.FRAMES:
                            holders[records.run, frame][node.role].add(node.name)
                        if flags & RowFlag.HIT.value:
                            hits.add((records.run, frame))
        return np.array(
            [
                (*key, key in hits, _copies(holders[key]), outcomes.get(key, 0), _copies(tiers))
                for key, tiers in row_holders.items()
            ],
            _SAVED,
        )
