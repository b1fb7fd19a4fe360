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

from beamloop.api.conditions.answers import action_answer, aftermath_of, saving_answer
from beamloop.api.conditions.catalogue import DATA_LOST, KINDS
from beamloop.api.conditions.causes import Look, causes_in
from beamloop.api.conditions.counts import Totals, newest_windows
from beamloop.api.conditions.documents import Answer, Condition, Event, Place, Situation
from beamloop.api.conditions.gaps import Gaps, frontier
from beamloop.api.conditions.losses import Losses
from beamloop.api.conditions.past import Past
from beamloop.api.conditions.tracker import Tracker, as_event
from beamloop.api.documents import NodeReport
from beamloop.api.feed import Feed
from beamloop.api.monitor import Monitor
from beamloop.config.cluster import Cluster
from beamloop.control.store import Store
from beamloop.errors import BeamloopError, Unreachable
from beamloop.model.entries import Grid
from beamloop.model.results import Result
from beamloop.net.host import Host

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
GOOD_FOR_S, ANSWER_GOOD_FOR_S = 4.0, 0.1
TREND_LOOKS = 4  # Say whether frames are being captured and saved.
DISK_LOOKS = 60
NOTICED_WITHIN_LOOKS = 8  # Frames may have been lost for so long before a condition began.
WINDOWS_READ = 64
STARTING_S = 10.0
PAST_SHOWN = 20
OLD_LOSSES_EVERY_S, MOST_OLD_LOSSES = 5.0, 100

_LOG_LEVELS = {"info": logging.INFO, "warning": logging.WARNING, "critical": logging.ERROR}


