"""The register of runs, which the edge nodes keep. Every run number comes from it.

The agent and the counters all ask it for a series' run, and get the same one whoever is first. It needs two edge
nodes, as saving a frame does, and no store, agent or clock.

- A node enters a run only above all that it knows of, and gives a series a second one only in place of its first.
- A run is valid once two nodes have synced it, none has declined it, and either at most one is silent or the run's
  *home* node is among them. Two valid entries of one number therefore meet on some node, even if racks are cut apart.
- Before a valid run is used, all nodes that answer are told so. It then stays valid when its home falls silent.
- Folders that were put back from a backup lack later runs. So no run is given until the asker or one of the nodes has
  heard an agent's *floor* since its process began.
- A node's floor lapses when a run is counted that it has not heard of.
- Nodes also remember which runs were left out. Frames under such a run come from a sender that made it up.
"""

import asyncio
from bisect import bisect_left
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from itertools import pairwise
from typing import Protocol

import msgspec

from beamloop.config.cluster import Node
from beamloop.control.log.claims import ClaimBoard
from beamloop.control.series_ids import Named, chosen_run
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.net.calls import Caller, Router
from beamloop.net.checked_file import decode_lines, encode_line
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.net.wire import Message
from beamloop.storage.copies import enough_answered, require_name

FILE = "runs"
COPIES = 2
SERIES_KEPT = 64  # The newest counted ones, besides all that are not. The agent remembers as many.
TIMES_KEPT = 1024
GAPS_KEPT = 256  # Ranges of runs that were left out. A node no longer knows about the runs before these.
TIMEOUT_S = 2.0
PATIENCE_S = 0.1  # For more answers than are needed, from nodes that answered the last time.
_TRIES = 8


class AskRun(Message, frozen=True):
    id: str = ""  # Of a series.
    rearmed: bool = False
    # From an agent: the runs up to this one may have been used.
    used_up_to: int | None = msgspec.field(default=None, name="floor")
    runs: dict[str, int] = {}  # Valid ones. An agent repeats those of its newest series.
    enter: int = 0  # The run to give the series.
    in_place_of: int = 0  # An entry of it that never became valid.
    about: list[int] = []  # Runs under which frames were found.
    first_frame: int = 0  # Of the series that is entered.


class KnownRun(Message, frozen=True):
    name: str
    run: int  # Of that series. 0 if it has none.
    highest: int
    knows_used_runs: bool = msgspec.field(name="has_floor")
    runs: dict[str, int]
    is_valid: bool = False  # It has been told so of `run`.
    entered_unix_s: dict[int, float] = {}  # By run.
    was_given: dict[int, bool] = {}  # For those runs of `about` that it can tell.
    first_frames: dict[int, int] = {}  # By run, unless it is 0.


class NewSeries(Named, Protocol):
    @property
    def first_frame(self) -> int: ...


class NoRegister(Unreachable):
    """There are no edge nodes, as when the control plane is tried alone. So only the agent gives runs."""


class _Entries(msgspec.Struct, frozen=True):
    highest: int = 0
    runs: dict[str, int] = {}  # By series, oldest first.
    entered_unix_s: dict[int, float] = {}  # By run. Not of those that this node was told of afterwards.
    complete_from: int = 0  # `left_out` begins at this run. 0 for a node that has entered none yet.
    left_out: tuple[tuple[int, int], ...] = ()  # Each is a first run and an end, in order.
    first_frames: dict[int, int] = {}  # Like `entered_unix_s`, but for those that are 0.

    def was_given(self, run: int) -> bool | None:
        if run in self.runs.values():
            return True
        if not 0 < self.complete_from <= run:
            return None
        return run <= self.highest and not any(first <= run < end for first, end in self.left_out)

    def with_runs(self, more: dict[str, int], counted_run: int, without: int = 0) -> "_Entries":
        kept = {name: run for name, run in self.runs.items() if run != without}
        runs = sorted((more | kept).items(), key=lambda it: (it[1], it[0]))
        newest = dict(runs[-SERIES_KEPT - sum(run > counted_run for _, run in runs) :])
        times = {run: self.entered_unix_s[run] for run in newest.values() if run in self.entered_unix_s}
        highest = max([self.highest, *more.values()])
        open_gaps = [*self.left_out, (self.highest + 1, highest)] if self.complete_from else []
        given = sorted(more.values())
        gaps = [part for gap in open_gaps for part in _between(given, *gap)]
        complete_from = gaps[-GAPS_KEPT - 1][1] if len(gaps) > GAPS_KEPT else self.complete_from or highest
        first_frames = {run: frame for run, frame in self.first_frames.items() if run in times}
        return _Entries(highest, newest, times, complete_from, tuple(gaps[-GAPS_KEPT:]), first_frames)


