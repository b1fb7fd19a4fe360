"""Asks the active ledger for the results that have left the control store, and keeps those that were last wanted."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Iterable
from typing import TypeVar

from beamloop.api.result_index import ResultIndex
from beamloop.errors import Refused, Unreachable
from beamloop.ledger.publishing.published import epoch_of
from beamloop.ledger.publishing.result_log import Entries
from beamloop.ledger.queries.messages import OldResultsAnswer, OldResultsQuery
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.net.wire import Message

M = TypeVar("M", bound=Message)

MAX_KEPT_BYTES = 6 << 20  # About 2,000 short epochs. When full, the one that was used longest ago goes.
NEWEST_EPOCHS = 1000  # But these go last, since every dashboard begins with them.
ANSWER_WITHIN_S, ONE_TRY_S, RETRY_S = 4.0, 1.5, 0.1  # A takeover fits in.
QUERIES_AT_ONCE = 2  # Further ones wait, and then mostly find their epochs here.


class OldEpochs:
    def __init__(self, host: Host, ledger_address: Callable[[], str]) -> None:
        self.kept = ResultIndex()  # Each of its epochs is whole, as it was when it last left the store.
        self._host, self._ledger_address = host, ledger_address
        self._sizes = OrderedDict[int, int]()
        self._kept_bytes = 0
        self._awaited: dict[
            object, set[int]
        ] = {}  # For each query on its way, the epochs that are still valid.
        self._room = asyncio.Semaphore(QUERIES_AT_ONCE)
        self._ledgers: dict[str, Caller] = {}

    def close(self) -> None:
        for caller in self._ledgers.values():
            caller.close()

    def outdate(self, number: int) -> None:
        """Something of this epoch has just left the store."""
        self._drop(number)
        for awaited in self._awaited.values():
            awaited.discard(number)

    def outdate_all(self) -> None:
        for number in list(self._sizes):
            self._drop(number)
        for awaited in self._awaited.values():
            awaited.clear()

    async def fetch(self, numbers: Iterable[int]) -> None:
        """Afterwards some more of these are `kept`, unless they have changed meanwhile."""
        async with self._room:
            if not (wanted := [number for number in numbers if number not in self._sizes]):
                return
            self._awaited[token := object()] = valid = set(wanted)
            try:
                answer = await self.ask(OldResultsQuery(wanted), OldResultsAnswer)
            finally:
                del self._awaited[token]
        by_epoch = {number: Entries() for number in wanted[: answer.epochs] if number in valid}
        for key, value in answer.entries.items():
            by_epoch.get(epoch_of(key), {})[key] = value
        self._make_room()  # Before, so that the caller finds what has come.
        for number, entries in by_epoch.items():
            self._keep(number, entries)

    def copy_to(self, index: ResultIndex, numbers: Iterable[int]) -> list[int]:
        """Returns those that are not kept."""
        lacking = []
        for number in numbers:
            if number in self._sizes:
                self._sizes.move_to_end(number)
                index.take_from(self.kept, number)
            else:
                lacking.append(number)
        return lacking

    async def ask(self, query: Message, answer: type[M]) -> M:
        give_up_at = self._host.now() + ANSWER_WITHIN_S
        while True:
            if (address := self._ledger_address()) not in self._ledgers:
                self._ledgers[address] = Caller(self._host, address)
            try:
                return await self._ledgers[address].call(query, answer, timeout_s=ONE_TRY_S)
            except (Unreachable, Refused) as error:
                if self._host.now() > give_up_at:
                    why = (
                        f". {error}" if isinstance(error, Refused) else ", which does not answer. Try again."
                    )
                    raise Unreachable(f"Old epochs come from the ledger{why}") from None
            await asyncio.sleep(RETRY_S)

    def _make_room(self) -> None:
        if self._kept_bytes > MAX_KEPT_BYTES:
            newest = max(self._sizes) - NEWEST_EPOCHS
            going = iter(sorted(self._sizes, key=lambda number: number > newest))
            while self._kept_bytes > MAX_KEPT_BYTES:
                self._drop(next(going))

    def _keep(self, number: int, entries: Entries) -> None:
        """The only way in, so that no epoch is noted as kept without its entries."""
        self._drop(number)
        for key, value in entries.items():
            self.kept.take(key, value)
        self._sizes[number] = self.kept.size_bytes(number)
        self._kept_bytes += self._sizes[number]

    def _drop(self, number: int) -> None:
        self._kept_bytes -= self._sizes.pop(number, 0)
        self.kept.forget(number)
