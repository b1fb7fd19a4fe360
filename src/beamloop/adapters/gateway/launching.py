"""Starts a gateway's further processes on this machine. Each ends with the gateway, however that ends."""

import asyncio
import math
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import NoReturn, TypeVar

import msgspec

from beamloop.config.cluster import Cluster
from beamloop.deploy.process import SUPERVISOR_VARIABLE, keep_freed_memory, run_process
from beamloop.errors import InputError

T = TypeVar("T")

CORES_A_WORKER = 2  # At the least. One process serves that many by itself.
_HZ_A_RECEIVER = 500
_MOST_FOR_RATE, _MOST_RECEIVERS = 16, 64


def default_receivers(cluster: Cluster) -> int:
    """The number of lanes that a gateway has unless it is told.

    It depends on the cluster file alone, since each gateway numbers its lanes after those of the others.
    """
    for_rate = min(math.ceil(cluster.detector.rate_hz / _HZ_A_RECEIVER), _MOST_FOR_RATE)
    return min(max(len(cluster.nodes("edge")), for_rate), _MOST_RECEIVERS)


def lanes_of_workers(lanes: range, cores: int) -> list[range]:
    count = max(min(len(lanes), cores // CORES_A_WORKER), 1)
    return [
        lanes[len(lanes) * number // count : len(lanes) * (number + 1) // count] for number in range(count)
    ]


@contextmanager
def private_address() -> Iterator[str]:
    """A port on loopback, at which the gateway can listen for its own processes."""
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reserved.getsockname()[1]}"


async def run_child(module: str, task: msgspec.Struct, descriptors: Sequence[int] = ()) -> int:
    """Run a module that calls `be_child`. Returns its exit status, which is negative after a signal."""
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", module, msgspec.json.encode(task)),
        stdin=subprocess.DEVNULL,
        env={"OPENBLAS_NUM_THREADS": "1"} | os.environ | {SUPERVISOR_VARIABLE: str(os.getpid())},
        pass_fds=descriptors,
    )
    try:
        return await process.wait()
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


def be_child(kind: type[T], name_of: Callable[[T], str], life: Callable[[T], Awaitable[object]]) -> NoReturn:
    """The main program of such a module. `kind` is the type of its task."""
    task = msgspec.json.decode(sys.argv[1], type=kind)

    async def program() -> None:
        # A terminal and systemd signal every process, but only the gateway knows when the others may stop.
        for number in signal.SIGTERM, signal.SIGINT:
            asyncio.get_running_loop().add_signal_handler(number, lambda: None)
        await life(task)

    keep_freed_memory()
    try:
        run_process(name_of(task), program)
    except InputError as error:
        sys.exit(f"beamloop: {error}")
    sys.exit()
