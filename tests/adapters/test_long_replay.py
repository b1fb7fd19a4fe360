"""A replay is one epoch, however long it takes."""

import pytest
from msgspec.structs import replace

from beamloop.adapters.replay.run import announced
from beamloop.adapters.replay.setup import RATE_HZ
from beamloop.control.agent.dating import Dating
from beamloop.model.epochs import Epoch


@pytest.mark.parametrize(("total", "frames_a_second"), [(1, 1), (3000, 0.3), (140_000, 800), (1_000_003, 20)])
def test_the_counter_of_a_long_replay_never_fills_the_clock_times_of_its_epoch(total, frames_a_second):
    sent = before = 0
    dating, epoch = Dating(lambda: sent / frames_a_second, RATE_HZ), Epoch(0, "steady", 1, 0, None, {})
    while sent < total:
        sent = min(sent + 1 + total // 5000, total)
        captured = announced(sent, total)
        assert sent <= captured <= total
        if captured > before:
            epoch, before = replace(epoch, frame_times=dating.corrected(epoch, before, captured)), captured
            assert not dating.overflow(epoch, captured)
