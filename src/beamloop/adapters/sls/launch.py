"""Starts a JUNGFRAU's gateway: the coordinator in this process, one more for each port, and those of the lanes."""

import asyncio
import fcntl
import logging
import math
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from beamloop.adapters.files.sls_ports import PORT_SHAPES
from beamloop.adapters.gateway import serving
from beamloop.adapters.gateway.launching import lanes_of_workers, private_address, run_child
from beamloop.adapters.gateway.receiver import Shares
from beamloop.adapters.gateway.workers import Worker
from beamloop.adapters.sls import lane_process, port
from beamloop.adapters.sls.coordinator import Coordinator
from beamloop.adapters.sls.dead_modules import keep_steering
from beamloop.adapters.sls.handover import TakeFrames
from beamloop.adapters.sls.reports import REPORT
from beamloop.adapters.sls.ring import Layout, Ring
from beamloop.adapters.sls.shared_runs import SharedRuns
from beamloop.config.cluster import Cluster
from beamloop.deploy.logs import starts_of
from beamloop.deploy.process import postpone_forced_exit, run_process
from beamloop.errors import BeamloopError, InputError
from beamloop.model.addresses import is_host, split_address
from beamloop.model.value_names import PULSE_ID
from beamloop.net.access import host_in
from beamloop.net.calls import Router
from beamloop.science.calibration import Calibration, read_calibration

log = logging.getLogger(__name__)

DEFAULT_PORT = 30001
_RING_SHARE = 0.75  # Of the buffer. The rest is for the records that are not saved yet.
_USUAL_S, _LEAST_USUAL_SLOTS, _LEAST_SLOTS = 2.0, 32, 4
_PIPE_BYTES = 1 << 18  # A port waits once the coordinator has not read its last 1,700 reports.
_LOOK_EVERY_S = 0.02


