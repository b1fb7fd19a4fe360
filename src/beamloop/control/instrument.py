"""How the agent talks to a frame counter and to knobs, and the serving side of both.

A simulator, a replay or a gateway registers `serve_counter` and `serve_knobs` on its router.
"""

import asyncio
import math
import secrets
from collections import deque
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from typing import Protocol, TypeAlias

import msgspec
from msgspec.structs import replace

from beamloop.control.readable import RUN_LIMIT
from beamloop.errors import BeamloopError, Refused
from beamloop.model.header import DetectorHeader
from beamloop.net.calls import Done, Router
from beamloop.net.health import Health, answer_health
from beamloop.net.wire import Message

Setting: TypeAlias = dict[str, float | str]

MAX_SERIES = 32  # In one reading. Later ones wait until the agent has given these their runs.
BEHIND_KEPT_S = 0.15
RUNS_A_SECOND = 10  # More than any detector is armed, on average. No counter assigns runs faster by itself.
AGENT_WAIT_S = 0.5  # For so long a series waits for the agent to assign its run.
MAX_UNCOUNTED_SERIES = 20_000  # That a counter gives runs while no agent counts them. Later ones wait.
RUNS_A_BLOCK = 100  # A permit or a claim gives a shared counter so many.
_UNREAD_S = 3600.0  # Nobody knows how long series have waited before the first reading.
_START = "/start:"


class Series(msgspec.Struct, frozen=True):
    """The frames of one arming of the detector."""

    id: str  # Never used for another arming. Detectors reuse their own ids, so add something random.
    first_frame: int
    captured: int  # One more than the newest frame's number; `first_frame` while there is none.
    run: int | None = None  # Frames can be sent once this has been assigned.
    ended: bool = (
        False  # `captured` is final, so the last epoch can close. Implied once a later series is listed.
    )
    # For a counter that sees frames only as they arrive: those below `late_below` were counted up to `late_s` later
    # than `counter_lag_s` allows. It says so in the reading that first counts them.
    late_below: int = 0
    late_s: float = 0.0
    warnings: tuple[str, ...] = ()  # Each is "detector: a sentence". They are added to the open epoch.
    may_grow: bool = False  # A later series is listed, but frames beyond `captured` may still turn up.
    header: DetectorHeader | None = None  # The epochs of this series keep it, and are checked against it.
    joined_late: bool = False  # Its frames are numbered from 0, but those before `first_frame` were missed.
    # The worst lateness of the frames counted in the last `BEHIND_KEPT_S`, and of those that may still be on their way.
    behind_s: float = 0.0
    misjudged: bool = False  # Its late frames may be older than was believed of frames that are counted.
    rearmed: bool = False  # An earlier arming had the name in its id: see `series_id`.
    # The lowest frame that its sender may yet save, however old. -1: one of a series that is no longer listed.
    unsaved_from: int | None = None
    remembered: bool = False  # Its counter has only an old note of it, so it may have ended long ago.
    # Its frames come from files, at any pace. So no rise is doubted, and they are dated by the declared rate alone.
    recorded: bool = False
    # A recent frame's number, and how many seconds ago it was taken. It improves clock times and the rate.
    frame_age: tuple[int, float] | None = None
    # `serve_counter` fills it in while it has a `RunPermit`: the only run that an agent may give it. 0: none.
    reserved_run: int | None = None


def series_id(name: str, start: int) -> str:
    """For counters that share a stream. `start` tells armings of one name apart, and is 0 if another counter got it."""
    return f"{name}{_START}{start:x}"


def is_of_a_stream(series: str) -> bool:
    """Whether the counter that gave this id learns of a later series only when that arrives."""
    return _START in series


def twin_of(series: Series, known: Collection[str]) -> str | None:
    """The newest of the `known` ids that another counter has given to the same arming."""
    name, marked, start = series.id.rpartition(_START)
    namesakes = [it for it in known if marked and it.startswith(name + _START)]
    if series.rearmed or not namesakes:
        return None
    return namesakes[-1] if start == "0" or namesakes == [series_id(name, 0)] else None


def is_among(series: Series, known: Collection[str]) -> bool:
    """Whether one of the `known` ids is of the same arming."""
    return series.id in known or twin_of(series, known) is not None


def chosen_run(series: Series, runs: Mapping[str, int]) -> int:
    """The run that this arming has in `runs`, under any id. 0 if it has none."""
    return runs.get(series.id) or runs.get(twin_of(series, runs) or "", 0)


class RunPermit(msgspec.Struct, frozen=True):
    """Lets one start of one counter number its series, also while no agent can. All of it is committed."""

    counter: str  # As `Numbering.counter`.
    next_run: int  # No run from here on has been used, or will be by anybody else.
    counted_run: int  # The newest that the epoch map has.
    none_chosen: bool = False  # No agent has chosen a run for any series that lacks one.


