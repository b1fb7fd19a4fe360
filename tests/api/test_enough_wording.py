"""`enough` gives one answer, whatever the tags and however often the aim is changed."""

import pytest
from msgspec.structs import replace

from beamloop.api.wording.completeness_wording import judged_by_each_tag, worded
from beamloop.api.wording.quality_wording import worded_merge
from beamloop.model.completeness import Aim, Completeness, Prediction, Shell
from beamloop.model.quality import MergedShell, MergeReport, Quality
from beamloop.model.results import Interval

TAGS = "off", "on"
SHELL, MERGED_SHELL = (
    Shell(None, 2.0, 900, 0.99, 30.0),
    MergedShell(None, 2.0, 900, 0.99, 30.0, 0.9, 0.1, 9.0),
)


def report(tag="", state="working", is_enough=None):
    """It has no figures unless it is said whether they are enough."""
    figures = Quality(
        8698, 0, "P43212", False, "none", "", MERGED_SHELL, [], 2.0, True, [], 2.0, is_enough, []
    )
    figures, age_s = (None, None) if is_enough is None else (figures, 1.0)
    return MergeReport(
        0, None, {}, Aim(tag), TAGS, state, "", age_s, 9000, 8698 * bool(figures), 0, 0, figures
    )


def predicted_for(tag, needs_s):
    outlook = "rising" if needs_s else "enough"
    predicted = Prediction("P43212", False, 1, 0.002, 900, 900, SHELL, [SHELL], [], outlook, 2000)
    needed = Interval(needs_s, needs_s, needs_s)
    return Completeness(0, None, Aim(tag), TAGS, predicted, 1.0, "current", "", 1000 + needs_s, needed)


def answer(tag, needs_s, *, has_figures=True):
    return worded(predicted_for(tag, needs_s), report(tag, is_enough=not needs_s if has_figures else None))


def test_all_tags_are_enough_once_each_is():
    assert judged_by_each_tag(answer("", 0), [answer("off", 0), answer("on", 0)]).headline.startswith(
        "Enough."
    )


def test_all_tags_together_are_not_called_enough_while_any_tag_is_not():
    found = judged_by_each_tag(answer("", 0), [answer("off", 120), answer("on", 300)])
    assert found.headline.startswith("Not enough for tag off and tag on. That takes about 5 min more.")
    assert (found.beam_time_needed_s.value, found.target_indexed) == (300, 1300)


def test_a_client_goes_on_waiting_while_a_tag_has_no_figures():
    found = judged_by_each_tag(answer("", 0), [answer("off", 0), answer("on", 0, has_figures=False)])
    assert found.headline.startswith("Not known yet for tag on.")
    assert (found.state, found.age_s, found.beam_time_needed_s) == ("working", None, None)


@pytest.mark.parametrize("state", ["working", "centre_silent", "indexing_again"])
def test_a_new_aim_is_not_told_that_nothing_is_merged(state):
    found = worded(predicted_for("", 0), report(state=state))
    assert found.merged.headline.startswith("There are no figures for this question yet.")
    assert not any("Nothing is" in words for words in (found.headline, *found.notes))


def test_nothing_is_merged_without_crystals():
    assert worded_merge(report(state="no_crystals")).headline.startswith("Nothing is merged.")


def short_with(integrated, tag=""):
    """The orientations would do, and the figures of so many of 9,000 frames fall short."""
    found = report(tag, is_enough=False)
    return worded(predicted_for(tag, 0), replace(found, integrated=integrated))


def test_nothing_is_called_too_little_while_most_crystals_wait_to_be_merged():
    assert "Not known yet: the orientations would do, and 8,640 of 9,000" in short_with(360).headline
    assert short_with(8698).headline.startswith("Not enough")
    by_tag = judged_by_each_tag(answer("", 0), [answer("off", 0), short_with(360, "on")])
    assert by_tag.headline.startswith("Not known yet for tag on.")
