"""What a node with a log, at the edge or in the archive, is asked and answers.

Batches travel as the payload, back to back, in their stored form. A node only ever says what it holds. It
never says that a batch does not exist, because a disk that was rolled back looks healthy.
"""

import math
from contextlib import suppress
from typing import Annotated

import msgspec
import zstandard

from beamloop.config.members import MemberList
from beamloop.errors import Corrupt
from beamloop.model.records import BatchId, Kind
from beamloop.net.calls import Done
from beamloop.net.seal import Span
from beamloop.net.steps import Steps, in_steps
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import MAX_PAYLOAD_BYTES, Message, SelfChecking, WithPixels, checksums_of
from beamloop.storage.batch import Batch, Header, parse_all
from beamloop.storage.batchset import BatchSet

HEARTBEAT_S = 0.1
LONGEST_PAUSE_S = 1800
MAX_BATCHES_A_FETCH = 256


def pixel_spans_of(parts: list[memoryview]) -> list[Span]:
    """Of the batches of frames in these parts. No part ends within a batch's header."""
    spans, start, part_start = [], 0, 0
    with suppress(Corrupt):  # The receiver finds that too.
        for part in parts:
            while start < part_start + len(part):
                header = Header.unpack(part[start - part_start :])
                if header.trimmable_bytes:
                    spans.append((start + header.table_end, start + header.size_bytes))
                start += header.size_bytes
            part_start += len(part)
    return spans


class _WithBatches(WithPixels, SelfChecking, frozen=True):
    least_rank = Trust.CENTRE

    def batches(self, payload: memoryview) -> list[Batch]:
        return list(parse_all(payload))

    def pixel_spans(self, parts: list[memoryview]) -> list[Span]:
        return pixel_spans_of(parts)

    @in_steps
    def check(self, payload: memoryview) -> Steps[None]:
        batches = self.batches(payload)
        checksums = yield from checksums_of.steps([it.pixels for it in batches])
        for batch, checksum in zip(batches, checksums, strict=True):
            if not batch.pixels_intact(checksum):
                raise Corrupt(f"The pixels of batch {batch.header.id} fail their checksum.")


class SaveBatch(Message, frozen=True):
    """Give this batch an id, and save it on two nodes."""


class BatchSaved(Message, frozen=True):
    least_rank = Trust.CENTRE

    batch: BatchId


class CopyBatches(_WithBatches, frozen=True):
    """Sync these batches under the ids that they have. The answer is `Copied`."""

    to: str | None = (
        None  # Any node of another name refuses them. A copy that is to count as a second one has it.
    )
    compressed: bool = False  # The payload is one zstd frame. Only for a node that `expands`.

    def pixel_spans(self, parts: list[memoryview]) -> list[Span]:
        return [] if self.compressed else pixel_spans_of(parts)

    def batches(self, payload: memoryview) -> list[Batch]:
        if not self.compressed:
            return super().batches(payload)
        try:
            if zstandard.frame_content_size(payload) > MAX_PAYLOAD_BYTES:
                raise Corrupt("Compressed batches are larger than a packet may be.")
            return super().batches(memoryview(zstandard.decompress(payload)))
        except zstandard.ZstdError as error:
            raise Corrupt(f"Compressed batches are damaged: {error}") from None


class Copied(Done, frozen=True):
    settings_generation: int = (
        0  # Of the newest reduction settings that the node knows. See `control/reduction.py`.
    )


class CopyFromArchive(_WithBatches, frozen=True):
    """`CopyBatches` as an archive node may send it. An edge node leaves out control log batches that are not signed."""

    least_rank = Trust.CENTRE

    to: str | None = None


class PauseRepair(Message, frozen=True):
    """These nodes are about to restart. For so long, their absence starts no repair. It replaces an earlier pause."""

    names: tuple[str, ...]
    for_s: Annotated[float, msgspec.Meta(ge=0, le=LONGEST_PAUSE_S)]