class Numbering(msgspec.Struct, frozen=True):
    """What a counter says of the runs that it gives."""

    counter: str  # Differs whenever it may have forgotten some.
    next_run: int  # All that it has reserved lie below. 0 until it has taken a permit.
    knows_rivals: bool  # It assigns nothing by itself while another counter may serve the same detector.


class ReadCounter(Message, frozen=True):
    # The ids of the series that the agent has come to. A restarted counter may not know that it has a run.
    current: tuple[str, ...] = ()
    permit: RunPermit | None = None


class CounterReading(Message, frozen=True):
    series: tuple[Series, ...]  # Oldest first, empty before the first arming. All but the last have ended.
    numbering: Numbering | None = None


class AssignRun(Message, frozen=True):
    series: str
    run: int


class ReadKnobs(Message, frozen=True):
    term: int  # From now on, orders of lower terms are refused.


class KnobReading(Message, frozen=True):
    """The state of all knobs at one instant, at most `readback_lag_s` ago."""

    values: Setting
    moving: bool
    # Differs from every earlier stamp once any knob that is not in `stamps` has started to move, by command or by hand.
    # Two readings with the same stamps thus vouch for the time between them.
    stamp: str
    lag_s: float = 0.0  # For the latest move, if longer than the knob's configured `lag_s`.
    cell: str = ""  # The text of the mounted sample's cell file, if the instrument knows it.
    tentative: bool = (
        False  # At rest, but perhaps only pausing. If it lasts, the epoch starts when the rest did.
    )
    # By knob: a stamp of its own. The knobs that share `stamp` all have their lags waited for when one of them moves.
    stamps: dict[str, str] = {}
    separate_stops: bool = False  # The gateway has `stop_knobs`. `serve_knobs` fills it in.


def stamps_of(reading: KnobReading) -> dict[str, str]:
    return reading.stamps | {"": reading.stamp}


class MoveKnobs(Message, frozen=True):
    term: int
    order: int
    command: str
    targets: Setting  # Absolute. Empty: stop everything.
    stamp: str  # Begins with that of a reading from before the order was first sent.
    only: tuple[str, ...] = ()  # Limits a stop to these knobs.
    # The stamps of the reading that cleared a move, by knob, and the shared one under "". A turn by hand changes them.
    cleared: dict[str, str] = {}


TURNED_MEANWHILE = "A knob had been moved meanwhile, so the move was not made."
HALT_PREFIX = "halt for "  # Before the id of an undecided stop.


class AskLatestMove(Message, frozen=True):
    """Any agent may ask it."""


class LatestMove(Message, frozen=True):
    order: int


class HaltKnobs(Message, frozen=True):
    """A stop that has no order number, since it could not be decided. Any agent may send it."""

    command: str
    latest_move: int  # Just asked for. The halt is refused if another has been made since.
    only: tuple[str, ...] = ()


class Knobs(Protocol):
    """A gateway's knobs.

    They may also have `stop_knobs(command, knobs)`, which halts only the named ones. Then a client can stop its own
    move and leave other motors running.
    """

    def read(self) -> KnobReading: ...

    def move(self, command: str, targets: Setting) -> None:
        """Start the move and return. Called once for each command. May raise `Refused`."""

    def stop(self, command: str) -> None:
        """Halt every knob."""


class SharedCounter(Protocol):
    """One of several counters that can serve the same detector."""

    def tenure(self) -> int:
        """A number that differs each time that this counter takes over."""

    def read_alone(self) -> Sequence[Series]:
        """The series. Raises `Refused` unless it is known that no other counter serves."""

    def assign_alone(self, series: str, run: int) -> None: ...

    async def claim_block(self, counter: str, least_run: int, lacking: Sequence[Series]) -> int:
        """The first of `RUNS_A_BLOCK` runs that no other counter will ever get. Raises `BeamloopError` otherwise."""


