"""A worker's part: it integrates hits in a child whose priority is below that of indexing."""

import asyncio
import logging
import signal
from contextlib import closing
from functools import lru_cache, partial
from typing import TYPE_CHECKING, NoReturn

import msgspec
import numpy as np

from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.model.records import CRYSTAL, PEAK
from beamloop.net.background import Background, BackgroundFailed
from beamloop.net.calls import expect, keep_trying, receive_within, session
from beamloop.net.host import Host
from beamloop.refine.quality.archive_reader import PixelReader
from beamloop.refine.quality.protocol import (
    IDLE_JOB_EVERY_S,
    EpochLayout,
    Hit,
    IntegratedHits,
    IntegrateHits,
    Job,
    OfferIntegration,
    StoredHits,
)

if TYPE_CHECKING:
    from beamloop.science.integration import Integrator

log = logging.getLogger(__name__)

# A hit that takes this much processor time ends the child. Time on the clock says nothing on a full machine.
HIT_LIMIT_S = 10.0
SLOTS_A_CHILD, MAX_CHILDREN = 4, 4  # Each child has a session with each broker.
GIVING_WAY_S = 2.0  # Before each job, while a lane on this machine claims its cores.
_TRIES_ALONE = 2  # A child may also die of causes that the hit has no part in.


async def keep_integrating(host: Host, brokers: list[str], slots: int, wanted: asyncio.Event) -> None:
    """Once it is `wanted`, for all brokers, since any of them may be merging."""

    async def with_a_child() -> None:
        async with Background() as child, asyncio.TaskGroup() as sessions:
            for broker in brokers:
                sessions.create_task(
                    keep_trying(partial(_take_hits, host, broker, archive, child), pause_s=1.0)
                )

    await wanted.wait()
    with closing(PixelReader(host)) as archive:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(min(-(-slots // SLOTS_A_CHILD), MAX_CHILDREN)):
                tasks.create_task(with_a_child())


async def _take_hits(host: Host, broker: str, archive: PixelReader, child: Background) -> NoReturn:
    layout = None
    async with session(host, broker, OfferIntegration()) as connection:
        while True:
            job = expect(await receive_within(connection, 3 * IDLE_JOB_EVERY_S), IntegrateHits)
            layout = job.layout or layout
            if job.stored and host.cores_are_claimed():
                await asyncio.sleep(GIVING_WAY_S)
            reply, parts = await _do(job, layout, archive, child) if layout else (IntegratedHits(), [])
            connection.send(reply, msgspec.msgpack.encode(parts))


async def _do(
    job: IntegrateHits, layout: EpochLayout, archive: PixelReader, child: Background
) -> tuple[IntegratedHits, list[bytes]]:
    hits: list[Hit] = []
    parts, trouble = [], ""

    async def read(stored: StoredHits) -> None:
        nonlocal trouble
        try:
            hits.extend(await archive.hits(stored))
        except Unreachable as error:
            trouble = str(error)

    await asyncio.gather(*map(read, job.stored))
    try:
        if hits:
            parts = await integrate_in(child, msgspec.msgpack.encode(Job(layout, job.run, hits)))
    except Refused as error:
        hits, trouble = [], str(error)
    untried = {frame for stored in job.stored for frame in stored.frames} - {hit.frame for hit in hits}
    return IntegratedHits(sorted(untried), trouble), parts


async def integrate_in(child: Background, encoded: bytes) -> list[bytes]:
    """The `Intensities` of each hit of a `Job`, without those that break the integrator.

    Raises `Refused` if the child cannot integrate at all.
    """
    try:
        return await child.run(integrate, encoded)
    except BackgroundFailed:
        job, parts = msgspec.msgpack.decode(encoded, type=Job), []
    for hit in job.hits:
        for _ in range(_TRIES_ALONE):
            try:
                await child.run(integrate, msgspec.msgpack.encode(Job(job.layout, job.run, [])))
            except BackgroundFailed as error:
                log.error("this worker cannot integrate: %s", error)
                raise Refused(str(error)) from None
            try:
                parts += await child.run(integrate, msgspec.msgpack.encode(Job(job.layout, job.run, [hit])))
                break
            except BackgroundFailed as error:
                log.warning("run %d, frame %d: the integrator failed: %s", job.run, hit.frame, error)
    return parts


def integrate(encoded: bytes) -> list[bytes]:
    """For the child. It raises only what says nothing about a hit, such as a lack of memory."""
    from beamloop.science.energies import own_energies
    from beamloop.science.pixels import decompress

    job, parts = msgspec.msgpack.decode(encoded, type=Job), []
    integrator, shape = _integrator_for(job.layout)
    for hit in job.hits:
        signal.setitimer(signal.ITIMER_PROF, HIT_LIMIT_S)
        try:
            intensities = integrator.integrate(
                decompress(hit.pixels, shape),
                np.frombuffer(hit.peaks, PEAK).copy(),
                np.frombuffer(hit.crystals, CRYSTAL).copy(),
                float(own_energies(np.array([hit.photon_ev], np.float32), job.layout.overruled_ev)[0]),
                run=job.run,
                frame=hit.frame,
                tag=hit.tag,
            )
        except (BeamloopError, ValueError, ArithmeticError, LookupError) as error:
            log.warning("run %d, frame %d cannot be integrated: %r", job.run, hit.frame, error)
        else:
            parts.append(intensities.to_bytes())
        finally:
            signal.setitimer(signal.ITIMER_PROF, 0)
    return parts


@lru_cache(maxsize=8)
def _integrator_for(layout: EpochLayout) -> tuple["Integrator", tuple[int, int]]:
    from beamloop.science.cell import parse_cell
    from beamloop.science.geometry import stored_geometry
    from beamloop.science.integration import Integrator
    from beamloop.science.pixels import load_kernels

    geometry = stored_geometry(layout.geometry).supplied(layout.distance_mm)
    integrator = Integrator(geometry, parse_cell(layout.cell))
    integrator.warm_up()  # Compiling must not count against the first hit.
    load_kernels()
    return integrator, geometry.shape
