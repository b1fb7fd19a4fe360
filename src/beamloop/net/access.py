"""How a member of a cluster, or a tool that works on it, reaches the nodes."""

from pathlib import Path

from beamloop.config.cluster import REMOTE_ROLES, Cluster
from beamloop.net.credentials import Credentials
from beamloop.net.ranks import Rank
from beamloop.net.real import RealHost


def credentials_of(cluster: Cluster) -> Credentials | None:
    if not cluster.credentials:
        return None
    return Credentials(cluster.path(cluster.credentials), centre=addresses_across(cluster, remote=False))


def folder_of(cluster: Cluster, name: str) -> Path:
    return cluster.path(cluster.data) / name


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
    return RealHost(name, folder_of(cluster, name), credentials, addresses_across(cluster, remote))
