"""A node's own copy of the list of members."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from beamloop.config.members import MemberList
from beamloop.net.checked_file import decode_file, encode_line
from beamloop.net.host import Host

FILE = "members"
RETRY_S = 0.5


def decode_members(data: bytes) -> MemberList:
    """A damaged file reads as an empty list. The other nodes make up for it.

    Raises `InputError` if this build is too old for the folder.
    """
    (members := decode_file(data, MemberList())).require_known_format()
    return members


def encode_members(members: MemberList) -> bytes:
    return encode_line(members)


def members_in(folders: Iterable[Path]) -> MemberList:
    known = MemberList()
    for folder in folders:
        with suppress(OSError):
            known = known.joined(decode_members((folder / FILE).read_bytes()))
    return known


async def keep_members_saved(host: Host) -> NoReturn:
    """A cluster that has never changed gets no file. Raises `InputError` once this build is too old for it."""
    members = host.membership.members
    while True:
        if (known := members.known) != members.saved:
            try:
                await host.offload(host.disk.replace, FILE, encode_members(known))
            except OSError:
                await asyncio.sleep(RETRY_S)
                continue
            finally:
                known.require_known_format()
            members.saved = known
        await members.changed_from(known)
