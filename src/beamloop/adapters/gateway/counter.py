"""A gateway's part in the frame counter: it keeps the register of series, or passes its sightings to the one that does.

A series is on the disk of the gateway that leads before any of its frames is sent. So are the other gateways'
receivers, since one that is silent cannot tell a restarted gateway that it holds images.
"""

import asyncio
import logging
from collections.abc import Sequence

from msgspec.structs import replace

from beamloop.adapters.gateway.clock import ReadClock
from beamloop.adapters.gateway.group import Group
from beamloop.adapters.gateway.lateness import PATIENCE_S, UNDATED, Lateness
from beamloop.adapters.gateway.lead import ANSWER_WITHIN_S, Lead
from beamloop.adapters.gateway.notes import Notes
from beamloop.adapters.gateway.protocol import (
    PILING_UP,
    Arming,
    AskLead,
    BookCopy,
    Holders,
    LeadState,
    Noted,
    ReportSightings,
    SeriesKnown,
)
from beamloop.config.cluster import Cluster
from beamloop.control.instrument import Series, serve_counter
from beamloop.errors import BeamloopError, NotListening, Refused, Unreachable
from beamloop.model.alarms import Alarm, Code
from beamloop.net.calls import Caller, Router
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host

log = logging.getLogger(__name__)

_SERIES_FILE, _HOLDERS_FILE = "series-1.msgpack", "holders-1.msgpack"  # The number is the format's version.
_LOOK_EVERY_S = 0.02
_REPORT_TIMEOUT_S = 0.5
_READ_CLOCK_EVERY_S = (
    0.17  # It does not divide a second, so a clock of whole seconds is soon read just as it ticks.
)


def copy_on_disk(host: Host) -> BookCopy | None:
    if not (resumed := (notes := Notes(host)).read(_SERIES_FILE, Arming)):
        return None
    holders = notes.read(_HOLDERS_FILE, Holders) or {}
    return BookCopy([Noted(resumed, resumed.first_frame, resumed.run)], 1, [], holders=holders)


