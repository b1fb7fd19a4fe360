"""Frame rates that are slow, or slow to be measured."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.control.agent.counter.dating import MAX_ERROR_S
from beamloop.storage.client import LogClient
from tests.control.bench import RATE_HZ, Bench
from tests.control.test_frame_rate import rates_of
from tests.ledger.hutch import frame_records


def test_single_shots_leave_the_next_series_its_rate():
    assert set(rates_of(lambda time: (1, int(time / 3)), 31).values()) == {None}


@pytest.mark.xfail(strict=True, reason="A gap of over 2 s between two frames is taken for a pause.")
def test_a_rate_under_half_a_hertz_is_measured():
    *_, measured_hz = rates_of(lambda time: (1, int(0.3 * time)), 200).values()
    assert measured_hz == pytest.approx(0.3, rel=0.03)


@pytest.mark.xfail(strict=True, reason="A stretch in which the rate changes gives no figure.")
def test_a_change_of_rate_within_a_series_is_measured_within_five_seconds():
    *_, measured_hz = rates_of(lambda time: (1, int(100 * time + 300 * min(time, 20))), 25).values()
    assert measured_hz == pytest.approx(100, rel=0.03)


def run_at(count_at, for_s, clock=lambda time, count: time):
    """The epochs of a detector that has taken `count_at(time)` frames, and stamps the last by `clock`."""
    bench = Bench(agents=1, edges=2)
    bench.check = lambda: None  # The instrument's truth knows only the declared rate.

    def taken():
        now = bench.world.now()
        return bench.instrument.armings[0].run, int(count_at(now)), clock(now, int(count_at(now)))

    bench.taken, bench.instrument.extra = taken, lambda series: replace(series, captured=taken()[1])
    bench.run(lambda: asyncio.sleep(for_s))
    return bench.map


@pytest.mark.parametrize("factor", [1 / 4, 4])
def test_saved_frames_show_a_change_of_rate_within_seven_seconds(factor):
    epochs = run_at(lambda time: RATE_HZ * (min(time, 5) + factor * max(time - 5, 0)), 12)
    assert epochs.current.rate_hz == pytest.approx(factor * RATE_HZ, rel=0.01)
    assert epochs.epochs[-2].rate_hz is None


@pytest.mark.parametrize("ticks_a_frame", [0, 1 / RATE_HZ, 1.08 / (2 * RATE_HZ), 1, np.nan])
def test_timestamps_that_are_no_true_clock_change_no_rate(ticks_a_frame):
    epochs = run_at(lambda time: 2 * RATE_HZ * time, 8, lambda _, count: count * ticks_a_frame)
    assert epochs.current.rate_hz == pytest.approx(2 * RATE_HZ, rel=0.03)


@pytest.mark.parametrize("saving", [True, False])
def test_a_slow_series_does_not_misdate_the_next(saving):
    bench = Bench(agents=1, lane=False)
    bench.check = lambda: None  # The instrument's truth knows only the declared rate.
    bench.instrument.extra = lambda it: replace(it, captured=it.captured // RATE_HZ) if it.id == "0" else it

    async def story():
        await bench.until(lambda: bench.map.current.rate_hz)
        bench.instrument.restart()
        log, began = LogClient(bench.world.host("lane"), bench.cluster.nodes("edge")), bench.world.now()
        while bench.world.now() < began + (4 if saving else 12):
            await asyncio.sleep(0.05)
            if saving:
                await log.save(frame_records(np.array([bench.instrument.series()[-1].captured - 1]), 2))
        for epoch in (it for it in bench.map.epochs if it.run == 2):
            for frame, unix_s in epoch.frame_times:
                true_s = began + frame / RATE_HZ
                # Without saved frames the count is doubted, and the new rate takes longer to measure.
                assert (true_s if saving else began) - MAX_ERROR_S < unix_s < true_s + MAX_ERROR_S
        assert (bench.map.current.run, bench.map.current.rate_hz) == (2, None)

    bench.run(story)
