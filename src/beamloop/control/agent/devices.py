"""The agent's end of the instrument. Every call raises `Unreachable` if the outcome is unknown."""

import math

import msgspec

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.sequencer import Order
from beamloop.control.instrument import (
    AssignRun,
    CounterReading,
    KnobReading,
    MoveKnobs,
    ReadCounter,
    ReadKnobs,
    Series,
)
from beamloop.errors import Refused
from beamloop.net.calls import Caller, Done
from beamloop.net.host import Host

TIMEOUT_S = 0.5


class Devices:
    def __init__(self, host: Host, config: InstrumentConfig) -> None:
        self._config = config
        self._counter = Caller(host, config.counter)
        self._motors = Caller(host, config.motors) if config.motors else None

    async def read_counter(self) -> tuple[Series, ...]:
        return (await self._counter.call(ReadCounter(), CounterReading, timeout_s=TIMEOUT_S)).series

    async def assign(self, series: str, run: int) -> None:
        await self._counter.call(AssignRun(series, run), Done, timeout_s=TIMEOUT_S)

    async def read_knobs(self, term: int) -> KnobReading:
        """Has a usable value for exactly the configured knobs."""
        if self._motors is None:
            return KnobReading({}, moving=False, stamp="")
        reading = await self._motors.call(ReadKnobs(term), KnobReading, timeout_s=TIMEOUT_S)
        for name in self._config.knobs:
            value = reading.values.get(name, math.nan)
            if not isinstance(value, str) and not math.isfinite(value):
                raise Refused(f"The instrument has no readback for {name}. Check [instrument.knobs].")
        return msgspec.structs.replace(
            reading, values={name: reading.values[name] for name in self._config.knobs}
        )

    async def order(self, term: int, order: Order) -> None:
        if self._motors is not None:
            await self._motors.call(MoveKnobs(term, *order), Done, timeout_s=TIMEOUT_S)

    def close(self) -> None:
        self._counter.close()
        if self._motors is not None:
            self._motors.close()
