"""The shell scripts that take a data set to a merged file for each tag.

Both programs scale all tags together and split them last, so that light and dark share their scale and indexing.
"""

import shlex
from collections.abc import Sequence
from dataclasses import replace

import gemmi

from beamloop.science.cell import Cell
from beamloop.science.completeness.reflections import symmetry_of
from beamloop.science.energies import SAME_GAIN
from beamloop.science.merging.unique import DEN, labellings_of

_START = """#!/bin/sh
# {purpose}
set -e
cd "$(dirname "$0")"
symmetry={symmetry}
symmetry=${{1:-$symmetry}}
: "${{symmetry:?Give it as the first argument, as in: sh {example}}}"
cores=${{CORES:-$(nproc)}}
"""

_DIALS = """mkdir -p dials
cd dials
rm -f integrated_* tag_*.expt tag_*.refl
dials.import ../masters/*/*_master.h5 polarization_normal=0,1,0 polarization_fraction={polarisation:g}
dials.find_spots imported.expt nproc="$cores"
dials.ssx_index imported.expt strong.refl unit_cell={cell} space_group="$symmetry" nproc="$cores"
dials.ssx_integrate indexed.expt indexed.refl nproc="$cores"
dials.cosym integrated_*.expt integrated_*.refl space_group="$symmetry" partiality_threshold=0.25 nproc="$cores"
dials.scale symmetrized.expt symmetrized.refl model=KB full_matrix=False partiality_cutoff=0.25 \\
    min_partiality=0.25 reflection_selection.method=intensity_ranges Isigma_range=2,0 nproc="$cores"
python=$(command -v dials.python || echo "$(dirname "$(command -v dials.import)")/python")
"$python" - <<'END'
from pathlib import Path
import numpy as np
from dials.array_family import flex
from dxtbx.model import ExperimentList


# dials.merge merges each wavelength apart, so the shots of one photon energy are given their mean wavelength.
# Two energies differ if a gap of over {gap:.0%} lies between their shots. A few stray shots are no energy of their own.
def remove_jitter(crystals, name):
    wavelengths = np.array([crystal.beam.get_wavelength() for crystal in crystals])
    order, fewest, ends = np.argsort(wavelengths), max(len(crystals) // 50, 3), [0]
    for end in np.flatnonzero(np.diff(np.log(wavelengths[order])) > {gap:g}) + 1:
        if ends[-1] + fewest <= end <= len(crystals) - fewest:
            ends.append(end)
    for group in np.split(order, ends[1:]):
        own = wavelengths[group]
        print(f"{{name}}: merging {{len(own)}} crystals from {{own.min():.5f}} to {{own.max():.5f}} A.")
        for place in group:
            crystals[int(place)].beam.set_wavelength(own.mean())


crystals = ExperimentList.from_file("scaled.expt", check_format=False)
reflections = flex.reflection_table.from_file("scaled.refl")
for tag in Path("../masters").iterdir():
    own = ExperimentList([it for it in crystals if Path(it.imageset.paths()[0]).parent.name == tag.name])
    if own:
        table = reflections.select_on_experiment_identifiers(list(own.identifiers()))
        table.reset_ids()
        table.as_file(f"{{tag.name}}.refl")
        remove_jitter(own, tag.name)
        own.as_file(f"{{tag.name}}.expt")
    else:
        print(f"No crystal of {{tag.name}} is left to merge.")
END
for file in tag_*.expt; do
    stem=${{file%.expt}}
    dials.merge "$file" "$stem.refl" partiality_threshold=0.25 output.mtz="merged_${{stem#tag_}}.mtz" output.html=None
done
"""


def dials_script(cell: Cell, polarisation: float = 1.0) -> str:
    """The script for DIALS, which finds and indexes the spots itself."""
    # To DIALS, a plain R3 has hexagonal axes.
    axes = ":R" if cell.space_group and cell.lattice_type == "rhombohedral" else ""
    start = _START.format(
        purpose="Writes dials/merged_TAG.mtz. The first argument is the space group.",
        symmetry=shlex.quote(cell.space_group.replace(" ", "") + axes),
        example="dials.sh P43212",
    )
    return start + _DIALS.format(
        cell=",".join(f"{it:g}" for it in cell.parameters), polarisation=polarisation, gap=SAME_GAIN
    )


