"""All that a ledger does besides counting, judging, scheduling and publishing. It runs in `SpareTime`."""

import asyncio
from collections.abc import Callable
from functools import partial

from beamloop.advice.answering import answer
from beamloop.config.cluster import Cluster
from beamloop.ledger.advisor import Advisor
from beamloop.ledger.completeness.service import CompletenessService
from beamloop.ledger.indexing.hutch_indexing import HutchIndexing
from beamloop.ledger.indexing.stored_hits import StoredHits
from beamloop.ledger.ledger_state import LedgerState
from beamloop.ledger.publishing import result_log
from beamloop.ledger.quality.service import QualityService
from beamloop.ledger.queries.glimpses import Glimpses
from beamloop.ledger.queries.live_frames import LiveFrames
from beamloop.ledger.queries.old_epochs import answer_on_old_epochs
from beamloop.ledger.queries.query_server import QueryServer
from beamloop.ledger.queries.spare_time import SpareTime
from beamloop.ledger.queries.summary import data_set_so_far
from beamloop.model.results import Advice
from beamloop.net.background import Background
from beamloop.net.calls import Router
from beamloop.net.host import Host
from beamloop.storage.client import LogClient

PREPARE_EVERY_S = 2.0
# Advice takes only idle processor time, since lanes may share this machine, until one analysis has lasted so long.
ADVICE_PATIENCE_S = 20.0


class Features:
    """Viewers, trials and the centre's merges each have a share of their own, so that none waits for another."""

    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        router: Router,
        ledger_state: LedgerState,
        edge_log: LogClient,
        hutch: HutchIndexing | None,
        active: Callable[[], bool],
        lacks_frames_of: Callable[[int], bool],
    ) -> None:
        self._host, self._ledger_state, self._edge_log, self._active = host, ledger_state, edge_log, active
        self._shares = {name: SpareTime(host, router) for name in ("viewers", "trials", "centre")}
        viewers, trials, centre = self._shares.values()
        self.quality = QualityService(host, cluster, ledger_state, active)
        self.glimpses = Glimpses(host, cluster, ledger_state, hutch.try_hits if hutch else None)
        self._completeness = CompletenessService(
            host, cluster, ledger_state, edge_log, active, self.quality.is_wanted
        )
        live = LiveFrames(host, cluster, ledger_state, self.glimpses.last_second)
        ledger_state.listeners += [self.glimpses.note, live.note]
        QueryServer(host, ledger_state, edge_log, active, lacks_frames_of).register(viewers, trials)
        answer_on_old_epochs(host, viewers, ledger_state, active)
        self.glimpses.register(viewers)
        live.register(viewers)
        self._completeness.register(viewers, centre)
        self.quality.register(viewers, centre)

    def gauges(self) -> dict[str, float]:
        return {f"work_for_{name}_seconds_total": share.used_s for name, share in self._shares.items()}

    async def run(self, *, advises: bool) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._shares["centre"].run(self._completeness.run))
            tasks.create_task(self._shares["viewers"].run(self._keep_prepared))
            if advises:
                tasks.create_task(self._shares["viewers"].run(self._keep_advising))

    async def _keep_advising(self) -> None:
        ledger_state = self._ledger_state

        def give(advice: Advice) -> None:
            ledger_state.advice.give(advice)
            ledger_state.join.touch(advice.epoch)

        ledger_state.advice.is_expected = True
        async with Background(only_idle=True, patience_s=ADVICE_PATIENCE_S) as background:
            backlog, analyse = StoredHits(ledger_state.join, self._edge_log), partial(background.run, answer)
            await Advisor(self._host, ledger_state.join, backlog, analyse).run(self._active, give)

    async def _keep_prepared(self) -> None:
        """Read each epoch of a long shift as it goes by, so that no takeover or first viewer has to read them all."""
        join, judge = self._ledger_state.join, self._ledger_state.judge
        while True:
            await asyncio.sleep(PREPARE_EVERY_S)
            if len(join.entries_by_epoch) > result_log.RECENT_EPOCHS and not join.unread:
                self._ledger_state.fold()
                data_set_so_far(join.entries_by_epoch[-1], join, judge, self._ledger_state.instrument)
                await judge.best.prepare(join.entries_by_epoch[-1])
