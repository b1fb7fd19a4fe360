"""From a sample of hits to advice. It takes seconds of CPU, so it runs in a background process."""

import time
from collections.abc import Sequence

import msgspec
import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from beamloop.advice.question import Answer, Question
from beamloop.advice.recheck import still_holds
from beamloop.advice.wording import with_words
from beamloop.model.indexing import Reindex
from beamloop.model.results import Advice, Form, GeometryAdvice, Measured, UnitCell
from beamloop.science.cell import Cell, parse_cell
from beamloop.science.cell_search import find_cells
from beamloop.science.geometry import Geometry
from beamloop.science.geometry.layout import EV_ANGSTROM
from beamloop.science.geometry_refinement import GeometryEstimate, Pattern, estimate_geometry
from beamloop.science.geometry_refinement.pattern import BEAM, NO_SHIFT, index_all, without
from beamloop.science.indexing import Indexer
from beamloop.science.indexing.lattice import Lattice

HITS_TO_SEARCH = 100
LEAST_FORM_SHARE, FEWEST_OF_A_FORM = 0.06, 4  # Of the sample, for another form.
# A cell that indexes less of the sample than this, wherever the detector is put, may be the wrong one.
FITTING_SHARE = 0.1


def analyse(question: Question) -> Answer:
    began_s = time.process_time()
    analysis = _Analysis(question)
    if standing := question.standing:
        return Answer(standing if analysis.confirms(standing) else None, None, time.process_time() - began_s)
    axes_in_doubt = bool(question.cell) and len(Lattice(parse_cell(question.cell)).tables.relabellings) > 0
    advice = with_words(analysis.advice(), has_cell=bool(question.cell), axes_in_doubt=axes_in_doubt)
    return Answer(advice, analysis.searched, time.process_time() - began_s)


class _Analysis:
    """Geometry comes first, since a wrong one makes every crystal look like another form."""

    def __init__(self, question: Question) -> None:
        self.searched: tuple[str, ...] | None = None
        self._question = question
        self._patterns = patterns_of(question.q, question.geometry)
        self._pixel_mm = 1000 / question.geometry.panels[0].pixels_per_m

    def confirms(self, standing: Advice) -> bool:
        cell = parse_cell(standing.cell.file if standing.cell else self._question.cell)
        return still_holds(standing, self._patterns, cell, self._pixel_mm)

    def advice(self) -> Advice:
        advice, text = self._question.blank, self._question.cell
        cell = given = parse_cell(text) if text else None
        estimate = self._estimate(given) if given else None
        advice = replace(advice, indexed=estimate.indexed_before if estimate else 0)
        others: list[Cell] | None = None
        found = self._cells(self._patterns, ()) if _indexed(estimate) < FITTING_SHARE * advice.hits else []
        if found and _indexed(better := self._estimate(found[0])) > 2 * _indexed(estimate):
            cell, estimate, others = found[0], better, found[1:]
        if cell is None or estimate is None:
            return advice
        shift = estimate.correction_mm
        x, y, z = np.round(shift, 5).tolist()
        offer = Reindex(
            cell=None if cell is given else cell.text(),
            shift_mm=(x, y, z) if shift.any() else None,
            basis=advice.basis,
        )
        corrected = [Pattern(it.positions_mm + shift, it.per_angstrom) for it in self._patterns]
        return replace(
            advice,
            indexed_after=estimate.indexed_after,
            geometry=self._geometry(estimate),
            cell=None if cell is given else _form(cell, estimate.indexed_after),
            other_forms=self._other_forms(corrected, cell, others),
            offer=offer
            if (offer.cell or offer.shift_mm) and estimate.indexed_after > advice.indexed
            else None,
        )

    def _estimate(self, cell: Cell) -> GeometryEstimate | None:
        return estimate_geometry(self._patterns, Indexer(cell, max_crystals=1), self._pixel_mm)

    def _cells(self, patterns: list[Pattern], known: Sequence[Cell]) -> list[Cell]:
        if (texts := self._question.found_before) is None:
            found = find_cells(patterns[:HITS_TO_SEARCH], self._pixel_mm, known)
            texts = self.searched = tuple(it.cell.text() for it in found)
        return [parse_cell(text) for text in texts]

    def _other_forms(
        self, patterns: list[Pattern], cell: Cell, others: list[Cell] | None
    ) -> tuple[Form, ...]:
        indexer = Indexer(cell, max_crystals=1)
        left = without(patterns, index_all(patterns, indexer))
        fewest = max(LEAST_FORM_SHARE * len(patterns), FEWEST_OF_A_FORM)
        if others is None:
            periodic = sum(indexer.has_any_lattice(it.q(NO_SHIFT)) for it in left)
            others = self._cells(patterns, [cell]) if periodic >= fewest / 2 else []
        forms = []
        for other in others:
            if len(indexed := index_all(left, Indexer(other, max_crystals=1))) >= fewest:
                forms.append(_form(other, len(indexed)))
                left = without(left, indexed)
        return tuple(forms)

    def _geometry(self, estimate: GeometryEstimate) -> GeometryAdvice:
        # Panels that must move one way mean a beam that lies the other way on them.
        scales = np.array([-1 / self._pixel_mm, -1 / self._pixel_mm, 1])
        values, errors = (
            np.round(it, 4).tolist() for it in (estimate.shift_mm * scales, estimate.sigma_mm * abs(scales))
        )
        x, y, z = map(Measured, values, errors)
        centre, distance = bool(estimate.correction_mm[:2].any()), bool(estimate.correction_mm[2])
        return GeometryAdvice(
            x, y, z, centre, distance, round(float(estimate.cell_scale), 5), estimate.distance_or_cell
        )


def patterns_of(hits: Sequence[npt.NDArray[np.float32]], geometry: Geometry) -> list[Pattern]:
    """Undoes `Geometry.q`. A hit's vectors lie on its Ewald sphere, whose radius gives its own wavelength."""
    vectors = [q.astype(np.float64) for q in hits if len(q) and q[:, 2].any()]
    if not vectors:
        return []
    radii = [float(-(q**2).sum() / (2 * q[:, 2].sum())) for q in vectors]
    at_one_angstrom = np.concatenate([q / radius for q, radius in zip(vectors, radii, strict=True)])
    fs, ss = geometry.pixels(at_one_angstrom, photon_ev=EV_ANGSTROM)
    rays, across_mm = at_one_angstrom + BEAM, geometry.xy_mm(np.nan_to_num(fs), np.nan_to_num(ss))
    with np.errstate(divide="ignore", invalid="ignore"):
        positions = rays * (np.hypot(*across_mm.T) / np.hypot(*rays[:, :2].T))[:, None]
    lands = np.isfinite(fs) & np.isfinite(positions).all(axis=1)
    ends = np.cumsum([len(q) for q in vectors])[:-1]
    pieces = zip(np.split(positions, ends), np.split(lands, ends), radii, strict=True)
    return [Pattern(each[kept], radius) for each, kept, radius in pieces]


def _indexed(estimate: GeometryEstimate | None) -> int:
    return estimate.indexed_after if estimate else 0


def _form(cell: Cell, hits: int) -> Form:
    written = parse_cell(text := cell.text())
    return Form(msgspec.convert(written, UnitCell, from_attributes=True), hits, text)
