"""`beamloop experiment`."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from beamloop.cli._options import Json, print_json

experiment = typer.Typer(
    help="Start the next team's experiment, or list, serve or delete earlier ones.", no_args_is_help=True
)

ClusterFile = Annotated[Path, typer.Argument(metavar="CLUSTER.toml")]
_USUAL = Path("cluster.toml")


@experiment.command()
def new(name: str, cluster_file: ClusterFile = _USUAL) -> None:
    """Make the cluster file name a new, empty experiment. The data of the last one is kept."""
    from beamloop.config.cluster import machine_of
    from beamloop.config.file import read_cluster
    from beamloop.deploy.experiments import start_next
    from beamloop.net.tokens import renew_tokens

    before, cluster = read_cluster(cluster_file), start_next(cluster_file, name)
    print(f"{cluster_file} now names the experiment {name}. Its data will be in {cluster.experiment_folder}.")
    if cluster.node != before.node:
        print(
            "It now lists the nodes that were added, and not those that were retired. Copy it to every machine."
        )
    elif len(set(map(machine_of, cluster.node))) > 1:
        print("Run this command on every machine, or copy the file there.")
    if renew_tokens(cluster):
        print(
            "view.token and steer.token are new. Give them to the new team, and to your own scripts and monitoring."
        )
    if cluster.metadata:
        print("[metadata] is still that of the last experiment. Edit it, since exports name it.")
    up = f"beamloop up {shlex.quote(str(cluster_file))}"
    print(f"Then run `{up}`, and start any gateway, sender and worker of your own again.")


@experiment.command("list")
def list_(cluster_file: ClusterFile = _USUAL, as_json: Json = False) -> None:
    """Show the experiments that have data on this machine."""
    from rich.console import Console
    from rich.filesize import decimal
    from rich.table import Column, Table

    from beamloop.config.file import read_cluster
    from beamloop.deploy.experiments import list_experiments

    found = list_experiments(read_cluster(cluster_file))
    if as_json:
        print_json(found)
        return
    headers = ("Name", "Identity", "State", "Last written", "Size")
    table = Table(*(Column(header, overflow="fold") for header in headers), box=None)
    for it in found:
        state = "running" if it.running else "current" if it.current else "earlier"
        written = f"{it.last_written:%Y-%m-%d %H:%M}" if it.last_written else "-"
        table.add_row(it.name, it.identity or "-", state, written, decimal(it.size_bytes))
    Console().print(table)


@experiment.command()
def serve(name: str, cluster_file: ClusterFile = _USUAL) -> None:
    """Let `export` and `audit` read this machine's part of a stopped experiment, until Ctrl-C."""
    import asyncio

    from beamloop.deploy.experiments import chosen_cluster
    from beamloop.deploy.process import run_process
    from beamloop.deploy.waking import can_wake, keepers_of, lies_here, moved, reading_address, survey, woken
    from beamloop.errors import InputError

    cluster = chosen_cluster(cluster_file, name)
    keepers = keepers_of(cluster)
    here = [node for node in keepers if can_wake(cluster, node)]
    if not any(lies_here(cluster, node) for node in here):
        as_served = moved(cluster, {node.name: reading_address(node) for node in keepers})
        if not here or not asyncio.run(survey(as_served, keepers_of(as_served)))[0]:
            lost_store = " If the store's disk was replaced, serve the other machines first." * bool(here)
            raise InputError(
                f"This machine has no records of {name} in {cluster.experiment_folder}.{lost_store}"
            )

    async def keep_serving() -> None:
        running, _ = await survey(cluster, keepers)
        addresses = {node.name: reading_address(node) for node in keepers if node not in running}
        if not (names := [node.name for node in here if node not in running]):
            raise InputError(f"The nodes of {name} are running here, and can be read as they are.")
        async with woken(moved(cluster, addresses), names):
            print(f"Serving {', '.join(names)} of {name}. Ctrl-C stops them.", flush=True)
            await asyncio.Future()

    run_process("serve", keep_serving)


@experiment.command()
def delete(
    name: str,
    cluster_file: ClusterFile = _USUAL,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask first.")] = False,
) -> None:
    """Delete this machine's data of an earlier experiment, for good."""
    from rich.filesize import decimal

    from beamloop.config.file import read_cluster
    from beamloop.control.store.etcd.node import prefix_of
    from beamloop.deploy import experiments
    from beamloop.errors import InputError

    cluster = read_cluster(cluster_file)
    found = experiments.deletable(cluster, name)
    if not yes:
        typer.confirm(
            f"Delete {decimal(found.size_bytes)} of {name} in {found.folder}, for good?", abort=True
        )
    if links := experiments.delete(cluster, name):
        targets = ", ".join(f"{link} -> {link.resolve()}" for link in links)
        raise InputError(
            f"These folders of {name} are links, so nothing behind them was deleted: {targets}. "
            "See that they hold nothing else, and remove them and the links yourself."
        )
    print(f"Deleted {name} from this machine.")
    if cluster.store.endpoints and found.identity:
        print(
            f"Its keys are still in etcd. Run: etcdctl del --prefix {prefix_of(cluster.store, found.identity)}/"
        )
