"""Where viewers look for the API unless told otherwise."""

import ipaddress
from urllib.parse import urlsplit

DEFAULT_PORT = 8750
DEFAULT_URL = f"http://127.0.0.1:{DEFAULT_PORT}"


def names_loopback(host: str) -> bool:
    """`host` may end in a port. Nothing is looked up."""
    try:
        name = urlsplit(f"//{host}").hostname or ""
        return "@" not in host and (name == "localhost" or ipaddress.ip_address(name).is_loopback)
    except ValueError:
        return False
