"""How a lane gets a reducer like an edge node's. It needs no files: the node sends what it has really loaded."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import closing
from typing import TYPE_CHECKING, NamedTuple

from beamloop.config.cluster import Node
from beamloop.edge.protocol import AskSetup, AskSetupFile, SetupDescribed
from beamloop.errors import Corrupt, Refused
from beamloop.model.setups import Setup, content_name
from beamloop.net.calls import Answer, Caller, Done, expect
from beamloop.net.host import Host

if TYPE_CHECKING:
    from beamloop.science.reducer import Reducer

PIECE_BYTES = 4 << 20
ANSWER_WITHIN_S = 5.0
KEPT_FOR_S = 10.0  # The files can take hundreds of megabytes, and lanes ask at about the same time.


class Described(NamedTuple):
    """All that a reducer is made from."""

    setup: Setup
    geometry: str  # Its text.
    contents: dict[str, bytes]  # Of each file, by its name.
    rate_hz: float | None = None  # It sets how many blanks keep their pixels.


def describe(reducer: "Reducer") -> Described:
    # Importing numba takes a while, and the log need not wait for it.
    from beamloop.science.reduction.setups import files_of

    geometry, thresholds = reducer.geometry.without_maps().text(), reducer.thresholds
    files = files_of(reducer)
    names = {purpose: content_name(content) for purpose, content in files.items()}
    setup = Setup(
        content_name(geometry.encode()),
        thresholds.min_peaks,
        thresholds.false_peaks,
        thresholds.lone_pixels,
        names,
    )
    contents = {names[purpose]: content for purpose, content in files.items()}
    return Described(setup, geometry, contents, reducer.rate_hz)


def build(described: Described) -> "Reducer":
    from beamloop.science.reduction.setups import reducer_from

    return reducer_from(*described)


class SetupServer:
    """The edge node's end. `describing` gives None for a digest that it does not know."""

    def __init__(self, host: Host, describing: Callable[[int], Awaitable[Described] | None]) -> None:
        self._host = host
        self._describing = describing
        self._described: dict[int, asyncio.Future[Described]] = {}

    async def answer_setup(self, request: AskSetup, _: memoryview) -> SetupDescribed:
        setup, geometry, contents, rate_hz = await self._describe(request.digest)
        sizes = {name: len(content) for name, content in contents.items()}
        return SetupDescribed(setup, geometry, sizes, rate_hz)

    async def answer_file(self, request: AskSetupFile, _: memoryview) -> Answer:
        content = (await self._describe(request.digest)).contents.get(request.name, b"")
        return Done(), [memoryview(content)[request.start : request.start + PIECE_BYTES]]

    async def _describe(self, digest: int) -> Described:
        if digest not in self._described:
            if (describing := self._describing(digest)) is None:
                raise Refused("It has not loaded these settings.")
            self._described[digest] = asyncio.ensure_future(describing)
            asyncio.get_running_loop().call_later(KEPT_FOR_S, self._described.pop, digest)
        return await asyncio.shield(self._described[digest])


async def fetch_setup(host: Host, node: Node, digest: int, at_hand: Mapping[str, bytes]) -> Described:
    """The lane's end. Files that are `at_hand` are not fetched again."""
    with closing(Caller(host, node.address)) as caller:
        answer = await caller.call(AskSetup(digest), SetupDescribed, timeout_s=ANSWER_WITHIN_S)
        contents = {}
        for name, size_bytes in answer.file_bytes.items():
            if name in at_hand:
                contents[name] = at_hand[name]
                continue
            pieces = []
            for start in range(0, size_bytes, PIECE_BYTES):
                packet = await caller.exchange(AskSetupFile(digest, name, start), timeout_s=ANSWER_WITHIN_S)
                expect(packet, Done)
                pieces.append(packet.payload)
            contents[name] = await host.offload(_joined, name, pieces)
    return Described(answer.setup, answer.geometry, contents, answer.rate_hz)


def _joined(name: str, pieces: list[memoryview]) -> bytes:
    if content_name(content := b"".join(pieces)) != name:
        raise Corrupt(f"The file {name} does not match its name.")
    return content
