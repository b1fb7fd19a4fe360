# N870-N871: scripts failed on the real programs

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** CrystFEL 0.12 could not find `orientations.sol`. DIALS refused R 3 on rhombohedral axes.

**Cause.** CrystFEL opens a relative name from the folder above. To DIALS, R3 has hexagonal axes.

**Fix.** The full path, and `R3:R`.

**Test.** `test_indexamajig_is_given_the_orientations_by_their_full_path` and `test_dials_is_told_of_rhombohedral_axes` in
`tests/adapters/test_export_data_sets.py`. The finder's cases pass. N698 has runs of both programs, though not for R 3.

**Cost and limits.** None known.
