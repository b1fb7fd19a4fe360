"""An export's folder belongs to one experiment. Files have the same names in all, so another's would replace them."""

import re
from collections.abc import Sequence
from pathlib import Path

from beamloop.adapters.export.holding import run_held
from beamloop.adapters.export.receipts import Receipt, Receipts
from beamloop.adapters.export.render import TRANSITIONS
from beamloop.adapters.export.source import Source
from beamloop.errors import InputError
from beamloop.model.epochs import Epoch
from beamloop.net.stamps import STAMP_SUFFIX, files_in, is_upgraded, stamp_among

_OUR_NAMES = re.compile(
    r"report\.html|manifest\.json|tags\.csv|epoch_\d{4,}(_\d+)?\.(cxi|stream|geom|cell|json|nxs)"
)


def claim_folder(folder: Path, experiment: str) -> None:
    """Stamps it as a node's folder is. An export without a stamp is from a release before 0.3."""
    names = files_in(folder)
    owner = stamp_among(names, folder)
    if owner not in ("", experiment) or (not owner and "epochs.csv" in names and not is_upgraded(experiment)):
        theirs = f"experiment {owner}" if owner else "an experiment from before 0.3"
        raise InputError(
            f"{folder} belongs to {theirs}, and this is experiment {experiment}. Choose another folder with --out."
        )
    if (
        not owner
        and not is_upgraded(experiment)
        and (theirs := ", ".join(sorted(filter(_OUR_NAMES.fullmatch, names))[:3]))
    ):
        raise InputError(
            f"{folder} holds {theirs}, which no export has written and this one could replace. Choose another folder "
            "with --out."
        )
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{experiment}{STAMP_SUFFIX}").touch()


async def require_same_origin(folder: Path, experiment: str, source: Source) -> None:
    """Beam times from before 0.3 that shared a data folder's name and credentials share their identity too."""
    if is_upgraded(experiment) and (exported := Receipts(folder).streams()):
        stored = await source.streams()
        if stored and not stored & exported:
            raise InputError(
                f"{folder} belongs to another beam time from before 0.3. Choose another folder with --out."
            )


async def require_same_runs(folder: Path, epochs: Sequence[Epoch], source: Source) -> None:
    """A hutch that nothing tells of its lost past uses that past's runs again. It never uses the ids of its batches."""
    for run, exported in sorted(Receipts(folder).batches_by_run(epochs).items()):
        if (stored := await source.batches_of(run)) and not stored & exported:
            away = f", or bring back {' and '.join(sorted(source.silent))}" if source.silent else ""
            raise InputError(
                f"{folder} has run {run} of another past: the nodes hold other records under that number, and none "
                f"of those that were exported. Choose another folder with --out{away}."
            )


def require_same_past(folder: Path, epochs: Sequence[Epoch]) -> None:
    """After a backup is put back, the numbers of epochs are used again, in other runs as a rule."""
    runs = {epoch.number: epoch.run for epoch in epochs}
    for path in (*folder.glob("epoch_*"), *folder.glob(f"{TRANSITIONS}/transition_*")):
        match = re.fullmatch(r"(?:epoch|transition)_(\d+)(_\d+)?\.(cxi|stream)", path.name)
        if match and (run := runs.get(int(match[1]))) is not None and run_held(path) not in (None, run):
            raise InputError(
                f"{path} is of another past: its run is {run_held(path)}, and that epoch is now in run {run}. "
                "Choose another folder with --out."
            )


def require_same_epochs(
    folder: Path, earlier: Sequence[tuple[str, Receipt]], epochs: Sequence[Epoch]
) -> None:
    """Two pasts can share a run. The receipts are from before the map was read, so none rests on a later one."""
    for number, receipt in earlier:
        if not (number.isdecimal() and int(number) < len(epochs) and receipt.written):
            continue
        epoch, basis = epochs[int(number)], receipt.basis
        # The last epoch of a run can grow as its frames arrive.
        bounded = any(it.run == epoch.run for it in epochs[epoch.number + 1 : epoch.number + 2])
        longer = bounded and basis.end_frame > (epoch.end_frame or 0)
        if longer or basis.version > epoch.indexing.version or not basis.is_of(epoch):
            raise InputError(
                f"{folder} has epoch {epoch.number} of another past: its frames, setting or indexing version are not "
                "those of today's epoch map. Choose another folder with --out."
            )
