"""A detector that takes bursts within one series. Each epoch is judged against the one before it."""

import numpy as np
import pytest

from tests.control.test_high_counter import RATE_HZ, Uneven

PAUSE_S = 2.0
SPLITS = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="N3983: a pause ends the steady epoch, though nothing has moved.",
)


class Bursts(Uneven):
    """The last `lost` frames of each burst are counted, but never saved."""

    def __init__(self, bursts, frames, lost):
        places = np.arange(bursts * frames)
        super().__init__(places / RATE_HZ + PAUSE_S * (places // frames + 1), too_high=0)
        self._frames, self._lost = frames, lost

    def taken(self):
        run, count, _ = super().taken()
        count -= max((count - 1) % self._frames + 1 + self._lost - self._frames, 0) if count else 0
        return run, count, 1000 + self.true_times[count - 1]


@pytest.mark.parametrize(
    ("bursts", "frames", "lost"),
    [(3, 360, 0), pytest.param(3, 360, 6, marks=SPLITS), pytest.param(12, 100, 0, marks=SPLITS)],
)
def test_the_bursts_after_a_move_stay_in_the_epoch_that_is_judged_against_the_old_setting(
    bursts, frames, lost
):
    bench = Bursts(bursts, frames, lost)

    async def story():
        moved = await bench.change(set={"jet_um": 1.0})
        await bench.until(lambda: bench.map.watermark.frame >= bursts * frames - lost, within_s=60)
        assert [it.cause for it in bench.map.epochs[moved.number + 1 :]] == []

    bench.run(story)
