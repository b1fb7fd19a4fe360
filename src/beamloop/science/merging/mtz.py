"""A merge as an MTZ file."""

import gemmi
import numpy as np

from beamloop.errors import InputError
from beamloop.science.merging.merge import Merge, Merged
from beamloop.science.merging.scaling import mean_intensities
from beamloop.science.merging.unique import plain_group


def mtz_bytes(merge: Merge, tag: int | None = None, title: str = "beamloop") -> bytes:
    """IMEAN, SIGIMEAN and N of one tag or of all, and the halves' IHALF1 and IHALF2. Friedel mates are merged.

    All tags of one merge have the same scale and the same labelling. Without a space group, the file has the lowest
    that the lattice allows. Raises `InputError` if that has no name.
    """
    reference, uniques, (sums, _) = merge.reference, merge.reference.uniques, merge.total(tag)
    group = reference.symmetry.group or plain_group(reference.cell, reference.symmetry.rotations)
    if group is None:
        raise InputError("An MTZ file needs a space group on this cell's axes. Give one with --space-group.")
    means, both = mean_intensities(reference.curves, uniques.squares), Merged.of(sums.sum(axis=0))
    columns = {
        ("IMEAN", "J"): both.relative * means,
        ("SIGIMEAN", "Q"): both.sigmas * means,
        ("N", "I"): both.counts,
    }
    for half in range(2):
        merged = Merged.of(sums[half] + sums[half + 2])
        columns[f"IHALF{half + 1}", "J"] = np.where(merged.counts > 0, merged.relative * means, np.nan)
    mtz = gemmi.Mtz(with_base=True)
    mtz.title, mtz.spacegroup = title, group
    mtz.add_dataset("merged").wavelength = reference.wavelength_a
    mtz.set_cell_for_all(gemmi.UnitCell(*reference.measured_cell))
    for label, kind in columns:
        mtz.add_column(label, kind)
    mtz.set_data(np.column_stack([uniques.hkl, *columns.values()])[both.counts > 0].astype(np.float32))
    mtz.ensure_asu()
    mtz.sort()
    return bytes(mtz.write_to_bytes())
