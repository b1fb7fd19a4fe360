"""A whole export. It ends in an error unless the files hold every hit that was acknowledged before it began.

That is judged by what the logs hold, and every edge node must answer unless the user does without it. The published
counts can only add doubt.

Any number of exports may run into one folder. Each takes the next part that nobody has taken, and at the end waits for
the parts of the others, or takes over those whose process has died.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from beamloop.adapters.export import receipts
from beamloop.adapters.export.data_set_files import FOLDER as DATA_SETS
from beamloop.adapters.export.data_set_files import note_data_sets, write_data_sets
from beamloop.adapters.export.folder import locked, put, whole_file, writing_into
from beamloop.adapters.export.helpers import open_helpers
from beamloop.adapters.export.holding import is_edited, streams_in
from beamloop.adapters.export.logbook import read_logbook
from beamloop.adapters.export.manifest import write_manifest
from beamloop.adapters.export.nxmx import Sensor
from beamloop.adapters.export.ownership import (
    claim_folder,
    require_same_epochs,
    require_same_origin,
    require_same_past,
    require_same_runs,
)
from beamloop.adapters.export.part_export import PartExporter
from beamloop.adapters.export.receipts import Receipt
from beamloop.adapters.export.source import NearMissSource, Source
from beamloop.adapters.export.tables import counts_more, read_csv, write_csv, write_report, write_tags_csv
from beamloop.adapters.parts import NO_EPOCH, Part, ended_epochs, parts_of, unplaced_part
from beamloop.adapters.set_apart import other_pasts
from beamloop.adapters.snapshot import Snapshot, forgotten_archives, newest, open_cluster
from beamloop.adapters.unplaced import Stretch
from beamloop.api.logbook.entries import Entry
from beamloop.errors import BeamloopError, InputError, Unreachable, require
from beamloop.ledger.publishing.published_high_water import after_disputes
from beamloop.model.epochs import Epoch
from beamloop.model.results import Result

PART_FRAMES = 1_000_000
NEAR_MISSES = "near_misses"  # The subfolder for them.
_WAIT_S = 0.1
_CONTROL_LOG_PATIENCE_S = 10.0
_SENSOR = "nxmx.json"

_Held = tuple[
    list[tuple[str, Receipt]], list[dict[str, str]]
]  # A folder's receipts, and its table of epochs.


class Exported(NamedTuple):
    """The hits that the folder holds, by epoch."""

    steady: dict[int, int]
    transitions: dict[int, int]  # Only those with hits.
    unplaced: int  # Those that lie in no epoch.
    # Epochs with hits but without one geometry, of which only pixels can be written. `NO_EPOCH` may be among them.
    without_geometry: list[int]
    unpublished: list[int]  # Epochs without a result.
    by_others: int  # So many hits were written by an earlier export, or by one that ran beside this.
    tables_kept: bool  # The folder's tables are further than the results are now.
    not_read: list[str]  # The silent nodes that the user does without.
    disputed: int  # Those that share their numbers with other frames. They are written only with pixels.
    without_pixels: int  # Hits that are only listed, because their pixels are not saved.
    data_sets: list[Path]  # Their folders.
    other_pasts: Mapping[Path, int] = {}  # The hits in the folder of each.


class _Asked(NamedTuple):
    """See `export`."""

    numbers: Sequence[int]
    run: int | None
    pixels: bool
    progress: Callable[[str], None]
    without: Sequence[str]
    nxmx: bool
    sensor: Sensor | None
    unplaced: bool = True


async def export(
    cluster_file: Path,
    folder: Path,
    numbers: Sequence[int],
    run: int | None,
    pixels: bool,
    progress: Callable[[str], None],
    experiment: str | None = None,
    without: Sequence[str] = (),
    nxmx: bool = False,
    sensor: Sensor | None = None,
) -> Exported:
    """Write the epochs with these `numbers`, or those of `run`, or all. The nodes in `without` may be silent.

    A folder that was once given `nxmx`, or a `sensor` with it, keeps that.
    """
    if pixels:
        for module in "h5py", "isal":
            require(module, "files")
    progress("Reading the epochs")
    # Before the map is read, so that neither can be ahead of it because of a faster export.
    before = _held_in(folder)
    async with open_cluster(cluster_file, "export", experiment) as snapshot:
        forgotten = await forgotten_archives(snapshot)
        holders = [node.name for node in snapshot.holders] + forgotten
        if others := sorted({*without} - {*holders}):
            raise InputError(
                f"--without names {others[0]}, but the edge and archive nodes in service are "
                f"{', '.join(holders)}."
            )
        asked = _Asked(numbers, run, pixels, progress, without, nxmx, sensor)
        exported = await _export_past(snapshot, folder, asked, before)
        if unread := [it for it in forgotten if it not in without]:
            raise BeamloopError(f"The files in {folder} lack {of_forgotten_archives(unread)}")
        return exported._replace(other_pasts=await _export_other_pasts(snapshot, folder, asked))


def of_forgotten_archives(names: Sequence[str]) -> str:
    return (
        f"any hits that only {' and '.join(names)} hold, since the hutch's folders are from before those were added. "
        "Start the hutch with the link up, and export again."
    )


async def export_near_misses(
    cluster_file: Path,
    folder: Path,
    numbers: Sequence[int],
    run: int | None,
    progress: Callable[[str], None],
    experiment: str | None = None,
    without: Sequence[str] = (),
) -> int:
    """After `export` into `folder`, write the same epochs' near misses apart from the hits. Returns how many."""
    folder = folder / NEAR_MISSES
    async with open_cluster(cluster_file, "export", experiment) as snapshot:
        with closing(NearMissSource(snapshot)) as source, open_helpers() as helpers, writing_into(folder):
            epochs = _chosen(ended_epochs(source.map, source.results), numbers, run, others=True)
            parts = [part for epoch in epochs for part in parts_of(epoch, PART_FRAMES)]
            claim_folder(folder, snapshot.host.membership.experiment)
            exporter = PartExporter(source, folder, True, helpers, progress)
            done, failures = await _export_parts(defaultdict(lambda: exporter), parts, progress)
            await _write_manifest(snapshot, folder.parent, progress)
    short = [*exporter.setups.lacking]
    for number, its in done.items():
        written, expected = sum(it.written for it in its), sum(it.found for it in its)
        if (result := source.results.get(number)) and result.edge.near_misses:
            expected = max(expected, result.edge.near_misses.kept - sum(it.disputed for it in its))
        if written < expected and number not in failures:
            short.append(f"epoch {number} has {written:,} of {expected:,} near misses")
    _require_whole(source, folder, {}, failures, short, without)
    return sum(receipt.written for its in done.values() for receipt in its)


