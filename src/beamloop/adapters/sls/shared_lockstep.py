"""Notices a module that is out of step, where several machines take the frames in turn.

None of them sees two frames in a row. So each asks the others for their frames' flashes, and judges the whole sequence.
"""

import asyncio
from collections import deque
from collections.abc import Collection, Sequence
from typing import NoReturn

from beamloop.adapters.sls.lockstep import Lockstep
from beamloop.errors import Refused, Unreachable
from beamloop.net.calls import Caller
from beamloop.net.wire import Message

_ASK_EVERY_S = 0.1  # The frames of a machine that is further behind than this give no evidence.
_ANSWER_WITHIN_S = 0.25
_MOST_FRAMES = 4096


class AskFlashes(Message, frozen=True):
    run_key: str
    numbers: tuple[int, int]  # The first and the last.


class FlashesSeen(Message, frozen=True):
    by_number: dict[int, list[int]]


class SharedLockstep(Lockstep):
    """Set `run_key` once the machines have agreed on the run of the latest acquisition."""

    def __init__(self, n_ports: int, others: Collection[Caller]) -> None:
        super().__init__(n_ports)
        self.run_key: str | None = None
        self._others, self._unknown = others, [-1] * n_ports
        self._own = deque[tuple[int, Sequence[int]]](maxlen=_MOST_FRAMES)

    def begin(self) -> None:
        super().begin()
        self.run_key = None
        self._own.clear()

    def note(self, number: int, flashes: Sequence[int]) -> None:
        self._own.append((number, flashes))

    async def answer(self, asked: AskFlashes) -> FlashesSeen:
        first, last = asked.numbers
        own = self._own if asked.run_key == self.run_key else ()
        return FlashesSeen({number: list(flashes) for number, flashes in own if first <= number <= last})

    async def run(self) -> NoReturn:
        judged_key, judged_number = "", -1
        while True:
            key, last = self.run_key, self._own[-1][0] if self._own else -1
            await asyncio.sleep(_ASK_EVERY_S)
            if key is None or key != self.run_key or last < 0 or (key, last) == (judged_key, judged_number):
                continue
            first = max(judged_number + 1 if key == judged_key else self._own[0][0], last - _MOST_FRAMES)
            asked, seen = AskFlashes(key, (first, last)), dict[int, list[int]]()
            for answer in await asyncio.gather(self.answer(asked), *(_ask(it, asked) for it in self._others)):
                seen |= answer.by_number
            if key == self.run_key:
                for number in range(first, last + 1):
                    super().note(number, seen.get(number, self._unknown))
                judged_key, judged_number = key, last


async def _ask(other: Caller, asked: AskFlashes) -> FlashesSeen:
    try:
        return await other.call(asked, FlashesSeen, timeout_s=_ANSWER_WITHIN_S)
    except (Unreachable, Refused):
        return FlashesSeen({})
