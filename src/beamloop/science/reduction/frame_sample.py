"""Which frames keep their pixels whatever they hold, so that the veto can be audited and the detector be seen."""

from typing import Any

import numpy as np

from beamloop.science.compile.jit import step

KEEP_ONE_BLANK_IN = 1000

GOLDEN = np.uint64(0x9E3779B97F4A7C15)


def sample_limit(rate_hz: float | None) -> np.uint64:
    """The limit for `is_sampled` that gives one frame in a thousand, or one a second if that is more."""
    one_in = min(rate_hz or KEEP_ONE_BLANK_IN, KEEP_ONE_BLANK_IN)
    return np.uint64(min(2**64 // max(int(one_in), 1), 2**64 - 1))


@step()
def is_sampled(run: Any, frame: Any, limit: Any) -> Any:
    """Whether a frame, or each of an array, is in the sample. A higher limit only adds frames.

    Steps of the golden ratio spread the sample evenly over lanes and pulse slots. No gap is twice the mean.
    """
    return np.uint64(frame + 7919 * run) * GOLDEN < limit
