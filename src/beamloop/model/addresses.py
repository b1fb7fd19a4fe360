"""Addresses are text of the form host:port."""

from beamloop.errors import InputError


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise InputError(f"{address!r} is not an address. Write it as host:port, such as 127.0.0.1:7400.")
    return host, int(port)
