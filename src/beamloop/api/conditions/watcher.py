"""Looks at the cluster once a second, whether or not anybody is watching, and keeps the list of conditions.

It reads only the nodes' health and the published results, so it gives the ledger nothing to work out.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from beamloop.api.conditions.answers import action_answer, aftermath_of, loss_text, saving_answer
from beamloop.api.conditions.catalogue import KINDS, OUTAGE
from beamloop.api.conditions.causes import NO_HITS_WINDOWS, Look, causes_in
from beamloop.api.conditions.counts import Totals, loss_between, newest_windows
from beamloop.api.conditions.documents import Event, Situation
from beamloop.api.conditions.past import Past
from beamloop.api.conditions.tracker import Tracker, as_event
from beamloop.api.documents import NodeReport
from beamloop.api.feed import Feed
from beamloop.api.monitor import Monitor
from beamloop.config.cluster import Cluster
from beamloop.control.store import Store
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.results import Result
from beamloop.net.host import Host

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
GOOD_FOR_S = 4.0
TREND_LOOKS = 4  # Say whether frames are being captured and saved.
DISK_LOOKS = 60
NOTICED_WITHIN_S = 10.0  # Frames may have been lost for so long before a condition began.
LOSS_FOLLOWED_S = 300.0  # After an outage, while late frames may still arrive.
STARTING_S = 10.0
PAST_SHOWN = 20

_LOG_LEVELS = {"info": logging.INFO, "warning": logging.WARNING, "critical": logging.ERROR}


class _Counted(NamedTuple):
    at_s: float
    captured: int
    saved: float


class Watcher:
    def __init__(self, host: Host, cluster: Cluster, store: Store, feed: Feed, monitor: Monitor) -> None:
        self._host, self._feed, self._monitor = host, feed, monitor
        self._rate_hz, self._has_jet = cluster.detector.rate_hz, cluster.instrument.delivery == "jet"
        self._tracker = Tracker()
        self.past = Past(store, host.name)
        self.totals = Totals()
        self.nodes: Sequence[NodeReport] = ()  # As of the last look.
        self._has_inherited = False
        self._began_unix_s = math.inf  # When this process first saw a result with frames.
        self._saved_by_node: dict[str, float] = {}
        self._trend = deque[_Counted](maxlen=TREND_LOOKS)
        self._disk_times_s = deque[float](maxlen=DISK_LOOKS)
        self._outages: list[tuple[float, Event]] = []  # The recent ones, each with when its losses may begin.
        self._is_saving = False
        self._situation: Situation | None = None
        self._looked, self._looked_s = asyncio.Event(), -math.inf

    async def situation(self) -> Situation:
        """Raises `Unreachable` rather than give one that is out of date."""
        if self._host.now() > self._looked_s + GOOD_FOR_S:
            self._looked.clear()
            try:
                await asyncio.wait_for(self._looked.wait(), GOOD_FOR_S)
            except TimeoutError:
                raise Unreachable("This API process has not managed to look at the nodes lately.") from None
        self._situation = self._situation or self._summed_up()
        return self._situation

    def acknowledge(self, until_unix_s: float) -> None:
        self.past.acknowledge(min(until_unix_s, max((it.until_unix_s for it in self.past.events), default=0)))
        self._situation = None

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.past.run())
            while True:
                began_s = self._host.now()
                with suppress(BeamloopError):
                    look = self._look(await self._monitor.reports(), self._feed.held())
                    # Without fresh results, only a second look can tell whether frames are being saved.
                    if look.is_fresh or len(self._trend) > 1:
                        self._take(look)
                await asyncio.sleep(began_s + LOOK_EVERY_S - self._host.now())

    def _look(self, nodes: Sequence[NodeReport], result: Result | None) -> Look:
        saved = self._trend[-1].saved if self._trend else 0.0
        edges = [node for node in nodes if node.role == "edge" and "frames_saved_total" in node.gauges]
        for node in edges:
            count = node.gauges["frames_saved_total"]
            saved += max(count - self._saved_by_node.get(node.name, count), 0)
            self._saved_by_node[node.name] = count
        if times_s := [node.gauges["disk_time_left_s"] for node in edges]:
            self._disk_times_s.append(min(times_s))
        if result:
            self.totals.follow(self._feed.recent, result)
            if result.epoch or result.edge.coverage.included:
                self._began_unix_s = min(self._began_unix_s, self._host.unix_time())
        self._trend.append(_Counted(self._host.now(), self.totals.counts["frames_captured"], saved))
        first, last = self._trend[0], self._trend[-1]
        expected = (last.at_s - first.at_s) * ((result and result.rate_hz) or self._rate_hz)
        look = Look(
            nodes, result, (), (last.saved - first.saved) / expected if expected else 0.0, self._has_jet
        )
        if result and (look.is_fresh or last.captured > first.captured):
            return look._replace(windows=newest_windows(self._feed.recent, result, NO_HITS_WINDOWS))
        return look

    def _take(self, look: Look) -> None:
        tracker, unix_s = self._tracker, self._host.unix_time()
        begun, ended = tracker.see(causes_in(look), self._host.now(), unix_s)
        for condition in begun:
            facts = {"condition": condition.code, "severity": condition.severity, "state": "began"}
            words = " ".join([f"{condition.title}.", *condition.details])
            log.log(_LOG_LEVELS[condition.severity], "%s", words, extra=facts)
        for event in ended:
            log.info("Ended: %s.", event.title, extra={"condition": event.code, "state": "ended"})
        ended = [it for it in ended if not self._is_of_the_start(it)]
        if self.past.inherited is not None and not self._has_inherited:
            self._has_inherited = True
            ended += tracker.inherit(self.past.inherited, unix_s)
        for event in filter(_is_kept, ended):
            self._keep(event)
        if self._has_inherited and self._began_unix_s < math.inf:
            ongoing = filter(None, [*(as_event(it, 0.0) for it in tracker.conditions), tracker.outage])
            self.past.note_ongoing([replace(it, details=()) for it in ongoing if _is_kept(it)])
        if look.result:
            self._follow_losses(look.result, unix_s)
        self.nodes, self._is_saving, self._situation = look.nodes, look.is_saving, None
        self._looked_s = self._host.now()
        self._looked.set()

    def _is_of_the_start(self, event: Event) -> bool:
        """Nodes start one by one, and the detector last. That is no outage."""
        began_s = self._began_unix_s
        is_inherited = any(it.since_unix_s == event.since_unix_s for it in self.past.inherited or ())
        return event.since_unix_s < began_s and event.until_unix_s < began_s + STARTING_S and not is_inherited

    def _keep(self, event: Event) -> None:
        self.past.add(event)
        if event.code == OUTAGE:
            earlier_ends = (it.until_unix_s for _, it in self._outages)
            self._outages.append((max([event.since_unix_s - NOTICED_WITHIN_S, *earlier_ends]), event))

    def _follow_losses(self, result: Result, unix_s: float) -> None:
        followed = []
        for from_unix_s, outage in self._outages:
            span = from_unix_s, outage.until_unix_s, unix_s
            loss = loss_between(self._feed.recent, result, self._rate_hz, *span) or outage.loss
            if loss != outage.loss:
                self.past.add(replace(outage, loss=loss))
                log.info("After the outage: %s", loss_text(loss), extra={"condition": OUTAGE})
            if unix_s < outage.until_unix_s + LOSS_FOLLOWED_S or (loss is None and result.edge.stale):
                followed.append((from_unix_s, replace(outage, loss=loss)))
        self._outages = followed

    def _summed_up(self) -> Situation:
        conditions = self._tracker.conditions
        # Another process may have taken for ended what this one still sees.
        since = {it.code: it.since_unix_s for it in (*conditions, self._tracker.outage) if it}
        past = [
            it
            for it in self.past.events
            if self.past.acknowledged_unix_s < it.until_unix_s < since.get(it.code, math.inf)
        ]
        past.sort(key=lambda it: -it.until_unix_s)
        return Situation(
            saving_answer(conditions, is_saving=self._is_saving),
            action_answer(conditions),
            conditions,
            tuple(past[:PAST_SHOWN]),
            aftermath_of(past, is_at_risk=self._tracker.outage is not None),
            min(self._disk_times_s, default=None),
        )


def _is_kept(event: Event) -> bool:
    """Mere information can come and go all night, so only the process's own log has it."""
    kind = KINDS.get(event.code)
    return kind is None or kind.severity != "info" or event.code == "node_restarted"
