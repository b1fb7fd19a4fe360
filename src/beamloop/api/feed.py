"""What a viewer may be shown, by any API process. There is no HTTP here.

**Never backwards.** A process shows only committed results, in rising order. Another process may be ahead, so
before a viewer's first answer it reads the store's head and waits for its own copy to get there. If it cannot,
it says so and shows nothing.

**Honest age.** To a result's own age it adds the longest that the result can have been on its way (`AgeBound`).
"""

import asyncio
import math
from contextlib import aclosing, suppress
from typing import NoReturn

from beamloop.api.coalesce import Coalescer
from beamloop.api.held import Held
from beamloop.api.later_fields import with_later_fields
from beamloop.api.result_index import ResultIndex
from beamloop.control.store import Store, Update
from beamloop.errors import Unreachable
from beamloop.ledger.publishing.age_bound import AgeBound
from beamloop.ledger.publishing.published import (
    HEAD_KEY,
    PREFIX,
    RESULTS_PREFIX,
    WINDOWS_A_KEY,
    Published,
    decode_result,
)
from beamloop.model.results import Result, Window
from beamloop.net.host import Host

READ_EVERY_S = 0.03  # Ages are overstated by up to this, and by one commit's period.
CONFIRM_WITHIN_S = 1.0
CUT_OFF_AFTER_S = 0.7


class Feed:
    """`alone` says that the cluster has no other API process, which could have been ahead of this one."""

    def __init__(self, host: Host, store: Store, *, alone: bool = False) -> None:
        self._host = host
        self._store = store
        self._alone = alone
        self._copy = Published()  # Of the head and the windows.
        self._results = ResultIndex()
        self._unshown: dict[str, bytes | None] = {}
        self._held = Held()
        self._held_as_stored = b""
        self._bound = AgeBound()
        self._confirmed_s = -math.inf
        self._changed = asyncio.Event()
        self._read_head = Coalescer(self._read_head_now)

    async def run(self) -> NoReturn:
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
                return result
        raise Unreachable(trouble)

    async def epochs(self) -> ResultIndex:
        """Every epoch's result. It is of one instant until the caller's next await."""
        self._results.current = await self.current()
        return self._results

    async def epoch(self, number: int) -> Result | None:
        return (await self.epochs()).get(number)

    def whole(self, result: Result, stored: bytes = b"") -> object:
        """What to encode for viewers: the result, with any fields that a later build has stored in it."""
        return with_later_fields(result, stored, self._results.stored(result.epoch), self._held_as_stored)

    def windows(self, number: int, last: int | None = None) -> list[Window]:
        """Await that epoch's result first. With `last`, only the pages that hold so many are read."""
        if last is None:
            return self._copy.windows(number)
        pages = sorted(self._copy.window_pages.get(number, ()))[-2 - last // WINDOWS_A_KEY :]
        return [window for page in pages for window in self.window_page(number, page)]

    def window_page(self, number: int, page: int) -> list[Window]:
        return self._copy.window_page(number, page)

    @property
    def experiment(self) -> str:
        if self._copy.head is None:
            raise Unreachable(
                "This API process has no result yet, so it cannot tell which experiment it serves."
            )
        return self._copy.head.current.experiment

    @property
    def ledger_address(self) -> str:
        if self._copy.head is None:
            raise Unreachable("No ledger has published a result yet.")
        return self._copy.head.ledger

    async def _read_head_now(self) -> int:
        started_s, held = self._host.now(), self._held.result
        found = Published()
        if entry := await self._store.get(HEAD_KEY):
            found.apply(HEAD_KEY, entry)
        version = found.head.version if found.head else -1
        if held and version < held.version:
            raise Unreachable("The control store has lost results, and the ledger has not yet put them back.")
        if found.head:  # A store that has lost its head does not show which results have yet to land.
            self._bound.read(version, started_s)
        self._confirmed_s = self._host.now()
        return version

    async def _follow(self) -> None:
        async with aclosing(self._store.watch(PREFIX)) as updates:
            async for update in updates:
                self._apply(update)

    def _apply(self, update: Update) -> None:
        self._unshown |= update.entries
        if not _ends_with_head(update):
            return
        before, entries, self._unshown = self._copy.head, self._unshown, {}
        for key, value in entries.items():
            if value is not None and key.startswith(RESULTS_PREFIX):
                self._results.take(value)
            elif value is not None:
                self._copy.apply(key, value)
        if (head := self._copy.head) is None or (before and before.version == head.version):
            return
        as_of_s = self._bound.computed_after_s(head.version)
        if as_of_s is not None and self._held.accept(head.current, as_of_s):
            self._held_as_stored = self._results.stored(head.current.epoch)
            self._changed.set()
            self._changed.clear()


def _ends_with_head(update: Update) -> bool:
    """A ledger puts back what the store lacks before it writes a new head. An old one may still lie beside that."""
    found = Published()
    if entry := update.entries.get(HEAD_KEY):
        found.apply(HEAD_KEY, entry)
    results = (it for key, it in update.entries.items() if it and key.startswith(RESULTS_PREFIX))
    return found.head is not None and all(decode_result(it).version <= found.head.version for it in results)
