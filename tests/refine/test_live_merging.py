"""A worker's integration and a broker's running merge, without the network."""

import asyncio
import os
import signal
import threading
from contextlib import closing
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.api.wording.completeness_wording import worded
from beamloop.errors import Corrupt, Refused
from beamloop.ledger.quality.queries import NO_ARCHIVE
from beamloop.model.completeness import Aim, Completeness, Prediction, Shell
from beamloop.model.quality import MergeReport
from beamloop.model.records import FRAME_INFO
from beamloop.model.results import Interval
from beamloop.net.background import Background, BackgroundFailed
from beamloop.refine.quality import integrating
from beamloop.refine.quality.held_frames import HeldFrames
from beamloop.refine.quality.merge_child import MergeChild
from beamloop.refine.quality.protocol import LISTED, EpochLayout, Hit, Job, Question
from beamloop.refine.quality.running_merge import RunningMerge
from beamloop.science.cell import Cell
from beamloop.science.indexing import Indexer
from beamloop.science.integration import Intensities
from beamloop.science.merging import Merge, SeedChoice, quality, reference_from
from beamloop.science.reducer import Reducer
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import parse_scenario
from tests.science.stills import Sample

EPOCH, QUESTION = 0, Question(Aim(), None, False)
KILLS, HANGS = 1001, 1002  # Frame numbers.


@cache
def job():
    scenario = parse_scenario("""
        detector = { shape = [512, 512], pixel_mm = 0.25 }
        sample = { hit_prob = 0.9, index_ok = [1, 1], all_reflections = true, d_min_a = 2.5 }
    """)
    camera, cell = Camera(Truth(scenario), 1), Cell.from_space_group(scenario.sample.cell, "P43212")
    geometry, indexer, hits = camera.sensor.geometry, Indexer(cell), []
    reducer, info = Reducer(geometry, mask=camera.sensor.mask), np.zeros(1, FRAME_INFO)
    info["photon_ev"] = np.nan
    for frame, row in enumerate(camera.truth.frames(0, 8)[:, None]):
        records = reducer.reduce(1, camera.photons(row), info)
        peaks = records.details
        if len(peaks) and len(crystals := indexer.records(geometry.q(peaks["fs"], peaks["ss"]))):
            hits.append(Hit(frame, 0, np.nan, peaks.tobytes(), crystals.tobytes(), bytes(records.bulk)))
    return Job(EpochLayout(geometry.text(), None, cell.text(), (0.0, 0.0)), 1, hits[:5])


def integrate_with_faults(encoded):
    """For the child."""

    def faulty(*arguments, frame, **keywords):
        if frame == KILLS:
            os.kill(os.getpid(), signal.SIGKILL)
        while frame == HANGS:
            pass
        return integrate(*arguments, frame=frame, **keywords)

    with pytest.MonkeyPatch.context() as patch:
        integrator, _ = integrating._integrator_for(msgspec.msgpack.decode(encoded, type=Job).layout)
        integrate = integrator.integrate
        patch.setattr(integrator, "integrate", faulty)
        patch.setattr(integrating, "HIT_LIMIT_S", 1.0)
        return integrating.integrate(encoded)


def in_a_child(work):
    async def story():
        async with Background() as child:
            return await integrating.integrate_in(child, msgspec.msgpack.encode(work))

    return asyncio.run(story())


def test_a_hit_that_is_damaged_or_kills_or_hangs_the_integrator_costs_only_itself(monkeypatch):
    first, *others = good = job().hits
    whole = integrating.integrate(msgspec.msgpack.encode(job()))
    assert len(whole) == len(good) == 5 and all(len(Intensities.from_bytes(it).reflections) for it in whole)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    monkeypatch.setattr(integrating, "integrate", integrate_with_faults)
    bad = (
        replace(first, frame=1000, pixels=first.pixels[:99]),
        replace(first, frame=KILLS),
        replace(first, frame=HANGS),
    )
    assert in_a_child(replace(job(), hits=[first, *bad, *others])) == whole


def test_a_worker_that_cannot_integrate_at_all_blames_no_hit():
    with pytest.raises(Refused):
        in_a_child(replace(job(), layout=replace(job().layout, geometry="not a geometry")))


