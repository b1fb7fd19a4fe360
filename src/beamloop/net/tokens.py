"""Each experiment's own tokens, so that the last team can neither watch nor steer the next.

They follow from the hutch's secret and the experiment's folder, so every machine arrives at the same ones by itself.
"""

import hashlib
import hmac
import logging
from pathlib import Path

from beamloop.config.cluster import Cluster
from beamloop.config.file import replace_file
from beamloop.errors import InputError
from beamloop.net.access import credentials_of, folder_of
from beamloop.net.stamps import SPARE_SUFFIX, files_in
from beamloop.net.trust.credentials import NOTED_FILE
from beamloop.net.trust.ranks import Trust

log = logging.getLogger(__name__)

OWNER_FILE = (
    "tokens.experiment"  # Names the experiment of the tokens. Without it, they are the cluster's first one's.
)
# The digest of every token that this machine has had, and its experiment's folder. So none can come back with a copy.
_USES_FILE = "tokens.uses"
_NAMES = "view.token", "steer.token"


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
    folder, here = credentials.folder, cluster.experiment_path
    try:
        noted = _uses_in(folder)
        held = [_digest(it.read_bytes()) for name in _NAMES if (it := folder / name).exists()]
        uses = dict.fromkeys(held, here if _may_adopt(cluster, folder) else "") | noted
        if is_due := any(uses[it] != here for it in held):
            for name in _NAMES:
                purpose = f"beamloop: {name} of {here}".encode()
                token = hmac.new(credentials.secrets[Trust.HUTCH], purpose, "sha256").hexdigest().encode()
                replace_file(folder / name, token + b"\n")
                uses[_digest(token)] = here
            replace_file(folder / OWNER_FILE, f"{cluster.experiment}\n".encode())
    except OSError as error:
        raise InputError(
            f"The tokens in {folder} are an earlier experiment's, and cannot be replaced: "
            f"{error.strerror}. Let this user write there, or copy the folder from a machine that has the new ones."
        ) from None
    if uses != noted:
        _note_uses(folder, uses)
    return is_due


def keep_tokens_current(cluster: Cluster) -> None:
    """For a machine without an API node, whose credentials may be copied to a new one."""
    # An API node with an empty folder replaces those of release 0.5 in any case.
    if (credentials := credentials_of(cluster)) and (credentials.folder / NOTED_FILE).exists():
        try:
            renew_tokens(cluster)
        except InputError as error:
            log.warning("%s", error)


def _may_adopt(cluster: Cluster, folder: Path) -> bool:
    """Whether tokens that this machine has not seen in use are this experiment's."""
    first = (*cluster.earlier_experiments, cluster.experiment)[0]
    owner = path.read_text().strip() if (path := folder / OWNER_FILE).exists() else first
    # Release 0.5 noted no uses. Its tokens belong to this `data` only if an API node has served it here.
    apis = (folder_of(cluster, node.name) for node in cluster.nodes("api"))
    return owner == cluster.experiment and (
        any((folder / it).exists() for it in (NOTED_FILE, _USES_FILE))
        or any(name.endswith(SPARE_SUFFIX) for api in apis for name in files_in(api))
    )


def _digest(token: bytes) -> str:
    return hashlib.sha256(token.strip()).hexdigest()


def _uses_in(folder: Path) -> dict[str, str]:
    lines = path.read_text("utf-8").splitlines() if (path := folder / _USES_FILE).exists() else []
    return dict(line.partition(" ")[::2] for line in lines)


def _note_uses(folder: Path, uses: dict[str, str]) -> None:
    try:
        replace_file(
            folder / _USES_FILE, "".join(f"{digest} {use}\n" for digest, use in uses.items()).encode()
        )
    except OSError as error:  # The tokens are still right, so the API may serve.
        log.warning("Cannot write in %s: %s. A change of `data` may keep the tokens.", folder, error.strerror)
