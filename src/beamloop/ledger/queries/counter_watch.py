"""Reads the detector's counter from its gateway while no watermark brings it, so that glimpses keep an honest age."""

import asyncio
import math
from contextlib import ExitStack, closing, suppress
from typing import NoReturn

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.epoch_map import EpochMap
from beamloop.control.instrument import CounterReading, PeekCounter
from beamloop.errors import Unreachable
from beamloop.ledger.counting.capture_clock import CaptureClock, Place
from beamloop.net.calls import Caller
from beamloop.net.host import Host
from beamloop.storage.hedge import first_success

READ_EVERY_S, ANSWER_WITHIN_S = 0.05, 0.3
WATERMARK_OVERDUE_S = 0.15


class CounterWatch:
    def __init__(self, host: Host, instrument: InstrumentConfig, known: EpochMap) -> None:
        self.clock = CaptureClock()
        self._host, self._instrument, self._map = host, instrument, known

    async def run(self) -> NoReturn:
        with ExitStack() as stack:
            callers = {
                address: stack.enter_context(closing(Caller(self._host, address)))
                for address in filter(None, self._instrument.counters)
            }

            async def ask(address: str) -> CounterReading:
                return await callers[address].call(PeekCounter(), CounterReading, timeout_s=ANSWER_WITHIN_S)

            while True:
                await asyncio.sleep(READ_EVERY_S)
                if self._host.now() > (self._map.heard_at or -math.inf) + WATERMARK_OVERDUE_S:
                    asked_at = self._host.now()
                    with suppress(Unreachable):
                        _, reading = await first_success(
                            [*callers], ask, 0.0, "No gateway serves the counter"
                        )
                        self._note(reading, asked_at)

    def _note(self, reading: CounterReading, asked_at: float) -> None:
        """A series that waits for its run has no place, so it tells nothing yet."""
        if not reading.series or (newest := reading.series[-1]).run is None:
            return
        # The agent may have found that the counter lags by more than is declared.
        found_s = mark.lag_s if (mark := self._map.watermark) else 0.0
        lag_s = max(self._instrument.counter_lag_s + newest.behind_s, found_s)
        if (place := Place(newest.run, newest.captured)) >= self.clock.newest:
            self.clock.note(place, asked_at - lag_s, self._host.now(), newest.late_below, newest.late_s)
