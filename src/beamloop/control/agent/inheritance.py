"""What an agent saw but could not commit, as its successor takes it over.

An agent goes on reading the instrument while the store is away, and the opening that follows ends its tenure. Its
changes are still true. So if the store is as that agent left it, the successor commits them first, and frames that were
seen settled keep their setting. The outcome is as if the predecessor had committed them and then died.
"""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import closing, suppress
from itertools import islice, takewhile

import msgspec
from msgspec.structs import replace

from beamloop.control import steering
from beamloop.control.agent.state import MAX_UNCOMMITTED, Change, decode_head
from beamloop.control.epoch_map import map_writes
from beamloop.errors import BeamloopError
from beamloop.net.calls import Caller, Done, expect
from beamloop.net.host import Host
from beamloop.net.wire import Message

ANSWER_WITHIN_S = 0.3
MAX_INHERITED = MAX_UNCOMMITTED // 2  # Frames beyond them go to a transition.


class AskUncommitted(Message, frozen=True):
    """The answer is `Done`, with a list of `Uncommitted` as its payload."""


class Uncommitted(msgspec.Struct, frozen=True):
    """The changes that follow one state of the store. Their `made_at` counts back from now, so is negative."""

    sequence: int
    head: bytes | None
    changes: list[Change]


async def ask_rivals(host: Host, addresses: Sequence[str]) -> list[Uncommitted]:
    """What the other agents have left uncommitted. A silent one is left out."""

    async def ask(address: str) -> list[Uncommitted]:
        with closing(Caller(host, address)) as caller, suppress(BeamloopError, msgspec.DecodeError):
            expect(packet := await caller.exchange(AskUncommitted(), timeout_s=ANSWER_WITHIN_S), Done)
            return msgspec.msgpack.decode(packet.payload, type=list[Uncommitted])
        return []

    return [it for answer in await asyncio.gather(*map(ask, addresses)) for it in answer]


def inherited(
    offers: Iterable[Uncommitted], sequence: int, head: bytes | None, last_beat: int, now: float
) -> list[Change]:
    """The changes that follow the store's `sequence` and `head`, with beats above `last_beat`.

    They end before the first that decides a command, whose client has long been told that the outcome is unknown.
    What has become of a command that the store holds as under way is no new decision.
    """
    fitting = [it.changes for it in offers if (it.sequence, it.head) == (sequence, head)]
    longest = max(fitting, key=len) if fitting else []
    stored = decode_head(head)
    under_way = {steering.command_key(it.command.id) for it in (stored.move, stored.stopped_move) if it}
    changes = takewhile(
        lambda it: not any(key.startswith(steering.PREFIX) for key in it.writes.keys() - under_way),
        longest,
    )
    renewed = []
    for beat, change in enumerate(islice(changes, MAX_INHERITED), last_beat + 1):
        mark = change.watermark and replace(change.watermark, beat=beat)
        renewed.append(Change(change.writes | map_writes([], mark), mark, now + change.made_at))
    return renewed
