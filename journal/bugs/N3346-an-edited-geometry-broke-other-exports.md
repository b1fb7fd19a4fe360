# N3346: an edited geometry broke the export of other epochs

**State.** Fixed.

**Found by.** A model that tested the operator's tools.

**How it showed.** A comment in Windows-1252 ended the export in a traceback. Any other edit went into the data set.

**Cause.** Data sets read every epoch's geometry, but only the chosen epochs' were checked for edits.

**Fix.** An epoch whose geometry is edited is exported again too, which sets the edit aside.

**Test.** `test_an_edited_geometry_of_another_epoch_enters_no_data_set`.

**Cost.** Each export reads the head of every stream in its folder.
