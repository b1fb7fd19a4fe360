"""A `Host` on a real machine."""

import asyncio
import logging
import os
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable, Container, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing
from functools import cached_property
from importlib import import_module
from pathlib import Path
from random import Random
from typing import Any, TypeVar, cast

from beamloop.errors import BeamloopError, InputError, NotListening, Unreachable
from beamloop.model.addresses import is_host, split_address
from beamloop.net import compiled, steps
from beamloop.net.calls import running_background
from beamloop.net.children import Child
from beamloop.net.computing import compute
from beamloop.net.core_claims import CoreClaims
from beamloop.net.corruption import note_corruption
from beamloop.net.disk import FolderDisk
from beamloop.net.experiment import Membership, OtherExperiment
from beamloop.net.host import Connection, Digest, Disk, EarlierFolders, Handler
from beamloop.net.scheduling import thread_times_s
from beamloop.net.seal import Seal
from beamloop.net.transport.bulk import BulkConnection
from beamloop.net.transport.channel import Channel, open_tls
from beamloop.net.transport.pacing import Pace, Pacer
from beamloop.net.transport.sockets import (
    is_loopback,
    is_own,
    listening_socket,
    send_unpaced,
    tune,
    tune_for_frames,
)
from beamloop.net.transport.stream import StreamConnection
from beamloop.net.trust import handshake
from beamloop.net.trust.credentials import Credentials, fingerprint_of, pinning_tls, secret_file
from beamloop.net.trust.own_secret import own_secret
from beamloop.net.trust.ranks import Restricted, Trust

log = logging.getLogger(__name__)
T = TypeVar("T")

CONNECT_TIMEOUT_S = 2.0
ADMIT_TIMEOUT_S = 5.0
_THREADS = 32
_COMPLAIN_EVERY_S = 10.0


