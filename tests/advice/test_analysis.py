"""From a sample of hits to advice, on a detector of several panels."""

import numpy as np
import pytest

from beamloop.advice.answering import answer
from beamloop.advice.question import Question, hits_to_check
from beamloop.advice.wording import with_words
from beamloop.model.results import Advice, GeometryAdvice, Measured
from beamloop.science.cell import Cell, parse_cell
from beamloop.science.geometry import parse_geometry, tiled_geometry
from beamloop.science.geometry.layout import EV_ANGSTROM
from beamloop.science.geometry.shifting import shifted
from tests.science import patterns

TRUE = tiled_geometry((1024, 1024), 0.15, 100.0, EV_ANGSTROM / patterns.WAVELENGTH_A, (4, 2))
CELL = Cell.from_space_group((79.1, 79.1, 38, 90, 90, 90), "P43212")
OTHER = Cell.from_space_group((61, 72, 104, 90, 90, 90), "P212121")


def advise(forms, given, shift_mm=(0, 0, 0), found_before=None, standing=None, seed=1):
    """A form of None has no lattice. The geometry is told with its panels shifted."""
    random, told, hits = np.random.default_rng(seed), shifted(TRUE, shift_mm), []
    for cell in random.permutation(np.array(forms, object)):
        q = patterns.crystal(random, cell, 45, 2.5, 0.002)[0] if cell else patterns.scattered(random, 45)
        fs, ss = TRUE.pixels(q)
        hits.append(told.q(fs[np.isfinite(fs)], ss[np.isfinite(fs)]).astype(np.float32))
    blank = Advice(0, "basis", len(hits), len(hits))
    return answer(Question(blank, hits, told, given.text() if given else "", found_before, standing))


def conditions(advice):
    return [warning.partition(":")[0] for warning in advice.warnings]


def test_a_right_geometry_is_offered_nothing_and_no_cell_is_sought():
    advice, searched, _ = advise([CELL] * 40 + [None] * 20, CELL)
    assert (advice.offer, advice.warnings, searched) == (None, (), None)
    assert advice.summary.endswith("needs no correction.")


def test_a_nearly_symmetric_cell_is_said_to_leave_the_axes_in_doubt():
    cell = Cell.from_space_group((78.8, 79.1, 38, 90, 90, 90), "P212121")
    assert "axes may be swapped" in advise([cell] * 30, cell).advice.summary


def test_the_offer_puts_every_panel_back():
    advice = advise([CELL] * 60, CELL, error := (1.5, -1.2, 3.0)).advice
    assert conditions(advice) == ["geometry"] and "nearer" in advice.warnings[0]
    assert (advice.geometry.centre_x_px.value, advice.geometry.centre_y_px.value) == pytest.approx(
        (10, -8), abs=0.2
    )
    corrected = parse_geometry(shifted(shifted(TRUE, error), advice.offer.shift_mm).text())
    for panel, true in zip(corrected.panels, TRUE.panels, strict=True):
        assert panel.corner == pytest.approx(true.corner, abs=0.2) and abs(panel.offset_m) < 2e-4


def test_a_cell_that_does_not_fit_is_replaced():
    advice = advise([CELL] * 40, OTHER).advice
    assert conditions(advice) == ["cell"] and advice.offer.shift_mm is None
    assert patterns.is_same_lattice(parse_cell(advice.offer.cell), CELL)
    assert "The true one may be lower" in advice.summary


def test_a_second_form_is_named_and_not_sought_again():
    advice, searched, _ = advise(forms := [CELL] * 40 + [OTHER] * 20, CELL)
    assert conditions(advice) == ["second_cell"] and advice.offer is None
    assert patterns.is_same_lattice(parse_cell(advice.other_forms[0].file), OTHER)
    assert advise(forms, CELL, found_before=searched)[:2] == (advice, None)


def test_peaks_without_a_lattice_get_no_cell():
    advice = advise([None] * 25, None).advice
    assert (advice.cell, advice.offer, advice.geometry, conditions(advice)) == (None, None, None, ["no cell"])
    assert "They may be blanks" in advice.summary


@pytest.mark.parametrize(("unsure", "condition"), [(True, "distance or cell"), (False, "cell")])
def test_it_says_whether_distance_and_cell_can_be_told_apart(unsure, condition):
    found = GeometryAdvice(*[Measured(0.0, 0.1)] * 3, False, False, 1.02, unsure)
    assert conditions(with_words(Advice(0, "", 9, 9, geometry=found), has_cell=True)) == [condition]


USUAL = [CELL] * 18 + [None] * 12


@pytest.mark.parametrize("error_mm", [(0, 0, 0), (1.5, -1.2, 3.0)])
def test_advice_goes_on_holding_while_nothing_changes(error_mm):
    advice = advise(USUAL * 3, CELL, error_mm).advice
    for seed in range(2, 12):
        assert advise(USUAL, CELL, error_mm, standing=advice, seed=seed).advice == advice


@pytest.mark.parametrize(
    ("before_mm", "after_mm"),
    [
        ((0, 0, 0), (0.75, -0.45, 0)),
        ((0, 0, 0), (0.15, 0, 0)),
        ((0, 0, 0), (0, 0, 3.0)),
        ((1.5, -1.2, 0), (0, 0, 0)),
        ((1.5, -1.2, 0), (-1.5, 0, 0)),
    ],
    ids=["six pixels", "one pixel", "distance", "back again", "from wrong to wrong"],
)
def test_advice_no_longer_holds_once_the_beam_has_jumped(before_mm, after_mm):
    advice = advise(USUAL * 3, CELL, before_mm).advice
    assert advise(USUAL, CELL, after_mm, standing=advice, seed=2).advice is None


@pytest.mark.parametrize("crystals", [7, 18])
def test_a_check_tells_a_jump_from_none_where_few_hits_index(crystals):
    forms = [CELL] * crystals + [None] * (100 - crystals)
    advice = advise(forms, CELL).advice
    for seed in range(2, 5):
        newest = list(np.random.default_rng(seed).choice(np.array(forms, object), hits_to_check(advice)))
        assert advise(newest, CELL, standing=advice, seed=seed).advice == advice
        assert advise(newest, CELL, (1.5, -1.2, 0), standing=advice, seed=seed).advice is None


def test_advice_that_found_no_lattice_no_longer_holds_once_crystals_come():
    advice = advise([None] * 40, CELL).advice
    assert advise([None] * 30, CELL, standing=advice, seed=2).advice == advice
    assert advise(USUAL, CELL, standing=advice, seed=2).advice is None
