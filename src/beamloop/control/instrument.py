"""How the agent talks to a frame counter and to knobs, and the serving side of both.

A simulator, a replay or a gateway registers `serve_counter` and `serve_knobs` on its router.
"""

import asyncio
import logging
import math
import secrets
from collections import deque
from collections.abc import Callable, Collection, Sequence
from contextlib import closing, suppress
from typing import Protocol, TypeAlias

import msgspec
from msgspec.structs import replace

from beamloop.config.cluster import Node
from beamloop.control.arrival import LOOK_EVERY_S, Arrival
from beamloop.control.log.run_register import RunRegister
from beamloop.control.readable import HIGHEST_OWN_RUN, MAX_FRAME_AGE_S
from beamloop.control.series_ids import is_among
from beamloop.errors import BeamloopError, Refused
from beamloop.model.header import DetectorHeader
from beamloop.net.calls import Done, Router
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host
from beamloop.net.wire import Message

log = logging.getLogger(__name__)

Setting: TypeAlias = dict[str, float | str]

MAX_SERIES = 32  # In one reading. Later ones wait until the agent has given these their runs.
BEHIND_KEPT_S = 0.15
RUNS_A_SECOND = 10  # More than any detector is armed, on average. No counter assigns runs faster by itself.
AGENT_WAIT_S = 0.5  # For so long a series waits for the agent to assign its run.
MAX_UNCOUNTED_SERIES = 20_000  # That a counter gives runs while no agent counts them. Later ones wait.
_LONG_AGO_S = 1.0
_UNREAD_S = 3600.0  # Nobody knows how long series have waited before the first reading.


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
    # The run that it is about to be assigned. The agent fills it in from the register of runs.
    reserved_run: int | None = None


class ReadCounter(Message, frozen=True):
    # The ids of the series that the agent has come to. A restarted counter may not know that it has a run.
    current: tuple[str, ...] = ()
    # The runs up to this one may have been used.
    highest_used_run: int | None = msgspec.field(default=None, name="run_floor")
    committed_run: int | None = None  # The epoch map is stored up to this run.


class PeekCounter(Message, frozen=True):
    """Anybody may ask it, since it changes nothing. The answer is a `CounterReading` of the newest series alone."""


class CounterReading(Message, frozen=True):
    series: tuple[Series, ...]  # Oldest first, empty before the first arming. All but the last have ended.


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
    # Two readings with the same stamps thus confirm the time between them.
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
    tolerances: dict[str, float] = {}  # Of the `targets`.


TURNED_MEANWHILE = "A knob had been moved meanwhile, so the move was not made."
HALT_PREFIX = "halt for "  # Before the id of an undecided stop.


class AskLatestMove(Message, frozen=True):
    """Any agent may ask it."""


class LatestMove(Message, frozen=True):
    order: int
    separate_stops: bool = False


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


class _Uncounted:
    """The series that were assigned their runs without an agent. Each stays listed until one has committed it. Pure."""

    def __init__(self) -> None:
        self.runs: dict[str, int] = {}
        self._seen: dict[str, Series] = {}

    def add(self, series: Series, run: int) -> None:
        self.runs[series.id], self._seen[series.id] = run, replace(series, run=run)

    def forget_up_to(self, committed_run: int) -> None:
        self.runs = {name: run for name, run in self.runs.items() if run > committed_run}

    def added_to(self, listed: Sequence[Series]) -> list[Series]:
        ids = {it.id for it in listed}
        dropped = [it for it in self._seen.values() if it.id not in ids and it.run and self.runs]
        whole = [*(replace(it, may_grow=not it.ended, unsaved_from=None) for it in dropped), *listed]
        self._seen = {it.id: it for it in whole}
        return whole


class _Rises:
    """When each series last rose, so that one which ends while no agent reads the counter can be dated. Pure."""

    def __init__(self) -> None:
        self._last: dict[
            str, tuple[int, float]
        ] = {}  # By id: its count, and since when. Infinite if not seen.
        self._read_at = -math.inf

    def dated(self, listed: Sequence[Series], now: float) -> list[Series]:
        rose_at, self._read_at = now if now < self._read_at + _LONG_AGO_S else math.inf, now
        before, self._last, whole = self._last, {}, []
        for it in listed:
            count, since = before.get(it.id, (-1, 0.0))
            _, since = self._last[it.id] = it.captured, since if count == it.captured else rose_at
            is_old = now > since + _LONG_AGO_S and it.captured > it.first_frame and not it.frame_age
            whole.append(
                replace(it, frame_age=(it.captured - 1, min(now - since, MAX_FRAME_AGE_S))) if is_old else it
            )
        return whole


