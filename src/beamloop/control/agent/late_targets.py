"""Halts a motor record whose target arrives after its command was stopped or has failed.

A Channel Access gateway may hold a write through an outage, and nothing can take it back. Each target has a mark in
its last digits, and is watched for until the record has shown it. Nobody can have copied it before then, so a
motion that somebody else has asked for is never taken for it.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn

from beamloop.config.instrument import InstrumentConfig
from beamloop.control.agent.devices import Devices
from beamloop.control.agent.recent_changes import show
from beamloop.control.agent.sequencer import Sequencer
from beamloop.errors import BeamloopError, Refused
from beamloop.net.host import Host

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.02
MAX_WATCHED = 8  # For each knob. Beyond it, the oldest target is taken to be lost.


class LateTargets:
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

    def expect(self, name: str, marked: float) -> None:
        """Before the commit that allows its write."""
        if marked not in (watched := self._watched(name)):
            self._watch(name, (*watched, marked)[-MAX_WATCHED:])

    async def keep_watching(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for name in self._knobs:
                tasks.create_task(self._keep_looking(name))

    async def _keep_looking(self, name: str) -> NoReturn:
        while True:
            if self._watched(name):
                with suppress(BeamloopError):
                    await self._look(name)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _look(self, name: str) -> None:
        record = self._devices.record(name)
        position, target, done = await record.motion()
        if target not in self._watched(name):
            self._heading_for[name] = None if done else target
            return
        if not self._is_meant(name, target, position):
            await self._prove_office()
            if await record.target() == target and not self._is_meant(name, target, position):
                await self._halt(name, target)
        self._heading_for.pop(name, None)
        self._watch(name, tuple(it for it in self._watched(name) if it != target))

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

    def _watched(self, name: str) -> tuple[float, ...]:
        return self._sequencer.head.unseen_targets.get(name, ())

    def _watch(self, name: str, targets: tuple[float, ...]) -> None:
        head = self._sequencer.head
        head.unseen_targets = {knob: it for knob, it in (head.unseen_targets | {name: targets}).items() if it}
        self._sequencer.on_head_changed(self._host.now())
