"""How a member of a cluster, or a tool that works on it, reaches the nodes."""

from pathlib import Path

from beamloop.config.cluster import REMOTE_ROLES, Cluster
from beamloop.net.credentials import Credentials
from beamloop.net.real import RealHost


def credentials_of(cluster: Cluster) -> Credentials | None:
    return Credentials(cluster.path(cluster.credentials)) if cluster.credentials else None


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
    return RealHost(
        name, folder_of(cluster, name), credentials_of(cluster), addresses_across(cluster, remote)
    )
