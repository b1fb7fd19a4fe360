"""Which archive node pulls what, and what the edge may be told is safe. No I/O."""

from collections.abc import Iterable, Iterator, Sequence

from beamloop.model.records import BatchId
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH
from beamloop.storage.streams import of_streams, writer_place

MAX_FETCH_BYTES = 16 << 20  # Each fetch costs both nodes many turns at the GIL, whatever its size.
FETCHES_A_WINDOW = 4
WINDOWS_CLAIMED = (
    4  # More would keep two nodes pulling the same batches long after their shares have changed.
)


def share_of(name: str, nodes: Sequence[str], pullers: Sequence[str], batches: BatchSet) -> BatchSet:
    """Whole streams, dealt out by their writers among `nodes`. Those of a node that does not pull are dealt again.

    `pullers` are those that reach the edge node with these batches. No other stream moves when one drops out.
    Nodes that disagree on `pullers` only pull twice, or late.
    """

    def puller(stream: int) -> str:
        lap, seat = divmod(writer_place(stream), len(nodes))
        return nodes[seat] if nodes[seat] in pullers else pullers[(lap + seat) % len(pullers)]

    return of_streams(batches, lambda stream: puller(stream) == name)


def fetches_for(
    sizes: Iterable[tuple[BatchId, int]], window_bytes: float
) -> Iterator[tuple[list[BatchId], int]]:
    """The batches of the next few fetches, and the size of each. Small batches go together."""
    fetch_bytes, left_bytes = (
        min(window_bytes / FETCHES_A_WINDOW, MAX_FETCH_BYTES),
        WINDOWS_CLAIMED * window_bytes,
    )
    batches: list[BatchId] = []
    total_bytes = 0
    for batch, size_bytes in sizes:
        if batches and (total_bytes + size_bytes > fetch_bytes or len(batches) == MAX_BATCHES_A_FETCH):
            yield batches, total_bytes
            if (left_bytes := left_bytes - total_bytes) <= 0:
                return
            batches, total_bytes = [], 0
        batches.append(batch)
        total_bytes += size_bytes
    if batches:
        yield batches, total_bytes
