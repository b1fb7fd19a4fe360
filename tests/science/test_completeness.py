import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.spatial.transform import Rotation

from beamloop import Indexer
from beamloop.errors import InputError
from beamloop.model.completeness import Aim
from beamloop.refine.predicting import ORIENTED
from beamloop.science.cell import Cell, parse_cell
from beamloop.science.completeness import reflections
from beamloop.science.completeness.predict import Exposed, predict
from beamloop.science.completeness.reflections import symmetry_of
from beamloop.science.geometry import tiled_geometry
from beamloop.sim.physics.sensor import Sensor
from beamloop.sim.scenario import Detector, Sample, Scenario
from tests.science.direct_count import direct_count, true_crystals

LYSOZYME = Cell.from_space_group((79.1, 79.1, 38.0, 90, 90, 90), "P43212")
GEOMETRY = tiled_geometry((512, 512), 0.4, 100.0, 9500.0, (1, 1))
SCENARIO = Scenario(duration_s=3600, detector=Detector(shape=(512, 512), pixel_mm=0.2, rate_hz=100))


def oriented(bases, resolutions_a, photon_ev=9500.0):
    crystals = np.zeros(len(bases), ORIENTED)
    crystals["basis"], crystals["resolution_a"], crystals["photon_ev"] = bases, resolutions_a, photon_ev
    return crystals


def at_random(count, cell=LYSOZYME, seed=0):
    return oriented(cell.basis @ Rotation.random(count, np.random.default_rng(seed)).as_matrix(), 2.5)


def predicted(crystals, total=0, cell=LYSOZYME, **aim):
    return predict(cell, [Exposed(crystals, GEOMETRY)], total, Aim(**aim), 5e-4)


@pytest.mark.parametrize(
    ("parameters", "group"),
    [
        ((79.1, 79.1, 38.0, 90, 90, 90), "P43212"),
        ((75.0, 48.0, 55.0, 90, 105, 90), "C2"),
        ((62.0, 62.0, 70.0, 90, 90, 120), "P63"),
        ((80.0, 80.0, 60.0, 90, 90, 120), "H3"),
        ((85.0, 85.0, 85.0, 90, 90, 90), "I213"),
    ],
)
def test_the_indexed_orientations_predict_what_the_truth_gives(parameters, group):
    scenario = replace(SCENARIO, sample=Sample(cell=parameters, space_group=group, d_min_a=2.8))
    cell, geometry = Cell.from_space_group(parameters, group), Sensor(scenario).geometry
    truth, indexer = true_crystals(scenario, 150), Indexer(cell)
    found = [crystal for _, q, _ in truth for crystal in indexer.index(q)[:1]]
    crystals = oriented([it.basis for it in found], [it.resolution_a for it in found], geometry.photon_ev)
    answer = predict(cell, [Exposed(crystals, geometry, scenario.instrument.distance_mm)], 0, Aim(), 5e-4)
    sizes, complete, multiple = np.array(direct_count(truth, scenario, answer, geometry.bad_pixels())).T
    assert answer.overall.reflections == sizes.sum() and 0.3 < answer.overall.completeness < 0.995
    assert answer.overall.completeness == pytest.approx(np.average(complete, weights=sizes), abs=0.03)
    assert [it.multiplicity for it in answer.shells] == pytest.approx(multiple, rel=0.05)
    # Where the labelling is open, chance decides which of two reflections a crystal meets.
    slack = 0.03 if answer.indexing_choices == 1 else 0.08
    assert [it.completeness for it in answer.shells] == pytest.approx(complete, abs=slack)