def _held_in(folder: Path) -> _Held:
    return list(receipts.receipts_in(folder)), read_csv(folder / "epochs.csv")


async def _export_other_pasts(snapshot: Snapshot, folder: Path, asked: _Asked) -> dict[Path, int]:
    """Each gets a folder of its own, since its epochs' numbers are today's too."""
    if asked.numbers or not snapshot.may_have_other_pasts:
        return {}
    try:
        pasts = await other_pasts(snapshot, 0.0 if asked.without else _CONTROL_LOG_PATIENCE_S)
    except Unreachable:
        if len(asked.without) < 2:
            raise
        return {}  # Those nodes may have had both copies of a change.
    written, sensor = {}, _sensor_of(folder, False, None)
    for past in pasts:
        if numbers := [it for it in past.numbers if asked.run in (None, past.map.epochs[it].run)]:
            place = folder / f"other_past_{datetime.fromtimestamp(past.opened_unix_s, UTC):%Y%m%d_%H%M%S}"
            exported = await _export_past(
                snapshot._replace(map=past.map, results={}, due=None),
                place,
                asked._replace(numbers=numbers, nxmx=sensor is not None, sensor=sensor, unplaced=False),
                _held_in(place),
            )
            written[place] = sum(exported.steady.values())
    return written


async def _export_past(snapshot: Snapshot, folder: Path, asked: _Asked, before: _Held) -> Exported:
    (numbers, run, pixels, progress, without, nxmx, sensor, _), (earlier, table) = asked, before
    with ExitStack() as stack:
        source = stack.enter_context(closing(Source(snapshot)))
        stretches = await source.unplaced(PART_FRAMES) if asked.unplaced else []
        epochs = ended_epochs(source.map, source.results)
        stretches = [it for it in stretches if run in (None, it.run)]
        chosen = _chosen(epochs, numbers, run, bool(stretches and not numbers))
        unplaced = [unplaced_part(it) for it in stretches if not numbers or _may_join(it, epochs) in numbers]
        with writing_into(folder):
            flags = pixels and (nxmx or _sensor_of(folder, False, None) is not None)
            files = _files_by_epoch(folder)
            wanted = {it.number for it in chosen} | _outdated(epochs, earlier, files, flags)
            # The data sets are made from every epoch's geometry, so an edited one must be set aside first.
            wanted |= {it for it in files if is_edited(folder / f"epoch_{it:04d}.geom")}
            listed = [it for it in epochs if it.number in wanted]
            parts = [part for epoch in listed for part in parts_of(epoch, PART_FRAMES)] + unplaced
            claim_folder(folder, snapshot.host.membership.experiment)
            (folder / receipts.FOLDER).mkdir(exist_ok=True)
            await require_same_origin(folder, snapshot.host.membership.experiment, source)
            require_same_past(folder, epochs)
            await require_same_runs(folder, epochs, source)
            require_same_epochs(folder, earlier, source.map.epochs)
            sensor = _sensor_of(folder, nxmx, sensor)
            helpers = stack.enter_context(open_helpers())
            exporter = PartExporter(source, folder, pixels, helpers, progress, flags=sensor is not None)
            note_data_sets(folder, epochs)
            if not (tables_kept := counts_more(table, epochs, source.results)):
                _write_tables(source, listed, folder, await read_logbook(snapshot))
            # A CXI file holds energies and counts of lattices, so it is renewed whenever its stream is.
            as_before = {
                it.number: PartExporter(source, folder, True, helpers, progress, flags=sensor is not None)
                for it in listed
                if not pixels and any(map(exporter.has_cxi, parts_of(it, PART_FRAMES)))
            }
            exporters = defaultdict(lambda: exporter, as_before)
            done, failures = await _export_parts(exporters, parts, progress)
            exporter.drop_placed()
            progress("Writing the data sets")
            data_sets = (
                await _write_newest_data_sets(snapshot, folder)
                if pixels or (folder / DATA_SETS).exists()
                else []
            )
            await _write_manifest(snapshot._replace(map=source.map), folder, progress)
    used = [exporter, *as_before.values()]
    _require_whole(
        source, folder, done, failures, [name for it in used for name in it.setups.lacking], without
    )
    written = {number: sum(receipt.written for receipt in its) for number, its in done.items()}
    with_hits = {result.epoch for result in source.results.values() if result.edge.hits}
    unknown = {
        it.epoch.number for it in parts if not it.number and not exporter.subject_of(it).geometry_known
    }
    return Exported(
        {it.number: written[it.number] for it in listed if it.kind == "steady" and it.number in written},
        {
            it.number: written[it.number]
            for it in listed
            if it.kind == "transition" and written.get(it.number)
        },
        written.get(NO_EPOCH, 0),
        [it for it in sorted(unknown) if written.get(it, it in with_hits or it not in source.results)],
        [it.number for it in listed if it.number not in source.results],
        max(sum(written.values()) - sum(it.written_here for it in used), 0),
        tables_kept,
        sorted(source.unheard),
        sum(receipt.disputed for its in done.values() for receipt in its),
        sum(receipt.without_pixels for its in done.values() for receipt in its),
        data_sets,
    )


