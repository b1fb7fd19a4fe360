"""`beamloop gateway`."""

from pathlib import Path
from typing import Annotated

import typer


def gateway(
    detector: Annotated[str, typer.Argument(metavar="HOST[:PORT]", help="The detector's Stream V2 socket.")],
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = Path("cluster.toml"),
    receivers: Annotated[
        int | None,
        typer.Option(min=1, max=64, help="Sockets, each a lane. By default, one for each edge node."),
    ] = None,
    first_lane: Annotated[
        int | None, typer.Option(min=0, max=1000, help="For a further gateway: the number of its first lane.")
    ] = None,
    standby: Annotated[
        int | None,
        typer.Option(
            min=1, help="Which of `standby_counters` is its own. By default, the one on this machine."
        ),
    ] = None,
    channel: Annotated[str | None, typer.Option(help="Such as threshold_1. By default, the first.")] = None,
    buffer_gib: Annotated[float, typer.Option(min=0.01, help="The most unsaved frames that it holds.")] = 4.0,
) -> None:
    """Feed the cluster from a DECTRIS detector, and serve as its frame counter."""
    from beamloop.config.file import read_cluster
    from beamloop.deploy.logs import starts_of
    from beamloop.deploy.machine import is_here
    from beamloop.deploy.process import keep_freed_memory, postpone_forced_exit, run_process
    from beamloop.errors import InputError, require
    from beamloop.model.addresses import split_address
    from beamloop.net.access import host_in

    for module in "cbor2", "zmq":
        require(module, "dectris")
    from beamloop.adapters.dectris.gateway import run
    from beamloop.adapters.dectris.stream import pull_from

    cluster = read_cluster(cluster_file)
    counters, receivers = cluster.instrument.counters, receivers or min(len(cluster.nodes("edge")), 64)
    if standby and standby >= len(counters):
        raise InputError(f"{cluster_file} lists {len(counters) - 1} standby_counters under [instrument].")
    here = (place for place, address in enumerate(counters) if is_here(split_address(address)[0]))
    place = standby or (None if first_lane else next(here, 0))
    first_lane = first_lane or (place or 0) * receivers
    host = host_in(cluster, f"gateway{first_lane}")

    async def serve() -> None:
        with pull_from(detector, receivers) as sockets:

            def hang_up() -> None:
                for socket in sockets:
                    socket.hang_up()

            await run(
                host,
                cluster,
                [socket.fetch for socket in sockets],
                place=place,
                first_lane=first_lane,
                buffer_bytes=int(buffer_gib * 2**30),
                channel=channel,
                hang_up=hang_up,
                on_stop=postpone_forced_exit,
            )

    keep_freed_memory()
    run_process(host.name, serve, host.folder, starts_of(cluster, host.name))
