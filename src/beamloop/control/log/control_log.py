"""A second record of the epoch map and the commands, in the edge nodes' two-copy log.

Each change is logged before it is committed, so the control log knows all that the store ever held.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import aclosing, closing, suppress
from dataclasses import replace

import msgspec
import numpy as np

from beamloop.config.cluster import Node
from beamloop.config.members import MemberList
from beamloop.control.log.contents import SEQUENCE_KEY, ControlLogContents, Entry
from beamloop.control.log.forgotten import FILE_NAME, Forgotten, Place
from beamloop.control.log.watermarks import Kept, WatermarkQuorum
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, Author, BatchId, Kind, Records
from beamloop.net.checked_file import decode_lines, encode_line
from beamloop.net.host import Host
from beamloop.storage.batch import Lot
from beamloop.storage.batchset import BatchSet
from beamloop.storage.client import LogClient, follow
from beamloop.storage.copies import enough_answered
from beamloop.storage.frame_range import RangeReader
from beamloop.storage.streams import of_streams, stream_kind

__all__ = ["SEQUENCE_KEY", "ControlLog", "ControlLogContents", "Entry", "as_records"]

log = logging.getLogger(__name__)

HEDGE_AFTER_S = 0.04  # The watermark waits for each entry, and one that is saved twice costs little.
WAIT_FOR_ALL_S = 0.3
GIVE_UP_S = 10.0  # Without progress. The log of a whole shift takes longer to read.
RETRY_S = 0.05
REMEMBERED_ENTRIES = 500  # Of those that the store holds. It forgets older ones when it has twice as many.
_BEFORE_ALL: Place = (0, 0, 0)  # The records of other authors count here, so they are forgotten first.
_ENTRIES_A_TURN = 500  # Then the other tasks run: an agent must renew its lease while it reads.


def as_records(entry: Entry) -> Records:
    rows = np.frombuffer(msgspec.msgpack.encode(entry), ROW_TYPE[Kind.CONTROL_LOG])
    return Records(Kind.CONTROL_LOG, Author.AGENT, rows, np.empty(0, DETAIL_TYPE[Kind.CONTROL_LOG]))


_DECODER = msgspec.msgpack.Decoder(Entry)


class ControlLog:
    """With no edge nodes, as when the control plane is tried alone, it keeps nothing."""

    def __init__(self, host: Host, edges: Sequence[Node]) -> None:
        self._host = host
        self._edges = edges
        self._log = LogClient(host, edges)
        self.keepers = WatermarkQuorum(host, edges)
        self.served_an_agent: dict[str, bool] = {}  # By edge node: since its process began, when last asked.
        self.founded: dict[str, bool] = {}  # By edge node: whether the experiment began in its folder.
        self.is_copy: dict[str, bool | None] = {}  # By edge node: see `FolderOrigin`.
        self.restarted_since: float | None = None  # As that node has said.
        self._testimony = ControlLogContents()
        self._read = BatchSet()
        self._batches: dict[Place, BatchSet] = {}  # Those of `_read` whose entries may yet be forgotten.
        self._progress_at = -math.inf  # When a node last sent entries, and had more.

    @property
    def members(self) -> MemberList:
        """As far as it has been read."""
        return self._testimony.members

    async def save(self, entry: Entry) -> None:
        """Returns once it is on two disks. Raises `Unreachable` otherwise."""
        if self._edges:
            await self._log.save(as_records(entry), HEDGE_AFTER_S)
            self._testimony.add(entry)

    async def gather(
        self, patience_s: float = WAIT_FOR_ALL_S, *, whole: bool = True
    ) -> tuple[ControlLogContents, list[str]]:
        """Reads all edge nodes but at most one, so one of any two copies. Also returns the names of the silent ones.

        Unless it must be `whole`, a dispensable failure domain may be silent. Any entry may then be missing, but the
        kept watermark still shows how far the store has come. Raises `Unreachable` if too few answer.
        """
        while True:
            read = self._read
            silent = await self._with_most(self._read_all, patience_s, whole)
            if self._read is not read:  # It has begun again meanwhile.
                continue
            if not self._testimony.needs_whole_log:
                return self._testimony, silent
            self.read_whole_again()

    async def resume(self) -> None:
        """Go on from the summary that `forget_old` has saved, if it can be read. Call it before anything else."""
        with suppress(OSError, BeamloopError):
            content = await self._host.offload(self._host.disk.read, FILE_NAME)
            for forgotten in decode_lines(content, Forgotten):
                self._testimony, self._read = ControlLogContents(forgotten), forgotten.batches.copy()

    async def forget_old(self, stored: int) -> None:
        """Forget the entries that lie far before this sequence number, which the open store has reached."""
        before = self._testimony
        if stored < before.forgotten.base[2] + 2 * REMEMBERED_ENTRIES:
            return
        self._testimony = before.without_entries_before(stored - REMEMBERED_ENTRIES, self._batches)
        if (forgotten := self._testimony.forgotten) is not before.forgotten:
            self._batches = {place: its for place, its in self._batches.items() if place >= forgotten.base}
            with suppress(OSError):  # The next start then reads more.
                await self._host.offload(self._host.disk.replace, FILE_NAME, encode_line(forgotten))

    def read_whole_again(self) -> None:
        """The next `gather` reads all, as that of a new agent would. What an earlier one returned stays so."""
        log.info("reading the whole control log")
        before, self._testimony = self._testimony, ControlLogContents()
        self._testimony.highest_term, self._testimony.members = before.highest_term, before.members
        self._read, self._batches = BatchSet(), {}

    def unread(self, batches: BatchSet) -> BatchSet:
        """Those of them that belong to the control log, and that `gather` has not brought."""
        return of_streams(batches, lambda stream: stream_kind(stream) == Kind.CONTROL_LOG) - self._read

    async def read_archive(self, archives: Sequence[Node]) -> None:
        """Add what only they hold. No edge node has checked that, so it is for exports, and never for an agent."""

        def take(lot: Lot) -> None:
            if lot.records.run == Author.AGENT:
                for rows in np.split(lot.records.rows, np.cumsum(lot.n_rows)[:-1]):
                    self._take(replace(lot.records, rows=rows))

        with (
            closing(LogClient(self._host, archives)) as centre,
            closing(RangeReader(self._host, archives, partial=True)) as reader,
        ):
            held = {name: self.unread(it.batches) for name, it in (await centre.holdings()).items() if it}
            await reader.read(held, take)

    async def fence(self, term: int, seal: bytes) -> None:
        """Enough edge nodes refuse lower terms from now on, so no such agent can commit again.

        If another store has claimed this term or a later one, `ControlLogContents.highest_term` rises above it.
        """

        async def fence(node: Node) -> None:
            self._hear(node, kept := await self.keepers.fence(node.name, term, seal))
            if kept.seal != seal:
                self._testimony.highest_term = max(self._testimony.highest_term, term + 1)

        await self._with_most(fence, 0.0, whole=False)

    def close(self) -> None:
        self._log.close()
        self.keepers.close()

    async def _with_most(
        self, ask: Callable[[Node], Awaitable[None]], patience_s: float, whole: bool
    ) -> list[str]:
        def is_enough(silent: Collection[str]) -> bool:
            may_spare = not whole and 1 < len(silent) < len(edges)
            return enough_answered(silent, self._testimony.kept.dispensable if may_spare else ())

        members = self._host.membership.members
        while True:
            edges = (known := members.known).read(self._edges)
            silent = await self._with_each(edges, ask, patience_s, is_enough)
            # An answer may have named other nodes, or a batch may have moved to one that was read before.
            if members.known is known:
                break
        if not is_enough(silent):
            raise Unreachable(f"It waits for all but one of the edge nodes {', '.join(silent)}.")
        return silent

    async def _with_each(
        self,
        edges: Sequence[Node],
        ask: Callable[[Node], Awaitable[None]],
        patience_s: float,
        is_enough: Callable[[Collection[str]], bool],
    ) -> list[str]:
        """Returns the names of those that did not answer. Those that can be done without get only `patience_s`."""
        silent = {node.name: node for node in edges}
        began, members = self._host.now(), self._host.membership.members
        known = members.known

        def deadline() -> float:
            return began + patience_s if is_enough(silent) else max(began, self._progress_at) + GIVE_UP_S

        async def keep_asking(node: Node) -> None:
            while node.name in silent:
                with suppress(BeamloopError):
                    await ask(node)
                    del silent[node.name]
                await asyncio.sleep(RETRY_S)

        async with asyncio.TaskGroup() as tasks:
            asking = [tasks.create_task(keep_asking(node)) for node in edges]
            # An answer may tell that the silent ones are retired. The caller then asks again.
            while silent and self._host.now() <= deadline() and members.known is known:
                await asyncio.sleep(RETRY_S / 5)
            for task in asking:
                task.cancel()
        return list(silent)

    def _hear(self, node: Node, kept: Kept) -> None:
        testimony, self.served_an_agent[node.name] = self._testimony, kept.served_an_agent
        self.founded[node.name], self.is_copy[node.name] = kept.founded, kept.is_copy
        if kept.founded:
            self.restarted_since = kept.restarted_since
        testimony.hear(kept.marked)
        testimony.highest_term = max(testimony.highest_term, kept.term)

    async def _read_all(self, node: Node) -> None:
        self._hear(node, await self.keepers.ask(node.name))
        async with aclosing(follow(self._host, node, self._read, [Kind.CONTROL_LOG])) as deliveries:
            async for delivery in deliveries:
                for count, (batch, records) in enumerate(delivery.batches, 1):
                    if count % _ENTRIES_A_TURN == 0:
                        await asyncio.sleep(0)
                    if records.run != Author.AGENT:
                        self._batches.setdefault(_BEFORE_ALL, BatchSet()).add(batch)
                    elif batch not in self._read:
                        self._take(records, batch)
                    self._read.add(batch)
                if delivery.caught_up:
                    return
                if delivery.batches:
                    self._progress_at = self._host.now()

    def _take(self, records: Records, batch: BatchId | None = None) -> None:
        try:
            self._testimony.add(entry := _DECODER.decode(records.rows.tobytes()))
            if batch and entry.may_be_forgotten:
                self._batches.setdefault(entry.place, BatchSet()).add(batch)
        except ValueError as error:
            log.warning("An entry of the witness cannot be read, and counts as lost: %s", error)
