"""A broker: it dials every ledger for work, and shares that among the workers that dial it.

It keeps nothing that it needs after a restart. Whatever it held when it died is still in the ledger's backlog.
"""

import asyncio
from functools import partial

from beamloop.config.cluster import Cluster, Node
from beamloop.errors import Corrupt
from beamloop.net.background import Background
from beamloop.net.calls import Router, keep_trying, receive_within
from beamloop.net.centre_reports import keep_reporting
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Connection, Host
from beamloop.refine.broker import Broker
from beamloop.refine.intake import Intake
from beamloop.refine.predicting import take_jobs
from beamloop.refine.protocol import (
    CREDIT_EVERY_S,
    MISHAPS,
    SILENCE_S,
    OfferSlots,
    WorkCredit,
    WorkCreditSeen,
    WorkDone,
    unpack_answers,
)
from beamloop.refine.quality.merger import Merger
from beamloop.refine.quality.protocol import OfferIntegration
from beamloop.refine.roster import Roster


async def run(host: Host, cluster: Cluster, node: Node) -> None:
    merger = Merger(host, cluster)
    broker = _BrokerNode(host, merger.wanted)
    router = Router()
    router.session(OfferSlots, broker.serve_worker)
    router.session(OfferIntegration, merger.workers.serve)
    answer_health(router, broker.health)
    async with host.listen(node.address, router), Background() as background, asyncio.TaskGroup() as tasks:
        for ledger in cluster.nodes("ledger"):
            tasks.create_task(keep_trying(partial(broker.intake.take_from, ledger.address)))
            tasks.create_task(
                keep_trying(partial(take_jobs, host, ledger.address, background.run, merger.wanted))
            )
        tasks.create_task(keep_reporting(host, node, cluster.nodes("ledger"), broker.health))
        tasks.create_task(broker.keep_hedging())
        tasks.create_task(merger.run())
        await broker.keep_dealing()


class _BrokerNode:
    def __init__(self, host: Host, merging: asyncio.Event) -> None:
        self._host, self._merging = host, merging
        self._broker = Broker()
        self._roster = Roster()
        self._changed = asyncio.Event()
        self._answered = 0
        self.intake = Intake(host, self._broker, self._changed.set)

    async def serve_worker(self, offer: OfferSlots, worker: Connection) -> None:
        self._roster.joined(worker, offer, self._host.now())
        try:
            while True:
                message, payload, _call = await receive_within(worker, SILENCE_S)
                if isinstance(message, WorkCredit):
                    self._broker.worker_offered(worker, message)
                    self._roster.offered(worker, message.slots)
                    worker.send(WorkCreditSeen(message.stamp, self._merging.is_set()))
                elif isinstance(message, WorkDone):
                    answers = unpack_answers(message, payload)
                    if any(answer.reason not in MISHAPS for answer in answers):
                        self._roster.answered(worker)
                    for job, answer in self._broker.worker_answered(worker, message.run, answers):
                        self.intake.answer(job, answer)
                        self._answered += 1
                else:
                    raise Corrupt(f"A worker sent {type(message).__name__}.")
                self._changed.set()
        finally:
            self._broker.worker_lost(worker)
            self._roster.left(worker, self._host.now())
            self._changed.set()

    async def keep_dealing(self) -> None:
        broker = self._broker
        while True:
            await self._changed.wait()
            self._changed.clear()
            broker.deal(self._host.now())
            for worker, packet in broker.outbox:
                worker.send(*packet)
            broker.outbox.clear()
            if broker.backlog.jobs and not broker.workers:
                self.intake.hang_up()

    async def keep_hedging(self) -> None:
        while True:
            await asyncio.sleep(CREDIT_EVERY_S)
            self._broker.hedge(now := self._host.now())
            busy = (connection for connection, it in self._broker.workers.items() if any(it.leases))
            self._roster.held_hits(busy, CREDIT_EVERY_S, now)
            self._changed.set()

    def health(self) -> Health:
        broker = self._broker
        credit = broker.credit(0.0, self._host.now())
        gauges = {
            "workers": len(broker.workers),
            "slots": credit.slots,
            "hit_cost_s": credit.cost_s,
            "hits_held": len(broker.backlog.jobs),
            "hits_waiting": sum(map(len, broker.backlog.waiting)),
            "hits_answered_total": self._answered,
            "hedges_total": broker.hedges,
            "tries_hung_or_crashed_total": broker.mishaps,
        }
        return Health(gauges=gauges, workers=tuple(self._roster.report(credit.cost_s, self._host.now())))
