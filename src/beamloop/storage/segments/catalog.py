"""Which segment holds which batch. No I/O.

Segments are the leaves of a tree, in the order of their places, and each group knows all that lies below it. So a
search or a change visits a few dozen groups, however much is stored. A volume that is not in use keeps only those
totals in memory: see `volumes`.
"""

import math
from bisect import bisect_left, insort
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import TypeAlias

from beamloop.storage import segment as files
from beamloop.storage.batch import Header
from beamloop.storage.batchset import BatchSet
from beamloop.storage.segment import Segment

FAN_OUT = 32


@dataclass(eq=False, slots=True)
class Group:
    """The segments of neighbouring places. Its totals have the names that those of a segment have."""

    first: int  # Place.
    # None for a volume that is not loaded. A function gives them when they are first asked for.
    parts: list["Part"] | Callable[[], list["Part"]] | None = field(default_factory=list)
    batches: BatchSet = field(default_factory=BatchSet)
    whole: BatchSet = field(default_factory=BatchSet)
    size_bytes: int = 0
    pixel_bytes: int = 0
    stored_bytes: int = 0

    @property
    def children(self) -> list["Part"] | None:
        if callable(self.parts):
            self.parts = self.parts()
        return self.parts

    def include(self, part: "Part") -> None:
        self.batches.update(part.batches)
        self.whole.update(part.whole)
        self.size_bytes += part.size_bytes
        self.pixel_bytes += part.pixel_bytes
        self.stored_bytes += part.stored_bytes

    def recount(self, doubtful: BatchSet) -> None:
        """Some child no longer holds these, or not whole, but another may."""
        children = self.children or []
        self.batches, self.whole = self.batches - doubtful, self.whole - doubtful
        for child in children:
            if child.batches.overlaps(doubtful):
                self.batches.update(child.batches & doubtful)
                self.whole.update(child.whole & doubtful)
        self.size_bytes = sum(child.size_bytes for child in children)
        self.pixel_bytes = sum(child.pixel_bytes for child in children)
        self.stored_bytes = sum(child.stored_bytes for child in children)

    def search(
        self, test: Callable[["Part"], object], *, oldest_first: bool = True, from_place: int = 0
    ) -> Iterator["Part"]:
        """The segments and unloaded volumes that pass. `test` must pass each group that such a one lies in."""
        children = self.children or []
        if from_place:
            children = children[max(bisect_left(children, from_place, key=place_of) - 1, 0) :]
        for child in children if oldest_first else reversed(children):
            if not test(child):
                continue
            if isinstance(child, Segment) or child.parts is None:
                yield child
            else:
                yield from child.search(test, oldest_first=oldest_first, from_place=from_place)

    def __iter__(self) -> Iterator[Segment]:
        """The segments that are loaded, oldest first."""
        return (part for part in self.search(lambda _: True) if isinstance(part, Segment))


Part: TypeAlias = Segment | Group


def place_of(part: Part) -> int:
    return files.place_of(part.name) if isinstance(part, Segment) else part.first


def volume_holding(number: int, segments: Iterable[Segment]) -> Group:
    """A volume that is in no catalog yet, so that any thread may build it."""
    volume = Group(number * files.VOLUME_PLACES)
    for segment in segments:
        _insert(_path([volume], place_of(segment), _spans()[-1:], create=True)[1:], segment)
    for group in _children(volume):
        volume.include(group)
    return volume


class Catalog:
    """All the segments that a log advertises. A volume must be loaded before a segment is added to it."""

    def __init__(self) -> None:
        self.root = Group(0)
        self.volumes: dict[int, Group] = {}  # By number.

    def __iter__(self) -> Iterator[Segment]:
        return iter(self.root)

    def __contains__(self, segment: Segment) -> bool:
        return segment in (self._path_to(segment)[-1].children or ())

    def add(self, segment: Segment) -> None:
        path = self._path_to(segment, create=True)
        self.volumes[files.volume_of(segment.name)] = path[-2]
        _insert(path, segment)

    def remove(self, segments: Sequence[Segment]) -> None:
        paths = [self._path_to(segment) for segment in segments]
        for segment, path in zip(segments, paths, strict=True):
            _children(path[-1]).remove(segment)
        doubtful = BatchSet.union(segment.batches for segment in segments)
        for level in reversed(list(zip(*paths, strict=True))):
            for group in dict.fromkeys(level):
                group.recount(doubtful)

    def grow(self, segment: Segment, headers: Sequence[Header]) -> None:
        """Note that these batches now lie at the end of its file."""
        stored_bytes, size_bytes, pixel_bytes = segment.stored_bytes, segment.size_bytes, segment.pixel_bytes
        for header in headers:
            segment.grow(header)
        stored_bytes = segment.stored_bytes - stored_bytes
        names = [(header.id, header.whole) for header in headers]
        for group in self._path_to(segment):
            for name, whole in names:
                group.batches.add(name)
                if whole:
                    group.whole.add(name)
            group.size_bytes += segment.size_bytes - size_bytes
            group.pixel_bytes += segment.pixel_bytes - pixel_bytes
            group.stored_bytes += stored_bytes

    def shrunk(self, segment: Segment, lost: BatchSet) -> None:
        for group in reversed(self._path_to(segment)):
            group.recount(lost)

    def put(self, number: int, volume: Group) -> None:
        """In place of whatever was known of that volume."""
        path = _path([self.root], volume.first, _spans()[:-2], create=True)
        old, self.volumes[number] = self.volumes.get(number), volume
        if old:
            _children(path[-1]).remove(old)
        insort(_children(path[-1]), volume, key=place_of)
        for group in reversed(path):
            group.include(volume)
            if old:
                group.recount((old.batches - volume.batches) | (old.whole - volume.whole))

    def _path_to(self, segment: Segment, *, create: bool = False) -> list[Group]:
        return _path([self.root], place_of(segment), _spans(), create=create)


def _spans() -> tuple[int, ...]:
    """How many places a group spans, from the root down. The last but one is a volume."""
    places = files.VOLUME_PLACES
    return places * FAN_OUT**2, places * FAN_OUT, places, math.isqrt(places)


def _path(path: list[Group], place: int, spans: Sequence[int], *, create: bool) -> list[Group]:
    """The groups that this place lies in, from the top down, as far as they exist."""
    for span in spans:
        first, children = place - place % span, _children(path[-1]) if create else path[-1].children or []
        at = bisect_left(children, first, key=place_of)
        if at == len(children) or place_of(children[at]) != first:
            if not create:
                break
            children.insert(at, Group(first))
        if isinstance(child := children[at], Group):
            path.append(child)
    return path


def _insert(path: Sequence[Group], segment: Segment) -> None:
    insort(_children(path[-1]), segment, key=place_of)
    for group in path:
        group.include(segment)


def _children(group: Group) -> list[Part]:
    if group.children is None:
        raise ValueError(f"the volume that starts at {group.first} is not loaded")
    return group.children
