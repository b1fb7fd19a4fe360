"""A knob that cannot touch the jet has no upset, and any other has none only if it says so."""

import msgspec
import pytest

from beamloop.config.instrument import InstrumentConfig


def declared_upset_s(name, **keys):
    table = {"counter": "127.0.0.1:1", "motors": "127.0.0.1:1", "knobs": {name: {"limits": [1, 2], **keys}}}
    return msgspec.convert(table, InstrumentConfig).declared_upset_s(name)


@pytest.mark.parametrize(
    "name", ["distance_mm", "detector_x", "DET_Z", "pump_delay", "pump_delay_ps", "delay_fs"]
)
def test_known_names_have_no_upset(name):
    assert declared_upset_s(name) == 0


@pytest.mark.parametrize(
    "name",
    ["jet_um", "dilution", "nozzle_distance_mm", "mixing_delay_ms", "delay_ms", "detergent", "pump_speed"],
)
def test_any_other_name_may_touch_the_jet(name):
    assert declared_upset_s(name) is None


def test_a_declared_kind_outranks_the_name_and_a_declared_upset_the_kind():
    assert declared_upset_s("distance_mm", kind="jet") is None
    assert declared_upset_s("stage_7", kind="detector") == 0
    assert declared_upset_s("distance_mm", upset_s=2.5) == 2.5
    assert declared_upset_s("stage_7", kind="timing", upset_s=2.5) == 2.5


def test_a_reduction_setting_has_no_upset():
    assert InstrumentConfig("127.0.0.1:1").declared_upset_s("mask") == 0
