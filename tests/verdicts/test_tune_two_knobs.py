"""A tune of two knobs, of which the solvent ring follows only the first."""

import numpy as np
import pytest

from beamloop.verdicts.tune.peak import Count, Reading
from beamloop.verdicts.tune.tracker import Tracker


def bells(place):
    return np.exp(-0.5 * np.square((place - [0.65, 0.667]) / [0.075, 0.144]))


def share_after_a_tune(seed):
    random, place = np.random.default_rng(seed), np.array([0.55, 0.444])
    tracker = Tracker(place, (True, True), random.spawn(1)[0], hold=False)
    for _ in range(300):
        seconds = tracker.reading_s
        crystals = Count(random.poisson(120 * seconds * bells(place).prod()), 300 * seconds)
        ring = Count.of((2 * bells(place)[0] + 0.02) * random.normal(1, 0.01), 0.01)
        tracker.take(Reading(tuple(place), seconds, 1.0, crystals, ring), seconds + 0.5)
        if (target := tracker.next_place(0.3, 60)) is not None:
            place = target
        if tracker.has_ended:
            break
    return bells(tracker.home).prod()  # It goes there also at its time limit.


@pytest.mark.parametrize("seed", [*range(13), 22, 29, 358, 384])
def test_a_tune_finds_the_peak_of_a_knob_that_the_ring_does_not_follow(seed):
    assert share_after_a_tune(seed) > 0.9
