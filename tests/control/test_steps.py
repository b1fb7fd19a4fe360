"""A step is as exact as its numbers, whatever the knob's unit."""

import pytest

from tests.control.bench import Bench


@pytest.mark.parametrize(
    ("start", "step", "target"), [(2e-10, 5e-11, 2.5e-10), (0.1, 0.2, 0.3), (100.1, -100.0, 0.1)]
)
def test_a_step_reaches_its_target_at_any_scale(start, step, target):
    bench = Bench()

    async def story():
        await bench.change(set={"jet_um": start})
        await bench.change(step={"jet_um": step})
        assert bench.instrument.actuations[-1][1] == {"jet_um": target}

    bench.run(story)
