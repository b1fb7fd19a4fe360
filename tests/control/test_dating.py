"""Clock times of an epoch in which the detector pauses often."""

import pytest
from msgspec.structs import replace

from beamloop.control.agent.dating import MAX_ERROR_S, Dating
from beamloop.model.clock_time import unix_time_of
from beamloop.model.epochs import Epoch

TOO_MANY = pytest.mark.xfail(strict=True, reason="An epoch keeps the clock times of 511 pauses.")


@pytest.mark.parametrize("triggers", [300, pytest.param(600, marks=TOO_MANY)])
def test_every_trigger_has_its_clock_time(triggers):
    now = [0.0]
    dating, epoch = Dating(lambda: now[0], 100.0), Epoch(0, "steady", 1, 0, None, {}, frame_times=((0, 0.0),))
    for trigger in range(triggers):
        now[0] = 5.0 * trigger + 0.1
        epoch = replace(epoch, frame_times=dating.corrected(epoch, 10 * trigger, 10 * trigger + 10))
    for trigger in range(triggers):
        assert abs(unix_time_of(epoch.frame_times, 10 * trigger, 100.0) - 5.0 * trigger) <= MAX_ERROR_S
