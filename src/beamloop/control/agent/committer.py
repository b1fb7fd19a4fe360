"""Carries the sequencer's changes to the control log and then to the store, in order, and the watermark with them."""

import asyncio
import itertools
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from beamloop.control.agent.inheritance import Uncommitted
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import HEAD_KEY, Change, decode_head
from beamloop.control.epoch_map import map_writes
from beamloop.control.lease import Lease
from beamloop.control.log.contents import SEQUENCE_KEY, Entry
from beamloop.control.log.control_log import ControlLog
from beamloop.control.log.watermarks import Follows
from beamloop.control.store.protocol import fits_one_commit
from beamloop.errors import Unreachable
from beamloop.model.epochs import Watermark
from beamloop.model.writer_times import WriterClock
from beamloop.net.host import Host
from beamloop.storage.copies import Domain

CHANGES_PER_COMMIT = 8
RETRY_S = 0.03
NOTE_EVERY_S = 0.5
PROBE_EVERY_S = 0.2
SLOWEST_COMMIT_S = 10.0  # A longer one has met an outage, and says nothing of the next.


def _next_commit(waiting: Iterable[Change]) -> tuple[list[Change], dict[str, bytes]]:
    """As many changes as the store takes at once. What it would not take must never reach the control log."""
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


class Stored(NamedTuple):
    """What the store held when a tenure began."""

    sequence: int  # Of the last logged entry.
    opened: int  # See `Entry.opened`.
    head: bytes | None


