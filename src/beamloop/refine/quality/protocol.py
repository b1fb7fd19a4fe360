"""What brokers ask of the ledger and of workers in order to merge a data set."""

from typing import Annotated

import msgspec
import numpy as np

from beamloop.config.members import MemberList
from beamloop.model.completeness import Aim
from beamloop.model.exclusions import Spans
from beamloop.model.quality import Quality
from beamloop.model.records import BatchId, Table
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Message

ASK_EVERY_S = 0.5
CALL_TIMEOUT_S = 5.0
MAX_DATA_SETS = 8  # That are merged at once. Further ones take turns with them.
MTZ_BYTES_IN_BODY = 15 << 20  # A larger file travels as the payload of its message.
IDLE_JOB_EVERY_S = 5.0  # An idle worker is sent an empty job so often, which shows that both ends are alive.
JOB_TIMEOUT_S = 60.0  # Then the worker's session ends. The first job on a machine compiles the integrator.

# The fields of an ENTRY that decide a frame's intensities. If one changes, the frame is integrated again.
IDENTITY = np.dtype([("frame", "<i8"), ("checksum", "<u4"), ("outcome_checksum", "<u4"), ("tag", "u1")])
LISTED = np.dtype([*IDENTITY.descr, ("stream", "<i8"), ("sequence", "<u4"), ("row", "<u4")])
# The number of its indexed frames that have pixels, and a digest of their IDENTITYs.
WINDOW = np.dtype([("count", "<i4"), ("digest", "<u8")])
# An epoch of a data set, with a digest of its `EpochVersion` and one of its WINDOWs. All ledgers give the same.
EPOCH_ROW = np.dtype([("number", "<u4"), ("count", "<u4"), ("version", "<u8"), ("content", "<u8")])
BLOCK_EPOCHS = 256  # A plan has one digest for so many epochs.
MAX_BLOCKS_ASKED = 64

_Number = Annotated[int, msgspec.Meta(ge=0)]


class EpochVersion(msgspec.Struct, frozen=True):
    """One indexing version of one epoch."""

    number: _Number
    run: int
    version: int
    tags: tuple[int, ...]  # The data set's number for each of the epoch's tags.
    left_out: Spans = ()  # With other stretches left out, the epoch is merged anew.
    digest: int = 0  # Likewise with another geometry or cell.


class Question(msgspec.Struct, frozen=True):
    aim: Aim
    tag: int | None  # The data set's number for the aim's tag. None: all frames.
    mtz: bool


class Anchor(msgspec.Struct, frozen=True):
    """The first indexed frames of a window. A sample's earliest ones decide the indexing of all its data sets."""

    epoch: EpochVersion
    window: _Number
    frames: _Number
    digest: int  # The window's.


class Extent(msgspec.Struct, frozen=True):
    """Stands for all EPOCH_ROWs of a data set up to one epoch."""

    last_epoch: int = -1
    versions: int = 0  # Their sum, in 64 bits.
    contents: int = 0  # Likewise.

    @classmethod
    def of(cls, rows: Table) -> "Extent":
        last_epoch = int(rows["number"][-1]) if len(rows) else -1
        return cls(last_epoch, int(rows["version"].sum()), int(rows["content"].sum()))


def block_digests(rows: Table) -> Table:
    """For each block of epochs, up to the last of these EPOCH_ROWs, the sum of its digests. 0 if it has no row."""
    sums = np.append(np.uint64(0), np.cumsum(rows["version"] + rows["content"]))
    blocks = int(rows["number"][-1]) // BLOCK_EPOCHS + 1 if len(rows) else 0
    return np.diff(sums[np.searchsorted(rows["number"], BLOCK_EPOCHS * np.arange(blocks + 1, dtype="<u4"))])


class Plan(msgspec.Struct, frozen=True):
    """A data set as the ledger sees it now, and what people want to know about it."""

    key: str
    cell: str
    epoch: int  # Its first.
    tags: tuple[str, ...]  # A tag's number is its place here.
    extent: Extent
    blocks: bytes  # Its `block_digests`. A broker asks for the rows of those that it does not know.
    questions: list[Question]
    at_s: float  # By the ledger's clock.
    anchors: tuple[Anchor, ...] = ()