async def _write_manifest(snapshot: Snapshot, folder: Path, progress: Callable[[str], None]) -> None:
    def write() -> None:
        with locked(folder / receipts.FOLDER / "manifest.lock", wait=True):
            write_manifest(folder, snapshot)

    progress("Taking the files' checksums")
    await asyncio.to_thread(write)


async def _write_newest_data_sets(snapshot: Snapshot, folder: Path) -> list[Path]:
    """Exports take turns to read the map and write by it, so a slow one never undoes what a later one wrote."""
    while True:
        with locked(folder / receipts.FOLDER / "turn.lock") as taken:
            if taken:
                now = await newest(snapshot)
                epochs, exclusions = ended_epochs(now.map, now.results), [*now.map.exclusions.values()]
                epochs = [replace(it, rate_hz=it.rate_hz or now.cluster.detector.rate_hz) for it in epochs]
                return write_data_sets(
                    folder,
                    epochs,
                    now.cluster.instrument,
                    _sensor_of(folder, False, None),
                    exclusions,
                    now.cluster.detector.polarisation,
                    now.cluster.metadata,
                )
        await asyncio.sleep(_WAIT_S)


def _sensor_of(folder: Path, nxmx: bool, given: Sensor | None) -> Sensor | None:
    """The sensor of the folder's NXmx masters, which it remembers. None if it is to have none."""
    path = folder / f".{_SENSOR}"  # Not among the receipts, which the user may delete.
    with suppress(FileNotFoundError, NotADirectoryError):
        (folder / receipts.FOLDER / _SENSOR).replace(path)  # Release 0.5.0 kept it there.
    if nxmx and (given or not path.exists()):
        put(path, msgspec.json.encode(given or Sensor()))
    return msgspec.json.decode(path.read_bytes(), type=Sensor) if path.exists() else None


