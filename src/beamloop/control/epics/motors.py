"""Motor records as knobs.

The done flag alone proves little: it is still 1 just after a write, and goes up between retries. So rest is tentative
for a moment even on target, and for `stall_s` while the readback is off the record's own target. Monitors count
every motion, also those that begin and end between two readings.
"""

from collections.abc import Callable, Mapping
from functools import partial

from beamloop.config.instrument import KnobConfig
from beamloop.control.epics.channels import Channels
from beamloop.control.instrument import KnobReading, Setting
from beamloop.errors import Refused, Unreachable
from beamloop.net.host import Host

ON_TARGET_QUIET_S = 0.15
LONGEST_GAP_S = 1.0  # After a longer one, monitor events may have been dropped or still be on their way.
_WATCHED = ("RBV", "VAL", "DMOV")
_READ = (*_WATCHED, "SEVR")
_INVALID = 3  # The alarm severity of a record that has lost its controller. It keeps its last position.
_HELD = (0, 1)  # Stop and Pause, of the switch SPMG.


class Motor:
    """What has been seen of one record. Pure."""

    def __init__(self, knob: KnobConfig) -> None:
        self.knob = knob
        self.motions = 0
        self._moved_at = float("-inf")
        self._anchors: dict[tuple[str, bool], float] = {}

    def disturb(self, now: float) -> None:
        self.motions, self._moved_at = self.motions + 1, now

    def see(self, field: str, value: float, now: float, *, monitored: bool) -> None:
        """Monitors and reads overtake each other, so each is compared only with its own kind."""
        anchor = self._anchors.get((field, monitored))
        if anchor is None or abs(value - anchor) > (self.knob.tolerance if field == "RBV" else 0):
            self._anchors[field, monitored] = value
            self.disturb(now)

    def tentative(self, readback: float, target: float, now: float) -> bool:
        on_target = abs(readback - target) <= self.knob.tolerance
        return now < self._moved_at + (ON_TARGET_QUIET_S if on_target else self.knob.stall_s)

    @property
    def lag_ends(self) -> float:
        return self._moved_at + self.knob.lag_s


class EpicsMotors:
    def __init__(self, host: Host, channels: Channels, knobs: Mapping[str, KnobConfig]) -> None:
        self._host = host
        self._channels = channels
        self._motors = {name: Motor(knob) for name, knob in knobs.items()}
        self._boot = f"{host.random.getrandbits(48):x}"
        self._read_at = host.now()

    @property
    def lags_end(self) -> float:
        """When the beam has seen every motion so far."""
        return max(motor.lag_ends for motor in self._motors.values())

    async def open(self) -> None:
        for name, motor in self._motors.items():
            await self._channels.open(self._fields(name, *_READ, "STOP", "LLM", "HLM", "SET", "SPMG"))
            for field, channel in zip(_WATCHED, self._fields(name, *_WATCHED), strict=True):
                self._channels.monitor(
                    channel, partial(self._hear, motor, field), partial(self._disturb, motor)
                )

    async def read(self) -> KnobReading:
        read = await self._channels.read(*(it for name in self._motors for it in self._fields(name, *_READ)))
        records = [read[start : start + len(_READ)] for start in range(0, len(read), len(_READ))]
        for motor, (*_, severity) in zip(self._motors.values(), records, strict=True):
            if severity == _INVALID:
                raise Unreachable(f"{motor.knob.pv} has an INVALID alarm. Check its controller.")
        if self._host.now() > self._read_at + LONGEST_GAP_S:
            for motor in self._motors.values():
                self._disturb(motor)
        self._read_at = self._host.now()
        values: Setting = {}
        moving = tentative = False
        for (name, motor), (*fields, _) in zip(self._motors.items(), records, strict=True):
            readback, target, done = fields
            for field, value in zip(_WATCHED, fields, strict=True):
                motor.see(field, value, self._host.now(), monitored=False)
            values[name] = readback
            moving |= not done
            tentative |= motor.tentative(readback, target, self._host.now())
        stamp = f"{self._boot}-{sum(motor.motions for motor in self._motors.values())}"
        return KnobReading(values, moving, stamp, tentative=tentative)

    async def check(self, targets: Setting) -> None:
        """Raises `Refused` unless all these moves can be made."""
        for name, target in targets.items():
            low, high, redefining, switch = await self._channels.read(
                *self._fields(name, "LLM", "HLM", "SET", "SPMG")
            )
            if switch in _HELD:
                raise Refused(
                    f"{self._motors[name].knob.pv}.SPMG holds the motor, so it could move only later. Switch it to Go."
                )
            if redefining:
                raise Refused(
                    f"{self._motors[name].knob.pv}.SET is on, so a move would only redefine the position. "
                    "Switch it to Use."
                )
            # Limits are off when both are 0 on the dial. In user units, both are then the offset.
            if low != high and not low <= float(target) <= high:
                raise Refused(f"{self._motors[name].knob.pv} allows only {low:g} to {high:g}.")
            if not self._channels.writable(channel := self._fields(name, "VAL")[0]):
                raise Refused(f"The IOC does not let this machine write to {channel}.")

    async def move(self, targets: Setting, in_office: Callable[[], bool]) -> None:
        """`Unreachable` means that nothing was written."""
        for index, (name, target) in enumerate(targets.items()):
            # A record cannot turn away a deposed agent, so this is asked at the last moment.
            if not in_office():
                raise (Refused if index else Unreachable)("The agent's lease was not confirmed in time.")
            self._disturb(self._motors[name])
            await self._channels.write(self._fields(name, "VAL")[0], float(target))

    async def stop(self) -> None:
        """One motor that cannot be stopped does not keep the others from it."""
        refusals = []
        for name in self._motors:
            try:
                await self._channels.write(self._fields(name, "STOP")[0], 1)
            except Refused as error:
                refusals.append(str(error))
        if refusals:
            raise Refused(" ".join(refusals))

    def _fields(self, name: str, *fields: str) -> list[str]:
        return [f"{self._motors[name].knob.pv}.{field}" for field in fields]

    def _hear(self, motor: Motor, field: str, value: float) -> None:
        motor.see(field, value, self._host.now(), monitored=True)

    def _disturb(self, motor: Motor) -> None:
        motor.disturb(self._host.now())
