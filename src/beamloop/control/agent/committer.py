"""Carries the sequencer's changes to the witness and then to the store, in order, and the watermark with them."""

import asyncio
import itertools
from collections.abc import Iterable
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import Change
from beamloop.control.agent.witness import SEQUENCE_KEY, Entry, Witness
from beamloop.control.epoch_map import map_writes
from beamloop.control.lease import Lease
from beamloop.control.store.protocol import fits_one_commit
from beamloop.errors import Unreachable
from beamloop.model.epochs import Watermark
from beamloop.net.host import Host

CHANGES_PER_COMMIT = 8
RETRY_S = 0.03


def _next_commit(waiting: Iterable[Change]) -> tuple[list[Change], dict[str, bytes]]:
    """As many changes as the store takes at once. What it would not take must never reach the witness."""
    taken: list[Change] = []
    writes: dict[str, bytes] = {}
    for change in itertools.islice(waiting, CHANGES_PER_COMMIT):
        if not fits_one_commit(writes | change.writes):
            if not taken:
                raise Unreachable("A change to the epoch map is too large for the control store.")
            break
        taken.append(change)
        writes |= change.writes
    return taken, writes


class Committer:
    def __init__(
        self, host: Host, lease: Lease, witness: Witness, sequencer: Sequencer, sequence: int
    ) -> None:
        self.trouble: str | None = None
        self._host = host
        self._lease = lease
        self._witness = witness
        self._sequencer = sequencer
        self._first = self._next = sequence + 1
        self._due = asyncio.Event()
        self._committed = asyncio.Event()

    def beat(self) -> None:
        self._due.set()

    async def flush(self) -> None:
        """Wait until every change made so far is committed."""
        changes, newest = self._sequencer.changes, self._sequencer.changes.newest
        while changes.committed < newest:
            self.beat()
            await self._committed.wait()

    async def keep_committing(self) -> NoReturn:
        changes = self._sequencer.changes
        while True:
            if not changes.uncommitted:
                await self._due.wait()
            self._due.clear()
            taken, writes = _next_commit(changes.uncommitted)
            if writes:
                writes[SEQUENCE_KEY] = b"%d" % self._next
                await self._witnessed(Entry(self._lease.term, self._first, self._next, writes))
                self._next += 1
            await self._commit(writes, taken)
            changes.mark_committed(len(taken))
            self._committed.set()
            self._committed = asyncio.Event()

    async def _witnessed(self, entry: Entry) -> None:
        while True:
            try:
                await self._witness.save(entry)
                self.trouble = None
                return
            except Unreachable as error:
                self.trouble = f"Epochs and commands wait until two edge nodes can save them: {error}"
            await asyncio.sleep(RETRY_S)

    async def _commit(self, writes: dict[str, bytes], taken: list[Change]) -> None:
        """A watermark is dated only once the one before has landed or never will. Followers' ages rest on that."""
        unsettled = False
        while True:
            with suppress(Unreachable):
                if unsettled:
                    await self._lease.commit({})
                unsettled = True
                mark = await self._watermark(taken)
                await self._lease.commit(writes | map_writes([], mark))
                return
            await asyncio.sleep(RETRY_S)

    async def _watermark(self, taken: list[Change]) -> Watermark | None:
        """The present one, unless it may lie beyond a boundary that is not part of this commit."""
        if len(taken) < len(self._sequencer.changes.uncommitted):
            mark, made_at = (taken[-1].watermark, taken[-1].made_at) if taken else (None, 0.0)
        elif mark := self._sequencer.watermark(made_at := self._host.now()):
            try:
                await self._witness.keepers.keep(mark)
            except Unreachable as error:
                self.trouble = f"The watermark waits. {error}"
                raise
            self.trouble = None
        return mark and replace(mark, lag_s=mark.lag_s + self._host.now() - made_at)
