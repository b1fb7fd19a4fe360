# N1097: An edited master was overwritten

**State.** Fixed.

**Found by.** A model that had not written the code, and tested the operator's tools on real processes.

**How it showed.** A `pixel_mask` that the user had edited in a data set's master was gone after the next export.

**Cause.** Masters were noted without a digest.

**Fix.** They are noted like every other file. An edited one is renamed, also when its hits are left out, and `dials.sh` reads only
`*_master.h5`. The first attempt set unedited masters aside once the notes were gone, because HDF5 wrote the time into each. It no longer
does.

**Test.** `adapters/export_data_sets::an_edited_master_or_list_is_kept_where_no_script_reads_it` fails without the fix. The finder's case
failed on real processes before the fix, and passes after it.

**Cost.** The masters of 0.5.0 are renamed once, edited or not.

**Rank.** 2
