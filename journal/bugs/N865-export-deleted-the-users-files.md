# N865: export deleted the user's files

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** A second export deleted `geometry_1_refined.geom` from a data set's folder.

**Cause.** Whatever matched a pattern was taken for the export's own, also in a user's copy of the folder.

**Fix.** The names are noted in `.progress/data_sets/` before they are written, and only noted names are removed.

**Test.** `test_the_users_files_stay_however_like_ours_they_are_named` in `tests/adapters/test_export_data_sets.py`. The finder's case
passes on real processes.

**Cost and limits.** A folder of 0.5.0 has no note, so the exact names that it wrote are taken once. Edits to a file that the export wrote
are still replaced.
