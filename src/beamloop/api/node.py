"""The `api` role: HTTP on the node's port, and its health on the next one."""

import asyncio
import logging
from contextlib import closing

from beamloop.api.app import make_app
from beamloop.api.guard import Guard, Tokens
from beamloop.api.live.viewer import LiveViewer
from beamloop.api.server import serve
from beamloop.api.services import Services
from beamloop.api.shots import ShotRoutes
from beamloop.api.trials.trials import Trials
from beamloop.config.cluster import Cluster, Node
from beamloop.errors import InputError
from beamloop.net.access import credentials_of
from beamloop.net.calls import Router
from beamloop.net.health import answer_health
from beamloop.net.host import Host
from beamloop.net.tokens import keep_token_files_current, tokens_of
from beamloop.net.transport.sockets import is_loopback, listening_socket
from beamloop.net.trust.credentials import Credentials
from beamloop.net.trust.own_secret import own_token

log = logging.getLogger(__name__)


async def run(host: Host, cluster: Cluster, node: Node) -> None:
    services = Services(host, cluster)
    trials = Trials(services)
    live = LiveViewer(services)
    router = Router()
    answer_health(router, services.health)
    with listening_socket(node.address) as listener, closing(ShotRoutes(services)) as shots:
        loopback = is_loopback(listener)
        tls = None if loopback else _required_credentials(cluster, node)
        guard = Guard(make_app(services, trials, live, shots), _tokens(cluster, loopback), loopback)
        async with host.listen(node.second_address, router), asyncio.TaskGroup() as tasks:
            tasks.create_task(serve(guard, listener, tls))
            tasks.create_task(services.watcher.run())
            tasks.create_task(trials.run())
            tasks.create_task(live.run())
            await services.run()


def _required_credentials(cluster: Cluster, node: Node) -> Credentials:
    if (credentials := credentials_of(cluster)) is None:
        raise InputError(
            f"{node.address} can be reached from other machines, so the API needs TLS and tokens. "
            "Make them with `beamloop init`, or listen on 127.0.0.1."
        )
    _ = credentials.listening_tls  # It names a missing or broken certificate, which uvicorn would not.
    return credentials


def _tokens(cluster: Cluster, loopback: bool) -> Tokens | None:
    credentials = credentials_of(cluster)
    if credentials is None or (loopback and not (credentials.folder / "steer.token").exists()):
        return Tokens(token, token) if (token := own_token()) else None
    if news := keep_token_files_current(cluster):
        log.warning("%s", news)
    files = tokens_of(cluster, credentials)
    return Tokens(view=files["view.token"].decode().strip(), steer=files["steer.token"].decode().strip())
