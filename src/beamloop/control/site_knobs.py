"""The site's one record of each commissioned knob: the newest that any experiment on this machine has, or had.

A measurement, its revocation and `--forget` are all records, so none of them is undone by resuming or deleting.
"""

import logging
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import DEFAULT_EXPERIMENT, EXPERIMENTS_FOLDER, Cluster
from beamloop.control.commissioned import ByKnob, decoded, encoded, merged
from beamloop.errors import InputError
from beamloop.net.disk import FolderDisk
from beamloop.net.stamps import files_in

log = logging.getLogger(__name__)

FILE_NAME = "commissioned.json"  # In each ledger's folder.
SITE_FILE = ".commissioned.json"  # Beside the experiments, with the records of those that were deleted.


def of_site(cluster: Cluster) -> ByKnob:
    """The records name no epoch, since each experiment has its own."""
    files = [_experiments_folder(cluster) / SITE_FILE]
    for name in {DEFAULT_EXPERIMENT, *files_in(_experiments_folder(cluster))}:
        with suppress(InputError):  # Not a name that an experiment can have.
            files += replace(cluster, experiment=name).experiment_folder.glob(f"*/{FILE_NAME}")
    return {knob: replace(record, last_epoch=-1) for knob, record in merged(*map(_read, files)).items()}


def keep_for_site(cluster: Cluster, records: ByKnob) -> None:
    """`records` are what `of_site` gave before an experiment was deleted. Raises `OSError`."""
    if records:
        FolderDisk(_experiments_folder(cluster)).replace(SITE_FILE, encoded(records))


def _experiments_folder(cluster: Cluster) -> Path:
    return cluster.path(cluster.data) / EXPERIMENTS_FOLDER


def _read(file: Path) -> ByKnob:
    try:
        return decoded(file.read_bytes())
    except FileNotFoundError:
        return {}
    except (OSError, msgspec.DecodeError) as error:
        log.warning("The measured knobs in %s are left out, since it cannot be read: %s", file, error)
        return {}