class Figures(msgspec.Struct, frozen=True):
    integrated: int = 0  # Frames.
    broken: int = 0
    quality: Quality | None = None
    reason: str = ""  # Why there is no `quality` or no `mtz`, or why no more is merged.
    mtz: bytes = b""
    is_settled: bool = True  # All frames held are merged, against the reference that follows from them.


def body_and_payload(mtz: bytes) -> tuple[bytes, bytes]:
    """One of the two is the file, and the other is empty."""
    return (mtz, b"") if len(mtz) <= MTZ_BYTES_IN_BODY else (b"", mtz)


class AskDataSetPlans(Message, frozen=True):
    """The answer is `DataSetPlans`. Only the active ledger gives it."""

    least_rank = Trust.CENTRE

    broker: str
    # The key and an epoch of each data set that it merges. So a ledger that restarts leaves them where they are.
    held: Annotated[dict[str, _Number], msgspec.Meta(max_length=MAX_DATA_SETS)]
    has_workers: bool = True
    polarisation: float = 1.0  # That of its cluster file.


class DataSetPlans(Message, frozen=True):
    """All that this broker is to merge."""

    least_rank = Trust.CENTRE

    plans: list[Plan]
    members: MemberList


class AskEpochRows(Message, frozen=True):
    """The answer is `Done`, with an EPOCH_ROW for each epoch of the data set in these blocks, in their order."""

    least_rank = Trust.CENTRE

    key: str  # These two as in the plan.
    epoch: _Number
    blocks: Annotated[list[_Number], msgspec.Meta(max_length=MAX_BLOCKS_ASKED)]


class AskEpochLayout(Message, frozen=True):
    least_rank = Trust.CENTRE

    epoch: EpochVersion


class EpochLayout(Message, frozen=True):
    """What the integrator needs to know of an epoch."""

    least_rank = Trust.CENTRE

    geometry: str
    distance_mm: float | None
    cell: str
    overruled_ev: tuple[float, float]  # As `science.energies.own_energies` takes it.


class AskEpochWindows(Message, frozen=True):
    least_rank = Trust.CENTRE

    number: _Number
    tags: tuple[str, ...]  # As in the plan.


class EpochWindows(Message, frozen=True):
    """The payload has a WINDOW for each one-second window."""

    least_rank = Trust.CENTRE

    epoch: EpochVersion
    version: int  # These two as in its EPOCH_ROW.
    content: int


class AskIndexedFrames(Message, frozen=True):
    """The answer is `Done`, with a LISTED for each of those frames of one window, in their order."""

    least_rank = Trust.CENTRE

    epoch: EpochVersion
    window: _Number


class MergedFigures(Message, frozen=True):
    """The answer to one question of a plan. `Done` is the reply."""

    least_rank = Trust.CENTRE

    broker: str
    key: str
    extent: Extent  # The figures rest on no frame outside it.
    at_s: float  # As in the plan.
    is_whole: bool  # It had dealt with every frame of that extent.
    question: Question
    figures: Figures


class OfferIntegration(Message, frozen=True):
    """A worker opens a session with it, and then answers each `IntegrateHits` with `IntegratedHits`."""

    least_rank = Trust.WORKER


class StoredHits(msgspec.Struct, frozen=True, array_like=True):
    """Indexed frames of one batch. `rows` and the lists after it have an item for each."""

    batch: BatchId
    holders: list[str]  # The addresses of archive nodes.
    rows: list[int]
    frames: list[int]
    tags: list[int]
    crystals: list[bytes]  # CRYSTAL.
    ticket: bytes = b""  # Lets the worker read these rows, and no others.


class IntegrateHits(Message, frozen=True):
    """The worker reads the peaks and pixels from the archive itself."""

    least_rank = Trust.WORKER

    run: int = 0
    stored: list[StoredHits] = []
    layout: EpochLayout | None = None  # None: the last one of this session.


class IntegratedHits(Message, frozen=True):
    """The payload is a MessagePack list with the `Intensities` of each hit that was tried and did not break."""

    least_rank = Trust.WORKER

    untried: list[int] = []  # Frames.
    trouble: str = ""  # Why.


class Hit(msgspec.Struct, frozen=True):
    frame: int
    tag: int
    photon_ev: float  # As its row has it.
    peaks: bytes  # PEAK.
    crystals: bytes  # CRYSTAL.
    pixels: bytes  # Compressed.


class Job(msgspec.Struct, frozen=True):
    """What a worker gives its child."""

    layout: EpochLayout
    run: int
    hits: list[Hit]
