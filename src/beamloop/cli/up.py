"""`beamloop up`."""

from pathlib import Path
from typing import Annotated

import typer

STORE_ALARMS_EVERY_S = 3.0


def up(
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = Path("cluster.toml"),
    machine: Annotated[
        str | None, typer.Option(help="This machine's name in the file, if not its own.")
    ] = None,
    gateway: Annotated[
        str | None,
        typer.Option(
            metavar="'HOST [OPTIONS]'", help="Also keep `beamloop gateway` running, with these arguments."
        ),
    ] = None,
) -> None:
    """Start this machine's nodes, and start again any that ends. Ctrl-C stops them all."""
    import asyncio
    import sys

    from beamloop.config.cluster import machine_of
    from beamloop.deploy.experiments import check_one_experiment, keep_cluster_file
    from beamloop.deploy.machine import nodes_on
    from beamloop.deploy.process import run_process
    from beamloop.deploy.supervisor import GATEWAY, Supervisor

    supervisor = Supervisor(cluster_file)
    nodes = nodes_on(supervisor.cluster, machine)
    check_one_experiment(supervisor.cluster)

    async def supervise() -> None:
        async with supervisor:
            keep_cluster_file(supervisor.cluster)
            print(f"Starting {', '.join(node.name for node in nodes)}. Logs: {supervisor.logs}", flush=True)
            supervisor.start_all(nodes)
            if gateway:
                arguments = [*gateway.split(), str(supervisor.cluster_file)]
                supervisor.start(GATEWAY, [sys.executable, "-m", "beamloop", "gateway", *arguments])
            # Other machines may come up much later, and these nodes wait for them.
            await supervisor.wait_ready(timeout_s=float("inf"), progress=say_waiting, with_results=False)
            print("Ready. Ctrl-C stops every node.", flush=True)
            await keep_saying_store_alarms()

    async def keep_saying_store_alarms() -> None:
        """Nothing works without the store, and `status` may not either. An alarm that passes at once is left out."""
        seen: set[str] = set()
        printed: set[str] = set()
        while True:
            await asyncio.sleep(STORE_ALARMS_EVERY_S)
            answers = {node.name: await supervisor.health(node) for node in nodes if node.role == "store"}
            raised = {f"{name}: {alarm}" for name, it in answers.items() if it for alarm in it.alarms}
            for alarm in sorted((raised & seen) - printed):
                print(f"! {alarm}", flush=True)
            seen, printed = raised, raised & seen

    said: list[str] = []

    def say_waiting(names: list[str]) -> None:
        if names != said:
            said[:] = names
            print(f"Waiting for {', '.join(names)}", flush=True)

    # A second `up` would take the answers of the first one's nodes for its own.
    run_process("up", supervise, supervisor.logs.with_name(f".up-{machine_of(nodes[0])}"))
