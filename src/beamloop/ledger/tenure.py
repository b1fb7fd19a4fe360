"""What a ledger does while it holds the lease: catch up with its predecessor, then publish and give out work.

Its commits go one at a time, each computed after the one before has landed. Viewers see nothing else.
"""

import asyncio
import logging
from contextlib import suppress
from typing import NoReturn

from beamloop.control.lease import Lease
from beamloop.control.store import Store, Update
from beamloop.errors import Unreachable
from beamloop.ledger import published
from beamloop.ledger.accounts import Accounts
from beamloop.ledger.floor import PROGRESS_KEY, Floor
from beamloop.ledger.publisher import Publisher
from beamloop.net.host import Host
from beamloop.refine.dispatch import Dispatcher

log = logging.getLogger(__name__)

RETRY_S = 0.02
COMMIT_WITHIN_S = 0.06  # A commit follows each watermark, or this much silence.
PENDING_EVERY_S = 0.5
GIVE_UP_OWED_S = 0.7  # After this, a published batch that no answering node holds is not waited for.


class Tenure:
    def __init__(
        self, host: Host, store: Store, address: str, accounts: Accounts, floor: Floor, dispatcher: Dispatcher
    ) -> None:
        self.active = False
        self._host = host
        self._store = store
        self._accounts = accounts
        self._floor = floor
        self._dispatcher = dispatcher
        self._publisher = Publisher(accounts.tally, accounts.judge, accounts.clock, floor, address)

    async def serve(self, lease: Lease) -> None:
        await self._succeed()
        while self._floor.unwritten:
            await lease.commit(writes := self._publisher.prepare_repair(self._accounts.reports.counted()))
            self._publisher.committed(writes)
        self._publisher.begin(lease.term)
        self.active, self._accounts.on_change = True, self._publisher.note
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._dispatcher.run())
                tasks.create_task(self._keep_noting_dispatch())
                await self._keep_publishing(lease)
        finally:
            self.active, self._accounts.on_change = False, None

    async def _succeed(self) -> None:
        """Wait until all that was published before is included here. The predecessor is fenced by now."""
        accounts = self._accounts
        entries = await self._store.scan(published.PREFIX, PROGRESS_KEY)
        self._floor.hear(Update(dict(entries), whole=True))
        progress = self._floor.progress
        accounts.following.vouch(progress.counted)
        give_up_at = self._host.now() + GIVE_UP_OWED_S
        while True:
            accounts.fold()
            owed, late = accounts.reports.owed(), self._host.now() > give_up_at
            complete = not owed or (late and accounts.following.caught_up())
            # A map read from the store may be behind the agent's, until the agent is heard.
            complete &= late or accounts.map.heard_at is not None
            if complete and self._publisher.covers_floor() and not accounts.tally.waits_for_pages():
                break
            await asyncio.sleep(RETRY_S)
        if owed:
            log.error("%d published batches are on no edge node that answers", len(owed))
        accounts.tally.expire(progress.expired)

    async def _keep_publishing(self, lease: Lease) -> NoReturn:
        accounts = self._accounts
        while True:
            accounts.map.changed.clear()
            accounts.fold()
            writes = self._publisher.prepare(accounts.reports.counted(), self._host.now())
            try:
                await lease.commit(writes)
            except Unreachable as error:
                log.debug("results are not published: %s", error)
                await asyncio.sleep(RETRY_S)
                continue
            self._publisher.committed(writes)
            with suppress(TimeoutError):
                async with asyncio.timeout(COMMIT_WITHIN_S):
                    await accounts.map.changed.wait()

    async def _keep_noting_dispatch(self) -> NoReturn:
        while True:
            await asyncio.sleep(PENDING_EVERY_S)
            self._publisher.note(self._accounts.judge.dispatched())
