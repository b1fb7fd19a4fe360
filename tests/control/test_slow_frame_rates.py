"""Frame rates that are slow, or slow to be measured."""

import pytest

from tests.control.test_frame_rate import rates_of


def test_single_shots_leave_the_next_series_its_rate():
    assert set(rates_of(lambda time: (1, int(time / 3)), 31).values()) == {None}


@pytest.mark.xfail(strict=True, reason="A gap of over 2 s between two frames is taken for a pause.")
def test_a_rate_under_half_a_hertz_is_measured():
    *_, measured_hz = rates_of(lambda time: (1, int(0.3 * time)), 200).values()
    assert measured_hz == pytest.approx(0.3, rel=0.03)


@pytest.mark.xfail(strict=True, reason="A stretch in which the rate changes gives no figure.")
def test_a_change_of_rate_within_a_series_is_measured_within_five_seconds():
    *_, measured_hz = rates_of(lambda time: (1, int(100 * time + 300 * min(time, 20))), 25).values()
    assert measured_hz == pytest.approx(100, rel=0.03)
