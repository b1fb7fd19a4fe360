"""Which batches an edge node takes back from the archive: only sound ones that the hutch has signed or endorsed.

So all that lies in an edge log came from the hutch, and its readers check nothing. Batches from before 0.3 have no
signature, and those from before a change of secret have a void one. An edge node that starts with such batches saves
their digests in an endorsement, which is a signed control log batch like any other.

Frames and outcomes are too many to list, so those without a valid signature are endorsed by stream. A stream's mark
says whether its batches have one. The centre could make up batches only in a stream that had to be endorsed.
One from before a change of secret need not be, if the hutch has kept the earlier secret.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress

import numpy as np

from beamloop.errors import BeamloopError
from beamloop.model.alarms import Alarm, Code
from beamloop.model.records import DETAIL_TYPE, ROW_TYPE, Author, BatchId, Kind, Records
from beamloop.storage.batch import Batch
from beamloop.storage.batchset import BatchSet
from beamloop.storage.log import Log
from beamloop.storage.signatures import (
    DIGEST_BYTES,
    digest_of,
    digest_of_stream,
    is_signed,
    marked,
    short_signature,
)
from beamloop.storage.soundness import is_sound
from beamloop.storage.streams import of_streams, stream_kind
from beamloop.storage.writer import Writer

log = logging.getLogger(__name__)

READ_BYTES = 1 << 20
DIGESTS_A_BATCH = 4096
RETRY_S = 0.5
ALARM_AFTER_S = 10.0  # A batch may come back before its endorsement, and is then sent again.
ALARM_FOR_S = 30.0
VOUCHING_FILE = "trust-archive"
VOUCHED_FOR_S = 300.0


class Endorser:
    """An edge node's check on what the archive sends."""

    def __init__(self, log: Log, writer: Writer) -> None:
        self._log, self._writer = log, writer
        self._host, self._membership = log.host, log.host.membership
        self._read = BatchSet()
        self._endorsed: set[bytes] = set()
        self._unsigned: dict[bytes, None] = {}  # The digests of those in this log.
        self._turn = asyncio.Lock()
        self._refusing_since = self._refused_at = self._vouched_until = float("-inf")

    async def endorse(self) -> None:
        """Once, when the log has been opened."""
        streams = (it for it in self._log.batches.bounds if stream_kind(it) != Kind.CONTROL_LOG)
        unmarked = [digest_of_stream(it) for it in streams if not self._is_marked(it)]
        if not unmarked and await self._all_signed():
            return
        await self._catch_up()
        await self._save_endorsements([it for it in (*self._unsigned, *unmarked) if it not in self._endorsed])

    async def _save_endorsements(self, due: list[bytes]) -> None:
        while due:
            if self._writer.trouble:  # Each try would leave one more batch with one copy.
                await asyncio.sleep(RETRY_S)
                continue
            rows = np.frombuffer(b"".join(due[:DIGESTS_A_BATCH]), ROW_TYPE[Kind.CONTROL_LOG])
            try:
                await self._writer.save(
                    [
                        Records(
                            Kind.CONTROL_LOG,
                            Author.ENDORSER,
                            rows,
                            np.empty(0, DETAIL_TYPE[Kind.CONTROL_LOG]),
                        )
                    ]
                )
                del due[:DIGESTS_A_BATCH]
            except BeamloopError:
                await asyncio.sleep(RETRY_S)

    async def admitted(self, batches: Sequence[Batch]) -> list[Batch]:
        sound = list(filter(is_sound, batches))
        doubtful = {id(it): digest for it in sound if (digest := self._to_be_endorsed(it))}
        if doubtful:
            await self._catch_up()
        refused = {key: digest for key, digest in doubtful.items() if digest not in self._endorsed}
        if refused and await self._operator_vouches():
            await self._save_endorsements(list(dict.fromkeys(refused.values())))
            refused = {}
        taken = [batch for batch in sound if id(batch) not in refused]
        if len(taken) < len(batches):
            now = self._host.now()
            if now > self._refused_at + ALARM_FOR_S:
                self._refusing_since = now
                log.warning(
                    "turned away %d batches that are malformed or not the hutch's", len(batches) - len(taken)
                )
            self._refused_at = now
        return taken

    def _to_be_endorsed(self, batch: Batch) -> bytes | None:
        """The digest that an endorsement must list, if the batch needs one."""
        stream = batch.header.stream
        if batch.header.kind == Kind.CONTROL_LOG:
            return None if self._is_signed(batch) else digest_of(batch.header.id, batch.records())
        signatures = (short_signature(it, batch.header, batch.table) for it in self._membership.signers())
        is_earlier = not self._is_marked(stream) and stream in self._log.batches.bounds
        return None if is_earlier or batch.header.signature in signatures else digest_of_stream(stream)

    def _is_marked(self, stream: int) -> bool:
        return any(stream == marked(signer, stream) for signer in self._membership.signers())

    def alarms(self) -> list[Alarm]:
        lasting = self._refused_at > self._refusing_since + ALARM_AFTER_S
        if lasting and self._host.now() < self._refused_at + ALARM_FOR_S:
            return [
                Alarm(
                    Code.OTHER_PAST,
                    "witness: The compute centre keeps sending batches that are malformed, or that the hutch has not "
                    "signed. They are turned away. docs/reference/control-store.md says when they may be trusted.",
                )
            ]
        return []

    async def _operator_vouches(self) -> bool:
        """For batches that no edge node had when it should have endorsed them. The file counts once."""
        with suppress(OSError):
            if VOUCHING_FILE in await self._host.offload(self._host.disk.sizes):
                await self._host.offload(self._host.disk.remove, VOUCHING_FILE)
                self._vouched_until = self._host.now() + VOUCHED_FOR_S
        return self._host.now() < self._vouched_until

    def _is_signed(self, batch: Batch) -> bool:
        return is_signed(self._membership, batch.header.id, batch.records())

    def _control_log(self) -> BatchSet:
        return of_streams(self._log.batches, lambda stream: stream_kind(stream) == Kind.CONTROL_LOG)

    async def _all_signed(self) -> bool:
        """One process wrote each stream, with one secret. So one batch speaks for its stream."""
        firsts = BatchSet.of(
            BatchId(stream, bounds[0]) for stream, bounds in self._control_log().bounds.items()
        )
        while firsts:
            batches = await self._log.read(firsts, pixels=False, max_bytes=READ_BYTES)
            if not batches or not all(map(self._is_signed, batches)):
                return False
            firsts -= BatchSet.of(batch.header.id for batch in batches)
        return True

    async def _catch_up(self) -> None:
        async with self._turn:
            unread = self._control_log() - self._read
            while batches := await self._log.read(unread, pixels=False, max_bytes=READ_BYTES):
                for batch in batches:
                    self._take_in(batch)
                    self._read.add(batch.header.id)
                    unread.discard(batch.header.id)

    def _take_in(self, batch: Batch) -> None:
        records = batch.records()
        if not self._is_signed(batch):
            self._unsigned[digest_of(batch.header.id, records)] = None
        elif records.run == Author.ENDORSER:
            listed = records.rows.tobytes()
            self._endorsed.update(
                listed[at : at + DIGEST_BYTES] for at in range(0, len(listed), DIGEST_BYTES)
            )
