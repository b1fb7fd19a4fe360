"""A store node on etcd: with a member of its own, or in front of an existing cluster."""

import asyncio
import ssl
from contextlib import AsyncExitStack, closing
from functools import partial

from beamloop.config.cluster import Cluster, Node
from beamloop.config.instrument import StoreConfig
from beamloop.control.members.client import discover
from beamloop.control.members.protocol import hear_members
from beamloop.control.store.etcd.database import DOUBT_S, AskDigest, Digest, EtcdDatabase
from beamloop.control.store.etcd.etcd_http import EtcdHttp
from beamloop.control.store.etcd.housekeeping import Housekeeper
from beamloop.control.store.etcd.member import AdmitMember, OwnMember
from beamloop.control.store.etcd.membership import MEMBERS, AskStanding, Standing
from beamloop.control.store.etcd.peers import Peers
from beamloop.control.store.etcd.process import EtcdProcess
from beamloop.control.store.protocol import SignEntries
from beamloop.control.store.server import StoreServer
from beamloop.errors import InputError
from beamloop.model.alarms import Alarm, Code
from beamloop.net.access import folder_of
from beamloop.net.calls import Done, Router
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host
from beamloop.net.members import Members
from beamloop.net.stamps import is_upgraded
from beamloop.net.transport.sockets import listening_socket


async def serve(host: Host, cluster: Cluster, node: Node, *, logged: bool, for_reading: bool = False) -> None:
    config, nodes, router = cluster.store, cluster.nodes("store"), Router()
    if not config.endpoints and len(nodes) != MEMBERS:
        raise InputError(f"etcd needs {MEMBERS} store nodes, and the cluster file has {len(nodes)}.")
    async with AsyncExitStack() as stack:
        peers = stack.enter_context(closing(Peers(host, [other for other in nodes if other != node])))
        if config.endpoints:
            process, dial = None, partial(EtcdHttp, config.endpoints, tls=_tls(cluster))
        else:
            listening_socket(node.second_address).close()  # Names a port in use better than etcd does.
            process = stack.enter_context(closing(EtcdProcess(cluster, node, folder_of(cluster, node.name))))
            process.open_gate()
            dial = partial(EtcdHttp, ["http://localhost"], socket=process.socket)
        gateway, second_gateway = dial(), dial()
        stack.push_async_callback(gateway.close)
        stack.push_async_callback(second_gateway.close)
        housekeeper = Housekeeper(second_gateway, config.prefix)
        prefix = prefix_of(config, host.membership.experiment)
        database = EtcdDatabase(host, gateway, prefix, peers.confirm, peers.digests if process else None)
        if for_reading:
            database.earlier_signers = [it.signature for it in host.membership.signers()[1:]]
        member = (
            OwnMember(host, cluster, node, process, gateway, database, peers, logged=logged)
            if process
            else None
        )

        async def standing(_: AskStanding, __: memoryview) -> Standing:
            return member.standing() if member else Standing(node.name, doubted=database.doubted())

        async def digest(_: AskDigest, __: memoryview) -> Digest:
            return await database.digest()

        async def sign_entries(_: SignEntries, __: memoryview) -> Done:
            await database.sign_all()
            return Done()

        server = StoreServer(database, router, host.random, logged=logged)
        router.call(AskStanding, standing)
        router.call(AskDigest, digest)
        answer_health(router, lambda: _health(database, housekeeper))
        if member:
            router.call(AdmitMember, member.admit)
        else:
            router.call(SignEntries, sign_entries)
            hear_members(router, host)
            if not host.membership.members.known.signed:
                await discover(host, cluster)  # This node's disk may be new.
        async with host.listen(node.address, router), asyncio.TaskGroup() as tasks:
            tasks.create_task(housekeeper.keep_looking())
            tasks.create_task(server.keep_asking_peers())
            if member:
                tasks.create_task(member.keep_running())
                tasks.create_task(member.keep_promoting())
                tasks.create_task(member.keep_giving_way())
                tasks.create_task(member.give_way_at_stop())
            else:
                tasks.create_task(housekeeper.keep_compacting())
                tasks.create_task(_require_signatures_once_raised(host.membership.members, database))
            await database.run()


async def _require_signatures_once_raised(members: Members, database: EtcdDatabase) -> None:
    """Only for an existing etcd. To write to the store nodes' own members takes the hutch's key."""
    while not members.known.signed:
        await members.changed_from(members.known)
    database.require_signatures()


def prefix_of(config: StoreConfig, experiment: str) -> str:
    """An existing etcd outlives the data folder, so each experiment has keys of its own there."""
    shared = config.endpoints and experiment and not is_upgraded(experiment)
    return f"{config.prefix}@{experiment}" if shared else config.prefix


def _health(database: EtcdDatabase, housekeeper: Housekeeper) -> Health:
    ready = database.usable and database.without_quorum_s < DOUBT_S and not database.damage
    alarms = (
        () if ready else (database.damage or f"This store node is not part of a quorum. {database.trouble}",)
    )
    gauges = {"keys": len(database.table.entries)} | housekeeper.gauges()
    return Health(ready, database.leads, gauges).raising(
        *(Alarm(Code.STORE, it) for it in (*housekeeper.alarms(), *alarms))
    )


def _tls(cluster: Cluster) -> ssl.SSLContext:
    config = cluster.store
    try:
        context = ssl.create_default_context(
            cafile=cluster.path(config.authority) if config.authority else None
        )
        if config.certificate:
            context.load_cert_chain(
                cluster.path(config.certificate), cluster.path(config.key or config.certificate)
            )
    except OSError as error:
        raise InputError(f"Cannot load the certificates that [store] names: {error}.") from None
    return context
