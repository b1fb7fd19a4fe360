"""Addresses are text of the form host:port."""

import re

from beamloop.errors import InputError


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise InputError(f"{address!r} is not an address. Write it as host:port, such as 127.0.0.1:7400.")
    return host, int(port)


def is_host(host: str) -> bool:
    """Whether it could be looked up. Sockets raise no `OSError` for one that could not, such as `127.0..1`."""
    try:
        return bool(re.fullmatch(rb"[\w.-]{1,253}", host.encode("idna")))
    except UnicodeError:
        return False
