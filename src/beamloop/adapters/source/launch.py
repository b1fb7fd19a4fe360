"""Starts a gateway for a user's own source, and serves their knobs."""

import asyncio
import os
import pkgutil
import sys
import threading
import time
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from beamloop.adapters.gateway import serving
from beamloop.adapters.gateway.clock import ClockReading
from beamloop.adapters.source.frames import GeneratorSource
from beamloop.adapters.source.knobs import PlainKnobs
from beamloop.config.cluster import Cluster
from beamloop.control.instrument import serve_knobs
from beamloop.deploy.logs import starts_of
from beamloop.deploy.process import keep_freed_memory, postpone_forced_exit, run_process
from beamloop.errors import InputError
from beamloop.net.access import host_in
from beamloop.net.calls import Router

_OTHER_THREADS_S = 2.0
_GIL_TURN_S = 0.0002  # The generator's thread waits this long for the interpreter after each copy.


def run_gateway(
    cluster: Cluster, function: str, knobs: str | None, n_lanes: int, buffer_bytes: int, cores: int
) -> None:
    """`function` and `knobs` are each module:name. It runs until it is signalled, or the source fails."""
    if cluster.instrument.standby_counters:
        raise InputError("A source can have only one gateway. Remove standby_counters under [instrument].")
    if knobs and cluster.instrument.motors in (None, cluster.instrument.counter):
        raise InputError(
            "--knobs needs `motors` under [instrument], with another port than that of `counter`."
        )
    threading.Thread(target=_end_with_main_thread, name="ending", daemon=True).start()
    sys.path.insert(0, str(Path(cluster.folder).resolve()))
    if not callable(generator := _imported(function)):
        raise InputError(f"{function} is no function. Name one that takes no arguments, and yields frames.")
    plain_knobs = PlainKnobs(cluster.instrument, _imported(knobs)) if knobs else None
    host = host_in(cluster, "gateway0")

    async def read_clock() -> ClockReading:
        """A source dates its frames by Unix time, which is taken to be this machine's."""
        return ClockReading(host.unix_time(), 1e-6)

    async def program() -> None:
        source = GeneratorSource(host, cluster, generator, n_lanes)
        async with serving.alongside(source.watch(), *[_serve(cluster, plain_knobs)] if plain_knobs else []):
            await serving.run(
                host,
                cluster,
                [source.fetch] * n_lanes,
                read_clock,
                buffer_bytes=buffer_bytes,
                threads=-(-cores // n_lanes),
                hang_up=source.hang_up,
                on_stop=postpone_forced_exit,
            )

    keep_freed_memory()
    sys.setswitchinterval(_GIL_TURN_S)
    run_process(host.name, program, host.folder, starts_of(cluster, host.name))


def _end_with_main_thread() -> None:
    """The interpreter would wait for ever for a thread that the user's libraries have started."""
    threading.main_thread().join()
    time.sleep(_OTHER_THREADS_S)
    os._exit(1)


def _imported(name: str) -> Any:
    try:
        return pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(
            f"Cannot import {name}: {error}. Write module:name, for a module that is installed or lies beside the "
            "cluster file."
        ) from None


async def _serve(cluster: Cluster, knobs: PlainKnobs) -> None:
    """On an event loop of their own, so that a slow function holds up no frame, and no frame holds up a stop."""
    ended = Future[None]()
    ended.set_running_or_notify_cancel()

    async def listen() -> None:
        serve_knobs(router := Router(), knobs)
        try:
            async with host_in(cluster, "motors").listen(cluster.instrument.motors or "", router):
                await knobs.watch()
        except Exception as error:
            ended.set_exception(error)

    threading.Thread(target=lambda: asyncio.run(listen()), name="knobs", daemon=True).start()
    await asyncio.wrap_future(ended)
