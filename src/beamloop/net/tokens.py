"""Each experiment's own tokens, so that the last team can neither watch nor steer the next.

They follow from the hutch's secret and the cluster file alone. So every machine arrives at the same ones by itself,
whatever its token files held before. The files only tell people what the tokens are, so no node stops if they cannot
be written.
"""

import os
from contextlib import suppress

from beamloop.config.cluster import Cluster
from beamloop.config.file import replace_file
from beamloop.errors import InputError
from beamloop.net.access import credentials_of
from beamloop.net.trust.credentials import Credentials, secret_file, token_files
from beamloop.net.trust.ranks import Trust

_RENEWED = (
    "view.token and steer.token were not this experiment's, and are new. Hand them out again. To replace tokens "
    "that have leaked, raise token_generation in the cluster file, since a token that is edited is put back."
)


def tokens_of(cluster: Cluster, credentials: Credentials) -> dict[str, bytes]:
    """What this experiment's token files should hold, by their names. Raises `InputError` outside the hutch."""
    if credentials.rank < Trust.HUTCH:
        raise InputError(
            f"The API's tokens follow from {credentials.folder / 'node.secret'}, which cannot be read."
        )
    return token_files(credentials.secrets[Trust.HUTCH], cluster.experiment_path, cluster.token_generation)


def keep_token_files_current(cluster: Cluster) -> str:
    """Renew the token files where that is needed and possible. Returns what to tell the operator, if anything."""
    try:
        return _RENEWED if renew_tokens(cluster) else ""
    except InputError as error:
        return str(error)


def add_lane_secret(cluster: Cluster) -> None:
    """And the gateways'. Older credentials lack them. The nodes need neither, so they may fail to be written."""
    credentials = credentials_of(cluster)
    if not credentials or credentials.rank != Trust.HUTCH:
        return
    for rank in Trust.LANE, Trust.GATEWAY:
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        with (
            suppress(OSError),
            os.fdopen(os.open(credentials.folder / secret_file(rank), flags, 0o600), "wb") as file,
        ):
            file.write(credentials.secrets[rank] + b"\n")


def renew_tokens(cluster: Cluster) -> bool:
    """Write this experiment's tokens over any others on this hutch machine, and return whether there were others.

    Raises `InputError` if they cannot be written.
    """
    credentials = credentials_of(cluster)
    if (
        not credentials
        or credentials.rank != Trust.HUTCH
        or not (credentials.folder / "steer.token").exists()
    ):
        return False
    renewed = False
    try:
        for name, content in tokens_of(cluster, credentials).items():
            path = credentials.folder / name
            if path.exists() and path.read_bytes().strip() != content.strip():
                replace_file(path, content)
                renewed = True
    except OSError as error:
        raise InputError(
            f"The tokens in {credentials.folder} are not this experiment's, and cannot be replaced: "
            f"{error.strerror}. The API refuses them. To get the right ones, let this user write there and restart "
            "`beamloop up`, or take them from another machine of the hutch."
        ) from None
    return renewed
