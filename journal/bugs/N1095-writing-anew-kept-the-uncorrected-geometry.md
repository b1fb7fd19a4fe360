# N1095: Writing anew kept the uncorrected geometry

**State.** Fixed.

**Found by.** A model that had not written the code, and tested the operator's tools on real processes.

**How it showed.** After `reindex --geometry`, `.progress` was deleted and one epoch exported. The data set had the other epoch with the
wrong beam centre.

**Cause.** The fix of N859 went by receipts, but data sets go by the files.

**Fix.** An epoch with a stream or CXI file that no receipt lists is written again too. That alone left the old geometry in the data
set as `geometry_1_yours_1.geom`. So a missing note is now made up before the epochs' files change.

**Test.** `adapters/export_whole::an_export_of_one_epoch_renews_those_whose_receipts_were_deleted` fails without the fix. The finder's case
failed on real processes before the fix, and passes after it.

**Cost.** Without `.progress`, an export of one epoch writes all that the folder has.

**Rank.** 1
