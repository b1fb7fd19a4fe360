"""No viewer is told too low an age, in whole clusters with random faults, drifting clocks and mixed releases."""

import numpy as np
import pytest

from beamloop.ledger.counting.age_bound import MAX_DRIFT
from beamloop.model.writer_times import WriterClock
from beamloop.sim.seeded.faults import Focus
from beamloop.sim.seeded.run import run_seed
from beamloop.sim.virtual.world import VirtualHost

FOCUS = Focus(
    ("pause", "delay", "kill", "rollback", "disk_slow", "cut_out"), ("agent", "ledger", "store", "api")
)
SLOWEST_CLOCK = 1 - MAX_DRIFT / 2


def overstated_s(record):
    """For each fresh result: its age, less that of the newest frame that it can have included."""
    found = []
    for line in record.results:
        result = line["result"]
        end_frame = result["first_frame"] + result["edge"]["coverage"]["captured"]
        if not result["edge"]["stale"]:
            captured_t = record.truth["t"][record.span(result | {"end_frame": end_frame}).stop - 1]
            found.append(result["edge"]["age_s"] - (line["t"] - captured_t) * SLOWEST_CLOCK)
    return np.array(found)


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "mixed"), [(0, False), (1, True)])
def test_no_age_is_understated(seed, mixed, monkeypatch):
    """With `mixed`, every second tenure is one of release 0.7.0, which says nothing of its clock."""
    now, times = VirtualHost.now, WriterClock.times
    monkeypatch.setattr(
        VirtualHost, "now", lambda host: now(host) * (1 + MAX_DRIFT * (host._clock_offset_s % 1 - 0.5))
    )
    monkeypatch.setattr(WriterClock, "times", lambda it: None if mixed and it._tenure % 2 else times(it))
    extra_s = overstated_s(run_seed(seed, FOCUS)[1])
    assert len(extra_s) > 100
    assert extra_s.min() >= 0
