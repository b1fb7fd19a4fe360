"""Each experiment's own tokens, so that the last team can neither watch nor steer the next.

They follow from the hutch's secret and the cluster file alone. So every machine arrives at the same ones by itself,
whatever its token files held before.
"""

from beamloop.config.cluster import Cluster
from beamloop.config.file import replace_file
from beamloop.errors import InputError
from beamloop.net.access import credentials_of
from beamloop.net.trust.credentials import token_files
from beamloop.net.trust.ranks import Trust

RENEWED = (
    "view.token and steer.token were not this experiment's, and are new. Hand them out again. To replace tokens "
    "that have leaked, raise token_generation in the cluster file, since a token that is edited is put back."
)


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
    files = token_files(credentials.secrets[Trust.HUTCH], cluster.experiment_path, cluster.token_generation)
    renewed = False
    try:
        for name, content in files.items():
            path = credentials.folder / name
            if path.exists() and path.read_bytes().strip() != content.strip():
                replace_file(path, content)
                renewed = True
    except OSError as error:
        raise InputError(
            f"The tokens in {credentials.folder} are not this experiment's, and cannot be replaced: "
            f"{error.strerror}. Let this user write there, or copy the folder from a machine that has the new ones."
        ) from None
    return renewed
