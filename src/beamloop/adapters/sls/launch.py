"""Starts a JUNGFRAU's gateway. It is one process, since every subscriber would get every frame."""

import os

from beamloop.adapters.files.sls_ports import PORT_SHAPES
from beamloop.adapters.gateway import serving
from beamloop.adapters.sls.stream import Streams
from beamloop.config.cluster import Cluster
from beamloop.deploy.logs import starts_of
from beamloop.deploy.process import keep_freed_memory, postpone_forced_exit, run_process
from beamloop.errors import InputError
from beamloop.model.addresses import is_host, split_address
from beamloop.net.access import host_in
from beamloop.science.calibration import Calibration, read_calibration

DEFAULT_PORT = 30001


def addresses_of(hosts: str, n_ports: int) -> list[str]:
    """`hosts` is a list of host or host:port, with commas. Each has an equal share of the ports, which count up."""
    names = [name.removeprefix("tcp://") for name in hosts.split(",")]
    firsts = [split_address(name) if ":" in name else (name, DEFAULT_PORT) for name in names]
    addresses = [
        f"{host}:{port}"
        for host, first in firsts
        for port in range(first, first + n_ports // len(names))
        if is_host(host) and 0 < port < 1 << 16
    ]
    if len(set(addresses)) != n_ports:
        raise InputError(
            f"{hosts!r} does not give {n_ports} different ports. Write host or host:port for each machine, with "
            "commas between them. Each must have as many ports as the others, or else list every port."
        )
    return addresses


def run_gateway(
    cluster: Cluster, addresses: list[str], n_receivers: int, buffer_gib: float | None, cores: int
) -> None:
    """Runs until it is signalled. Raises `InputError` at once if the cluster file does not suit a JUNGFRAU."""
    calibration, host = _checked(cluster, len(addresses)), host_in(cluster, "gateway0")
    a_second = 2 * calibration.pedestal[0].size * cluster.detector.rate_hz
    memory = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    buffer_bytes = int(buffer_gib * 2**30 if buffer_gib else max(min(a_second, memory / 4), 4 << 30))

    async def program() -> None:
        streams = Streams(host, len(addresses), calibration, buffer_bytes // 2, n_receivers)
        with streams.subscribed(addresses):
            await serving.run(
                host,
                cluster,
                [streams.fetch] * n_receivers,
                None,
                buffer_bytes=buffer_bytes // 2,
                threads=-(-cores // n_receivers),
                hang_up=streams.hang_up,
                on_stop=postpone_forced_exit,
            )

    keep_freed_memory()
    run_process(host.name, program, host.folder, starts_of(cluster, host.name))


def _checked(cluster: Cluster, n_ports: int) -> Calibration:
    detector = cluster.detector
    if cluster.instrument.standby_counters:
        raise InputError(
            "A JUNGFRAU can have only one gateway, since each would get every frame. Remove standby_counters "
            "under [instrument]."
        )
    if detector.stream_delay_s is None:
        raise InputError(
            "slsReceiver does not date its frames. Under [detector], set stream_delay_s to the longest time from "
            "the start of an exposure until the gateway has the frame, such as 0.1."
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
