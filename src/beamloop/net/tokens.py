"""Each experiment's own tokens, so that the last team can neither watch nor steer the next.

They follow from the hutch's secret and the experiment's folder, so every machine arrives at the same ones by itself.
"""

import hmac
import logging
from pathlib import Path, PurePosixPath

from beamloop.config.cluster import Cluster
from beamloop.config.file import replace_file
from beamloop.errors import InputError
from beamloop.net.access import credentials_of, folder_of
from beamloop.net.stamps import SPARE_SUFFIX, files_in
from beamloop.net.trust.credentials import DATA_FILE
from beamloop.net.trust.ranks import Trust

log = logging.getLogger(__name__)

OWNER_FILE = (
    "tokens.experiment"  # Names the experiment of the tokens. Without it, they are the cluster's first one's.
)


def renew_tokens(cluster: Cluster) -> bool:
    """Replace this hutch machine's tokens if they are another experiment's, and return whether they were.

    Raises `InputError` if they cannot be written.
    """
    credentials = credentials_of(cluster)
    if (
        not credentials
        or credentials.rank != Trust.HUTCH
        or not (credentials.folder / "steer.token").exists()
    ):
        return False
    owner_file, data_file = credentials.folder / OWNER_FILE, credentials.folder / DATA_FILE
    data = f"{PurePosixPath(cluster.data)}\n".encode()
    first = (*cluster.earlier_experiments, cluster.experiment)[0]
    try:
        owner = owner_file.read_text().strip() if owner_file.exists() else first
        if owner == cluster.experiment and _claim(cluster, data_file, data):
            return False
        for name in "view.token", "steer.token":
            purpose = f"beamloop: {name} of {cluster.experiment_path}".encode()
            token = hmac.new(credentials.secrets[Trust.HUTCH], purpose, "sha256").hexdigest()
            replace_file(credentials.folder / name, f"{token}\n".encode())
        replace_file(owner_file, f"{cluster.experiment}\n".encode())
        replace_file(data_file, data)
    except OSError as error:
        raise InputError(
            f"The tokens in {credentials.folder} are an earlier experiment's, and cannot be replaced: "
            f"{error.strerror}. Let this user write there, or copy the folder from a machine that has the new ones."
        ) from None
    return True


def _claim(cluster: Cluster, data_file: Path, data: bytes) -> bool:
    """Whether the tokens belong to this `data`, or now do because they were unused."""
    if not data_file.exists():
        # Release 0.5 noted no `data`. Its tokens belong to this one only if an API node has served it here.
        folders = (folder_of(cluster, node.name) for node in cluster.nodes("api"))
        if not any(name.endswith(SPARE_SUFFIX) for folder in folders for name in files_in(folder)):
            return False
    elif (noted := data_file.read_bytes()).strip():
        return noted == data
    try:
        replace_file(data_file, data)
    except OSError as error:  # The tokens are still right, so the API may serve.
        log.warning("Cannot write %s: %s. A change of `data` may keep the tokens.", data_file, error.strerror)
    return True
