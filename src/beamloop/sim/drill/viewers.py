"""The viewers that record. Each writes down every result as it came, even one that steps backwards."""

import asyncio
import itertools
import math
from collections.abc import Callable, Sequence
from contextlib import aclosing, closing, suppress
from random import Random

import msgspec

from beamloop.api.conditions.documents import Situation
from beamloop.api.held import StreamClock, aged
from beamloop.errors import Unreachable
from beamloop.model.results import STALE_AFTER_S, Result
from beamloop.sim.checks.first_screen import GREEN_FOR_S, LOOK_EVERY_S
from beamloop.sim.drill.http import Api, Session
from beamloop.sim.record import Journal, Screen, Seen

SILENCE_S = 0.5  # Two of the server's keep-alives. Then another API process is tried.
RETRY_PAUSE_S = 0.02
HISTORY_EVERY_S = 0.5

_RESULT = msgspec.json.Decoder(Result)
_RESULTS = msgspec.json.Decoder(list[Result])


class Recorder:
    """Follows the stream. It also writes the result down again when it turns stale on this viewer's own timer."""

    def __init__(self, name: str, apis: Sequence[Api], now_s: Callable[[], float], journal: Journal) -> None:
        self.name = name
        self.address = ""  # Of the API process that it follows.
        self.held: Result | None = None
        self.on_result: Callable[[Result], None] = lambda result: None
        self._apis, self._now_s, self._journal = apis, now_s, journal
        self._clock = StreamClock(0.0)
        self._stale_at_s = math.inf
        self._timer: asyncio.TimerHandle | None = None

    async def run(self, random: Random, mean_life_s: float = 0.0) -> None:
        """With `mean_life_s`, it drops each connection after about that long, and turns to the next API process."""
        try:
            for api in itertools.cycle(self._apis):
                life_s = random.expovariate(1 / mean_life_s) if mean_life_s else None
                try:
                    async with asyncio.timeout(life_s):
                        await self._follow(api)
                except Unreachable:
                    await asyncio.sleep(RETRY_PAUSE_S)
                except TimeoutError:
                    pass
        finally:
            if self._timer:
                self._timer.cancel()

    async def _follow(self, api: Api) -> None:
        self.address, clock = api.address, self._clock
        clock.reopen(self._now_s())
        with closing(Session(api)) as session:
            async with aclosing(session.events("stream", SILENCE_S)) as events:
                async for event in events:
                    now_s = self._now_s()
                    sent_s = clock.sent_s(float(event[b"clock"]), now_s)
                    self._hold(aged(_RESULT.decode(event[b"data"]), now_s - sent_s), now_s)
                    if now_s > clock.reopen_at_s:
                        return

    def _hold(self, result: Result, now_s: float) -> None:
        if now_s > self._stale_at_s:
            self._expire()
        self.held = result
        self._journal.write("results", Seen(self.name, now_s, result))
        self.on_result(result)
        if self._timer:
            self._timer.cancel()
        self._stale_at_s = math.inf
        if not result.edge.stale:
            self._stale_at_s = now_s + (fresh_for_s := STALE_AFTER_S - result.edge.age_s)
            self._timer = asyncio.get_running_loop().call_later(fresh_for_s, self._expire)

    def _expire(self) -> None:
        """A client works out the age whenever it is asked. So the turn has its own time, however late this runs."""
        if self.held:
            turned_s = min(self._stale_at_s, self._now_s())  # A timer can also run a millisecond early.
            self._hold(aged(self.held, STALE_AFTER_S - self.held.edge.age_s + 0.001), turned_s)


async def record_screen(api: Api, now_s: Callable[[], float], journal: Journal) -> None:
    with closing(Session(api)) as session:
        while True:
            screen = Screen(api.address, asked_s := now_s())
            with suppress(Unreachable):
                status, body = await session.request("conditions", GREEN_FOR_S)
                if status == 200:
                    screen = Screen.of(api.address, asked_s, msgspec.json.decode(body, type=Situation))
            journal.write("screens", screen)
            await asyncio.sleep(LOOK_EVERY_S)


class Historian:
    """Polls the list of epochs, because the stream has only the current one."""

    def __init__(self, apis: Sequence[Api], now_s: Callable[[], float], journal: Journal) -> None:
        self.epochs: list[Result] = []
        self.polled_s = -math.inf
        self._apis, self._now_s, self._journal = apis, now_s, journal

    async def run(self) -> None:
        for api in itertools.cycle(self._apis):
            with closing(Session(api)) as session, suppress(Unreachable):
                asked_s = self._now_s()
                status, body = await session.request("epochs", 2.0)
                if status == 200:
                    self._note(_RESULTS.decode(body))
                    self.polled_s = asked_s
            await asyncio.sleep(HISTORY_EVERY_S)

    def _note(self, epochs: list[Result]) -> None:
        versions = {result.epoch: result.version for result in self.epochs}
        for result in epochs:
            if versions.get(result.epoch) != result.version:
                self._journal.write("history", Seen("historian", self._now_s(), result))
        self.epochs = epochs
