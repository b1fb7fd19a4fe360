"""A counter that reads too high, on a detector that does not keep its pace and whose clock may be wrong."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from tests.control.bench import LANE_PERIOD_S, Bench

RATE_HZ, TOO_HIGH = 200.0, 80
EVEN = np.arange(0, 6, 1 / RATE_HZ)


class Uneven(Bench):
    """The frames' `stamps`, and the times at which they are `counted`, are their true `times` unless they are given."""

    def __init__(self, times, *, saved_after_s=0.0, too_high=TOO_HIGH, stamps=None, counted=None, lag_s=0.0):
        super().__init__(agents=1, edges=2, counter_lag_s=lag_s)
        self.cluster = replace(self.cluster, detector=replace(self.cluster.detector, rate_hz=RATE_HZ))
        self.true_times, self._saved_after_s = times, saved_after_s
        self._stamps, counted = (times if it is None else it for it in (stamps, counted))
        self.instrument.extra = lambda it: replace(
            it, captured=(count := self.so_far(counted, lag_s)) + too_high * bool(count)
        )

    def so_far(self, times, ago_s=0.0):
        return int(np.searchsorted(times, self.world.now() - ago_s - self.instrument.armings[0].began))

    def taken(self):
        saved = self.so_far(self.true_times, self._saved_after_s)
        return self.instrument.armings[0].run, saved, 1000 + self._stamps[saved - 1]

    def _watch_ends(self, _):
        """Whatever is moved next, no frame that is yet to be taken has a setting already."""
        for epoch in self.map.epochs:
            if epoch.kind == "steady":
                assert self.map.final_end(epoch) <= max(self.so_far(self.true_times), epoch.first_frame)

    def check(self):
        self._watch_ends(None)

    def play(self):
        async def story():
            await asyncio.sleep(self.true_times[-1] + self._saved_after_s + 0.3)
            assert self.map.watermark.frame >= len(self.true_times)

        self.run(story)


def paused(for_s, at_s=3.1):
    return EVEN + for_s * (at_s < EVEN)


PATTERNS = {
    **{f"a pause of {it} s": paused(it) for it in (0.03, 0.1, 0.3, 1, 5, 30)},
    "a falling rate": EVEN + 9 * np.maximum(EVEN - 5.1, 0),
    "a rate that fades": EVEN**1.5,
    "bursts": EVEN + 0.7 * (EVEN // 0.3),
    "chance": np.random.default_rng(1).pareto(1.2, 600).cumsum() / RATE_HZ,
}


@pytest.mark.parametrize("pattern", PATTERNS)
@pytest.mark.parametrize(("saved_after_s", "lag_s"), [(0, 0), (0, 0.25), (1.5, 0), (1.5, 0.25)])
def test_no_frame_is_confirmed_before_it_is_taken(pattern, saved_after_s, lag_s):
    Uneven(PATTERNS[pattern], lag_s=lag_s, saved_after_s=saved_after_s).play()


@pytest.mark.parametrize("speed", [1 - 150e-6, 0.9, 0.1, 0, 3])
def test_a_detectors_clock_may_run_at_any_speed(speed):
    Uneven(paused(0.3), stamps=paused(0.3) * speed).play()


@pytest.mark.parametrize("at_s", [3.0, 3.1, 3.2, 3.3, 3.4])
@pytest.mark.parametrize("for_s", [0.3, 5])
def test_timestamps_that_stood_still_in_a_pause_never_mislead(at_s, for_s):
    Uneven(paused(for_s, at_s), stamps=EVEN).play()


@pytest.mark.parametrize("for_s", [0.1, 1, 2.5])
def test_a_counter_that_counts_on_in_a_pause_confirms_no_frame_before_it_is_taken(for_s):
    Uneven(paused(for_s), counted=np.arange(0, 6 + for_s, 1 / RATE_HZ), too_high=0).play()


def test_a_slow_disk_gives_no_settled_frames_to_a_transition():
    bench = Bench(agents=1, edges=2, lane=False)

    async def story():
        for name in ("edge0", "edge1"):
            bench.world.disks[name].sync_s = 0.11
        for lane in range(8):  # Each waits for its last frame to be saved.
            bench.world.start(f"lane{lane}", bench._keep_saving)
            await asyncio.sleep(LANE_PERIOD_S)
        for jet_um in (1.0, 2.0, 3.0):
            await asyncio.sleep(1)
            moved = await bench.change(set={"jet_um": jet_um})
            first_s, _ = bench.times(bench.map.epochs[moved.number - 1])
            assert bench.instrument.motions[-1].began - first_s < 0.11

    bench.run(story)


@pytest.mark.parametrize(("outage_s", "unheard"), [(65, None), (65, 3), (1, 3)])
def test_frames_that_are_saved_after_a_long_outage_of_saving_keep_their_epoch(outage_s, unheard):
    """The gateway has let go of `unheard` frames, which the edge nodes took just before they fell silent."""
    bench = Bench(agents=1, edges=2)

    async def story():
        await asyncio.sleep(1)
        bench.world.kill("lane")
        oldest = bench.instrument.series()[0].captured + unheard if unheard else 0
        bench.instrument.extra = lambda series: replace(series, unsaved_from=oldest)
        await asyncio.sleep(outage_s)
        held = replace(bench.instrument.series()[0], unsaved_from=oldest)
        bench.instrument.extra = lambda _: held  # The detector pauses.
        await asyncio.sleep(5)
        bench.start_lane()
        await bench.until(lambda: bench.map.watermark.frame == held.captured, within_s=0.5)
        assert bench.map.current.number == 0

    bench.run(story)