def crystfel_script(cell: Cell, geometries: Sequence[str], tagged: bool, polarisation: float = 1.0) -> str:
    """The script for CrystFEL, which integrates at our orientations. `geometries` are the stems of their files."""
    own, lattice = _point_groups(cell)
    merged = "merged-TAG.hkl" if tagged else "merged.hkl"
    lines = [
        _START.format(
            purpose=f"Writes crystfel/{merged}. The first argument is the point group, without inversion.",
            symmetry=shlex.quote(own),
            example="crystfel.sh 422",
        )
        + "mkdir -p crystfel",
        *(
            f'indexamajig -i {stem}.lst -g {stem}.geom -p sample.cell -o crystfel/{stem}.stream -j "$cores" \\\n'
            '    --peaks=cxi --indexing=file --fromfile-input-file="$PWD/orientations.sol" --multi --no-retry'
            for stem in geometries
        ),
        f"cat {' '.join(f'crystfel/{stem}.stream' for stem in geometries)} > crystfel/all.stream",
        "cd crystfel",
        "# A lattice with more symmetry than its crystal can be indexed in several ways.",
        'resolve() { ambigator all.stream -o resolved.stream -y "$1" -w "$2" --ncorr=1000 -j "$cores"; '
        "mv resolved.stream all.stream; }",
        *_near_symmetry(cell, lattice),
        *(
            ['if [ "$symmetry" = 3_H ]; then resolve 321_H 622; resolve 3_H 321_H']
            if lattice == "622"
            else []
        ),
        f'{"elif" if lattice == "622" else "if"} [ "$symmetry" != {lattice} ]; then resolve "$symmetry" {lattice}; fi',
        'partialator -i all.stream -o merged.hkl -y "$symmetry" --model=unity --iterations=1 -j "$cores"'
        + f" --polarisation=horiz{100 * polarisation:.0f}"
        + " --custom-split=../split.lst" * tagged,
        *(["rm merged.hkl merged.hkl1 merged.hkl2  # These mix the tags."] if tagged else []),
    ]
    return "\n".join(lines) + "\n"


def _near_symmetry(cell: Cell, lattice: str) -> list[str]:
    """The commands for a cell that happens to have more symmetry than its kind of lattice, as with a beta of 90."""
    symmetry = symmetry_of(cell)
    turns = labellings_of(cell, replace(symmetry, rotations=symmetry.of_lattice))[1:]
    if not len(turns):
        return []
    if len(turns) > 1 or (turns % DEN).any():
        return [
            f'echo "This cell can be indexed in {len(turns) + 1} ways that ambigator cannot resolve at once, '
            'so a merge would be twinned. Use dials.sh, or go on from crystfel/all.stream by hand." >&2; exit 1'
        ]
    terms = ("".join(f"{n:+d}{x}" for n, x in zip(it, "hkl", strict=True) if n) for it in turns[0].T // DEN)
    operator = ",".join(it.replace("1", "").lstrip("+") for it in terms)
    return [
        f'ambigator all.stream -o resolved.stream -y {lattice} --operator={operator} --ncorr=1000 -j "$cores"',
        "mv resolved.stream all.stream",
    ]


def _point_groups(cell: Cell) -> tuple[str, str]:
    """CrystFEL's names for the crystal's rotations, or nothing without a space group, and for its lattice's."""
    axis = f"_ua{cell.unique_axis}" if cell.unique_axis in "ab" else ""
    lattice = {
        "triclinic": "1",
        "monoclinic": f"2{axis}",
        "orthorhombic": "222",
        "tetragonal": f"422{axis}",
        "rhombohedral": "32_R",
        "hexagonal": "622" if cell.centering == "P" else "321_H",
        "cubic": "432",
    }[cell.lattice_type]
    if not (cell.space_group and (group := gemmi.find_spacegroup_by_name(cell.space_group))):
        return "", lattice
    own = group.point_group_hm()
    if own not in ("3", "32"):
        return own + axis * (cell.lattice_type in ("monoclinic", "tetragonal")), lattice
    if cell.lattice_type == "rhombohedral":
        return f"{own}_R", lattice
    return "3_H" if own == "3" else "312_H" if group.hm.endswith("1 2") else "321_H", lattice
