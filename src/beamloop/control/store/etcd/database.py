"""etcd as a store node's database: commits are transactions, and one watch feeds the node's table.

Every commit also rewrites one key, the tip. A read asks the quorum for the tip's revision, and waits until the table
has reached it. The tip also counts the commits, so a watch that repeats or skips one, as some releases of etcd do, is
given up and the table loaded again. If the tip has been deleted, so have the entries. Every commit is conditional on
the tip that this node knows, so that none can make a new one and hide the loss.

A node that has been without a quorum for `DOUBT_S` cannot know which disks the next one is made of. If they are
older than its own, its member still confirms reads, but applies no commit. So it must apply one to be confirmed.
Those disks may also have used a term and places in the log again. Its member then takes them for its own, and applies
later commits to another past. So it must also hold the same revision of every key as the node that confirms it.
A seal mends no such member, so a node for which nobody vouches must still match one other, which makes a majority.

The first commit adds the entries' format under a key of its own. Entries without that key are of format 1, which
lacks only checksums. Once that key says so, every node signs what it writes, and no unsigned commit can succeed.
Whoever can write to etcd can put that key back, so it never decides whether an unsigned entry is believed.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import aclosing, suppress
from itertools import islice
from typing import Any, NoReturn

import msgspec
import xxhash

from beamloop.control.store.etcd.etcd_http import TIMEOUT_S, EtcdHttp, Range, Status, Transaction, read_range
from beamloop.control.store.etcd.values import Sign, believed, is_signed, with_checksum, with_signature
from beamloop.control.store.protocol import Writes, size_bytes
from beamloop.control.store.table import Table
from beamloop.errors import BeamloopError, Corrupt, InputError, Refused, Unreachable
from beamloop.net.host import Host
from beamloop.net.wire import Message

log = logging.getLogger(__name__)

DOUBT_S = 2.0
PROBE_EVERY_S = 0.2
PROBE_TIMEOUT_S = 0.7
FORMAT_VERSION, _EARLIER_FORMAT, _SIGNED_FORMAT = b"2", b"1", b"2-signed"
_SIGNED_AT_ONCE, _SIGNED_BYTES_AT_ONCE = 50, 256 << 10
_TIP, _FORMAT = "tip", "format"
_OTHER_PAST = "Its etcd member has another history than the others."


class AskDigest(Message, frozen=True):
    pass


class Digest(Message, frozen=True):
    """A hash of the keys that a member held at this revision, and of when each was written."""

    revision: int
    value: bytes


class EtcdDatabase:
    def __init__(
        self,
        host: Host,
        gateway: EtcdHttp,
        prefix: str,
        confirmed_current: Callable[[], Awaitable[Digest | None]],
        fellows: Callable[[], Awaitable[list[Digest]]] | None = None,
    ) -> None:
        """`confirmed_current` gives the present digest of another node that has no doubt, if there is one.

        Where each node has a member of its own, `fellows` gives those of all others that answer.
        """
        self.table = Table()
        self.revision = 0  # Of the newest commit in the table.
        self.leads = False  # Whether the member that it talks to is etcd's leader.
        self.usable = True  # Cleared while the member could form a quorum alone.
        self.earlier_signers: list[
            Sign
        ] = []  # Only where no motor follows the entries: those may have leaked.
        self.slow = False  # Set while other nodes would serve clients much faster.
        self.damage = ""  # Set while the member that it talks to has a bad entry, or another history.
        self._confirmed_current, self._fellows = confirmed_current, fellows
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
        self._format: bytes | None = None
        self._needs_signatures = False
        self._tip_made_at = 0  # The revision that created the tip in the table. 0: it has none.
        self._endings: dict[str, bytes] = {}  # What follows each value in etcd.
        self._advanced = asyncio.Event()
        self._reload = asyncio.Event()

    @property
    def without_quorum_s(self) -> float:
        return self._host.now() - self._quorum_at

    def doubted(self) -> bool:
        return self._doubted or self._stepped_back or self.without_quorum_s > DOUBT_S

    async def confirmed_current(self) -> bool:
        """A member that applies nothing could not apply a seal either, so that is found out in any case."""
        may_be_current = await self._prove_hearing() and not self._stepped_back
        if not may_be_current or (theirs := await self._confirmed_current()) is None:
            await self._require_a_twin()
            return False
        if await self.digest(theirs.revision) != theirs:
            self._give_up_member(_OTHER_PAST)
            raise Refused(self.damage)
        return not self._stepped_back

    async def digest(self, revision: int = 0) -> Digest:
        """By default at the present revision. Its value is empty for one that the member has not reached."""
        request = self._whole | {"keys_only": True, "revision": revision}
        try:
            held = await read_range(self._gateway, request)
        except Unreachable as error:
            if "future revision" not in str(error):
                raise
            return Digest(revision, b"")
        return Digest(revision or held.header.revision, xxhash.xxh3_128_digest(msgspec.json.encode(held.kvs)))

    def require_signatures(self) -> None:
        """From now on, an entry without one counts as damage. Call it only after some node's `sign_all`."""
        self._needs_signatures, self._loaded = True, False
        self._reload.set()

    async def sign_all(self) -> None:
        """Safe to interrupt and to repeat, while commits go on."""
        await self._transact([], self._operations({}, _SIGNED_FORMAT), TIMEOUT_S)
        while True:
            await self.confirm()
            if self._format != _SIGNED_FORMAT:
                raise Refused("etcd has lost its entries.")
            if not (writes := self._some_unsigned()):
                return
            untouched: list[dict[str, Any]] = [
                {"key": self._key(key), "target": "MOD", "result": result, "mod_revision": revision}
                for key in writes
                for result, revision in (("GREATER", 0), ("LESS", self.revision + 1))
            ]
            await self._transact(untouched, self._operations(writes, _SIGNED_FORMAT), TIMEOUT_S)

    def _some_unsigned(self) -> Writes:
        writes: dict[str, bytes | None] = {}
        for key in islice((key for key, it in self._endings.items() if not is_signed(it)), _SIGNED_AT_ONCE):
            if writes and size_bytes(writes) + len(self.table.entries[key]) > _SIGNED_BYTES_AT_ONCE:
                break
            writes[key] = self.table.entries[key]
        return writes

    def trust(self) -> None:
        self._doubted = self._stepped_back = False

    def forget(self) -> None:
        """The member is about to be replaced, so its revisions will mean something else."""
        self._quorum_at, self._loaded, self.leads = float("-inf"), False, False
        self._deaf, self.damage, self._tip_made_at = False, "", 0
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
                await asyncio.sleep(DOUBT_S / 2 if self.damage else PROBE_EVERY_S / 4)

    async def confirm(self) -> None:
        self._check_usable()
        await self.reach_quorum()

    async def reach_quorum(self) -> None:
        await self._catch_up(TIMEOUT_S)

    async def commit(self, expected: Writes, writes: Writes) -> bool:
        self._check_usable()
        compare = self._conditions(expected)
        while not await self._transact(compare, self._operations(writes, self._own_format), TIMEOUT_S):
            if self._fellows:
                return False
            await self.reach_quorum()  # It may have failed only because the entries are being signed.
            failed, compare = compare, self._conditions(expected)
            if compare == failed or self.doubted():
                return False
        return True

    @property
    def _own_format(self) -> bytes:
        return _SIGNED_FORMAT if self._needs_signatures or self._format == _SIGNED_FORMAT else FORMAT_VERSION

    def _conditions(self, expected: Writes) -> list[dict[str, Any]]:
        compare: list[dict[str, Any]] = [
            {"key": self._key(key), "target": "CREATE", "create_revision": 0}
            if value is None
            else {"key": self._key(key), "target": "VALUE", "value": self._as_stored(key, value)}
            for key, value in expected.items()
        ]
        if self._own_format != _SIGNED_FORMAT and self._format:
            compare.append(
                {"key": self._key(_FORMAT), "target": "VALUE", "result": "NOT_EQUAL", "value": _SIGNED_FORMAT}
            )
        return compare

    def _operations(self, writes: Writes, version: bytes) -> list[dict[str, Any]]:
        writes = {key: it if it is None else self._encoded(key, it, version) for key, it in writes.items()}
        own = {_TIP: b""} if self._format == version else {_TIP: b"", _FORMAT: version}
        return [
            {"request_delete_range": {"key": self._key(key)}}
            if value is None
            else {"request_put": {"key": self._key(key), "value": value}}
            for key, value in {**writes, **own}.items()
        ]

    async def _transact(
        self, compare: list[dict[str, Any]], success: list[dict[str, Any]], timeout_s: float
    ) -> bool:
        same_tip = {"key": self._key(_TIP), "target": "CREATE", "create_revision": self._tip_made_at}
        request = {"compare": compare + [same_tip] * bool(self._tip_made_at), "success": success}
        return (await self._gateway.call("kv/txn", request, Transaction, timeout_s)).succeeded

    def _key(self, key: str) -> bytes:
        return self._prefix + key.encode()

    def _as_stored(self, key: str, value: bytes) -> bytes:
        is_held = self.table.entries.get(key) == value
        return value + self._endings[key] if is_held else self._encoded(key, value, self._own_format)

    def _encoded(self, name: str, value: bytes, version: bytes) -> bytes:
        key, sign = self._key(name), self._host.membership.signature
        return with_checksum(key, with_signature(sign, key, value) if version == _SIGNED_FORMAT else value)

    def _check_usable(self) -> None:
        if not self.usable:
            raise Refused("This store node waits for a second etcd member.")
        if self.damage:
            raise Refused(self.damage)
        if self.slow:
            raise Refused("This store node's disk is slow.")

    async def _require_a_twin(self) -> None:
        if self._fellows and not any([await self.digest(it.revision) == it for it in await self._fellows()]):
            raise Refused("This store node waits for another whose etcd member has the same history.")

    async def _prove_hearing(self) -> bool:
        try:
            written = await self._transact([], [{"request_put": {"key": self._key(_TIP)}}], DOUBT_S)
        except BeamloopError:
            self._deaf = True
            raise
        self._deaf = False
        return written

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
        try:
            with suppress(Refused, Unreachable):
                await self._load_and_follow()
        except Corrupt as error:
            self._give_up_member(str(error))
        self._reload.set()

    def _give_up_member(self, reason: str) -> None:
        damage = (
            f"{reason} Replace that etcd member, or delete all keys under the prefix to have them rebuilt."
        )
        if damage != self.damage:
            log.error("%s", reason)
        self.damage = damage
        self._gateway.move_on()
        self._reload.set()

    async def _load_and_follow(self) -> None:
        loaded = await read_range(self._gateway, self._whole)
        gone: dict[bytes, bytes | None] = dict.fromkeys(map(self._key, self.table.entries))
        revision = max((pair.mod_revision for pair in loaded.kvs), default=0)
        gone[self._key(_FORMAT)] = None
        self._apply(gone | {pair.key: pair.value for pair in loaded.kvs}, revision)
        self._loaded, self.damage, tip = True, "", self._key(_TIP)
        self._see_tip(next((pair.create_revision for pair in loaded.kvs if pair.key == tip), 0))
        commits = sum(pair.version for pair in loaded.kvs if pair.key == tip)
        onwards = self._whole | {"start_revision": loaded.header.revision + 1}
        async with aclosing(self._gateway.watch(onwards)) as watch:
            async for events in watch:
                tips = [it.kv.version for it in events if it.kv.key == tip]
                for event in events:
                    if event.kv.key == tip:
                        self._see_tip(0 if event.type == "DELETE" else event.kv.create_revision)
                if tips != list(range(commits + 1, commits + 1 + len(tips))):
                    break
                commits += len(tips)
                if events:
                    writes = {it.kv.key: None if it.type == "DELETE" else it.kv.value for it in events}
                    self._apply(writes, events[-1].kv.mod_revision)

    def _see_tip(self, made_at: int) -> None:
        self._stepped_back |= self._tip_made_at not in (0, made_at)
        self._tip_made_at = made_at

    def _apply(self, writes: dict[bytes, bytes | None], revision: int) -> None:
        version = writes.get(self._key(_FORMAT), self._format)
        if version and version not in (FORMAT_VERSION, _EARLIER_FORMAT, _SIGNED_FORMAT):
            shown = version.decode(errors="replace")
            raise InputError(f"The control store in etcd has the later format {shown}. Upgrade beamloop.")
        named, endings, sign = dict[str, bytes | None](), dict[str, bytes](), self._host.membership.signature
        for key, stored in writes.items():
            if (name := key.removeprefix(self._prefix).decode(errors="replace")) in (_TIP, _FORMAT):
                continue
            named[name] = None
            if stored is not None:
                named[name] = value = believed(
                    sign, key, stored, needs_signature=self._needs_signatures, earlier=self.earlier_signers
                )
                endings[name] = stored[len(value) :]
        for name in named:
            self._endings.pop(name, None)
        self._endings |= endings
        self._format = version
        self.table.apply(named)
        self._stepped_back |= revision < self.revision
        self.revision = revision
        self._advanced.set()
        self._advanced = asyncio.Event()
