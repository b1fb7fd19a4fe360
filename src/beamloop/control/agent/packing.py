"""Keeps the control store small: the active agent packs old epochs and decisions, each batch in one commit.

Packing changes nothing that a reader sees, so it is not logged. A store that is rebuilt from the control log has every
entry under its own key again, and is packed anew.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from itertools import groupby
from typing import NoReturn

import msgspec

from beamloop.config.members import OLD_EPOCHS_FORMAT
from beamloop.control import steering
from beamloop.control.agent.state import AgentState
from beamloop.control.epoch_map import EpochMap
from beamloop.control.epoch_pages import packed_lines, unpacked_lines
from beamloop.control.lease import Lease
from beamloop.control.store import Store
from beamloop.control.store.protocol import fits_one_commit
from beamloop.errors import Refused, Unreachable
from beamloop.net.members import Members
from beamloop.net.retries import retried

RECENT = 500  # So many epochs, and so many decisions, keep keys of their own.
DECISIONS_A_PACKING = 100
DECISIONS_A_COMMIT = 50  # Each may change two keys.
PACK_EVERY_S = 2.0


class _Outcome(msgspec.Struct):
    """Of a stored `Decision`."""

    number: int
    state: str


class Packer:
    def __init__(self, store: Store, lease: Lease, known: EpochMap, head: AgentState) -> None:
        """`known` and `head` are the active agent's own."""
        self._store, self._lease, self._known, self._head = store, lease, known, head
        self._packed_decisions = 0  # Up to this number, as far as this tenure has seen.

    async def run(self, members: Members, raise_format: Callable[[], Awaitable[object]]) -> NoReturn:
        """No earlier build reads what is packed. If one began the experiment, the operator must raise the format."""
        while True:
            await asyncio.sleep(PACK_EVERY_S)
            with retried("Packing old epochs and decisions in the control store", Unreachable, Refused):
                if members.known.stored_format >= OLD_EPOCHS_FORMAT:
                    await self.pack()
                elif self._head.first_format >= OLD_EPOCHS_FORMAT and self._needs_packing_soon():
                    await raise_format()

    async def pack(self) -> None:
        """Pack all that is old. Raises `Unreachable` without the store, and `Refused` if a page is too large."""
        await self._pack_decisions()
        await self._pack_epochs()

    def _needs_packing_soon(self) -> bool:
        return max(len(self._known.epochs), self._head.decisions) > RECENT // 2

    async def _pack_epochs(self) -> None:
        while writes := await self._known.packing_writes(self._store, RECENT):
            if not fits_one_commit(writes):
                raise Refused("A page of epochs is too large for one commit.")
            await self._lease.commit(writes)
            self._known.apply(writes, None)

    async def _pack_decisions(self) -> None:
        up_to = self._head.decisions - RECENT
        if up_to < self._packed_decisions + DECISIONS_A_PACKING:
            return
        entries = await self._store.scan(steering.PREFIX)
        keys = list(entries)
        for first in range(0, len(keys), DECISIONS_A_COMMIT):
            some = keys[first : first + DECISIONS_A_COMMIT]
            if old := {key: entries[key] for key in some if _is_old(entries[key], up_to)}:
                buckets = await self._store.read(keys=list({*map(steering.bucket_key, old)}))
                for writes in _commits(old, buckets):
                    await self._lease.commit(writes)
        self._packed_decisions = up_to


def _is_old(stored: bytes, up_to: int) -> bool:
    """A decision that is still under way will be written again."""
    outcome = msgspec.json.decode(stored, type=_Outcome)
    return outcome.number <= up_to and outcome.state in ("rejected", "settled", "failed")


def _commits(decisions: dict[str, bytes], buckets: dict[str, bytes]) -> Iterator[dict[str, bytes | None]]:
    """What moves these decisions, given in the order of their keys, into their buckets. A full bucket takes none."""
    commit: dict[str, bytes | None] = {}
    for bucket, group in groupby(decisions, steering.bucket_key):
        keys = list(group)
        earlier = unpacked_lines(buckets[bucket]) if bucket in buckets else []
        writes = {bucket: packed_lines([*earlier, *(decisions[key] for key in keys)]), **dict.fromkeys(keys)}
        if fits_one_commit(commit | writes):
            commit |= writes
        elif fits_one_commit(writes):
            yield commit
            commit = writes
    if commit:
        yield commit
