"""A follower's copy of the epoch map.

The epochs and the watermark are always those of one instant, and never step back, even if the store does.
Only frames below the watermark may be counted, as included or as captured: a boundary can still fall
anywhere from `watermark.frame` on.

The map also holds the geometries that its epochs name, and where their masks and calibrations are stored. Each is
committed before the first epoch that names it, or with that epoch.

A closed epoch is never written again. When it gets a new indexing version, that is a record of its own, which each
follower applies to its copy. So is the indexer of the epochs that name none.

The frame rate cuts frames into slices and gives them their durations, so it is stored with the first epoch, for good.
"""

import asyncio
import zlib
from bisect import bisect_right, insort
from collections.abc import Callable, Sequence
from contextlib import aclosing

import msgspec
from msgspec.structs import replace

from beamloop.control.readable import RUN_LIMIT, readable_cell, readable_epoch
from beamloop.control.store import Store, Writes
from beamloop.errors import InputError
from beamloop.model.epochs import Epoch, Watermark
from beamloop.model.exclusions import Exclusion, Spans, spans_by_epoch
from beamloop.model.indexing import Indexer, Revision
from beamloop.model.records import BatchId
from beamloop.model.setups import content_name
from beamloop.net.host import Host

PREFIX = "map/"
WATERMARK_KEY = PREFIX + "watermark"
RATE_KEY = PREFIX + "rate"
EPOCH_PREFIX = PREFIX + "epoch/"
_GEOMETRY_PREFIX = PREFIX + "geometry/"
_FILE_PREFIX = PREFIX + "file/"
_INDEXER_KEY = PREFIX + "indexer"  # Of the epochs that a release before 0.3 opened.
_REVISION_PREFIX = PREFIX + "revision/"  # It sorts after the epochs.
EXCLUSION_PREFIX = PREFIX + "exclusion/"
# In place of a name: the geometry of the epochs that have no setup, because a release before 0.3 opened them.
INHERITED = "inherited"
MAX_GEOMETRY_BYTES = 96 << 10  # Compressed. So a commit of several changes stays within the store's limit.

_FEW_EPOCHS = 32

_EPOCH = msgspec.json.Decoder(Epoch)
_WATERMARK = msgspec.json.Decoder(Watermark)


def epoch_key(number: int) -> str:
    return f"{EPOCH_PREFIX}{number:09d}"


def map_writes(epochs: list[Epoch], watermark: Watermark | None) -> dict[str, bytes]:
    writes = {epoch_key(epoch.number): msgspec.json.encode(epoch) for epoch in epochs}
    return writes | ({WATERMARK_KEY: msgspec.json.encode(watermark)} if watermark else {})


def geometry_name(epoch: Epoch) -> str:
    """The name of the geometry that the epoch's hits are indexed with."""
    return epoch.indexing.geometry or loaded_geometry_name(epoch)


def loaded_geometry_name(epoch: Epoch) -> str:
    """The name of the geometry that the edge nodes had during the epoch."""
    return epoch.setup.geometry if epoch.setup else INHERITED


def basis_of(epoch: Epoch) -> str:
    """A name for all that advice on its geometry and cell depends on."""
    facts = geometry_name(epoch), epoch.setting.get("distance_mm"), epoch.setting.get("sample"), epoch.cell
    energy = (source, epoch.setting.get("photon_ev")) if (source := epoch.indexing.energy_from) else ()
    return content_name(msgspec.json.encode((*facts, *energy)))


def revision_writes(order: int, revisions: list[Revision]) -> dict[str, bytes]:
    """`order` is that of the command behind them."""
    return {f"{_REVISION_PREFIX}{order:09d}": msgspec.json.encode(revisions)}


def exclusion_writes(exclusion: Exclusion) -> dict[str, bytes]:
    return {f"{EXCLUSION_PREFIX}{exclusion.number:09d}": msgspec.json.encode(exclusion)}


def highest_version_in(writes: dict[str, bytes]) -> int:
    """The highest of the indexing versions that these writes give to epochs."""
    lists = (value for key, value in writes.items() if key.startswith(_REVISION_PREFIX))
    revisions = (it for value in lists for it in msgspec.json.decode(value, type=list[Revision]))
    return max((it.indexing.version for it in revisions), default=0)


def inherited_indexer_writes(indexer: Indexer) -> dict[str, bytes]:
    return {_INDEXER_KEY: msgspec.json.encode(indexer)}