class _Runs:
    """The runs that a counter reserves for its series. Pure.

    - Once it has a permit, every run comes from here. So agent and counter give a series the same, whoever is first.
    - No number is reserved twice. A counter that restarts has another name, and needs a new permit.
    - A series that the counter gave a run by itself stays listed until an agent has committed that run.
    - A shared counter, which has a `tenure`, reserves only runs of its own blocks.
    """

    def __init__(self, tenure: int | None) -> None:
        self.tenure = tenure
        self.name, self.next_run = secrets.token_hex(8), 0
        self._block_end = 0
        self._reserved: dict[str, tuple[int, float]] = {}  # By series without a run: its run, and since when.
        self._uncounted: dict[str, int] = {}  # The runs that it has assigned by itself.
        self._seen: dict[str, Series] = {}

    @property
    def has_free_run(self) -> bool:
        return self.next_run > 0 and (self.tenure is None or self.next_run < self._block_end)

    @property
    def needs_block(self) -> bool:
        return not (self.has_free_run or self._reserved)

    def take(self, permit: RunPermit, listed: Sequence[Series]) -> None:
        """The first permit waits while a series lacks a run, since an agent may have chosen one for it."""
        if permit.counter != self.name or (
            not (self.next_run or permit.none_chosen) and _lacking_runs(listed)
        ):
            return
        self._uncounted = {name: run for name, run in self._uncounted.items() if run > permit.counted_run}
        self._block_end = max(self._block_end, permit.next_run + RUNS_A_BLOCK)
        used = [] if self.next_run else [it.run for it in listed if it.run and it.run < RUN_LIMIT]
        if (next_run := max(permit.next_run, max(used, default=0) + 1)) > self.next_run:
            self.next_run, self._reserved = next_run, {}

    def with_reserved(self, listed: Sequence[Series], now: float) -> Sequence[Series]:
        """Reserves a run for each series that lacks one, and returns the list as the agent must see it."""
        if not self.next_run:
            return listed
        before, self._reserved = self._reserved, {}
        for series in _lacking_runs(listed):
            if series.id in before or self.has_free_run:
                self._reserved[series.id] = before.get(series.id) or (self.next_run, now)
                self.next_run += series.id not in before
        ids = {it.id for it in listed}
        dropped = [it for it in self._seen.values() if it.id not in ids and it.run and self._uncounted]
        whole = [*(replace(it, may_grow=not it.ended, unsaved_from=None) for it in dropped), *listed]
        self._seen = {it.id: it for it in whole}
        runs = self._uncounted | {name: run for name, (run, _) in self._reserved.items()}
        return [
            it if it.run is not None and it.id not in runs else replace(it, reserved_run=runs.get(it.id, 0))
            for it in whole
        ]

    def is_overdue(self, now: float) -> bool:
        """Whether the oldest series that lacks a run has waited long enough for the agent."""
        waited = any(now >= since + AGENT_WAIT_S for _, since in self._reserved.values())
        return waited and len(self._uncounted) < MAX_UNCOUNTED_SERIES

    def assign_oldest(self) -> tuple[str, int]:
        """Returns the series and its run."""
        name = next(iter(self._reserved))
        self._uncounted[name] = run = self._reserved.pop(name)[0]
        self._seen[name] = replace(self._seen[name], run=run)
        return name, run


def _lacking_runs(listed: Sequence[Series]) -> list[Series]:
    """Leaves out those without frames that the agent has passed over."""
    with_run = max((n for n, series in enumerate(listed) if series.run is not None), default=-1)
    return [
        it for n, it in enumerate(listed) if it.run is None and (n > with_run or it.captured > it.first_frame)
    ]


class _Window:
    """The series of one reading. Those that had no room in an earlier one are late by the time that they waited."""

    def __init__(self) -> None:
        self._read_at: float | None = None
        # By id: the last reading from before it began, and its count when it last had no room.
        self._waited: dict[str, tuple[float, int]] = {}

    def over(self, listed: Sequence[Series], current: Collection[str], now: float) -> tuple[Series, ...]:
        counted = (n for n, it in enumerate(listed) if it.run is not None and not it.reserved_run)
        with_run = max(counted, default=-1)
        reached = max((n for n, series in enumerate(listed) if series.id in current), default=-1)
        # The agent remembers the runs of one reading up to its current series, and would take older ones for new.
        first = max(min(with_run, len(listed) - MAX_SERIES), reached + 1 - MAX_SERIES, 0)
        before = now - _UNREAD_S if self._read_at is None else self._read_at
        waited = {it.id: self._waited[it.id] for it in listed[first:] if it.id in self._waited}
        for series in listed[first + MAX_SERIES :]:
            waited[series.id] = waited.get(series.id, (before, 0))[0], series.captured
        self._read_at, self._waited = now, waited
        behind_s = max(
            (now - waited[it.id][0] for it in listed[with_run + 1 :] if it.id in waited), default=0.0
        )

        def marked(series: Series) -> Series:
            since, late_below = waited.get(series.id, (now, 0))
            return msgspec.structs.replace(
                series,
                late_below=max(series.late_below, late_below),
                late_s=max(series.late_s, now - since),
                behind_s=max(series.behind_s, behind_s),
            )

        return tuple(map(marked, listed[first : first + MAX_SERIES]))


