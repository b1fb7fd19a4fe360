"""Keeps other users out of a cluster whose file names no credentials, where the kernel cannot tell users apart."""

import tempfile
from pathlib import Path

from beamloop.config.cluster import Cluster
from beamloop.errors import InputError
from beamloop.net.access import credentials_of, unnamed_credentials_folder
from beamloop.net.trust import local_user
from beamloop.net.trust.credentials import make_credentials


def make_credentials_if_needed(cluster: Cluster) -> Path | None:
    """Returns their folder if it has made them. Every process that starts afterwards finds them there."""
    if credentials_of(cluster) or local_user.kernel_tells_users():
        return None
    folder = unnamed_credentials_folder(cluster)
    try:
        folder.parent.mkdir(parents=True, exist_ok=True)
        draft = Path(tempfile.mkdtemp(prefix=folder.name, dir=folder.parent))
        make_credentials(draft)
        return draft.rename(folder)
    except OSError as error:
        raise InputError(f"Cannot make the credentials {folder}: {error.strerror}.") from None