class Committer:
    def __init__(
        self, host: Host, lease: Lease, control_log: ControlLog, sequencer: Sequencer, stored: Stored
    ) -> None:
        self.trouble: str | None = None
        self.commit_s = 0.0  # What the latest commit took.
        self._host = host
        self._lease = lease
        self._clock = WriterClock(host.now, host.random.getrandbits(63))
        self._control_log = control_log
        self._sequencer = sequencer
        self._first = self._next = stored.sequence + 1
        self._opened = stored.opened
        self._stored = stored.sequence, stored.head  # After the latest commit.
        self._under_way = 0  # The changes in the next, which may have landed unheard.
        self._begun = self._done = 0  # Commits.
        self._newest: tuple[int, Watermark] | None = None  # Committed, with the last entry before it.
        # As the next watermarks say. The store's head has them.
        self._dispensable = tuple(
            it for it in decode_head(stored.head).dispensable if it in sequencer.head.dispensable
        )
        self._marked_in = 0  # The latest commit whose watermark was kept.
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

    async def confirm_leadership(self) -> None:
        """Wait for a commit that begins after this call. Both the store and the edge nodes must allow it."""
        wanted = self._begun + 1
        while self._done < wanted:
            self.beat()
            await self._committed.wait()

    def uncommitted(self) -> list[Uncommitted]:
        """All that the sequencer has seen up to now, for each state that this tenure can have left the store in."""
        self._sequencer.on_head_changed(now := self._host.now())
        changes = [it._replace(made_at=it.made_at - now) for it in self._sequencer.changes.uncommitted]
        offers = [Uncommitted(*self._stored, changes)]
        if landed := self._under_way:
            offers.append(
                Uncommitted(self._stored[0] + 1, changes[landed - 1].writes[HEAD_KEY], changes[landed:])
            )
        return offers

    async def keep_noting(self) -> NoReturn:
        """The keepers' files are not archived, so the control log also gets the watermark now and then."""
        noted = None
        while True:
            await asyncio.sleep(NOTE_EVERY_S)
            if self._newest:
                sequence, mark = self._newest
                if (place := (mark.run, mark.frame, mark.captured)) != noted:
                    with suppress(Unreachable):
                        await self._control_log.save(self._entry(sequence, 0, map_writes([], mark)))
                        noted = place

    async def keep_choosing_dispensable(self) -> NoReturn:
        """Lets the store be opened without a failure domain: see `watermarks`.

        A successor must not rely on such a domain alone either. So it is in the head before any watermark names it,
        and stays there until one that does not has been kept.
        """
        sequencer, head = self._sequencer, self._sequencer.head
        while True:
            await asyncio.sleep(PROBE_EVERY_S)
            wanted = await self._control_log.keepers.choose_dispensable(head.dispensable)
            if wanted == head.dispensable == self._dispensable or sequencer.timeline.epoch is None:
                continue
            head.dispensable = tuple(dict.fromkeys((*wanted, *head.dispensable)))
            sequencer.on_head_changed(self._host.now())
            await self.flush()
            self._dispensable, begun = wanted, self._begun
            while self._marked_in <= begun:
                await self.confirm_leadership()
            if head.dispensable != wanted:
                head.dispensable = wanted
                sequencer.on_head_changed(self._host.now())

    async def keep_committing(self) -> NoReturn:
        changes = self._sequencer.changes
        await self._confirm_start()
        while True:
            if not changes.uncommitted:
                await self._due.wait()
            self._due.clear()
            self._begun, began = self._begun + 1, self._host.now()
            taken, writes = _next_commit(changes.uncommitted)
            self._under_way = len(taken)
            if writes:
                writes[SEQUENCE_KEY] = b"%d" % self._next
                await self._logged(self._entry(self._first, self._next, writes))
                self._next += 1
            await self._commit(writes, taken)
            changes.mark_committed(len(taken))
            self._stored, self._under_way = (self._next - 1, writes.get(HEAD_KEY, self._stored[1])), 0
            self._done, self.commit_s = self._done + 1, min(self._host.now() - began, SLOWEST_COMMIT_S)
            self._committed.set()
            self._committed = asyncio.Event()

    def _entry(self, first: int, sequence: int, writes: dict[str, bytes]) -> Entry:
        return Entry(self._lease.term, first, sequence, writes, self._opened, self._host.unix_time())

    async def _confirm_start(self) -> None:
        """The tenure began by reading the store. If a successor had written by then, its first entry would mislead."""
        while True:
            with suppress(Unreachable):
                await self._keep(None)
                return await self._lease.commit({})
            await asyncio.sleep(RETRY_S)

    async def _logged(self, entry: Entry) -> None:
        while True:
            try:
                await self._control_log.save(entry)
                self.trouble = None
                return
            except Unreachable as error:
                self.trouble = f"Epochs and commands wait until two edge nodes can save them: {error}"
            await asyncio.sleep(RETRY_S)

    async def _commit(self, writes: dict[str, bytes], taken: list[Change]) -> None:
        """A watermark is dated only once the one before has landed or never will. Followers' ages rest on that."""
        unsettled, dispensable = False, self._dispensable
        # A try may have landed unheard, so no later one goes back to an older watermark.
        mark, made_at = (taken[-1].watermark, taken[-1].made_at) if taken else (None, 0.0)
        while True:
            with suppress(Unreachable):
                if unsettled:
                    await self._lease.commit({})
                unsettled = True
                if len(taken) < len(self._sequencer.changes.uncommitted):
                    # The present one may lie beyond a boundary that is not in this commit.
                    await self._keep(mark, dispensable)
                else:
                    await self._keep(
                        present := self._sequencer.watermark(now := self._host.now()), dispensable
                    )
                    mark, made_at = present, now
                self._marked_in = self._begun if mark else self._marked_in
                times = self._clock.times()
                dated = mark and replace(mark, lag_s=mark.lag_s + self._host.now() - made_at, times=times)
                await self._lease.commit(writes | map_writes([], dated))
                if dated:
                    self._clock.note_landed(dated.beat)
                    self._newest = self._next - 1, dated
                return
            await asyncio.sleep(RETRY_S)

    async def _keep(self, mark: Watermark | None, dispensable: tuple[Domain, ...] = ()) -> None:
        """Have edge nodes keep the watermark.

        It precedes every commit and follows its entry, so an agent that is fenced off has logged all it did.
        """
        try:
            committed_beat = self._newest[1].beat if self._newest else 0
            follows = Follows(self._opened, self._next - 1, self._lease.term) if mark else None
            await self._control_log.keepers.keep(
                mark, self._lease.term, committed_beat, follows, dispensable, self._sequencer.head.dispensable
            )
        except Unreachable as error:
            self.trouble = f"New frames cannot be assigned to their setting yet. {error}"
            raise
        self.trouble = None
