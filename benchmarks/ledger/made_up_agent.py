"""Stands in for a stopped agent, and makes up its moves as fast as they can be stored.

Each move gets three entries in the edge nodes' control log, as a real one does. The agent's own code packs the control
store. So a real agent can go on from that history.
"""

import asyncio
import secrets
from contextlib import closing, suppress

import msgspec
from msgspec.structs import replace

from beamloop.control.agent.packing import Packer
from beamloop.control.agent.state import HEAD_KEY, decode_head
from beamloop.control.epoch_map import PREFIX, EpochMap, map_writes
from beamloop.control.log.contents import SEQUENCE_KEY
from beamloop.control.log.control_log import ControlLog, as_records
from beamloop.control.steering import command_key, read_decision
from beamloop.errors import BeamloopError
from beamloop.model.commands import Command

MOVE_EVERY_S, STEADY_S = 2.0, 1.7
BEGAN_UNIX_S = 1.7e9
FIRST_COMMAND = "first"  # A real agent has carried it out. All made-up ones are like it.
MOVES_A_COMMIT, MOVES_A_PACKING = 35, 350


async def patiently(call, *arguments):
    while True:
        with suppress(BeamloopError):
            return await call(*arguments)
        await asyncio.sleep(0.1)


class MadeUpAgent:
    """Call `take_over` first. The made-up epochs replace the few real ones."""

    def __init__(self, store, log, rate_hz):
        self.current = 0  # An epoch, which is always a steady one.
        self.first_decision = None
        self._store, self._log, self._rate_hz, self._known = store, log, rate_hz, EpochMap()

    async def take_over(self, host, edges):
        with closing(ControlLog(host, edges)) as control_log:
            self._last = (await control_log.gather())[0].last
        self._head = decode_head(await self._store.get(HEAD_KEY))
        self._decision = await read_decision(self._store, FIRST_COMMAND)
        (real := EpochMap()).apply(await self._store.scan(PREFIX), None)
        self._like, self._mark = (real.current, real.epochs[-2]), real.watermark
        self._packer = Packer(self._store, self, self._known, self._head)

    def first_frame(self, number):
        return round((number // 2 * MOVE_EVERY_S + number % 2 * STEADY_S) * self._rate_hz)

    def epoch(self, number, *, closed):
        first = self.first_frame(number)
        return replace(
            self._like[number % 2],
            number=number,
            first_frame=first,
            end_frame=self.first_frame(number + 1) if closed else None,
            setting={"jet_um": float((number + 1) // 2)},
            frame_times=((first, BEGAN_UNIX_S + first / self._rate_hz),),
        )

    async def commit(self, writes):
        await patiently(self._store.commit, {}, writes)

    async def beat(self):
        self._mark = replace(self._mark, beat=self._mark.beat + 1)
        await self.commit(map_writes([], self._mark))

    async def move_to(self, end):
        """Until this epoch is the current one."""
        while (before := self.current) < end:
            moves = range(min(MOVES_A_COMMIT, (end - before + 1) // 2))
            entries = [entry for _ in moves for entry in self._move()]
            await asyncio.gather(*(patiently(self._log.save, as_records(entry)) for entry in entries))
            await self.commit({key: value for entry in entries for key, value in entry.writes.items()})
            if before // (2 * MOVES_A_PACKING) != self.current // (2 * MOVES_A_PACKING):
                await patiently(self._packer.pack)

    def _move(self):
        name, head, number = secrets.token_hex(8), self._head, self.current
        before = self._known.current or self.epoch(number, closed=False)
        transition, steady = (replace(self.epoch(number + n, closed=n == 1), cause=name) for n in (1, 2))
        frame, setting, self.current = steady.first_frame, steady.setting, steady.number
        self._mark = replace(self._mark, frame=frame, captured=frame, beat=self._mark.beat + 1)
        head.decisions, head.order = head.decisions + 1, head.order + 1
        head.setting = head.readback = setting
        decision = replace(
            self._decision,
            number=head.decisions,
            command=Command(name, number, setting),
            reply=replace(self._decision.reply, id=name, order=head.order),
            targets=setting,
        )
        self.first_decision = self.first_decision or decision
        common = {HEAD_KEY: msgspec.json.encode(head), command_key(name): msgspec.json.encode(decision)}
        closed = replace(before, end_frame=transition.first_frame)
        for epochs in ([before], [closed, transition], [transition, steady]):
            sequence = self._last.sequence + 1
            writes = common | map_writes(epochs, self._mark) | {SEQUENCE_KEY: b"%d" % sequence}
            self._known.apply(map_writes(epochs, self._mark), None)
            self._last = replace(self._last, sequence=sequence, writes=writes)
            yield self._last
