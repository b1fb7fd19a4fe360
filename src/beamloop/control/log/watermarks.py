"""Two edge nodes sync each watermark before it is committed, so that no published frame can be taken back.

A watermark comes forty times a second, and only the newest matters. So a keeper appends it to a small file of its own,
and not to the log. That sync runs beside those of the frames below it, which results must wait for anyway.

A watermark holds only if no boundary below it is missing. So it names the entry of the control log that it follows.

A keeper also remembers the highest term that it has heard of, and no agent of a lower one can commit. A lease could
not ensure that: after a move to another machine there may be two stores, each with an agent that holds its lease.

Both keepers may lie in one failure domain. But a watermark can name domains as *dispensable*: until a later one that
does not is kept outside such a domain, none is kept inside it alone. The nodes outside then know of every commit.
"""

import asyncio
import errno
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from itertools import compress, zip_longest
from typing import NamedTuple, TypeVar

import msgspec

from beamloop.config.cluster import Node
from beamloop.config.members import MemberList
from beamloop.control.log.origin import FolderOrigin
from beamloop.control.log.run_register import RunReplica
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.model.epochs import Watermark
from beamloop.net.calls import Caller, Router
from beamloop.net.checked_file import decode_lines, encode_line
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.net.stamps import FOUNDED_SUFFIX, restarted_since
from beamloop.net.trust.ranks import Trust
from beamloop.net.wire import Message
from beamloop.storage.copies import Domain, failure_domains, places_of, require_name
from beamloop.storage.placement import in_order_of_preference

COPIES = 2
ASKED_AT_ONCE = 3  # So that one slow or silent node costs no time.
ASK_MORE_AFTER_S = 0.2
TIMEOUT_S, ASK_TIMEOUT_S = 5.0, 2.0
SILENT_AFTER_S = 0.5
FILE = "watermark"
FENCE_FILE = "term"
FENCE_SUFFIX = ".term"  # Of an empty file that is named after a term. A full disk still takes that.
MAX_LINES = 4096  # Then the file is begun again.
UNCOMMITTED_BEATS = 8  # For a line that does not say which beat was committed.

T = TypeVar("T")


class Follows(NamedTuple):
    """The last entry of the control log before a watermark."""

    opened: int  # See `Entry`.
    sequence: int
    term: int = 0  # Release 0.4.0 did not say.


class Marked(NamedTuple):
    watermark: Watermark | None = None
    committed_beat: int = 0
    follows: Follows | None = None  # Earlier releases did not say.
    dispensable: tuple[Domain, ...] = ()


class KeepWatermark(Message, frozen=True):
    watermark: Watermark | None
    term: int | None = None  # Of the agent that is about to commit.
    committed_beat: int = 0  # Of the newest watermark that the store is known to hold.
    follows: Follows | None = None
    dispensable: tuple[Domain, ...] = ()


class AskKept(Message, frozen=True):
    """It changes nothing, so whoever exports may send it."""

    least_rank = Trust.CENTRE


class FenceAgents(Message, frozen=True):
    """A store with this seal is being opened, and its terms will lie above this one."""

    term: int
    seal: bytes


class Kept(Message, frozen=True):
    name: str
    watermark: Watermark | None
    committed_beat: int
    term: int
    seal: bytes  # Of the store that has claimed `term`, until one of its agents is heard of.
    served_an_agent: bool  # Since this process began. If so, its folder was not put back from a backup since.
    founded: bool  # The experiment began in this folder.
    restarted_since: float | None = (
        None  # Then, if this is not its first process: the Unix time of the first.
    )
    follows: Follows | None = None
    dispensable: tuple[Domain, ...] = ()
    is_copy: bool | None = None  # See `FolderOrigin`.

    @property
    def marked(self) -> Marked:
        return Marked(self.watermark, self.committed_beat, self.follows, self.dispensable)


class Outranked(Unreachable):
    """An edge node knows of a later term."""


class _Fence(msgspec.Struct, frozen=True):
    term: int = 0
    seal: bytes = b""


class _Line(msgspec.Struct, frozen=True):
    """What a line of the file has besides its watermark."""

    beat: int
    committed_beat: int | None = None
    follows: Follows | None = None
    dispensable: tuple[Domain, ...] = ()


