"""What a result says of each tag: its epoch's counts, the reviews' figures, and never less than was published."""

from collections.abc import Sequence

from msgspec.structs import replace

from beamloop.ledger.counting.epoch_entries import EpochEntries
from beamloop.model.results import Contrast, Result, TagResult
from beamloop.model.tags import UNTAGGED


def counted(epoch_entries: EpochEntries, figures: Sequence[TagResult]) -> tuple[TagResult, ...]:
    """These figures with the epoch's counts. A tag that has no figures gets none."""
    epoch, known = epoch_entries.epoch, {tag.name: tag for tag in figures}
    labels = epoch.tagging.labels
    captured = epoch.tagging.captured(epoch.first_frame, epoch.first_frame + epoch_entries.captured)
    if epoch.tagging.may_lack and epoch_entries.tags.totals[-1, 0]:
        captured = None
    return tuple(
        replace(
            known.get(name) or TagResult(name),
            captured=None if captured is None else captured[place],
            included=included,
            hits=hits,
            hits_refined=refined,
            indexed=indexed,
        )
        for place, (name, (included, hits, refined, indexed)) in enumerate(
            zip(labels, epoch_entries.tags.totals.tolist(), strict=True)
        )
        if name != UNTAGGED or included or (name in known and known[name].included)
    )


def without_outcomes(figures: Sequence[TagResult]) -> list[TagResult]:
    """For an epoch whose hits have not been indexed as it asks, or cannot be yet."""

    def on_hits(it: Contrast) -> Contrast:
        ratio = {metric: each for metric, each in it.ratio.items() if metric == "hit_rate"}
        return Contrast(it.against, it.hit_rate, ratio=ratio)

    return [
        TagResult(
            it.name, hit_rate=it.hit_rate, verdict=it.verdict, contrast=it.contrast and on_hits(it.contrast)
        )
        for it in figures
    ]


def with_outcomes_of(new: Sequence[TagResult], old: Sequence[TagResult]) -> tuple[TagResult, ...]:
    """For an epoch that is being indexed again."""
    return tuple(
        replace(before, captured=tag.captured, included=tag.included, hits=tag.hits, hit_rate=tag.hit_rate)
        for tag, before in zip(new, _matching(new, old), strict=True)
    )


def tags_above(result: Result, old: Result | None) -> Result:
    """Raise the tags' counts as the result's own have been raised above `old`, and give each its coverage."""
    if not result.tags:
        return result
    names = {tag.name for tag in result.tags}
    tags = [
        *result.tags,
        *(TagResult(tag.name) for tag in (old.tags if old else ()) if tag.name not in names),
    ]
    before, edge, final = _matching(tags, old.tags if old else ()), result.edge, result.state == "final"
    if old and old.indexing.version != result.indexing.version:
        before = [replace(tag, indexed=0) for tag in before]
    corrects = final or bool(old and edge.disputed > old.edge.disputed)
    wholes = {
        "included": edge.coverage.included,
        "hits": edge.hits,
        "hits_refined": result.remote.hits_refined,
        "indexed": result.remote.indexed,
    }
    counts = {
        name: _shares([tag[name] for tag in tags], [tag[name] for tag in before], whole, corrects=corrects)
        for name, whole in wholes.items()
    }
    if final and result.indexing.has_cell:
        counts["hits_refined"] = counts["hits"]
    absent, raised = edge.coverage.captured - sum(counts["included"]), []
    for place, tag in enumerate(tags):
        own = {name: column[place] for name, column in counts.items()}
        captured = None if tag.captured is None else max(tag.captured, before[place].captured or 0)
        most = own["included"] + absent if captured is None else captured
        least = None if edge.coverage.fraction is None else own["included"] / most if most else 1.0
        raised.append(replace(tag, captured=captured, least_coverage=least, **own))
    return replace(result, tags=tuple(raised))


def tag_warnings(epoch_entries: EpochEntries) -> tuple[str, ...]:
    tagging = epoch_entries.epoch.tagging
    included = dict(zip(tagging.labels, epoch_entries.tags.totals[:, 0].tolist(), strict=True))
    if (untagged := included.get(UNTAGGED)) and tagging.may_lack:
        return (
            f"tags: {untagged:,} frames count as {UNTAGGED}, since their gateway could not tell where they lie in the "
            "pattern. Check that all gateways are up, and begin a new acquisition.",
        )
    if untagged:
        return (
            f"tags: {untagged:,} frames came with no tag, or with another than 0 to {len(tagging.names) - 1}. They "
            f"count as {UNTAGGED}. Check the sender, and `names` under [tags].",
        )
    empty = [name for name, frames in included.items() if not frames]
    if (
        tagging.by == "slot"
        and empty
        and epoch_entries.included > max(epoch_entries.grid.rate_hz, len(tagging.pattern))
    ):
        return (
            f"tags: No frame has a `slot` that the pattern tags {empty[0]}. Check that the sender sets it.",
        )
    return ()


def _matching(tags: Sequence[TagResult], old: Sequence[TagResult]) -> list[TagResult]:
    known = {tag.name: tag for tag in old}
    return [known.get(tag.name) or TagResult(tag.name) for tag in tags]


def _shares(new: list[int], old: list[int], whole: int, *, corrects: bool) -> list[int]:
    """The larger of each pair, as far as they stay within the whole. One that `corrects` may be the smaller."""
    left = whole - sum(old)
    if left < 0 or (corrects and sum(new) == whole):
        return new
    shares = []
    for now, before in zip(new, old, strict=True):
        shares.append(before + (more := min(max(now - before, 0), left)))
        left -= more
    return shares
