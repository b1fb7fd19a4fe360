"""The gauges of /metrics say how things are now, and not how the whole epoch has been."""

import pytest
from prometheus_client import generate_latest
from prometheus_client.parser import text_string_to_metric_families

from beamloop.api.metrics import _Scrape
from beamloop.model.results import Coverage, Window
from tests.api.support import make_result


def second(hits=0, refined=0, indexed=0, no_beam=0, no_jet=0):
    whole = Coverage(100, 100, 1.0)
    return Window(0, 0, 100, whole, whole, hits, refined, indexed, no_beam + no_jet, no_jet=no_jet)


def gauges(windows, warnings=()):
    """The epoch's own hit rate, indexing rate and yield are all 0.2."""
    text = generate_latest(_Scrape([], make_result(warnings=warnings), windows)).decode()
    return {
        " ".join([sample.name.removeprefix("beamloop_result_"), *sample.labels.values()]): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


@pytest.mark.parametrize(
    ("windows", "rates"),
    [
        ([second(no_jet=100)] * 5, (0, None, 0)),
        ([second(no_beam=100)] * 5, (None, None, None)),
        ([second(40, 20, 10)] * 5, (0.4, 0.5, 0.2)),
        ([second(30, 30, 3, no_beam=50)] * 5, (0.6, 0.1, 0.06)),
        ([second(50)] * 5, (0.5, 0.2, 0.1)),
        ([], (0.2, 0.2, 0.2)),
    ],
    ids=["no jet", "no beam", "running", "half the beam", "centre silent", "first second"],
)
def test_the_rates_are_those_of_the_last_seconds(windows, rates):
    found = gauges(windows)
    assert (found.get("hit_rate"), found.get("index_rate"), found.get("yield")) == pytest.approx(rates)
    assert (found["mean_hit_rate"], found["mean_yield"], found["resolution"]) == (0.2, 0.2, 2.1)


def test_a_warning_is_named_while_it_holds_and_not_counted_once_it_has_passed():
    found = gauges([], ("jet off: no ring.", "earlier: 9 frames had a bright line. That has passed."))
    assert {name: value for name, value in found.items() if name.startswith("warning")} == {
        "warnings": 1,
        "warning jet off": 1,
    }
