"""Real peak lists for the benchmarks of indexing. They are other people's measurements, and no part of this project.

A folder holds `cell/NAME.cell` and `peaks/NAME.npz` for each of these:

- `cpv`: 248 LCLS hits of CPV polyhedrin: `tests/indexamajig/test002.stream.gz` of pmiddend/amarcord (AGPL-3.0).
- `ld91`: 300 LCLS hits of lysozyme: `xfel_metrology` of dials/data-files (Waterman, Brewster, Sauter; CC-BY-4.0).

`Q[frame, peak, 3]` holds scattering vectors in 1/angstrom with the beam along +z, and `NP` the number of each frame's.
`A[frame, crystal, 3, 3]` holds the authors' conventional bases as rows, or zeros.

The cell search also takes `frames/thau*`, with `geom/thaumatin_pilatus6m.geom`: stills from `thaumatin_grid` of
dials/data-files (Diamond I24, CC-BY-4.0).
"""

from pathlib import Path

import numpy as np

from beamloop.science.cell import read_cell

DISTANCES_MM = {"cpv": 100.3, "ld91": 105.0}


def add_option(parser):
    parser.add_argument(
        "--real", type=Path, metavar="FOLDER", help="as benchmarks/science/real_peaks.py describes"
    )


def read(folder, name):
    """The cell, and for each frame its vectors and its authors' bases."""
    with np.load(folder / f"peaks/{name}.npz") as data:
        frames = zip(data["Q"].astype(float), data["NP"], data["A"], strict=True)
    return read_cell(folder / f"cell/{name}.cell"), [(q[:count], bases) for q, count, bases in frames]
