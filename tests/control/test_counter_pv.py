"""A `counter_pv` beside the gateway's own count."""

from random import Random

import pytest

from beamloop.adapters.gateway.clock import ClockReading
from beamloop.adapters.gateway.lateness import Lateness
from beamloop.adapters.gateway.protocol import ReportSightings, Sighting
from beamloop.adapters.gateway.series import SeriesRegister
from beamloop.control.agent.evidence import Span
from beamloop.control.epics.counter import ImageCount
from beamloop.control.instrument import Series


@pytest.mark.parametrize(
    ("pv_at", "warns"),
    [
        (lambda tick: 0, True),
        (lambda tick: 5 * tick, True),
        (lambda tick: max(10 * tick - 30, 0), False),
        (lambda tick: 10 * tick if tick < 20 else 0, False),
    ],
    ids=["counts nothing", "counts its share", "only lags", "was reset"],
)
def test_a_pv_that_counts_only_what_its_ioc_receives_is_named(pv_at, warns):
    count, warnings = ImageCount(lag_s=0.3, rate_hz=100), set()
    for tick in range(100):
        for series in count.join(pv_at(tick), (Series("a", 0, 10 * tick),), Span(tick / 10, tick / 10)):
            assert series.captured == 10 * tick
            warnings.update(series.warnings)
    assert ["counter_pv" in warning for warning in warnings] == [True] * warns


def test_a_series_that_the_gateway_joined_midway_is_not_counted_twice_over():
    stream = Lateness(0.1)
    register, count = SeriesRegister(stream, Random(0), None, 0.0), ImageCount(lag_s=0.1, rate_hz=500)
    for tick in range(100):
        now, first = tick / 50, 5000 + 10 * tick
        stream.clock.note(ClockReading(1e9 + now, 0.001), now, now)
        sighting = Sighting(
            "a/1",
            images=10,
            numbers=(first, first + 9),
            times_s=(10 + now - 0.018, 10 + now),
            series_date_s=1e9 - 10,
        )
        register.note(ReportSightings(0, [sighting], drained=True), now)
        joined = count.join(first + 12, tuple(register.read(now)), Span(now, now))
    assert (joined[0].first_frame, joined[0].captured) == (0, 6002)
