"""The last resort for a batch of frames whose pixels are damaged beyond parity, and that no other node holds.

A batch has one checksum for all its pixels, but the parity has one for each page. So the frames that lie in sound pages
are saved again as a new batch, and the rows and peaks of the others as another. A frame may lie in several batches.
Until then what is left lies in a file of its own, since the segment is written anew without it.
"""

import asyncio
import logging
from contextlib import suppress
from dataclasses import replace
from typing import NoReturn

import numpy as np

from beamloop.errors import BeamloopError, Corrupt
from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.wire import checksum_of
from beamloop.storage.batch import Batch, select_rows
from beamloop.storage.log import Log
from beamloop.storage.peers import POLL_S, Peers
from beamloop.storage.segment import Remains
from beamloop.storage.upkeep.chores import Upkeep
from beamloop.storage.writer import Writer

log = logging.getLogger(__name__)

SUFFIX = ".remains"  # A checksum, the batch, and for each row a byte that says whether its pixels are sound.


class Salvage:
    def __init__(self, log: Log, peers: Peers, upkeep: Upkeep, writer: Writer) -> None:
        self._log, self._peers, self._upkeep, self._writer = log, peers, upkeep, writer
        self._disk, log.keep_remains = log.host.disk, self._keep

    async def run(self) -> NoReturn:
        with suppress(OSError):
            self._log.remains.update(await self._log.on_disk(self._read_kept))
        while True:
            await asyncio.sleep(POLL_S)
            if not (found := dict(self._log.remains)):
                continue
            await self._peers.asked_again()
            answers = [holdings for _, holdings in self._peers.answering()]
            held = [self._log.whole, self._upkeep.archived, *(holdings.whole for holdings in answers)]
            for batch, remains in found.items():
                with suppress(BeamloopError):
                    if not any(batch in its for its in held):
                        self._log.remains[batch] = spoilt = await self._save_sound(remains)
                        if len(answers) < len(self._peers.by_name):
                            continue  # A silent node may have their pixels.
                        await self._save_rows(spoilt.records)
                    del self._log.remains[batch]
                    with suppress(OSError):
                        await self._log.on_disk(self._disk.remove, _name(batch))

    def _keep(self, found: dict[BatchId, Remains]) -> None:
        for batch, remains in found.items():
            parts = [*Batch.of(batch, [remains.records]).parts(), remains.sound.tobytes()]
            self._disk.replace(_name(batch), checksum_of(parts).to_bytes(8, "little"), *parts)

    def _read_kept(self) -> dict[BatchId, Remains]:
        found = {}
        for name in (it for it in self._disk.sizes() if it.endswith(SUFFIX)):
            with suppress(OSError, Corrupt):
                data = self._disk.read(name)
                batch = Batch.parse(data[8:])
                # Damage to this file too leaves the rows and peaks, which have a checksum of their own.
                sound = np.zeros(len((records := batch.records()).rows), bool)
                if int.from_bytes(data[:8], "little") == checksum_of([data[8:]]):
                    sound = np.frombuffer(data[8 + batch.header.size_bytes :], bool)
                found[batch.header.id] = Remains(records, sound)
        return found

    async def _save_sound(self, remains: Remains) -> Remains:
        """Returns the rest. It does not wait for silent nodes, since the remains have only one copy."""
        sound, spoilt = np.flatnonzero(remains.sound).tolist(), np.flatnonzero(~remains.sound).tolist()
        if not sound:
            return remains
        values = remains.records.values  # Those of the spoilt frames too.
        await self._writer.save([replace(select_rows(remains.records, sound), values=values)])
        return Remains(select_rows(remains.records, spoilt), remains.sound[spoilt])

    async def _save_rows(self, records: Records) -> None:
        if len(records.rows):
            await self._writer.save([replace(records, kind=Kind.ROWS, bulk=b"")])
            log.error(
                "frames %s of run %d have lost their pixels", records.rows["frame"].tolist(), records.run
            )


def _name(batch: BatchId) -> str:
    return f"{batch.stream:016x}-{batch.sequence}{SUFFIX}"