def give(merge, stills, epoch=EPOCH, checksum=0, order=None):
    """Lists all of these stills, in windows of 100 frames. Returns how many the merge lacked."""
    frames, lacked = stills.crystals["frame"], 0
    for window in order or np.unique(frames // 100).tolist():
        listed = np.zeros(np.count_nonzero(frames // 100 == window), LISTED)
        listed["frame"], listed["outcome_checksum"] = frames[frames // 100 == window], checksum
        lacking = merge.lacking(epoch, window, listed)
        parts = [stills.take(np.flatnonzero(frames == it)).to_bytes() for it in lacking["frame"]]
        merge.add(epoch, window, 1, lacking, msgspec.msgpack.encode(parts))
        lacked += len(lacking)
    return lacked


def at_once(stills, cell):
    seed = stills.take(SeedChoice(stills.crystals["run"], stills.crystals["frame"]).places)
    (merge := Merge(reference_from(seed, cell))).add(stills)
    return quality(merge)


def test_the_figures_follow_only_from_the_frames_that_are_listed_last(tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_FRAMES", 40)
    sample = Sample("P4")
    stills, other = sample.stills(300)[0], sample.stills(300, noise=20.0)[0]
    with closing(RunningMerge(tmp_path)) as merge:

        def figures():
            return merge.figures(sample.cell.text(), QUESTION)

        for window in np.unique(stills.crystals["frame"] // 100).tolist()[::-1]:
            give(merge, stills, order=[window])
            figures()
        assert give(merge, stills) == 0 and figures().quality == at_once(stills, sample.cell)
        fewer = stills.take(np.delete(np.arange(300), 250))  # As when a frame's number is disputed.
        assert give(merge, fewer) == 0 and figures().quality == at_once(fewer, sample.cell)
        assert give(merge, stills) == 1 and figures().quality == at_once(stills, sample.cell)
        assert give(merge, other, checksum=1) == 300 and figures().quality == at_once(other, sample.cell)
        merge.drop([EPOCH])
        assert figures().integrated == 0
        assert give(merge, stills) == 300 and figures().quality == at_once(stills, sample.cell)


def test_frames_that_go_are_subtracted_and_later_ones_need_no_new_seed(tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_FRAMES", 200)
    stills, read, real = (sample := Sample("P4")).stills(390)[0], [], HeldFrames.read
    first, second, third = (stills.take(np.arange(*span)) for span in ((0, 250), (250, 320), (320, 390)))
    with closing(RunningMerge(tmp_path)) as merge:
        give(merge, first), give(merge, second, epoch=2)
        merge.figures(sample.cell.text(), QUESTION)
        monkeypatch.setattr(HeldFrames, "read", lambda own, held: read.append(len(held)) or real(own, held))
        with monkeypatch.context() as patch:
            patch.delattr(HeldFrames, "every_frame")
            give(merge, third, epoch=4)
            assert merge.figures(sample.cell.text(), QUESTION).quality == at_once(stills, sample.cell)
        merge.drop([2])
        figures = merge.figures(sample.cell.text(), QUESTION)
    assert figures.is_settled and figures.quality == at_once(Intensities.joined([first, third]), sample.cell)
    assert sum(read) == 70 + 70


def test_an_answer_for_other_frames_is_refused_and_a_missing_one_counts_as_broken(tmp_path):
    stills, listed = (sample := Sample("P4")).stills(3)[0], np.zeros(2, LISTED)
    listed["frame"], parts = (
        stills.crystals["frame"][:2],
        [stills.take(np.array([n])).to_bytes() for n in range(3)],
    )
    with closing(RunningMerge(tmp_path)) as merge:
        with pytest.raises(Corrupt):
            merge.add(EPOCH, 0, 1, listed, msgspec.msgpack.encode(parts[1:]))
        merge.add(EPOCH, 0, 1, listed, msgspec.msgpack.encode(parts[:1]))
        figures = merge.figures(sample.cell.text(), QUESTION)
    assert (figures.integrated, figures.broken) == (1, 1)


def test_a_nearly_full_disk_stops_the_merge_and_says_so(tmp_path, monkeypatch):
    stills = (sample := Sample("P4")).stills(60)[0]
    with closing(RunningMerge(tmp_path)) as merge:
        taken = give(merge, stills, order=[0])
        with monkeypatch.context() as patch:
            own_bytes = merge._held._file.tell()
            patch.setattr("shutil.disk_usage", lambda _: (100 << 30, 100 << 30, own_bytes))
            with pytest.raises(Refused):
                give(merge, stills)
            figures = merge.figures(sample.cell.text(), QUESTION)
        assert "nearly full" in figures.reason and figures.quality.crystals == taken
        assert give(merge, stills) == 60 - taken


@pytest.mark.parametrize(("own_gib", "free_gib", "stops"), [(6, 5, True), (100, 19, True), (100, 21, False)])
def test_a_large_merge_leaves_room_for_others(tmp_path, monkeypatch, own_gib, free_gib, stops):
    monkeypatch.setattr("shutil.disk_usage", lambda _: (250 << 30, 0, free_gib << 30))
    with closing(RunningMerge(tmp_path)) as merge:
        merge._held._file.truncate(own_gib << 30)  # It is sparse.
        assert ("nearly full" in merge._held.lack_of_room()) == stops


def test_a_small_merge_goes_on_in_the_last_gigabytes_of_a_large_disk(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: (250 << 30, 245 << 30, 5 << 30))
    with closing(RunningMerge(tmp_path)) as merge:
        assert give(merge, Sample("P4").stills(60)[0]) == 60


def test_a_merge_whose_child_has_died_does_not_go_on_with_an_empty_one(tmp_path):
    async def story():
        async with Background() as child:
            merge = MergeChild(child, tmp_path)
            await merge.lacking(EPOCH, 0, np.zeros(1, LISTED))
            os.kill(await child.run(os.getpid), signal.SIGKILL)
            await asyncio.sleep(0.5)
            for _ in range(2):
                with pytest.raises(BackgroundFailed):
                    await merge.figures("", QUESTION)

    asyncio.run(story())


def test_complete_data_with_unrelated_intensities_are_not_enough():
    shell = Shell(None, 2.8, 1000, 1.0, 100.0)
    predicted = Prediction("P 4", False, 2, 5e-4, 947, 947, shell, [shell], [], "enough", 100)
    complete = Completeness(0, None, Aim(), (), predicted, 0.0, "current", "", None, None)
    assert "only a prediction" in " ".join(worded(complete).notes)
    for unrelated, answer in (False, "Enough."), (True, "Not enough"):
        figures = at_once((sample := Sample("P4")).stills(947, unrelated=unrelated)[0], sample.cell)
        report = MergeReport(0, None, {}, Aim(), (), "current", "", 0.0, 947, 947, 0, 0, figures)
        assert worded(complete, report).headline.startswith(answer)
    for state, reason, answer in (
        ("working", "", "Not known"),
        ("centre_silent", "", "Not known"),
        ("failed", "The disk is full.", "Not known"),
        ("failed", NO_ARCHIVE, "Not known"),
    ):
        report = MergeReport(0, None, {}, Aim(), (), state, reason, None, 947, 0, 0, 0, None)
        assert worded(complete, report).headline.startswith(answer)


def test_the_old_reference_answers_while_all_is_merged_again_in_steps(tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_FRAMES", 100)
    monkeypatch.setattr("beamloop.refine.quality.running_merge.STEP_BYTES", 1)
    stills, answers = (sample := Sample("P4")).stills(820)[0], []
    with closing(RunningMerge(tmp_path)) as merge:
        for count in 790, 820:
            give(merge, some := stills.take(np.arange(count)))
            while not (figures := merge.figures(sample.cell.text(), QUESTION)).is_settled:
                answers.append(figures.integrated)
            assert figures.integrated == count and figures.quality == at_once(some, sample.cell)
    assert answers == sorted(answers) and answers[0] < 790 and answers[-1] == 820


def test_frames_go_on_being_merged_while_a_new_reference_is_made(tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_FRAMES", 100)
    monkeypatch.setattr("beamloop.refine.quality.running_merge.MOST_WAITING_FRAMES", 50)
    stills, may_end = (sample := Sample("P4")).stills(390)[0], threading.Event()
    with closing(RunningMerge(tmp_path)) as merge:
        give(merge, stills.take(np.arange(150)))
        merge.figures(sample.cell.text(), QUESTION)
        monkeypatch.setattr(
            "beamloop.refine.quality.running_merge.reference_from",
            lambda *arguments: may_end.wait(30) and reference_from(*arguments),
        )
        for count in 250, 390:
            give(merge, stills.take(np.arange(count)))
            figures = merge.figures(sample.cell.text(), QUESTION)
            assert (figures.integrated, figures.is_settled) == (count, False)
        may_end.set()
        figures = merge.figures(sample.cell.text(), QUESTION)
    assert figures.is_settled and figures.quality == at_once(stills, sample.cell)


def test_the_crystals_that_a_weak_signal_is_said_to_need_about_do():
    stills = (sample := Sample("P422")).stills(1200, noise=200.0)[0]

    def needed(crystals):
        return at_once(stills.take(np.arange(int(crystals))), sample.cell).crystals_needed

    assert needed(100) is None and (forecast := needed(400)) > 400
    assert needed(1.5 * forecast) == 0


def test_a_weak_signal_lengthens_the_time_that_is_still_needed():
    shell, for_orientations = Shell(None, 2.8, 1000, 0.9, 9.0), Interval(5.0, 4.0, 6.0)
    predicted = Prediction("P 4", False, 2, 5e-4, 300, 300, shell, [shell], [], "rising", 350)
    nearly = Completeness(0, None, Aim(), (), predicted, 0.0, "current", "", 350, for_orientations)
    figures = at_once((sample := Sample("P4")).stills(300, unrelated=True)[0], sample.cell)
    report = MergeReport(0, None, {}, Aim(), (), "current", "", 0.0, 300, 300, 0, 0, figures)
    assert worded(nearly, report).beam_time_needed_s != for_orientations