async def _export_parts(
    exporters: Mapping[int, PartExporter], parts: list[Part], progress: Callable[[str], None]
) -> tuple[dict[int, list[Receipt]], dict[int, str]]:
    """By epoch: the receipts of its parts, and why one of them could not be written."""
    done, failures, waiting = defaultdict[int, list[Receipt]](list), dict[int, str](), deque(parts)
    taken = 0  # So many in a row were another export's.
    while waiting:
        number = (part := waiting.popleft()).epoch.number
        exporter = exporters[number]
        try:
            if not exporter.pixels and not exporter.subject_of(part).geometry_known:
                continue
            exporter.place = f"Part {len(parts) - len(waiting):,} of {len(parts):,}"
            if receipt := await exporter.export(part):
                done[number].append(receipt)
                if (
                    receipt.found
                    and number != NO_EPOCH
                    and receipt.basis.version == part.epoch.indexing.version
                ):
                    await exporter.setups.write(exporter.subject_of(part))
            else:
                waiting.append(part)
            taken = 0 if receipt else taken + 1
        except BeamloopError as error:
            failures[number] = str(error)
        if waiting and taken >= len(waiting):
            progress(f"Waiting for other exports, which are writing {len(waiting)} parts")
            await asyncio.sleep(_WAIT_S)
            taken = 0
    return dict(done), failures


def _require_whole(
    source: Source,
    folder: Path,
    done: dict[int, list[Receipt]],
    failures: dict[int, str],
    files: list[str],
    without: Sequence[str],
) -> None:
    short = [
        lack
        for number, its in done.items()
        if number not in failures
        for lack in _lacks(number, its, source.results.get(number))
    ]
    if unheard := sorted(source.unheard - {*without}):
        hold = "hold" if len(unheard) > 1 else "holds"
        short.append(f"any hits that only {' and '.join(unheard)} {hold}, which did not answer")
    if source.unread:
        short.append(f"{len(source.unread):,} batches could not be read")
    problems = [f"Nothing new was written of {_name(number)}: {why}" for number, why in failures.items()]
    if short := short + files:
        problems.append(f"The files in {folder} lack what no node could give: {'; '.join(short)}.")
    if short or source.silent:
        silent = [source.cluster.named(name) for name in sorted(source.silent | source.silent_edges)]
        advice = (
            f" These nodes did not answer: {', '.join(f'{it.name} at {it.address}' for it in silent)}. "
            "Bring back each, or correct its address in this cluster file, and export again."
            if silent
            else " Export again. If no node is silent then either, they are lost: see the epoch's `lost` warning."
        )
        if unheard:
            advice += f" To do without what is gone for good, add --without {' --without '.join(unheard)}."
        problems[-1:] = [problem + advice for problem in problems[-1:]]
    if problems:
        raise BeamloopError("\n".join(problems))


def _name(number: int) -> str:
    return "the unplaced part" if number == NO_EPOCH else f"epoch {number}"


