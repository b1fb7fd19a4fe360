"""A follower's copy of the epoch map.

The epochs and the watermark are always those of one instant, and never step back, even if the store does.
Only frames below the watermark may be counted, as included or as captured: a boundary can still fall
anywhere from `watermark.frame` on.

The map also holds the geometries that its epochs name, and where their masks and calibrations are stored. Each is
committed before the first epoch that names it, or with that epoch.

A closed epoch is never written again. When it gets a new indexing version, that is a record of its own, which each
follower applies to its copy. So is the indexer of the epochs that name none. Old epochs lie in pages: see
`epoch_pages`.

The frame rate cuts frames into slices and gives them their durations, so it is stored with the first epoch, for good.
"""

import asyncio
import zlib
from collections.abc import Callable, Mapping, Sequence
from contextlib import aclosing
from itertools import groupby

import msgspec
from msgspec.structs import replace

from beamloop.control.epoch_pages import (
    EPOCHS_A_PAGE,
    ChangedEpochs,
    EpochList,
    Page,
    page_of,
    unpacked_lines,
)
from beamloop.control.old_records.epochs import readable_epoch
from beamloop.control.readable import RUN_LIMIT, readable_cell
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
_PAGE_PREFIX = PREFIX + "page/"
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
_PAGE = msgspec.msgpack.Decoder(Page)
_WATERMARK = msgspec.json.Decoder(Watermark)


def epoch_key(number: int) -> str:
    return f"{EPOCH_PREFIX}{number:09d}"


def page_key(number: int) -> str:
    """The key of the page that holds this epoch once it is old."""
    return f"{_PAGE_PREFIX}{number // EPOCHS_A_PAGE:07d}"


def keys_of_epochs(numbers: Sequence[int]) -> list[str]:
    """What to read from the store for `epochs_among`."""
    return [*map(epoch_key, numbers), *dict.fromkeys(map(page_key, numbers))]


