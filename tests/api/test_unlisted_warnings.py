"""`beamloop status` says each warning once: as a condition, or in the panel while no condition covers it yet."""

import pytest

from beamloop.api.conditions.documents import Answer, Condition, Situation
from beamloop.cli._conditions import with_unlisted_warnings
from tests.api.support import make_result

GEOMETRY = "geometry: the beam centre is 15.0 pixels from where the geometry has it."
JET_OFF = "jet off: 5% of the frames show no solvent ring."


@pytest.mark.parametrize(
    ("codes", "shown"),
    [
        ((), (GEOMETRY, JET_OFF)),
        (("geometry",), (JET_OFF,)),
        (("no_beam",), (GEOMETRY,)),  # It explains the drop-outs.
        (("geometry", "drop_outs"), ()),
    ],
)
def test_a_warning_is_shown_until_its_condition_has_begun(codes, shown):
    answer, conditions = Answer("ok", "", ""), [Condition(code, "warning", 0.0, "", "", "") for code in codes]
    result = make_result(warnings=(GEOMETRY, JET_OFF, "earlier: the jet was off."))
    assert with_unlisted_warnings(result, Situation(answer, answer, tuple(conditions))).warnings == shown
