"""Reads every stored record of a cluster, recounts its epochs, and compares that with what was published.

Each part of an epoch is recounted by itself, so memory does not grow with the shift and every core can take a share.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing
from functools import partial
from typing import NamedTuple

import msgspec
import uvloop
from msgspec.structs import replace

from beamloop.adapters.parts import Part, ended_epochs, parts_of
from beamloop.adapters.processes import process_pool
from beamloop.adapters.snapshot import Snapshot, caught_up, unreached
from beamloop.adapters.unplaced import find_unplaced
from beamloop.config.cluster import Cluster, Node
from beamloop.control.epoch_map import EpochMap, geometry_name
from beamloop.ledger.counting.frame_classifier import FrameClassifier, reader_for
from beamloop.ledger.counting.recount import Counts, Recount, differences, total
from beamloop.model.epochs import Watermark
from beamloop.model.records import BatchId
from beamloop.model.results import Result
from beamloop.net.access import host_in
from beamloop.net.experiment import Badge
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.frame_range import RangeReader

PART_FRAMES = 250_000
MOST_PROCESSES = 64
MOST_REPEATS = 3
_STRETCH_FRAMES = 10**9  # Unplaced frames are named in as few stretches as will do.


class EpochAudit(msgspec.Struct, frozen=True):
    epoch: int
    state: str
    captured: int
    recount: dict[str, int]  # Of all that is stored.
    single_copy_frames: int
    differences: list[str]
    tags: dict[str, dict[str, int]] = {}  # The recount of each.
    disputed: int = 0  # Numbers under which different frames are stored.
    without_pixels: int = 0  # Hits of which only the row and peaks are stored.


class Audit(msgspec.Struct, frozen=True):
    agrees: bool
    epochs: list[EpochAudit]
    unread_nodes: list[str]
    unplaced: list[str] = []  # The stretches of stored frames that lie in no epoch, and so in no result.


class Recounted(NamedTuple):
    """The counts of one part, by tag: of all that is stored, and of what could be read from two nodes."""

    once: list[Counts]
    twice: list[Counts]
    silent: frozenset[str]


Recounter = Callable[[Part, frozenset[str]], Awaitable[Recounted]]  # It is told which nodes not to wait for.


async def audit_cluster(snapshot: Snapshot, progress: Callable[[str], None]) -> Audit:
    """A frame that comes late can reopen a final epoch while it is recounted. That epoch is then recounted again."""
    found = await _audit(snapshot, progress, None)
    for _ in range(MOST_REPEATS):
        differing = (it.epoch for it in found.epochs if it.differences and it.state == "final")
        versions = {number: snapshot.results[number].version for number in differing}
        snapshot = await caught_up(snapshot, partial(_are_all_renewed, versions))
        if not (renewed := _renewed(versions, snapshot)):
            break
        again = {it.epoch: it for it in (await _audit(snapshot, progress, renewed)).epochs}
        epochs = [again.get(it.epoch, it) for it in found.epochs]
        agrees = not found.unplaced and not any(it.differences for it in epochs)
        found = replace(found, agrees=agrees, epochs=epochs)
    return found


def _renewed(versions: dict[int, int], snapshot: Snapshot) -> set[int]:
    results = snapshot.results
    return {
        number for number in versions.keys() & results.keys() if results[number].version > versions[number]
    }


def _are_all_renewed(versions: dict[int, int], snapshot: Snapshot) -> bool:
    return _renewed(versions, snapshot) == versions.keys()


async def _audit(snapshot: Snapshot, progress: Callable[[str], None], only: set[int] | None) -> Audit:
    """On all cores, unless there is too little to repay the start of their processes."""
    host, cluster, epoch_map, results, due, *_ = snapshot
    frames = sum(
        result.edge.coverage.included for result in results.values() if not only or result.epoch in only
    )
    count = min(len(os.sched_getaffinity(0)), frames // PART_FRAMES, MOST_PROCESSES)
    holders, reader = snapshot.holders, reader_for(cluster)
    audit = partial(
        audit_records,
        host,
        holders,
        reader,
        epoch_map,
        results,
        progress,
        stopped=not due,
        due=due,
        only=only,
    )
    if count < 2:
        return await audit()
    with process_pool(count, __name__, "audit") as pool:

        async def recount(part: Part, silent: frozenset[str]) -> Recounted:
            names = geometry_name(part.epoch), geometry_name(part.epoch.at_version(0))
            geometries = {name: text for name, text in epoch_map.geometries.items() if name in names}
            arguments = cluster, host.membership.badge, geometries, part, silent
            return await asyncio.wrap_future(pool.submit(_recount_in_process, *arguments))

        return await audit(recount, count)


async def audit_records(
    host: Host,
    nodes: Sequence[Node],
    reader: FrameClassifier,
    epoch_map: EpochMap,
    results: dict[int, Result],
    progress: Callable[[str], None] = lambda _: None,
    recount: Recounter | None = None,
    at_once: int = 1,
    *,
    stopped: bool = False,
    due: Watermark | None = None,
    only: set[int] | None = None,
) -> Audit:
    """The map and the results are of one instant, before any record is read, so the cluster may be running.

    Its results must then have reached `due`. If it has `stopped`, they must count every frame that is stored twice.
    `only` chooses some epochs by number.
    """
    reader.geometries, epochs = epoch_map.geometries, ended_epochs(epoch_map, results)
    recount = recount or partial(_recount, host, nodes, reader)
    with closing(RangeReader(host, nodes, patient=True, partial=True)) as ranges:
        await ranges.probe()
        mark = due or epoch_map.watermark
        unplaced = [
            str(it)
            for it in await find_unplaced(ranges, epochs, _STRETCH_FRAMES)
            if stopped or (mark and (it.run, it.first_frame) < (mark.run, mark.frame))
        ]
    epochs = [epoch for epoch in epochs if only is None or epoch.number in only]
    parts = [part for epoch in epochs for part in parts_of(epoch, PART_FRAMES)]
    waiting, unread = enumerate(parts), frozenset(ranges.silent)
    recounts: dict[int, list[Recounted]] = {epoch.number: [] for epoch in epochs}

    async def take_parts() -> None:
        nonlocal unread
        for number, part in waiting:
            progress(f"Recounting epoch {part.epoch.number}: part {number + 1:,} of {len(parts):,} in all")
            recounts[part.epoch.number].append(its := await recount(part, unread))
            unread |= its.silent

    await asyncio.gather(*(take_parts() for _ in range(at_once)))
    found = []
    for epoch, its in zip(epochs, recounts.values(), strict=True):
        result = results.get(epoch.number)
        once, twice = _sum([it.once for it in its]), _sum([it.twice for it in its])
        stored, safe = total(once), total(twice)
        late = unreached(epoch, epoch_map, result, due)
        if not result and late is None:  # It opened after the audit began.
            continue
        wrong = list(differences(epoch, result, twice, once))
        if result and late and (stopped or due):
            wrong.append(f"its result says nothing of frames {late[0]:,} to {late[-1]:,}")
        elif (
            result
            and stopped
            and not wrong
            and (uncounted := safe.included - result.edge.coverage.included) > 0
        ):
            wrong.append(f"its result lacks {uncounted:,} frames that are stored twice")
        found.append(
            EpochAudit(
                epoch.number,
                result.state if result else "unpublished",
                (epoch.end_frame or 0) - epoch.first_frame,
                _as_shown(stored),
                stored.included - safe.included,
                wrong,
                {name: _as_shown(counts) for name, counts in zip(epoch.tagging.labels, once, strict=False)},
                stored.disputed,
                stored.rows_alone,
            )
        )
    names = [node.name for node in nodes if node.name in unread]
    return Audit(not unplaced and not any(each.differences for each in found), found, names, unplaced)


async def _recount(
    host: Host, nodes: Sequence[Node], reader: FrameClassifier, part: Part, silent: frozenset[str]
) -> Recounted:
    """Two copies of each batch are read and checked. An id has one content, so the second is not counted again."""
    span = replace(part.epoch, first_frame=part.first_frame, end_frame=part.end_frame)

    async def count(held: dict[str, BatchSet], bare: BatchSet) -> tuple[list[Counts], BatchSet]:
        recount = Recount(reader, [span])
        # A recount never asks where a record lies, so a whole lot may pass for its first batch.
        came = await ranges.read(held, lambda lot: recount.add(BatchId(*lot.batches[0]), lot.records), bare)
        return recount.tag_counts()[0], came

    with closing(
        RangeReader(host, [node for node in nodes if node.name not in silent], patient=True, partial=True)
    ) as ranges:
        held = await ranges.locate(part.request)
        unasked = dict(held)
        bare = await ranges.without_pixels(held)
        gone = BatchSet() if silent or ranges.silent else bare  # A silent node may have the pixels.
        once, firsts = await count(unasked, gone)
        twice, seconds = once, await ranges.read(unasked, lambda _: None)
        if seconds != firsts or gone != bare:
            twice, _ = await count({name: batches & seconds for name, batches in held.items()}, bare)
        return Recounted(once, twice, frozenset(ranges.silent))


def _recount_in_process(
    cluster: Cluster, badge: Badge, geometries: dict[str, str], part: Part, silent: frozenset[str]
) -> Recounted:
    async def recount() -> Recounted:
        host, reader = host_in(cluster, "audit"), reader_for(cluster)
        # The next experiment may have taken over the nodes' addresses since the map was read.
        host.membership.badge, reader.geometries = badge, geometries
        return await _recount(host, cluster.nodes("edge") + cluster.nodes("archive"), reader, part, silent)

    return uvloop.run(recount())


def _as_shown(counts: Counts) -> dict[str, int]:
    return {name: count for name, count in counts._asdict().items() if name not in ("disputed", "rows_alone")}


def _sum(parts: list[list[Counts]]) -> list[Counts]:
    return [total(of_tag) for of_tag in zip(*parts, strict=True)]
