"""What viewers see of an epoch that is being indexed again. No I/O.

Its entries count only the new version, from nothing. Its result keeps the figures that were published until that
version has answered every hit, and then changes in one step. So it never mixes two versions, and no count of answers
falls. Coverage is left as the entries have it: it counts outcomes of any version, so that it needs nobody's memory.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from beamloop.control.epoch_map import INHERITED, geometry_name
from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.ledger.counting.frame_classifier import FrameClassifier
from beamloop.ledger.publishing.published_high_water import PublishedHighWater, after_disputes
from beamloop.ledger.publishing.tag_results import with_outcomes_of
from beamloop.model.epochs import Epoch
from beamloop.model.results import IndexingState, Result, Window

_ON_OUTCOMES = "second_cell:", "indexer:"


def state_of(epoch: Epoch) -> IndexingState:
    indexer = epoch.indexing.indexer
    return IndexingState(epoch.indexing.version, indexer.name, indexer.options, has_cell=epoch.has_cell)


def geometry_shown(epoch: Epoch) -> str:
    return "" if (name := geometry_name(epoch)) == INHERITED else name


def is_left_behind(result: Result, epochs: Sequence[Epoch], reader: FrameClassifier) -> bool:
    """Whether the result is of a version that its epoch once had.

    An epoch skips the versions that another past has used, which that may have indexed in another way.
    """
    epoch, version = epochs[result.epoch], result.indexing.version
    then = epoch.at_version(version)
    ours = geometry_shown(then), reader.unit_cell_of(then), state_of(then)
    theirs = result.geometry, result.cell, replace(result.indexing, next_version=None, next_hits_refined=0)
    return version < epoch.indexing.version and (version == 0 or ours == theirs)


def version_to_recount(epoch_entries: EpochEntries, known: Result | None) -> int | None:
    """The superseded version whose figures the epoch may have shown, if `known` may lack some of them.

    `known` is the last result that has survived a loss of the store. A version after the first is saved before it is
    shown, so `known` names the right one.
    """
    version, totals = known.indexing.version if known else 0, epoch_entries.totals
    if (
        version >= epoch_entries.epoch.indexing.version
        or not epoch_entries.epoch.at_version(version).has_cell
    ):
        return None
    if known and (
        known.indexing.next_version or (known.state == "final" and known.edge.hits >= totals["hits"])
    ):
        return None
    return version


def shown(new: Result, old: Result, epoch_entries: EpochEntries, *, ready: bool) -> Result:
    """`old` is of an earlier version than `new`, whose figures are `ready` if they take in all of its epoch."""
    totals = epoch_entries.totals
    if ready and (totals["refined"] == totals["hits"] or not (old.remote.hits_refined or old.hutch)):
        return new
    old = after_disputes(old, new.edge.disputed)
    warnings = [it for it in new.warnings if not it.startswith(_ON_OUTCOMES)]
    return replace(
        new,
        state="closed",
        remote=replace(
            old.remote, coverage=new.remote.coverage, hits_pending=0, age_s=new.remote.age_s, stale=False
        ),
        hutch=old.hutch,
        indexer=old.indexer,
        verdict=old.verdict,
        jet_steps=old.jet_steps,
        tags=with_outcomes_of(new.tags, old.tags),
        warnings=(*warnings, *(it for it in old.warnings if it.startswith(_ON_OUTCOMES))),
        cell=old.cell,
        geometry=old.geometry,
        indexing=replace(
            old.indexing, next_version=new.indexing.version, next_hits_refined=totals["refined"]
        ),
    )


def windows_shown(
    windows: list[Window], epoch_entries: EpochEntries, high_water: PublishedHighWater
) -> list[Window]:
    """The windows as they are published, with their indexing version.

    They change over with their epoch's result. Until then the high-water mark supplies what rests on outcomes.
    """
    result, version = high_water.result(epoch_entries.epoch.number), epoch_entries.epoch.indexing.version
    if result is None or result.indexing.version == version:
        return [replace(it, indexing_version=version) for it in windows]
    return [
        replace(
            it,
            hits_refined=0,
            indexed=0,
            indexing_version=result.indexing.version,
        )
        for it in windows
    ]
