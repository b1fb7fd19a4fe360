"""Plays the detector: a frame counter, and one lane that waits for the cluster, as a real detector would not."""

import asyncio
import secrets
import time
from collections.abc import Callable
from contextlib import aclosing, suppress
from pathlib import Path

from msgspec.structs import replace

from beamloop.adapters.files import FrameFile
from beamloop.adapters.replay.blocks import blocks_of
from beamloop.api.client import Client, connect
from beamloop.control.instrument import Series, serve_counter
from beamloop.deploy.supervisor import Supervisor
from beamloop.edge.lane import Lane
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.model.results import Result
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from beamloop.science.geometry import geometry_for
from beamloop.science.reducer import reducer_for

PATIENCE_S = 240.0  # For any sign of progress. The indexer may have to be compiled first.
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
    reading = aclosing(blocks_of(files, geometry_for(cluster).shape))
    async with host.listen(cluster.instrument.counter, router), supervisor, reading as blocks:
        progress("Starting the cluster")
        supervisor.start_all()
        block = await anext(blocks, None)  # The next ones are read while the nodes start.
        try:
            await supervisor.wait_ready()
        except BeamloopError:
            reducer_for(cluster)  # If the input is at fault, this names it without a word about nodes.
            raise
        while (run := series.run) is None:
            await asyncio.sleep(_POLL_S)

        losses: list[str] = []
        window_s = cluster.detector.resend_window_s
        async with Lane(
            host, cluster.nodes("edge"), 0, window_s, on_lost=lambda *lost: losses.append(lost[2])
        ) as lane:
            while block and not losses:
                info, pixels = block
                series = replace(series, captured=int(info["frame"][-1]) + 1)
                lane.offer(run, info, pixels)
                progress(f"Sent {series.captured:,} of {total:,} frames")
                await lane.flush(_BLOCKS_IN_FLIGHT)
                block = await anext(blocks, None)
            await lane.flush()
        if losses:
            raise BeamloopError(f"Frames could not be saved: {losses[0]}")

        with connect(f"http://{cluster.nodes('api')[0].address}") as client:
            await _until(client, supervisor, progress, lambda result: result.edge.coverage.included == total)
            series = replace(series, ended=True)
            return await _until(client, supervisor, progress, lambda result: result.state == "final")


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
