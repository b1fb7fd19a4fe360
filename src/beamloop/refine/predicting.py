"""Completeness is predicted at the compute centre: each broker asks each ledger for a job, and keeps nothing.

A job is fetched a piece at a time, so that it never fills the link. It runs in a child, at a low priority.
"""

import asyncio
import io
from collections.abc import Awaitable, Callable
from contextlib import closing
from typing import NoReturn

import msgspec
import numpy as np
import zstandard

from beamloop.errors import Corrupt, InputError
from beamloop.model.completeness import Aim, Prediction
from beamloop.model.records import CRYSTAL
from beamloop.net.background import BackgroundFailed
from beamloop.net.calls import Caller, Done, expect
from beamloop.net.host import Host
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Message

ASK_EVERY_S = 0.5
CALL_TIMEOUT_S = 5.0
PIECE_BYTES = 64 << 10
USUAL_HALF_WIDTH = 5e-4  # In 1/angstrom. Only for a job without peaks.

ORIENTED = np.dtype([*CRYSTAL.descr, ("photon_ev", "<f4")])


class Part(msgspec.Struct, frozen=True):
    geometry: int  # A place in `Job.geometries`.
    distance_mm: float | None
    crystals: bytes  # ORIENTED.
    mask: str = ""  # A name in `Job.masks`. Empty: none.


class Spotted(msgspec.Struct, frozen=True):
    """A crystal with its frame's peaks, which show how far from the Ewald sphere a reflection is still seen."""

    crystal: bytes  # One ORIENTED.
    q: bytes  # float32 (n, 3).


class Job(msgspec.Struct, frozen=True):
    aim: Aim
    cell: str
    geometries: list[str]
    parts: list[Part]  # In the order of time.
    spotted: list[Spotted]
    total: int  # The crystals of the parts are a fair sample of so many.
    masks: dict[str, bytes] = {}  # Compressed .npy files.


class AskPredictionJob(Message, frozen=True):
    """The answer is a `PredictionJob`. With `holding`, it only says that this broker is still at work on that job."""

    least_rank = Trust.WORKER

    holding: int = 0


class PredictionJob(Message, frozen=True):
    least_rank = Trust.WORKER

    number: int = 0  # 0: there is none.
    size: int = 0
    merging: bool = False  # Some data set is to be merged, so ask for plans.


class AskJobPiece(Message, frozen=True):
    """The answer is `Done`, with up to `PIECE_BYTES` of the encoded `Job`."""

    least_rank = Trust.WORKER

    number: int
    offset: int


class Predicted(Message, frozen=True):
    least_rank = Trust.WORKER

    number: int
    answer: Prediction | str  # Or why there is none.


Run = Callable[[Callable[[bytes], Prediction | str], bytes], Awaitable[Prediction | str]]


async def take_jobs(host: Host, ledger: str, run: Run, merging: asyncio.Event) -> NoReturn:
    with closing(Caller(host, ledger)) as caller:
        while True:
            await asyncio.sleep(ASK_EVERY_S)
            job = await caller.call(AskPredictionJob(), PredictionJob, timeout_s=CALL_TIMEOUT_S)
            if job.merging:
                merging.set()
            if job.number:
                async with asyncio.TaskGroup() as tasks:
                    holding = tasks.create_task(_keep_holding(caller, job.number))
                    try:
                        answer = await run(work_out, await _fetch(caller, job))
                    except BackgroundFailed:
                        answer = f"The prediction failed on {host.name}. See its log."
                    await caller.call(Predicted(job.number, answer), Done, timeout_s=CALL_TIMEOUT_S)
                    holding.cancel()


async def _keep_holding(caller: Caller, number: int) -> NoReturn:
    while True:
        await asyncio.sleep(ASK_EVERY_S)
        await caller.call(AskPredictionJob(number), PredictionJob, timeout_s=CALL_TIMEOUT_S)


async def _fetch(caller: Caller, job: PredictionJob) -> bytes:
    encoded = bytearray()
    for offset in range(0, job.size, PIECE_BYTES):
        packet = await caller.exchange(AskJobPiece(job.number, offset), timeout_s=CALL_TIMEOUT_S)
        expect(packet, Done)
        encoded += packet.payload
    if len(encoded) != job.size:
        raise Corrupt("The pieces of a prediction's job do not add up.")
    return bytes(encoded)


def work_out(encoded: bytes) -> Prediction | str:
    """For the child. A broker itself loads no kernels."""
    from beamloop.science.cell import has_volume, parse_cell
    from beamloop.science.completeness.counting import half_width_of
    from beamloop.science.completeness.predict import Exposed, predict
    from beamloop.science.geometry import stored_geometry

    job = msgspec.msgpack.decode(encoded, type=Job)
    widths = []
    for each in job.spotted:
        (crystal,), q = np.frombuffer(each.crystal, ORIENTED), np.frombuffer(each.q, "<f4").reshape(-1, 3)
        if (n_indexed := min(int(crystal["n_indexed"]), len(q))) and has_volume(crystal["basis"]):
            basis, photon_ev = crystal["basis"].astype(np.float64), float(crystal["photon_ev"])
            widths.append(half_width_of(basis, q.astype(np.float64), n_indexed, photon_ev))
    measured = float(f"{np.median(widths):.2g}") if widths else USUAL_HALF_WIDTH
    try:
        geometries = [stored_geometry(text) for text in job.geometries]
        masks = {name: np.load(io.BytesIO(zstandard.decompress(it))) for name, it in job.masks.items()}
        exposed = [
            Exposed(
                np.frombuffer(part.crystals, ORIENTED),
                geometries[part.geometry],
                part.distance_mm,
                masks.get(part.mask),
            )
            for part in job.parts
        ]
        return predict(parse_cell(job.cell), exposed, job.total, job.aim, job.aim.half_width or measured)
    except InputError as error:
        return str(error)
