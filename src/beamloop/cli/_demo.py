"""Runs the demo. The simulated instrument has the event loop; the view and the tour are clients, in threads."""

import asyncio
import os
import shutil
import signal
import sys
import threading
import time
from contextlib import AsyncExitStack, closing, suppress
from pathlib import Path

import uvloop
from rich.console import Console

from beamloop.api.client.client import Client, connect
from beamloop.cli._live import LiveView
from beamloop.cli._options import cluster_folder
from beamloop.cli._progress import showing_progress
from beamloop.errors import InputError, Unreachable
from beamloop.net.trust.own_secret import own_token
from beamloop.science.compile.kernel_cache import NOTES_VARIABLE, progress_in
from beamloop.sim.demo import CORES_FOR_AN_ARCHIVE, TOUR, demo_scenario, simulated_beamline

MAX_DATA_BYTES = 20 << 30  # At the edge, and as much again in an archive.
FIRST_LOOK_S = 4.0
VERDICT_PATIENCE_S = 12.0
READING_TIME_S = 4.0
LOST_JET_UM = -9.0


def run_demo(port: int, seconds: float, tour: bool, out: Path | None) -> None:
    console = Console(highlight=False, markup=False, soft_wrap=True)
    with cluster_folder(out, "demo") as folder, suppress(asyncio.CancelledError):
        uvloop.run(_demo(console, folder, port, seconds, tour))
    fate = f"kept. Try: beamloop export {out / 'cluster.toml'}" if out else "deleted."
    console.print(f"Every process has stopped, and the demo's data is {fate}")


async def _demo(console: Console, folder: Path, port: int, seconds: float, tour: bool) -> None:
    _cancel_on_first_signal()
    scenario = demo_scenario()
    console.print(
        f"Simulating {scenario.detector.rate_hz:,.0f} frames/s for {scenario.nodes.edge} edge nodes, in {folder}.\n"
        "The first start compiles the kernels, which takes up to two minutes on two cores. Later starts take seconds."
    )
    async with AsyncExitStack() as running:
        with showing_progress("Starting") as show:
            began_s, notes = time.monotonic(), folder / ".compile-notes"
            os.environ[NOTES_VARIABLE] = str(notes)
            running.callback(notes.unlink, missing_ok=True)

            def progress(words: str) -> None:
                show(f"{time.monotonic() - began_s:3.0f} s  {progress_in(notes)}{words}")

            url = await running.enter_async_context(simulated_beamline(scenario, folder, port, progress))
            client = running.enter_context(connect(url))
            await asyncio.to_thread(_wait_for_frames, client)
        command = shutil.which("beamloop", path=Path(sys.executable).parent) or "beamloop"
        quality = (
            f"{command} quality --url {url}"
            if scenario.nodes.archive
            else f"not in this demo. It needs an archive, and that needs {CORES_FOR_AN_ARCHIVE} cores."
        )
        console.print(
            f"Dashboard: {url}\nSteer: {command} steer jet_um=12 --url {url}\nMerge: {quality}\n"
            f"Export: {command} export {folder / 'cluster.toml'}\nCtrl-C stops everything."
        )
        if token := own_token():
            console.print(f"This kernel cannot tell users apart, so the dashboard asks for a token: {token}")
        view = LiveView(client, console)
        if tour:
            threading.Thread(target=_tour, args=(url, view), daemon=True).start()
        showing = asyncio.create_task(asyncio.to_thread(view.show, seconds))
        try:
            most_bytes = MAX_DATA_BYTES * (2 if scenario.nodes.archive else 1)
            budget_bytes = min(most_bytes, shutil.disk_usage(folder).free // 2)
            while not showing.done() and await asyncio.to_thread(_size_bytes, folder) < budget_bytes:
                await asyncio.wait([showing], timeout=2.0)
            if not showing.done():
                view.note = f"The demo ends here: it has saved {budget_bytes / 2**30:.1f} GiB."
        finally:
            view.done.set()
            await showing


def _wait_for_frames(client: Client) -> None:
    """So that the first thing on show is not a stale result."""
    with closing(client.watch(FIRST_LOOK_S)) as results:
        any(not result.edge.stale for result in results)


def _tour(url: str, view: LiveView) -> None:
    """Each command names the epoch that the tour itself opened, so the first one after a person's is rejected."""
    with connect(url, name="demo tour") as client, suppress(Unreachable):
        pause_s, epoch = FIRST_LOOK_S, 0
        for move, why in TOUR:
            if view.done.wait(pause_s) or client.steer(move, epoch=epoch).status != "accepted":
                break
            view.note = f"Tour: {why}"
            pause_s, epoch = READING_TIME_S, client.wait_for_verdict(timeout_s=VERDICT_PATIENCE_S).epoch
        else:
            _tour_of_tuning(client, view, epoch)
        if not view.done.wait(READING_TIME_S):
            view.note = "The tour is over, and the beamline is yours."


def _tour_of_tuning(client: Client, view: LiveView, epoch: int) -> None:
    if view.done.wait(READING_TIME_S) or client.steer(jet_um=LOST_JET_UM, epoch=epoch).status != "accepted":
        return
    view.note = "Tour: lose the jet."
    epoch = client.wait_for_verdict(timeout_s=VERDICT_PATIENCE_S).epoch
    if not view.done.wait(READING_TIME_S):
        view.note = "Tour: beamloop tune jet_um=-40..40 finds it again."
        with suppress(InputError):  # Somebody else has steered.
            client.tune(jet_um=(-40, 40), epoch=epoch)


def _cancel_on_first_signal() -> None:
    """Later signals are ignored, so that an impatient second Ctrl-C cannot cut the clearing up short."""
    task = asyncio.current_task()

    def cancel() -> None:
        if task and not task.cancelling():
            task.cancel()

    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(number, cancel)


def _size_bytes(folder: Path) -> int:
    total = 0
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total
