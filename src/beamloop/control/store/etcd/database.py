"""etcd as a store node's database: commits are transactions, and one watch feeds the node's table.

Every commit also rewrites one key, the tip. A read asks the quorum for the tip's revision, and waits until the table
has reached it. The tip also counts the commits, so a watch that repeats or skips one, as some releases of etcd do, is
given up and the table loaded again.

A node that has been without a quorum for `DOUBT_S` cannot know which disks the next one is made of. If they are
older than its own, its member still confirms reads, but applies no commit. So it must apply one to be vouched for.

The first commit adds the entries' format under a key of its own. Entries without that key are of format 1.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import aclosing, suppress
from typing import Any, NoReturn

from beamloop.control.store.etcd.gateway import TIMEOUT_S, Gateway, Range, Status, Transaction
from beamloop.control.store.protocol import Writes
from beamloop.control.store.table import Table
from beamloop.errors import BeamloopError, InputError, Refused, Unreachable
from beamloop.net.host import Host

DOUBT_S = 2.0
PROBE_EVERY_S = 0.2
PROBE_TIMEOUT_S = 0.7
FORMAT_VERSION = b"1"
_TIP, _FORMAT = "tip", "format"


class EtcdDatabase:
    def __init__(
        self, host: Host, gateway: Gateway, prefix: str, vouched_for: Callable[[], Awaitable[bool]]
    ) -> None:
        self.table = Table()
        self.revision = 0  # Of the newest commit in the table.
        self.leads = False  # Whether the member that it talks to is etcd's leader.
        self.usable = True  # Cleared while the member could form a quorum alone.
        self.slow = False  # Set while other nodes would serve clients much faster.
        self._vouched_for = vouched_for
        self.trouble = "etcd has not answered yet."
        self._host = host
        self._gateway = gateway
        self._prefix = prefix.encode() + b"/"
        self._whole = {"key": self._prefix, "range_end": prefix.encode() + b"0"}
        self._quorum_at = float("-inf")
        self._doubted = True
        self._stepped_back = False  # The revision has fallen, so nobody else's word counts.
        self._deaf = False  # Its member failed to apply a fresh write, so its reads prove no quorum.
        self._loaded = False
        self._has_format = False
        self._advanced = asyncio.Event()
        self._reload = asyncio.Event()

    @property
    def without_quorum_s(self) -> float:
        return self._host.now() - self._quorum_at

    def doubted(self) -> bool:
        return self._doubted or self._stepped_back or self.without_quorum_s > DOUBT_S

    async def vouched_for(self) -> bool:
        if self._stepped_back or not await self._vouched_for():
            return False
        await self._prove_hearing()
        return True

    def trust(self) -> None:
        self._doubted = self._stepped_back = False

    def forget(self) -> None:
        """The member is about to be replaced, so its revisions will mean something else."""
        self._quorum_at, self._loaded, self.leads = float("-inf"), False, False
        self._deaf = False
        self._reload.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_probing())
            while True:
                self._reload.clear()
                mirroring = tasks.create_task(self._mirror())
                await self._reload.wait()
                mirroring.cancel()
                self._loaded = False
                await asyncio.sleep(PROBE_EVERY_S / 4)

    async def confirm(self) -> None:
        self._check_usable()
        await self.reach_quorum()

    async def reach_quorum(self) -> None:
        await self._catch_up(TIMEOUT_S)

    async def commit(self, expected: Writes, writes: Writes) -> bool:
        self._check_usable()
        compare = [
            {"key": self._key(key), "target": "CREATE", "create_revision": 0}
            if value is None
            else {"key": self._key(key), "target": "VALUE", "value": value}
            for key, value in expected.items()
        ]
        own = {_TIP: b""} if self._has_format else {_TIP: b"", _FORMAT: FORMAT_VERSION}
        success: list[dict[str, Any]] = [
            {"request_delete_range": {"key": self._key(key)}}
            if value is None
            else {"request_put": {"key": self._key(key), "value": value}}
            for key, value in {**writes, **own}.items()
        ]
        return (
            await self._gateway.call("kv/txn", {"compare": compare, "success": success}, Transaction)
        ).succeeded

    def _key(self, key: str) -> bytes:
        return self._prefix + key.encode()

    def _check_usable(self) -> None:
        if not self.usable:
            raise Refused("This store node waits for a second etcd member.")
        if self.slow:
            raise Refused("This store node's disk is slow.")

    async def _prove_hearing(self) -> None:
        try:
            await self._gateway.call("kv/put", {"key": self._key(_TIP)}, object, DOUBT_S)
        except BeamloopError:
            self._deaf = True
            raise
        self._deaf = False

    async def _catch_up(self, timeout_s: float) -> None:
        began, known = self._host.now(), self.revision if self._loaded else 0
        tip = await self._gateway.call("kv/range", {"key": self._key(_TIP)}, Range, timeout_s)
        revision = tip.kvs[0].mod_revision if tip.kvs else 0
        self._doubted = self.doubted()
        if not self._deaf:
            self._quorum_at = max(self._quorum_at, began)
        if revision < known:
            self._loaded = False
            self._reload.set()
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                while not self._loaded or self.revision < revision:
                    await self._advanced.wait()
        except TimeoutError:
            if self._loaded:
                self._reload.set()
            raise Unreachable("etcd's watch has fallen behind.") from None

    async def _keep_probing(self) -> NoReturn:
        patience_s = PROBE_TIMEOUT_S
        while True:
            try:
                if self._deaf:
                    await self._prove_hearing()
                await self._catch_up(patience_s)
                status = await self._gateway.call("maintenance/status", {}, Status, patience_s)
                self.leads, patience_s = status.leader == status.header.member_id, PROBE_TIMEOUT_S
            except BeamloopError as error:
                self.leads, self.trouble = False, str(error)
                patience_s = min(1.5 * patience_s, DOUBT_S)
            await asyncio.sleep(PROBE_EVERY_S)

    async def _mirror(self) -> None:
        with suppress(Refused, Unreachable):
            loaded = await self._gateway.call("kv/range", self._whole, Range)
            gone: dict[bytes, bytes | None] = dict.fromkeys(map(self._key, self.table.entries))
            revision = max((pair.mod_revision for pair in loaded.kvs), default=0)
            gone[self._key(_FORMAT)] = None
            self._apply(gone | {pair.key: pair.value for pair in loaded.kvs}, revision)
            self._loaded = True
            tip = self._key(_TIP)
            commits = sum(pair.version for pair in loaded.kvs if pair.key == tip)
            onwards = self._whole | {"start_revision": loaded.header.revision + 1}
            async with aclosing(self._gateway.watch(onwards)) as watch:
                async for events in watch:
                    tips = [it.kv.version for it in events if it.kv.key == tip]
                    if tips != list(range(commits + 1, commits + 1 + len(tips))):
                        break
                    commits += len(tips)
                    if events:
                        writes = {it.kv.key: None if it.type == "DELETE" else it.kv.value for it in events}
                        self._apply(writes, events[-1].kv.mod_revision)
        self._reload.set()

    def _apply(self, writes: dict[bytes, bytes | None], revision: int) -> None:
        named = {key.removeprefix(self._prefix).decode(): value for key, value in writes.items()}
        if _FORMAT in named:
            if (version := named.pop(_FORMAT)) and version != FORMAT_VERSION:
                shown = version.decode(errors="replace")
                raise InputError(f"The control store in etcd has the later format {shown}. Upgrade beamloop.")
            self._has_format = bool(version)
        self.table.apply({key: value for key, value in named.items() if key != _TIP})
        self._stepped_back |= revision < self.revision
        self.revision = revision
        self._advanced.set()
        self._advanced = asyncio.Event()
