"""The quick search for rows of spots answers as a plain search of every trial does."""

import numpy as np

from beamloop.science.compile.jit import kernel
from beamloop.science.screening import laue
from tests.science import patterns
from tests.science.test_screens import LARGE, plates

PIXEL_Q = 6e-4


@kernel()
def has_rows(q, evidence):
    return laue.has_rows(q, PIXEL_Q, evidence, False, laue.buffers_for_rows())


def most_evidence(q):
    """Among all whole numbers for the two peaks that span the rest."""
    flat = q[:, :2].astype(float)
    a = flat[np.argmax((flat**2).sum(axis=1))]
    b = flat[np.argmax(abs(a[0] * flat[:, 1] - a[1] * flat[:, 0]))]
    room, reach = np.linalg.solve(np.array([a, b]).T, flat.T), int(250 * np.hypot(*b))
    trials = np.mgrid[: int(250 * np.hypot(*a)) + 1, -reach : reach + 1].reshape(2, -1).T
    turns, lengths_a = trials @ room[:, :16], np.linalg.norm(np.linalg.solve([a, b], trials.T), axis=0)
    fit = ((abs(turns - np.rint(turns)) > 0.17).sum(axis=1) <= 3) & (lengths_a > 25) & (lengths_a < 250)
    return max((laue._evidence(room, len(q), h, k) for h, k in trials[fit]), default=None)


def test_no_trial_that_fits_is_ruled_out():
    random = np.random.default_rng(0)
    frames = [LARGE.q(*at[:16].T) for at in plates(random, LARGE)[:10]]
    frames += [patterns.scattered(random, 16, resolution_a) for resolution_a in (3.0, 2.0, 0.9) * 5]
    for q in (it.astype(np.float32) for it in frames):
        if (evidence := most_evidence(q)) is not None:
            assert has_rows(q, evidence - 0.01) and not has_rows(q, evidence + 0.01)
