"""Saving on two nodes. `store` returns only when this node and one other have both synced the batch.

Nothing is confirmed on one copy. A batch that fails may still lie on one or more disks, which does no
harm.

A late copy goes to another node as well only if the partner is to blame. One that is still on its way shows that the
network is full, and more copies would only make that last. So would another partner, whose link would then carry two
nodes' copies.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from enum import Enum, auto
from functools import partial

from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.model.records import BatchId, Kind, Records
from beamloop.net.calls import Caller
from beamloop.net.wire import HASH_IN_PLACE_BYTES, Buffer
from beamloop.storage.batch import Batch, cut_by_size, new_batches
from beamloop.storage.batchset import BatchSet
from beamloop.storage.commit_times import LATELY_S
from beamloop.storage.hedge import abandon
from beamloop.storage.log import Log
from beamloop.storage.peers import TRANSFER_TIMEOUT_S, Peer, Peers
from beamloop.storage.protocol import AskPulse, Holdings, Pulse
from beamloop.storage.rate_meter import PACE_OVER_S, RateMeter
from beamloop.storage.signatures import marked, short_signature, signed
from beamloop.storage.streams import new_stream

# Counted from this node's own sync, so that a stall of storage that all nodes share does not multiply the
# writes.
LEAST_PATIENCE_S = 0.1
MOST_PATIENCE_S = 2.0
# While its own disk is saturated, its partner's probably is too. Another has its own partner's copies to write.
SATURATED_PATIENCE_S = 0.5
QUEUED_COMMITS = 4
SILENCE_S = 0.25  # A partner whose disk confirms nothing for this long has stopped.
ASK_EVERY_S = 0.04  # While a copy is late.
# A partner that answers nothing for this long has stopped too. A full network drops packets, and TCP sends them again
# after 0.2 s.
PULSE_WITHIN_S, NARROW_PULSE_WITHIN_S = 0.08, 0.7
LATE_LASTS_S, NARROW_LASTS_S = 0.2, 1.0
NARROW_SHUN_S = 10.0
WIDER_FACTOR = 3  # A link that the archive shares already carries second copies at half the rate.
COPY_TIMEOUT_S = 5.0
MAX_PARTNERS_TRIED = 12

_Copies = dict[Peer, asyncio.Task[None]]


class _Delay(Enum):
    """What holds up a second copy."""

    NONE = auto()  # Nothing out of the ordinary.
    NETWORK = auto()
    DISK = auto()
    STOPPED = auto()


class Writer:
    def __init__(self, log: Log, peers: Peers, place: int) -> None:
        """`place` is the node's, among those of its tier."""
        self._log, self._host = log, log.host
        self._peers = peers
        self.under_way = BatchSet()
        self.deferred = (
            BatchSet()
        )  # Synced here alone by `keep`. Whoever asked for that makes the second copy.
        self.crossing_at = -math.inf  # When a late copy was last found to be still on its way.
        self._late_at = -math.inf  # The same, on the first sign of it.
        self._free_at = -math.inf  # When a late copy was last found to wait for a processor alone.
        self._as_wide_at = -math.inf  # When its partner's link was last no worse than another.
        self._partner: tuple[Peer | None, float] = None, 0.0  # Who confirmed the last pixels, and since when.
        self._queued_at = -math.inf  # When a partner last said that its disk was behind.
        self.copied = RateMeter()  # The bytes of second copies that were confirmed.
        self._copy_s = 0.0  # How much longer than this node's own sync a second copy has lately taken.
        self._pulses: dict[Peer, asyncio.Task[Pulse | None]] = {}
        self._place = place
        self._names = {kind: self._new_names(kind) for kind in Kind}
        self._names_apart: Iterator[BatchId] | None = None

    @property
    def trouble(self) -> str:
        """Why no whole records can be saved for now. Empty if nothing is wrong."""
        if (own := self._log.trouble) or any(peer.accepting for peer in self._peers.by_name.values()):
            return own
        return "No other node can take a second copy. At least two must be running, with room on their disks."

    @property
    def takes_rows(self) -> bool:
        """Whether rows can be saved without their pixels. They may be in spite of `trouble`."""
        return self._log.takes_rows and any(peer.takes_rows for peer in self._peers.by_name.values())

    @property
    def lacks_a_partner(self) -> bool:
        """Whether this node could store pixels, while the others are full or away.

        Not if two of them may be running beyond its reach, since those can change the settings without it.
        """
        if not self.trouble or self._log.trouble:
            return False
        return self.takes_rows or sum(not peer.gone for peer in self._peers.by_name.values()) < 2

    @property
    def narrow(self) -> bool:
        """Whether second copies have lately had to wait for the network."""
        return self._host.now() < self.crossing_at + NARROW_LASTS_S

    @property
    def lacks_only_processors(self) -> bool:
        """Whether second copies have lately been late, and none of them because of the network."""
        return self._late_at < self._host.now() - NARROW_LASTS_S < self._free_at

    @property
    def disks_behind(self) -> bool:
        """Whether this node's disk or its partner's has lately had more to write than it could."""
        now = self._host.now()
        return self._log.times.behind(now) or now < self._queued_at + LATELY_S

    @property
    def late(self) -> bool:
        """Whether a second copy has just been found to be still on its way."""
        return self._host.now() < self._late_at + LATE_LASTS_S

    @property
    def needs_the_network(self) -> bool:
        """Whether a second copy is late, or one that was put off could be made now."""
        return self.late or bool(self.deferred and not self.trouble)

    @property
    def sync_s(self) -> float:
        """What the slower of a batch's two syncs takes, however small the batch is."""
        own_s, partner = self._log.times.sync_alone_s(self._host.now()), self._partners_holdings
        return max(own_s, partner.sync_s if partner else 0.0)

    @property
    def disks_only_for_hits(self) -> bool:
        """Whether either of a batch's two disks has no room to spare for near misses."""
        partner = self._partners_holdings
        return self._log.space.only_for_hits or bool(partner and partner.only_for_hits)

    @property
    def _partners_holdings(self) -> Holdings | None:
        return partner.holdings if (partner := self._peers.usual_partner) else None

    def close(self) -> None:
        """Stop asking partners why their copies are late."""
        for pulse in self._pulses.values():
            pulse.cancel()

    async def save(
        self,
        pieces: Sequence[Records],
        *,
        crossing: Callable[[], None] | None = None,
        batch_bytes: float = math.inf,
    ) -> BatchId:
        """Join pieces of one kind and run into new batches, store them together, and return the id of the first.

        The piece whose pixels pass `batch_bytes` ends a batch.
        """
        groups = cut_by_size(pieces, lambda piece: len(piece.bulk), batch_bytes)
        batches = await self._new_batches(self._names[pieces[0].kind], groups)
        await self.store(batches, crossing=crossing)
        return batches[0].header.id

    async def keep(self, pieces: Sequence[Records], *, apart: bool) -> BatchId:
        """Join whole records into a new batch, sync it here alone, and add it to `deferred`.

        `apart`: it goes into a stream of its own.
        """
        self._names_apart = self._names_apart or self._new_names(Kind.FRAMES)
        (batch,) = await self._new_batches(self._names_apart if apart else self._names[Kind.FRAMES], [pieces])
        self.deferred.add(batch.header.id)
        try:
            await self._log.append([batch])
        except BeamloopError:
            self.deferred.discard(batch.header.id)
            raise
        return batch.header.id

    def _new_names(self, kind: Kind) -> Iterator[BatchId]:
        stream = marked(self._host.membership, new_stream(self._host.random, kind, self._place))
        return (BatchId(stream, sequence) for sequence in itertools.count())

    async def _new_batches(
        self, names: Iterator[BatchId], groups: Sequence[Sequence[Records]]
    ) -> list[Batch]:
        if self._log.refusal:
            raise Refused(self._log.refusal)
        named = {next(names): pieces for pieces in groups}
        if groups[0][0].kind == Kind.CONTROL_LOG:
            named = {name: [signed(self._host.membership, name, whole)] for name, (whole,) in named.items()}
        sign = partial(short_signature, self._host.membership)
        if sum(len(piece.bulk) for pieces in groups for piece in pieces) > HASH_IN_PLACE_BYTES:
            return await self._host.offload(new_batches, named, sign)
        return new_batches(named, sign)

    async def store(
        self, batches: Sequence[Batch], *, patient: bool = False, crossing: Callable[[], None] | None = None
    ) -> None:
        """Raises a `BeamloopError` unless there are two synced copies.

        With `patient`, a partner that is merely slow is not passed over. That is for batches that nobody waits for.
        `crossing` is called whenever they are synced here, and their copy is found to wait for the network.
        """
        parts = [part for batch in batches for part in batch.parts()]
        prompt = all(batch.header.urgent for batch in batches)
        rows_only = all(batch.header.kind == Kind.ROWS for batch in batches)
        copies: _Copies = {}

        def copy_to(partner: Peer) -> None:
            caller = partner.rows if rows_only else partner.prompt if prompt else partner.copies
            copies[partner] = asyncio.create_task(self._copy_to(partner, parts, caller, patient))

        # These are tried again and again, and would each time cross the network to every full disk in turn.
        needs_room = any(batch.header.id in self.deferred for batch in batches)
        next_partner = partial(self._next_partner, copies, needs_room=needs_room, for_pixels=not prompt)
        if not (partner := next_partner()):
            raise Refused(self.trouble)
        copy_to(partner)
        for batch in batches:
            self.under_way.add(batch.header.id)
        try:
            await self._log.append(batches)
            while partner := await self._successor(copies, patient, next_partner, crossing):
                copy_to(partner)
        finally:
            for copy in copies.values():
                abandon(copy)
            for batch in batches:
                self.under_way.discard(batch.header.id)

    def _next_partner(
        self, copies: Collection[Peer], *, needs_room: bool = False, for_pixels: bool = True
    ) -> Peer | None:
        names = self._peers.partners(network_is_full=self.narrow, for_pixels=for_pixels)
        peers = (self._peers.by_name[name] for name in names)
        untried = (peer for peer in peers if peer not in copies and (peer.accepting or not needs_room))
        return next(untried, None) if len(copies) < MAX_PARTNERS_TRIED else None

    async def _successor(
        self,
        copies: _Copies,
        patient: bool,
        next_partner: Callable[[], Peer | None],
        crossing: Callable[[], None] | None,
    ) -> Peer | None:
        """Wait until a copy is confirmed, and return None, or until another partner should be asked."""
        (partner, newest), began = next(reversed(copies.items())), self._host.now()
        delay = _Delay.NONE
        while not any(copy.done() and not copy.exception() for copy in copies.values()):
            running, failed = [copy for copy in copies.values() if not copy.done()], newest.done()
            if (failed or delay in (_Delay.STOPPED, _Delay.DISK)) and (other := next_partner()):
                # A partner that is only slow is better than a second copy that would be lost with the first.
                as_far = other.accepting and self._peers.separation(other) >= self._peers.separation(partner)
                if failed or delay == _Delay.STOPPED or as_far:
                    return other
            if not running:
                reasons = (f"{peer.node.name}: {copy.exception()}" for peer, copy in copies.items())
                raise Unreachable(f"No node took a second copy. {'; '.join(reasons)}")
            timeout_s = None if patient or failed else ASK_EVERY_S
            if (await asyncio.wait(running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                continue
            await asyncio.wait([*running, pulse := self._pulse(partner)], return_when=asyncio.FIRST_COMPLETED)
            if pulse.done() and not newest.done():
                before, delay = delay, self._judge(partner, pulse.result(), began)
                # One such answer may only have overtaken the confirmation.
                if before == delay == _Delay.NETWORK:
                    self._note_crossing(partner)
                    if crossing:
                        crossing()
        return None

    def _judge(self, partner: Peer, pulse: Pulse | None, began: float) -> _Delay:
        """For a copy that has been late since `began`. Later batches avoid a partner that is to blame."""
        now = self._host.now()
        late_s, silent_s = now - began, now - max(began, partner.copied_at)
        saturated = self._log.times.saturated_lately(now)
        least_s = SATURATED_PATIENCE_S if saturated else LEAST_PATIENCE_S
        # The partner's disk probably has as long a queue as this one, and a third copy would lengthen another's.
        queue_s = saturated * QUEUED_COMMITS * self._log.sync_s + self._log.waited_s
        overdue = late_s > min(max(3 * self._copy_s, least_s), MOST_PATIENCE_S) + queue_s
        if pulse and pulse.behind:
            self._queued_at = now
        if pulse is None:
            delay = _Delay.STOPPED if silent_s > self._pulse_within_s else _Delay.NONE
        elif min(pulse.waited_s, pulse.stalled_s, silent_s) > SILENCE_S + self._log.sync_s + queue_s:
            delay = _Delay.STOPPED
        elif pulse.waited_s > late_s / 2:
            delay = _Delay.DISK if overdue else _Delay.NONE
        elif partner.copies.path_is_free:  # A processor is short. Putting copies off would only add work.
            delay, self._free_at = _Delay.NONE, now
        else:
            delay, self._late_at = _Delay.NETWORK, now
        if delay == _Delay.STOPPED:
            partner.stopped_at = now
        # One that was only silent is used again once it answers a poll. Every other has a node's copies already.
        if pulse and delay in (_Delay.DISK, _Delay.STOPPED):
            self._peers.shun(partner.node.name)
        return delay

    def _note_crossing(self, partner: Peer) -> None:
        """Later batches go another way only if this one stays much narrower, since they would share another's link.

        The rate of copies means nothing until it has been measured with this partner alone.
        """
        now, other = self._host.now(), self._next_partner([partner])
        others_per_s = other.holdings.copied_per_s if other and other.holdings else 0.0
        measured = self._partner[0] is partner and now > self._partner[1] + PACE_OVER_S
        if not (self.narrow and measured) or others_per_s <= WIDER_FACTOR * self.copied.per_s(now):
            self._as_wide_at = now
        elif now > self._as_wide_at + PACE_OVER_S / 2:
            self._peers.shun(partner.node.name, NARROW_SHUN_S)
            self._as_wide_at = now
        self.crossing_at = now

    @property
    def _pulse_within_s(self) -> float:
        return NARROW_PULSE_WITHIN_S if self.narrow else PULSE_WITHIN_S

    def _pulse(self, partner: Peer) -> asyncio.Task[Pulse | None]:
        """All the copies that wait for a partner share one question."""

        async def ask() -> Pulse | None:
            # The call's own time limit would close the connection, with other calls on it.
            with suppress(BeamloopError, TimeoutError):
                async with asyncio.timeout(self._pulse_within_s):
                    return await partner.prompt.call(AskPulse(), Pulse, timeout_s=COPY_TIMEOUT_S)
            return None

        if partner not in self._pulses or self._pulses[partner].done():
            self._pulses[partner] = asyncio.create_task(ask())
        return self._pulses[partner]

    async def _copy_to(self, partner: Peer, parts: Sequence[Buffer], caller: Caller, patient: bool) -> None:
        began = self._host.now()
        try:
            await partner.take(caller, parts, TRANSFER_TIMEOUT_S if patient else COPY_TIMEOUT_S)
        except BeamloopError:
            partner.stopped_at = self._host.now()
            self._peers.shun(partner.node.name)
            raise
        partner.copied_at = self._host.now()
        self.copied.note(partner.copied_at, sum(map(len, parts)))
        if caller is partner.copies:
            if self._partner[0] is not partner:
                self._partner = partner, partner.copied_at
            self._copy_s += 0.2 * (partner.copied_at - began - self._log.sync_s - self._copy_s)
