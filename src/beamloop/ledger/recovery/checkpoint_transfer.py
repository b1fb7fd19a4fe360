"""A ledger that is far behind copies another's checkpoint, which is much quicker than counting the logs again.

Nothing rests on it. The copy is restored and checked like the ledger's own, and a failure leaves the old one in place.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec

from beamloop.errors import BeamloopError, Corrupt, Refused
from beamloop.net.calls import Done, Router, expect, receive_within, session
from beamloop.net.database import Database, Row, is_sound
from beamloop.net.epoch_store import EpochStore
from beamloop.net.host import Connection, Host
from beamloop.net.wire import Message

log = logging.getLogger(__name__)

OFFER_WITHIN_S = 0.5
SILENCE_S = 2.0
PACKET_BYTES = 2 << 20
SYNC_WITHIN_S = 30.0  # The borrower reads nothing while it syncs.
TRY_EVERY_S = 3600.0  # A copy that proved bad would be as bad next time, so the logs get their turn.
LEAST_LEAD_S = 10.0  # Of frames. Checkpoints are half as far apart.
LEAST_LEAD_SHARE = 0.01  # Copying is about a hundred times as fast as counting.


class AskCheckpoint(Message, frozen=True):
    meaning: str


class CheckpointOffer(Message, frozen=True):
    frames: int


class TakeCheckpoint(Message, frozen=True):
    pass


class CheckpointRows(Message, frozen=True):
    """The payload holds some rows of the epoch store. After the last comes `Done`."""


_ROWS = msgspec.msgpack.Decoder(list[Row])


class CheckpointTransfer:
    def __init__(self, host: Host, addresses: Sequence[str], rate_hz: float) -> None:
        self._next_try_at = host.now()
        self._host = host
        self._addresses = addresses
        self._rate_hz = rate_hz

    def register(self, router: Router, store: EpochStore, frames: Callable[[], int]) -> None:
        """`frames` gives those that the store's last commit includes."""

        async def lend(request: AskCheckpoint, connection: Connection) -> None:
            try:
                connection.send(CheckpointOffer(frames() if request.meaning == store.meaning else 0))
                expect(await receive_within(connection, SILENCE_S), TakeCheckpoint)
                portions = store.database.all_rows(PACKET_BYTES)
                while (rows := await self._host.offload(next, portions, None)) is not None:
                    connection.send(CheckpointRows(), msgspec.msgpack.encode(rows))
                    async with asyncio.timeout(SYNC_WITHIN_S):
                        await connection.drain()
                connection.send(Done())
                await receive_within(connection, SYNC_WITHIN_S)
            except OSError as error:  # Also a time-out.
                raise Refused(f"The checkpoint cannot be lent: {error!r}") from None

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

    async def borrow(self, address: str, store: EpochStore, frames: int) -> None:
        """Afterwards the disk holds that ledger's checkpoint, or still the old one, which includes so many `frames`."""
        host, database, began = self._host, store.database, self._host.now()
        self._next_try_at = began + TRY_EVERY_S
        try:
            async with session(host, address, AskCheckpoint(store.meaning)) as connection:
                if expect(await receive_within(connection, SILENCE_S), CheckpointOffer).frames <= frames:
                    raise Refused("it is no longer ahead")
                await host.offload(database.clear)
                connection.send(TakeCheckpoint())
                while not isinstance((packet := await receive_within(connection, SILENCE_S)).message, Done):
                    expect(packet, CheckpointRows)
                    await host.offload(_write, database, packet.payload)
            await host.offload(database.commit)
            log.info("copied the checkpoint of %s in %.2f s", address, host.now() - began)
        except (BeamloopError, OSError) as error:
            log.warning("the checkpoint of %s was not copied: %s", address, error)
            await host.offload(database.rollback)


def _write(database: Database, payload: memoryview) -> None:
    rows = _ROWS.decode(payload)
    if not all(is_sound(*row) for row in rows):
        raise Corrupt("a row fails its checksum")
    database.add(rows)