def addresses_of(hosts: str, n_ports: int) -> list[str]:
    """`hosts` is a list of host or host:port, with commas. Each has an equal share of the ports, which count up."""
    names = [name.removeprefix("tcp://") for name in hosts.split(",")]
    firsts = [split_address(name) if ":" in name else (name, DEFAULT_PORT) for name in names]
    addresses = [
        f"{host}:{number}"
        for host, first in firsts
        for number in range(first, first + n_ports // len(names))
        if is_host(host) and 0 < number < 1 << 16
    ]
    if len(set(addresses)) != n_ports:
        raise InputError(
            f"{hosts!r} does not give {n_ports} different ports. Write host or host:port for each machine, with "
            "commas between them. Each must have as many ports as the others, or else list every port."
        )
    return addresses


def run_gateway(
    cluster: Cluster,
    cluster_file: Path,
    addresses: list[str],
    place: int,
    lanes: range,
    buffer_gib: float | None,
    cores: int,
) -> None:
    """Runs until it is signalled. Raises `InputError` at once if the cluster file does not suit a JUNGFRAU.

    Each of the counter's addresses is a machine that takes frames in turn, and `place` says which is this one.
    """
    rows, columns = _checked(cluster, len(addresses)).pedestal.shape[-2:]
    stride = len(cluster.instrument.counters)
    frame_bytes, rate_hz = 2 * rows * columns, cluster.detector.rate_hz / stride
    memory = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    buffer_bytes = (
        buffer_gib * 2**30 if buffer_gib else max(min(_USUAL_S * frame_bytes * rate_hz, memory / 4), 4 << 30)
    )
    n_slots = max(int(_RING_SHARE * buffer_bytes / frame_bytes), _LEAST_SLOTS)
    usual_slots = min(max(math.ceil(_USUAL_S * rate_hz), _LEAST_USUAL_SLOTS), n_slots)
    layout = Layout(len(addresses), rows // len(addresses), n_slots, usual_slots, stride=stride)
    ring = Ring(
        replace(layout, rate_hz=math.ceil(cluster.detector.rate_hz), has_pulse_ids=PULSE_ID in cluster.values)
    )
    shares = Shares(int((1 - _RING_SHARE) * buffer_bytes / len(lanes)), -(-cores // len(lanes)))
    host, pipes = host_in(cluster, f"gateway{lanes.start}"), [_pipe() for _ in addresses]

    shared = SharedRuns(host, cluster, place, len(addresses)) if stride > 1 else None

    async def run_lanes(coordinator: Coordinator, task: lane_process.LaneTask) -> int:
        status = await run_child(lane_process.__name__, task, [ring.descriptor])
        for lane in range(*task.lanes):
            coordinator.take_back(lane)
        return status

    async def serve(coordinator: Coordinator) -> None:
        (router := Router()).call(TakeFrames, lambda request, _: coordinator.answer(request))
        with private_address() as for_workers, private_address() as for_frames:
            task = partial(
                lane_process.LaneTask, str(cluster_file.resolve()), host.name, for_workers, for_frames
            )
            tasks = [
                task(number, (own.start, own.stop), shares, ring.layout, ring.descriptor)
                for number, own in enumerate(lanes_of_workers(lanes, cores))
            ]
            async with host.listen(for_frames, router):
                await serving.run_with_workers(
                    host,
                    cluster,
                    [Worker(host, partial(run_lanes, coordinator, task)) for task in tasks],
                    for_workers,
                    None,
                    place=place,
                    lanes=lanes,
                    add_routes=shared.add_routes if shared else lambda router: None,
                    hang_up=coordinator.hang_up,
                    on_stop=postpone_forced_exit,
                )

    async def program() -> None:
        coordinator = Coordinator(host, ring, [reader for reader, _ in pipes], shared)
        ports = [
            _keep_running(
                port.PortTask(host.name, number, address, ring.layout, ring.descriptor, pipes[number][1])
            )
            for number, address in enumerate(addresses)
        ]
        steering = keep_steering(host, cluster, lambda: coordinator.dead_ports, layout.rows)
        async with serving.alongside(coordinator.run(), steering, *ports):
            # A gateway that answers must not miss a frame, so its ports dial first.
            while not ring.clear_at.all():
                await asyncio.sleep(_LOOK_EVERY_S)
            await serve(coordinator)

    run_process(host.name, program, host.folder, starts_of(cluster, host.name))


def _pipe() -> tuple[Callable[[], bytes], int]:
    """A function that reads the reports that have come, and the descriptor to which they are written."""
    reading, writing = os.pipe()
    fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
    os.set_blocking(reading, False)
    room = memoryview(bytearray(_PIPE_BYTES // REPORT.itemsize * REPORT.itemsize))

    def read() -> bytes:
        try:
            return bytes(room[: os.readv(reading, [room])])
        except BlockingIOError:
            return b""

    return read, writing


async def _keep_running(task: port.PortTask) -> NoReturn:
    while (status := await run_child(port.__name__, task, [task.ring, task.reports])) < 0:
        log.error("the process of port %d was killed by signal %d, and starts again", task.port, -status)
    raise BeamloopError(
        f"The process of port {task.port} ended with status {status}. Its reason is logged above."
    )


def _checked(cluster: Cluster, n_ports: int) -> Calibration:
    detector = cluster.detector
    if detector.stream_delay_s is None:
        raise InputError(
            "slsReceiver does not date its frames. Under [detector], set stream_delay_s to the longest time from "
            "the start of an exposure until slsReceiver sends its frame, such as 0.1."
        )
    calibration = read_calibration(cluster.path(detector.calibration)) if detector.calibration else None
    if calibration is None or calibration.stages != 3:
        raise InputError(
            "A JUNGFRAU sends raw values of three gain stages. Make a calibration with `beamloop calibrate --gain`, "
            "and name it as `calibration` under [detector]."
        )
    _, rows, columns = calibration.pedestal.shape
    if (rows / n_ports, columns) not in PORT_SHAPES:
        raise InputError(
            f"The calibration has {rows} x {columns} pixels, which {n_ports} ports do not fill. Modules of 512 x 1024 "
            "are stacked along the rows, and --jungfrau is their number, or twice that with two interfaces."
        )
    return calibration