def serve_counter(
    router: Router,
    read: Callable[[], Sequence[Series]],
    assign: Callable[[str, int], None],
    shared: SharedCounter | None = None,
) -> None:
    """`assign(series id, run)` is called for each series that `read` lists without a run.

    Once an agent has read this counter, that also happens while the agents or the control store are away.
    """
    window, runs, read_at = _Window(), _Runs(None), -math.inf

    def own_runs() -> _Runs:
        nonlocal runs
        if shared and shared.tenure() != runs.tenure:
            runs = _Runs(shared.tenure())
        return runs

    async def answer_read(request: ReadCounter, _: memoryview) -> CounterReading:
        nonlocal read_at
        listed, own, read_at = read(), own_runs(), asyncio.get_running_loop().time()
        if request.permit:
            own.take(request.permit, listed)
        series = window.over(own.with_reserved(listed, read_at), request.current, read_at)
        return CounterReading(series, Numbering(own.name, own.next_run, shared is not None))

    async def keep_assigning() -> None:
        while True:
            await asyncio.sleep(1 / RUNS_A_SECOND)
            own, now = own_runs(), asyncio.get_running_loop().time()
            if own.next_run and (now > read_at + 1 / RUNS_A_SECOND or own.is_overdue(now)):
                with suppress(BeamloopError):
                    own.with_reserved(shared.read_alone() if shared else read(), now)
                    if own.is_overdue(now):
                        (shared.assign_alone if shared else assign)(*own.assign_oldest())

    async def keep_doing_without_permit() -> None:
        waiting: list[Series] = []
        while shared:
            await asyncio.sleep(AGENT_WAIT_S)
            own, waited, waiting = own_runs(), waiting, []
            with suppress(BeamloopError):
                waiting = _lacking_runs(shared.read_alone()) if own.needs_block else []
                if waited and waiting:
                    next_run = await shared.claim_block(own.name, own.next_run, waiting)
                    if own.needs_block:
                        own.take(RunPermit(own.name, next_run, 0, none_chosen=True), shared.read_alone())

    async def answer_assign(request: AssignRun, _: memoryview) -> Done:
        if any(series.id == request.series and series.run is None for series in read()):
            assign(request.series, request.run)
        return Done()

    router.call(ReadCounter, answer_read)
    router.call(AssignRun, answer_assign)
    router.background.append(keep_assigning)
    if shared:
        router.background.append(keep_doing_without_permit)
    answer_health(router, Health)  # A gateway with more to report replaces this afterwards.


def serve_knobs(router: Router, knobs: Knobs) -> None:
    """Fences off deposed agents, and carries out each order at most once and never after a later one."""
    newest_term, newest_order, latest_move = 0, (0, False), 0
    # A restart forgets those. So every stamp names this start, and an order must quote it. Only a stop need
    # not, while there is something to stop.
    start = secrets.token_hex(8)
    halts = deque[HaltKnobs]([], 64)  # The newest. Each agent sends each, and again for each retry.
    stop_knobs = getattr(knobs, "stop_knobs", None)

    def fence(term: int) -> None:
        nonlocal newest_term
        if term < newest_term:
            raise Refused(
                f"The knobs obey the agent of term {newest_term}, and this one has term {term}. "
                "If the cluster has a new data folder, restart the gateway."
            )
        newest_term = term

    async def answer_read(request: ReadKnobs, _: memoryview) -> KnobReading:
        fence(request.term)
        return read()

    def read() -> KnobReading:
        reading = knobs.read()
        return msgspec.structs.replace(
            reading,
            stamp=start + reading.stamp,
            stamps={name: start + stamp for name, stamp in reading.stamps.items()},
            separate_stops=stop_knobs is not None,
        )

    async def answer_move(request: MoveKnobs, _: memoryview) -> Done:
        nonlocal newest_order, latest_move
        fence(request.term)
        # A move that takes too long is stopped under its own order number.
        if (order := (request.order, not request.targets)) > newest_order:
            restarted = not request.stamp.startswith(start)
            if restarted and request.targets:
                raise Refused(
                    "The gateway has restarted since the command was accepted, and may have carried it out already. "
                    "If it has not, send a new one."
                )
            if request.cleared and not request.cleared.items() <= stamps_of(read()).items():
                raise Refused(TURNED_MEANWHILE)
            newest_order = order
            if request.targets:
                latest_move = request.order
                knobs.move(request.command, request.targets)
            elif not restarted or (reading := knobs.read()).moving or reading.tentative:
                stop(request.command, request.only)
        return Done()

    async def answer_latest_move(_: AskLatestMove, __: memoryview) -> LatestMove:
        return LatestMove(latest_move)

    async def answer_halt(request: HaltKnobs, _: memoryview) -> Done:
        if request.latest_move != latest_move:
            raise Refused("A move has been made since the halt was sent.")
        if request not in halts:
            halts.append(request)
            stop(HALT_PREFIX + request.command, request.only)
        return Done()

    def stop(command: str, only: tuple[str, ...]) -> None:
        if only and stop_knobs:
            stop_knobs(command, only)
        else:
            knobs.stop(command)

    router.call(ReadKnobs, answer_read)
    router.call(MoveKnobs, answer_move)
    router.call(AskLatestMove, answer_latest_move)
    router.call(HaltKnobs, answer_halt)
