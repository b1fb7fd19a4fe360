# N872: the CrystFEL script twinned a pseudo-symmetric lattice

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** For P21 with a beta of 90, the merge correlated 0.37 with each indexing of the truth.

**Cause.** The script went by the kind of lattice, not by the cell.

**Fix.** It gives `ambigator` the operator that the live merge uses. Where there are several, which `ambigator` cannot take, it stops after
integration and says so.

**Test.** `tests/adapters/test_export_data_sets.py`, `test_a_cell_that_happens_to_have_more_symmetry_is_not_merged_twinned`. The case
passes. On real CrystFEL 0.12.0, 400 stills give 0.73 and 0.09. The case's 40 are too few for `ambigator`: 0.37 and 0.34.

**Cost.** None.