def _lacks(number: int, its: list[Receipt], result: Result | None) -> Iterator[str]:
    written, indexed = (
        sum(it.written for it in its),
        sum(it.indexed + it.indexed_without_pixels for it in its),
    )
    if unwritten := sum(it.disputed_unwritten for it in its):
        yield f"{unwritten:,} disputed hits of {_name(number)}"
    expected = sum(it.found for it in its)
    if result:
        # A row without pixels excuses a hit only if the result does not say that its pixels were saved.
        excused = min(sum(it.without_pixels for it in its), result.edge.hits - result.edge.pixels.two)
        result = after_disputes(result, sum(it.disputed_numbers for it in its))  # It may not know the latest.
        expected = max(expected, result.edge.hits - excused)
    if written < expected:
        yield f"{_name(number)} has {written:,} of {expected:,}"
    # Published hits leave out those that were screened, so they alone could not show every lack.
    elif result and (frames := sum(it.frames for it in its)) < result.edge.coverage.included:
        yield f"epoch {number} has the hits of {frames:,} of {result.edge.coverage.included:,} frames"
    if (
        result
        and indexed < result.remote.indexed
        and all(it.basis.version == result.indexing.version for it in its)
    ):
        yield f"epoch {number} has the lattices of {indexed:,} of {result.remote.indexed:,}"


def _write_tables(source: Source, epochs: list[Epoch], folder: Path, logbook: list[Entry] | None) -> None:
    """They cover these epochs, and all that were ever exported into the folder."""
    listing = folder / receipts.FOLDER / "epochs.json"
    with locked(listing.with_suffix(".lock"), wait=True):
        numbers = {epoch.number for epoch in epochs}
        if listing.exists():
            numbers |= msgspec.json.decode(listing.read_bytes(), type=set[int])
        elif (folder / "epochs.csv").exists():  # An earlier release kept no list, so no epoch is left out.
            numbers |= source.results.keys()
        put(listing, msgspec.json.encode(sorted(numbers)))
        results = [source.results[number] for number in sorted(numbers & source.results.keys())]
        unpublished = [
            it for it in source.map.epochs if it.number in numbers and it.number not in source.results
        ]
        with whole_file(folder / "epochs.csv") as path:
            write_csv(results, source.cluster.detector.rate_hz, path, unpublished)
        with whole_file(folder / "report.html") as path:
            write_report(results, source.cluster.detector.rate_hz, path, unpublished, logbook)
        if any(result.tags for result in results):
            with whole_file(folder / "tags.csv") as path:
                write_tags_csv(results, path)


def _may_join(stretch: Stretch, epochs: list[Epoch]) -> int | None:
    """The epoch that these unplaced hits follow in their run, and so may yet be counted in."""
    before = (it.number for it in epochs if it.run == stretch.run and it.first_frame <= stretch.first_frame)
    return max(before, default=None)


def _files_by_epoch(folder: Path) -> dict[int, set[str]]:
    """The streams, and the CXI files beside them, as receipts name them."""
    return {
        number: {
            str(path.relative_to(folder))
            for stream in streams
            for path in (stream, stream.with_suffix(".cxi"))
            if path.exists()
        }
        for number, streams in streams_in(folder).items()
    }


def _outdated(
    epochs: list[Epoch], earlier: list[tuple[str, Receipt]], files: dict[int, set[str]], flags: bool
) -> set[int]:
    """The folder's epochs that are of an older indexing, or lack the `flags` for NXmx. Data sets cover them too.

    Any of the `files` that no receipt lists may be so.
    """
    by_name = {f"{it.number:04d}": it for it in epochs}
    listed = {name for _, receipt in earlier for name in receipt.files}
    return {number for number, its in files.items() if its - listed} | {
        epoch.number
        for name, receipt in earlier
        if (epoch := by_name.get(name))
        and receipt.written
        and (
            receipt.basis.version < epoch.indexing.version
            or (flags and receipt.basis.pixels and not receipt.basis.flags)
        )
    }


def _chosen(epochs: list[Epoch], numbers: Sequence[int], run: int | None, others: bool) -> list[Epoch]:
    """It may be none if there are `others` to export."""
    if not epochs and not others:
        raise InputError("This cluster has taken no frames yet, so there is nothing to export.")
    for number in numbers:
        if not 0 <= number < len(epochs):
            raise InputError(f"There is no epoch {number}. The newest is {len(epochs) - 1}.")
    chosen = [e for e in epochs if (not numbers or e.number in numbers) and run in (None, e.run)]
    if not chosen and not others:
        raise InputError(
            f"Run {run} has no such epochs. The runs go from {epochs[0].run} to {epochs[-1].run}."
        )
    return chosen
