"""A gateway process: its receivers and, in the first gateway, the book of series behind the frame counter.

A series is on disk before any of its frames is sent. When cancelled, the gateway stops reading and gives
what it holds a moment to be saved.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import AsyncExitStack, closing, suppress
from functools import partial

import msgspec

from beamloop.adapters.dectris.receiver import Fetch, Receiver, Report
from beamloop.adapters.dectris.series import LEAST_LAG_S, Arming, ReportSightings, SeriesBook, SeriesKnown
from beamloop.config.cluster import Cluster
from beamloop.control.instrument import Series, serve_counter
from beamloop.errors import InputError, Refused
from beamloop.net.calls import Caller, Router
from beamloop.net.health import Health, answer_health
from beamloop.net.host import Host

log = logging.getLogger(__name__)

_FILE = "series-1.msgpack"
_REPORT_TIMEOUT_S = 1.0
_DRAIN_S = 2.5


async def run(
    host: Host,
    cluster: Cluster,
    sources: Sequence[Fetch],
    *,
    first_lane: int = 0,
    buffer_bytes: int = 4 << 30,
    channel: str | None = None,
) -> None:
    """One receiver for each source. The gateway that has lane 0 serves the counter, and the others report to it."""
    if cluster.instrument.counter_lag_s < LEAST_LAG_S:
        raise InputError(
            "The gateway counts frames as they arrive, which is some time after their exposure began. Under "
            f"[instrument], set counter_lag_s to one exposure plus at least {LEAST_LAG_S:g} s, and restart the agent."
        )
    receivers: list[Receiver] = []
    async with AsyncExitStack() as stack:
        if first_lane:
            caller = stack.enter_context(closing(Caller(host, cluster.instrument.counter)))
            report: Report = partial(caller.call, reply=SeriesKnown, timeout_s=_REPORT_TIMEOUT_S)
        else:
            counter = _Counter(host, cluster, receivers, await host.offload(_resumed, host))
            await stack.enter_async_context(host.listen(cluster.instrument.counter, counter.router))
            report = counter.report
        share_bytes, edge_nodes = buffer_bytes // len(sources), cluster.nodes("edge")
        receivers += (
            Receiver(host, edge_nodes, number, fetch, report, buffer_bytes=share_bytes, channel=channel)
            for number, fetch in enumerate(sources, first_lane)
        )
        await _run_and_drain(receivers)


async def _run_and_drain(receivers: list[Receiver]) -> None:
    tasks = [asyncio.create_task(receiver.run()) for receiver in receivers]
    try:
        for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
            task.result()
    finally:
        try:
            for receiver in receivers:
                receiver.stop_reading()
            with suppress(TimeoutError):
                async with asyncio.timeout(_DRAIN_S):
                    await asyncio.sleep(0.1)  # For a read that has begun.
                    while any(receiver.unsaved_bytes for receiver in receivers):
                        await asyncio.sleep(0.02)
            received, saved = (sum(getattr(it, name) for it in receivers) for name in ("received", "saved"))
            log.info("stopping with %d of %d received frames saved", saved, received)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)


def _resumed(host: Host) -> Arming | None:
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.msgpack.decode(host.disk.read(_FILE), type=Arming)
    return None


class _Counter:
    def __init__(
        self, host: Host, cluster: Cluster, receivers: list[Receiver], resumed: Arming | None
    ) -> None:
        self._host = host
        self._receivers = receivers
        self._book = SeriesBook(cluster.instrument.counter_lag_s, host.random, resumed)
        self._written = msgspec.msgpack.encode(resumed)
        self._writing = asyncio.Lock()
        self.router = Router()
        self.router.call(ReportSightings, lambda report, _: self.report(report))
        serve_counter(self.router, self._read, self._book.assign)
        answer_health(self.router, self._health)

    async def report(self, report: ReportSightings) -> SeriesKnown:
        known = self._book.note(report, self._host.now())
        async with self._writing:
            if (newest := msgspec.msgpack.encode(self._book.newest)) != self._written:
                self._written = newest
                try:
                    await self._host.offload(self._host.disk.replace, _FILE, newest)
                except OSError as error:
                    log.warning(
                        "cannot note the series on disk, so a restart would begin a new run: %s", error
                    )
        return known

    def _read(self) -> list[Series]:
        listed = self._book.read(self._host.now())
        # Without a run nothing can be saved, and only a reading brings one.
        if all(it.full for it in self._receivers) and all(series.run is not None for series in listed):
            raise Refused("The gateway is not reading the stream, so it does not know the count.")
        return listed

    def _health(self) -> Health:
        receivers, listed = self._receivers, self._book.read(self._host.now())
        gauges: dict[str, float] = {
            "frames_received_total": sum(it.received for it in receivers),
            "frames_saved_total": sum(it.saved for it in receivers),
            "frames_lost_total": sum(it.lost for it in receivers),
            "unsaved_bytes": sum(it.unsaved_bytes for it in receivers),
        }
        alarms = [alarm for it in receivers for alarm in it.alarms] + [
            w for it in listed[-1:] for w in it.warnings
        ]
        return Health(gauges=gauges, alarms=tuple(dict.fromkeys(alarms)))
