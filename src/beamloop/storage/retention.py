"""Which segments to rewrite. No I/O. Every list of segments is oldest first."""

from collections.abc import Sequence

from beamloop.storage.batchset import BatchSet
from beamloop.storage.segment import Segment

GROUP_SEGMENTS = 16
GROUP_TABLE_BYTES = 32 << 20
SMALL_BYTES = 2 << 20


def to_trim(segments: Sequence[Segment], archived: BatchSet, excess_bytes: int) -> list[Segment]:
    """The oldest whose every batch the archive holds twice, as far as it takes to free `excess_bytes`."""
    group: list[Segment] = []
    table_bytes = 0
    for one in segments:
        if excess_bytes <= 0 or table_bytes > GROUP_TABLE_BYTES or len(group) == GROUP_SEGMENTS:
            break
        if one.pixel_bytes and one.whole.overlaps(archived) and one.whole <= archived:
            group.append(one)
            excess_bytes -= one.pixel_bytes
            table_bytes += one.size_bytes - one.pixel_bytes
    return group


def to_merge(segments: Sequence[Segment]) -> list[Segment]:
    """Trimming leaves small files. Joining them keeps memory and the time to start nearly flat."""
    small = [one for one in segments if not one.pixel_bytes and one.size_bytes < SMALL_BYTES]
    return small[:GROUP_SEGMENTS] if len(small) >= GROUP_SEGMENTS else []


def pinned_bytes(segments: Sequence[Segment], unarchived: BatchSet) -> float:
    """About how much trimming could not free. The batches of one segment are taken to be of one size."""
    total = float(sum(one.size_bytes - one.pixel_bytes for one in segments))
    for one in segments:
        if one.pixel_bytes and one.whole.overlaps(unarchived):
            total += one.pixel_bytes * (
                1 if one.whole <= unarchived else len(one.whole & unarchived) / len(one.whole)
            )
    return total
