"""The running merge, on stills whose true intensities are known, and on a real ambiguous set."""

from dataclasses import replace
from functools import cache

import gemmi
import msgspec
import numpy as np
import pytest

from beamloop.errors import InputError
from beamloop.model.completeness import Aim
from beamloop.science.cell import Cell, read_cell
from beamloop.science.indexing import Indexer
from beamloop.science.integration import Integrator, Intensities
from beamloop.science.merging import Merge, Reference, SeedChoice, mtz_bytes, quality, reference_from
from beamloop.science.merging import seed as seeds
from beamloop.science.merging.merge import Merged
from beamloop.science.pixels import MASKED
from beamloop.science.reducer import Reducer
from beamloop.sim.physics.camera import Camera
from beamloop.sim.physics.truth import Truth
from beamloop.sim.scenario import parse_scenario
from tests.science.stills import Sample, stream_intensities

sample_of = cache(Sample)


def merged(intensities, cell, space_group="", seed=None):
    merge = Merge(reference_from(seed or intensities, cell, space_group))
    return merge, merge.add(intensities)


def first(intensities, count):
    return intensities.take(np.arange(count))


@pytest.mark.parametrize("group", ["P4", "P6", "P3", "I23", "C222"])
def test_the_indexing_ambiguity_is_resolved_and_each_scale_and_b_found(group):
    sample = sample_of(group)
    stills, labellings, scales, b_a2 = sample.stills(600)
    merge, fits = merged(stills, sample.cell, seed=first(stills, 200))
    assert len(set(labellings)) > 1 and sample.share_right(merge, fits, labellings) >= 0.98
    assert np.std(np.log(fits["scale"] / scales)) < 0.15 and np.std(fits["b_a2"] - b_a2) < 3.5
    figures = quality(merge)
    assert (figures.ambiguity, figures.symmetry_advice, figures.crystals) == ("resolved", "", 600)
    assert figures.is_enough == (group != "P3")  # Its multiplicity is half that of P6.


def test_the_real_cpv_stream_is_resolved(shared):
    stills = stream_intensities(shared / "data/streams/cpv_cspad.stream.gz")
    cell, choices = read_cell(shared / "data/cell/cpv.cell"), []
    for turn in (
        (1, 1, 1),
        (-1, -1, 1),
    ):  # Half a turn about the beam gives other halves, so another reference.
        stills.crystals["basis"] *= turn
        merge, fits = merged(stills, cell, "I23")
        assert merge.reference.ambiguity == "resolved" and not quality(merge).is_enough
        choices.append(fits["labelling"])
    assert 0.35 < choices[0].mean() < 0.65 and abs((choices[0] == choices[1]).mean() - 0.5) > 0.38
    assert "I 2 3" in reference_from(stills, cell, "I432").symmetry_advice


def test_a_faint_signal_in_part_of_the_real_cpv_stream_does_not_doubt_its_true_group(shared):
    stills = stream_intensities(shared / "data/streams/cpv_cspad.stream.gz")
    some = np.sort(np.random.default_rng(5).choice(len(stills.crystals), 200, replace=False))
    reference = reference_from(stills.take(some), read_cell(shared / "data/cell/cpv.cell"), "I23")
    assert "lack the symmetry" not in reference.symmetry_advice


def state_of(merge):
    return {tag: (merge.sums[tag].tobytes(), merge.tallies[tag].tobytes()) for tag in merge.sums}


def test_the_merge_depends_on_neither_the_order_nor_the_split_nor_what_was_removed():
    sample, random = sample_of("P4"), np.random.default_rng(0)
    stills = sample.stills(300, tags=(0, 1))[0]
    whole, _ = merged(stills, sample.cell)
    disordered = stills.take(np.concatenate([random.permutation(300), random.integers(300, size=40)]))
    sent = msgspec.msgpack.encode(reference_from(disordered, sample.cell))
    reference, total = msgspec.msgpack.decode(sent, type=Reference), Merge(whole.reference)
    for own in np.array_split(random.permutation(300), 3):
        part = Merge(reference)
        for batch in np.array_split(own, 7):
            part.add(stills.take(batch))
        total.absorb(part)
    total.add(others := sample.stills(50, tags=(1, 2))[0])
    (removed := Merge(reference)).add(others)
    total.remove(removed)
    assert state_of(total) == state_of(whole) and quality(total) == quality(whole)
    assert mtz_bytes(total) == mtz_bytes(whole) and quality(total).crystals == 300


