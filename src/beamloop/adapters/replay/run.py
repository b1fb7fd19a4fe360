"""Plays the detector: a frame counter, and one lane that waits for the cluster, as a real detector would not."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable
from contextlib import aclosing, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from beamloop.adapters.files import FrameFile
from beamloop.adapters.replay.blocks import blocks_of
from beamloop.api.client.client import Client, connect
from beamloop.control.instrument import Series, serve_counter
from beamloop.deploy.supervisor import Supervisor
from beamloop.edge.lane import Lane
from beamloop.edge.loans import Loan
from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.ledger.advisor import FIRST_SAMPLE, FULL_SAMPLE
from beamloop.model.results import Advice, Result
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from beamloop.science.geometry import geometry_for
from beamloop.science.reducer import reducer_for

PATIENCE_S = 240.0  # For any sign of progress. The indexer may have to be compiled first.
_BLOCKS_IN_FLIGHT = 8
_POLL_S = 0.05
_FEW_INDEXED = 0.5  # Of the hits. With fewer, the advice that may say why is worth waiting for.

Progress = Callable[[str], None]
Done = Callable[[Result], bool]


async def replay(cluster_file: Path, files: list[FrameFile], progress: Progress) -> Result:
    """Send every frame, and return the final result. The cluster has stopped by then."""
    series, router = new_series(), Router()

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
        settings = tuple({it for file in files for it in file.settings})
        window_s = cluster.detector.resend_window_s
        async with Lane(
            host, cluster.nodes("edge"), 0, window_s, on_lost=lambda *lost: losses.append(lost[2])
        ) as lane:
            while block and not losses:
                info, pixels, values = block
                sent = int(info["frame"][-1]) + 1
                series = replace(series, captured=sent)
                lane.offer(run, info, Loan(pixels), values=values, jungfrau_settings=settings)
                progress(f"Sent {sent:,} of {total:,} frames")
                await lane.flush(_BLOCKS_IN_FLIGHT)
                block = await anext(blocks, None)
            await lane.flush()
        if losses:
            raise BeamloopError(f"Frames could not be saved: {losses[0]}")

        with connect(f"http://{cluster.nodes('api')[0].address}") as client:
            await _until(client, supervisor, progress, lambda result: result.edge.coverage.included == total)
            until = partial(_until, client, supervisor, progress)
            found = None if cluster.indexing.cell else await _find_cell(client, until)
            series = replace(series, ended=True)
            result = await until(lambda it: it.state == "final" and it.indexing.version == bool(found))
            if found:
                return replace(result, advice=found)
            if result.edge.hits >= FIRST_SAMPLE and result.remote.indexed < _FEW_INDEXED * result.edge.hits:
                result = await until(_is_advised)
            return result


def new_series() -> Series:
    return Series(f"replay-{secrets.token_hex(8)}", 0, 0, recorded=True)


async def _find_cell(client: Client, until: Callable[[Done], Awaitable[Result]]) -> Advice | None:
    """Nobody is there to accept an offer, so the cell is applied at once. None if none was found."""
    advice = (await until(_is_advised)).advice
    if advice is None or advice.offer is None:
        return None
    if (reply := await asyncio.to_thread(client.accept, advice)).status != "accepted":
        raise BeamloopError(f"A cell was found, but could not be applied. {reply.reason}")
    return advice


def _is_advised(result: Result) -> bool:
    return (result.advice.of_hits if result.advice else 0) >= min(result.edge.hits, FULL_SAMPLE)


async def _until(client: Client, supervisor: Supervisor, progress: Progress, done: Done) -> Result:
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
