"""The side of `protocol` that takes work: a broker towards the ledgers, or a worker towards its broker.

Answers wait a moment, so that many share a packet. An answer whose giver has gone is dropped: the hit is then
still in the ledger's backlog, and will be sent again.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from itertools import count
from typing import Protocol

from beamloop.errors import Corrupt, Refused
from beamloop.net.build import own_build
from beamloop.net.calls import Refusal, receive_within, session
from beamloop.net.host import Connection, Host
from beamloop.net.restarts import recent_restarts
from beamloop.refine.job_queue import Job, JobQueue, Key
from beamloop.refine.protocol import (
    CREDIT_EVERY_S,
    SILENCE_S,
    Abandon,
    Answer,
    OfferSlots,
    Priority,
    Rerank,
    Work,
    WorkCredit,
    WorkCreditSeen,
    pack_answers,
    unpack_work,
)

# An answer waits for others for this share of the time that its hit took, within these limits.
GATHER_COSTS, LEAST_GATHER_S, LONGEST_GATHER_S = 0.005, 0.003, 0.025
# The same for a broker, whose packets wake the one ledger, and which has hits in stock for its workers meanwhile.
BROKER_GATHER_COSTS, BROKER_LONGEST_GATHER_S = 0.025, 0.05
# Where no verdict waits. A packet costs both ends more than a quick hit takes to index, and brings another in return.
UNHURRIED_GATHER_S = 0.012
_LONGEST_ROUND_TRIP_S = 0.5  # Credit does not grow beyond this, or a stall would breed a long queue.
SAME_CREDIT_EVERY_S = 0.45  # Well within `SILENCE_S`.
_FIRST_CREDITS = 10  # They are all sent, since their echoes measure the round trip.
_NEWS_FACTOR, _NEWS_COST_S = 1.3, 0.002  # A larger change of the hits or the cost is sent at once.


class Taker(Protocol):
    backlog: JobQueue

    def credit(self, round_trip_s: float, now: float) -> WorkCredit: ...

    def rerank(self, order: Rerank) -> None: ...

    def forget(self, keys: list[Key]) -> None:
        """Note that these hits have left the backlog unanswered."""


class Intake:
    def __init__(
        self, host: Host, taker: Taker, changed: Callable[[], None], *, one_of_many: bool = False
    ) -> None:
        """`one_of_many` sends few credits that say nothing new. A broker would spend most of its time on those."""
        self.merging = asyncio.Event()  # Set once a giver has said that a data set is being merged.
        self._one_of_many = one_of_many
        self._host = host
        self._taker = taker
        self._changed = changed
        self._round_trips_s: dict[Connection, float] = {}
        self._unsent: defaultdict[tuple[Connection, int], list[Answer]] = defaultdict(list)
        self._sending: asyncio.TimerHandle | None = None  # For the unsent answer that is due first.
        self._due_at = float("inf")

    async def take_from(self, address: str) -> None:
        """One session. It ends only by an error."""
        async with session(
            self._host, address, OfferSlots(self._host.name, recent_restarts(), own_build())
        ) as giver:
            self._round_trips_s[giver] = 0.0
            try:
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._offer(giver))
                    await self._listen(giver)
            finally:
                del self._round_trips_s[giver]
                self._taker.forget(self._taker.backlog.withdraw(giver, self._taker.backlog.jobs))
                self._changed()

    def answer(self, job: Job, answer: Answer) -> None:
        loop = asyncio.get_running_loop()
        least_s = LEAST_GATHER_S if job.priority == Priority.URGENT else UNHURRIED_GATHER_S
        share, most_s = (
            (GATHER_COSTS, LONGEST_GATHER_S)
            if self._one_of_many
            else (BROKER_GATHER_COSTS, BROKER_LONGEST_GATHER_S)
        )
        due_at = loop.time() + min(max(share * answer.held_s, least_s), most_s)
        if due_at < self._due_at:
            if self._sending:
                self._sending.cancel()
            self._sending, self._due_at = loop.call_at(due_at, self._send_answers), due_at
        for giver in job.givers:
            self._unsent[giver, job.hit.run].append(answer)

    def hang_up(self) -> None:
        """Give back every hit."""
        self._send_answers()
        for giver in self._round_trips_s:
            giver.close()

    def _send_answers(self) -> None:
        for (giver, run), answers in self._unsent.items():
            giver.send(*pack_answers(run, answers))
        self._unsent.clear()
        self._due_at = float("inf")

    async def _offer(self, giver: Connection) -> None:
        sent = None
        for turn in count():
            credit = self._taker.credit(self._round_trips_s[giver], self._host.now())
            if not self._one_of_many or turn < _FIRST_CREDITS or sent is None or _is_due(credit, sent):
                giver.send(sent := credit)
            await asyncio.sleep(CREDIT_EVERY_S)

    async def _listen(self, giver: Connection) -> None:
        backlog = self._taker.backlog
        while True:
            message, payload, _ = await receive_within(giver, SILENCE_S)
            match message:
                case WorkCreditSeen(stamp, merging):
                    if merging:
                        self.merging.set()
                    sample_s = min(self._host.now() - stamp, _LONGEST_ROUND_TRIP_S)
                    self._round_trips_s[giver] += (sample_s - self._round_trips_s[giver]) / 4
                    continue
                case Work():
                    backlog.add(
                        giver, unpack_work(message, payload), message.priority, last_try=message.last_try
                    )
                case Rerank():
                    self._taker.rerank(message)
                case Abandon(run, frames):
                    self._taker.forget(backlog.withdraw(giver, [(run, frame) for frame in frames]))
                case Refusal(reason):
                    raise Refused(reason)
                case _:
                    raise Corrupt(f"Expected work, but the peer sent {type(message).__name__}.")
            self._changed()


def _is_due(new: WorkCredit, old: WorkCredit) -> bool:
    fewer, more = sorted((new.hits, old.hits))
    is_news = (
        new.slots != old.slots or more > _NEWS_FACTOR * fewer or abs(new.cost_s - old.cost_s) > _NEWS_COST_S
    )
    return is_news or new.stamp > old.stamp + SAME_CREDIT_EVERY_S
