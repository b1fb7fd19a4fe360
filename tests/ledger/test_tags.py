"""Counts by tag on real edge nodes, store and ledgers, in virtual time."""

import asyncio
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.config.tags import TagsConfig
from beamloop.model.records import JOIN_IN_DOUBT, NO_TAG, PHASE_UNKNOWN, set_sent_tags
from beamloop.model.tags import Tagging
from tests.ledger import hutch as hutch_module
from tests.ledger.corrections import OTHER_CELL, Shift, shifted
from tests.ledger.hutch import RATE_HZ, Hutch, is_indexable
from tests.ledger.test_audit import audit

ALTERNATE = Tagging(("off", "on"), "frame", (0, 1))
BY_SENDER = Tagging(("off", "on"))
COUNTS = "included", "hits", "hits_refined", "indexed"


def sent(frames):
    """Every 50th frame has no tag, and every 70th an unknown one."""
    frames = np.asarray(frames)
    return np.select([frames % 50 == 0, frames % 70 == 0], [NO_TAG, 7], frames % 2).astype(np.uint8)


@pytest.fixture
def chances(monkeypatch):
    """Of a hit, for each frame: 30% on odd frames and 6% on even ones."""
    draws, plain = np.random.default_rng(0).random(90 * RATE_HZ), hutch_module.frame_records
    chances = np.resize([0.06, 0.3], len(draws))

    def frame_records(frames, **more):
        set_sent_tags((records := plain(frames, **more)).rows, sent(frames))
        return records

    monkeypatch.setattr(hutch_module, "is_hit", lambda frames: (draws < chances)[frames])
    monkeypatch.setattr(hutch_module, "frame_records", frame_records)
    return chances


def tagged_hutch(tagging):
    hutch = Hutch()
    hutch.epochs[0] = replace(hutch.epochs[0], tagging=tagging)
    return hutch


def wholes(result):
    return [
        result.edge.coverage.included,
        result.edge.hits,
        result.remote.hits_refined,
        result.remote.indexed,
    ]


def check_every_result(results):
    for result in results:
        sums = [sum(tag[name] for tag in result.tags) for name in COUNTS]
        if any(warning.startswith("history") for warning in result.warnings):
            assert all(part <= whole for part, whole in zip(sums, wholes(result), strict=True))
        else:
            assert sums == wholes(result)
    for old, new in pairwise(results):
        for tag in old.tags:
            names = COUNTS if old.indexing.version == new.indexing.version else COUNTS[:3]
            assert all(new.tag(tag.name)[name] >= tag[name] for name in names)
            assert (new.tag(tag.name).least_coverage or 0) >= (tag.least_coverage or 0)


def check_truth(hutch, number, tags_of):
    result, frames = hutch.seen.results[number], hutch._of(hutch.epochs[number])
    for place, tag in enumerate(result.tags):
        own = frames[tags_of(frames) == place]
        hits = own[hutch_module.is_hit(own)]
        assert [tag[name] for name in COUNTS] == [len(own), len(hits), len(hits), is_indexable(hits).sum()]


@pytest.mark.parametrize("fault", ["power_loss", "wipe_both"])
def test_counts_by_tag_are_exact_add_up_and_never_fall_when_ledgers_fail(chances, fault):
    hutch = tagged_hutch(ALTERNATE)
    hutch.unsent = lambda frames: frames % 40 == 1

    async def story():
        await asyncio.sleep(4)
        hutch.change(tagging=ALTERNATE)
        await asyncio.sleep(2)
        for name in [hutch.active()] if fault == "power_loss" else ["ledger0", "ledger1"]:
            hutch.world.power_loss(name)
            if fault == "wipe_both":
                hutch.world.wipe(name)
            hutch.world.start(name)
        await asyncio.sleep(4)
        await hutch.finish()
        found, true = await audit(hutch), hutch.seen.results[1]
        assert found.agrees
        assert found.epochs[1].tags["on"]["hits"] == true.tag("on").hits
        swapped = (replace(tag, name=name) for tag, name in zip(true.tags, ("on", "off"), strict=True))
        found = await audit(hutch, {1: replace(true, tags=tuple(swapped))})
        assert any(it.startswith("tag on, hits") for it in found.epochs[1].differences)

    hutch.run(story)
    for number in (0, 1):
        check_truth(hutch, number, lambda frames: frames % 2)
        check_every_result([head.current for _, head in hutch.commits if head.current.epoch == number])
    off, on = (result := hutch.seen.results[1]).tags
    assert off.captured + on.captured == result.edge.coverage.captured
    assert (off.least_coverage, on.least_coverage) == (1.0, pytest.approx(0.95, abs=0.002))
    for tag, rate in (off, 0.06), (on, 0.3):
        assert tag.hit_rate.low < rate < tag.hit_rate.high
        assert tag.hit_rate.value == pytest.approx(tag.hits / tag.included, rel=0.02)
    assert 1 < on.contrast.ratio["yield"].low < 5 < on.contrast.ratio["yield"].high
    assert (off.contrast, on.contrast.against, on.contrast.hit_rate) == (None, "off", "better")


def test_frames_without_a_known_tag_count_apart_and_missing_ones_against_every_tag(chances):
    hutch = tagged_hutch(BY_SENDER)
    hutch.unsent = lambda frames: frames % 40 == 1

    async def story():
        await asyncio.sleep(2)
        await hutch.finish()
        assert (await audit(hutch)).agrees

    hutch.run(story)
    check_truth(hutch, 0, lambda frames: np.minimum(sent(frames), 2))
    result = hutch.seen.results[0]
    assert [(tag.name, tag.captured) for tag in result.tags] == [
        ("off", None),
        ("on", None),
        ("untagged", None),
    ]
    assert all(it.least_coverage == it.included / (it.included + result.edge.missing) for it in result.tags)
    assert any(it.startswith(f"tags: {result.tag('untagged').included} frames") for it in result.warnings)