def epochs_among(entries: Mapping[str, bytes], numbers: Sequence[int]) -> list[Epoch]:
    """Those of these epochs that have begun, as they were stored: without later indexing versions."""
    keys = entries.keys() & map(page_key, numbers)
    pages = {key: unpacked_lines(_PAGE.decode(entries[key]).lines) for key in keys}
    stored = (
        pages[page_key(number)][number % EPOCHS_A_PAGE]
        if page_key(number) in pages
        else entries.get(epoch_key(number))
        for number in numbers
    )
    return [_EPOCH.decode(value) for value in stored if value]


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
        self.epochs = EpochList(self._decoded_from_page)
        self._revisions_by_page: dict[int, list[Revision]] = {}  # In the order in which they were made.
        self._known_revisions: set[str] = set()  # The names of their stored values.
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
        epoch = self.epochs.last_up_to((run, frame))
        return epoch if epoch and epoch.run == run and frame < self.final_end(epoch) else None

    def apply(self, entries: Writes, now: float | None) -> ChangedEpochs:
        """Take in one update of the store. Returns the epochs that are new or have changed."""
        changed: list[int] = []
        if rate := entries.get(RATE_KEY):
            require_rate(rate, self._own_rate_hz or float(rate))
            self.rate_hz = float(rate)
        while page := entries.get(page_key(self.epochs.packed)):
            changed += self.epochs.add_page(_PAGE.decode(page))
        for key, value in sorted(entries.items()):
            if value is None:
                continue
            if key == WATERMARK_KEY:
                self._take_watermark(_WATERMARK.decode(value), now)
            elif key.startswith(EPOCH_PREFIX):
                changed += self._take_epoch(value)
            elif key.startswith(_GEOMETRY_PREFIX):
                self.geometries[key.removeprefix(_GEOMETRY_PREFIX)] = zlib.decompress(value).decode()
            elif key.startswith(_FILE_PREFIX):
                self.files[key.removeprefix(_FILE_PREFIX)] = msgspec.json.decode(value, type=list[BatchId])
            elif key.startswith(EXCLUSION_PREFIX):
                exclusion = msgspec.json.decode(value, type=Exclusion)
                if exclusion.taken_back or exclusion.number not in self.exclusions:
                    self.exclusions[exclusion.number] = exclusion
            elif key == _INDEXER_KEY:
                changed += self._take_inherited_indexer(msgspec.json.decode(value, type=Indexer))
            elif (
                key.startswith(_REVISION_PREFIX)
                and (name := content_name(value)) not in self._known_revisions
            ):
                self._known_revisions.add(name)
                for revision in msgspec.json.decode(value, type=list[Revision]):
                    changed += self._take_revision(revision)
        if any(key.startswith(EXCLUSION_PREFIX) for key in entries):
            spans = spans_by_epoch(self.exclusions.values())
            self.left_out = {
                epoch: spans.get(epoch, ()) for it in self.exclusions.values() for epoch in it.frames
            }
        self.changed.set()
        return ChangedEpochs(self.epochs, set(changed))

    async def read_rest(self, store: Store, keys: Sequence[str]) -> dict[str, bytes] | None:
        """What this copy may lack of the stored map, and these other keys, all of one instant.

        None if it lacks many epochs. Unlike a scan, its cost does not grow with the shift.
        """
        first = max(len(self.epochs) - _FEW_EPOCHS // 2, 0)
        epochs = [epoch_key(number) for number in range(first, first + _FEW_EPOCHS)]
        entries = await store.read(
            keys=[*keys, *epochs, page_key(first), WATERMARK_KEY, RATE_KEY, _INDEXER_KEY],
            prefixes=[_GEOMETRY_PREFIX, _FILE_PREFIX, _REVISION_PREFIX, EXCLUSION_PREFIX],
        )
        return None if epochs[-1] in entries or page_key(first) in entries else entries

    async def packing_writes(self, store: Store, kept: int) -> dict[str, bytes | None]:
        """What replaces the oldest epochs in the store by a page. Nothing if fewer than `kept` would be left."""
        numbers = range(self.epochs.packed, self.epochs.packed + EPOCHS_A_PAGE)
        if (
            numbers.stop + kept > len(self.epochs) or self._renumbered
        ):  # Those runs follow from all before them.
            return {}
        entries = await store.read(keys=[*keys_of_epochs(numbers), epoch_key(numbers.stop)])
        keys, key_of_page = [*map(epoch_key, numbers)], page_key(numbers.start)
        if key_of_page in entries:  # An earlier commit has landed unheard.
            return {key_of_page: entries[key_of_page]}
        if epoch_key(numbers.stop) not in entries:  # The store may not know yet that the last one is closed.
            return {}
        stored = [entries[key] for key in keys]
        page = page_of(stored, [*map(self._decoded, stored)])
        return {key_of_page: msgspec.msgpack.encode(page), **dict.fromkeys(keys)}

    @property
    def revised(self) -> set[int]:
        """The numbers of the epochs that have been indexed again."""
        revisions = (revision for of_page in self._revisions_by_page.values() for revision in of_page)
        return {number for revision in revisions for number in revision.epochs}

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

    def _decoded_from_page(self, line: bytes) -> Epoch:
        epoch = self._decoded(line)
        for revision in self._revisions_by_page.get(epoch.number // EPOCHS_A_PAGE, ()):
            if epoch.number in revision.epochs:
                epoch = _revised(epoch, revision)
        return epoch

    def _take_watermark(self, mark: Watermark, now: float | None) -> None:
        known = self.watermark
        mark = replace(mark, run=self.run_for(mark.run)) if self._renumbered else mark
        if known is None or (mark.beat > known.beat and (mark.run, mark.frame) >= (known.run, known.frame)):
            self.watermark, self.heard_at = mark, now

    # Each of these three returns the numbers of the epochs that it has changed.

    def _take_epoch(self, stored: bytes) -> list[int]:
        epochs, epoch = self.epochs, self._decoded(stored)
        if epoch.number == len(epochs):
            epochs.append(epoch)
        elif (
            epoch.number >= epochs.packed
            and (held := epochs[epoch.number]).end_frame is None
            and epoch != held
        ):
            epochs[epoch.number] = epoch
        else:
            return []
        return [epoch.number]

    def _take_inherited_indexer(self, indexer: Indexer) -> list[int]:
        """An agent stores it before it packs any epoch."""
        self._inherited_indexer = indexer
        self.epochs.decode_again()
        return self._replace_recent(self.epochs.recent, self._with_indexer)

    def _take_revision(self, revision: Revision) -> list[int]:
        for index, numbers in groupby(sorted(revision.epochs), lambda number: number // EPOCHS_A_PAGE):
            self._revisions_by_page.setdefault(index, []).append(replace(revision, epochs=tuple(numbers)))
        self.epochs.decode_again()
        packed = [number for number in revision.epochs if number < self.epochs.packed]
        recent = [self.epochs[number] for number in revision.epochs if number >= self.epochs.packed]
        return packed + self._replace_recent(recent, lambda epoch: _revised(epoch, revision))

    def _replace_recent(self, epochs: Sequence[Epoch], change: Callable[[Epoch], Epoch]) -> list[int]:
        changed = [new for epoch in epochs if (new := change(epoch)) is not epoch]
        for epoch in changed:
            self.epochs[epoch.number] = epoch
        return [epoch.number for epoch in changed]

    async def follow(
        self, host: Host, store: Store, on_change: Callable[[ChangedEpochs], None] | None = None
    ) -> None:
        """Runs until cancelled. `on_change` is called after every update, with what `apply` returned."""
        async with aclosing(store.watch(PREFIX)) as updates:
            async for update in updates:
                changed = self.apply(update.entries, None if update.whole else host.now())
                if on_change:
                    on_change(changed)


def _revised(epoch: Epoch, revision: Revision) -> Epoch:
    """The same epoch, unless the revision gives it its next version."""
    if epoch.indexing.version != revision.indexing.version - 1:
        return epoch
    superseded = *epoch.superseded, (epoch.indexing, epoch.cell)
    cell, given_in = readable_cell(revision.cell), revision.cell_given_in
    if given_in is msgspec.UNSET and cell == epoch.cell:
        given_in = epoch.cell_given_in
    return replace(
        epoch, indexing=revision.indexing, cell=cell, superseded=superseded, cell_given_in=given_in
    )
