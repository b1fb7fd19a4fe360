"""A commit whose answer is lost has taken effect all the same."""

import asyncio

import msgspec

from beamloop.control.epoch_map import WATERMARK_KEY
from beamloop.control.lease import Lease
from beamloop.control.log.control_log import ControlLog
from beamloop.control.steering import command_key
from beamloop.errors import Unreachable
from tests.control.bench import RATE_HZ, Bench


def test_a_commit_that_is_sent_again_does_not_take_the_watermark_back(monkeypatch):
    bench, commit, save, frames, lost = Bench(), Lease.commit, ControlLog.save, [], []

    async def slow_control_log(control_log, entry):
        await asyncio.sleep(0.5 * (command_key("odd") in entry.writes))
        await save(control_log, entry)

    async def lose_an_answer(lease, writes):
        await commit(lease, writes)
        if mark := writes.get(WATERMARK_KEY):
            frames.append(msgspec.json.decode(mark)["frame"])
        if command_key("odd") in writes and not lost:
            lost.append(writes)
            bench.instrument.turn("jet_um", 1.0)
            await asyncio.sleep(0.2)
            raise Unreachable("The answer is lost.")

    async def story():
        await asyncio.sleep(1)
        monkeypatch.setattr(ControlLog, "save", slow_control_log)
        monkeypatch.setattr(Lease, "commit", lose_an_answer)
        await bench.send(id="odd", set={"no such knob": 1.0})
        await asyncio.sleep(2)
        assert lost and frames == sorted(frames) and frames[-1] > frames[0] + RATE_HZ

    bench.run(story)
