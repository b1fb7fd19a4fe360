# N869: export called a moved archive's hits lost

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** `status` called all nodes well, and the export said that hits are lost if none is silent.

**Cause.** The export dials the addresses of its own file, and `status` goes by the archive's reports.

**Fix.** The error names the nodes and addresses that the export found silent, and says to correct them.

**Test.** `test_a_failed_export_names_the_addresses_that_it_found_silent_and_calls_nothing_lost` in `tests/adapters/test_export_whole.py`.
The finder's case passes on real processes.

**Cost and limits.** The export still needs the new addresses in its own cluster file.
