"""What a viewer may be shown, by any API process. There is no HTTP here.

**Never backwards.** A process shows only committed results, in rising order. Another process may be ahead, so
before a viewer's first answer it reads the store's head and waits for its own copy to get there. If it cannot,
it says so and shows nothing.

**Honest age.** To a result's own age it adds the longest that the result can have been on its way (`AgeBound`).
"""

import asyncio
import math
from collections.abc import Iterable
from contextlib import aclosing, closing, suppress
from typing import NoReturn

from msgspec.structs import replace

from beamloop.api.coalesce import Coalescer
from beamloop.api.held import Held
from beamloop.api.later_fields import with_later_fields
from beamloop.api.old_epochs import OldEpochs
from beamloop.api.result_index import ResultIndex
from beamloop.control.store import Store, Update
from beamloop.errors import Unreachable
from beamloop.ledger.counting.age_bound import AgeBound
from beamloop.ledger.publishing.published import HEAD_KEY, PREFIX, Head, decode_head, epoch_of
from beamloop.model.results import Result, Window
from beamloop.net.host import Host

READ_EVERY_S = 0.03
CONFIRM_WITHIN_S = 1.0
CUT_OFF_AFTER_S = 0.7


class Feed:
    """`alone` says that the cluster has no other API process, which could have been ahead of this one."""

    def __init__(self, host: Host, store: Store, *, alone: bool = False) -> None:
        self._host = host
        self._store = store
        self._alone = alone
        self.recent = ResultIndex()  # What the store holds. Await `current` first.
        self.old = OldEpochs(host, lambda: self.ledger_address)
        self._head: Head | None = None
        self._was_broken = (
            False  # The watch has begun again since the last head, so it may have missed removals.
        )
        self._unshown: dict[str, bytes | None] = {}
        self._held = Held()
        self._held_as_stored = b""
        self._bound = AgeBound()
        self._confirmed_s = -math.inf
        self._changed = asyncio.Event()
        self._read_head = Coalescer(self._read_head_now)

    async def run(self) -> NoReturn:
        with closing(self.old):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._read_head.run())
                tasks.create_task(self._follow())
                while True:
                    with suppress(Unreachable):
                        await self._read_head()
                    await asyncio.sleep(READ_EVERY_S)

    def held(self) -> Result | None:
        """Only for a viewer whom this process has already given `current()`, with nothing in between."""
        return self._held.shown(self._host.now())

    @property
    def cut_off(self) -> bool:
        """The store is silent here, so another API process may have newer results."""
        return not self._alone and self._host.now() > self._confirmed_s + CUT_OFF_AFTER_S

    async def news(self, timeout_s: float) -> None:
        """Wait until `held()` has a new version or turns stale, or for `timeout_s`."""
        fresh_for_s = self._held.stale_at_s - self._host.now()
        with suppress(TimeoutError):
            async with asyncio.timeout(
                min(timeout_s, fresh_for_s + 0.002) if fresh_for_s >= 0 else timeout_s
            ):
                await self._changed.wait()

    async def current(self) -> Result:
        """At least as new as anything that any viewer was shown before this call, or else `Unreachable`."""
        trouble = (
            "The control store is not answering, so this API process cannot tell whether it is up to date."
        )
        with suppress(TimeoutError):
            async with asyncio.timeout(CONFIRM_WITHIN_S):
                version = -1 if self._alone else await self._read_head()
                while (result := self.held()) is None or result.version < version:
                    trouble = (
                        "There are no results yet. They need a ledger, and a detector that has been armed."
                    )
                    await self._changed.wait()
                self.recent.current = result
                return result
        raise Unreachable(trouble)

    async def epochs(self) -> ResultIndex:
        """The recent epochs' results. They are of one instant until the caller's next await."""
        await self.current()
        return self.recent

    async def epoch(self, number: int) -> Result | None:
        await self.current()
        return (await self.some([number])).get(number)

    async def some(self, numbers: Iterable[int]) -> ResultIndex:
        """The results and windows of those of these epochs that there are. Await `current` first."""
        found, lacking = ResultIndex(), list(numbers)
        while lacking:
            old = [number for number in lacking if number < self.head.old_before]
            absent = set(self.old.copy_to(found, old))
            for number in lacking:
                if number not in absent:
                    found.take_from(self.recent, number)
            if lacking := [number for number in old if number in absent]:
                await self.old.fetch(lacking)
        found.current = held if (held := self.held()) and held.epoch in found else None
        return found

    def whole(self, result: Result, stored: bytes = b"") -> object:
        """What to encode for viewers: the result, with any fields that a later build has stored in it."""
        newest = self.recent.stored(result.epoch) or self.old.kept.stored(result.epoch)
        return with_later_fields(result, stored, newest, self._held_as_stored)

    def windows(self, number: int, last: int | None = None) -> list[Window]:
        """Of a recent epoch. Await its result first. With `last`, only the pages that hold so many are read."""
        return self.recent.windows(number, last)

    @property
    def head(self) -> Head:
        if self._head is None:
            raise Unreachable("No ledger has published a result yet.")
        return self._head

    @property
    def experiment(self) -> str:
        if self._head is None:
            raise Unreachable(
                "This API process has no result yet, so it cannot tell which experiment it serves."
            )
        return self._head.current.experiment

    @property
    def ledger_address(self) -> str:
        return self.head.ledger

    async def _read_head_now(self) -> int:
        started_s, held = self._host.now(), self._held.result
        entry = await self._store.get(HEAD_KEY)
        version = decode_head(entry).version if entry else -1
        if held and version < held.version:
            raise Unreachable("The control store has lost results, and the ledger has not yet put them back.")
        if entry:  # A store that has lost its head does not show which results have yet to land.
            self._bound.read(version, started_s)
        self._confirmed_s = self._host.now()
        return version

    async def _follow(self) -> None:
        async with aclosing(self._store.watch(PREFIX)) as updates:
            async for update in updates:
                self._apply(update)

    def _apply(self, update: Update) -> None:
        # A restored store has no head until a ledger has put back all that it lost.
        self._unshown |= update.entries
        self._was_broken |= update.whole
        if not (stored_head := update.entries.get(HEAD_KEY)):
            return
        before, head, entries, self._unshown = self._head, decode_head(stored_head), self._unshown, {}
        if self._was_broken:
            self._was_broken = False
            self.recent.forget_before(head.old_before)
            self.old.outdate_all()
        if (
            before
            and before.old_before > head.old_before
            and before.current.experiment == head.current.experiment
        ):
            head = replace(
                head, old_before=before.old_before, old_version=before.old_version
            )  # A rolled-back store.
        self._head = head
        del entries[HEAD_KEY]
        for key, value in entries.items():
            if value is None:
                self.recent.remove(key)
                self.old.outdate(epoch_of(key))
            else:
                self.recent.take(key, value)
        if before and before.version == head.version:
            return
        as_of_s = self._bound.computed_after_s(head.version, head.times, self._host.now())
        if as_of_s is not None and self._held.accept(head.current, as_of_s):
            self._held_as_stored = self.recent.stored(head.current.epoch)
            self._changed.set()
            self._changed.clear()
