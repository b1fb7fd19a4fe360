"""`export --follow`: it closes a part with the newly saved hits every few seconds, and can start a command for each.

It goes by the batches that the nodes hold, not by frame numbers. So a hit that is saved late, or lay on a node that was
silent, is simply in a later part.
"""

import asyncio
import math
import sys
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import closing
from itertools import groupby
from pathlib import Path
from typing import NamedTuple, NoReturn

import numpy as np

from beamloop.adapters.export import receipts
from beamloop.adapters.export.closed_parts import WRITTEN, ClosedParts, written_keys
from beamloop.adapters.export.folder import locked, writing_into
from beamloop.adapters.export.helpers import Helpers, open_helpers
from beamloop.adapters.export.holding import frames_held
from beamloop.adapters.export.manifest import write_manifest
from beamloop.adapters.export.ownership import claim_folder
from beamloop.adapters.export.part_command import PartCommand
from beamloop.adapters.export.part_export import PartExporter
from beamloop.adapters.export.render import DISPUTED
from beamloop.adapters.export.run import PART_FRAMES, of_forgotten_archives
from beamloop.adapters.export.setups import SetupWriter
from beamloop.adapters.export.source import Found, Source
from beamloop.adapters.parts import NO_EPOCH, Part, ended_epoch, ended_epochs, parts_of, unplaced_part
from beamloop.adapters.snapshot import Snapshot, forgotten_archives, open_cluster, read_again
from beamloop.adapters.unplaced import Stretch
from beamloop.errors import BeamloopError, InputError, require
from beamloop.model.records import BatchId, Kind, RowFlag, Table
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet

EVERY_S = 10.0
SETTLE_SHARE = (
    1 / 2
)  # Of the time between two parts. New hits wait so long for their lattices and later values.
MOST_HITS = 50_000  # In one part.
MOST_BATCHES_WAITING = 100_000  # A backlog is read a little at a time.
UNPLACED_AFTER_S = 300.0  # A hit that is in no epoch by then is written as it is.
_GAP_FRAMES, _SPAN_FRAMES = 20_000, 1_000_000  # Hits further apart are looked up apart.

_WAITING = np.dtype(
    [(name, "<i8") for name in ("run", "frame", "stream", "sequence", "tries")] + [("seen_at", "<f8")]
)


class Following(NamedTuple):
    every_s: float = EVERY_S
    command: Sequence[str] = ()


async def follow(
    cluster_file: Path, folder: Path, experiment: str | None, how: Following, say: Callable[[str], None]
) -> int:
    """Runs until it is cancelled, or, if the cluster is stopped, until it has written all. Returns how many parts."""
    for module in "h5py", "isal":
        require(module, "files")
    async with open_cluster(cluster_file, "export", experiment) as snapshot:
        with writing_into(folder):
            claim_folder(folder, snapshot.host.membership.experiment)
            (folder / receipts.FOLDER).mkdir(exist_ok=True)
            with locked(folder / receipts.FOLDER / "follow.lock") as taken, open_helpers() as helpers:
                if not taken:
                    raise InputError(f"Another export is following into {folder} already.")
                follower = _Follower(snapshot, folder, helpers, say)
                command = PartCommand(follower.parts, how.command)
                if snapshot.is_running:
                    async with asyncio.TaskGroup() as tasks:
                        tasks.create_task(command.run())
                        await follower.run(how.every_s)
                await follower.finish()
                await command.finish()
                return follower.parts.count


