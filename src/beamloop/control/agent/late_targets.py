"""Halts a motor record whose target arrives after its command was stopped or has failed.

A Channel Access gateway may hold a write through an outage, and nothing can take it back. So each write is watched
for until the record has shown it, and one arrival accounts for one write. A record does not say who wrote a target, so
a person who gives the very same one meanwhile is stopped too, once for each such write.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from typing import NoReturn

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.recent_changes import show
from beamloop.control.agent.sequencer import Sequencer
from beamloop.control.agent.state import SentTarget
from beamloop.control.epics.motors import TargetWatch
from beamloop.errors import BeamloopError, Refused
from beamloop.net.host import Host

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.02
WATCHED_FOR_S = 1000.0  # Linux gives up sending a packet after about 15 minutes.
MAX_WATCHED = 64


class LateTargets(TargetWatch):
    """`prove_office` raises unless this agent may write to a record."""

    def __init__(
        self,
        host: Host,
        config: InstrumentConfig,
        devices: Devices,
        sequencer: Sequencer,
        prove_office: Callable[[], Awaitable[None]],
    ) -> None:
        self._host = host
        self._knobs = {name: knob for name, knob in config.knobs.items() if knob.pv}
        self._devices = devices
        self._sequencer = sequencer
        self._prove_office = prove_office
        self._heading_for: dict[str, float | None] = {}  # By knob, before a watched target came.
        self._last_target: dict[str, float] = {}  # By knob, at the last look.

    def expect(self, name: str, target: float) -> None:
        earlier = [
            it._replace(repeated=True) if it[:2] == (name, target) else it
            for it in self._sequencer.head.unshown_targets
        ]
        self._keep([*earlier, SentTarget(name, target, self._host.unix_time())][-MAX_WATCHED:])

    def forget(self, name: str, target: float) -> None:
        """The commit of the command's next step carries this."""
        head = self._sequencer.head
        head.unshown_targets = tuple(
            it for it in head.unshown_targets if it.repeated or it[:2] != (name, target)
        )

    async def keep_watching(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for name in self._knobs:
                tasks.create_task(self._keep_looking(name))

    async def _keep_looking(self, name: str) -> NoReturn:
        while True:
            if self._watched(name):
                with suppress(BeamloopError):
                    await self._look(name)
            else:
                self._heading_for.pop(name, None)
                self._last_target.pop(name, None)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _look(self, name: str) -> None:
        record = self._devices.record(name)
        position, target, done = await record.motion()
        writes = [it for it in self._watched(name) if it.target == target]
        is_late = bool(writes) and not self._is_meant(name, target, position)
        # A target that stays, or that is wanted, may be that of the repeat. The earlier write is then still to come.
        is_new = self._last_target.get(name, target) != target
        arrived = writes[-1] if writes and (not writes[-1].repeated or (is_late and is_new)) else None
        if is_late and arrived:
            await self._prove_office()
            if await record.target() == target and not self._is_meant(name, target, position):
                await self._halt(name, target)
        self._last_target[name] = target
        if done or not writes:
            self._heading_for[name] = None if done else target
        if arrived:
            self._keep(it for it in self._sequencer.head.unshown_targets if it[:3] != arrived[:3])

    def _is_meant(self, name: str, target: float, position: float) -> bool:
        """Whether the motor is there already, was on its way there, or is wanted there by the command under way."""
        head = self._sequencer.head
        asked = head.move.targets.get(name) if head.move and head.told_records != (head.order, True) else None
        return any(
            it is not None and abs(float(it) - target) <= self._knobs[name].tolerance
            for it in (position, self._heading_for.get(name), asked)
        )

    async def _halt(self, name: str, target: float) -> None:
        try:
            await self._devices.record(name).stop()
            outcome = "It was told to stop."
        except Refused as error:
            outcome = str(error)
        warning = (
            f"readback: {name} got the target {show(target)} only after its command had ended. {outcome}"
        )
        log.warning(warning)
        self._sequencer.timeline.warn([warning])

    def _watched(self, name: str) -> list[SentTarget]:
        sent, unix_s = self._sequencer.head.unshown_targets, self._host.unix_time()
        return [it for it in sent if it.knob == name and abs(unix_s - it.unix_s) < WATCHED_FOR_S]

    def _keep(self, targets: Iterable[SentTarget]) -> None:
        self._sequencer.head.unshown_targets = tuple(targets)
        self._sequencer.on_head_changed(self._host.now())
