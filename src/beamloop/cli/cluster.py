"""`beamloop cluster`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from beamloop.config.cluster import Cluster
    from beamloop.control.members.protocol import AddNode, ChangeBegun, RetireNode
    from beamloop.net.host import Host

cluster = typer.Typer(help="Add, retire or upgrade nodes while frames flow.", no_args_is_help=True)

ClusterFile = Annotated[Path, typer.Argument(metavar="CLUSTER.toml")]
Wait = Annotated[bool, typer.Option(help="Wait until it is done. The change goes on either way.")]
_USUAL = Path("cluster.toml")
_SAY_EVERY_S = 2.0


@cluster.command()
def add(
    name: str,
    role: Annotated[str, typer.Option(help="edge or archive.")],
    address: Annotated[str, typer.Option(metavar="HOST:PORT", help="It takes the next port too.")],
    cluster_file: ClusterFile = _USUAL,
    machine: Annotated[str | None, typer.Option(help="Where `up` starts it, if not on HOST.")] = None,
    rack: Annotated[str | None, typer.Option(help="Nodes that fail together.")] = None,
    threads: Annotated[int, typer.Option(min=0, help="Edge: blocks reduced at once. 0: one a core.")] = 0,
    disk_gib: Annotated[float | None, typer.Option(help="The most that it may store.")] = None,
    wait: Wait = True,
) -> None:
    """Add a node, or take back one that is leaving or has left. `beamloop up` on its machine starts it."""
    import msgspec

    from beamloop.config.cluster import Node
    from beamloop.control.members.protocol import AddNode
    from beamloop.control.members.rules import ROLES
    from beamloop.errors import InputError

    if role not in ROLES:
        raise InputError(f"--role must be {' or '.join(ROLES)}. Other nodes are added in the cluster file.")
    keys = {"machine": machine, "rack": rack, "threads": threads, "disk_gib": disk_gib}
    try:
        node = msgspec.convert({"name": name, "role": role, "address": address} | keys, Node)
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from None
    _change(cluster_file, AddNode(node), wait)
    print(f"{name} is in service." if wait else f"{name} is being added. `beamloop status` shows how far.")


@cluster.command()
def retire(
    name: str,
    cluster_file: ClusterFile = _USUAL,
    dead: Annotated[bool, typer.Option("--dead", help="It does not answer, and is not waited for.")] = False,
    powered_off: Annotated[
        bool, typer.Option("--powered-off", help="As --dead, with your word that it is switched off.")
    ] = False,
    one_rack: Annotated[
        bool, typer.Option("--one-rack", help="Accept that the nodes that stay are all in one rack.")
    ] = False,
    keep_disk: Annotated[
        bool, typer.Option("--keep-disk", help="Leave earlier experiments on its disk, and do not copy them.")
    ] = False,
    wait: Wait = True,
) -> None:
    """Give a node nothing new, and copy all that it holds until two other nodes have it."""
    from beamloop.cli._nodes import handed_over_line
    from beamloop.config.file import read_cluster
    from beamloop.control.earlier.folders import handed_over_folders
    from beamloop.control.members.protocol import RetireNode

    begun = _change(cluster_file, RetireNode(name, dead, powered_off, one_rack, keep_disk), wait)
    if wait and (dead or powered_off or begun.entry.undrained):
        print(
            f"{name} is retired. Keep its disk: it did not answer, so it may hold frames that no other node has. "
            "If it can be started again, it hands those over."
        )
    elif wait and begun.earlier_experiments:
        print(f"{name} is retired from this experiment.")
    elif wait:
        print(f"{name} is retired, and safe to switch off.")
        print(handed_over_line(handed_over_folders(read_cluster(cluster_file), name)))
    else:
        print(f"Leave {name} as it is until `beamloop status` says that it is retired.")
    if begun.earlier_experiments:
        print(
            f"Keep its disk: it also has records of {', '.join(begun.earlier_experiments)}, which were not copied."
        )


@cluster.command()
def save(cluster_file: ClusterFile = _USUAL) -> None:
    """Write the nodes that were added or retired into the cluster file."""
    from beamloop.config.file import read_cluster, write_nodes
    from beamloop.deploy.members import nodes_in_service, present_members
    from beamloop.deploy.process import run_to_end

    listed = read_cluster(cluster_file)
    nodes = nodes_in_service(listed, run_to_end("cluster", lambda: present_members(listed)))
    write_nodes(nodes, cluster_file)
    names = ", ".join(node.name for node in nodes if node.role in ("edge", "archive"))
    print(f"The edge and archive nodes of {cluster_file} are {names}.")


@cluster.command()
def pause(
    machine: Annotated[str, typer.Argument(help="Its name in the cluster file.")],
    cluster_file: ClusterFile = _USUAL,
    seconds: Annotated[
        int, typer.Option(min=0, help="When it ends by itself, up to 1800. 0 ends it now.")
    ] = 120,
) -> None:
    """Say that a machine is about to restart, so that its absence starts no repair."""
    from beamloop.config.file import read_cluster
    from beamloop.control.members.upgrading import pause_repair
    from beamloop.deploy.process import run_to_end
    from beamloop.errors import Unreachable

    host = _hutch_host(listed := read_cluster(cluster_file))
    if deaf := run_to_end("cluster", lambda: pause_repair(host, listed, machine, seconds)):
        raise Unreachable(
            f"{', '.join(deaf)} did not answer. Look at `beamloop status` before you stop {machine}."
        )
    print(
        f"For {seconds} s, the absence of {machine} starts no repair." if seconds else "The pause has ended."
    )


@cluster.command()
def raise_format(cluster_file: ClusterFile = _USUAL) -> None:
    """Let the nodes store their build's newest format. Builds that lack it can then no longer run this experiment."""
    from beamloop.config.file import read_cluster
    from beamloop.control.members.client import ask_an_agent
    from beamloop.control.members.protocol import FormatRaised, RaiseFormat
    from beamloop.deploy.process import run_to_end

    host = _hutch_host(listed := read_cluster(cluster_file))
    raised = run_to_end("cluster", lambda: ask_an_agent(host, listed, RaiseFormat(), FormatRaised))
    print(f"The stored format is {'now' if raised.now > raised.before else 'already'} {raised.now}.")


def _hutch_host(listed: "Cluster") -> "Host":
    from beamloop.errors import InputError
    from beamloop.net.access import host_in
    from beamloop.net.trust.ranks import Trust

    host = host_in(listed, "cluster")
    if host.credentials and host.credentials.rank < Trust.HUTCH:
        raise InputError("Changing the nodes takes the hutch's secret. Run this on a machine of the hutch.")
    return host


def _change(cluster_file: Path, request: "AddNode | RetireNode", wait: bool) -> "ChangeBegun":
    from beamloop.config.cluster import machine_of
    from beamloop.config.file import read_cluster
    from beamloop.config.members import Stage
    from beamloop.control.members.client import begin, finish
    from beamloop.deploy.process import run_to_end

    listed = read_cluster(cluster_file)
    host, said = _hutch_host(listed), ("", -_SAY_EVERY_S)

    def say(reason: str) -> None:
        nonlocal said
        if reason != said[0] and host.now() > said[1] + _SAY_EVERY_S:
            said = reason, host.now()
            print(f"Waiting for {reason}.", flush=True)

    async def change() -> "ChangeBegun":
        begun = await begin(host, listed, request)
        if begun.entry.stage == Stage.INVITED:
            print(f"Run `beamloop up` on {machine_of(begun.entry.node)}, unless it runs there.", flush=True)
        if wait:
            await finish(host, listed, begun.entry, say)
        return begun

    return run_to_end("cluster", change)
