# N1062: An export without its notes overwrote edits

**State.** Fixed.

**Found by.** A model that tested the fix of N1054.

**How it showed.** After `.progress` was deleted, or in a folder of 0.5.0, an edited `crystfel.sh` and `geometry_1.geom` were overwritten.

**Cause.** Without a note, the fix of N1054 took every file with one of its names for its own.

**Fix.** It then claims only the lists, the masters and a geometry that equals an epoch's. Anything else that differs from what is to be
written is kept under another name.

**Test.** `adapters/export_data_sets::without_its_notes_an_export_keeps_edits_and_sets_nothing_else_aside` fails without the fix. The
finder's case passes on real processes.

**Cost.** The unedited scripts of 0.5.0 are kept too. Without a note, an edited list is still replaced, since its event numbers may no
longer hold.

**Rank.** 1
