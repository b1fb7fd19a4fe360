"""The one way into the control store, whichever database stands behind it.

Reads and commits are linearizable. `Unreachable` means "unknown": the commit may take effect, even later.
After a failure, the first store node that proves to have a quorum is used.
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
from beamloop.storage.hedge import first_success

PATIENCE_S = 0.4
PATIENCE_ALONE_S = 2.0  # With no other node to try.
MAX_PATIENCE_S = 4.0
BYTES_A_PATIENCE = 64 << 10  # A request gets `PATIENCE_S` once more for each, up to `MAX_PATIENCE_S`.
RETRY_S = 0.03
_SILENT = "The control store is not answering"


class _Patience:
    """How long to wait for one kind of request. It grows while they time out, so that a slow disk still works."""

    def __init__(self, least_s: float) -> None:
        self.limit_s = self._least_s = least_s
        self._timeouts = 0

    def took(self, elapsed_s: float) -> None:
        if elapsed_s >= 0.99 * self.limit_s:
            self._timeouts += 1
            if self._timeouts > 2:
                self.limit_s = min(2 * self.limit_s, MAX_PATIENCE_S)
        elif elapsed_s < self._least_s / 2:
            self.limit_s, self._timeouts = self._least_s, 0

    def answered(self, elapsed_s: float) -> None:
        """After an answer that only just came in time, the next would be given up by chance."""
        self.took(elapsed_s)
        self.limit_s = min(max(self.limit_s, 2 * elapsed_s), MAX_PATIENCE_S)


class Store:
    def __init__(self, host: Host, addresses: Sequence[str], restoring: bool) -> None:
        self._restoring = restoring
        self._host = host
        self._callers = {
            address: Caller(host, address) for address in host.random.sample(addresses, len(addresses))
        }
        self._chosen: str | None = None
        self._least_s = PATIENCE_S if len(addresses) > 1 else PATIENCE_ALONE_S
        self._patiences: dict[tuple[object, float], _Patience] = {}

    async def get(self, key: str) -> bytes | None:
        return (await self.read(keys=(key,))).get(key)

    async def scan(self, *prefixes: str) -> dict[str, bytes]:
        """All entries under these prefixes at one instant, in the order of their keys."""
        return await self.read(prefixes=prefixes)

    async def read(self, *, keys: Sequence[str] = (), prefixes: Sequence[str] = ()) -> dict[str, bytes]:
        request = StoreRead(tuple(keys), tuple(prefixes), self._restoring)
        packet = await self._exchange(request, StoreEntries, MAX_COMMIT_BYTES if prefixes else 0)
        return {key: value for key, value in ENTRIES.decode(packet.payload).items() if value is not None}

    async def commit(self, expected: Writes, writes: Writes) -> bool:
        """Make all the writes if every expected key has exactly that value; otherwise none."""
        size = size_bytes(expected) + size_bytes(writes)
        if max(len(expected), len(writes)) > MAX_COMMIT_KEYS or size > MAX_COMMIT_BYTES:
            raise ValueError(f"A commit of {len(writes)} keys and {size} bytes is over the store's limits.")
        packet = await self._exchange(
            StoreCommit(dict(expected), dict(writes), self._restoring), StoreCommitted, size
        )
        return expect(packet, StoreCommitted).applied

    async def watch(self, *prefixes: str) -> AsyncGenerator[Update, None]:
        """The entries as they are now, then their changes, for ever. After a break it starts whole again.

        A slow reader gets several commits in one update. Use it within `contextlib.aclosing`.
        """
        patience = _Patience(
            PATIENCE_S
        )  # Heartbeats need no disk, and a dead connection shows only as silence.
        while True:
            address, whole, began = None, True, self._host.now()
            try:
                address, began = await self._choose(), self._host.now()
                async with (
                    asyncio.timeout(patience.limit_s) as dialling,
                    session(self._host, address, StoreWatch(prefixes)) as connection,
                ):
                    dialling.reschedule(None)
                    while True:
                        packet = await receive_within(connection, patience.limit_s)
                        expect(packet, StoreEntries)
                        patience.took(self._host.now() - began)
                        if (entries := ENTRIES.decode(packet.payload)) or whole:
                            yield Update(entries, whole)
                        whole, began = False, self._host.now()
            except (Unreachable, Refused, Corrupt, TimeoutError):
                if address:
                    patience.took(self._host.now() - began)
                    self._leave(address)
            await asyncio.sleep(RETRY_S)

    def close(self) -> None:
        for caller in self._callers.values():
            caller.close()

    def _patience(self, kind: object, size: int = 0) -> _Patience:
        """Each size has its own, or quick answers to small requests would keep that of large ones from growing."""
        least_s = min(self._least_s + size // BYTES_A_PATIENCE * PATIENCE_S, MAX_PATIENCE_S)
        return self._patiences.setdefault((kind, least_s), _Patience(least_s))

    async def _exchange(self, request: Message, reply: type[Message], size: int) -> Packet:
        address = await self._choose()
        try:
            return await self._ask(address, request, reply, self._patience(type(request), size))
        except (Unreachable, Refused, Corrupt) as error:
            self._leave(address)
            raise Unreachable(f"{_SILENT}: {error}") from None

    async def _ask(self, address: str, request: Message, reply: type[Message], patience: _Patience) -> Packet:
        began = self._host.now()
        try:
            packet = await self._callers[address].exchange(request, timeout_s=patience.limit_s)
        except Unreachable:
            if self._host.now() - began > RETRY_S:
                patience.took(self._host.now() - began)
            raise
        expect(packet, reply)
        patience.answered(self._host.now() - began)
        return packet

    async def _choose(self) -> str:
        if len(self._callers) == 1:
            return next(iter(self._callers))
        if self._chosen is None:
            probe = StoreRead(restoring=self._restoring)
            self._chosen, _ = await first_success(
                list(self._callers),
                lambda address: self._ask(address, probe, StoreEntries, self._patience(address)),
                RETRY_S,
                _SILENT,
            )
        return self._chosen

    def _leave(self, address: str) -> None:
        if address == self._chosen:
            self._chosen = None
            self._callers[address] = self._callers.pop(address)


def open_store(host: Host, cluster: Cluster, *, restoring: bool = False) -> Store:
    """Nothing is dialled yet. Use it within `contextlib.closing`. `restoring` gets past a seal."""
    if not (nodes := cluster.nodes("store")):
        raise InputError('The cluster has no control store. Add a [[node]] with role = "store".')
    return Store(host, [node.address for node in nodes], restoring)
