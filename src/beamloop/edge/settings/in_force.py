"""What an edge node knows of the settings in force: the `Reduction` of the highest generation that it has heard of.

Only an agent makes one, so it does not matter whether it comes from the agent, the node's own folder, the control store
or another edge node. `control/reduction.py` has the rules.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from typing import NoReturn

import msgspec

from beamloop.config.cluster import Cluster, Node
from beamloop.control.reduction import KEY, Reduction
from beamloop.control.store import open_store
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller
from beamloop.net.checked_file import decode_file, encode_line
from beamloop.net.host import Host
from beamloop.net.wire import Message

FILE = "reduction"
KEEP_AGAIN_S = 0.5
ASK_WITHIN_S = 0.5


class AskInForce(Message, frozen=True):
    """From one edge node to another."""


class InForceTold(Message, frozen=True):
    reduction: Reduction


class InForce:
    """The generation of `reduction` never falls. Any thread may read it. `changed` is called after each change."""

    def __init__(self, host: Host, cluster: Cluster, changed: Callable[[], None]) -> None:
        self.reduction = Reduction()
        with suppress(OSError):
            self.reduction = decode_file(host.disk.read(FILE), Reduction())
        self._host, self._cluster, self._changed = host, cluster, changed
        self._unkept, self._behind = asyncio.Event(), asyncio.Event()

    def hear(self, reduction: Reduction, *, wins_a_tie: bool = False) -> None:
        if reduction.generation + wins_a_tie > self.reduction.generation and reduction != self.reduction:
            self.reduction = reduction
            self._unkept.set()
            self._changed()

    def hear_generation(self, generation: int) -> None:
        """Another edge node has settings of this generation. If they are newer, they are fetched."""
        if generation > self.reduction.generation:
            self._behind.set()

    async def answer(self, _: AskInForce, __: memoryview) -> InForceTold:
        return InForceTold(self.reduction)

    async def ask_around(self) -> None:
        """Hear the control store and the other edge nodes, as far as they answer within `ASK_WITHIN_S`."""
        edges = self._host.membership.members.known.read(self._cluster.nodes("edge"))
        questions = [self._ask_node(node) for node in edges if node.name != self._host.name]
        if self._cluster.nodes("store"):
            questions.append(self._ask_store())
        await asyncio.gather(*map(_unless_silent, questions))

    async def catch_up_forever(self) -> NoReturn:
        while True:
            await self._behind.wait()
            self._behind.clear()
            await self.ask_around()

    async def keep_forever(self) -> NoReturn:
        """Write each change to the node's folder, for a start at which nobody else answers."""
        while True:
            await self._unkept.wait()
            self._unkept.clear()
            try:
                await self._host.offload(self._host.disk.replace, FILE, encode_line(self.reduction))
            except OSError:  # The log says what is wrong with the disk.
                self._unkept.set()
                await asyncio.sleep(KEEP_AGAIN_S)

    async def _ask_node(self, node: Node) -> None:
        with closing(Caller(self._host, node.address)) as caller:
            self.hear((await caller.call(AskInForce(), InForceTold, timeout_s=ASK_WITHIN_S)).reduction)

    async def _ask_store(self) -> None:
        with closing(open_store(self._host, self._cluster)) as store:
            # Release 0.4.0 committed edits without raising the generation.
            self.hear(msgspec.json.decode(await store.get(KEY) or b"{}", type=Reduction), wins_a_tie=True)


async def _unless_silent(question: Awaitable[None]) -> None:
    with suppress(BeamloopError, TimeoutError):
        async with asyncio.timeout(ASK_WITHIN_S):
            await question