def test_edges_gaps_and_each_distance_count():
    scenario = replace(SCENARIO, sample=Sample(d_min_a=2.0))
    truth = [(basis, q, 2.0) for basis, q, _ in true_crystals(scenario, 60)]
    geometry = Sensor(scenario).geometry
    geometry = dataclasses.replace(
        geometry, panels=tuple(dataclasses.replace(it, masked_edge=12) for it in geometry.panels)
    )
    crystals = oriented([it[0] for it in truth], 2.0, geometry.photon_ev)
    exposed = [Exposed(crystals[:30], geometry, 70.0), Exposed(crystals[30:], geometry, 140.0)]
    answer, multiple = predict(LYSOZYME, exposed, 0, Aim(resolution_a=2.2), 5e-4), 0
    for part, distance_mm in ((truth[:30], 70.0), (truth[30:], 140.0)):
        there = replace(scenario, instrument=replace(scenario.instrument, distance_mm=distance_mm))
        multiple += np.array(direct_count(part, there, answer, geometry.bad_pixels()))[:, 2]
    assert [it.multiplicity for it in answer.shells] == pytest.approx(multiple, rel=0.02)


@pytest.mark.parametrize("repeats", [1, 4])
def test_the_crystals_that_it_asks_for_are_about_enough(repeats):
    crystals = at_random(3000).repeat(repeats)
    early = predicted(crystals[: 128 * repeats], multiplicity=0, completeness=0.99)
    assert early.outlook == "rising" and early.crystals_needed > 2 * early.crystals
    later = predicted(crystals[: early.crystals_needed])
    assert 0.98 < min(shell.completeness for shell in later.shells) < 0.997


def test_a_sample_of_the_crystals_stands_for_all():
    crystals = at_random(800)
    whole, scaled = predicted(crystals), predicted(crystals[::4], 800)
    assert (scaled.crystals, scaled.crystals_used) == (800, 200)
    assert scaled.overall.completeness == pytest.approx(whole.overall.completeness, abs=0.01)
    assert scaled.overall.multiplicity == pytest.approx(whole.overall.multiplicity, rel=0.02)


def test_a_preferred_orientation_levels_off():
    random = np.random.default_rng(1)
    about_beam = Rotation.from_euler("z", random.uniform(0, 7, (6000, 1)))
    turns = (about_beam * Rotation.from_rotvec(random.normal(0, np.radians(5), (6000, 3)))).as_matrix()
    flat = predicted(crystals := oriented(LYSOZYME.basis @ turns.mT, 2.5))
    shift = predicted(crystals, 200_000_000)
    assert shift.outlook == "levelled_off" and shift.overall.completeness < flat.overall.completeness + 0.03
    assert (flat.outlook, flat.crystals_needed) == ("levelled_off", None)
    assert flat.growth[-1][1] < min(0.8, flat.growth[31][1] + 0.04)
    assert predicted(at_random(6000)).outlook == "enough"


def test_a_shell_that_the_detector_has_been_moved_away_from_is_out_of_reach():
    def after_moving_to(distance_mm):
        exposed = [
            Exposed(at_random(60), GEOMETRY, 100.0),
            Exposed(at_random(40, seed=1), GEOMETRY, distance_mm),
        ]
        return predict(LYSOZYME, exposed, 0, Aim(resolution_a=2.6, multiplicity=50), 5e-4)

    near, further, far = map(after_moving_to, (100.0, 220.0, 400.0))
    assert near.outlook == further.outlook == "rising"
    assert further.crystals_needed > 2 * near.crystals_needed
    assert (far.outlook, far.crystals_needed) == ("out_of_reach", None)


def test_no_number_of_crystals_is_given_that_a_preferred_orientation_could_double():
    def asked_for(count, seed):
        random = np.random.default_rng(seed)
        tilts = Rotation.from_rotvec(random.normal(0, np.radians(25), (count, 3)) * [1, 1, 0])
        turns = (tilts * Rotation.from_euler("z", random.uniform(0, 7, (count, 1)))).as_matrix()
        exposed = [Exposed(oriented(LYSOZYME.basis @ turns.mT, 2.9), GEOMETRY)]
        return predict(LYSOZYME, exposed, 0, Aim(resolution_a=3.1, multiplicity=1), 1e-4)

    assert asked_for(1600, 99).outlook == "rising"
    early = [asked_for(100, seed) for seed in range(12)]
    assert all(it.outlook == "rising" and (it.crystals_needed or 1e9) > 1600 for it in early)
    assert asked_for(1600, 99).crystals_needed == pytest.approx(3000, rel=0.5)


