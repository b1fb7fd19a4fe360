"""The last resort for a batch of frames whose pixels are damaged beyond parity, and that no other node holds.

A batch has one checksum for all its pixels, but the parity has one for each page. So the frames that lie in sound pages
are saved again as a new batch, and the rows and peaks of the others as another. A frame may lie in several batches.
"""

import asyncio
import logging
from contextlib import suppress
from typing import NoReturn

import numpy as np

from beamloop.errors import BeamloopError
from beamloop.model.records import Records
from beamloop.storage.batch import select_rows
from beamloop.storage.log import Log
from beamloop.storage.peers import POLL_S, Peers
from beamloop.storage.segment import Remains
from beamloop.storage.upkeep import Upkeep
from beamloop.storage.writer import Writer

log = logging.getLogger(__name__)


class Salvage:
    def __init__(self, log: Log, peers: Peers, upkeep: Upkeep, writer: Writer) -> None:
        self._log, self._peers, self._upkeep, self._writer = log, peers, upkeep, writer

    async def run(self) -> NoReturn:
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

    async def _save_sound(self, remains: Remains) -> Remains:
        """Returns the rest. It does not wait for silent nodes, since the remains would end with this process."""
        sound, spoilt = np.flatnonzero(remains.sound).tolist(), np.flatnonzero(~remains.sound).tolist()
        if not sound:
            return remains
        await self._writer.save([select_rows(remains.records, sound)])
        return Remains(select_rows(remains.records, spoilt), remains.sound[spoilt])

    async def _save_rows(self, records: Records) -> None:
        if len(records.rows):
            await self._writer.save([records], pixels=False)
            log.error(
                "frames %s of run %d have lost their pixels", records.rows["frame"].tolist(), records.run
            )
