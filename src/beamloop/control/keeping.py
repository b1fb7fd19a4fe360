"""Two edge nodes sync each watermark before it is committed, so that no published frame can be taken back.

A watermark comes forty times a second, and only the newest matters. So a keeper appends it to a small file of its own,
and not to the log. That sync runs beside those of the frames below it, which results must wait for anyway.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import msgspec
import xxhash

from beamloop.config.cluster import Node
from beamloop.config.members import MemberList
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.model.epochs import Watermark
from beamloop.net.calls import Caller, Router
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.net.wire import Message
from beamloop.storage.placement import in_order_of_preference

COPIES = 2
ASKED_AT_ONCE = 3  # So that one slow or silent node costs no time.
ASK_MORE_AFTER_S = 0.2
TIMEOUT_S = 5.0
FILE = "watermark"
FORMAT_VERSION = 1
MAX_LINES = 4096  # Then the file is begun again.


class KeepWatermark(Message, frozen=True):
    watermark: Watermark | None  # None only asks.


class WatermarkKept(Message, frozen=True):
    watermark: Watermark | None


def newest(*marks: Watermark | None) -> Watermark | None:
    return max(filter(None, marks), key=lambda mark: mark.beat, default=None)


class Keeper:
    """The edge node's end."""

    def __init__(self, host: Host, router: Router) -> None:
        self._host = host
        self._kept: Watermark | None = None
        self._loaded = False
        self._lines = 0  # That this process has synced. 0: the file's end may be torn, so it is replaced.
        self._turn = asyncio.Lock()
        router.call(KeepWatermark, self._keep)

    async def _keep(self, request: KeepWatermark, _: memoryview) -> WatermarkKept:
        if request.watermark and (reason := self._host.membership.members.refusal(self._host.name)):
            raise Refused(reason)
        try:
            # A write goes on when its caller hangs up, and must keep its turn until it ends.
            return WatermarkKept(await asyncio.shield(self._raise_to(request.watermark)))
        except OSError as error:
            raise Refused(f"Its disk fails: {error}") from None

    async def _raise_to(self, offered: Watermark | None) -> Watermark | None:
        async with self._turn:
            if not self._loaded:
                self._kept, self._loaded = await self._host.offload(self._read), True
            kept, mark = self._kept, newest(self._kept, offered)
            if offered and mark and not (self._lines and kept and _place(kept) == _place(mark)):
                lines, self._lines = self._lines % MAX_LINES, 0
                await self._host.offload(self._write, mark, lines == 0)
                self._lines = lines + 1
            self._kept = mark
            return mark

    def _read(self) -> Watermark | None:
        with suppress(FileNotFoundError):
            lines = (line.partition(b" ") for line in self._host.disk.read(FILE).split(b"\n"))
            texts = [text for checksum, _, text in lines if checksum == _checksum(text)]
            return newest(*(msgspec.json.decode(text, type=Watermark) for text in texts))
        return None

    def _write(self, mark: Watermark, afresh: bool) -> None:
        text, disk = msgspec.json.encode(mark), self._host.disk
        line = b"%s %s\n" % (_checksum(text), text)
        if afresh:
            disk.replace(FILE, line)
        else:
            disk.append(FILE, line)
            disk.sync(FILE)


def _place(mark: Watermark) -> tuple[int, int]:
    return mark.run, mark.frame


def _checksum(text: bytes) -> bytes:
    return xxhash.xxh3_64_hexdigest(text, seed=FORMAT_VERSION).encode()


def _in_line(known: MemberList, edges: Sequence[Node]) -> list[Node]:
    active = known.active(edges)
    return [node for first in active[:1] for node in (first, *in_order_of_preference(first, active))]


class Keepers:
    """The agent's end. Nodes that fail go to the back of the line."""

    def __init__(self, host: Host, edges: Sequence[Node]) -> None:
        members = host.membership.members
        self._callers = ByNode(members, edges, lambda node: Caller(host, node.address))
        self._line = ByNode(members, edges, lambda node: node, _in_line)
        self._failed: dict[str, None] = {}  # The latest comes last.
        self._calls: dict[str, asyncio.Task[bool]] = {}

    async def keep(self, mark: Watermark) -> None:
        """Raises `Unreachable` unless two nodes hold it."""
        wanted = min(COPIES, len(self._callers))
        asked: set[str] = set()
        waiting: set[asyncio.Task[bool]] = set()
        answered: set[asyncio.Task[bool]] = set()
        while wanted > 0:
            if not answered or not waiting:
                line = [name for name in self._line if name not in self._failed]
                line += [name for name in self._failed if name in self._line]
                idle = [name for name in line if name not in self._calls and name not in asked]
                for name in idle[:ASKED_AT_ONCE]:
                    asked.add(name)
                    waiting.add(call := asyncio.create_task(self._tell(name, mark)))
                    self._calls[name] = call
            if not waiting and not self._calls:
                raise Unreachable("Fewer than two edge nodes can save it.")
            # A node that is still busy with an earlier watermark is asked once it has answered.
            earlier = set(self._calls.values()) - waiting
            done, _ = await asyncio.wait(
                waiting | earlier, timeout=ASK_MORE_AFTER_S, return_when=asyncio.FIRST_COMPLETED
            )
            answered, waiting = done & waiting, waiting - done
            wanted -= sum(call.result() for call in answered)

    async def ask(self, name: str) -> Watermark | None:
        return (await self._callers[name].call(KeepWatermark(None), WatermarkKept, timeout_s=1.0)).watermark

    async def keep_again(self, holders: Sequence[str]) -> None:
        """Put the newest that any of these holds on two nodes that stay."""
        if mark := newest(*[await self.ask(name) for name in holders if name in self._callers]):
            await self.keep(mark)

    def close(self) -> None:
        for call in self._calls.values():
            call.cancel()
        for caller in self._callers.ever():
            caller.close()

    async def _tell(self, name: str, mark: Watermark) -> bool:
        try:
            await self._callers[name].call(KeepWatermark(mark), WatermarkKept, timeout_s=TIMEOUT_S)
        except BeamloopError:
            self._failed.pop(name, None)
            self._failed[name] = None
            return False
        finally:
            del self._calls[name]
        return True
