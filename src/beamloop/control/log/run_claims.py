"""Lets an agent learn the highest run that a gateway has claimed, without reading the whole control log.

A gateway notes its claim in the log, and then tells all edge nodes but at most one. They hold it in memory. A node
*vouches* once an agent has told it what the log had at some time since its process began. So of any two that vouch, one
knows of each claim, whatever has become of their disks.
"""

import asyncio
import secrets
from collections.abc import Callable, Sequence
from contextlib import closing, suppress

from beamloop.config.cluster import Node
from beamloop.errors import BeamloopError, Unreachable
from beamloop.net.calls import Caller, Router
from beamloop.net.host import Host
from beamloop.net.wire import Message
from beamloop.storage.copies import require_name

TIMEOUT_S = 2.0
PATIENCE_S = 0.3  # For more answers than are needed.


class TellClaim(Message, frozen=True):
    run: int = 0
    vouch: tuple[str, ...] = ()  # The processes that had begun before the log was read for `run`.


class KnownClaim(Message, frozen=True):
    name: str
    process: str
    run: int
    vouches: bool


def serve_claims(host: Host, router: Router) -> None:
    """The edge node's end."""
    process, run, vouches = secrets.token_hex(8), 0, False

    async def answer(request: TellClaim, _: memoryview) -> KnownClaim:
        nonlocal run, vouches
        run, vouches = max(run, request.run), vouches or process in request.vouch
        return KnownClaim(host.name, process, run, vouches)

    router.call(TellClaim, answer)


async def tell_claim(
    host: Host,
    edges: Sequence[Node],
    request: TellClaim,
    needed: int,
    is_enough: Callable[[list[KnownClaim]], bool] = lambda _: False,
) -> list[KnownClaim]:
    """The answers. Beyond those `needed` it waits only a little. Raises `Unreachable` if there are fewer."""
    answers: list[KnownClaim] = []

    async def tell(node: Node) -> None:
        with closing(Caller(host, node.address)) as caller, suppress(BeamloopError):
            known = await caller.call(request, KnownClaim, timeout_s=TIMEOUT_S)
            require_name(node, known.name)
            answers.append(known)

    async with asyncio.TaskGroup() as tasks:
        done = calls = {tasks.create_task(tell(node)) for node in edges}
        while calls and done and not is_enough(answers):
            patience_s = PATIENCE_S if len(answers) >= needed else None
            done, calls = await asyncio.wait(calls, timeout=patience_s, return_when=asyncio.FIRST_COMPLETED)
        for call in calls:
            call.cancel()
    if len(answers) < needed:
        raise Unreachable(f"{needed} edge nodes must first say which runs have been claimed.")
    return answers
