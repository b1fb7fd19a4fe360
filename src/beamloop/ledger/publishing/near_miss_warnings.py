"""Warns when an epoch's thresholds or mask reject frames that the default settings take for hits."""

from collections.abc import Iterator

from beamloop.model.results import NearMisses

LEAST_REJECTED = 10
LEAST_REJECTED_SHARE = (
    0.2  # Of the frames that would be hits. Any stricter setting rejects some weak patterns.
)


def near_miss_warnings(near_misses: NearMisses, hits: int) -> Iterator[str]:
    """`hits` are those that count."""
    rejected = near_misses.default_hits
    if rejected < max(LEAST_REJECTED, LEAST_REJECTED_SHARE * (rejected + hits)):
        return
    fate = f"{near_misses.kept:,} are kept as near misses, which `beamloop export --near-misses` writes."
    if near_misses.not_kept:
        fate += f" {near_misses.not_kept:,} gave way to hits, or are not saved yet."
    yield (
        f"near misses: the thresholds or the mask reject {rejected:,} frames that the default settings take for hits, "
        f"and accept {hits:,}. Unless those are noise, ice or a streak, check min_peaks, false_peaks and the mask. "
        f"{fate}"
    )
