"""A running merge says what was measured, however the crystals came."""

from contextlib import closing
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import gemmi
import msgspec
import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from beamloop.api.wording.completeness_wording import _merged_answer
from beamloop.model.completeness import Aim
from beamloop.refine.quality.protocol import Question
from beamloop.refine.quality.running_merge import RunningMerge
from beamloop.science.integration import Intensities
from beamloop.science.merging import reference_from
from tests.refine.test_live_merging import at_once, give
from tests.science.stills import WAVELENGTH_A, Sample


def settled(folder, stills, cell, **options):
    with closing(RunningMerge(folder, **options)) as merge:
        give(merge, stills)
        while not (figures := merge.figures(cell.text(), Question(Aim(), None, True))).is_settled:
            pass
    (path := folder / "merged.mtz").write_bytes(figures.mtz)
    return figures.quality, gemmi.read_mtz_file(str(path))


def test_the_mtz_has_the_measured_cell_and_the_wavelength(tmp_path):
    sample = Sample("P422")
    _, mtz = settled(tmp_path, sample.stills(60)[0], replace(sample.cell, a=59.5, b=60.2, c=44.6, alpha=90.3))
    assert mtz.cell.parameters == pytest.approx(sample.cell.parameters)
    assert mtz.datasets[-1].wavelength == pytest.approx(WAVELENGTH_A)


def test_the_polarisation_reaches_the_merge(tmp_path):
    stills = (sample := Sample("P422")).stills(300, noise=1.0)[0]
    stills.crystals["basis"] = stills.crystals["basis"] @ [[0, 1, 0], [-1, 0, 0], [0, 0, 1]]
    right, wrong = (settled(tmp_path, stills, sample.cell, polarisation=it)[0] for it in (0.0, 1.0))
    assert right.shells[-1].r_split < wrong.shells[-1].r_split


