"""Which archive node pulls what, and what the edge may be told is safe. No I/O."""

from collections.abc import Iterable, Iterator, Sequence

from beamloop.model.records import BatchId
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import MAX_BATCHES_A_FETCH
from beamloop.storage.streams import of_streams, writer_place

MAX_FETCH_BYTES = 16 << 20  # Each fetch costs both nodes many turns at the GIL, whatever its size.
FETCHES_A_WINDOW = 4
NEWEST_BATCHES = 64
WINDOWS_CLAIMED = (
    4  # More would keep two nodes pulling the same batches long after their shares have changed.
)


def share_of(name: str, nodes: Sequence[str], pullers: Sequence[str], batches: BatchSet) -> BatchSet:
    """Whole streams, dealt out by their writers among `nodes`. Those of a node that does not pull are dealt again.

    `pullers` are those that reach the edge node with these batches. No other stream moves when one drops out.
    Nodes that disagree on `pullers` only pull twice, or late.
    """
    return of_streams(batches, lambda stream: _puller_of(stream, nodes, pullers) == name)


def relief_by(
    name: str, nodes: Sequence[str], pullers: Sequence[str], lacking: BatchSet, overdue: BatchSet
) -> BatchSet:
    """What this node pulls of the `lacking` batches of others: streams with `overdue` ones go to those who have none.

    The owner of such a stream goes on from its oldest batch, and the other from its newest, until they meet. So when
    all nodes are behind, as after an outage, none is idle and hardly a batch crosses the link twice.
    """
    late = {_puller_of(stream, nodes, pullers) for stream in overdue.bounds}
    if name in late:
        return BatchSet()
    prompt = [it for it in pullers if it not in late]
    return share_of(name, nodes, prompt, of_streams(lacking, overdue.bounds.__contains__))


def newest_of(batches: BatchSet) -> BatchSet:
    """The end of each stream."""
    ends = {stream: bounds[-2:] for stream, bounds in batches.bounds.items()}
    return BatchSet({it: [max(first, end - NEWEST_BATCHES), end] for it, (first, end) in ends.items()})


def _puller_of(stream: int, nodes: Sequence[str], pullers: Sequence[str]) -> str:
    lap, seat = divmod(writer_place(stream), len(nodes))
    return nodes[seat] if nodes[seat] in pullers else pullers[(lap + seat) % len(pullers)]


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