def _between(given: list[int], first: int, end: int) -> list[tuple[int, int]]:
    """The ranges that these sorted runs leave of one range."""
    fences = [first - 1, *given[bisect_left(given, first) : bisect_left(given, end)], end]
    return [(low + 1, high) for low, high in pairwise(fences) if low + 1 < high]


class RunReplica:
    """The edge node's end. `counted_run` is that of the newest watermark that it keeps."""

    def __init__(self, host: Host, router: Router, counted_run: Callable[[], int]) -> None:
        self._host, self._counted_run = host, counted_run
        self._entries: _Entries | None = None
        self._used_up_to: int | None = None
        self._valid: dict[str, int] = {}  # Of its entries.
        self._turn = asyncio.Lock()
        router.call(AskRun, self._answer)
        ClaimBoard(host).add_routes(router)

    async def _answer(self, request: AskRun, _: memoryview) -> KnownRun:
        # A write goes on when its caller hangs up, and must keep its turn until it ends.
        try:
            return await asyncio.shield(self._take(request))
        except OSError as error:
            raise Refused(f"Its disk fails: {error}") from None

    async def _take(self, request: AskRun) -> KnownRun:
        async with self._turn:
            entries = self._entries = self._entries or await self._host.offload(self._load)
            if request.used_up_to is not None:
                self._used_up_to = max(self._used_up_to or 0, request.used_up_to)
            run = chosen_run(request, entries.runs)
            if (
                request.enter > entries.highest
                and run <= request.in_place_of
                and not chosen_run(request, self._valid)
            ):
                entries, run = (
                    entries.with_runs({request.id: request.enter}, self._counted_run(), without=run),
                    request.enter,
                )
                entries.entered_unix_s[run] = self._host.unix_time()
                if request.first_frame:
                    entries.first_frames[run] = request.first_frame
            if (entries := entries.with_runs(request.runs, self._counted_run())) != self._entries:
                await self._host.offload(self._host.disk.replace, FILE, encode_line(entries) + b"\n")
                self._entries = entries
            self._valid = {
                name: it
                for name, it in entries.runs.items()
                if it in (self._valid.get(name), request.runs.get(name))
            }
            known = max(entries.highest, self._used_up_to or 0)
            told = {name: it for name, it in entries.runs.items() if it == run}
            told |= [*entries.runs.items()][-SERIES_KEPT:]
            return KnownRun(
                self._host.name,
                run,
                max(known, self._counted_run()),
                self._used_up_to is not None and self._counted_run() <= known,
                told,
                0 < run == chosen_run(request, self._valid),
                dict([*entries.entered_unix_s.items()][-SERIES_KEPT:]),
                {it: given for it in request.about if (given := entries.was_given(it)) is not None},
                entries.first_frames,
            )

    def _load(self) -> _Entries:
        with suppress(FileNotFoundError):
            return next(iter(decode_lines(self._host.disk.read(FILE), _Entries)), _Entries())
        return _Entries()