def _lacking_runs(listed: Sequence[Series]) -> list[Series]:
    """Leaves out those without frames that the agent has passed over."""
    with_run = max((n for n, series in enumerate(listed) if series.run is not None), default=-1)
    return [
        it for n, it in enumerate(listed) if it.run is None and (n > with_run or it.captured > it.first_frame)
    ]


def _highest_run(listed: Sequence[Series]) -> int:
    return max((it.run for it in listed if it.run and it.run <= HIGHEST_OWN_RUN), default=0)


def _before_known(listed: Sequence[Series], known: Collection[str]) -> set[str]:
    """The ids of the series that come before a known one. Only an agent assigns those again."""
    last = max((n for n, it in enumerate(listed) if is_among(it, known)), default=0)
    return {it.id for it in listed[:last]}


class _Window:
    """The series of one reading. Those that had no room in an earlier one are late by the time that they waited."""

    def __init__(self) -> None:
        self._read_at: float | None = None
        # By id: the last reading from before it began, and its count when it last had no room.
        self._waited: dict[str, tuple[float, int]] = {}

    def over(
        self, listed: Sequence[Series], current: Collection[str], now: float, uncounted: Collection[str] = ()
    ) -> tuple[Series, ...]:
        reached = max((n for n, series in enumerate(listed) if series.id in current), default=-1)
        counted = (
            n
            for n, it in enumerate(listed)
            if it.run is not None and (n <= reached or it.id not in uncounted)
        )
        with_run = max(counted, default=-1)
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
    edges: Sequence[Node] = (),
    unasked: tuple[Callable[[], Sequence[Series]], Callable[[str, int], None]] | None = None,
) -> None:
    """`assign(series id, run)` is called for each series that `read` lists without a run.

    That also happens while the agents or the control store are away. The run then comes straight from the `edges`,
    which are by default those of the cluster file that `host_in` was given. `unasked` replaces `read` and `assign`
    where no agent has asked, for a counter that must know the difference.
    """
    window, uncounted, rises = _Window(), _Uncounted(), _Rises()
    highest_used_run: int | None = None
    read_unasked, assign_unasked = unasked or (read, assign)

    async def answer_read(request: ReadCounter, _: memoryview) -> CounterReading:
        nonlocal highest_used_run
        highest_used_run, now = request.highest_used_run, asyncio.get_running_loop().time()
        uncounted.forget_up_to(request.committed_run or 0)
        listed = uncounted.added_to(rises.dated(read(), now))
        return CounterReading(window.over(listed, request.current, now, uncounted.runs))

    async def answer_peek(_: PeekCounter, __: memoryview) -> CounterReading:
        return CounterReading(tuple(read_unasked()[-1:]))

    async def assign_from(register: RunRegister, series: Series, listed: Sequence[Series]) -> None:
        run = await register.run_for(series, _highest_run(listed), highest_used_run)
        if any(it.id == series.id and it.run is None for it in read_unasked()):
            assign_unasked(series.id, run)
            uncounted.add(series, run)

    async def keep_assigning(host: Host) -> None:
        clock = asyncio.get_running_loop().time
        since: dict[str, float] = {}  # About when each series that lacks a run began: between two looks.
        old: set[str] | None = None  # A restarted counter may list series whose runs nobody remembers.
        logged = set[type[Exception]]()
        with closing(RunRegister(host, edges or host.membership.edges)) as register:
            while True:
                now = clock()
                try:
                    lacking = _lacking_runs(listed := uncounted.added_to(rises.dated(read_unasked(), now)))
                    if old is None and lacking:
                        old = _before_known(listed, await register.newest_series())
                    lacking = [it for it in lacking if it.id not in (old or ())]
                    since = {it.id: since.get(it.id, now - 0.5 / RUNS_A_SECOND) for it in lacking}
                    is_overdue = lacking and now >= since[lacking[0].id] + AGENT_WAIT_S
                    if is_overdue and len(uncounted.runs) < MAX_UNCOUNTED_SERIES:
                        await assign_from(register, lacking[0], listed)
                except BeamloopError:
                    pass
                except Exception as error:  # The gateway's own code may fail now, and work again later.
                    if type(error) not in logged:
                        logged.add(type(error))
                        log.exception("the counter has failed, and is tried again")
                await asyncio.sleep(now + 1 / RUNS_A_SECOND - clock())

    async def answer_assign(request: AssignRun, _: memoryview) -> Done:
        if any(series.id == request.series and series.run is None for series in read()):
            assign(request.series, request.run)
        return Done()

    router.call(ReadCounter, answer_read)
    router.call(PeekCounter, answer_peek)
    router.call(AssignRun, answer_assign)
    router.background.append(keep_assigning)
    answer_health(router, Health)  # A gateway with more to report replaces this afterwards.


