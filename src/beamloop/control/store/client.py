"""The one way into the control store, whichever database stands behind it.

Reads and commits are linearizable. `Unreachable` means "unknown": the commit may take effect, even later.
A store node that fails a request is left for the next one.
"""

import asyncio
from collections.abc import AsyncGenerator, Sequence

from beamloop.config.cluster import Cluster
from beamloop.control.store.protocol import (
    ENTRIES,
    MAX_COMMIT_BYTES,
    MAX_COMMIT_KEYS,
    StoreCommit,
    StoreCommitted,
    StoreEntries,
    StoreRead,
    StoreWatch,
    Update,
    Writes,
    size_bytes,
)
from beamloop.errors import Corrupt, InputError, Refused, Unreachable
from beamloop.net.calls import Caller, expect, receive_within, session
from beamloop.net.host import Host
from beamloop.net.wire import Message, Packet

PATIENCE_S = (
    0.5  # With another node to try. Doubles while requests time out, so that a slow disk still works.
)
MAX_PATIENCE_S = 4.0
RETRY_S = 0.03


class Store:
    def __init__(self, host: Host, addresses: Sequence[str], restoring: bool) -> None:
        self._restoring = restoring
        self._host = host
        self._callers = [Caller(host, address) for address in addresses]
        self._current = host.random.randrange(len(addresses))
        self._failures = 0

    async def get(self, key: str) -> bytes | None:
        return (await self.read(keys=(key,))).get(key)

    async def scan(self, *prefixes: str) -> dict[str, bytes]:
        """All entries under these prefixes at one instant, in the order of their keys."""
        return await self.read(prefixes=prefixes)

    async def read(self, *, keys: Sequence[str] = (), prefixes: Sequence[str] = ()) -> dict[str, bytes]:
        packet = await self._exchange(StoreRead(tuple(keys), tuple(prefixes), self._restoring), StoreEntries)
        return {key: value for key, value in ENTRIES.decode(packet.payload).items() if value is not None}

    async def commit(self, expected: Writes, writes: Writes) -> bool:
        """Make all the writes if every expected key has exactly that value; otherwise none."""
        size = size_bytes(expected) + size_bytes(writes)
        if max(len(expected), len(writes)) > MAX_COMMIT_KEYS or size > MAX_COMMIT_BYTES:
            raise ValueError(f"A commit of {len(writes)} keys and {size} bytes is over the store's limits.")
        packet = await self._exchange(
            StoreCommit(dict(expected), dict(writes), self._restoring), StoreCommitted
        )
        return expect(packet, StoreCommitted).applied

    async def watch(self, *prefixes: str) -> AsyncGenerator[Update, None]:
        """The entries as they are now, then their changes, for ever. After a break it starts whole again.

        A slow reader gets several commits in one update. Use it within `contextlib.aclosing`.
        """
        while True:
            index, whole = self._current, True
            try:
                async with (
                    asyncio.timeout(self._patience_s()) as dialling,
                    session(self._host, self._callers[index].address, StoreWatch(prefixes)) as connection,
                ):
                    dialling.reschedule(None)
                    while True:
                        packet = await receive_within(connection, self._patience_s())
                        expect(packet, StoreEntries)
                        if (entries := ENTRIES.decode(packet.payload)) or whole:
                            self._failures = 0
                            yield Update(entries, whole)
                        whole = False
            except (Unreachable, Refused, Corrupt, TimeoutError) as error:
                self._leave(index, error)
            await asyncio.sleep(RETRY_S)

    def close(self) -> None:
        for caller in self._callers:
            caller.close()

    async def _exchange(self, request: Message, reply: type[Message]) -> Packet:
        index = self._current
        try:
            packet = await self._callers[index].exchange(request, timeout_s=self._patience_s())
            expect(packet, reply)
        except (Unreachable, Refused, Corrupt) as error:
            self._leave(index, error)
            raise Unreachable(f"The control store is not answering: {error}") from None
        self._failures = 0
        return packet

    def _patience_s(self) -> float:
        if len(self._callers) == 1:
            return MAX_PATIENCE_S / 2 if self._failures == 0 else MAX_PATIENCE_S
        return min(PATIENCE_S * 2.0 ** (self._failures // len(self._callers)), MAX_PATIENCE_S)

    def _leave(self, index: int, error: Exception) -> None:
        if index == self._current:
            self._current = (index + 1) % len(self._callers)
            self._failures = min(self._failures + (not isinstance(error, Refused)), 100)


def open_store(host: Host, cluster: Cluster, *, restoring: bool = False) -> Store:
    """Nothing is dialled yet. Use it within `contextlib.closing`. `restoring` gets past a seal."""
    if not (nodes := cluster.nodes("store")):
        raise InputError('The cluster has no control store. Add a [[node]] with role = "store".')
    return Store(host, [node.address for node in nodes], restoring)
