"""The experiment's identity on disk: an empty file, `IDENTITY.experiment`, in each node's folder.

The identity is in the name, so a flipped bit in a file or a full disk cannot change it. A node writes its stamp before
any data. So a folder with data and no stamp is from a release before 0.3.

A running node keeps a spare, `IDENTITY.spare-stamp`. It is not empty, so it outlasts a copy that skips empty files.

The first edge node's folder also gets `IDENTITY.founded` when the identity is drawn. Nothing else tells a new
experiment from one that has lost all of its records. Until that node keeps a watermark, it adds the time of its first
two starts to the file. After the second, the folder may be a backup that was put back. On a hutch of one machine any
node may draw. It puts the time into `IDENTITY.drawn`, and holds a lock on that while it runs. If it ends before the
first edge node starts, or the file is missing, its start counts as the first.

A deleted experiment leaves `.deleted-IDENTITY` among the experiments, or repair would take that for a lost disk.
It holds the list of members, which tells a machine with an old cluster file who was retired.
"""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path, PurePosixPath

from beamloop.errors import InputError

STAMP_SUFFIX = ".experiment"
SPARE_SUFFIX = ".spare-stamp"
FOUNDED_SUFFIX = ".founded"
DRAWN_SUFFIX = ".drawn"
DELETED_PREFIX = ".deleted-"
_UPGRADED = "-upgraded-"
_DATA_FILE = re.compile(r".*\.(segment|ledger)|control\.sqlite|etcd|watermark")


def new_identity(data: str, drawn: bytes) -> str:
    """People read it in messages, so it begins with the name of the experiment's folder."""
    return f"{_readable(data)}-{drawn[:6].hex()}"


def upgraded_identity(data: str, digest: bytes) -> str:
    """For folders from before 0.3. Each machine must work out the same one by itself."""
    return f"{_readable(data)}{_UPGRADED}{digest[:6].hex()}"


def is_upgraded(experiment: str) -> bool:
    return experiment[:-12].endswith(_UPGRADED)


def _readable(data: str) -> str:
    return re.sub(r"[^A-Za-z0-9_]+", "-", PurePosixPath(data).name)[:64].replace("upgraded", "up") or "data"


def stamp_among(names: Collection[str], place: object) -> str:
    """The experiment that a folder with these files belongs to. Empty if it has no stamp."""
    found = _before(STAMP_SUFFIX, names) or _before(SPARE_SUFFIX, names)
    if len(found) > 1:
        raise InputError(
            f"{place} holds files of the experiments {' and '.join(found)}, so one folder was copied over another. "
            "Restore it into an empty folder."
        )
    return found[0] if found else ""


def _before(suffix: str, names: Iterable[str]) -> list[str]:
    return sorted(name.removesuffix(suffix) for name in names if name.endswith(suffix))


def restarted_since(founded: bytes) -> float | None:
    """From the content of `IDENTITY.founded`: when its node first started, if it has started again. 0 if unreadable."""
    if len(starts := founded.splitlines()) < 2:
        return None
    return float(starts[0]) if starts[0].isdigit() else 0.0


def files_in(folder: Path) -> list[str]:
    with suppress(OSError):
        return [path.name for path in folder.iterdir()]
    return []


def experiments_of(folders: Iterable[Path], upgraded: str) -> dict[Path, str]:
    """The experiments of those node folders that belong to one.

    `upgraded` is for data without a stamp, unless a neighbour has one.
    """
    listings = {folder: files_in(folder) for folder in folders}
    stamps = {folder: stamp_among(names, folder) for folder, names in listings.items()}
    upgraded = next(filter(is_upgraded, stamps.values()), upgraded)
    return {
        folder: stamps[folder] or upgraded
        for folder, names in listings.items()
        if stamps[folder] or any(map(_DATA_FILE.fullmatch, names))
    }


def prevailing(experiments: Mapping[Path, str] | Mapping[str, str]) -> str:
    """The one that more have than any other. Empty if there is none, or a tie."""
    ranked = Counter(filter(None, experiments.values())).most_common(2)
    return ranked[0][0] if len(ranked) == 1 or (ranked and ranked[0][1] > ranked[1][1]) else ""
