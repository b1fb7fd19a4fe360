"""The checks of the first screen fail when it stays green after a loss, or tells another loss than the true one."""

import numpy as np
import pytest

from beamloop.sim.checks import Record
from beamloop.sim.checks.first_screen import check_first_screen
from beamloop.sim.record import SAVED, TRUTH, Screen

FINAL = [{"epoch": 0, "state": "final", "leap": False, "edge": {"missing": 1, "pixels": {"lost": 0}}}]


@pytest.mark.parametrize(
    ("green_until_t", "aftermath", "statuses"),
    [
        (4.9, "1 frames of that time were not saved.", ["passed", "passed"]),
        (5.3, "1 frames of that time were not saved.", ["failed", "passed"]),
        (4.9, "Nothing was lost.", ["passed", "failed"]),
        (4.9, "1 frames of that time were not saved. 2 hits have no pixels.", ["passed", "failed"]),
    ],
)
def test_one_frame_is_lost_at_three_seconds(green_until_t, aftermath, statuses):
    truth, saved = np.zeros(10, TRUTH), np.zeros(10, SAVED)
    truth["frame"] = truth["t"] = saved["frame"] = np.arange(10)
    truth["acked_t"][3], saved["row_copies"] = np.nan, 2
    screens = [
        Screen("api", t, "ok" if t < green_until_t else "warning", aftermath=aftermath)
        for t in np.arange(0, 10, 0.2).tolist()
    ]
    record = Record(truth, np.delete(saved, 3), [], [], [], [], FINAL, screens=screens)
    assert [it.status for it in check_first_screen(record, loss_told=True)] == statuses
