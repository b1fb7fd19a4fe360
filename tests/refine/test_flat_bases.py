"""A plug-in's basis without a volume is no crystal, and one that is stored already harms no other."""

import msgspec
import numpy as np
import pytest

from beamloop.model.completeness import Aim
from beamloop.model.records import PEAK
from beamloop.refine.plugin import describe
from beamloop.refine.predicting import ORIENTED, Job, Part, Spotted, work_out
from beamloop.science.formats.crystfel_stream import Chunk, ChunkFormat, StreamCrystal
from tests.science.test_completeness import GEOMETRY, LYSOZYME, at_random

Q = np.mgrid[1:4, 1:4, 1:4].reshape(3, -1).T @ np.linalg.inv(LYSOZYME.basis).T


@pytest.mark.parametrize("scales", [0.0, 0.01, [[1], [1], [0]], np.nan, 1e40])
def test_a_basis_that_is_nothing_like_the_cell_is_no_crystal(scales):
    crystals = describe(Q, [LYSOZYME.basis * scales, LYSOZYME.basis], LYSOZYME)
    assert crystals["basis"] == pytest.approx(LYSOZYME.basis[None], abs=1e-4)


def test_a_stored_flat_basis_is_left_out_of_a_prediction():
    crystals = np.zeros(101, ORIENTED)
    for name in "basis", "resolution_a", "photon_ev":
        crystals[name] = at_random(101)[name]
    crystals["basis"][-1], crystals["n_indexed"] = 0, len(Q)
    flat = Spotted(crystals[-1].tobytes(), Q.astype("<f4").tobytes())
    job = Job(Aim(), LYSOZYME.text(), [GEOMETRY.text()], [Part(0, None, crystals.tobytes())], [flat], 101)
    assert work_out(msgspec.msgpack.encode(job)).crystals_used == 100


def test_a_stored_flat_basis_is_left_out_of_a_stream():
    crystals = [StreamCrystal(np.zeros((3, 3)), 2.0), StreamCrystal(LYSOZYME.basis, 2.0)]
    chunks = [Chunk("a.cxi", "//0", np.zeros(1, PEAK), {}, [it]) for it in crystals]
    first, second, _ = ChunkFormat(GEOMETRY.text(), LYSOZYME).text(chunks, 1).split("End chunk")
    assert "Begin crystal" not in first and second.count("Begin crystal") == 1
