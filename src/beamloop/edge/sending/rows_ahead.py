"""Sends the rows and peaks of a lane's records ahead of their pixels, when those are slow to be saved.

No count or verdict needs pixels. So once a record is late, the rows of all that are unsaved go to an edge node alone,
on a connection of their own. Hits and blanks go together. That settles nothing: a block is acknowledged, or reported
lost, only as a whole. One lot is under way at a time, so lots grow when disks are slow.
"""

import asyncio
import itertools
import math
from collections import OrderedDict, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import closing
from typing import Any, NoReturn

from beamloop.config.cluster import Node
from beamloop.edge.packing import Packed, join_rows, rows_alone
from beamloop.edge.protocol import MAX_FRAMES_A_BLOCK, SYNCS_AN_ANSWER, BlockAnswers, Shortage
from beamloop.edge.sending.block import OVERHEAD_BYTES, Block
from beamloop.edge.sending.outbox import Outbox
from beamloop.errors import Refused
from beamloop.model.values import join_values
from beamloop.net.calls import expect, keep_trying
from beamloop.net.host import Connection, Host

PERIOD_S = 0.1  # Between lots, while some rows have to wait. Each costs two syncs.
ON_ITS_WAY_FACTOR = 2.5  # A record that has left is late only after so many times the usual wait.
MAX_LOT_BYTES = 4 << 20
MAX_HELD_BYTES = 256 << 20  # Beyond it, the oldest rows are dropped.
LEAST_PATIENCE_S, MOST_PATIENCE_S = 0.4, 5.0  # With a node that saves no rows, before the next is tried.
LINGER_S = 3.0  # The same node is used for so long, and an idle connection is kept.


class RowsAhead:
    """Holds the rows of each record for as long as the outbox may hold records, until they or the record are saved.

    They outlast pixels that are dropped.
    """

    def __init__(self, host: Host, outbox: Outbox, nodes: Sequence[Node], lane: int, after_s: float) -> None:
        """`nodes` is the lane's own list, in its order of preference."""
        self._host, self._outbox, self._nodes, self._lane, self._after_s = host, outbox, nodes, lane, after_s
        self._held: OrderedDict[int, Block] = OrderedDict()  # By ticket, oldest first.
        self._held_bytes = 0
        self._next_at = -math.inf
        self._patience_s = LEAST_PATIENCE_S
        self._failed_at: defaultdict[str, float] = defaultdict(lambda: -math.inf)  # By node.
        self._tickets = itertools.count()

    def add(self, block: Block, record: Packed) -> None:
        now, content = self._host.now(), rows_alone(record)
        rows = Block(block.ticket, block.run, block.info, content, content.size_bytes, block.offered_at)
        rows.tags, rows.values, rows.queued_at = block.tags, block.values, now
        self._held[rows.ticket] = rows
        self._held_bytes += rows.size_bytes + OVERHEAD_BYTES
        while (oldest := next(iter(self._held.values()))) is not rows and (
            self._held_bytes > MAX_HELD_BYTES or oldest.offered_at < now - self._outbox.held.records_kept_s
        ):
            self.discard(oldest.ticket)

    def discard(self, ticket: int) -> None:
        if rows := self._held.pop(ticket, None):
            self._held_bytes -= rows.size_bytes + OVERHEAD_BYTES

    async def run(self) -> NoReturn:
        await keep_trying(self._converse, PERIOD_S / 2)

    async def _converse(self) -> None:
        """Wait until a record is late. Then send to the best node, until it fails or nothing is late any more."""
        await self._until_due(math.inf)
        if not (node := self._best()):
            return
        try:
            async with asyncio.timeout(self._patience_s):
                connection = await self._host.connect(node.second_address, threaded=True)
            with closing(connection):
                while await self._until_due(LINGER_S) and node == self._best():
                    await self._deliver(connection, self._take())
        except Exception as error:
            self._failed_at[node.name] = self._host.now()
            if isinstance(error, TimeoutError):
                self._patience_s = min(2 * self._patience_s, MOST_PATIENCE_S)
            raise

    def _best(self) -> Node | None:
        lately = self._host.now() - LINGER_S
        takers = (
            self._nodes[at] for at in sorted({it.node for it in self._outbox.channels if it.takes_rows})
        )
        return min(takers, key=lambda it: max(self._failed_at[it.name], lately), default=None)

    async def _until_due(self, within_s: float) -> bool:
        """A slow sync makes no record late, since it would delay the rows as much."""
        end, channels = self._host.now() + within_s, self._outbox.channels
        while (now := self._host.now()) < end:
            due = math.inf
            if self._held:
                sync_s = max((channel.credit.sync_s for channel in channels if channel.in_use), default=0.0)
                due = next(iter(self._held.values())).queued_at + self._after_s + SYNCS_AN_ANSWER * sync_s
            if (due := max(due, self._next_at)) <= now:
                return True
            await asyncio.sleep(min(due - now + 1e-3, max(self._after_s, PERIOD_S / 10)))
        return False

    def _take(self) -> list[Block]:
        """The next lot. The newest are chosen first, so that results are fresh."""
        now, lot, room_bytes = self._host.now(), [], MAX_LOT_BYTES
        for rows in reversed(self._held.values()):
            if room_bytes <= 0:
                break
            if not self._outbox.left_since(rows.ticket, now - ON_ITS_WAY_FACTOR * self._after_s):
                lot.append(rows)
                room_bytes -= rows.size_bytes
        self._next_at = now + PERIOD_S * (room_bytes > 0 and len(lot) < len(self._held))
        return lot

    async def _deliver(self, connection: Connection, lot: list[Block]) -> None:
        """Raises unless all of it is saved. Rejected rows are dropped, since their records will be too."""
        began, unanswered = self._host.now(), {}
        for group in _groups(lot):
            contents: list[Any] = [rows.content for rows in group]
            tags, values = (
                b"".join(it.tags for it in group),
                join_values(it.values for it in group if it.values),
            )
            packed = join_rows(next(self._tickets), contents, self._lane, tags, values)
            unanswered[packed.message.ticket] = group
            connection.send(packed.message, *packed.payload)
        async with asyncio.timeout(self._patience_s) as patience:
            while unanswered:
                answers = expect(await connection.receive(), BlockAnswers)
                for ticket in (*answers.counted, *(ticket for ticket, _ in answers.rejected)):
                    took_s = self._host.now() - began
                    self._patience_s = min(max(3 * took_s, LEAST_PATIENCE_S), MOST_PATIENCE_S)
                    for rows in unanswered.pop(ticket):
                        self.discard(rows.ticket)
                if answers.refused:
                    raise Refused("The node cannot save rows.")
                # While its second copies are on their way, sending again would only add load.
                if answers.credit.shortage == Shortage.NETWORK and self._host.now() < began + MOST_PATIENCE_S:
                    patience.reschedule(asyncio.get_running_loop().time() + self._patience_s)


def _groups(lot: list[Block]) -> Iterator[list[Block]]:
    """The lot in the order of its frames, divided into groups that each fit one message."""
    alike = defaultdict[tuple[int, int, bool], list[Block]](list)
    for rows in sorted(lot, key=lambda it: it.ticket):
        record: Any = rows.content
        alike[rows.run, record.message.digest, bool(rows.tags)].append(rows)
    for same in alike.values():
        step = MAX_FRAMES_A_BLOCK // max(len(rows.info) for rows in same)
        yield from (same[first : first + step] for first in range(0, len(same), step))
