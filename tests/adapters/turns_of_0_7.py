"""How a gateway of release 0.7 agreed on runs: its `Turns`, shortened, in the place of today's `SharedRuns`."""

import asyncio
from collections import deque
from contextlib import suppress
from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from beamloop.adapters.sls.handover import RingFrame, Trouble
from beamloop.adapters.sls.old_gateways import OwnAcquisition, SameAcquisition
from beamloop.control.log.claims import SharedRun
from beamloop.errors import Refused, Unreachable
from beamloop.net.calls import Caller


class TurnsOf07:
    lockstep = dead_ports = None

    def __init__(self, host, cluster, place, n_ports):
        counters = cluster.instrument.counters
        self.host, self.place, self.stride = host, place, len(counters)
        self.others = {other: Caller(host, it) for other, it in enumerate(counters) if other != place}
        self.waiting, self.ready, self.known, self.highest_serial = deque(), [], {}, 0

    def add_routes(self, router):
        router.call(OwnAcquisition, self.answer)

    def add(self, messages):
        self.waiting += messages

    def take(self):
        ready, self.ready = self.ready, []
        return ready

    async def run(self, acquisitions, is_pressed):
        while True:
            await asyncio.sleep(0.008)
            while self.waiting:
                if isinstance(message := self.waiting.popleft(), RingFrame):
                    if message.key not in self.known:
                        await self.settle(acquisitions.recent[message.key].acquisition, message)
                    known = self.known[message.key]
                    number = message.number + known.first_number - known.run.first_number
                    self.ready.append(
                        replace(message, key=known.run.key, number=number) if number >= 0 else Trouble("")
                    )

    async def answer(self, asked, _):
        for age, known in enumerate(reversed(self.known.values())):
            if self.is_same(asked, known, is_latest=not age):
                known.askers[asked.place] = asked
                return SameAcquisition(known.first_number, known.run, self.highest_serial)
        return SameAcquisition(None, None, self.highest_serial)

    def is_same(self, asked, known, is_latest):
        if asked.place in known.askers:
            return known.askers[asked.place].key == asked.key
        earliest, latest = (self.host.now() - ago_s for ago_s in reversed(asked.began_ago_s))
        if earliest > known.began[1] or latest < known.began[0]:
            return False
        if abs(asked.first_number - known.first_number) < self.stride:
            return asked.acquisition_id == known.id
        return is_latest and asked.first_number > known.first_number

    async def settle(self, acquisition, frame):
        began_at, first_number = self.host.now(), acquisition.first_number
        began = frame.published_after - frame.time_s - 0.5, began_at - frame.time_s + 0.5
        known = self.known[frame.key] = SimpleNamespace(
            first_number=first_number, id=acquisition.acquisition_id, began=began, run=None, askers={}
        )
        while known.run is None:
            heard_before = dict(known.askers)
            answers = await asyncio.gather(*(self.ask(other, frame.key) for other in self.others))
            firsts = {other: it.first_number for other, it in zip(self.others, answers, strict=True) if it}
            firsts |= {
                other: it.first_number for other, it in known.askers.items() if other not in heard_before
            }
            is_first = all(
                it is None or (first_number, self.place) < (it, other) for other, it in firsts.items()
            )
            has_waited = None not in firsts.values() or self.host.now() > began_at + 0.1
            known.run = next((it.run for it in answers if it and it.run), None)
            if known.run is None and ((is_first and has_waited) or self.host.now() > began_at + 2):
                serial = self.highest_serial + 1
                known.run = SharedRun(f"{acquisition.name}/{serial}", serial, first_number)
            elif known.run is None:
                await asyncio.sleep(0.005)
        self.highest_serial = max(self.highest_serial, known.run.serial)
        self.host.disk.replace("shared-run-1.msgpack", msgspec.msgpack.encode({frame.key: known.run}))

    async def ask(self, other, key):
        known, now = self.known[key], self.host.now()
        ago_s = now - known.began[1], now - known.began[0]
        with suppress(Unreachable, Refused):
            asked = OwnAcquisition(self.place, key, known.first_number, known.id, ago_s)
            answer = await self.others[other].call(asked, SameAcquisition, timeout_s=0.25)
            self.highest_serial = max(self.highest_serial, answer.highest_serial)
            return answer
