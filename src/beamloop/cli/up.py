"""`beamloop up`."""

from pathlib import Path
from typing import Annotated

import typer

STORE_ALARMS_EVERY_S = 3.0
MEMBERS_EVERY_S = 1.0


def up(
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = Path("cluster.toml"),
    machine: Annotated[
        str | None, typer.Option(help="This machine's name in the file, if not its own.")
    ] = None,
    gateway: Annotated[
        str | None,
        typer.Option(
            metavar="'ARGUMENTS'", help="Also keep `beamloop gateway` running, with these arguments."
        ),
    ] = None,
) -> None:
    """Start this machine's nodes, and start again any that ends. Ctrl-C stops them all."""
    import asyncio
    import sys
    import time

    from beamloop.config.cluster import machine_of
    from beamloop.config.file import read_cluster
    from beamloop.deploy.edge_disks import check_edge_disks
    from beamloop.deploy.experiments import (
        check_one_experiment,
        keep_cluster_file,
        lack_of_nodes,
        with_own_facts,
    )
    from beamloop.deploy.machine import is_here, nodes_on
    from beamloop.deploy.members import present_members, to_run
    from beamloop.deploy.own_credentials import make_credentials_if_needed
    from beamloop.deploy.process import run_process
    from beamloop.deploy.sizing import rate_held_here
    from beamloop.deploy.supervisor import GATEWAY, Supervisor
    from beamloop.errors import InputError
    from beamloop.net.access import members_here
    from beamloop.net.tokens import add_lane_secret, keep_token_files_current

    if made := make_credentials_if_needed(read_cluster(cluster_file)):
        print(
            f"This kernel cannot tell users apart, so the cluster now has credentials, in {made}. Viewers need one "
            "of the tokens there. Restart any gateway or sender that is running already.",
            flush=True,
        )
    supervisor = Supervisor(cluster_file)
    cluster, members = supervisor.cluster, supervisor.members
    try:
        nodes = nodes_on(to_run(cluster, members.known), machine)
    except InputError:
        members.learn(asyncio.run(present_members(cluster)))
        nodes = nodes_on(to_run(cluster, members.known), machine)
    check_one_experiment(supervisor.cluster)
    check_edge_disks(members.known.applied_to(cluster), nodes)
    if with_own_facts(cluster) != cluster:
        print(
            f"{cluster.experiment} is resumed with the [metadata] and the polarisation that it had. To use those of "
            "the cluster file, take its name out of `earlier_experiments`.",
            flush=True,
        )
    add_lane_secret(cluster)
    if news := keep_token_files_current(cluster):
        print(news, flush=True)

    def learn_of_retirements() -> str:
        """Nodes may have been retired while this machine was off. Returns which are still lacking."""
        if lack_of_nodes(cluster, members.known):
            members.learn(asyncio.run(present_members(cluster)))
        return lack_of_nodes(cluster, members.known)

    # A worker may not ask which nodes are retired, and has no use for any.
    if any(node.role != "worker" for node in nodes) and (lack := learn_of_retirements()):
        if all(node in nodes for node in cluster.nodes("edge")):
            raise InputError(lack)
        print(f"{lack}\nWaiting for an edge node that knows them to be retired.", flush=True)
        while learn_of_retirements():
            time.sleep(MEMBERS_EVERY_S)

    if rate := rate_held_here(cluster, nodes):
        print(rate, flush=True)

    async def supervise() -> None:
        async with supervisor, asyncio.TaskGroup() as tasks:
            keep_cluster_file(supervisor.cluster)
            print(f"Starting {', '.join(node.name for node in nodes)}. Logs: {supervisor.logs}", flush=True)
            print("The first start of a new installation compiles for a few minutes.", flush=True)
            supervisor.start_all(nodes)
            tasks.create_task(keep_starting_added_nodes())
            if gateway:
                arguments = [*gateway.split(), str(supervisor.cluster_file)]
                supervisor.start(GATEWAY, [sys.executable, "-m", "beamloop", "gateway", *arguments])
            # Other machines may come up much later, and these nodes wait for them.
            await supervisor.wait_ready(
                timeout_s=float("inf"), progress=say_waiting, with_results=False, outlast_disks=True
            )
            print("Ready. Ctrl-C stops every node.", flush=True)
            await keep_saying_store_alarms()

    async def keep_starting_added_nodes() -> None:
        """The nodes here keep the list up to date in their folders."""
        members.learn(await present_members(cluster))
        running, here = nodes, set(map(machine_of, nodes))
        while True:
            listed, in_file = to_run(cluster, members.known).node, set(cluster.node)
            # A name that once meant this machine still does when the name service is away.
            for name in {machine_of(node) for node in listed if node not in in_file} - here:
                if not machine and await asyncio.to_thread(is_here, name):
                    here.add(name)
            wanted = [node for node in listed if machine_of(node) in here]
            for node in (node for node in running if node not in wanted):
                await supervisor.stop(node.name)
            if new := [node for node in wanted if node not in running]:
                print(f"Starting {', '.join(node.name for node in new)}.", flush=True)
                supervisor.start_all(new)
            running = wanted
            await asyncio.sleep(MEMBERS_EVERY_S)
            members.learn(await asyncio.to_thread(members_here, cluster))  # A node's disk may hang.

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