class RunRegister:
    """The end of an agent or a counter."""

    def __init__(self, host: Host, edges: Sequence[Node]) -> None:
        self.highest = 0  # Of the runs that it has heard of.
        self.highest_entered = 0  # Of those that were entered for a series, and not only left out.
        self.entered_unix_s: dict[int, float] = {}  # When each of the newest was.
        self.first_frames: dict[int, int] = {}  # Of those of the newest that do not begin at 0.
        members = host.membership.members
        self._nodes = ByNode(members, edges, lambda node: node)
        self._callers = ByNode(members, edges, lambda node: Caller(host, node.address))
        self._silent: set[str] = set()
        self._calls: dict[asyncio.Task[None], None] = {}

    @property
    def heard_all(self) -> bool:
        """Whether every node answered the latest question."""
        return not self._silent

    def close(self) -> None:
        for call in self._calls:
            call.cancel()
        for caller in self._callers.ever():
            caller.close()

    async def tell_used_runs(self, used_up_to: int, runs: dict[str, int]) -> None:
        """Raises `Unreachable` unless two nodes have heard it."""
        await self._ask(AskRun(used_up_to=used_up_to, runs=runs))

    async def newest_series(self) -> list[str]:
        """The ids of those that have runs. Raises `Unreachable` unless two nodes answer."""
        return list({name: None for it in (await self._ask(AskRun())).values() for name in it.runs})

    async def never_given(self, runs: Collection[int]) -> set[int]:
        """Those that a node knows were left out, and that no node has entered.

        Raises `Unreachable` unless two nodes answer.
        """
        answers = (await self._ask(AskRun(about=list(runs)))).values()
        entered = {run for it in answers for run in it.runs.values()}  # Release 0.6 tells only these.
        entered |= {run for it in answers for run, given in it.was_given.items() if given}
        return {run for it in answers for run in it.was_given} - entered

    async def run_for(self, series: NewSeries, above: int, used_up_to: int | None) -> int:
        """The series' run. A new one lies above `above`, and above the `used_up_to` that an agent has given, if any
        has.

        Raises `Unreachable` if too few nodes answer. It is safe to ask again.
        """
        declined, failing = 0, set[str]()  # The nodes that answer, but have failed to enter a run.
        for _ in range(_TRIES):
            answers = await self._ask(AskRun(series.id, series.rearmed))
            if used_up_to is None and not any(it.knows_used_runs for it in answers.values()):
                raise Unreachable("The edge nodes may lack some runs, and no agent has said which are free.")
            run = known = max(it.run for it in answers.values())
            if any(it.is_valid and it.run == run for it in answers.values()):
                return run
            if self._is_valid(run, answers) and await self._confirmed(series, run, answers):
                return run
            if not self._suffice(able := [name for name in answers if name not in failing], 0):
                break
            if known <= declined or not self._suffice(able, known):
                run = max(self.highest, above, used_up_to or 0) + 1
                while not self._suffice(able, run):
                    run += 1
            answers = await self._ask(
                AskRun(
                    series.id, series.rearmed, enter=run, in_place_of=known, first_frame=series.first_frame
                )
            )
            failing.update(name for name in able if name not in answers)
            is_agreed = self._is_valid(run, answers) and all(it.run == run for it in answers.values())
            if is_agreed and await self._confirmed(series, run, answers):
                return run
            declined = run
        raise Unreachable("The edge nodes have not agreed on a run.")

    async def _confirmed(self, series: Named, run: int, answers: dict[str, KnownRun]) -> bool:
        """Tell the nodes that it is valid. False if another asker has replaced it meanwhile."""
        entry = {
            name: run
            for it in answers.values()
            if it.run == run
            for name, its in it.runs.items()
            if its == run
        }
        return all(
            it.run <= run for it in (await self._ask(AskRun(series.id, series.rearmed, runs=entry))).values()
        )

    def _is_valid(self, run: int, answers: dict[str, KnownRun]) -> bool:
        return run > 0 and self._suffice([name for name, it in answers.items() if it.run == run], run)

    def _suffice(self, names: Sequence[str], run: int) -> bool:
        """Whether these nodes can give this run. For 0: any run."""
        nodes = sorted(self._nodes)
        if len(names) < min(COPIES, len(nodes)) or not any(name in nodes for name in names):
            return False
        silent = [name for name in nodes if name not in names]
        return not run or enough_answered(silent, dispensable=()) or nodes[run % len(nodes)] in names

    async def _ask(self, request: AskRun) -> dict[str, KnownRun]:
        answers: dict[str, KnownRun] = {}

        async def ask(node: Node) -> None:
            try:
                known = await callers[node.name].call(request, KnownRun, timeout_s=TIMEOUT_S)
                require_name(node, known.name)
            except BeamloopError:
                return
            answers[node.name], self.highest = known, max(self.highest, known.highest)
            self.highest_entered = max([self.highest_entered, *known.runs.values()])
            self.entered_unix_s = dict(
                sorted((known.entered_unix_s | self.entered_unix_s).items())[-TIMES_KEPT:]
            )
            self.first_frames = dict(sorted((known.first_frames | self.first_frames).items())[-TIMES_KEPT:])
            self._silent.discard(node.name)

        callers = dict(self._callers)
        calls = {name: asyncio.create_task(ask(node)) for name, node in self._nodes.items()}
        for call in calls.values():
            self._calls[call] = None
            call.add_done_callback(self._calls.pop)
        while not self._suffice(list(answers), request.enter):
            if not calls:
                raise NoRegister("There is no edge node to keep a register of runs.")
            if not (waiting := [it for it in calls.values() if not it.done()]):
                if self._suffice(list(answers), 0):
                    break  # They can give another run.
                raise Unreachable("Two edge nodes must first note its run.")
            await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
        if expected := [call for name, call in calls.items() if name not in self._silent]:
            await asyncio.wait(expected, timeout=PATIENCE_S)
        self._silent = calls.keys() - answers.keys()
        return dict(answers)