class Counter:
    def __init__(
        self,
        host: Host,
        cluster: Cluster,
        place: int | None,
        groups: Sequence[Group],
        copy: BookCopy | None,
        lanes: range | None,
    ) -> None:
        config = cluster.instrument
        self._lanes = (lanes.start, lanes.stop) if lanes else None
        self._host, self._cluster, self._place, self._groups = host, cluster, place, groups
        self._others = {n: Caller(host, address) for n, address in enumerate(config.counters) if n != place}
        self._stream = Lateness(config.counter_lag_s, cluster.detector.stream_delay_s)
        self._clock_alarm, self._clock_due_at = "", host.now()
        self._lead = Lead(place, self._stream, host.random, copy, host.now())
        if not self._others:
            self._lead.lead_alone(host.now())
        self._notes = Notes(host)
        self.router = Router()
        self.router.call(ReportSightings, lambda report, _: self._note(report))
        self.router.call(AskLead, self._state)
        serve_counter(
            self.router,
            self._read,
            self._assign,
            cluster.nodes("edge"),
            (self._read_unasked, self._assign_unasked),
        )
        answer_health(self.router, self._health)

    async def keep_looking(self) -> None:
        try:
            while self._others:
                asked_at, led = self._host.now(), bool(self._lead.register)
                answers = zip(self._others, await asyncio.gather(*map(self._ask, self._others)), strict=True)
                self._lead.on_answers({n: state for n, state in answers if state}, asked_at, self._host.now())
                if led != bool(self._lead.register):
                    log.info("standing by" if led else "serving the frame counter")
                if not led and (copy := self._lead.state(asked_at).copy) and copy.entries:
                    await self._write(copy.entries[-1].arming, copy.holders)
                await asyncio.sleep(_LOOK_EVERY_S)
            await asyncio.Future()
        finally:
            for caller in self._others.values():
                caller.close()

    def expect_clock(self) -> None:
        """Receivers then join once the clock has been read, so that a backlog is dated from its first image."""
        if self._place is not None and self._stream.declared_s is None:
            self._clock_due_at = self._host.now() + PATIENCE_S

    async def keep_reading_clock(self, read_clock: ReadClock) -> None:
        """Runs until cancelled. A standby reads it too, so that it can date images as soon as it takes over."""
        if self._place is None or self._stream.declared_s is not None:
            await asyncio.Future()
        clock, began = self._stream.clock, self._host.now()
        while True:
            sent = self._host.now()
            try:
                clock.note(await read_clock(), sent, self._host.now())
            except BeamloopError as error:
                clock.failure = str(error)
            cause = clock.trouble(sent) if sent > began + PATIENCE_S else ""
            alarm = cause and UNDATED.format(cause=cause)
            if alarm and not self._clock_alarm:
                log.warning("%s", alarm)
            self._clock_alarm = alarm
            await asyncio.sleep(sent + _READ_CLOCK_EVERY_S - self._host.now())

    async def report(self, report: ReportSightings) -> SeriesKnown:
        clock = self._stream.clock
        while (
            report.joins
            and (now := self._host.now()) < self._clock_due_at
            and clock.trouble(now)
            and not clock.failure
        ):
            await asyncio.sleep(_LOOK_EVERY_S)
        sightings = [
            replace(sighting, queued_s=max(self._host.now() - sighting.published_after, 0.0))
            for sighting in report.sightings
        ]
        report = replace(report, sightings=sightings, place=self._place, lanes=self._lanes)
        if self._lead.register:
            return await self._note(report)
        if (leader := self._lead.leader) is None:
            raise Unreachable("None of its addresses answers.")
        return await self._others[leader].call(report, SeriesKnown, timeout_s=_REPORT_TIMEOUT_S)

    def _read_unasked(self) -> list[Series]:
        return self._lead.register_in_touch(now := self._host.now()).read(now)

    def _assign_unasked(self, series_id: str, run: int) -> None:
        self._lead.register_in_touch(self._host.now()).assign(series_id, run)

    async def _note(self, report: ReportSightings) -> SeriesKnown:
        if (register := self._lead.register) is None:
            raise Refused("This gateway is standing by.")
        known = register.note(report, self._host.now())
        await self._write(register.newest, register.holders)
        return known

    async def _write(self, newest: Arming | None, holders: Holders) -> None:
        """What this gateway's own receivers hold is lost with it."""
        if self._place is not None and newest:
            others = {lane: place for lane, place in holders.items() if place != self._place}
            await self._notes.write({_HOLDERS_FILE: others, _SERIES_FILE: newest})

    async def _ask(self, place: int) -> LeadState | None:
        try:
            return await self._others[place].call(AskLead(), LeadState, timeout_s=ANSWER_WITHIN_S)
        except NotListening:
            if self._lead.register:
                self._lead.register.note_dead(place, self._host.now())
            return None
        except (Unreachable, Refused):
            return None

    async def _state(self, _: AskLead, __: memoryview) -> LeadState:
        return self._lead.state(self._host.now())

    def _read(self) -> list[Series]:
        listed = (register := self._lead.register_for_agent(now := self._host.now())).read(now)
        # Without a run nothing can be saved, and only a reading brings one.
        if not register.is_fed(now) and all(series.run is not None for series in listed):
            raise Refused("No gateway is reading the stream, so the count is not known.")
        return listed

    def _assign(self, series_id: str, run: int) -> None:
        self._lead.register_for_agent(self._host.now()).assign(series_id, run)

    def _health(self) -> Health:
        states, register = [group.state() for group in self._groups], self._lead.register
        gauges: dict[str, float] = {
            "frames_received_total": sum(it.received for it in states),
            "frames_saved_total": sum(it.saved for it in states),
            "frames_lost_total": sum(it.lost for it in states),
            "unsaved_bytes": sum(it.unsaved_bytes for it in states),
        }
        alarms = [alarm for it in states for alarm in it.alarms]
        alarms += filter(None, [self._clock_alarm])
        if silent := register and register.silent_holders(self._host.now()):
            alarms.append(
                f"gateway: the one with lane {silent[0]} is silent and may hold images, so epochs that lack frames do "
                f"not become final. If it is gone, start another with `--first-lane {silent[0]}` and as many lanes."
            )
        for series in register.read(self._host.now())[-1:] if register else ():
            alarms += (it for it in series.warnings if it.startswith("detector: "))
        coded = (
            Alarm(Code.SAVING_SLOW if it == PILING_UP else Code.DETECTOR, it) for it in dict.fromkeys(alarms)
        )
        return Health(active=bool(register), gauges=gauges).raising(*coded)
