"""What the agent tells the people who watch: clock times, where the motors are, and who moved what."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from beamloop.model.clock_time import unix_time_of
from tests.control.bench import RATE_HZ, Bench


def test_each_epoch_has_the_clock_time_of_its_first_frame():
    bench = Bench()

    async def story():
        await asyncio.sleep(3)
        await bench.change(set={"jet_um": 5.0})
        bench.instrument.restart(gap_s=60)  # It is armed a minute before its trigger.
        await asyncio.sleep(62)
        with_frames = [it for it in bench.map.epochs if bench.map.final_end(it) > it.first_frame]
        assert len(with_frames) >= 4
        for epoch in with_frames:
            began_s = unix_time_of(epoch.frame_times, epoch.first_frame, RATE_HZ)
            assert began_s == pytest.approx(bench.times(epoch)[0], abs=0.1)

    bench.run(story)


def test_frames_after_a_pause_of_the_detector_keep_their_clock_times():
    bench = Bench()
    bench.instrument.extra = lambda series: replace(series, ended=False)

    async def story():
        await asyncio.sleep(3)
        arming, epoch = bench.instrument.armings[-1], bench.map.current
        began_s, paused_at = arming.began, arming.captured(bench.world.now())
        bench.instrument.end()
        await asyncio.sleep(0.1)  # The lane saves the last frame before the pause.
        arming.ended = math.inf
        arming.began += 30  # The counter stands still until it has caught up.
        await asyncio.sleep(35)
        assert bench.map.current.number == epoch.number
        times = bench.map.current.frame_times
        for frame, since_s in ((paused_at - RATE_HZ, began_s), (paused_at + RATE_HZ, began_s + 30)):
            assert unix_time_of(times, frame, RATE_HZ) == pytest.approx(since_s + frame / RATE_HZ, abs=0.1)

    bench.run(story)


def test_a_motor_is_shown_where_it_is_while_it_moves_and_once_it_is_stopped():
    bench = Bench()

    async def story():
        bench.instrument.move_s = 10.0
        await bench.send(set={"jet_um": 100.0})
        await asyncio.sleep(4)
        assert bench.map.current.setting["jet_um"] == 100
        assert bench.map.watermark.readback["jet_um"] == pytest.approx(40, abs=2)
        await bench.change(id="halt", stop=True)
        positions = [epoch.setting["jet_um"] for epoch in bench.map.epochs if epoch.cause == "halt"]
        assert positions == pytest.approx([40, 40], abs=2)
        assert bench.map.watermark.readback == {}

    bench.run(story)


def test_a_rejection_says_who_moved_what_since_its_epoch():
    bench = Bench()

    async def story():
        first = bench.map.current.number
        second = (await bench.change(set={"jet_um": 5.0}, by="ana")).number
        bench.instrument.turn("dilution", 8.0)
        await bench.settled(second)
        by_ana = "ana at tester moved jet_um from 0 to 5. "
        by_hand = "Somebody moved dilution from 4 to 8 by hand. "
        assert by_ana + by_hand in (await bench.send(epoch=first, set={"jet_um": 1.0})).reason
        later = (await bench.send(epoch=second, set={"jet_um": 1.0})).reason
        assert by_hand in later
        assert by_ana not in later

    bench.run(story)
