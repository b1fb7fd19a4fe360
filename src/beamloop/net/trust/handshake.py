"""The first bytes of every connection: each end proves that it knows the secret of the rank that the dialler names.

Nothing else is read from a peer before its proof. The proofs cover the dialler's request for TLS, so it cannot be
stripped on the way. A cluster without credentials admits only its own user, by the kernel's word or `own_secret`.

Then the dialler, and after it the listener, shows its badge, which says what experiment it belongs to. Beside it
are its terms: that it seals its packets, and whether TLS follows. The listener then names its certificate, so TLS ends
at the one who proved the secret. Releases up to 0.7 state no terms, and nobody without the secret can pass for one.
"""

import asyncio
import hmac
import os
import secrets
import socket
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict

from beamloop.errors import Unreachable
from beamloop.net.experiment import Badge
from beamloop.net.seal import Seal
from beamloop.net.trust.credentials import Credentials
from beamloop.net.trust.local_user import is_held, is_own_user, owns_folder
from beamloop.net.trust.own_secret import own_secret
from beamloop.net.trust.ranks import Trust


class Transport(NamedTuple):
    tls: bool
    bulk: bool = False  # It will carry pixels.


class _Terms(msgspec.Struct, frozen=True):
    seals: bool = False
    wants_tls: bool = False  # From the dialler, though its greeting may not ask for it.
    fingerprint: bytes = b""  # From the listener, if it agrees.


class Peer(NamedTuple):
    """What the first bytes have settled."""

    transport: Transport  # As the greeting named it. Its TLS takes a certificate from each end.
    rank: Trust
    badge: Badge
    seal: Seal | None
    fingerprint: bytes  # If there is one, TLS follows in any case, and this is the listener's certificate.


_TRANSPORTS = {
    b"p": Transport(False),
    b"t": Transport(True),
    b"P": Transport(False, True),
    b"T": Transport(True, True),
}
_GREETINGS = {
    b"BL" + name + letter: (transport, rank)
    for name, transport in _TRANSPORTS.items()
    for letter, rank in (
        (b"1", Trust.HUTCH),
        (b"c", Trust.CENTRE),
        (b"w", Trust.WORKER),
        (b"g", Trust.GATEWAY),
        (b"l", Trust.LANE),
    )
}
_GREETING_BYTES = 4
_NONCE_BYTES, _PROOF_BYTES = 16, 32
_BADGE = b"BX"


class Stranger(Unreachable):
    """The peer is not a member of this cluster."""


class NotGreeted(Unreachable):
    """The listener hung up on the greeting, as one does that lacks the secret which it names."""


async def introduce(
    sock: socket.socket,
    credentials: Credentials | None,
    address: str,
    transport: Transport,
    badge: Badge,
    experiment_folder: Path | None = None,
    *,
    for_pixels: bool = False,
    to_gateway: bool = False,
) -> Peer:
    """Root may work on the cluster of the user who owns the `experiment_folder`."""
    loop = asyncio.get_running_loop()
    rank = credentials.rank_towards(address) if credentials else Trust.HUTCH
    rank = Trust.GATEWAY if to_gateway else rank
    secret = credentials.secrets[rank] if credentials else own_secret()
    hello = next(greeting for greeting, asks in _GREETINGS.items() if asks == (transport, rank))
    hello += secrets.token_bytes(_NONCE_BYTES)
    await loop.sock_sendall(sock, hello)
    try:
        said = hello + await _read(sock, _NONCE_BYTES)
    except Unreachable as error:
        raise NotGreeted(str(error)) from None
    _check(await _read(sock, _PROOF_BYTES), _proof(secret, b"listener", said))
    if not secret:
        _require_own_user(sock, experiment_folder if os.geteuid() == 0 else None)
    shown = _shown(badge, _Terms(bool(secret), not for_pixels), secret, b"dialler", said)
    await loop.sock_sendall(sock, _proof(secret, b"dialler", said) + shown)
    theirs, terms = await _read_badge(sock, secret, b"listener", said)
    seal = Seal(*_keys(secret, said)) if terms.seals else None
    return Peer(transport, rank, theirs, seal, terms.fingerprint)