class RealHost:
    """Without credentials it listens on loopback only. Pixels are encrypted only to the `far` addresses."""

    def __init__(
        self,
        name: str,
        folder: Path | None = None,
        credentials: Credentials | None = None,
        far: Container[str] = (),
        membership: Membership | None = None,
    ) -> None:
        self.name = name
        self.folder = folder
        self.credentials = credentials
        self.cores = len(os.sched_getaffinity(0))
        self.random = Random()
        self.membership = membership or Membership()
        self.earlier_folders: EarlierFolders | None = None
        self._far = far
        if credentials:
            _ = credentials.secrets  # A missing one is named now, and not at the first connection.
        else:
            own_secret()
        self._threads = ThreadPoolExecutor(_THREADS, "offload")
        self._paces_of_copies: list[Pace] = []
        self._claims = CoreClaims()
        self._complained_at = float("-inf")

    @cached_property
    def disk(self) -> Disk:
        if self.folder is None:
            raise ValueError(f"host {self.name} was given no folder")
        return FolderDisk(self.folder)

    def core_numbers(self) -> tuple[int, ...]:
        return tuple(sorted(os.sched_getaffinity(0)))

    def claim_cores(self) -> None:
        self._claims.claim(os.sched_getaffinity(0))

    def cores_are_claimed(self) -> bool:
        return self._claims.any_claimed(os.sched_getaffinity(0))

    def processor_times_s(self) -> tuple[float, float]:
        return thread_times_s()

    def now(self) -> float:
        return time.monotonic()

    def unix_time(self) -> float:
        return time.time()

    async def offload(self, function: Callable[..., T], *arguments: Any) -> T:
        return (await steps.start(self._threads, function, *arguments))[0]

    async def time_device(self, function: Callable[..., object], *arguments: Any) -> float:
        return (await steps.start(self._threads, function, *arguments))[1]

    async def compute(self, function: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.wrap_future(compute(function, *arguments))

    async def start_child(self, module: str) -> Child:
        return await Child.start(module)

    def route(self, address: str) -> str:
        """Where to dial in order to reach `address`."""
        return address

    async def is_local(self, address: str) -> bool:
        return await self.offload(is_own, split_address(address)[0])

    async def connect(self, address: str, *, threaded: bool = False, bulk: bool = False) -> Connection:
        try:
            return await self._connect(address, threaded, bulk)
        except handshake.NotGreeted:
            own = self.credentials
            if not (own and own.rank == Trust.HUTCH and address in own.counters):
                raise
        return await self._connect(address, threaded, bulk, to_gateway=True)

    async def _connect(
        self, address: str, threaded: bool, bulk: bool, to_gateway: bool = False
    ) -> Connection:
        loop, target = asyncio.get_running_loop(), split_address(self.route(address))
        if not is_host(target[0]):
            raise Unreachable(f"Cannot reach {address}: that is no host name.")
        tls = self.credentials.dialling_tls if self.credentials and address in self._far else None
        transport = handshake.Transport(tls is not None, bulk)
        # Only lanes need it, and it takes a while to import.
        sending = (
            await self.offload(import_module, "beamloop.net.transport.threaded_sender")
            if threaded and not tls
            else None
        )
        if bulk:
            await self._load_loops()
        try:
            # Whatever serves the connection takes a duplicate, so this descriptor is closed on every path.
            with socket.socket() as sock:
                tune(sock)
                if threaded:
                    tune_for_frames(sock)
                elif bulk and address not in self._far:
                    send_unpaced(sock)
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    await loop.sock_connect(sock, target)
                    experiment_folder = self.folder and self.folder.parent
                    met = await handshake.introduce(
                        sock,
                        self.credentials,
                        address,
                        transport,
                        self.membership.badge,
                        experiment_folder,
                        for_pixels=threaded or bulk,
                        to_gateway=to_gateway,
                    )
                    self.membership.meet(address, met.badge, self.now())
                    if bulk:
                        return await self._open_bulk(address, sock, tls, met.seal, listening=False)
                    stream = (
                        sending.SendingConnection(address, sock, met.seal)
                        if sending
                        else StreamConnection(address, seal=met.seal)
                    )
                    await _start_dialled(stream, sock, tls, met)
                    return cast(Connection, stream)
        except OSError as error:
            self._complain(address, error)
            if isinstance(error, OtherExperiment):
                raise
            if isinstance(error, ConnectionRefusedError):
                raise NotListening(f"Cannot reach {address}: Connection refused.") from None
            kind = handshake.NotGreeted if isinstance(error, handshake.NotGreeted) else Unreachable
            raise kind(f"Cannot reach {address}: {str(error) or 'no answer'}.") from None

    @asynccontextmanager
    async def listen(
        self, address: str, handler: Handler, *, digest: Digest | None = None
    ) -> AsyncIterator[None]:
        if self.credentials and self.credentials.rank == Trust.GATEWAY and address == self.credentials.motors:
            raise InputError(
                f"Whoever moves the knobs at {address} needs node.secret, and this machine has only gateway.secret."
            )
        own = self.credentials
        if own and address in own.counters and own.rank not in (Trust.HUTCH, Trust.GATEWAY):
            raise InputError(
                f"The counter at {address} needs node.secret or gateway.secret, and this machine goes by "
                f"{secret_file(own.rank)}. For the latter, leave only gateway.secret and authority.pem in {own.folder}."
            )
        with listening_socket(address) as listener:
            if self.credentials is None and not is_loopback(listener):
                raise InputError(
                    f"{address} can be reached from other machines, so the cluster needs credentials. "
                    "Make them with `beamloop init`, or listen on 127.0.0.1."
                )
            if digest is not None:
                tune_for_frames(listener)
                await self._load_loops()
            accepting = spawn(self._accept(listener, handler, digest))
            try:
                with running_background(self, handler, spawn):
                    yield
            finally:
                accepting.cancel()
                await asyncio.wait([accepting])

    async def _accept(self, listener: socket.socket, handler: Handler, digest: Digest | None) -> None:
        async with asyncio.TaskGroup() as served:
            while True:
                try:
                    sock, (host, port) = await asyncio.get_running_loop().sock_accept(listener)
                except OSError as error:
                    log.warning("cannot accept a connection: %s", error)
                    await asyncio.sleep(0.1)
                else:
                    served.create_task(self._serve(sock, f"{host}:{port}", handler, digest))

    async def _serve(self, sock: socket.socket, peer: str, handler: Handler, digest: Digest | None) -> None:
        try:
            with sock:
                async with asyncio.timeout(ADMIT_TIMEOUT_S):
                    connection = await self._admit(sock, peer, digest)
        except OSError as error:
            self._complain(peer, error)
            return
        try:
            with closing(connection):
                await handler(connection)
        except* (BeamloopError, TimeoutError) as errors:
            note_corruption(errors)
            log.debug("%s: %s", peer, errors.exceptions[0])
        except* Exception as errors:
            # That ends a node. A user's program only logs it, and must then still answer its other callers.
            asyncio.get_running_loop().call_exception_handler(
                {"message": "a listener failed", "exception": errors}
            )

    async def _admit(self, sock: socket.socket, peer: str, digest: Digest | None) -> Connection:
        tune(sock)
        least = None if digest is None else Trust.LANE
        met = await handshake.admit(sock, self.credentials, least, self.membership.badge)
        self.membership.meet(peer, met.badge, self.now())
        if digest is not None:
            return BulkConnection(peer, Channel(sock.dup()), digest, seal=met.seal)
        tls = self.credentials.listening_tls if self.credentials and met.transport.tls else None
        connection: Connection
        if met.transport.bulk:
            await self._load_loops()
            connection = await self._open_bulk(peer, sock, tls, met.seal, listening=True)
        else:
            if self.credentials and met.seal and met.fingerprint:
                tls, met.seal.has_tls = tls or self.credentials.one_sided_tls, True
            connection = stream = StreamConnection(peer, seal=met.seal)
            await asyncio.get_running_loop().connect_accepted_socket(lambda: stream, sock.dup(), ssl=tls)
        return connection if met.rank == Trust.HUTCH else Restricted(connection, met.rank)

    async def _open_bulk(
        self,
        peer: str,
        sock: socket.socket,
        tls: ssl.SSLContext | None,
        seal: Seal | None,
        *,
        listening: bool,
    ) -> BulkConnection:
        """Pixels that a listener sends were pulled by the archive, and those that are sent within a site are copies."""
        channel = await open_tls(sock.dup(), tls, listening=listening) if tls else Channel(sock.dup())
        is_paced = listening or peer not in self._far
        pacer = Pacer(channel.socket, self._paces_of_copies, of_pulls=listening) if is_paced else None
        return BulkConnection(peer, channel, pacer=pacer, seal=seal)

    async def _load_loops(self) -> None:
        if not compiled.loops:
            await self.offload(compiled.load)

    def _complain(self, peer: str, error: OSError) -> None:
        refused = (
            error.alarming if isinstance(error, OtherExperiment) else isinstance(error, handshake.Stranger)
        )
        if refused and self.now() > self._complained_at + _COMPLAIN_EVERY_S:
            self._complained_at = self.now()
            log.warning("turned away %s: %s", peer, error)


async def _start_dialled(
    stream: StreamConnection, sock: socket.socket, tls: ssl.SSLContext | None, met: handshake.Peer
) -> None:
    tls = tls or (pinning_tls() if met.fingerprint else None)
    transport, _ = await asyncio.get_running_loop().create_connection(
        lambda: stream, sock=sock.dup(), ssl=tls, server_hostname="" if tls else None
    )
    if met.seal and met.fingerprint:
        if (session := transport.get_extra_info("ssl_object")) is None:
            raise Unreachable("it closed the connection")
        if fingerprint_of(session.getpeercert(binary_form=True) or b"") != met.fingerprint:
            transport.abort()
            raise handshake.Stranger("TLS ends at somebody else than the one who proved the secret")
        met.seal.has_tls = True


def spawn(work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Start a task that nobody awaits. If it fails, that is reported as a bug."""
    task = asyncio.create_task(work)
    task.add_done_callback(_report_bug)
    return task


def _report_bug(task: asyncio.Task[None]) -> None:
    if not task.cancelled():
        task.get_loop().call_exception_handler(
            {"message": "a listener failed", "exception": task.exception()}
        )
