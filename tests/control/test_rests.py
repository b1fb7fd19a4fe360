"""Whose lag a transition waits for, reading by reading."""

import pytest

from beamloop.config.instrument import InstrumentConfig, KnobConfig
from beamloop.control.agent.rests import Rests
from beamloop.control.instrument import KnobReading

KNOBS = {"jet_um": KnobConfig((-9.0, 9.0)), "valve": KnobConfig((0.0, 9.0), lag_s=1.0)}


@pytest.mark.parametrize("nudged", [False, True])
def test_a_turn_explains_only_its_own_stamp_while_a_threshold_is_being_loaded(nudged):
    values, targets = {"jet_um": 0.0, "valve": 0.0}, {"min_peaks": 20.0}
    rests = Rests(InstrumentConfig("gateway:1", "gateway:1", KNOBS), values, "0")
    rests.expect(list(targets))
    turned = values | {"jet_um": 3.0}
    rests.see(KnobReading(turned, False, "1"), targets, 0.1, trusted=False)
    rests.see(KnobReading(turned | targets, False, "2" if nudged else "1"), targets, 0.2, trusted=True)
    assert rests.effective_at(rests.current) == pytest.approx(1.2 if nudged else 0.2)


@pytest.mark.parametrize("nudged", [False, True])
def test_a_stalled_move_explains_a_later_stamp_only_if_it_goes_on(nudged):
    values, targets = {"jet_um": 0.0, "valve": 0.0}, {"jet_um": 5.0}
    rests = Rests(InstrumentConfig("gateway:1", "gateway:1", KNOBS), values, "0")
    rests.expect(list(targets))
    rests.see(KnobReading(values | {"jet_um": 2.0}, False, "1"), targets, 0.1, trusted=True)
    rests.see(
        KnobReading(values | {"jet_um": 2.0 if nudged else 5.0}, False, "2"), targets, 0.2, trusted=True
    )
    assert rests.effective_at(rests.current) == pytest.approx(1.2 if nudged else 0.2)