def test_a_move_that_swaps_two_tags_rates_is_called_for_each_though_the_whole_stays(chances):
    hutch = tagged_hutch(ALTERNATE)

    async def story():
        await asyncio.sleep(8)
        hutch.change(tagging=ALTERNATE)
        first = hutch.epochs[-1].first_frame
        chances[first:] = 0.36 - chances[first:]
        await asyncio.sleep(5)
        hutch.world.power_loss(hutch.active())
        await asyncio.sleep(3)

    hutch.run(story)
    results = [head.current for _, head in hutch.commits if head.current.epoch == 1]
    assert not {it.verdict.hit_rate for it in results} & {"better", "worse"}
    for name, call in ("off", "better"), ("on", "worse"):
        calls = [it.tag(name).verdict.hit_rate for it in results]
        assert set(calls[: calls.index(call)]) == {"undecided"}
        assert set(calls[calls.index(call) :]) == {call}


def test_a_corrected_pattern_leaves_earlier_epochs_alone_and_is_not_taken_for_a_move(chances):
    hutch = tagged_hutch(replace(ALTERNATE, pattern=(1, 0)))

    async def story():
        await asyncio.sleep(4)
        hutch.change(tagging=ALTERNATE)
        await asyncio.sleep(4)
        await hutch.finish()

    hutch.run(story)
    check_truth(hutch, 0, lambda frames: 1 - frames % 2)
    check_truth(hutch, 1, lambda frames: frames % 2)
    assert {tag.verdict.against for tag in hutch.seen.results[1].tags} == {None}


def test_tags_come_with_a_restarted_agent_and_their_counts_follow_a_new_indexing_version():
    async def story(shift):
        await asyncio.sleep(1)
        shift.cluster = replace(shift.cluster, tags=TagsConfig(("off", "on"), "frame"))
        await asyncio.gather(*map(shift.faults.restart, shift.cluster.nodes("agent")))
        await asyncio.sleep(2)
        await shift.moves(1, 2)
        assert await shift.reindex(geometry=shifted(5))
        await asyncio.sleep(3)

    shift = Shift(4, story).play()
    tagged = [number for number, result in shift.final.items() if result.tags]
    assert 0 < tagged[0] < tagged[-1]
    assert any(shift.final[number].indexing.version for number in tagged)
    for number in tagged:
        seen = sorted((it for it in shift.seen if it.epoch == number), key=lambda it: it.version)
        check_every_result([*seen, shift.final[number]])


def test_no_tag_counts_its_hits_as_refined_while_there_is_no_cell():
    async def story(shift):
        await shift.moves(1, 2)
        first = (await shift.until(lambda it: it[0].state == "final"))[0]
        assert [(tag.hits > 0, tag.hits_refined) for tag in first.tags] == [(True, 0)] * 2
        assert await shift.reindex(cell=OTHER_CELL)

    shift = Shift(4, story, has_cell=False)
    shift.cluster = replace(shift.cluster, tags=TagsConfig(("off", "on"), "frame"))
    check_every_result([it for it in shift.play().seen if it.epoch == 0])


@pytest.mark.parametrize(("tagging", "kept_of_5"), [(ALTERNATE, 0), (BY_SENDER, 0), (ALTERNATE, 1)])
def test_the_limits_of_all_frames_allow_for_a_tag_whose_frames_are_missing(chances, tagging, kept_of_5):
    chances[:] = 0.2
    hutch = tagged_hutch(tagging)

    async def story():
        await asyncio.sleep(4)
        hutch.unsent = lambda frames: (frames % 2 == 1) & (frames % 5 >= kept_of_5)
        await asyncio.sleep(1)
        chances[hutch.captured | 1 :: 2] = 0.9
        hutch.change(tagging=tagging)
        await asyncio.sleep(20)
        result = hutch.seen.results[1]
        assert result.edge.hit_rate.low < (0.2 + 0.9) / 2 < result.edge.hit_rate.high
        if not kept_of_5:
            assert result.edge.hit_rate.low < 0.2 / 2
            assert result.remote.index_rate.low < result.remote.index_rate.value / 4
            assert "same" not in (result.verdict.index_rate, result.verdict.resolution)

    hutch.run(story)


@pytest.mark.parametrize("doubt", [PHASE_UNKNOWN, JOIN_IN_DOUBT])
def test_a_pattern_gives_no_tag_to_frames_that_their_gateway_doubts(chances, monkeypatch, doubt):
    monkeypatch.setitem(
        globals(), "sent", lambda frames: np.where(np.mod(frames, 5), NO_TAG, doubt).astype(np.uint8)
    )
    hutch = tagged_hutch(replace(ALTERNATE, may_lack=True))
    if doubt == JOIN_IN_DOUBT:
        hutch.check = lambda epoch: None  # It expects every stored hit to count.

    async def story():
        await asyncio.sleep(2)
        await hutch.finish()
        assert (await audit(hutch)).agrees

    hutch.run(story)
    result, frames = hutch.seen.results[0], hutch._of(hutch.epochs[0])
    assert [tag.included for tag in result.tags] == np.bincount(np.where(frames % 5, frames % 2, 2)).tolist()
    assert {tag.captured for tag in result.tags} == {None}
    assert "could not tell where they lie in the pattern" in " ".join(result.warnings)
    untagged = result.tag("untagged")
    assert (untagged.hits > 0, untagged.indexed > 0) == (doubt == PHASE_UNKNOWN,) * 2
    assert result.edge.hits - untagged.hits == hutch_module.is_hit(frames[frames % 5 > 0]).sum()
