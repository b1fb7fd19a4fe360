"""What tells a user from the others where a cluster has no credentials, and the kernel names nobody.

It is a file in the user's home folder, which the first process that needs it makes. Other kernels never need it.
"""

import hmac
import os
import secrets
import tempfile
from contextlib import suppress
from pathlib import Path

from beamloop.errors import InputError
from beamloop.net.trust import local_user


def own_secret() -> bytes:
    """Empty where the kernel tells users apart."""
    if local_user.kernel_tells_users():
        return b""
    path = Path("~/.beamloop-secret").expanduser()
    try:
        if not path.exists():
            with tempfile.NamedTemporaryFile(dir=path.parent) as draft, suppress(FileExistsError):
                draft.write(secrets.token_hex(32).encode())
                draft.flush()
                os.fsync(draft.fileno())
                os.link(draft.name, path)
        secret = path.read_bytes()
    except OSError as error:
        raise InputError(
            f"This kernel cannot tell users apart, and {path} cannot be used: {error.strerror}. Give the cluster "
            "credentials with `beamloop init`."
        ) from None
    if not secret:
        raise InputError(f"{path} is empty. Delete it.")
    return secret


def own_token() -> str:
    """The API's token for steering such a cluster. Empty where the kernel tells users apart."""
    secret = own_secret()
    return hmac.new(secret, b"beamloop: own token", "sha256").hexdigest() if secret else ""
