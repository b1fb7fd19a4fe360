"""A worker's part: it integrates hits in a child that gets only the processor time that indexing leaves."""

import asyncio
import logging
import signal
from functools import lru_cache, partial
from typing import TYPE_CHECKING, NoReturn

import msgspec
import numpy as np

from beamloop.errors import BeamloopError, Refused
from beamloop.model.records import CRYSTAL, PEAK
from beamloop.net.background import Background, BackgroundFailed
from beamloop.net.calls import expect, keep_trying, receive_within, session
from beamloop.net.host import Host
from beamloop.refine.quality.protocol import (
    IDLE_JOB_EVERY_S,
    EpochLayout,
    IntegratedHits,
    IntegrateHits,
    Job,
    OfferIntegration,
)

if TYPE_CHECKING:
    from beamloop.science.integration import Integrator

log = logging.getLogger(__name__)

# A hit that takes this much processor time ends the child. Time on the clock says nothing, since the child may starve.
HIT_LIMIT_S = 10.0
_TRIES_ALONE = 2  # A child may also die of causes that the hit has no part in.


async def keep_integrating(host: Host, brokers: list[str], wanted: asyncio.Event) -> None:
    """Once it is `wanted`, for all brokers, since any of them may be merging."""
    await wanted.wait()
    async with Background() as child, asyncio.TaskGroup() as tasks:
        for broker in brokers:
            tasks.create_task(keep_trying(partial(_take_hits, host, broker, child), pause_s=1.0))


async def _take_hits(host: Host, broker: str, child: Background) -> NoReturn:
    async with session(host, broker, OfferIntegration()) as connection:
        while True:
            packet = await receive_within(connection, 3 * IDLE_JOB_EVERY_S)
            expect(packet, IntegrateHits)
            parts = await integrate_in(child, bytes(packet.payload)) if packet.payload else []
            connection.send(IntegratedHits(), msgspec.msgpack.encode(parts))


async def integrate_in(child: Background, encoded: bytes) -> list[bytes]:
    """The `Intensities` of each hit of a `Job`, without those that break the integrator.

    Raises `Refused` if the child cannot integrate at all, so that the job goes to another worker.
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