async def admit(
    sock: socket.socket, credentials: Credentials | None, least: Trust | None, badge: Badge
) -> Peer:
    """Without `least`, the port takes any secret. One that asks for the lanes' is for frames, and has no TLS."""
    hello = await _read(sock, _GREETING_BYTES + _NONCE_BYTES)
    if (asked := _GREETINGS.get(hello[:_GREETING_BYTES])) is None:
        raise Stranger("it does not speak beamloop's protocol")
    transport, rank = asked
    if credentials and (credentials.rank, rank) == (Trust.GATEWAY, Trust.HUTCH):
        raise Unreachable("it will dial again, with the gateways' secret")
    if (least is not None and not rank.includes(least)) or (credentials and rank not in credentials.secrets):
        raise Stranger(f"this port does not take the {rank.name.lower()}'s secret")
    secret = credentials.secrets[rank] if credentials else own_secret()
    if not secret:
        _require_own_user(sock)
    nonce = secrets.token_bytes(_NONCE_BYTES)
    await asyncio.get_running_loop().sock_sendall(sock, nonce + _proof(secret, b"listener", hello + nonce))
    _check(await _read(sock, _PROOF_BYTES), _proof(secret, b"dialler", said := hello + nonce))
    theirs, wanted = await _read_badge(sock, secret, b"dialler", said)
    terms = _Terms()
    if credentials and wanted.seals:
        has_tls = wanted.wants_tls and least != Trust.LANE
        terms = _Terms(True, fingerprint=credentials.fingerprint if has_tls else b"")
    await asyncio.get_running_loop().sock_sendall(sock, _shown(badge, terms, secret, b"listener", said))
    seal = Seal(*reversed(_keys(secret, said))) if terms.seals else None
    return Peer(transport, rank, theirs, seal, terms.fingerprint)


def _keys(secret: bytes, said: bytes) -> tuple[bytes, bytes]:
    """For the dialler's packets, and for the listener's."""
    return _proof(secret, b"key of dialler", said), _proof(secret, b"key of listener", said)


def _require_own_user(sock: socket.socket, or_owner_of: Path | None = None) -> None:
    ends = sock.getpeername(), sock.getsockname()
    if not (is_own_user(*ends) or (or_owner_of and owns_folder(*ends, or_owner_of))):
        if not is_held(*ends):
            raise Unreachable("it closed the connection")
        raise Stranger("it belongs to another user, and the cluster has no credentials")


def _shown(badge: Badge, terms: _Terms, secret: bytes, side: bytes, said: bytes) -> bytes:
    body = msgspec.msgpack.encode(asdict(badge) | asdict(terms))
    return _BADGE + len(body).to_bytes(2, "little") + body + _proof(secret, b"badge of " + side, said + body)


async def _read_badge(sock: socket.socket, secret: bytes, side: bytes, said: bytes) -> tuple[Badge, _Terms]:
    head = await _read(sock, len(_BADGE) + 2)
    if not head.startswith(_BADGE):
        raise Stranger("it names no experiment, so it runs a release before 0.3. Upgrade it")
    body = await _read(sock, int.from_bytes(head[len(_BADGE) :], "little"))
    _check(await _read(sock, _PROOF_BYTES), _proof(secret, b"badge of " + side, said + body))
    try:
        return msgspec.msgpack.decode(body, type=Badge), msgspec.msgpack.decode(body, type=_Terms)
    except msgspec.DecodeError:
        raise Stranger("its badge cannot be read") from None


def _proof(secret: bytes, side: bytes, said: bytes) -> bytes:
    return hmac.digest(secret, side + said, "sha256")


def _check(given: bytes, wanted: bytes) -> None:
    if not hmac.compare_digest(given, wanted):
        raise Stranger(
            "it has other credentials; every machine needs its files from the same credentials folder"
        )


async def _read(sock: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(sock, size - len(data))):
            raise Unreachable("it closed the connection")
        data += more
    return data