class _Draft:
    """The part that is being written."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.written = [np.empty(0, WRITTEN)]
        self._files: set[Path] = set()

    async def write(self, exporter: PartExporter, setups: SetupWriter, part: Part, new: Found) -> Table:
        """Returns the numbers of the frames that it wrote. After a `BeamloopError`, none of them is in the draft."""
        try:
            files, written = await exporter.write_once(part, new), []
            for table, apart in (new.winners, False), (new.disputed, True):
                held = frames_held(
                    self.folder / it
                    for it in files
                    if it.endswith(".cxi") and it.startswith(DISPUTED) == apart
                )
                written.append(
                    written_keys(part.epoch.run, table["row"][np.isin(table["row"]["frame"], held)])
                )
            if len(written[0]) and part.epoch.number != NO_EPOCH:
                await setups.write(exporter.subject_of(part), into=self.folder)
        except BeamloopError:
            for path in {*self.folder.rglob("*.cxi"), *self.folder.rglob("*.stream")} - self._files:
                path.unlink()
            raise
        self._files.update(self.folder / it for it in files)
        self.written += written
        return np.concatenate(written)["frame"]


class _Follower:
    def __init__(
        self, snapshot: Snapshot, folder: Path, helpers: Helpers, say: Callable[[str], None]
    ) -> None:
        self._snapshot, self._host, self._is_running = snapshot, snapshot.host, snapshot.is_running
        self._folder, self._helpers, self._say = folder, helpers, say
        self.parts = ClosedParts(folder)
        self._read = self.parts.done.copy()  # Their hits are in parts, or in `_waiting`.
        self._waiting = np.empty(0, _WAITING)
        self._has_backlog, self._trouble = False, ""

    async def run(self, every_s: float) -> NoReturn:
        while True:
            began = self._host.now()
            try:
                with writing_into(self._folder):
                    trouble = await self._turn(0.0 if self._has_backlog else SETTLE_SHARE * every_s)
            except BeamloopError as error:
                trouble, self._has_backlog = f"{error} No hit is lost, and this export keeps trying.", False
            if trouble != self._trouble:
                self._say(trouble or "That trouble has passed.")
            self._trouble = trouble
            await asyncio.sleep(0.0 if self._has_backlog else began + every_s - self._host.now())

    async def finish(self) -> None:
        """For a cluster that has stopped. Raises `BeamloopError` unless every hit is then in a part."""
        trouble = await self._turn(0.0)
        while self._has_backlog:
            trouble = await self._turn(0.0)
        if trouble or len(self._waiting):
            raise BeamloopError(f"{trouble or 'Some hits could not be read.'} Export again.")
        if forgotten := await forgotten_archives(self._snapshot):
            raise BeamloopError(f"The parts lack {of_forgotten_archives(forgotten)}")
        if lacks := [*self._lacking_hits()] or [it async for it in self._lacking_frames()]:
            raise BeamloopError(f"The parts lack hits that no node could give: {'; '.join(lacks)}.")

    async def _lacking_frames(self) -> AsyncIterator[str]:
        """Published hits leave out those that were screened, so they alone could not show every lack."""
        results = self._snapshot.results
        with closing(Source(self._snapshot)) as source:
            await source.ask_all_nodes()
            for epoch in (it for it in ended_epochs(source.map, results) if it.number in results):
                frames = 0
                for part in parts_of(epoch, PART_FRAMES):
                    frames += (await source.find(part, await source.locate(part))).n_frames
                if frames < (included := results[epoch.number].edge.coverage.included):
                    yield f"epoch {epoch.number} has the hits of {frames:,} of {included:,} frames"

    def _lacking_hits(self) -> Iterator[str]:
        """The nodes no longer list a batch that they have found to be damaged, so only the results know of it."""
        for run, results in groupby(self._snapshot.results.values(), lambda result: result.run):
            frames = np.sort(self.parts.hits_among(run, -sys.maxsize, sys.maxsize)["frame"])
            for result in results:
                edge, first = result.edge, result.first_frame
                written = int(np.diff(frames.searchsorted([first, first + edge.coverage.captured]))[0])
                # Once the ledger knows of lost records, it counts their hits with those whose pixels were never saved.
                has_lost = any(it.startswith("lost:") for it in result.warnings)
                if written < (saved := edge.hits if has_lost else edge.pixels.two + edge.pixels.one):
                    yield f"epoch {result.epoch} has {written:,} of {saved:,}"

    async def _turn(self, settle_s: float) -> str:
        """Close at most one part. Returns what keeps any hits out of the parts, in words."""
        with closing(Source(self._snapshot)) as source:
            await source.ask_all_nodes()
            has_left_some = await source.new_frames(self._read, self._note, self._room())
        await asyncio.sleep(settle_s)
        if self._is_running:
            self._snapshot = await read_again(self._snapshot)
        due, count = self._due(), len(self._waiting)
        chosen = due[np.lexsort([self._waiting[name][due] for name in ("frame", "run", "tries")])][:MOST_HITS]
        self._waiting["tries"][chosen] += 1
        failure = await self._close_part(self._waiting[np.sort(chosen)]) if len(chosen) else ""
        self._has_backlog = (len(self._waiting) < count or not count) and (
            has_left_some or len(due) > len(chosen)
        )
        if source.silent:
            return f"{', '.join(sorted(source.silent))} did not answer. Hits that only it holds come in a later part."
        if source.unread:
            return f"{len(source.unread):,} batches could not be read, so their hits are in no part."
        return failure or "The pixels of some hits are on no node that answers." * bool(
            (self._waiting["tries"] > 0).any()
        )

    def _room(self) -> int:
        """How many more batches may be read. Hits that cannot be written do not keep newer ones out."""
        return MOST_BATCHES_WAITING if len(self._due(untried=True)) < MOST_HITS else 0

    def _note(self, lot: Lot) -> None:
        rows = lot.records.rows
        hits = (rows["flags"] & RowFlag.HIT.value != 0) & (lot.records.kind == Kind.FRAMES)
        new = np.zeros(np.count_nonzero(hits), _WAITING)
        new["run"], new["frame"], new["seen_at"] = lot.records.run, rows["frame"][hits], self._host.now()
        new["stream"], new["sequence"] = np.array(lot.batches, np.int64).repeat(lot.n_rows, axis=0)[hits].T
        self._waiting = np.concatenate([self._waiting, new])
        self._read.update(BatchSet.of(lot.batches))

    def _due(self, *, untried: bool = False) -> Table:
        """The places of the waiting hits that have their epoch, or have waited long enough for one."""
        is_old = self._waiting["seen_at"] < self._host.now() - (
            UNPLACED_AFTER_S if self._is_running else -math.inf
        )
        due = is_old | (self._epochs_of(self._waiting) != NO_EPOCH)
        return np.flatnonzero(due & (self._waiting["tries"] == 0) if untried else due)

    def _epochs_of(self, hits: Table) -> Table:
        """The number of each one's epoch, or `NO_EPOCH`."""
        known, results = self._snapshot.map, self._snapshot.results
        order = np.lexsort([hits["frame"], hits["run"]])
        runs, frames, numbers = hits["run"][order], hits["frame"][order], np.full(len(hits), NO_EPOCH)
        first = 0
        while first < len(order):
            run, frame, count = runs.item(first), frames.item(first), 1
            found = known.epochs.last_up_to((run, frame))
            epoch = ended_epoch(found, known, results) if found else None
            if epoch and epoch.run == run and frame < (epoch.end_frame or 0):
                count = int(
                    frames[first : runs.searchsorted(run, "right")].searchsorted(epoch.end_frame or 0)
                )
                numbers[order[first : first + count]] = epoch.number
            first += count
        return numbers

    async def _close_part(self, hits: Table) -> str:
        """Returns why some hits could not be written. They go on waiting, and hold up no others."""
        draft, failure = _Draft(self.parts.new_draft()), ""
        settled = np.zeros(len(self._waiting), bool)
        with closing(Source(self._snapshot)) as source:
            await source.ask_all_nodes()
            exporter = PartExporter(source, draft.folder, True, self._helpers, lambda _: None)
            setups = SetupWriter(source, self._folder)
            for part, frames in self._stretches(hits):
                found = await source.find(part, await source.locate(part))
                untried = hits["frame"][(hits["run"] == part.epoch.run) & (hits["tries"] == 1)]
                untried = np.intersect1d(frames, untried)
                for chosen in [frames, untried] if 0 < len(untried) < len(frames) else [frames]:
                    new, earlier = self._new_in(found, part, chosen)
                    try:
                        done = np.append(earlier, await draft.write(exporter, setups, part, new))
                    except BeamloopError as error:
                        failure = f"Some hits of run {part.epoch.run} cannot be written. {error}"
                        continue
                    settled |= (self._waiting["run"] == part.epoch.run) & np.isin(
                        self._waiting["frame"], done
                    )
                    break
        waiting, new_hits = self._waiting[~settled], np.concatenate(draft.written)
        if len(new_hits):
            more = {"part": self.parts.count + 1, "hits": len(new_hits)}
            await asyncio.to_thread(write_manifest, draft.folder, self._snapshot, **more)
            unsettled = BatchSet.of(map(BatchId._make, np.unique(waiting[["stream", "sequence"]]).tolist()))
            self._say(
                f"Wrote {len(new_hits):,} hits into {self.parts.close(new_hits, self._read - unsettled)}"
            )
            for lack in setups.lacking:
                self._say(f"{lack}, since no node gives it. A later part or a plain export may bring it.")
        self._waiting = waiting
        return failure

    def _stretches(self, hits: Table) -> Iterator[tuple[Part, Table]]:
        """For each file that these hits need, its range and their frame numbers."""
        hits, snapshot = np.sort(hits, order=["run", "frame"]), self._snapshot
        numbers = self._epochs_of(hits)
        for number, run in np.unique(np.column_stack([numbers, hits["run"]]), axis=0).tolist():
            frames = np.unique(hits["frame"][(numbers == number) & (hits["run"] == run)])
            cuts = (np.diff(frames) > _GAP_FRAMES) | (np.diff((frames - frames[0]) // _SPAN_FRAMES) > 0)
            for place, own in enumerate(pieces := np.split(frames, np.flatnonzero(cuts) + 1)):
                first, end = int(own[0]), int(own[-1]) + 1
                if number == NO_EPOCH:
                    yield unplaced_part(Stretch(run, first, end, True)), own
                else:
                    epoch = ended_epoch(snapshot.map.epochs[number], snapshot.map, snapshot.results)
                    yield Part(epoch, place, len(pieces) > 1, first, end), own

    def _new_in(self, found: Found, part: Part, frames: Table) -> tuple[Found, Table]:
        """The hits among these frames that are in no part yet, and the numbers of those whose hits all are."""
        earlier, same = self.parts.hits_among(part.epoch.run, part.first_frame, part.end_frame), []
        for every, last in (found.winners, "time_bits"), (found.disputed, "checksum"):
            table = every[np.isin(every["row"]["frame"], frames)]
            known = set(earlier[["frame", last]].tolist())
            keys = written_keys(part.epoch.run, table["row"])[["frame", last]].tolist()
            same.append(table[np.array([it not in known for it in keys], bool)])
        seen, new = (
            np.concatenate([it["row"]["frame"] for it in its])
            for its in ((found.winners, found.disputed), same)
        )
        return found._replace(winners=same[0], disputed=same[1]), np.setdiff1d(
            np.intersect1d(seen, frames), new
        )
