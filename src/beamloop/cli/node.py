"""`beamloop node`."""

from pathlib import Path
from typing import Annotated

import typer


def node(
    role: Annotated[
        str, typer.Argument(help="edge, store, agent, ledger, api, broker, worker, archive or metric.")
    ],
    cluster_file: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")] = Path("cluster.toml"),
    name: Annotated[
        str | None, typer.Option(help="Which node of the file. A broker or worker need not be listed.")
    ] = None,
    slots: Annotated[
        int, typer.Option(min=1, help="For a worker that is not listed: hits indexed at once.")
    ] = 1,
    address: Annotated[
        str | None,
        typer.Option(metavar="HOST:PORT", help="For a broker that is not listed: where it listens."),
    ] = None,
    broker: Annotated[
        list[str] | None,
        typer.Option(
            metavar="HOST:PORT", help="For a worker: a broker to dial in place of the file's. Repeatable."
        ),
    ] = None,
    log_only: Annotated[bool, typer.Option("--log-only", hidden=True)] = False,
) -> None:
    """Run one node in the foreground, with its log on standard error."""
    import asyncio
    import os
    import socket
    from functools import partial

    from beamloop.config.cluster import REMOTE_ROLES, Node
    from beamloop.config.file import read_cluster
    from beamloop.config.members import Stage
    from beamloop.control.earlier.folders import RealEarlierFolders
    from beamloop.control.earlier.links import note_data
    from beamloop.control.kept_settings import KEPT_FILE
    from beamloop.deploy.allocation import with_brokers
    from beamloop.deploy.experiments import chosen_cluster, with_own_facts
    from beamloop.deploy.joining import as_member, found_if_alone
    from beamloop.deploy.logs import starts_of
    from beamloop.deploy.members import earlier_experiments, members_once_known, surveyor
    from beamloop.deploy.process import run_process, tune_for
    from beamloop.deploy.roles import program_of, reader_of
    from beamloop.errors import InputError
    from beamloop.net.access import credentials_of, host_in, members_here

    cluster = with_own_facts(read_cluster(cluster_file))
    if (address and role != "broker") or (broker and role != "worker"):
        raise InputError("--address is only for a broker, and --broker only for a worker.")
    if address or broker:
        cluster = with_brokers(cluster, broker or [address or ""], name if address else None)
    known = members_here(cluster)
    unlisted = role in ("edge", "archive") and all(listed.name != name for listed in cluster.node)
    if name and unlisted and (not known.entry(name) or known.stage(name) == Stage.RETIRED):
        known = asyncio.run(
            members_once_known(surveyor(cluster), cluster, name, partial(typer.echo, err=True))
        )
    everyone = known.with_all(cluster)
    of_role = [listed for listed in everyone.node if listed.role == role]
    matching = [listed for listed in of_role if name in (None, listed.name)]
    if role == "worker" and not (name and matching):
        matching = [Node(name or f"{socket.gethostname()}-{os.getpid()}", "worker", slots=slots)]
    if not of_role and not matching:
        roles = ", ".join(sorted({listed.role for listed in cluster.node}))
        raise InputError(f"{cluster_file} has no node with the role {role!r}. Its roles are: {roles}.")
    if len(matching) != 1:
        raise InputError(f"Say which {role} to run: --name {' or '.join(listed.name for listed in of_role)}.")
    chosen = matching[0]
    if role in ("edge", "archive") and not log_only and (credentials := credentials_of(cluster)):
        credentials.check_archive_secret()
    if chosen in cluster.node and not log_only:
        found_if_alone(everyone, chosen)
    host = host_in(everyone, chosen.name, chosen.role in REMOTE_ROLES)
    host.membership.members.learn(known)
    host.membership.members.listed = (*cluster.nodes("edge"), *cluster.nodes("archive"))
    if not log_only:
        earlier_data = [] if role in ("broker", "worker") else note_data(cluster_file, cluster)
        host.earlier_folders = RealEarlierFolders(
            cluster, chosen.name, partial(chosen_cluster, cluster_file), KEPT_FILE, earlier_data
        )
    host.membership.members.earlier_experiments = earlier_experiments(cluster, chosen.name)
    run = reader_of(cluster, chosen.role) if log_only else program_of(chosen.role)
    starts = starts_of(cluster, chosen.name) if chosen in everyone.node else None
    folder = None if role == "worker" else host.folder
    tune_for(chosen.role)
    # A read-only folder cannot be stamped, and nothing can be mixed into it.
    joined = run if log_only and folder and not os.access(folder, os.W_OK) else partial(as_member, run)
    run_process(chosen.name, lambda: joined(host, cluster, chosen), folder, starts)
