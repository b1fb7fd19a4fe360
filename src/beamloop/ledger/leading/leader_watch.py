"""When a standby takes the lease from a ledger that renews it, but is too slow to notice that it should hand over.

The standby goes by what viewers see, and by its own counts. On an overloaded machine a standby always looks fitter, so
one that has led lately takes nothing. Safety never rests on this: the lease fences the ledger that is deposed.
"""

import logging
import math

import msgspec

from beamloop.control.handover import (
    HAND_OVER_AT_S,
    LAGGING_S,
    PATIENT_HAND_OVER_AT_S,
)
from beamloop.control.lease import Holder
from beamloop.control.store import Store
from beamloop.ledger.leading.ledger_peers import LedgerPeers
from beamloop.ledger.publishing.published import HEAD_KEY, Head
from beamloop.ledger.publishing.published_high_water import PublishedHighWater
from beamloop.net.host import Host

log = logging.getLogger(__name__)

LOOKS_TO_BE_SURE = (
    8  # In a row, one for each poll of the lease. After a single long step, results are fresh sooner.
)


class LeaderWatch:
    def __init__(self, host: Host, store: Store, high_water: PublishedHighWater, peers: LedgerPeers) -> None:
        self._host, self._store, self._high_water, self._peers = host, store, high_water, peers
        self._version = -1
        self._heard_at = self._heard_before_at = math.inf  # Of the newest commit, and of the one before it.
        self._looks = 0

    def note_leading(self) -> None:
        """This ledger's tenure has just ended."""
        self._heard_at = self._heard_before_at = math.inf
        self._peers.note_end_of_tenure()

    async def is_failing(self, holder: Holder) -> bool:
        """For `lease.lead`. Raises `Unreachable` if the store does not answer."""
        age_s = self._avoidable_age_s(holder)
        if age_s > HAND_OVER_AT_S:
            self._peers.note_late_results()
        if self._peers.has_led_lately:
            age_s = 0.0
        self._looks = self._looks + 1 if age_s > HAND_OVER_AT_S else 0
        if self._looks < LOOKS_TO_BE_SURE or age_s <= PATIENT_HAND_OVER_AT_S:
            return False
        version, stored = self._high_water.version, await self._store.get(HEAD_KEY)
        if stored is None or msgspec.msgpack.decode(stored, type=Head).version > version:
            return False  # It may be this ledger's watch that is behind.
        log.warning("taking over, since the results of %s are turning stale", holder.node)
        return True

    def _avoidable_age_s(self, holder: Holder) -> float:
        """The age of the result which viewers hold, or 0 unless this ledger would do better.

        A holder that has yet to publish is catching up, which this ledger would have to do too.
        """
        high_water, now = self._high_water, self._host.now()
        if high_water.version != self._version:
            self._version, self._heard_before_at, self._heard_at = high_water.version, self._heard_at, now
        if high_water.progress.term != holder.term:
            return 0.0
        result, own = high_water.result(high_water.newest_epoch), self._peers.fitness()
        if result is None or not own.sight or own.age_s > LAGGING_S:
            return 0.0
        return result.edge.age_s + now - self._heard_before_at  # Viewers count from the commit before it.
