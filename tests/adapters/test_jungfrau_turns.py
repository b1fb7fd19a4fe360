"""Several machines that take a JUNGFRAU's frames in turn, with a real store, agent, edge nodes and ledger."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from beamloop.adapters.sls.flashes import Flashes
from beamloop.config.cluster import Cluster
from beamloop.config.tags import TagsConfig
from tests.adapters.test_jungfrau_stream import Hutch, in_hutch, whole, with_stand_in_reducers

MACHINES = "gateway", "second", "third"


@pytest.fixture
def hutch(monkeypatch):
    hutch = with_stand_in_reducers(Hutch(), monkeypatch)
    instrument = replace(hutch.cluster.instrument, standby_counters=("second:1", "third:1"))
    hutch.cluster, hutch.writes_files = replace(hutch.cluster, instrument=instrument), False
    return hutch


@pytest.mark.parametrize("has_ids", [False, True])
@in_hutch
async def test_each_acquisition_is_one_whole_run_whichever_machine_gets_its_first_frame(hutch, has_ids):
    hutch.writes_files, counts, first = has_ids, [20, 20, 2, 20], 7001
    for count in counts:
        await hutch.acquire(count, first)
        first += count * (not has_ids)
        await asyncio.sleep(0.2)
    assert await hutch.counts_when_final() == [[count, count] for count in counts]
    assert list(map(hutch.numbers.get, range(62))) == [number for count in counts for number in range(count)]
    assert not hutch.masked
    assert "detector" not in hutch.warnings


@pytest.mark.parametrize("machine", ["gateway", "third"])
@in_hutch
async def test_a_machine_that_dies_costs_only_its_own_frames_and_returns_to_the_run(hutch, machine):
    acquiring = asyncio.create_task(hutch.acquire(800))
    await asyncio.sleep(1.5)
    hutch.world.power_loss(machine)
    await asyncio.sleep(2.5)
    hutch.jet_um, moved_at = 1.0, hutch.shots
    await asyncio.sleep(1.5)
    hutch.world.start(machine)
    await acquiring
    assert await hutch.counts_when_final() == [[len(hutch.stored), 800]]
    assert all(shot == number for shot, number in hutch.numbers.items())
    lost = set(range(800)) - hutch.stored.keys()
    assert {shot % 3 for shot in lost} == {MACHINES.index(machine)}
    assert max(lost) < 600
    assert (last := hutch.results[-1]).kind == "steady"
    assert moved_at <= last.first_frame < moved_at + 60


@in_hutch
async def test_a_machine_that_was_down_at_the_start_joins_the_run_of_the_others(hutch):
    hutch.world.power_loss("second")
    acquiring = asyncio.create_task(hutch.acquire(300, first=501))
    await asyncio.sleep(1.5)
    hutch.first_indices.clear()  # Its receivers start anew, and count from the first frame that they catch.
    hutch.first_indices |= {0: 0, 2: 2}
    hutch.world.start("second")
    await acquiring
    assert await hutch.counts_when_final() == [[len(hutch.stored), 300]]
    assert all(shot == number for shot, number in hutch.numbers.items())
    assert set(range(170, 300)) <= hutch.stored.keys()


@in_hutch
async def test_a_machine_that_is_held_up_over_two_starts_saves_its_frames_under_the_right_runs(hutch):
    hutch.world.pause("second")
    for first in 1, 61:
        await hutch.acquire(60, first)
        await asyncio.sleep(1)
    hutch.world.resume("second")
    assert await hutch.counts_when_final() == [[60, 60]] * 2
    assert hutch.numbers == {shot: shot % 60 for shot in range(120)}


@pytest.mark.parametrize(("late", "dead"), [(1, None), (1, "third"), (0, None)])
@in_hutch
async def test_the_machines_together_notice_a_module_that_is_a_shot_out_of_step(
    hutch, monkeypatch, late, dead
):
    def has_one(_, pixels, settings):
        shot, port = divmod(int(pixels[0, 0]), 4)
        return int((shot + late * (port == 2)) % 10 == 0)

    monkeypatch.setattr(Flashes, "has_one", has_one)
    if dead:
        hutch.world.power_loss(dead)
    await hutch.acquire(500)
    assert await hutch.counts_when_final() == [[len(hutch.stored), 500]]
    last_shots = [shot for shot in hutch.stored if shot >= 400]
    assert {shot % 3 for shot in set(range(500)) - hutch.stored.keys()} == ({2} if dead else set())
    assert all(hutch.masked.get(shot) == (whole(2) if late else None) for shot in last_shots)
    assert ("port 2 is masked, since hits show" in hutch.warnings) == bool(late)


@pytest.mark.parametrize(("dead", "tags"), [("gateway", {"untagged": 40}), ("third", {"off": 20, "on": 20})])
def test_a_machine_that_is_dead_at_the_start_swaps_no_tags(hutch, dead, tags):
    detector = replace(hutch.cluster.detector, calibration="calibration.npz")
    hutch.tagging = replace(hutch.cluster, detector=detector, tags=TagsConfig(("off", "on"), "frame")).tagging
    hutch.cluster = replace(hutch.cluster, tags=TagsConfig(("off", "on"), "frame"))

    async def story():
        hutch.world.power_loss(dead)
        await hutch.acquire(60, first=7001)
        await hutch.counts_when_final()

    with pytest.MonkeyPatch.context() as patch:  # The stand-in reducers have no calibration to name.
        patch.setattr(Cluster, "tagging", hutch.tagging)
        hutch.run(story)
    assert all(shot == number for shot, number in hutch.numbers.items())
    included = Counter()
    for tag in (tag for result in hutch.results for tag in result.tags):
        included[tag.name] += tag.included
    assert +included == tags
    assert ("first frame was silent" in hutch.warnings) == ("untagged" in tags)
