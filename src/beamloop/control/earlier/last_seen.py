"""What each peer held of the earlier experiments when it last answered. It is kept on disk, for when a peer dies."""

from collections.abc import Iterable, Mapping
from contextlib import suppress

import msgspec

from beamloop.errors import BeamloopError
from beamloop.net.checked_file import decode_file, encode_line
from beamloop.net.host import Host
from beamloop.storage.batchset import BatchSet
from beamloop.storage.protocol import EarlierPart, EarlierStock

FILE = "earlier-parts"


class _Seen(msgspec.Struct, frozen=True):
    batches: BatchSet
    whole: BatchSet
    in_tier: BatchSet  # What all nodes that answered held then.


class _Kept(msgspec.Struct, frozen=True):
    seen: dict[str, dict[str, _Seen]] = {}  # By the experiment's identity, and then by node.


class LastSeen:
    def __init__(self, host: Host) -> None:
        self._host, self._kept = host, _Kept()

    async def load(self) -> None:
        with suppress(OSError, BeamloopError):
            self._kept = decode_file(await self._host.offload(self._host.disk.read, FILE), _Kept())

    async def note(self, own: EarlierStock, stocks: Mapping[str, EarlierStock]) -> None:
        """`stocks` are those of all nodes that answer, by name."""
        seen = {}
        for identity in {part.identity for part in own.parts}:
            parts = {
                name: it for name, stock in stocks.items() for it in stock.parts if it.identity == identity
            }
            in_tier = BatchSet.union(it.batches for it in parts.values())
            seen[identity] = self._kept.seen.get(identity, {}) | {
                name: _Seen(it.batches, it.whole, in_tier) for name, it in parts.items()
            }
        if seen != self._kept.seen:
            self._kept = _Kept(seen)
            with suppress(OSError):  # An older one is still true.
                await self._host.offload(self._host.disk.replace, FILE, encode_line(self._kept))

    def knows_all_of(self, name: str, parts: Iterable[EarlierPart]) -> bool:
        """Whether this node was seen after the experiment last ran. A batch that nobody held then shows a later run."""
        return all(
            (seen := self._kept.seen.get(it.identity, {}).get(name)) and it.batches <= seen.in_tier
            for it in parts
        )

    def lies_within(self, identity: str, batches: BatchSet, whole: BatchSet) -> bool:
        """Whether these have all that any node was last seen to hold."""
        return all(
            it.batches <= batches and it.whole <= whole for it in self._kept.seen.get(identity, {}).values()
        )
