# N1720: An edited `data_set.json` ended the export

**State.** Fixed.

**Found by.** A model, by reading.

**How it showed.** If it was no longer JSON, or lacked a key, an export that had to withdraw the data set ended in a traceback.

**Cause.** The file was decoded unguarded.

**Fix.** A data set whose facts cannot be read is withdrawn, and written again. The edited file is kept under another name.

**Test.** `adapters/export_data_sets::facts_that_were_edited_into_something_else_stop_no_export` fails without the fix. It was not run on
real processes.

**Cost.** None.

**Rank.** 3
