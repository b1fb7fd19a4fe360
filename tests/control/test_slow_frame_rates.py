"""Frame rates that the agent measures late, or not at all."""

import pytest

from tests.control.test_frame_rate import rates_of


@pytest.mark.xfail(strict=True, reason="A gap of over 2 s between two frames is taken for a pause.")
def test_a_rate_under_half_a_hertz_is_measured():
    *_, measured_hz = rates_of(lambda time: (1, int(0.3 * time)), 200).values()
    assert measured_hz == pytest.approx(0.3, rel=0.03)
