"""Which segments to rewrite. No I/O. Each question looks at a bounded number of them."""

from collections.abc import Container, Iterable

from beamloop.storage.batchset import BatchSet
from beamloop.storage.segment import Segment
from beamloop.storage.segments.catalog import Group, Part, place_of

GROUP_SEGMENTS = 16
GROUP_TABLE_BYTES = 32 << 20
SMALL_BYTES = 2 << 20
MOST_LOOKED_AT = 128


def to_trim(
    root: Group, open_segments: Container[Segment], from_place: int, archived: BatchSet, excess_bytes: int
) -> tuple[list[Part], int]:
    """The oldest whose every batch the archive holds twice, as far as it takes to free `excess_bytes`, and the place
    at which the next search begins. The list may be one volume, which must be loaded first.
    """
    group: list[Part] = []
    table_bytes = 0
    candidates = root.search(
        lambda one: one.pixel_bytes and one.whole.overlaps(archived), from_place=from_place
    )
    for count, one in enumerate(candidates if excess_bytes > 0 else ()):
        if isinstance(one, Group):
            return group or [one], place_of(group[0] if group else one)
        if one not in open_segments and not one.withheld and one.whole <= archived:
            group.append(one)
            excess_bytes -= one.pixel_bytes
            table_bytes += one.size_bytes - one.pixel_bytes
        full = excess_bytes <= 0 or table_bytes > GROUP_TABLE_BYTES or len(group) == GROUP_SEGMENTS
        if full or count == MOST_LOOKED_AT:
            return group, place_of(group[0] if group else one)
    return group, place_of(group[0]) if group else 0


def to_merge(segments: Iterable[Segment]) -> list[Segment]:
    """Trimming leaves small files. Joining them keeps a volume's files few."""
    small = [
        one for one in segments if not one.pixel_bytes and one.size_bytes < SMALL_BYTES and not one.withheld
    ]
    return small[:GROUP_SEGMENTS] if len(small) >= GROUP_SEGMENTS else []


def pinned_bytes(root: Group, unarchived: BatchSet) -> float:
    """About how much trimming could not free. One batch that the archive lacks keeps its whole segment.

    Where it stops looking closer, a group counts in full.
    """
    total, parts, left = float(root.size_bytes - root.pixel_bytes), list[Part]([root]), MOST_LOOKED_AT
    while parts:
        if not (one := parts.pop()).pixel_bytes or not one.whole.overlaps(unarchived):
            continue
        if isinstance(one, Group) and one.children and left > 0 and not one.whole <= unarchived:
            parts += one.children
            left -= len(one.children)
        else:
            total += one.pixel_bytes
    return total
