"""A node's own copy of the list of members: a checksum, a space, and the list as JSON."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
import xxhash

from beamloop.config.members import MemberList
from beamloop.net.host import Host

FILE = "members"
FORMAT_VERSION = 1
RETRY_S = 0.5


def decode_members(data: bytes) -> MemberList:
    """A damaged file reads as an empty list. The other nodes make up for it."""
    checksum, _, text = data.partition(b" ")
    return msgspec.json.decode(text, type=MemberList) if checksum == _checksum(text) else MemberList()


def encode_members(members: MemberList) -> bytes:
    text = msgspec.json.encode(members)
    return b"%s %s" % (_checksum(text), text)


def members_in(folders: Iterable[Path]) -> MemberList:
    known = MemberList()
    for folder in folders:
        with suppress(OSError):
            known = known.merged(decode_members((folder / FILE).read_bytes()).entries)
    return known


async def keep_members_saved(host: Host) -> NoReturn:
    """A cluster that has never changed gets no file."""
    members = host.membership.members
    while True:
        if (known := members.known) != members.saved:
            try:
                await host.offload(host.disk.replace, FILE, encode_members(known))
            except OSError:
                await asyncio.sleep(RETRY_S)
                continue
            members.saved = known
        await members.changed_from(known)


def _checksum(text: bytes) -> bytes:
    return xxhash.xxh3_64_hexdigest(text, seed=FORMAT_VERSION).encode()