def test_merges_that_cannot_be_combined_are_refused_unchanged():
    sample = sample_of("P4")
    stills = sample.stills(100)[0]
    merge, _ = merged(first(stills, 60), sample.cell)
    before, (other, _) = state_of(merge), merged(stills.take(np.arange(60, 100)), sample.cell)
    for combine in merge.absorb, merge.remove:
        with pytest.raises(InputError, match="different references"):
            combine(other)
    assert state_of(merge) == before


def test_a_seed_is_said_to_stay_only_if_choosing_again_gives_the_same(monkeypatch):
    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_FRAMES", 100)
    random, count = np.random.default_rng(0), 6000
    frames = np.argsort(np.arange(count) + random.exponential(20, count))
    reaches, runs = (
        (0.3 + 0.1 * (frames > 4300) + 0.1 * (frames > 5500) + random.normal(0, 0.004, count)).astype("f4"),
        frames // 1000,
    )
    choice, choices = SeedChoice(runs[:10], frames[:10], reaches[:10]), 0
    for end in range(20, count + 1, 10):
        afresh = SeedChoice(runs[:end], frames[:end], reaches[:end])
        if not choice.stays_with(runs[end - 10 : end], frames[end - 10 : end], reaches[end - 10 : end]):
            choice, choices = afresh, choices + 1
        assert choice.places.tolist() == afresh.places.tolist()
    assert len(choice.places) == 300 and choices < count / 10 / 4


