"""How a member of a cluster, or a tool that works on it, reaches the nodes."""

import hmac
import os
from functools import lru_cache, reduce
from pathlib import Path

from beamloop.config.cluster import REMOTE_ROLES, Cluster
from beamloop.config.members import MemberList
from beamloop.net.experiment import Membership
from beamloop.net.hanging_disks import look_at, wait_for
from beamloop.net.members import Members
from beamloop.net.members_file import members_in
from beamloop.net.real import RealHost
from beamloop.net.stamps import experiments_of, files_in, prevailing, upgraded_identity
from beamloop.net.trust.credentials import Credentials
from beamloop.net.trust.ranks import Trust


class Across:
    """`addresses_across`, with those of the nodes that are added while the process runs."""

    def __init__(self, cluster: Cluster, members: Members, remote: bool) -> None:
        self._members = members
        self._addresses = lru_cache(1)(lambda known: addresses_across(known.with_all(cluster), remote))

    def __contains__(self, address: object) -> bool:
        return address in self._addresses(self._members.known)


def credentials_of(cluster: Cluster, members: Members | None = None) -> Credentials | None:
    """The cluster's secrets on this machine. None if its file names none, and `up` has made none."""
    if cluster.credentials:
        folder = cluster.path(cluster.credentials)
    elif not os.path.isdir(folder := unnamed_credentials_folder(cluster)):  # noqa: PTH112
        return None
    motors = cluster.instrument.motors
    counters = frozenset(cluster.instrument.counters) - {motors}
    return Credentials(folder, Across(cluster, members or Members(), False), counters, motors)


def unnamed_credentials_folder(cluster: Cluster) -> Path:
    """Where `up` puts the credentials that it makes for a cluster whose file names none."""
    return cluster.path(cluster.data) / ".credentials"


def folder_of(cluster: Cluster, name: str) -> Path:
    """A node's folder of the present experiment."""
    return cluster.experiment_folder / name


def members_here(cluster: Cluster, *, patient: bool = False) -> MemberList:
    """The changes to the cluster file's nodes that those on this machine have saved. A dead disk says nothing.

    Nor does a slow one, unless the caller is `patient`.
    """
    folders = (cluster.experiment_folder / name for name in files_in(cluster.experiment_folder))
    if patient:
        return members_in(folders)
    return reduce(MemberList.joined, look_at(folders, lambda it: members_in([it])).values(), MemberList())


def experiments_here(cluster: Cluster) -> dict[Path, str]:
    """The experiment of each node that has a folder with a stamp or data on this machine."""
    credentials = credentials_of(cluster)
    shared = credentials.secrets.get(Trust.WORKER, b"") if credentials else b""
    digest = hmac.digest(shared, b"upgraded " + cluster.experiment_path.encode(), "sha256")
    folders = (folder_of(cluster, node.name) for node in members_here(cluster).with_all(cluster).node)
    return experiments_of(look_at(folders, files_in), upgraded_identity(cluster.experiment_path, digest))


def hutch_experiments_here(cluster: Cluster) -> dict[Path, str]:
    """`experiments_here` without the centre's folders, which may be of an experiment that the hutch has lost."""
    nodes = members_here(cluster).with_all(cluster).node
    remote = {folder_of(cluster, node.name) for node in nodes if node.role in REMOTE_ROLES}
    return {folder: it for folder, it in experiments_here(cluster).items() if folder not in remote}


def membership_of(cluster: Cluster, name: str) -> Membership:
    """The experiment that a process belongs to, and its members.

    A node's own folder decides. Any other process goes by the hutch's folders on its machine, if there are any.
    """
    wait_for(folder_of(cluster, name))
    credentials, here = credentials_of(cluster), experiments_here(cluster)
    secret = credentials.secrets[credentials.rank] if credentials else b""
    experiment = here.get(folder_of(cluster, name)) or prevailing(hutch_experiments_here(cluster))
    membership = Membership(cluster.experiment_path, experiment, secret)
    membership.archive_secret = credentials.archive_secret if credentials else b""
    membership.earlier_secrets = credentials.earlier_secrets if credentials else []
    membership.centre_secret = credentials.secrets.get(Trust.CENTRE, b"") if credentials else b""
    membership.members.learn(members_here(cluster))
    membership.edges = cluster.nodes("edge")
    return membership


def addresses_across(cluster: Cluster, remote: bool) -> frozenset[str]:
    """The addresses beyond the link, seen from the compute centre if `remote`, else from the hutch."""
    return frozenset(
        address
        for node in cluster.node
        if node.address and (node.role in REMOTE_ROLES) != remote
        for address in (node.address, node.second_address)
    )


def host_in(cluster: Cluster, name: str, remote: bool = False) -> RealHost:
    """The `Host` with which a process called `name` reaches this cluster; from the compute centre, if `remote`."""
    membership = membership_of(cluster, name)
    credentials = credentials_of(cluster, membership.members)
    remote = remote or (credentials is not None and credentials.rank in (Trust.CENTRE, Trust.WORKER))
    far = Across(cluster, membership.members, remote)
    return RealHost(name, folder_of(cluster, name), credentials, far, membership)
