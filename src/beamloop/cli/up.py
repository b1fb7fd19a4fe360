"""`beamloop up`."""

from pathlib import Path
from typing import Annotated

import typer


def up(
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = Path("cluster.toml"),
    machine: Annotated[
        str | None, typer.Option(help="This machine's name in the file, if not its own.")
    ] = None,
) -> None:
    """Start this machine's nodes, and start again any that ends. Ctrl-C stops them all."""
    import asyncio

    from beamloop.deploy.machine import nodes_on
    from beamloop.deploy.process import run_process
    from beamloop.deploy.supervisor import Supervisor

    async def supervise() -> None:
        async with Supervisor(cluster_file) as supervisor:
            nodes = nodes_on(supervisor.cluster, machine)
            print(f"Starting {', '.join(node.name for node in nodes)}. Logs: {supervisor.logs}", flush=True)
            supervisor.start_all(nodes)
            # Other machines may come up much later, and these nodes wait for them.
            await supervisor.wait_ready(timeout_s=float("inf"), progress=say_waiting, with_results=False)
            print("Ready. Ctrl-C stops every node.", flush=True)
            await asyncio.Future()

    said: list[str] = []

    def say_waiting(names: list[str]) -> None:
        if names != said:
            said[:] = names
            print(f"Waiting for {', '.join(names)}", flush=True)

    run_process("up", supervise)
