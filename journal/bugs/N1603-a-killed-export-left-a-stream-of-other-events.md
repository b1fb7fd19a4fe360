# N1603: a killed export left a stream of other events

**State.** Fixed.

**Rank.** 2

**Found by.** A model that read the export, as a lead.

**How it shows.** Late hits renumber a file's events. An export that ended between naming the CXI file and its stream left the old stream, and so wrong lists.

**Cause.** Two files cannot be named at once.

**Fix.** A stream whose events are about to change is removed first.

**Test.** `test_an_export_that_ends_after_its_cxi_file_leaves_no_stream_of_other_events` in `tests/adapters/test_export_data_sets.py`. It was not shown on real processes.

**Cost and limits.** Its data set lacks that epoch until it is exported again.