def can_keep(holders: Collection[str], active: Collection[str], dispensable: Iterable[Domain]) -> bool:
    """Whether these of the `active` edge nodes suffice for a commit."""
    # A domain is all that there is once the other nodes have been retired.
    too_few = (set(it) for it in dispensable if not set(active) <= set(it))
    return len(holders) >= min(COPIES, len(active)) and not any(set(holders) <= it for it in too_few)


def newest(*marks: Watermark | None) -> Watermark | None:
    return max(filter(None, marks), key=lambda mark: mark.beat, default=None)


def latest(marks: Iterable[Marked]) -> Marked:
    """Beats are compared only within the store's latest opening. An earlier one may be of another past."""
    marks = list(marks)
    opened = max((it.follows.opened for it in marks if it.follows), default=0)
    marks = [it for it in marks if not it.follows or it.follows.opened == opened]
    found = max(marks, key=lambda it: it.watermark.beat if it.watermark else -1, default=Marked())
    return found._replace(committed_beat=max((it.committed_beat for it in marks), default=0))


class WatermarkReplica:
    """The edge node's end."""

    def __init__(self, host: Host, router: Router, *, marks_folder: bool = True) -> None:
        """Without `marks_folder`, it writes nothing unless an agent asks it to."""
        self._host = host
        self._origin = FolderOrigin(host)
        self._kept = Marked()
        self._fence = _Fence()
        self._loaded = self._served_an_agent = self._founded = False
        self._restarted_since: float | None = None
        self._lines = 0  # That this process has synced. 0: the file's end may be torn, so it is replaced.
        self._turn = asyncio.Lock()
        router.call(KeepWatermark, self._answer)
        router.call(AskKept, self._answer)
        router.call(FenceAgents, self._answer)
        if marks_folder:
            router.background.append(lambda _: self._origin.keep_marked())
        RunReplica(host, router, lambda: self._kept.watermark.run if self._kept.watermark else 0)

    async def _answer(self, request: KeepWatermark | AskKept | FenceAgents, _: memoryview) -> Kept:
        keeps = isinstance(request, KeepWatermark) and (request.watermark or request.term is not None)
        if keeps and (reason := self._host.membership.members.refusal(self._host.name)):
            raise Refused(reason)
        try:
            # A write goes on when its caller hangs up, and must keep its turn until it ends.
            return await asyncio.shield(self._take(request))
        except OSError as error:
            raise Refused(f"Its disk fails: {error}") from None

    async def _take(self, request: KeepWatermark | AskKept | FenceAgents) -> Kept:
        async with self._turn:
            if not self._loaded:
                await self._origin.load()
                await self._host.offload(self._load)
            if isinstance(request, FenceAgents):
                if request.term > self._fence.term or self._fence == _Fence():
                    await self._claim(_Fence(request.term, request.seal))
                    self._origin.adopt()
            elif isinstance(request, AskKept):
                pass
            elif request.term is None:
                await self._raise_to(request)
            elif request.term >= self._fence.term:
                await self._raise_fence(_Fence(request.term))
                await self._raise_to(request)
                self._served_an_agent = True
                self._origin.adopt()
            return Kept(
                self._host.name,
                self._kept.watermark,
                self._kept.committed_beat,
                self._fence.term,
                self._fence.seal,
                self._served_an_agent,
                self._founded,
                self._restarted_since,
                self._kept.follows,
                self._kept.dispensable,
                self._origin.is_copy,
            )

    async def _raise_fence(self, fence: _Fence) -> None:
        if fence != self._fence:
            await self._host.offload(self._host.disk.replace, FENCE_FILE, _line(fence))
            self._fence = fence

    async def _claim(self, fence: _Fence) -> None:
        """A full node takes part in an opening too. If it forgets the seal, a later term is claimed."""
        try:
            await self._raise_fence(fence)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            await self._host.offload(self._host.disk.replace, f"{fence.term}{FENCE_SUFFIX}")
            self._fence = fence

    async def _raise_to(self, offer: KeepWatermark) -> None:
        new = latest(
            [self._kept, Marked(offer.watermark, offer.committed_beat, offer.follows, offer.dispensable)]
        )
        if offer.watermark and new.watermark and not (self._lines and _place(self._kept) == _place(new)):
            lines, self._lines = self._lines % MAX_LINES, 0
            besides = {
                "committed_beat": new.committed_beat,
                "follows": new.follows,
                "dispensable": new.dispensable,
            }
            line = _line(msgspec.structs.asdict(new.watermark) | besides)
            await self._host.offload(self._write, line, lines == 0)
            self._lines = lines + 1
        self._kept = new

    def _load(self) -> None:
        def marked(mark: Watermark, line: _Line) -> Marked:
            committed = line.beat - UNCOMMITTED_BEATS if line.committed_beat is None else line.committed_beat
            return Marked(mark, max(committed, 0), line.follows, line.dispensable)

        self._kept = latest(map(marked, self._read(FILE, Watermark), self._read(FILE, _Line)))
        names = self._host.disk.sizes()
        terms = (it.removesuffix(FENCE_SUFFIX) for it in names if it.endswith(FENCE_SUFFIX))
        fences = [*self._read(FENCE_FILE, _Fence), *(_Fence(int(it)) for it in terms if it.isdecimal())]
        self._fence = max(fences, key=lambda it: it.term, default=_Fence())
        founded = self._host.membership.experiment + FOUNDED_SUFFIX
        self._founded = founded in names
        self._restarted_since = restarted_since(self._host.disk.read(founded)) if self._founded else None
        self._loaded = True

    def _read(self, name: str, kind: type[T]) -> list[T]:
        with suppress(FileNotFoundError):
            return decode_lines(self._host.disk.read(name), kind)
        return []

    def _write(self, line: bytes, afresh: bool) -> None:
        disk = self._host.disk
        if afresh:
            disk.replace(FILE, line)
        else:
            disk.append(FILE, line)
            disk.sync(FILE)


