"""The agent's end of the instrument: a gateway, EPICS, or both. `Unreachable` means that a call may be repeated."""

import asyncio
import math
from collections import deque
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from itertools import compress

from beamloop.config.instrument import InstrumentConfig, same_position
from beamloop.control.agent.evidence import Span
from beamloop.control.agent.lags import GatewayLags
from beamloop.control.agent.readings import checked_reading, checked_series, checked_values
from beamloop.control.agent.rules import share_a_gateway
from beamloop.control.agent.state import Order
from beamloop.control.epics.channels import Channels
from beamloop.control.epics.counter import ImageCount
from beamloop.control.epics.motors import ConfirmLeadership, EpicsMotors, NoteStopping, Stopping, tell_each
from beamloop.control.epics.record import ConfirmWrite
from beamloop.control.instrument import (
    AskLatestMove,
    AssignRun,
    CounterReading,
    HaltKnobs,
    KnobReading,
    LatestMove,
    MoveKnobs,
    ReadCounter,
    ReadKnobs,
    Series,
    Setting,
    stamps_of,
)
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.net.calls import Caller, Done
from beamloop.net.host import Host

TIMEOUT_S = 0.5
HALTS_KEPT = 64


class Devices:
    def __init__(self, host: Host, config: InstrumentConfig, rate_hz: float) -> None:
        self._host = host
        self._config = config
        self._counters = deque(Caller(host, address) for address in config.counters)
        self._gateway = Caller(host, config.motors) if config.motors else None
        self._gateway_knobs = [name for name, knob in config.knobs.items() if not knob.pv and not knob.manual]
        self._lags = GatewayLags(config, {}, "")
        self._gateway_stamp: str | None = None  # Of its latest reading. None while it does not answer.
        self._gateway_stamps: dict[str, str] = {}  # All of its latest reading, as it gave them.
        self._record_targets: dict[str, float] = {}  # As they were at the records' latest reading.
        self.images_trouble: str | None = None
        self.images = ImageCount(config.counter_lag_s, rate_hz)
        self._channels: Channels | None = None
        self._epics: EpicsMotors | None = None
        # By knob: the ids of the newest stops that its motor record has obeyed.
        self.halted = {name: deque[str]([], HALTS_KEPT) for name, knob in config.knobs.items() if knob.pv}

    @asynccontextmanager
    async def connected(self) -> AsyncIterator[None]:
        config = self._config
        records = {name: knob for name, knob in config.knobs.items() if knob.pv}
        async with AsyncExitStack() as stack:
            for caller in filter(None, (*self._counters, self._gateway)):
                stack.enter_context(closing(caller))
            if records or config.counter_pv:
                self._channels = Channels()
                stack.push_async_callback(self._channels.close)
                if config.counter_pv:
                    await self._channels.open([config.counter_pv], str(config.counter_ioc))
                if records:
                    self._epics = EpicsMotors(self._host, self._channels, records)
                    await self._epics.open()
            yield

    def probed_pvs(self) -> list[str]:
        """The names for `probe_pv`: one field of each motor record, and then the image counter."""
        readbacks = sorted(f"{knob.pv}.RBV" for knob in self._config.knobs.values() if knob.pv)
        return [name for name in (*readbacks, self._config.counter_pv) if name]

    async def probe_pv(self, name: str) -> None:
        """Raises `Unreachable` unless the IOC of this PV answers."""
        if self._channels:
            with suppress(Refused):
                await self._channels.read(name)

    def has_move_in_flight(self) -> bool:
        """Whether a target may be on its way to a motor record. Another agent's stop could overtake it."""
        return self._epics is not None and self._host.now() < self._epics.in_flight_until

    def resume_from(self, readback: Setting, stamp: str) -> None:
        """Start from the readback and the stamp of the last steady epoch."""
        self._lags = GatewayLags(self._config, readback, stamp)

    async def read_counter(self, request: ReadCounter) -> tuple[Series, ...]:
        if self._channels is None or self._config.counter_pv is None:
            return await self._list_series(request)
        sent = self._host.now()
        images = await self._read_images(self._channels, self._config.counter_pv)
        listed = await self._list_series(request)
        return self.images.join(images, listed, Span(sent, self._host.now()))

    async def assign(self, series: str, run: int) -> None:
        await self._counters[0].call(AssignRun(series, run), Done, timeout_s=TIMEOUT_S)

    async def read_knobs(self, term: int) -> tuple[KnobReading, float]:
        """Has a usable value for exactly the configured knobs that have a readback. Also says when their lags end."""
        gateway = epics = KnobReading({}, moving=False, stamp="")
        if self._gateway:
            gateway = await self._read_gateway(self._gateway, term)
        if self._epics:
            epics = await self._epics.read()
            self._record_targets = self._epics.targets_seen()
        joined = KnobReading(
            gateway.values | checked_values(self._config, epics.values, epics.values),
            gateway.moving or epics.moving,
            gateway.stamp + epics.stamp,
            cell=gateway.cell,
            tentative=gateway.tentative or epics.tentative,
            separate_stops=gateway.separate_stops,
        )
        return joined, max(self._lags.end, self._epics.lags_end if self._epics else -math.inf)

    def stamp_for(self, order: Order) -> str:
        """For its first try, which waits until the gateway answers: any later one cannot tell if it was heard."""
        if not order.targets.keys() & self._gateway_knobs:
            return order.stamp
        if self._gateway_stamp is None:
            raise Unreachable("The gateway does not answer.")
        return self._gateway_stamp

    async def move(self, term: int, order: Order, confirm_leadership: ConfirmLeadership) -> None:
        """EPICS comes last, because only the gateway takes an order twice without moving twice.

        The latest reading has cleared the move. Each wait after it may bring a stop or a turn by hand.
        """
        by_gateway = {name: value for name, value in order.targets.items() if name in self._gateway_knobs}
        by_epics = {name: value for name, value in order.targets.items() if name not in by_gateway}
        cleared, seen = self._gateway_stamps, self._record_targets
        if not (self._epics and by_epics):
            await self._tell_gateway(term, order, cleared)
            return
        await self._epics.check(by_epics)
        if by_gateway and not self._epics.has_begun(order.command):
            await confirm_leadership()
            self._epics.require_unturned(seen, next(iter(by_gateway)))
            await self._tell_gateway(term, order._replace(targets=by_gateway), cleared)
            # Other records may be coupled to the gateway's knobs, and follow them.
            seen = {name: target for name, target in seen.items() if name in by_epics}
        await self._epics.move(by_epics, confirm_leadership, order.command, seen)

    async def stop_records(
        self,
        order: Order,
        confirm_leadership: ConfirmLeadership,
        earlier: Stopping | None,
        note: NoteStopping,
        confirm_write: ConfirmWrite,
        stopped: Setting,
    ) -> None:
        """A stop acts once. A record that has obeyed it as a halt, and moves now, was started by somebody else.

        That is unless it heads for a target of the `stopped` move, which may have reached it only after the halt.
        """

        async def is_due(epics: EpicsMotors, name: str) -> bool:
            with suppress(BeamloopError):
                if order.command in self.halted[name]:
                    target, tolerance = (
                        await epics.record(name).heading_for(),
                        self._config.knobs[name].tolerance,
                    )
                    return target is None or same_position(target, stopped.get(name, math.nan), tolerance)
            return True

        wanted = [name for name in self.halted if name in order.only or not order.only]
        if not (epics := self._epics):
            return
        due = wanted
        if any(order.command in self.halted[name] for name in wanted):
            due = list(compress(wanted, await asyncio.gather(*(is_due(epics, it) for it in wanted))))
        if due:
            await epics.stop(order.step, confirm_leadership, earlier, note, due, confirm_write)

    async def stop_gateway(self, term: int, order: Order) -> None:
        only = tuple(name for name in order.only if name in self._gateway_knobs)
        if only or not order.only:
            await self._tell_gateway(term, order._replace(only=only), {})

    async def halt(
        self,
        command: str,
        only: tuple[str, ...],
        confirm_leadership: ConfirmLeadership,
        move: Order | None,
        *,
        or_all: bool,
    ) -> None:
        """Halts all knobs, or those in `only`, without an order. A repeat leaves out those that have obeyed.

        With `move`, it leaves out the motors that show a later one. With `or_all`, a gateway that cannot halt
        its knobs separately halts them all.
        """

        async def halt_gateway() -> None:
            knobs = tuple(name for name in only if name in self._gateway_knobs)
            if self._gateway and (knobs or not only):
                latest = await self._gateway.call(AskLatestMove(), LatestMove, timeout_s=TIMEOUT_S)
                if move and latest.order > move.order:
                    raise Refused("That move has ended.")
                if knobs and not (latest.separate_stops or or_all) and share_a_gateway(self._config, knobs):
                    raise Refused("The gateway can stop its knobs only all together.")
                await confirm_leadership()
                await self._gateway.call(HaltKnobs(command, latest.order, knobs), Done, timeout_s=TIMEOUT_S)

        await tell_each(halt_gateway(), self.halt_records(command, only, confirm_leadership, move))

    async def halt_records(
        self, command: str, only: tuple[str, ...], confirm_leadership: ConfirmLeadership, move: Order | None
    ) -> None:
        async def halt_record(name: str) -> None:
            if self._epics and command not in self.halted[name] and (name in only or not only):
                record, may_overtake = self._epics.record(name), self.has_move_in_flight()
                tolerance = self._config.knobs[name].tolerance
                if move and not same_position(
                    await record.target(), move.targets.get(name, math.nan), tolerance
                ):
                    return
                await record.halt(lambda _: confirm_leadership())
                if not may_overtake:
                    self.halted[name].append(command)

        await tell_each(*map(halt_record, self.halted))

    async def _read_images(self, channels: Channels, name: str) -> int | None:
        """Series must get their runs without it, or no frame could be saved."""
        try:
            [images] = await channels.read(name)
        except BeamloopError as error:
            self.images_trouble = f"The image counter cannot be read: {error}"
            return None
        self.images_trouble = None
        return int(images)

    async def _read_gateway(self, gateway: Caller, term: int) -> KnobReading:
        sent = self._host.now()
        try:
            reading = await gateway.call(ReadKnobs(term), KnobReading, timeout_s=TIMEOUT_S)
        except BeamloopError:
            self._gateway_stamp = None
            raise
        stamps, reading = stamps_of(reading), checked_reading(self._config, reading, self._gateway_knobs)
        watched = {name if name in stamps else "" for name in self._gateway_knobs}
        self._gateway_stamps = {name: stamps[name] for name in sorted(watched)}
        self._lags.see(reading, Span(sent, self._host.now()))
        self._gateway_stamp = reading.stamp
        return reading

    async def _list_series(self, request: ReadCounter) -> tuple[Series, ...]:
        try:
            reading = await self._counters[0].call(request, CounterReading, timeout_s=TIMEOUT_S)
            return tuple(map(checked_series, reading.series))
        except BeamloopError:
            self._counters.rotate(-1)
            raise

    async def _tell_gateway(self, term: int, order: Order, cleared: dict[str, str]) -> None:
        if self._gateway:
            knobs = self._config.knobs
            tolerances = {name: knobs[name].tolerance for name in order.targets if name in knobs}
            await self._gateway.call(MoveKnobs(term, *order, cleared, tolerances), Done, timeout_s=TIMEOUT_S)
