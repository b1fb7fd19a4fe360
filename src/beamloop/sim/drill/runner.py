"""One drill, from starting the cluster to the last file of its record."""

import asyncio
import gc
import math
import os
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from beamloop.deploy.layout import free_addresses
from beamloop.errors import InputError
from beamloop.model.results import Result
from beamloop.sim.checks.first_screen import TOLD_WITHIN_S
from beamloop.sim.drill.audience import Audience
from beamloop.sim.drill.clients import Clients
from beamloop.sim.drill.cue import Cue
from beamloop.sim.drill.faults import Faults
from beamloop.sim.drill.tables import Tables
from beamloop.sim.drill.tunes import record_tune_commands
from beamloop.sim.drill.watch import Watch
from beamloop.sim.physics.camera import POOL_BYTES
from beamloop.sim.record import Crash, Journal
from beamloop.sim.scenario import Scenario
from beamloop.sim.site import Secrets, StoreKind, is_site, scenario_nodes, write_site
from beamloop.sim.stage import Progress, Stage, staged

PROCESS_BYTES = 150 << 20
# For a node to come back and find out what it lacks, before the drain may end early.
SETTLE_AFTER_FAULT_S = 5.0
COUNTED_WITHIN_S = (
    3.0  # Of the last acknowledgement. Batches that were on their way then are in the results too.
)


async def run_drill(
    scenario: Scenario,
    out: Path,
    store: StoreKind = "sqlite",
    site: Path | None = None,
    progress: Progress = lambda _: None,
) -> None:
    """All on this machine. The record goes to `out`, and the cluster's files to `site`, by default out/cluster."""
    site, addresses = site or out / "cluster", free_addresses()
    nodes = scenario_nodes(scenario, addresses, store, cores=len(os.sched_getaffinity(0)))
    _check_memory(len(nodes), scenario.nodes.lanes)
    _make_room(out, site)
    cluster_file = write_site(site, Secrets(scenario), nodes, next(addresses), store)
    async with staged(cluster_file, addresses, progress) as stage:
        tables = await _perform(stage, out, progress, with_faults=True)
    progress("Reading the records back")
    tables.close()
    tables.write(out, tables.read_folders())


async def direct_drill(cluster_file: Path, machine: str, out: Path, progress: Progress) -> None:
    """Run the instrument and the clients here, for nodes that `serve_machine` runs on their own machines."""
    _make_room(out)
    async with staged(cluster_file, iter(()), progress, machine=machine) as stage:
        if stage.instrument.runs != [1]:
            raise InputError("The nodes hold an earlier drill. Stop them, and empty --data on every machine.")
        tables = await _perform(stage, out, progress, with_faults=False)
        progress("Reading the records back")
        await asyncio.to_thread(tables.close)
        holdings = await tables.ask_nodes()
    tables.write(out, holdings)


def _check_memory(nodes: int, lanes: int) -> None:
    needed = (nodes + lanes) * PROCESS_BYTES + lanes * POOL_BYTES
    if needed > (present := os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")):
        raise InputError(
            f"This drill's {nodes + lanes} processes need about {needed / 1e9:.0f} GB of memory, and this machine has "
            f"{present / 1e9:.0f}. Lower the counts under [nodes], or spread it over machines with --on."
        )


def _make_room(out: Path, site: Path | None = None) -> None:
    """An earlier drill's files are replaced. Nothing else is."""
    try:
        if site is not None and is_site(site):
            shutil.rmtree(site)
        elif site is not None and site.exists() and any(site.iterdir()):
            raise InputError(f"{site} holds files that no drill wrote. Choose an empty folder.")
        for folder in (out, site or out):
            folder.mkdir(parents=True, exist_ok=True)
        for name in ("samples.npz", "report.json", "report.html"):
            (out / name).unlink(missing_ok=True)
    except OSError as error:
        raise InputError(
            f"Cannot write to {error.filename}: {error.strerror}. Choose another folder."
        ) from None


async def _perform(stage: Stage, out: Path, progress: Progress, with_faults: bool) -> Tables:
    rig, instrument = stage
    tables = Tables(rig.cluster, instrument)
    with Journal(out) as journal:
        cue = Cue(instrument, journal)
        audience, watch = Audience(cue, rig), Watch(cue, rig)
        faults = Faults(cue, rig, watch, lambda: audience.steady.address) if with_faults else None
        gc.freeze()  # A full collection would stall the instrument and the viewers.
        instrument.begin()
        (out / "clock.json").write_bytes(
            msgspec.json.encode({"first_frame_unix_s": time.time() - cue.now_s()})
        )
        async with asyncio.TaskGroup() as tasks:
            parts = (audience, watch, Clients(cue, audience.apis), faults)
            running = [tasks.create_task(part.run()) for part in parts if part]
            await _wait_for_end(cue, audience, watch, faults, progress)
            await _dismiss_lanes(cue)
            await asyncio.sleep(TOLD_WITHIN_S * cue.scenario.checks.loss_told)
            await record_tune_commands(cue, audience.apis)
            for task in running:
                task.cancel()
        for crash in rig.crashes:
            journal.write("crashes", Crash(*crash))
    (out / "final.json").write_bytes(msgspec.json.encode(audience.historian.epochs))
    await tables.read_epochs()
    return tables


async def _wait_for_end(
    cue: Cue, audience: Audience, watch: Watch, faults: Faults | None, progress: Progress
) -> None:
    """Until the drain is over, or sooner if nothing is left to do. A scrub for flipped bits gets all of it."""
    scenario, instrument, historian = cue.scenario, cue.instrument, audience.historian
    captured = sum(series.end_tick - series.first_tick for series in instrument.truth.timing.series)
    may_end_early = all(fault.kind != "corrupt" for fault in scenario.fault)
    lanes_give_up_s = (
        scenario.duration_s + scenario.traffic.late_max_s + scenario.detector.resend_window_s + 1
    )
    idle_since_s = math.inf
    while cue.now_s() < scenario.duration_s + scenario.drain_s:
        progress(_status(cue, audience.steady.held))
        await asyncio.sleep(0.1)
        settled = not (faults and scenario.fault) or cue.now_s() > faults.quiet_from_s + SETTLE_AFTER_FAULT_S
        # A lane that died with its machine never says that it has finished.
        sent_all = instrument.finished or cue.now_s() > lanes_give_up_s
        idle = may_end_early and settled and sent_all and not watch.copying
        idle_since_s = min(idle_since_s, cue.now_s()) if idle else math.inf
        if historian.polled_s > idle_since_s + 0.5 and _all_done(historian.epochs, captured):
            return


async def _dismiss_lanes(cue: Cue) -> None:
    """A backlog that was still being saved would be in the recount, and not in the last results."""
    instrument = cue.instrument
    instrument.dismissed = sending = not instrument.finished
    while sending and cue.now_s() < instrument.acknowledged_s + COUNTED_WITHIN_S:
        await asyncio.sleep(0.1)


def _all_done(epochs: Sequence[Result], captured: int) -> bool:
    accounted = sum(result.edge.coverage.included + result.edge.missing for result in epochs)
    return accounted == captured and all(result.state == "final" for result in epochs)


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
