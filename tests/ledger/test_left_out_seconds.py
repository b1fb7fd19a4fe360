"""The seconds of a stretch that is left out go by the clock."""

import pytest

from beamloop.control.agent.exclusions import exclusion_for
from beamloop.control.epoch_map import EpochMap
from beamloop.model.commands import Command
from beamloop.model.epochs import Epoch
from beamloop.model.exclusions import LeaveOut


@pytest.mark.parametrize(
    ("seconds", "frames"),
    [((15, 20), (1500, 2000)), ((1, 2), (1100, 1200)), ((2, 8), (1200, 1300)), ((8, 14), (1300, 1400))],
)
def test_a_pause_of_the_detector_takes_seconds_and_no_frames(seconds, frames):
    known = EpochMap()
    known.epochs.append(Epoch(0, "steady", 1, 1000, 3300, {}, frame_times=((1000, 500.0), (1300, 513.0))))
    command = Command("a", 0, leave_out=LeaveOut((0,), "ice", seconds))
    assert exclusion_for(command, known, 100.0).frames == {0: frames}
