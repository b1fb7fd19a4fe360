"""Tells stray frames ahead of the counter from those of a counter that lags.

Ahead of one that lags, the saved frames lie about as densely as behind it. Strays are far sparser.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from beamloop.config.cluster import Node
from beamloop.errors import BeamloopError
from beamloop.model.records import FRAME_KINDS
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.net.members import ByNode
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import AskRange, InRange
from beamloop.storage.streams import of_streams, stream_kind

SPARSER = 5  # By this factor, in batches.
TIMEOUT_S = 0.1


class Strays:
    def __init__(self, host: Host, edges: Sequence[Node]) -> None:
        self._callers = ByNode(host.membership.members, edges, lambda node: Caller(host, node.address))
        self._highest = 0, -1  # A run, and a frame's number.

    def highest(self, run: int) -> int:
        """Of those that were found in this run, or -1."""
        return self._highest[1] if self._highest[0] == run else -1

    async def includes(self, run: int, frame: int, count: int) -> bool:
        """Every node is asked, since one may hold nothing but strays."""
        behind, ahead = BatchSet(), BatchSet()
        questions = AskRange(run, max(2 * count - frame, 0), count), AskRange(run, count, frame + 1)

        async def ask(caller: Caller) -> None:
            with suppress(BeamloopError):
                answers = [await caller.call(it, InRange, timeout_s=TIMEOUT_S) for it in questions]
                for batches, answer in zip((behind, ahead), answers, strict=True):
                    batches.update(of_streams(answer.batches, lambda it: stream_kind(it) in FRAME_KINDS))

        await asyncio.gather(*map(ask, self._callers.values()))
        if is_stray := 0 < SPARSER * len(ahead) < len(behind):
            self._highest = max(self._highest, (run, frame))
        return is_stray

    def close(self) -> None:
        for caller in self._callers.ever():
            caller.close()