class PauseArchiveRepair(PauseRepair, frozen=True):
    """The centre's secret is enough for this one, which only archive nodes answer."""

    least_rank = Trust.CENTRE


class FetchBatches(Message, frozen=True):
    """The answer is `Fetched`, with those that the node can read. With `pixels`, only whole ones."""

    least_rank = Trust.CENTRE

    batches: Annotated[list[BatchId], msgspec.Meta(max_length=MAX_BATCHES_A_FETCH)]
    pixels: bool = False
    rows: list[int] | None = None  # Only the rows at these places of each batch.
    patient: bool = False  # The reader wants much, and no live result waits for it.


class Fetched(Message, frozen=True):
    least_rank = Trust.CENTRE

    rest_s: float = 0.0  # A `patient` reader waits so long before it goes on, since the network is full.


class PullBatches(Message, frozen=True):
    """From the archive. The answer is `Pulled`, with those that the node can read whole."""

    least_rank = Trust.CENTRE

    batches: Annotated[list[BatchId], msgspec.Meta(max_length=MAX_BATCHES_A_FETCH)]


class Pulled(_WithBatches, frozen=True):
    least_rank = Trust.CENTRE


class FollowLog(Message, frozen=True):
    """Opens a session of `Followed` messages, at least one every `HEARTBEAT_S`."""

    least_rank = Trust.CENTRE

    have: BatchSet
    kinds: tuple[Kind, ...]
    pause_s: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    expands: bool = False  # It takes deliveries that are `compressed`.


class Followed(Message, frozen=True):
    least_rank = Trust.CENTRE

    name: str  # Of the node that answers.
    caught_up: bool
    members: MemberList | None = None  # Whenever it differs from what this session was last told.
    compressed: bool = False  # The payload continues the one zstd frame of this session.


class AskRange(Message, frozen=True):
    """Which batches of frames or outcomes have a row of this run, from `first_frame` up to `end_frame`?"""

    least_rank = Trust.CENTRE

    run: int
    first_frame: int
    end_frame: int
    end_run: int | None = None  # The run of `end_frame`, if the range goes on through later runs.
    newest_suffices: bool = False  # The answer may have `newest` in place of the batches.

    @property
    def first(self) -> tuple[int, int]:
        return self.run, self.first_frame

    @property
    def end(self) -> tuple[int, int]:
        return self.run if self.end_run is None else self.end_run, self.end_frame


class SavedFrame(msgspec.Struct, frozen=True):
    frame: int
    time_s: float
    ago_s: float = 0.0  # The node has held it for at least so long.


class InRange(Message, frozen=True):
    """All such batches that the node holds, and some of their neighbours."""

    least_rank = Trust.CENTRE

    batches: BatchSet
    unindexed: int  # So many are included only because the node has yet to read them. It does that at once.
    # Those of them that the node keeps while it reaches no other. Not even their rows are saved.
    unsaved: BatchSet = msgspec.field(default_factory=BatchSet)
    newest: SavedFrame | None = None  # Of the run. It may lie before the range.


class AskSizes(Message, frozen=True):
    least_rank = Trust.CENTRE

    batches: BatchSet


class BatchSizes(Message, frozen=True):
    """The oldest few of those asked about that the node holds whole, and the bytes that each takes."""

    least_rank = Trust.CENTRE

    sizes: list[tuple[BatchId, int]]


class Probe(Message, frozen=True):
    """Measures the round trip. The answer is `Done`."""

    least_rank = Trust.CENTRE


class AskPulse(Message, frozen=True):
    """From a node whose second copy is late: is the partner to blame, or the network?"""

    least_rank = Trust.CENTRE


class Pulse(Message, frozen=True):
    least_rank = Trust.CENTRE

    waited_s: float  # By the batch that has waited longest for this node's disk.
    stalled_s: float = math.inf  # By the oldest write or read. A disk that is only slow keeps ending them.
    behind: bool = False  # Its disk has more to write than it can, by the device's own time.


