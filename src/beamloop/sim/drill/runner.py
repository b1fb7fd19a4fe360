"""One drill, from starting the cluster to the last file of its record."""

import asyncio
import shutil
import sys
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import numpy as np

from beamloop.config.cluster import Cluster, Node
from beamloop.deploy.layout import free_addresses
from beamloop.errors import InputError
from beamloop.model.records import Kind
from beamloop.model.results import Result
from beamloop.net.access import folder_of
from beamloop.sim.beamline.instrument import SimulatedInstrument
from beamloop.sim.drill.clients import Clients
from beamloop.sim.drill.crowd import VIEWERS_A_PROCESS, Orders
from beamloop.sim.drill.cue import Cue
from beamloop.sim.drill.deliveries import Deliveries
from beamloop.sim.drill.http import Api
from beamloop.sim.drill.readback import Holding, choose_sample, keys_of, sampled_hits, saved_table
from beamloop.sim.drill.viewers import Historian, Recorder
from beamloop.sim.launch import Rig
from beamloop.sim.launch.conditions import tell
from beamloop.sim.physics.camera import Camera
from beamloop.sim.record import Crash, Journal, write_samples
from beamloop.sim.scenario import Scenario
from beamloop.sim.site import Secrets, StoreKind, scenario_nodes, write_site
from beamloop.sim.stage import Progress, staged
from beamloop.storage.offline import read_folder

RECONNECT_MEAN_S = 1.0


async def run_drill(
    scenario: Scenario,
    out: Path,
    store: StoreKind = "sqlite",
    site: Path | None = None,
    progress: Progress = lambda _: None,
) -> None:
    """Write the record to `out`. The cluster's files go in `site`, by default out/cluster, and stay there."""
    site, addresses = site or out / "cluster", free_addresses()
    _prepare(out, site)
    nodes = scenario_nodes(scenario, addresses, store)
    cluster_file = write_site(site, Secrets(scenario), nodes, next(addresses), store)
    with Journal(out) as journal:
        async with staged(cluster_file, addresses, progress) as (rig, instrument):
            deliveries = Deliveries(instrument.truth.timing.end_tick)
            instrument.on_delivery = deliveries.note
            epochs = await _perform(Cue(instrument, journal), rig, progress)
        for crash in rig.crashes:
            journal.write("crashes", Crash(*crash))
    (out / "final.json").write_bytes(msgspec.json.encode(epochs))
    progress("Reading the records back")
    _write_tables(out, rig.cluster, instrument, deliveries)


def _prepare(out: Path, site: Path) -> None:
    try:
        if (site / "simulator.msgpack").exists():
            shutil.rmtree(site)
        elif site.exists() and any(site.iterdir()):
            raise InputError(f"{site} holds files that no drill wrote. Choose an empty folder.")
        out.mkdir(parents=True, exist_ok=True)
        site.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(
            f"Cannot write to {error.filename}: {error.strerror}. Choose another folder."
        ) from None


async def _perform(cue: Cue, rig: Rig, progress: Progress) -> list[Result]:
    scenario = cue.scenario
    local = [Api(node.address) for node in rig.cluster.nodes("api")]
    remote = [Api(rig.routes.to_hutch[api.address]) for api in local]
    random = Random(scenario.seed)
    steady, historian = (
        Recorder("steady", local, cue.now_s, cue.journal),
        Historian(local, cue.now_s, cue.journal),
    )
    steady.on_result = cue.saw
    cue.instrument.begin()
    parts: list[Coroutine[Any, Any, None]] = [
        steady.run(random),
        Recorder("reconnecting", local[::-1], cue.now_s, cue.journal).run(random, RECONNECT_MEAN_S),
        historian.run(),
        Clients(cue, local).run(),
        _direct_crowd(cue, rig, local, remote),
    ]
    if scenario.viewers.remote_share:
        parts.append(Recorder("remote", remote, cue.now_s, cue.journal).run(random))
    async with asyncio.TaskGroup() as tasks:
        running = [tasks.create_task(part) for part in parts]
        await _wait_for_end(cue, historian, lambda: progress(_status(cue, steady.held)))
        for task in running:
            task.cancel()
    return historian.epochs