def geometry_writes(name: str, text: str) -> dict[str, bytes]:
    """Raises `InputError` if the store cannot take it."""
    if len(packed := zlib.compress(text.encode())) > MAX_GEOMETRY_BYTES:
        raise InputError(
            f"The geometry is too large to be stored: {len(packed):,} bytes compressed, and the limit is "
            f"{MAX_GEOMETRY_BYTES:,}. Join some panels, or move its bad regions into a mask."
        )
    return {_GEOMETRY_PREFIX + name: packed}


def file_writes(batches: dict[str, list[BatchId]]) -> dict[str, bytes]:
    return {_FILE_PREFIX + name: msgspec.json.encode(its) for name, its in batches.items()}


def require_rate(stored: bytes, rate_hz: float) -> None:
    if float(stored) != rate_hz:
        raise InputError(
            f"This experiment's frames were counted at rate_hz = {stored.decode()}, and the cluster file says "
            f"{rate_hz}. Put that value back, or begin another experiment with `beamloop experiment new NAME`."
        )


class EpochMap:
    def __init__(self, rate_hz: float | None = None) -> None:
        """With `rate_hz`, it raises `InputError` before it takes in any epoch that was counted at another."""
        self.rate_hz: float | None = None  # The stored one.
        self._own_rate_hz = rate_hz
        self._renumbered: dict[int, int] = {}
        self.epochs: list[Epoch] = []  # `epochs[n].number == n`.
        self._by_place: list[int] = []  # Their numbers, in the order of their frames.
        self.watermark: Watermark | None = None  # None until the detector has been armed.
        self.geometries: dict[str, str] = {}  # Their texts, by name.
        self.files: dict[str, list[BatchId]] = {}  # The batches of each stored file, by its name.
        self.exclusions: dict[int, Exclusion] = {}  # By number.
        self.left_out: dict[int, Spans] = {}  # For every epoch that any of them has ever named.
        # When the newest beat arrived, on this host's clock. None if it may have lain in the store for long.
        self.heard_at: float | None = None
        self._inherited_indexer = Indexer()
        self.changed = asyncio.Event()  # Set at every update. Whoever waits on it clears it.

    @property
    def current(self) -> Epoch | None:
        return self.epochs[-1] if self.epochs else None

    def final_end(self, epoch: Epoch) -> int:
        """Frames from `epoch.first_frame` up to this one belong to it for good. It never falls."""
        if (end_frame := self.epochs[epoch.number].end_frame) is not None:
            return end_frame
        return max(epoch.first_frame, self.watermark.frame) if self.watermark else epoch.first_frame

    def locate(self, run: int, frame: int) -> Epoch | None:
        """None for a frame whose epoch is not final yet, or which the detector never counted."""
        for number in range(len(self._by_place), len(self.epochs)):
            insort(self._by_place, number, key=lambda it: self.epochs[it].place)
        index = bisect_right(self._by_place, (run, frame), key=lambda it: self.epochs[it].place) - 1
        if (
            index < 0
            or (epoch := self.epochs[self._by_place[index]]).run != run
            or frame >= self.final_end(epoch)
        ):
            return None
        return epoch

    def apply(self, entries: Writes, now: float | None) -> list[Epoch]:
        """Take in one update of the store. Returns the epochs that are new or have changed, in order."""
        changed: set[int] = set()
        if rate := entries.get(RATE_KEY):
            require_rate(rate, self._own_rate_hz or float(rate))
            self.rate_hz = float(rate)
        for key, value in sorted(entries.items()):
            if value is None or key == RATE_KEY:
                continue
            if key == WATERMARK_KEY:
                mark, known = _WATERMARK.decode(value), self.watermark
                mark = replace(mark, run=self.run_for(mark.run)) if self._renumbered else mark
                if known is None or (
                    mark.beat > known.beat and (mark.run, mark.frame) >= (known.run, known.frame)
                ):
                    self.watermark, self.heard_at = mark, now
            elif key.startswith(_GEOMETRY_PREFIX):
                self.geometries[key.removeprefix(_GEOMETRY_PREFIX)] = zlib.decompress(value).decode()
            elif key.startswith(_FILE_PREFIX):
                self.files[key.removeprefix(_FILE_PREFIX)] = msgspec.json.decode(value, type=list[BatchId])
            elif key.startswith(EXCLUSION_PREFIX):
                exclusion = msgspec.json.decode(value, type=Exclusion)
                if exclusion.taken_back or exclusion.number not in self.exclusions:
                    self.exclusions[exclusion.number] = exclusion
            elif key == _INDEXER_KEY:
                self._inherited_indexer = msgspec.json.decode(value, type=Indexer)
                for epoch in self.epochs:
                    if (named := self._with_indexer(epoch)) is not epoch:
                        self.epochs[epoch.number] = named
                        changed.add(epoch.number)
            elif key.startswith(_REVISION_PREFIX):
                for revision in msgspec.json.decode(value, type=list[Revision]):
                    changed.update(self._revise(revision))
            elif not key.startswith(EPOCH_PREFIX):
                continue  # It is a later build's.
            elif (epoch := self._decoded(value)).number == len(self.epochs):
                self.epochs.append(epoch)
                changed.add(epoch.number)
            elif self.epochs[epoch.number].end_frame is None and epoch != self.epochs[epoch.number]:
                self.epochs[epoch.number] = epoch
                changed.add(epoch.number)
        if any(key.startswith(EXCLUSION_PREFIX) for key in entries):
            spans = spans_by_epoch(self.exclusions.values())
            self.left_out = {
                epoch: spans.get(epoch, ()) for it in self.exclusions.values() for epoch in it.frames
            }
        self.changed.set()
        return [self.epochs[number] for number in sorted(changed)]

    async def read_rest(self, store: Store, keys: Sequence[str]) -> dict[str, bytes] | None:
        """What this copy may lack of the stored map, and these other keys, all of one instant.

        None if it lacks many epochs. Unlike a scan, its cost does not grow with the shift.
        """
        first = max(len(self.epochs) - _FEW_EPOCHS // 2, 0)
        epochs = [epoch_key(number) for number in range(first, first + _FEW_EPOCHS)]
        entries = await store.read(
            keys=[*keys, *epochs, WATERMARK_KEY, RATE_KEY, _INDEXER_KEY],
            prefixes=[_GEOMETRY_PREFIX, _FILE_PREFIX, _REVISION_PREFIX, EXCLUSION_PREFIX],
        )
        return None if epochs[-1] in entries else entries

    def rate_writes(self) -> dict[str, bytes]:
        """What stores its own rate, if that is due."""
        due = self.epochs and self._own_rate_hz and self.rate_hz is None
        return {RATE_KEY: msgspec.json.encode(self._own_rate_hz)} if due else {}

    def run_for(self, stored: int) -> int:
        """A stored run that is out of range has no frames, and is known by the number after the run before it."""
        return self._renumbered.get(stored, stored)

    def _decoded(self, value: bytes) -> Epoch:
        epoch = self._with_indexer(readable_epoch(_EPOCH.decode(value)))
        if epoch.run >= RUN_LIMIT:
            run = self._renumbered.setdefault(epoch.run, (self.current.run if self.current else 0) + 1)
            return replace(epoch, run=run)
        return epoch

    def _with_indexer(self, epoch: Epoch) -> Epoch:
        if epoch.indexing.indexer.name or not self._inherited_indexer.name:
            return epoch
        return replace(epoch, indexing=replace(epoch.indexing, indexer=self._inherited_indexer))

    def _revise(self, revision: Revision) -> list[int]:
        """Returns the epochs to which it is news."""
        version = revision.indexing.version
        numbers = [
            number for number in revision.epochs if self.epochs[number].indexing.version == version - 1
        ]
        for epoch in (self.epochs[number] for number in numbers):
            superseded = *epoch.superseded, (epoch.indexing, epoch.cell)
            cell, given_in = readable_cell(revision.cell), revision.cell_given_in
            if given_in is msgspec.UNSET and cell == epoch.cell:
                given_in = epoch.cell_given_in
            self.epochs[epoch.number] = replace(
                epoch, indexing=revision.indexing, cell=cell, superseded=superseded, cell_given_in=given_in
            )
        return numbers

    async def follow(
        self, host: Host, store: Store, on_change: Callable[[list[Epoch]], None] | None = None
    ) -> None:
        """Runs until cancelled. `on_change` is called after every update, with what `apply` returned."""
        async with aclosing(store.watch(PREFIX)) as updates:
            async for update in updates:
                changed = self.apply(update.entries, None if update.whole else host.now())
                if on_change:
                    on_change(changed)