def serve_knobs(router: Router, knobs: Knobs) -> None:
    """Fences off deposed agents, and carries out each order at most once and never after a later one."""
    newest_term, newest_order, latest_move = 0, (0, False), 0
    failure = ""  # Of the newest order. Its answer may be lost, so a repeat gets it too.
    # A restart forgets those. So every stamp names this start, and an order must quote it. Only a stop need
    # not, while there is something to stop.
    start = secrets.token_hex(8)
    halts = deque[HaltKnobs]([], 64)  # The newest. Each agent sends each, and again for each retry.
    stop_knobs = getattr(knobs, "stop_knobs", None)
    arrival, is_watched = Arrival({}, {}), False  # Of the latest move, and whether an agent has just read.

    def fence(term: int) -> None:
        nonlocal newest_term
        if term < newest_term:
            raise Refused(
                f"The knobs obey the agent of term {newest_term}, and this one has term {term}. "
                "If the cluster has a new data folder, restart the gateway."
            )
        newest_term = term

    async def answer_read(request: ReadKnobs, _: memoryview) -> KnobReading:
        nonlocal is_watched
        fence(request.term)
        is_watched = True
        return read()

    async def keep_watching(host: Host) -> None:
        nonlocal is_watched
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if arrival.is_awaited and not is_watched:
                with suppress(Exception):  # The next agent that reads the knobs hears of it.
                    reading = read()
                    at_rest = {} if reading.moving or reading.tentative else reading.values
                    arrival.see(at_rest, stamps_of(reading), host.now())
            is_watched = False

    def read() -> KnobReading:
        reading = knobs.read()
        return msgspec.structs.replace(
            reading,
            stamp=start + reading.stamp,
            stamps={name: start + stamp for name, stamp in reading.stamps.items()},
            separate_stops=stop_knobs is not None,
        )

    async def answer_move(request: MoveKnobs, _: memoryview) -> Done:
        nonlocal newest_order, failure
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
            newest_order, failure = order, ""
            try:
                carry_out(request, restarted=restarted)
            except Exception as error:
                failure = str(error) or repr(error)
                raise
        elif failure and order == newest_order:
            raise Refused(failure)
        return Done()

    def carry_out(order: MoveKnobs, *, restarted: bool) -> None:
        nonlocal latest_move, arrival
        if order.targets:
            latest_move, arrival = order.order, Arrival(order.targets, order.tolerances)
            knobs.move(order.command, order.targets)
        elif is_carried_out(order) or comes_after_its_move(order):
            pass
        elif not restarted or (reading := knobs.read()).moving or reading.tentative:
            stop(order.command, order.only)

    def is_carried_out(order: MoveKnobs) -> bool:
        """A stop acts once. If a halt has done its work, whatever moves now was started by somebody else."""
        return any(
            halt.latest_move == latest_move
            and (halt.command == order.command or order.order == latest_move)
            and (not (halt.only and stop_knobs) or set() < set(order.only) <= set(halt.only))
            for halt in halts
        )

    def comes_after_its_move(order: MoveKnobs) -> bool:
        return bool(order.only or order.order == latest_move) and arrival.has_ended(order.only)

    async def answer_latest_move(_: AskLatestMove, __: memoryview) -> LatestMove:
        return LatestMove(latest_move, stop_knobs is not None)

    async def answer_halt(request: HaltKnobs, _: memoryview) -> Done:
        if request.latest_move != latest_move:
            raise Refused("A move has been made since the halt was sent.")
        if request.only and arrival.has_ended(request.only):
            raise Refused("That move has ended.")
        if request not in halts:
            stop(HALT_PREFIX + request.command, request.only)
            halts.append(request)  # One that has failed must be tried again.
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
    router.background.append(keep_watching)
