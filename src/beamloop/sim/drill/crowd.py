"""Viewers that only load the API: `python -m beamloop.sim.drill.crowd ORDERS.json SHARE TALLY.json`.

They run in processes of their own, so that they cannot delay the viewers that record. The runner rewrites the orders
as epochs open and stampedes come and go.
"""

import asyncio
import itertools
import sys
import time
from collections.abc import Callable
from contextlib import aclosing, closing, suppress
from functools import lru_cache
from pathlib import Path
from random import Random

import msgspec

from beamloop.deploy.process import run_process
from beamloop.errors import Unreachable
from beamloop.sim.drill.http import Api, Session
from beamloop.sim.launch.conditions import Told, tell
from beamloop.sim.scenario import Viewers

VIEWERS_A_PROCESS = 400
PATIENCE_S = 5.0


class Orders(msgspec.Struct, frozen=True):
    seed: int
    processes: int
    viewers: Viewers
    local: list[Api]
    remote: list[Api]
    newest_epoch: int = 0
    favourite_epochs: list[int] = []
    stampede: list[int] = []  # For each extra poller, its epoch.


class Tally(msgspec.Struct):
    events: int = 0
    polls: int = 0
    failures: int = 0
    slowest_poll_s: float = 0.0


@lru_cache(2)
def _by_age(epochs: int, exponent: float) -> list[float]:
    return list(itertools.accumulate(age**-exponent for age in range(1, epochs + 1)))


def usual_path(orders: Orders, random: Random) -> str:
    viewers, draw = orders.viewers, random.random()
    if draw < viewers.current_share or not orders.newest_epoch:
        return "epochs/current"
    if draw < viewers.current_share + viewers.favourite_share and orders.favourite_epochs:
        return f"epochs/{random.choice(orders.favourite_epochs)}"
    older = range(orders.newest_epoch - 1, -1, -1)
    return f"epochs/{random.choices(older, cum_weights=_by_age(len(older), viewers.zipf))[0]}"


class Crowd:
    """Viewer n belongs to process n modulo their number."""

    def __init__(self, orders: Callable[[], Orders], share: int) -> None:
        self.tally = Tally()
        self._orders, self._share = orders, share
        self._random = Random(f"{orders().seed} crowd {share}")

    async def run(self, tally_file: Path) -> None:
        viewers, step = self._orders().viewers, self._orders().processes
        stampeders = self._share
        async with asyncio.TaskGroup() as tasks:
            for number in range(self._share, viewers.subscribers, step):
                tasks.create_task(self._subscribe(reads=number >= viewers.slow_readers))
            for _ in range(self._share, viewers.pollers, step):
                tasks.create_task(self._poll(lambda: usual_path(self._orders(), self._random)))
            while True:
                while stampeders < len(self._orders().stampede):
                    tasks.create_task(self._stampede(stampeders))
                    stampeders += step
                tell(tally_file, self.tally)
                await asyncio.sleep(0.1)

    def _apis(self) -> list[Api]:
        orders = self._orders()
        return orders.remote if self._random.random() < orders.viewers.remote_share else orders.local

    def _life_s(self) -> float | None:
        mean_s = self._orders().viewers.reconnect_mean_s
        return self._random.expovariate(1 / mean_s) if mean_s else None

    async def _subscribe(self, reads: bool) -> None:
        apis = self._apis()
        while True:
            try:
                with closing(Session(self._random.choice(apis))) as session, suppress(TimeoutError):
                    life_s = self._life_s() if reads else None
                    async with (
                        asyncio.timeout(life_s),
                        aclosing(session.events("stream", PATIENCE_S)) as events,
                    ):
                        async for _ in events:
                            self.tally.events += 1
                            if not reads:
                                await asyncio.Future()
            except Unreachable:
                self.tally.failures += 1
                await asyncio.sleep(self._random.uniform(0.05, 0.5))

    async def _stampede(self, number: int) -> None:
        def path() -> str | None:
            epochs = self._orders().stampede
            return f"epochs/{epochs[number]}" if number < len(epochs) else None

        await self._poll(path)

    async def _poll(self, next_path: Callable[[], str | None]) -> None:
        apis, rate = self._apis(), self._orders().viewers.polls_per_s
        while True:
            try:
                with closing(Session(self._random.choice(apis))) as session, suppress(TimeoutError):
                    async with asyncio.timeout(self._life_s()):
                        while True:
                            await asyncio.sleep(self._random.expovariate(rate))
                            if path := next_path():
                                await self._ask(session, path)
            except Unreachable:
                self.tally.failures += 1

    async def _ask(self, session: Session, path: str) -> None:
        began = time.monotonic()
        status, _ = await session.request(path, PATIENCE_S)
        self.tally.polls += 1
        self.tally.failures += status != 200
        self.tally.slowest_poll_s = max(self.tally.slowest_poll_s, time.monotonic() - began)


if __name__ == "__main__":
    _, orders_file, share, tally = sys.argv
    run_process(f"crowd{share}", lambda: Crowd(Told(Path(orders_file), Orders), int(share)).run(Path(tally)))
