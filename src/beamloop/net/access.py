"""How a member of a cluster, or a tool that works on it, reaches the nodes."""

import hmac
from pathlib import Path

from beamloop.config.cluster import REMOTE_ROLES, Cluster
from beamloop.net.credentials import Credentials
from beamloop.net.experiment import Membership
from beamloop.net.ranks import Rank
from beamloop.net.real import RealHost
from beamloop.net.stamps import experiments_of, prevailing, upgraded_identity


def credentials_of(cluster: Cluster) -> Credentials | None:
    if not cluster.credentials:
        return None
    return Credentials(cluster.path(cluster.credentials), centre=addresses_across(cluster, remote=False))


def folder_of(cluster: Cluster, name: str) -> Path:
    return cluster.experiment_folder / name


def experiments_here(cluster: Cluster) -> dict[Path, str]:
    """Of each node that has a folder with a stamp or data on this machine."""
    credentials = credentials_of(cluster)
    shared = credentials.secrets[Rank.WORKER] if credentials else b""
    digest = hmac.digest(shared, b"upgraded " + cluster.experiment_path.encode(), "sha256")
    folders = (folder_of(cluster, node.name) for node in cluster.node)
    return experiments_of(folders, upgraded_identity(cluster.experiment_path, digest))


def membership_of(cluster: Cluster, name: str) -> Membership:
    """A node's own folder decides. Any other process goes by the folders on its machine, if there are any."""
    credentials, here = credentials_of(cluster), experiments_here(cluster)
    secret = credentials.secrets[credentials.rank] if credentials else b""
    return Membership(cluster.experiment_path, here.get(folder_of(cluster, name)) or prevailing(here), secret)


def addresses_across(cluster: Cluster, remote: bool) -> frozenset[str]:
    """Those beyond the link, seen from the compute centre if `remote`, else from the hutch."""
    return frozenset(
        address
        for node in cluster.node
        if node.address and (node.role in REMOTE_ROLES) != remote
        for address in (node.address, node.second_address)
    )


def host_in(cluster: Cluster, name: str, remote: bool = False) -> RealHost:
    credentials = credentials_of(cluster)
    remote = remote or (credentials is not None and credentials.rank < Rank.HUTCH)
    far = addresses_across(cluster, remote)
    return RealHost(name, folder_of(cluster, name), credentials, far, membership_of(cluster, name))
