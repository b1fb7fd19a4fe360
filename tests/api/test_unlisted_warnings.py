"""`beamloop status` says each warning once: as a condition, or in the panel while no condition covers it yet."""

import pytest

from beamloop.api.conditions.documents import Answer, Condition, Situation
from beamloop.cli._conditions import with_unlisted_warnings
from tests.api.support import make_result

GEOMETRY = "geometry: the beam centre is 15.0 pixels from where the geometry has it."
INDEXING = "indexing: no outcome has come for 20 s."


@pytest.mark.parametrize(
    ("codes", "shown"),
    [
        ((), (GEOMETRY, INDEXING)),
        (("geometry",), (INDEXING,)),
        (("not_saving",), (GEOMETRY,)),  # It explains why nothing is indexed.
        (("geometry", "indexing_stopped"), ()),
    ],
)
def test_a_warning_is_shown_until_its_condition_has_begun(codes, shown):
    answer, conditions = Answer("ok", "", ""), [Condition(code, "warning", 0.0, "", "", "") for code in codes]
    result = make_result(warnings=(GEOMETRY, INDEXING, "earlier: the jet was off."))
    assert with_unlisted_warnings(result, Situation(answer, answer, tuple(conditions))).warnings == shown
