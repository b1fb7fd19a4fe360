"""One motor record: whether its controller answers, and whether it will act on a write.

A record's fields say only what it knew when it was last processed:

- It shows a communication error once. The next write from anybody, even to `STOP`, clears that alarm, and a driver
  reports again only on a change.
- It reads its disable link `SDIS` only when it is processed. A disabled record stores a target, and moves to it at some
  time after it has been enabled again.
- `STOP` leaves a stored target in a record at rest. Worse, the driver answers the stop, and that starts the move.

Writing `PROC` to a record at rest reads that link and asks the driver for its status, so both are asked afresh. It
would also start a stored target, so a record that holds one is never processed.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from beamloop.control.epics.channels import Channels
from beamloop.errors import BeamloopError, Refused, Unreachable
from beamloop.net.host import Host

MOTION_FIELDS = ("RBV", "VAL", "DMOV")
ALARM_FIELDS = ("SEVR", "STAT", "MSTA")
_OTHER_FIELDS = ("STOP", "LLM", "HLM", "SET", "SPMG", "DISP", "DISA", "DISV", "PROC", "STUP", "LVAL")
STATUS_WITHIN_S, _STATUS_POLL_S = 1.0, 0.005

_MAJOR, _INVALID = 2, 3  # Of SEVR.
_STATE, _COMM, _DISABLE = 7, 9, 18  # Of STAT.
_STALL_BIT, _PROBLEM_BIT, _COMM_BIT = 1 << 6, 1 << 9, 1 << 12  # Of MSTA.
_HELD = (0, 1)  # Stop and Pause, of SPMG.
_BUSY = 2  # Of STUP, while the driver's status is awaited.
_HOLDS_A_TARGET = "It holds a target, and will move there once it is enabled. Set its VAL back to its LVAL."

ConfirmWrite = Callable[[str], Awaitable[None]]
"""Asked with the field's name just before a stop writes to it. It raises unless that write may be made."""


