"""Runs a user's generator, and queues its frames for the gateway.

The generator runs on a thread of its own, so it may block. It is not asked for more while the lanes are full, and its
frames then wait in the facility's own software. Their timestamps show how late that makes them.
"""

import asyncio
import logging
import threading
from collections.abc import Callable, Iterable
from typing import Any

from beamloop.adapters.gateway.messages import Parsed
from beamloop.adapters.source.runs import Runs
from beamloop.config.cluster import Cluster
from beamloop.errors import BeamloopError, InputError
from beamloop.net.host import Host

log = logging.getLogger(__name__)

_GATHER_S, _LOOKS = 0.012, 2  # Each batch has a cost, whatever it holds.
_ROUND_S = 0.1  # Each receiver has its turn within this. The counter takes one that is silent to be held up.
_QUEUED_BYTES, _QUEUED_MESSAGES = 256 << 20, 4096


class GeneratorSource:
    """All receivers fetch from it. It calls `function` at the first fetch."""

    def __init__(
        self, host: Host, cluster: Cluster, function: Callable[[], Iterable[Any]], n_receivers: int
    ) -> None:
        self._host, self._function = host, function
        self._runs = Runs(cluster, f"source-{host.random.getrandbits(62):x}")
        self._thread = threading.Thread(target=self._read, name="source", daemon=True)
        self._room = threading.Condition()  # It guards the next three.
        self._queued: list[Parsed] = []
        self._queued_bytes = 0
        self._hung_up = False
        self._failure: BeamloopError | None = None
        self._turn, self._gather_s = asyncio.Lock(), min(_GATHER_S, _ROUND_S / n_receivers)

    def hang_up(self) -> None:
        """The run ends here, since the next start of the gateway begins another."""
        with self._room:
            self._queued += () if self._hung_up else self._runs.end()
            self._hung_up = True

    async def fetch(self) -> list[Parsed]:
        if self._thread.ident is None:
            self._thread.start()
        async with self._turn:  # Receivers that gathered side by side would each get a few frames only.
            for _ in range(_LOOKS):
                await asyncio.sleep(0 if self._is_full() else self._gather_s / _LOOKS)
        with self._room:
            batch, self._queued, self._queued_bytes = self._queued, [], 0
            self._room.notify()
        return batch

    async def watch(self) -> None:
        """Raises `BeamloopError` once the generator has failed. One that returns has only ended its run."""
        while self._failure is None:
            await asyncio.sleep(_GATHER_S)
        raise self._failure

    def _is_full(self) -> bool:
        return self._queued_bytes >= _QUEUED_BYTES or len(self._queued) >= _QUEUED_MESSAGES

    def _read(self) -> None:
        try:
            for yielded in self._function():
                messages = list(self._runs.messages(yielded, self._host.now()))
                with self._room:
                    if self._hung_up:
                        return
                    self._queued += messages
                    self._queued_bytes += getattr(getattr(messages[-1], "pixels", None), "nbytes", 0)
                    self._room.wait_for(lambda: not self._is_full())
            log.info("the source has ended")
        except InputError as error:
            self._failure = error
        except BaseException as error:
            log.exception("the source has failed")
            self._failure = BeamloopError(
                f"The source has failed with {error!r}. Its traceback is logged above."
            )
        self.hang_up()
