"""A ledger that is far behind copies another's checkpoint, which is much quicker than counting the logs again.

Nothing rests on it. The copy is restored and checked like the ledger's own, and a failure leaves the old one in place.
"""

import asyncio
import logging
from collections.abc import Iterator, Sequence
from contextlib import suppress

from beamloop.errors import BeamloopError, Corrupt, Refused
from beamloop.ledger.recovery.checkpoint_files import FILE_NAME, MANIFEST, CheckpointFiles
from beamloop.net.calls import Done, Router, expect, receive_within, session
from beamloop.net.host import Connection, Disk, Host
from beamloop.net.wire import Message

log = logging.getLogger(__name__)

OFFER_WITHIN_S = 0.5
SILENCE_S = 2.0
PACKET_BYTES = 2 << 20
MAX_UNSYNCED_FILES = 100  # Each holds a descriptor.
SYNC_WITHIN_S = 30.0  # The borrower reads nothing while it syncs.
TRY_EVERY_S = 3600.0  # A copy that proved bad would be as bad next time, so the logs get their turn.
LEAST_LEAD_S = 10.0  # Of frames. Checkpoints are half as far apart.
LEAST_LEAD_SHARE = 0.01  # Copying is about a hundred times as fast as counting.


class AskCheckpoint(Message, frozen=True):
    meaning: str


class CheckpointOffer(Message, frozen=True):
    frames: int


class TakeCheckpoint(Message, frozen=True):
    have: list[str]


class CheckpointPieces(Message, frozen=True):
    """The payload holds these pieces of files, in order. After the last comes `Done`, with the manifest."""

    pieces: list[tuple[str, int, int]]  # Name, offset and size.


class CheckpointTransfer:
    def __init__(self, host: Host, addresses: Sequence[str], rate_hz: float) -> None:
        self._next_try_at = host.now()
        self._host = host
        self._addresses = addresses
        self._rate_hz = rate_hz

    def register(self, router: Router, checkpoint_files: CheckpointFiles) -> None:
        async def lend(request: AskCheckpoint, connection: Connection) -> None:
            checkpoint_files.readers += 1
            try:
                frames, manifest, files = checkpoint_files.contents
                connection.send(CheckpointOffer(frames if request.meaning == checkpoint_files.meaning else 0))
                have = expect(await receive_within(connection, SILENCE_S), TakeCheckpoint).have
                packets = _packets(checkpoint_files.disk, sorted(set(files).difference(have)))
                while packet := await self._host.offload(next, packets, None):
                    connection.send(CheckpointPieces(packet[0]), *packet[1])
                    async with asyncio.timeout(SYNC_WITHIN_S):
                        await connection.drain()
                connection.send(Done(), manifest)
                await receive_within(connection, SYNC_WITHIN_S)
            except OSError as error:  # Also a time-out.
                raise Refused(f"The checkpoint cannot be lent: {error!r}") from None
            finally:
                checkpoint_files.readers -= 1

        router.session(AskCheckpoint, lend)

    async def leader(self, meaning: str, frames: int) -> str | None:
        """The address of a ledger whose checkpoint is worth copying, for one that has counted this many frames."""

        async def ask(address: str) -> int:
            with suppress(BeamloopError, TimeoutError):
                async with (
                    asyncio.timeout(OFFER_WITHIN_S),
                    session(self._host, address, AskCheckpoint(meaning)) as connection,
                ):
                    return expect(await connection.receive(), CheckpointOffer).frames
            return 0

        if self._host.now() < self._next_try_at or not self._addresses:
            return None
        most, address = max(
            zip(await asyncio.gather(*map(ask, self._addresses)), self._addresses, strict=True)
        )
        return address if most - frames > max(LEAST_LEAD_S * self._rate_hz, LEAST_LEAD_SHARE * most) else None

    async def borrow(self, address: str, checkpoint_files: CheckpointFiles) -> None:
        """Afterwards the disk holds that ledger's checkpoint, or still the old one."""
        host, disk, began = self._host, checkpoint_files.disk, self._host.now()
        self._next_try_at = began + TRY_EVERY_S
        unsynced: set[str] = set()
        try:
            async with session(host, address, AskCheckpoint(checkpoint_files.meaning)) as connection:
                offer = expect(await receive_within(connection, SILENCE_S), CheckpointOffer)
                if offer.frames <= checkpoint_files.contents.frames:
                    raise Refused("it is no longer ahead")
                connection.send(TakeCheckpoint(checkpoint_files.contents.files))
                while not isinstance((packet := await receive_within(connection, SILENCE_S)).message, Done):
                    pieces = expect(packet, CheckpointPieces).pieces
                    await host.offload(_write, disk, pieces, packet.payload, unsynced)
            await host.offload(_sync, disk, unsynced)
            await host.offload(disk.replace, MANIFEST, packet.payload)
            log.info("copied the checkpoint of %s in %.2f s", address, host.now() - began)
        except (BeamloopError, OSError) as error:
            log.warning("the checkpoint of %s was not copied: %s", address, error)
            with suppress(OSError):
                for name in sorted(unsynced):
                    await host.offload(disk.remove, name)


def _packets(disk: Disk, names: list[str]) -> Iterator[tuple[list[tuple[str, int, int]], list[bytes]]]:
    pieces, parts, room, sizes = [], [], PACKET_BYTES, disk.sizes()
    for name in names:
        for offset in range(0, sizes.get(name, 0), PACKET_BYTES):
            parts.append(part := disk.read(name, offset, PACKET_BYTES))
            pieces.append((name, offset, len(part)))
            if (room := room - len(part)) <= 0:
                yield pieces, parts
                pieces, parts, room = [], [], PACKET_BYTES
    yield pieces, parts


def _write(disk: Disk, pieces: list[tuple[str, int, int]], payload: memoryview, unsynced: set[str]) -> None:
    for name, offset, size in pieces:
        if not FILE_NAME.fullmatch(name):
            raise Corrupt(f"{name!r} is not part of a checkpoint")
        if not offset:
            disk.remove(name)
        unsynced.add(name)
        disk.append(name, payload[:size])
        payload = payload[size:]
        if len(unsynced) >= MAX_UNSYNCED_FILES:
            _sync(disk, unsynced)


def _sync(disk: Disk, unsynced: set[str]) -> None:
    for name in sorted(unsynced):
        disk.sync(name)
    unsynced.clear()
