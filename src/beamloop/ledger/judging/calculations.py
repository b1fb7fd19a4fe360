"""Lets the reviews hand their costly calculations to the judging process, though they never await.

A piece of judging runs as an *attempt*. When it needs a calculation whose answer is not known, it is abandoned, and it
is made again once the answer has come. Counting goes on in between. The attempt that succeeds is one step, so it sees
all epochs at one instant. An attempt must therefore change nothing that it cannot safely change again.

Outside an attempt, calculations are made on the spot. So they all are in a review that has no process.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Container, Hashable
from functools import partial
from typing import Any, NamedTuple, NoReturn, TypeVar

from beamloop.ledger.judging.pickling import keep_newest
from beamloop.ledger.judging.process import JudgingProcess

T = TypeVar("T")

KEPT_ANSWERS = 256  # When full, the one that was used longest ago goes.
# While many attempts wait, so do the rows of a backlog of old epochs. Beyond the most, attempts are made on the spot.
MANY_QUEUED, MOST_QUEUED = 8, 48
# A commit takes many turns of the event loop. So a step that is this long earns a pause of its own length.
LONG_STEP_S, LONGEST_PAUSE_S = 0.02, 0.2
ALL_EPOCHS = range(1 << 62)


class _Wanted(NamedTuple):
    key: Hashable
    calculation: Callable[[], Any]
    take: Callable[[Any], object]


class _Unfinished(BaseException):
    """Its arguments are the `_Wanted` calculations."""


class Calculations:
    def __init__(self, process: JudgingProcess | None = None) -> None:
        self._process = process
        self._answers = OrderedDict[Hashable, Any]()
        self._is_attempt = False
        # Of the piece of judging that has the thread just now: the epochs that it may renew, and what it has made.
        self._renews: Container[int | None] = () if process else ALL_EPOCHS
        self._made: Container[Hashable] = ()
        self._turn = asyncio.Lock()
        self._paused_until = 0.0
        self._queued: dict[Hashable, tuple[Callable[[], object], Container[int | None]]] = {}
        self._has_queued = asyncio.Event()

    def make(self, key: Hashable, calculation: Callable[[], T], take: Callable[[T], object]) -> None:
        """`calculation` is pure, and can be pickled. The epochs may have changed by the time that `take` is called."""
        if self._is_attempt:
            raise _Unfinished(_Wanted(key, calculation, take))
        take(calculation())

    def recall(self, key: Hashable, prepare: Callable[[], Callable[[], T]]) -> T:
        """The answer to the calculation that `prepare` gives. It is made once for each key."""
        if key not in self._answers:
            self.make(key, prepare(), partial(keep_newest, self._answers, key, most=KEPT_ANSWERS))
        self._answers.move_to_end(key)
        answer: T = self._answers[key]
        return answer

    def remembering(self, function: Callable[..., T]) -> Callable[..., T]:
        """The same pure function, by way of `recall`."""
        return lambda *arguments: self.recall((function, *arguments), lambda: partial(function, *arguments))

    def together(self, *parts: Callable[[], Any]) -> list[Any]:
        """What each part returns. None may depend on another, since their calculations are asked for in one request."""
        found, wanted = [], list[_Wanted]()
        for part in parts:
            try:
                found.append(part())
            except _Unfinished as unfinished:
                wanted += unfinished.args
        if wanted:
            raise _Unfinished(*wanted)
        return found

    def may_renew(self, number: int, key: Hashable) -> bool:
        """Whether to `make` a calculation for this epoch that could also wait.

        Each piece of judging does so once, or it would never end while frames arrive. Other callers take what there is.
        """
        return number in self._renews and key not in self._made

    def at_once(self, attempt: Callable[[], T]) -> T:
        """Like `finish`, on the spot."""
        return self._call(attempt, ALL_EPOCHS, (), is_attempt=False)

    async def finish(self, attempt: Callable[[], T], renews: Container[int | None] = ALL_EPOCHS) -> T:
        """Make the attempt until it succeeds. Callers take turns."""
        async with self._turn:
            made, now = set[Hashable](), asyncio.get_running_loop().time
            while True:
                if now() < self._paused_until:
                    await asyncio.sleep(self._paused_until - now())
                began, process = now(), self._process if self._process and self._process.is_ready else None
                try:
                    return self._call(attempt, renews, made, is_attempt=True)
                except _Unfinished as unfinished:
                    wanted: tuple[_Wanted, ...] = unfinished.args
                    answers = [] if process else [wanted[0].calculation()]
                finally:
                    if (took_s := now() - began) > LONG_STEP_S:
                        self._paused_until = now() + min(took_s, LONGEST_PAUSE_S)
                if process:
                    answers = await process.answers([it.calculation for it in wanted])
                # What is left unanswered is asked for again, with the tallies as they are by then.
                for (key, _, take), answer in zip(wanted, answers, strict=False):
                    take(answer)
                    made.add(key)
                if not process:
                    await asyncio.sleep(0)

    def soon(self, key: Hashable, attempt: Callable[[], object], renews: Container[int | None]) -> None:
        """Have `run` finish this attempt, in place of any with the same key that is still waiting."""
        if self._process and (key in self._queued or len(self._queued) < MOST_QUEUED):
            self._queued[key] = attempt, renews
            self._has_queued.set()
        else:
            self.at_once(attempt)

    @property
    def is_behind(self) -> bool:
        return len(self._queued) >= MANY_QUEUED

    async def run(self) -> NoReturn:
        while True:
            await self._has_queued.wait()
            while self._queued:
                await self.finish(*self._queued.pop(next(iter(self._queued))))
                await asyncio.sleep(0)
            self._has_queued.clear()

    def _call(
        self,
        attempt: Callable[[], T],
        renews: Container[int | None],
        made: Container[Hashable],
        *,
        is_attempt: bool,
    ) -> T:
        before = self._is_attempt, self._renews, self._made
        self._is_attempt, self._renews, self._made = is_attempt, renews, made
        try:
            return attempt()
        finally:
            self._is_attempt, self._renews, self._made = before