def _line(content: msgspec.Struct | dict[str, object]) -> bytes:
    return encode_line(content) + b"\n"


def _place(kept: Marked) -> object:
    return kept.watermark and (kept.watermark.run, kept.watermark.frame, kept.follows, kept.dispensable)


def _in_line(known: MemberList, edges: Sequence[Node]) -> list[Node]:
    active = known.active(edges)
    return [node for first in active[:1] for node in (first, *in_order_of_preference(first, active))]


class WatermarkQuorum:
    """The agent's end. Nodes that fail go to the back of the line."""

    def __init__(self, host: Host, edges: Sequence[Node]) -> None:
        members = host.membership.members
        self._callers = ByNode(members, edges, lambda node: Caller(host, node.address))
        self._nodes = ByNode(members, edges, lambda node: node)
        self._line = ByNode(members, edges, lambda node: node, _in_line)
        self._failed: dict[str, None] = {}  # The latest comes last.
        self._calls: dict[str, asyncio.Task[Kept | None]] = {}

    async def keep(
        self,
        mark: Watermark | None,
        term: int | None = None,
        committed_beat: int = 0,
        follows: Follows | None = None,
        dispensable: tuple[Domain, ...] = (),
        not_only: tuple[Domain, ...] = (),
    ) -> None:
        """Raises `Unreachable` unless two nodes hold it, and know of no later term than this.

        The two must not both lie in a domain that is `dispensable`, or that an earlier watermark may have called so
        and is therefore among `not_only`.
        """
        wanted, request = (
            min(COPIES, len(self._callers)),
            KeepWatermark(mark, term, committed_beat, follows, dispensable),
        )
        holders: set[str] = set()
        asked: set[str] = set()
        waiting: set[asyncio.Task[Kept | None]] = set()
        answered: set[asyncio.Task[Kept | None]] = set()
        while not can_keep(holders, self._line, (*dispensable, *not_only)):
            if not answered or not waiting:
                for name in self._next_in_line(asked):
                    asked.add(name)
                    waiting.add(call := asyncio.create_task(self._tell(name, request)))
                    self._calls[name] = call
            if not waiting and not self._calls:
                raise Unreachable(
                    "Fewer than two edge nodes can save it."
                    if len(holders) < wanted
                    else f"Only {', '.join(sorted(holders))} can save it, and the other edge nodes were told that they "
                    "would miss nothing. Start one of those, or retire them."
                )
            # A node that is still busy with an earlier watermark is asked once it has answered.
            earlier = set(self._calls.values()) - waiting
            done, _ = await asyncio.wait(
                waiting | earlier, timeout=ASK_MORE_AFTER_S, return_when=asyncio.FIRST_COMPLETED
            )
            answered, waiting = done & waiting, waiting - done
            answers = [kept for call in answered if (kept := call.result())]
            if term is not None and any(kept.term > term for kept in answers):
                raise Outranked(
                    "The edge nodes obey a later agent, so another control store may have been opened. Stop the one "
                    "that is not wanted. If that is the other, then restart this one's store nodes."
                )
            holders.update(kept.name for kept in answers)

    @property
    def domains(self) -> list[Domain]:
        """The failure domains of the nodes whose logs are read."""
        return failure_domains([*self._nodes.values()])

    def can_do_without(self, silent: Collection[str]) -> bool:
        """Whether the others are enough in number for a commit."""
        return can_keep([name for name in self._line if name not in silent], self._line, ())

    async def ask(self, name: str) -> Kept:
        return await self._call(name, AskKept())

    async def choose_dispensable(self, before: Sequence[Domain]) -> tuple[Domain, ...]:
        """The domains that watermarks should call so now.

        With three that answer, any one may fail and leave two. Otherwise only silent ones can be done without.
        A domain of one node never holds both copies, and is left out.
        """
        domains = self.domains
        if all(len(it) == 1 for it in domains):
            return ()

        async def answers(name: str) -> bool:
            # The call's own time limit would close the connection, with other calls on it.
            with suppress(BeamloopError, TimeoutError):
                async with asyncio.timeout(SILENT_AFTER_S):
                    return bool(await self.ask(name))
            return False

        names = list(self._line)
        heard = set(compress(names, await asyncio.gather(*map(answers, names))))
        for name in heard:  # Or a domain that has failed once would never be given a watermark again.
            self._failed.pop(name, None)
        silent = [it for it in domains if heard.isdisjoint(it)]
        if len(domains) - len(silent) > COPIES:
            return tuple(it for it in domains if len(it) > 1)
        return tuple(it for it in silent if len(it) > 1 and (it in before or len(heard) >= COPIES))

    async def fence(self, name: str, term: int, seal: bytes) -> Kept:
        return await self._call(name, FenceAgents(term, seal))

    async def keep_again(self, holders: Sequence[str]) -> None:
        """Put the newest that any of these holds on two nodes that stay."""
        answers = [await self.ask(name) for name in holders if name in self._callers]
        if (it := latest(kept.marked for kept in answers)).watermark:
            await self.keep(it.watermark, None, it.committed_beat, it.follows, it.dispensable)

    def close(self) -> None:
        for call in self._calls.values():
            call.cancel()
        for caller in self._callers.ever():
            caller.close()

    def _next_in_line(self, asked: Collection[str]) -> list[str]:
        """Two outside any failure domain, if there are: it may be rolled back with the store while one is silent."""
        idle = [name for name in self._line if name not in self._calls and name not in asked]
        places, by_place = places_of([*self._nodes.values()]), defaultdict[str, list[str]](list)
        for name in idle:
            if name not in self._failed:
                by_place[places[name]].append(name)
        line = [name for turn in zip_longest(*by_place.values()) for name in turn if name]
        count = ASKED_AT_ONCE + (len(by_place) == COPIES and len(line) > ASKED_AT_ONCE)
        return [*line, *(name for name in self._failed if name in idle)][:count]

    async def _call(self, name: str, request: Message, timeout_s: float = ASK_TIMEOUT_S) -> Kept:
        node = self._nodes[name]
        kept = await self._callers[name].call(request, Kept, timeout_s=timeout_s)
        require_name(node, kept.name)
        return kept

    async def _tell(self, name: str, request: KeepWatermark) -> Kept | None:
        try:
            return await self._call(name, request, TIMEOUT_S)
        except BeamloopError:
            self._failed.pop(name, None)
            self._failed[name] = None
            return None
        finally:
            del self._calls[name]