class AskHoldings(Message, frozen=True):
    least_rank = Trust.CENTRE

    archived: BatchSet | None = None  # From an archive node: what the archive now holds twice.
    # The `clock_s` of this node's last answer. It dates `archived`, however long this question was under way.
    after_s: float = -math.inf
    proof: bytes = b""  # `Membership.archive_proof`. Whoever may only read cannot give it.
    pixels_lost: BatchSet | None = (
        None  # With `archived`: trimmed batches that no node holds whole, if it knows.
    )


class Holdings(Message, frozen=True, omit_defaults=True):
    """All that the node has synced and has not since found damaged."""

    least_rank = Trust.CENTRE

    name: str  # Of the node that answers.
    batches: BatchSet
    whole: BatchSet  # Those of `batches` that it holds with their pixels, or that have none.
    # Batches of any node that the archive has lately said it holds twice. Empty for one who just said so.
    archived: BatchSet
    accepting: bool  # Whether it can store more pixels.
    pulling: bool = False  # It is an archive node that reaches the edge.
    busy: bool = False  # Fresh frames need its processor or its disk, so other work should ask for little.
    sync_s: float = 0.0  # What a commit takes however small it is, if that is long enough to matter.
    members: MemberList | None = None
    clock_s: float = 0.0  # The node's own.
    device: str = ""  # Names its file system among those of its machine.
    unreached: tuple[str, ...] = ()  # Of an archive node: the edge nodes that do not answer it.
    copied_per_s: float = 0.0  # The bytes of its second copies that partners have lately confirmed.
    # The digest of its `EarlierStock`. Unset until it has one, and from an older release.
    earlier: str | msgspec.UnsetType = msgspec.UNSET
    failed: bool = False  # Its disk has. It gives what it can still read, but counts as no copy.
    takes_rows: bool = False  # It can store more rows, whether or not it is `accepting`.
    narrow: bool = False  # Its second copies have lately had to wait for the network.
    expands: bool = False  # It takes `CopyBatches` that are `compressed`.
    # Batches whose second copies it has put off, so that none of them is acknowledged.
    deferred: BatchSet = msgspec.field(default_factory=BatchSet)
    under_way: BatchSet = msgspec.field(default_factory=BatchSet)  # It is saving these twice just now.
    alone: BatchSet = msgspec.field(default_factory=BatchSet)  # These wait for repair to copy them.
    spare_bytes: float = math.inf  # What it can still take before it trims.
    pixels_lost: BatchSet | None = None  # As the archive has lately said. None if it has not.
    pixels_lost_before: BatchSet | None = None  # In that case, as it last said, however long ago.
    only_for_hits: bool = False  # Its disk has no room to spare for near misses.


class AskEarlier(Message, frozen=True):
    """`EarlierStock` is the answer."""

    least_rank = Trust.CENTRE


class EarlierPart(msgspec.Struct, frozen=True):
    """A node's folder of an earlier experiment."""

    experiment: str
    identity: str
    batches: BatchSet
    whole: BatchSet
    members: MemberList
    addresses: dict[str, str] = {}  # Of the experiment's nodes of this tier, by name.


class EarlierStock(Message, frozen=True):
    least_rank = Trust.CENTRE

    digest: str
    parts: tuple[EarlierPart, ...] = ()
    deleted: tuple[str, ...] = ()  # The identities of those that were deleted on its machine.


class EarlierHeld(Message, frozen=True):
    """What a node holds of an earlier experiment. This and the next two belong to a session of `OpenEarlier`."""

    least_rank = Trust.CENTRE

    batches: BatchSet
    whole: BatchSet
    room_bytes: int  # What it may still be given.


class EarlierBatches(Message, frozen=True):
    """The payload is batches, back to back."""

    least_rank = Trust.CENTRE


class EarlierTaken(Message, frozen=True):
    """The answer that batches of an earlier experiment are synced."""

    least_rank = Trust.CENTRE

    room_bytes: int