def test_the_merge_reaches_further_once_the_detector_has_moved_closer(tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_FRAMES", 200)
    stills = (sample := Sample("P4")).stills(700)[0]
    owners = np.repeat(np.arange(700), stills.crystals["n_reflections"])
    lengths = np.linalg.norm(stills.reflections["hkl"] @ np.linalg.inv(sample.cell.basis).T, axis=1)
    seen = (owners >= 300) | (lengths < 1 / 4)
    stills.crystals["n_reflections"] = np.bincount(owners[seen])
    figures, mtz = settled(tmp_path, Intensities(stills.crystals, stills.reflections[seen]), sample.cell)
    assert mtz.resolution_high() < 2.55 and figures.resolution_a < 2.55


@pytest.mark.parametrize(("crystals", "stay"), [(300, 10), (60, 100)])
def test_a_crystal_that_stays_in_the_beam_does_not_agree_with_itself(crystals, stay):
    sample, random, count = Sample("P422"), np.random.default_rng(0), crystals * stay
    stills = sample.stills(crystals, unrelated=True)[0].take(np.arange(count) // stay)
    errors = Rotation.from_rotvec(random.normal(0, 0.05, (count, 3)), degrees=True).as_matrix()
    stills.crystals["frame"], stills.crystals["basis"] = np.arange(count), stills.crystals["basis"] @ errors
    stills.crystals["basis"][::2, 1:] *= -1  # Every other frame is indexed in an equivalent way.
    stills.reflections["hkl"][
        np.repeat(np.arange(count) % 2 == 0, stills.crystals["n_reflections"]), 1:
    ] *= -1
    figures = at_once(stills, sample.cell)
    assert abs(figures.overall.cc_half) < 0.1 and not figures.is_enough


@pytest.mark.parametrize("unrelated", [False, True])
@pytest.mark.parametrize(("crystals", "stay"), [(400, 1), (300, 10), (40, 200)])
def test_crystals_that_stay_show_no_difference_between_equal_tags_and_no_promise_in_noise(
    crystals, stay, unrelated
):
    sample, random = Sample("P422"), np.random.default_rng(0)
    stays = np.repeat(np.arange(crystals), random.geometric(1 / stay, crystals))
    stills, frames = sample.stills(crystals, unrelated=unrelated)[0].take(stays), np.arange(len(stays))
    errors = Rotation.from_rotvec(random.normal(0, 0.1, (len(stays), 3)), degrees=True).as_matrix()
    stills.crystals["basis"] = stills.crystals["basis"] @ errors
    stills.crystals["frame"], stills.crystals["tag"] = frames, frames // 100 % 2
    figures = at_once(stills, sample.cell)
    assert abs(figures.differences[0].sigmas) < 3
    if unrelated:
        assert not figures.is_enough and not any(resolution_a for _, resolution_a in figures.growth[1:])


def have_one_indexing(group, spans):
    stills = (sample := Sample(group)).stills(600)[0]
    references = [reference_from(stills.take(np.arange(*span)), sample.cell) for span in spans]
    return np.corrcoef([it.expected.mean(axis=0)[:1000] for it in references]).min() > 0.6


@pytest.mark.parametrize("group", ["P6", "P3"])
def test_a_data_set_keeps_its_indexing_while_it_grows(group, monkeypatch):
    monkeypatch.setattr("beamloop.science.merging.seed.MOST_OBSERVATIONS", 50_000)
    assert have_one_indexing(group, [(0, end) for end in range(200, 601, 50)])


@pytest.mark.parametrize("group", ["P6", "P3"])
def test_all_data_sets_of_a_sample_have_the_indexing_of_its_anchors(tmp_path, group):
    stills, columns = (sample := Sample(group)).stills(640)[0], []
    anchors = msgspec.msgpack.encode([stills.take(np.array([n])).to_bytes() for n in range(32)])
    for first in range(0, 441, 40):
        with closing(RunningMerge(tmp_path)) as merge:
            give(merge, stills.take(np.arange(first, first + 200)))
            ask = partial(merge.figures, sample.cell.text(), Question(Aim(), None, True))
            ask()
            merge.anchor([anchors])
            figures = ask()
        assert (figures.integrated, figures.broken) == (200, 0)
        (path := tmp_path / "merged.mtz").write_bytes(figures.mtz)
        columns.append({tuple(row[:3]): row[3] for row in np.array(gemmi.read_mtz_file(str(path)))})
    shared = set.intersection(*map(set, columns))
    assert np.corrcoef([[it[hkl] for hkl in shared] for it in columns]).min() > 0.75


def test_a_doubt_about_the_symmetry_is_not_blamed_on_the_aim():
    sample = Sample("P422")
    figures = at_once(sample.stills(1500)[0], replace(sample.cell, space_group=""))
    answer = _merged_answer("Enough.", SimpleNamespace(figures=figures, reason=""))
    assert not figures.is_enough and "symmetry is in doubt" in answer and "--space-group" in answer


def test_many_space_groups_that_are_asked_about_in_turn_are_all_merged(tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.refine.quality.running_merge.STEP_BYTES", 1)
    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_FRAMES", 50)
    questions = [
        Question(Aim(space_group=it), None, False) for it in ("P422", "P4212", "P4122", "P43212", "P4")
    ]
    with closing(RunningMerge(tmp_path)) as merge:
        give(merge, (sample := Sample("P422")).stills(300)[0])
        for _ in range(4):
            figures = [merge.figures(sample.cell.text(), it, questions) for it in questions]
    assert all(it.is_settled for it in figures)


def at_distances(sample, each, limits_a):
    stills = sample.stills(each * len(limits_a))[0]
    stills.crystals["resolution_a"] = np.repeat(limits_a, each)
    owners = np.repeat(np.arange(len(stills.crystals)), stills.crystals["n_reflections"])
    lengths = np.linalg.norm(stills.reflections["hkl"] @ np.linalg.inv(sample.cell.basis).T, axis=1)
    seen = lengths * stills.crystals["resolution_a"][owners] < 1.05
    stills.crystals["n_reflections"] = np.bincount(owners[seen])
    return Intensities(stills.crystals, stills.reflections[seen])


def test_the_order_of_three_distances_changes_neither_the_aim_nor_the_intensities(tmp_path, monkeypatch):
    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_FRAMES", 300)
    stills = at_distances(sample := Sample("P422"), 400, (4.5, 3.4, 2.6))
    figures, mtz = settled(tmp_path, stills, sample.cell)
    stills.crystals["frame"] = stills.crystals["frame"][::-1]
    other_figures, other_mtz = settled(tmp_path, stills, sample.cell)
    assert figures.aimed_resolution_a == other_figures.aimed_resolution_a == 3.4
    assert figures.resolution_a == pytest.approx(other_figures.resolution_a, abs=0.02)
    columns = [{tuple(row[:3]): row[3] for row in np.array(it)} for it in (mtz, other_mtz)]
    shared = set.intersection(*map(set, columns))
    assert np.corrcoef([[it[hkl] for hkl in shared] for it in columns]).min() > 0.99


def test_a_weak_beginning_does_not_leave_the_indexing_unresolved(monkeypatch):
    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_FRAMES", 400)
    stills = (sample := Sample("P4")).stills(1600)[0]
    weak = stills.reflections[: stills.starts[400]]
    weak["intensity"], weak["sigma"] = np.random.default_rng(0).normal(0, 8, len(weak)), 8
    assert at_once(stills, sample.cell).ambiguity == "resolved"
