"""The ledger's second process, which does the costly calculations of judging.

It keeps nothing that matters, and a calculation gives the same answer in either process. So while this one is starting,
late or dead, the ledger does them itself, one at a time. That costs time, and changes no answer.
"""

import asyncio
import logging
from collections.abc import Callable, Iterator
from contextlib import aclosing
from typing import Any, NoReturn

from beamloop.ledger.judging.pickling import Pickling
from beamloop.net.build import own_build
from beamloop.net.children import ChildFailed, Request, serve
from beamloop.net.host import Asked, Host
from beamloop.net.scheduling import run_ahead

log = logging.getLogger(__name__)

LATE_S = 2.0  # Then the process is replaced.
START_AGAIN_AFTER_S, LONGEST_PAUSE_S = 1.0, 600.0  # The pause doubles while no process lasts for `SOUND_S`.
SOUND_S = 60.0


class JudgingProcess:
    """The ledger's end. It takes one request at a time."""

    def __init__(self, host: Host, warm_up: Callable[[], object]) -> None:
        self._host, self._warm_up = host, warm_up
        self._ready: tuple[Asked, Pickling] | None = None
        self._has_failed = asyncio.Event()

    @property
    def is_ready(self) -> bool:
        return self._ready is not None

    async def answers(self, calculations: list[Callable[[], Any]]) -> list[Any]:
        """One for each, or none at all. The arguments are read before the first wait."""
        ready, self._ready = self._ready, None
        try:
            async with asyncio.timeout(LATE_S):
                found = await _ask(*ready, calculations) if ready else []
            self._ready = ready
            return found
        except (ChildFailed, TimeoutError) as error:
            log.warning("this ledger judges by itself until its judging process is back: %r", error)
            return []
        finally:
            if ready and not self._ready:
                self._has_failed.set()

    async def run(self) -> NoReturn:
        pause_s = START_AGAIN_AFTER_S
        while True:
            began = self._host.now()
            try:
                async with aclosing(await self._host.start_child(__name__)) as child:
                    await self._use(child)
            except (ChildFailed, OSError) as error:
                log.warning("this ledger judges by itself, since its judging process cannot start: %r", error)
            pause_s = START_AGAIN_AFTER_S if self._host.now() > began + SOUND_S else pause_s
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, LONGEST_PAUSE_S)

    async def _use(self, child: Asked) -> None:
        """Returns once it has failed."""
        build, _ = await _ask(child, pickling := Pickling(), [own_build, self._warm_up])
        if build != own_build():
            raise ChildFailed("The program has been replaced since this ledger started.")
        self._ready = child, pickling
        self._has_failed.clear()
        await self._has_failed.wait()


async def _ask(child: Asked, pickling: Pickling, calculations: list[Callable[[], Any]]) -> list[Any]:
    return list(pickling.load(await child.ask(0, pickling.dump(calculations))))


def answerer() -> Callable[[bytes], bytes]:
    """What one start of the process makes of each request."""
    pickling = Pickling()
    return lambda request: pickling.dump([calculation() for calculation in pickling.load(request)])


def _answer(requests: Iterator[Request], reply: Callable[[bytes], None]) -> None:
    answer = answerer()
    for number, (_, request) in enumerate(requests):
        reply(answer(request))
        if (
            number == 0
        ):  # It has warmed up. Behind the ledger's loop it would starve on a core that they share.
            run_ahead()


if __name__ == "__main__":
    serve(_answer, own_session=False)
