"""Reads every stored record of a cluster, recounts its epochs, and compares that with what was published."""

from collections.abc import Callable, Sequence
from contextlib import aclosing

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.control.epoch_map import EpochMap
from beamloop.errors import Refused, Unreachable
from beamloop.ledger.reading import Reader
from beamloop.ledger.recount import Counts, Recount, differences
from beamloop.model.records import Kind
from beamloop.model.results import Result
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import follow


class EpochAudit(msgspec.Struct, frozen=True):
    epoch: int
    state: str
    captured: int
    recount: dict[str, int]  # Of all that is stored.
    single_copy_frames: int
    differences: list[str]


class Audit(msgspec.Struct, frozen=True):
    agrees: bool
    epochs: list[EpochAudit]
    unread_nodes: list[str]


async def audit_records(
    host: Host,
    nodes: Sequence[Node],
    reader: Reader,
    epoch_map: EpochMap,
    results: dict[int, Result],
    progress: Callable[[str], None] = lambda _: None,
) -> Audit:
    """The map and the results are of one instant, before any record is read, so the cluster may be running."""
    reader.geometries, epochs = epoch_map.geometries, []
    for epoch in epoch_map.epochs:
        end_frame = epoch_map.final_end(epoch)
        later = epoch_map.epochs[epoch.number + 1 : epoch.number + 2]
        if later and later[0].run != epoch.run and (result := results.get(epoch.number)):
            # A run's last frames may lie beyond the last reading of its counter.
            end_frame = max(end_frame, result.end_frame or 0)
        epochs.append(replace(epoch, end_frame=end_frame))
    once, twice = Recount(reader, epochs), Recount(reader, epochs)
    seen, seen_twice, unread, rows = BatchSet(), BatchSet(), [], 0
    for node in nodes:
        try:
            async with aclosing(follow(host, node, seen_twice, (Kind.FRAMES, Kind.OUTCOMES))) as deliveries:
                async for batches, caught_up in deliveries:
                    for batch, records in batches:
                        recount, known = (twice, seen_twice) if batch in seen else (once, seen)
                        recount.add(batch, records)
                        known.add(batch)
                        rows += len(records.rows)
                    progress(f"Reading {node.name}: {rows:,} records so far")
                    if caught_up:
                        break
        except (Unreachable, Refused):
            unread.append(node.name)
    found = []
    for epoch, stored, safe in zip(epochs, once.counts(), twice.counts(), strict=True):
        result = results.get(epoch.number)
        found.append(
            EpochAudit(
                epoch.number,
                result.state if result else "unpublished",
                (epoch.end_frame or 0) - epoch.first_frame,
                dict(zip(Counts._fields, stored, strict=True)),
                stored.included - safe.included,
                list(differences(epoch, result, safe, stored)),
            )
        )
    return Audit(not any(each.differences for each in found), found, unread)
