"""A viewer that keeps asking any API process for every epoch and its windows, and notes whatever goes back."""

import asyncio
import math
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import NoReturn

import msgspec

from beamloop.api.feed import Feed
from beamloop.errors import Unreachable
from beamloop.ledger.publishing.published_high_water import Standing
from beamloop.model.results import Result, Window
from beamloop.sim.checks.record import Json
from beamloop.sim.virtual import World

ASK_EVERY_S = 0.1
PATIENCE_S = 0.3


class Historian:
    """A viewer that reads the history of results.

    It asks one question at a time, so each answer must hold all that the one before did.
    """

    def __init__(self, world: World, feeds: Mapping[str, Feed]) -> None:
        self.lines: list[Json] = []
        self.breaches: list[str] = []
        self._world, self._feeds = world, feeds
        self._turn = asyncio.Lock()
        self._held: dict[int, tuple[Result, list[Window]]] = {}

    async def run(self) -> NoReturn:
        world = self._world
        while True:
            await asyncio.sleep(world.random.uniform(0, 2 * ASK_EVERY_S))
            if running := [name for name in self._feeds if name in world.hosts]:
                await self._ask_through(world.random.choice(running))

    async def ask_everywhere(self) -> None:
        """Every API process, and each after every other."""
        for name in [*self._feeds] * 2:
            await self._ask_through(name)

    async def _ask_through(self, name: str) -> None:
        async with self._turn:
            if name in self._feeds and name in self._world.hosts:
                asking = self._world.hosts[name].spawn(self._ask(self._feeds[name]))
                await asyncio.wait([asking], timeout=PATIENCE_S)
                asking.cancel()

    async def _ask(self, feed: Feed) -> None:
        with suppress(Unreachable):
            found = await feed.some(range((await feed.current()).epoch + 1))
            answer = {epoch: (result, found.windows(epoch)) for epoch, result in found.items()}
            t = self._world.now()
            for epoch, before in self._held.items():
                changes = _steps_back(*before, *answer[epoch]) if epoch in answer else ["it vanished"]
                self.breaches += (f"at {t:.2f} s, epoch {epoch}: {change}" for change in changes)
            for epoch, (result, _) in answer.items():
                if epoch not in self._held or self._held[epoch][0].version != result.version:
                    self.lines.append({"viewer": "historian", "t": t, "result": msgspec.to_builtins(result)})
            self._held = answer


def _steps_back(old: Result, old_windows: list[Window], new: Result, windows: list[Window]) -> Iterator[str]:
    """Counts that fall while the version rises are left to the drills' checks."""
    if new.version < old.version:
        yield f"its version fell from {old.version} to {new.version}"
    if old.end_frame not in (None, new.end_frame) or old.first_frame != new.first_frame:
        yield "a boundary moved"
    if old.state == "final" and (rate := old.edge.hit_rate):
        if new.edge.hit_rate is None:
            yield "its final hit rate was erased"
        elif Standing.of(old) == Standing.of(new) and not math.isclose(rate.value, new.edge.hit_rate.value):
            yield f"its final hit rate went from {rate.value} to {new.edge.hit_rate.value} with the same counts"
    if old.state == "final" and old.verdict.against is not None and new.verdict.against is None:
        yield "its final verdict was erased"
    by_second = {window.second: window for window in windows}
    for before in old_windows:
        if (after := by_second.get(before.second)) is None:
            yield f"window {before.second} vanished"
        elif (before.first_frame, before.end_frame) != (after.first_frame, after.end_frame):
            yield f"window {before.second} moved"
        else:
            for tier in ("edge", "remote"):
                if (now := after[tier].included) < (then := before[tier].included):
                    yield f"window {before.second}'s {tier} coverage fell from {then} to {now}"