def test_a_point_group_is_not_read_as_the_number_of_a_space_group():
    cell = Cell.from_space_group((85.0, 85.0, 85.0, 90, 90, 90), "I23")
    with pytest.raises(InputError, match="such as I23"):
        symmetry_of(cell, "23")
    assert symmetry_of(cell, "197").name == "I 2 3"


def test_a_shell_beyond_every_crystal_is_out_of_reach():
    answer = predicted(at_random(300), resolution_a=2.0)
    assert (answer.outlook, answer.crystals_needed, answer.shells[-1].completeness) == (
        "out_of_reach",
        None,
        0,
    )


def test_a_large_cell_is_judged_by_a_sample_of_its_reflections(monkeypatch):
    cell = Cell.from_space_group((150, 160, 170, 90, 90, 90), "I222")
    whole = predicted(crystals := at_random(200, cell), cell=cell, resolution_a=2.8)
    monkeypatch.setattr(reflections, "MAX_POINTS", 1_000_000)
    some = predicted(crystals, cell=cell, resolution_a=2.8)
    assert some.overall.completeness == pytest.approx(whole.overall.completeness, abs=0.02)
    assert some.overall.reflections == pytest.approx(whole.overall.reflections, rel=0.05)


@pytest.mark.parametrize(
    ("cell", "name", "order", "choices"),
    [
        (Cell(40, 50, 60, 80, 85, 95), "-1", 2, 1),
        (Cell(40, 50, 60, 90, 100, 90, "monoclinic", "C", "b"), "2/m", 4, 1),
        (Cell(40, 79, 79, 90, 90, 90, "tetragonal", "I", "a"), "4/m", 8, 2),
        (Cell(62, 62, 110, 90, 90, 120, "hexagonal", "P", "c"), "-3", 6, 4),
        (Cell(62, 62, 110, 90, 90, 120, "hexagonal", "H", "c"), "-3", 6, 2),
        (Cell(50, 50, 50, 80, 80, 80, "rhombohedral", "R"), "-3", 6, 2),
        (Cell(103, 103, 103, 90, 90, 90, "cubic", "I"), "m-3", 24, 2),
    ],
)
def test_without_a_space_group_the_lowest_symmetry_is_assumed(cell, name, order, choices):
    symmetry = symmetry_of(cell)
    assert (symmetry.name, len(symmetry.rotations), len(symmetry.of_lattice)) == (
        name,
        order,
        order * choices,
    )
    assert {it.tobytes() for it in symmetry.rotations} <= {it.tobytes() for it in symmetry.of_lattice}


def test_a_space_group_comes_from_a_pdb_file_a_comment_or_the_question():
    pdb = parse_cell("CRYST1   79.100   79.100   38.000  90.00  90.00  90.00 P 43 21 2     8")
    assert symmetry_of(parse_cell(pdb.text())).name == "P 43 21 2"
    plain = dataclasses.replace(pdb, space_group="").text()
    assert symmetry_of(parse_cell(plain + "# Space group = p41212 \r\n")).name == "P 41 21 2"
    assert symmetry_of(pdb, "P1").name == "P 1"
    for wrong in ("P63", "I422", "P23", "nonsense", "P4₃"):
        with pytest.raises(InputError, match="space group"):
            symmetry_of(pdb, wrong)


def test_a_mask_file_hides_its_reflections():
    crystals, mask = at_random(200), np.zeros(GEOMETRY.shape, bool)
    mask[:256] = True
    masked = predict(LYSOZYME, [Exposed(crystals, GEOMETRY, mask=mask)], 0, Aim(), 5e-4)
    assert masked.overall.multiplicity == pytest.approx(
        predicted(crystals).overall.multiplicity / 2, rel=0.05
    )
