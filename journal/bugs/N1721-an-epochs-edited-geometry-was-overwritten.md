# N1721: An epoch's edited geometry or cell was overwritten

**State.** Fixed.

**Found by.** A model that had not written the code, and tested the operator's tools on real processes.

**How it showed.** An edited `epoch_0000.geom` or `.cell` was replaced in silence by the next export.

**Cause.** Only the files of data sets were checked for edits.

**Fix.** The epoch's streams begin with the texts that were written. A file that is to be replaced, and differs from those, is kept under
another name.

**Test.** `adapters/export_whole::an_epochs_geometry_and_cell_are_kept_only_if_the_user_has_edited_them`, on real processes, fails without
the fix.

**Cost.** If the stream was deleted, a file that is merely out of date is kept too.

**Rank.** 2