async def _direct_crowd(cue: Cue, rig: Rig, local: list[Api], remote: list[Api]) -> None:
    scenario, viewers, stampedes = cue.scenario, cue.scenario.viewers, cue.scenario.events("stampede")
    people = viewers.subscribers + viewers.pollers + sum(event.clients for event in stampedes)
    processes, orders_file = -(-people // VIEWERS_A_PROCESS), rig.folder / "crowd.json"
    favourites = [scenario.place(name) if isinstance(name, str) else name for name in viewers.favourites]

    def orders() -> Orders:
        stampede = [
            cue.epoch_of.get(scenario.place(event.setting) if event.setting else -2, max(cue.newest_epoch, 0))
            for event in stampedes
            if event.at_s <= cue.now_s() < event.until_s
            for _ in range(event.clients)
        ]
        existing = [cue.epoch_of[place] for place in favourites if place in cue.epoch_of]
        return Orders(
            scenario.seed, processes, viewers, local, remote, max(cue.newest_epoch, 0), existing, stampede
        )

    tell(orders_file, told := orders())
    for share in range(processes):
        arguments = [str(orders_file), str(share), str(rig.folder / f"crowd{share}.json")]
        rig.start(f"crowd{share}", [sys.executable, "-m", "beamloop.sim.drill.crowd", *arguments])
    while True:
        await asyncio.sleep(0.1)
        if orders() != told:
            tell(orders_file, told := orders())


async def _wait_for_end(cue: Cue, historian: Historian, report: Callable[[], None]) -> None:
    """Until the drain is over, or sooner if nothing is left to do."""
    scenario, instrument = cue.scenario, cue.instrument
    captured = sum(series.end_tick - series.first_tick for series in instrument.truth.timing.series)
    finished_s = float("inf")
    while cue.now_s() < scenario.duration_s + scenario.drain_s:
        report()
        await asyncio.sleep(0.1)
        if instrument.finished:
            finished_s = min(finished_s, cue.now_s())
        if historian.polled_s > finished_s and _all_done(historian.epochs, captured):
            return


def _all_done(epochs: Sequence[Result], captured: int) -> bool:
    accounted = sum(result.edge.coverage.included + result.edge.missing for result in epochs)
    left = sum(result.remote.hits_pending + result.remote.hits_shed for result in epochs)
    return accounted == captured and not left and all(result.state != "closed" for result in epochs)


def _status(cue: Cue, result: Result | None) -> str:
    now_s, duration_s = max(cue.now_s(), 0), cue.scenario.duration_s
    words = (
        f"{now_s:.0f} of {duration_s:g} s"
        if now_s < duration_s
        else f"Draining for {now_s - duration_s:.0f} s"
    )
    if result is None:
        return words
    coverage = result.edge.coverage
    state = "stale" if result.edge.stale else f"yield {result.verdict.yield_}"
    return f"{words}: epoch {result.epoch}, {coverage.included} of {coverage.captured} frames, {state}"


def _write_tables(
    out: Path, cluster: Cluster, instrument: SimulatedInstrument, deliveries: Deliveries
) -> None:
    camera = Camera(instrument.truth)
    frames = instrument.truth.frames(0, instrument.truth.timing.end_tick)
    truth = deliveries.truth_table(frames, instrument.runs)
    np.save(out / "truth.npy", truth)
    sample = choose_sample(camera, frames, ~np.isnan(truth["acked_t"]))
    sampled = set(keys_of(truth["run"][sample], truth["frame"][sample]).tolist())

    def holding_of(node: Node) -> Holding:
        batches = read_folder(folder_of(cluster, node.name), (Kind.FRAMES, Kind.OUTCOMES))
        return Holding(node.name, node.role == "archive").read(batches, sampled)

    with ThreadPoolExecutor(2) as threads:
        holdings = list(threads.map(holding_of, cluster.nodes("edge") + cluster.nodes("archive")))
    np.save(out / "saved.npy", saved_table(holdings))
    write_samples(out / "samples.npz", sampled_hits(camera, frames[sample], truth["run"][sample], holdings))
