"""Motor records as knobs.

The done flag alone proves little: it is still 1 just after a write, and goes up between retries. So rest is tentative
for a moment even on target, and for `stall_s` while the readback is off the record's own target. Monitors count
every motion, also those that begin and end between two readings.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Collection, Mapping
from functools import partial
from itertools import compress
from typing import NamedTuple

from beamloop.config.instrument import KnobConfig, same_position
from beamloop.control.epics.channels import DELIVER_WITHIN_S, Channels
from beamloop.control.epics.record import ALARM_FIELDS, MOTION_FIELDS, ConfirmWrite, Record
from beamloop.control.instrument import KnobReading, Setting
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.net.host import Host

ON_TARGET_QUIET_S = 0.15
LONGEST_GAP_S = 1.0  # After a longer one, monitor events may have been dropped or still be on their way.
WAKE_S = 0.2  # An IOC that has hung is given this long to carry out the writes that waited for it.
IN_FLIGHT_S = 1.5 * DELIVER_WITHIN_S  # The kernel may count that limit from its first retransmission.
_READ = (*MOTION_FIELDS, *ALARM_FIELDS)

ConfirmLeadership = Callable[[], Awaitable[None]]
"""Asked just before a write, since a record cannot turn away a deposed agent. It raises unless that may be made."""


class Stopping(NamedTuple):
    """How far the tries at one stop have come."""

    left: tuple[str, ...] = ()  # The knobs whose records it has not reached.
    refusals: tuple[str, ...] = ()  # Of those that it has.


NoteStopping = Callable[[Stopping], None]


async def tell_each(*stops: Awaitable[None]) -> None:
    """None waits for another. Raises the error that matters most: a bug, then `Unreachable`, then `Refused`."""
    if errors := [it for it in await asyncio.gather(*stops, return_exceptions=True) if it]:
        raise min(errors, key=lambda it: (isinstance(it, BeamloopError), isinstance(it, Refused)))


class Motor:
    """What has been seen of one record. Pure."""

    def __init__(self, knob: KnobConfig) -> None:
        self.knob = knob
        self.motions = 0
        self._moved_at = float("-inf")
        self._anchors: dict[tuple[str, bool], float] = {}
        self._target = math.nan  # The last that was written.
        self._written_at = -math.inf  # Until the record shows it.

    def disturb(self, now: float) -> None:
        self.motions, self._moved_at = self.motions + 1, now

    def await_target(self, target: float, now: float) -> None:
        """Notes a write. An IOC that handles writes in the background shows the former target for a while."""
        self._target, self._written_at = target, now
        self.disturb(now)

    def see(self, field: str, value: float, now: float, *, monitored: bool) -> None:
        """Monitors and reads overtake each other, so each is compared only with its own kind."""
        anchor = self._anchors.get((field, monitored))
        if anchor is None or abs(value - anchor) > (self.knob.tolerance if field == "RBV" else 0):
            self._anchors[field, monitored] = value
            self.disturb(now)

    def tentative(self, readback: float, target: float, now: float) -> bool:
        if abs(target - self._target) <= self.knob.tolerance:
            self._written_at = -math.inf
        on_target = (
            abs(readback - target) <= self.knob.tolerance and now >= self._written_at + self.knob.stall_s
        )
        return now < self._moved_at + (ON_TARGET_QUIET_S if on_target else self.knob.stall_s)

    @property
    def target_seen(self) -> float:
        """By its monitor. NaN if there is none yet."""
        return self._anchors.get(("VAL", True), math.nan)

    def has_new_target(self, former: float) -> bool:
        return abs(self.target_seen - former) > self.knob.tolerance

    @property
    def heading_for(self) -> float | None:
        """The target of the motion that its monitors show, if any."""
        return self._anchors.get(("VAL", True)) if self._anchors.get(("DMOV", True)) == 0 else None

    @property
    def lag_ends(self) -> float:
        return self._moved_at + self.knob.declared_lag_s


class EpicsMotors:
    """Reads, moves and stops all the knobs that are motor records."""

    def __init__(self, host: Host, channels: Channels, knobs: Mapping[str, KnobConfig]) -> None:
        self._host = host
        self._channels = channels
        self._motors = {name: Motor(knob) for name, knob in knobs.items()}
        self._records = {
            name: Record(host, channels, str(knob.pv), str(knob.ioc), knob.tolerance)
            for name, knob in knobs.items()
        }
        self._boot = f"{host.random.getrandbits(48):x}"
        self._read_at = host.now()
        self.in_flight_until = -math.inf  # By then the latest move's target has arrived, or never will.
        self._command: str | None = None  # Of the latest move.
        self._written: Setting = {}  # Those of its targets that the records have got.
        self._stop: object = None  # The latest one.
        self._answers_since: dict[str, float] = {}  # By knob, as far as that stop knows.
        self._braking_from: dict[
            str, float | None
        ] = {}  # By knob: the target of the motion that it has halted.

    @property
    def lags_end(self) -> float:
        """When the beam has seen every motion so far."""
        return max(motor.lag_ends for motor in self._motors.values())

    def record(self, name: str) -> Record:
        return self._records[name]

    async def open(self) -> None:
        for name, motor in self._motors.items():
            await self._records[name].open(partial(self._hear, motor), partial(self._disturb, motor))

    async def read(self) -> KnobReading:
        fields_of = await self._read_sound_records()
        if self._host.now() > self._read_at + LONGEST_GAP_S:
            for motor in self._motors.values():
                self._disturb(motor)
        self._read_at = self._host.now()
        values: Setting = {}
        moving = tentative = False
        for name, motor in self._motors.items():
            readback, target, done = fields_of[name]
            for field, value in zip(MOTION_FIELDS, fields_of[name], strict=True):
                motor.see(field, value, self._host.now(), monitored=False)
            values[name] = readback
            moving |= not done
            tentative |= motor.tentative(readback, target, self._host.now())
        stamp = f"{self._boot}-{sum(motor.motions for motor in self._motors.values())}"
        return KnobReading(values, moving, stamp, tentative=tentative)

    async def check(self, targets: Setting) -> None:
        """Raises `Refused` unless all these moves can be made."""
        for name, target in targets.items():
            await self._records[name].check_target(float(target))
        for name in targets:
            await self._records[name].check_ready()

    def targets_seen(self) -> dict[str, float]:
        """By knob, as far as the monitors have shown them."""
        seen = {name: motor.target_seen for name, motor in self._motors.items()}
        return {name: target for name, target in seen.items() if not math.isnan(target)}

    def has_begun(self, command: str) -> bool:
        """Whether an earlier try has written one of this move's targets."""
        return command == self._command and bool(self._written)

    def require_unturned(self, seen: Mapping[str, float], waiting: str) -> None:
        """Raises `Refused` if a record has got another target than it had when `seen`. `waiting` is a knob."""
        if turned := [name for name, target in seen.items() if self._motors[name].has_new_target(target)]:
            raise Refused(f"{' and '.join(turned)} had been moved meanwhile, so {waiting} was not moved.")

    async def move(
        self,
        targets: Setting,
        confirm_leadership: ConfirmLeadership,
        command: str | None = None,
        seen: Mapping[str, float] | None = None,
    ) -> None:
        """After `Unreachable`, the same `command` may be tried again. No target is then written twice.

        `seen` is what `targets_seen` gave when the move was cleared.
        """
        if command is None or command != self._command:
            self._command, self._written = command, {}
        seen = {**self.targets_seen(), **(seen or {})}
        former = {name: await self._records[name].target() for name in targets}
        for name, target in targets.items():
            if name in self._written and not same_position(
                former[name], target, self._motors[name].knob.tolerance
            ):
                raise Refused(f"{name} had been moved meanwhile, so the rest of the move was not made.")
        targets = {name: it for name, it in targets.items() if name not in self._written}
        for name, target in targets.items():
            await confirm_leadership()
            if self._written:  # Other records may be coupled to those, and follow them.
                seen = {knob: it for knob, it in seen.items() if knob in targets.keys() - self._written}
            self.require_unturned(seen, name)
            self.in_flight_until = self._host.now() + IN_FLIGHT_S
            self._motors[name].await_target(float(target), self._host.now())
            try:
                await self._records[name].write_target(float(target))
            except Unreachable as error:
                raise (Refused if self._written else Unreachable)(str(error)) from None
            self._written[name] = target
            await self._records[name].confirm_target(float(target), former[name])

    async def stop(
        self,
        stop: object,
        confirm_leadership: ConfirmLeadership,
        earlier: Stopping | None = None,
        note: NoteStopping = lambda _: None,
        only: Collection[str] = (),
        confirm_write: ConfirmWrite | None = None,
    ) -> None:
        """Stops all the records, or those of the knobs in `only`. No record waits for another.

        `earlier` is what the last try at this `stop` has noted, by any agent. `confirm_leadership` is asked once, and
        again before each write unless `confirm_write` is given for that. Raises `Unreachable` while any is away. One
        that has come back is stopped only if it moves or holds a target.
        """
        if stop != self._stop:
            all_answer = earlier is None and self._host.now() <= self._read_at + LONGEST_GAP_S
            self._stop, self._answers_since = stop, {name: -math.inf for name in self._records if all_answer}
            self._braking_from = {}
        wanted = (only or self._records) if earlier is None else earlier.left
        names = [name for name in self._records if name in wanted]
        refusals = list(earlier.refusals if earlier else ())
        if due := [name for name in names if self._records[name].connected]:
            await confirm_leadership()
        self._answers_since = {name: it for name, it in self._answers_since.items() if name in due}
        each, again = confirm_write or (lambda _: confirm_leadership()), earlier is not None
        heard = await asyncio.gather(*(self._stop_one(it, each, refusals, again=again) for it in due))
        left = tuple(name for name in names if name not in compress(due, heard))
        note(Stopping(left, tuple(refusals)))
        if left:
            raise Unreachable(f"{', '.join(left)} cannot be told to stop.")
        if refusals:
            raise Refused(" ".join(refusals))

    async def _stop_one(
        self, name: str, confirm_leadership: ConfirmWrite, refusals: list[str], *, again: bool
    ) -> bool:
        """Whether the record was reached. One that has just woken may yet begin a target from another connection."""
        record, began = self._records[name], self._host.now()
        try:
            if not again:
                target = self._motors[name].heading_for
                await record.stop(confirm_leadership)
                self._braking_from[name] = target
            elif await self._needs_another_stop(name):
                await record.stop(confirm_leadership)
                return True
        except Refused as error:
            refusals.append(str(error))
            return True
        except Unreachable:
            self._answers_since.pop(name, None)
            return False
        return began >= self._answers_since.setdefault(name, self._host.now()) + WAKE_S

    async def _needs_another_stop(self, name: str) -> bool:
        record = self._records[name]
        if (target := await record.heading_for()) is None:
            return await record.holds_a_target()
        return target != self._braking_from.get(name)

    async def _read_sound_records(self) -> dict[str, list[float]]:
        """The `MOTION_FIELDS` of each."""
        records = self._records
        for name, record in records.items():
            if record.doubted:
                self._disturb(self._motors[name])  # It may have moved unseen during the fault.
                await record.settle_doubt()
        read = await self._channels.read(
            *(it for record in records.values() for it in record.channels(*_READ))
        )
        fields_of = {}
        for (name, record), start in zip(records.items(), range(0, len(read), len(_READ)), strict=True):
            middle = start + len(MOTION_FIELDS)
            record.require_sound(*read[middle : start + len(_READ)])
            fields_of[name] = read[start:middle]
        return fields_of

    def _hear(self, motor: Motor, field: str, value: float) -> None:
        motor.see(field, value, self._host.now(), monitored=True)

    def _disturb(self, motor: Motor) -> None:
        motor.disturb(self._host.now())
