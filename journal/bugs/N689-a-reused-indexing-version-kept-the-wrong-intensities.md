# N689: a reused indexing version kept the wrong intensities

**State.** Fixed.

**Found by.** A model that read the code.

**How it showed.** By reading. After a rollback of the control store, the merge and the prediction stayed `current` with the crystals of
another geometry.

**Cause.** Both knew an epoch's indexing only by its version's number, which the store may give again.

**Fix.** They go by a digest of the indexing, the geometry's name and the cell.

**Test.** `tests/ledger/test_merge_plans.py`, `test_a_version_that_is_used_again_for_another_geometry_is_merged_anew`.

**Cost.** A broker of 0.5.0 does not send the digest back. So in a rolling restart, a new ledger has no merged figures until the merging
broker is new too.
