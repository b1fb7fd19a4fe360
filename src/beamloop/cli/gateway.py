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
        int, typer.Option(min=0, max=1000, help="For a further gateway: the number of its first lane.")
    ] = 0,
    channel: Annotated[str | None, typer.Option(help="Such as threshold_1. By default, the first.")] = None,
    buffer_gib: Annotated[float, typer.Option(min=0.01, help="The most unsaved frames that it holds.")] = 4.0,
) -> None:
    """Feed the cluster from a DECTRIS detector, and serve as its frame counter."""
    from beamloop.config.file import read_cluster
    from beamloop.deploy.process import run_process
    from beamloop.errors import require
    from beamloop.net.access import host_in

    for module in "cbor2", "zmq":
        require(module, "dectris")
    from beamloop.adapters.dectris.gateway import run
    from beamloop.adapters.dectris.stream import pull_from

    cluster = read_cluster(cluster_file)
    host = host_in(cluster, f"gateway{first_lane}")

    async def serve() -> None:
        with pull_from(detector, receivers or min(len(cluster.nodes("edge")), 64) or 1) as sources:
            buffer_bytes = int(buffer_gib * 2**30)
            await run(
                host, cluster, sources, first_lane=first_lane, buffer_bytes=buffer_bytes, channel=channel
            )

    run_process(host.name, serve, host.folder)
