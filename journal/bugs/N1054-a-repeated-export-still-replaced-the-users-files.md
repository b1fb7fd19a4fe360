# N1054: A repeated export still replaced the users files

**State.** Fixed.

**Found by.** A model that tested the fix of N865.

**How it showed.** A user's `geometry_2.geom` was overwritten once a second geometry had been steered. After `.progress` was deleted, so
were their `split.lst` and `dials.sh`. A geometry that was refined in place was overwritten too.

**Cause.** The fix of N865 noted only names, checked them only before deleting, and claimed every fixed name where it had no note.

**Fix.** Geometries pass over a number that the user has taken. A text is the export's only with the content that it noted. Any other is never deleted, and is renamed with a warning if it is in
the way. Without a note, it claims `split.lst` only beside tags, and `dials.sh` only beside masters.

**Test.** Two tests in `tests/adapters/test_export_data_sets.py` fail without the fix. The finder's case was run again on real processes.

**Cost.** Each export reads its lists once more. N1062 closed a gap in this fix.

**Rank.** 1
