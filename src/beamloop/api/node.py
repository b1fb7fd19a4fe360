"""The `api` role: HTTP on the node's port, and its health on the next one."""

import asyncio

from beamloop.api.app import make_app
from beamloop.api.guard import Guard, Tokens
from beamloop.api.server import serve
from beamloop.api.services import Services
from beamloop.config.cluster import Cluster, Node
from beamloop.errors import InputError
from beamloop.net.access import credentials_of
from beamloop.net.calls import Router
from beamloop.net.credentials import Credentials
from beamloop.net.health import answer_health
from beamloop.net.host import Host
from beamloop.net.sockets import is_loopback, listening_socket


async def run(host: Host, cluster: Cluster, node: Node) -> None:
    services = Services(host, cluster)
    router = Router()
    answer_health(router, services.health)
    with listening_socket(node.address) as listener:
        credentials = None if is_loopback(listener) else _required_credentials(cluster, node)
        tokens = Tokens(credentials.view_token, credentials.steer_token) if credentials else None
        async with host.listen(node.second_address, router), asyncio.TaskGroup() as tasks:
            tasks.create_task(serve(Guard(make_app(services), tokens), listener, credentials))
            await services.run()


def _required_credentials(cluster: Cluster, node: Node) -> Credentials:
    if (credentials := credentials_of(cluster)) is None:
        raise InputError(
            f"{node.address} can be reached from other machines, so the API needs TLS and tokens. "
            "Make them with `beamloop init`, or listen on 127.0.0.1."
        )
    if credentials.view_token == credentials.steer_token:
        raise InputError(
            f"The two tokens in {credentials.folder} are the same. Viewers could steer: change one."
        )
    _ = credentials.listening_tls  # It names a missing or broken certificate, which uvicorn would not.
    return credentials
