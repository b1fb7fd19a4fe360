"""Plays the detector: a frame counter, and one lane that waits for the cluster, as a real detector would not."""

import asyncio
import itertools
import secrets
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from beamloop.adapters.files import FrameFile
from beamloop.api.client import Client, connect
from beamloop.control.instrument import Series, serve_counter
from beamloop.deploy.supervisor import Supervisor
from beamloop.edge.lane import Lane
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.model.records import FRAME_INFO, Table
from beamloop.model.results import Result
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from beamloop.science.geometry import geometry_for
from beamloop.science.photons import Array
from beamloop.science.reducer import reducer_for

PATIENCE_S = 240.0  # For any sign of progress. The indexer may have to be compiled first.
_BLOCK_BYTES = 2 << 20
_BLOCKS_IN_FLIGHT = 8
_POLL_S = 0.05

Progress = Callable[[str], None]


async def replay(cluster_file: Path, files: list[FrameFile], progress: Progress) -> Result:
    """Send every frame, and return the final result. The cluster has stopped by then."""
    series, router = Series(f"replay-{secrets.token_hex(8)}", 0, 0), Router()

    def assign(_: str, run: int) -> None:
        nonlocal series
        series = replace(series, run=run)

    serve_counter(router, lambda: [series], assign)
    supervisor = Supervisor(cluster_file)
    cluster, total = supervisor.cluster, sum(map(len, files))
    host = host_in(cluster, "replay")
    async with host.listen(cluster.instrument.counter, router), supervisor:
        progress("Starting the cluster")
        supervisor.start_all(node for node in cluster.node if node.role != "edge")
        await asyncio.to_thread(reducer_for, cluster)  # Compiled once here, the edge nodes only load it.
        supervisor.start_all(cluster.nodes("edge"))
        await supervisor.wait_ready()
        while (run := series.run) is None:
            await asyncio.sleep(_POLL_S)

        losses: list[str] = []
        blocks = _blocks(files, geometry_for(cluster).shape)
        window_s = cluster.detector.resend_window_s
        async with Lane(
            host, cluster.nodes("edge"), 0, window_s, on_lost=lambda *lost: losses.append(lost[2])
        ) as lane:
            while not losses and (block := await asyncio.to_thread(next, blocks, None)):
                info, pixels = block
                series = replace(series, captured=int(info["frame"][-1]) + 1)
                lane.offer(run, info, pixels)
                progress(f"Sent {series.captured:,} of {total:,} frames")
                await lane.flush(_BLOCKS_IN_FLIGHT)
            await lane.flush()
        if losses:
            raise BeamloopError(f"Frames could not be saved: {losses[0]}")

        with connect(f"http://{cluster.nodes('api')[0].address}") as client:
            await _until(client, supervisor, progress, lambda result: result.edge.coverage.included == total)
            series = replace(series, ended=True)
            return await _until(client, supervisor, progress, lambda result: result.state == "final")


def _blocks(files: list[FrameFile], shape: tuple[int, int]) -> Iterator[tuple[Table, list[Array]]]:
    first, began_s = 0, time.monotonic()
    for file in files:
        frames, done = file.frames(), 0
        for frame in frames:
            if frame.shape != shape:
                raise InputError(
                    f"The frames of {file.path} are {frame.shape[0]} x {frame.shape[1]} pixels, but the geometry "
                    f"describes {shape[0]} x {shape[1]}. Use this detector's geometry."
                )
            pixels = [frame, *itertools.islice(frames, min(_BLOCK_BYTES // frame.nbytes, 255))]
            info = np.zeros(len(pixels), FRAME_INFO)
            info["frame"] = first + np.arange(len(pixels))
            info["time_s"], info["monitor"] = time.monotonic() - began_s, np.nan
            photon_ev = file.photon_ev[done : done + len(pixels)]
            info["photon_ev"] = np.where(np.isfinite(photon_ev) & (photon_ev > 0), photon_ev, np.nan)
            first, done = first + len(pixels), done + len(pixels)
            yield info, pixels


async def _until(
    client: Client, supervisor: Supervisor, progress: Progress, done: Callable[[Result], bool]
) -> Result:
    said, deadline_s = "", time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline_s:
        with suppress(Unreachable, InputError):
            result = await asyncio.to_thread(client.epoch, 0)
            if done(result):
                return result
            news = (
                f"Counted {result.edge.coverage.included:,} frames, "
                f"and refined {result.remote.hits_refined:,} of {result.edge.hits:,} hits"
            )
            if news != said:
                said, deadline_s = news, time.monotonic() + PATIENCE_S
                progress(news)
        await asyncio.sleep(_POLL_S)
    crashes = "".join(f" {name} ended: {words}" for name, words in supervisor.crashes[-1:])
    raise BeamloopError(
        f"The cluster made no progress for {PATIENCE_S:g} s.{crashes} Use --out to keep its logs."
    )