class Record:
    """Reads and writes one motor record's fields, and remembers a fault until the driver has denied it."""

    def __init__(self, host: Host, channels: Channels, name: str, ioc: str, tolerance: float) -> None:
        self.name = name
        self._ioc = ioc
        self._tolerance = tolerance
        self._host = host
        self._channels = channels
        self.doubted = False

    async def open(self, on_motion: Callable[[str, float], None], on_connection: Callable[[], None]) -> None:
        await self._channels.open(self.channels(*MOTION_FIELDS, *ALARM_FIELDS, *_OTHER_FIELDS), self._ioc)
        for field in MOTION_FIELDS:
            self._channels.monitor(f"{self.name}.{field}", partial(on_motion, field), on_connection)
        # This also catches an alarm that is cleared between two readings, or while the agent is standing by.
        self._channels.monitor(f"{self.name}.STAT", self._hear_status, on_connection)

    def channels(self, *fields: str) -> list[str]:
        return [f"{self.name}.{field}" for field in fields]

    @property
    def connected(self) -> bool:
        return self._channels.connected(f"{self.name}.STOP")

    async def motion(self) -> list[float]:
        """The `MOTION_FIELDS`."""
        return await self._read(*MOTION_FIELDS)

    async def heading_for(self) -> float | None:
        """Its target while it moves, and None at rest."""
        done, target = await self._read("DMOV", "VAL")
        return None if done == 1 else target

    def require_sound(self, severity: float, status: float, bits: float) -> None:
        """Raises `Unreachable` unless the position that was read with these `ALARM_FIELDS` can be believed."""
        self._require_no_fault(severity, status, bits)
        if self.doubted:
            raise Unreachable(f"{self.name} has had a fault, and its controller has not answered since.")

    async def settle_doubt(self) -> None:
        """Once the alarm of a fault is gone, asks the driver whether the fault is. May raise `Unreachable`."""
        done, *alarm = await self._read("DMOV", *ALARM_FIELDS)
        self._require_no_fault(*alarm)
        if done:
            if await self.holds_a_target():
                raise Unreachable(
                    f"{self.name} has had a fault, and holds a target that it has not begun. "
                    "Take it back with: beamloop steer --stop"
                )
            await self._refresh()
            self.doubted = False

    async def check_target(self, target: float) -> None:
        """Raises `Refused` unless the record's settings allow this move now. It writes nothing."""
        low, high, redefining, switch, locked = await self._read("LLM", "HLM", "SET", "SPMG", "DISP")
        if locked:
            raise Refused(f"{self.name}.DISP is on, so the record ignores every write. Enable the motor.")
        if switch in _HELD:
            raise Refused(f"{self.name}.SPMG holds the motor, so it could move only later. Switch it to Go.")
        if redefining:
            raise Refused(
                f"{self.name}.SET is on, so a move would only redefine the position. Switch it to Use."
            )
        # Limits are off when both are 0 on the dial. In user units, both are then the offset.
        if low != high and not low <= target <= high:
            raise Refused(f"{self.name} allows only {low:g} to {high:g}.")
        self._require_access("VAL")
        self._require_access("STOP", "So a move could not be stopped. Allow it in the IOC's access rules.")

    async def check_ready(self) -> None:
        """Raises `Refused` unless the record is enabled and its controller answers."""
        done, *alarm = await self._read("DMOV", *ALARM_FIELDS)
        try:
            self._require_no_fault(*alarm)
            if done and not await self.holds_a_target():
                await self._refresh()
        except Unreachable as error:
            raise Refused(str(error)) from None
        if await self._disabled():
            raise Refused(self._disabled_notice)

    async def target(self) -> float:
        return (await self._read("VAL"))[0]

    async def write_target(self, target: float) -> None:
        self._require_access("VAL")
        await self._write("VAL", target)

    async def confirm_target(self, target: float, former: float) -> None:
        """A record that was disabled just before the write gets its `former` target back. Raises only `Refused`."""
        try:
            if await self._disabled() and await self._read("LVAL") != [target]:
                self._require_access("VAL", _HOLDS_A_TARGET)
                await self._write("VAL", former)
                raise Refused(self._disabled_notice)
        except Unreachable as error:
            raise Refused(f"The record did not confirm the move. {error}") from None

    async def stop(self, confirm_leadership: ConfirmWrite) -> None:
        """Halts the motor, and takes back a target that the record has stored but not begun.

        `Unreachable` means that the stop may not have arrived, and `Refused` that the motor runs on or will move later.
        """
        await self._withdraw_target(confirm_leadership)
        await self._write_stop(confirm_leadership)
        await self._require_no_paused_move()

    async def halt(self, confirm_leadership: ConfirmWrite) -> None:
        """Like `stop`, but it writes no target. So it is `Refused` for as long as the record holds one."""
        if await self.heading_for() is not None:
            await self._write_stop(confirm_leadership)
        if await self.holds_a_target():
            raise Refused(f"{self.name} holds a target that it has not begun.")
        await self._require_no_paused_move()

    async def _require_no_paused_move(self) -> None:
        """The record goes to such a target at Go whatever `VAL` is set back to, so only a person can take it back."""
        target, position, switch = await self._read("VAL", "RBV", "SPMG")
        if switch in _HELD and abs(target - position) > self._tolerance:
            raise Refused(
                f"{self.name}.SPMG holds the motor, which will move to {target:g} when that is switched to Go. "
                "Call the move off at its controller first."
            )

    async def _write_stop(self, confirm_leadership: ConfirmWrite) -> None:
        await confirm_leadership("STOP")
        try:
            if self._channels.writable(f"{self.name}.STOP"):
                await self._write("STOP", 1)
        except Refused as error:  # Its connection has just broken.
            raise Unreachable(str(error)) from None
        done, locked = await self._read("DMOV", "DISP")
        if not done:
            # A change of rights that came before the write has arrived with that answer.
            self._require_access("STOP", "So it is still moving. Stop it at its controller.")
            if locked or await self._disabled():
                raise Refused(f"{self.name} is disabled, so it ignored the stop. Stop it at its controller.")

    async def _withdraw_target(self, confirm_leadership: ConfirmWrite) -> None:
        """Raises only without the permit, or where a write to `STOP` would halt nothing and might start the motor."""
        try:
            if not await self.holds_a_target():
                return
            disabled = await self._disabled()
            # A disabled record has not noticed the target. Any other is moving, and keeps it for afterwards.
            [harmless] = await self._read("LVAL" if disabled else "RBV")
        except BeamloopError:
            return
        if disabled:
            self._require_access("VAL", _HOLDS_A_TARGET)
        await confirm_leadership("VAL")
        with suppress(BeamloopError):
            await self.write_target(harmless)

    def _require_access(self, field: str, advice: str = "Allow it in the IOC's access rules.") -> None:
        """An IOC drops a write that it does not allow, and nothing else shows that."""
        name = f"{self.name}.{field}"
        if not self._channels.connected(name):
            raise Unreachable(f"{name} is not connected.")
        if not self._channels.writable(name):
            raise Refused(f"The IOC does not let this machine write to {name}. {advice}")

    @property
    def _disabled_notice(self) -> str:
        return f"{self.name} is disabled through SDIS, so it could move only later. Enable the motor."

    async def _disabled(self) -> bool:
        value, disabling_value = await self._read("DISA", "DISV")
        return value == disabling_value

    async def holds_a_target(self) -> bool:
        """Whether it has a target that it will begin by itself. `LVAL` is the last one that it has acted on."""
        target, last, position, switch = await self._read("VAL", "LVAL", "RBV", "SPMG")
        return target != last and abs(target - position) > self._tolerance and switch not in _HELD

    async def _refresh(self) -> None:
        """Only for a record at rest. One that may not be processed from here is taken at its word."""
        locked, update = await self._read("DISP", "STUP")
        if update != _BUSY and not locked and self._channels.writable(f"{self.name}.PROC"):
            await self._write("PROC", 1)
        deadline = self._host.now() + STATUS_WITHIN_S
        while await self._read("STUP") == [_BUSY] and not await self._disabled():
            if self._host.now() > deadline:
                raise Unreachable(f"The driver of {self.name} gives no status. Check its controller.")
            await asyncio.sleep(_STATUS_POLL_S)
        self._require_no_fault(*await self._read(*ALARM_FIELDS))

    def _require_no_fault(self, severity: float, status: float, bits: float) -> None:
        if fault := _fault(int(severity), int(status), int(bits)):
            self.doubted = True
            raise Unreachable(f"{self.name} {fault}. Check its controller.")

    def _hear_status(self, status: float) -> None:
        self.doubted |= status == _COMM

    async def _read(self, *fields: str) -> list[float]:
        return await self._channels.read(*self.channels(*fields))

    async def _write(self, field: str, value: float) -> None:
        await self._channels.write(f"{self.name}.{field}", value)


def _fault(severity: int, status: int, bits: int) -> str:
    """With any of these, a record keeps its last position. A limit alarm hides the others, so the bits count too."""
    if status == _COMM or bits & _COMM_BIT:
        return "has a communication error"
    if severity == _INVALID and status != _DISABLE:
        return "has an INVALID alarm"
    if bits & _PROBLEM_BIT or ((severity, status) == (_MAJOR, _STATE) and not bits & _STALL_BIT):
        return "has a problem that its driver reports, so its position is unknown"
    return ""