class _Counted(NamedTuple):
    at_s: float
    captured: int
    saved: float
    alarms: frozenset[str]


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
        self._gaps = Gaps(feed.recent, self._rate_hz)
        self._losses = Losses(self._gaps, self.past)
        self._frontiers = deque[Place](maxlen=NOTICED_WITHIN_LOOKS)
        self._idle_at: Place = 0, 0  # The frames before the detector's last rest say nothing about now.
        self._version = math.inf  # Of the result at the last look.
        self._died_unix_s = -math.inf  # When a node was last seen dead.
        self._answered_s = -math.inf  # When the answer on saving was worked out.
        self._last_look, self._causes = Look((), None), set[str]()
        self._losses_said = frozenset[str]()  # At the last look that had any.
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
        if not self._situation:
            self._situation = self._summed_up()
        elif self._host.now() > self._answered_s + ANSWER_GOOD_FOR_S:
            self._situation = replace(self._situation, saving=self._saving_now())
        return self._situation

    def acknowledge(self, until_unix_s: float) -> None:
        self.past.acknowledge(until_unix_s)
        if any(it.code == DATA_LOST and it.since_unix_s <= until_unix_s for it in self._tracker.conditions):
            self.past.acknowledge_losses(self._losses_said)
        self._situation = None

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.past.run())
            tasks.create_task(self._follow_old_losses())
            while True:
                began_s = self._host.now()
                with suppress(BeamloopError):
                    look = self._look(await self._monitor.reports(), self._feed.held())
                    # Without fresh results, only a second look can tell whether frames are being saved.
                    if look.is_fresh or len(self._trend) > 1:
                        self._take(look)
                await asyncio.sleep(began_s + LOOK_EVERY_S - self._host.now())

    async def _follow_old_losses(self) -> NoReturn:
        """Late frames may make good the loss of an epoch that has left the control store."""
        version = None
        while True:
            await asyncio.sleep(OLD_LOSSES_EVERY_S)
            with suppress(BeamloopError):
                if (head := self._feed.head).old_version != version:
                    numbers = self._gaps.with_losses_before(head.old_before)[-MOST_OLD_LOSSES:]
                    results = await self._feed.some(numbers)
                    for number in numbers:
                        self._gaps.take(results, number)
                    version = head.old_version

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
            self._frontiers.append(frontier(result))
            if result.epoch or result.edge.coverage.included:
                self._began_unix_s = min(self._began_unix_s, self._host.unix_time())
        alarms = frozenset(alarm for node in nodes for alarm in node.alarms)
        self._trend.append(_Counted(self._host.now(), self.totals.counts["frames_captured"], saved, alarms))
        first, last = self._trend[0], self._trend[-1]
        expected = (last.at_s - first.at_s) * ((result and result.rate_hz) or self._rate_hz)
        look = Look(
            nodes,
            result,
            saved_share=(last.saved - first.saved) / expected if expected else 0.0,
            has_jet=self._has_jet,
            window_frames=Grid.at(self._rate_hz).window_frames,
            unchanged_alarms=first.alarms & alarms if len(self._trend) > 1 else frozenset(),
        )
        if result and (look.is_fresh or last.captured > first.captured):
            windows = newest_windows(self._feed.recent, result, WINDOWS_READ, self._idle_at)
            return look._replace(windows=windows)
        if result and len(self._trend) > 1:
            self._idle_at = frontier(result)
        return look

    def _take(self, look: Look) -> None:
        tracker, unix_s, causes = self._tracker, self._host.unix_time(), causes_in(look)
        begun, ended = tracker.see(causes, self._host.now(), unix_s, next(iter(self._frontiers), None))
        if "node_restarted" in causes:
            self._died_unix_s = unix_s
        for condition in begun:
            facts = {"condition": condition.code, "severity": condition.severity, "state": "began"}
            words = " ".join([f"{condition.title}.", *condition.details])
            log.log(_LOG_LEVELS[condition.severity], "%s", words, extra=facts)
        for event in ended:
            log.info("Ended: %s.", event.title, extra={"condition": event.code, "state": "ended"})
            if event.code == DATA_LOST:
                self.past.acknowledge_losses(frozenset())
        ended = [it for it in ended if not self._is_of_the_start(it)]
        if self.past.inherited is not None and not self._has_inherited:
            self._has_inherited = True
            unended = [it for it in self.past.inherited if not self.past.has_seen_end(it)]
            ended += tracker.inherit(unended, unix_s)
        for event in filter(_is_kept, ended):
            self.past.add(event)
        if self._has_inherited and self._began_unix_s < math.inf:
            ongoing = filter(None, [*(as_event(it, 0.0) for it in tracker.conditions), tracker.outage])
            self.past.note_ongoing([replace(it, details=()) for it in ongoing if _is_kept(it)])
        if look.result and self._has_inherited:
            # While the detector rests, only an agent and a ledger that are at work show that no frame is untold.
            rests = look.result.state != "open" and look.result.version > self._version
            is_up_to_date = look.is_fresh or (rests and "control_down" not in causes)
            self._losses.follow(look.result, unix_s, is_up_to_date=is_up_to_date)
            self._version = look.result.version
        self._last_look, self._causes = look, set(causes)
        self._losses_said = look.losses or self._losses_said
        self.nodes, self._situation = look.nodes, None
        self._looked_s = self._host.now()
        self._looked.set()

    def _is_of_the_start(self, event: Event) -> bool:
        """Nodes start one by one, and the detector last. That is no outage, unless they start because they died."""
        began_s = self._began_unix_s
        if began_s < math.inf and self._died_unix_s >= event.since_unix_s:
            return False
        is_inherited = any(it.since_unix_s == event.since_unix_s for it in self.past.inherited or ())
        return event.since_unix_s < began_s and event.until_unix_s < began_s + STARTING_S and not is_inherited

    @property
    def _acknowledged_codes(self) -> set[str]:
        return {DATA_LOST} if self._losses_said <= self.past.known_losses else set()

    def _unacknowledged(self) -> tuple[Condition, ...]:
        return tuple(it for it in self._tracker.conditions if it.code not in self._acknowledged_codes)

    def _saving_now(self) -> Answer:
        """By the newest result, since a Yes cannot wait for the next look to be taken back."""
        self._answered_s, result = self._host.now(), self._feed.held()
        windows = newest_windows(self._feed.recent, result, WINDOWS_READ, self._idle_at) if result else []
        look = self._last_look._replace(result=result, windows=windows)
        return saving_answer(self._unacknowledged(), self._causes - self._acknowledged_codes, look)

    def _summed_up(self) -> Situation:
        conditions = self._unacknowledged()
        conditions += tuple(_acknowledged(it) for it in self._tracker.conditions if it not in conditions)
        is_at_risk = bool(self._tracker.outage) or any(it.code == DATA_LOST for it in conditions)
        past = [it.event for it in self.past.joined if not self.past.is_acknowledged(it)]
        past = [it for it in past if not self._tracker.goes_on(it)]
        past.sort(key=lambda it: -it.until_unix_s)
        without_pixels = self._gaps.hits_without_pixels_in(it.span for it in past if it.span)
        return Situation(
            self._saving_now(),
            action_answer(conditions),
            conditions,
            tuple(past[:PAST_SHOWN]),
            aftermath_of(past, without_pixels, is_at_risk=is_at_risk),
            min(self._disk_times_s, default=None),
        )


def _acknowledged(lost: Condition) -> Condition:
    return replace(lost, severity="info", action="Nothing. It is critical again if the loss changes.")


def _is_kept(event: Event) -> bool:
    """Mere information can come and go all night, so only the process's own log has it."""
    kind = KINDS.get(event.code)
    return kind is None or kind.severity != "info" or event.code == "node_restarted"
