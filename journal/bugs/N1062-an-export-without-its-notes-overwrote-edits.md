# N1062: An export without its notes overwrote edits

**State.** Fixed.

**Found by.** A model that tested the fix of N1054.

**How it showed.** After `.progress` was deleted, or in a folder of 0.5.0, an edited `crystfel.sh` and `geometry_1.geom` were overwritten.

**Cause.** Without a note, the fix of N1054 took every file with one of its names for its own.

**Fix.** It then claims only a geometry that equals an epoch's. Anything else that differs from what is to be written is kept under another
name. The first fix still claimed the lists and masters, since their event numbers may no longer hold. Renaming them serves as well.

**Test.** `adapters/export_data_sets::without_its_notes_an_export_keeps_edits_and_sets_nothing_else_aside` and
`an_edited_master_or_list_is_kept_where_no_script_reads_it` fail without the fix. The finder's case passes on real processes.

**Cost.** Without a note, files that are merely out of date are kept too.

**Rank.** 1
