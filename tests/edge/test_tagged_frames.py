"""A frame keeps its sender's tag on every path, and an overload starves no part of a pattern of tags."""

import msgspec
import numpy as np
import pytest

from beamloop.config.tags import TagsConfig
from beamloop.edge.sending.block import Block
from beamloop.edge.sending.periods import Periods
from beamloop.edge.sending.send_order import SendOrder
from beamloop.errors import InputError
from beamloop.model.records import NO_TAG, ROW, RowFlag, sent_tags
from beamloop.model.tags import MAX_TAGS, Tagging
from tests.edge.test_reducing_lanes import it, spotted  # noqa: F401
from tests.science.frames import numbered
from tests.storage.site import info_for


@pytest.mark.parametrize("options", [{}, {"threads": 0}], ids=["reduced by the lane", "sent raw"])
def test_the_senders_tags_are_stored_and_a_number_that_no_tag_can_have_costs_no_frame(it, options):  # noqa: F811
    async def story():
        await it.start(**options)
        it.lane.offer(1, numbered(5), spotted().repeat(5, axis=0), tags=[1, 0, 9, -1, 256])
        it.lane.offer(1, numbered(1, 5), spotted(), tags=np.array([True]))
        it.lane.offer(1, numbered(1, 6), spotted())
        for wrong in ["on"], [0, 1], [0.5]:
            with pytest.raises(InputError, match="must be 1 whole numbers"):
                it.lane.offer(1, numbered(1, 7), spotted(), tags=wrong)
        await it.lane.flush()

    it.hutch.run(story)
    rows = np.array([row for _, row in sorted(it.rows().items())])
    assert (len(it.raw), sent_tags(rows).tolist()) == (
        7 * bool(options),
        [1, 0, 9, NO_TAG, NO_TAG, 1, NO_TAG],
    )
    assert (rows["flags"] & RowFlag.HIT).all()
    assert Tagging(("off", "on")).of(rows).tolist() == [1, 0, 2, 2, 2, 1, 2]


def test_a_pattern_by_slot_starts_again_with_each_train_and_one_by_frame_does_not():
    rows = np.zeros(10, ROW)
    rows["frame"], rows["slot"] = 101 + np.arange(10), np.arange(10) % 5
    by_slot, by_frame = (
        TagsConfig(("off", "on"), by, ("on", "off", "off")).tagging for by in ("slot", "frame")
    )
    assert by_slot.of(rows).tolist() == [1, 0, 0, 1, 0] * 2
    assert by_frame.of(rows).tolist() == [0, 1, 0, 0, 1, 0, 0, 1, 0, 0]
    assert (by_slot.captured(101, 111), by_frame.captured(101, 111)) == (None, [7, 3])


@pytest.mark.parametrize(
    ("table", "words"),
    [
        ({"names": ["on"], "by": "frame"}, f"2 to {MAX_TAGS} different"),
        ({"names": ["on", "on"], "by": "frame"}, f"2 to {MAX_TAGS} different"),
        ({"names": [f"t{n}" for n in range(MAX_TAGS + 1)], "by": "frame"}, f"2 to {MAX_TAGS} different"),
        ({"names": ["off", "on\n"], "by": "frame"}, "cannot name a tag"),
        ({"names": ["off", "untagged"], "by": "sender"}, "cannot name a tag"),
        ({"names": ["off", "on"]}, "needs `by`"),
        ({"names": ["off", "on"], "by": "sender", "pattern": ["on", "off"]}, "goes with"),
        ({"names": ["off", "on"], "by": "frame", "pattern": ["on", "of"]}, "only one has 'of'"),
    ],
)
def test_a_wrong_table_of_tags_says_what_is_wrong(table, words):
    with pytest.raises((InputError, msgspec.ValidationError), match=words):
        msgspec.convert(table, TagsConfig)


def least_share_kept(pattern_frames, declared_frames):
    """At 10 kHz and ten times the capacity, of any place in the pattern."""
    backlog, kept = SendOrder(1e9, 10_000), np.zeros(pattern_frames // 3)
    backlog.set_pace(10_000, declared_frames)
    for block in range(40_000):
        backlog.add(Block(block, 1, info_for(3 * block, 3), None, 0, block * 3e-4))
        if block % 10 == 0:
            kept[backlog.take(block * 3e-4).ticket % len(kept)] += 1
    return kept.min() / kept.mean()


def test_an_overload_starves_no_part_of_a_pattern_that_would_keep_in_step_with_the_usual_period():
    assert least_share_kept(603, 603) > 0.7


@pytest.mark.xfail(
    strict=True, reason="The kept stretches keep in step with an unknown pattern for half a minute."
)
def test_an_overload_starves_no_part_of_a_senders_pattern():
    assert least_share_kept(603, 0) > 0.3


@pytest.mark.parametrize("pattern_frames", [3618, 3381, 1809, 3504])
def test_no_pattern_as_long_as_a_period_stays_in_step_with_the_openings(pattern_frames):
    frames, periods = np.arange(0, 2_500_000, 3), Periods(10_000)
    kept = np.array([periods.place_of(frame)[1] < 0 for frame in frames.tolist()])
    counts = np.bincount(frames[kept] % pattern_frames // 3, minlength=pattern_frames // 3)
    assert counts.min() > 0.25 * counts.mean()
