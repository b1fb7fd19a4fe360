"""Frame rates that are slow, or slow to be measured."""

import pytest

from tests.control.test_frame_rate import rates_of


@pytest.mark.parametrize("true_hz", [0.3, 0.05])
def test_a_rate_under_half_a_hertz_is_measured(true_hz):
    *_, measured_hz = rates_of(lambda time: (1, int(true_hz * time)), 200).values()
    assert measured_hz == pytest.approx(true_hz, rel=0.03)


@pytest.mark.xfail(strict=True, reason="A stretch in which the rate changes gives no figure.")
def test_a_change_of_rate_within_a_series_is_measured_within_five_seconds():
    *_, measured_hz = rates_of(lambda time: (1, int(100 * time + 300 * min(time, 20))), 25).values()
    assert measured_hz == pytest.approx(100, rel=0.03)
