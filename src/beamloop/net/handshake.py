"""The first bytes of every connection: each end proves that it knows the cluster's secret.

Nothing else is read from a peer before its proof. The proofs cover the dialler's request for TLS, so it cannot be
stripped on the way.
"""

import asyncio
import hmac
import secrets
import socket

from beamloop.errors import Unreachable

_PLAIN, _TLS = b"BLp1", b"BLt1"
_NONCE_BYTES, _PROOF_BYTES = 16, 32


class Stranger(Unreachable):
    """The peer is not a member of this cluster."""


async def introduce(sock: socket.socket, secret: bytes, tls: bool) -> None:
    loop = asyncio.get_running_loop()
    hello = (_TLS if tls else _PLAIN) + secrets.token_bytes(_NONCE_BYTES)
    await loop.sock_sendall(sock, hello)
    said = hello + await _read(sock, _NONCE_BYTES)
    _check(await _read(sock, _PROOF_BYTES), _proof(secret, b"listener", said))
    await loop.sock_sendall(sock, _proof(secret, b"dialler", said))


async def admit(sock: socket.socket, secret: bytes) -> bool:
    """Returns whether TLS follows."""
    hello = await _read(sock, len(_TLS) + _NONCE_BYTES)
    if not hello.startswith((_PLAIN, _TLS)):
        raise Stranger("it does not speak beamloop's protocol")
    nonce = secrets.token_bytes(_NONCE_BYTES)
    await asyncio.get_running_loop().sock_sendall(sock, nonce + _proof(secret, b"listener", hello + nonce))
    _check(await _read(sock, _PROOF_BYTES), _proof(secret, b"dialler", hello + nonce))
    return hello.startswith(_TLS)


def _proof(secret: bytes, side: bytes, said: bytes) -> bytes:
    return hmac.digest(secret, side + said, "sha256")


def _check(given: bytes, wanted: bytes) -> None:
    if not hmac.compare_digest(given, wanted):
        raise Stranger("it has other credentials; every machine needs a copy of the same credentials folder")


async def _read(sock: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(sock, size - len(data))):
            raise Unreachable("it closed the connection")
        data += more
    return data