def test_a_seed_of_large_crystals_is_cut_short_whatever_its_order(monkeypatch):
    sample = sample_of("P4")
    stills = sample.stills(200)[0]
    monkeypatch.setattr(seeds, "MOST_OBSERVATIONS", len(stills.reflections) // 2)
    one, other = (reference_from(stills.take(np.arange(200)[::step]), sample.cell) for step in (1, -1))
    assert one == other and 90 < one.seed_crystals < 110 and one.ambiguity == "resolved"


def test_the_seed_depends_only_on_the_set_and_changes_seldom(monkeypatch):
    random, runs, frames = np.random.default_rng(0), np.arange(40_000) // 9000, np.arange(40_000) % 9000 * 3

    def seed(count):
        order = random.permutation(count)
        return set(order[SeedChoice(runs[order], frames[order]).places].tolist())

    assert seed(500) == set(range(500)) and seed(2000) == seed(3999) == set(range(2000))
    for first, last in (4000, 7999), (8000, 15_999), (16_000, 31_999), (32_000, 40_000):
        assert seed(first - 1) != seed(first) == seed(last)
        assert len(seed(first)) == 2000 and max(seed(first)) > first - 1000

    monkeypatch.setattr("beamloop.science.merging.seed_choice.SEED_GROWTH", 8)
    assert seed(500) == set(range(500)) and seed(2000) == seed(15_999) == set(range(2000))
    assert seed(16_000) == seed(40_000) and len(seed(16_000)) == 2000 and max(seed(16_000)) > 15_000


@pytest.mark.parametrize("group", ["P4", "P422"])
def test_unrelated_intensities_are_never_enough(group):
    sample = sample_of(group)
    stills = sample.stills(6000, unrelated=True)[0]
    figures = quality(merged(stills, sample.cell, seed=first(stills, 100))[0])
    assert figures.overall.completeness > 0.99 and figures.overall.multiplicity > 100
    assert abs(figures.overall.cc_half) < 0.06 and figures.resolution_a is None and not figures.is_enough
    assert [resolution_a for _, resolution_a in figures.growth] == [None] * 5


def test_a_sharp_ring_in_unrelated_intensities_is_no_evidence_of_symmetry():
    sample = sample_of("P4")
    stills = sample.stills(1000, unrelated=True)[0]
    lengths = np.linalg.norm(stills.reflections["hkl"] @ np.linalg.inv(sample.cell.basis).T, axis=1)
    stills.reflections["intensity"] *= 1 + np.sin(1500 * lengths**2) / 2
    figures = quality(merged(stills, sample.cell)[0])
    assert figures.resolution_a is None and "more symmetry" not in figures.symmetry_advice


def test_the_resolution_and_its_growth_foretell_what_more_crystals_give():
    sample = sample_of("P422", 2.0, 40.0)
    stills = sample.stills(3200, noise=40.0)[0]
    early, late = (quality(merged(first(stills, count), sample.cell)[0]) for count in (400, 3200))
    assert not early.signal_at_edge and late.resolution_a < early.resolution_a - 0.3
    assert late.resolution_a <= early.growth[-1][1] < early.resolution_a - 0.1
    assert early.growth[0][1] > early.growth[1][1] == early.resolution_a
    for shell in early.shells:
        if abs(shell.d_min_a - early.resolution_a) > 0.25:
            assert (shell.cc_half > 0.3) == (shell.d_min_a > early.resolution_a)


def test_the_mtz_file_has_the_true_intensities_with_honest_sigmas(tmp_path):
    sample = sample_of("P212121")
    stills = sample.stills(800)[0]
    merge, _ = merged(stills, sample.cell)
    (path := tmp_path / "merged.mtz").write_bytes(mtz_bytes(merge))
    mtz = gemmi.read_mtz_file(str(path))
    assert mtz.spacegroup.hm == "P 21 21 21" and mtz.cell.parameters == sample.cell.parameters
    truth = dict(zip(map(tuple, sample.unique.tolist()), sample.truth(), strict=True))
    true = np.array([truth[each] for each in map(tuple, mtz.make_miller_array().tolist())])
    measured, sigmas = (mtz.column_with_label(label).array for label in ("IMEAN", "SIGIMEAN"))
    fall = np.polyfit(
        squares := mtz.make_1_d2_array(), np.log(abs(measured) / true), 1, w=abs(measured) / sigmas
    )
    true *= np.exp(np.polyval(fall, squares))
    assert -2 * fall[0] == pytest.approx(sample.b_a2, abs=2) and np.corrcoef(true, measured)[0, 1] > 0.99
    assert np.std((measured - true) / sigmas) == pytest.approx(1, abs=0.2)
    figures = quality(merge)
    assert figures.overall.completeness == pytest.approx(len(true) / len(truth), abs=0.003)
    assert figures.overall.multiplicity == pytest.approx(mtz.column_with_label("N").array.mean(), abs=0.01)
    assert (
        not quality(merge, Aim(resolution_a=2.0)).is_enough
        and quality(merge, Aim(resolution_a=3.0)).is_enough
    )


def test_polarisation_is_corrected():
    sample = sample_of("P422")
    stills, errors = sample.stills(300, noise=1.0)[0], []
    for polarisation in 1.0, 0.5, 0.0:
        (merge := Merge(reference_from(stills, sample.cell, polarisation=polarisation))).add(stills)
        errors.append(quality(merge).shells[-1].r_split)
    assert errors == sorted(set(errors))


def test_wild_measurements_and_crystals_spoil_nothing():
    sample = sample_of("P422")
    stills = sample.stills(400)[0]
    clean = quality(merged(stills, sample.cell)[0])
    stills.reflections["intensity"][::5000], stills.reflections["intensity"][7::5000] = 1e6, np.nan
    stills.reflections["hkl"][11::5000], stills.reflections["sigma"][13::5000] = 30_000, 0
    stills.crystals["basis"][0], stills.crystals["photon_ev"][1] = 0, 0
    stills.reflections["intensity"][stills.starts[2] : stills.starts[3]] = 0
    figures = quality(merged(stills, sample.cell)[0])
    assert (figures.crystals, figures.rejected) == (397, 3)
    assert all(a.cc_half > b.cc_half - 0.02 for a, b in zip(figures.shells, clean.shells, strict=True))


@pytest.mark.parametrize("count", [1, 3])
def test_the_first_crystals_give_figures_that_can_be_sent(count):
    sample = sample_of("P4")
    merge, _ = merged(sample.stills(count)[0], sample.cell)
    for figures in (
        quality(merge),
        quality(merge, tag=5),
        quality(Merge(merge.reference), Aim(resolution_a=100)),
    ):
        assert msgspec.json.decode(msgspec.json.encode(figures), type=type(figures)) == figures
        assert not figures.is_enough and figures.resolution_a is None
    with pytest.raises(InputError, match="nothing to merge"):
        reference_from(Intensities.joined([]), sample.cell)


def test_a_difference_between_tags_is_found_and_equal_tags_show_none_however_often_one_looks():
    sample = sample_of("P422")
    (found,) = quality(merged(sample.stills(1500, tags=(0, 1), change=0.1)[0], sample.cell)[0]).differences
    assert found.has_signal and found.cc > 5 * found.shuffled_cc and sum(found.crystals) == 1500
    for seed, tags in enumerate([(0, 1), (0, 0, 0, 0, 0, 0, 1), (0,) * 16 + (1,) * 16]):
        stills = sample.stills(1500, seed, tags=tags)[0]
        light = np.repeat(stills.crystals["tag"] == 1, stills.crystals["n_reflections"])
        stills.reflections["intensity"][light] *= 0.5  # A weaker beam is no change of structure.
        merge = Merge(reference_from(first(stills, 200), sample.cell))
        for batch in np.array_split(np.arange(1500), 25):
            merge.add(stills.take(batch))
            assert not any(each.has_signal for each in quality(merge).differences)


@pytest.mark.parametrize(
    ("true", "given", "wanted"),
    [
        ("P4", "P422", "P 4,"),
        ("P422", "P4", "P 4 2 2,"),
        ("P6", "P622", "P 6,"),
        ("P6", "", "P 6,"),
        ("P3", "P6", "P 3,"),
    ],
)
def test_a_space_group_that_the_intensities_contradict_gets_the_right_one_named(true, given, wanted):
    sample = sample_of(true)
    figures = quality(merged(sample.stills(1200)[0], replace(sample.cell, space_group=""), given)[0])
    assert f"--space-group: {wanted}" in figures.symmetry_advice and not figures.is_enough


def test_an_orthorhombic_cell_that_was_taken_for_tetragonal_gets_the_right_group_named():
    figures = quality(merged(sample_of("P222").stills(600)[0], sample_of("P422").cell)[0])
    assert "--space-group: P 2 2 2," in figures.symmetry_advice and not figures.is_enough


@pytest.mark.parametrize(
    ("true", "taken_for", "wanted"),
    [
        ("P21", "P222", "P 1 2 1,"),
        ("P112", "P4", "P 1 1 2,"),
        ("P1", "P3", "P 1,"),
    ],
)
def test_a_cell_that_was_taken_for_a_higher_lattice_gets_the_right_group_named(true, taken_for, wanted):
    sample = sample_of(true)
    reference = reference_from(
        sample.stills(200)[0], Cell.from_space_group(sample.cell.parameters, taken_for)
    )
    assert f"--space-group: {wanted}" in reference.symmetry_advice


def test_a_tetragonal_cell_that_was_taken_for_cubic_is_doubted():
    """Its fourfold axis may settle on any edge, and space groups have names only for one along c."""
    figures = quality(merged(sample_of("P4212").stills(200)[0], sample_of("P432").cell, "P23")[0])
    assert "lack the symmetry of P 2 3" in figures.symmetry_advice and not figures.is_enough


@pytest.mark.parametrize("group", ["P622", "P432"])
def test_few_crystals_of_a_high_symmetry_do_not_feign_a_lower_one(group):
    sample = sample_of(group)
    for seed in range(4):
        assert not reference_from(sample.stills(120, seed)[0], sample.cell).symmetry_advice


def test_a_missing_or_impossible_space_group_says_what_to_give():
    sample = sample_of("P4")
    stills, cell = sample.stills(200)[0], replace(sample.cell, space_group="")
    figures = quality(merged(stills, cell)[0])
    assert figures.symmetry_assumed and "--space-group: P 4," in figures.symmetry_advice
    for wrong, words in ("P6", "does not fit the cell"), ("lysozyme", "Write it like"):
        with pytest.raises(InputError, match=words):
            reference_from(stills, cell, wrong)


def test_the_simulators_frames_merge_to_its_structure_factors():
    scenario = parse_scenario("""
        detector = { shape = [512, 512], pixel_mm = 0.25 }
        sample = { hit_prob = 0.9, index_ok = [1, 1], all_reflections = true, d_min_a = 2.5 }
    """)
    camera, cell = Camera(Truth(scenario), 1), Cell.from_space_group(scenario.sample.cell, "P43212")
    geometry, indexer, parts = camera.sensor.geometry, Indexer(cell), []
    reducer, integrator = Reducer(geometry, mask=camera.sensor.mask), Integrator(geometry, cell)
    for row in camera.truth.frames(0, 250)[:, None]:
        counts = camera.photons(row)
        (peaks,) = reducer.find_peaks(counts)
        crystals = indexer.records(geometry.q(peaks["fs"], peaks["ss"]))
        parts.append(
            integrator.integrate(
                np.where(counts[0] < 0, MASKED, counts[0]), peaks, crystals, frame=row["frame"][0]
            )
        )
    merge, _ = merged(Intensities.joined(parts), cell)
    uniques, values = merge.reference.uniques, Merged.of(merge.total()[0].sum(axis=0))
    strong = (uniques.squares < 1 / 3.5**2) & (values.counts > 2)
    assert strong.sum() > 1000
    assert np.corrcoef(values.relative[strong], camera.intensities(uniques.hkl[strong]))[0, 1] > 0.97
