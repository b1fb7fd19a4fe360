"""The `api` role: HTTP on the node's port, and its health on the next one."""

import asyncio

from beamloop.api.app import make_app
from beamloop.api.server import serve
from beamloop.api.services import Services
from beamloop.config.cluster import Cluster, Node
from beamloop.net.calls import Router
from beamloop.net.health import answer_health
from beamloop.net.host import Host
from beamloop.net.sockets import listening_socket


async def run(host: Host, cluster: Cluster, node: Node) -> None:
    services = Services(host, cluster)
    router = Router()
    answer_health(router, services.health)
    with listening_socket(node.address) as listener:
        async with host.listen(node.second_address, router), asyncio.TaskGroup() as tasks:
            tasks.create_task(serve(make_app(services), listener))
            await services.run()
